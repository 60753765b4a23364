//! Scanning blocks of one-bit codes for the rows that may be hits.

use cellsync_kernels::signs::{self, Factors, LANES, Run, Sink, lanes};
use cellsync_kernels::{Isa, prefetch, prefetch_start};

use super::rerank::{Candidate, WIDEST_MARGIN};
use super::scope::Scope;
use super::traffic::Stage;
use crate::filter::Selection;
use crate::leaves::{Centroid, CodeTerms, LocalTable, PostingList};
use crate::records::Row;

/// How many blocks are being fetched while one is scanned, and how many have their pages looked up.
const BLOCKS_AHEAD: usize = 8;
const PAGES_AHEAD: usize = 32;

/// The codes of a posting list, and what turns them into distances from the query.
#[derive(Clone, Copy, Debug)]
pub(super) struct OpenList<'a> {
    codes: &'a [u8],
    rows: &'a [[u8; 4]],
    block_bytes: u32,
    terms: CodeTerms,
    /// Its centroid, if that is tight and so needs a lookup table of its own.
    tight: Option<&'a Centroid>,
}

impl<'a> OpenList<'a> {
    #[inline]
    pub fn new(list: &PostingList<'a>, centroid: &'a Centroid, terms: CodeTerms) -> Self {
        let (block_bytes, tight) =
            (list.block_bytes as u32, centroid.shape.is_tight().then_some(centroid));
        OpenList { codes: list.blocks, rows: list.rows, block_bytes, terms, tight }
    }

    /// How many codes it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// A block, if there is one. Damage can make the lane of a block's centroid look used.
    #[inline]
    pub fn block(&self, at: u32) -> Option<Block<'_>> {
        let (at, bytes) = (at as usize, self.block_bytes as usize);
        let rows = self.rows.get(at * LANES..).filter(|rows| !rows.is_empty())?;
        let rows = &rows[..rows.len().min(LANES)];
        let codes = self.codes.get(at * bytes..(at + 1) * bytes)?;
        Some(Block { codes, rows, list: self, lanes: u16::MAX >> (LANES - rows.len()) })
    }
}

/// Up to [`LANES`] codes that are to be scanned.
#[derive(Clone, Copy, Debug)]
pub(super) struct Block<'a> {
    codes: &'a [u8],
    rows: &'a [[u8; 4]],
    list: &'a OpenList<'a>,
    /// A bit for each lane that may be a hit.
    lanes: u16,
}

impl Block<'_> {
    /// How many codes it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// The same, of which only `lanes` may be hits.
    #[inline]
    pub fn only(self, lanes: u16) -> Self {
        Block { lanes, ..self }
    }

    /// Narrows `blocks` to the selected rows, which are a thirteenth of a block's bytes.
    pub fn keep_matching(blocks: &mut Vec<Block<'_>>, selection: &Selection) {
        blocks.iter().for_each(|block| prefetch(block.rows));
        let mut lanes = Vec::with_capacity(blocks.len());
        blocks.iter().for_each(|block| selection.test(block.rows, &mut lanes));
        blocks.iter_mut().zip(lanes).for_each(|(block, lanes)| block.lanes = lanes);
        blocks.retain(|block| block.lanes != 0);
    }

    fn shares_table(&self, other: &Block<'_>) -> bool {
        self.list.tight.map(std::ptr::from_ref) == other.list.tight.map(std::ptr::from_ref)
    }
}

/// What scanning has given.
#[derive(Debug, Default)]
pub(super) struct Harvest {
    pub candidates: Vec<Candidate>,
    /// How many codes were scanned, and how many of those passed the filter.
    pub scanned: usize,
    pub matched: usize,
}

impl Harvest {
    /// Moves all of `other` here.
    pub fn take_from(&mut self, other: &mut Harvest) {
        self.candidates.append(&mut other.candidates);
        self.scanned += std::mem::take(&mut other.scanned);
        self.matched += std::mem::take(&mut other.matched);
    }
}

/// Adds a candidate for each row of `blocks` whose lower bound is within `limit`.
pub(super) fn scan(scope: &Scope<'_>, blocks: &[Block<'_>], limit: f32, harvest: &mut Harvest) {
    blocks.iter().take(PAGES_AHEAD).for_each(|block| prefetch_start(block.codes));
    blocks.iter().take(BLOCKS_AHEAD).for_each(|block| prefetch(block.codes));
    let mut later = blocks.iter().skip(BLOCKS_AHEAD);
    let mut latest = blocks.iter().skip(PAGES_AHEAD);
    let mut sink = WithinLimit { blocks: blocks.iter(), found: Vec::with_capacity(128) };
    let mut local = LocalTable::default();
    for alike in blocks.chunk_by(Block::shares_table) {
        let OpenList { tight, terms, .. } = alike[0].list;
        let table = scope.query.table(*tight, terms, &mut local);
        let runs = alike.iter().map(|block| {
            latest.next().inspect(|latest| prefetch_start(latest.codes));
            let next = later.next().map_or(&[][..], |next| next.codes);
            Run { blocks: block.codes, next, terms: block.list.terms.bounds(scope.margin, limit) }
        });
        signs::scan(Isa::best(), table, runs, &mut sink);
    }
    // A margin that is wider than reranking's counts as a greater error.
    let caution = (scope.margin / WIDEST_MARGIN).max(1.0);
    harvest.candidates.extend(sink.found.iter().map(|&(bound, error, row)| Candidate {
        estimate: bound + scope.margin * error,
        error: caution * error,
        part: scope.number,
        row: Row::from_le_bytes(*row),
    }));
    scope.traffic.add(Stage::Scan, blocks.len() * signs::block_bytes(scope.query.width()));
    for block in blocks {
        harvest.scanned += block.len();
        harvest.matched += block.lanes.count_ones() as usize;
    }
}

/// Keeps the bound, the standard error and the row of each code that is within the limit. Few
/// blocks have one, so rows are not loaded until then, nor read until the scan has ended.
struct WithinLimit<'a> {
    blocks: std::slice::Iter<'a, Block<'a>>,
    found: Vec<(f32, f32, &'a [u8; 4])>,
}

impl Sink for WithinLimit<'_> {
    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], within: u16, factors: &[u8]) {
        let Some(block) = self.blocks.next() else { return };
        for lane in lanes(within & block.lanes) {
            let error = Factors::read(factors, lane).scale * block.list.terms.error;
            prefetch_start(&block.rows[lane..]);
            self.found.push((bounds[lane], error, &block.rows[lane]));
        }
    }
}
