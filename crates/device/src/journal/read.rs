//! Reading the journal at an open, whatever a crash or the disk has left of its two files.

use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use cellsync_host::files::lone_difference;
use cellsync_host::{File, Host, fetch};

use super::record::{Generation, Record};
use super::vote::vote;
use super::{Journal, NAMES, PAGE_BYTES};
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
    /// Whether all copies have lost the same records.
    pub has_lost_entries: bool,
    /// Whether any copy has lost some, in a way that no crash explains.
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

    /// Its two copies, unless its size has changed.
    fn presumed_copies(&self) -> [&[u8]; 2] {
        self.bytes().split_at(self.bytes().len() / 2).into()
    }

    /// What it has of its two copies, each without the zeros at its end.
    fn copies(&self, generation: Generation) -> [&[u8]; 2] {
        let mut copies = self.bytes().chunks(generation.capacity.max(PAGE_BYTES) as usize);
        [(); 2].map(|()| trim_zeros(copies.next().unwrap_or_default()))
    }

    /// Whether the disk gives either copy's bytes at `start`, and so shows if a batch begins there.
    fn shows(&self, start: u64, generation: Generation) -> bool {
        let reads = |offset| self.file.iter().any(|it| it.read_at(offset, &mut [0; ALIGN]).is_ok());
        start == generation.capacity || reads(start) || reads(generation.capacity + start)
    }
}

/// The generation of the first intact record in `copies`.
fn generation_in(copies: &[&[u8]]) -> Result<Option<Generation>> {
    let mut places =
        copies.iter().flat_map(|it| (0..it.len()).step_by(ALIGN).map(move |at| (it, at)));
    let first = places.find_map(|(copy, start)| Record::at(copy, start).transpose());
    Ok(first.transpose()?.map(|record| record.header.generation))
}

fn trim_zeros(mut bytes: &[u8]) -> &[u8] {
    while let Some(rest) = bytes.strip_suffix(&[0; 256]).or_else(|| bytes.strip_suffix(&[0])) {
        bytes = rest;
    }
    bytes
}

