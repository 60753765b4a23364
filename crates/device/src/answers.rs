//! What a device answers. As JSON, each type is the body of the local HTTP API's answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The answer to a search.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Found {
    /// Best first.
    pub hits: Vec<Hit>,
    /// What to give as `after` for the next page.
    #[serde(default)]
    pub next: String,
    /// The version searched, of each region whose first download is complete.
    pub versions: Arc<BTreeMap<String, u64>>,
    /// False during a first download or a repair, when records may be missing.
    pub complete: bool,
    /// The time that the search took.
    pub took_us: u64,
}

/// One result of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    /// Unique in its region.
    pub id: String,
    /// Its region.
    pub region: Arc<str>,
    /// Cosine similarity, dot product or squared distance. In a search with text, a relevance.
    pub score: f32,
    /// JSON text.
    #[serde(default, with = "json_text")]
    pub payload: Option<String>,
}

/// A record, found by its id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Unique in its region.
    pub id: String,
    /// Its region.
    pub region: Arc<str>,
    /// JSON text.
    #[serde(default, with = "json_text")]
    pub payload: Option<String>,
    /// As given, if it is a capture of this device's. Of other records it has only codes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vec<f32>>,
}

/// One page of a list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// Without their vectors. It is empty at the end.
    pub records: Vec<Record>,
    /// What to give as `after` for the next page.
    pub next: String,
}

/// The answer to a count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counted {
    /// How many records match.
    pub count: u64,
    /// How many of those have each value of the field `by`, largest first.
    pub groups: Vec<GroupCount>,
    /// The version counted, of each region whose first download is complete.
    pub versions: Arc<BTreeMap<String, u64>>,
    /// False during a first download or a repair, when records may be missing.
    pub complete: bool,
}

/// How many records have one value of a field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCount {
    /// JSON text, so a string has its quotes.
    #[serde(with = "json_value")]
    pub value: String,
    /// How many records.
    pub count: u64,
}

/// What an export has written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Exported {
    /// How many captures.
    pub captures: u64,
    /// Describes whatever couldn't be read, and so is left out.
    pub damage: Vec<String>,
}

/// How a device stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// The version searched, of each region whose first download is complete.
    pub versions: BTreeMap<String, u64>,
    /// Those versions' epochs.
    pub epochs: BTreeMap<String, u32>,
    /// How many records a search covers, local captures included.
    pub count: u64,
    /// Local writes that the cloud has yet to confirm, including those that it refused.
    pub pending: u64,
    /// Files that the cloud has yet to confirm.
    pub pending_files: u64,
    /// Files that were asked for, and have yet to arrive.
    pub wanted_files: u64,
    /// False during a first download or a repair, when records may be missing.
    pub complete: bool,
    /// Whether upkeep has work left. Searches are right meanwhile.
    pub busy: bool,
    /// What is going wrong now, or else the latest of `refused` and `damage`.
    pub last_error: Option<String>,
    /// The device's name.
    pub device: String,
    /// Its regions. It writes to the first.
    pub regions: Vec<String>,
    /// Writes that the cloud will never take. Each stays until its id is deleted.
    pub refused: Vec<Refused>,
    /// Damage that was found lately in the capture log.
    pub damage: Vec<String>,
    /// Its writes that have met one which it didn't know of, and so were ordered by the clocks. Each stays
    /// until the device writes its id again, or lets go of the write.
    pub conflicts: Vec<Conflict>,
    /// How many of its writes have ever had no effect, because they lost to a write that it didn't know of.
    /// Such an add still reaches the feed.
    pub overruled_writes: u64,
    /// How far the clock that orders its writes is ahead of its calendar, in milliseconds. More than a
    /// few seconds means that the calendar is behind, or was once ahead.
    pub clock_ahead_ms: u64,
    /// The share of the true top ten that searches find, as the device last measured it.
    pub estimated_recall: Option<f32>,
    /// When every region was last seen to be in step, in milliseconds since 1970 by the device's clock.
    pub last_sync_ms: Option<u64>,
    /// Whether the cloud refused the token when it last answered.
    pub revoked: bool,
    /// Whether the device has erased its records on the cloud's order.
    pub wiped: bool,
    /// False if the disk is mounted so that no sync flushes its cache. A power loss may then undo adds.
    pub can_flush: bool,
    /// Bytes of request bodies since the device was opened.
    pub sent_bytes: u64,
    /// Bytes of reply bodies since the device was opened.
    pub received_bytes: u64,
}

/// A write that has met another to its id, mostly from another folder with the device's name.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode,
)]
pub struct Conflict {
    /// Its id.
    #[n(0)]
    pub id: String,
    /// Where the two have met. The back office can look both up there.
    #[n(1)]
    pub region: String,
    /// Whether the other has won.
    #[n(2)]
    pub has_lost: bool,
}

/// A write that the cloud will never take.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode,
)]
pub struct Refused {
    /// Its id.
    #[n(0)]
    pub id: String,
    /// The cloud's reason.
    #[n(1)]
    pub reason: String,
}

/// Keeps a value as text in Rust, and embeds it as it is in JSON.
mod json_value {
    use cellsync_index::RawJson;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(text: &str, to: S) -> Result<S::Ok, S::Error> {
        RawJson(text.into()).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<String, D::Error> {
        Ok(RawJson::deserialize(from)?.0.into_owned())
    }
}

/// Keeps a payload as text in Rust, and embeds it as it is in JSON.
pub(crate) mod json_text {
    use cellsync_index::RawJson;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(text: &Option<String>, to: S) -> Result<S::Ok, S::Error> {
        text.as_deref().map(|text| RawJson(text.into())).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<String>, D::Error> {
        Ok(Option::<RawJson<'a>>::deserialize(from)?.map(|raw| raw.0.into_owned()))
    }
}
