//! How a batch lies in a file: as sealed *records* of a few entries each, so that damage to one copy
//! is made up for from another, record by record.

use cellsync_host::Host;
use minicbor::{Decode, Decoder, Encode};

use crate::sealed::{self, DATED_FORMAT, FORMAT};
use crate::table::Entry;
use crate::{Error, Result};

/// A record is closed once its entries take this much.
const RECORD_BYTES: usize = 2 << 10;
/// More than a record takes beside its entries.
const FRAMING_BYTES: usize = 72;

/// Names a snapshot and the batches that follow it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(super) struct Generation {
    #[n(0)]
    serial: u64,
    /// Tells this journal from one that was begun while its files were away.
    #[n(1)]
    random: u32,
    /// The room for each copy. A file's second copy begins there.
    #[n(2)]
    pub capacity: u64,
}

impl Generation {
    pub fn next(self, host: &Host, capacity: u64) -> Generation {
        Generation { serial: self.serial + 1, random: u32::from_le_bytes(host.random()), capacity }
    }
}

/// What each record says of itself, before its entries.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Header {
    #[n(0)]
    pub generation: Generation,
    /// The offset of its batch. All before that was durable when this was written.
    #[n(1)]
    pub batch_start: u64,
    #[n(2)]
    pub ends_batch: bool,
    #[n(3)]
    entries: u32,
}

/// Encoded entries that have yet to be given their place in a file.
#[derive(Debug, Default)]
pub(super) struct Batch {
    encoded: Vec<u8>,
    /// Where each entry ends.
    ends: Vec<usize>,
    moves_times: bool,
}

impl Batch {
    pub fn push(&mut self, entry: &Entry) {
        minicbor::encode(entry, &mut self.encoded).expect("writing to memory can't fail");
        self.ends.push(self.encoded.len());
        self.moves_times |= entry.moves_times();
    }

    /// The most that its records take.
    pub fn most_sealed_bytes(&self) -> u64 {
        (self.encoded.len() + FRAMING_BYTES * self.encoded.len().div_ceil(RECORD_BYTES)) as u64
    }

    /// Its records, for the offset `batch_start` of a copy.
    pub fn seal(self, generation: Generation, batch_start: u64) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.most_sealed_bytes() as usize);
        let (mut start, mut entries) = (0, 0);
        let format = if self.moves_times { DATED_FORMAT } else { FORMAT };
        for &end in &self.ends {
            entries += 1;
            let ends_batch = end == self.encoded.len();
            if ends_batch || end - start >= RECORD_BYTES {
                let header = Header { generation, batch_start, ends_batch, entries };
                sealed::seal_body_onto(format, batch_start + out.len() as u64, &mut out, |out| {
                    minicbor::encode(header, &mut *out).expect("writing to memory can't fail");
                    out.extend_from_slice(&self.encoded[start..end]);
                });
                (start, entries) = (end, 0);
            }
        }
        out
    }
}

/// An intact record.
#[derive(Clone, Copy, Debug)]
pub(super) struct Record<'a> {
    pub header: Header,
    pub start: usize,
    pub end: usize,
    encoded: &'a [u8],
}

fn undecodable(error: minicbor::decode::Error) -> Error {
    Error::Damaged(format!("a record of the journal is intact, but makes no sense: {error}"))
}

impl<'a> Record<'a> {
    /// The record at the offset `start` of a copy, if there is an intact one.
    pub fn at(copy: &'a [u8], start: usize) -> Result<Option<Record<'a>>> {
        let rest = copy.get(start..).unwrap_or_default();
        let Some(intact) = sealed::check(rest, start as u64)? else { return Ok(None) };
        let mut decoder = Decoder::new(intact.body);
        let header = decoder.decode().map_err(undecodable)?;
        let encoded = &intact.body[decoder.position()..];
        Ok(Some(Record { header, start, end: start + intact.len, encoded }))
    }

    pub fn entries(&self) -> impl Iterator<Item = Result<Entry>> + 'a {
        let mut decoder = Decoder::new(self.encoded);
        (0..self.header.entries).map(move |_| decoder.decode().map_err(undecodable))
    }
}