/// What the two files hold of one generation.
#[derive(Default)]
struct Merged<'a> {
    generation: Generation,
    /// By file.
    copies: [[&'a [u8]; 2]; 2],
    /// The files that have no record of another generation.
    current: Vec<usize>,
    /// The intact records, each from the first copy that has it.
    records: Vec<Record<'a>>,
    /// How many copies it took to find them.
    copies_used: usize,
    /// Where the batches end that were written in full.
    end: usize,
    /// Whether no record before that is missing from all copies.
    is_whole: bool,
}

impl<'a> Merged<'a> {
    /// The `halves` are of these `generations`. A record that all their copies lack may be in `voted`.
    fn read(
        halves: &'a [Half; 2],
        generations: [Option<Generation>; 2],
        generation: Generation,
        voted: &'a [u8],
    ) -> Result<Merged<'a>> {
        let copies = halves.each_ref().map(|half| half.copies(generation));
        let current = (0..2).filter(|&at| generations[at].is_none_or(|it| it == generation));
        let mut merged =
            Merged { generation, copies, current: current.collect(), ..Merged::default() };
        let sources = [copies.as_flattened(), &[voted]].concat();
        let (mut start, mut expected, mut first_gap, mut last_gap) = (0, 0, None, None);
        while copies.as_flattened().iter().any(|copy| start < copy.len()) {
            let Some((copy, record)) = merged.find(&sources, start)? else {
                start += ALIGN;
                continue;
            };
            merged.copies_used = merged.copies_used.max(copy + 1);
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

    /// The first of `copies` that has a record at `start`, and that record.
    fn find(&self, copies: &[&'a [u8]], start: usize) -> Result<Option<(usize, Record<'a>)>> {
        for (at, copy) in copies.iter().enumerate() {
            match Record::at(copy, start)? {
                Some(record) if record.header.generation == self.generation => {
                    return Ok(Some((at, record)));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// Whether it lacks records, in a way that no crash explains.
    fn has_lost_entries(&self) -> bool {
        // More than a flipped bit or two is some of a batch.
        let has_tail =
            |copy: &&[u8]| copy.iter().skip(self.end).filter(|&&it| it != 0).count() > ALIGN;
        // One file is synced before the other is written, so a crash can't have torn both.
        let tails = self.current.iter().filter(|&&at| self.copies[at].iter().any(has_tail));
        tails.count() == 2 || (!self.is_whole && !self.records.is_empty())
    }

    /// Whether its files have nothing beside these records.
    fn leaves_nothing(&self) -> bool {
        let mut copies = self.current.iter().flat_map(|&at| self.copies[at]);
        self.is_whole && copies.all(|copy| copy.len() <= self.end)
    }

    /// Whether a copy has each of these records.
    fn are_in(&self, copy: &'a [u8], records: &[Record<'_>]) -> bool {
        records.iter().all(|record| matches!(self.find(&[copy], record.start), Ok(Some(_))))
    }

    /// The records before the last batch, and those of the last batch.
    fn split_last_batch(&self) -> (&[Record<'a>], &[Record<'a>]) {
        let start = self.records.last().map_or(0, |last| last.header.batch_start as usize);
        self.records.split_at(self.records.partition_point(|record| record.start < start))
    }

    /// Whether a copy has lost anything in a way that no crash explains.
    fn is_damaged(&self, copy: &'a [u8]) -> bool {
        let has_rotted =
            |other: &&[u8]| lone_difference(copy, other).is_some_and(|at| at < self.end);
        !self.are_in(copy, self.split_last_batch().0)
            || self.copies.as_flattened().iter().any(has_rotted)
    }

    /// Whether all copies end alike, so that a batch can be appended. That spares reading all of them.
    fn copies_agree(&self) -> bool {
        let last_records = match self.split_last_batch() {
            ([], [.., end_of_snapshot]) => std::slice::from_ref(end_of_snapshot),
            (_, last_batch) => last_batch,
        };
        let ends_alike =
            |copy: &&'a [u8]| copy.len() == self.end && self.are_in(copy, last_records);
        self.is_whole && self.copies_used == 1 && self.copies.as_flattened().iter().all(ends_alike)
    }
}

impl Journal {
    /// Reads the journal in `dir`, and changes nothing. Unless `thorough`, it looks only at the end
    /// of a copy that it doesn't need.
    pub fn load(host: &Host, dir: &Path, thorough: bool) -> Result<Loaded> {
        let mut paths = NAMES.map(|name| dir.join(name));
        let halves = [Half::open(host, &paths[0])?, Half::open(host, &paths[1])?];
        let [first, _] = halves[0].presumed_copies();
        fetch(first);
        // Of the other copies, only the spare room at the end is sure to be read.
        let start = if thorough { 0 } else { trim_zeros(first).len() };
        halves
            .iter()
            .flat_map(Half::presumed_copies)
            .flat_map(|it| it.get(start..))
            .for_each(fetch);
        let [a, b] = halves.each_ref().map(|half| generation_in(&half.presumed_copies()));
        let generations = [a?, b?];
        let mut distinct = Vec::from_iter(generations.into_iter().flatten());
        distinct.dedup();
        let candidates = distinct.iter().map(|&it| Merged::read(&halves, generations, it, &[]));
        // A crash may have torn the newer generation's snapshot.
        let best = (candidates.collect::<Result<Vec<_>>>()?.into_iter())
            .max_by_key(|merged| (merged.is_whole, merged.end > 0, merged.generation));
        let mut merged = best.unwrap_or(Merged { current: vec![0, 1], ..Merged::default() });
        let voters = merged.current.iter().filter(|_| !merged.leaves_nothing());
        let voters = voters.flat_map(|&at| halves[at].presumed_copies().map(trim_zeros));
        let (voted, mut is_mended) = (vote(&Vec::from_iter(voters)), false);
        if let Some(generation) = generation_in(&[&voted])?
            && (distinct.is_empty() || generation == merged.generation)
        {
            let mended = Merged::read(&halves, generations, generation, &voted)?;
            is_mended = mended.records.len() > merged.records.len();
            merged = mended;
        }
        let Merged { generation, copies, end, is_whole, .. } = merged;

        let is_in_doubt =
            !is_whole || !merged.current.iter().any(|&at| halves[at].shows(end as u64, generation));
        let is_of_no_help = |at: usize| halves[at].is_refused() || generations[at].is_none();
        // The entries may well be intact, and a new journal would lose the deletes among them.
        if is_in_doubt && halves.iter().any(Half::is_refused) && (0..2).all(is_of_no_help) {
            let [a, b] = paths.each_ref().map(|path| path.display());
            return Err(Error::Damaged(format!(
                "the disk refuses to read {a} and {b}: try again, or remove them"
            )));
        }
        let has_lost_entries = merged.has_lost_entries();
        merged.records.retain(|record| has_lost_entries || record.end <= end);
        let mut table = Table::default();
        for entry in merged.records.iter().flat_map(Record::entries) {
            table.replay(entry?);
        }
        table.finish_replay();

        let written = merged.current.iter().filter(|&&at| !halves[at].bytes().is_empty());
        let has_rotted = |copy| is_mended && lone_difference(copy, &voted).is_some();
        let has_damaged_copy = thorough
            && written.flat_map(|&at| copies[at]).any(|it| merged.is_damaged(it) || has_rotted(it));
        let agree = merged.copies_agree() && !halves.iter().any(Half::is_refused);
        if !agree && (1..=2).contains(&merged.copies_used) {
            // The first file has every record.
            paths.reverse();
        }
        let files = halves[0].file.clone().zip(halves[1].file.clone()).filter(|_| agree);
        let last = merged.records.last().filter(|_| agree);
        let last_read = last.map(|it| copies[0][0][it.header.batch_start as usize..end].to_vec());
        let journal = Journal {
            host: host.clone(),
            dir: dir.to_owned(),
            paths,
            generation: distinct.into_iter().fold(generation, Generation::max),
            files: files.map(Into::into),
            end: end as u64,
            last_read: last_read.unwrap_or_default(),
            most_writes: table.write_count(),
        };
        let is_found = !merged.records.is_empty();
        Ok(Loaded { journal, table, is_found, has_lost_entries, has_damaged_copy })
    }
}
