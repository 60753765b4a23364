//! Sending a device's writes, so that each takes effect exactly once.
//!
//! An upload's body is an [`UploadHead`] and then any number of [`Frame`]s, each in its own
//! envelope. If the link drops, the cloud keeps the frames that arrived whole. A body with no
//! frames only asks how far the cloud has got.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Briefing, Question};
use crate::envelope::{appended, message};
use crate::{Collection, Kind, MAX_FRAME_WRITES, Message, PackedVectors, StreamId, WireError};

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

impl StreamId {
    /// Whether it is that of a [`Position::overtaken`].
    pub fn is_overtaken(self) -> bool {
        self.0.starts_with(&OVERTAKEN)
    }
}

/// The start of an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadHead {
    /// Random, and echoed, so that a stale or replayed reply is recognised.
    pub nonce: [u8; 8],
    /// The streams whose marks the reply should give.
    pub streams: Vec<StreamId>,
    /// The cloud logs no frames from a lower generation than the device's. An upload with no frames
    /// raises that to its own, so that no earlier request can be logged after its reply.
    #[serde(deserialize_with = "appended", skip_serializing_if = "Option::is_none")]
    pub generation: Option<u64>,
}
message!(UploadHead);

/// The start of an upload of adds whose ids the device has written again since. They join the feed,
/// and change no record. Only a cloud whose replies have a generation takes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OvertakenHead(pub UploadHead);
message!(OvertakenHead);

/// An upload that asks whether the cloud has some adds, where their streams' marks can't tell. In
/// place of each mark, the reply has one of its three answers if the cloud can say.
/// An earlier release takes it for a plain [`UploadHead`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// It has a generation, and the stream of each add.
    pub head: UploadHead,
    /// The number and key of each, and the [hash](Inquiry::hash) of its content.
    pub adds: Vec<(u64, String, u64)>,
    /// With one for each, the answers are [`Facts`](crate::Facts) instead.
    pub questions: Vec<Question>,
}

impl Inquiry {
    /// The log has the write, or its id has a record or a held capture with that content.
    pub const KNOWN: u64 = u64::MAX;
    /// It never arrived, or it was held and has been erased.
    pub const UNKNOWN: u64 = u64::MAX - 1;
    /// Neither: its id has another record or has been deleted, before it or after.
    pub const TOUCHED: u64 = u64::MAX - 2;

    /// Stands for a capture's content.
    pub fn hash(vector: &[f32], payload: &str) -> u64 {
        let vector = vector.iter().flat_map(|value| value.to_le_bytes());
        xxh3_64(&Vec::from_iter(vector.chain(payload.bytes())))
    }
}

impl Message for Inquiry {
    const KIND: Kind = Kind::UploadHead;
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
///
/// The cloud keeps each stream's *mark*: the number of its last logged write. It skips the writes
/// at or below the mark, and logs the others only if `after` is logged too.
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

impl Frame {
    /// The adds' vectors, end to end.
    pub fn unpack_vectors(&self, collection: &Collection) -> Result<Vec<f32>, WireError> {
        let numbered = self.first.seq > 0 && self.first.seq < u64::MAX / 2;
        if !numbered || !(1..=MAX_FRAME_WRITES).contains(&self.writes.len()) {
            return Err(WireError::Malformed("its writes are too many, none or misnumbered"));
        }
        let adds = self.writes.iter().filter(|write| write.action != Action::Delete).count();
        self.vectors.unpack(adds * collection.dim, collection.dtype)
    }
}

/// A write that the cloud will never take.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// Which.
    pub position: Position,
    /// Why.
    pub reason: String,
}

/// The answer to an upload, sent once what it logged is durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadReply {
    /// [`UploadHead::nonce`].
    pub nonce: [u8; 8],
    /// The mark of each of [`UploadHead::streams`], or 0 for none. If it shows that a frame's
    /// `after` is missing, the cloud has lost writes, and the device offers them again.
    pub marks: Vec<u64>,
    /// Where the cloud stopped. The mark stays before it until the device itself steps over it, so
    /// a lost reply can't make it look confirmed.
    pub refused: Option<Refusal>,
    /// The device's generation, if the upload named one and the cloud keeps them.
    #[serde(deserialize_with = "appended", skip_serializing_if = "Option::is_none")]
    pub generation: Option<u64>,
    /// Only after a generation.
    #[serde(deserialize_with = "appended", skip_serializing_if = "Option::is_none")]
    pub briefing: Option<Briefing>,
}
message!(UploadReply);

impl UploadReply {
    /// The device's regions, if the upload was turned away because it has been moved.
    pub fn moved_to(&self) -> Option<&[String]> {
        self.briefing.as_ref()?.moved_to.as_deref()
    }
}
