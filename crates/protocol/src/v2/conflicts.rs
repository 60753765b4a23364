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
    /// Its writes to those keys from before it heard of a lossy restore, that no lost history had confirmed.
    #[cbor(n(3), default)]
    pub unheard: Vec<WriteId>,
    /// For some of the regions, a version that the folder had before it made those writes.
    #[cbor(n(4), default)]
    pub known_versions: Vec<(String, u64)>,
    /// Asks for a [`Comparison`] in each of these regions.
    #[cbor(n(5), default)]
    pub compared: Vec<(String, Compared)>,
    /// For those, the last write of each of the folder's newest streams.
    #[cbor(n(6), default)]
    pub streams: Vec<WriteId>,
}

/// How far a region has compared a folder's adds with those of other folders of its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Compared {
    /// The last slot that is done with. There is none after a restore or the folder's upgrade.
    #[n(0)]
    pub through: Option<u64>,
    /// The last slot in which another folder has written, for as long as the log keeps it, or else 0.
    #[n(1)]
    pub twin_slot: u64,
}

/// The adds of one name that have met in a region since it last compared them. They may be any folder's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Comparison {
    /// Which region.
    #[n(0)]
    pub region: String,
    /// What to send next time.
    #[n(1)]
    pub compared: Compared,
    /// Whether it has stopped short of the log's end.
    #[n(2)]
    pub has_more: bool,
    /// The adds that have arrived second, unless a later write has settled their conflicts.
    #[n(3)]
    pub conflicts: Vec<Conflict>,
    /// The adds that have lost, whenever they arrived.
    #[n(4)]
    pub overruled: Vec<Overruled>,
}

/// An add that has lost to another folder's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Overruled {
    /// Which.
    #[n(0)]
    pub write: WriteId,
    /// Whether its region holds it, so that no receipt may ever end it.
    #[n(1)]
    pub is_held: bool,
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
