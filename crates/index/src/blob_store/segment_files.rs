//! The append-only files that blobs lie in. A blob's bytes are never overwritten.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_host::{Advice, File, LostPages, is_unreadable};

use super::folder::Folder;
use super::garbage::Usage;
use super::kind::Stream;
use super::{FORMAT, Location};

/// Blobs start on cache lines. A segment file's header takes the first.
pub(super) const ALIGNMENT: u64 = 64;
const MAGIC: &[u8] = b"cellsync volume\n";
const LEAST_LIMIT_BYTES: u64 = 256 << 10;
const MOST_LIMIT_BYTES: u64 = 16 << 20;

fn file_name(number: u32, stream: Stream) -> String {
    format!("{number:08}.{}", stream.extension())
}

/// Every name that a file of this number could have.
fn file_names(number: u32) -> impl Iterator<Item = String> {
    Stream::ALL.into_iter().map(move |stream| file_name(number, stream))
}

fn parse_file_name(name: &str) -> Option<(u32, Stream)> {
    let number = name.split_once('.')?.0.parse().ok()?;
    Some((number, Stream::ALL.into_iter().find(|&stream| file_name(number, stream) == name)?))
}

/// The last blob may go this far over a limit, so that a large file is whole huge pages and a
/// short rest.
fn capacity_bytes(limit: u64) -> u64 {
    limit + limit / 16
}

#[derive(Debug)]
struct SegmentFile {
    file: Arc<dyn File>,
    stream: Stream,
    size: u64,
    /// The size at which it is full. Its mapping has room for little more.
    limit: u64,
    /// The padded length of the blobs in use.
    live_bytes: u64,
    is_synced: bool,
    /// Whether an earlier handle has failed a read.
    was_reopened: bool,
}

impl SegmentFile {
    fn has_bad_sectors(&self) -> bool {
        self.was_reopened || self.file.has_bad_sectors()
    }

    /// Where the next blob would go.
    fn end(&self) -> u64 {
        self.size.next_multiple_of(ALIGNMENT)
    }
}

#[derive(Debug)]
pub(super) struct SegmentFiles {
    folder: Folder,
    all: BTreeMap<u32, SegmentFile>,
    /// The segment file that each stream appends to.
    current: [Option<u32>; Stream::ALL.len()],
    /// Blobs that the disk had no room for, by the number of a file that will never exist. After
    /// a restart they are missing, and are made again.
    on_heap: BTreeMap<u32, Bytes>,
    /// The names of the files that couldn't be opened. Their blobs are missing.
    unusable: Vec<String>,
    /// Whether the folder couldn't be listed, so that a new number may already have a file.
    may_have_strays: bool,
    next_number: u32,
    largest_blob: u64,
    are_names_synced: bool,
    /// Of all the handles that its files have had.
    pub lost_pages: LostPages,
}

