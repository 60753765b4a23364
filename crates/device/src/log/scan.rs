//! Reading a log's folder at open, and telling a torn tail from damage.

use std::collections::BTreeSet;
use std::ops::Range;

use cellsync_host::{File, fetch};

use super::append::Tail;
use super::deletes::CopiedDeletes;
use super::{
    DELETES, Entry, Fault, LEDGER, Line, Location, Log, SECTOR_BYTES, SEGMENT, SUMMARY, Segment,
    Stream, Summary, TEMPORARY, entries, mend_delete,
};
use crate::sealed::{self, ALIGN};
use crate::{Result, files};

/// The numbers left free after an end that couldn't be read, for the writes that it may have.
pub const UNSEEN_WRITES: u64 = 1 << 26;
/// More than the longest vector, payload and names take.
pub(super) const MAX_ENTRY_BYTES: usize = 21 << 10;

/// What a folder holds, apart from its lines.
#[derive(Debug, Default)]
pub struct Contents {
    pub segments: Vec<Segment>,
    /// By rising base.
    pub streams: Vec<Stream>,
    /// A description of each damaged stretch.
    pub damage: Vec<String>,
    /// The newest segment's writes that nothing proves to be durable.
    unproven: Range<u64>,
    /// The size of the copy of the newest segment's deletes, if that segment can be appended to.
    clean_copies: Option<u64>,
    /// Whether the newest segment ends in what the disk didn't give, which may be any writes.
    pub has_unread_end: bool,
    /// The bytes that its deletes take, of those not known to be durable.
    pub late_delete_bytes: u64,
    /// The same as `unproven`, for writes that an earlier open had missed.
    pub returned: Vec<Unproven>,
}

/// What a segment holds, when it is read again.
pub struct Found {
    pub segment: Segment,
    /// The numbers that it can hold.
    pub span: Range<u64>,
    pub streams: Vec<Stream>,
    pub lines: Vec<Line>,
}

/// The bytes of a segment whose writes nothing proves to be durable.
pub type Unproven = (Segment, Range<u64>);

impl Contents {
    pub fn unproven(&self) -> Vec<Unproven> {
        let newest = self.segments.last().map(|newest| (*newest, self.unproven.clone()));
        self.returned.iter().cloned().chain(newest).collect()
    }
}

/// What is known of a log before it is read.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    /// The writes up to this one have been synced.
    pub durable: u64,
    /// Whether none of some writes is needed any longer.
    pub are_forgotten: &'a dyn Fn(Range<u64>) -> bool,
    /// The names of segments that were there.
    pub segments: &'a [(u32, u64)],
}

/// An intact entry, less its content.
struct ScannedEntry {
    line: Line,
    call_end: u64,
    stream: Stream,
}

impl Log {
    /// Passes each write's line to `take`, by rising number, and changes nothing. Unless `thorough`,
    /// it trusts the summaries.
    pub fn load(
        &self,
        known: Known<'_>,
        thorough: bool,
        mut take: impl FnMut(Line),
    ) -> Result<Contents> {
        let mut contents = Contents::default();
        let mut last = 0;
        for (mut segment, span) in self.list(known.segments)? {
            let end = span.end;
            let size = self.open(&segment)?.map(|file| file.size()).transpose()?;
            (contents.unproven, contents.clean_copies, contents.has_unread_end) =
                (0..0, None, false);
            let saved = files::read(&*self.disk, &self.path(&segment, SUMMARY));
            let saved = files::if_readable(saved)?.flatten().unwrap_or_default();
            let summary = match sealed::unseal::<Summary>(&saved, 0)? {
                Some((summary, _)) if size.is_none_or(|size| size == summary.size && !thorough) => {
                    segment.size = summary.size;
                    (segment.has_summary, segment.fault) =
                        (true, size.is_none().then_some(Fault::Unreadable));
                    summary
                }
                _ => {
                    // The next segment began after the last write that was synced, or that an open
                    // accepted.
                    let durable =
                        if end == u64::MAX { known.durable } else { end.saturating_sub(1) };
                    self.read_through(&mut segment, end, Known { durable, ..known }, &mut contents)?
                }
            };
            for stream in summary.streams {
                if contents.streams.last().is_none_or(|before| before.base < stream.base) {
                    contents.streams.push(stream);
                }
            }
            for line in summary.lines {
                if (last + 1..end).contains(&line.number) {
                    last = line.number;
                    take(line);
                }
            }
            contents.segments.push(segment);
        }
        Ok(contents)
    }

    /// The segments of which any file is there, each with the numbers that it can hold. One that is
    /// only `known` still cuts off the one before.
    pub fn list(&self, known: &[(u32, u64)]) -> Result<Vec<(Segment, Range<u64>)>> {
        let mut segments: Vec<_> =
            self.disk.list(&self.dir)?.iter().filter_map(|name| parse(name)).collect();
        segments.sort_by_key(Segment::name);
        segments.dedup();
        let names =
            BTreeSet::from_iter(segments.iter().map(Segment::name).chain(known.iter().copied()));
        let end = |name| names.range(name..).nth(1).map_or(u64::MAX, |&(_, first)| first);
        Ok(segments.iter().map(|it| (*it, it.first..end(it.name()))).collect())
    }

