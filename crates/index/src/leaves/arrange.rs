//! Sorting a leaf's members into blocks of ones that are alike, so that a search can skip most.

use cellsync_kernels::Isa;
use cellsync_kernels::dense::{Panel, Rounded};
use cellsync_kernels::signs::LANES;

use super::centroid::origin;

/// How often each member looks for a swap. Later passes find few.
const PASSES: usize = 4;

/// How many of the blocks that suit it best a member looks in.
const BLOCKS_TRIED: usize = 3;

/// An order for `residuals`, which will follow `before` other codes in a run of blocks.
///
/// Members of two blocks are swapped whenever that lowers the sum of the squared distances within
/// the blocks (Kernighan and Lin), so every block stays full.
pub(super) fn order(width: usize, residuals: &[f32], before: usize) -> Vec<usize> {
    let (isa, count, skipped) = (Isa::best(), residuals.len() / width, before % LANES);
    let mut order = Vec::from_iter(0..count);
    let blocks = (skipped + count).div_ceil(LANES);
    if blocks < 2 {
        return order;
    }
    let block_of = |slot: usize| (skipped + slot) / LANES;
    let slots_of = |block: usize| {
        (block * LANES).saturating_sub(skipped)..count.min((block + 1) * LANES - skipped)
    };
    let panel = Panel::new(isa, residuals, origin(width));
    let distances = panel.distances(isa, &Rounded::new(isa, residuals, origin(width)));
    let from = |member: usize| &distances[member * panel.row_len()..][..count];

    // For each block, the sum of its members' distances to each member of the leaf.
    let mut sums = vec![vec![0.0; count]; blocks];
    for member in 0..count {
        sums[block_of(member)].iter_mut().zip(from(member)).for_each(|(sum, apart)| *sum += apart);
    }
    let mut costs = Vec::with_capacity(blocks);
    for slot in (0..PASSES).flat_map(|_| 0..count) {
        let (one, home) = (order[slot], block_of(slot));
        costs.clear();
        costs.extend(sums.iter().map(|sums| sums[one]));
        let mut best = (std::mem::replace(&mut costs[home], f32::INFINITY), slot);
        for _ in 0..BLOCKS_TRIED.min(blocks - 1) {
            let block =
                (0..blocks).fold(0, |least, at| if costs[at] < costs[least] { at } else { least });
            let joining = std::mem::replace(&mut costs[block], f32::INFINITY);
            let (here, there, apart) = (&sums[home][..count], &sums[block][..count], from(one));
            for other_slot in slots_of(block) {
                let other = order[other_slot];
                let cost = joining + here[other] - there[other] - 2.0 * apart[other];
                best = if cost < best.0 { (cost, other_slot) } else { best };
            }
        }
        if let Ok([here, there]) = sums.get_disjoint_mut([home, block_of(best.1)]) {
            let changes =
                from(order[best.1]).iter().zip(from(one)).map(|(comes, goes)| comes - goes);
            for ((here, there), change) in here.iter_mut().zip(there).zip(changes) {
                (*here, *there) = (*here + change, *there - change);
            }
            order.swap(slot, best.1);
        }
    }
    order
}
