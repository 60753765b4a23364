//! The branches of one commit, and the edits that keep them in step with the blob store.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::Space;
use serde::{Deserialize, Serialize};

use super::branch::{Branch, Leaf};
use super::points::{Points, divide};
use super::route::Place;
use super::sheet::Sheet;
use crate::blob_store::{BlobId, BlobStore};
use crate::{Error, Result};

/// The kinds of blob: from 64 on they are short-lived. Leaves and branches are numbered from one counter.
pub(super) const STATE: u8 = 64;
pub(super) const BRANCH: u8 = 33;
/// By position in [`Leaf::blobs`].
pub(super) const SHEETS: [u8; 2] = [32, 65];

/// How many leaves a branch is made with. It is divided at three times as many.
pub(super) const BRANCH_LEAVES: usize = 128;

/// Totals over the sheets, kept so that nobody has to read them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tally {
    /// The number of the next leaf or branch.
    pub next: u32,
    /// First copies, of live and dead rows.
    pub firsts: usize,
    pub bytes: usize,
}

/// Cheap to clone. An edit copies only the list of branches, and the branch that it changes.
#[derive(Clone, Debug)]
pub(super) struct Tree {
    pub space: Space,
    pub branches: Arc<Vec<Arc<Branch>>>,
    pub tally: Tally,
    /// Whether damage may have left live rows without a first copy.
    pub has_gaps: bool,
}

impl Tree {
    /// Starts afresh, without whatever the blob store had.
    pub fn clear(space: &Space, store: &mut BlobStore) -> Tree {
        let (branches, tally) = Default::default();
        let tree = Tree { space: space.clone(), branches, tally, has_gaps: false };
        tree.drop_strays(store);
        tree
    }

    /// Maps the branches that are intact, and their sheets. It reads no sheet.
    pub fn read(space: &Space, tally: Tally, store: &mut BlobStore) -> Tree {
        let (mut branches, mut bytes, mut blobs) = (Vec::new(), 0, 0);
        for (number, blob) in store.list(BRANCH) {
            let intact = store.is_intact(BlobId { kind: BRANCH, number });
            let Some(mut branch) = intact.then(|| Branch::read(space, &blob)).flatten() else {
                store.remove(BlobId { kind: BRANCH, number });
                continue;
            };
            for leaf in &mut branch.leaves {
                attach(leaf, store);
                bytes += leaf.blobs.iter().map(Bytes::len).sum::<usize>();
                blobs += usize::from(!leaf.blobs[Leaf::BASE].is_empty());
            }
            branches.push(Arc::new(branch));
        }
        let has_gaps = bytes != tally.bytes;
        let tree = Tree { space: space.clone(), branches: Arc::new(branches), tally, has_gaps };
        if has_gaps || store.list(SHEETS[Leaf::BASE]).len() != blobs {
            tree.drop_strays(store);
        }
        tree
    }

