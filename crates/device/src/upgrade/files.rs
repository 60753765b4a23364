//! Reading the files of an earlier release's log.

use std::collections::BTreeMap;
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_host::files::read;
use serde::Deserialize;

use super::ledger::{Absence, Event, Ledger};
use crate::double_write::DoubleWriteFile;
use crate::files::if_readable;
use crate::log::{Fault, Line, Location, Log, Segment, Stream};
use crate::{Result, sealed};

const LEDGER: &str = "ledger";
/// Beside a closed segment: the number, key and location of each of its writes.
const SUMMARY: &str = "sum";
/// Beside a segment: a second copy of its deletes.
const DELETES: &str = "del";
/// Two copies of what has happened while writes were absent.
const MISSED: [&str; 2] = ["missed.a", "missed.b"];

/// All that the folder of an old log holds, but for the contents of its adds.
pub struct OldLog {
    pub ledger: Ledger,
    pub has_ledger: bool,
    /// Each write of which anything can be read, by its number.
    pub lines: BTreeMap<u64, Line>,
    /// Each segment that is there or is known to have been, with its size if it can be read whole.
    pub segments: BTreeMap<Segment, Option<u64>>,
    /// Whether the newest segment is missing, or the disk refuses its end.
    pub has_unread_end: bool,
    /// The last write to each key that was made while others were absent, unless that list is lost.
    pub written_meanwhile: Option<BTreeMap<u64, u64>>,
    /// What is wrong with the ledger, or with the log as the ledger knew it.
    pub damage: Vec<String>,
}

#[derive(Deserialize)]
struct Summary {
    _size: u64,
    streams: Vec<Stream>,
    /// Each write's number, key and location, and whether it is a delete.
    lines: Vec<(u64, Key, Location, bool)>,
}

fn is_old(name: &str) -> bool {
    let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
    [LEDGER, "missed", "forgotten"].contains(&stem) || [SUMMARY, DELETES].contains(&extension)
}

fn old_names(log: &Log) -> Result<Vec<String>> {
    Ok(log.names()?.into_iter().filter(|name| is_old(name)).collect())
}

/// Removes all but the segments. Call it only once the journal has the log's writes.
pub fn remove_old_files(log: &Log) -> Result<()> {
    let names = old_names(log)?;
    for name in &names {
        log.disk.remove_file(&log.dir.join(name))?;
    }
    if names.is_empty() { Ok(()) } else { log.sync_folder() }
}

/// A file's bytes. One that is missing or can't be read has none.
fn bytes_of(log: &Log, name: &str) -> Result<Vec<u8>> {
    Ok(if_readable(read(&*log.disk, &log.dir.join(name)))?.flatten().unwrap_or_default())
}

impl OldLog {
    /// There is none unless the log has files that only earlier releases wrote.
    pub fn read(log: &Log) -> Result<Option<OldLog>> {
        let names = old_names(log)?;
        if names.is_empty() {
            return Ok(None);
        }
        let (file, ledger) = DoubleWriteFile::open::<Ledger>(log.disk.clone(), &log.dir, LEDGER)?;
        // Without its ledger, a log would bring back what the cloud has deleted.
        file.check_readable()?;
        let (has_ledger, ledger) = (ledger.is_some(), ledger.unwrap_or_default());
        let beside = names.iter().filter_map(|name| Segment::of_stem(name.split_once('.')?.0));
        let named = ledger.segments.iter().map(|&(serial, first)| Segment { first, serial });
        let segments = log.list()?.into_iter().chain(beside).chain(named);
        let mut old = OldLog {
            segments: segments.map(|segment| (segment, None)).collect(),
            written_meanwhile: written_meanwhile(log, &ledger.absence)?,
            damage: Vec::new(),
            ledger,
            has_ledger,
            lines: BTreeMap::new(),
            has_unread_end: false,
        };
        let segments = Vec::from_iter(old.segments.keys().copied());
        let ends = segments.iter().skip(1).map(|next| next.first).chain([u64::MAX]);
        for (&segment, end) in segments.iter().zip(ends) {
            old.read_segment(log, segment, segment.first..end)?;
        }
        if !has_ledger && !old.lines.is_empty() {
            old.damage.push(format!("the ledger of region {} is lost", log.region));
        }
        let kept = old.ledger.runs().filter(|(_, state)| state.is_some()).flat_map(|(it, _)| it);
        // The open describes the segments that can't be read whole.
        let is_cut_off = |number: &u64| {
            let holder = old.segments.range(..Segment { first: number + 1, serial: 0 }).next_back();
            !old.lines.contains_key(number) && holder.is_some_and(|(_, size)| size.is_some())
        };
        if let lost @ 1.. = kept.filter(is_cut_off).count() {
            old.damage
                .push(format!("the capture log of region {} has lost {lost} writes", log.region));
        }
        Ok(Some(old))
    }

