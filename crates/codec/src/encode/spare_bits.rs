//! Telling the codes of releases before 0.4.0 from later ones. Nothing marks them but their error.

use cellsync_kernels::trellis::MAX_BITS;

use super::copies::Copies;
use super::{Budget, Group, density};
use crate::Anchors;
use crate::code::Code;
use crate::probes::spread;

/// How many codes are judged, at most and at least.
const MOST_JUDGED: usize = 128;
const LEAST_JUDGED: usize = 32;
/// A code without spare bits has an error of half its tolerance or more, and one with them a quarter or less.
const COARSE: f32 = 0.4;

/// Whether over a quarter of some `codes` lack the spare bits of their region's `budget`. They should be
/// neighbours, such as a cell's.
pub fn lack_spare_bits(anchors: &Anchors, codes: &[&[u8]], budget: Budget) -> bool {
    let (space, codes) = (anchors.space(), Copies::among(codes.iter().copied()));
    let mut group = Group::new(anchors, &codes, &Copies::among([].into_iter()), budget);
    // These may be few of those that they were encoded with.
    group.fineness = budget.fineness(group.width, usize::MAX);
    let has_room = |&at: &usize| {
        let code = Code::parse(space, codes.distinct[group.members[at].position].0);
        code.is_ok_and(|code| (1..MAX_BITS).contains(&code.residual.bits))
    };
    let judged = spread(&Vec::from_iter((0..group.len()).filter(has_room)), MOST_JUDGED);
    if budget.fresh_bits == 0 || judged.len() < LEAST_JUDGED {
        return false;
    }
    let surveyed = judged.iter().zip(density::survey(&group, &judged).0);
    let coarse =
        surveyed.filter(|(at, around)| group.members[**at].error > COARSE * around.tolerance);
    4 * coarse.count() > judged.len()
}
