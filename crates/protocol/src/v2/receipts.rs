//! What became of a device's ids.
//!
//! A pack can't tell: it is shared by a region's devices, has no timestamps, and erases a record
//! that came and went. So the cloud keeps receipts for each device, and each comes with the version
//! that its write made. A held add makes none.

use half::f16;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Message, Timestamp};
use crate::{Dtype, Kind};

/// Stands for a vector's bits, so that a device can tell a retry from another capture.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct VectorHash(pub u64);

impl VectorHash {
    /// Hashes `vector` at the precision that it is uploaded with.
    pub fn of(vector: &[f32], dtype: Dtype) -> VectorHash {
        let uploaded = |&value: &f32| match dtype {
            Dtype::F32 => value,
            Dtype::F16 => f16::from_f32(value).to_f32(),
        };
        let bytes = Vec::from_iter(vector.iter().map(uploaded).flat_map(f32::to_le_bytes));
        VectorHash(xxh3_64(&bytes))
    }
}

/// Tells apart one device's ids that have the same key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct IdCheck(u32);

impl IdCheck {
    /// That of a whole id.
    pub fn of(id: &str) -> IdCheck {
        let hash = *blake3::hash(id.as_bytes()).as_bytes();
        // Stores have these very bytes.
        IdCheck(u32::from_le_bytes([hash[10], hash[11], hash[12], hash[13]]))
    }
}

/// One piece of news about a device's ids. A `key` is the [`cellsync_codec::Key`] of a whole id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Receipt {
    /// The write that now decides an id. Only a rollback lowers its timestamp.
    #[n(0)]
    Winner {
        /// Which id.
        #[n(0)]
        key: u64,
        /// The write's.
        #[n(1)]
        timestamp: Timestamp,
        /// Of the region's record, unless the write is a delete.
        #[n(2)]
        vector: Option<VectorHash>,
        /// Whether the write is a held add that the back office has promoted.
        #[n(3)]
        is_promotion: bool,
        /// Which of the ids with that key. Without it, the receipt counts for them all.
        #[n(4)]
        check: Option<IdCheck>,
    },
    /// A shared add or a delete of the device's changed no record. A `Winner` for its id follows.
    #[n(1)]
    Lost {
        /// Which id.
        #[n(0)]
        key: u64,
        /// The write's.
        #[n(1)]
        timestamp: Timestamp,
    },
    /// The region was deleted, which is a delete of every id.
    #[n(2)]
    Cleared {
        /// That delete's.
        #[n(0)]
        timestamp: Timestamp,
    },
}

impl Receipt {
    /// The timestamp of the write that it is about.
    pub fn timestamp(self) -> Timestamp {
        let (Receipt::Winner { timestamp, .. }
        | Receipt::Lost { timestamp, .. }
        | Receipt::Cleared { timestamp }) = self;
        timestamp
    }

    /// Whether it is about another id than the one with this `check`.
    pub fn excludes(self, check: IdCheck) -> bool {
        matches!(self, Receipt::Winner { check: Some(named), .. } if named != check)
    }
}

/// A device's receipts for a span of versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Receipts {
    /// In order.
    #[n(0)]
    pub receipts: Vec<Receipt>,
    /// The sealed [`crate::Receipts`] of that span, if the device has uploaded in format 1. Only
    /// those tell what became of such writes.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub of_format_1: Option<Vec<u8>>,
}

/// [`Receipts`] that may end before their span does. Whole ones have the same bytes in either type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ReceiptPage {
    /// In order.
    #[n(0)]
    pub receipts: Vec<Receipt>,
    /// Those of the whole span.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub of_format_1: Option<Vec<u8>>,
    /// The version that `receipts` end with, if later ones of the span have more.
    #[n(2)]
    pub more_after: Option<u64>,
}

impl Message for ReceiptPage {
    const KIND: Kind = Kind::ReceiptsV2;
}

impl Message for Receipts {
    const KIND: Kind = Kind::ReceiptsV2;
}
