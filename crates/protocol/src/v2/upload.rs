//! Sending a device's writes, and asking which of them the cloud has.
//!
//! An upload's body is an [`UploadHead`] and then any number of [`Frame`]s, each in its own
//! envelope. If the link drops, the cloud keeps the frames that arrived whole. A body with no
//! frames changes no log.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::write::list;
use super::{
    Comparison, Conflict, ConflictCheck, Message, SeqSet, Standing, Timestamp, Witness, Write,
    WriteId,
};
use crate::envelope::{UNPARSED, body_of};
use crate::{Collection, Kind, PackedVectors, StreamId, WireError};

/// The start of an upload. No list in it is longer than [`crate::MAX_UPLOAD_STREAMS`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct UploadHead {
    /// Random, and echoed, so that a stale or replayed reply is recognised.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub nonce: [u8; 8],
    /// The streams that the reply should report on.
    #[n(1)]
    pub questions: Vec<Question>,
    /// For some streams, the last write whose time is final. This is logged with the frames, so an
    /// older copy of the device's folder learns not to lift those writes above later ones.
    #[n(2)]
    pub announced: Vec<WriteId>,
    /// Whether the reply must rest on every write region, and not only on those that the upload concerns.
    #[n(3)]
    pub survey: bool,
    /// What the device has seen of the store.
    #[n(4)]
    pub witnesses: Vec<Witness>,
    /// Whether it is part of a [round](super::ROUND_INTERVAL), so that its commit should wait a
    /// moment for the other devices' uploads.
    #[n(5)]
    pub can_wait: bool,
    /// Dates to record, unless their opens have one. One with no shift only asks.
    /// If any of these opens turns out to have a date, the frames are not logged, as it moves their times.
    #[n(6)]
    pub dates: Option<Vec<Date>>,
    /// The [`Standing::time_floor`] that the frames' times were settled under. If a restore has moved
    /// it since, they are not logged, as they may have to pass it.
    #[n(7)]
    pub time_floor: Option<u64>,
    /// If a region has a write of the device with a higher time, another folder may have overruled
    /// the frames' writes, and the reply should say which. Only release 0.4.0 sends it.
    #[n(8)]
    pub uncontested_time: Option<u64>,
    /// Asks a node of 0.4.0 for [`StreamStatus::is_held`]. Tablets before 0.4.0 leave it out, and are
    /// refused for that.
    #[n(9)]
    pub asks_mode: Option<bool>,
    /// There is none unless the frames have writes from before a restore that has lost some.
    #[n(10)]
    pub resent: Option<Resent>,
    /// Whether the reply should have [`UploadReply::others_slots`].
    #[n(11)]
    pub asks_others: Option<bool>,
    /// Asks for [`UploadReply::conflicts`].
    #[n(12)]
    pub check: Option<ConflictCheck>,
}

/// What only the device still knows of writes that a restore has lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Resent {
    /// The highest of their times, or 0 if none of these writes was sent before.
    #[n(0)]
    pub time: u64,
    /// The store's time in the lost history's last reply, if the two are known to have parted by then.
    #[n(1)]
    pub store_ms: Option<u64>,
    /// The adds among these frames that were held.
    #[n(2)]
    pub held: Vec<(StreamId, SeqSet)>,
    /// A version that came after they were first sent, and so did all above it.
    #[n(3)]
    pub version: Option<u64>,
    /// Only release 0.4.0 sets or reads this. Its nodes need a value here once a field follows.
    #[cbor(n(4), default)]
    #[serde(default)]
    pub were_shared: bool,
    /// The highest [`Standing::calendar_ms`] up to that reply. It comes with `store_ms`.
    #[n(5)]
    #[serde(default)]
    pub calendar_ms: Option<u64>,
    /// The highest [`Standing::dated_after_ms`] up to that reply. It comes with `calendar_ms`.
    #[n(6)]
    #[serde(default)]
    pub dated_after_ms: Option<u64>,
}

/// How far the writes that an open made before its survey were moved. A right calendar's move by 1.
///
/// The cloud keeps the first that it gets, so that every copy of the folder gives them the same times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Date {
    /// The open's random name.
    #[n(0)]
    pub open: u64,
    /// What is added to the times that the folder has for those writes.
    #[n(1)]
    pub shift: i64,
}

impl Message for UploadHead {
    const KIND: Kind = Kind::UploadHeadV2;
}

/// Asks which of a stream's writes the cloud has.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Question {
    /// Which stream.
    #[n(0)]
    pub stream: StreamId,
    /// The one region where its writes belong. There is none for [`Scope::WriteRegions`].
    #[n(1)]
    pub home: Option<String>,
}

/// Where a frame's writes belong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Scope {
    /// In the region that they are sent to.
    #[n(0)]
    Home,
    /// In every write region of the device. Such a frame has only deletes.
    #[n(1)]
    WriteRegions,
}

/// Consecutive writes of one stream. The cloud logs those that it lacks, whatever came before.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Frame {
    /// The first write's id.
    #[n(0)]
    pub first: WriteId,
    /// It is the same for all of a stream's frames.
    #[n(1)]
    pub scope: Scope,
    /// From 1 to [`crate::MAX_FRAME_WRITES`].
    #[cbor(n(2), with = "list")]
    pub writes: Vec<Write>,
    /// One vector for each add.
    #[n(3)]
    pub vectors: PackedVectors,
}

