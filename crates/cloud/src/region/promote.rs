//! Making records of held captures.
//!
//! A capture is live if its add is the last write to its id. The ids are looked up first, and the
//! slots that came meanwhile are checked as part of the commit, which holds only if it wins the very
//! next slot. So no delete can come between the check and the promotion.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_protocol::{Collection, capture_id, split_capture_id};
use futures::{StreamExt, TryStreamExt, stream};

use super::history::{Change, RawRecord};
use super::id_index::{Fingerprint, is_capture_id, spans};
use super::replay::{WINDOW, captures, run_changes};
use super::retention::overtaken;
use super::state::{Entry, LoggedUpload, Op};
use super::{Batch, Head, Replay, Ticket, Write};
use crate::log::Slot;
use crate::{Error, Result};

/// What a promotion did. Each id that was asked for is in one of the lists, once.
#[derive(Debug)]
pub(crate) struct Promotion {
    pub version: u64,
    pub promoted: Vec<String>,
    pub skipped: Vec<String>,
}

/// The last write to each of some ids: the capture if that held one, and else nothing.
type LastWrites = BTreeMap<String, Option<RawRecord>>;

/// A promotion that waits for its commit.
pub(crate) struct PendingPromotion {
    replay: Replay,
    ticket: Ticket,
    ids: BTreeSet<String>,
    /// The last slot that `found` covers.
    checked_slot: u64,
    found: LastWrites,
}

impl PendingPromotion {
    /// The change that it comes to directly after `head`.
    pub(super) async fn after(&self, head: &Head) -> Result<Write> {
        if head.slot < self.checked_slot {
            return Err(Error::Unavailable("the store has lost the end of a log".into()));
        }
        let (mut last, unchecked) = (self.found.clone(), self.checked_slot + 1..=head.slot);
        if !unchecked.is_empty() && head.state.answered(self.ticket.request).is_none() {
            last.extend(self.replay.last_writes(&self.ids, unchecked).await?);
            if head.state.deleted_slot > self.checked_slot {
                return Err(Error::Conflict("the region was deleted meanwhile".into()));
            }
            // A slot that was collected unread may have had a delete.
            if self.replay.region.log.floor().await? > self.checked_slot + 1 {
                return Err(self.replay.region.log.expired(self.checked_slot + 1));
            }
        }
        Ok(Write::Change(self.ticket, Batch::of_upserts(last.into_values().flatten())))
    }
}

impl Replay {
    /// Makes records of those of `ids` that are live held captures, as one version.
    pub async fn promote(&self, ticket: Ticket, ids: Vec<String>) -> Result<Promotion> {
        self.look_up_and_commit(ticket, ids).await.map_err(overtaken)
    }

    async fn look_up_and_commit(&self, ticket: Ticket, mut ids: Vec<String>) -> Result<Promotion> {
        let wanted: BTreeSet<String> = ids.iter().filter(|id| is_capture_id(id)).cloned().collect();
        let (head, found) = match self.look_up(&wanted).await {
            // A collection overtook the search.
            Err(Error::Gone(_)) => self.look_up(&wanted).await,
            found => found,
        }?;
        let (replay, checked_slot) = (self.clone(), head.slot);
        let pending = PendingPromotion { replay, ticket, ids: wanted, checked_slot, found };
        let head = self.region.submit(Write::Promote(Box::new(pending))).await?.head;

        // From the log, because an earlier copy of the request may be what took effect.
        let forgotten = || Error::Unavailable("the promotion's outcome is no longer known".into());
        let answered = head.state.answered(ticket.request).ok_or_else(forgotten)?;
        let slot = self.slot(answered.slot).await?;
        let bodies = self.region.bodies(&slot, &slot.entry.sources(false)).await?;
        let mut upserted = BTreeSet::new();
        for change in Batch::decode(bodies.first().ok_or_else(forgotten)?)? {
            upserted.extend(written_id(&change).map(String::from));
        }
        let mut seen = BTreeSet::new();
        ids.retain(|id| seen.insert(id.clone()));
        let (promoted, skipped) = ids.into_iter().partition(|id| upserted.contains(id));
        Ok(Promotion { version: answered.version, promoted, skipped })
    }

    async fn look_up(&self, ids: &BTreeSet<String>) -> Result<(Head, LastWrites)> {
        let head = self.region.head().await?;
        let found = self.last_writes(ids, head.state.deleted_slot..=head.slot).await?;
        Ok((head, found))
    }

