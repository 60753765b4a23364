//! Named, immutable blobs in mapped files, committed atomically.
//!
//! Blobs are appended to *segment files*, and a *journal* says which lie where. A commit syncs the
//! files, then the journal, and only then deletes files. `docs/index-format.md` has the rest.

mod cache;
mod check;
mod folder;
mod garbage;
mod journal;
pub(crate) mod kind;
mod outage;
mod reserve;
mod scrub;
mod segment_files;
mod upkeep;
mod withheld;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_host::files::{is_read_only, unless_read_only};
use cellsync_host::{Disk, ReserveFile, fetch, fetch_all, is_unreadable};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;
use crate::error::is_lack_of_room;
use crate::memory_budget::Claim;
use cache::Cache;
pub(crate) use cache::{CODES_RANK, RankBytes, SLACK_BYTES, are_nearly_all_codes};
pub(crate) use check::{Check, Trust};
use folder::Folder;
pub(crate) use garbage::Garbage;
use journal::{Commit, Condition, Journal};
use kind::Stream;
pub(crate) use outage::PageWatch;
use reserve::Reserve;
pub use reserve::ReserveHandle;
use segment_files::{ALIGNMENT, SegmentFiles};
pub(crate) use upkeep::Findings;
use withheld::Withheld;
pub use withheld::is_cache_scarce;

/// The version of everything in an index's folder. Format 1 is read too, and upkeep converts it.
const FORMAT: u32 = 2;
/// The most bytes that one blob's entry takes in a checkpoint.
const JOURNAL_BYTES_PER_BLOB: u64 = 32;
/// Small commits write small blobs, and the next ones replace them. In one file, they take one sync.
const SHORT_LIVED_BYTES: usize = 16 << 10;
const SMALL_COMMIT_BYTES: usize = 128 << 10;
/// A blob this long is worth a request to read ahead, before it is read whole.
const FETCH_BYTES: usize = 8 << 10;
/// Among blobs that are all wanted, reading over a gap this long costs less than another request.
const FETCH_GAP_BYTES: usize = 128 << 10;
/// Room for a few removals, however small the index.
const LEAST_RESERVE_BYTES: u64 = 16 << 10;

/// A blob's name. Its [`kind`] says whose it is, and how it is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BlobId {
    pub kind: u8,
    pub number: u32,
}

impl BlobId {
    pub fn is_of_leaves(self) -> bool {
        self.kind >= kind::FIRST_OF_LEAVES
    }
}

/// Where a blob lies, and what its bytes hash to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Location {
    segment: u32,
    offset: u32,
    len: u32,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

impl Location {
    fn range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.len)
    }

    fn padded_len(&self) -> u64 {
        u64::from(self.len).next_multiple_of(ALIGNMENT)
    }
}

/// Mapped bytes that a reader can check without the blob store.
#[derive(Clone, Debug)]
pub(crate) struct Blob {
    bytes: Bytes,
    checksum: u64,
}

impl Blob {
    /// Call it before reading the whole blob, which would otherwise fault page by page.
    pub fn fetch(&self) {
        if self.bytes.len() >= FETCH_BYTES {
            fetch(&self.bytes);
        }
    }

    /// The bytes, if they match their checksum. It reads them all.
    pub fn checked(&self) -> Option<&Bytes> {
        self.fetch();
        (xxh3_64(&self.bytes) == self.checksum).then_some(&self.bytes)
    }

    /// The bytes, and what a search checks them by.
    pub fn into_parts(self) -> (Bytes, Check) {
        (self.bytes, Check::new(self.checksum))
    }

    /// The bytes, which may hold flipped bits.
    pub fn unchecked(&self) -> &Bytes {
        &self.bytes
    }
}

/// What a commit stores besides blobs. It lies in the journal, so it is never damaged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Label {
    /// The index's own few bytes.
    pub head: Bytes,
    /// The caller's, written only when they change.
    pub note: Bytes,
}

/// What a change is for, which decides how much of the reserve it may use on a full disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Removal, repair or compaction: all of it.
    #[default]
    Essential,
    /// Rewriting blobs smaller, or adding what a removal waits behind: all but what compaction then
    /// needs to free the old ones.
    Shrinking,
    /// Adding data: none.
    Growing,
    /// Repair at open: all of it for records, and none for leaves. The rest waits on the heap.
    Opening,
    /// Repair that the disk has refused: none. All of it waits on the heap.
    Unsaved,
}

