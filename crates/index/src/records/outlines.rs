//! The top planes of every code, in memory, for an index whose codes don't fit there.
//!
//! A search finds its hits by these, and then reads the few full codes that it can't tell apart, in one
//! wait for the disk. They are derived from checked codes, and a row's code never changes.
//!
//! Their memory is offered to the kernel, so that they can't get an app killed. Any page may turn to
//! zeros at any moment. So each outline lies between two marks, and is read through a copy.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cellsync_codec::{Outliner, Space};
use cellsync_host::{
    AnonymousMemory, Disk, Instant, OfferedMemory, Piece, Word, fetch_all, touch_offered_memory,
};
use cellsync_kernels::prefetch_start;
use itertools::Itertools;
use rayon::prelude::*;

use super::pages::STRIPE_ROWS;
use super::{FETCH_GAP_BYTES, Records, Row, set_bits};
use crate::blob_store::{BlobId, BlobStore, kind};
use crate::memory_budget::BURST;

/// So many rows get their outlines in one step, and share some huge pages.
const BLOCK_ROWS: Row = 32 * STRIPE_ROWS;

/// Searches read the codes of the newest rows, until those are so many.
const LAGGING_ROWS: Row = 128;

const MARK: u8 = 1;

/// Immutable, and cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Outlines {
    /// How many planes each has, and how many bytes with its marks.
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
    memory: Arc<OfferedMemory>,
    /// When the kernel accepted it, if it did.
    offered_at: Option<Instant>,
    /// Whether some of it was found gone. Those rows are scored in full, until it is derived again.
    has_loss: AtomicBool,
}

impl Block {
    fn new(live: &[u64], memory: AnonymousMemory, has_loss: bool) -> Block {
        let mut count = 0;
        let place = |&word: &u64| {
            count += word.count_ones();
            (word, count - word.count_ones())
        };
        let (places, memory) = (live.iter().map(place).collect(), Arc::new(memory.into()));
        Block { places, memory, offered_at: None, has_loss: has_loss.into() }
    }
}

/// Where a row's outline lies.
#[derive(Clone, Copy)]
pub(crate) struct Outline<'a> {
    marked: Piece<'a>,
    has_loss: &'a AtomicBool,
}

impl<'a> Outline<'a> {
    #[inline]
    pub fn len(self) -> usize {
        self.marked.bytes() - 2 * size_of_val(&MARK)
    }

    /// The words that have its first `bytes`, for prefetching.
    #[inline]
    pub fn head(self, bytes: usize) -> &'a [Word] {
        self.marked.head(size_of_val(&MARK) + bytes)
    }

    /// Its first few bytes, which name its anchor, or zeros.
    #[inline]
    pub fn start(self) -> [u8; 7] {
        let [_, start @ ..] = self.marked.first_word();
        start
    }

    /// A `copy` of it in which at least the first `bytes` are right, unless it has gone.
    #[inline]
    pub fn read(self, bytes: usize, copy: &mut Vec<u8>) -> Option<&[u8]> {
        copy.resize(self.marked.bytes(), 0);
        if !self.marked.copy_to(&mut copy[..size_of_val(self.head(bytes))]) {
            self.has_loss.store(true, Relaxed);
            return None;
        }
        Some(&copy[size_of_val(&MARK)..][..self.len()])
    }
}

impl Outlines {
    /// None yet, of a kind that has so many `planes`.
    pub fn new(space: &Space, planes: usize) -> Outlines {
        Outlines { planes, stride: Outlines::row_bytes(space, planes), ..Outlines::default() }
    }

    /// The memory that each of that kind takes.
    pub fn row_bytes(space: &Space, planes: usize) -> usize {
        Outliner::outline_bytes(space, planes) + 2 * size_of_val(&MARK)
    }

    /// Whether the kernel can take them all.
    pub fn are_offered(&self) -> bool {
        self.blocks.iter().all(|block| block.offered_at.is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.end == 0
    }

    /// Whether so many of the rows before `end` have none that they are worth deriving.
    pub fn lag(&self, end: Row) -> bool {
        end - self.first_lacking() >= LAGGING_ROWS
    }

    fn first_lacking(&self) -> Row {
        // While some process streams files, the kernel takes blocks as fast as they come, and each
        // search would have upkeep read all the codes.
        let lost = self.blocks.iter().position(|block| {
            block.has_loss.load(Relaxed) && block.offered_at.is_none_or(|at| at.elapsed() >= BURST)
        });
        lost.map_or(self.end, |number| number as Row * BLOCK_ROWS)
    }

    /// Whether few of the rows before `end` can lack one.
    pub fn cover(&self, end: Row) -> bool {
        let lost = self.blocks.iter().filter(|block| block.has_loss.load(Relaxed)).count() as Row;
        !self.is_empty() && end - self.end + lost * BLOCK_ROWS <= end / 32
    }

    /// A row's, unless it is known to have gone. It touches none until its block has had a loss.
    #[inline]
    pub fn get(&self, row: Row) -> Option<Outline<'_>> {
        let (Block { memory, has_loss, .. }, &(word, earlier)) = self.place(row)?;
        let at = (earlier + (word & !(u64::MAX << (row % 64))).count_ones()) as usize;
        let range = (word >> (row % 64) & 1 == 1).then(|| at * self.stride..(at + 1) * self.stride);
        let marked = memory.piece(range?);
        (!has_loss.load(Relaxed) || marked.is_whole()).then_some(Outline { marked, has_loss })
    }

