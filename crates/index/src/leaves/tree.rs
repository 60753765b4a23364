//! The branches of one commit, and the edits that keep them in step with the blob store.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::Space;
use serde::{Deserialize, Serialize};

use super::branch::{Branch, Leaf};
use super::points::{Points, divide};
use super::posting_list::PostingList;
use super::route::LeafPosition;
use crate::blob_store::{Blob, BlobId, BlobStore};
use crate::planes::Cover;
use crate::{Error, Result};

/// The kind of a branch's blob. Leaves and branches are numbered from one counter.
const BRANCH: u8 = 33;
/// The kinds of a leaf's blobs, by position in [`Leaf::blobs`]. Kinds from 64 on are short-lived.
pub(super) const LISTS: [u8; 2] = [32, 65];

/// How many leaves a branch is made with. It is divided at three times as many.
const BRANCH_LEAVES: usize = 128;

/// Totals over the lists, kept so that nobody has to read them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    /// The number of the next leaf or branch.
    pub next: u32,
    /// Live and dead.
    pub rows: usize,
    pub bytes: usize,
}

/// Cheap to clone. An edit copies only the list of branches, and the branch that it changes.
#[derive(Clone, Debug)]
pub(crate) struct Tree {
    pub space: Space,
    pub branches: Arc<Vec<Arc<Branch>>>,
    pub totals: Totals,
    /// Whether damage may have left live rows without a leaf.
    pub has_gaps: bool,
}

impl Tree {
    /// Starts afresh, without whatever the blob store had.
    pub fn clear(space: &Space, store: &mut BlobStore) -> Tree {
        let (branches, totals) = Default::default();
        let tree = Tree { space: space.clone(), branches, totals, has_gaps: false };
        tree.drop_unused_blobs(store);
        tree
    }

    /// Maps the branches that are intact, and their lists. It reads no list, and drops any spare ones.
    pub fn read(space: &Space, mut totals: Totals, store: &mut BlobStore) -> Tree {
        let (mut branches, mut bytes, mut blobs) = (Vec::new(), 0, 0);
        store.fetch(BRANCH);
        for (number, blob) in store.list(BRANCH) {
            let intact = store.is_intact(BlobId { kind: BRANCH, number });
            let Some(mut branch) = intact.then(|| Branch::read(space, &blob)).flatten() else {
                store.remove(BlobId { kind: BRANCH, number });
                continue;
            };
            branch.leaves.iter_mut().for_each(|leaf| attach(leaf, store));
            let size: usize =
                branch.leaves.iter().flat_map(|leaf| &leaf.blobs).map(Bytes::len).sum();
            if branch.leaves.iter().any(|leaf| leaf.centroid.shape.is_spare()) {
                totals.bytes = totals.bytes.saturating_sub(size);
                store.remove(BlobId { kind: BRANCH, number });
                continue;
            }
            bytes += size;
            blobs += branch.leaves.iter().filter(|leaf| !leaf.blobs[Leaf::BASE].is_empty()).count();
            branches.push(Arc::new(branch));
        }
        let has_gaps = bytes != totals.bytes;
        let tree = Tree { space: space.clone(), branches: Arc::new(branches), totals, has_gaps };
        if has_gaps || store.list(LISTS[Leaf::BASE]).len() != blobs {
            tree.drop_unused_blobs(store);
        }
        tree
    }

    /// Its blobs that fail their checksums. It reads them all.
    pub fn damaged(&self, store: &mut BlobStore) -> Vec<BlobId> {
        let mut damaged = Vec::new();
        for branch in self.branches.iter() {
            let lists = |leaf: &Leaf| LISTS.map(|kind| BlobId { kind, number: leaf.number });
            let own = BlobId { kind: BRANCH, number: branch.number };
            let ids = branch.leaves.iter().flat_map(lists).chain([own]);
            damaged.extend(ids.filter(|&id| store.is_damaged(id)));
            store.note_passing(
                branch.leaves.iter().flat_map(|leaf| &leaf.blobs).map(Bytes::len).sum(),
            );
        }
        damaged
    }

    /// Carries on without some `damaged` blobs, which the store has dropped. That may leave gaps.
    pub fn forget(&mut self, damaged: &[BlobId], store: &mut BlobStore) {
        if damaged.iter().any(|id| id.kind == BRANCH) {
            *self = Tree::read(&self.space, self.totals, store);
        }
        self.has_gaps = true;
    }

