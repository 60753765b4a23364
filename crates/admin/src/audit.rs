//! The audit: who made each admin write, and when.

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

/// What an admin write did. The store holds these by position, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Upserted, patched or deleted records. With a subject, it did to files what that begins with.
    Change,
    /// Imported a file.
    Import,
    /// Made records of held captures.
    Promote,
    /// Let captures expire.
    Ack,
    /// Took a region back to the records of an earlier version.
    Rollback,
    /// Created a region, or changed its settings.
    SetRegion,
    /// Deleted a region.
    DeleteRegion,
    /// Changed the collection's settings.
    SetCollection,
    /// Issued a device's token.
    Enroll,
    /// Gave a device other regions.
    Reassign,
    /// Revoked a device's token.
    Revoke,
    /// Revoked a device's token, and ordered it to erase its records.
    Wipe,
    /// Made a key.
    CreateKey,
    /// Revoked a key.
    RevokeKey,
    /// Started a retrain.
    Retrain,
    /// Started a restore, or carried a lost store's tokens and keys over.
    Restore,
    /// Enrolled or reassigned a device through a 0.1.0 node, which doesn't record which.
    SetDevice,
}

/// One admin write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// When it was stored, by the clock of the node that stored it.
    pub time: DateTime<Utc>,
    /// The name of the key that asked, or its id if it has no name. There is none for a command
    /// that worked on the store directly, nor for a write that a 0.1.0 node stored.
    pub key: Option<String>,
    /// That key's id.
    pub key_id: Option<String>,
    /// What it did.
    pub action: Action,
    /// The region that it wrote to, or the first region of the device that it concerns.
    pub region: Option<String>,
    /// That device's other regions, and those that the write took from it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_regions: Vec<String>,
    /// The name of the device, the id of the key, or what became of which files.
    pub subject: Option<String>,
}

/// A page of the audit, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// Empty only at the end.
    pub entries: Vec<AuditEntry>,
    /// The cursor to go on from.
    pub next: String,
}
