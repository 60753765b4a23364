//! All that an open device holds, and how a sync reaches it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arc_swap::ArcSwap;
use cellsync_host::Lock;
use cellsync_protocol::{Briefing, Health};
use cellsync_sync::{Contact, LocalError, Progress, Regions, Tablet};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::{handover, repeats, status, upkeep, wipe};
use crate::context::Context;
use crate::double_write::DoubleWriteFile;
use crate::identity::Identity;
use crate::region::Region;
use crate::saved_state::{Access, StateFile};
use crate::stopwatch::Stopwatch;

#[derive(Debug)]
pub struct Core {
    pub context: Arc<Context>,
    pub regions: ArcSwap<Regions<Region>>,
    pub identity: Mutex<(DoubleWriteFile, Identity)>,
    pub saved: StateFile,
    /// Held to read from choosing a write's regions until it is logged, and to write in a handover.
    pub writing: RwLock<()>,
    /// Held while records are hidden for such a handover.
    pub hiding: Mutex<()>,
    /// How often deletes have been repeated in another region since the open.
    pub repeats: AtomicU64,
    /// Why the bundle that the options name wasn't installed, until a sync makes that moot.
    pub seed_error: Mutex<Option<String>>,
    /// What is going wrong with each region's upkeep.
    pub upkeep_errors: Mutex<BTreeMap<Arc<str>, String>>,
    /// The region in which an add last failed, and may yet turn up after a restart.
    pub failed_add: Mutex<Option<Arc<Region>>>,
    /// Why a folder that was given up can't be erased.
    pub wipe_error: Mutex<Option<String>>,
    /// Held during a wipe. Says whether one has finished since the open.
    pub has_wiped: Mutex<bool>,
    /// Counts the time towards the daily check.
    pub stopwatch: Mutex<Stopwatch>,
    /// Last, so that the folder is released after all its files.
    pub _lock: Lock,
}

impl Core {
    /// Its regions, once any reassignment under way has ended.
    pub fn settled_regions(&self) -> Arc<Regions<Region>> {
        let _assigning = self.identity.lock();
        self.regions.load_full()
    }

    /// Holds the reserve's space again once a call is done with it. Left to upkeep, another app may
    /// take it first, and the deletes that follow would have none.
    pub fn take_back_reserve(&self) {
        let Context { reserve, view, .. } = &*self.context;
        if reserve.is_short() && !self.regions.load().all.iter().any(|r| r.is_using_reserve()) {
            // A file that has been removed takes its space for as long as a view maps it.
            view.free_replaced();
            // If this fails, the space is still there for a delete, only not held.
            _ = reserve.take_back();
        }
    }

    /// Saves what a crash may lose harmlessly.
    pub fn flush(&self) -> crate::Result<()> {
        self.regions.load().all.iter().try_for_each(|region| region.prepare_to_close())?;
        self.saved.save(&self.context.reserve)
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

    fn health(&self) -> Result<Health, LocalError> {
        Ok(Health {
            pending: status::pending(self),
            free_bytes: self.context.reserve.free_bytes()?,
            build: env!("CARGO_PKG_VERSION").into(),
            last_error: status::status(self).last_error,
        })
    }

    fn assign(&self, names: &[String]) -> Result<(), LocalError> {
        let Core { context, regions, identity, .. } = self;
        let (file, identity) = &mut *identity.lock();
        // Once they are saved, no open succeeds without their folders.
        names.iter().try_for_each(|name| Region::make_folder(context, name))?;
        let mut assigned = identity.clone();
        assigned.regions = names.to_vec();
        context.reserve.retry_if_full(|| file.save(&assigned))?;
        *identity = assigned;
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
        let old = regions.swap(Arc::new(Regions::new(all, names.len())));
        if *old.all[0].name != *names[0] {
            // As a former region it has repeated only its corrections.
            regions.load().all[0].forget_write_regions();
        }
        drop(writes);
        self.hand_on_deletes(&old.all[0])
    }

    fn hands_on_deletes(&self, region: &str) -> bool {
        *self.regions.load().all[0].name == *region || self.saved.lock().first_region.name == region
    }

    fn hand_on_deletes(&self, region: &Region) -> Result<(), LocalError> {
        let between = handover::hand_on_between(self, region);
        Ok(handover::hand_over(self).and(between)?)
    }

    fn take_write_regions(&self, names: &[String]) {
        handover::take_write_regions(self, names);
    }

    fn repeat_deletes(&self, region: &Region) -> Option<String> {
        // Upkeep tries again, and reports any failure.
        _ = repeats::repeat_due(self, region);
        Some(Briefing::tag(&region.write_regions()))
    }

    fn leave_former_regions(&self) -> Result<(), LocalError> {
        handover::hand_over(self)?;
        let (regions, versions) = (self.regions(), self.context.view.load().versions.clone());
        if regions.assigned().iter().all(|region| versions.contains_key(&*region.name)) {
            regions
                .former()
                .iter()
                .filter(|region| region.has_remains())
                .try_for_each(|region| handover::leave(self, region))?;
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
        let first = self.regions.load().all[0].clone();
        if contact == Contact::InStep(&first.name) {
            // The cloud has just named it as the first.
            first.note_handed();
        }
        let saved = &mut *self.saved.lock();
        match (contact, saved.access) {
            (Contact::InStep(region), _) => {
                saved.in_step_ms.insert(region.into(), self.context.host.clock.unix_ms());
                *self.seed_error.lock() = None;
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
