//! A record, and the hashes by which tablets and the cloud agree on what they hold.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The longest id.
pub const MAX_ID_BYTES: usize = 128;
/// The longest payload, as JSON text.
pub const MAX_PAYLOAD_BYTES: usize = 4096;

/// The number of a centroid in its epoch, and so of the records nearest to it.
pub type Cell = u16;

/// What a tablet holds of one vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<'a> {
    /// Unique in its region.
    pub id: &'a str,
    /// JSON text, or empty for none.
    pub payload: &'a str,
    /// The compressed vector.
    #[serde(with = "serde_bytes")]
    pub code: &'a [u8],
}

impl Record<'_> {
    /// The hash of the id.
    pub fn key(&self) -> Key {
        Key::of(self.id)
    }

    /// The hash of the whole record, which is also its checksum.
    pub fn digest(&self) -> u64 {
        [self.id.as_bytes(), self.payload.as_bytes(), self.code]
            .into_iter()
            .fold(0, |seed, part| xxh3_64_with_seed(part, seed))
    }
}

/// The hash of an id. Two ids can share one, though hardly ever in one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(with = "postcard::fixint::le")] pub u64);

impl Key {
    /// Hashes `id`.
    pub fn of(id: &str) -> Key {
        let mut bytes = [0; 8];
        blake3::Hasher::new().update(id.as_bytes()).finalize_xof().fill(&mut bytes);
        Key(u64::from_le_bytes(bytes))
    }
}

/// A record's place in a region. Its order, by key and then digest, is the one that an epoch's
/// moves are listed in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    /// [`Record::key`].
    pub key: Key,
    /// [`Record::digest`].
    pub digest: u64,
    /// The cell that holds it.
    pub cell: Cell,
}

/// A cell's content in twelve bytes, whatever order it arrived in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSum {
    /// How many records it has.
    pub count: u32,
    /// The wrapping sum of their digests.
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
}

impl CellSum {
    /// Counts a record in.
    pub fn add(&mut self, digest: u64) {
        self.count = self.count.wrapping_add(1);
        self.hash = self.hash.wrapping_add(digest);
    }

    /// Counts a record out.
    pub fn remove(&mut self, digest: u64) {
        self.count = self.count.wrapping_sub(1);
        self.hash = self.hash.wrapping_sub(digest);
    }
}
