//! Taking back captures that a snapshot has shared, although the lost store had held them.
//!
//! Each of their ids gets the record that it would have if the capture had been held all along.
//! That is found by replaying the id's writes from a version before the capture, and leaving it out.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_protocol::split_capture_id;
use cellsync_protocol::v2::{Timestamp, VectorHash};
use cellsync_region::carried::Writer;
use cellsync_region::history::{Change, History, LoggedChange, PackedRecord, RawRecord, Undo};
use cellsync_region::{DeviceTimes, Undone};
use cellsync_store::{Error, Result};

use super::Draft;
use super::changes::NetChanges;
use crate::snapshot::{IdHash, Original, Snapshot};
use crate::storage::decode;
use crate::timestamps::{self, CaptureKey, IdState};

/// What some ids come to without their unshared captures.
#[derive(Default)]
pub(super) struct Replayed {
    /// Each id's first one makes or deletes its whole record.
    changes: Vec<Change>,
    states: BTreeMap<CaptureKey, IdState>,
    /// The highest timestamp of each id's unshared captures.
    captures: BTreeMap<CaptureKey, Timestamp>,
}

impl Draft<'_> {
    /// Replays the ids of these `unshares` up to the slot `last`. If the versions before their
    /// captures can't be read, it starts from `fallback`, and from the lost store's records.
    pub(super) async fn replay_unshared(
        &self,
        unshares: &[&Change],
        fallback: &Snapshot,
        last: u64,
        history: &dyn History,
    ) -> Result<Replayed> {
        let Some(mut start) = unshares.iter().copied().filter_map(reaches_back_to).min() else {
            return Ok(Replayed::default());
        };
        let ids = BTreeSet::from_iter(unshares.iter().copied().filter_map(concerned_id));
        let from_before_captures = async {
            loop {
                let base = match start < self.snapshot.manifest.version {
                    true => self.region.rollback_base(&self.snapshot, start, history).await?.0,
                    false => self.snapshot.clone(),
                };
                let writes = self.writes_in_force(&ids, base.slot, last, history).await?;
                match writes.iter().filter_map(|it| reaches_back_to(&it.change)).min() {
                    Some(earlier) if earlier < start => start = earlier,
                    _ => return self.replay(&ids, &base, writes).await,
                }
            }
        };
        match from_before_captures.await {
            // Stopping here would stop the region for good.
            Err(Error::Gone(cause) | Error::Damaged(cause)) => {
                tracing::error!(%cause, "records that shared captures replaced can't be put back");
                let writes = self.writes_in_force(&ids, fallback.slot, last, history).await?;
                self.replay(&ids, fallback, writes).await
            }
            replayed => replayed,
        }
    }

    pub(super) async fn write_replayed(&mut self, replayed: Replayed) -> Result<()> {
        if replayed.changes.is_empty() {
            return Ok(());
        }
        self.flush().await?;
        let keys = replayed.states.keys().copied().collect();
        for (key, now) in
            timestamps::read(&self.blobs, &self.snapshot.trees.timestamps, keys).await?
        {
            let state = IdState { tombstone: now.tombstone, ..replayed.states[&key] };
            let capture = replayed.captures.get(&key).copied().unwrap_or(Timestamp::NONE);
            let is_held = state.winner != capture && !state.beats(capture);
            if is_held {
                // A winner with an add's timestamp and no vector has its tablet search that add again.
                self.receipts.push(key.device, IdState::deleted_at(capture).receipt(key.id));
            }
            if is_held || state != now {
                self.set_state(key, state);
                self.receipts.push(key.device, state.receipt(key.id));
            }
        }
        let mut net = NetChanges::default();
        replayed.changes.iter().for_each(|change| net.add(change));
        self.write(net).await
    }

    /// The changes that bear on `ids` after `slot` and up to `last`, but for the captures that were
    /// unshared and for what rollbacks have undone.
    async fn writes_in_force(
        &self,
        ids: &BTreeSet<&str>,
        mut slot: u64,
        last: u64,
        history: &dyn History,
    ) -> Result<Vec<LoggedChange>> {
        let mut writes = Vec::new();
        while slot < last {
            let commits = history.published_after(slot).await?;
            for commit in commits.into_iter().take_while(|commit| commit.slot <= last) {
                slot = commit.slot;
                for logged in commit.changes {
                    writes.extend(self.narrow_to(ids, logged).await?);
                }
            }
        }
        let skipped = self.snapshot.skipped_rollbacks(&self.blobs).await?;
        let (mut undone, mut unshared) = (Undone::default(), BTreeSet::new());
        writes.reverse();
        writes.retain(|&LoggedChange { version, add, ref change, .. }| match change {
            Change::Unshare { capture, .. } => {
                unshared.insert((capture.id.clone(), add));
                true
            }
            Change::Share(RawRecord { id, .. }) | Change::PackedShare(PackedRecord { id, .. }) => {
                !unshared.contains(&(id.clone(), add))
            }
            _ if change.writer() == Writer::Device => true,
            _ if undone.has(version) || skipped.contains(&version) => false,
            &Change::Rollback(Undo { to, until }) => {
                undone.add_earlier_rollback(version, to, until);
                true
            }
            _ => true,
        });
        writes.reverse();
        Ok(writes)
    }

    /// What `logged` does to `ids`. An import or a deletion of the region becomes a write to each.
    async fn narrow_to(
        &self,
        ids: &BTreeSet<&str>,
        logged: LoggedChange,
    ) -> Result<Vec<LoggedChange>> {
        let stamped = |change: Change, times: &DeviceTimes| {
            let time = change.id().and_then(|id| times.get(split_capture_id(id)?.0));
            let timestamp = Timestamp::of_cloud(time.copied().unwrap_or(0));
            LoggedChange { version: logged.version, timestamp, add: None, change }
        };
        Ok(match &logged.change {
            Change::Import { parts, times } => {
                let ids = Vec::from_iter(ids.iter().copied());
                let records = self.region.imported_records(parts, &ids).await?;
                records.into_iter().map(|record| stamped(Change::Upsert(record), times)).collect()
            }
            Change::Clear { times } => {
                ids.iter().map(|&id| stamped(Change::Delete(id.into()), times)).collect()
            }
            Change::Rollback(_) => vec![logged],
            change if concerned_id(change).is_some_and(|id| ids.contains(id)) => vec![logged],
            _ => Vec::new(),
        })
    }

    /// Orders `writes` by their timestamps, on top of what `base` has under `ids`.
    async fn replay(
        &self,
        ids: &BTreeSet<&str>,
        base: &Snapshot,
        writes: Vec<LoggedChange>,
    ) -> Result<Replayed> {
        let hashes = BTreeSet::from_iter(ids.iter().map(|id| IdHash::of(id).0));
        let originals = base.originals_of(&self.blobs, &Vec::from_iter(hashes)).await?;
        let keys = ids.iter().filter_map(|id| CaptureKey::of(id)).collect();
        let mut states = timestamps::read(&self.blobs, &base.trees.timestamps, keys).await?;

        // Only a fallback is so new that its record may be the capture itself.
        let older = writes.iter().filter_map(|logged| match &logged.change {
            Change::Unshare { capture, after, covered } if *after < base.manifest.version => {
                Some((capture.clone(), (logged.timestamp, covered.as_deref())))
            }
            _ => None,
        });
        let (older_captures, under): (Vec<_>, Vec<_>) = older.unzip();
        let older_captures = PackedRecord::unpack_all(older_captures)?;
        let mut changes = Vec::from_iter(ids.iter().map(|&id| Change::Delete(id.into())));
        for original in originals.values() {
            let record = RawRecord::from(decode::<Original>(original)?);
            let Some(at) = older_captures.iter().rposition(|capture| *capture == record) else {
                changes.push(Change::Upsert(record));
                continue;
            };
            // The lost store may have promoted the capture, which no restore carries over.
            let (timestamp, covered) = under[at];
            let covered = covered.filter(|it| !older_captures.contains(it));
            if let Some(state) = CaptureKey::of(&record.id).and_then(|key| states.get_mut(&key))
                && state.winner == timestamp
                && let Some(time) = timestamp.time.checked_sub(1)
            {
                state.winner = Timestamp::of_cloud(time);
                state.vector = covered.map(|it| VectorHash::of(&it.vector, self.shared.dtype));
            }
            changes.extend(covered.cloned().map(Change::Upsert));
        }

        let stamped = self.stamped_writes(&Vec::from_iter(&writes)).await?;
        let mut captures = BTreeSet::new();
        for (logged, stamped) in writes.into_iter().zip(stamped) {
            if let Change::Unshare { capture, .. } = &logged.change {
                captures.extend(CaptureKey::of(&capture.id).map(|key| (key, logged.timestamp)));
            } else if stamped.is_none_or(|write| states.entry(write.key).or_default().take(&write))
            {
                changes.push(logged.change);
            }
        }
        Ok(Replayed { changes, states, captures: captures.into_iter().collect() })
    }
}

/// The version after which `change` undoes writes, if it undoes any.
fn reaches_back_to(change: &Change) -> Option<u64> {
    match *change {
        Change::Unshare { after, .. } | Change::Rollback(Undo { to: after, .. }) => Some(after),
        _ => None,
    }
}

fn concerned_id(change: &Change) -> Option<&str> {
    match change {
        Change::Unshare { capture, .. } => Some(&capture.id),
        _ => change.id(),
    }
}