/// The writer's view: the last commit, plus what was put and removed since.
#[derive(Debug)]
pub(crate) struct BlobStore {
    folder: Folder,
    segments: SegmentFiles,
    journal: Journal,
    condition_at_open: Condition,
    reserve: Reserve,
    locations: BTreeMap<BlobId, Location>,
    label: Label,
    /// Where the last commit has each blob that was put or removed since.
    replaced: BTreeMap<BlobId, Option<Location>>,
    purpose: Purpose,
    /// The last blob that this pass of the scrub has checked.
    scrubbed: Option<BlobId>,
    /// How much the change under way has written.
    written_bytes: usize,
    /// Whether it gives up data that it couldn't read.
    has_loss: bool,
    has_derived: bool,
    page_watch: PageWatch,
    /// The files that couldn't be read, for as long as the store is provisional.
    refused_files: BTreeSet<String>,
    cache: Cache,
    claim: Claim,
    withheld: Option<Withheld>,
}

impl BlobStore {
    /// Reads the last commit, and changes nothing.
    pub fn read(disk: Arc<dyn Disk>, dir: &Path) -> Result<BlobStore> {
        let folder = Folder::new(disk.clone(), dir);
        let (journal, commits, condition_at_open) = Journal::read(folder.clone())?;
        let (mut locations, mut label) = (BTreeMap::new(), Label::default());
        for commit in commits {
            label = Label { head: commit.head, note: commit.note.unwrap_or(label.note) };
            for (id, location) in commit.blobs {
                match location {
                    Some(location) => locations.insert(id, location),
                    None => locations.remove(&id),
                };
            }
        }
        let segments = SegmentFiles::open(folder.clone(), locations.values())?;
        Ok(BlobStore {
            claim: Claim::new(disk.clone()),
            page_watch: PageWatch::new(&segments.lost_pages),
            segments,
            journal,
            condition_at_open,
            reserve: Reserve(Arc::new(ReserveFile::open(disk, dir)?)),
            folder,
            locations,
            label,
            replaced: BTreeMap::new(),
            purpose: Purpose::default(),
            scrubbed: None,
            written_bytes: 0,
            has_loss: false,
            has_derived: false,
            refused_files: BTreeSet::new(),
            cache: Cache::default(),
            withheld: None,
        })
    }

