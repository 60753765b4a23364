//! The key table: every row, sorted by key and digest.
//!
//! It is a few sorted *runs*, each much shorter than the one before, so that a small commit writes
//! a small run. Keys are hashes, so a run is cut into *chunks* by their top bits and needs no
//! fences. Removing a record leaves its entry, which the row's liveness bit then hides.

use std::sync::{Arc, OnceLock};

use bytemuck::{Pod, Zeroable};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::{Row, kind};
use crate::Result;
use crate::blob_store::{Blob, BlobId, BlobStore};
use crate::error::damaged_since_check;

/// About the most entries in a chunk.
const CHUNK_ENTRIES: usize = 4096;
/// A look-up checks the entries around its key, this many at a time.
const SPAN_ENTRIES: usize = 128;
/// A blob's number is its run's position, then this many bits for its chunk's.
const CHUNK_NUMBER_BITS: u32 = 24;
/// Runs shorter than this are always merged.
const SHORT_RUN_ENTRIES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Entry {
    pub key: u64,
    pub digest: u64,
    pub row: Row,
}

#[derive(Clone, Debug)]
struct Chunk {
    blob: Blob,
    /// The hash of each span, or `None` if the chunk was damaged when it was first needed. Mapped
    /// bytes can go bad at any time, and a wrong row would remove the wrong record.
    span_hashes: OnceLock<Option<Box<[u64]>>>,
}

fn span_hashes(entries: &[Entry]) -> impl Iterator<Item = u64> {
    entries.chunks(SPAN_ENTRIES).map(|span| xxh3_64(bytemuck::cast_slice(span)))
}

impl Chunk {
    fn new(blob: Blob) -> Chunk {
        Chunk { blob, span_hashes: OnceLock::new() }
    }

    fn unchecked(&self) -> &[Entry] {
        bytemuck::try_cast_slice(self.blob.unchecked()).unwrap_or_default()
    }

    /// It reads and checks them all.
    fn entries(&self) -> Option<&[Entry]> {
        self.blob.checked().map(|_| self.unchecked())
    }

    /// The entries with a key, which lies at `fraction` of the chunk's range of keys.
    fn find(&self, key: u64, fraction: u64) -> Option<&[Entry]> {
        let hash_spans = || Some(span_hashes(self.entries()?).collect());
        let (hashes, entries) =
            (self.span_hashes.get_or_init(hash_spans).as_ref()?, self.unchecked());
        let first = position(entries, key, fraction);
        let end = first + entries[first..].iter().take_while(|entry| { entry.key } == key).count();
        // If the entries on either side are intact too, no other can have the key.
        let spans =
            first.saturating_sub(1) / SPAN_ENTRIES..hashes.len().min(end / SPAN_ENTRIES + 1);
        let found = span_hashes(&entries[spans.start * SPAN_ENTRIES..]).take(spans.len());
        found.eq(hashes[spans].iter().copied()).then_some(&entries[first..end])
    }

    /// The bytes that [`Chunk::find`] is likely to read.
    fn bytes_around(&self, fraction: u64) -> &[u8] {
        let entries = self.unchecked();
        let reach = if self.span_hashes.get().is_some() { SPAN_ENTRIES } else { entries.len() };
        let guess = chunk_of(fraction, entries.len());
        bytemuck::cast_slice(
            &entries[guess.saturating_sub(reach)..entries.len().min(guess + reach)],
        )
    }
}

#[derive(Clone, Debug, Default)]
struct SortedRun {
    chunks: Vec<Chunk>,
}

fn chunk_of(key: u64, chunk_count: usize) -> usize {
    ((u128::from(key) * chunk_count as u128) >> 64) as usize
}

/// Where the first entry with `key` would be. Keys are evenly spread, so it is near the same
/// `fraction` of the entries as the key is of the chunk's range, and one page usually holds it.
fn position(entries: &[Entry], key: u64, fraction: u64) -> usize {
    let is_before = |entry: &Entry| { entry.key } < key;
    let guess = chunk_of(fraction, entries.len());
    let (mut start, mut end, mut step) = (guess, guess, 32);
    while start > 0 && !is_before(&entries[start - 1]) || entries.get(end).is_some_and(is_before) {
        (start, end, step) =
            (guess.saturating_sub(step), entries.len().min(guess + step), 2 * step);
    }
    start + entries[start..end].partition_point(is_before)
}

fn blob_id(run: usize, chunk: usize) -> BlobId {
    BlobId { kind: kind::KEYS, number: (run << CHUNK_NUMBER_BITS | chunk) as u32 }
}

fn run_and_chunk(number: u32) -> (usize, usize) {
    ((number >> CHUNK_NUMBER_BITS) as usize, number as usize % (1 << CHUNK_NUMBER_BITS))
}

