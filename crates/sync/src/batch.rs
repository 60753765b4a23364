//! The writes that one upload carries. A region numbers its writes from 1, across all its streams.

use cellsync_protocol::{
    Inquiry, OvertakenHead, Position, Question, StreamId, UploadHead, UploadReply, seal,
};

/// The most writes that a frame should have. A cut wastes half a frame on average.
pub const FRAME_WRITES: usize = 8;

/// How far a region's writes have got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// The number of the last write.
    pub last: u64,
    /// The number of the last that the cloud has confirmed.
    pub confirmed: u64,
    /// Whether it could send any confirmed write again, should the cloud have lost it.
    pub has_confirmed: bool,
    /// The number of the next to upload, if there is one.
    pub first_unsent: Option<u64>,
}

/// What the next upload should carry.
#[derive(Clone, Copy, Debug)]
pub struct BatchPlan {
    pub(crate) nonce: [u8; 8],
    /// The number and name of the write that it starts after, if that isn't confirmed yet.
    pub(crate) after: Option<(u64, Position)>,
    /// It ends with the frame that has this write.
    pub(crate) last: u64,
    /// About how long it is. With none it has no frames, and only asks for the marks.
    pub(crate) bytes: Option<usize>,
    pub(crate) frame_bytes: usize,
    /// No frame but the first takes it past this length.
    pub(crate) max_bytes: usize,
    pub(crate) generation: Option<u64>,
}

impl BatchPlan {
    /// Whether the upload will carry writes, if there are any.
    pub fn has_frames(&self) -> bool {
        self.bytes.is_some()
    }

    /// Starts the batch. It asks about `streams`, and carries only their writes. `confirmed` is the
    /// last confirmed write's number, with the name that the next write must follow.
    pub fn start(self, streams: Vec<StreamId>, confirmed: (u64, Option<Position>)) -> Batch {
        let (sent, after) = self.after.map_or(confirmed, |(number, name)| (number, Some(name)));
        let head = UploadHead { nonce: self.nonce, streams, generation: self.generation };
        let body = seal(&head);
        Batch {
            plan: self,
            head,
            body,
            confirmed: confirmed.0,
            sent,
            after,
            end: None,
            inquired: Vec::new(),
            asks_for_facts: false,
            has_deletes: false,
        }
    }

    /// Gives the upload a [generation](UploadHead::generation).
    pub fn in_generation(self, generation: u64) -> BatchPlan {
        BatchPlan { generation: Some(generation), ..self }
    }

    /// About the bytes that it may spend on earlier writes instead of the next, if any.
    pub fn room_for_earlier(&self) -> Option<usize> {
        self.bytes.filter(|_| self.after.is_none()).map(|bytes| bytes.min(self.frame_bytes))
    }

    /// Makes a batch of overtaken adds, from one sealed frame for each of `streams`.
    pub fn overtaken(self, streams: Vec<StreamId>, frames: &[u8], confirmed: u64) -> Batch {
        let batch = BatchPlan { bytes: None, ..self }.start(streams, (confirmed, None));
        Batch { body: [&seal(&OvertakenHead(batch.head.clone())), frames].concat(), ..batch }
    }

    /// Makes a batch that asks about adds, each with its name, its key and the hash of its content.
    pub fn inquiry(
        self,
        adds: Vec<(Position, String, u64)>,
        questions: Vec<Question>,
        confirmed: u64,
    ) -> Batch {
        let inquired = Vec::from_iter(adds.iter().map(|(name, ..)| *name));
        let (streams, adds) =
            adds.into_iter().map(|(name, key, hash)| (name.stream, (name.seq, key, hash))).unzip();
        let batch = BatchPlan { bytes: None, ..self }.start(streams, (confirmed, None));
        let asks_for_facts = !questions.is_empty();
        let body = seal(&Inquiry { head: batch.head.clone(), adds, questions });
        Batch { body, inquired, asks_for_facts, ..batch }
    }
}

/// One upload.
#[derive(Debug)]
pub struct Batch {
    plan: BatchPlan,
    head: UploadHead,
    body: Vec<u8>,
    confirmed: u64,
    sent: u64,
    after: Option<Position>,
    /// The number and name of its last write, if it has any.
    pub(crate) end: Option<(u64, Position)>,
    inquired: Vec<Position>,
    asks_for_facts: bool,
    /// Whether any of its writes is a delete.
    pub has_deletes: bool,
}

impl Batch {
    /// The streams that it asks about.
    pub fn streams(&self) -> &[StreamId] {
        &self.head.streams
    }

    /// The adds that it asks about, if it is an [`Inquiry`].
    pub fn inquired(&self) -> &[Position] {
        &self.inquired
    }

    /// Whether the answers to that are [`Facts`](cellsync_protocol::Facts).
    pub fn asks_for_facts(&self) -> bool {
        self.asks_for_facts
    }

    /// Whether it has any of the writes whose turn it is.
    pub fn has_writes(&self) -> bool {
        self.end.is_some()
    }

    /// The generation that it names.
    pub fn generation(&self) -> Option<u64> {
        self.head.generation
    }

    /// The number of the last write that was confirmed when it was made.
    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    /// While it has room for another frame: the number that the frame's writes must be above, and
    /// the frame's [`after`](cellsync_protocol::Frame::after).
    pub fn next_frame(&self) -> Option<(u64, Option<Position>)> {
        let bytes = self.plan.bytes?;
        let has_room =
            self.end.is_none() || (self.body.len() < bytes && self.sent < self.plan.last);
        has_room.then_some((self.sent, self.after))
    }

    /// About the most bytes that a frame should have, unless one write has more.
    pub fn frame_bytes(&self) -> usize {
        self.plan.frame_bytes
    }

    /// Adds a sealed frame, whose last write has this number and name. One that doesn't fit ends the batch.
    pub fn push(&mut self, frame: &[u8], number: u64, name: Position) {
        if self.end.is_some() && self.body.len() + frame.len() > self.plan.max_bytes {
            self.plan.bytes = None;
            return;
        }
        self.body.extend_from_slice(frame);
        (self.sent, self.after, self.end) = (number, Some(name), Some((number, name)));
    }

    /// Steps over a write that can't be sent.
    pub fn skip(&mut self, number: u64) {
        self.sent = number;
    }

    /// The number of the write that it starts after.
    pub(crate) fn follows(&self) -> u64 {
        self.plan.after.map_or(self.confirmed, |(number, _)| number)
    }

    pub(crate) fn take_body(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.body)
    }

    /// Whether `reply` shows that all its writes are logged.
    pub(crate) fn is_logged(&self, reply: &UploadReply) -> bool {
        let mut marks = self.head.streams.iter().zip(&reply.marks);
        self.end
            .is_none_or(|(_, end)| marks.any(|(id, &mark)| *id == end.stream && mark >= end.seq))
    }
}
