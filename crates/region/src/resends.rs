//! Logging the writes that a restore has lost, and that their device sends again.
//!
//! Such a write first came before all that the back office has written to this store since the loss.
//! Timestamps mostly say so. But a patch has none, and a snapshot stamps
//! its writes before it knows of the loss. Wherever a resend would undo such a write, that is logged
//! again behind it, in the same slot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_admin::Action;
use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_protocol::{Digest, StreamId, capture_id, split_capture_id};
use cellsync_store::log::{ATTEMPTS, Body, Slot};
use cellsync_store::{Error, Result};
use futures::TryStreamExt;

use super::carried::Writer;
use super::entry::Entry;
use super::frames::first_frame;
use super::history::{Change, RawRecord};
use super::id_writes::Wanted;
use super::retention::overtaken;
use super::{
    Act, Batch, DeviceWrite, Fingerprint, Frames, Head, Op, PublishedIds, RegionState, Replay,
    Streams, Timestamps, Undone, Upload, Write,
};

/// What is known of a restore that may have lost a device's writes.
#[derive(Clone, Copy, Debug)]
pub struct Loss {
    /// None of them has a higher time.
    pub time: u64,
    /// Every version above this came after them.
    pub version: u64,
    /// So did every slot from after this time of the store, if the device has named one.
    pub store_ms: Option<u64>,
    /// So did every slot dated after this, and before `restored_ms`. After a reboot, a snapshot's own
    /// time lags by its whole age.
    pub calendar_ms: Option<u64>,
    /// That holds only for slots from after this time of the store, as 0.4.0 told no dates.
    pub dated_after_ms: Option<u64>,
    /// When the last such restore was.
    pub restored_ms: u64,
}

/// An upload that may have lost writes, with what has followed those.
pub struct Resend {
    write: Arc<dyn DeviceWrite>,
    replay: Replay,
    wanted: Arc<Wanted>,
    loss: Loss,
    /// The last slot that `later` covers.
    checked_slot: u64,
    /// By id.
    later: BTreeMap<String, Later>,
    /// The upload's writes to those ids.
    sent: Vec<Sent>,
}

/// What the writes to an id since the loss come to.
#[derive(Default)]
struct Later {
    /// The back office's last upsert or delete.
    record: Option<(Change, Timestamp)>,
    /// The payload of its last patch after that.
    patch: Option<String>,
    /// The highest of the device's writes after that record.
    by_device: Option<Timestamp>,
}

/// What a search of some slots has found.
#[derive(Default)]
struct Found {
    /// By id.
    later: BTreeMap<String, Later>,
    has_rollback: bool,
    /// The lowest time that an import in force, or the region's deletion, has given the device's ids.
    sweep_time: Option<u64>,
}

/// The ids to look for among imports' rows, and where those are kept.
type Imports<'a> = (&'a [Sent], &'a dyn PublishedIds);

struct Sent {
    name: WriteId,
    id: String,
    time: u64,
    is_add: bool,
}

impl Later {
    /// The write to make again after a resent one, which may be an add that `is_shared`.
    fn undone_by(&self, id: &str, resent: Timestamp, is_shared: bool) -> Option<Change> {
        if self.by_device > Some(resent) {
            return None;
        }
        match (self.record.clone(), self.patch.clone()) {
            (Some((_, timestamp)), _) if !resent.beats(timestamp) => None,
            (Some((Change::Upsert(record), _)), Some(payload)) => {
                Some(Change::Upsert(RawRecord { payload, ..record }))
            }
            (Some((change, _)), _) => Some(change),
            (None, Some(payload)) if is_shared => Some(Change::Patch { id: id.into(), payload }),
            (None, _) => None,
        }
    }
}

impl DeviceWrite for Resend {
    fn upload(&self) -> &Upload {
        self.write.upload()
    }

    fn streams(&self) -> BTreeSet<StreamId> {
        self.write.streams()
    }

    fn decide(&self, state: &RegionState, streams: Streams, body: &mut Body) -> Result<Option<Op>> {
        self.write.decide(state, streams, body)
    }

    fn as_resend(&self) -> Option<&Resend> {
        Some(self)
    }
}

