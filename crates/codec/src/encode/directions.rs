//! Telling when, under dot, a few directions make up most of a group's longest members.
//!
//! Under dot a code's error tells on every query, however far away. A query that lacks those directions
//! ranks the members by what is left of them, which the errors of the long ones would drown.

use super::Group;
use crate::probes::{Span, median, spread};
use crate::space::{ROUNDING, Space};

/// How many members of each kind have their rests measured.
const SAMPLED: usize = 32;
/// A rest counts if it is this many times what its code and rounding alone would leave.
const OVER_NOISE: f32 = 3.0;
/// Rests count as lying this many times their length apart. That is twice the truth, so that ordinary
/// data, whose nearest neighbours are closer than that, keeps its codes.
const DISTANCE_PER_REST: f32 = 2.8;

/// About how far apart the members are for a query that lacks the directions of the longest.
pub(super) fn distance_without_longest(space: &Space, group: &Group) -> Option<f32> {
    let mut by_length = Vec::from_iter((0..group.len()).map(|at| (group.length(at), at)));
    by_length.sort_by(|a, b| b.0.total_cmp(&a.0));
    let (longest, others) = by_length.split_at_checked(Span::most_directions(space))?;
    let mut span = Span::default();
    for &(_, at) in longest {
        span.rest_of(group.point(at)).into_iter().for_each(|rest| span.add(rest));
    }
    let rest = |&(length, at): &(f32, usize)| {
        let noise = group.members[at].error + ROUNDING * length;
        let rest = span.rest_of(group.point(at)).map(|rest| rest.length);
        rest.filter(|&rest| rest > OVER_NOISE * noise).unwrap_or(0.0)
    };
    // The best hits are among the next longest, unless little is left of those.
    let next_longest = others.chunks(SAMPLED).next()?;
    let [long, usual] =
        [next_longest, &spread(others, SAMPLED)].map(|some| median(some.iter().map(rest)));
    Some(DISTANCE_PER_REST * long.max(usual)).filter(|&distance| distance > 0.0)
}
