//! Reading the journal at an open, whatever a crash or the disk has left of its two files.

use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use cellsync_host::files::lone_difference;
use cellsync_host::{File, Host, fetch};

use super::record::{Batch, Generation, Record};
use super::{Journal, NAMES, PAGE_BYTES, SLACK_SHARE};
use crate::files::{if_found, if_readable, insist};
use crate::sealed::ALIGN;
use crate::table::Table;
use crate::{Error, Result};

/// What an open has read.
#[derive(Debug)]
pub struct Loaded {
    pub journal: Journal,
    pub table: Table,
    /// Whether there was any batch.
    pub is_found: bool,
    /// Whether both files have lost the same records.
    pub has_lost_entries: bool,
    /// Whether either file has, in a way that no crash explains.
    pub has_damaged_copy: bool,
}

/// One of the two files.
#[derive(Default)]
struct Half {
    /// None if it is missing or won't open.
    file: Option<Arc<dyn File>>,
    bytes: Option<Box<dyn Deref<Target = [u8]>>>,
    wont_open: bool,
}

impl Half {
    fn open(host: &Host, path: &Path) -> Result<Half> {
        let Some(opened) = if_readable(if_found(insist(|| host.disk.open(path))))? else {
            return Ok(Half { wont_open: true, ..Half::default() });
        };
        let Some(file) = opened else { return Ok(Half::default()) };
        let bytes = insist(|| file.map(0..file.size()?))?;
        Ok(Half { file: Some(file), bytes: Some(Box::new(bytes)), wont_open: false })
    }

    fn bytes(&self) -> &[u8] {
        self.bytes.as_deref().map_or(&[], Deref::deref)
    }

    /// Whether the disk has refused any of it.
    fn is_refused(&self) -> bool {
        self.wont_open || self.file.as_ref().is_some_and(|file| file.has_bad_sectors())
    }

    /// The generation of its first intact record.
    fn generation(&self) -> Result<Option<Generation>> {
        let mut offsets = (0..self.bytes().len()).step_by(ALIGN);
        let first = offsets.find_map(|start| Record::at(self.bytes(), start).transpose());
        Ok(first.transpose()?.map(|record| record.header.generation))
    }

    fn record_at(&self, start: usize, generation: Generation) -> Result<Option<Record<'_>>> {
        Ok(Record::at(self.bytes(), start)?.filter(|it| it.header.generation == generation))
    }

    fn is_blank_from(&self, start: usize) -> bool {
        self.bytes().iter().skip(start).all(|&byte| byte == 0)
    }

    /// Whether it has more from `start` on than a flipped bit or two, and so some of a batch.
    fn has_batch_from(&self, start: usize) -> bool {
        self.bytes().iter().skip(start).filter(|&&byte| byte != 0).nth(ALIGN).is_some()
    }

    /// Whether the disk gives its bytes at `start`, and so shows if a batch begins there.
    fn shows(&self, start: usize) -> bool {
        let len = ALIGN.min(self.bytes().len().saturating_sub(start));
        let reads = |file: &Arc<dyn File>| file.read_at(start as u64, &mut [0; ALIGN][..len]);
        start <= self.bytes().len() && self.file.as_ref().is_some_and(|it| reads(it).is_ok())
    }
}

/// What the two files hold of one generation.
#[derive(Default)]
struct Merged<'a> {
    generation: Generation,
    /// The intact records, each from the first file that has it.
    records: Vec<Record<'a>>,
    /// Where the batches end that were written in full.
    end: usize,
    /// Whether no record before that is missing from both files.
    is_whole: bool,
    /// Whether the first file has all of them.
    first_has_all: bool,
}

