//! The records of a commit in the making.
//!
//! Nothing is copied from a blob before it has been checked, or a flipped bit would gain a fresh
//! checksum. When a check fails, the draft audits itself and then carries on.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Cell, CellSum, Key, Member, Record};
use cellsync_host::fetch_all;

use super::field_index::SHARD_ROWS;
use super::keys::Entry;
use super::pages::{BLOCK_ROWS, PageWriter, block_rows};
use super::{FETCH_GAP_BYTES, Records, Row, anchors, is_set};
use crate::blob_store::{BlobId, BlobStore, kind};
use crate::error::damaged_since_check;
use crate::{Error, Result};

/// Limits on what waits on the heap: about 9 MB of keys and 2 MB of anchors.
const MOST_NEW_KEYS: usize = 1 << 18;
const MOST_ANCHOR_GROUPS: usize = 256;
/// The last block is left unused, so that no block's end overflows.
const MOST_ROWS: Row = Row::MAX - BLOCK_ROWS;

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
    new_keys: BTreeSet<Entry>,
    changed_anchors: BTreeSet<BlobId>,
}

impl Draft {
    pub fn new(records: Records) -> Draft {
        Draft {
            records,
            new_rows: PageWriter::default(),
            new_cells: Vec::new(),
            new_keys: BTreeSet::new(),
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
            self.audit(store)?;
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
        if self.new_cells.is_empty() && !self.is_block_intact(row / BLOCK_ROWS, store) {
            self.audit(store)?;
        }
        let digest = record.digest();
        self.new_rows.push(Some((record, digest)));
        self.new_cells.push(cell);
        self.records.set_live(row, true);
        self.records.note_owner(record.id);
        self.records.sums.at(cell.into()).add(digest);
        self.add_key(Entry { key: record.key().0, digest, row }, store)?;
        if (row + 1).is_multiple_of(BLOCK_ROWS) {
            self.flush_rows(store)?;
            // In a huge commit, index the pages while they are still in the cache.
            if (row + 1 - self.records.field_index.end) as usize >= SHARD_ROWS {
                self.records.index_new_rows(store)?;
            }
        }
        Ok(())
    }

    pub(super) fn is_block_intact(&self, block: u32, store: &BlobStore) -> bool {
        self.records.pages.is_intact(block, store) && self.records.cells.of_block(block).is_some()
    }

    pub(super) fn add_key(&mut self, entry: Entry, store: &mut BlobStore) -> Result<()> {
        self.new_keys.insert(entry);
        if self.new_keys.len() < MOST_NEW_KEYS { Ok(()) } else { self.flush_keys(store) }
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
                    self.bury(entry, cell);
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
                self.bury(entry, cell);
            }
        }
        Ok(())
    }

    /// The live rows that have any of these keys, which are in order.
    fn find(&mut self, keys: &[Key], store: &mut BlobStore) -> Result<Vec<Found>> {
        if let Some(found) = self.try_find(keys, store) {
            return Ok(found);
        }
        self.audit(store)?;
        self.try_find(keys, store).ok_or_else(damaged_since_check)
    }

    fn try_find(&self, keys: &[Key], store: &mut BlobStore) -> Option<Vec<Found>> {
        let mut found = Vec::new();
        for (position, &Key(key)) in keys.iter().enumerate() {
            if position.is_multiple_of(KEYS_PER_FETCH) {
                let ahead = keys[position..].iter().take(KEYS_PER_FETCH);
                let pieces = ahead.flat_map(|key| self.records.keys.bytes_around(key.0));
                store.pass(fetch_all(pieces, FETCH_GAP_BYTES));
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
        for block in found.chunk_by_mut(|a, b| a.entry.row / BLOCK_ROWS == b.entry.row / BLOCK_ROWS)
        {
            let saved = self.records.cells.of_block(block[0].entry.row / BLOCK_ROWS)?;
            for Found { entry, cell, .. } in block.iter_mut() {
                *cell = *match entry.row.checked_sub(self.records.end()) {
                    Some(index) => self.new_cells.get(index as usize)?,
                    None => saved.get((entry.row % BLOCK_ROWS) as usize)?,
                };
            }
        }
        Some(found)
    }

    fn bury(&mut self, entry: Entry, cell: Cell) {
        self.records.set_live(entry.row, false);
        self.records.sums.at(cell.into()).remove(entry.digest);
        *self.records.buried.at((entry.row / BLOCK_ROWS) as usize) += 1;
    }

    /// Visits every record in order, and moves it to the cell returned, or removes it.
    pub fn regroup(
        &mut self,
        mut place: impl FnMut(Member) -> Option<Cell>,
        store: &mut BlobStore,
    ) -> Result<()> {
        self.flush(store)?;
        if self.records.cells.by_block().contains(&None)
            || !self.records.keys.is_intact(|bytes| store.pass(bytes))
        {
            self.audit(store)?;
        }
        let before = self.records.clone();
        let blocks: Option<Vec<_>> = before.cells.by_block().into_iter().collect();
        let blocks = blocks.ok_or_else(damaged_since_check)?;
        let mut moved: Vec<Vec<Cell>> = blocks.iter().map(|cells| cells.to_vec()).collect();
        let mut sums = Vec::new();
        for entry in before.keys.iter_from(0) {
            store.pass(size_of::<Entry>());
            let entry = entry.ok_or_else(damaged_since_check)?;
            if !before.is_live(entry.row) {
                continue;
            }
            let (block, index) = (entry.row / BLOCK_ROWS, entry.row % BLOCK_ROWS);
            let cell = &mut moved[block as usize][index as usize];
            match place(Member { key: Key(entry.key), digest: entry.digest, cell: *cell }) {
                Some(new_cell) => {
                    *cell = new_cell;
                    count_in(&mut sums, new_cell, entry.digest);
                }
                None => self.bury(entry, *cell),
            }
        }
        self.records.sums.reset(sums);
        for ((block, new), old) in (0..).zip(&moved).zip(blocks) {
            if new != old {
                self.records.cells.write(block, new, store)?;
            }
        }
        Ok(())
    }

    /// Puts all that waits in the blob store, which makes `records` whole.
    pub fn flush(&mut self, store: &mut BlobStore) -> Result<()> {
        self.flush_rows(store)?;
        self.records.index_new_rows(store)?;
        self.flush_keys(store)?;
        self.flush_anchors(store)?;
        self.records.live.save(store)?;
        self.records.sums.save(store)?;
        self.records.owners.save(store)?;
        self.records.buried.save(store)
    }

    fn flush_rows(&mut self, store: &mut BlobStore) -> Result<()> {
        if self.new_cells.is_empty() {
            return Ok(());
        }
        let Records { pages, cells, .. } = &mut self.records;
        let block = pages.end() / BLOCK_ROWS;
        let mut all_cells = cells.of_block(block).ok_or_else(damaged_since_check)?.to_vec();
        all_cells.resize(block_rows(block, pages.end()).len(), 0);
        all_cells.append(&mut self.new_cells);
        cells.write(block, &all_cells, store)?;
        pages.append(std::mem::take(&mut self.new_rows), store)
    }

    fn flush_keys(&mut self, store: &mut BlobStore) -> Result<()> {
        if self.new_keys.is_empty() {
            return Ok(());
        }
        let Records { keys, live, .. } = &mut self.records;
        keys.add(std::mem::take(&mut self.new_keys).into_iter(), |row| is_set(live, row), store)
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
