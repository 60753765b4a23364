//! Going through one part's leaves, nearest first.

use cellsync_host::fetch;
use cellsync_kernels::prefetch;

use super::intake::Intake;
use super::pool::Candidate;
use super::rule::{Brake, Progress};
use super::{Part, Work};
use crate::filter::Selection;
use crate::leaves::{Aim, Depth, Leaf, Route, Seen, Sheet, Stop};

/// After one leaf in this many, a search reads only first copies. It may have to go through every
/// leaf, and then second copies would double its work for nothing.
const NEAR_ONE_IN: usize = 6;

/// How many leaves ahead are being read from the disk, when memory is short.
const PAGED_AHEAD: usize = 24;

/// How deep to route for the first `leaves`.
pub(super) fn depth(leaves: usize) -> Depth {
    Depth { ranked: leaves, measured: (16 + 4 * leaves / 3).max(Depth::PLACING.measured) }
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

impl<'a> Walk<'a> {
    /// Scans until `brake` says so, which it is asked at each 3% of progress, once the pool has its
    /// leaders.
    pub fn run(
        mut self,
        wanted: impl Fn(&Candidate) -> bool,
        brake: &mut impl Brake,
        work: &mut Work,
    ) {
        let near_leaves = (self.part.leaves() / NEAR_ONE_IN).max(128);
        let (mut unit, mut ask_at, mut fetched) = (0.0, 0, 0);
        self.intake.pool.next_part();
        for visit in 0.. {
            if visit + 1 == self.route.asked() {
                self.route.deepen(self.part.branches, self.aim, depth(2 * self.route.asked()));
            }
            let Some(stop) = self.route.get(visit) else { break };
            let group =
                Seen { centre: &stop.place.of(self.part.branches).centre, distance: stop.distance };
            if visit >= self.route.own() && self.intake.scanned >= ask_at {
                ask_at = self.intake.scanned + self.intake.scanned / 32;
                let now = self.progress(visit, stop, group, &mut unit);
                if now.is_some_and(|now| brake.ends_scan(self.intake.part, now)) {
                    break;
                }
                self.intake.doubt = brake.doubt();
            }

            while self.paging
                && fetched < visit + PAGED_AHEAD
                && let Some(leaf) = self.leaf(fetched)
            {
                leaf.blobs.iter().for_each(|blob| fetch(blob));
                fetched += 1;
            }
            prefetch(self.leaf(visit + 4).map_or(&[][..], std::slice::from_ref));
            if self.selection.is_some() || visit + 2 >= near_leaves {
                for sheet in self.sheets(visit + 2, true) {
                    sheet.prefetch(self.selection.is_some());
                }
            }
            let sheets = self.sheets(visit, visit < near_leaves);
            work.scanned += match self.selection {
                None => {
                    let next = self.sheets(visit + 1, visit + 1 < near_leaves);
                    self.intake.take_all(&self.aim.lens(group), sheets, next)
                }
                Some(selection) => self.intake.take_selected(self.aim, group, sheets, selection),
            };
            self.intake.pool.settle(&wanted);
            work.leaves += 1;
        }
    }

    #[inline]
    fn leaf(&self, position: usize) -> Option<&'a Leaf> {
        self.route.get(position).map(|stop| stop.place.of(self.part.branches))
    }

    #[inline]
    fn sheets(&self, position: usize, with_seconds: bool) -> [Sheet<'a>; 2] {
        let width = self.aim.width();
        let sheets = self.leaf(position).map_or_else(Default::default, |leaf| leaf.sheets(width));
        if with_seconds { sheets } else { sheets.map(|sheet| sheet.first_copies(width)) }
    }

    /// Where the search stands before `stop`. `unit` carries over from leaf to leaf.
    #[inline]
    fn progress(
        &self,
        visit: usize,
        stop: Stop,
        group: Seen<'_>,
        unit: &mut f32,
    ) -> Option<Progress> {
        let Intake { ref pool, scanned, .. } = self.intake;
        let limit = Some(pool.limit()).filter(|limit| limit.is_finite())?;
        // One narrow leaf mustn't end a search that wider ones behind it still deserve.
        *unit = self.aim.rank_unit(group, limit).max(0.9 * *unit);
        let shared = (stop.rank - self.best_rank) / *unit;
        // Another part's narrower leaves may all rank better, yet this part must still be searched
        // well enough to find a record that lies right at the query.
        let own = (stop.rank - self.route.get(0)?.rank) / self.aim.rank_unit(group, f32::MIN);
        // Copies of the query leave nothing to gain, and no unit either: `min` skips NaN.
        let gap = shared.min(own).min(f32::MAX);
        let ([share, late], in_burst) =
            (pool.shares(scanned / 2 + 1), self.aim.is_duplicate(group, limit));
        Some(Progress { leaves: visit as u32, scanned, gap, late, share, in_burst })
    }
}
