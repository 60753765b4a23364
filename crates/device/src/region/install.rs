//! Moving the replica forward, and retiring local writes in the same view.

use std::collections::BTreeSet;

use cellsync_codec::Key;
use cellsync_protocol::{Manifest, Receipt, Route, Step, capture_id};
use cellsync_replica::{Download, Part, Replica, View};
use cellsync_sync::Cursor;

use super::open::remove_replica;
use super::{Region, ReplicaState, State};
use crate::table::{HiddenKeys, Staged, WriteTable};
use crate::{Error, Result};

/// The most steps of upkeep that a poll waits for while damage is dropped.
const MAX_REPAIR_STEPS: usize = 16;

impl ReplicaState {
    /// Hides whichever of these keys the replica has.
    pub(super) fn hide(&mut self, device: &str, keys: impl Iterator<Item = Key>) {
        if !self.view.snapshot.may_have_ids_of(device) {
            return;
        }
        let present: Vec<_> = keys.filter(|&key| self.view.snapshot.contains(key)).collect();
        if !present.is_empty() {
            self.view.snapshot = self.view.snapshot.without(present.iter().copied());
            self.hidden.extend(present);
        }
    }

    /// Shows the records that were hidden only by captures that have `ended`.
    pub(super) fn uncover(&mut self, table: &WriteTable, ended: &[Key]) {
        let is_free = |&key: &Key| !is_overridden(table, &self.to_be_deleted, key);
        let freed = ended.iter().filter(|key| is_free(key) && self.hidden.remove(key));
        if freed.count() > 0 {
            self.view.snapshot = self.whole.without(self.hidden.iter().copied());
        }
    }

    /// What is hidden, for the next open.
    pub(super) fn hidden_keys(&self) -> Option<HiddenKeys> {
        let manifest = self.view.manifest.as_ref().filter(|_| self.view.complete)?;
        Some(HiddenKeys { content: manifest.content, keys: self.hidden.iter().copied().collect() })
    }
}

/// A capture of this region's own is later than any delete that has yet to get here.
fn is_overridden(table: &WriteTable, to_be_deleted: &BTreeSet<Key>, key: Key) -> bool {
    table.overrides(key) || (to_be_deleted.contains(&key) && table.capture(key).is_none())
}

fn opened(replica: &mut Option<Replica>) -> Result<&mut Replica> {
    replica.as_mut().ok_or_else(|| Error::Invalid("the region is not this device's".into()))
}

impl Region {
    /// Gives the region a replica, if it has none.
    pub fn join(&self) -> Result<()> {
        let mut replica = self.replica.lock();
        if replica.is_none() || self.state().table.ledger().has_left {
            // Leaving may have failed part of the way.
            *replica = None;
            remove_replica(&self.context, &self.name)?;
            let (context, dir) = (&self.context, self.context.folder.replica(&self.name));
            let open = || Replica::open(context.host.disk.clone(), &dir, context.space.clone());
            self.show_replica(replica.insert(context.compute(open)?));
            self.save_ledger()?;
        }
        Ok(())
    }

    /// Hides the records that the deletes of another region's log may yet end here, and no others.
    pub fn await_deletes(&self, keys: &BTreeSet<Key>) {
        let state = &mut *self.state();
        let Some(records) = state.records.as_mut().filter(|it| it.to_be_deleted != *keys) else {
            return;
        };
        let before = std::mem::replace(&mut records.to_be_deleted, keys.clone());
        records.uncover(&state.table, &Vec::from_iter(&before - keys));
        let new =
            (keys - &before).into_iter().filter(|&key| is_overridden(&state.table, keys, key));
        records.hide(&self.context.device, new);
        self.publish(state);
    }

    /// Stops searching a region that is no longer the device's. Its unconfirmed captures stay.
    pub fn leave(&self) -> Result<()> {
        self.drop_records(false)
    }

