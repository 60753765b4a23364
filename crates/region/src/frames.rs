//! Reading frames as devices sealed them, in either format.

use bytes::Bytes;
use cellsync_protocol::v2::{self, Frame, Scope, Write, WriteId};
use cellsync_protocol::{Kind, WireError, sealed_len, v1};
use cellsync_store::{Error, Result};

/// Decodes one frame. The writes of a frame in format 1 have no time, and get 0.
pub fn open_frame(sealed: &[u8]) -> std::result::Result<Frame, WireError> {
    match Kind::FrameV2.is_kind_of(sealed) {
        true => v2::open(sealed),
        false => cellsync_protocol::open(sealed).map(from_format_1),
    }
}

fn from_format_1(v1::Frame { first, writes, vectors, .. }: v1::Frame) -> Frame {
    let write = |v1::Write { key, action }| match action {
        v1::Action::Add { payload } => Write { key, time: 0, payload: Some(payload) },
        v1::Action::Delete => Write { key, time: 0, payload: None },
    };
    let first = WriteId { stream: first.stream, seq: first.seq };
    Frame { first, scope: Scope::Home, writes: writes.into_iter().map(write).collect(), vectors }
}

/// The frame that a logged body starts with, and its sealed length.
pub(super) fn first_frame(body: &[u8]) -> Result<(Frame, usize)> {
    let len = sealed_len(body).map_err(unreadable)?;
    let frame = body.get(..len).ok_or(WireError::Cut).and_then(open_frame).map_err(unreadable)?;
    Ok((frame, len))
}

/// Takes the first frame off a logged body, and returns it opened and sealed.
pub(super) fn split_frame(body: &mut Bytes) -> Result<(Frame, Bytes)> {
    let (frame, len) = first_frame(body)?;
    Ok((frame, body.split_to(len)))
}

pub(super) fn unreadable(error: WireError) -> Error {
    Error::damaged(format!("a logged frame is unreadable: {error}"))
}
