//! Which records share each leaf of one index, so that another with about the same records needn't
//! cluster them again.
//!
//! This holds centroids and lists of members, but no code. So it doesn't depend on the leaves' byte
//! layout, and whoever follows it works every other number out from their own records.

use std::borrow::Cow;
use std::mem::replace;
use std::sync::Arc;

use cellsync_codec::{Space, kmeans};
use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::branch::{Branch, Leaf};
use super::centroid::Centroid;
use super::new_leaf::{Batch, NewLeaf};
use super::points::{Points, piece_len};
use super::posting_list::PostingList;
use super::route::Router;
use super::tree::{Totals, Tree};
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// They are followed unless they lack one record in this many.
const LACKING_ONE_IN: usize = 16;

/// One leaf in this many is checked: it should be among so many of the nearest to its farthest member.
const CHECKED_ONE_IN: usize = 4;
const NEAREST_LEAVES: usize = 24;
/// The memberships are wrong if one in this many of those leaves fails.
const FAILING_ONE_IN: usize = 20;

/// A centroid is replaced if its squared distance from its members' mean is this share of theirs from it.
const MOST_OFFSET: f32 = 0.2;

/// Stands for a member that has died.
const NOBODY: u32 = u32::MAX;

/// A posting list's rows. Each is a position among the fingerprints, in 4 bytes.
#[derive(Serialize, Deserialize)]
struct List<'a> {
    #[serde(borrow)]
    rows: Cow<'a, [u8]>,
    /// Spare copies, which releases up to 0.4.0 listed.
    unread: &'a [u8],
}

#[derive(Serialize, Deserialize)]
struct DescribedLeaf<'a> {
    /// Its centroid's.
    step: f32,
    #[serde(borrow)]
    coordinates: Cow<'a, [u8]>,
    /// Its base and its delta.
    #[serde(borrow)]
    lists: [List<'a>; 2],
}

/// Any values make one that is safe to follow.
#[derive(Serialize, Deserialize)]
pub(crate) struct Memberships<'a> {
    /// Each record's [`Records::fingerprints`] in 8 bytes, rising.
    #[serde(borrow)]
    fingerprints: Cow<'a, [u8]>,
    #[serde(borrow)]
    branches: Vec<Vec<DescribedLeaf<'a>>>,
}

impl Memberships<'_> {
    /// Describes a tree, but for its loose leaves.
    pub fn of(tree: &Tree, records: &Records) -> Self {
        let mut sorted = Vec::from_iter(records.fingerprints());
        sorted.sort_unstable();
        let mut positions = vec![NOBODY; records.end() as usize];
        (0..).zip(&sorted).for_each(|(position, &(_, row))| positions[row as usize] = position);
        let describe = |list: PostingList<'_>| {
            let positions = list.members().filter_map(|row| positions.get(row as usize));
            List { rows: positions.flat_map(|it| it.to_le_bytes()).collect(), unread: &[] }
        };
        let leaves = |branch: &Arc<Branch>| {
            let assigned = branch.leaves.iter().filter(|leaf| !leaf.centroid.shape.is_loose());
            let described = |leaf: &Leaf| DescribedLeaf {
                step: leaf.centroid.shape.step,
                coordinates: leaf.centroid.coordinates.to_vec().into(),
                lists: leaf.lists(tree.width()).map(describe),
            };
            assigned.map(described).collect()
        };
        Memberships {
            fingerprints: sorted.iter().flat_map(|(print, _)| print.to_le_bytes()).collect(),
            branches: tree.branches.iter().map(leaves).collect(),
        }
    }

    /// How many records it knows of.
    pub fn count(&self) -> usize {
        self.fingerprints.len() / size_of::<u64>()
    }

    /// Replaces the leaves of `tree` by those that it describes, and returns the live rows that
    /// these lack. If it is too stale or proves wrong, the tree keeps its leaves.
    pub fn follow(
        &self,
        tree: &mut Tree,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Option<Vec<Row>>> {
        let count = records.count();
        let is_enough = |held: usize| count.saturating_sub(held) * LACKING_ONE_IN < count;
        let mut rows = Rows::find(&self.fingerprints, records);
        if !is_enough(rows.by_position.iter().filter(|&&row| row != NOBODY).count()) {
            return Ok(None);
        }
        let totals = Totals { next: tree.totals.next, ..Totals::default() };
        let mut new = Tree { branches: Arc::default(), totals, has_gaps: false, ..tree.clone() };
        let mut farthest = Vec::new();
        for members in &self.branches {
            let members = members.iter().filter_map(|it| rows.take(it, new.width()));
            let members = Vec::from_iter(members);
            let made: Vec<_> =
                members.par_iter().map(|one| one.leaf(&new.space, records)).collect();
            let mut leaves = Vec::new();
            for (leaf, row) in made {
                let leaf = leaf.store(&mut new, store)?;
                farthest.extend(row.map(|row| (leaf.number, row)));
                leaves.push(leaf);
            }
            new.add_branch(&leaves, store)?;
        }

        let is_right = is_enough(new.totals.rows) && are_near(&new, &farthest, records);
        match is_right {
            true => *tree = new,
            false => tree.totals.next = new.totals.next,
        }
        tree.drop_unused_blobs(store);
        let is_lacking = |&row: &Row| records.is_live(row) && !rows.is_placed[row as usize];
        Ok(is_right.then(|| (0..records.end()).filter(is_lacking).collect()))
    }
}

