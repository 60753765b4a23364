//! Bringing all the leaves to the quality of one k-means over the whole index, a step at a time.
//!
//! Each round finds every row's nearest centre, and then moves, splits or drops the centres. The
//! rounds are kept in memory. Only the last one writes leaves, beside the old ones that searches
//! go on using, and its last step swaps them. A regroup that is interrupted starts again.

use std::iter::repeat;
use std::sync::Arc;

use cellsync_codec::Space;
use rayon::prelude::*;

use super::branch::{Branch, Leaf};
use super::centre::{Shape, aligned};
use super::homes;
use super::points::{Points, piece_len};
use super::sheet::Entry;
use super::sprout::{Batch, FEWEST_ROWS, Sprout, parts_for};
use super::tree::{self, Tally, Tree};
use crate::Result;
use crate::records::{Records, Row};
use crate::shelf::Shelf;

/// Twice as many take half as long again, and save searches about a twentieth of their scan.
const ROUNDS: u32 = 3;

/// The first and the second copies that a leaf has been given.
type Members = [Vec<Row>; 2];

/// A regroup under way.
#[derive(Debug)]
pub(super) struct Regroup {
    /// It covers the rows before this.
    end: Row,
    rounds_left: u32,
    /// The centres of this round.
    guide: Vec<Arc<Branch>>,
    /// The rows before this have been given to them.
    assigned: Row,
    /// By branch and leaf of `guide`, until each is gathered into `gathered`.
    members: Vec<Vec<Members>>,
    gathered: Vec<Leaf>,
}

impl Regroup {
    /// Starts from the centres of a tree that has some.
    pub fn new(tree: &Tree, records: &Records) -> Regroup {
        let centres: Vec<Leaf> =
            tree.leaves().map(|leaf| Leaf::bare(0, leaf.centre.clone())).collect();
        Regroup::round(records.end(), ROUNDS, guide(&tree.space, &centres))
    }

    fn round(end: Row, rounds_left: u32, guide: Vec<Arc<Branch>>) -> Regroup {
        let members = guide.iter().map(|branch| vec![Members::default(); branch.leaves.len()]);
        Regroup {
            end,
            rounds_left,
            members: members.collect(),
            guide,
            assigned: 0,
            gathered: Vec::new(),
        }
    }

    fn is_last_round(&self) -> bool {
        self.rounds_left == 1
    }

    /// Takes one step, and returns what is left to do.
    pub fn step(
        mut self,
        tree: &mut Tree,
        records: &Records,
        shelf: &mut Shelf,
    ) -> Result<Option<Regroup>> {
        if self.assigned < self.end {
            self.assign(tree, records);
        } else if let Some(members) = self.members.pop() {
            self.gather(&members, tree, records, shelf)?;
        } else if self.is_last_round() {
            self.swap(tree, records, shelf)?;
            return Ok(None);
        } else if self.gathered.is_empty() {
            self = Regroup::round(self.end, 1, self.guide);
        } else {
            self =
                Regroup::round(self.end, self.rounds_left - 1, guide(&tree.space, &self.gathered));
        }
        Ok(Some(self))
    }

    fn assign(&mut self, tree: &Tree, records: &Records) {
        let live = (self.assigned..self.end).filter(|&row| records.is_live(row));
        let rows: Vec<Row> = live.take(piece_len(tree.width()) / 2).collect();
        self.assigned = rows.last().map_or(self.end, |last| last + 1);
        let points = Points::of_rows(records, &rows);
        let points: Vec<&[f32]> = points.iter().collect();
        let homes = homes::find(&self.guide, &points, self.is_last_round());
        for (row, homes) in rows.into_iter().zip(homes) {
            for (copy, place) in [homes.first].into_iter().chain(homes.second).enumerate() {
                self.members[place.branch as usize][place.leaf as usize][copy].push(row);
            }
        }
    }

    /// Makes the next round's centres, or the new leaves, from the members of one branch.
    fn gather(
        &mut self,
        members: &[Members],
        tree: &mut Tree,
        records: &Records,
        shelf: &mut Shelf,
    ) -> Result<()> {
        let last = self.is_last_round();
        let entries = |[firsts, seconds]: &Members| -> Vec<Entry> {
            let of = |first| move |&row| Entry { row, first };
            let all = firsts.iter().map(of(true)).chain(seconds.iter().map(of(false)));
            all.filter(|entry| records.is_live(entry.row)).collect()
        };
        let groups: Vec<Vec<Entry>> = members.iter().map(entries).collect();
        let piece = piece_len(tree.width()) / 4;
        let leaves = groups.iter().zip(&self.guide[self.members.len()].leaves);
        let pieces = leaves.flat_map(|(entries, leaf)| entries.chunks(piece).zip(repeat(leaf)));
        let pieces: Vec<(&[Entry], &Leaf)> =
            pieces.filter(|(piece, _)| last || piece.len() >= FEWEST_ROWS).collect();
        let sprouts = |(entries, old): (&[Entry], &Leaf)| -> Vec<Sprout> {
            let (batch, space) = (Batch::decode(entries, records), &tree.space);
            if last {
                // Every member was given to its nearest centre.
                let mut old = old.centre.clone();
                old.shape.strays = Shape::NO_STRAYS;
                batch.heirs(space, &old, &self.guide)
            } else {
                // Leave room for the second copies, so that the last round seldom has to split.
                let clusters =
                    batch.points.cluster(parts_for(entries.len(), 5 * entries.len() / 2));
                clusters.iter().map(|cluster| Sprout::bare(batch.centre(space, cluster))).collect()
            }
        };
        for sprout in pieces.into_par_iter().flat_map_iter(sprouts).collect::<Vec<_>>() {
            // Compaction may move a stored blob, so it is looked up at the swap.
            self.gathered.push(match last {
                true => Leaf { blobs: Default::default(), ..sprout.store(tree, shelf)? },
                false => Leaf::bare(0, sprout.centre),
            });
        }
        Ok(())
    }

    fn swap(mut self, tree: &mut Tree, records: &Records, shelf: &mut Shelf) -> Result<()> {
        self.gathered.iter_mut().for_each(|leaf| tree::attach(leaf, shelf));
        tree.has_gaps = self.gathered.iter().any(|leaf| leaf.blobs[Leaf::BASE].is_empty());
        tree.branches = Arc::default();
        tree.tally = Tally { next: tree.tally.next, ..Tally::default() };
        tree.add(&self.gathered, shelf)?;
        tree.drop_strays(shelf);
        let since: Vec<Row> =
            (self.end..records.end()).filter(|&row| records.is_live(row)).collect();
        tree.insert(&since, records, shelf).map(drop)
    }
}

/// Branches for routing to `centres`, kept in memory alone.
fn guide(space: &Space, centres: &[Leaf]) -> Vec<Arc<Branch>> {
    let branch = |leaves: Vec<Leaf>| {
        let blob = aligned(&Branch::write(space, 0, &leaves));
        Arc::new(Branch::read(space, &blob).expect("the blob was made just now"))
    };
    tree::into_branches(space, centres).into_par_iter().map(branch).collect()
}
