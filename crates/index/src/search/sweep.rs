//! Searching a part whose matches lie far from the point.
//!
//! A walk would rank and open thousands of leaves that hold no match. And a guide says little of
//! how near the few matches in its block are, so it would also stop too soon. A *sweep* reads only
//! the rows of a leaf's first copies, and scans every block that has a match.

use cellsync_host::fetch;
use cellsync_kernels::prefetch;

use super::Work;
use super::intake::{Block, Intake};
use super::pool::Candidate;
use super::walk::Walk;
use crate::filter::Selection;
use crate::leaves::{Leaf, Sheet};

/// How many leaves are taken at a time, and how many sheets' rows are fetched ahead.
const BATCH_LEAVES: usize = 128;
const SHEETS_AHEAD: usize = 4;
/// A sweep scans this many matches and a seventh of all at least, or else three quarters.
const LEAST_MATCHES: u32 = 22_000;
/// The share of the best rows that may be late grows, and would be all of them after this many.
const TIRING_MATCHES: f32 = 150_000.0;

impl<'a> Walk<'a> {
    /// Goes through the leaves in about the order of their ranks, until the matches stop improving.
    pub fn sweep(
        &mut self,
        selection: &Selection,
        wanted: impl Fn(&Candidate) -> bool,
        work: &mut Work,
    ) {
        let (leaves, start) = (self.route.rough_order(self.part.branches), self.intake.scanned);
        let matches = selection.at_most() as u32;
        let least = (LEAST_MATCHES + matches / 7).min(matches / 4 * 3);
        let mut blocks = Vec::new();
        for batch in leaves.chunks(BATCH_LEAVES) {
            blocks.clear();
            for (leaf, sheet, lanes) in self.sift(batch, selection) {
                let focus = self.aim.focus(self.aim.see(&leaf.centre));
                let matching = (0..).zip(lanes).filter(|&(_, lanes)| lanes != 0);
                blocks.extend(matching.map(|(at, lanes)| Block::of(&sheet, at, focus).only(lanes)));
            }
            blocks.iter().take(Block::AHEAD).for_each(Block::prefetch);
            work.scanned += self.intake.take(self.aim, &blocks, blocks.len(), &wanted);
            work.leaves += batch.len() as u32;

            let Intake { ref pool, scanned, .. } = self.intake;
            let swept = scanned - start;
            let is_calm = || pool.shares(start + swept / 2 + 1)[1] <= swept as f32 / TIRING_MATCHES;
            if swept >= least && pool.limit().is_finite() && is_calm() {
                return;
            }
        }
    }

    /// The sheets of `leaves` that have a match, each with its leaf and its blocks' matching lanes.
    fn sift(
        &self,
        leaves: &[&'a Leaf],
        selection: &Selection,
    ) -> Vec<(&'a Leaf, Sheet<'a>, Vec<u16>)> {
        leaves.iter().for_each(|leaf| prefetch(&leaf.blobs));
        let mut sheets = Vec::with_capacity(2 * leaves.len());
        for &leaf in leaves {
            for blob in leaf.blobs.iter().filter(|blob| !blob.is_empty()) {
                if self.paging {
                    fetch(blob);
                }
                let sheet = Sheet::new(blob, self.aim.width());
                sheet.prefetch_firsts();
                sheets.push((leaf, sheet));
            }
        }
        let (mut found, mut lanes) = (Vec::new(), Vec::new());
        for (at, (leaf, sheet)) in sheets.iter().enumerate() {
            sheets.get(at + SHEETS_AHEAD).inspect(|(_, later)| prefetch(later.first_rows()));
            lanes.clear();
            selection.test(sheet.first_rows(), &mut lanes);
            if lanes.iter().any(|&lanes| lanes != 0) {
                prefetch(&leaf.centre.coordinates);
                found.push((*leaf, *sheet, lanes.clone()));
            }
        }
        found
    }
}
