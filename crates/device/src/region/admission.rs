//! Which downloads the disk has room for.
//!
//! A first download leaves room for captures. A delete must reach even a full disk, so a step that
//! fits the reserve is downloaded into memory, and is then given as little of the reserve as will do:
//! another app may take whatever is freed.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use cellsync_index::OwnersRoom;
use cellsync_protocol::{Route, Step};
use cellsync_replica::{Download, Part, Replica};

use super::Region;
use super::install::opened;
use crate::files::bytes_under;
use crate::{Error, Result};

/// A download lies on the disk while it is staged, and again as records and leaves.
const DISK_BYTES_PER_DOWNLOADED_BYTE: u64 = 3;
/// About the reserve that an empty index takes with its first record.
const FIRST_RESERVE_BYTES: u64 = 64 << 10;
/// How many captures a tablet makes in a week.
const WEEK_OF_CAPTURES: u64 = 35_000;
/// About what a capture takes beside its vector: its payload twice, its code and its journal entry.
const CAPTURE_OVERHEAD_BYTES: u64 = 1 << 10;

/// The most that is downloaded into memory. It is above the lists of 2M records.
const MOST_BYTES_IN_MEMORY: u64 = 64 << 20;

/// Where a step is downloaded to, and what pays for installing it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Way {
    #[default]
    Disk,
    /// Into memory, which takes no inodes.
    Memory,
    /// Into memory, and from there into the reserve's space.
    Reserve,
}

#[derive(Debug, Default)]
pub(super) struct Admission {
    /// The cloud's newest version, as far as is known.
    pub head: u64,
    /// That of the step under way.
    way: Way,
    /// The version that it leads to, if it is a comparison. Only trying one tells how large it is.
    compared: Option<u64>,
    /// Whether it is a comparison for which the free space has proved too little.
    outgrew_disk: bool,
    /// That space, when the step began.
    free_bytes: u64,
    /// The last comparison for which the reserve has. It isn't downloaded again.
    outgrew_reserve: Option<u64>,
    /// Whether the last step for the reserve needed more of it than it was given.
    was_short: bool,
    /// The head for which such a step was last turned down. It isn't downloaded again.
    refused_head: Option<u64>,
    /// During a first download, the free space that it must leave.
    room_for_captures: Option<u64>,
    /// The downloaded bytes that are yet to be installed.
    staged_bytes: u64,
    /// How many records the latest download leads to.
    pub target_count: Option<u64>,
    /// How many of those have arrived.
    pub arrived_records: Arc<AtomicU64>,
}

impl Admission {
    pub fn note_no_room(&mut self) {
        match self.way {
            Way::Disk => self.outgrew_disk = self.compared.is_some(),
            Way::Memory | Way::Reserve => self.outgrew_reserve = self.compared,
        }
    }
}

fn pack_bytes(step: &Step) -> u64 {
    if let Route::Pack { bytes, .. } = step.route { bytes } else { 0 }
}

impl Region {
    /// How many records the latest download leads to.
    pub fn target_count(&self) -> Option<u64> {
        self.admission.lock().target_count
    }

    /// What first downloads, upkeep and files leave for captures.
    pub fn captures_room(&self) -> OwnersRoom {
        let vector_bytes = (self.context.collection.dim * size_of::<f32>()) as u64;
        OwnersRoom {
            margin_bytes: self.context.tuning.reserve_bytes,
            wanted_bytes: WEEK_OF_CAPTURES * (vector_bytes + CAPTURE_OVERHEAD_BYTES),
        }
    }

    /// Tells the replica of that room, unless a sync has it. It may have been opened anew.
    pub(super) fn keep_captures_room(&self) {
        if let Some(Some(replica)) = self.replica.try_lock().as_deref_mut() {
            replica.leave_room(self.captures_room());
        }
    }

    /// Whether a comparison is under way in memory, which it may outgrow, though the disk has more by now.
    pub(super) fn has_gained_room(&self) -> bool {
        let Admission { way, compared, free_bytes, .. } = *self.admission.lock();
        let enough = free_bytes.saturating_add(self.context.tuning.reserve_bytes);
        way == Way::Reserve
            && compared.is_some()
            && self.context.reserve.free_bytes().is_ok_and(|free| free > enough)
    }

