//! Asking the cloud what to do next about one region.

use serde::{Deserialize, Serialize};

use super::{Briefing, Position};
use crate::envelope::{appended, message};
use crate::{Digest, Held, Next};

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
