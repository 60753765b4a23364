//! One part, as one search sees it.

use std::sync::atomic::{AtomicBool, Ordering};

use cellsync_host::{Paging, fetch_all};
use cellsync_kernels::prefetch;

use super::Part;
use super::lookahead::Lookahead;
use super::traffic::{Stage, Traffic};
use crate::filter::Selection;
use crate::leaves::{Leaf, LeafLanes, LeafPosition, PreparedQuery, Probe};

/// What every thread of a search knows of one part.
#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub part: Part<'a>,
    /// Its position among the parts.
    pub number: u32,
    /// [`super::stop::Progress::share`].
    pub share: f32,
    pub query: &'a PreparedQuery,
    pub selection: Option<&'a Selection>,
    /// How many standard errors a row's lower bound lies under its estimate.
    pub margin: f32,
    /// Set once the search has met a damaged leaf or branch.
    pub has_met_damage: &'a AtomicBool,
    pub traffic: &'a Traffic,
}

impl<'a> Scope<'a> {
    /// How many of its rows may be hits.
    pub fn matches(&self) -> usize {
        self.selection.map_or(self.part.records.count(), Selection::at_most)
    }

    #[inline]
    pub fn leaf(&self, position: LeafPosition) -> &'a Leaf {
        position.of(self.part.branches)
    }

    /// Measures the leaves in some of its `lanes`.
    pub fn measure(&self, lanes: &LeafLanes, some: &[u32]) -> Vec<Probe> {
        self.count_measured(some.len());
        lanes.measure(self.part.branches, self.query, some)
    }

    pub fn count_measured(&self, leaves: usize) {
        self.traffic.add(Stage::Measure, leaves * (size_of::<Leaf>() + self.query.width()));
    }

    pub fn squared_distance(&self, probe: &Probe) -> f32 {
        self.query.squared_distance(&self.leaf(probe.position).centroid.shape, probe.distance)
    }

    /// Whether a leaf could hold a record that lies right at the query, as any could whose squared
    /// distance is within `own_distance`.
    #[inline]
    pub fn may_hold_query(&self, probe: &Probe, own_distance: f32) -> bool {
        self.squared_distance(probe) <= own_distance
    }

    /// Calls for a repair, and for this search to do without the leaves.
    pub fn note_damage(&self) {
        self.part.records.note_damage();
        self.has_met_damage.store(true, Ordering::Relaxed);
    }

    /// The leaves at some `positions`, each loaded well before its turn, and checked.
    #[inline]
    pub fn leaves(&self, positions: &[LeafPosition]) -> impl Iterator<Item = &'a Leaf> {
        let trust = self.part.records.trust();
        Lookahead::new(self.existing(positions), |&leaf| prefetch(std::slice::from_ref(leaf)))
            .inspect(move |leaf| {
                if !leaf.is_intact(trust) {
                    self.note_damage();
                }
            })
    }

    /// Runs `work` on some leaves. If they are likely to be on the disk, it first asks for them all.
    pub fn read_leaves(
        &self,
        paging: &mut Paging,
        positions: &[LeafPosition],
        work: impl FnOnce(),
    ) {
        self.part.watch(paging, positions.len(), |is_paging| {
            if is_paging {
                let blobs = self.existing(positions).flat_map(|leaf| &leaf.blobs);
                fetch_all(blobs.map(|blob| &blob[..]), 0);
            }
            work();
        });
    }

    /// A damaged branch can make a position with no leaf look used.
    #[inline]
    fn existing(&self, positions: &[LeafPosition]) -> impl Iterator<Item = &'a Leaf> {
        let branches = self.part.branches;
        positions.iter().filter_map(|at| branches[at.branch as usize].leaves.get(at.leaf as usize))
    }
}
