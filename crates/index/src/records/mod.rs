//! The records of one commit, by row.

use cellsync_codec::{Anchors, Record};

/// A record's number on this device. It never changes and is never reused.
pub(crate) type Row = u32;

/// Immutable, and cheap to clone. No method panics, whatever the row or the bytes on disk.
#[derive(Clone, Debug)]
pub(crate) struct Records {}

impl Records {
    pub fn anchors(&self) -> &Anchors {
        todo!()
    }

    /// One past the highest row ever given out.
    pub fn end(&self) -> Row {
        todo!()
    }

    /// How many rows are live.
    pub fn count(&self) -> usize {
        todo!()
    }

    /// One bit test.
    pub fn is_live(&self, row: Row) -> bool {
        todo!()
    }

    /// Starts loading what [`Records::code`] reads to find the row.
    pub fn prefetch_place(&self, row: Row) {}

    /// Where a row's code lies, found without touching it. The bytes are not checked.
    pub fn code(&self, row: Row) -> Option<&[u8]> {
        todo!()
    }

    /// A whole record, if it matches its digest. A mismatch is noted for the writer to repair.
    pub fn checked(&self, row: Row) -> Option<Record<'_>> {
        todo!()
    }
}
