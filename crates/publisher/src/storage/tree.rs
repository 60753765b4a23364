//! A sorted map from 128-bit keys to bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_store::Result;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::run::Block;
use super::scan::{PairScan, Scan};
use super::{BlobId, BlobWriter, Blobs, RunWriter, SortedRun};

/// A run is merged with the newer ones once they weigh this fraction of it.
const MERGE_RATIO: u64 = 4;
/// The same for a large run. What a merge replaces is stored for days, so those must be few.
const LARGE_MERGE_RATIO: u64 = 1;
/// A run of this many blocks is worth keeping as it is, though that keeps its blobs alive.
const LARGE_RUN_BLOCKS: u64 = 16;
/// The most keys that are looked up at once. Each takes about 100 bytes on its way.
const BATCH_KEYS: usize = 1 << 16;

/// A key and its value.
pub type Entry = (u128, Bytes);
/// New values by key, or none to remove a key.
pub type Edits = BTreeMap<u128, Option<Bytes>>;

/// One state of a map. It is small, as it only names its runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tree {
    /// Oldest first.
    runs: Vec<SortedRun>,
    /// Keys below it are dropped whenever their run is rewritten.
    floor: u128,
}

impl From<Option<SortedRun>> for Tree {
    fn from(run: Option<SortedRun>) -> Tree {
        Tree { runs: run.into_iter().collect(), floor: 0 }
    }
}

impl Tree {
    /// The entries in `ranges`, which rise and don't overlap.
    pub async fn read(
        &self,
        blobs: &Blobs,
        ranges: Vec<RangeInclusive<u128>>,
    ) -> Result<Vec<Entry>> {
        Ok(live(select(blobs, &self.runs, ranges).await?))
    }

    /// The entries with these keys, which rise. Values are copied, so any number may be asked for.
    pub async fn get_many(&self, blobs: &Blobs, keys: &[u128]) -> Result<Vec<Entry>> {
        let mut found = Vec::new();
        for keys in self.batches(blobs, keys).await? {
            let entries = self.read(blobs, keys.iter().map(|&key| key..=key).collect()).await?;
            found.extend(entries.iter().map(|(key, value)| (*key, Bytes::copy_from_slice(value))));
        }
        Ok(found)
    }

