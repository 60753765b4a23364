//! The capture log: one region's local writes, exactly as given. It is the only data on a device
//! that can't be fetched or computed again.
//!
//! Writes are numbered from 1 and appended to *segments*, one sealed [`Entry`] each. A segment that
//! has been closed gets a *summary*, so that opening reads none of its vectors. Its deletes have a
//! second copy, since losing one would bring a record back.

mod append;
mod deletes;
mod lists;
mod origin;
mod scan;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_host::{Advice, Disk, File, is_unreadable};
use cellsync_protocol::{Inquiry, StreamId, capture_id};
use serde::{Deserialize, Serialize};

pub use append::Appender;
pub use scan::{Contents, Found, Known, UNSEEN_WRITES, Unproven};

use self::deletes::mend_delete;
use crate::Result;
use crate::files::if_found;
use crate::sealed::{self, ALIGN};

const _: () = assert!(cfg!(target_endian = "little"), "vectors are stored as they lie in memory");

/// An add or a delete.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Change<'a> {
    /// The id, less the device's name.
    key: &'a str,
    /// JSON text, or empty for none.
    payload: &'a str,
    /// Little-endian float32 values. A delete has none.
    #[serde(with = "serde_bytes")]
    vector: &'a [u8],
}

impl<'a> Change<'a> {
    pub fn add(key: &'a str, payload: &'a str, vector: &'a [f32]) -> Change<'a> {
        Change { key, payload, vector: bytemuck::cast_slice(vector) }
    }

    pub fn delete(key: &'a str) -> Change<'a> {
        Change { key, payload: "", vector: &[] }
    }

    fn is_delete(&self) -> bool {
        self.vector.is_empty()
    }

    /// Whether its entry may have a sector of zeros, as one that a crash has torn does.
    pub fn may_look_torn(&self) -> bool {
        self.vector.split(|&byte| byte != 0).any(|zeros| zeros.len() >= SECTOR_BYTES)
    }
}

/// A [`Change`] that has been read back.
#[derive(Clone, Debug)]
pub struct Original {
    pub is_delete: bool,
    pub key: String,
    pub payload: String,
    pub vector: Vec<f32>,
}

impl Original {
    /// A hash of its vector and its payload.
    pub fn digest(&self) -> u64 {
        Inquiry::hash(&self.vector, &self.payload)
    }
}

/// Why a write couldn't be read. Neither is final: it is tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// Its file is missing, or the disk refused. That says nothing of its bytes.
    Unreadable,
    /// The disk gave other bytes than were written.
    Destroyed,
}

/// The writes of one open. Its write with the sequence number `n` has the number `base + n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    pub id: StreamId,
    pub base: u64,
}

/// One write on disk. It stands alone, so damage to its neighbours takes nothing from it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry<'a> {
    number: u64,
    /// The last write of its call. Without that one, a crash has cut the call short.
    call_end: u64,
    /// The last write that had been synced when this was written.
    durable: u64,
    stream: Stream,
    region: &'a str,
    #[serde(borrow)]
    change: Change<'a>,
}

/// Where a write lies in its segment.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[repr(Rust, packed(2))]
pub struct Location {
    /// The offset, in units of [`ALIGN`].
    word: u32,
    len: u16,
}

impl Location {
    fn new(offset: u64, len: usize) -> Location {
        Location { word: (offset / ALIGN as u64) as u32, len: len as u16 }
    }

    fn offset(self) -> u64 {
        u64::from(self.word) * ALIGN as u64
    }

    pub fn end(self) -> u64 {
        self.offset() + self.bytes()
    }

    pub fn bytes(self) -> u64 {
        self.len.into()
    }
}

/// What is remembered of a write without reading it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Line {
    pub number: u64,
    pub key: Key,
    pub location: Location,
    pub is_delete: bool,
}

/// One file of the log. Its writes end where the next segment's begin: any beyond are left over
/// from a call that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    pub serial: u32,
    /// The number that its first write had.
    pub first: u64,
    pub size: u64,
    pub has_summary: bool,
    /// What reading it last met, if it has been read.
    pub fault: Option<Fault>,
}

impl Segment {
    /// What orders segments. One that was missing for a while may share its serial with a later one.
    pub fn name(&self) -> (u32, u64) {
        (self.serial, self.first)
    }
}