impl Resend {
    /// Whether the back office may have written its ids since it was checked: up to `head`, or in the
    /// `earlier` writes of its own commit.
    pub(super) async fn is_stale(&self, head: &Head, earlier: &[&Write]) -> bool {
        let is_wanted = |id: &str| self.wanted.fingerprints.contains(&Fingerprint::of(id));
        let has_wanted_id = |write: &&Write| {
            let Write::Change(_, batch) = write else { return false };
            batch.changes().is_ok_and(|mut all| all.any(|it| it.id().is_some_and(is_wanted)))
        };
        if earlier.iter().any(has_wanted_id) {
            return true;
        }
        let unchecked = self.checked_slot + 1..=last_office_slot(&head.state);
        let found =
            self.replay.later_writes(&self.upload().device, &self.wanted, unchecked, None).await;
        !found.is_ok_and(|it| it.later.is_empty() && !it.has_rollback && it.sweep_time.is_none())
    }

    /// What has to follow `op`, which logs this upload and has led to `state`.
    pub(super) fn repeat_after(&self, op: &Op, state: &RegionState, body: &mut Body) -> Option<Op> {
        let (Op::Upload(upload) | Op::StoredUpload { upload, .. }) = op else { return None };
        let mut highest = BTreeMap::<&str, (Timestamp, &Sent)>::new();
        for sent in &self.sent {
            let Some(run) = upload.runs.iter().find(|run| run.has(sent.name)) else { continue };
            let timestamp = upload.timestamp(run, sent.time);
            if highest.get(&*sent.id).is_none_or(|(earlier, _)| timestamp.beats(*earlier)) {
                highest.insert(&sent.id, (timestamp, sent));
            }
        }
        highest.retain(|_, (_, sent)| sent.time <= self.loss.time);
        let (mut changes, mut timestamps) = (Vec::new(), Vec::new());
        // An add that is not called a resend may be a new correction, which a patch of the old record must not change.
        let takes_patches = upload.shared && self.upload().resent.is_some();
        for (id, (resent, sent)) in highest {
            if let Some(change) = self.later[id].undone_by(id, resent, sent.is_add && takes_patches)
            {
                timestamps.push((id.to_owned(), Timestamp::of_cloud(resent.time)));
                changes.push(change);
            }
        }
        // Deletes alone leave a deleted region so, which a change would not.
        if changes.is_empty() || state.is_deleted() {
            return None;
        }
        let Batch { bytes, has_upserts: upserts, .. } = Batch::of_changes(changes);
        let request = request_of_repeat(&upload.device, state.version);
        let timestamps = Timestamps::kept(timestamps.into_iter());
        Some(Op::Change { request, body: body.push([bytes]), upserts, timestamps })
    }
}

/// Names the repeat behind the resend that made `version`.
fn request_of_repeat(device: &str, version: u64) -> Digest {
    Digest::of_value(&(device, version))
}

/// No later slot has a write of the back office's.
fn last_office_slot(state: &RegionState) -> u64 {
    state.requests.back().map_or(state.forgotten_slot, |last| last.slot)
}

/// An upload's writes. It is [`Error::Gone`] if its frames have to be sent inline for that.
fn writes_of(upload: &Upload) -> Result<Vec<Sent>> {
    let mut all = Vec::new();
    for part in &upload.parts {
        let sent = |seq, key: &str, time, is_add| {
            let (name, id) =
                (WriteId { stream: part.stream, seq }, capture_id(&upload.device, key));
            Sent { name, id, time, is_add }
        };
        match &part.frames {
            Frames::Unneeded => {
                all.extend(part.deletes.iter().map(|it| sent(it.seq, &it.key, it.time, false)))
            }
            Frames::Inline(sealed) => {
                let (frame, _) = first_frame(sealed)?;
                for (seq, write) in (frame.first.seq..).zip(frame.writes) {
                    all.push(sent(seq, &write.key, write.time, write.payload.is_some()));
                }
            }
            Frames::Stored(_) => return Err(Error::Gone("the upload's ids are needed".into())),
        }
    }
    Ok(all)
}