    /// Whether a row has one that is still there.
    pub fn has(&self, row: Row) -> bool {
        self.get(row).is_some_and(|outline| outline.marked.is_whole())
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

#[cfg(test)]
impl Outlines {
    /// Has a `page` of the first block turn to zeros, as if the kernel had taken it. Clones keep theirs.
    pub fn lose_page(&mut self, page: usize) {
        let block = &mut Arc::make_mut(&mut self.blocks)[0];
        let mut memory = AnonymousMemory::zeroed(block.memory.bytes());
        for (at, copy) in memory.chunks_mut(4096).enumerate().filter(|&(at, _)| at != page) {
            _ = block.memory.piece(4096 * at..4096 * at + copy.len()).copy_to(copy);
        }
        let live = Vec::from_iter(block.places.iter().map(|&(word, _)| word));
        *block = Block { offered_at: block.offered_at, ..Block::new(&live, memory, false) }.into();
    }

    /// Has the kernel take all that it can.
    pub fn page_out(&self) {
        self.blocks.iter().for_each(|block| block.memory.page_out());
    }
}

impl fmt::Debug for Outlines {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Outlines({} planes, {} rows)", self.planes, self.end)
    }
}

impl Records {
    /// Outlines some more rows, or notes that their codes are damaged.
    pub fn derive_outlines(&mut self, store: &BlobStore, disk: &dyn Disk) {
        // Otherwise each block that is derived again could push out the next.
        touch_offered_memory();
        let number = self.outlines.first_lacking() / BLOCK_ROWS;
        let rows = number * BLOCK_ROWS..self.end().min((number + 1) * BLOCK_ROWS);
        let word = |row: Row| self.live.len().min(row.div_ceil(64) as usize);
        let words = &self.live[word(rows.start)..word(rows.end)];
        let live = Vec::from_iter(set_bits(words.iter().copied()).map(|at| rows.start + at));
        let lacking = live.iter().filter(|&&row| !self.outlines.has(row));
        let stripes = Vec::from_iter(lacking.map(|row| row / STRIPE_ROWS).dedup());
        let ids = stripes.iter().flat_map(|&stripe| self.pages.blobs(stripe)).map(|(id, _)| id);
        let has_codes = |id: &BlobId| ![kind::TEXTS, kind::FRAGMENT_TEXTS].contains(&id.kind);
        let ids = Vec::from_iter(ids.filter(has_codes));
        let blobs = Vec::from_iter(ids.iter().filter_map(|&id| store.blob(id)));
        fetch_all(blobs.iter().map(|blob| &blob.unchecked()[..]), FETCH_GAP_BYTES);
        let (memory, has_loss) = self.outline(&live, &stripes);
        let mut block = Block::new(words, memory, has_loss);
        // This comes last, since a page may fail as it is read.
        if !blobs.iter().all(|blob| blob.checked().is_some()) || self.is_damaged() {
            return self.note_damage();
        }
        store.evict(&ids);
        block.offered_at = disk.offer_memory(&block.memory).then(Instant::now);
        let blocks = Arc::make_mut(&mut self.outlines.blocks);
        match blocks.get_mut(number as usize) {
            Some(former) => *former = block.into(),
            None => blocks.push(block.into()),
        }
        self.outlines.end = self.outlines.end.max(rows.end);
    }

    /// The outlines of some `live` rows, from their codes in these `stripes`, and elsewhere from the
    /// outlines that there are. Also returns whether any of those has gone meanwhile.
    fn outline(&self, live: &[Row], stripes: &[u32]) -> (AnonymousMemory, bool) {
        let Outlines { planes, stride, .. } = self.outlines;
        let mut memory = AnonymousMemory::zeroed(live.len().max(1) * stride);
        let (piece, has_loss) = (STRIPE_ROWS as usize, AtomicBool::new(false));
        memory.par_chunks_mut(piece * stride).zip(live.par_chunks(piece)).for_each(
            |(bytes, rows)| {
                let mut outliner = Outliner::new(self.anchors.space(), planes);
                for (marked, &row) in bytes.chunks_mut(stride).zip(rows) {
                    if self.outlines.get(row).is_some_and(|former| former.marked.copy_to(marked)) {
                        continue;
                    }
                    marked.fill(0);
                    if stripes.binary_search(&(row / STRIPE_ROWS)).is_err() {
                        has_loss.store(true, Relaxed);
                        continue;
                    }
                    (marked[0], marked[stride - 1]) = (MARK, MARK);
                    let outline = &mut marked[1..stride - 1];
                    // A blank outline leaves its row to be scored in full.
                    _ = outliner.write(self.code(row).unwrap_or_default(), outline);
                }
            },
        );
        (memory, has_loss.into_inner())
    }
}
