//! Bringing all the leaves to the quality of one k-means over the whole index, a step at a time.
//!
//! A few quick rounds give each [`Flock`]'s rows to their nearest centres, and then move, split or
//! drop the centres, all in memory. A last round finds both of each row's homes and writes new
//! leaves, beside the old ones that searches go on using, and then swaps them. An interrupted
//! regroup starts again.

use std::mem::replace;
use std::sync::Arc;

use cellsync_codec::Space;
use rayon::prelude::*;

use super::branch::{Branch, Leaf};
use super::centre::{Shape, aligned};
use super::flock::{Care, Flock};
use super::points::piece_len;
use super::route::Place;
use super::sheet::Entry;
use super::sprout::{Batch, FEWEST_ROWS, Sprout, parts_for};
use super::tree::{self, Tally, Tree};
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// The rounds that move the centres. Twice as many save searches about a twentieth of their scan.
const ROUNDS: u32 = 5;

/// How many flocks are dispersed in a step.
const STEP_FLOCKS: usize = 128;

/// The first and the second copies that a leaf has been given.
type Members = [Vec<Row>; 2];

/// A regroup under way.
#[derive(Debug)]
pub(super) struct Regroup {
    /// It covers the rows before this.
    end: Row,
    /// After these, one more makes the leaves.
    rounds_left: u32,
    /// The centres of this round.
    guide: Vec<Arc<Branch>>,
    /// Who is yet to be given to them.
    flocks: Vec<Flock>,
    /// By branch and leaf of `guide`, until each branch is gathered.
    members: Vec<Vec<Members>>,
    /// What has been gathered: the next round's flocks, or at last each branch's leaves.
    next: Vec<Flock>,
    leaves: Vec<Vec<Leaf>>,
    /// Rows that those leaves have left out, or that damage had taken from the old ones.
    homeless: Vec<Row>,
}

impl Regroup {
    /// Starts from the leaves of a tree that has some. Damage to them can only misplace centres.
    pub fn new(tree: &Tree, records: &Records, store: &BlobStore) -> Regroup {
        let mut is_listed = vec![false; records.end() as usize];
        let flock = |leaf: &Leaf| {
            let entries = leaf.sheets(tree.width()).into_iter().flat_map(|sheet| sheet.entries());
            let mut rows = Vec::from_iter(entries.filter(|one| one.first).map(|one| one.row));
            rows.retain(|&row| {
                records.is_live(row) && !replace(&mut is_listed[row as usize], true)
            });
            rows.shrink_to_fit();
            Flock { centre: leaf.centre.clone(), rows }
        };
        let flocks = tree.leaves().map(flock).collect();
        let lost =
            (0..records.end()).filter(|&row| records.is_live(row) && !is_listed[row as usize]);
        // Each round reads every record twice, in no order, which is slow if they are on the disk.
        let rounds = if store.is_starved() { 1 } else { ROUNDS };
        Regroup {
            homeless: lost.collect(),
            ..Regroup::round(&tree.space, records.end(), rounds, flocks)
        }
    }

    fn round(space: &Space, end: Row, rounds_left: u32, flocks: Vec<Flock>) -> Regroup {
        // A centre with too few rows is given up, unless all are such.
        let most = flocks.iter().map(|flock| flock.rows.len()).max().unwrap_or(0);
        let kept = flocks.iter().filter(|flock| flock.rows.len() >= most.min(FEWEST_ROWS));
        let guide =
            guide(space, &Vec::from_iter(kept.map(|one| Leaf::bare(0, one.centre.clone()))));
        let members = guide.iter().map(|branch| vec![Members::default(); branch.leaves.len()]);
        let (members, next, leaves, homeless) =
            (members.collect(), Vec::new(), Vec::new(), Vec::new());
        Regroup { end, rounds_left, guide, flocks, members, next, leaves, homeless }
    }