    /// The same for a region that is still the device's, so answers are incomplete without it.
    pub fn empty(&self) -> Result<()> {
        self.drop_records(true)
    }

    fn drop_records(&self, are_needed: bool) -> Result<()> {
        let mut replica = self.replica.lock();
        let mut state = self.state();
        state.needs_records = are_needed;
        state.table.evict(u64::MAX, 0);
        state.table.edit_ledger().has_left = true;
        state.table.edit_ledger().evicted_under = None;
        state.records = None;
        self.revive_unconfirmed(&mut state);
        self.publish(&mut state);
        drop(state);
        // The note keeps half a replica from being opened, but may need the room that it takes.
        self.save_ledger_if_room()?;
        *replica = None;
        self.context.view.free_replaced();
        remove_replica(&self.context, &self.name)?;
        self.save_ledger()
    }

    /// Searches all the captures that are pending again, and says whether that takes in any more.
    pub(super) fn revive_unconfirmed(&self, state: &mut State) -> bool {
        state.drop_ended();
        let revived = state.table.revive_unconfirmed();
        self.show_revived(state, &revived)
    }

    fn show_revived(&self, state: &mut State, revived: &[u64]) -> bool {
        state.search_again(revived);
        let keys = revived.iter().filter_map(|&number| Some(state.table.slot(number)?.key));
        if let Some(records) = &mut state.records {
            records.hide(&self.context.device, keys);
        }
        !revived.is_empty()
    }

    /// Whether [`Region::leave`] would change anything.
    pub fn has_remains(&self) -> bool {
        let State { table, records, .. } = &*self.state();
        records.is_some() || table.evictable(u64::MAX) > 0
    }

    /// Where the region stands, once any damage that a search has met is dropped.
    pub fn cursor(&self) -> Result<Cursor> {
        let mut replica = self.replica.lock();
        let replica = opened(&mut replica)?;
        let mut view = replica.view();
        for _ in 0..MAX_REPAIR_STEPS {
            if view.snapshot.is_damaged() {
                self.change_replica(replica, Replica::maintain)?;
                view = replica.view();
            }
        }
        let table = &self.state().table;
        Ok(Cursor {
            expects_receipts: table.expects_receipts(),
            is_damaged: view.manifest.is_some() && !view.complete,
            manifest: view.manifest,
            receipts_through: table.ledger().receipts_through,
            receipts_of: table.ledger().installed,
            seeded: table.ledger().seeded,
            confirmed: table.confirmed(),
            pending: replica.pending().cloned(),
        })
    }

    pub fn begin(&self, step: Step) -> cellsync_replica::Result<Download> {
        self.state().target_count = Some(step.target.count);
        self.replica.lock().as_mut().ok_or(cellsync_replica::Error::Gone)?.begin(step)
    }

    pub fn abandon(&self) {
        self.replica.lock().as_mut().map(Replica::abandon);
    }