impl Replay {
    /// [Logs](super::Region::log_upload) an upload that may have writes from before a `loss`. Once
    /// the back office has overtaken it, it awaits `pause`, whose value holds that back.
    pub async fn log_resend(
        &self,
        write: Arc<dyn DeviceWrite>,
        loss: Loss,
        published: &dyn PublishedIds,
        pause: impl Future,
    ) -> Result<Head> {
        let (mut pause, mut _paused) = (Some(pause), None);
        let Upload { device, parts, fingerprints, .. } = write.upload();
        let deleted = parts.iter().flat_map(|part| &part.deletes).map(|delete| &*delete.key);
        // The empty key names the device even if it deletes nothing.
        let ids = deleted.chain([""]).map(|key| capture_id(device, key)).collect();
        let mut wanted = Wanted::new(&ids, 0);
        wanted.fingerprints.extend(fingerprints);
        let (wanted, mut head) = (Arc::new(wanted), self.region.seen().await?);
        for _ in 0..ATTEMPTS {
            let search = async {
                let slots = self.first_slot_after(loss, &head).await?..=head.slot;
                let mut found = self.later_writes(device, &wanted, slots.clone(), None).await?;
                let may_beat = |time| parts.iter().any(|it| !(1..=time).contains(it.times.end()));
                if found.later.is_empty() && !found.sweep_time.is_some_and(may_beat) {
                    return Ok(Default::default());
                }
                let mut sent = writes_of(write.upload());
                if let (Ok(sent), Some(_)) = (&sent, found.sweep_time) {
                    found =
                        self.later_writes(device, &wanted, slots, Some((sent, published))).await?;
                }
                sent.iter_mut().for_each(|sent| sent.retain(|it| found.later.contains_key(&it.id)));
                Ok((found.later, Some(sent)))
            };
            let (later, sent) = match search.await.map_err(overtaken) {
                // Damage to an earlier slot must not keep the only copy of a capture from the cloud.
                Err(Error::Damaged(fault)) => {
                    tracing::error!(device, %fault, "a resend may undo a write that can't be read");
                    Default::default()
                }
                found => found?,
            };
            let (sent, checked_slot) = (sent.transpose()?.unwrap_or_default(), head.slot);
            let (write, replay, wanted) = (write.clone(), self.clone(), wanted.clone());
            let resend = Resend { write, replay, wanted, loss, checked_slot, later, sent };
            let outcome = self.region.try_upload(head, Arc::new(resend)).await?;
            head = outcome.head;
            if outcome.version.is_some() {
                return Ok(head);
            }
            if let Some(pause) = pause.take() {
                _paused = Some(pause.await);
                head = self.region.seen().await?;
            }
        }
        Err(self.region.log.contended())
    }

    /// The first kept slot that came after a `loss`. It is past `head` if the back office has written none.
    async fn first_slot_after(&self, loss: Loss, head: &Head) -> Result<u64> {
        let is_later = async |number| {
            let slot = self.slot(number).await?;
            let is_younger = loss.store_ms.is_some_and(|ms| slot.steady_unix_ms() > ms)
                || loss.calendar_ms.zip(loss.dated_after_ms).is_some_and(|(ms, after_ms)| {
                    slot.steady_unix_ms() > after_ms
                        && slot.unix_ms > ms
                        && slot.unix_ms <= loss.restored_ms
                });
            Result::Ok(slot.entry.version >= loss.version || is_younger)
        };
        let (mut first, mut last) =
            (self.region.log.floor().await?.max(1), last_office_slot(&head.state));
        if last < first || !is_later(last).await? {
            return Ok(head.slot + 1);
        }
        while first < last {
            let middle = first.midpoint(last);
            (first, last) =
                if is_later(middle).await? { (first, middle) } else { (middle + 1, last) };
        }
        Ok(first.max(head.state.deleted_slot))
    }

