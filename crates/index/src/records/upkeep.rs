//! The records' upkeep: frees the space that removed ones still take, and converts what 0.1.0 wrote.

use std::collections::BTreeSet;
use std::ops::Range;

use super::pages::{STRIPE_ROWS, stripe_of, stripe_rows};
use super::{Draft, Records, Row, is_set};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};

/// The key table and the anchors may serve one dead record for this many live ones.
const DEAD_RATIO: usize = 8;
/// Fewer dead records than this are not worth a commit.
const SLACK_RECORDS: usize = 16;
const MOST_WAITING_ROWS: usize = 64;
const KEY_CHUNKS_PER_STEP: usize = 32;
const CONVERTED_STRIPES_PER_STEP: u32 = 12;

impl Records {
    /// The pages that hold dead records, and about how many bytes those take.
    pub fn dead_bytes(&self) -> Vec<(BlobId, u64)> {
        let mut dead = Vec::new();
        for (stripe, &rows) in (0..).zip(self.dead_in_pages.iter()).filter(|(_, rows)| **rows > 0) {
            let stored = usize::from(rows) + self.count_among(stripe_rows(stripe, Row::MAX));
            let share = |(id, len)| (id, (len * usize::from(rows) / stored) as u64);
            dead.extend(self.pages.blobs(stripe).map(share));
        }
        dead
    }

    fn dead_rows(&self) -> usize {
        self.end() as usize - self.count
    }

    fn should_drop_unused_anchors(&self) -> bool {
        let allowed = self.count / DEAD_RATIO + SLACK_RECORDS;
        self.anchors_swept_at.is_some_and(|then| self.dead_rows() > then + allowed)
    }

    /// Takes on the job of dropping unused anchors, which is otherwise the caller's.
    pub fn own_anchors(&mut self) {
        self.anchors_swept_at.get_or_insert(0);
    }

    fn should_purge_keys(&self) -> bool {
        self.keys.len() > self.count + self.count / DEAD_RATIO + SLACK_RECORDS
    }

    /// Whether more rows are missing from the field index than the few that always wait for it.
    pub fn lacks_field_index(&self) -> bool {
        self.unindexed_rows().nth(MOST_WAITING_ROWS).is_some() && self.stale_shard().is_some()
    }

    /// Whether [`Draft::convert`] has anything to do.
    pub fn needs_conversion(&self) -> bool {
        self.pages.legacy_stripes().next().is_some()
    }

    /// Whether [`Draft::purge`] has anything to do.
    pub fn needs_purge(&self) -> bool {
        self.should_purge_keys()
            || self.should_drop_unused_anchors()
            || self.shard_to_purge().is_some()
    }

    /// Indexing rows that have no shard takes more space, which a purge would take from the reserve.
    fn shard_to_purge(&self) -> Option<Range<Row>> {
        self.stale_shard().filter(|_| !self.lacks_field_index())
    }
}

impl Draft {
    /// One short step. `cursor` remembers how far the key table has been purged.
    pub fn purge(&mut self, cursor: &mut usize, store: &mut BlobStore) -> Result<()> {
        if self.records.should_purge_keys() {
            // On a full disk each step must fit in the reserve.
            let chunks = if store.is_short_of_space() { 1 } else { KEY_CHUNKS_PER_STEP };
            let Records { keys, live, .. } = &mut self.records;
            let is_intact = keys.purge(cursor, chunks, |row| is_set(live, row), store)?;
            if is_intact { Ok(()) } else { self.repair(store) }
        } else if let Some(rows) = self.records.shard_to_purge() {
            self.records.index(rows, store)
        } else {
            self.drop_unused_anchors(store)
        }
    }

    /// Writes a page that [`Records::dead_bytes`] named again, without its dead records.
    pub fn repack_page(&mut self, id: BlobId, store: &mut BlobStore) -> Result<()> {
        // The first of a stripe's blobs takes the others with it.
        let stripe =
            stripe_of(id).filter(|&stripe| self.records.dead_in_pages[stripe as usize] > 0);
        stripe.map_or(Ok(()), |stripe| self.check_and_repack(stripe, store))
    }

    /// Writes one of the field index's missing shards.
    pub fn index_fields(&mut self, store: &mut BlobStore) -> Result<()> {
        self.records.stale_shard().map_or(Ok(()), |rows| self.records.index(rows, store))
    }

    /// Writes a few of the stripes that are still in format 1 again.
    pub fn convert(&mut self, store: &mut BlobStore) -> Result<()> {
        // A small index may be on a small disk.
        let count = (self.records.end() / STRIPE_ROWS / 16).clamp(1, CONVERTED_STRIPES_PER_STEP);
        let stripes: Vec<_> = self.records.pages.legacy_stripes().take(count as usize).collect();
        stripes.into_iter().try_for_each(|stripe| self.check_and_repack(stripe, store))
    }

    fn check_and_repack(&mut self, stripe: u32, store: &mut BlobStore) -> Result<()> {
        store.note_passing(self.records.pages.blobs(stripe).map(|(_, len)| len).sum());
        if !self.is_stripe_intact(stripe, store) {
            self.repair(store)?;
        }
        self.repack(stripe, store)
    }

    fn drop_unused_anchors(&mut self, store: &mut BlobStore) -> Result<()> {
        // A damaged code would not name the anchors that it needs.
        let mut stripes = 0..self.records.end().div_ceil(STRIPE_ROWS);
        if !stripes.all(|stripe| self.is_stripe_intact(stripe, store)) {
            self.repair(store)?;
        }
        let before = self.records.clone();
        let codes = before.live_among(0..before.end()).filter_map(|row| before.code(row));
        let mut needed = BTreeSet::new();
        needed.extend(codes.flat_map(|code| before.anchors.needed_by(code)));
        for (id, _) in before.anchors.iter().filter(|(id, _)| !needed.contains(id)) {
            self.set_anchor(id, None, store)?;
        }
        self.records.anchors_swept_at = Some(before.dead_rows());
        Ok(())
    }

    /// Writes a stripe again without its dead records.
    pub(super) fn repack(&mut self, stripe: u32, store: &mut BlobStore) -> Result<()> {
        let Records { pages, cells, live, dead_in_pages, .. } = &mut self.records;
        pages.repack(stripe, |row| is_set(live, row), store)?;
        *dead_in_pages.at(stripe as usize) = 0;
        if !stripe_rows(stripe, pages.end()).any(|row| is_set(live, row)) {
            cells.remove(stripe, store);
        }
        Ok(())
    }
}
