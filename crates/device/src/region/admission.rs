//! Taking a step within the room that the disk's budget gives it.
//!
//! A delete must reach even a full disk, so a step that fits the reserve is downloaded into memory, and
//! is then given as little of the reserve as will do: another app may take whatever is freed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use cellsync_protocol::{Route, Step};
use cellsync_replica::{Part, Replica, Room, Source, staged_bytes};

use super::Region;
use super::install::opened;
use crate::disk::{Claim, Claimant, KeptDownload};
use crate::{Error, Result};

/// A download lies on the disk while it is staged, and again as records and leaves.
const DISK_BYTES_PER_DOWNLOADED_BYTE: u64 = 3;
/// About the reserve that an empty index takes with its first record.
const FIRST_RESERVE_BYTES: u64 = 64 << 10;
/// More than a record takes in an index's tables, however short it is.
const TABLE_BYTES_PER_RECORD: u64 = 128;
/// The least that a pack takes to remove a record.
const REMOVAL_BYTES: u64 = 8;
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
    /// What the next part of a comparison must keep to. On a full disk only the reserve bounds it.
    room: Option<Room>,
    /// The room that the replica's upkeep waits for.
    pub awaited_bytes: u64,
    /// The bytes in memory that are yet to be installed.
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

    /// The room that the replica's upkeep waits for.
    pub fn awaited_bytes(&self) -> u64 {
        self.admission.lock().awaited_bytes
    }

    /// Tells the budget what the replica takes, and the replica what its upkeep must leave.
    pub(super) fn tell_of_room(&self, replica: &mut Replica) -> Result<()> {
        let budget = &self.context.budget;
        budget.note_replica(&self.name, replica.size().live_bytes);
        replica.leave_free(budget.left_by_replicas()?);
        self.admission.lock().awaited_bytes = replica.awaited_bytes();
        Ok(())
    }

    fn room(&self, replica: &mut Replica) -> Result<Room> {
        let context = &self.context;
        context.budget.room_for_step(Claimant {
            region: &self.name,
            held_bytes: replica.size().live_bytes,
            staged_bytes: staged_bytes(&*context.host.disk, &context.folder.replica(&self.name)),
            has_version: replica.view().manifest.is_some(),
            claim: replica.claim(),
        })
    }

    /// The room for the next part of a comparison. A replica without a version gets no upkeep, so it
    /// first frees its garbage here if that room is needed.
    fn room_for_part(&self, replica: &mut Replica) -> Result<Room> {
        if replica.view().manifest.is_none()
            && replica.size().garbage_bytes > self.context.budget.spare_bytes()? / 2
        {
            // What can't be freed counts against the room.
            while self.change_replica(replica, Replica::reclaim).unwrap_or(false) {
                self.context.view.free_replaced();
            }
            self.context.view.free_replaced();
        }
        self.room(replica)
    }

    /// Whether the disk is too tight for a pack, as far as its length tells. A comparison finds out
    /// what it needs before it fetches much.
    pub(super) fn should_compare(&self, step: &Step) -> Result<bool> {
        let (budget, bytes) = (&self.context.budget, pack_bytes(step));
        let mut replica = self.replica.lock();
        let replica = opened(&mut replica)?;
        let (held, count) = (replica.view().snapshot.count() as u64, step.target.count);
        let removals = held.saturating_sub(count).saturating_mul(REMOVAL_BYTES);
        let tables = count.saturating_sub(held).saturating_mul(TABLE_BYTES_PER_RECORD);
        let lasting = bytes.saturating_sub(removals).saturating_mul(2).saturating_add(tables);
        let passing = lasting.saturating_add(bytes);
        if budget.has_ample_room(passing)? {
            replica.claim().own_bytes = None;
            return Ok(false);
        }
        let room = self.room(replica)?;
        Ok((lasting > room.lasting_bytes || passing > room.passing_bytes) && !self.is_full())
    }

    /// Whether only the reserve is left, even with the cache of files given up.
    fn is_full(&self) -> bool {
        let margin = self.context.tuning.reserve_bytes;
        matches!(self.context.budget.admit(Claim::Download, margin), Err(Error::DiskFull))
    }

    /// Whether a comparison is under way in memory, which it may outgrow, though the disk has more by now.
    pub(super) fn has_gained_room(&self) -> bool {
        let Admission { way, compared, free_bytes, .. } = *self.admission.lock();
        let enough = free_bytes.saturating_add(self.context.tuning.reserve_bytes);
        way == Way::Reserve
            && compared.is_some()
            && self.context.budget.free_bytes().is_ok_and(|free| free > enough)
    }

    /// Starts a step of a sync or a bundle.
    pub fn begin_if_room(&self, step: Step) -> Result<cellsync_replica::Result<Arc<KeptDownload>>> {
        let mut replica = self.replica.lock();
        let Some(replica) = replica.as_mut() else { return Ok(Err(cellsync_replica::Error::Gone)) };
        if let Err(error) = replica.accept_loss() {
            return Ok(Err(error));
        }
        self.tell_of_room(replica)?;
        let (budget, lender) = (&self.context.budget, replica.view().snapshot.reserve().clone());
        let bytes = pack_bytes(&step).saturating_mul(DISK_BYTES_PER_DOWNLOADED_BYTE);
        let first_reserve = if lender.size() == 0 { FIRST_RESERVE_BYTES } else { 0 };
        let admitted = budget.admit(Claim::Download, bytes.saturating_add(first_reserve));
        let (most_bytes, lacks_names) = (budget.most_to_spend(&lender)?, budget.lacks_names());
        let compared = (step.route == Route::Compare).then_some(step.target.version);
        let (has_version, free_bytes) = (replica.view().manifest.is_some(), budget.free_bytes()?);
        let needs_room = compared.is_some() && !(has_version && self.is_full());
        let room = needs_room.then(|| self.room_for_part(replica)).transpose()?;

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
            room: match way {
                Way::Disk => room,
                _ => room.map(|room| Room { passing_bytes: most_bytes, ..room }),
            },
            staged_bytes: 0,
            target_count,
            arrived_records: Arc::default(),
            ..*admission
        };
        drop(admission);
        let download = match way {
            Way::Disk => admitted.map(|()| self.begin_on_disk(replica, step))?,
            _ => replica.begin_in_memory(step, most_bytes / DISK_BYTES_PER_DOWNLOADED_BYTE),
        };
        let kept = download.map(|download| Arc::new(KeptDownload::new(Some(download))));
        let dir = self.context.folder.replica(&self.name);
        Ok(kept.inspect(|kept| budget.downloads.note(dir, Arc::downgrade(kept))))
    }

    /// Reads from `source` until there is something to install.
    pub async fn next_part(
        &self,
        kept: &KeptDownload,
        source: &dyn Source,
    ) -> cellsync_replica::Result<Part> {
        let mut kept = kept.lock().await;
        let download = kept.as_mut().ok_or(io::Error::from(io::ErrorKind::StorageFull))?;
        {
            let mut admission = self.admission.lock();
            admission.arrived_records = download.arrived_records();
            download.keep_to(admission.room.clone());
        }
        let outcome = download.next(source).await;
        if matches!(&outcome, Err(cellsync_replica::Error::Index(error)) if error.is_disk_full()) {
            self.admission.lock().note_no_room();
        }
        outcome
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
        drop(admission);
        let admitted = self.context.budget.admit(Claim::Download, bytes);
        admitted.inspect_err(|_| self.admission.lock().note_no_room())
    }

    /// Installs a part of a step. See [`Region::install`].
    pub fn install_if_room(
        &self,
        step: &Step,
        mut part: Part,
        has_receipts: bool,
    ) -> Result<cellsync_replica::Result<()>> {
        let mut admission = self.admission.lock();
        let Admission { head, way, was_short, compared, staged_bytes, .. } = *admission;
        admission.staged_bytes = 0;
        drop(admission);
        if part.is_sample() {
            return self.install(step, part, has_receipts);
        }
        if way != Way::Reserve {
            // The cache gives way. The step has been let in, so what it then lacks it borrows.
            _ = self.context.budget.admit(Claim::Region, part.written_bytes());
            let is_last = part.is_last();
            let outcome = self.install(step, part, has_receipts);
            if matches!(&outcome, Ok(Err(cellsync_replica::Error::Index(it))) if it.is_disk_full())
            {
                self.admission.lock().note_no_room();
            }
            if !is_last && matches!(outcome, Ok(Ok(()))) {
                self.context.view.free_replaced();
                let room = self.room_for_part(opened(&mut self.replica.lock())?)?;
                self.admission.lock().room = Some(room);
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
        let (budget, replicas) = (&self.context.budget, self.replica_reserve());
        let held_back = replicas.size();
        let bytes = if compared.is_some() { staged_bytes } else { pack_bytes(step) };
        let wanted = match was_short || held_back == 0 {
            true => u64::MAX,
            false => bytes.saturating_mul(DISK_BYTES_PER_DOWNLOADED_BYTE),
        };
        let outcome = budget.lend(wanted, || self.install(step, part, has_receipts));
        self.admission.lock().was_short = !matches!(outcome, Ok(Ok(())));
        // Only the replica's own reserve pays for its compaction, which wins the room back.
        let spent = held_back.saturating_sub(replicas.size());
        _ = budget.lend(spent, || Ok(replicas.grow_to(held_back)?));
        self.context.take_back_reserve();
        outcome
    }
}
