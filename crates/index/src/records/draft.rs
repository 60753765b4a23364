//! The records of a commit in the making.
//!
//! Nothing is copied from a blob before it has been checked, or a flipped bit would gain a fresh
//! checksum. When a check fails, the draft repairs itself and then carries on.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Cell, CellSum, Key, Member, Record};
use cellsync_host::fetch_all;

use super::field_index::{FreshTexts, SHARD_ROWS};
use super::keys::Entry;
use super::pages::{PageWriter, STRIPE_ROWS, stripe_rows};
use super::{FETCH_GAP_BYTES, Records, Row, anchors, is_set};
use crate::blob_store::{BlobId, BlobStore, kind};
use crate::error::damaged_since_check;
use crate::{Error, Result};

/// Limits on what waits on the heap: about 9 MB of keys and 2 MB of anchors.
const MOST_NEW_KEYS: usize = 1 << 18;
const MOST_ANCHOR_GROUPS: usize = 256;
/// The last stripe is left unused, so that no stripe's end overflows.
const MOST_ROWS: Row = Row::MAX - STRIPE_ROWS;

/// How many keys are looked up before any of their rows is removed, and how many of those are
/// asked of the disk at once.
const KEYS_PER_BATCH: usize = 1 << 17;
const KEYS_PER_FETCH: usize = 64;

/// A live row that has one of the keys that were looked up.
struct Found {
    /// That of its key among them.
    position: usize,
    entry: Entry,
    cell: Cell,
}

#[derive(Debug)]
pub(crate) struct Draft {
    /// Its liveness bits, sums and anchors are up to date. The rest waits for [`Draft::flush`].
    pub records: Records,
    new_rows: PageWriter,
    new_cells: Vec<Cell>,
    new_texts: FreshTexts,
    new_keys: BTreeSet<Entry>,
    /// These join the others at a look-up. A long load has none, and sorts them all at once.
    unsorted_keys: Vec<Entry>,
    changed_anchors: BTreeSet<BlobId>,
}

impl Draft {
    pub fn new(records: Records) -> Draft {
        Draft {
            records,
            new_rows: PageWriter::default(),
            new_cells: Vec::new(),
            new_texts: FreshTexts::default(),
            new_keys: BTreeSet::new(),
            unsorted_keys: Vec::new(),
            changed_anchors: BTreeSet::new(),
        }
    }

    /// Adds, replaces or drops an anchor.
    pub fn set_anchor(
        &mut self,
        id: AnchorId,
        to: Option<&[u8]>,
        store: &mut BlobStore,
    ) -> Result<()> {
        let group = anchors::group_of(id);
        if !self.changed_anchors.contains(&group) && store.is_damaged(group) {
            self.repair(store)?;
        }
        match to.map(|anchor| self.records.anchors.insert(id, Bytes::copy_from_slice(anchor))) {
            Some(Err(error)) => return Err(Error::Invalid(format!("anchor {id}: {error}"))),
            Some(Ok(())) => {}
            None => self.records.anchors.remove(id),
        }
        self.changed_anchors.insert(group);
        if self.changed_anchors.len() > MOST_ANCHOR_GROUPS {
            self.flush_anchors(store)?;
        }
        Ok(())
    }

    /// Adds a record that is known to be within the limits.
    pub fn insert(&mut self, cell: Cell, record: Record<'_>, store: &mut BlobStore) -> Result<()> {
        let row = self.records.end() + self.new_cells.len() as Row;
        if row >= MOST_ROWS {
            return Err(Error::Invalid(format!(
                "an index can take {MOST_ROWS} records in its life"
            )));
        }
        if self.new_cells.is_empty() && !self.is_stripe_intact(row / STRIPE_ROWS, store) {
            self.repair(store)?;
        }
        let digest = record.digest();
        self.new_rows.push(Some((record, digest)));
        self.new_cells.push(cell);
        self.new_texts.push(row, record);
        self.records.set_live(row, true);
        self.records.note_owner(record.id);
        self.records.sums.at(cell.into()).add(digest);
        self.add_key(Entry { key: record.key().0, digest, row }, store)?;
        if (row + 1).is_multiple_of(STRIPE_ROWS) {
            self.flush_rows(store)?;
            // In a huge commit, index the pages while they are still in the cache.
            if (row + 1 - self.records.field_index.end) as usize >= SHARD_ROWS {
                self.records.index_new_rows(&mut self.new_texts, store)?;
            }
        }
        Ok(())
    }