    /// Whether its folder is missing, or has neither a ledger nor a segment.
    pub fn is_blank(&self) -> Result<bool> {
        let names = files::if_found(self.disk.list(&self.dir))?.unwrap_or_default();
        Ok(!names.iter().any(|name| name.starts_with(LEDGER) || parse(name).is_some()))
    }

    /// Reads again the segments whose numbers are sought. `last_durable` gives the last of some
    /// numbers that is known to have been synced.
    pub fn seek(
        &self,
        segments: &[(u32, u64)],
        last_durable: impl Fn(&Range<u64>) -> u64,
        is_sought: impl Fn(&Range<u64>) -> bool,
    ) -> Result<(Vec<Found>, Vec<Unproven>)> {
        let read = |(mut segment, span): (Segment, Range<u64>)| {
            let known = Known { durable: last_durable(&span), are_forgotten: &|_| false, segments };
            let mut contents = Contents::default();
            let Summary { streams, lines, .. } =
                self.read_through(&mut segment, span.end, known, &mut contents)?;
            Ok((Found { segment, span, streams, lines }, (segment, contents.unproven)))
        };
        self.list(segments)?.into_iter().filter(|(_, span)| is_sought(span)).map(read).collect()
    }

    /// Makes a summary of the writes below `end`, from a segment and the copy of its deletes.
    fn read_through(
        &self,
        segment: &mut Segment,
        end: u64,
        known: Known<'_>,
        contents: &mut Contents,
    ) -> Result<Summary> {
        let deletes = self.copied_deletes(segment)?;
        let (mut writes, is_clean) = match self.open(segment)? {
            Some(file) => self.scan(&*file, segment, end, known, &deletes, contents)?,
            None => {
                (segment.fault, contents.has_unread_end) = (Some(Fault::Unreadable), true);
                (Vec::new(), false)
            }
        };
        let intact = writes.len();
        contents.late_delete_bytes = deletes.bytes_after(known.durable);
        self.add_copies(&mut writes, &deletes, known.durable, end);
        let last = writes.last().map_or(0, |(line, _)| line.number);
        let is_clean = is_clean && writes.len() == intact && deletes.last() <= last;
        contents.clean_copies = deletes.clean_size.filter(|_| is_clean);
        let (lines, mut streams): (Vec<_>, Vec<_>) = writes.into_iter().unzip();
        streams.dedup();
        Ok(Summary { size: segment.size, streams, lines })
    }

    /// Tidies what [`Log::load`] found, and returns where to go on appending.
    pub fn resume(&self, contents: &Contents) -> Result<Option<Tail>> {
        for name in self.disk.list(&self.dir)?.iter().filter(|name| name.ends_with(TEMPORARY)) {
            self.disk.remove_file(&self.dir.join(name))?;
        }
        let Some(newest) = contents.segments.last() else { return Ok(None) };
        self.sync_copies(newest)?;
        let Some(file) = self.open(newest)? else { return Ok(None) };
        self.disk.sync_dir(&self.dir)?;
        // Only the region that the device writes to needs its file open.
        file.close_descriptor();
        Ok(contents.clean_copies.map(|copied| Tail { segment: *newest, file, copied }))
    }

    /// Makes writes durable that have been read, and may be in the page cache only.
    pub fn prove(&self, unproven: &[Unproven]) -> Result<()> {
        for (segment, bytes) in unproven.iter().filter(|it| !it.1.is_empty()) {
            self.sync_copies(segment)?;
            let Some(file) = self.open(segment)? else { continue };
            sync_again(&*file, bytes.start..bytes.end.min(file.size()?))?;
        }
        Ok(())
    }

    /// The delete that an unreadable stretch is, but for one bit, and the last write synced before it.
    fn mend(&self, bytes: &[u8], gap: &Range<usize>) -> Result<Option<(ScannedEntry, u64)>> {
        let (mut stretch, offset) = (bytes[gap.clone()].to_vec(), gap.start as u64);
        mend_delete(&mut stretch, offset);
        Ok(sealed::unseal(&stretch, offset)?.map(|(entry, len): (Entry<'_>, _)| {
            (self.scanned(&entry, Location::new(offset, len)), entry.durable)
        }))
    }

    fn scanned(&self, entry: &Entry<'_>, location: Location) -> ScannedEntry {
        ScannedEntry {
            line: self.line(entry, location),
            call_end: entry.call_end,
            stream: entry.stream,
        }
    }