    /// Installs a part of `step`. The last brings its receipts, if `has_receipts`, so that no search
    /// and no crash sees the version without them.
    pub fn install(
        &self,
        step: &Step,
        part: Part,
        has_receipts: bool,
    ) -> Result<cellsync_replica::Result<()>> {
        let mut replica = self.replica.lock();
        let replica = opened(&mut replica)?;
        let from = replica.view().manifest.map(|manifest| manifest.held());
        let retires = part.is_last() && has_receipts;
        let has_other_copy = self.state().table.shows_other_copy(part.receipts());
        let since = {
            // A pack names the keys that it brings. After any other step, every write is looked up.
            let table = &self.state().table;
            let has_gone_back =
                from.is_none_or(|from| from.version < table.ledger().acknowledged());
            let is_plain_pack = step.route != Route::Compare && !step.restored && !has_gone_back;
            if is_plain_pack { table.ledger().covered } else { 0 }
        };
        let own_keys = match step.route != Route::Compare || has_other_copy {
            true => part.inserted_keys(&capture_id(&self.context.device, "")),
            false => Vec::new(),
        };
        if retires {
            let mut receipts = part.receipts().to_vec();
            if has_other_copy && !step.restored {
                self.add_overwrites(&mut receipts, &replica.view(), &own_keys);
            }
            let staged =
                Staged { from, through: step.target.version, receipts, restart: step.restored };
            let mut state = self.state();
            let ledger = state.table.edit_ledger();
            ledger.staged = Some(staged);
            if step.restored || step.target.version >= ledger.receipts_through {
                ledger.installed = Some(step.target.held());
            }
            drop(state);
            self.save_ledger()?;
        }
        let outcome = self.context.compute(|| replica.install(part));
        let retires = retires && outcome.is_ok();
        if (from.is_none() || has_other_copy)
            && replica.view().snapshot.may_have_ids_of(&self.context.device)
        {
            // They may be captures from before the tablet was imaged again.
            self.state().table.edit_ledger().lacks_shared = true;
        }
        self.show_records(replica, since, own_keys, retires);
        self.context.upkeep_is_due.notify_one();
        if retires && (from.is_none() || step.restored) {
            // Here the replica's manifest alone can't tell whether the install happened.
            self.save_ledger()?;
            self.make_adds_searchable()?;
        }
        Ok(outcome)
    }

    /// Has a step's receipts end the held captures whose ids another copy of the device has shared since.
    /// Only a replica that is whole, and as new as the receipts so far, shows which records are new.
    fn add_overwrites(&self, receipts: &mut Vec<Receipt>, before: &View, inserted: &[Key]) {
        let through = self.state().table.ledger().receipts_through;
        if before.complete && before.manifest.as_ref().is_some_and(|it| it.version >= through) {
            let new = inserted.iter().copied().filter(|&key| !before.snapshot.contains(key));
            let new = new.collect();
            self.state().table.add_overwrites(receipts, new);
        }
    }

    /// Notes, before a bundle is installed, that its version can be claimed without receipts.
    pub fn set_seeded_version(&self, seeded: Option<u64>) -> Result<()> {
        let mut state = self.state();
        state.table.edit_ledger().seeded = seeded;
        self.publish(&mut state);
        drop(state);
        self.save_ledger()
    }

    /// Takes a poll's word that the device is at the head with all its receipts. So those of the
    /// writes up to `confirmed` that are still live are held.
    pub fn settle(&self, version: u64, confirmed: u64, keep_captures: u64) {
        let state = &mut *self.state();
        let (live, is_behind) =
            (state.table.live(), state.table.ledger().receipts_through < version);
        if is_behind {
            state.table.edit_ledger().receipts_through = version;
        }
        // A bundle may have come without receipts, and an earlier release didn't note the manifest.
        let manifest = state.records.as_ref().and_then(|records| records.view.manifest.as_ref());
        let held = manifest.filter(|it| it.version == version).map(Manifest::held);
        if held.is_some() && held != state.table.ledger().installed {
            state.table.edit_ledger().installed = held;
        }
        state.keep_captures = keep_captures;
        state.drop_ended();
        let view = self.context.view.load();
        let is_in_use = |key| {
            view.regions.iter().filter(|other| other.name != self.name).any(|other| {
                other.snapshots().any(|snapshot| snapshot.contains(key))
                    || other.memtable.iter().any(|it| Key::of(&it.original.id) == key)
            })
        };
        let mut revived = state.table.revive_below(keep_captures, is_in_use);
        state.table.evict(confirmed, keep_captures);
        if state.table.live() < live + revived.len() {
            state.table.edit_ledger().evicted_under = Some(keep_captures);
        }
        revived.retain(|&number| state.table.is_live(number));
        if self.show_revived(state, &revived) || is_behind || state.table.live() != live {
            self.publish(state);
        }
    }

