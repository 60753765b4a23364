//! The top planes of every code, on the heap, for an index whose codes don't fit in memory.
//!
//! A search finds its hits by these, and then reads the few full codes that it can't tell apart, in one
//! wait for the disk. They are derived from checked codes, and a row's code never changes.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cellsync_codec::{Outliner, Space};
use cellsync_host::fetch_all;
use cellsync_kernels::planes::Line;
use cellsync_kernels::prefetch_start;
use rayon::prelude::*;

use super::pages::STRIPE_ROWS;
use super::{FETCH_GAP_BYTES, Records, Row, set_bits};
use crate::blob_store::{BlobId, BlobStore, kind};
use crate::lines::Lines;

/// So many rows get their outlines in one step, and share some huge pages.
const BLOCK_ROWS: Row = 32 * STRIPE_ROWS;

/// Searches read the codes of the newest rows, until those are so many.
const LAGGING_ROWS: Row = 128;

static PROCESS_BYTES: AtomicU64 = AtomicU64::new(0);

/// Immutable, and cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Outlines {
    /// How many planes each has, and how many bytes.
    pub planes: usize,
    stride: usize,
    blocks: Arc<Vec<Arc<Block>>>,
    /// No later row has one.
    end: Row,
}

/// The outlines of those of some rows that were live, back to back.
struct Block {
    /// For every 64 rows, a bit for each that has an outline, and how many earlier rows do.
    places: Box<[(u64, u32)]>,
    memory: Lines,
}

impl Block {
    fn new(live: &[u64], stride: usize) -> Block {
        let mut count = 0;
        let place = |&word: &u64| {
            count += word.count_ones();
            (word, count - word.count_ones())
        };
        let places = live.iter().map(place).collect();
        let memory = Lines::zeroed((count as usize * stride).div_ceil(size_of::<Line>()).max(1));
        PROCESS_BYTES.fetch_add(size_of_val(&*memory) as u64, Relaxed);
        Block { places, memory }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        PROCESS_BYTES.fetch_sub(size_of_val(&*self.memory) as u64, Relaxed);
    }
}

impl Outlines {
    /// None yet, of a kind that has so many `planes`.
    pub fn new(space: &Space, planes: usize) -> Outlines {
        Outlines { planes, stride: Outliner::outline_bytes(space, planes), ..Outlines::default() }
    }

    /// The memory that those of all the process's indexes take.
    pub fn process_bytes() -> u64 {
        PROCESS_BYTES.load(Relaxed)
    }

    /// The memory that these take.
    pub fn bytes(&self) -> u64 {
        self.blocks.iter().map(|block| size_of_val(&*block.memory) as u64).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.end == 0
    }

    /// Whether so many of the rows before `end` have none that they are worth deriving.
    pub fn lag(&self, end: Row) -> bool {
        end - self.end >= LAGGING_ROWS
    }

    /// Whether few of the rows before `end` have none.
    pub fn cover(&self, end: Row) -> bool {
        !self.is_empty() && end - self.end <= end / 32
    }

    #[inline]
    pub fn get(&self, row: Row) -> Option<&[u8]> {
        let (block, &(word, earlier)) = self.place(row)?;
        let at = earlier + (word & !(u64::MAX << (row % 64))).count_ones();
        let bytes: &[u8] = bytemuck::cast_slice(&block.memory);
        (word >> (row % 64) & 1 == 1).then(|| &bytes[at as usize * self.stride..][..self.stride])
    }

    /// Starts loading what [`Outlines::get`] reads to find the row.
    #[inline]
    pub fn prefetch_place(&self, row: Row) {
        self.place(row).inspect(|&(_, place)| prefetch_start(std::slice::from_ref(place)));
    }

    #[inline]
    fn place(&self, row: Row) -> Option<(&Block, &(u64, u32))> {
        let block = self.blocks.get((row / BLOCK_ROWS) as usize)?;
        Some((block, block.places.get((row % BLOCK_ROWS / 64) as usize)?))
    }
}

impl fmt::Debug for Outlines {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Outlines({} planes, {} rows)", self.planes, self.end)
    }
}

impl Records {
    /// Outlines some more rows, or notes that their codes are damaged.
    pub fn derive_outlines(&mut self, store: &BlobStore) {
        let number = self.outlines.end / BLOCK_ROWS;
        let rows = number * BLOCK_ROWS..self.end().min((number + 1) * BLOCK_ROWS);
        let stripes = self.outlines.end / STRIPE_ROWS..rows.end.div_ceil(STRIPE_ROWS);
        let ids = stripes.flat_map(|stripe| self.pages.blobs(stripe)).map(|(id, _)| id);
        let has_codes = |id: &BlobId| ![kind::TEXTS, kind::FRAGMENT_TEXTS].contains(&id.kind);
        let ids = Vec::from_iter(ids.filter(has_codes));
        let blobs = Vec::from_iter(ids.iter().filter_map(|&id| store.blob(id)));
        fetch_all(blobs.iter().map(|blob| &blob.unchecked()[..]), FETCH_GAP_BYTES);
        let block = self.outline(rows.clone());
        // This comes last, since a page may fail as it is read.
        if !blobs.iter().all(|blob| blob.checked().is_some()) || self.is_damaged() {
            return self.note_damage();
        }
        store.evict(&ids);
        let blocks = Arc::make_mut(&mut self.outlines.blocks);
        blocks.truncate(number as usize);
        blocks.push(block.into());
        self.outlines.end = rows.end;
    }

    /// It reads the codes only of those `rows` that have no outline yet.
    fn outline(&self, rows: Range<Row>) -> Block {
        let Outlines { planes, stride, .. } = self.outlines;
        let word = |row: Row| self.live.len().min(row.div_ceil(64) as usize);
        let live = &self.live[word(rows.start)..word(rows.end)];
        let mut block = Block::new(live, stride);
        let live = Vec::from_iter(set_bits(live.iter().copied()).map(|at| rows.start + at));
        let (bytes, piece) = (bytemuck::cast_slice_mut(&mut block.memory), STRIPE_ROWS as usize);
        bytes.par_chunks_mut(piece * stride).zip(live.par_chunks(piece)).for_each(
            |(bytes, rows)| {
                let mut outliner = Outliner::new(self.anchors.space(), planes);
                for (outline, &row) in bytes.chunks_mut(stride).zip(rows) {
                    match self.outlines.get(row) {
                        Some(former) => outline.copy_from_slice(former),
                        // A blank outline leaves its row to be scored in full.
                        None => _ = outliner.write(self.code(row).unwrap_or_default(), outline),
                    }
                }
            },
        );
        block
    }
}
