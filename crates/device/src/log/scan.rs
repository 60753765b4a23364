//! Reading a log's folder at open, and telling a torn tail from damage.

use std::ops::Range;
use std::sync::Arc;

use cellsync_host::{File, fetch};

use super::{Entry, Line, Location, Log, SEGMENT, SUMMARY, Segment, Stream, Summary, TEMPORARY};
use crate::sealed::{self, ALIGN};
use crate::{Result, files};

/// The unit in which a power loss drops unsynced bytes.
const SECTOR_BYTES: usize = 512;
/// More than the longest vector, payload and names take.
const MAX_ENTRY_BYTES: usize = 21 << 10;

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
    /// Whether the newest segment can be appended to.
    ends_cleanly: bool,
}

/// What is known of a log before it is read.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    /// The writes up to this one have been synced.
    pub durable: u64,
    /// Whether none of some writes is needed any longer.
    pub are_forgotten: &'a dyn Fn(Range<u64>) -> bool,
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
        let mut segments: Vec<_> =
            self.disk.list(&self.dir)?.iter().filter_map(|n| parse(n)).collect();
        segments.sort_by_key(|segment| segment.serial);
        let mut contents = Contents::default();
        let mut last = 0;
        for (i, mut segment) in segments.iter().copied().enumerate() {
            let end = segments[i + 1..].first().map_or(u64::MAX, |next| next.first);
            let file = self.disk.open(&self.path(&segment, SEGMENT))?;
            segment.size = file.size()?;
            (contents.unproven, contents.ends_cleanly) = (0..0, false);
            let saved =
                files::read(&*self.disk, &self.path(&segment, SUMMARY))?.unwrap_or_default();
            let summary = match sealed::unseal::<Summary>(&saved, 0)? {
                Some((summary, _)) if summary.size == segment.size && !thorough => {
                    segment.has_summary = true;
                    summary
                }
                _ => {
                    let bytes = file.map(0..segment.size)?;
                    fetch(&bytes);
                    self.scan(&*file, &bytes, segment.first..end, known, &mut contents)?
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

    /// Makes what [`Log::load`] found durable, and returns the file to go on appending to.
    pub fn make_durable(&self, contents: &Contents) -> Result<Option<(Arc<dyn File>, u64)>> {
        for name in self.disk.list(&self.dir)?.iter().filter(|name| name.ends_with(TEMPORARY)) {
            self.disk.remove_file(&self.dir.join(name))?;
        }
        let Some(newest) = contents.segments.last() else { return Ok(None) };
        let file = self.disk.open(&self.path(newest, SEGMENT))?;
        // After a failed sync the page cache shows bytes that only writing them again will save.
        let Range { start, end } = contents.unproven;
        for offset in (start..end).step_by(super::WRITE_BYTES) {
            let mut bytes = vec![0; super::WRITE_BYTES.min((end - offset) as usize)];
            file.read_at(offset, &mut bytes)?;
            file.write_at(offset, &bytes)?;
        }
        if start < end {
            file.sync()?;
        }
        self.disk.sync_dir(&self.dir)?;
        // Only the region that the device writes to needs its file open.
        file.close_descriptor();
        Ok(contents.ends_cleanly.then_some((file, newest.size)))
    }

    fn scan(
        &self,
        file: &dyn File,
        bytes: &[u8],
        numbers: Range<u64>,
        known: Known<'_>,
        contents: &mut Contents,
    ) -> Result<Summary> {
        // The next segment began after the last write that was synced, or that an open accepted.
        let mut durable =
            if numbers.end == u64::MAX { known.durable } else { numbers.end.saturating_sub(1) };
        let mut seen = Vec::new();
        // Each unreadable stretch, and how many entries come before it.
        let mut gaps: Vec<(Range<usize>, usize)> = Vec::new();
        let mut offset = 0;
        while offset < bytes.len() {
            if let Some((entry, len)) = sealed::unseal::<Entry>(&bytes[offset..], offset as u64)? {
                durable = durable.max(entry.durable);
                let line = self.line(&entry, Location::new(offset as u64, len));
                seen.push(ScannedEntry { line, call_end: entry.call_end, stream: entry.stream });
                offset += len;
                continue;
            }
            let end = bytes.len().min(offset + ALIGN);
            match gaps.last_mut() {
                Some((gap, _)) if gap.end == offset => gap.end = end,
                _ => gaps.push((offset..end, seen.len())),
            }
            offset = end;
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
            ends_in_damage = gap.end == bytes.len();
            // Only a later entry or segment limits which writes the stretch held.
            let next = seen.get(*before).map_or(u64::MAX, |seen| seen.line.number).min(numbers.end);
            if (known.are_forgotten)(missing..next) {
                // It may be a torn call, and the segment that cut it off has since been trimmed.
                continue;
            }
            contents.damage.push(format!(
                "the capture log of region {} has {} damaged bytes from write {missing} on",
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
        contents.ends_cleanly = gaps.is_empty() && kept == seen.len();
        seen.truncate(kept);

        let unproven = &seen[seen.partition_point(|seen| seen.line.number <= durable)..];
        // What was read around a bad sector came from the disk, and can't be written again.
        if let (Some(first), Some(ScannedEntry { line, .. })) = (unproven.first(), unproven.last())
            && !file.has_bad_sectors()
        {
            contents.unproven = first.line.location.offset()..line.location.end();
        }
        let mut streams: Vec<_> = seen.iter().map(|seen| seen.stream).collect();
        streams.dedup();
        let lines = seen.iter().map(|seen| seen.line).collect();
        Ok(Summary { size: bytes.len() as u64, streams, lines })
    }
}

fn parse(name: &str) -> Option<Segment> {
    let (serial, first) = name.strip_suffix(SEGMENT)?.strip_suffix('.')?.split_once('-')?;
    Some(Segment {
        serial: serial.parse().ok()?,
        first: first.parse().ok()?,
        size: 0,
        has_summary: false,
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
    entry.ends_with(&[0]) || is_blank(head) || rest.chunks(SECTOR_BYTES).any(is_blank)
}