    /// Starts a step of a sync.
    pub(super) fn begin_if_room(&self, step: Step) -> Result<cellsync_replica::Result<Download>> {
        let mut replica = self.replica.lock();
        let Some(replica) = replica.as_mut() else { return Ok(Err(cellsync_replica::Error::Gone)) };
        if let Err(error) = replica.accept_loss() {
            return Ok(Err(error));
        }
        replica.leave_room(self.captures_room());
        let room_for_captures = self.room_for_captures(replica, &step)?;
        let (reserve, lender) = (&self.context.reserve, replica.view().snapshot.reserve().clone());
        let bytes = pack_bytes(&step).saturating_mul(DISK_BYTES_PER_DOWNLOADED_BYTE);
        let admitted = reserve.admit(bytes.saturating_add(if lender.size() == 0 {
            FIRST_RESERVE_BYTES
        } else {
            0
        }));
        let (most_bytes, lacks_names) = (reserve.most_to_spend(&lender)?, reserve.lacks_names());
        let compared = (step.route == Route::Compare).then_some(step.target.version);
        let (has_version, free_bytes) = (replica.view().manifest.is_some(), reserve.free_bytes()?);

        let mut admission = self.admission.lock();
        let may_fit = match compared {
            Some(_) => has_version && admission.outgrew_reserve != compared,
            None => bytes <= most_bytes,
        };
        let is_full = matches!(admitted, Err(Error::DiskFull))
            || (compared.is_some() && admission.outgrew_disk && free_bytes <= admission.free_bytes);
        let way = match may_fit {
            true if is_full && admission.refused_head != Some(admission.head) => Way::Reserve,
            true if !is_full
                && lacks_names
                && compared.is_none()
                && bytes <= MOST_BYTES_IN_MEMORY =>
            {
                Way::Memory
            }
            _ => Way::Disk,
        };
        let target_count = Some(step.target.count);
        *admission = Admission {
            way,
            compared,
            outgrew_disk: false,
            free_bytes,
            room_for_captures,
            staged_bytes: 0,
            target_count,
            arrived_records: Arc::default(),
            ..*admission
        };
        drop(admission);
        if way != Way::Disk {
            Ok(replica.begin_in_memory(step, most_bytes / DISK_BYTES_PER_DOWNLOADED_BYTE))
        } else {
            admitted.map(|()| self.begin_on_disk(replica, step))
        }
    }

    /// The free space that `step` must leave, if it is a first download: a week's captures, or half of
    /// what would be free without it. A comparison that plainly can't fit is refused before its first byte.
    fn room_for_captures(&self, replica: &Replica, step: &Step) -> Result<Option<u64>> {
        let (context, view) = (&self.context, replica.view());
        let new_records = step.target.count.saturating_sub(view.snapshot.count() as u64);
        if step.route == Route::Stay || view.manifest.is_some() && step.route != Route::Compare {
            return Ok(None);
        }
        let (free, dim) = (context.reserve.free_bytes()?, context.collection.dim as u64);
        let taken = bytes_under(&*context.host.disk, &context.folder.replica(&self.name));
        // Any later step may bring a delete, which nothing may hold up.
        let room = view.manifest.is_none().then(|| self.captures_room().share(free, taken));
        // The coarsest codes and the leaves take five bits a value.
        let least_bytes = new_records.saturating_mul(dim * 5 / 8);
        let most_bytes = match room {
            Some(room) => free.saturating_sub(room),
            None => free.max(context.reserve.most_to_spend(view.snapshot.reserve())?),
        };
        if least_bytes > most_bytes {
            return Err(Error::RegionTooLarge(self.name.to_string()));
        }
        Ok(room)
    }

    /// Refuses the next `bytes` of a download if there is no room for them.
    pub(super) fn admit_download(&self, bytes: u64) -> Result<()> {
        let mut admission = self.admission.lock();
        if admission.way != Way::Disk {
            admission.staged_bytes += bytes;
            if admission.compared.is_some() && admission.staged_bytes > MOST_BYTES_IN_MEMORY {
                admission.note_no_room();
                return Err(Error::DiskFull);
            }
            return Ok(());
        }
        self.context.reserve.admit(bytes).inspect_err(|_| admission.note_no_room())?;
        if let Some(room) = admission.room_for_captures {
            // The staged copy is freed once its records and their leaves are written.
            let to_install = (admission.staged_bytes + bytes) / 2;
            if self.context.reserve.free_bytes()? < room + bytes + to_install {
                return Err(Error::RegionTooLarge(self.name.to_string()));
            }
            admission.staged_bytes += bytes;
        }
        Ok(())
    }

    /// Installs a part of a sync's step.
    pub(super) fn install_if_room(
        &self,
        step: &Step,
        mut part: Part,
    ) -> Result<cellsync_replica::Result<()>> {
        let mut admission = self.admission.lock();
        let Admission { head, way, was_short, compared, staged_bytes, .. } = *admission;
        admission.staged_bytes = 0;
        drop(admission);
        if way != Way::Reserve {
            let outcome = self.install(step, part, true);
            if matches!(&outcome, Ok(Err(cellsync_replica::Error::Index(it))) if it.is_disk_full())
            {
                self.admission.lock().note_no_room();
            }
            return outcome;
        }
        let held = opened(&mut self.replica.lock())?.view().manifest.map_or(0, |it| it.count);
        // The reserve is for a step that removes records, or that a later one waits behind.
        if step.target.count > held && step.target.version >= head && !part.removes_records() {
            self.admission.lock().refused_head = Some(head);
            // The next poll may name a step that has deletes too.
            self.abandon();
            return Err(Error::DiskFull);
        }
        part.allow_reserve();
        let (reserve, replicas) = (&self.context.reserve, self.replica_reserve());
        let held_back = replicas.size();
        let bytes = if compared.is_some() { staged_bytes } else { pack_bytes(step) };
        let wanted = match was_short || held_back == 0 {
            true => u64::MAX,
            false => bytes.saturating_mul(DISK_BYTES_PER_DOWNLOADED_BYTE),
        };
        let outcome = reserve.lend(wanted, || self.install(step, part, true));
        self.admission.lock().was_short = !matches!(outcome, Ok(Ok(())));
        // Only the replica's own reserve pays for its compaction, which wins the room back.
        let spent = held_back.saturating_sub(replicas.size());
        _ = reserve.lend(spent, || Ok(replicas.grow_to(held_back)?));
        self.context.take_back_reserve();
        outcome
    }
}
