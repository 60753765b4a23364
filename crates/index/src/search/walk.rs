//! Going through one part's blocks, the most promising first.
//!
//! Leaves are *opened* in the order of their ranks: their guides give a rank for each of their
//! blocks. Only the best blocks of the opened leaves are scanned.

use cellsync_host::fetch;
use cellsync_kernels::prefetch;
use cellsync_kernels::signs::LANES;

use super::agenda::{Agenda, Item};
use super::intake::{Block, Intake};
use super::pool::{Candidate, Pool};
use super::rule::{Brake, Progress};
use super::{Part, Work};
use crate::filter::Selection;
use crate::leaves::{Aim, Depth, Focus, Leaf, Route, Sheet};

/// How many leaves ahead are being read from memory, and from the disk when memory is short.
const LEAVES_AHEAD: usize = 4;
const PAGED_AHEAD: usize = 8;

/// How many blocks are ranked for each that is scanned.
const RANKED_EACH: usize = 3;

/// A walk turns into a sweep if under a sixth of the rows match, and it has met under 0.6 of the
/// matches that chance would have given. With 150 to expect, chance itself all but never does that.
const SWEPT_SHARE: f32 = 1.0 / 6.0;
const BARREN: f32 = 0.6;
const TELLING_MATCHES: f32 = 150.0;

/// How deep to route for the first `leaves`.
pub(super) fn depth(leaves: usize) -> Depth {
    Depth { ranked: leaves, measured: 12 + leaves + leaves / 5 }
}

/// A leaf whose blocks are on the agenda.
pub(super) struct Opened<'a> {
    focus: Focus,
    base: Sheet<'a>,
}

/// One part's share of a search.
pub(super) struct Walk<'a> {
    pub part: Part<'a>,
    pub selection: Option<&'a Selection>,
    pub aim: &'a mut Aim,
    /// Its first leaves are ranked already.
    pub route: &'a mut Route,
    pub agenda: &'a mut Agenda,
    pub intake: Intake<'a>,
    /// The best rank of any part's leaves.
    pub best_rank: f32,
    /// Whether leaves are likely to be on the disk and not in memory.
    pub paging: bool,
}

/// How far a walk has come.
#[derive(Default)]
struct Trail<'a> {
    opened: Vec<Opened<'a>>,
    /// The blocks that are chosen, but not yet scanned.
    queue: Vec<Block<'a>>,
    /// How many have been chosen, and the last that came from the agenda.
    chosen: usize,
    popped: usize,
    last: Option<Item>,
    /// Scratch for one leaf's guides.
    distances: Vec<f32>,
    /// [`Aim::rank_unit`] and [`Progress::chance`], steadied over the latest blocks.
    unit: f32,
    chance: f32,
}

impl<'a> Walk<'a> {
    /// Scans the point's own leaves, and goes on until `brake` says so. Before it is asked,
    /// the pool may `settle` further.
    pub fn run<B: Brake>(
        mut self,
        wanted: impl Fn(&Candidate) -> bool,
        mut settle: impl FnMut(&mut Pool, &mut B, &mut Work),
        brake: &mut B,
        work: &mut Work,
    ) {
        let Some(first) = self.route.get(0) else { return };
        let group = first.seen(self.part.branches);
        self.agenda.start(first.rank, self.aim.rank_unit(group, f32::MIN));
        let mut trail = Trail {
            opened: Vec::with_capacity(128),
            queue: Vec::with_capacity(128),
            ..Trail::default()
        };
        while trail.opened.len() < self.route.own() && self.open(&mut trail) {}
        self.select(&mut trail, 0);
        trail.queue.iter().take(Block::AHEAD).for_each(Block::prefetch);
        loop {
            // The last few stay in the queue, so that they are in the cache when their turn comes.
            let (due, more) = (trail.queue.len(), self.choose(&mut trail));
            let count =
                trail.queue.len().saturating_sub(if more { Block::AHEAD } else { 0 }).max(due);
            work.scanned += self.intake.take(self.aim, &trail.queue, count, &wanted);
            trail.queue.drain(..count);
            settle(self.intake.pool, brake, work);
            if !more
                || self
                    .progress(&mut trail)
                    .is_some_and(|now| brake.ends_scan(self.intake.part, now))
            {
                break;
            }
            if let Some(selection) = self.selection
                && !B::SCORES_AT_ONCE
                && self.is_barren(&trail, selection)
            {
                self.sweep(selection, &wanted, work);
                break;
            }
            self.intake.doubt = brake.doubt();
            if brake.prefers_whole(&self.part, trail.chosen * LANES) {
                for branch in self.part.branches {
                    work.scanned += self.scan_whole(&branch.leaves, &mut trail, &wanted);
                    settle(self.intake.pool, brake, work);
                }
                break;
            }
        }
        work.leaves += trail.opened.len() as u32;
    }

