//! Joining and leaving a region, and moving its replica forward with local writes retiring in the same view.

use std::sync::atomic::Ordering::Relaxed;

use cellsync_protocol::v2::IdCheck;
use cellsync_protocol::{Manifest, Route, Step, capture_id};
use cellsync_replica::{Download, Part, Replica};
use cellsync_sync::Cursor;

use super::open::{recover_receipts, remove_replica};
use super::records::Candidates;
use super::{READ_WRITES, Region};
use crate::table::{Home, Staged};
use crate::{Error, Result};

/// The most steps of upkeep that a poll waits for while damage is dropped.
const MAX_REPAIR_STEPS: usize = 16;
/// The most steps of upkeep between two looks at the files that the open couldn't read.
const STEPS_BETWEEN_RECOVERIES: u32 = 64;

pub(super) fn opened(replica: &mut Option<Replica>) -> Result<&mut Replica> {
    replica.as_mut().ok_or_else(|| Error::Invalid("the region is not this device's".into()))
}

impl Region {
    /// Gives the region a replica, if it has none, and searches the held captures that it had before.
    pub fn join(&self) -> Result<()> {
        let mut replica = self.replica.lock();
        if replica.is_none() || self.state().home().facts.has_left {
            // Leaving may have failed part of the way.
            *replica = None;
            remove_replica(&self.context, &self.name)?;
            let (context, dir) = (&self.context, self.context.folder.replica(&self.name));
            let open = || Replica::open(context.host.disk.clone(), &dir, context.space.clone());
            self.show_replica(replica.insert(context.compute(open)?));
            self.save_journal()?;
        }
        Ok(())
    }

    /// Whether [`Region::leave`] has been called since the region was last joined.
    pub fn has_left(&self) -> bool {
        self.state().home().facts.has_left
    }

    /// Stops searching a region that is no longer the device's. Its unconfirmed captures are still
    /// searched, and its confirmed held ones wait for the device's return.
    pub fn leave(&self) -> Result<()> {
        self.drop_records(false, |_| {})
    }

    /// Lets go of the records and of all confirmed captures. If the region `is_assigned`, answers are
    /// incomplete without them.
    pub fn empty(&self, is_assigned: bool) -> Result<()> {
        self.drop_records(is_assigned, |home| home.evict(home.adds.last(), 0))
    }

    fn drop_records(&self, are_needed: bool, also: impl FnOnce(&mut Home)) -> Result<()> {
        let mut replica = self.replica.lock();
        let mut state = self.state();
        (state.records.shown, state.records.are_needed) = (None, are_needed);
        state.home_mut().set_left(true);
        also(state.home_mut());
        self.publish(&mut state);
        drop(state);
        // The note keeps half a replica from being opened, but may need the room that it takes.
        self.save_journal_if_room()?;
        *replica = None;
        self.context.view.free_replaced();
        remove_replica(&self.context, &self.name)?;
        self.context.budget.note_replica(&self.name, 0);
        self.admission.lock().awaited_bytes = 0;
        self.save_journal()
    }

    /// Where the region stands, once any damage that a search has met is dropped.
    pub fn cursor(&self) -> Result<Cursor> {
        let mut replica = self.replica.lock();
        let replica = opened(&mut replica)?;
        self.recover_replica(replica)?;
        let mut view = replica.view();
        for _ in 0..MAX_REPAIR_STEPS {
            if view.snapshot.is_damaged() {
                self.change_replica(replica, Replica::maintain)?;
                view = replica.view();
            }
        }
        let state = self.state();
        let facts = &state.home().facts;
        Ok(Cursor {
            is_damaged: view.manifest.is_some() && !view.complete,
            manifest: view.manifest,
            receipts_through: facts.receipts_through,
            receipts_of: facts.installed,
            rereads: facts.reread.is_some(),
            confirmed: state.home().adds.confirmations.count(),
            pending: replica.pending().cloned(),
        })
    }

    pub(super) fn begin_on_disk(
        &self,
        replica: &mut Replica,
        step: Step,
    ) -> cellsync_replica::Result<Download> {
        self.tell_of_move(replica);
        let download = replica.begin(step);
        // Its commit may read failed pages again or drop the outlines, which leaves upkeep nothing to show.
        self.show_maintained(replica);
        download
    }

    fn tell_of_move(&self, replica: &mut Replica) {
        replica.set_moving(self.context.view.load().is_moving);
    }

    /// See [`Replica::forget_version`]. A version with records stays unless the disk has ample room for
    /// `count`, as their deletes wait for the end of a first download.
    pub fn forget_version(&self, count: u64) -> Result<bool> {
        let mut replica = self.replica.lock();
        let replica = opened(&mut replica)?;
        let ample_bytes = count.saturating_mul(2 * self.context.collection.dim as u64 + 256);
        if replica.view().snapshot.count() > 0 && self.context.budget.spare_bytes()? < ample_bytes {
            return Ok(false);
        }
        self.change_replica(replica, Replica::forget_version).map(|()| true)
    }

    pub fn abandon(&self) {
        self.replica.lock().as_mut().map(Replica::abandon);
    }

