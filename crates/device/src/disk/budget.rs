//! Who may take how much of the disk. Every writer asks here, and claims rank in this order:
//!
//! 1. Deletes have a [reserve](super::reserve), which nothing else may touch.
//! 2. Captures have room for a week, or half of the space if that is less. The space is what would be
//!    free without the regions' records and the files.
//! 3. Regions and unsent files take what is left.
//! 4. The cache of files has what none of those wants.
//!
//! What can be fetched again is given up before a higher claim is refused.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use cellsync_host::{Disk, ReserveFile};
use cellsync_protocol::files::FileName;
use cellsync_replica::Room;
use parking_lot::{Mutex, RwLock};

use super::downloads::Downloads;
use crate::file_folder::Files;
use crate::{Error, Result};

/// How many captures a tablet makes in a week.
const WEEK_OF_CAPTURES: u64 = 35_000;
/// The captures' room has one part in so many beyond that week, which it lends to a region that
/// has begun or has a version. A delete arrives only with all that the region gained before it.
const LENT_SHARE: u64 = 8;
/// A download may end larger than its forecast by one part in so many.
const OVERRUN_SHARE: u64 = 16;
/// How many of the latest captures show their size.
pub const MEASURED_CAPTURES: usize = 100;
/// What unsent files reckon with for a payload that is yet to be seen, as they can't give way later.
const UNSEEN_PAYLOAD_BYTES: u64 = 2 << 10;
/// The inodes that files leave to the logs and indexes, and that the cache gives up for those.
const NAMES_LEFT_BY_FILES: u64 = 256;
/// More than any disk has, and little enough that sums with it don't overflow.
const MAX_MARGIN_BYTES: u64 = 1 << 60;

/// What a write is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Capture,
    /// The bytes of a step on their way in. [`DiskBudget::room_for_step`] has bounded them.
    Download,
    /// What a region's index keeps.
    Region,
    UnsentFile,
    /// A wanted name, or a file in the cache. The one to `keep` isn't evicted for it.
    CachedFile {
        keep: Option<FileName>,
    },
}

/// The one owner of a device's disk space and inodes.
#[derive(Debug)]
pub struct DiskBudget {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) dir: PathBuf,
    pub(super) reserve: ReserveFile,
    /// Free space that every claim leaves alone, beside the reserve.
    pub(super) margin: u64,
    /// How large the reserve should be.
    pub(super) wanted_reserve: AtomicU64,
    /// Shared by all work that the reserve has been given up for, so that it isn't taken back meanwhile.
    pub(super) spending: RwLock<()>,
    vector_bytes: u64,
    /// How many of the latest captures were measured, and their bytes in the log beside their vectors.
    payloads: Mutex<(u64, u64)>,
    /// What each region's replica takes.
    replicas: Mutex<BTreeMap<Arc<str>, u64>>,
    files: OnceLock<Weak<Files>>,
    pub downloads: Downloads,
}

/// How a replica stands at a step.
#[derive(Debug)]
pub struct Claimant<'a> {
    pub region: &'a Arc<str>,
    pub held_bytes: u64,
    pub staged_bytes: u64,
    pub has_version: bool,
    pub claim: &'a mut cellsync_replica::Claim,
}

