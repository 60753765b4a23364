//! Records, and the back office's changes to them.

use cellsync_server::{Counted, Payload, Vector};
use serde::{Deserialize, Serialize};

use super::Capture;

/// A record as it was given. An entry of the feed reads as one, so that it can be upserted as it is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Capture<V>")]
pub struct Record<V = Vector> {
    /// Unique in its region.
    pub id: String,
    /// Its embedding.
    pub vector: V,
    /// Any JSON.
    pub payload: Payload,
}

impl<V> From<Capture<V>> for Record<V> {
    fn from(Capture { id, vector, payload, .. }: Capture<V>) -> Record<V> {
        Record { id, vector, payload }
    }
}

/// Writes that take effect together, or not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Changes {
    /// Records to add or replace.
    #[serde(deserialize_with = "null_as_empty")]
    pub upsert: Vec<Record>,
    /// New payloads for records that the region has.
    #[serde(deserialize_with = "null_as_empty", skip_serializing_if = "Vec::is_empty")]
    pub patch: Vec<Patch>,
    /// Ids to delete.
    #[serde(deserialize_with = "null_as_empty")]
    pub delete: Vec<String>,
    /// Leaves out the ids that have been written since this version, or have a live held capture.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unless_written_since: Option<u64>,
}

/// The answer to [`Changes`], once they are durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    /// The first version that has them.
    pub version: u64,
    /// The ids that [`Changes::unless_written_since`] has left as they were.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
}

/// Replaces a record's payload, and keeps its vector.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Patch {
    /// The record's.
    pub id: String,
    /// Any JSON, or `null` for none. It can't be left out.
    #[serde(deserialize_with = "Payload::deserialize")]
    pub payload: Payload,
}

/// Undoes the back office's writes since a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    /// That version.
    pub version: u64,
}

impl Changes {
    /// Only upserts.
    pub fn upserts(upsert: Vec<Record>) -> Changes {
        Changes { upsert, ..Changes::default() }
    }

    /// Only deletes.
    pub fn deletes(delete: Vec<String>) -> Changes {
        Changes { delete, ..Changes::default() }
    }
}

fn null_as_empty<'de, D, T>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: serde::Deserializer<'de>,
    T: Deserialize<'de>,
{
    Ok(Option::<Counted<T>>::deserialize(deserializer)?.map_or_else(Vec::new, |list| list.0))
}

/// The answer to a write, once it is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// The first version that has it.
    pub version: u64,
}
