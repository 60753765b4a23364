//! What the cloud reports about itself and its devices.

use std::collections::BTreeMap;

use cellsync_protocol::v2::Download;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use super::{CaptureMode, CollectionSettings};

/// The whole cloud at a glance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Its collection.
    pub collection: CollectionSettings,
    /// The newest epoch. A region may still be on an older one.
    pub epoch: u32,
    /// By name.
    pub nodes: Vec<NodeStatus>,
    /// By name.
    pub regions: Vec<RegionStatus>,
    /// By name.
    pub devices: Vec<DeviceStatus>,
    /// What an operator should look into.
    pub warnings: Vec<String>,
}

/// One node, as the answering node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The URL at which the other nodes reach it.
    pub url: String,
    /// Its version of cellsync.
    pub build: String,
    /// Whether its heartbeat is going.
    pub up: bool,
    /// How many regions it writes.
    pub regions: usize,
}

/// One region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionStatus {
    /// Its name.
    pub name: String,
    /// The version of its last confirmed write.
    pub version: u64,
    /// The newest version that devices can download.
    pub published: u64,
    /// That version's epoch.
    pub epoch: u32,
    /// That version's records.
    pub count: u64,
    /// The recall that its codes lose against the originals, when that was last measured.
    pub code_loss: Option<f32>,
    /// What it does with captures.
    pub captures: CaptureMode,
    /// The adds that it has ever confirmed.
    pub confirmed_captures: u64,
    /// What each of its devices has had to download to keep up, over about six hours.
    pub download_bytes_per_s: u64,
    /// The devices that search it.
    pub devices: usize,
}

/// What most needs attention about a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// The token that it has doesn't work, though the device is not revoked.
    Refused,
    /// It reported an error, or holds a version that the cloud has lost.
    Failing,
    /// Its disk is nearly full.
    ShortOfSpace,
    /// It hasn't polled for longer than a tablet is expected to be offline.
    Silent,
    /// It lacks the newest version of one of its regions, or has writes to upload.
    Behind,
    /// It has never polled.
    NeverSeen,
    /// It holds the newest version of each of its regions, and had nothing to upload.
    InStep,
    /// An operator has revoked its token.
    Revoked,
}

impl Condition {
    /// Every condition, the most urgent first.
    pub const ALL: [Condition; 8] = {
        use Condition::*;
        [Refused, Failing, ShortOfSpace, Silent, Behind, NeverSeen, InStep, Revoked]
    };

    /// What it means, in a sentence for operators.
    pub fn meaning(self) -> &'static str {
        match self {
            Condition::Refused => {
                "Its token doesn't work, so it can't sync. Give it the current one."
            }
            Condition::Failing => {
                "It reported an error, or holds a version that the cloud has lost."
            }
            Condition::ShortOfSpace => "It has under 256 MB of free disk.",
            Condition::Silent => "It hasn't polled for over 4 days.",
            Condition::Behind => "It lacks a region's newest version, or has writes to upload.",
            Condition::NeverSeen => "It is enrolled, and has never polled.",
            Condition::InStep => {
                "It has the newest versions, and had nothing to upload at its last poll."
            }
            Condition::Revoked => "An operator has revoked its token.",
        }
    }
}

/// One device, as of its last poll.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceStatus {
    /// Its name.
    pub name: String,
    /// What it is assigned to search. It writes to the first.
    pub regions: Vec<String>,
    /// What most needs attention.
    pub condition: Condition,
    /// Why, in words. It is empty if all is well.
    pub reason: String,
    /// Whether two or more tablets have lately taken turns with its token.
    #[serde(default)]
    pub shared_token: bool,
    /// The version that it holds of each region.
    pub versions: BTreeMap<String, u64>,
    /// When it last polled.
    pub last_seen_unix_ms: Option<u64>,
    /// Its writes not yet confirmed.
    pub pending: Option<u64>,
    /// Its files not yet confirmed. A tablet of 0.5.0 or earlier reports none.
    #[serde(default)]
    pub pending_files: Option<u64>,
    /// About how much it has to download to catch up with what is published now.
    pub backlog_bytes: Option<u64>,
    /// By region, how far each first download has got.
    #[serde(default)]
    pub downloads: BTreeMap<String, Download>,
    /// Room on its disk.
    pub free_bytes: Option<u64>,
    /// Its version of cellsync.
    pub build: Option<String>,
}

impl DeviceStatus {
    /// When it last polled.
    pub fn last_seen(&self) -> Option<DateTime<Utc>> {
        DateTime::from_timestamp_millis(self.last_seen_unix_ms? as i64)
    }
}
