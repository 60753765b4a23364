//! Frees the space that removed records still take in pages, keys, segments and anchors.

use std::collections::BTreeSet;

use super::pages::block_rows;
use super::{Draft, Records, Row, is_set};
use crate::Result;
use crate::shelf::Shelf;

/// Pages may hold one dead record for this many live ones.
const BURIED_RATIO: usize = 25;
/// The same for the key table and the anchors, which are smaller.
const DEAD_KEY_RATIO: usize = 4;
/// Fewer dead records than this are not worth a commit, while the disk has room.
const SLACK_RECORDS: usize = 16;
const PAGES_PER_STEP: usize = 8;
const KEY_CHUNKS_PER_STEP: usize = 32;

impl Records {
    fn should_repack(&self, shelf: &Shelf) -> bool {
        let buried: usize = self.buried.iter().map(|&rows| usize::from(rows)).sum();
        let allowed = self.count / BURIED_RATIO + SLACK_RECORDS;
        buried > if shelf.is_short_of_space() { allowed / 8 } else { allowed }
    }

    fn dead_rows(&self) -> usize {
        self.end() as usize - self.count
    }

    fn should_sweep_anchors(&self) -> bool {
        let allowed = self.count / DEAD_KEY_RATIO + SLACK_RECORDS;
        self.anchors_swept_at.is_some_and(|then| self.dead_rows() > then + allowed)
    }

    /// Takes on the job of dropping unused anchors, which is otherwise the caller's.
    pub fn own_anchors(&mut self) {
        self.anchors_swept_at.get_or_insert(0);
    }

    fn should_purge_keys(&self) -> bool {
        self.keys.len() > self.count + self.count / DEAD_KEY_RATIO + SLACK_RECORDS
    }

    /// Whether [`Draft::reclaim`] has anything to do.
    pub fn is_wasteful(&self, shelf: &Shelf) -> bool {
        self.should_repack(shelf)
            || self.should_purge_keys()
            || self.should_sweep_anchors()
            || self.stale_segment().is_some()
    }

    /// The blocks with nearly the highest share of dead records. They come in order, so that after
    /// a mass removal the old volumes empty one by one, and need no compaction.
    fn worst_blocks(&self) -> Vec<u32> {
        let share = |(block, &buried): (u32, &u16)| {
            let live = self.count_among(block_rows(block, Row::MAX));
            f32::from(buried) / (usize::from(buried) + live).max(1) as f32
        };
        let shares: Vec<f32> = (0..).zip(self.buried.iter()).map(share).collect();
        let least = 0.75 * shares.iter().copied().fold(0.0, f32::max);
        (0..).zip(shares).filter(|&(_, share)| share >= least).map(|(block, _)| block).collect()
    }
}

impl Draft {
    /// One short step. `cursor` remembers how far the key table has been purged.
    pub fn reclaim(&mut self, cursor: &mut usize, shelf: &mut Shelf) -> Result<()> {
        // On a full disk each step must fit in the reserve.
        let (pages, chunks) =
            if shelf.is_short_of_space() { (1, 1) } else { (PAGES_PER_STEP, KEY_CHUNKS_PER_STEP) };
        if self.records.should_repack(shelf) {
            for block in self.records.worst_blocks().into_iter().take(pages) {
                if !self.is_block_intact(block, shelf) {
                    return self.audit(shelf);
                }
                self.repack(block, shelf)?;
            }
            Ok(())
        } else if self.records.should_purge_keys() {
            let Records { keys, live, .. } = &mut self.records;
            let is_intact = keys.purge(cursor, chunks, |row| is_set(live, row), shelf)?;
            if is_intact { Ok(()) } else { self.audit(shelf) }
        } else if let Some(rows) = self.records.stale_segment() {
            self.records.index(rows, shelf)
        } else {
            self.sweep_anchors(shelf)
        }
    }

    fn sweep_anchors(&mut self, shelf: &mut Shelf) -> Result<()> {
        let before = self.records.clone();
        let codes = before.live_among(0..before.end()).filter_map(|row| before.code(row));
        let mut needed = BTreeSet::new();
        needed.extend(codes.flat_map(|code| before.anchors.needed_by(code)));
        for (id, _) in before.anchors.iter().filter(|(id, _)| !needed.contains(id)) {
            self.set_anchor(id, None, shelf)?;
        }
        self.records.anchors_swept_at = Some(before.dead_rows());
        Ok(())
    }

    /// Writes a block again without its dead records.
    pub(super) fn repack(&mut self, block: u32, shelf: &mut Shelf) -> Result<()> {
        let Records { pages, cells, live, buried, .. } = &mut self.records;
        pages.repack(block, |row| is_set(live, row), shelf)?;
        *buried.at(block as usize) = 0;
        if !block_rows(block, pages.end()).any(|row| is_set(live, row)) {
            cells.remove(block, shelf);
        }
        Ok(())
    }
}
