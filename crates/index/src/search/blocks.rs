//! Scanning blocks of one-bit codes for the rows that may be hits.

use std::cell::Cell;

use cellsync_kernels::signs::{self, Factors, LANES, Run, Sink, lanes};
use cellsync_kernels::{Isa, prefetch, prefetch_ends, prefetch_start};

use super::lookahead::Lookahead;
use super::rerank::{Candidate, WIDEST_MARGIN};
use super::scope::Scope;
use super::traffic::Stage;
use crate::leaves::{Centroid, CodeTerms, LocalTable, PostingList};
use crate::records::Row;

/// How many blocks ahead of the one that is scanned another is fetched.
const BLOCKS_AHEAD: usize = 4;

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

    /// A block, if there is one.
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

    /// The block narrowed to some `lanes`, if there are any.
    #[inline]
    pub fn only(self, lanes: u16) -> Option<Self> {
        (lanes != 0).then_some(Block { lanes, ..self })
    }
}

/// What scanning has given.
#[derive(Debug, Default)]
pub(super) struct Harvest {
    pub candidates: Vec<Candidate>,
    /// How many codes were scanned.
    pub scanned: usize,
}

impl Harvest {
    /// Moves all of `other` here.
    pub fn take_from(&mut self, other: &mut Harvest) {
        self.candidates.append(&mut other.candidates);
        self.scanned += std::mem::take(&mut other.scanned);
    }
}

/// Adds a candidate for each row of `blocks` whose lower bound is within `limit`.
pub(super) fn scan<'a>(
    scope: &Scope<'_>,
    blocks: impl Iterator<Item = Block<'a>>,
    limit: f32,
    harvest: &mut Harvest,
) {
    let mut blocks = Lookahead::new(blocks, |block| prefetch_ends(block.codes));
    blocks.upcoming(BLOCKS_AHEAD).for_each(|block| prefetch(block.codes));
    let Some(current) = blocks.peek(0).copied().map(Cell::new) else { return };
    let mut sink = WithinLimit { block: &current, found: Vec::with_capacity(64) };
    let (margin, mut local, mut bytes) = (scope.part.rule.margin, LocalTable::default(), 0);
    while let Some(&Block { list: OpenList { tight, terms, .. }, .. }) = blocks.peek(0) {
        let table = scope.query.table(*tight, terms, &mut local);
        let runs = std::iter::from_fn(|| {
            let address = |tight: Option<&Centroid>| tight.map(std::ptr::from_ref);
            blocks.peek(0).filter(|block| address(block.list.tight) == address(*tight))?;
            let next = blocks.peek(BLOCKS_AHEAD).map_or(&[][..], |next| next.codes);
            let block = blocks.next()?;
            current.set(block);
            bytes += block.codes.len();
            harvest.scanned += block.len();
            Some(Run { blocks: block.codes, next, terms: block.list.terms.bounds(margin, limit) })
        });
        signs::scan(Isa::best(), table, runs, &mut sink);
    }
    // A margin that is wider than reranking's counts as a greater error.
    let caution = (margin / WIDEST_MARGIN).max(1.0);
    harvest.candidates.extend(sink.found.iter().map(|&(bound, error, row)| Candidate {
        estimate: bound + margin * error,
        error: caution * error,
        part: scope.number,
        row: Row::from_le_bytes(*row),
    }));
    scope.traffic.add(Stage::Scan, bytes);
}

/// Keeps the bound, the standard error and the row of each code that is within the limit. Few
/// blocks have one, so rows are not loaded until then, nor read until the scan has ended.
struct WithinLimit<'a, 'b> {
    /// The block that is being scanned.
    block: &'b Cell<Block<'a>>,
    found: Vec<(f32, f32, &'a [u8; 4])>,
}

impl Sink for WithinLimit<'_, '_> {
    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], within: u16, factors: &[u8]) {
        let block = self.block.get();
        for lane in lanes(within & block.lanes) {
            let error = Factors::read(factors, lane).scale * block.list.terms.error;
            prefetch_start(&block.rows[lane..]);
            self.found.push((bounds[lane], error, &block.rows[lane]));
        }
    }
}
