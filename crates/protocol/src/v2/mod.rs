//! The messages of format 2: uploads, polls and receipts for writes that may arrive in any order.
//!
//! A write has one [`WriteId`] and one [`Timestamp`] for good. A region logs each id once, and for
//! each record the highest timestamp wins. So any write may be sent at any time.
//!
//! Bodies are CBOR with numbered fields. A reader skips a field that it doesn't know, and a field
//! that is added later is an `Option`.

pub mod codes;
mod conflicts;
mod doubts;
mod poll;
mod receipts;
mod seq_set;
mod standing;
mod upload;
pub mod upload_stream;
mod write;

use minicbor::{Decode, Encode};

use crate::envelope::{UNPARSED, body_of, seal_body};
use crate::{Kind, WireError};
pub use conflicts::{Compared, Comparison, Conflict, ConflictCheck, Overruled};
pub use doubts::{Doubt, Doubts, DoubtsReply, MAX_DOUBTS};
pub use poll::{Download, Health, Poll, PollReply, ROUND_INTERVAL};
pub use receipts::{IdCheck, Receipt, ReceiptPage, Receipts, VectorHash};
pub use seq_set::SeqSet;
pub use standing::{HistoryId, LogPosition, Standing, Witness};
pub use upload::{
    Clues, Date, Frame, Lead, Question, Refusal, Resent, Scope, StreamStatus, UploadHead,
    UploadReply,
};
pub use write::{TIME_UNITS_PER_MS, Timestamp, Write, WriteId};

/// Something that travels in an envelope of format 2.
pub trait Message: Encode<()> + for<'a> Decode<'a, ()> {
    /// Its kind.
    const KIND: Kind;
}

/// Encodes a message, which must be under 4 GiB.
pub fn seal<M: Message>(message: &M) -> Vec<u8> {
    seal_body(2, M::KIND, |out| {
        minicbor::encode(message, out).expect("writing to memory can't fail");
    })
}

/// Decodes the one message that `bytes` hold.
pub fn open<M: Message>(bytes: &[u8]) -> Result<M, WireError> {
    minicbor::decode(body_of(M::KIND, bytes)?).map_err(|_| UNPARSED)
}
