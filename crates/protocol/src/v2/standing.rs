//! What every reply tells a device about the cloud and about itself.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Digest;

/// Names a history of the store. Each restore begins a new one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct HistoryId {
    /// The version that the restore moved every region up to, or 0 in a store's first history.
    #[n(0)]
    pub version: u64,
    /// Tells two restores of one backup apart.
    #[n(1)]
    pub random: u64,
}

/// One slot of one of the store's logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct LogPosition {
    /// The slot's number, or 0 for an empty log.
    #[n(0)]
    pub slot: u64,
    /// The slot's digest, which covers the whole log before it.
    #[n(1)]
    pub digest: Digest,
}

/// The cloud's signed word on how far its logs had got.
///
/// A device keeps the newest for each region and sends it back. One that names a position which the
/// store lacks proves that the store has gone back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Witness {
    /// It says nothing of any other history.
    #[n(0)]
    pub history: HistoryId,
    /// The end of the control log.
    #[n(1)]
    pub control: LogPosition,
    /// The region whose log `position` is in.
    #[n(2)]
    pub region: String,
    /// The end of that log.
    #[n(3)]
    pub position: LogPosition,
    /// A keyed hash of the other fields, which only the cloud can make or check.
    #[n(4)]
    pub signature: Digest,
}

/// How a device stands with the cloud.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Standing {
    /// When this changes, the device asks which of its writes the cloud has.
    #[n(0)]
    pub history: HistoryId,
    /// One for each region whose log the reply rests on.
    #[n(1)]
    pub witnesses: Vec<Witness>,
    /// The device's regions now. It adds to the first.
    #[n(2)]
    pub regions: Vec<String>,
    /// The other regions that have been its first. With the first, they are its *write regions*.
    #[n(3)]
    pub former_regions: Vec<String>,
    /// The highest time of the device's own writes in the regions of `witnesses`.
    #[n(4)]
    pub highest_time: u64,
    /// The store's own time, which no wrong calendar moves ahead.
    #[n(5)]
    pub store_ms: u64,
    /// Whether the device lets go of its old regions before it downloads new ones.
    #[n(6)]
    pub drop_first: bool,
    /// The cloud gives no write a lower time in this history, so a device's clock starts above it.
    #[n(7)]
    pub time_floor: u64,
    /// The node's calendar, if that is far from the store's time. It may outvote either other clock.
    #[n(8)]
    pub node_ms: Option<u64>,
    /// The latest date of any slot in the regions of `witnesses`, if a calendar has run ahead of this node's.
    #[n(9)]
    pub latest_slot_ms: Option<u64>,
    /// [`Standing::calendar_ms`] bounds the dates of only the slots from after this time of the store.
    /// Release 0.4.0 names none, and its replies bound no slot.
    #[n(10)]
    pub dated_after_ms: Option<u64>,
    /// In the reply to a poll, the last slot in which any folder of the device has written there.
    #[n(11)]
    pub last_write_slot: Option<u64>,
    /// For a device that has been reassigned, it is true once a folder has held its present first region.
    #[n(12)]
    pub has_arrived: Option<bool>,
}

impl Standing {
    /// A calendar that is this close to the store's time tells a device nothing more.
    pub const CLOCKS_AGREE_MS: u64 = 500;

    /// The node's calendar, or later. No slot after `dated_after_ms` that the reply rests on has a later date.
    pub fn calendar_ms(&self) -> u64 {
        let agreed = self.store_ms.saturating_add(Self::CLOCKS_AGREE_MS);
        self.latest_slot_ms.or(self.node_ms).unwrap_or(agreed)
    }
}