    /// Searches the kept `slots` from the newest back, until every id is found.
    async fn last_writes(
        &self,
        ids: &BTreeSet<String>,
        slots: RangeInclusive<u64>,
    ) -> Result<LastWrites> {
        let (mut found, mut missing) = (LastWrites::new(), ids.clone());
        if slots.is_empty() {
            return Ok(found);
        }
        let floor = self.region.log.floor().await?;
        for span in spans(floor.max(*slots.start())..=*slots.end()) {
            if missing.is_empty() {
                break;
            }
            let wanted = Arc::new(Wanted::new(&missing));
            let mut numbers = self.slots_mentioning(span, floor, &wanted.fingerprints).await?;
            numbers.retain(|number| slots.contains(number));
            let reads = numbers.into_iter().map(|number| self.writes_to(wanted.clone(), number));
            let mut reads = stream::iter(Vec::from_iter(reads)).buffered(WINDOW as usize);
            while let Some(writes) = reads.try_next().await? {
                found.extend(writes.into_iter().filter(|(id, _)| missing.remove(id)));
            }
        }
        Ok(found)
    }

    async fn writes_to(&self, wanted: Arc<Wanted>, slot: u64) -> Result<LastWrites> {
        let mut writes = self.writes(self.slot(slot).await?, |op| wanted.may_be_in(op)).await?;
        writes.retain(|id, _| wanted.ids.contains(id));
        Ok(writes)
    }

    /// One for each capture's id that a slot writes.
    pub(super) async fn fingerprints(&self, slot: Arc<Slot<Entry>>) -> Result<Vec<Fingerprint>> {
        let unlisted = self.writes(slot.clone(), |op| listed_ids(op).is_none()).await?;
        let listed = slot.entry.ops.iter().filter_map(listed_ids).flatten();
        Ok(unlisted.keys().map(|id| Fingerprint::of(id)).chain(listed).collect())
    }

    /// What the `chosen` writes of a slot do to captures' ids.
    async fn writes(
        &self,
        slot: Arc<Slot<Entry>>,
        chosen: impl Fn(&Op) -> bool,
    ) -> Result<LastWrites> {
        let ops = &slot.entry.ops;
        let chosen: Vec<usize> = (0..ops.len()).filter(|&at| chosen(&ops[at])).collect();
        let sources: Vec<_> = chosen.iter().flat_map(|&at| ops[at].sources(true)).collect();
        if sources.is_empty() {
            return Ok(LastWrites::new());
        }
        let mut bodies = self.region.bodies(&slot, &sources).await?.into_iter();
        let collection = self.collection.clone();
        let decode = move || {
            let mut writes = LastWrites::new();
            for op in chosen.into_iter().map(|at| &slot.entry.ops[at]) {
                let is_held = op.upload().is_some_and(|upload| !upload.shared);
                for change in
                    changes(op, bodies.by_ref().take(op.sources(true).len()), &collection)?
                {
                    let id = written_id(&change).filter(|id| is_capture_id(id)).map(String::from);
                    let capture = match change {
                        Change::Share(capture) if is_held => Some(capture),
                        _ => None,
                    };
                    writes.extend(id.map(|id| (id, capture)));
                }
            }
            Ok(writes)
        };
        self.region.context.host.offload(decode).await
    }
}

/// The changes of an upload or of the back office, with held captures as if they were shared.
fn changes(
    op: &Op,
    bodies: impl Iterator<Item = Bytes>,
    collection: &Collection,
) -> Result<Vec<Change>> {
    let mut changes = Vec::new();
    for (at, body) in bodies.enumerate() {
        match op.upload() {
            Some(LoggedUpload { device, shared, runs }) => {
                let adds = captures(device, &runs[at], &body, 0..runs[at].adds(), collection)?;
                changes.extend(run_changes(device, *shared, &runs[at], adds));
            }
            None => changes.extend(Batch::decode(&body)?),
        }
    }
    Ok(changes)
}

/// The ids that a write concerns, if its entry shows them all.
fn listed_ids(op: &Op) -> Option<impl Iterator<Item = Fingerprint>> {
    let Op::StoredUpload { upload, fingerprints, .. } = op else { return None };
    let deletes = upload.runs.iter().flat_map(|run| &run.deletes);
    let deleted = deletes.map(|(_, key)| Fingerprint::of(&capture_id(&upload.device, key)));
    Some(fingerprints.iter().copied().chain(deleted))
}

/// The ids that a search has yet to find.
struct Wanted {
    ids: BTreeSet<String>,
    fingerprints: BTreeSet<Fingerprint>,
    devices: BTreeSet<String>,
}

impl Wanted {
    fn new(ids: &BTreeSet<String>) -> Wanted {
        let devices = ids.iter().filter_map(|id| Some(split_capture_id(id)?.0.to_owned()));
        let fingerprints = ids.iter().map(|id| Fingerprint::of(id)).collect();
        Wanted { ids: ids.clone(), fingerprints, devices: devices.collect() }
    }

    fn may_be_in(&self, op: &Op) -> bool {
        op.upload().is_none_or(|upload| self.devices.contains(&upload.device))
            && listed_ids(op).is_none_or(|mut ids| ids.any(|id| self.fingerprints.contains(&id)))
    }
}

/// The id that a change gives a record or takes one from.
fn written_id(change: &Change) -> Option<&str> {
    change.id().filter(|_| !matches!(change, Change::Patch { .. }))
}
