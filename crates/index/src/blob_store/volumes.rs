//! The append-only files that blobs lie in. A blob's bytes are never overwritten.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_host::{Advice, File};

use super::folder::Folder;
use super::waste::Usage;
use super::{FORMAT, Place};

/// Blobs start on cache lines. A volume's header takes the first.
pub(super) const ALIGNMENT: u64 = 64;
pub(super) const HUGE_PAGE_BYTES: u64 = 2 << 20;
const MAGIC: &[u8] = b"cellsync volume\n";
const LEAST_LIMIT_BYTES: u64 = 256 << 10;
const MOST_LIMIT_BYTES: u64 = 16 << 20;

/// Blobs that are used alike share volumes, which then empty with little copying, and are worth
/// caching as a whole or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stream {
    Records,
    Tables,
    Filters,
    Leaves,
    Brief,
}

impl Stream {
    pub const ALL: [Stream; 5] =
        [Stream::Records, Stream::Tables, Stream::Filters, Stream::Leaves, Stream::Brief];

    fn file_name(self, number: u32) -> String {
        format!(
            "{number:08}.{}",
            ["records", "tables", "filters", "leaves", "brief"][self as usize]
        )
    }
}

fn parse_file_name(name: &str) -> Option<(u32, Stream)> {
    let number = name.split_once('.')?.0.parse().ok()?;
    Some((number, Stream::ALL.into_iter().find(|stream| stream.file_name(number) == name)?))
}

#[derive(Debug)]
struct Volume {
    file: Arc<dyn File>,
    stream: Stream,
    size: u64,
    /// The padded length of the blobs in use.
    live_bytes: u64,
    is_synced: bool,
}

impl Volume {
    /// Where the next blob would go.
    fn end(&self) -> u64 {
        self.size.next_multiple_of(ALIGNMENT)
    }
}

#[derive(Debug)]
pub(super) struct Volumes {
    folder: Folder,
    all: BTreeMap<u32, Volume>,
    /// The volume that each stream appends to.
    current: [Option<u32>; Stream::ALL.len()],
    /// Blobs that the disk had no room for, by the number of a volume that will never exist. After
    /// a restart they are missing, and are made again.
    on_heap: BTreeMap<u32, Bytes>,
    next_number: u32,
    largest_blob: u64,
    are_names_synced: bool,
}