    pub fn width(&self) -> usize {
        self.space.width()
    }

    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.branches.iter().flat_map(|branch| &branch.leaves)
    }

    pub fn leaf(&self, place: Place) -> &Leaf {
        place.of(&self.branches)
    }

    /// The places of one branch's leaves.
    pub fn places(&self, branch: u32) -> impl Iterator<Item = Place> + use<> {
        let leaves = self.branches[branch as usize].leaves.len() as u32;
        (0..leaves).map(move |leaf| Place { branch, leaf })
    }

    fn leaf_mut(&mut self, place: Place) -> &mut Leaf {
        let branch = &mut Arc::make_mut(&mut self.branches)[place.branch as usize];
        &mut Arc::make_mut(branch).leaves[place.leaf as usize]
    }

    pub fn take_number(&mut self) -> u32 {
        self.tally.next = self.tally.next.wrapping_add(1);
        self.tally.next
    }

    /// A leaf's blob, fit to be copied from: a damaged one reads as empty, and leaves a gap.
    pub fn checked(&mut self, place: Place, which: usize, store: &mut BlobStore) -> Result<Bytes> {
        let leaf = self.leaf(place);
        let id = BlobId { kind: SHEETS[which], number: leaf.number };
        if !leaf.blobs[which].is_empty() && !store.is_intact(id) {
            self.has_gaps = true;
            self.put(place, which, &[], store)?;
        }
        Ok(self.leaf(place).blobs[which].clone())
    }

    /// Replaces a leaf's blob. An empty one takes no room in the blob store.
    pub fn put(
        &mut self,
        place: Place,
        which: usize,
        blob: &[u8],
        store: &mut BlobStore,
    ) -> Result<()> {
        let id = BlobId { kind: SHEETS[which], number: self.leaf(place).number };
        let stored = if blob.is_empty() {
            store.remove(id);
            Bytes::new()
        } else {
            store.put(id, blob)?
        };
        let old = std::mem::replace(&mut self.leaf_mut(place).blobs[which], stored);
        let firsts = |blob| Sheet::new(blob, self.space.width()).firsts();
        self.tally.firsts = (self.tally.firsts + firsts(blob)).saturating_sub(firsts(&old));
        self.tally.bytes = (self.tally.bytes + blob.len()).saturating_sub(old.len());
        Ok(())
    }

    /// Takes the leaves at `gone` out of a branch, with their blobs, and puts `fresh` ones in. The
    /// branches before it keep their places.
    pub fn replace(
        &mut self,
        branch: u32,
        gone: &[Place],
        fresh: Vec<Leaf>,
        store: &mut BlobStore,
    ) -> Result<()> {
        for &place in gone {
            self.put(place, Leaf::BASE, &[], store)?;
            self.put(place, Leaf::TAIL, &[], store)?;
        }
        let kept = self.places(branch).filter(|place| !gone.contains(place));
        let mut leaves: Vec<Leaf> = kept.map(|place| self.leaf(place).clone()).collect();
        self.count_in(&fresh);
        leaves.extend(fresh);
        let old = Arc::make_mut(&mut self.branches).swap_remove(branch as usize);
        store.remove(BlobId { kind: BRANCH, number: old.number });
        self.write_branch(&leaves, store)
    }

    /// [`Tree::add`], in one branch unless they are too many.
    pub fn add_branch(&mut self, leaves: &[Leaf], store: &mut BlobStore) -> Result<()> {
        self.count_in(leaves);
        self.write_branch(leaves, store)
    }

    fn write_branch(&mut self, leaves: &[Leaf], store: &mut BlobStore) -> Result<()> {
        let parts = if leaves.len() < 3 * BRANCH_LEAVES { 1 } else { leaves.len() / BRANCH_LEAVES };
        self.write_branches(group(&self.space, leaves, parts), store)
    }

    /// Adds leaves, whose blobs are in the blob store, in branches of their own.
    pub fn add(&mut self, leaves: &[Leaf], store: &mut BlobStore) -> Result<()> {
        self.count_in(leaves);
        self.write_branches(into_branches(&self.space, leaves), store)
    }

    fn write_branches(&mut self, groups: Vec<Vec<Leaf>>, store: &mut BlobStore) -> Result<()> {
        for leaves in groups {
            let number = self.take_number();
            let blob = Branch::write(&self.space, number, &leaves);
            let blob = store.put(BlobId { kind: BRANCH, number }, &blob)?;
            let branch = Branch::read_for(&self.space, &blob, &leaves)
                .ok_or_else(|| Error::Damaged("a branch read back wrong".into()))?;
            Arc::make_mut(&mut self.branches).push(Arc::new(branch));
        }
        Ok(())
    }

    fn count_in<'a>(&mut self, leaves: impl IntoIterator<Item = &'a Leaf>) {
        for blob in leaves.into_iter().flat_map(|leaf| &leaf.blobs) {
            self.tally.firsts += Sheet::new(blob, self.width()).firsts();
            self.tally.bytes += blob.len();
        }
    }

    /// Makes the tally true again, whatever damage did to it.
    pub fn recount(&mut self) {
        (self.tally.firsts, self.tally.bytes) = (0, 0);
        let branches = self.branches.clone();
        self.count_in(branches.iter().flat_map(|branch| &branch.leaves));
    }

    /// Removes the blobs that belong to no branch or leaf of this tree.
    pub fn drop_strays(&self, store: &mut BlobStore) {
        let branches = self.branches.iter().map(|branch| branch.number);
        let numbers: BTreeSet<u32> =
            branches.chain(self.leaves().map(|leaf| leaf.number)).collect();
        for kind in [BRANCH, SHEETS[0], SHEETS[1]] {
            for (number, _) in store.list(kind) {
                if !numbers.contains(&number) {
                    store.remove(BlobId { kind, number });
                }
            }
        }
    }

    /// Follows a blob that the blob store has moved.
    pub fn moved(&mut self, id: BlobId, blob: Bytes) {
        for (at, branch) in (0..).zip(self.branches.iter()) {
            if id.kind == BRANCH && id.number == branch.number {
                // If the copy is damaged, the old bytes serve until the scrub finds it.
                if let Some(moved) = Branch::read_for(&self.space, &blob, &branch.leaves) {
                    Arc::make_mut(&mut self.branches)[at as usize] = Arc::new(moved);
                }
                return;
            }
            if let Some(which) = SHEETS.iter().position(|&kind| kind == id.kind)
                && let Ok(leaf) = branch.leaves.binary_search_by_key(&id.number, |leaf| leaf.number)
            {
                self.leaf_mut(Place { branch: at, leaf: leaf as u32 }).blobs[which] = blob;
                return;
            }
        }
    }
}

/// Gives a leaf the blobs that the blob store has for it.
pub(super) fn attach(leaf: &mut Leaf, store: &BlobStore) {
    leaf.blobs =
        SHEETS.map(|kind| store.get(BlobId { kind, number: leaf.number }).unwrap_or_default());
}

/// Sorts leaves into groups of a branch's size.
pub(super) fn into_branches(space: &Space, leaves: &[Leaf]) -> Vec<Vec<Leaf>> {
    group(space, leaves, leaves.len().div_ceil(BRANCH_LEAVES))
}

fn group(space: &Space, leaves: &[Leaf], parts: usize) -> Vec<Vec<Leaf>> {
    if leaves.is_empty() {
        return Vec::new();
    }
    let width = space.width();
    let mut groups = divide(leaves, parts, width, |piece| Points::of_centres(width, piece.iter()));
    groups.iter_mut().for_each(|group| group.sort_by_key(|leaf| leaf.number));
    groups
}
