//! The bodies of requests and answers.

use base64::prelude::{BASE64_STANDARD, Engine};
use cellsync_codec::Metric;
use cellsync_protocol::Dtype;
use cellsync_server::{Payload, Vector};
use serde::{Deserialize, Serialize};

/// The one collection of a cloud. It is fixed by the first write or enrolment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CollectionSettings {
    /// Values in a vector. If it is absent, the first write sets it.
    pub dim: Option<usize>,
    /// How vectors are compared.
    pub metric: Metric,
    /// The embedding model's name.
    pub model: Option<String>,
    /// The precision of uploads.
    pub dtype: Dtype,
}

/// What a region does with its devices' captures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CaptureMode {
    /// They join its index.
    #[default]
    Share,
    /// They reach the cloud, and stay searchable on their own device only.
    Hold,
}

/// Changes a region's settings. Those that are absent stay as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionSettings {
    /// What it does with captures.
    pub captures: Option<CaptureMode>,
    /// How many confirmed held captures each device goes on searching.
    pub keep_captures: Option<u64>,
}

/// A region, with every write that was confirmed before the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionInfo {
    /// It only grows.
    pub version: u64,
    /// The centroids that its cells follow.
    pub epoch: u32,
    /// Its records. Held captures don't count.
    pub count: u64,
    /// What it does with captures.
    pub captures: CaptureMode,
    /// How many confirmed held captures each device goes on searching.
    pub keep_captures: u64,
}

/// A record as it was given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Record<V = Vector> {
    /// Unique in its region.
    pub id: String,
    /// Its embedding.
    pub vector: V,
    /// Any JSON.
    #[serde(default)]
    pub payload: Payload,
}

/// Writes that take effect together, or not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Changes {
    /// Records to add or replace.
    #[serde(deserialize_with = "null_as_empty")]
    pub upsert: Vec<Record>,
    /// Ids to delete.
    #[serde(deserialize_with = "null_as_empty")]
    pub delete: Vec<String>,
}

fn null_as_empty<'de, D, T>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: serde::Deserializer<'de>,
    T: Deserialize<'de>,
{
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

/// The answer to a write, once it is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// The first version that has it.
    pub version: u64,
}

/// A page of a region's confirmed adds, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Captures<V = Vector> {
    /// Empty only at the end.
    pub captures: Vec<Record<V>>,
    /// The cursor to go on from.
    pub next: String,
}

impl<V> Captures<V> {
    /// The same page, with its vectors in another encoding.
    pub(crate) fn map<W>(self, encode: impl Fn(V) -> W) -> Captures<W> {
        let record =
            |Record { id, vector, payload }| Record { id, vector: encode(vector), payload };
        Captures { captures: self.captures.into_iter().map(record).collect(), next: self.next }
    }
}

/// A vector as base64 of its little-endian floats: half as long as decimals, and far quicker.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "&str")]
pub(crate) struct Base64(pub Vector);

impl From<Base64> for String {
    fn from(Base64(Vector(values)): Base64) -> String {
        BASE64_STANDARD.encode(bytemuck::cast_slice::<f32, u8>(&values))
    }
}

impl TryFrom<&str> for Base64 {
    type Error = base64::DecodeError;

    fn try_from(text: &str) -> Result<Base64, Self::Error> {
        Ok(Base64(Vector(bytemuck::pod_collect_to_vec(&BASE64_STANDARD.decode(text)?))))
    }
}

/// A part of an import that the cloud has checked and stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    /// Its name.
    pub part: String,
}

/// Makes staged parts one version of their region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Import {
    /// Their names, in order.
    pub parts: Vec<String>,
    /// Whether they may replace records that the region has.
    #[serde(default)]
    pub overwrite: bool,
}

/// The answer to an [`Import`], once devices can sync it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imported {
    /// The first version that has its records.
    pub version: u64,
    /// The region's records after it.
    pub count: u64,
}

/// Asks for a device's token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    /// The device's name.
    pub name: String,
    /// What it searches. It writes to the first. A replacement without any keeps those it has.
    #[serde(default)]
    pub regions: Vec<String>,
    /// Whether to replace the token of a device that is enrolled already.
    #[serde(default)]
    pub replace: bool,
}

/// Enrols devices: all of them, or none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolments {
    /// Each has its own name.
    pub devices: Vec<Enrolment>,
}

/// The answer to [`Enrolments`]. The cloud keeps only hashes, so it can't give these again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tokens {
    /// One for each device, in order.
    pub tokens: Vec<String>,
}

/// Reassigns a device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assignment {
    /// What it searches. It writes to the first.
    pub regions: Vec<String>,
}

/// How a retrain ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Retrained {
    /// Every region has published the new epoch.
    Published {
        /// Its number.
        epoch: u32,
    },
    /// Nothing was done.
    TooFewRecords {
        /// What the cloud has.
        records: u64,
        /// What training takes.
        needed: u64,
    },
    /// The new centroids were dropped, because they fit the canary region worse than its own.
    Worse {
        /// That region.
        canary: String,
        /// How many times worse.
        factor: f32,
    },
}

/// What a key allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Every request that changes nothing.
    ReadOnly,
    /// Every request.
    Admin,
}

/// Asks for a new key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRequest {
    /// What it allows.
    pub role: Role,
}

/// A key that works.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    /// Names it, and is no secret.
    pub id: String,
    /// What it allows.
    pub role: Role,
    /// Whether it is the one that asked.
    pub current: bool,
}

/// The keys that the answering node accepts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    /// By id.
    pub keys: Vec<KeyInfo>,
}

/// A new key. The cloud keeps only its hash, so it can't give it again.
#[derive(Clone, Serialize, Deserialize)]
pub struct NewKey {
    /// Names it, and is no secret.
    pub id: String,
    /// The secret.
    pub key: String,
}

/// Declares that what the store now holds, after a backup was put back, is the true history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Restore {
    /// Makes every version higher than this too. It is needed only if a node's clock was wrong.
    pub above: u64,
}

/// The answer to a [`Restore`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// Each region's new version.
    pub versions: std::collections::BTreeMap<String, u64>,
}

/// What a check of the whole store found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verified {
    /// Regions checked.
    pub regions: u64,
    /// Log slots read.
    pub slots: u64,
    /// Each fault. It is empty for a sound store.
    pub faults: Vec<String>,
}
