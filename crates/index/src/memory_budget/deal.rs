//! Who gets what of a process's memory.
//!
//! Planes and outlines are dealt out from the room and from the sizes of the indexes alone. Neither
//! changes with what anybody has been given, so no decision can undo itself.

use cellsync_host::Room;

use crate::blob_store::{CODES_RANK, RankBytes, SLACK_BYTES, are_nearly_all_codes};

/// The planes that outlines may have, the best first. Each one fewer doubles their error.
pub(crate) const OUTLINE_PLANES: [usize; 3] = [4, 3, 2];

/// Planes leave at least this much for the page cache, and for the app to grow by.
const SPARED_BY_PLANES: u64 = 160 << 20;
/// With any less to spare, the kernel would keep taking pages of the outlines.
const SPARED_BY_OUTLINES: u64 = 144 << 20;

/// What one index could use.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Needs {
    pub planes_bytes: u64,
    /// For each of [`OUTLINE_PLANES`]. They are zero if it is too small for outlines.
    pub outline_bytes: [u64; 3],
    pub code_bytes: u64,
    /// The files that come before its codes, apart from its leaves.
    pub first_bytes: u64,
    /// Whether it is still getting its first records. It then comes after all that are whole.
    pub is_new: bool,
    /// What it would like in the page cache, given the planes and outlines that it has.
    pub cached: RankBytes,
}

/// What one index has room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Share {
    pub has_planes: bool,
    /// The planes of its outlines, or else zero.
    pub outline_planes: usize,
    /// Whether the codes of the process don't fit, so that outlines are of use.
    pub lacks_codes: bool,
}

/// What so many bytes of planes must leave. They can't be evicted, and a node has many.
pub(super) fn spared_by_planes(bytes: u64) -> u64 {
    SPARED_BY_PLANES.max(bytes / 2)
}

/// Deals out a `room` that is taken to be `extra` bytes larger: planes, then outlines, and then the
/// planes of new indexes. The page cache has the rest, which [`ahead_in_cache`] orders.
pub(super) fn deal(room: &Room, extra: i64, all: &[Needs]) -> Vec<Share> {
    let [bytes, anonymous] =
        [room.bytes, room.anonymous_bytes].map(|bytes| bytes.saturating_add_signed(extra));
    // The smaller goes first. Two of about one size would otherwise take turns as they grow.
    let mut order = Vec::from_iter(0..all.len());
    order.sort_by_key(|&at| (all[at].is_new, all[at].planes_bytes.checked_ilog2()));
    let (whole, new) = order.split_at(order.partition_point(|&at| !all[at].is_new));
    let sum = |of: &dyn Fn(&Needs) -> u64| whole.iter().map(|&at| of(&all[at])).sum::<u64>();

    let planes = sum(&|it| it.planes_bytes);
    let for_codes = bytes.saturating_sub(planes + sum(&|it| it.first_bytes) + SLACK_BYTES);
    let lacks_codes = !are_nearly_all_codes(for_codes, sum(&|it| it.code_bytes));
    let mut shares = vec![Share { lacks_codes, ..Share::default() }; all.len()];

    // Whoever doesn't fit keeps all later ones out, so that more room never takes anything away.
    let mut taken = 0;
    for &at in whole {
        taken += all[at].planes_bytes;
        shares[at].has_planes = taken + spared_by_planes(taken) <= anonymous;
    }
    if planes + spared_by_planes(planes) > anonymous {
        return shares;
    }

    let fits = |taken: u64| taken + SPARED_BY_OUTLINES.max(taken / 4) <= anonymous;
    let fits_all = |&kind: &usize| fits(planes + sum(&|it| it.outline_bytes[kind]));
    let kind = (0..OUTLINE_PLANES.len()).find(fits_all).unwrap_or(OUTLINE_PLANES.len() - 1);
    let mut outlines = 0;
    for &at in whole.iter().filter(|&&at| all[at].outline_bytes[kind] > 0) {
        if !fits(planes + outlines + all[at].outline_bytes[kind]) {
            break;
        }
        outlines += all[at].outline_bytes[kind];
        shares[at].outline_planes = OUTLINE_PLANES[kind];
    }

    let outlines = if lacks_codes { outlines } else { 0 };
    for &at in new {
        taken += all[at].planes_bytes;
        shares[at].has_planes = outlines + taken + spared_by_planes(taken) <= anonymous;
    }
    shares
}

