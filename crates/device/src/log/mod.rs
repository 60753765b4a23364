//! The capture log: one region's adds, exactly as given. With the journal, it is the only data on a
//! device that can't be fetched or computed again.
//!
//! Adds are numbered from 1 and appended to *segments*, one sealed [`Entry`] each. The journal
//! knows where each lies, so an open reads only the segments that have changed since.

mod append;
mod entry;
mod origin;
mod scan;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_host::{Advice, Disk, File, is_unreadable};
use cellsync_protocol::capture_id;
use minicbor::{Decode, Encode};

pub use append::{Addition, Appender};
pub use entry::{Add, Dating, Line, Location, Original, Stream};
pub use scan::{Gap, Scan};

use self::entry::{Entry, entries};
use crate::Result;
use crate::files::{if_found, if_readable};

const SEGMENT: &str = "log";
const TEMPORARY: &str = "tmp";
/// Entries reach the disk in pieces of this size, however large a call is.
const WRITE_BYTES: usize = 1 << 20;

/// Why an add couldn't be read. Neither is final: it is tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Fault {
    /// Its file is missing, or the disk refused. That says nothing of its bytes.
    #[n(0)]
    Unreadable,
    /// The disk gave other bytes than were written.
    #[n(1)]
    Destroyed,
}

/// Names one file of the log. Its adds end where the next segment's begin: any beyond are left over
/// from a call that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Segment {
    /// The number that its first add had.
    #[n(0)]
    pub first: u64,
    /// Orders the segments that begin at one number, as after a call that failed.
    #[n(1)]
    pub serial: u32,
}

impl Segment {
    fn parse(name: &str) -> Option<Segment> {
        Segment::of_stem(name.strip_suffix(SEGMENT)?.strip_suffix('.')?)
    }

    /// The reverse of [`Segment::stem`].
    pub fn of_stem(stem: &str) -> Option<Segment> {
        let (serial, first) = stem.split_once('-')?;
        Some(Segment { serial: serial.parse().ok()?, first: first.parse().ok()? })
    }

    /// Its file's name, less the extension.
    pub fn stem(self) -> String {
        format!("{:08}-{:012}", self.serial, self.first)
    }
}

/// An add's number, and where it lies in its segment.
pub type Place = (u64, Location);

/// The folder of one region's log.
#[derive(Clone, Debug)]
pub struct Log {
    pub disk: Arc<dyn Disk>,
    pub dir: PathBuf,
    pub device: String,
    pub region: Arc<str>,
}

impl Log {
    fn path(&self, segment: Segment, extension: &str) -> PathBuf {
        self.dir.join(format!("{}.{extension}", segment.stem()))
    }

    /// The hash of the id that `key` stands for.
    fn key_of(&self, key: &str) -> Key {
        Key::of(&capture_id(&self.device, key))
    }

    /// The names in its folder. A missing folder has none.
    pub fn names(&self) -> Result<Vec<String>> {
        Ok(if_found(self.disk.list(&self.dir))?.unwrap_or_default())
    }

    /// The segments that are there.
    pub fn list(&self) -> Result<Vec<Segment>> {
        let mut segments = Vec::from_iter(self.names()?.iter().filter_map(|it| Segment::parse(it)));
        segments.sort_unstable();
        Ok(segments)
    }

    /// Opens a segment, unless it is missing or the disk refuses.
    fn open(&self, segment: Segment) -> Result<Option<Arc<dyn File>>> {
        Ok(if_readable(if_found(self.disk.open(&self.path(segment, SEGMENT))))?.flatten())
    }

    /// The size of a segment that can be opened.
    pub fn size(&self, segment: Segment) -> Result<Option<u64>> {
        Ok(self.open(segment)?.map(|file| file.size()).transpose()?)
    }

    /// Reads some adds of one segment. Only the newest is likely to be read again, so a closed one
    /// leaves the page cache to the indexes.
    pub fn read(
        &self,
        segment: Segment,
        places: &[Place],
        is_closed: bool,
    ) -> Result<Vec<std::result::Result<Original, Fault>>> {
        let mut originals = Vec::new();
        let file = self.visit(segment, places, |entry| {
            originals.push(entry.map(|entry| entry.add.to_original()));
            Ok(())
        })?;
        if let Some((file, (_, last))) = file.zip(places.last()).filter(|_| is_closed) {
            file.advise(0..last.end(), Advice::Passed);
        }
        Ok(originals)
    }

