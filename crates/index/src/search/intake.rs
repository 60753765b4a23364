//! Scanning blocks into the pool, whole or as far as a filter selects them.

use cellsync_kernels::prefetch;
use cellsync_kernels::signs::{Factors, LANES, Sink, lanes};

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
    /// Its leaf's position in the route.
    leaf: u32,
    /// A bit for each lane that may be a hit.
    lanes: u16,
}

impl<'a> Block<'a> {
    /// How many blocks are being fetched while one is scanned.
    pub const AHEAD: usize = 6;

    #[inline]
    pub fn of(sheet: &Sheet<'a>, block: u32, leaf: u32) -> Block<'a> {
        let (codes, rows) = sheet.block(block as usize);
        Block { codes, rows, leaf, lanes: u16::MAX >> (LANES - rows.len()) }
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.codes);
        prefetch(self.rows);
    }

    /// Narrows `queue[start..]` to the selected rows, which are a thirteenth of a block's bytes.
    pub fn keep_matching(queue: &mut Vec<Block<'_>>, start: usize, selection: &Selection) {
        let selected = |row: &[u8; 4]| u16::from(selection.contains(Row::from_le_bytes(*row)));
        queue[start..].iter().for_each(|block| prefetch(block.rows));
        for block in &mut queue[start..] {
            block.lanes = block.rows.iter().rfold(0, |bits, row| bits << 1 | selected(row));
        }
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
    /// Scans up to `count` blocks while it fetches the next, and returns how many codes that was.
    pub fn take<'a>(
        &mut self,
        aim: &mut Aim,
        blocks: &[Block<'_>],
        count: usize,
        focus: impl Fn(u32) -> Focus<'a>,
        wanted: impl Fn(&Candidate) -> bool,
    ) -> u32 {
        let (mut later, mut codes) = (blocks.iter().skip(Block::AHEAD), 0);
        for run in blocks[..count.min(blocks.len())].chunk_by(|a, b| a.leaf == b.leaf) {
            let lens = aim.lens(focus(run[0].leaf));
            for block in run {
                let next = later.next().inspect(|next| prefetch(next.rows));
                let both = [block.codes, next.map_or(&[][..], |next| next.codes)];
                let (doubt, limit) = (self.doubt, self.pool.limit());
                lens.scan(
                    both,
                    doubt,
                    limit,
                    &mut Offer { intake: self, block, error: lens.focus.error },
                );
                self.scanned += block.lanes.count_ones();
                codes += block.rows.len() as u32;
            }
            // The limit falls quickly at first.
            if self.scanned < 1024 {
                self.pool.settle(&wanted);
            }
        }
        self.pool.settle(&wanted);
        codes
    }
}

/// Offers the pool those of a block's rows that are within the limit.
struct Offer<'a, 'b> {
    intake: &'a mut Intake<'b>,
    block: &'a Block<'a>,
    /// [`crate::leaves::Focus::error`].
    error: f32,
}

impl Sink for Offer<'_, '_> {
    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], within: u16, factors: &[u8]) {
        let Intake { ref mut pool, part, doubt, scanned } = *self.intake;
        for lane in lanes(within & self.block.lanes) {
            let (bound, row) = (bounds[lane], Row::from_le_bytes(self.block.rows[lane]));
            let error = Factors::read(factors, lane).scale * self.error;
            let estimate = bound + doubt * error;
            let candidate = Candidate { bound, estimate, error, found_at: scanned, part, row };
            pool.offer(candidate, estimate + LUCK * error);
        }
    }
}