    /// Shows a replica that has just been opened. What the ledger knows of it spares looking up
    /// every capture, which would read the replica's whole key table.
    pub(super) fn show_replica(&self, replica: &Replica) {
        let mut state = self.state();
        if state.table.ledger().has_left {
            state.table.edit_ledger().has_left = false;
        }
        let (ledger, manifest) = (state.table.ledger(), replica.view().manifest);
        let (since, keys) = match (&ledger.hidden_keys, manifest) {
            (Some(hiding), Some(manifest)) if hiding.content == manifest.content => {
                (ledger.written(), hiding.keys.clone())
            }
            _ => (0, Vec::new()),
        };
        drop(state);
        self.show_records(replica, since, keys, false);
    }

    /// Shows the replica after its records have changed, with the staged receipts if `retires`. The
    /// records to hide are among those hidden now, `keys` and those of the writes above `since`.
    fn show_records(&self, replica: &Replica, since: u64, mut keys: Vec<Key>, retires: bool) {
        let view = replica.view();
        let may_overlap = view.snapshot.may_have_ids_of(&self.context.device);
        let state = self.state();
        let (table, last) = (&state.table, state.table.last());
        keys.extend(
            table.after(if may_overlap { since } else { last }).iter().map(|slot| slot.key),
        );
        keys.extend(table.refusals().map(|(slot, ..)| slot.key));
        keys.extend(state.records.iter().flat_map(|records| &records.hidden));
        drop(state);
        // The lookups are the slow part, so adds go on meanwhile. In order, they read less.
        keys.sort_unstable();
        keys.retain(|&key| view.snapshot.contains(key));

        let state = &mut *self.state();
        if retires {
            let revived = state.table.apply_staged();
            state.search_again(&revived);
        }
        keys.extend(state.table.after(last).iter().map(|slot| slot.key));
        let to_be_deleted = state.records.take().map(|old| old.to_be_deleted).unwrap_or_default();
        let mut records = ReplicaState {
            to_be_deleted: to_be_deleted.clone(),
            whole: view.snapshot.clone(),
            view,
            version: replica.records_version(),
            hidden: BTreeSet::new(),
            is_busy: replica.is_busy(),
        };
        keys.extend(&to_be_deleted);
        keys.retain(|&key| is_overridden(&state.table, &to_be_deleted, key));
        records.hide(&self.context.device, keys.into_iter());
        state.records = Some(records);
        self.publish(state);
    }

    pub(super) fn maintain_replica(&self) -> Result<()> {
        let Some(mut replica) = self.replica.try_lock() else { return Ok(()) };
        let busy = replica.as_mut().filter(|replica| replica.is_busy());
        self.state().records.iter_mut().for_each(|records| records.is_busy = busy.is_some());
        match busy {
            Some(replica) => self.change_replica(replica, Replica::maintain),
            None => Ok(()),
        }
    }

    /// Checks about `bytes` more of the replica. Returns true at the end of a pass.
    pub fn scrub_replica(&self, bytes: u64) -> Result<bool> {
        let scrub =
            |replica: &mut Replica| self.change_replica(replica, |replica| replica.scrub(bytes));
        self.replica.lock().as_mut().map_or(Ok(true), scrub)
    }

    /// Runs upkeep that adds no record, and shows the result.
    fn change_replica<T: Send>(
        &self,
        replica: &mut Replica,
        change: impl Fn(&mut Replica) -> cellsync_replica::Result<T> + Sync,
    ) -> Result<T> {
        let outcome =
            self.context.reserve.retry_if_full(|| Ok(self.context.compute(|| change(replica))?));
        let (mut view, is_busy) = (replica.view(), replica.is_busy());
        let state = &mut *self.state();
        if let Some(records) = &mut state.records {
            records.whole = view.snapshot.clone();
            view.snapshot = view.snapshot.without(records.hidden.iter().copied());
            (records.view, records.is_busy) = (view, is_busy);
        }
        self.publish(state);
        outcome
    }
}
