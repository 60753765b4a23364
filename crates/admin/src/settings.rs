//! The settings of the collection and of its regions.

use cellsync_codec::Metric;
use cellsync_protocol::Dtype;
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
    /// What new regions do with captures. Unlike the others, it can change at any time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub captures: Option<CaptureMode>,
}

/// What a region does with its devices' captures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CaptureMode {
    /// They join its index. A log that names no mode has this one, but a new collection logs `Hold`.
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
