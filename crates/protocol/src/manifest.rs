//! What one version of a region contains.

use std::fmt;
use std::str::FromStr;

use cellsync_codec::{Cell, CellSum};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The first 128 bits of a BLAKE3 hash. As text it is hexadecimal.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(transparent)]
pub struct Digest(#[cbor(with = "minicbor::bytes")] pub [u8; 16]);

impl Digest {
    /// Hashes bytes.
    pub fn of(bytes: &[u8]) -> Digest {
        let mut digest = Digest::default();
        blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut digest.0);
        digest
    }

    /// Hashes a value's encoding.
    pub fn of_value(value: &impl Serialize) -> Digest {
        Digest::of(&postcard::to_stdvec(value).expect("writing to memory can't fail"))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Digest {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Digest, Self::Err> {
        hex::FromHex::from_hex(text).map(Digest)
    }
}

/// One cell at one version of its region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellState {
    /// The region's version when the cell last changed.
    pub version: u64,
    /// Its records.
    pub sum: CellSum,
}

/// Hashes a region's content: its cells, by number from 0, and the digest of its anchors.
///
/// A pack carries only this hash of the table. The device works the table out for itself.
pub fn content_digest(cells: impl IntoIterator<Item = CellState>, anchors: u64) -> Digest {
    let filled: Vec<_> = (0..=Cell::MAX).zip(cells).filter(|(_, c)| c.sum.count > 0).collect();
    // Anchors matter only through records, so all empty regions are equal.
    if filled.is_empty() { Digest::default() } else { Digest::of_value(&(filled, anchors)) }
}

/// One published version of a region. The default is version 0, where every region starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Manifest {
    /// It covers every write that answered this version or a lower one, and no other.
    #[n(0)]
    pub version: u64,
    /// The centroids that its cells follow. In epoch 0 there is one cell.
    #[n(1)]
    pub epoch: u32,
    /// How many records it has.
    #[n(2)]
    pub count: u64,
    /// Its [`content_digest`].
    #[n(3)]
    pub content: Digest,
    /// The digest of the manifest published before it.
    #[n(4)]
    pub parent: Digest,
    /// The node that published it.
    #[n(5)]
    pub writer: String,
    /// When, by that node's clock.
    #[n(6)]
    pub unix_ms: u64,
}

/// Names a manifest, and with it the whole history before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Held {
    /// [`Manifest::version`].
    #[n(0)]
    pub version: u64,
    /// [`Manifest::digest`].
    #[n(1)]
    pub digest: Digest,
}

impl Manifest {
    /// Its link in the chain.
    pub fn digest(&self) -> Digest {
        Digest::of_value(self)
    }

    /// How a device that holds it names it.
    pub fn held(&self) -> Held {
        Held { version: self.version, digest: self.digest() }
    }
}
