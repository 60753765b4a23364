//! An immutable sorted list of entries, in blocks under one index.
//!
//! An entry stores its key as the step from the one before, and a block's first key is in the index
//! alone. So a run can be moved to other keys, or joined to another, without rewriting its blocks.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_store::Result;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{BlobWriter, Blobs, Extent, decode, decode_each, encode, encode_onto};

/// How many runs' indexes are read ahead.
const PARALLEL_INDEXES: usize = 32;

/// A run with one entry at least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortedRun {
    pub first: u128,
    pub last: u128,
    /// The size of its blocks.
    pub bytes: u64,
    pub entries: u64,
    /// How many of its entries are removals.
    pub tombstones: u64,
    pub index: Extent,
}

/// One line of a run's index.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Block {
    pub first: u128,
    pub last: u128,
    pub extent: Extent,
}

impl SortedRun {
    pub async fn blocks(&self, blobs: &Blobs) -> Result<Arc<[Block]>> {
        let load = async {
            let blocks: Arc<[Block]> = decode(&blobs.read_one(self.index).await?)?;
            let bytes = size_of_val(&*blocks);
            Ok((blocks, bytes))
        };
        blobs.cache.get_or_load(&self.index, load).await
    }
}

impl Block {
    /// Appends the entries that lie in `ranges`, which rise and don't overlap. `bytes` are the
    /// block's.
    pub fn select(
        &self,
        bytes: &Bytes,
        ranges: &[RangeInclusive<u128>],
        selected: &mut Vec<(u128, Option<Bytes>)>,
    ) -> Result<()> {
        let mut ranges = &ranges[ranges.partition_point(|range| *range.end() < self.first)..];
        let mut key = self.first;
        for entry in decode_each::<(u128, Option<&[u8]>)>(bytes) {
            let (step, value) = entry?;
            key = key.wrapping_add(step);
            while ranges.first().is_some_and(|range| *range.end() < key) {
                ranges = &ranges[1..];
            }
            match ranges.first() {
                Some(range) if range.contains(&key) => {
                    selected.push((key, value.map(|value| bytes.slice_ref(value))));
                }
                Some(_) => {}
                None => break,
            }
        }
        Ok(())
    }
}

/// Writes a run, by rising key.
#[derive(Default)]
pub struct RunWriter {
    blocks: Vec<Block>,
    open: Vec<u8>,
    /// The first and last key of the open block.
    keys: (u128, u128),
    entries: u64,
    tombstones: u64,
}

impl RunWriter {
    /// Adds a value, or with none a tombstone.
    pub fn push(&mut self, writer: &mut BlobWriter, key: u128, value: Option<&[u8]>) {
        if self.open.is_empty() {
            self.keys = (key, key);
        }
        encode_onto(&mut self.open, &(key - self.keys.1, value.map(serde_bytes::Bytes::new)));
        self.keys.1 = key;
        self.entries += 1;
        self.tombstones += u64::from(value.is_none());
        if self.open.len() >= writer.blobs().tuning.block_bytes {
            self.close_block(writer);
        }
    }

    /// Takes in a whole run's blocks as they are, with `shift` added to its keys.
    pub async fn adopt(&mut self, blobs: &Blobs, run: &SortedRun, shift: u128) -> Result<()> {
        debug_assert!(self.open.is_empty(), "runs are adopted between blocks");
        let shifted = |b: &Block| Block { first: b.first + shift, last: b.last + shift, ..*b };
        self.blocks.extend(run.blocks(blobs).await?.iter().map(shifted));
        self.entries += run.entries;
        self.tombstones += run.tombstones;
        Ok(())
    }

    /// The same for runs whose keys each count from 0, so that theirs count on from `next`.
    pub async fn adopt_in_sequence(
        &mut self,
        blobs: &Blobs,
        runs: Vec<SortedRun>,
        next: &mut u64,
    ) -> Result<()> {
        for runs in runs.chunks(PARALLEL_INDEXES) {
            try_join_all(runs.iter().map(|run| run.blocks(blobs))).await?;
            for run in runs {
                self.adopt(blobs, run, (*next).into()).await?;
                *next += run.entries;
            }
        }
        Ok(())
    }

    fn close_block(&mut self, writer: &mut BlobWriter) {
        if !self.open.is_empty() {
            let (first, last) = self.keys;
            self.blocks.push(Block { first, last, extent: writer.add(&self.open) });
            self.open.clear();
        }
    }

    /// The run, unless it would be empty.
    pub fn finish(mut self, writer: &mut BlobWriter) -> Option<SortedRun> {
        self.close_block(writer);
        Some(SortedRun {
            first: self.blocks.first()?.first,
            last: self.blocks.last()?.last,
            bytes: self.blocks.iter().map(|block| u64::from(block.extent.len)).sum(),
            entries: self.entries,
            tombstones: self.tombstones,
            index: writer.add(&encode(&self.blocks)),
        })
    }
}
