//! The end of the log.

use std::io;
use std::sync::Arc;

use cellsync_host::File;
use cellsync_protocol::v2::WriteId;

use super::{Add, Entry, Line, Log, SEGMENT, Segment, Stream, Writer};
use crate::Result;

/// An add on its way into the log.
#[derive(Clone, Copy, Debug)]
pub struct Addition<'a> {
    pub add: Add<'a>,
    pub time: u64,
    pub dating: super::Dating,
    /// The id of the earlier add that it stands for, whose entry can't be read.
    pub restores: Option<WriteId>,
}

/// Appends calls to the newest segment. After any failure it takes no more until it is given a
/// new one, whose first number cuts off whatever the failure left behind. That begins a new stream,
/// as a backup may have the failed call, whose write ids must name no other adds.
#[derive(Debug)]
pub struct Appender {
    stream: Stream,
    /// The newest segment's file, unless that has been given up.
    file: Option<Arc<dyn File>>,
    /// Whether a failed call may lie beyond `written`, and so turn up after a restart.
    is_in_doubt: bool,
    /// Where all that has been written ends.
    written: End,
    /// Where all that has been synced ends.
    synced: End,
}

#[derive(Clone, Copy, Debug)]
pub struct End {
    offset: u64,
    number: u64,
}

impl Appender {
    /// Starts `stream`, in the `newest` segment if that ends cleanly.
    pub fn new(log: &Log, stream: Stream, newest: Option<Segment>) -> Result<Appender> {
        let file = newest.map(|newest| log.open(newest)).transpose()?.flatten();
        let offset = file.as_ref().map_or(Ok(0), |file| file.size())?;
        // Only the region that the device writes to needs its file open.
        file.iter().for_each(|file| file.close_descriptor());
        let end = End { offset, number: stream.base };
        Ok(Appender { stream, file, is_in_doubt: false, written: end, synced: end })
    }

    /// Whether the next call can go in the newest segment.
    pub fn has_room(&self, segment_bytes: u64) -> bool {
        self.file.is_some() && !self.is_in_doubt && self.written.offset < segment_bytes
    }

    /// Gives up a newest segment that someone has removed.
    pub fn check_segment(&mut self) {
        self.is_in_doubt |= self.file.as_ref().is_some_and(|file| file.is_removed());
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Moves on to a new segment. Nothing may be waiting for a sync.
    pub fn start_segment(&mut self, log: &Log, serial: u32) -> io::Result<Segment> {
        let segment = Segment { serial, first: self.synced.number + 1 };
        // Even if this fails, the new name may exist and cut the old segment off.
        self.file = None;
        let file = crate::files::open_or_create(&*log.disk, &log.path(segment, SEGMENT))?;
        log.disk.sync_dir(&log.dir)?;
        if self.is_in_doubt {
            self.stream = self.stream.successor(self.synced.number);
        }
        self.synced.offset = 0;
        (self.file, self.is_in_doubt, self.written) = (Some(file), false, self.synced);
        Ok(segment)
    }

    /// Writes one call, without syncing it.
    pub fn append(&mut self, log: &Log, call: &[Addition<'_>]) -> io::Result<Vec<Line>> {
        let file = self.file.clone().expect("the caller has started a segment");
        let mut writer = Writer::new(file, self.written.offset);
        let call_end = self.written.number + call.len() as u64;
        let (durable, region) = (self.synced.number, &*log.region);
        let push = |(number, &Addition { add, time, dating, restores })| {
            let stream = restores.map_or(self.stream, |id| Stream::naming(number, id));
            let entry =
                Entry { number, call_end, durable, stream, region, add, time: Some(time), dating };
            Ok(log.line(&entry, writer.push(&entry)?))
        };
        let lines: io::Result<_> = (self.written.number + 1..).zip(call).map(push).collect();
        let outcome = lines.and_then(|lines| writer.flush().map(|()| lines));
        match outcome {
            Ok(_) => self.written = End { offset: writer.offset, number: call_end },
            Err(_) => self.give_up_after(self.written),
        }
        outcome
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