    pub(super) fn is_stripe_intact(&self, stripe: u32, store: &BlobStore) -> bool {
        self.records.pages.is_intact(stripe, store)
            && self.records.cells.of_stripe(stripe).is_some()
    }

    pub(super) fn add_key(&mut self, entry: Entry, store: &mut BlobStore) -> Result<()> {
        self.unsorted_keys.push(entry);
        if self.new_keys.len() + self.unsorted_keys.len() < MOST_NEW_KEYS {
            Ok(())
        } else {
            self.flush_keys(store)
        }
    }

    /// Removes the record of each cell with each key, and says how many there were.
    pub fn remove_all(
        &mut self,
        mut records: Vec<(Cell, Key)>,
        store: &mut BlobStore,
    ) -> Result<usize> {
        // In key order, the key table is read once, however little of it stays in memory.
        records.sort_unstable_by_key(|&(_, key)| key);
        let mut removed = 0;
        for batch in records.chunks(KEYS_PER_BATCH) {
            let keys: Vec<_> = batch.iter().map(|&(_, key)| key).collect();
            let mut is_done = vec![false; batch.len()];
            for Found { position, entry, cell } in self.find(&keys, store)? {
                if cell == batch[position].0
                    && !is_done[position]
                    && self.records.is_live(entry.row)
                {
                    self.mark_dead(entry, cell);
                    is_done[position] = true;
                    removed += 1;
                }
            }
        }
        Ok(removed)
    }

    /// Removes every record with this id, whatever its cell.
    pub fn remove_id(&mut self, id: &str, store: &mut BlobStore) -> Result<()> {
        for Found { entry, cell, .. } in self.find(&[Key::of(id)], store)? {
            // A row that is not in a page yet, or is damaged, is known by its key alone.
            let buffer = &mut Vec::new();
            if self
                .records
                .pages
                .record(entry.row, buffer)
                .is_none_or(|(record, _)| record.id == id)
            {
                self.mark_dead(entry, cell);
            }
        }
        Ok(())
    }

    /// The live rows that have any of these keys, which are in order.
    fn find(&mut self, keys: &[Key], store: &mut BlobStore) -> Result<Vec<Found>> {
        if let Some(found) = self.try_find(keys, store) {
            return Ok(found);
        }
        self.repair(store)?;
        self.try_find(keys, store).ok_or_else(damaged_since_check)
    }

    fn try_find(&mut self, keys: &[Key], store: &mut BlobStore) -> Option<Vec<Found>> {
        self.new_keys.extend(self.unsorted_keys.drain(..));
        let mut found = Vec::new();
        for (position, &Key(key)) in keys.iter().enumerate() {
            if position.is_multiple_of(KEYS_PER_FETCH) {
                let ahead = keys[position..].iter().take(KEYS_PER_FETCH);
                let pieces = ahead.flat_map(|key| self.records.keys.bytes_around(key.0));
                store.note_passing(fetch_all(pieces, FETCH_GAP_BYTES));
            }
            let saved = self.records.keys.find(key)?;
            let new = self.new_keys.range(Entry { key, digest: 0, row: 0 }..);
            let all = saved.iter().chain(new.take_while(|entry| { entry.key } == key));
            let live = all.filter(|entry| self.records.is_live(entry.row));
            found.extend(live.map(|&entry| Found { position, entry, cell: 0 }));
        }
        found.sort_unstable_by_key(|one| one.entry.row);
        if found.len() >= KEYS_PER_FETCH {
            store.fetch(kind::CELLS);
        }
        for stripe in
            found.chunk_by_mut(|a, b| a.entry.row / STRIPE_ROWS == b.entry.row / STRIPE_ROWS)
        {
            let saved = self.records.cells.of_stripe(stripe[0].entry.row / STRIPE_ROWS)?;
            for Found { entry, cell, .. } in stripe.iter_mut() {
                *cell = *match entry.row.checked_sub(self.records.end()) {
                    Some(index) => self.new_cells.get(index as usize)?,
                    None => saved.get((entry.row % STRIPE_ROWS) as usize)?,
                };
            }
        }
        Some(found)
    }

