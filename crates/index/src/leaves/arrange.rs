//! Sorting a leaf's members into blocks of ones that are alike, so that a search can skip most.

use cellsync_kernels::Isa;
use cellsync_kernels::dense::{self, BATCH, Panel};
use cellsync_kernels::signs::LANES;

use super::centre::origin;

/// How often each member looks for a swap. Later passes find few.
const PASSES: usize = 4;

/// An order for `offsets`, which will follow `before` other codes in a run of blocks.
///
/// Members of two blocks are swapped whenever that lowers the sum of the squared distances within
/// the blocks (Kernighan and Lin), so every block stays full.
pub(super) fn order(width: usize, offsets: &[f32], before: usize) -> Vec<usize> {
    let count = offsets.len() / width;
    let mut order: Vec<usize> = (0..count).collect();
    let mut blocks: Vec<usize> = (0..count).map(|at| (before % LANES + at) / LANES).collect();
    let Some(&last @ 1..) = blocks.last() else { return order };
    let (distances, stride) = distances(width, offsets);
    let from = |member: usize| &distances[member * stride..][..count];

    // For each block, the sum of its members' distances to each member of the leaf.
    let mut sums = vec![vec![0.0; count]; last + 1];
    for (member, &block) in blocks.iter().enumerate() {
        sums[block].iter_mut().zip(from(member)).for_each(|(sum, distance)| *sum += distance);
    }
    for one in (0..PASSES).flat_map(|_| 0..count) {
        let home = blocks[one];
        let costs: Vec<f32> = sums.iter().map(|sums| sums[one]).collect();
        let mut best = (costs[home], one);
        for (other, (&block, &apart)) in blocks.iter().zip(from(one)).enumerate() {
            let cost = costs[block] + sums[home][other] - sums[block][other] - 2.0 * apart;
            if cost < best.0 && block != home {
                best = (cost, other);
            }
        }
        let (other, away) = (best.1, blocks[best.1]);
        if let Ok([here, there]) = sums.get_disjoint_mut([home, away]) {
            let changes = from(other).iter().zip(from(one)).map(|(comes, goes)| comes - goes);
            for ((here, there), change) in here.iter_mut().zip(there).zip(changes) {
                (*here, *there) = (*here + change, *there - change);
            }
            blocks.swap(one, other);
        }
    }
    order.sort_by_key(|&member| blocks[member]);
    order
}

/// About the squared distance of every pair, and the length of a row of them.
fn distances(width: usize, offsets: &[f32]) -> (Vec<f32>, usize) {
    let (isa, origin) = (Isa::best(), origin(width));
    let panel = Panel::new(isa, offsets, origin);
    let (stride, batches) = (panel.row_len(), offsets.chunks(BATCH * width));
    let mut distances = vec![0.0; batches.len() * BATCH * stride];
    let (mut rounded, mut steps) = (vec![0; BATCH * width], [0.0; BATCH]);
    for (batch, rows) in batches.zip(distances.chunks_mut(BATCH * stride)) {
        for ((offset, rounded), step) in
            batch.chunks(width).zip(rounded.chunks_mut(width)).zip(&mut steps)
        {
            *step = dense::quantize(isa, offset, origin, rounded);
        }
        panel.estimate(isa, &rounded, &steps, rows);
        for (offset, row) in batch.chunks(width).zip(rows.chunks_mut(stride)) {
            let square = dense::dot(isa, offset, offset);
            row.iter_mut().for_each(|distance| *distance += square);
        }
    }
    (distances, stride)
}
