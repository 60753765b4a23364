//! The end of the log.

use std::io;
use std::sync::Arc;

use cellsync_host::File;

use super::{Change, DELETES, Entry, Line, Log, SEGMENT, Segment, Stream, Writer};

/// Appends calls to the newest segment. After any failure it takes no more until it is given a
/// new one, whose first number cuts off whatever the failure left behind.
#[derive(Debug)]
pub struct Appender {
    stream: Stream,
    /// The newest segment's file, unless that has been given up.
    file: Option<Arc<dyn File>>,
    segment: Option<Segment>,
    /// The second copy of its deletes, once this open has made one.
    copies: Option<Arc<dyn File>>,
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
    /// The offset in the copy of the deletes.
    copied: u64,
}

/// A newest segment that ends cleanly.
pub struct Tail {
    pub segment: Segment,
    pub file: Arc<dyn File>,
    /// The size of the copy of its deletes.
    pub copied: u64,
}

impl Appender {
    /// Starts `stream`, in the newest segment if it can be.
    pub fn new(stream: Stream, tail: Option<Tail>) -> Appender {
        let (offset, copied) = tail.as_ref().map_or((0, 0), |it| (it.segment.size, it.copied));
        let end = End { offset, number: stream.base, copied };
        let (segment, file) = tail.map(|tail| (tail.segment, tail.file)).unzip();
        Appender {
            stream,
            is_in_doubt: false,
            file,
            segment,
            copies: None,
            written: end,
            synced: end,
        }
    }

    pub fn stream(&self) -> Stream {
        self.stream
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
        let first = self.synced.number + 1;
        let segment = Segment { serial, first, size: 0, has_summary: false, fault: None };
        // Even if this fails, the new name may exist and cut the old segment off.
        (self.file, self.segment, self.copies) = (None, Some(segment), None);
        let file = crate::files::open_or_create(&*log.disk, &log.path(&segment, SEGMENT))?;
        log.disk.sync_dir(&log.dir)?;
        (self.synced.offset, self.synced.copied) = (0, 0);
        (self.file, self.is_in_doubt, self.written) = (Some(file), false, self.synced);
        Ok(segment)
    }

    /// Writes one call, without syncing it.
    pub fn append(&mut self, log: &Log, changes: &[Change<'_>]) -> io::Result<Vec<Line>> {
        let file = self.file.clone().expect("the caller has started a segment");
        let mut writer = Writer::new(file, self.written.offset);
        let call_end = self.written.number + changes.len() as u64;
        let (stream, durable, region) = (self.stream, self.synced.number, &*log.region);
        let entries = (self.written.number + 1..).zip(changes).map(|(number, &change)| Entry {
            number,
            call_end,
            durable,
            stream,
            region,
            change,
        });
        let lines = entries.clone().map(|entry| Ok(log.line(&entry, writer.push(&entry)?)));
        let outcome = lines.collect::<io::Result<_>>().and_then(|lines| {
            writer.flush()?;
            let copied = match self.copy(log, entries.filter(|entry| entry.change.is_delete())) {
                // A delete is what makes room, so one copy must do.
                Err(error) if crate::files::is_full(&error) => self.written.copied,
                copied => copied?,
            };
            self.written = End { offset: writer.offset, number: call_end, copied };
            Ok(lines)
        });
        outcome.inspect_err(|_| self.give_up_after(self.written))
    }

    /// Writes deletes a second time, and returns where their copies end.
    fn copy<'a>(&mut self, log: &Log, deletes: impl Iterator<Item = Entry<'a>>) -> io::Result<u64> {
        let mut deletes = deletes.peekable();
        if deletes.peek().is_none() {
            return Ok(self.written.copied);
        }
        let file = match &self.copies {
            Some(file) => file.clone(),
            None => {
                let segment = self.segment.expect("the caller has started a segment");
                let file = crate::files::open_or_create(&*log.disk, &log.path(&segment, DELETES))?;
                log.disk.sync_dir(&log.dir)?;
                self.copies.insert(file).clone()
            }
        };
        let mut writer = Writer::new(file, self.written.copied);
        let outcome = deletes.try_for_each(|entry| writer.push(&entry).map(drop));
        let cut_off = |writer: &Writer| _ = writer.file.set_size(self.written.copied);
        outcome.and_then(|()| writer.flush()).inspect_err(|_| cut_off(&writer))?;
        Ok(writer.offset)
    }

    /// The files to sync, and how far that will make them durable.
    pub fn begin_sync(&self) -> (Vec<Arc<dyn File>>, End) {
        let file = self.file.clone().expect("a call was appended to it");
        let copies = self.copies.clone().filter(|_| self.written.copied > self.synced.copied);
        ([file].into_iter().chain(copies).collect(), self.written)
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
        self.copies.iter().for_each(|copies| _ = copies.set_size(end.copied));
    }
}
