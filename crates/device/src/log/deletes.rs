//! The second copy of a segment's deletes. It is a file of the same entries, so in other sectors.

use std::collections::BTreeMap;

use super::{Change, DELETES, Entry, Line, Location, Log, Segment, Stream, entries};
use crate::Result;
use crate::files::{if_found, if_readable};
use crate::sealed;

/// More than the entry of a delete takes.
const MAX_DELETE_BYTES: usize = 512;

/// The intact copies, by number.
#[derive(Debug, Default)]
pub(super) struct CopiedDeletes {
    copies: BTreeMap<u64, CopiedDelete>,
    /// The bytes of the file, if they are all of intact entries.
    pub clean_size: Option<u64>,
}

#[derive(Debug)]
struct CopiedDelete {
    call_end: u64,
    durable: u64,
    stream: Stream,
    key: String,
    bytes: u64,
}

impl CopiedDeletes {
    pub fn entry<'a>(&'a self, number: u64, region: &'a str) -> Option<Entry<'a>> {
        let &CopiedDelete { call_end, durable, stream, ref key, .. } = self.copies.get(&number)?;
        Some(Entry { number, call_end, durable, stream, region, change: Change::delete(key) })
    }

    pub fn has(&self, number: u64) -> bool {
        self.copies.contains_key(&number)
    }

    /// The size of the entries above `number`.
    pub fn bytes_after(&self, number: u64) -> u64 {
        self.copies.range(number + 1..).map(|(_, copy)| copy.bytes).sum()
    }

    /// The number of the last.
    pub fn last(&self) -> u64 {
        self.copies.last_key_value().map_or(0, |(number, _)| *number)
    }
}

/// Flips back the one bit, if there is one, that keeps `bytes` at `offset` from being a delete. That
/// is for a delete whose other copy is out of reach, or was never made by an older release or on a full disk.
pub(super) fn mend_delete(bytes: &mut [u8], offset: u64) {
    let is_delete = |bytes: &[u8]| {
        matches!(sealed::unseal::<Entry>(bytes, offset), Ok(Some((entry, len)))
            if entry.change.is_delete() && len == bytes.len())
    };
    if bytes.len() > MAX_DELETE_BYTES || is_delete(bytes) {
        return;
    }
    for bit in 0..8 * bytes.len() {
        bytes[bit / 8] ^= 1 << (bit % 8);
        if is_delete(bytes) {
            return;
        }
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
}

impl Log {
    pub(super) fn copied_deletes(&self, segment: &Segment) -> Result<CopiedDeletes> {
        let read = crate::files::read(&*self.disk, &self.path(segment, DELETES));
        let Some(bytes) = if_readable(read)? else { return Ok(CopiedDeletes::default()) };
        let (mut bytes, mut start, mut gaps) = (bytes.unwrap_or_default(), 0, Vec::new());
        for (_, location) in entries(&bytes)? {
            gaps.push(std::mem::replace(&mut start, location.end())..location.offset());
        }
        gaps.push(start..bytes.len() as u64);
        gaps.retain(|gap| !gap.is_empty());
        for gap in &gaps {
            mend_delete(&mut bytes[gap.start as usize..gap.end as usize], gap.start);
        }
        let copy = |(entry, location): (Entry<'_>, Location)| {
            let Entry { number, call_end, durable, stream, change, .. } = entry;
            let (key, bytes) = (change.key.into(), location.bytes());
            (number, CopiedDelete { call_end, durable, stream, key, bytes })
        };
        let copies = entries(&bytes)?.into_iter().map(copy).collect();
        Ok(CopiedDeletes { copies, clean_size: gaps.is_empty().then_some(bytes.len() as u64) })
    }

    /// Adds to a segment's `writes` the deletes below `end` that only have a copy: those up to
    /// `durable`, and after that whole calls. Their lines have no location.
    pub(super) fn add_copies(
        &self,
        writes: &mut Vec<(Line, Stream)>,
        deletes: &CopiedDeletes,
        durable: u64,
        end: u64,
    ) {
        let mut last = writes.last().map_or(0, |(line, _)| line.number).max(durable);
        let (had, mut whole) = (writes.len(), last);
        for (&number, copy) in deletes.copies.range(..end) {
            if number > last {
                if number > last.max(copy.durable) + 1 {
                    break;
                }
                last = number;
                whole = if number == copy.call_end { number } else { whole };
            }
            if writes[..had].binary_search_by_key(&number, |(line, _)| line.number).is_err() {
                let (key, location) = (self.key_of(&copy.key), Location::default());
                writes.push((Line { number, key, location, is_delete: true }, copy.stream));
            }
        }
        writes.retain(|(line, _)| line.number <= whole);
        writes.sort_by_key(|(line, _)| line.number);
    }

    /// Makes sure of copies that a killed process may have left in the page cache only.
    pub(super) fn sync_copies(&self, segment: &Segment) -> Result<()> {
        let file = if_readable(if_found(self.disk.open(&self.path(segment, DELETES))))?.flatten();
        Ok(file.map_or(Ok(()), |file| file.sync())?)
    }

    /// Removes the copies, once the segment has no delete that is kept.
    pub fn remove_copies(&self, segment: &Segment) -> Result<()> {
        Ok(if_found(self.disk.remove_file(&self.path(segment, DELETES))).map(drop)?)
    }
}
