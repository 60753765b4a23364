//! Reading a whole segment, and telling a torn tail from damage.

use std::ops::Range;

use cellsync_host::fetch;

use super::entry::{MAX_ENTRY_BYTES, SECTOR_BYTES};
use super::{Fault, Line, Log, Segment, WRITE_BYTES, entries};
use crate::Result;
use crate::sealed::{self, ALIGN};

/// What a segment holds.
#[derive(Debug)]
pub struct Scan {
    pub size: u64,
    /// Its intact entries, less those of a call that a crash has cut short.
    pub lines: Vec<Line>,
    /// The stretches between and after them that no crash explains.
    pub gaps: Vec<Gap>,
    /// What those stretches are taken for.
    pub fault: Fault,
    /// The bytes of the lines that nothing proves to be durable.
    pub unproven: Range<u64>,
    /// Whether the file has those lines and nothing else.
    pub is_clean: bool,
    /// Whether the file ends in zeros, as no entry does.
    pub ends_blank: bool,
}

/// A stretch of a segment that has no intact entry.
#[derive(Debug)]
pub struct Gap {
    /// The numbers that its entries may have had.
    pub numbers: Range<u64>,
    pub bytes: usize,
}

impl Log {
    /// Reads a segment's entries below the number `end`, and changes nothing. Those up to `durable`
    /// are known to have been synced. There is no scan of a file that is missing or won't open.
    pub fn scan(&self, segment: Segment, end: u64, durable: u64) -> Result<Option<Scan>> {
        let Some(file) = self.open(segment)? else { return Ok(None) };
        let size = file.size()?;
        let bytes = &*file.map(0..size)?;
        fetch(bytes);
        let mut seen = entries(bytes)?;
        let durable = seen.iter().map(|(entry, _)| entry.durable).fold(durable, u64::max);
        let mut kept = seen.partition_point(|(entry, _)| entry.number < end);
        let (mut gaps, mut is_whole, mut ends_in_damage) = (Vec::new(), true, false);
        for next in 0..=seen.len() {
            let (before, after) = (seen[..next].last(), seen.get(next));
            let stretch = before.map_or(0, |(_, location)| location.end() as usize)
                ..after.map_or(bytes.len(), |(_, location)| location.offset() as usize);
            if stretch.is_empty() {
                continue;
            }
            is_whole = false;
            let missing = before.map_or(segment.first, |(entry, _)| entry.number + 1);
            // A bad sector reads as zeros too, but the adds in it may have been saved.
            let is_torn = || !file.has_bad_sectors() && looks_torn(bytes, &stretch);
            if missing >= end || (missing > durable && is_torn()) {
                tracing::info!(region = &*self.region, missing, "a crash cut a call short");
                kept = kept.min(next);
                break;
            }
            ends_in_damage = after.is_none();
            let numbers = missing..after.map_or(end, |(entry, _)| entry.number.min(end));
            gaps.push(Gap { numbers, bytes: stretch.len() });
        }
        if let Some(&(last, _)) = seen[..kept].last()
            && (durable + 1..last.call_end).contains(&last.number)
            && !ends_in_damage
        {
            kept = seen[..kept]
                .partition_point(|(it, _)| it.call_end < last.call_end || it.number <= durable);
        }
        let is_clean = is_whole && kept == seen.len();
        seen.truncate(kept);

        let unproven = &seen[seen.partition_point(|(entry, _)| entry.number <= durable)..];
        let unproven = match unproven.first().zip(unproven.last()) {
            // What was read around a bad sector came from the disk, and can't be written again.
            Some(((_, first), (_, last))) if !file.has_bad_sectors() => first.offset()..last.end(),
            _ => 0..0,
        };
        // A folder may have begun as a copy of another region's.
        let own = seen.iter().filter(|(entry, _)| entry.region == &*self.region);
        let lines = Vec::from_iter(own.map(|(entry, location)| self.line(entry, *location)));
        let fault = if file.has_bad_sectors() { Fault::Unreadable } else { Fault::Destroyed };
        let is_clean = is_clean && lines.len() == seen.len();
        let ends_blank = bytes.ends_with(&[0; ALIGN]);
        Ok(Some(Scan { size, lines, gaps, fault, unproven, is_clean, ends_blank }))
    }

    /// Makes bytes durable that a scan has read, and that may be in the page cache only.
    pub fn prove(&self, segment: Segment, bytes: &Range<u64>) -> Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let Some(file) = self.open(segment)? else { return Ok(()) };
        let end = bytes.end.min(file.size()?);
        // After a failed sync the page cache shows bytes that only writing them again will save.
        for offset in (bytes.start..end).step_by(WRITE_BYTES) {
            let mut piece = vec![0; WRITE_BYTES.min((end - offset) as usize)];
            file.read_at(offset, &mut piece)?;
            file.write_at(offset, &piece)?;
        }
        Ok(file.sync()?)
    }
}

/// Whether a power loss could have left the first entry of this unreadable stretch: it ends early,
/// or has a sector that was never written.
fn looks_torn(bytes: &[u8], gap: &Range<usize>) -> bool {
    let stretch = &bytes[gap.clone()];
    let mut lengths = (0..=stretch.len().min(MAX_ENTRY_BYTES)).step_by(ALIGN);
    if lengths.any(|len| sealed::checked_body(&stretch[..len], gap.start as u64).is_some()) {
        // Only its magic or its length is wrong.
        return false;
    }
    let entry = match sealed::claimed_len(stretch) {
        Some(len) if len > stretch.len() && gap.end == bytes.len() => return true,
        Some(len) if (2 * ALIGN..=stretch.len()).contains(&len) => &stretch[..len],
        _ if stretch.len() < ALIGN => return true,
        _ => stretch,
    };
    let to_boundary = gap.start.next_multiple_of(SECTOR_BYTES) - gap.start;
    let (head, rest) = entry.split_at(to_boundary.min(entry.len()));
    let is_blank = |sector: &[u8]| !sector.is_empty() && sector.iter().all(|&byte| byte == 0);
    // A vector may have zeros of its own.
    let has_blank = || rest.chunks(SECTOR_BYTES).any(is_blank) && !is_one_bit_off(entry, gap.start);
    entry.ends_with(&[0]) || is_blank(head) || has_blank()
}

/// Whether flipping one bit would make these bytes an intact entry.
fn is_one_bit_off(entry: &[u8], offset: usize) -> bool {
    let mut entry = entry[..entry.len().min(MAX_ENTRY_BYTES)].to_vec();
    (0..8 * entry.len()).any(|bit| {
        entry[bit / 8] ^= 1 << (bit % 8);
        let is_intact = sealed::checked_body(&entry, offset as u64).is_some();
        entry[bit / 8] ^= 1 << (bit % 8);
        is_intact
    })
}