impl SegmentFiles {
    /// Opens every segment file in the folder, given the places that are in use.
    pub fn open<'a>(
        folder: Folder,
        used: impl Iterator<Item = &'a Location> + Clone,
    ) -> io::Result<SegmentFiles> {
        let (mut all, mut current) = (BTreeMap::new(), [None; Stream::ALL.len()]);
        let (mut unusable, mut next_number) = (Vec::new(), 1);
        let (listed, lost_pages) = (folder.list()?, LostPages::default());
        let may_have_strays = listed.is_none();
        let names = listed.unwrap_or_else(|| {
            let numbers = BTreeSet::from_iter(used.clone().map(|location| location.segment));
            numbers.into_iter().flat_map(file_names).collect()
        });
        for (number, stream) in names.iter().filter_map(|name| parse_file_name(name)) {
            next_number = next_number.max(number + 1);
            let Some(file) = folder.open(&file_name(number, stream))? else {
                unusable.push(file_name(number, stream));
                continue;
            };
            let size = file.size()?;
            file.count_lost_pages(&lost_pages);
            file.close_descriptor();
            all.insert(
                number,
                SegmentFile {
                    file,
                    stream,
                    size,
                    limit: size,
                    live_bytes: 0,
                    is_synced: true,
                    was_reopened: false,
                },
            );
            current[stream as usize] = Some(number);
        }
        let mut segments = SegmentFiles {
            folder,
            all,
            current,
            on_heap: BTreeMap::new(),
            unusable,
            may_have_strays,
            next_number,
            largest_blob: 0,
            are_names_synced: true,
            lost_pages,
        };
        for location in used {
            // Neither a missing file's number nor a cut file's tail may be used again.
            segments.next_number = segments.next_number.max(location.segment + 1);
            if !segments.has(location) {
                segments.seal(location.segment);
            }
            segments.add_live(location);
        }
        for number in segments.current.into_iter().flatten() {
            let limit = segments.limit_bytes(segments.all[&number].stream);
            segments.all.entry(number).and_modify(|segment| segment.limit = limit);
        }
        for SegmentFile { file, size, limit, .. } in segments.all.values() {
            if size < limit {
                file.expect_size(capacity_bytes(*limit));
            }
            // A lack of address space must fail here, and not look like damage later.
            file.map(0..1.min(*size))?;
        }
        Ok(segments)
    }

    /// Each file whose handle has failed a read, and its size.
    pub fn failed(&self) -> impl Iterator<Item = (&dyn File, u64)> {
        let files = self.all.values().map(|segment| (&*segment.file, segment.size));
        files.filter(|(file, _)| file.has_bad_sectors())
    }

    /// The names of the files whose handles have failed a read.
    pub fn failed_names(&self) -> impl Iterator<Item = String> {
        let failed = self.all.iter().filter(|(_, segment)| segment.file.has_bad_sectors());
        failed.map(|(&number, segment)| file_name(number, segment.stream))
    }

    /// And their numbers.
    pub fn failed_numbers(&self) -> BTreeSet<u32> {
        let failed = self.all.iter().filter(|(_, segment)| segment.file.has_bad_sectors());
        failed.map(|(&number, _)| number).collect()
    }

    /// Gives the `failed` files new handles and mappings where it can.
    pub fn reopen_failed(&mut self, failed: &BTreeSet<u32>) {
        let reopen = |(&number, segment): (&u32, &mut SegmentFile)| {
            let file = self.folder.reopen(&file_name(number, segment.stream)).ok()?;
            file.count_lost_pages(&self.lost_pages);
            // A lack of address space must not look like damage later.
            file.map(0..1).ok()?;
            file.close_descriptor();
            (segment.file, segment.was_reopened) = (file, true);
            Some(())
        };
        self.all
            .iter_mut()
            .filter(|(number, _)| failed.contains(number))
            .for_each(|it| _ = reopen(it));
    }

    pub fn has(&self, location: &Location) -> bool {
        let size = self.all.get(&location.segment).map_or(0, |segment| segment.size);
        location.len == 0 || location.range().end <= size || self.is_on_heap(location)
    }

    pub fn add_live(&mut self, location: &Location) {
        if let Some(segment) = self.all.get_mut(&location.segment) {
            segment.live_bytes += location.padded_len();
            self.largest_blob = self.largest_blob.max(location.padded_len());
        }
    }

    pub fn remove_live(&mut self, location: &Location) {
        if let Some(segment) = self.all.get_mut(&location.segment) {
            segment.live_bytes -= location.padded_len();
        }
    }

    pub fn live_bytes(&self) -> u64 {
        self.all.values().map(|segment| segment.live_bytes).sum()
    }

    pub fn usage(&self) -> BTreeMap<u32, Usage> {
        let usage = |segment: &SegmentFile| {
            let garbage_bytes = segment.end().saturating_sub(ALIGNMENT + segment.live_bytes);
            let has_bad_sectors = segment.has_bad_sectors();
            Usage {
                stream: segment.stream,
                live_bytes: segment.live_bytes,
                garbage_bytes,
                has_bad_sectors,
            }
        };
        self.all.iter().map(|(&number, segment)| (number, usage(segment))).collect()
    }

    /// The limit of a stream's next file. It grows with the index, so files stay few, but stays a
    /// small part of it, since a file takes address space for all of its limit.
    fn limit_bytes(&self, stream: Stream) -> u64 {
        let own = self.all.values().filter(|segment| segment.stream == stream);
        let limit =
            (own.map(|segment| segment.live_bytes).sum::<u64>() / 8).max(self.live_bytes() / 48);
        1 << limit.clamp(LEAST_LIMIT_BYTES, MOST_LIMIT_BYTES).ilog2()
    }

    /// The most room that emptying one segment file can take, until data is added.
    pub fn compaction_bytes(&self) -> u64 {
        let fullest = self.all.values().map(|segment| segment.live_bytes);
        let limits = Stream::ALL.map(|stream| self.limit_bytes(stream) + self.largest_blob);
        fullest.chain(limits).max().unwrap_or(0).min(self.live_bytes())
    }

    /// The most room that rewriting a blob can take, with the smaller ones that it absorbs.
    pub fn rewrite_bytes(&self) -> u64 {
        (2 * self.largest_blob).min(self.live_bytes())
    }

    pub fn file(&self, number: u32) -> Option<&dyn File> {
        self.all.get(&number).map(|segment| &*segment.file)
    }

    /// The number and the size of each segment file of a stream.
    pub fn of(&self, stream: Stream) -> impl Iterator<Item = (u32, u64)> {
        let segments = self.all.iter().filter(move |(_, segment)| segment.stream == stream);
        segments.map(|(&number, segment)| (number, segment.size))
    }

    /// A location that is missing from the disk reads as empty, and so fails its checksum.
    pub fn map(&self, location: &Location) -> io::Result<Bytes> {
        if let Some(bytes) = self.on_heap.get(&location.segment) {
            return Ok(bytes.clone());
        }
        empty_if_cut_off(self.file(location.segment).map(|file| file.map(location.range())))
    }

    /// Like [`SegmentFiles::map`], but it maps no page.
    pub fn read(&self, location: &Location) -> io::Result<Vec<u8>> {
        if let Some(bytes) = self.on_heap.get(&location.segment) {
            return Ok(bytes.to_vec());
        }
        empty_if_cut_off(self.file(location.segment).map(|file| {
            let mut bytes = vec![0; location.len as usize];
            file.salvage_at(location.range().start, &mut bytes).map(|()| bytes)
        }))
    }

    pub fn advise(&self, location: &Location, advice: Advice) {
        if let Some(file) = self.file(location.segment) {
            file.advise(location.range(), advice);
        }
    }

    /// Writes `bytes` at the end of a stream. They are garbage until they are counted in.
    pub fn append(&mut self, stream: Stream, bytes: &[u8], checksum: u64) -> io::Result<Location> {
        let number = self.segment_with_room(stream, bytes.len() as u64)?;
        let segment = self.all.get_mut(&number).expect("a current segment exists");
        let location = Location {
            segment: number,
            offset: segment.end() as u32,
            len: bytes.len() as u32,
            checksum,
        };
        segment.is_synced = false;
        // No one has seen the bytes of a failed write, so the next may take their place.
        if let Err(error) = segment.file.write_at(location.range().start, bytes) {
            if !is_unreadable(&error) || location.range().start == ALIGNMENT {
                return Err(error);
            }
            // Part of a page that can't be read can't be written either. A new file has no such page.
            self.seal(number);
            return self.append(stream, bytes, checksum);
        }
        if !bytes.is_empty() {
            segment.size = location.range().end;
        }
        Ok(location)
    }

    /// Stands in for [`SegmentFiles::append`] when the disk is full.
    pub fn keep_on_heap(&mut self, bytes: &[u8], checksum: u64) -> Location {
        let mut copy = vec![0; bytes.len() + ALIGNMENT as usize];
        let start = copy.as_ptr().align_offset(ALIGNMENT as usize);
        copy[start..][..bytes.len()].copy_from_slice(bytes);
        self.on_heap.insert(self.next_number, Bytes::from(copy).slice(start..start + bytes.len()));
        self.next_number += 1;
        Location { segment: self.next_number - 1, offset: 0, len: bytes.len() as u32, checksum }
    }

    pub fn is_on_heap(&self, location: &Location) -> bool {
        self.on_heap.contains_key(&location.segment)
    }

    pub fn has_any_on_heap(&self) -> bool {
        !self.on_heap.is_empty()
    }

    /// Frees a blob that no commit will need again, if it is on the heap.
    pub fn forget(&mut self, location: &Location) {
        self.on_heap.remove(&location.segment);
    }

    fn segment_with_room(&mut self, stream: Stream, len: u64) -> io::Result<u32> {
        if let Some(number) = self.current[stream as usize] {
            let segment = &self.all[&number];
            let fits = segment.end() + len <= capacity_bytes(segment.limit);
            if segment.size < segment.limit && fits && !segment.has_bad_sectors() {
                return Ok(number);
            }
            // Syncing as we go bounds the dirty pages of a huge commit.
            self.sync_segment(number)?;
        }
        let number = self.next_number;
        self.next_number += 1;
        self.are_names_synced = false;
        if self.may_have_strays {
            file_names(number).try_for_each(|name| self.folder.remove(&name))?;
        }
        let file = self.folder.create(&file_name(number, stream))?;
        file.count_lost_pages(&self.lost_pages);
        let limit = self.limit_bytes(stream);
        file.expect_size(capacity_bytes(limit).max(ALIGNMENT + len));
        let header = [MAGIC, &FORMAT.to_le_bytes()].concat();
        let written = file.write_at(0, &header);
        let segment = SegmentFile {
            file,
            stream,
            size: header.len() as u64,
            limit,
            live_bytes: 0,
            is_synced: false,
            was_reopened: false,
        };
        self.all.insert(number, segment);
        written?;
        self.current[stream as usize] = Some(number);
        Ok(number)
    }

    /// Stops appending to a segment file.
    pub fn seal(&mut self, number: u32) {
        self.current = self.current.map(|current| current.filter(|&current| current != number));
    }

    /// Ends a stream's current file, and gives a number that only its later ones have or exceed.
    pub fn start_afresh(&mut self, stream: Stream) -> u32 {
        self.current[stream as usize] = None;
        self.next_number
    }

    fn sync_segment(&mut self, number: u32) -> io::Result<()> {
        let segment = self.all.get_mut(&number).expect("the caller has it from this map");
        if std::mem::replace(&mut segment.is_synced, true) {
            return Ok(());
        }
        // A failure undoes the commit, and nothing is built on pages whose fate is unknown.
        let outcome = segment.file.sync();
        segment.file.close_descriptor();
        outcome.inspect_err(|_| self.seal(number))
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let unsynced = self.all.iter().filter(|(_, segment)| !segment.is_synced);
        for number in unsynced.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.sync_segment(number)?;
        }
        if !self.are_names_synced {
            self.folder.sync()?;
            self.are_names_synced = true;
        }
        Ok(())
    }

    /// The names of the files that couldn't be opened.
    pub fn unusable(&self) -> &[String] {
        &self.unusable
    }

    /// Deletes the segment files that hold no blob. One that won't go is found again at the next open.
    pub fn remove_unused(&mut self) {
        self.remove_empty();
        for name in self.unusable.drain(..) {
            let _ = self.folder.remove(&name);
        }
    }

    /// The same, but for those that couldn't be opened.
    pub fn remove_empty(&mut self) {
        let unused = self.all.extract_if(.., |_, segment| segment.live_bytes == 0);
        for (number, segment) in unused.collect::<Vec<_>>() {
            self.seal(number);
            let _ = self.folder.remove(&file_name(number, segment.stream));
        }
    }
}

fn empty_if_cut_off<T: Default>(outcome: Option<io::Result<T>>) -> io::Result<T> {
    match outcome {
        Some(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(T::default()),
        outcome => outcome.unwrap_or(Ok(T::default())),
    }
}