/// The follower's rows.
struct Rows {
    /// The live row that has each fingerprint, or [`NOBODY`]. No row has two.
    by_position: Vec<Row>,
    /// Whether each row has been given to a leaf.
    is_placed: Vec<bool>,
}

impl Rows {
    fn find(fingerprints: &[u8], records: &Records) -> Rows {
        let fingerprints = fingerprints.as_chunks().0;
        let mut by_position = vec![NOBODY; fingerprints.len()];
        for (wanted, row) in records.fingerprints() {
            let found = fingerprints.binary_search_by_key(&wanted, |&it| u64::from_le_bytes(it));
            found.into_iter().for_each(|position| by_position[position] = row);
        }
        Rows { by_position, is_placed: vec![false; records.end() as usize] }
    }

    fn among(&self, positions: &[u8]) -> Vec<Row> {
        let row = |&at: &[u8; 4]| self.by_position.get(u32::from_le_bytes(at) as usize).copied();
        positions.as_chunks().0.iter().filter_map(row).filter(|&row| row != NOBODY).collect()
    }

    /// A leaf's members, unless it makes no sense or has none.
    fn take(&mut self, leaf: &DescribedLeaf<'_>, width: usize) -> Option<Members> {
        let centroid = Centroid::from_coordinates(leaf.step, &leaf.coordinates, width)?;
        let mut rows = leaf.lists.each_ref().map(|list| self.among(&list.rows)).concat();
        (rows.len() <= piece_len(width)).then_some(())?;
        rows.retain(|&row| !replace(&mut self.is_placed[row as usize], true));
        (!rows.is_empty()).then_some(Members { centroid, rows })
    }
}

/// What goes into one leaf.
struct Members {
    centroid: Centroid,
    rows: Vec<Row>,
}

impl Members {
    /// The leaf, and its farthest row.
    fn leaf(&self, space: &Space, records: &Records) -> (NewLeaf, Option<Row>) {
        let batch = Batch::decode(&self.rows, records);
        let mut middle = vec![0.0; space.width()];
        self.centroid.decode(&mut middle);
        let distance = |point: &[f32]| dense::squared_distance(Isa::best(), point, &middle);
        let members = self.rows.iter().zip(batch.points.iter());
        let farthest = members.max_by_key(|(_, point)| distance(point).to_bits());
        let mut leaf = batch.leaf_at(space, &self.centroid);
        // The maker's own copy of the centroid may have been damaged.
        let offset = distance(&kmeans::mean(batch.points.iter()));
        if offset > MOST_OFFSET * leaf.centroid.shape.variance {
            leaf = batch.leaf(space, &Vec::from_iter(0..self.rows.len()));
        }
        (leaf, farthest.map(|(&row, _)| row))
    }
}

/// Whether searches for the `farthest` members of leaves, given by number, would look there.
fn are_near(tree: &Tree, farthest: &[(u32, Row)], records: &Records) -> bool {
    let fails = |router: &mut Router, &(number, row): &(u32, Row)| {
        let point = Points::of_rows(records, &[row]);
        let nearest = router.nearest(&tree.branches, point.get(0), NEAREST_LEAVES);
        usize::from(nearest.iter().all(|probe| tree.leaf(probe.position).number != number))
    };
    let checked = farthest.par_iter().step_by(CHECKED_ONE_IN);
    let failures: usize = checked.map_init(Router::default, fails).sum();
    failures * FAILING_ONE_IN * CHECKED_ONE_IN <= farthest.len()
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use cellsync_codec::{Metric, Record, encode_group};
    use cellsync_host::MemoryDisk;

    use super::*;
    use crate::Index;

    #[test]
    fn a_centroid_that_is_far_from_its_members_is_replaced() {
        let space = Space::new(64, Metric::L2, 1).unwrap();
        let mut index = Index::open(MemoryDisk::new(1), Path::new("/i"), space.clone()).unwrap();
        let mut change = index.begin();
        let points = Vec::from_iter((0..640).map(|at| 1.0 + (at as f32).sin()));
        let encoded = encode_group(change.anchors(), 0, &[], &points);
        encoded.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
        for (id, code) in encoded.codes.iter().enumerate() {
            change.insert(0, Record { id: &id.to_string(), payload: "", code }).unwrap();
        }
        let records = change.commit(&[]).unwrap().records;
        for (value, is_kept) in [(1.0_f32, true), (0.0, false)] {
            let coordinates = bytemuck::cast_slice(&[value; 64]).to_vec();
            let members = Members {
                centroid: Centroid::from_coordinates(0.0, &coordinates, 64).unwrap(),
                rows: (0..10).collect(),
            };
            let (leaf, _) = members.leaf(&space, &records);
            assert_eq!(leaf.centroid.coordinates == coordinates, is_kept);
        }
    }
}