#[derive(Serialize, Deserialize)]
struct Summary {
    /// The segment's size, which tells a summary from one of before a compaction.
    size: u64,
    streams: Vec<Stream>,
    lines: Vec<Line>,
}

/// The folder of one region's log.
#[derive(Clone, Debug)]
pub struct Log {
    pub disk: Arc<dyn Disk>,
    pub dir: PathBuf,
    pub device: String,
    pub region: Arc<str>,
}

/// The name of the ledger's files, beside the segments.
pub const LEDGER: &str = "ledger";
const SEGMENT: &str = "log";
const SUMMARY: &str = "sum";
const DELETES: &str = "del";
const TEMPORARY: &str = "tmp";
/// The unit in which a power loss drops unsynced bytes.
const SECTOR_BYTES: usize = 512;
/// Writes reach the disk in pieces of this size, however large a call is.
const WRITE_BYTES: usize = 1 << 20;

impl Log {
    fn path(&self, segment: &Segment, extension: &str) -> PathBuf {
        self.dir.join(format!("{:08}-{:012}.{extension}", segment.serial, segment.first))
    }

    /// The hash of the id that `key` stands for.
    fn key_of(&self, key: &str) -> Key {
        Key::of(&capture_id(&self.device, key))
    }

    fn line(&self, entry: &Entry<'_>, location: Location) -> Line {
        let (key, is_delete) = (self.key_of(entry.change.key), entry.change.is_delete());
        Line { number: entry.number, key, location, is_delete }
    }

    /// Reads some writes of one segment.
    pub fn read(
        &self,
        segment: &Segment,
        lines: &[Line],
    ) -> Result<Vec<std::result::Result<Original, Fault>>> {
        let mut originals = Vec::new();
        self.visit(segment, lines, |entry| {
            originals.push(entry.map(|Entry { change, .. }| Original {
                is_delete: change.is_delete(),
                key: change.key.to_owned(),
                payload: change.payload.to_owned(),
                vector: bytemuck::pod_collect_to_vec(change.vector),
            }));
            Ok(())
        })?;
        Ok(originals)
    }

    /// Opens a segment, unless it is missing or the disk refuses.
    fn open(&self, segment: &Segment) -> Result<Option<Arc<dyn File>>> {
        match if_found(self.disk.open(&self.path(segment, SEGMENT))) {
            // If the whole folder is away, no write is to blame.
            Ok(None) => Ok(self.disk.list(&self.dir).map(|_| None)?),
            Err(error) if is_unreadable(&error) => Ok(None),
            outcome => Ok(outcome?),
        }
    }