    pub fn is_empty(&self) -> bool {
        self.branches.is_empty()
    }

    pub fn width(&self) -> usize {
        self.space.width()
    }

    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.branches.iter().flat_map(|branch| &branch.leaves)
    }

    pub fn leaf(&self, position: LeafPosition) -> &Leaf {
        position.of(&self.branches)
    }

    /// The positions of one branch's leaves.
    pub fn positions(&self, branch: u32) -> impl Iterator<Item = LeafPosition> + use<> {
        let leaves = self.branches[branch as usize].leaves.len() as u32;
        (0..leaves).map(move |leaf| LeafPosition { branch, leaf })
    }

    fn leaf_mut(&mut self, position: LeafPosition) -> &mut Leaf {
        &mut self.branch_mut(position.branch).leaves[position.leaf as usize]
    }

    fn branch_mut(&mut self, at: u32) -> &mut Branch {
        Arc::make_mut(&mut Arc::make_mut(&mut self.branches)[at as usize])
    }

    /// See [`Branch::covered`].
    pub fn cover(&mut self, at: usize, cover: Option<Cover>) {
        let branch = &mut Arc::make_mut(&mut self.branches)[at];
        *branch = Arc::new(Branch::clone(branch).covered(cover));
    }

    /// Lets go of every branch's planes.
    pub fn uncover(&mut self) {
        for at in 0..self.branches.len() {
            if self.branches[at].cover.is_some() {
                self.branch_mut(at as u32).cover = None;
            }
        }
    }

    /// How many rows lie in branches that have no planes, and are worth them.
    pub fn unplaned_rows(&self) -> usize {
        let bare = self.branches.iter().filter(|it| it.cover.is_none());
        let worthwhile = bare.filter(|it| Cover::is_due(None, &it.leaves));
        worthwhile.flat_map(|it| &it.leaves).map(|leaf| leaf.len(self.width())).sum()
    }

    /// The blobs that searches don't read, since planes answer for them.
    pub fn planed_blobs(&self) -> impl Iterator<Item = BlobId> {
        let covered = self.branches.iter().filter_map(|it| Some((it, it.cover.as_ref()?)));
        covered.flat_map(|(branch, cover)| {
            let base = |leaf: &Leaf| BlobId { kind: LISTS[Leaf::BASE], number: leaf.number };
            let leaves = branch.leaves.iter().zip(cover.places(&branch.leaves));
            let bases = leaves.filter_map(move |(leaf, place)| place.map(|_| base(leaf)));
            bases.chain([BlobId { kind: BRANCH, number: branch.number }])
        })
    }

    pub fn take_number(&mut self) -> u32 {
        self.totals.next = self.totals.next.wrapping_add(1);
        self.totals.next
    }

    /// A leaf's blob, fit to be copied from: a damaged one reads as empty, and leaves a gap.
    pub fn checked(
        &mut self,
        position: LeafPosition,
        which: usize,
        store: &mut BlobStore,
    ) -> Result<Bytes> {
        let leaf = self.leaf(position);
        let id = BlobId { kind: LISTS[which], number: leaf.number };
        if !leaf.blobs[which].is_empty() && !store.is_intact(id) {
            self.has_gaps = true;
            self.put(position, which, &[], store)?;
        }
        Ok(self.leaf(position).blobs[which].clone())
    }

    /// Replaces a leaf's blob. An empty one takes no room in the blob store.
    pub fn put(
        &mut self,
        position: LeafPosition,
        which: usize,
        blob: &[u8],
        store: &mut BlobStore,
    ) -> Result<()> {
        let id = BlobId { kind: LISTS[which], number: self.leaf(position).number };
        let stored = if blob.is_empty() {
            store.remove(id);
            None
        } else {
            Some(store.put_blob(id, blob)?)
        };
        let (old, radius) = (self.leaf(position).blobs[which].clone(), self.radius_of(blob));
        let Branch { leaves, cover, .. } = self.branch_mut(position.branch);
        leaves[position.leaf as usize].put(which, stored, radius);
        cover.iter_mut().for_each(|cover| cover.note_put(leaves, position.leaf as usize, which));
        let rows = |blob| PostingList::new(blob, self.space.width()).rows.len();
        self.totals.rows = (self.totals.rows + rows(blob)).saturating_sub(rows(&old));
        self.totals.bytes = (self.totals.bytes + blob.len()).saturating_sub(old.len());
        Ok(())
    }

    /// That of a list which is being stored.
    pub(super) fn radius_of(&self, list: &[u8]) -> f32 {
        PostingList::new(list, self.width()).radius(&self.space)
    }

    /// Takes the leaves at `gone` out of a branch, with their blobs, and puts `fresh` ones in. The
    /// branches before it keep their positions. If the branch is damaged, all its leaves go and leave
    /// gaps: a copy of their centroids would pass every later check.
    pub fn replace(
        &mut self,
        branch: u32,
        gone: &[LeafPosition],
        fresh: Vec<Leaf>,
        store: &mut BlobStore,
    ) -> Result<()> {
        let id = BlobId { kind: BRANCH, number: self.branches[branch as usize].number };
        let is_damaged = !store.is_intact(id);
        self.has_gaps |= is_damaged;
        let gone = if is_damaged { &Vec::from_iter(self.positions(branch)) } else { gone };
        for &position in gone {
            self.put(position, Leaf::BASE, &[], store)?;
            self.put(position, Leaf::DELTA, &[], store)?;
        }
        let kept = self.positions(branch).filter(|position| !gone.contains(position));
        let mut leaves: Vec<Leaf> = kept.map(|position| self.leaf(position).clone()).collect();
        self.count_in(&fresh);
        leaves.extend(fresh);
        let old = Arc::make_mut(&mut self.branches).swap_remove(branch as usize);
        store.remove(id);
        let first_new = self.branches.len();
        self.write_branch(&leaves, store)?;
        (first_new..self.branches.len()).for_each(|at| self.cover(at, old.cover.clone()));
        Ok(())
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
        self.write_branches(group(&self.space, leaves, leaves.len().div_ceil(BRANCH_LEAVES)), store)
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
            self.totals.rows += PostingList::new(blob, self.width()).rows.len();
            self.totals.bytes += blob.len();
        }
    }

    /// Makes the totals true again, whatever damage did to them.
    pub fn recount(&mut self) {
        (self.totals.rows, self.totals.bytes) = (0, 0);
        let branches = self.branches.clone();
        self.count_in(branches.iter().flat_map(|branch| &branch.leaves));
    }

    /// Removes the blobs that belong to no branch or leaf of this tree.
    pub fn drop_unused_blobs(&self, store: &mut BlobStore) {
        let branches = self.branches.iter().map(|branch| branch.number);
        let numbers: BTreeSet<u32> =
            branches.chain(self.leaves().map(|leaf| leaf.number)).collect();
        for kind in [BRANCH, LISTS[0], LISTS[1]] {
            for (number, _) in store.list(kind) {
                if !numbers.contains(&number) {
                    store.remove(BlobId { kind, number });
                }
            }
        }
    }

    /// Follows a blob that the blob store has moved.
    pub fn moved(&mut self, id: BlobId, blob: Blob) {
        for (at, branch) in (0..).zip(self.branches.iter()) {
            if id.kind == BRANCH && id.number == branch.number {
                // If the copy is damaged, the old bytes serve until the scrub finds it.
                let read = |bytes| Branch::read_for(&self.space, bytes, &branch.leaves);
                if let Some(moved) = blob.checked().and_then(read) {
                    let moved = moved.covered(branch.cover.clone());
                    Arc::make_mut(&mut self.branches)[at as usize] = Arc::new(moved);
                }
                return;
            }
            if let Some(which) = LISTS.iter().position(|&kind| kind == id.kind)
                && let Ok(leaf) = branch.leaves.binary_search_by_key(&id.number, |leaf| leaf.number)
            {
                self.leaf_mut(LeafPosition { branch: at, leaf: leaf as u32 })
                    .set(which, Some(blob));
                return;
            }
        }
    }
}

/// Gives a bare leaf the blobs that the blob store has for it.
pub(super) fn attach(leaf: &mut Leaf, store: &BlobStore) {
    for (which, kind) in LISTS.into_iter().enumerate() {
        leaf.set(which, store.blob(BlobId { kind, number: leaf.number }));
    }
}

fn group(space: &Space, leaves: &[Leaf], parts: usize) -> Vec<Vec<Leaf>> {
    if leaves.is_empty() {
        return Vec::new();
    }
    let width = space.width();
    let mut groups =
        divide(leaves, parts, width, |piece| Points::of_centroids(width, piece.iter()));
    groups.iter_mut().for_each(|group| group.sort_by_key(|leaf| leaf.number));
    groups
}