/// How many of the others' bytes come before each rank of the index at `own`, in the page cache.
///
/// Any index's leaves come before any index's codes, and so on, and among equals the smaller goes
/// first. All but the leaves of a new index come last.
pub(super) fn ahead_in_cache(all: &[Needs], own: usize) -> RankBytes {
    let turn =
        |at: usize, rank| (all[at].is_new && rank >= CODES_RANK, rank, all[at].cached[rank], at);
    std::array::from_fn(|own_rank| {
        let others = (0..all.len()).filter(|&at| at != own);
        let ranks = others.flat_map(|at| (0..all[at].cached.len()).map(move |rank| (at, rank)));
        let ahead = ranks.filter(|&(at, rank)| turn(at, rank) < turn(own, own_rank));
        ahead.map(|(at, rank)| all[at].cached[rank]).sum()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// An index of so many thousand records in 384 dimensions.
    fn region(thousands: u64) -> Needs {
        let bytes = |each| 1000 * thousands * each;
        let (outline_bytes, first_bytes) = ([208, 160, 112].map(bytes), bytes(5));
        Needs {
            planes_bytes: bytes(125),
            outline_bytes,
            code_bytes: bytes(405),
            first_bytes,
            ..Needs::default()
        }
    }

    /// Whether each gets planes under a cap, beside 45 MB of heap, and its outlines' planes.
    fn under(cap_mb: u64, all: &[Needs]) -> Vec<(bool, usize)> {
        let shares = deal(&Room::empty(0, (cap_mb - 45) * MB), 0, all);
        let of_use = |it: &Share| if it.lacks_codes { it.outline_planes } else { 0 };
        shares.iter().map(|it| (it.has_planes, of_use(it))).collect()
    }

    #[test]
    fn a_full_tablet_gets_planes_and_then_the_outlines_that_fit_in_one_region_or_in_three() {
        assert_eq!(under(400, &[region(2000)]), [(false, 0)]);
        assert_eq!(under(512, &[region(2000)]), [(true, 0)]);
        for (cap, planes) in [(750, 2), (850, 3), (1000, 4), (1400, 0)] {
            assert_eq!(under(cap, &[region(2000)]), [(true, planes)], "{cap}");
            assert_eq!(under(cap, &[900, 700, 400].map(region)), [(true, planes); 3], "{cap}");
        }
    }

    #[test]
    fn a_new_region_takes_nothing_from_the_one_that_is_searched() {
        let new = |thousands| Needs { is_new: true, ..region(thousands) };
        assert_eq!(under(1000, &[new(2000)]), [(true, 0)]);
        assert_eq!(under(1000, &[new(500), region(2000)]), [(true, 0), (true, 4)]);
        assert_eq!(under(1000, &[new(2000), region(2000)]), [(false, 0), (true, 4)]);
    }

    #[test]
    fn shares_leave_the_spare_memory_and_never_shrink_as_the_room_grows() {
        for sizes in [&[2000][..], &[2000, 2000], &[900, 700, 400], &[160, 2000, 300, 5000]] {
            let all = Vec::from_iter(sizes.iter().copied().map(region));
            let mut before = vec![Share::default(); all.len()];
            for bytes in (0..5000).step_by(7).map(|it| it * MB) {
                let (shares, mut taken) = (deal(&Room::empty(0, bytes), 0, &all), 0);
                for ((share, before), needs) in shares.iter().zip(&before).zip(&all) {
                    assert!(share.has_planes >= before.has_planes);
                    assert!(share.outline_planes >= before.outline_planes);
                    let kind = OUTLINE_PLANES.iter().position(|&it| it == share.outline_planes);
                    taken += kind.map_or(0, |kind| needs.outline_bytes[kind]);
                    taken += u64::from(share.has_planes) * needs.planes_bytes;
                }
                assert!(taken == 0 || taken + SPARED_BY_OUTLINES <= bytes);
                before = shares;
            }
        }
    }

    #[test]
    fn a_limit_on_mappings_holds_planes_back_and_not_the_codes() {
        let room = Room { anonymous_bytes: 250 * MB, ..Room::empty(0, 8000 * MB) };
        assert_eq!(deal(&room, 0, &[region(2000)]), [Share::default()]);
    }

    #[test]
    fn ranks_take_turns_and_all_but_the_leaves_of_a_new_index_come_last() {
        let region = Needs { cached: [0, 0, 200, 600, 100, 0, 0, 0], ..Needs::default() };
        let captures = Needs { cached: [0, 0, 20, 60, 10, 0, 0, 0], ..region };
        let all = [Needs { is_new: true, ..region }, captures, region];
        assert_eq!(ahead_in_cache(&all, 2), [0, 0, 220, 280, 290, 290, 290, 290]);
        assert_eq!(ahead_in_cache(&all, 1), [0, 0, 0, 400, 1000, 1100, 1100, 1100]);
        assert_eq!(ahead_in_cache(&all, 0), [0, 0, 20, 990, 990, 990, 990, 990]);
    }
}
