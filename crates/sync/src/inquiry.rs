//! Matching a reply with the questions of an upload's head.

use cellsync_protocol::v2::{StreamStatus, UploadHead, UploadReply, open};
use cellsync_protocol::{StreamId, WireError};

use crate::decide::is_assignment;
use crate::reply::STALE;

/// A reply, and its statuses with their streams.
pub type Answer = (UploadReply, Vec<(StreamId, StreamStatus)>);

/// What one upload has asked.
#[derive(Debug)]
pub struct Inquiry {
    nonce: [u8; 8],
    streams: Vec<StreamId>,
}

impl Inquiry {
    pub fn of(head: &UploadHead) -> Inquiry {
        Inquiry { nonce: head.nonce, streams: head.questions.iter().map(|it| it.stream).collect() }
    }

    /// Fails unless `message` answers this very upload.
    pub fn read_answer(&self, message: &[u8]) -> Result<Answer, WireError> {
        let mut reply: UploadReply = open(message)?;
        let statuses = std::mem::take(&mut reply.streams);
        let is_sound = reply.nonce == self.nonce
            && statuses.len() == self.streams.len()
            && is_assignment(&reply.standing.regions);
        is_sound.then(|| (reply, self.streams.iter().copied().zip(statuses).collect())).ok_or(STALE)
    }
}