impl Volumes {
    /// Opens every volume in the folder, given the places that are in use.
    pub fn open<'a>(folder: Folder, used: impl Iterator<Item = &'a Place>) -> io::Result<Volumes> {
        let (mut all, mut current) = (BTreeMap::new(), [None; Stream::ALL.len()]);
        for (number, stream) in folder.list()?.iter().filter_map(|name| parse_file_name(name)) {
            let Some(file) = folder.open(&stream.file_name(number))? else { continue };
            // A lack of address space must fail here, and not look like damage later.
            file.map(0..0)?;
            let size = file.size()?;
            all.insert(number, Volume { file, stream, size, live_bytes: 0, is_synced: true });
            current[stream as usize] = Some(number);
        }
        let next_number = all.keys().next_back().map_or(1, |last| last + 1);
        let mut volumes = Volumes {
            folder,
            all,
            current,
            on_heap: BTreeMap::new(),
            next_number,
            largest_blob: 0,
            are_names_synced: true,
        };
        for place in used {
            // Neither a missing file's number nor a cut file's tail may be used again.
            volumes.next_number = volumes.next_number.max(place.volume + 1);
            if !volumes.has(place) {
                volumes.seal(place.volume);
            }
            volumes.count_in(place);
        }
        Ok(volumes)
    }

    pub fn has(&self, place: &Place) -> bool {
        let size = self.all.get(&place.volume).map_or(0, |volume| volume.size);
        place.len == 0 || place.range().end <= size || self.is_on_heap(place)
    }

    pub fn count_in(&mut self, place: &Place) {
        if let Some(volume) = self.all.get_mut(&place.volume) {
            volume.live_bytes += place.padded_len();
            self.largest_blob = self.largest_blob.max(place.padded_len());
        }
    }

    pub fn count_out(&mut self, place: &Place) {
        if let Some(volume) = self.all.get_mut(&place.volume) {
            volume.live_bytes -= place.padded_len();
        }
    }

    pub fn live_bytes(&self) -> u64 {
        self.all.values().map(|volume| volume.live_bytes).sum()
    }

    pub fn usage(&self) -> BTreeMap<u32, Usage> {
        let usage = |volume: &Volume| {
            let wasted = volume.end().saturating_sub(ALIGNMENT + volume.live_bytes);
            Usage { stream: volume.stream, live: volume.live_bytes, wasted }
        };
        self.all.iter().map(|(&number, volume)| (number, usage(volume))).collect()
    }

    /// The size at which a volume is full. It grows with the index, so files stay few. The last
    /// blob goes over it, so that a large volume is whole huge pages and a short rest.
    fn limit_bytes(&self) -> u64 {
        1 << (self.live_bytes() / 6).clamp(LEAST_LIMIT_BYTES, MOST_LIMIT_BYTES).ilog2()
    }

    /// The most room that emptying one volume can take, until data is added.
    pub fn compaction_bytes(&self) -> u64 {
        let fullest = self.all.values().map(|volume| volume.live_bytes).max().unwrap_or(0);
        fullest.max(self.limit_bytes() + self.largest_blob).min(self.live_bytes())
    }

    /// The most room that rewriting a blob can take, with the smaller ones that it absorbs.
    pub fn rewrite_bytes(&self) -> u64 {
        (2 * self.largest_blob).min(self.live_bytes())
    }

    pub fn file(&self, number: u32) -> Option<&dyn File> {
        self.all.get(&number).map(|volume| &*volume.file)
    }

    /// The number and the size of each volume of a stream.
    pub fn of(&self, stream: Stream) -> impl Iterator<Item = (u32, u64)> {
        let volumes = self.all.iter().filter(move |(_, volume)| volume.stream == stream);
        volumes.map(|(&number, volume)| (number, volume.size))
    }

    /// A place that is missing from the disk reads as empty, and so fails its checksum.
    pub fn map(&self, place: &Place) -> io::Result<Bytes> {
        if let Some(bytes) = self.on_heap.get(&place.volume) {
            return Ok(bytes.clone());
        }
        empty_if_cut_off(self.file(place.volume).map(|file| file.map(place.range())))
    }

    /// Like [`Volumes::map`], but it maps no page.
    pub fn read(&self, place: &Place) -> io::Result<Vec<u8>> {
        if let Some(bytes) = self.on_heap.get(&place.volume) {
            return Ok(bytes.to_vec());
        }
        empty_if_cut_off(self.file(place.volume).map(|file| {
            let mut bytes = vec![0; place.len as usize];
            file.read_at(place.range().start, &mut bytes).map(|()| bytes)
        }))
    }

    pub fn advise(&self, place: &Place, advice: Advice) {
        if let Some(file) = self.file(place.volume) {
            file.advise(place.range(), advice);
        }
    }

    /// Writes `bytes` at the end of a stream. They are garbage until they are counted in.
    pub fn append(&mut self, stream: Stream, bytes: &[u8], checksum: u64) -> io::Result<Place> {
        let number = self.volume_with_room(stream)?;
        let volume = self.all.get_mut(&number).expect("a current volume exists");
        let place = Place {
            volume: number,
            offset: volume.end() as u32,
            len: bytes.len() as u32,
            checksum,
        };
        volume.is_synced = false;
        // No one has seen the bytes of a failed write, so the next may take their place.
        volume.file.write_at(place.range().start, bytes)?;
        if !bytes.is_empty() {
            volume.size = place.range().end;
        }
        Ok(place)
    }

    /// Stands in for [`Volumes::append`] when the disk is full.
    pub fn keep_on_heap(&mut self, bytes: &[u8], checksum: u64) -> Place {
        let mut copy = vec![0; bytes.len() + ALIGNMENT as usize];
        let start = copy.as_ptr().align_offset(ALIGNMENT as usize);
        copy[start..][..bytes.len()].copy_from_slice(bytes);
        self.on_heap.insert(self.next_number, Bytes::from(copy).slice(start..start + bytes.len()));
        self.next_number += 1;
        Place { volume: self.next_number - 1, offset: 0, len: bytes.len() as u32, checksum }
    }

    pub fn is_on_heap(&self, place: &Place) -> bool {
        self.on_heap.contains_key(&place.volume)
    }

    pub fn has_any_on_heap(&self) -> bool {
        !self.on_heap.is_empty()
    }

    /// Frees a blob that no commit will need again, if it is on the heap.
    pub fn forget(&mut self, place: &Place) {
        self.on_heap.remove(&place.volume);
    }

    fn volume_with_room(&mut self, stream: Stream) -> io::Result<u32> {
        if let Some(number) = self.current[stream as usize] {
            if self.all[&number].size < self.limit_bytes() {
                return Ok(number);
            }
            // Syncing as we go bounds the dirty pages of a huge commit.
            self.sync_volume(number)?;
        }
        let number = self.next_number;
        self.next_number += 1;
        self.are_names_synced = false;
        let file = self.folder.create(&stream.file_name(number))?;
        let header = [MAGIC, &FORMAT.to_le_bytes()].concat();
        let written = file.write_at(0, &header);
        let volume =
            Volume { file, stream, size: header.len() as u64, live_bytes: 0, is_synced: false };
        self.all.insert(number, volume);
        written?;
        self.current[stream as usize] = Some(number);
        Ok(number)
    }

    /// Stops appending to a volume.
    pub fn seal(&mut self, number: u32) {
        self.current = self.current.map(|current| current.filter(|&current| current != number));
    }

    fn sync_volume(&mut self, number: u32) -> io::Result<()> {
        let volume = self.all.get_mut(&number).expect("the caller has it from this map");
        if std::mem::replace(&mut volume.is_synced, true) {
            return Ok(());
        }
        // A failure undoes the commit, and nothing is built on pages whose fate is unknown.
        volume.file.sync().inspect_err(|_| self.seal(number))
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let unsynced = self.all.iter().filter(|(_, volume)| !volume.is_synced);
        for number in unsynced.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.sync_volume(number)?;
        }
        if !self.are_names_synced {
            self.folder.sync()?;
            self.are_names_synced = true;
        }
        Ok(())
    }

    /// Deletes the volumes that hold no blob. One that won't go is found again at the next open.
    pub fn remove_unused(&mut self) {
        let unused = self.all.extract_if(.., |_, volume| volume.live_bytes == 0);
        for (number, volume) in unused.collect::<Vec<_>>() {
            self.seal(number);
            let _ = self.folder.remove(&volume.stream.file_name(number));
        }
    }
}

fn empty_if_cut_off<T: Default>(outcome: Option<io::Result<T>>) -> io::Result<T> {
    match outcome {
        Some(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(T::default()),
        outcome => outcome.unwrap_or(Ok(T::default())),
    }
}
