//! Scanning one part's leaves, nearest first, into the pool.

use cellsync_kernels::prefetch;
use cellsync_kernels::signs::{self, Factors, LANES, Sink, block_bytes};

use super::pool::{Candidate, Pool};
use super::rule::Progress;
use super::{Part, Work};
use crate::leaves::{Aim, Depth, Route, Seen, Sheet};
use crate::records::Row;

/// Leaves that every part gets, however far it is. Another part's narrower leaves always rank
/// better, and must not hide a record that lies right at the query.
const FEWEST_LEAVES: usize = 2;

/// The leaves that are ranked before any is scanned. Most searches need no more.
pub(super) const FIRST_LEAVES: usize = 40;

/// How far ahead of the scan its blocks are fetched.
const LEAD_BYTES: usize = 6000;

/// How many standard errors a row's bound lies under its estimate.
const DOUBT: f32 = 2.2;

/// How many standard errors the estimates that win tend to be too low by.
const LUCK: f32 = 0.8;

/// How deep to route for the first `leaves`.
pub(super) fn depth(leaves: usize) -> Depth {
    Depth { ranked: leaves, measured: 16 + 2 * leaves, estimated: 2048 + leaves * 48 }
}

/// A code whose bound is within the limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Near {
    index: usize,
    bound: f32,
    scale: f32,
}

/// The blocks that will be scanned next, less those already being loaded.
struct Ahead<'a> {
    now: &'a [u8],
    then: std::array::IntoIter<&'a [u8], 4>,
}

impl<'a> Ahead<'a> {
    fn new(sheets: &[Sheet<'a>; 2], next: Option<[Sheet<'a>; 2]>) -> Ahead<'a> {
        let [base, tail] = next.map_or([&[][..]; 2], |next| next.map(|sheet| sheet.blocks));
        Ahead { now: &[], then: [sheets[0].blocks, sheets[1].blocks, base, tail].into_iter() }
    }

    /// The next block, or nothing at the end.
    #[inline(always)]
    fn next(&mut self, block_bytes: usize) -> &'a [u8] {
        while self.now.is_empty() {
            let Some(blocks) = self.then.next() else { return &[] };
            self.now = blocks;
        }
        self.now.split_off(..block_bytes).unwrap_or_default()
    }
}

struct Collector<'a, 'b> {
    ahead: &'b mut Ahead<'a>,
    block_bytes: usize,
    rows: &'a [[u8; 4]],
    first: usize,
    near: &'b mut Vec<Near>,
}

impl Sink for Collector<'_, '_> {
    #[inline(always)]
    fn before_block(&mut self) {
        signs::fetch_ahead(self.ahead.next(self.block_bytes));
    }

    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], within: u16, factors: &[u8]) {
        if within != 0 {
            prefetch(self.rows.get(self.first..=self.first).unwrap_or_default());
            for lane in signs::lanes(within) {
                let scale = Factors::read(factors, lane).scale;
                self.near.push(Near { index: self.first + lane, bound: bounds[lane], scale });
            }
        }
        self.first += LANES;
    }
}

/// One part's share of a search.
pub(super) struct Walk<'a> {
    pub part: Part<'a>,
    pub number: u32,
    pub aim: &'a mut Aim,
    /// Its first leaves are ranked already.
    pub route: &'a mut Route,
    pub pool: &'a mut Pool,
    pub near: &'a mut Vec<Near>,
    /// The best rank of any part's leaves.
    pub best_rank: f32,
}

impl Walk<'_> {
    /// Scans until `enough` says so, which it is asked only once the pool has its leaders.
    pub fn run(
        self,
        wanted: impl Fn(Row) -> bool,
        mut enough: impl FnMut(Progress) -> bool,
        work: &mut Work,
    ) {
        let Walk {
            part: Part { branches, records, .. },
            number,
            aim,
            route,
            pool,
            near,
            best_rank,
        } = self;
        let width = records.anchors().space().width();
        let block_bytes = block_bytes(width);
        let lead = (LEAD_BYTES / block_bytes).max(1);
        let (mut scanned, mut unit, mut asked) = (0, 0.0_f32, FIRST_LEAVES);
        for visit in 0.. {
            if visit + 1 == asked {
                asked *= 2;
                route.deepen(branches, aim, depth(asked));
            }
            let Some(stop) = route.ranked().get(visit) else { break };
            let leaf = stop.place.of(branches);
            let group = Seen { centre: &leaf.centre, distance: stop.distance };
            if pool.limit().is_finite() {
                unit = aim.rank_unit(group, pool.limit()).max(0.9 * unit);
                // Copies of the query leave nothing to gain, and no unit either.
                let gap = if unit > 0.0 { (stop.rank - best_rank) / unit } else { f32::MAX };
                let late = pool.late(number, scanned / 2);
                if visit >= FEWEST_LEAVES && enough(Progress { scanned, gap, late }) {
                    break;
                }
            }

            let sheets = leaf.sheets(width);
            let next =
                route.ranked().get(visit + 1).map(|next| next.place.of(branches).sheets(width));
            if let Some(later) = route.ranked().get(visit + 2) {
                prefetch(std::slice::from_ref(later.place.of(branches)));
            }
            let mut ahead = Ahead::new(&sheets, next);
            for _ in 0..lead {
                let block = ahead.next(block_bytes);
                if visit == 0 {
                    signs::fetch_ahead(block);
                }
            }
            let error = aim.error(group);
            let margin = DOUBT * error;
            let lift = margin + LUCK * error;
            for Sheet { blocks, rows, .. } in sheets {
                let mut sink = Collector { ahead: &mut ahead, block_bytes, rows, first: 0, near };
                aim.scan(group, blocks, margin, pool.limit(), &mut sink);
                for Near { index, bound, scale } in near.drain(..) {
                    let Some(&row) = rows.get(index) else { continue };
                    let row = Row::from_le_bytes(row);
                    let candidate =
                        Candidate { distance: bound, found_at: scanned, part: number, row };
                    pool.offer(candidate, bound + scale * lift, &wanted);
                }
            }
            pool.settle();
            pool.thin(|candidate| candidate.part != number || wanted(candidate.row));
            scanned += (sheets[0].rows.len() + sheets[1].rows.len()) as u32;
            work.leaves += 1;
        }
        work.scanned += scanned;
    }
}
