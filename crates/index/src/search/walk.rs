//! Scanning one part's leaves, nearest first, into the pool.

use cellsync_host::fetch;
use cellsync_kernels::prefetch;
use cellsync_kernels::signs::{Factors, LANES, Sink, block_bytes, lanes};

use super::pool::{Candidate, Pool};
use super::rule::{Brake, Progress};
use super::{Part, Work};
use crate::filter::Selection;
use crate::leaves::{Aim, Depth, Lens, Route, Seen, Sheet};
use crate::records::Row;

/// Leaves that every part gets.
const FEWEST_LEAVES: usize = 2;

/// How many standard errors the estimates that win tend to be too low by.
const LUCK: f32 = 0.8;

/// After one leaf in this many, a search reads only first copies. It may have to go through every
/// leaf, and then second copies would double its work for nothing.
const NEAR_ONE_IN: usize = 6;

/// How many leaves ahead are being read from the disk, when memory is short.
const PAGED_AHEAD: usize = 24;

/// How deep to route for the first `leaves`.
pub(super) fn depth(leaves: usize) -> Depth {
    Depth { ranked: leaves, measured: 16 + 4 * leaves / 3, estimated: 2048 + 40 * leaves }
}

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
    /// [`Part::doubt`].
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
                let candidate = Candidate { bound, error, found_at: *scanned, part: *part, row };
                pool.offer(candidate, bound + (*doubt + LUCK) * error);
            }
        }
    }

    /// Takes a whole leaf, and returns how many codes that was.
    fn take_all(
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
}

/// The blocks of a leaf that have a selected row.
#[derive(Default)]
struct Chosen<'a> {
    blocks: Vec<(&'a [u8], &'a [[u8; 4]])>,
    matches: u32,
}

impl<'a> Chosen<'a> {
    /// Rows take a thirteenth of the bytes that codes do, so they are read first.
    fn choose(&mut self, sheets: [Sheet<'a>; 2], width: usize, selection: &Selection) {
        self.blocks.clear();
        self.matches = 0;
        for sheet in sheets {
            for (block, rows) in
                sheet.blocks.chunks(block_bytes(width)).zip(sheet.rows.chunks(LANES))
            {
                let matches =
                    rows.iter().filter(|&&row| selection.contains(Row::from_le_bytes(row))).count();
                if matches > 0 {
                    prefetch(block);
                    self.blocks.push((block, rows));
                    self.matches += matches as u32;
                }
            }
        }
    }
}

/// One part's share of a search.
pub(super) struct Walk<'a> {
    pub part: Part<'a>,
    pub selection: Option<&'a Selection>,
    pub aim: &'a mut Aim,
    /// Its first leaves are ranked already.
    pub route: &'a mut Route,
    pub intake: Intake<'a>,
    /// The best rank of any part's leaves.
    pub best_rank: f32,
    /// Whether leaves are likely to be on the disk and not in memory.
    pub paging: bool,
}

impl Walk<'_> {
    /// Scans until `brake` says so, which it is asked only once the pool has its leaders.
    pub fn run(self, wanted: impl Fn(&Candidate) -> bool, brake: &mut impl Brake, work: &mut Work) {
        let Walk {
            part: part @ Part { branches, records, .. },
            paging,
            selection,
            aim,
            route,
            mut intake,
            best_rank,
        } = self;
        let width = records.anchors().space().width();
        let (mut unit, mut chosen) = (0.0_f32, Chosen::default());
        let near_leaves = (part.leaves() / NEAR_ONE_IN).max(128);
        let mut fetched = 0;
        let own_rank = route.get(0).map_or(best_rank, |first| first.rank);
        intake.pool.next_part();
        for visit in 0.. {
            if visit + 1 == route.asked() {
                route.deepen(branches, aim, depth(2 * route.asked()));
            }
            let Some(stop) = route.get(visit) else { break };
            let leaf = stop.place.of(branches);
            let group = Seen { centre: &leaf.centre, distance: stop.distance };
            let (limit, scanned) = (intake.pool.limit(), intake.scanned);
            if limit.is_finite() {
                // One narrow leaf mustn't end a search that wider ones behind it still deserve.
                unit = aim.rank_unit(group, limit).max(0.9 * unit);
                // Another part's narrower leaves may all rank better, yet this part must still be
                // searched well enough to find a record that lies right at the query.
                let gaps = [(best_rank, unit), (own_rank, aim.rank_unit(group, f32::MIN))];
                // Copies of the query leave nothing to gain, and no unit either: `min` skips NaN.
                let gap = gaps
                    .map(|(best, unit)| (stop.rank - best) / unit)
                    .into_iter()
                    .fold(f32::MAX, f32::min);
                let (late, in_burst) =
                    (intake.pool.late(scanned / 2), aim.is_duplicate(group, limit));
                let now = Progress { scanned, gap, late, in_burst };
                if visit >= FEWEST_LEAVES && brake.ends_scan(intake.part, now) {
                    break;
                }
            }

            let later = |ahead: usize| route.get(visit + ahead).map(|stop| stop.place.of(branches));
            let whole =
                |ahead| later(ahead).map_or_else(Default::default, |leaf| leaf.sheets(width));
            let sheets = |ahead| match visit + ahead < near_leaves {
                true => whole(ahead),
                false => whole(ahead).map(|sheet| sheet.first_copies(width)),
            };
            while paging
                && fetched < visit + PAGED_AHEAD
                && let Some(leaf) = later(fetched - visit)
            {
                leaf.blobs.iter().for_each(|blob| fetch(blob));
                fetched += 1;
            }
            prefetch(later(3).map_or(&[][..], std::slice::from_ref));
            if selection.is_some() || visit + 2 >= near_leaves {
                whole(2).iter().for_each(|sheet| sheet.prefetch(selection.is_some()));
            }
            match selection {
                None => work.scanned += intake.take_all(&aim.lens(group), sheets(0), sheets(1)),
                Some(selection) => {
                    chosen.choose(sheets(0), width, selection);
                    if chosen.matches > 0 {
                        let lens = aim.lens(group);
                        for &(block, rows) in &chosen.blocks {
                            intake.scan(&lens, [block, &[]], rows, |row| selection.contains(row));
                            work.scanned += rows.len() as u32;
                        }
                        intake.scanned += chosen.matches;
                    }
                }
            }
            intake.pool.settle(&wanted);
            work.leaves += 1;
        }
    }
}
