//! Retraining, restoring and verifying the whole cloud.

use serde::{Deserialize, Serialize};

/// How far a region has got with being encoded again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recoding {
    /// The version in which that began.
    pub version: u64,
    /// About how many records have yet to have their turn.
    pub records_left: u64,
    /// About how long those take, if all get new codes.
    pub days_left: u64,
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

/// Declares that what the store now holds, after a backup was put back, is the true history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Restore {
    /// Makes every version higher than this too.
    pub above: u64,
    /// Accepts that whatever was revoked or deleted after the backup is undone, except as far as it is
    /// carried over from the lost store.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub accept_loss: bool,
    /// Revokes every token as well, so that no tablet in use can follow a rehearsal.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub drill: bool,
}

/// The answer to a [`Restore`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// Each region's new version.
    pub versions: std::collections::BTreeMap<String, u64>,
    /// What came from the lost store, if one was given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub carried: Option<Carried>,
    /// The damage that the restored store still has, as `verify` lists it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<String>,
    /// The writes of the back office that must not be repeated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<LeftOut>,
}

/// What a restore carried over from the lost store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// Devices that were enrolled, reassigned, given a new token or revoked.
    pub devices: u64,
    /// Keys that were made or revoked.
    pub keys: u64,
    /// Captures that the restored store lacked.
    #[serde(default)]
    pub captures: u64,
    /// Ids that were deleted.
    pub deletes: u64,
    /// Rollbacks of regions.
    pub rollbacks: u64,
    /// Regions that were deleted.
    pub deleted_regions: u64,
    /// What could not be carried over, and was accepted as lost.
    pub faults: Vec<String>,
    /// What a snapshot had taken by itself, and has kept in place of the lost store's writes.
    #[serde(default)]
    pub kept: Vec<String>,
}

/// Writes whose repeats after a restore would undo what came after them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftOut {
    /// Their region.
    pub region: String,
    /// Their id, unless they are all the writes between the two versions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// Why they must not be repeated.
    pub cause: Supersession,
    /// If there is one, they are only those that made a higher version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_version: Option<u64>,
    /// If there is one, they are only those that made a lower version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before_version: Option<u64>,
}

/// Why writes are [`LeftOut`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Supersession {
    /// The restored store has them.
    Kept,
    /// The back office or a tablet has deleted the id.
    Deleted,
    /// A tablet has captured the id anew, or a snapshot has taken a write to it.
    WrittenAgain,
    /// A rollback has undone them.
    RolledBack,
    /// The region was deleted.
    RegionDeleted,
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