    /// Whether the matches are few, and the leaves so far have had less than their share of them.
    fn is_barren(&self, trail: &Trail<'_>, selection: &Selection) -> bool {
        let share = selection.at_most() as f32 / self.part.firsts as f32;
        let expected = share * (trail.chosen * LANES) as f32;
        share < SWEPT_SHARE
            && expected > TELLING_MATCHES
            && (self.intake.scanned as f32) < BARREN * expected
    }

    /// Scans every first copy in `leaves`, and returns how many codes that was.
    fn scan_whole(
        &mut self,
        leaves: &'a [Leaf],
        trail: &mut Trail<'a>,
        wanted: impl Fn(&Candidate) -> bool,
    ) -> u32 {
        let width = self.aim.width();
        for blob in leaves.iter().flat_map(|leaf| &leaf.blobs) {
            if self.paging {
                fetch(blob);
            }
            Sheet::new(blob, width).prefetch_firsts();
        }
        trail.queue.clear();
        for leaf in leaves {
            let group = self.aim.see(&leaf.centre);
            let focus = self.aim.focus(group);
            let focus = self.aim.sharpen(focus, group);
            for sheet in leaf.sheets(width) {
                let blocks = 0..sheet.firsts().div_ceil(LANES) as u32;
                trail.queue.extend(blocks.map(|block| Block::of(&sheet, block, focus)));
            }
        }
        self.select(trail, 0);
        self.intake.take(self.aim, &trail.queue, trail.queue.len(), wanted)
    }

    /// Queues the next best blocks, a sixteenth as many as so far. Returns whether there are more.
    fn choose(&mut self, trail: &mut Trail<'a>) -> bool {
        let (known, count) = (trail.queue.len(), (trail.chosen / 16).max(16));
        let ranked = (trail.popped + count) * RANKED_EACH;
        while self.agenda.pushed() < ranked && self.open(trail) {}
        let mut more = true;
        for _ in 0..count {
            let Some(item) = self.agenda.pop() else {
                more = false;
                break;
            };
            let Opened { base, focus } = &trail.opened[item.leaf as usize];
            trail.queue.push(Block::of(base, item.block, *focus));
            trail.last = Some(item);
        }
        trail.popped += count;
        trail.queue[known..].iter().for_each(Block::prefetch_start);
        self.select(trail, known);
        more || self.route.get(trail.opened.len()).is_some()
    }

    /// Counts the queue's blocks from `start` on, and drops those that have nothing selected.
    fn select(&self, trail: &mut Trail<'a>, start: usize) {
        trail.chosen += trail.queue.len() - start;
        if let Some(selection) = self.selection {
            Block::keep_matching(&mut trail.queue, start, selection);
        }
    }

