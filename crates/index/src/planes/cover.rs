//! Keeping a branch's planes while its leaves change.
//!
//! Searches scan the changed leaves as they would with no planes, until upkeep derives the planes again.

use std::sync::Arc;

use bytes::Bytes;

use super::Planes;
use crate::leaves::Leaf;

/// Planes are derived again when searches have to scan one byte of their leaves in this many.
const LAGGING_ONE_IN: usize = 32;

/// They are *worn* when searches have to scan one of their leaves in this many, and more than a few. However
/// short a list is, opening and checking it takes as long as testing two thousand rows by their planes.
const LAGGING_LEAVES_ONE_IN: usize = 16;
const FEW_LEAVES: usize = 8;

/// So few bytes are scanned in no time.
const SLIGHT_BYTES: usize = 32 << 10;

/// What a leaf has been given since the planes were derived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Change {
    Nothing,
    Delta,
    Base,
}

/// A branch's planes, and how far they have fallen behind it.
#[derive(Clone, Debug)]
pub(crate) struct Cover {
    pub planes: Arc<Planes>,
    /// One for each of the planes' leaves.
    changes: Vec<Change>,
    is_due: bool,
    pub is_worn: bool,
}

impl Cover {
    pub fn new(planes: Planes) -> Cover {
        let changes = vec![Change::Nothing; planes.leaves.len()];
        Cover { planes: Arc::new(planes), changes, is_due: false, is_worn: false }
    }

    /// Whether the planes of these `leaves` are worth deriving, for the first time or again.
    pub fn is_due(cover: Option<&Cover>, leaves: &[Leaf]) -> bool {
        cover.map_or_else(|| bytes_of(leaves) > SLIGHT_BYTES, |cover| cover.is_due)
    }

    /// Notes that one of the `leaves` has had a blob replaced.
    pub fn note_put(&mut self, leaves: &[Leaf], leaf: usize, which: usize) {
        let number = leaves[leaf].number;
        if let Ok(at) = self.planes.leaves.binary_search_by_key(&number, |leaf| leaf.number) {
            let change = if which == Leaf::BASE { Change::Base } else { Change::Delta };
            self.changes[at] = self.changes[at].max(change);
        }
        self.review(leaves);
    }

    /// Works out again whether it is due, for the branch's present `leaves`.
    pub fn review(&mut self, leaves: &[Leaf]) {
        // A leaf that has left the branch changes unseen.
        for (planed, change) in self.planes.leaves.iter().zip(&mut self.changes) {
            if leaves.binary_search_by_key(&planed.number, |leaf| leaf.number).is_err() {
                *change = Change::Base;
            }
        }
        let lacking = |(leaf, place): (&Leaf, Option<(usize, Change)>)| match place {
            Some((_, Change::Nothing)) => 0,
            Some((_, Change::Delta)) => leaf.blobs[Leaf::DELTA].len(),
            _ => bytes_of(std::slice::from_ref(leaf)),
        };
        let lacking = Vec::from_iter(leaves.iter().zip(self.places(leaves)).map(lacking));
        let lagging = lacking.iter().filter(|&&bytes| bytes > 0).count();
        let is_mostly_gone = 2 * self.places(leaves).flatten().count() < self.changes.len();
        self.is_worn = lagging > FEW_LEAVES.max(leaves.len() / LAGGING_LEAVES_ONE_IN);
        self.is_due = is_mostly_gone
            || lacking.iter().sum::<usize>() > SLIGHT_BYTES.max(bytes_of(leaves) / LAGGING_ONE_IN);
    }

    /// For each of the branch's `leaves`, its position among those of the planes and what it has been
    /// given since, unless the planes have nothing of its base.
    pub fn places(&self, leaves: &[Leaf]) -> impl Iterator<Item = Option<(usize, Change)>> {
        let (planed, mut at) = (&self.planes.leaves, 0);
        leaves.iter().map(move |leaf| {
            while planed.get(at)?.number < leaf.number {
                at += 1;
            }
            let change = self.changes[at];
            (planed[at].number == leaf.number && change != Change::Base).then_some((at, change))
        })
    }
}

fn bytes_of(leaves: &[Leaf]) -> usize {
    leaves.iter().flat_map(|leaf| &leaf.blobs).map(Bytes::len).sum()
}