impl DiskBudget {
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, margin: u64, dim: usize) -> Result<DiskBudget> {
        let margin = margin.min(MAX_MARGIN_BYTES);
        Ok(DiskBudget {
            reserve: ReserveFile::open(disk.clone(), dir)?,
            downloads: Downloads::new(disk.clone()),
            disk,
            dir: dir.to_owned(),
            margin,
            wanted_reserve: margin.into(),
            spending: RwLock::new(()),
            vector_bytes: (dim * size_of::<f32>()) as u64,
            payloads: Mutex::default(),
            replicas: Mutex::default(),
            files: OnceLock::new(),
        })
    }

    /// Has it count these files, and evict their cache.
    pub fn govern(&self, files: &Arc<Files>) {
        _ = self.files.set(Arc::downgrade(files));
    }

    /// Learns the lengths of the latest captures in their logs.
    pub fn note_captures(&self, lengths: impl Iterator<Item = u64>) {
        let payloads = lengths.map(|length| length.saturating_sub(self.vector_bytes));
        *self.payloads.lock() = payloads.fold((0, 0), |(count, sum), it| (count + 1, sum + it));
    }

    pub fn note_replica(&self, region: &Arc<str>, bytes: u64) {
        self.replicas.lock().insert(region.clone(), bytes);
    }

    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.reserve.free_bytes()?)
    }

    /// The free space that is the deletes'.
    fn floor(&self) -> u64 {
        self.margin + self.wanted_reserve.load(Relaxed).saturating_sub(self.reserve.size())
    }

    /// Whether the disk has `bytes` beside that, with nothing given up.
    fn has_free(&self, bytes: u64) -> Result<bool> {
        Ok(self.free_bytes()? >= bytes.saturating_add(self.floor()))
    }

    fn has_names(&self, count: u64) -> bool {
        // A disk that can't say refuses the write itself.
        self.disk.free_names(&self.dir).unwrap_or(u64::MAX) >= count
    }

    /// Whether files may take so many more inodes, with nothing given up.
    pub fn has_names_for_files(&self, count: u64) -> bool {
        self.has_names(NAMES_LEFT_BY_FILES + count)
    }

    /// Whether adds are being refused, or are about to be.
    pub fn is_short(&self) -> bool {
        matches!(self.has_free(self.margin), Ok(false))
    }

    fn files(&self) -> Option<Arc<Files>> {
        self.files.get()?.upgrade()
    }

    /// The free space above the deletes', with the cache counted as free.
    fn available_bytes(&self) -> Result<u64> {
        let cached = self.files().map_or(0, |files| files.cached_bytes());
        Ok(self.free_bytes()?.saturating_add(cached).saturating_sub(self.floor()))
    }

    /// What captures would like, if each of the latest that it lacks had `unseen` bytes of payload.
    fn wanted_for_captures(&self, unseen: u64) -> u64 {
        let ((count, sum), all) = (*self.payloads.lock(), MEASURED_CAPTURES as u64);
        let payload = (sum + all.saturating_sub(count) * unseen) / count.max(all);
        // Beside its entry in the log, a capture has one in the journal, a code, a text and words.
        let derived = (640 + self.vector_bytes * 3 / 8).max(1 << 10) + payload * 5 / 4;
        WEEK_OF_CAPTURES * LENT_SHARE / (LENT_SHARE - 1) * (self.vector_bytes + payload + derived)
    }

    /// What they get of that, while so many bytes are `staged`.
    fn captures_room(&self, unseen: u64, staged: u64) -> Result<u64> {
        let wanted = self.wanted_for_captures(unseen);
        // Counting the files reads their folders.
        if self.has_free(2 * wanted)? {
            return Ok(wanted);
        }
        let unsent = self.files().map_or(0, |files| files.unsent_bytes());
        let replicas: u64 = self.replicas.lock().values().sum();
        Ok(wanted.min(self.available_bytes()?.saturating_add(staged + unsent + replicas) / 2))
    }

    /// What a claim leaves free for those above it, beside the deletes' space.
    fn left_by(&self, claim: Claim) -> Result<u64> {
        match claim {
            Claim::Capture | Claim::Download => Ok(0),
            Claim::Region | Claim::CachedFile { .. } => self.captures_room(0, 0),
            Claim::UnsentFile => self.captures_room(UNSEEN_PAYLOAD_BYTES, 0),
        }
    }

    /// Makes room for about `bytes`, or refuses them.
    pub fn admit(&self, claim: Claim, bytes: u64) -> Result<()> {
        self.admit_files(claim, bytes, 1)
    }

    /// The same for a `count` of new files.
    pub fn admit_files(&self, claim: Claim, bytes: u64, count: u64) -> Result<()> {
        let needed = bytes.saturating_add(self.left_by(claim)?);
        let (names, keep) = match claim {
            Claim::UnsentFile => (Some(NAMES_LEFT_BY_FILES + count), None),
            Claim::CachedFile { keep } => (Some(NAMES_LEFT_BY_FILES + count), keep),
            // These have spare names to fall back on.
            Claim::Capture | Claim::Download | Claim::Region => (None, None),
        };
        let evicted = self.evict_for(needed, names.unwrap_or(NAMES_LEFT_BY_FILES / 2), keep);
        if claim == Claim::Capture && !self.has_free(needed)? {
            self.downloads.give_up();
        }
        match self.has_free(needed)? && names.is_none_or(|names| self.has_names(names)) {
            true => Ok(()),
            false => evicted.and(Err(Error::DiskFull)),
        }
    }

    /// Evicts files until the disk has so many `bytes` and `names`, and says whether it evicted any.
    pub(super) fn evict_for(&self, bytes: u64, names: u64, keep: Option<FileName>) -> Result<bool> {
        let is_enough = || self.has_free(bytes).unwrap_or(true) && self.has_names(names);
        match self.files() {
            Some(files) if !is_enough() => files.give_way(&is_enough, keep),
            _ => Ok(false),
        }
    }

    /// One step of upkeep, as captures and other apps fill the disk. It keeps room ready for the
    /// writes that can't say their size, and for `awaited` bytes of the indexes' upkeep if those fit.
    pub fn maintain(&self, awaited: u64) -> Result<()> {
        let room = self.left_by(Claim::Region)?.max(self.margin);
        let all = room.saturating_add(awaited);
        let fits = self.has_free(all)? || self.available_bytes()? >= all;
        self.evict_for(if fits { all } else { room }, NAMES_LEFT_BY_FILES, None)?;
        if !self.has_free(0)? {
            self.downloads.give_up();
        }
        Ok(())
    }

    /// The free space that a replica's upkeep leaves, when it only makes search quick.
    pub fn left_by_replicas(&self) -> Result<u64> {
        Ok(self.floor().saturating_add(self.left_by(Claim::Region)?))
    }

    /// The same for an index of captures that takes `bytes`. Their room is partly for it.
    pub fn left_by_captures_index(&self, bytes: u64) -> Result<u64> {
        let half = self.free_bytes()?.saturating_add(bytes) / 2;
        Ok(self.margin + self.wanted_for_captures(0).min(half))
    }

    /// How much the regions may grow before they borrow from captures.
    pub fn spare_bytes(&self) -> Result<u64> {
        Ok(self.available_bytes()?.saturating_sub(self.left_by(Claim::Region)?))
    }

    /// Whether a step that takes `bytes` at most leaves the captures' room alone, without the cache.
    pub fn has_ample_room(&self, bytes: u64) -> Result<bool> {
        self.has_free(bytes.saturating_add(self.wanted_for_captures(0)))
    }

    /// The room of a replica's next step, or of the next part of one.
    pub fn room_for_step(&self, claimant: Claimant<'_>) -> Result<Room> {
        let Claimant { region, held_bytes: held, staged_bytes, has_version, claim } = claimant;
        self.note_replica(region, held);
        let free = self.available_bytes()?.saturating_add(staged_bytes);
        let room = self.captures_room(0, staged_bytes)?;
        let spare = free.saturating_sub(room);
        let lasting_bytes = match claim.granted_bytes {
            _ if has_version => {
                let own = match claim.own_bytes {
                    Some(own) if spare == 0 => own.min(held),
                    _ => held + spare,
                };
                claim.own_bytes = Some(own);
                let loan = ((free + held).saturating_sub(own) / LENT_SHARE).max(self.margin);
                own.saturating_add(loan).saturating_sub(held)
            }
            // A download that was let in is finished, though its forecast was a little low or
            // captures have been made since.
            Some(granted) => {
                let rest = (granted + granted / OVERRUN_SHARE).saturating_sub(held);
                spare.max(rest.min(free.saturating_sub(room / 4)))
            }
            None => spare,
        };
        Ok(Room {
            region: region.clone(),
            held_bytes: held,
            // The coarsest codes take four bits a value.
            least_record_bytes: self.vector_bytes / 8,
            lasting_bytes,
            // What passes may borrow half of what captures have, as they can have it given up.
            passing_bytes: free - free.min(room) / 2,
        })
    }
}
