//! A reply that began before its outcome was known.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::envelope::message;

/// What a node would have answered, had it not begun its reply early to show that it is alive.
///
/// Such a reply has [`Deferred::HEADER`]. Its body is a zero byte at each [`Deferred::INTERVAL`], and
/// then this message. So a device can tell a slow store from a lost node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferred {
    /// The HTTP status.
    pub status: u16,
    /// Names and values.
    pub headers: Vec<(String, Vec<u8>)>,
    /// The body.
    pub body: Vec<u8>,
}
message!(Deferred);

impl Deferred {
    /// Marks the reply.
    pub const HEADER: &str = "cellsync-deferred";
    /// The longest that a node is silent, once it has an upload's last byte.
    pub const INTERVAL: Duration = Duration::from_millis(500);
}
