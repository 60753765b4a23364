//! All that an open device holds, and how a sync reaches it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cellsync_host::Lock;
use cellsync_index::ReserveHandle;
use cellsync_protocol::StreamId;
use cellsync_protocol::v2::{
    Comparison, Conflict, ConflictCheck, Date, Frame, Health, Refusal, Resent, Standing, Witness,
    WriteId,
};
use cellsync_sync::{Contact, Findings, LocalError, Progress, Regions, Statuses, Tablet};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::upkeep::{self, TableUpkeep};
use super::{stale_token, status, uploads, wipe};
use crate::Status;
use crate::context::Context;
use crate::disk::MEASURED_CAPTURES;
use crate::double_write::DoubleWriteFile;
use crate::file_folder::Files;
use crate::identity::Identity;
use crate::log::Stream;
use crate::region::Region;
use crate::saved_state::{Access, StateFile};

#[derive(Debug)]
pub struct Core {
    pub context: Arc<Context>,
    pub regions: ArcSwap<Regions<Region>>,
    pub identity: Mutex<(DoubleWriteFile, Identity)>,
    pub saved: StateFile,
    pub files: Arc<Files>,
    /// Held to read from an add's choice of its region until it is in the table. Held to write by
    /// whatever no add may be under way for: a delete, a lift, or a change of the first region.
    pub writing: RwLock<()>,
    /// The stream of this open's deletes, since the last that failed.
    pub delete_stream: Mutex<Stream>,
    pub table_upkeep: Mutex<TableUpkeep>,
    /// Held from taking a confirmation until it has been saved.
    pub confirming: Mutex<()>,
    /// How many awaited writes a sync's caller has been told of.
    pub told_awaited: Mutex<u64>,
    /// Is told of each change of its regions.
    pub reassigned: Notify,
    /// Held while a bundle's file is installed.
    pub seeding: Mutex<()>,
    /// Why the bundle that the options name wasn't installed, until a sync makes that moot.
    pub seed_error: Mutex<Option<String>>,
    /// What is going wrong with each region's upkeep, and under the empty name with the journal's.
    pub upkeep_errors: Mutex<BTreeMap<Arc<str>, String>>,
    /// Why a folder that was given up can't be erased.
    pub wipe_error: Mutex<Option<String>>,
    /// Held during a wipe. Says whether one has finished since the open.
    pub has_wiped: Mutex<bool>,
    /// Last, so that the folder is released after all its files.
    pub _lock: Lock,
}

impl Core {
    /// Its regions, once any reassignment under way has ended.
    pub fn settled_regions(&self) -> Arc<Regions<Region>> {
        let _assigning = self.identity.lock();
        self.regions.load_full()
    }

    /// Stops searching the regions that are no longer the device's.
    fn leave_former(&self) -> crate::Result<()> {
        let regions = self.regions.load_full();
        regions.former().iter().filter(|it| !it.has_left()).try_for_each(|region| region.leave())
    }

    /// The same for a device that must no longer read them. Nothing says which region a cached file is of.
    fn drop_former(&self) -> crate::Result<()> {
        let has_any = self.regions.load().former().iter().any(|region| !region.has_left());
        // It comes first, as the cloud's order is obeyed only until they are left.
        let emptied = if has_any { self.files.empty_cache() } else { Ok(()) };
        self.leave_former().and(emptied)
    }

    /// The largest of the spaces that the replicas hold back.
    pub fn replica_reserve(&self) -> ReserveHandle {
        let regions = self.regions.load();
        let reserves = regions.all.iter().map(|region| region.replica_reserve());
        reserves.max_by_key(ReserveHandle::size).unwrap_or_default()
    }

    /// Makes the table durable, if it has changed.
    pub fn save_journal(&self) -> crate::Result<()> {
        self.context.save_journal(&self.replica_reserve())
    }

