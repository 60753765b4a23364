//! Named, immutable blobs in mapped files, committed atomically.

use bytes::Bytes;

use crate::Result;

/// A blob's name. Kinds below 32 belong to the records, and the rest to the leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlobId {
    pub kind: u8,
    pub number: u32,
}

/// The writer's view: the last commit, plus what was put and removed since.
pub(crate) struct Shelf {}

impl Shelf {
    /// A blob's mapped bytes, aligned to 64. They are not checked, and may hold flipped bits.
    pub fn get(&self, id: BlobId) -> Option<Bytes> {
        todo!()
    }

    /// Every blob of a kind, by rising number. It reads none of them.
    pub fn list(&self, kind: u8) -> Vec<(u32, Bytes)> {
        todo!()
    }

    /// Reads a blob and compares it with its checksum. Call it before copying from a blob.
    pub fn is_intact(&self, id: BlobId) -> bool {
        todo!()
    }

    /// Writes a blob, replacing any of that name, and returns its mapped bytes.
    pub fn put(&mut self, id: BlobId, bytes: &[u8]) -> Result<Bytes> {
        todo!()
    }

    /// Forgets a blob. Snapshots that hold its bytes can still read them.
    pub fn remove(&mut self, id: BlobId) {
        todo!()
    }
}