    /// Takes one step, and returns what is left to do.
    pub fn step(
        mut self,
        tree: &mut Tree,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Option<Regroup>> {
        if !self.flocks.is_empty() {
            self.disperse(records);
        } else if let Some(members) = self.members.pop() {
            match self.rounds_left {
                0 => self.make_leaves(&members, tree, records, store)?,
                _ => self.move_centres(&members, &tree.space, records),
            }
        } else if self.rounds_left == 0 {
            self.swap(tree, records, store)?;
            return Ok(None);
        } else if self.next.is_empty() {
            // Every row that it began with has died.
            return Ok(None);
        } else {
            drop(self.guide);
            let next = Regroup::round(&tree.space, self.end, self.rounds_left - 1, self.next);
            self = Regroup { homeless: self.homeless, ..next };
        }
        Ok(Some(self))
    }

    fn disperse(&mut self, records: &Records) {
        let flocks = self.flocks.split_off(self.flocks.len().saturating_sub(STEP_FLOCKS));
        let care = if self.rounds_left == 0 { Care::FINAL } else { Care::ROUGH };
        let homes = flocks.par_iter().flat_map_iter(|one| one.disperse(&self.guide, care, records));
        for (row, homes) in homes.collect::<Vec<_>>() {
            for (copy, place) in homes.places().enumerate() {
                self.enlist(row, copy, place);
            }
        }
    }

    fn enlist(&mut self, row: Row, copy: usize, place: Place) {
        let rows = &mut self.members[place.branch as usize][place.leaf as usize][copy];
        // Doubling would leave a third of a tablet's largest allocation unused.
        if rows.len() == rows.capacity() {
            rows.reserve_exact(16 + rows.len() / 8);
        }
        rows.push(row);
    }

    /// Makes the next round's flocks from the members of one branch.
    fn move_centres(&mut self, members: &[Members], space: &Space, records: &Records) {
        let flocks = |entries: &[Entry]| -> Vec<Flock> {
            let batch = Batch::decode(entries, records);
            // Leave room for the second copies, so that the last round seldom has to split.
            let clusters = batch.points.cluster(parts_for(entries.len(), 5 * entries.len() / 2));
            let flock = |cluster: &Vec<usize>| Flock {
                centre: batch.centre(space, cluster),
                rows: cluster.iter().map(|&at| entries[at].row).collect(),
            };
            clusters.iter().map(flock).collect()
        };
        let groups = Vec::from_iter(members.iter().map(|members| live_entries(members, records)));
        let pieces = groups.par_iter().flat_map(|group| group.par_chunks(piece(space)));
        self.next.par_extend(pieces.flat_map_iter(flocks));
    }

    /// Stores new leaves for the members of one branch.
    fn make_leaves(
        &mut self,
        members: &[Members],
        tree: &mut Tree,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let sprouts = |(members, old): (&Members, &Leaf)| -> Vec<Sprout> {
            // Every member was given to its nearest centre.
            let (entries, mut old) = (live_entries(members, records), old.centre.clone());
            old.shape.strays = Shape::NO_STRAYS;
            let heirs = |piece| Batch::decode(piece, records).heirs(&tree.space, &old, &self.guide);
            entries.par_chunks(piece(&tree.space)).flat_map_iter(heirs).collect()
        };
        let groups = members.par_iter().zip(&self.guide[self.members.len()].leaves);
        let mut leaves = Vec::new();
        for sprout in groups.flat_map_iter(sprouts).collect::<Vec<_>>() {
            self.homeless.extend(&sprout.evicted);
            // Compaction may move a stored blob, so it is looked up at the swap.
            leaves.push(Leaf { blobs: Default::default(), ..sprout.store(tree, store)? });
        }
        self.leaves.push(leaves);
        Ok(())
    }

    fn swap(mut self, tree: &mut Tree, records: &Records, store: &mut BlobStore) -> Result<()> {
        self.leaves.iter_mut().flatten().for_each(|leaf| tree::attach(leaf, store));
        tree.has_gaps = self.leaves.iter().flatten().any(|leaf| leaf.blobs[Leaf::BASE].is_empty());
        tree.branches = Arc::default();
        tree.tally = Tally { next: tree.tally.next, ..Tally::default() };
        // In the same branches, a leaf is estimated as it was when its rows chose it.
        self.leaves.iter().try_for_each(|leaves| tree.add_branch(leaves, store))?;
        tree.drop_strays(store);
        self.homeless.retain(|&row| records.is_live(row));
        tree.house(&self.homeless, records, store)?;
        let since: Vec<Row> =
            (self.end..records.end()).filter(|&row| records.is_live(row)).collect();
        tree.insert(&since, records, store).map(drop)
    }
}

/// The most entries that one thread decodes at once.
fn piece(space: &Space) -> usize {
    piece_len(space.width()) / 4
}

fn live_entries([firsts, seconds]: &Members, records: &Records) -> Vec<Entry> {
    let of = |first| move |&row| Entry { row, first };
    let all = firsts.iter().map(of(true)).chain(seconds.iter().map(of(false)));
    all.filter(|entry| records.is_live(entry.row)).collect()
}

/// Branches for routing to `centres`, kept in memory alone.
pub(super) fn guide(space: &Space, centres: &[Leaf]) -> Vec<Arc<Branch>> {
    let branch = |leaves: Vec<Leaf>| {
        let blob = aligned(&Branch::write(space, 0, &leaves));
        Arc::new(Branch::read(space, &blob).expect("the blob was made just now"))
    };
    tree::into_branches(space, centres).into_par_iter().map(branch).collect()
}
