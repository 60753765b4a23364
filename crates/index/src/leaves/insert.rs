//! Adding rows to a tree: one by one to the leaves that it has, unless they are many.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_kernels::signs::LANES;
use rayon::prelude::*;

use super::assign::Assignment;
use super::branch::Leaf;
use super::bulk_load::{BULK_ROWS, Loaded};
use super::centroid::Encoder;
use super::new_leaf::{Batch, MOST_ROWS};
use super::points::{Points, piece_len};
use super::posting_list::{self, PostingList};
use super::route::LeafPosition;
use super::tree::Tree;
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// The most codes in a delta. A longer one costs more to rewrite, and a shorter one makes its base
/// be rewritten more often.
const DELTA_CODES: usize = 2 * LANES;

/// How many leaves' new blobs are made side by side before they are stored. Bases take about 30 KB.
const MERGED_AT_ONCE: usize = 128;
const SPLIT_AT_ONCE: usize = 64;
/// The fewest deltas that are worth another thread.
const THREAD_LEAVES: usize = 4;

/// A leaf, and the rows that it is to get.
type Arrivals = (LeafPosition, Vec<Row>);

impl Tree {
    /// Adds live rows.
    pub fn insert(
        &mut self,
        rows: &[Row],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Loaded> {
        if rows.len() < BULK_ROWS && !self.is_empty() {
            return self.insert_singly(rows, records, store).map(|()| Loaded::default());
        }
        let (loaded, left) = self.bulk_load(rows, records, store)?;
        self.insert_singly(&left, records, store)?;
        Ok(loaded)
    }

    /// Adds live rows to the leaves that there are.
    fn insert_singly(
        &mut self,
        rows: &[Row],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        for piece in rows.chunks(piece_len(self.width())) {
            self.insert_at(piece, &self.assign(piece, records), records, store)?;
        }
        Ok(())
    }

    /// Adds each of `rows` to its leaf, or else to a loose leaf. Leaves that they outgrow are made anew.
    pub fn insert_at(
        &mut self,
        rows: &[Row],
        assignments: &[Assignment],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let mut arrivals: BTreeMap<LeafPosition, Vec<Row>> = BTreeMap::new();
        let mut strays = Vec::new();
        for (&row, assigned) in rows.iter().zip(assignments) {
            match self.leaf(assigned.leaf).centroid.shape.is_loose() || self.fits(assigned) {
                true => arrivals.entry(assigned.leaf).or_default().push(row),
                false => strays.push(row),
            }
        }
        self.place_strays(&strays, &mut arrivals, records, store)?;
        let arrivals = Vec::from_iter(arrivals);
        self.merge(&arrivals, records, store)?;
        let positions = arrivals.iter().map(|&(position, _)| position);
        let outgrown = positions.filter(|&at| self.leaf(at).len(self.width()) > MOST_ROWS);
        self.split(&Vec::from_iter(outgrown), records, store)
    }

    /// Puts fresh rows in their leaves' deltas, or with those in the bases. A leaf that gets none
    /// becomes one base. Whatever is written again loses its dead rows.
    pub fn merge(
        &mut self,
        arrivals: &[Arrivals],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        arrivals.chunks(MERGED_AT_ONCE).try_for_each(|some| self.merge_some(some, records, store))
    }

    fn merge_some(
        &mut self,
        arrivals: &[Arrivals],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let mut olds = Vec::with_capacity(arrivals.len());
        for (position, fresh) in arrivals {
            let delta = self.checked(*position, Leaf::DELTA, store)?;
            let fits =
                PostingList::new(&delta, self.width()).rows.len() + fresh.len() <= DELTA_CODES;
            olds.push(match fits && !fresh.is_empty() {
                true => (Leaf::DELTA, [Bytes::new(), delta]),
                false => (Leaf::BASE, [self.checked(*position, Leaf::BASE, store)?, delta]),
            });
        }
        let pairs = arrivals.par_iter().zip(&olds).with_min_len(THREAD_LEAVES);
        let blobs: Vec<_> = pairs
            .map(|((position, fresh), (_, old))| self.merged(*position, old, fresh, records))
            .collect();
        for (((position, _), (which, _)), blob) in arrivals.iter().zip(olds).zip(blobs) {
            // The delta goes first, so that the new base alone sets the radius.
            if which == Leaf::BASE {
                self.put(*position, Leaf::DELTA, &[], store)?;
            }
            self.put(*position, which, &blob, store)?;
        }
        Ok(())
    }

    fn merged(
        &self,
        position: LeafPosition,
        old: &[Bytes; 2],
        fresh: &[Row],
        records: &Records,
    ) -> Vec<u8> {
        let mut encoder =
            Encoder::new(&self.leaf(position).centroid, self.width(), self.space.metric());
        let old = old.each_ref().map(|blob| PostingList::new(blob, self.width()));
        let live = |row| records.is_live(row);
        let points = Points::of_rows(records, fresh);
        posting_list::write(
            self.width(),
            &old,
            live,
            &mut encoder,
            fresh.iter().copied().zip(points.iter()),
        )
    }

    /// The live rows of a leaf.
    pub fn live_rows(
        &mut self,
        position: LeafPosition,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        for which in [Leaf::BASE, Leaf::DELTA] {
            let blob = self.checked(position, which, store)?;
            let all = PostingList::new(&blob, self.width()).members();
            rows.extend(all.filter(|&row| records.is_live(row)));
        }
        Ok(rows)
    }

    /// Replaces leaves, whose `positions` rise, by as many as their rows need.
    fn split(
        &mut self,
        positions: &[LeafPosition],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let mut fresh: BTreeMap<u32, Vec<Leaf>> = BTreeMap::new();
        for some in positions.chunks(SPLIT_AT_ONCE) {
            let rows = some
                .iter()
                .map(|&position| Ok((position, self.live_rows(position, records, store)?)));
            let rows = rows.collect::<Result<Vec<_>>>()?;
            let pieces = rows.par_iter().flat_map_iter(|(position, rows)| {
                rows.chunks(piece_len(self.width())).map(|rows| {
                    let are_loose = self.leaf(*position).centroid.shape.is_loose();
                    (position.branch, Batch::decode(rows, records).leaves(&self.space, are_loose))
                })
            });
            for (branch, leaves) in pieces.collect::<Vec<_>>() {
                fresh.entry(branch).or_default().extend(self.store(leaves, store)?);
            }
        }
        positions.chunk_by(|a, b| a.branch == b.branch).rev().try_for_each(|gone| {
            let branch = gone[0].branch;
            self.replace(branch, gone, fresh.remove(&branch).unwrap_or_default(), store)
        })
    }
}
