//! An atomic change to an index.

use cellsync_codec::{AnchorId, Anchors, Cell, CellSum, Key, Member, Record};

use crate::{Index, Result, Snapshot};

/// A vector that has no code yet.
#[derive(Clone, Debug)]
pub struct Original {
    /// Its id.
    pub id: String,
    /// JSON text, or empty for none.
    pub payload: String,
    /// The projected vector.
    pub point: Vec<f32>,
}

/// Changes that become visible and durable together. Each call sees the ones before it. Records
/// stream to disk as they come, so memory stays small however many there are.
#[derive(Debug)]
pub struct Transaction<'a> {
    index: &'a mut Index,
}

impl Transaction<'_> {
    /// Adds or replaces an anchor.
    pub fn add_anchor(&mut self, id: AnchorId, anchor: &[u8]) -> Result<()> {
        todo!()
    }

    /// Drops an anchor that no record will need.
    pub fn drop_anchor(&mut self, id: AnchorId) {
        todo!()
    }

    /// Adds a record. The caller removes any other with its id.
    pub fn insert(&mut self, cell: Cell, record: Record<'_>) -> Result<()> {
        todo!()
    }

    /// Encodes vectors here and adds them to cell 0, replacing any with their ids. `point_of`
    /// gives back an earlier one's point, for when its code has become too coarse.
    pub fn upsert_originals(
        &mut self,
        originals: &[Original],
        point_of: &dyn Fn(&str) -> Option<Vec<f32>>,
    ) -> Result<()> {
        todo!()
    }

    /// Removes the record of `cell` with this key, and says whether there was one.
    pub fn remove(&mut self, cell: Cell, key: Key) -> Result<bool> {
        todo!()
    }

    /// Visits every record in [`Member`] order, and moves it to the cell returned, or removes it
    /// for `None`. No record or leaf is read or rewritten.
    pub fn regroup(&mut self, place: impl FnMut(Member) -> Option<Cell>) -> Result<()> {
        todo!()
    }

    /// Each cell's sum so far, by cell number. Cells past the end are empty.
    pub fn cells(&self) -> &[CellSum] {
        todo!()
    }

    /// The anchors so far.
    pub fn anchors(&self) -> &Anchors {
        todo!()
    }

    /// Makes the change durable, with a `note` of the caller's.
    pub fn commit(self, note: &[u8]) -> Result<Snapshot> {
        todo!()
    }
}
