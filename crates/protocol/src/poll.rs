//! Asking the cloud what to do next about one region.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::envelope::{appended, message};
use crate::{Briefing, Digest, Held, Manifest, Position};

/// The most of [`Health::last_error`] that a device sends, so that an idle poll stays small.
pub const MAX_ERROR_BYTES: usize = 80;

/// Where a device stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Poll {
    /// Random, and echoed, so that a stale or replayed reply is recognised.
    pub nonce: [u8; 8],
    /// The manifest that it searches, once its first download is complete.
    pub holds: Option<Held>,
    /// Whether it has lost records of that manifest.
    pub damaged: bool,
    /// The version up to which it has applied its receipts.
    pub receipts_through: u64,
    /// The last of its writes to this region that the cloud has confirmed.
    pub confirmed: Option<Position>,
    /// For the fleet view.
    pub health: Health,
    /// The last manifest that came with its receipts, unless `holds` is of their version.
    #[serde(deserialize_with = "appended", skip_serializing_if = "Option::is_none")]
    pub receipts_of: Option<Held>,
}
message!(Poll);

/// How a device is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Writes not yet confirmed.
    pub pending: u64,
    /// Room on its disk.
    pub free_bytes: u64,
    /// Its version of cellsync.
    pub build: String,
    /// The start of its last error.
    pub last_error: Option<String>,
}

/// The answer to a [`Poll`]. It reflects every write confirmed before the poll arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PollReply {
    /// [`Poll::nonce`].
    pub nonce: [u8; 8],
    /// The device's regions now. It writes to the first.
    pub assigned: Vec<String>,
    /// The version that covers every confirmed write and the region's current epoch.
    pub head: u64,
    /// How many confirmed held captures the device goes on searching.
    pub keep_captures: u64,
    /// The cloud doesn't have [`Poll::confirmed`], so the device must offer its writes again.
    pub lost_writes: bool,
    /// What to do.
    pub next: Next,
    /// If the poll had [`Briefing::HEADER`].
    #[serde(deserialize_with = "appended", skip_serializing_if = "Option::is_none")]
    pub briefing: Option<Briefing>,
}
message!(PollReply);

impl PollReply {
    /// Stands for [`PollReply::assigned`] and [`PollReply::keep_captures`].
    pub fn settings_tag(&self) -> String {
        hex::encode(&Digest::of_value(&(&self.assigned, self.keep_captures)).0[..4])
    }
}

/// Takes the place of a [`PollReply`] once an operator has revoked the device's token and ordered a
/// wipe: the device erases all but its unconfirmed captures. Only with [`crate::Features::wipe`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WipeOrder {
    /// [`Poll::nonce`].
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