impl Message for Frame {
    const KIND: Kind = Kind::FrameV2;
}

/// A [`Frame`], of which nothing is copied.
#[derive(Decode)]
struct FrameOutline {
    #[cbor(n(2), decode_with = "list::count")]
    counts: (usize, usize),
}

impl Frame {
    /// How many writes a sealed frame has, and how many of those are adds. It takes far less than
    /// opening it, and passes some that can't be opened.
    pub fn count_writes(sealed: &[u8]) -> Result<(usize, usize), WireError> {
        let outline: Result<FrameOutline, _> = minicbor::decode(body_of(Frame::KIND, sealed)?);
        Ok(outline.map_err(|_| UNPARSED)?.counts)
    }

    /// Checks the frame's shape, and returns its adds' vectors, end to end.
    pub fn unpack_vectors(&self, collection: &Collection) -> Result<Vec<f32>, WireError> {
        if !(1..u64::MAX / 2).contains(&self.first.seq) || self.writes.is_empty() {
            return Err(WireError::Malformed("its writes are none or misnumbered"));
        }
        match self.writes.iter().filter(|write| write.payload.is_some()).count() {
            0 => Ok(Vec::new()),
            _ if self.scope == Scope::WriteRegions => {
                Err(WireError::Malformed("an add belongs in one region"))
            }
            adds => self.vectors.unpack(adds * collection.dim, collection.dtype),
        }
    }

    /// The timestamp of one of its writes.
    pub fn timestamp(&self, write: &Write) -> Timestamp {
        Timestamp::of_device(write.time, self.first.stream)
    }
}

/// The answer to a [`Question`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct StreamStatus {
    /// The writes that every region where they belong has logged.
    #[n(0)]
    pub logged: SeqSet,
    /// The last write that was logged or announced in any region that the reply rests on, or 0.
    #[n(1)]
    pub announced: u64,
    /// Those of the upload's writes whose ids have later ones, if [`UploadHead::uncontested_time`] was passed.
    #[n(2)]
    pub overruled: Option<SeqSet>,
    /// Whether the stream's region holds its captures now.
    #[n(3)]
    pub is_held: Option<bool>,
}

/// A write that the cloud will never take.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Refusal {
    /// Which.
    #[n(0)]
    pub write: WriteId,
    /// Why.
    #[n(1)]
    pub reason: String,
}

/// The answer to an upload, sent once what it logged is durable.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct UploadReply {
    /// [`UploadHead::nonce`].
    #[cbor(n(0), with = "minicbor::bytes")]
    pub nonce: [u8; 8],
    /// Its write regions are those that `streams` was judged by.
    #[n(1)]
    pub standing: Standing,
    /// One for each of [`UploadHead::questions`].
    #[n(2)]
    pub streams: Vec<StreamStatus>,
    /// Where the cloud stopped reading.
    #[n(3)]
    pub refused: Option<Refusal>,
    /// The write regions whose logs are damaged. The reply rests on the others, and shows nothing as
    /// logged that belongs in one of these.
    #[n(4)]
    pub damaged_regions: Vec<String>,
    /// The shift that is recorded for each of [`UploadHead::dates`], or 0. It is empty if the device
    /// has no dates at all.
    #[n(5)]
    pub shifts: Option<Vec<i64>>,
    /// In a survey, whether the back office has written to the device's ids with a restore's floor
    /// as its time, or with 1 if there is no floor.
    #[n(6)]
    pub is_floor_used: Option<bool>,
    /// It has these if the upload had [`UploadHead::dates`].
    #[n(7)]
    pub clues: Option<Clues>,
    /// For each of the standing's witnesses, a slot after which its region has logged only writes of
    /// the streams that were asked about, as far as the device's go. Release 0.4.0 doesn't say.
    #[n(8)]
    pub others_slots: Option<Vec<u64>>,
    /// The answer to [`UploadHead::check`], which the back office can list by then. A node of an
    /// earlier release may give none, and the device then asks again later.
    #[n(9)]
    pub conflicts: Option<Vec<Conflict>>,
    /// The answer to [`ConflictCheck::compared`].
    #[n(10)]
    pub comparisons: Option<Vec<Comparison>>,
}

/// What the cloud knows of a name's past that helps to date its opens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Clues {
    /// The name had no token before this, and so no folder.
    #[n(0)]
    pub enrolled_ms: Option<u64>,
    /// The highest that the name has had.
    #[n(1)]
    pub lead: Option<Lead>,
    /// For how long the store's time has surely missed no outage. It comes with [`Standing::node_ms`].
    #[n(2)]
    pub steady_for_ms: Option<u64>,
}

/// A write's time that had yet to come when the cloud logged it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
pub struct Lead {
    /// That time.
    #[n(0)]
    pub time: u64,
    /// When it was logged, by the later of the node's calendar and the store's time.
    #[n(1)]
    pub logged_ms: u64,
}

impl Message for UploadReply {
    const KIND: Kind = Kind::UploadReplyV2;
}
