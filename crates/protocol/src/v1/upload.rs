//! A device's writes, as a region's log keeps them.

use std::ops::Range;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::message;
use crate::{MAX_FRAME_WRITES, PackedVectors, StreamId};

/// How the names of [`Position::overtaken`] streams start.
const OVERTAKEN: [u8; 4] = *b"late";

/// Names one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// Its stream.
    pub stream: StreamId,
    /// Its number there, from 1.
    pub seq: u64,
}

impl Position {
    /// The name under which this add joins the feed, once uploads have gone past it.
    pub fn overtaken(self) -> Position {
        let hash = xxh3_64(&[&self.stream.0[..], &self.seq.to_le_bytes()].concat());
        let stream = [&OVERTAKEN[..], &hash.to_le_bytes()].concat();
        Position { stream: StreamId(stream.try_into().expect("it has 12 bytes")), seq: 1 }
    }
}

/// Writes that uploads have stepped over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// Their stream.
    pub stream: StreamId,
    /// Their numbers there. A device with many gaps may have logged writes among these.
    pub seqs: Range<u64>,
}

/// One write to the id `DEVICE/key`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The id, less the device's name.
    pub key: String,
    /// What it does.
    pub action: Action,
}

/// What a [`Write`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Adds the frame's next vector.
    Add {
        /// JSON text, or empty for none.
        payload: String,
    },
    /// Deletes the id.
    Delete,
}

/// Consecutive writes of one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// The first write's name.
    pub first: Position,
    /// The write before it that the device can still send to this region, of any stream. That
    /// keeps a delete behind its add, and steps over writes that were refused, damaged or expired.
    pub after: Option<Position>,
    /// At most [`MAX_FRAME_WRITES`].
    #[serde(deserialize_with = "few_writes")]
    pub writes: Vec<Write>,
    /// One vector for each add.
    pub vectors: PackedVectors,
}
message!(Frame);

/// Stops at the limit, as a short write takes twenty times its bytes in memory.
fn few_writes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Write>, D::Error> {
    struct Writes;
    impl<'de> Visitor<'de> for Writes {
        type Value = Vec<Write>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "{MAX_FRAME_WRITES} writes at most")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<Write>, A::Error> {
            let mut writes = Vec::new();
            while let Some(write) = list.next_element()? {
                if writes.len() == MAX_FRAME_WRITES {
                    return Err(Error::invalid_length(writes.len() + 1, &self));
                }
                writes.push(write);
            }
            Ok(writes)
        }
    }
    deserializer.deserialize_seq(Writes)
}