impl SortedRun {
    fn len(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.unchecked().len()).sum()
    }

    /// A key's chunk, and how far into that chunk's range of keys it lies.
    fn locate(&self, key: u64) -> Option<(&Chunk, u64)> {
        let chunk = self.chunks.get(chunk_of(key, self.chunks.len()))?;
        Some((chunk, key.wrapping_mul(self.chunks.len() as u64)))
    }

    /// Reads it all afresh, and reports the bytes as it goes.
    fn is_intact(&self, mut on_read: impl FnMut(usize)) -> bool {
        self.chunks
            .iter()
            .all(|chunk| chunk.blob.checked().inspect(|bytes| on_read(bytes.len())).is_some())
    }

    /// The entries whose keys are `from` or more, and a `None` for each damaged chunk.
    fn iter_from(&self, from: u64) -> impl Iterator<Item = Option<Entry>> {
        self.chunks[chunk_of(from, self.chunks.len())..].iter().flat_map(move |chunk| {
            let (entries, is_damaged) = chunk.entries().map_or((&[][..], true), |all| (all, false));
            let rest = &entries[entries.partition_point(|entry| { entry.key } < from)..];
            rest.iter().copied().map(Some).chain(is_damaged.then_some(None))
        })
    }

    fn write(
        position: usize,
        most_entries: usize,
        sorted: impl Iterator<Item = Entry>,
        store: &mut BlobStore,
    ) -> Result<SortedRun> {
        let count = most_entries.div_ceil(CHUNK_ENTRIES).max(1);
        let (mut sorted, mut run) = (sorted.peekable(), SortedRun::default());
        for index in 0..count {
            let next = || sorted.next_if(|entry| chunk_of(entry.key, count) == index);
            let entries: Vec<Entry> = std::iter::from_fn(next).collect();
            let blob = store.put_blob(blob_id(position, index), bytemuck::cast_slice(&entries))?;
            run.chunks.push(Chunk::new(blob));
        }
        Ok(run)
    }
}

/// A `None` sorts first, so it comes before any entry that its chunk may hide.
fn merge(runs: &[Arc<SortedRun>], from: u64) -> impl Iterator<Item = Option<Entry>> {
    runs.iter().map(|run| run.iter_from(from)).kmerge()
}

/// Immutable once shared, and cheap to clone.
#[derive(Clone, Debug, Default)]
pub(super) struct Keys {
    runs: Vec<Arc<SortedRun>>,
}

impl Keys {
    pub fn load(store: &BlobStore) -> Keys {
        let mut runs: Vec<SortedRun> = Vec::new();
        for (number, blob) in store.blobs(kind::KEYS) {
            let (position, _) = run_and_chunk(number);
            runs.resize_with(position + 1, SortedRun::default);
            runs[position].chunks.push(Chunk::new(blob));
        }
        Keys { runs: runs.into_iter().map(Arc::new).collect() }
    }

    pub fn moved(&mut self, number: u32, blob: Blob) {
        let (run, chunk) = run_and_chunk(number);
        Arc::make_mut(&mut self.runs[run]).chunks[chunk] = Chunk::new(blob);
    }

    /// How many entries it has, those of dead rows included.
    pub fn len(&self) -> usize {
        self.runs.iter().map(|run| run.len()).sum()
    }

    /// Reads it all afresh, and reports the bytes as it goes.
    pub fn is_intact(&self, mut on_read: impl FnMut(usize)) -> bool {
        self.runs.iter().all(|run| run.is_intact(&mut on_read))
    }

    /// The entries with this key, unless damage may hide some.
    pub fn find(&self, key: u64) -> Option<Vec<Entry>> {
        let mut found = Vec::new();
        for run in &self.runs {
            let (chunk, fraction) = run.locate(key)?;
            found.extend(chunk.find(key, fraction)?);
        }
        Some(found)
    }

    /// The bytes that [`Keys::find`] is likely to read.
    pub fn bytes_around(&self, key: u64) -> impl Iterator<Item = &[u8]> {
        let chunks = self.runs.iter().filter_map(move |run| run.locate(key));
        chunks.map(|(chunk, fraction)| chunk.bytes_around(fraction))
    }

    /// The entries whose keys are `from` or more, in order. A `None` comes before any that damage
    /// may hide.
    pub fn iter_from(&self, from: u64) -> impl Iterator<Item = Option<Entry>> {
        merge(&self.runs, from)
    }

    /// Adds a run, merged with the newest ones that are not much longer.
    pub fn add(
        &mut self,
        sorted: impl ExactSizeIterator<Item = Entry>,
        is_live: impl Fn(Row) -> bool,
        store: &mut BlobStore,
    ) -> Result<()> {
        let (mut position, mut total) = (self.runs.len(), sorted.len());
        // Merging a damaged run would hide the damage.
        while let Some(run) = self.runs[..position].last()
            && run.len() <= (2 * total).max(SHORT_RUN_ENTRIES)
            && run.is_intact(|bytes| store.note_passing(bytes))
        {
            total += run.len();
            position -= 1;
        }
        let merged = self.runs.split_off(position);
        store.remove_from(kind::KEYS, blob_id(position, 0).number);
        let mut is_whole = true;
        let old = merge(&merged, 0).inspect(|entry| is_whole &= entry.is_some()).flatten();
        let entries = old.merge(sorted).filter(|entry| is_live(entry.row));
        self.runs.push(Arc::new(SortedRun::write(position, total, entries, store)?));
        if is_whole { Ok(()) } else { Err(damaged_since_check()) }
    }

    /// Drops the dead entries from the next `count` chunks after `cursor`, and advances it.
    /// Returns false if it meets damage.
    pub fn purge(
        &mut self,
        cursor: &mut usize,
        count: usize,
        is_live: impl Fn(Row) -> bool,
        store: &mut BlobStore,
    ) -> Result<bool> {
        let all: Vec<_> = store.blobs(kind::KEYS).collect();
        for _ in 0..count.min(all.len()) {
            *cursor = (*cursor + 1) % all.len();
            let (number, blob) = &all[*cursor];
            let chunk = Chunk::new(blob.clone());
            let Some(entries) = chunk.entries() else { return Ok(false) };
            let live: Vec<Entry> = entries.iter().filter(|e| is_live(e.row)).copied().collect();
            if live.len() < entries.len() {
                let id = BlobId { kind: kind::KEYS, number: *number };
                self.moved(*number, store.put_blob(id, bytemuck::cast_slice(&live))?);
            }
        }
        Ok(true)
    }

    pub fn clear(&mut self, store: &mut BlobStore) {
        self.runs.clear();
        store.remove_from(kind::KEYS, 0);
    }
}