    /// Installs a part of `step`. The last brings its receipts, if `has_receipts`, so that no search
    /// and no crash sees the version without them.
    pub(super) fn install(
        &self,
        step: &Step,
        part: Part,
        has_receipts: bool,
    ) -> Result<cellsync_replica::Result<()>> {
        let mut replica = self.replica.lock();
        let replica = opened(&mut replica)?;
        self.tell_of_move(replica);
        if part.is_sample() {
            return Ok(self.context.compute(|| replica.install(part)));
        }
        let from = replica.view().manifest.map(|manifest| manifest.held());
        let retires = part.is_last() && has_receipts;
        let through = self.state().home().facts.receipts_through;
        // A pack names the keys that it brings. After any other step, every write is looked up.
        let is_plain_pack =
            step.route != Route::Compare && from.is_some_and(|it| it.version >= through);
        let candidates = if is_plain_pack && !step.restored {
            let keys = part.inserted_keys(&capture_id(&self.context.device, ""));
            Candidates { keys, since: None }
        } else {
            Candidates::ALL
        };
        if retires {
            let (state, restart) = (self.state(), step.restored);
            let knows =
                |key| state.table.has_write_to(key) || state.home().vector_of_record(key).is_some();
            let receipts = match part.receipts(knows) {
                Ok(receipts) => receipts,
                Err(error) => return Ok(Err(error)),
            };
            let to_check = state.home().adds_to_check(&receipts);
            drop(state);
            self.note_twins(Vec::from_iter(to_check))?;
            let mut state = self.state();
            state.table.note_install();
            let home = state.home_mut();
            *home.staged.edit() =
                Some(Staged { from, through: step.target.version, receipts, restart });
            if restart || step.target.version >= through {
                home.facts.edit().installed = Some(step.target.held());
            }
            drop(state);
            self.save_journal()?;
        }
        let outcome = self.context.compute(|| replica.install(part));
        let retires = retires && outcome.is_ok();
        self.show_records(replica, candidates, retires);
        self.context.upkeep_is_due.notify_one();
        if retires && (from.is_none() || step.restored) {
            // Here the replica's manifest alone can't tell whether the install happened.
            self.save_journal()?;
            self.make_adds_searchable()?;
        }
        Ok(outcome)
    }

    /// Notes which of these adds have other ids than receipts with these checks are about.
    fn note_twins(&self, to_check: Vec<(u64, IdCheck)>) -> Result<()> {
        for adds in to_check.chunk_by(|a, b| a.0 < b.0).flat_map(|run| run.chunks(READ_WRITES)) {
            let originals = self.read(&Vec::from_iter(adds.iter().map(|&(number, _)| number)))?;
            for (&(number, named), original) in adds.iter().zip(originals) {
                let own =
                    original.map(|it| IdCheck::of(&capture_id(&self.context.device, &it.key)));
                if let Some(own) = own.filter(|&own| own != named) {
                    self.state().home_mut().note_twin(number, own);
                }
            }
        }
        Ok(())
    }

    /// Takes a poll's word that the device is at the head with all its receipts. So those of the
    /// adds that the first `confirmed` confirmations covered, and that are still live, are held.
    pub fn settle(&self, version: u64, confirmed: u64, keep_captures: u64) {
        let state = &mut self.state();
        // It may have become a write region since its records were shown.
        state.renew_expired_deletes();
        let manifest = state.records.shown.as_ref().and_then(|it| it.view.manifest.as_ref());
        let held = manifest.filter(|it| it.version == version).map(Manifest::held);
        let (store_ms, home) = (state.table.clock.now.store_ms, state.home_mut());
        // That would let the adds in doubt expire.
        if home.doubts(cellsync_protocol::v2::Doubt::IsHeld).next().is_none() {
            home.facts.edit_lazily().in_step_ms = Some(store_ms);
        }
        let is_behind = home.facts.receipts_through < version;
        if is_behind {
            home.facts.edit().receipts_through = version;
        }
        // A bundle may have come without receipts.
        if held.is_some() && held != home.facts.installed {
            home.facts.edit().installed = held;
        }
        home.keep(home.confirmed_by(confirmed), keep_captures);
        if is_behind || !home.news.is_empty() {
            self.publish(state);
        }
    }

    pub(super) fn maintain_replica(&self) -> Result<()> {
        let Some(mut replica) = self.replica.try_lock() else { return Ok(()) };
        if let Some(replica) = replica.as_mut().filter(|replica| replica.is_provisional()) {
            // A bad sector is slow to refuse, so it is asked less and less often.
            let steps = self.provisional_steps.fetch_add(1, Relaxed);
            if steps.is_power_of_two() || steps.is_multiple_of(STEPS_BETWEEN_RECOVERIES) {
                self.recover_replica(replica)?;
            }
        }
        if let Some(replica) = replica.as_mut() {
            self.tell_of_move(replica);
            self.tell_of_room(replica)?;
        }
        let busy = replica.as_mut().filter(|replica| replica.is_busy());
        self.records.lock().shown.iter_mut().for_each(|records| records.is_busy = busy.is_some());
        match busy {
            Some(replica) => self.change_replica(replica, Replica::maintain),
            None => Ok(()),
        }
    }

    /// Searches the records that the open had to drop, if the disk now gives them.
    fn recover_replica(&self, replica: &mut Replica) -> Result<()> {
        let context = &self.context;
        if replica.is_provisional() && context.compute(|| replica.recover(&context.space))? {
            recover_receipts(&mut context.table.lock(), &self.name, replica.view().manifest);
            self.show_records(replica, Candidates::ALL, false);
        }
        Ok(())
    }

    /// Checks about `bytes` more of the replica. Returns true at the end of a pass.
    pub fn scrub_replica(&self, bytes: u64) -> Result<bool> {
        let scrub =
            |replica: &mut Replica| self.change_replica(replica, |replica| replica.scrub(bytes));
        self.replica.lock().as_mut().map_or(Ok(true), scrub)
    }

    /// Runs upkeep that adds no record, and shows the result.
    pub(super) fn change_replica<T: Send>(
        &self,
        replica: &mut Replica,
        change: impl Fn(&mut Replica) -> cellsync_replica::Result<T> + Sync,
    ) -> Result<T> {
        let outcome =
            self.context.budget.retry_if_full(|| Ok(self.context.compute(|| change(replica))?));
        self.show_maintained(replica);
        outcome
    }
}
