//! The top planes of every code, in memory, for an index whose codes don't fit there.
//!
//! A search finds its hits by these, and then reads the few full codes that it can't tell apart, in one
//! wait for the disk. They are derived from checked codes, and a row's code never changes.
//!
//! Their memory is offered to the kernel, so that they can't get an app killed. Any page may turn to
//! zeros at any moment. So each outline lies between two marks, which its reader looks at afterwards.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cellsync_codec::{Outliner, Space};
use cellsync_host::{AnonymousMemory, Disk, fetch_all, touch_offered_memory};
use cellsync_kernels::prefetch_start;
use rayon::prelude::*;

use super::pages::STRIPE_ROWS;
use super::{FETCH_GAP_BYTES, Records, Row, set_bits};
use crate::blob_store::{BlobId, BlobStore, kind};

/// So many rows get their outlines in one step, and share some huge pages.
const BLOCK_ROWS: Row = 32 * STRIPE_ROWS;

/// Searches read the codes of the newest rows, until those are so many.
const LAGGING_ROWS: Row = 128;

/// A block is derived again no sooner than this. While some process streams files, the kernel takes blocks
/// as fast as they come, and each search would have upkeep read all the codes.
const LEAST_AGE: Duration = Duration::from_secs(60);

const MARK: u8 = 1;

static PROCESS_BYTES: AtomicU64 = AtomicU64::new(0);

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
    memory: Arc<AnonymousMemory>,
    /// Whether a page of it was found gone. Its rows are then scored in full, until it is derived again.
    is_lost: AtomicBool,
}

