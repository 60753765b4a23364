//! Telling a device that has no room for later versions which of its records they have deleted.

use cellsync_codec::Key;
use serde::{Deserialize, Serialize};

use crate::Held;
use crate::envelope::message;

/// The most keys in one page.
pub const MAX_PAGE_KEYS: usize = 4096;

/// What a [`Resource::Deletes`](crate::Resource::Deletes) gets: one range of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletesPage {
    /// The version that it describes.
    pub through: Held,
    /// Where the next page starts, unless this is the last.
    pub next: Option<Key>,
    /// Its keys, rising.
    pub keys: PageKeys,
}
message!(DeletesPage);

/// The keys of a [`DeletesPage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageKeys {
    /// No record has these. They include all that have gone since the device's version.
    Gone(Vec<Key>),
    /// Records have only these. It is for a device whose version the cloud no longer keeps.
    Left(Vec<Key>),
}
