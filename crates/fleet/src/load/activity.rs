//! What a client does while it has captures to send, and how its shift change went.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A client counts for the first that applies. Polls and downloads go on beside all of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Activity {
    Cut,
    /// An upload or a survey waits for its connection.
    Handshake,
    /// The link is busy towards the cloud.
    Sending,
    /// The link is idle until the node answers an upload, or asks for more of it.
    Confirmation,
    /// It has asked what the cloud has.
    Survey,
    /// It has been told when to return.
    Seat,
    /// It pauses after a failure, or looks for a live node.
    Backoff,
}

pub const ACTIVITIES: [&str; 7] =
    ["cut", "handshake", "sending", "confirmation", "survey", "seat", "backoff"];

/// For each [`Activity`], the seconds at whose end a client was found in it.
pub type Spent = [u64; ACTIVITIES.len()];

pub fn add(ours: Spent, theirs: &Spent) -> Spent {
    std::array::from_fn(|activity| ours[activity] + theirs[activity])
}

/// One client's shift change. Its times count from the fleet's reconnection, cuts and all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Course {
    pub first_answer: Option<Duration>,
    pub caught_up: Option<Duration>,
    pub first_confirmation: Option<Duration>,
    pub drained: Option<Duration>,
    pub confirmed: u64,
    /// These two end when it has drained.
    pub spent: Spent,
    pub cuts: u64,
    pub region: usize,
    /// For each URL, the last second in which it was uploading there.
    pub last_second_at: Vec<u64>,
}
