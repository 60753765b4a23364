//! Retraining, restoring and verifying the whole cloud.

use serde::{Deserialize, Serialize};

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
