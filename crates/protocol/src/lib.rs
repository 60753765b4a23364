//! What devices and the cloud say to each other. Nothing here does IO.
//!
//! A device starts every exchange. It [uploads](v2::UploadHead) its writes, numbered within streams so
//! that a repeat is recognised. It [polls](v2::Poll) with the [`Manifest`] that it holds, and is told
//! its next [`Step`]: usually a [`Pack`] of per-cell changes, and the [receipts](v2::Receipts) that say which
//! of its own writes that version covers. Every message travels in a checksummed [envelope](seal).

mod cell_list;
mod collection;
mod deferred;
mod envelope;
mod export;
mod fetch;
pub mod files;
mod floats;
pub mod json_text;
mod manifest;
mod moves;
mod pack;
mod poll;
pub mod routes;
mod sketch;
mod token;
mod upload;
pub mod v1;
pub mod v2;

pub use cell_list::CellList;
pub use collection::{
    Collection, Dtype, MAX_NAME_BYTES, RecordError, capture_id, check_id, check_name,
    check_payload, split_capture_id,
};
pub use deferred::Deferred;
pub use envelope::{
    FORMAT, HEADER_BYTES, Kind, Message, WireError, appended, open, seal, sealed_len, unseal,
};
pub use export::{exported_payload, may_be_object_as_text};
pub use fetch::{
    AnchorList, CellMembers, CellRecords, CellSet, KeyedRecords, MAX_FETCH_RECORDS, MemberLists,
    MemberSet, Pick, Proof, RecordLists, Resource, Table, records_name,
};
pub use floats::PackedVectors;
pub use manifest::{CellState, Digest, Held, Manifest, content_digest};
pub use moves::{MoveReader, Moves};
pub use pack::{Anchor, CellDelta, Pack};
pub use poll::{MAX_ERROR_BYTES, Next, Route, Step, WipeOrder};
pub use sketch::{Difference, MAX_FETCH_SYMBOLS, Sketch, Symbol};
pub use token::{Token, TokenError};
pub use upload::{MAX_FRAME_WRITES, MAX_UPLOAD_BYTES, MAX_UPLOAD_STREAMS, StreamId};
