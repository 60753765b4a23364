//! Many uploads in one request, whose reply flows while its body does.
//!
//! The request has the type [`CONTENT_TYPE`]. Its body is any number of uploads, each after its
//! [`UploadLength`]. The reply begins at once. It has a [`Heartbeat`] at each [`Heartbeat::INTERVAL`],
//! and in order one [`Deferred`](crate::Deferred) for each upload, with what that alone would have got.
//! The node takes no upload after one that has failed.

use std::time::Duration;

use minicbor::{Decode, Encode};

use super::Message;
use crate::{HEADER_BYTES, Kind};

/// Marks the request.
pub const CONTENT_TYPE: &str = "application/x-cellsync-uploads";

/// A node reads no further while it has this many of a stream's uploads, whole or in part.
pub const MAX_UNANSWERED: usize = 3;

/// The length of the upload that follows. Its own length is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct UploadLength(#[cbor(with = "minicbor::bytes")] [u8; 4]);

impl Message for UploadLength {
    const KIND: Kind = Kind::UploadLength;
}

impl UploadLength {
    /// Its length with its envelope.
    pub const SEALED_BYTES: usize = HEADER_BYTES + 5 + 8;

    /// The length of `upload`, which must be under 4 GiB.
    pub fn of(upload: &[u8]) -> UploadLength {
        UploadLength((upload.len() as u32).to_le_bytes())
    }

    /// The number that it holds.
    pub fn bytes(self) -> usize {
        u32::from_le_bytes(self.0) as usize
    }
}

/// Shows that a node is alive, and how quickly a stream reaches it. It confirms nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Heartbeat {
    /// How long ago the reply began.
    #[n(0)]
    pub elapsed_ms: u32,
    /// The bytes of uploads that the node has read since then.
    #[n(1)]
    pub received: u64,
    /// What [`crate::routes::BUSY_HEADER`] says.
    #[n(2)]
    pub is_busy: bool,
    /// Asks the device to end the stream, and to make the next on a new connection.
    #[n(3)]
    pub is_closing: bool,
}

impl Message for Heartbeat {
    const KIND: Kind = Kind::Heartbeat;
}

impl Heartbeat {
    /// The longest that a node is silent.
    pub const INTERVAL: Duration = Duration::from_millis(500);
}
