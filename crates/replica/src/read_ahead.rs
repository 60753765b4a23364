//! Reading mapped files from start to end. Left to its faults, a reader would wait for each page.

use std::collections::VecDeque;

use bytes::Bytes;

/// How far the disk is kept ahead of the reader.
const LEAD_BYTES: usize = 4 << 20;

pub(crate) struct ReadAhead {
    /// What the disk has yet to be asked for.
    rest: VecDeque<Bytes>,
    /// How much of that is due.
    due_bytes: usize,
}

impl ReadAhead {
    /// For a reader of these `pieces`, in turn.
    pub fn new(pieces: impl IntoIterator<Item = Bytes>) -> ReadAhead {
        ReadAhead { rest: pieces.into_iter().collect(), due_bytes: LEAD_BYTES }
    }

    /// Notes that the reader is about to take `len` more bytes.
    pub fn advance(&mut self, len: usize) {
        self.due_bytes += len;
        while let Some(piece) = self.rest.front_mut().filter(|_| self.due_bytes > 0) {
            let asked = piece.split_to(self.due_bytes.min(piece.len()));
            cellsync_host::fetch(&asked);
            self.due_bytes -= asked.len();
            self.rest.pop_front_if(|piece| piece.is_empty());
        }
    }
}
