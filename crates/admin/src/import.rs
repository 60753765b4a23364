//! Imports of whole files.

use cellsync_server::Counted;
use serde::{Deserialize, Deserializer, Serialize};

use crate::ImportPart;

fn part_names<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    Counted::<String, { ImportPart::MAX_PARTS }>::deserialize(deserializer).map(|list| list.0)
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
    #[serde(deserialize_with = "part_names")]
    pub parts: Vec<String>,
    /// Whether they may replace records that the region has.
    // Off by default, as ids that clash by mistake would replace records. Tablets then download
    // only what changes; that gain was not measured for the flag. Turn it on to load a corrected or
    // a later file. See journal/import-files.md.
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

/// What an [`Import`] would do to its region's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPreview {
    /// Rows with an id that the region doesn't have.
    pub added: u64,
    /// Rows that would replace a record with another vector or payload.
    pub changed: u64,
    /// Rows that the region has just as they are.
    pub unchanged: u64,
}
