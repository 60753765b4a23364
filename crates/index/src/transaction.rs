//! An atomic change to an index.

use std::io;

use bytes::Bytes;
use cellsync_codec::{
    AnchorId, Anchors, Cell, CellSum, Key, MAX_ID_BYTES, MAX_PAYLOAD_BYTES, Member, Record,
};

use crate::blob_store::{BlobStore, Label, Purpose};
use crate::leaves::Assignment;
use crate::records::{Draft, Row};
use crate::search_index::SearchIndex;
use crate::{Error, Result, Snapshot};

/// Changes that become visible and durable together. Each call sees the ones before it. Records
/// stream to disk as they come, so memory stays small however many there are.
///
/// After [`Error::Invalid`] it can go on. After any other error it can only be dropped.
#[derive(Debug)]
pub struct Transaction<'a> {
    pub(crate) store: &'a mut BlobStore,
    pub(crate) draft: Draft,
    pub(crate) search_index: SearchIndex,
    /// The rows from here on are not in the leaves yet.
    searchable_end: Row,
    last: &'a mut Snapshot,
    has_failed: bool,
    /// What its inserts and new anchors count as.
    adding: Purpose,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(store: &'a mut BlobStore, last: &'a mut Snapshot) -> Transaction<'a> {
        let (draft, search_index) = (Draft::new(last.records.clone()), last.search_index.clone());
        let searchable_end = last.records.end();
        Transaction {
            store,
            draft,
            search_index,
            searchable_end,
            last,
            has_failed: false,
            adding: Purpose::Growing,
        }
    }

    /// The commit that it starts from. An earlier snapshot of that may have zeros for pages that have
    /// been read again since.
    pub fn base(&self) -> Snapshot {
        self.last.clone()
    }

    /// Lets later inserts use the reserve on a full disk, for a removal that can't be committed
    /// without them. They leave what compaction needs.
    pub fn allow_reserve(&mut self) {
        self.adding = Purpose::Shrinking;
    }

    /// Runs a step that leaves the draft half changed if the disk fails.
    pub(crate) fn attempt<T>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.has_failed {
            return Err(io::Error::other("an earlier step of this transaction failed").into());
        }
        // Zeros in the place of an anchor, say, would otherwise be blamed on the caller's data.
        let outcome = step(self).map_err(|error| self.store.check_pages().err().unwrap_or(error));
        outcome.inspect_err(|error| self.has_failed = !matches!(error, Error::Invalid(_)))
    }

    /// Adds or replaces an anchor.
    pub fn add_anchor(&mut self, id: AnchorId, anchor: &[u8]) -> Result<()> {
        self.store.set_purpose(self.adding);
        self.attempt(|this| this.draft.set_anchor(id, Some(anchor), this.store))
    }

    /// Drops an anchor that no record will need.
    pub fn drop_anchor(&mut self, id: AnchorId) {
        // A failure is remembered, and fails the commit.
        let _ = self.attempt(|this| this.draft.set_anchor(id, None, this.store));
    }

    /// Adds a record, after its anchors. The caller removes any other with its id.
    pub fn insert(&mut self, cell: Cell, record: Record<'_>) -> Result<()> {
        check_text(record.id, record.payload)?;
        self.attempt(|this| {
            this.anchors().check(record.code).map_err(|it| invalid(record.id, it))
        })?;
        self.store.set_purpose(self.adding);
        self.attempt(|this| this.draft.insert(cell, record, this.store))
    }

    /// Removes the record of `cell` with this key, and says whether there was one.
    pub fn remove(&mut self, cell: Cell, key: Key) -> Result<bool> {
        Ok(self.remove_all([(cell, key)])? > 0)
    }

    /// [`Transaction::remove`] for many records, which it counts. It reads far less from the disk.
    pub fn remove_all(&mut self, records: impl IntoIterator<Item = (Cell, Key)>) -> Result<usize> {
        self.attempt(|this| this.draft.remove_all(Vec::from_iter(records), this.store))
    }

    /// Visits every record in [`Member`] order, and moves it to the cell returned, or removes it
    /// for `None`. No record or leaf is read or rewritten.
    pub fn regroup(&mut self, place: impl FnMut(Member) -> Option<Cell>) -> Result<()> {
        self.attempt(|this| this.draft.regroup(place, this.store))
    }

    /// Each cell's sum so far, by cell number. Cells past the end are empty.
    pub fn cells(&self) -> &[CellSum] {
        self.draft.records.sums()
    }

    /// The anchors so far.
    pub fn anchors(&self) -> &Anchors {
        self.draft.records.anchors()
    }

    /// Puts the first records inserted since the last preview in the leaves, at `assignments`.
    pub(crate) fn place(&mut self, assignments: &[Assignment]) -> Result<()> {
        self.draft.flush(self.store)?;
        let rows = Vec::from_iter((self.searchable_end..).take(assignments.len()));
        self.search_index.insert_at(&rows, assignments, &self.draft.records, self.store)?;
        self.searchable_end += rows.len() as Row;
        Ok(())
    }

    /// The index as it would be after a commit.
    pub(crate) fn preview(&mut self, note: Bytes) -> Result<Snapshot> {
        self.draft.flush(self.store)?;
        let records = self.draft.records.clone();
        let rows = self.searchable_end..records.end();
        self.search_index.insert(rows, &records, self.store)?;
        self.searchable_end = records.end();
        Ok(Snapshot {
            records,
            search_index: self.search_index.clone(),
            note,
            reserve: self.store.reserve(),
        })
    }

    /// Makes the change durable, with a `note` of the caller's. After an error the index is as it
    /// was, though a crash before the next commit may leave it with the whole change.
    pub fn commit(mut self, note: &[u8]) -> Result<Snapshot> {
        let next = self.attempt(|this| this.finish(Bytes::copy_from_slice(note)))?;
        self.commit_as(next)
    }

    /// Commits upkeep, which leaves the note alone.
    pub(crate) fn commit_upkeep(mut self) -> Result<()> {
        let next = self.attempt(|this| this.finish(this.last.note.clone()))?;
        self.store.spare_failed_files()?;
        self.commit_as(next).map(drop)
    }

    /// The last preview. New leaves and shards lack the records that couldn't be read, and get good
    /// checksums all the same. So those records are dropped with them, or nothing would notice if the
    /// disk gave them again.
    fn finish(&mut self, note: Bytes) -> Result<Snapshot> {
        let mut next = self.preview(note)?;
        self.store.check_pages()?;
        if self.store.has_derived() && next.is_damaged() {
            self.repair()?;
            next = self.preview(next.note)?;
            self.store.check_pages()?;
        }
        Ok(next)
    }

    fn commit_as(self, next: Snapshot) -> Result<Snapshot> {
        self.store.commit(Label { head: next.records.head(), note: next.note.clone() })?;
        *self.last = next.clone();
        Ok(next)
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        self.store.roll_back();
    }
}

pub(crate) fn invalid(id: &str, cause: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("record {id:.MAX_ID_BYTES$?}: {cause}"))
}

pub(crate) fn check_text(id: &str, payload: &str) -> Result<()> {
    for (name, text, limit) in [("id", id, MAX_ID_BYTES), ("payload", payload, MAX_PAYLOAD_BYTES)] {
        if text.len() > limit {
            let cause = format!("its {name} has {} bytes, and the limit is {limit}", text.len());
            return Err(invalid(id, cause));
        }
    }
    Ok(())
}
