//! One commit of an index, as readers see it.

use cellsync_codec::{Anchors, CellSum, Member, Record};

use crate::leaves::Leaves;
use crate::records::Records;

/// Immutable, and cheap to clone. It stays readable whatever the writer does next.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(crate) records: Records,
    pub(crate) leaves: Leaves,
}

impl Snapshot {
    /// How many records a search covers.
    pub fn count(&self) -> usize {
        self.records.count()
    }

    /// What the writer stored with this commit. It is empty in a new index.
    pub fn note(&self) -> &[u8] {
        todo!()
    }

    /// The anchors that the records' codes need.
    pub fn anchors(&self) -> &Anchors {
        self.records.anchors()
    }

    /// Each cell's sum, by cell number. Cells past the end are empty.
    pub fn cells(&self) -> &[CellSum] {
        todo!()
    }

    /// Every record's place, in [`Member`] order. It reads no record.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        std::iter::empty()
    }

    /// The record with this id.
    pub fn get(&self, id: &str) -> Option<Record<'_>> {
        todo!()
    }

    /// The same commit, with these ids hidden from search, `get` and `count`. Nothing is written.
    pub fn without<'a>(&self, ids: impl IntoIterator<Item = &'a str>) -> Snapshot {
        todo!()
    }

    /// Whether a reader has met damage that [`crate::Index::maintain`] has yet to drop.
    pub fn is_damaged(&self) -> bool {
        todo!()
    }

    /// The share of the true top ten that calibration last saw a search find.
    pub fn estimated_recall(&self) -> Option<f32> {
        self.leaves.estimated_recall()
    }
}