    /// Cuts rising `keys` into batches that each lie in few enough blocks to be read at once.
    pub async fn batches<'k>(&self, blobs: &Blobs, keys: &'k [u128]) -> Result<Vec<&'k [u128]>> {
        let most_blocks = blobs.tuning.batch_bytes.div_ceil(4 * blobs.tuning.block_bytes);
        if keys.len() <= most_blocks {
            return Ok(vec![keys]);
        }
        // A lost index must fail only the keys of its own run.
        let indexed = self.runs.iter().filter(|run| !blobs.damage.is_lost(&run.index));
        let indexed = self.with_runs(indexed.copied().collect());
        let ranges = indexed.block_ranges(blobs).await?;
        let range_of = |key| ranges.partition_point(|range| *range.start() <= key);
        let (mut batches, mut start, mut blocks) = (Vec::new(), 0, 1);
        for (end, pair) in (1..).zip(keys.windows(2)) {
            blocks += usize::from(range_of(pair[0]) != range_of(pair[1]));
            if blocks > most_blocks || end - start == BATCH_KEYS {
                batches.push(&keys[start..end]);
                (start, blocks) = (end, 1);
            }
        }
        batches.push(&keys[start..]);
        Ok(batches)
    }

    /// The entry with the highest key up to `key`, in a tree that never removes one.
    pub async fn last_up_to(&self, blobs: &Blobs, key: u128) -> Result<Option<Entry>> {
        let ranges = self.block_ranges(blobs).await?;
        let Some(range) = ranges.iter().rfind(|range| *range.start() <= key) else {
            return Ok(None);
        };
        Ok(self.read(blobs, vec![*range.start()..=key]).await?.pop())
    }

    pub async fn get(&self, blobs: &Blobs, key: u128) -> Result<Option<Bytes>> {
        Ok(self.get_many(blobs, &[key]).await?.pop().map(|(_, value)| value))
    }

    /// Reads the entries from `start` on, about `bytes` at a time.
    pub fn scan(&self, start: u128, bytes: usize) -> Scan {
        Scan::new(self.runs.clone(), start, bytes)
    }

    /// Reads it and `other` side by side, about `bytes` at a time.
    pub fn scan_beside(&self, other: &Tree, bytes: usize) -> PairScan {
        PairScan::new([self.clone(), other.clone()], bytes)
    }

    /// Cuts all keys into rising ranges, of which each starts where a block of some run does.
    pub async fn block_ranges(&self, blobs: &Blobs) -> Result<Vec<RangeInclusive<u128>>> {
        let indexes = indexes(blobs, &self.runs).await?;
        let starts: BTreeSet<u128> =
            indexes.iter().flat_map(|blocks| blocks.iter().map(|b| b.first)).collect();
        let ends = starts.iter().skip(1).map(|next| next - 1).chain([u128::MAX]);
        Ok(starts.iter().zip(ends).map(|(&start, end)| start..=end).collect())
    }

    /// The size of the blocks that reading `range` takes, and whether one of them starts or ends there.
    /// It reads only indexes.
    pub async fn blocks_around(
        &self,
        blobs: &Blobs,
        range: RangeInclusive<u128>,
    ) -> Result<(usize, bool)> {
        let meets =
            |first, last| first <= *range.end() && *range.start() <= last && !range.is_empty();
        let runs =
            Vec::from_iter(self.runs.iter().copied().filter(|run| meets(run.first, run.last)));
        let (mut bytes, mut has_edge) = (0, false);
        for index in indexes(blobs, &runs).await? {
            for block in index.iter().filter(|block| meets(block.first, block.last)) {
                bytes += block.extent.len as usize;
                has_edge |= range.contains(&block.first) || range.contains(&block.last);
            }
        }
        Ok((bytes, has_edge))
    }

    pub fn runs(&self) -> &[SortedRun] {
        &self.runs
    }

    pub(super) fn with_runs(&self, runs: Vec<SortedRun>) -> Tree {
        Tree { runs, floor: self.floor }
    }

    /// Gives up the keys below `floor`.
    pub fn trim(&mut self, floor: u128) {
        self.floor = self.floor.max(floor);
        self.runs.retain(|run| run.last >= floor);
    }

    /// Applies `edits`, merged with as many of the newest runs as keeps the runs few.
    pub async fn update(&mut self, writer: &mut BlobWriter, mut edits: Edits) -> Result<()> {
        let large = LARGE_RUN_BLOCKS * writer.blobs().tuning.block_bytes as u64;
        let size =
            |edits: &Edits| edits.values().flatten().map(|value| value.len() as u64).sum::<u64>();
        // Keys beyond all others overlap nothing, so many of them can just extend a large run.
        let end = self.runs.iter().map(|run| run.last.saturating_add(1)).max().unwrap_or(0);
        let mut beyond = edits.split_off(&end);
        if size(&beyond) < large || self.runs.iter().all(|run| run.bytes < large) {
            edits.append(&mut beyond);
        }
        self.merge_newest(writer, edits, large).await?;
        if !beyond.is_empty() {
            // In blobs of its own, which it will keep alive.
            writer.upload_all().await?;
            self.append(writer, beyond).await?;
            writer.upload_all().await?;
        }
        Ok(())
    }

    /// Merges `edits` with each run that no longer outweighs all that is newer by enough. A run
    /// that has lost a part stays as it is, and so do the older ones.
    async fn merge_newest(
        &mut self,
        writer: &mut BlobWriter,
        edits: Edits,
        large: u64,
    ) -> Result<()> {
        // A tombstone weighs as much as what it frees.
        let mean_bytes = self.runs.first().map_or(0, |run| run.bytes / run.entries);
        let weight = |run: &SortedRun| run.bytes + run.tombstones * mean_bytes;
        let edited =
            edits.values().map(|edit| edit.as_ref().map_or(mean_bytes, |v| v.len() as u64));
        // A run that is smaller than this costs more to name than to rewrite.
        let negligible = writer.blobs().tuning.block_bytes as u64 / 16;
        let (mut kept, mut newer) = (self.runs.len(), edited.sum::<u64>());
        for (place, run) in self.runs.iter().enumerate().rev() {
            if run.has_lost_part(writer.blobs()).await? {
                break;
            }
            let has_newer = !edits.is_empty() || place + 1 < self.runs.len();
            let ratio = if run.bytes >= large { LARGE_MERGE_RATIO } else { MERGE_RATIO };
            if has_newer && weight(run) <= negligible.max(newer * ratio) {
                kept = place;
            }
            newer += weight(run);
        }
        let merged = self.merge(writer, kept, edits).await?;
        self.runs.splice(kept.., merged);
        Ok(())
    }

    /// Applies `edits` without merging, as one of many batches before an [`Tree::update`].
    pub async fn append(&mut self, writer: &mut BlobWriter, edits: Edits) -> Result<()> {
        let Some(run) = self.merge(writer, self.runs.len(), edits).await? else { return Ok(()) };
        self.push(writer, run).await
    }

    /// Adds a newest run. A large one is joined to a run that it can simply follow.
    pub async fn push(&mut self, writer: &mut BlobWriter, run: SortedRun) -> Result<()> {
        let large = LARGE_RUN_BLOCKS * writer.blobs().tuning.block_bytes as u64;
        let passed = self.runs.iter_mut().rev().take_while(|older| older.last < run.first);
        let is_sound = writer.blobs().damage.lost_blobs() == 0;
        match passed.filter(|older| is_sound && older.bytes.min(run.bytes) >= large).last() {
            Some(older) => {
                writer.upload_all().await?;
                let mut joined = RunWriter::default();
                joined.adopt(writer.blobs(), older, 0).await?;
                joined.adopt(writer.blobs(), &run, 0).await?;
                *older = joined.finish(writer).expect("no run is empty");
            }
            None => self.runs.push(run),
        }
        Ok(())
    }

    /// Writes all live entries anew, into blobs that no other tree shares.
    pub async fn rewrite(&mut self, writer: &mut BlobWriter) -> Result<()> {
        self.runs = Vec::from_iter(self.merge(writer, 0, Edits::new()).await?);
        writer.close();
        Ok(())
    }

    /// [`Tree::rewrite`], given the rewritten `copy` of an `earlier` state. Only the runs that came since
    /// are written: they hold every later edit, and all that was merged with one.
    pub async fn rewrite_since(
        &mut self,
        writer: &mut BlobWriter,
        earlier: &Tree,
        copy: &Tree,
    ) -> Result<()> {
        let kept = self.runs.iter().zip(&earlier.runs).take_while(|(a, b)| a == b).count();
        let since = self.merge(writer, kept, Edits::new()).await?;
        self.runs = copy.runs.iter().copied().filter(|_| kept > 0).chain(since).collect();
        writer.close();
        Ok(())
    }

    /// One run with `edits` and the runs after the first `kept`.
    async fn merge(
        &self,
        writer: &mut BlobWriter,
        kept: usize,
        mut edits: Edits,
    ) -> Result<Option<SortedRun>> {
        let blobs = writer.blobs().clone();
        let (runs, bytes) = (self.runs[kept..].to_vec(), blobs.tuning.blob_bytes);
        let mut scan = Scan::new(runs, self.floor, bytes);
        let mut merged = RunWriter::default();
        while let Some(mut entries) = scan.next_with_tombstones(&blobs).await? {
            let later = scan.start.map(|next| edits.split_off(&next)).unwrap_or_default();
            entries.extend(std::mem::replace(&mut edits, later));
            for (key, value) in newest_of_each(entries) {
                if value.is_some() || kept > 0 {
                    merged.push(writer, key, value.as_deref());
                }
            }
            writer.upload_full().await?;
        }
        Ok(merged.finish(writer))
    }
}