    fn read_segment(&mut self, log: &Log, segment: Segment, span: Range<u64>) -> Result<()> {
        // The next segment began after the last write that was synced.
        let durable = if span.end == u64::MAX { self.ledger.written() } else { span.end - 1 };
        let scan = log.scan(segment, span.end, durable)?;
        let is_whole = scan.as_ref().is_some_and(|scan| scan.gaps.is_empty());
        self.segments.insert(segment, scan.as_ref().map(|scan| scan.size).filter(|_| is_whole));
        self.has_unread_end = scan.as_ref().is_none_or(|scan| {
            scan.fault == Fault::Unreadable
                && scan.gaps.last().is_some_and(|gap| gap.numbers.end == span.end)
        });
        let mut lines = Vec::new();
        if let Some(scan) = scan {
            // A disk that is read-only or full can't be helped.
            _ = log.prove(segment, &scan.unproven);
            lines = scan.lines;
        }
        if !is_whole {
            let beside = |extension| bytes_of(log, &format!("{}.{extension}", segment.stem()));
            lines.extend(log.lines_in(&beside(DELETES)?)?);
            lines.extend(summarized_adds(&beside(SUMMARY)?)?);
        }
        for line in lines.into_iter().filter(|line| span.contains(&line.number)) {
            self.lines.entry(line.number).or_insert(line);
        }
        Ok(())
    }
}

/// The adds that a summary lists. It doesn't know their contents.
fn summarized_adds(bytes: &[u8]) -> Result<Vec<Line>> {
    let Some((Summary { streams, lines, .. }, _)) = sealed::unseal(bytes, 0)? else {
        return Ok(Vec::new());
    };
    let add = |(number, key, location, is_delete): (u64, Key, Location, bool)| {
        let stream = *streams.iter().rfind(|stream| stream.base < number).filter(|_| !is_delete)?;
        Some(Line {
            dating: Default::default(),
            number,
            stream,
            time: number,
            key,
            content_hash: 0,
            location,
            deleted_key: None,
        })
    };
    Ok(lines.into_iter().filter_map(add).collect())
}

fn written_meanwhile(log: &Log, absence: &Absence) -> Result<Option<BTreeMap<u64, u64>>> {
    let (mut events, mut offset) = (absence.newest_events.clone(), 0);
    for name in MISSED {
        let bytes = bytes_of(log, name)?;
        while let Some(rest) =
            bytes.get(offset as usize..).filter(|_| offset < absence.listed_bytes)
            && let Some((listed, len)) = sealed::unseal::<Vec<Event>>(rest, offset)?
        {
            events.extend(listed);
            offset += len as u64;
        }
    }
    let mut last = BTreeMap::new();
    for event in events {
        if let Event::Written { key, number } | Event::Forgotten { key, number, .. } = event {
            last.entry(key.0).and_modify(|last| *last = number.max(*last)).or_insert(number);
        }
    }
    Ok((offset >= absence.listed_bytes).then_some(last))
}
