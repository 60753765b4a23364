//! Scanning one leaf into the pool, whole or as far as a filter selects it.

use cellsync_kernels::prefetch;
use cellsync_kernels::signs::{Factors, LANES, Sink, block_bytes, lanes};

use super::pool::{Candidate, Pool};
use crate::filter::Selection;
use crate::leaves::{Aim, Lens, Seen, Sheet};
use crate::records::Row;

/// How many standard errors the estimates that win tend to be too low by.
const LUCK: f32 = 0.8;

/// A code whose bound is within the limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Near {
    index: usize,
    bound: f32,
    scale: f32,
}

/// Notes the codes that are within the limit, and starts to load their rows.
struct Collector<'a> {
    rows: &'a [[u8; 4]],
    first: usize,
    near: &'a mut Vec<Near>,
}

impl Sink for Collector<'_> {
    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], within: u16, factors: &[u8]) {
        if within != 0 {
            prefetch(self.rows.get(self.first..=self.first).unwrap_or_default());
            self.near.extend(lanes(within).map(|lane| Near {
                index: self.first + lane,
                bound: bounds[lane],
                scale: Factors::read(factors, lane).scale,
            }));
        }
        self.first += LANES;
    }
}

/// Takes one part's codes into the pool.
pub(super) struct Intake<'a> {
    pub pool: &'a mut Pool,
    pub near: &'a mut Vec<Near>,
    pub part: u32,
    /// [`super::rule::Brake::doubt`], which may grow as the scan goes on.
    pub doubt: f32,
    /// Codes so far, or under a filter those that match.
    pub scanned: u32,
}

impl Intake<'_> {
    /// Scans `blocks[0]`, whose rows are `rows`, and offers the pool those that it should `keep`.
    #[inline]
    fn scan(
        &mut self,
        lens: &Lens<'_>,
        blocks: [&[u8]; 2],
        rows: &[[u8; 4]],
        keep: impl Fn(Row) -> bool,
    ) {
        let Intake { pool, near, part, doubt, scanned } = self;
        lens.scan(blocks, *doubt, pool.limit(), &mut Collector { rows, first: 0, near });
        for Near { index, bound, scale } in near.drain(..) {
            if let Some(row) = rows.get(index).map(|row| Row::from_le_bytes(*row))
                && keep(row)
            {
                let error = scale * lens.error;
                let estimate = bound + *doubt * error;
                let candidate =
                    Candidate { bound, estimate, error, found_at: *scanned, part: *part, row };
                pool.offer(candidate, estimate + LUCK * error);
            }
        }
    }

    /// Takes a whole leaf, and returns how many codes that was.
    pub fn take_all(
        &mut self,
        lens: &Lens<'_>,
        [base, tail]: [Sheet<'_>; 2],
        next: [Sheet<'_>; 2],
    ) -> u32 {
        prefetch(next[1].blocks);
        self.scan(lens, [base.blocks, next[0].blocks], base.rows, |_| true);
        if !tail.rows.is_empty() {
            self.scan(lens, [tail.blocks, &[]], tail.rows, |_| true);
        }
        let codes = (base.rows.len() + tail.rows.len()) as u32;
        self.scanned += codes;
        codes
    }

    /// Takes a leaf's selected rows, and returns how many codes it scanned for that. Rows are a
    /// thirteenth of a leaf, so they are read first, and only blocks with a match are scanned.
    pub fn take_selected(
        &mut self,
        aim: &mut Aim,
        group: Seen<'_>,
        sheets: [Sheet<'_>; 2],
        selection: &Selection,
    ) -> u32 {
        let (block_bytes, mut matches, mut codes) = (block_bytes(aim.width()), 0, 0);
        let blocks =
            sheets.map(|sheet| sheet.blocks.chunks(block_bytes).zip(sheet.rows.chunks(LANES)));
        let selected = |row: &&[u8; 4]| selection.contains(Row::from_le_bytes(**row));
        let mut chosen = Vec::new();
        for (block, rows) in blocks.into_iter().flatten() {
            let count = rows.iter().filter(selected).count() as u32;
            if count > 0 {
                prefetch(block);
                chosen.push((block, rows));
                matches += count;
            }
        }
        if matches > 0 {
            let lens = aim.lens(group);
            for (block, rows) in chosen {
                self.scan(&lens, [block, &[]], rows, |row| selection.contains(row));
                codes += rows.len() as u32;
            }
        }
        self.scanned += matches;
        codes
    }
}