    /// Puts the next leaf's blocks on the agenda, if there is a leaf. Those that have no guide, or
    /// might hold a record that lies right at the point, go straight into the queue.
    fn open(&mut self, trail: &mut Trail<'a>) -> bool {
        let (at, width) = (trail.opened.len(), self.aim.width());
        if at + LEAVES_AHEAD >= self.route.asked() {
            self.route.deepen(self.part.branches, self.aim, depth((at + LEAVES_AHEAD + 1) * 8 / 5));
        }
        let Some(stop) = self.route.get(at) else { return false };
        if self.paging {
            let unasked = if at == 0 { 0 } else { at + PAGED_AHEAD }..=at + PAGED_AHEAD;
            unasked
                .filter_map(|at| self.leaf(at))
                .flat_map(|leaf| &leaf.blobs)
                .for_each(|blob| fetch(blob));
        }
        let base_at = |at| self.leaf(at).map(|leaf| Sheet::new(&leaf.blobs[Leaf::BASE], width));
        if at == 0 {
            for base in (0..LEAVES_AHEAD).filter_map(base_at) {
                base.prefetch_firsts();
                prefetch(base.head);
            }
        }
        let later = base_at(at + LEAVES_AHEAD).map_or(&[][..], |base| base.head);

        let group = stop.seen(self.part.branches);
        let wide = self.aim.focus(group);
        let focus = self.aim.sharpen(wide, group);
        let [base, tail] = &stop.place.of(self.part.branches).blobs;
        let (base, leaf) = (Sheet::new(base, width), at as u32);
        let sure = match base.guides {
            [] => base.block_count(),
            _ if at < self.route.own() => base.firsts().div_ceil(LANES) as u32,
            _ => 0,
        };
        trail.queue.extend((0..sure).map(|block| Block::of(&base, block, focus)));
        if !tail.is_empty() {
            let tail = Sheet::new(tail, width);
            trail.queue.extend((0..tail.block_count()).map(|block| Block::of(&tail, block, focus)));
        }

        trail.distances.clear();
        self.aim.estimate(&wide, [base.guides, later], &mut trail.distances);
        self.aim.rank_each(&mut trail.distances, base.spreads());
        let ranks = trail.distances.iter().zip(0..base.block_count()).skip(sure as usize);
        self.agenda.extend(ranks.map(|(&rank, block)| Item { rank, leaf, block }));
        trail.opened.push(Opened { focus, base });
        true
    }

    #[inline]
    fn leaf(&self, position: usize) -> Option<&'a Leaf> {
        self.route.get(position).map(|stop| stop.place.of(self.part.branches))
    }

    /// Where the search stands, once the pool has its leaders.
    #[inline]
    fn progress(&self, trail: &mut Trail<'_>) -> Option<Progress> {
        let Intake { ref pool, scanned, .. } = self.intake;
        let (limit, last) = (Some(pool.limit()).filter(|limit| limit.is_finite())?, trail.last?);
        let Opened { focus, base } = trail.opened[last.leaf as usize];
        let group = self.route.get(last.leaf as usize)?.seen(self.part.branches);
        let chance =
            self.aim.chance(focus, last.rank, base.guide(last.block), limit, self.part.dim());
        trail.chance = chance.max((trail.chance + chance) / 2.0);
        // One narrow leaf mustn't end a search that wider ones behind it still deserve.
        trail.unit = self.aim.rank_unit(group, limit).max(0.9 * trail.unit);
        let shared = (last.rank - self.best_rank) / trail.unit;
        // Another part's narrower leaves may all rank better, yet this part deserves a look.
        let own = (last.rank - self.route.get(0)?.rank) / self.aim.rank_unit(group, f32::MIN);
        // Copies of the query leave nothing to gain, and no unit either: `min` skips NaN.
        let gap = shared.min(own).min(f32::MAX);
        let ([share, late], in_burst) =
            (pool.shares(scanned / 2 + 1), self.aim.is_duplicate(group, limit));
        Some(Progress {
            leaves: trail.opened.len() as u32,
            blocks: trail.chosen as u32,
            scanned,
            gap,
            late,
            share,
            chance: trail.chance,
            in_burst,
        })
    }
}