    /// Tells the disk's budget how large the latest captures are.
    pub fn measure_captures(&self) {
        let table = self.context.table.lock();
        let latest = table.homes().flat_map(|(_, home)| {
            let slots = home.adds.all().iter().rev().take(MEASURED_CAPTURES);
            slots.map(|slot| slot.location.bytes()).filter(|&bytes| bytes > 0)
        });
        self.context.budget.note_captures(latest);
    }

    /// Shows searches what has changed in the table.
    pub fn show_news(&self) {
        self.regions.load().all.iter().for_each(|region| drop(region.shown_state()));
    }

    /// Tells searches which regions are no longer the device's.
    pub fn show_former(&self) {
        let regions = self.regions.load();
        self.context.view.set_former(regions.former().iter().map(|region| region.name.clone()));
    }

    /// Saves what a crash may lose harmlessly.
    pub fn flush(&self) -> crate::Result<()> {
        self.regions.load().all.iter().try_for_each(|region| region.prepare_to_close())?;
        self.context.table.lock().heard.hurry();
        self.save_journal()?;
        self.saved.save(&self.context.budget)
    }
}

impl Tablet for Core {
    type Region = Region;

    fn regions(&self) -> Arc<Regions<Region>> {
        self.regions.load_full()
    }

    fn upload_is_due(&self) -> &Notify {
        &self.context.upload_is_due
    }

    fn streams(&self) -> Vec<cellsync_sync::Stream> {
        self.context.table.lock().streams()
    }

    fn finalize(&self) -> Result<(), LocalError> {
        uploads::finalize(self);
        Ok(())
    }

    fn read_frame(
        &self,
        stream: StreamId,
        seqs: Range<u64>,
        bytes: usize,
    ) -> Result<Option<Frame>, LocalError> {
        Ok(uploads::read_frame(self, stream, seqs, bytes)?)
    }

    fn steady_ms(&self) -> u64 {
        self.context.read_clocks().steady.ms
    }

    fn note_others(&self, standing: &Standing, slots: Option<&[u64]>, statuses: &Statuses) {
        self.context.table.lock().note_others(standing, slots, statuses);
    }

    fn ask_again(&self) {
        self.context.table.lock().ask_again();
    }

    fn is_check_due(&self) -> bool {
        self.context.table.lock().is_check_due()
    }

    fn next_check(&self, bytes: usize) -> Result<(Vec<WriteId>, ConflictCheck), LocalError> {
        Ok(uploads::next_check(self, bytes)?)
    }

    fn take_conflicts(
        &self,
        writes: &[WriteId],
        conflicts: Option<Vec<Conflict>>,
        comparisons: Vec<Comparison>,
    ) {
        uploads::confirm(self, |table| {
            table.take_comparisons(&self.context.device, comparisons);
            table.take_conflicts(&self.context.device, writes, conflicts);
        });
    }

    fn dates_to_ask(&self, findings: Option<&Findings>) -> Vec<Date> {
        self.context.table.lock().dates_to_ask(findings, self.context.read_clocks())
    }

    fn surveyed_streams(&self, standing: Option<&Standing>) -> BTreeSet<StreamId> {
        self.context.table.lock().surveyed_streams(standing)
    }

    fn take_part_of_survey(&self, findings: &Findings) -> Result<(), LocalError> {
        uploads::confirm(self, |it| it.take_statuses(findings, self.context.tuning.retention));
        Ok(())
    }

    fn take_survey(&self, findings: &Findings) -> Result<(), LocalError> {
        stale_token::correct_first_region(self, findings)?;
        uploads::take_survey(self, findings);
        Ok(())
    }

    fn take_confirmations(
        &self,
        statuses: &Statuses,
        refused: Option<Refusal>,
    ) -> Result<(), LocalError> {
        Ok(uploads::take_confirmations(self, statuses, refused)?)
    }

    fn take_standing(&self, standing: &Standing) {
        let mut table = self.context.table.lock();
        let was_due = table.is_check_due();
        table.take_standing(standing, self.context.read_clocks());
        if !was_due && table.is_check_due() {
            self.context.upload_is_due.notify_one();
        }
    }

