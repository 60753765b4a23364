//! Scanning blocks into the pool, whole or as far as a filter selects them.

use cellsync_kernels::signs::{self, Factors, LANES, Run, Sink, lanes};
use cellsync_kernels::{Isa, prefetch, prefetch_start};

use super::pool::{Candidate, Pool};
use crate::filter::Selection;
use crate::leaves::{Aim, Focus, Sheet};
use crate::records::Row;

/// How many standard errors the estimates that win tend to be too low by.
const LUCK: f32 = 0.8;

/// Up to [`LANES`] codes that are to be scanned.
#[derive(Clone, Copy, Debug)]
pub(super) struct Block<'a> {
    codes: &'a [u8],
    rows: &'a [[u8; 4]],
    focus: Focus,
    /// A bit for each lane that may be a hit.
    lanes: u16,
}

impl<'a> Block<'a> {
    /// How many blocks are being fetched while one is scanned.
    pub const AHEAD: usize = 8;

    #[inline]
    pub fn of(sheet: &Sheet<'a>, block: u32, focus: Focus) -> Block<'a> {
        let (codes, rows) = sheet.block(block as usize);
        Block { codes, rows, focus, lanes: u16::MAX >> (LANES - rows.len()) }
    }

    /// The same, of which only `lanes` may be hits.
    #[inline]
    pub fn only(self, lanes: u16) -> Block<'a> {
        Block { lanes, ..self }
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.codes);
        prefetch(self.rows);
    }

    #[inline]
    pub fn prefetch_start(&self) {
        prefetch_start(self.codes);
        prefetch_start(self.rows);
    }

    /// Narrows `queue[start..]` to the selected rows, which are a thirteenth of a block's bytes.
    pub fn keep_matching(queue: &mut Vec<Block<'_>>, start: usize, selection: &Selection) {
        queue[start..].iter().for_each(|block| prefetch(block.rows));
        let mut lanes = Vec::with_capacity(queue.len() - start);
        queue[start..].iter().for_each(|block| selection.test(block.rows, &mut lanes));
        queue[start..].iter_mut().zip(lanes).for_each(|(block, lanes)| block.lanes = lanes);
        queue.retain(|block| block.lanes != 0);
    }
}

/// Takes one part's codes into the pool.
pub(super) struct Intake<'a> {
    pub pool: &'a mut Pool,
    pub part: u32,
    /// [`super::rule::Brake::doubt`], which may grow as the scan goes on.
    pub doubt: f32,
    /// Codes so far, or under a filter those that match.
    pub scanned: u32,
}

impl Intake<'_> {
    /// Scans `count` blocks while it fetches the next, and returns how many codes that was.
    pub fn take(
        &mut self,
        aim: &Aim,
        blocks: &[Block<'_>],
        count: usize,
        wanted: impl Fn(&Candidate) -> bool,
    ) -> u32 {
        let mut later = blocks.iter().skip(Block::AHEAD);
        for alike in blocks[..count].chunk_by(|a, b| a.focus.shares_table(&b.focus)) {
            let (table, mut rest) = (aim.table(&alike[0].focus), alike);
            while !rest.is_empty() {
                // The limit falls quickly at first.
                let (some, after) = rest.split_at(rest.len().min(2 + self.scanned as usize / 32));
                let (doubt, limit) = (self.doubt, self.pool.limit());
                let runs = some.iter().map(|block| {
                    let next = later.next().inspect(|next| prefetch(&next.rows[..1]));
                    let next = next.map_or(&[][..], |next| next.codes);
                    Run { blocks: block.codes, next, terms: block.focus.terms(doubt, limit) }
                });
                signs::scan(
                    Isa::best(),
                    table,
                    runs,
                    &mut Offer { intake: self, blocks: some.iter() },
                );
                self.pool.settle(&wanted);
                rest = after;
            }
        }
        blocks[..count].iter().map(|block| block.rows.len() as u32).sum()
    }
}

/// Offers the pool those of each block's rows that are within the limit.
struct Offer<'a, 'b> {
    intake: &'a mut Intake<'b>,
    blocks: std::slice::Iter<'a, Block<'a>>,
}

impl Sink for Offer<'_, '_> {
    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], within: u16, factors: &[u8]) {
        let Intake { ref mut pool, part, doubt, scanned } = *self.intake;
        let Some(block) = self.blocks.next() else { return };
        for lane in lanes(within & block.lanes) {
            let (bound, row) = (bounds[lane], Row::from_le_bytes(block.rows[lane]));
            let error = Factors::read(factors, lane).scale * block.focus.error;
            let estimate = bound + doubt * error;
            let candidate = Candidate { bound, estimate, error, found_at: scanned, part, row };
            pool.offer(candidate, estimate + LUCK * error);
        }
        self.intake.scanned += block.lanes.count_ones();
    }
}
