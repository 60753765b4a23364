//! What the uploads of both formats share.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The longest body of an upload.
pub const MAX_UPLOAD_BYTES: usize = 4 << 20;
/// The most streams that an upload names.
pub const MAX_UPLOAD_STREAMS: usize = 256;
/// The most writes in a frame.
pub const MAX_FRAME_WRITES: usize = 64;

/// Names the writes that a device makes to one region while it is open. It is random, so a
/// restored or copied folder can't reuse a number.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct StreamId(#[cbor(with = "minicbor::bytes")] pub [u8; 12]);