    /// A segment's intact writes below `end`, and whether it has nothing else.
    fn scan(
        &self,
        file: &dyn File,
        segment: &mut Segment,
        end: u64,
        known: Known<'_>,
        deletes: &CopiedDeletes,
        contents: &mut Contents,
    ) -> Result<(Vec<(Line, Stream)>, bool)> {
        segment.size = file.size()?;
        let (bytes, numbers) = (&*file.map(0..segment.size)?, segment.first..end);
        fetch(bytes);
        let (mut durable, mut seen, mut offset) = (known.durable, Vec::new(), 0);
        // Each unreadable stretch, and how many entries come before it.
        let mut gaps: Vec<(Range<usize>, usize)> = Vec::new();
        for (entry, location) in entries(bytes)? {
            gaps.push((offset..location.offset() as usize, seen.len()));
            (durable, offset) = (durable.max(entry.durable), location.end() as usize);
            seen.push(self.scanned(&entry, location));
        }
        gaps.push((offset..bytes.len(), seen.len()));
        gaps.retain(|(gap, _)| !gap.is_empty());
        let is_whole = gaps.is_empty();
        for at in (0..gaps.len()).rev() {
            let Some((delete, synced)) = self.mend(bytes, &gaps[at].0)? else { continue };
            let (region, number) = (&self.region, delete.line.number);
            contents.damage.push(format!(
                "the capture log of region {region} has a flipped bit in the delete {number}, which holds"
            ));
            durable = durable.max(synced);
            seen.insert(gaps.remove(at).1, delete);
            gaps[at..].iter_mut().for_each(|(_, before)| *before += 1);
        }

        let mut kept = seen.partition_point(|seen| seen.line.number < numbers.end);
        let mut ends_in_damage = false;
        for (gap, before) in &gaps {
            let missing = seen[..*before].last().map_or(numbers.start, |seen| seen.line.number + 1);
            // A bad sector reads as zeros too, but the writes in it may have been saved.
            let is_torn = || !file.has_bad_sectors() && looks_torn(bytes, gap);
            if missing >= numbers.end || (missing > durable && is_torn()) {
                tracing::info!(region = &*self.region, missing, "a crash cut a call short");
                kept = kept.min(*before);
                break;
            }
            // Only a later entry or segment limits which writes the stretch held.
            let next = seen.get(*before).map_or(u64::MAX, |seen| seen.line.number).min(numbers.end);
            let synced = missing..next.min(durable + 1);
            let is_unused =
                |it: u64| is_left_free(it..synced.end) && (known.are_forgotten)(it..synced.end);
            let first_uncopied = synced.clone().find(|&it| !deletes.has(it));
            if !synced.is_empty() && first_uncopied.is_none_or(is_unused) && is_torn() {
                // An open has accepted a torn call of deletes, whose copies were whole, or couldn't
                // read this end at all.
                continue;
            }
            ends_in_damage = gap.end == bytes.len();
            segment.fault =
                Some(if file.has_bad_sectors() { Fault::Unreadable } else { Fault::Destroyed });
            contents.has_unread_end = ends_in_damage && file.has_bad_sectors();
            if (known.are_forgotten)(missing..next) {
                // It may be a torn call, and the segment that cut it off has since been trimmed.
                continue;
            }
            let kind = if file.has_bad_sectors() { "unreadable" } else { "damaged" };
            contents.damage.push(format!(
                "the capture log of region {} has {} {kind} bytes from write {missing} on",
                self.region,
                gap.len()
            ));
        }
        if let Some(&ScannedEntry { line, call_end, .. }) = seen[..kept].last()
            && (durable + 1..call_end).contains(&line.number)
            && !ends_in_damage
        {
            kept = seen[..kept]
                .partition_point(|seen| seen.call_end < call_end || seen.line.number <= durable);
        }
        let is_clean = is_whole && kept == seen.len();
        seen.truncate(kept);

        let unproven = &seen[seen.partition_point(|seen| seen.line.number <= durable)..];
        // What was read around a bad sector came from the disk, and can't be written again.
        if let (Some(first), Some(ScannedEntry { line, .. })) = (unproven.first(), unproven.last())
            && !file.has_bad_sectors()
        {
            contents.unproven = first.line.location.offset()..line.location.end();
        }
        Ok((seen.iter().map(|seen| (seen.line, seen.stream)).collect(), is_clean))
    }
}

/// Whether these are the rest of the numbers that opens have left free, and no others.
fn is_left_free(numbers: Range<u64>) -> bool {
    (numbers.end - numbers.start - 1) % UNSEEN_WRITES >= UNSEEN_WRITES / 2
}

fn sync_again(file: &dyn File, Range { start, end }: Range<u64>) -> Result<()> {
    // After a failed sync the page cache shows bytes that only writing them again will save.
    for offset in (start..end).step_by(super::WRITE_BYTES) {
        let mut bytes = vec![0; super::WRITE_BYTES.min((end - offset) as usize)];
        file.read_at(offset, &mut bytes)?;
        file.write_at(offset, &bytes)?;
    }
    if start < end {
        file.sync()?;
    }
    Ok(())
}

fn parse(name: &str) -> Option<Segment> {
    let (stem, _) =
        name.split_once('.').filter(|(_, it)| [SEGMENT, SUMMARY, DELETES].contains(it))?;
    let (serial, first) = stem.split_once('-')?;
    Some(Segment {
        serial: serial.parse().ok()?,
        first: first.parse().ok()?,
        size: 0,
        has_summary: false,
        fault: None,
    })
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