impl<'a> Merged<'a> {
    /// The second file is read only where the first fails, which halves the reading at an open.
    fn read([first, second]: &'a [Half; 2], generation: Generation) -> Result<Merged<'a>> {
        let len = first.bytes().len().max(second.bytes().len());
        let mut merged = Merged { generation, first_has_all: true, ..Merged::default() };
        let (mut start, mut expected, mut first_gap, mut last_gap) = (0, 0, None, None);
        while start < len {
            let own = first.record_at(start, generation)?;
            let found = if own.is_some() { own } else { second.record_at(start, generation)? };
            let Some(record) = found else {
                start += ALIGN;
                continue;
            };
            merged.first_has_all &= own.is_some();
            if start > expected {
                (first_gap, last_gap) = (first_gap.or(Some(expected)), Some(start));
            }
            let batch_start = record.header.batch_start as usize;
            let is_complete = record.header.ends_batch && last_gap <= Some(batch_start);
            merged.end = if is_complete { record.end } else { batch_start };
            merged.records.push(record);
            (start, expected) = (record.end, record.end);
        }
        merged.is_whole = merged.end > 0 && first_gap.is_none_or(|gap| gap >= merged.end);
        Ok(merged)
    }

    /// Whether a file has each of these records.
    fn are_in(&self, half: &Half, records: &[Record<'_>]) -> Result<bool> {
        for record in records {
            if half.record_at(record.start, self.generation)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Journal {
    /// Reads the journal in `dir`, and changes nothing. Unless `thorough`, it looks only at the end
    /// of a file that it doesn't need.
    pub fn load(host: &Host, dir: &Path, thorough: bool) -> Result<Loaded> {
        let mut paths = NAMES.map(|name| dir.join(name));
        let halves = [Half::open(host, &paths[0])?, Half::open(host, &paths[1])?];
        let [first, second] = halves.each_ref().map(Half::bytes);
        // Of the second file, only the slack and the batches before it are sure to be read.
        let slack = second.len() / SLACK_SHARE as usize + PAGE_BYTES as usize;
        fetch(first);
        fetch(&second[if thorough { 0 } else { second.len().saturating_sub(slack) }..]);
        let generations = [halves[0].generation()?, halves[1].generation()?];
        let mut distinct = Vec::from_iter(generations.into_iter().flatten());
        distinct.dedup();
        let candidates = distinct.iter().map(|&generation| Merged::read(&halves, generation));
        // A crash may have torn the newer generation's snapshot.
        let best = (candidates.collect::<Result<Vec<_>>>()?.into_iter())
            .max_by_key(|merged| (merged.is_whole, merged.end > 0, merged.generation));
        let mut merged = best.unwrap_or_default();

        let is_current = |at: &usize| generations[*at].is_none_or(|it| it == merged.generation);
        let current = Vec::from_iter((0..2).filter(is_current).map(|at| &halves[at]));
        let is_in_doubt = !merged.is_whole || !current.iter().any(|it| it.shows(merged.end));
        let is_of_no_help = |at: usize| halves[at].is_refused() || generations[at].is_none();
        // The entries may well be intact, and a new journal would lose the deletes among them.
        if is_in_doubt && halves.iter().any(Half::is_refused) && (0..2).all(is_of_no_help) {
            let [a, b] = paths.each_ref().map(|path| path.display());
            return Err(Error::Damaged(format!(
                "the disk refuses to read {a} and {b}: try again, or remove them"
            )));
        }
        // One file is synced before the other is written, so a crash can't have torn both.
        let tails = current.iter().filter(|it| it.has_batch_from(merged.end)).count();
        let has_lost_entries = tails == 2 || (!merged.is_whole && !merged.records.is_empty());
        if merged.is_whole && !has_lost_entries {
            merged.records.retain(|record| record.end <= merged.end);
        }
        let mut table = Table::default();
        for entry in merged.records.iter().flat_map(Record::entries) {
            table.replay(entry?);
        }
        table.finish_replay();

        let last_start = merged.records.last().map_or(0, |last| last.header.batch_start as usize);
        let earlier = merged.records.partition_point(|record| record.start < last_start);
        let (earlier, last_batch) = merged.records.split_at(earlier);
        let mut has_damaged_copy = false;
        for half in current.iter().filter(|it| thorough && !it.bytes().is_empty()) {
            has_damaged_copy |= !merged.are_in(half, earlier)?;
        }
        if thorough && let [first, second] = &current[..] {
            let difference = lone_difference(first.bytes(), second.bytes());
            has_damaged_copy |= difference.is_some_and(|at| at < merged.end);
        }
        let last_record = &last_batch[last_batch.len().saturating_sub(1)..];
        let last_records = if last_start == 0 { last_record } else { last_batch };
        let agree = merged.is_whole
            && merged.first_has_all
            && current.iter().all(|it| it.is_blank_from(merged.end))
            && generations[0] == generations[1]
            && merged.are_in(&halves[1], last_records)?
            && !halves.iter().any(Half::is_refused);
        if merged.first_has_all && !agree && !merged.records.is_empty() {
            paths.reverse();
        }
        let snapshot = merged.records.iter().take_while(|it| it.header.batch_start == 0);
        let files = halves[0].file.clone().zip(halves[1].file.clone()).filter(|_| agree);
        let journal = Journal {
            host: host.clone(),
            dir: dir.to_owned(),
            paths,
            generation: distinct.into_iter().max().unwrap_or_default(),
            files: files.map(Into::into),
            snapshot_end: snapshot.last().map_or(0, |last| last.end as u64),
            end: merged.end as u64,
            underestimate: 0,
            unsaved: Batch::default(),
        };
        let is_found = !merged.records.is_empty();
        Ok(Loaded { journal, table, is_found, has_lost_entries, has_damaged_copy })
    }
}
