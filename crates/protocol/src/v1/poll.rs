//! A poll, which gets only a refusal or an order to wipe.

use serde::{Deserialize, Serialize};

use super::Position;
use crate::Held;
use crate::envelope::message;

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