    fn resent(&self, frame: &Frame) -> Option<Resent> {
        self.context.table.lock().resent(frame)
    }

    fn settle_frames(&self, may_be_logged: bool) {
        self.context.table.lock().settle_frames(may_be_logged);
    }

    fn witnesses(&self) -> Vec<Witness> {
        self.context.table.lock().heard.witnesses.clone()
    }

    fn health(&self) -> Result<Health, LocalError> {
        let Status { pending, pending_files, last_error, .. } = status::status(self);
        let (free_bytes, build) = (self.context.budget.free_bytes()?, env!("CARGO_PKG_VERSION"));
        let (build, pending_files) = (build.into(), Some(pending_files).filter(|&it| it > 0));
        Ok(Health { pending, free_bytes, build, last_error, download: None, pending_files })
    }

    fn has_unsent_files(&self) -> bool {
        self.files.queues.outgoing.lock().count() > 0
    }

    fn assign(&self, names: &[String], drop_first: bool) -> Result<(), LocalError> {
        let Core { context, regions, identity, .. } = self;
        let (file, identity) = &mut *identity.lock();
        // Once they are saved, no open succeeds without their folders.
        names.iter().try_for_each(|name| Region::make_folder(context, name))?;
        let mut assigned = identity.clone();
        assigned.regions = names.to_vec();
        context.budget.retry_if_full(|| file.save(&assigned))?;
        *identity = assigned;
        context.table.lock().add_write_region(&names[0]);
        let mut all = regions.load().all.clone();
        let joined = names.iter().try_for_each(|name| {
            match all.iter().find(|region| *region.name == **name) {
                Some(region) => region.join(),
                None => Region::open(context.clone(), name, true).map(|new| all.push(new.into())),
            }
        });
        // Opening shows a region to searches, and nothing would ever finish or leave it.
        let is_kept = |name: &str| regions.load().all.iter().any(|region| &*region.name == name);
        joined.inspect_err(|_| context.view.retain(is_kept))?;
        let rank = |region: &Arc<Region>| names.iter().position(|name| **name == *region.name);
        all.sort_by_key(|region| rank(region).unwrap_or(usize::MAX));
        // A retry must find the add that is still being synced in the old first region.
        let writes = self.writing.write();
        regions.store(Arc::new(Regions::new(all, names.len())));
        self.show_former();
        self.show_news();
        drop(writes);
        context.upkeep_is_due.notify_one();
        let left = if drop_first { self.drop_former() } else { Ok(()) };
        self.reassigned.notify_waiters();
        Ok(left?)
    }

    fn leave_former_regions(&self) -> Result<(), LocalError> {
        let (regions, versions) = (self.regions(), self.context.view.load().versions.clone());
        if regions.assigned().iter().all(|region| versions.contains_key(&*region.name)) {
            self.leave_former()?;
        }
        Ok(())
    }

    fn repair(&self) {
        // The status shows any error.
        _ = upkeep::maintain(self);
    }

    fn wipe(&self) -> Result<(), LocalError> {
        Ok(wipe::wipe(self)?)
    }

    fn note(&self, contact: Contact<'_>) {
        let saved = &mut *self.saved.lock();
        match (contact, saved.access) {
            (Contact::InStep(region, unix_ms), _) => {
                saved.in_step_ms.insert(region.into(), unix_ms);
                *self.seed_error.lock() = None;
                self.files.regions_in_step.lock().insert(region.into());
            }
            (Contact::Accepted, Access::Revoked | Access::Wiped) => saved.access = Access::Granted,
            (Contact::Refused, Access::Granted) => saved.access = Access::Revoked,
            (Contact::Accepted | Contact::Refused, _) => {}
        }
    }

    fn progress(&self) -> Progress {
        status::progress(self)
    }
}