impl SortedRun {
    /// Adds the blobs that it needs.
    pub async fn blobs(&self, blobs: &Blobs, needed: &mut BTreeSet<BlobId>) -> Result<()> {
        needed.insert(self.index.blob);
        needed.extend(self.blocks(blobs).await?.iter().map(|block| block.extent.blob));
        Ok(())
    }
}

pub(super) async fn indexes(blobs: &Blobs, runs: &[SortedRun]) -> Result<Vec<Arc<[Block]>>> {
    try_join_all(runs.iter().map(|run| run.blocks(blobs))).await
}

/// The newest entry of `runs` for each key in `ranges`.
pub(super) async fn select(
    blobs: &Blobs,
    runs: &[SortedRun],
    ranges: Vec<RangeInclusive<u128>>,
) -> Result<Vec<(u128, Option<Bytes>)>> {
    let meets = |first: u128, last: u128| {
        let next = ranges.get(ranges.partition_point(|range| *range.end() < first));
        next.is_some_and(|range| *range.start() <= last)
    };
    let runs: Vec<SortedRun> =
        runs.iter().copied().filter(|run| meets(run.first, run.last)).collect();
    let mut blocks = Vec::new();
    for index in indexes(blobs, &runs).await? {
        let mut rest = &index[..];
        for range in &ranges {
            rest = &rest[rest.partition_point(|block| block.last < *range.start())..];
            let within = rest.partition_point(|block| block.first <= *range.end());
            blocks.extend_from_slice(&rest[..within]);
            rest = &rest[within..];
        }
    }
    if blocks.is_empty() {
        return Ok(Vec::new());
    }
    let extents: Vec<_> = blocks.iter().map(|block| block.extent).collect();
    // A large read is a job passing through, and would push out what polls and small changes need.
    let bytes: usize = extents.iter().map(|extent| extent.len as usize).sum();
    let contents = blobs.read(&extents, bytes <= blobs.tuning.blob_bytes / 2).await?;
    let parse = move || {
        let mut selected = Vec::new();
        for (block, bytes) in blocks.iter().zip(&contents) {
            block.select(bytes, &ranges, &mut selected)?;
        }
        Ok(newest_of_each(selected))
    };
    blobs.context.host.offload(parse).await
}

/// Sorts entries that are listed oldest first, and keeps the last of each key.
fn newest_of_each(mut entries: Vec<(u128, Option<Bytes>)>) -> Vec<(u128, Option<Bytes>)> {
    entries.sort_by_key(|entry| entry.0);
    entries.dedup_by(|newer, kept| {
        let same = newer.0 == kept.0;
        if same {
            kept.1 = newer.1.take();
        }
        same
    });
    entries
}

pub(super) fn live(entries: Vec<(u128, Option<Bytes>)>) -> Vec<Entry> {
    entries.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}
