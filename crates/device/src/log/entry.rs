//! One add, on the disk and as it is read back.

use cellsync_codec::Key;
use cellsync_protocol::StreamId;
use cellsync_protocol::v2::WriteId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Log;
use crate::Result;
use crate::sealed::{self, ALIGN, FORMAT, Intact};

const _: () = assert!(cfg!(target_endian = "little"), "vectors are stored as they lie in memory");

/// The unit in which a power loss drops unsynced bytes.
pub(super) const SECTOR_BYTES: usize = 512;
/// More than the longest vector, payload and names take.
pub(super) const MAX_ENTRY_BYTES: usize = 21 << 10;
/// The format of an entry that has no time, as releases up to 0.2.0 wrote them.
const TIMELESS_FORMAT: u8 = 1;

/// What an add saves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Add<'a> {
    /// The id, less the device's name.
    key: &'a str,
    /// JSON text, or empty for none.
    payload: &'a str,
    /// Little-endian float32 values. Releases up to 0.2.0 logged a delete as an add with none.
    #[serde(with = "serde_bytes")]
    vector: &'a [u8],
}

impl<'a> Add<'a> {
    pub fn new(key: &'a str, payload: &'a str, vector: &'a [f32]) -> Add<'a> {
        Add { key, payload, vector: bytemuck::cast_slice(vector) }
    }

    /// Stands for its vector and its payload, so that a retry is recognised without the original.
    pub fn content_hash(&self) -> u64 {
        xxh3_64_with_seed(self.payload.as_bytes(), xxh3_64(self.vector))
    }

    /// Whether its entry may have a sector of zeros, as one that a crash has torn does.
    pub fn may_look_torn(&self) -> bool {
        self.vector.split(|&byte| byte != 0).any(|zeros| zeros.len() >= SECTOR_BYTES)
    }

    pub(super) fn is_delete(&self) -> bool {
        self.vector.is_empty()
    }

    pub(super) fn to_original(self) -> Original {
        let vector = bytemuck::pod_collect_to_vec(self.vector);
        Original { key: self.key.to_owned(), payload: self.payload.to_owned(), vector }
    }
}

/// An [`Add`] that has been read back.
#[derive(Clone, Debug)]
pub struct Original {
    pub key: String,
    pub payload: String,
    pub vector: Vec<f32>,
}

/// Turns the numbers of a log's writes into their write ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Stream {
    #[n(0)]
    pub id: StreamId,
    /// A write's number, less its sequence number in the stream.
    #[n(1)]
    pub base: u64,
}

impl Stream {
    /// A new stream for the writes after `number`. Its id is as random as this one's, which only
    /// one open ever writes to.
    pub fn successor(self, number: u64) -> Stream {
        let hash = xxhash_rust::xxh3::xxh3_128(&self.id.0).to_le_bytes();
        Stream { id: StreamId(std::array::from_fn(|at| hash[at])), base: number }
    }

    /// The stream in which the write with `number` has this id.
    pub fn naming(number: u64, id: WriteId) -> Stream {
        Stream { id: id.stream, base: number.wrapping_sub(id.seq) }
    }

    pub fn write_id(self, number: u64) -> WriteId {
        WriteId { stream: self.id, seq: number.wrapping_sub(self.base) }
    }
}

/// What an add says of the span of the folder's time that it lies in, in case the journal doesn't.
/// The span began `since` before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dating {
    /// An earlier release made it. An entry's padding reads as this.
    #[default]
    Unknown,
    Undated {
        since: u64,
        #[serde(with = "postcard::fixint::le")]
        open: u64,
    },
    Dated {
        since: u64,
        shift: i64,
    },
}

/// One add on disk. It stands alone, so damage to its neighbours takes nothing from it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Entry<'a> {
    pub number: u64,
    /// The last add of its call. Without that one, a crash has cut the call short.
    pub call_end: u64,
    /// The last add that had been synced when this was written.
    pub durable: u64,
    pub stream: Stream,
    pub region: &'a str,
    #[serde(borrow)]
    pub add: Add<'a>,
    /// As the clock gave it. It follows the other fields, unless the entry is of an earlier release.
    #[serde(skip)]
    pub time: Option<u64>,
    /// It follows the time.
    #[serde(skip)]
    pub dating: Dating,
}

impl<'a> Entry<'a> {
    /// Salted with its offset, an entry can't be mistaken for one inside another's vector.
    pub fn seal_onto(&self, offset: u64, out: &mut Vec<u8>) {
        match self.time {
            Some(time) => sealed::seal_onto(FORMAT, &(self, time, self.dating), offset, out),
            None => sealed::seal_onto(TIMELESS_FORMAT, self, offset, out),
        }
    }

    /// The entry at the start of `bytes` and its length, or `None` if it is damaged.
    pub fn unseal(bytes: &'a [u8], offset: u64) -> Result<Option<(Entry<'a>, usize)>> {
        let decode = |Intact { format, body, len }| {
            let (entry, rest) = postcard::take_from_bytes::<Entry>(body).ok()?;
            if format != FORMAT {
                return Some((entry, len));
            }
            let (time, rest) = postcard::take_from_bytes(rest).ok()?;
            let dating = postcard::from_bytes(rest).unwrap_or_default();
            Some((Entry { time: Some(time), dating, ..entry }, len))
        };
        Ok(sealed::check(bytes, offset)?.and_then(decode))
    }
}

/// The intact entries in a file's bytes.
pub(super) fn entries(bytes: &[u8]) -> Result<Vec<(Entry<'_>, Location)>> {
    let (mut entries, mut offset) = (Vec::new(), 0);
    while offset < bytes.len() {
        let found = Entry::unseal(&bytes[offset..], offset as u64)?;
        let len = found.as_ref().map_or(ALIGN, |(_, len)| *len);
        entries.extend(found.map(|(entry, _)| (entry, Location::new(offset as u64, len))));
        offset += len;
    }
    Ok(entries)
}

/// Where an entry lies in its segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(Rust, packed(2))]
pub struct Location {
    /// The offset, in units of [`ALIGN`].
    word: u32,
    len: u16,
}

impl Location {
    pub fn new(offset: u64, len: usize) -> Location {
        Location { word: (offset / ALIGN as u64) as u32, len: len as u16 }
    }

    pub fn offset(self) -> u64 {
        u64::from(self.word) * ALIGN as u64
    }

    pub fn end(self) -> u64 {
        self.offset() + self.bytes()
    }

    pub fn bytes(self) -> u64 {
        self.len.into()
    }
}

/// What the table needs to know of an entry.
#[derive(Clone, Debug)]
pub struct Line {
    pub number: u64,
    pub stream: Stream,
    pub time: u64,
    pub dating: Dating,
    pub key: Key,
    pub content_hash: u64,
    pub location: Location,
    /// The key itself, if the entry is an earlier release's delete.
    pub deleted_key: Option<String>,
}

impl Log {
    /// The intact entries in the bytes of a file that is laid out as a segment.
    pub fn lines_in(&self, bytes: &[u8]) -> Result<Vec<Line>> {
        Ok(entries(bytes)?.iter().map(|(entry, location)| self.line(entry, *location)).collect())
    }

    pub(super) fn line(&self, entry: &Entry<'_>, location: Location) -> Line {
        let Entry { number, stream, add, time, dating, .. } = *entry;
        Line {
            number,
            stream,
            time: time.unwrap_or(number),
            dating,
            key: self.key_of(add.key),
            content_hash: add.content_hash(),
            location,
            deleted_key: add.is_delete().then(|| add.key.to_owned()),
        }
    }
}
