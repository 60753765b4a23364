//! One part, as one search sees it.

use std::sync::atomic::{AtomicBool, Ordering};

use cellsync_host::{Paging, fetch_all};
use cellsync_kernels::prefetch;

use super::Part;
use super::lookahead::Lookahead;
use super::traffic::{Stage, Traffic};
use crate::blob_store::Trust;
use crate::filter::Selection;
use crate::leaves::{Leaf, LeafPosition, PreparedQuery};

/// What every thread of a search knows of one part.
#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub part: Part<'a>,
    /// Its position among the parts.
    pub number: u32,
    pub query: &'a PreparedQuery,
    /// The distance of a record that has the query's own vector.
    pub own_distance: f32,
    pub selection: Option<&'a Selection>,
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

    pub fn count_measured(&self, leaves: usize) {
        self.traffic.add(Stage::Measure, leaves * (size_of::<Leaf>() + self.query.width()));
    }

    /// Calls for a repair, and for this search to do without the leaves.
    pub fn note_damage(&self) {
        self.part.records.note_damage();
        self.has_met_damage.store(true, Ordering::Relaxed);
    }

    /// The leaves at some `positions`, each loaded well before its turn.
    #[inline]
    pub fn leaves(&self, positions: &[LeafPosition]) -> impl Iterator<Item = &'a Leaf> {
        Lookahead::new(self.at(positions), |&leaf| prefetch(std::slice::from_ref(leaf)))
    }

    /// Checks leaves that have just been read. That covers a page that went bad meanwhile, and finds
    /// them in the processor's cache.
    pub fn check(&self, positions: &[LeafPosition]) {
        if !self.at(positions).all(|leaf| leaf.is_intact(Trust::NONE)) {
            self.note_damage();
        }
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
                self.fetch(positions);
            }
            work();
        });
    }

    /// Asks the disk for some leaves.
    pub fn fetch(&self, positions: &[LeafPosition]) {
        let blobs = self.at(positions).flat_map(|leaf| &leaf.blobs);
        fetch_all(blobs.map(|blob| &blob[..]), 0);
    }

    #[inline]
    fn at(&self, positions: &[LeafPosition]) -> impl Iterator<Item = &'a Leaf> {
        positions.iter().map(|&position| self.leaf(position))
    }
}