    /// The back office's writes in `slots` to the `wanted` ids of a device, if no rollback has undone them.
    /// It leaves imports and the region's deletion aside, unless it is told the ids and how to read those.
    async fn later_writes(
        &self,
        device: &str,
        wanted: &Wanted,
        slots: RangeInclusive<u64>,
        imports: Option<Imports<'_>>,
    ) -> Result<Found> {
        if slots.is_empty() {
            return Ok(Default::default());
        }
        let (mut found, mut undone) = (BTreeMap::<String, Later>::new(), Undone::default());
        let (mut ended, mut has_rollback, mut sweep_time) = (BTreeSet::new(), false, None);
        let (floor, read) = (self.region.log.floor().await?, |slot| self.acts_on(wanted, slot));
        let mut reads = self.search_log(wanted, slots, floor, read);
        'search: while let Some((is_promotion, acts)) = reads.try_next().await? {
            for (version, timestamps, act) in acts.into_iter().rev() {
                let is_open = |id: &str| {
                    split_capture_id(id).is_some_and(|(owner, _)| owner == device)
                        && wanted.fingerprints.contains(&Fingerprint::of(id))
                        && !ended.contains(id)
                };
                let (id, change) = match act {
                    Act::Upload(run) => {
                        for write in run.writes.into_iter().filter(|it| is_open(&it.id)) {
                            let highest = &mut found.entry(write.id).or_default().by_device;
                            *highest = Some(write.timestamp).max(*highest);
                        }
                        continue;
                    }
                    Act::Rollback { to, until } => {
                        undone.add_earlier_rollback(version, to, until);
                        has_rollback = true;
                        continue;
                    }
                    Act::DeleteRegion => {
                        sweep_time = Some(timestamps.of(&capture_id(device, "")).time);
                        let sent = imports.iter().flat_map(|(sent, _)| *sent);
                        for Sent { id, .. } in sent.filter(|it| is_open(&it.id)) {
                            let later = found.entry(id.clone()).or_default();
                            later.record = Some((Change::Delete(id.clone()), timestamps.of(id)));
                        }
                        break 'search;
                    }
                    _ if is_promotion || undone.has(version) => continue,
                    Act::Import(parts) => {
                        sweep_time = Some(timestamps.of(&capture_id(device, "")).time);
                        let Some((sent, published)) = imports else { continue };
                        let ids =
                            Vec::from_iter(sent.iter().map(|it| &*it.id).filter(|id| is_open(id)));
                        let rows = match published.imported_records(&parts, &ids).await {
                            // It may have overwritten any earlier write.
                            Err(Error::Gone(_)) => break 'search,
                            rows => rows?,
                        };
                        for row in rows {
                            let (id, timestamp) = (row.id.clone(), timestamps.of(&row.id));
                            found.entry(id.clone()).or_default().record =
                                Some((Change::Upsert(row), timestamp));
                            ended.insert(id);
                        }
                        continue;
                    }
                    Act::Patch { id, payload } if is_open(&id) => {
                        found.entry(id).or_default().patch.get_or_insert(payload);
                        continue;
                    }
                    Act::Upsert(it) if is_open(&it.id) => (it.id.clone(), Change::Upsert(it)),
                    Act::Remove(it) if is_open(&it.id) && it.record == Some(Writer::BackOffice) => {
                        (it.id.clone(), Change::Delete(it.id))
                    }
                    _ => continue,
                };
                found.entry(id.clone()).or_default().record = Some((change, timestamps.of(&id)));
                ended.insert(id);
            }
        }
        found.retain(|_, later| later.record.is_some() || later.patch.is_some());
        Ok(Found { later: found, has_rollback, sweep_time })
    }

    /// Whether a slot is a promotion, and those of its acts that may concern the `wanted` ids. Each has
    /// its version and its timestamps. A repeat is left out, as it is only as late as what it repeats.
    async fn acts_on(
        &self,
        wanted: &Wanted,
        slot: Arc<Slot<Entry>>,
    ) -> Result<(bool, Vec<(u64, Timestamps, Act)>)> {
        let by_op = self.region.acts_by_op(&slot, |_, op| wanted.may_be_in(op)).await?;
        let (mut version, mut all) = (slot.entry.version, Vec::new());
        let mut repeat = None;
        for (op, acts) in slot.entry.ops.iter().zip(by_op) {
            version = op.version_after(version);
            if repeat.is_none() || op.request() != repeat {
                all.extend(acts.into_iter().map(|act| (version, op.timestamps(), act)));
            }
            repeat = op.upload().map(|upload| request_of_repeat(&upload.device, version));
        }
        Ok((slot.entry.authors.iter().any(|by| by.action == Action::Promote), all))
    }
}
