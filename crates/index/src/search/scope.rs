//! One part, as one search sees it.

use std::sync::atomic::{AtomicBool, Ordering};

use cellsync_host::{Paging, fetch_all};
use cellsync_kernels::prefetch;

use super::Part;
use super::lookahead::Lookahead;
use super::traffic::{Stage, Traffic};
use super::unscanned::Portion;
use crate::blob_store::Trust;
use crate::filter::Selection;
use crate::leaves::{Leaf, LeafPosition, PreparedQuery};
use crate::planes::Cover;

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

    /// A branch's planes, unless it has none or the search is to do without.
    pub fn cover(&self, branch: u32) -> Option<&'a Cover> {
        self.part.branches[branch as usize].cover.as_ref().filter(|_| self.part.rule.skips_leaves)
    }

    pub fn count_measured(&self, leaves: usize) {
        self.traffic.add(Stage::Measure, leaves * (size_of::<Leaf>() + self.query.width()));
    }

    /// Calls for a repair, and for this search to do without the leaves.
    pub fn note_damage(&self) {
        self.part.records.note_damage();
        self.has_met_damage.store(true, Ordering::Relaxed);
    }

    /// The leaves of some `portions`, each loaded well before its turn.
    #[inline]
    pub fn leaves(&self, portions: &[Portion]) -> impl Iterator<Item = (&'a Leaf, Portion)> {
        let leaves = portions.iter().map(|&portion| (self.leaf(portion.position), portion));
        Lookahead::new(leaves, |&(leaf, _)| prefetch(std::slice::from_ref(leaf)))
    }

    /// Checks leaves that have just been read. That covers a page that went bad meanwhile, and finds
    /// them in the processor's cache.
    pub fn check(&self, portions: &[Portion]) {
        if !self.lists(portions).all(|(leaf, which)| leaf.is_list_intact(which, Trust::NONE)) {
            self.note_damage();
        }
    }

    /// Runs `work` on some leaves. If they are likely to be on the disk, it first asks for them all.
    pub fn read_leaves(&self, paging: &mut Paging, portions: &[Portion], work: impl FnOnce()) {
        self.part.watch(paging, portions.len(), |is_paging| {
            if is_paging {
                self.fetch(portions);
            }
            work();
        });
    }

    /// Asks the disk for some leaves.
    pub fn fetch(&self, portions: &[Portion]) {
        fetch_all(self.lists(portions).map(|(leaf, which)| &leaf.blobs[which][..]), 0);
    }

    #[inline]
    fn lists(&self, portions: &[Portion]) -> impl Iterator<Item = (&'a Leaf, usize)> {
        portions.iter().flat_map(|it| it.lists().map(|which| (self.leaf(it.position), which)))
    }
}
