//! What clients sent and what they got back. The workloads write a history, the checker reads it,
//! and neither knows the other.

use std::ops::Range;
use std::time::Duration;

use serde::Deserialize;

use crate::data::payloads::payload;

/// A moment, as the time since the run began.
pub type Time = Duration;

/// Everything that clients did to one region and to its tablets.
#[derive(Clone, Debug)]
pub struct History {
    /// The region's name.
    pub region: String,
    /// Whether captures join the region. Otherwise it holds them.
    pub shares: bool,
    /// What it held before any event.
    pub imported: Imported,
    /// The tablets' names.
    pub tablets: Vec<String>,
    /// In any order.
    pub events: Vec<Event>,
}

/// The records that a region began with. Their ids count from 0.
#[derive(Clone, Debug)]
pub struct Imported {
    /// The rows of their vectors.
    pub rows: Range<u64>,
    /// Whether each has its row's [`payload`].
    pub with_payloads: bool,
}

impl Imported {
    /// Records that have payloads.
    pub fn new(rows: Range<u64>) -> Imported {
        Imported { rows, with_payloads: true }
    }

    /// The record of one of its rows.
    pub fn record(&self, row: u64) -> Record {
        let payload = if self.with_payloads { payload(row) } else { String::new() };
        Record { id: (row - self.rows.start).to_string(), row, payload }
    }
}

/// One call and its answer.
#[derive(Clone, Debug)]
pub struct Event {
    /// Who was called.
    pub party: Party,
    /// Just before the request left.
    pub sent: Time,
    /// Just after the answer came, or the client gave up.
    pub ended: Time,
    /// What was asked and answered.
    pub call: Call,
}

/// Who answers a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    /// Any node.
    Cloud,
    /// One of [`History::tablets`].
    Tablet(usize),
}

/// A request of the HTTP API, with its answer.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Call {
    /// A write to the region, which answers its version.
    Change { upsert: Vec<Record>, delete: Vec<String>, answer: Answer<u64> },
    /// New payloads for records whose vectors are known. It answers its version.
    Patch { records: Vec<Record>, answer: Answer<u64> },
    /// Makes records of held captures.
    Promote { ids: Vec<String>, answer: Answer<Promoted> },
    /// Undoes the back office's writes after version `to`. It is sent again, under one key, until it
    /// answers its version: with an unknown outcome, nothing later could be judged.
    Rollback { to: u64, answer: Answer<u64> },
    /// Says that a reader has the feed up to its cursor. Within the retention that changes nothing.
    Ack(Answer<()>),
    /// The region's state.
    Region(Answer<RegionState>),
    /// A page of the capture feed, by a reader who has had `skipped` captures before it.
    Feed { skipped: usize, answer: Answer<Vec<Stored>> },
    /// One record of the region, if it exists.
    Read { id: String, answer: Answer<Option<Stored>> },
    /// Captures, sent again under the same keys until one attempt succeeded. It answers their ids.
    Add { records: Vec<Record>, answer: Answer<Vec<String>> },
    /// A tablet's delete of its own ids.
    Delete { ids: Vec<String>, answer: Answer<()> },
    /// A tablet's status.
    Status(Answer<Status>),
    /// A tablet's status after it was told to sync.
    Sync(Answer<Status>),
    /// A search for the `k` records nearest a row, which should have been sent at `due`.
    Search { query: u64, k: usize, filter: Filter, due: Time, answer: Answer<Found> },
    /// One page of a search.
    Page { request: PageRequest, answer: Answer<Found> },
    /// A tablet's count of all its records, by a field.
    Count { by: &'static str, answer: Answer<Counted> },
    /// No call: the tablet's process was killed, and wasn't ready again until the event ended.
    Outage,
}

impl Call {
    /// The version that it made, if it is a write of the back office that succeeded.
    pub fn version_made(&self) -> Option<u64> {
        match self {
            Call::Change { answer, .. }
            | Call::Patch { answer, .. }
            | Call::Rollback { answer, .. } => answer.as_ref().ok().copied(),
            Call::Promote { answer, .. } => answer.as_ref().ok().map(|answer| answer.version),
            _ => None,
        }
    }
}

/// The answer to a promotion.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs)]
pub struct Promoted {
    pub version: u64,
    pub promoted: Vec<String>,
}

/// Payload fields, and the value that each must have. An empty filter lets everything pass.
pub type Filter = serde_json::Map<String, serde_json::Value>;

/// What a client got.
pub type Answer<T> = Result<T, Failure>;

/// How a call failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// An error status. After a 4xx nothing has changed.
    #[error("status {0}: {1}")]
    Status(u16, String),
    /// The connection failed or timed out.
    #[error("no answer: {0}")]
    Silent(String),
    /// Success, but not in the documented form.
    #[error("a malformed answer: {0}")]
    Malformed(String),
}

impl Failure {
    /// Whether the call is known to have changed nothing.
    pub fn changed_nothing(&self) -> bool {
        matches!(self, Failure::Status(400..500, _))
    }
}

/// A record as a client wrote it. Two writes of one id never have the same payload, unless one
/// promotes the other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its whole id.
    pub id: String,
    /// The row of its vector.
    pub row: u64,
    /// Compact JSON, or empty for none.
    pub payload: String,
}

/// A record as the cloud gave it back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    /// Its id.
    pub id: String,
    /// The [`fingerprint`] of its vector.
    pub vector: u64,
    /// Compact JSON, or empty for none.
    pub payload: String,
}

/// A hash of a vector's exact bits.
pub fn fingerprint(vector: &[f32]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytemuck::cast_slice(vector))
}

/// What the cloud says of a region.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[allow(missing_docs)]
pub struct RegionState {
    pub version: u64,
    pub epoch: u64,
    pub count: u64,
}

/// What a tablet says of itself. It names no version or epoch until its first download is complete.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs)]
pub struct Status {
    pub version: Option<u64>,
    pub epoch: Option<u64>,
    pub count: u64,
    pub pending: u64,
    pub busy: bool,
    pub last_error: Option<String>,
}

/// The answer to a search.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Found {
    pub hits: Vec<Hit>,
    pub version: Option<u64>,
    pub complete: bool,
    pub took: Duration,
}

/// What a page of a search asks for.
#[derive(Clone, Debug)]
pub struct PageRequest {
    /// The id of the record whose vector is the query.
    pub like: String,
    /// A record whose note is searched for as `text`. No other record has that note.
    pub note_of: Option<Record>,
    /// The field whose values each get one hit at most.
    pub group_by: Option<&'static str>,
    /// The hits of the pages before it.
    pub earlier: Vec<Hit>,
}

/// The answer to a count.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Counted {
    pub count: u64,
    pub groups: Vec<(serde_json::Value, u64)>,
    pub version: Option<u64>,
}

/// One hit of a search.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Hit {
    pub id: String,
    pub score: f32,
    pub payload: String,
}
