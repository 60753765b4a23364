//! What a poll of either format is told to do next about one region.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::envelope::message;
use crate::{Digest, Manifest};

/// The most of its last error that a device sends, so that an idle poll stays small.
pub const MAX_ERROR_BYTES: usize = 80;

/// Takes the place of a poll's reply once an operator has revoked the device's token and ordered a
/// wipe: the device erases all but its unconfirmed captures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WipeOrder {
    /// The poll's nonce.
    pub nonce: [u8; 8],
}
message!(WipeOrder);

/// What a device should do about a region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub enum Next {
    /// Nothing: it holds `head`, whole, with all its receipts.
    #[n(0)]
    InStep,
    /// Ask again soon: `head` isn't published yet.
    #[n(1)]
    Wait,
    /// Take this step, then ask again.
    #[n(2)]
    Step(#[n(0)] Step),
    /// Keep what it has: its manifest isn't in the cloud's history, and no operator has restored it.
    #[n(3)]
    Forked,
    /// The region is no longer one of its own.
    #[n(4)]
    Unassigned,
    /// Give up the step under way, and ask again: a rollback may have undone what it fetches. Only
    /// for a poll with [`crate::routes::PENDING_HEADER`].
    #[n(5)]
    Abandon,
}

/// One move towards the head. It never leads to a lower version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct Step {
    /// Where it leads.
    #[n(0)]
    pub target: Manifest,
    /// How to get there.
    #[n(1)]
    pub route: Route,
    /// If the device has receipts to fetch with it: the version after which they start.
    #[n(2)]
    pub receipts_after: Option<u64>,
    /// The device is leaving a lost history for a restored one. What its old receipts said is
    /// void, and the new ones start from version 0.
    #[n(3)]
    pub restored: bool,
    /// For a first download in format 2: the filter, as JSON, of the records to fetch before the rest.
    #[n(4)]
    #[serde(skip)]
    pub first: Option<String>,
}

/// How a [`Step`] reaches its target.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub enum Route {
    /// The device holds it already, and lacks only receipts.
    #[n(0)]
    Stay,
    /// By one pack.
    #[n(1)]
    Pack {
        /// The digest of its envelope.
        #[n(0)]
        digest: Digest,
        /// The length of its envelope.
        #[n(1)]
        bytes: u64,
    },
    /// By comparing cells and fetching the records that it lacks: a first download, a repair, or a
    /// gap that no kept pack bridges.
    #[n(2)]
    Compare,
}
