//! The end of the log.

use std::io;
use std::sync::Arc;

use cellsync_host::File;

use super::{Change, Entry, Line, Log, SEGMENT, Segment, Stream, Writer};

/// Appends calls to the newest segment. After any failure it takes no more until it is given a
/// new one, whose first number cuts off whatever the failure left behind.
#[derive(Debug)]
pub struct Appender {
    stream: Stream,
    /// The newest segment's file, unless that has been given up.
    file: Option<Arc<dyn File>>,
    /// Whether a failed call may lie beyond `written`, and so turn up after a restart.
    is_in_doubt: bool,
    /// The offset and number at which what has been written ends.
    written: End,
    /// And at which what has been synced does.
    synced: End,
}

#[derive(Clone, Copy, Debug)]
pub struct End {
    offset: u64,
    number: u64,
}

impl Appender {
    /// Starts `stream`, in the newest segment if that ends cleanly at `size`.
    pub fn new(stream: Stream, newest: Option<(Arc<dyn File>, u64)>) -> Appender {
        let (file, size) = newest.unzip();
        let end = End { offset: size.unwrap_or(0), number: stream.base };
        Appender { stream, is_in_doubt: false, file, written: end, synced: end }
    }

    pub fn stream(&self) -> Stream {
        self.stream
    }

    /// Whether the next call can go in the newest segment.
    pub fn has_room(&self, segment_bytes: u64) -> bool {
        self.file.is_some() && !self.is_in_doubt && self.written.offset < segment_bytes
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Moves on to a new segment. Nothing may be waiting for a sync.
    pub fn start_segment(&mut self, log: &Log, serial: u32) -> io::Result<Segment> {
        let segment =
            Segment { serial, first: self.synced.number + 1, size: 0, has_summary: false };
        // Even if this fails, the new name may exist and cut the old segment off.
        self.file = None;
        let file = crate::files::open_or_create(&*log.disk, &log.path(&segment, SEGMENT))?;
        log.disk.sync_dir(&log.dir)?;
        self.synced.offset = 0;
        (self.file, self.is_in_doubt, self.written) = (Some(file), false, self.synced);
        Ok(segment)
    }

    /// Writes one call, without syncing it.
    pub fn append(&mut self, log: &Log, changes: &[Change<'_>]) -> io::Result<Vec<Line>> {
        let file = self.file.clone().expect("the caller has started a segment");
        let mut writer = Writer::new(file, self.written.offset);
        let call_end = self.written.number + changes.len() as u64;
        let (stream, durable, region) = (self.stream, self.synced.number, &*log.region);
        let lines = (self.written.number + 1..).zip(changes).map(|(number, &change)| {
            let entry = Entry { number, call_end, durable, stream, region, change };
            Ok(log.line(&entry, writer.push(&entry)?))
        });
        match lines.collect::<io::Result<_>>().and_then(|lines| writer.flush().map(|()| lines)) {
            Ok(lines) => {
                self.written = End { offset: writer.offset, number: call_end };
                Ok(lines)
            }
            Err(error) => {
                self.give_up_after(self.written);
                Err(error)
            }
        }
    }

    /// The file to sync, and how far that will make it durable.
    pub fn begin_sync(&self) -> (Arc<dyn File>, End) {
        (self.file.clone().expect("a call was appended to it"), self.written)
    }

    /// Takes a sync's outcome. A failure undoes every call that hasn't been synced.
    pub fn end_sync(&mut self, reached: Option<End>) {
        match reached {
            Some(end) => self.synced = end,
            None => self.give_up_after(self.synced),
        }
    }

    fn give_up_after(&mut self, end: End) {
        (self.written, self.is_in_doubt) = (end, true);
        if let Some(file) = &self.file {
            // This only frees space sooner: the next segment cuts the rest off anyway.
            let _ = file.set_size(end.offset);
        }
    }
}
