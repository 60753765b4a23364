//! Looking for a leaf that is nearer to a point than one that is known.
//!
//! Most rows of a rebuild are at or near their best leaf already. Its distance rules out nearly all other
//! leaves by their codes, so few are measured, and none need be ranked.

use std::iter::once;
use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_kernels::signs::{self, LANES, Run, Sink};
use cellsync_kernels::{Isa, prefetch};

use super::assign::Assignment;
use super::branch::Branch;
use super::query::{LocalTable, PreparedQuery};
use super::route::LeafPosition;

/// A leaf is measured if its estimate is within so many standard errors of being the nearest.
const MARGIN: f32 = 2.5;

/// The most that are measured. A point that fits no leaf well is about as near to hundreds.
const MOST_MEASURED: usize = 56;

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct NearerLeaves {
    query: PreparedQuery,
    local: LocalTable,
    candidates: Candidates,
}

/// The leaves whose bounds are within a scan's limit.
#[derive(Debug, Default)]
struct Candidates {
    /// The first leaf of the next block.
    next: LeafPosition,
    found: Vec<(f32, LeafPosition)>,
}

impl Sink for Candidates {
    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], within: u16, _: &[u8]) {
        for lane in signs::lanes(within) {
            self.found.push((
                bounds[lane],
                LeafPosition { leaf: self.next.leaf + lane as u32, ..self.next },
            ));
        }
        self.next.leaf += LANES as u32;
    }
}

impl NearerLeaves {
    /// About the nearest leaf to `point` in the `chosen` branches, unless the `known` one is nearer.
    pub fn nearest(
        &mut self,
        branches: &[Arc<Branch>],
        chosen: &[u32],
        point: &[f32],
        known: LeafPosition,
    ) -> Assignment {
        let NearerLeaves { query, local, candidates } = self;
        query.set(point, Metric::L2);
        let (mut nearest, mut distance) = (known, query.distance(&known.of(branches).centroid));
        candidates.found.clear();
        for &number in chosen {
            let branch = &branches[number as usize];
            let terms = query.terms(&branch.centroid.shape, query.distance(&branch.centroid));
            let table = query.table(Some(&branch.centroid), &terms, local);
            let blocks = branch.codes(Metric::L2);
            let run = Run { blocks, next: &[], terms: terms.bounds(MARGIN, distance) };
            candidates.next = LeafPosition { branch: number, leaf: 0 };
            signs::scan(Isa::best(), table, once(run), candidates);
        }
        let found = &mut candidates.found;
        if found.len() > MOST_MEASURED {
            found.select_nth_unstable_by(MOST_MEASURED, |a, b| a.0.total_cmp(&b.0));
            found.truncate(MOST_MEASURED);
        }
        found.iter().for_each(|(_, leaf)| prefetch(&leaf.of(branches).centroid.coordinates));
        for &(bound, leaf) in &*found {
            if bound < distance {
                let measured = query.distance(&leaf.of(branches).centroid);
                (nearest, distance) =
                    if measured < distance { (leaf, measured) } else { (nearest, distance) };
            }
        }
        Assignment { leaf: nearest, distance, ..Assignment::default() }
    }
}
