//! A record as a reader gets it.

use cellsync_codec::{Key, Record};

/// A record that has been read from an index and checked against its digest. It owns its id and
/// payload, because the index keeps those compressed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRecord<'a> {
    /// Unique in its region.
    pub id: String,
    /// JSON text, or empty for none.
    pub payload: String,
    /// The compressed vector.
    pub code: &'a [u8],
}

impl StoredRecord<'_> {
    /// The hash of the id.
    pub fn key(&self) -> Key {
        Key::of(&self.id)
    }

    /// Borrows it.
    pub fn as_record(&self) -> Record<'_> {
        Record { id: &self.id, payload: &self.payload, code: self.code }
    }
}

impl<'a> From<Record<'a>> for StoredRecord<'a> {
    fn from(Record { id, payload, code }: Record<'a>) -> StoredRecord<'a> {
        StoredRecord { id: id.into(), payload: payload.into(), code }
    }
}
