//! A region's files, such as photos and manuals.

pub use cellsync_protocol::files::{FileName, MAX_FILE_BYTES};
use cellsync_server::Counted;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Deserializer, Serialize};

/// The most names in one request. Each takes a few calls of the store.
pub const MAX_FILE_NAMES: usize = 1000;

/// The most files that one request of a delete by age works on.
pub const MAX_AGED_FILES: usize = 10_000;

/// A file that the cloud has stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFile {
    /// The hash of its bytes, for a payload to mention.
    pub name: FileName,
}

/// One file of a list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// The hash of its bytes.
    pub name: FileName,
    /// Its length.
    pub bytes: u64,
    /// When it was last uploaded or shared, by the store's clock.
    pub time: DateTime<Utc>,
    /// Whether the region's tablets can read it.
    pub shared: bool,
}

/// Some of a region's files, by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePage {
    /// Each name comes once.
    pub files: Vec<FileInfo>,
    /// What to give as `after` for the next page. There is none at the end.
    pub next: Option<FileName>,
}

/// Asks that a region's tablets may read some of its files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShareFiles {
    /// Up to [`MAX_FILE_NAMES`].
    #[serde(deserialize_with = "names")]
    pub names: Vec<FileName>,
}

/// What has become of the files that were to be shared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedFiles {
    /// Those that are shared now, or were already.
    pub shared: Vec<FileName>,
    /// Those of which the cloud has no sound copy. A tablet may have yet to send them.
    pub missing: Vec<FileName>,
}

/// Asks to delete files: either `names`, or all that are `older_than_s`, or all from `before` a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeleteFiles {
    /// Up to [`MAX_FILE_NAMES`].
    #[serde(deserialize_with = "names", skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<FileName>,
    /// An age in seconds, by the store's clock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub older_than_s: Option<u64>,
    /// It is compared with each [`FileInfo::time`], and may not be ahead of the store's clock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before: Option<DateTime<Utc>>,
    /// Keeps the files that are shared.
    // Off by default, as a delete that is meant to erase must reach every copy. It has no gain to
    // measure. Turn it on to clear out the uploads that no reviewer wanted. See journal/files.md.
    pub keep_shared: bool,
    /// Only counts them.
    // Off by default, as the call is a delete. It has no gain to measure. Turn it on to learn how many
    // would go. See journal/files.md.
    pub dry_run: bool,
    /// Lets a delete by age stop after a page. The client's `delete_files` sets it, and asks for each.
    // Off by default, as a caller that knows no pages would take the first for all. Such a request is
    // refused past `MAX_AGED_FILES`. See journal/order-of-files.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub paged: bool,
    /// The last page's [`DeletedFiles::next`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<FileName>,
}

/// The answer to a [`DeleteFiles`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedFiles {
    /// How many files it has found to delete.
    pub deleted: u64,
    /// What to give as `after` for the next page. There is none at the end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<FileName>,
}

fn names<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<FileName>, D::Error> {
    Counted::<FileName, MAX_FILE_NAMES>::deserialize(from).map(|list| list.0)
}
