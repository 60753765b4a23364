//! Asking what has become of some captures.

use cellsync_server::{Payload, Vector};
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

/// Asks for the present state of some ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lookup {
    /// Up to 10,000.
    #[serde(deserialize_with = "cellsync_server::counted")]
    pub ids: Vec<String>,
    /// Whether to list each id's kept writes too.
    // Off by default, as it searches all of the kept log, where a state needs only the newest write.
    // Turn it on to see the captures that have lost. See journal/naming-a-capture.md.
    #[serde(default)]
    pub writes: bool,
}

/// The answer to a [`Lookup`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LookedUp<V = Vector> {
    /// The answer covers every write up to this version.
    pub version: u64,
    /// One for each id, once, in the order of the request.
    pub ids: Vec<IdReport<V>>,
}

/// What an id stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IdState {
    /// A live capture that waits for its promotion. It may correct a record.
    Held,
    /// A record of the region.
    Record,
    /// A tablet's id whose capture or record was deleted.
    Deleted,
    /// It has expired, or has not arrived. That is no sign of a delete.
    Unknown,
}

/// What has become of one id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdReport<V = Vector> {
    /// As it was asked for.
    pub id: String,
    /// What it stands for.
    pub state: IdState,
    /// A held capture's [`order`](crate::Capture::order).
    pub order: Option<String>,
    /// That of a held capture or a record.
    pub vector: Option<V>,
    /// The same.
    pub payload: Payload,
    /// If they were asked for, its kept writes, each before those that beat it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writes: Option<Vec<IdWrite<V>>>,
}

/// Who wrote what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteKind {
    /// A tablet's capture.
    Add,
    /// A tablet's delete.
    Delete,
    /// The back office's upsert or promotion.
    OfficeUpsert,
    /// The back office's delete.
    OfficeDelete,
}

/// One of the writes to an id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdWrite<V = Vector> {
    /// Who wrote what.
    pub kind: WriteKind,
    /// When the cloud logged it.
    pub time: Option<DateTime<Utc>>,
    /// An add's [`order`](crate::Capture::order).
    pub order: Option<String>,
    /// An add's.
    pub vector: Option<V>,
    /// An add's.
    pub payload: Payload,
}

/// An id that two folders of one tablet have written without knowing of each other.
///
/// The clocks have picked the winner. A [`Lookup`] with `writes` shows both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// The tablet's name, a slash and the key.
    pub id: String,
    /// When the cloud logged the second of the two.
    pub time: Option<DateTime<Utc>>,
}

/// Some of a region's conflicts that no later write has settled, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictPage {
    /// There may be none though more follow.
    pub conflicts: Vec<Conflict>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}