    fn mark_dead(&mut self, entry: Entry, cell: Cell) {
        self.records.set_live(entry.row, false);
        self.records.sums.at(cell.into()).remove(entry.digest);
        *self.records.dead_in_pages.at((entry.row / STRIPE_ROWS) as usize) += 1;
    }

    /// Visits every record in order, and moves it to the cell returned, or removes it.
    pub fn regroup(
        &mut self,
        mut place: impl FnMut(Member) -> Option<Cell>,
        store: &mut BlobStore,
    ) -> Result<()> {
        self.flush(store)?;
        if self.records.cells.by_stripe().contains(&None)
            || !self.records.keys.is_intact(|bytes| store.note_passing(bytes))
        {
            self.repair(store)?;
        }
        let before = self.records.clone();
        let stripes: Option<Vec<_>> = before.cells.by_stripe().into_iter().collect();
        let stripes = stripes.ok_or_else(damaged_since_check)?;
        let mut moved: Vec<Vec<Cell>> = stripes.iter().map(|cells| cells.to_vec()).collect();
        let mut sums = Vec::new();
        for entry in before.keys.iter_from(0) {
            store.note_passing(size_of::<Entry>());
            let entry = entry.ok_or_else(damaged_since_check)?;
            if !before.is_live(entry.row) {
                continue;
            }
            let (stripe, index) = (entry.row / STRIPE_ROWS, entry.row % STRIPE_ROWS);
            let cell = &mut moved[stripe as usize][index as usize];
            match place(Member { key: Key(entry.key), digest: entry.digest, cell: *cell }) {
                Some(new_cell) => {
                    *cell = new_cell;
                    count_in(&mut sums, new_cell, entry.digest);
                }
                None => self.mark_dead(entry, *cell),
            }
        }
        self.records.sums.reset(sums);
        for ((stripe, new), old) in (0..).zip(&moved).zip(stripes) {
            if new != old {
                self.records.cells.write(stripe, new, store)?;
            }
        }
        Ok(())
    }

    /// Puts all that waits in the blob store, which makes `records` whole.
    pub fn flush(&mut self, store: &mut BlobStore) -> Result<()> {
        self.flush_rows(store)?;
        self.records.index_new_rows(&mut self.new_texts, store)?;
        self.flush_keys(store)?;
        self.flush_anchors(store)?;
        self.records.live.save(store)?;
        self.records.sums.save(store)?;
        self.records.owners.save(store)?;
        self.records.dead_in_pages.save(store)
    }

    fn flush_rows(&mut self, store: &mut BlobStore) -> Result<()> {
        if self.new_cells.is_empty() {
            return Ok(());
        }
        let Records { pages, cells, .. } = &mut self.records;
        let stripe = pages.end() / STRIPE_ROWS;
        let mut all_cells = cells.of_stripe(stripe).ok_or_else(damaged_since_check)?.to_vec();
        all_cells.resize(stripe_rows(stripe, pages.end()).len(), 0);
        all_cells.append(&mut self.new_cells);
        cells.write(stripe, &all_cells, store)?;
        pages.append(std::mem::take(&mut self.new_rows), store)
    }

    fn flush_keys(&mut self, store: &mut BlobStore) -> Result<()> {
        let mut new = std::mem::take(&mut self.unsorted_keys);
        new.extend(std::mem::take(&mut self.new_keys));
        if new.is_empty() {
            return Ok(());
        }
        new.sort_unstable();
        new.dedup();
        let Records { keys, live, .. } = &mut self.records;
        keys.add(new.into_iter(), |row| is_set(live, row), store)
    }

    fn flush_anchors(&mut self, store: &mut BlobStore) -> Result<()> {
        let mut groups = std::mem::take(&mut self.changed_anchors).into_iter();
        groups.try_for_each(|id| anchors::save_group(&mut self.records.anchors, id, store))
    }
}

pub(super) fn count_in(sums: &mut Vec<CellSum>, cell: Cell, digest: u64) {
    sums.resize(sums.len().max(usize::from(cell) + 1), CellSum::default());
    sums[usize::from(cell)].add(digest);
}