    /// Reads the last commit, makes it durable, and clears away what a crash left.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path) -> Result<BlobStore> {
        disk.create_dir_all(dir)?;
        let mut store = BlobStore::read(disk, dir)?;
        unless_read_only(store.journal.sync())?;
        store.purpose = Purpose::Opening;
        store.spare_unopened_files();
        let is_uneven = !matches!(store.condition_at_open, Condition::Absent | Condition::Sound);
        // An older build must refuse the folder before it holds a file that it doesn't know.
        if !store.is_provisional() && is_uneven || store.journal.has_old_format() {
            let outcome = store.log(&store.label.clone());
            store.tolerate(outcome)?;
        }
        store.reclaim_space();
        store.load_scrub_cursor();
        store.review_cache(false);
        Ok(store)
    }

    /// The last commit's.
    pub fn label(&self) -> &Label {
        &self.label
    }

    /// A blob with its checksum. One that is missing from the disk has no bytes.
    pub fn blob(&self, id: BlobId) -> Option<Blob> {
        self.locations.get(&id).map(|location| self.blob_at(location))
    }

    fn blob_at(&self, location: &Location) -> Blob {
        Blob { bytes: self.segments.map(location).unwrap_or_default(), checksum: location.checksum }
    }

    /// Every blob of a kind, by rising number. It reads none of them.
    pub fn blobs(&self, kind: u8) -> impl Iterator<Item = (u32, Blob)> {
        self.locations_of(kind).map(|(id, location)| (id.number, self.blob_at(location)))
    }

    fn locations_of(&self, kind: u8) -> impl Iterator<Item = (&BlobId, &Location)> {
        self.locations.range(BlobId { kind, number: 0 }..=BlobId { kind, number: u32::MAX })
    }

    /// Starts loading every blob of a kind, so that reading them all waits for the disk once.
    pub fn fetch(&self, kind: u8) {
        self.fetch_all(&[kind]);
    }

    /// [`BlobStore::fetch`] for several kinds, whose blobs may share requests.
    pub fn fetch_all(&self, kinds: &[u8]) {
        let blobs: Vec<_> = kinds.iter().flat_map(|&kind| self.blobs(kind)).collect();
        fetch_all(blobs.iter().map(|(_, blob)| &blob.bytes[..]), FETCH_GAP_BYTES);
    }

    /// A blob's mapped bytes, aligned to 64. They are not checked, and may hold flipped bits.
    pub fn get(&self, id: BlobId) -> Option<Bytes> {
        self.blob(id).map(|blob| blob.bytes)
    }

    /// [`BlobStore::blobs`], as bytes.
    pub fn list(&self, kind: u8) -> Vec<(u32, Bytes)> {
        self.blobs(kind).map(|(number, blob)| (number, blob.bytes)).collect()
    }

    /// Reads a blob and compares it with its checksum. Call it before copying from a blob.
    pub fn is_intact(&self, id: BlobId) -> bool {
        self.blob(id).is_some_and(|blob| blob.checked().is_some())
    }

    /// Whether a blob exists, and is not intact.
    pub fn is_damaged(&self, id: BlobId) -> bool {
        self.locations.contains_key(&id) && !self.is_intact(id)
    }

    /// The blobs that a missing or cut file has taken with it. It reads nothing.
    pub fn missing(&self) -> Vec<BlobId> {
        let missing = self.locations.iter().filter(|(_, location)| !self.segments.has(location));
        missing.map(|(&id, _)| id).collect()
    }

    /// Writes a blob, replacing any of that name, and returns its mapped bytes.
    pub fn put(&mut self, id: BlobId, bytes: &[u8]) -> Result<Bytes> {
        Ok(self.put_blob(id, bytes)?.bytes)
    }

    /// [`BlobStore::put`], with the checksum.
    pub fn put_blob(&mut self, id: BlobId, bytes: &[u8]) -> Result<Blob> {
        let is_small = bytes.len() < SHORT_LIVED_BYTES && self.written_bytes < SMALL_COMMIT_BYTES;
        // A spare is of no use in the same file as its original.
        let is_short_lived = is_small && !id.is_of_leaves() && id.kind != kind::SPARE_DICTIONARY;
        let stream = if is_short_lived { Stream::ShortLived } else { Stream::of(id.kind) };
        self.has_derived |= id.is_of_leaves() || id.kind == kind::SHARD;
        self.store(id, stream, bytes, xxh3_64(bytes))
    }

    fn store(&mut self, id: BlobId, stream: Stream, bytes: &[u8], checksum: u64) -> Result<Blob> {
        self.note_passing(bytes.len());
        self.evict_behind(bytes.len());
        self.written_bytes += bytes.len();
        let floor = match self.purpose {
            Purpose::Growing | Purpose::Unsaved => None,
            Purpose::Opening if id.is_of_leaves() => None,
            Purpose::Shrinking => Some(self.segments.compaction_bytes()),
            Purpose::Essential | Purpose::Opening => Some(0),
        };
        let room = floor.map_or(Ok(()), |floor| self.reserve.make_room(bytes.len() as u64, floor));
        let append = || room.and_then(|()| self.segments.append(stream, bytes, checksum));
        let location = match (self.purpose != Purpose::Unsaved).then(append) {
            Some(Ok(location)) => location,
            Some(Err(error)) if !self.is_tolerated(&error) => return Err(error.into()),
            _ => self.segments.keep_on_heap(bytes, checksum),
        };
        let bytes = self.segments.map(&location)?;
        self.change(id, Some(location));
        Ok(Blob { bytes, checksum })
    }

    /// Forgets a blob. Snapshots that hold its bytes can still read them.
    pub fn remove(&mut self, id: BlobId) {
        if self.locations.contains_key(&id) {
            self.change(id, None);
        }
    }

    /// Forgets the blobs of a kind whose numbers are `first` or more.
    pub fn remove_from(&mut self, kind: u8, first: u32) {
        let ids = self.locations_of(kind).map(|(&id, _)| id).filter(|id| id.number >= first);
        ids.collect::<Vec<_>>().into_iter().for_each(|id| self.remove(id));
    }

    fn change(&mut self, id: BlobId, location: Option<Location>) {
        let old = self.set_location(id, location);
        let committed = *self.replaced.entry(id).or_insert(old);
        old.filter(|_| old != committed).inspect(|old| self.segments.forget(old));
    }

    fn set_location(&mut self, id: BlobId, location: Option<Location>) -> Option<Location> {
        location.inspect(|location| self.segments.add_live(location));
        let old = match location {
            Some(location) => self.locations.insert(id, location),
            None => self.locations.remove(&id),
        };
        old.inspect(|old| self.segments.remove_live(old))
    }

    /// Declares what the change under way is for.
    pub fn set_purpose(&mut self, purpose: Purpose) {
        self.purpose = purpose;
    }

    /// Makes the changes durable.
    pub fn commit(&mut self, label: Label) -> Result<()> {
        self.check_pages()?;
        if self.replaced.is_empty() && label == self.label && self.journal.is_certain() {
            self.segments.remove_unused();
            return Ok(());
        }
        match self.purpose {
            Purpose::Unsaved => self.journal.fall_behind(),
            _ => self.save(&label)?,
        }
        self.label = label;
        for old in std::mem::take(&mut self.replaced).values().flatten() {
            self.segments.forget(old);
        }
        self.reclaim_space();
        self.review_cache(false);
        Ok(())
    }

    fn save(&mut self, label: &Label) -> io::Result<()> {
        self.confirm_loss()?;
        let synced = self.segments.sync();
        if synced.as_ref().is_err_and(|error| self.is_tolerated(error) && is_read_only(error)) {
            self.journal.fall_behind();
            return Ok(());
        }
        synced?;
        if self.purpose == Purpose::Growing {
            self.reserve.hold(self.reserve_target())?;
        }
        let outcome = if self.is_provisional() { Ok(()) } else { self.log(label) };
        self.tolerate(outcome)
    }

    /// Opening must succeed on a full or read-only disk. What it changes can be worked out again.
    fn is_tolerated(&self, error: &io::Error) -> bool {
        self.purpose == Purpose::Opening && (is_lack_of_room(error) || is_read_only(error))
    }

    fn tolerate(&self, outcome: io::Result<()>) -> io::Result<()> {
        outcome.or_else(|error| if self.is_tolerated(&error) { Ok(()) } else { Err(error) })
    }

    fn log(&mut self, label: &Label) -> io::Result<()> {
        if self.journal.needs_checkpoint() {
            return self.checkpoint(label);
        }
        let blobs = self.replaced.keys().map(|id| (*id, self.locations.get(id).copied()));
        let note = (label.note != self.label.note).then(|| label.note.clone());
        let commit = Commit { head: label.head.clone(), note, blobs: blobs.collect() };
        match self.journal.append(&commit, &self.reserve) {
            // A checkpoint goes to new files, and so leaves a bad sector behind.
            Err(error) if is_unreadable(&error) => self.checkpoint(label),
            outcome => outcome,
        }
    }

    fn checkpoint(&mut self, label: &Label) -> io::Result<()> {
        self.refused_files.clear();
        let commit = Commit {
            head: label.head.clone(),
            note: Some(label.note.clone()),
            blobs: self.locations.iter().map(|(&id, &location)| (id, Some(location))).collect(),
        };
        self.journal.checkpoint(&commit, &self.reserve)
    }

    /// Goes back to the last commit. It ends every change, committed or not.
    pub fn roll_back(&mut self) {
        let has_written = !self.replaced.is_empty();
        for (id, old) in std::mem::take(&mut self.replaced) {
            self.set_location(id, old);
        }
        if has_written {
            self.reclaim_space();
        }
        (self.purpose, self.written_bytes) = (Purpose::default(), 0);
        (self.has_loss, self.has_derived) = (false, false);
    }

    fn reclaim_space(&mut self) {
        // Otherwise the disk may name another commit than the last, and it would need its files.
        if self.journal.is_certain() {
            self.segments.remove_unused();
        }
        if !self.locations.is_empty() {
            // If the disk lacks room, a later commit tries again. Until then the index can't grow.
            let _ = self.reserve.refill(self.reserve_target());
        }
    }

    /// Enough to rewrite a blob, to empty its segment file, and to write a checkpoint.
    fn reserve_target(&self) -> u64 {
        let checkpoint =
            self.locations.len() as u64 * JOURNAL_BYTES_PER_BLOB + self.label.note.len() as u64;
        LEAST_RESERVE_BYTES
            + self.segments.rewrite_bytes()
            + self.segments.compaction_bytes()
            + 2 * checkpoint
    }

    pub fn reserve(&self) -> ReserveHandle {
        self.reserve.handle()
    }

    /// The free bytes of the disk and the reserve.
    pub fn room(&self) -> Result<u64> {
        Ok(self.reserve.room()?)
    }

    /// The free bytes of the disk alone.
    pub fn free_bytes(&self) -> u64 {
        self.reserve.0.free_bytes().unwrap_or(0)
    }

    /// What its blobs take, and what compaction could free beside them.
    pub fn live_and_garbage_bytes(&self) -> (u64, u64) {
        let garbage = self.segments.usage().into_values().map(|usage| usage.garbage_bytes);
        (self.segments.live_bytes(), garbage.sum())
    }

    /// What the blobs of the leaves take.
    pub fn leaf_bytes(&self) -> u64 {
        let leaves = self.locations.range(BlobId { kind: kind::FIRST_OF_LEAVES, number: 0 }..);
        leaves.map(|(_, location)| location.padded_len()).sum()
    }

    /// Whether the change under way can write more than it must, without spending the reserve.
    pub fn may_grow(&self) -> bool {
        self.purpose == Purpose::Growing || !self.is_short_of_space()
    }

    /// Whether the disk is so full that the reserve has been broken into. It also seems so in the
    /// middle of a change that adds much, since the reserve grows only at a commit.
    pub fn is_short_of_space(&self) -> bool {
        !self.locations.is_empty() && self.reserve.size() < self.reserve_target()
    }
}