impl Block {
    fn new(live: &[u64], memory: AnonymousMemory, is_lost: bool) -> Block {
        let mut count = 0;
        let place = |&word: &u64| {
            count += word.count_ones();
            (word, count - word.count_ones())
        };
        let places = live.iter().map(place).collect();
        PROCESS_BYTES.fetch_add(memory.len() as u64, Relaxed);
        Block { places, memory: memory.into(), is_lost: is_lost.into() }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        PROCESS_BYTES.fetch_sub(self.memory.len() as u64, Relaxed);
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

    /// The memory that those of all the process's indexes take.
    pub fn process_bytes() -> u64 {
        PROCESS_BYTES.load(Relaxed)
    }

    /// The memory that these take.
    pub fn bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.memory.len() as u64).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.end == 0
    }

    /// Whether so many of the rows before `end` have none that they are worth deriving.
    pub fn lag(&self, end: Row) -> bool {
        end - self.first_lacking() >= LAGGING_ROWS
    }

    fn first_lacking(&self) -> Row {
        let lost = self.blocks.iter().position(|block| {
            block.is_lost.load(Relaxed) && !block.memory.was_offered_within(LEAST_AGE)
        });
        lost.map_or(self.end, |number| number as Row * BLOCK_ROWS)
    }

    /// Whether few of the rows before `end` have none.
    pub fn cover(&self, end: Row) -> bool {
        let lost = self.blocks.iter().filter(|block| block.is_lost.load(Relaxed)).count() as Row;
        !self.is_empty() && end - self.end + lost * BLOCK_ROWS <= end / 32
    }

    /// Nothing that is read from it counts until [`Outlines::confirm`] has said so.
    #[inline]
    pub fn get(&self, row: Row) -> Option<&[u8]> {
        self.marked(row).map(|(block, range)| &block.memory[range.start + 1..range.end - 1])
    }

    /// Whether what has been read of a row's outline was sound.
    #[inline]
    pub fn confirm(&self, row: Row) -> bool {
        self.marked(row).is_some_and(|(block, range)| {
            let is_whole = block.memory.is_still_whole(range);
            if !is_whole {
                block.is_lost.store(true, Relaxed);
            }
            is_whole
        })
    }

    /// Where a row's outline lies, with its marks.
    #[inline]
    fn marked(&self, row: Row) -> Option<(&Block, Range<usize>)> {
        let (block, &(word, earlier)) = self.place(row)?;
        let at = (earlier + (word & !(u64::MAX << (row % 64))).count_ones()) as usize;
        let is_there = word >> (row % 64) & 1 == 1 && !block.is_lost.load(Relaxed);
        is_there.then(|| (block, at * self.stride..(at + 1) * self.stride))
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
    /// Has a `page` of the first block turn to zeros, as if the kernel had taken it.
    pub fn lose_page(&mut self, page: usize) {
        let block = &mut Arc::make_mut(&mut self.blocks)[0];
        let mut memory = AnonymousMemory::zeroed(block.memory.len());
        memory.copy_from_slice(&block.memory);
        memory.chunks_mut(4096).nth(page).expect("it has that page").fill(0);
        let live = Vec::from_iter(block.places.iter().map(|&(word, _)| word));
        *block = Block::new(&live, memory, false).into();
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
        let first = self.outlines.first_lacking();
        let number = first / BLOCK_ROWS;
        let rows = number * BLOCK_ROWS..self.end().min((number + 1) * BLOCK_ROWS);
        let stripes = first / STRIPE_ROWS..rows.end.div_ceil(STRIPE_ROWS);
        let ids = stripes.flat_map(|stripe| self.pages.blobs(stripe)).map(|(id, _)| id);
        let has_codes = |id: &BlobId| ![kind::TEXTS, kind::FRAGMENT_TEXTS].contains(&id.kind);
        let ids = Vec::from_iter(ids.filter(has_codes));
        let blobs = Vec::from_iter(ids.iter().filter_map(|&id| store.blob(id)));
        fetch_all(blobs.iter().map(|blob| &blob.unchecked()[..]), FETCH_GAP_BYTES);
        let block = self.outline(rows.clone(), first);
        // This comes last, since a page may fail as it is read.
        if !blobs.iter().all(|blob| blob.checked().is_some()) || self.is_damaged() {
            return self.note_damage();
        }
        store.evict(&ids);
        // A copy of a lost block must not have to wait anew, or new rows could put it off for ever.
        if !block.is_lost.load(Relaxed) {
            disk.offer_memory(&block.memory);
        }
        let blocks = Arc::make_mut(&mut self.outlines.blocks);
        match blocks.get_mut(number as usize) {
            Some(former) => *former = block.into(),
            None => blocks.push(block.into()),
        }
        self.outlines.end = self.outlines.end.max(rows.end);
    }

    /// It copies the outlines of the `rows` before `first`, and reads the codes of the others.
    fn outline(&self, rows: Range<Row>, first: Row) -> Block {
        let Outlines { planes, stride, .. } = self.outlines;
        let word = |row: Row| self.live.len().min(row.div_ceil(64) as usize);
        let words = &self.live[word(rows.start)..word(rows.end)];
        let live = Vec::from_iter(set_bits(words.iter().copied()).map(|at| rows.start + at));
        let mut memory = AnonymousMemory::zeroed(live.len().max(1) * stride);
        let piece = STRIPE_ROWS as usize;
        memory.par_chunks_mut(piece * stride).zip(live.par_chunks(piece)).for_each(
            |(bytes, rows)| {
                let mut outliner = Outliner::new(self.anchors.space(), planes);
                for (marked, &row) in bytes.chunks_mut(stride).zip(rows) {
                    (marked[0], marked[stride - 1]) = (MARK, MARK);
                    let outline = &mut marked[1..stride - 1];
                    if row >= first {
                        // A blank outline leaves its row to be scored in full.
                        _ = outliner.write(self.code(row).unwrap_or_default(), outline);
                    } else if let Some(former) = self.outlines.get(row) {
                        outline.copy_from_slice(former);
                    }
                }
            },
        );
        let mut copied = live.iter().take_while(|&&row| row < first);
        Block::new(words, memory, !copied.all(|&row| self.outlines.confirm(row)))
    }
}