    /// Passes each entry to `visit`, and returns the file if it has opened.
    fn visit(
        &self,
        segment: Segment,
        places: &[Place],
        mut visit: impl FnMut(std::result::Result<Entry<'_>, Fault>) -> io::Result<()>,
    ) -> Result<Option<Arc<dyn File>>> {
        let file = self.open(segment)?;
        let size = file.as_ref().map_or(Ok(0), |file| file.size())?;
        let mut bytes = Vec::new();
        for &(number, location) in places {
            bytes.resize(location.bytes() as usize, 0);
            let read = file.as_ref().map(|file| match location.end() <= size {
                true => file.read_at(location.offset(), &mut bytes).map(|()| &bytes[..]),
                false => Ok(&[][..]),
            });
            visit(match read {
                Some(Ok(bytes)) => Entry::unseal(bytes, location.offset())?
                    .map(|(entry, _)| entry)
                    .filter(|entry| entry.number == number)
                    .ok_or(Fault::Destroyed),
                Some(Err(error)) if !is_unreadable(&error) => return Err(error.into()),
                _ => Err(Fault::Unreadable),
            })?;
        }
        Ok(file)
    }

    /// Frees the memory that a closed segment takes in the page cache, which is for the indexes.
    pub fn evict(&self, segment: Segment) {
        if let Ok(Some(file)) = self.open(segment) {
            file.advise(0..file.size().unwrap_or(0), Advice::Passed);
        }
    }

    /// Copies some adds of a closed segment to a temporary file, and returns their locations there.
    /// A destroyed add gets an empty location. If one is unreadable, there is no copy.
    pub fn write_compacted(
        &self,
        segment: Segment,
        places: &[Place],
    ) -> Result<Option<Vec<Location>>> {
        let path = self.path(segment, TEMPORARY);
        if_found(self.disk.remove_file(&path))?;
        let mut writer = Writer::new(self.disk.create(&path)?, 0);
        let (mut moved, mut is_whole) = (Vec::new(), true);
        let copied = self.visit(segment, places, |entry| {
            is_whole &= !matches!(entry, Err(Fault::Unreadable));
            moved.push(entry.map_or(Ok(Location::default()), |entry| writer.push(&entry))?);
            Ok(())
        });
        let outcome = copied.and_then(|_| Ok(writer.flush().and_then(|()| writer.file.sync())?));
        if outcome.is_err() || !is_whole {
            self.disk.remove_file(&path)?;
        }
        outcome.map(|()| is_whole.then_some(moved))
    }

    /// Renames that file over its segment. After a crash either is right, and its size says which it is.
    pub fn install_compacted(&self, segment: Segment) -> Result<()> {
        Ok(self.disk.rename(&self.path(segment, TEMPORARY), &self.path(segment, SEGMENT))?)
    }

    /// Removes the temporary files that a crash has left.
    pub fn remove_temporaries(&self) -> Result<()> {
        for name in self.names()?.iter().filter(|name| name.ends_with(TEMPORARY)) {
            self.disk.remove_file(&self.dir.join(name))?;
        }
        Ok(())
    }

    /// Overwrites with zeros each entry that isn't kept, in a closed segment that can't be copied.
    pub fn blank(&self, segment: Segment, is_kept: impl Fn(u64) -> bool) -> Result<()> {
        let Some(file) = if_found(self.disk.open(&self.path(segment, SEGMENT)))? else {
            return Ok(());
        };
        let mut bytes = vec![0; file.size()? as usize];
        file.salvage_at(0, &mut bytes)?;
        for (entry, location) in entries(&bytes)? {
            if !is_kept(entry.number) {
                file.write_at(location.offset(), &vec![0; location.bytes() as usize])?;
            }
        }
        Ok(file.sync()?)
    }

    /// Removes a closed segment.
    pub fn remove(&self, segment: Segment) -> Result<()> {
        Ok(if_found(self.disk.remove_file(&self.path(segment, SEGMENT))).map(drop)?)
    }

    /// Makes the removals and renames of segments durable.
    pub fn sync_folder(&self) -> Result<()> {
        Ok(if_found(self.disk.sync_dir(&self.dir)).map(drop)?)
    }
}

/// Buffers entries on their way to a file.
struct Writer {
    file: Arc<dyn File>,
    /// Where `buffer` will go.
    offset: u64,
    buffer: Vec<u8>,
}

impl Writer {
    fn new(file: Arc<dyn File>, offset: u64) -> Writer {
        Writer { file, offset, buffer: Vec::new() }
    }

    fn push(&mut self, entry: &Entry<'_>) -> io::Result<Location> {
        if self.buffer.len() >= WRITE_BYTES {
            self.flush()?;
        }
        let start = self.buffer.len();
        let offset = self.offset + start as u64;
        entry.seal_onto(offset, &mut self.buffer);
        Ok(Location::new(offset, self.buffer.len() - start))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_at(self.offset, &self.buffer)?;
        self.offset += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}
