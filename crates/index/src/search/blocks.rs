//! Scanning blocks of one-bit codes for the rows that may be hits.

use std::cell::Cell;

use cellsync_kernels::signs::{self, Factors, LANES, Run, Sink, lanes};
use cellsync_kernels::{Isa, prefetch, prefetch_ends, prefetch_start};
use itertools::izip;

use super::lookahead::Lookahead;
use super::rerank::{Candidate, WIDEST_MARGIN};
use super::scope::Scope;
use super::traffic::Stage;
use crate::leaves::{Centroid, CodeTerms, LocalTable, PostingList};
use crate::records::Row;

/// The most blocks in a [`Span`].
const SPAN_BLOCKS: usize = 4;

/// How many spans ahead of the one that is scanned another is fetched.
const SPANS_AHEAD: usize = 2;

/// The codes of a posting list, and what turns them into distances from the query.
#[derive(Clone, Copy, Debug)]
pub(super) struct OpenList<'a> {
    codes: &'a [u8],
    rows: &'a [[u8; 4]],
    block_bytes: u32,
    terms: CodeTerms,
    /// Its centroid, if that is tight and so needs a lookup table of its own.
    tight: Option<&'a Centroid>,
    /// Whether the query lies within the leaf's radius, and so may be one of its records.
    may_hold_query: bool,
}

impl<'a> OpenList<'a> {
    #[inline]
    pub fn new(
        list: &PostingList<'a>,
        centroid: &'a Centroid,
        terms: CodeTerms,
        may_hold_query: bool,
    ) -> Self {
        let (block_bytes, tight) =
            (list.block_bytes as u32, centroid.shape.is_tight().then_some(centroid));
        OpenList { codes: list.blocks, rows: list.rows, block_bytes, terms, tight, may_hold_query }
    }

    /// How far under its estimate a code's bound lies, for each unit of its scale. Only `rounding`
    /// spoils the estimate of the query's own record, and no amount of that may hide it.
    #[inline]
    fn allowance(&self, margin: f32, rounding: f32) -> f32 {
        (margin * self.terms.error).max(if self.may_hold_query { rounding } else { 0.0 })
    }

    /// Its spans that may have a hit, going by a word of `lanes` for each of its first blocks.
    #[inline]
    pub fn spans(&'a self, lanes: &'a [u16]) -> impl Iterator<Item = Span<'a>> {
        let block_bytes = self.block_bytes as usize;
        let codes = self.codes[..lanes.len() * block_bytes].chunks(SPAN_BLOCKS * block_bytes);
        izip!(codes, self.rows.chunks(SPAN_BLOCKS * LANES), lanes.chunks(SPAN_BLOCKS))
            .filter(|(_, _, lanes)| lanes.iter().any(|&lanes| lanes != 0))
            .map(|(codes, rows, lanes)| Span { codes, rows, lanes, list: self })
    }
}

/// Some blocks in a row that are to be scanned.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span<'a> {
    codes: &'a [u8],
    rows: &'a [[u8; 4]],
    /// For each block, a bit for each lane that may be a hit.
    lanes: &'a [u16],
    list: &'a OpenList<'a>,
}

/// What scanning has given.
#[derive(Debug, Default)]
pub(super) struct Harvest {
    pub candidates: Vec<Candidate>,
    /// How many of the first candidates reranking is to pass over.
    pub old: usize,
    /// How many codes were scanned.
    pub scanned: usize,
}

/// Adds a candidate for each row of `spans` whose lower bound is within `limit`.
pub(super) fn scan<'a>(
    scope: &Scope<'_>,
    spans: impl Iterator<Item = Span<'a>>,
    limit: f32,
    harvest: &mut Harvest,
) {
    let mut spans = Lookahead::new(spans, |span| prefetch_ends(span.codes));
    spans.upcoming(SPANS_AHEAD).for_each(|span| prefetch(span.codes));
    let Some(current) = spans.peek(0).copied().map(Cell::new) else { return };
    let block = Cell::new(0);
    let mut sink = WithinLimit { span: &current, block: &block, found: Vec::with_capacity(64) };
    let (margin, mut local, mut bytes) = (scope.part.rule.margin, LocalTable::default(), 0);
    // A margin that is wider than reranking's counts as a greater error.
    let caution = (margin / WIDEST_MARGIN).max(1.0);
    while let Some(&Span { list: OpenList { tight, terms, .. }, .. }) = spans.peek(0) {
        let table = scope.query.table(*tight, terms, &mut local);
        let rounding = table.most_rounding();
        let runs = std::iter::from_fn(|| {
            let address = |tight: Option<&Centroid>| tight.map(std::ptr::from_ref);
            spans.peek(0).filter(|span| address(span.list.tight) == address(*tight))?;
            let next = spans.peek(SPANS_AHEAD).map_or(&[][..], |next| next.codes);
            let span = spans.next()?;
            current.set(span);
            block.set(0);
            bytes += span.codes.len();
            harvest.scanned += span.rows.len();
            let margin = span.list.allowance(margin, rounding);
            Some(Run { blocks: span.codes, next, terms: span.list.terms.bounds(margin, limit) })
        });
        signs::scan(Isa::best(), table, runs, &mut sink);
        harvest.candidates.extend(sink.found.drain(..).map(|(bound, scale, list, row)| {
            let mut estimate = bound + scale * list.allowance(margin, rounding);
            let mut error = caution * scale * list.terms.error;
            if list.may_hold_query && (estimate - scope.own_distance).abs() <= scale * rounding {
                (estimate, error) = (estimate.min(scope.own_distance), error.max(scale * rounding));
            }
            Candidate { estimate, error, part: scope.number, row: Row::from_le_bytes(*row) }
        }));
    }
    scope.traffic.add(Stage::Scan, bytes);
}

/// Keeps the bound, the scale, the list and the row of each code that is within the limit. Few
/// blocks have one, so rows are not loaded until then, nor read until the scan has ended.
struct WithinLimit<'a, 'b> {
    /// The span that is being scanned, and which of its blocks is.
    span: &'b Cell<Span<'a>>,
    block: &'b Cell<usize>,
    found: Vec<(f32, f32, &'a OpenList<'a>, &'a [u8; 4])>,
}

impl Sink for WithinLimit<'_, '_> {
    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], within: u16, factors: &[u8]) {
        let block = self.block.replace(self.block.get() + 1);
        if within == 0 {
            return;
        }
        let span = self.span.get();
        for lane in lanes(within & span.lanes[block]) {
            let scale = Factors::read(factors, lane).scale;
            let row = &span.rows[block * LANES + lane];
            prefetch_start(row);
            self.found.push((bounds[lane], scale, span.list, row));
        }
    }
}