    fn visit(
        &self,
        segment: &Segment,
        lines: &[Line],
        mut visit: impl FnMut(std::result::Result<Entry<'_>, Fault>) -> io::Result<()>,
    ) -> Result<()> {
        let file = self.open(segment)?;
        let size = file.as_ref().map_or(Ok(0), |file| file.size())?;
        let (mut bytes, mut copies) = (Vec::new(), None);
        for &Line { number, location, is_delete, .. } in lines {
            bytes.resize(location.len.into(), 0);
            let read = file.as_ref().map(|file| match location.end() <= size {
                true => file.read_at(location.offset(), &mut bytes).map(|()| {
                    if is_delete {
                        mend_delete(&mut bytes, location.offset());
                    }
                    &bytes[..]
                }),
                false => Ok(&[][..]),
            });
            let entry = match read {
                Some(Ok(bytes)) => sealed::unseal(bytes, location.offset())?
                    .map(|(entry, _): (Entry<'_>, _)| entry)
                    .filter(|entry| entry.number == number)
                    .ok_or(Fault::Destroyed),
                Some(Err(error)) if !is_unreadable(&error) => return Err(error.into()),
                _ => Err(Fault::Unreadable),
            };
            if entry.is_err() && is_delete && copies.is_none() {
                copies = Some(self.copied_deletes(segment)?);
            }
            let copy = || copies.as_ref()?.entry(number, &self.region).filter(|_| is_delete);
            visit(entry.or_else(|fault| copy().ok_or(fault)))?;
        }
        // The page cache is for the indexes. Only the newest segment is likely to be read again.
        if let Some((file, last)) = file.zip(lines.last()).filter(|_| segment.has_summary) {
            file.advise(0..last.location.end(), Advice::Passed);
        }
        Ok(())
    }

    /// Writes a closed segment's summary. It isn't synced, since it can be made again. Returns false
    /// if the segment is missing or the disk refuses it.
    pub fn summarize(
        &self,
        segment: &Segment,
        streams: Vec<Stream>,
        lines: Vec<Line>,
    ) -> Result<bool> {
        let Some(file) = self.open(segment)? else { return Ok(false) };
        let size = file.size()?;
        let path = self.path(segment, SUMMARY);
        // An earlier one may have a bad sector, which can't be overwritten in part.
        if_found(self.disk.remove_file(&path))?;
        self.disk.create(&path)?.write_at(0, &sealed::seal(&Summary { size, streams, lines }))?;
        file.advise(0..size, Advice::Passed);
        Ok(true)
    }

    /// Copies some writes of a closed segment to a temporary file, and returns their locations
    /// there. A destroyed one gets a location that reads as destroyed. If one is unreadable, there
    /// is no copy.
    pub fn write_compacted(
        &self,
        segment: &Segment,
        lines: &[Line],
    ) -> Result<Option<Vec<Location>>> {
        let path = self.path(segment, TEMPORARY);
        if_found(self.disk.remove_file(&path))?;
        let mut writer = Writer::new(self.disk.create(&path)?, 0);
        let (mut moved, mut is_whole) = (Vec::new(), true);
        let copied = self.visit(segment, lines, |entry| {
            is_whole &= !matches!(entry, Err(Fault::Unreadable));
            moved.push(entry.map_or(Ok(Location::new(0, 0)), |entry| writer.push(&entry))?);
            Ok(())
        });
        let outcome = copied.and_then(|()| Ok(writer.flush().and_then(|()| writer.file.sync())?));
        if outcome.is_err() || !is_whole {
            self.disk.remove_file(&path)?;
        }
        outcome.map(|()| is_whole.then_some(moved))
    }

    /// Renames that file over its segment. After a crash either is right.
    pub fn install_compacted(&self, segment: &Segment) -> Result<()> {
        if_found(self.disk.remove_file(&self.path(segment, SUMMARY)))?;
        Ok(self.disk.rename(&self.path(segment, TEMPORARY), &self.path(segment, SEGMENT))?)
    }

    /// Overwrites with zeros each entry that isn't kept, in a closed segment that can't be copied.
    pub fn blank(&self, segment: &Segment, is_kept: impl Fn(u64) -> bool) -> Result<()> {
        let Some(file) = if_found(self.disk.open(&self.path(segment, SEGMENT)))? else {
            return Ok(());
        };
        let mut bytes = vec![0; file.size()? as usize];
        file.salvage_at(0, &mut bytes)?;
        for (entry, location) in entries(&bytes)? {
            if !is_kept(entry.number) {
                file.write_at(location.offset(), &vec![0; location.len.into()])?;
            }
        }
        Ok(file.sync()?)
    }

    /// Removes a closed segment.
    pub fn remove(&self, segment: &Segment) -> Result<()> {
        for extension in [SUMMARY, DELETES, SEGMENT] {
            if_found(self.disk.remove_file(&self.path(segment, extension)))?;
        }
        Ok(())
    }
}

/// The intact entries in a file's bytes.
fn entries(bytes: &[u8]) -> Result<Vec<(Entry<'_>, Location)>> {
    let (mut entries, mut offset) = (Vec::new(), 0);
    while offset < bytes.len() {
        let found = sealed::unseal::<Entry>(&bytes[offset..], offset as u64)?;
        let len = found.as_ref().map_or(ALIGN, |(_, len)| *len);
        entries.extend(found.map(|(entry, _)| (entry, Location::new(offset as u64, len))));
        offset += len;
    }
    Ok(entries)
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
        // Salted with its offset, an entry can't be mistaken for one inside another's vector.
        let offset = self.offset + start as u64;
        sealed::seal_onto(entry, offset, &mut self.buffer);
        Ok(Location::new(offset, self.buffer.len() - start))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_at(self.offset, &self.buffer)?;
        self.offset += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}
