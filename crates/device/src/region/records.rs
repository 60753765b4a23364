//! The region's records as searches see them: the replica, less those that a local write hides.

use std::collections::BTreeSet;

use cellsync_codec::Key;
use cellsync_index::{Filter, Snapshot};
use cellsync_protocol::split_capture_id;
use cellsync_protocol::v2::IdCheck;
use cellsync_replica::{Replica, View};

use super::{Region, State};
use crate::table::{HiddenKeys, Table};

/// An open looks up each write that is later than the journal's list of hidden records in the
/// replica, with a read of the disk.
pub(super) const MAX_LOOKUPS_AT_OPEN: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Records {
    /// None while the region has no replica.
    pub shown: Option<Shown>,
    /// Whether answers are incomplete without one.
    pub are_needed: bool,
    /// While keys are looked up in a new version, those that writes touch meanwhile.
    touched_meanwhile: Option<Vec<Key>>,
    /// How many keys writes have touched since the journal was given the hidden ones.
    touched_since_noted: usize,
}

/// How the replica is searched.
#[derive(Debug)]
pub(super) struct Shown {
    /// What searches see: the replica without `hidden`.
    pub view: View,
    /// The replica's snapshot, with `hidden` too.
    pub whole: Snapshot,
    /// The replica's keys that a local write hides.
    pub hidden: BTreeSet<Key>,
    /// The version that its records are of, also during a first download.
    pub version: u64,
    pub is_busy: bool,
}

/// Which writes may hide records of a replica that has changed, beside those that hid some before.
pub(super) struct Candidates {
    /// The writes to these keys.
    pub keys: Vec<Key>,
    /// And all writes from this time on.
    pub since: Option<u64>,
}

impl Candidates {
    pub const ALL: Candidates = Candidates { keys: Vec::new(), since: Some(0) };
}

impl Records {
    /// Hides or shows the records with these keys, as the table has it now.
    pub fn review(&mut self, table: &Table, region: &Region, mut keys: Vec<Key>) {
        self.touched_meanwhile.iter_mut().for_each(|touched| touched.extend(&keys));
        self.touched_since_noted += keys.len();
        let device = &region.context.device;
        let may_overlap = |it: &&mut Shown| it.whole.may_have_ids_of(device);
        let Some(Shown { view, whole, hidden, .. }) = self.shown.as_mut().filter(may_overlap)
        else {
            return;
        };
        let mut has_freed = false;
        let has_own_record = |check| {
            let own = whole.list(&Filter::default().owned_by(device), None, usize::MAX);
            own.iter().any(|record| IdCheck::of(&record.id) == check)
        };
        let hides = |key| {
            table.hides(&region.name, key)
                && table.only_hidden_id(&region.name, key).is_none_or(has_own_record)
        };
        keys.retain(|&key| match hides(key) {
            true => whole.contains(key) && hidden.insert(key),
            false => {
                has_freed |= hidden.remove(&key);
                false
            }
        });
        if has_freed {
            view.snapshot = whole.without_ids_of(device, hidden.iter().copied());
        } else if !keys.is_empty() {
            view.snapshot = view.snapshot.without_ids_of(device, keys);
        }
    }
}

impl State<'_> {
    /// Has the expired deletes sent again whose records the region still has.
    pub(super) fn renew_expired_deletes(&mut self) {
        let Some(Shown { whole, hidden, .. }) = &self.records.shown else { return };
        let Region { name, context, .. } = self.region;
        if !hidden.iter().any(|&key| self.table.hides_by_expired_delete(name, key)) {
            return;
        }
        for record in whole.list(&Filter::default().owned_by(&context.device), None, usize::MAX) {
            if let Some((_, key)) = split_capture_id(&record.id)
                && self.table.hides_by_expired_delete(name, record.key())
            {
                self.table.renew_delete(record.key(), key);
            }
        }
        context.upload_is_due.notify_one();
    }

    /// Gives the journal the keys of the hidden records, if an open would otherwise have to look up
    /// more than `lookups` writes.
    pub(super) fn note_hidden(&mut self, lookups: usize) {
        self.take_news();
        let Some(Shown { view, whole, hidden, .. }) = &self.records.shown else { return };
        let Some(manifest) = view.manifest.as_ref().filter(|_| view.complete) else { return };
        let is_known = self.home().hidden.as_ref().is_some_and(|it| it.content == manifest.content);
        let is_due = !is_known || self.records.touched_since_noted > lookups;
        if is_due && whole.may_have_ids_of(&self.region.context.device) {
            let keys = hidden.iter().map(|key| key.0).collect();
            let (content, time) = (manifest.content, self.table.latest_time(&self.region.name));
            *self.home_mut().hidden.edit() = Some(HiddenKeys { content, time, keys });
            self.records.touched_since_noted = 0;
        }
    }
}

impl Region {
    /// Shows a replica that has just been opened. What the journal knows of it spares looking up
    /// every capture, which would read the replica's whole key table.
    pub(super) fn show_replica(&self, replica: &Replica) {
        let mut state = self.state();
        state.home_mut().set_left(false);
        let candidates = match (&*state.home().hidden, replica.view().manifest) {
            (Some(known), Some(manifest)) if known.content == manifest.content => {
                let keys = known.keys.iter().copied().map(Key).collect();
                Candidates { keys, since: known.time.checked_add(1) }
            }
            _ => Candidates::ALL,
        };
        drop(state);
        self.show_records(replica, candidates, false);
    }

    /// Shows the replica after its records have changed, with the staged receipts if `retires`.
    pub(super) fn show_records(&self, replica: &Replica, candidates: Candidates, retires: bool) {
        let view = replica.view();
        let mut state = self.state();
        state.records.touched_meanwhile = Some(Vec::new());
        let Candidates { mut keys, since } = candidates;
        if let Some(time) = since.filter(|_| view.snapshot.may_have_ids_of(&self.context.device)) {
            let later = state.table.hiding_keys(&self.name, time);
            state.records.touched_since_noted += later.len();
            keys.extend(later);
        }
        keys.extend(state.records.shown.iter().flat_map(|records| &records.hidden));
        let doubts_own_records = state.home().doubts_own_records();
        drop(state);
        if doubts_own_records {
            let own = Filter::default().owned_by(&self.context.device);
            keys.extend(view.snapshot.list(&own, None, usize::MAX).iter().map(|it| it.key()));
        }
        // The lookups are the slow part, so adds go on meanwhile. In order, they read less.
        keys.sort_unstable();
        keys.retain(|&key| view.snapshot.contains(key));

        let state = &mut self.state();
        if retires {
            state.table.apply_staged(&self.name);
        }
        keys.extend(state.records.touched_meanwhile.take().unwrap_or_default());
        state.records.shown = Some(Shown {
            whole: view.snapshot.clone(),
            view,
            hidden: BTreeSet::new(),
            version: replica.records_version(),
            is_busy: replica.is_busy(),
        });
        state.records.review(&state.table, self, keys);
        state.renew_expired_deletes();
        self.publish(state);
    }

    /// Shows the replica after upkeep that has added no record.
    pub(super) fn show_maintained(&self, replica: &Replica) {
        let (mut view, is_busy) = (replica.view(), replica.is_busy());
        let state = &mut self.state();
        if let Some(records) = &mut state.records.shown {
            records.whole = view.snapshot.clone();
            view.snapshot =
                view.snapshot.without_ids_of(&self.context.device, records.hidden.iter().copied());
            (records.view, records.is_busy) = (view, is_busy);
        }
        self.publish(state);
    }
}
