//! Asking the cloud what to do next about one region.

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Message, Standing, Witness};
use crate::{Digest, Held, Kind, Next};

/// The time between a region's *rounds*, in which its devices upload their latest held captures together.
pub const ROUND_INTERVAL: Duration = Duration::from_secs(20);

/// What a device has of one region.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Poll {
    /// Random, and echoed, so that a stale or replayed reply is recognised.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub nonce: [u8; 8],
    /// The manifest that it searches, once its first download is complete.
    #[n(1)]
    pub holds: Option<Held>,
    /// Whether it has lost records of that manifest.
    #[n(2)]
    pub damaged: bool,
    /// The version up to which it has applied its receipts.
    #[n(3)]
    pub receipts_through: u64,
    /// The last manifest that came with its receipts, unless `holds` is of their version.
    #[n(4)]
    pub receipts_of: Option<Held>,
    /// For the fleet view.
    #[n(5)]
    pub health: Health,
    /// What it has seen of the store: [`crate::MAX_UPLOAD_STREAMS`] at most.
    #[n(6)]
    pub witnesses: Vec<Witness>,
    /// Whether the reply should have [`Standing::last_write_slot`].
    #[n(7)]
    pub asks_last_write: Option<bool>,
}

impl Message for Poll {
    const KIND: Kind = Kind::PollV2;
}

/// How a device is doing.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Health {
    /// Writes not yet confirmed.
    #[n(0)]
    pub pending: u64,
    /// Room on its disk.
    #[n(1)]
    pub free_bytes: u64,
    /// Its version of cellsync.
    #[n(2)]
    pub build: String,
    /// The start of its last error.
    #[n(3)]
    pub last_error: Option<String>,
    /// How far a first download of the region has got.
    #[n(4)]
    pub download: Option<Download>,
    /// Files not yet confirmed, if it has any.
    #[n(5)]
    pub pending_files: Option<u64>,
}

/// How far a first download has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Download {
    /// The records that have arrived.
    #[n(0)]
    pub records: u64,
    /// The records of the version that it leads to.
    #[n(1)]
    pub of_records: u64,
}

/// The answer to a [`Poll`]. It reflects every write confirmed before the poll arrived.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct PollReply {
    /// [`Poll::nonce`].
    #[cbor(n(0), with = "minicbor::bytes")]
    pub nonce: [u8; 8],
    /// It rests on the polled region alone.
    #[n(1)]
    pub standing: Standing,
    /// The version that covers every confirmed write and the region's current epoch.
    #[n(2)]
    pub head: u64,
    /// How many confirmed held captures the device goes on searching.
    #[n(3)]
    pub keep_captures: u64,
    /// What to do.
    #[n(4)]
    pub next: Next,
    /// If the region holds its captures, the time until its next [round](ROUND_INTERVAL).
    #[n(5)]
    pub next_round_ms: Option<u32>,
}

impl Message for PollReply {
    const KIND: Kind = Kind::PollReplyV2;
}

impl PollReply {
    /// Stands for what a held poll must hear of at once: the history, the assignment and the region's settings.
    pub fn settings_tag(&self) -> String {
        let Standing { history, regions, former_regions, drop_first, .. } = &self.standing;
        let of_region = (self.keep_captures, self.next_round_ms.is_some());
        let settings = (history, regions, former_regions, drop_first, of_region);
        hex::encode(&Digest::of_value(&settings).0[..4])
    }
}
