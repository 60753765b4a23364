//! Asking which of a folder's writes have met one that it didn't know of.

use minicbor::{Decode, Encode};

use super::WriteId;

/// Asks about some keys that a folder has written. It is safe to repeat.
///
/// No list in it is longer than [`crate::MAX_UPLOAD_STREAMS`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ConflictCheck {
    /// The regions to search, each with a slot. The folder's writes beat all of its name's up to that.
    #[n(0)]
    pub accounted: Vec<(String, u64)>,
    /// The ids, less the device's name.
    #[n(1)]
    pub keys: Vec<String>,
    /// The folder's last write to those keys in each of its streams. Any other write is not its own.
    #[n(2)]
    pub own: Vec<WriteId>,
    /// Its writes to those keys that are older than a lossy restore, and that no lost history had confirmed.
    #[cbor(n(3), default)]
    pub unheard: Vec<WriteId>,
}

/// A write that was logged after another to its id, which its folder didn't know of.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Conflict {
    /// The folder's last write to the id.
    #[n(0)]
    pub write: WriteId,
    /// The id, less the device's name.
    #[n(1)]
    pub key: String,
    /// Where the two have met.
    #[n(2)]
    pub region: String,
    /// Whether the other beats it.
    #[n(3)]
    pub has_lost: bool,
}
