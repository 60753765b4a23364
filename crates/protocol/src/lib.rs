//! What devices and the cloud say to each other. Nothing here does IO.
//!
//! A device starts every exchange. It [uploads](UploadHead) its writes, numbered within streams so
//! that a repeat is recognised. It [polls](Poll) with the [`Manifest`] that it holds, and is told
//! its next [`Step`]: usually a [`Pack`] of per-cell changes, and the [`Receipts`] that say which
//! of its own writes that version covers. Every message travels in a checksummed [envelope](seal).

mod briefing;
mod collection;
mod deferred;
mod envelope;
mod export;
mod facts;
mod features;
mod fetch;
mod floats;
mod manifest;
mod moves;
mod pack;
mod poll;
mod receipts;
pub mod routes;
mod token;
mod upload;
pub mod v2;

pub use briefing::{Briefing, Gap};
pub use collection::{
    Collection, Dtype, MAX_NAME_BYTES, RecordError, capture_id, check_id, check_name,
    check_payload, split_capture_id,
};
pub use deferred::Deferred;
pub use envelope::{
    FORMAT, HEADER_BYTES, Kind, Message, WireError, appended, open, seal, sealed_len, unseal,
};
pub use export::{exported_payload, may_be_object_as_text};
pub use facts::{AddsSince, Facts, LateFrame, Question, Since};
pub use features::Features;
pub use fetch::{
    AnchorList, CellMembers, CellRecords, MAX_FETCH_RECORDS, MemberLists, Pick, RecordLists,
    Resource, Table, records_name,
};
pub use floats::PackedVectors;
pub use manifest::{CellState, Digest, Held, Manifest, content_digest};
pub use moves::{MoveReader, Moves};
pub use pack::{Anchor, CellDelta, Pack};
pub use poll::{Health, MAX_ERROR_BYTES, Next, Poll, PollReply, Route, Step, WipeOrder};
pub use receipts::{Receipt, Receipts};
pub use token::{Token, TokenError};
pub use upload::{
    Action, Frame, Inquiry, MAX_FRAME_WRITES, MAX_UPLOAD_BYTES, MAX_UPLOAD_STREAMS, OvertakenHead,
    Position, Refusal, StreamId, UploadHead, UploadReply, Write,
};
