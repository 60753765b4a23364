//! Making records of held captures.
//!
//! A capture is live if its add is the last write to its id. The ids are looked up first, and the
//! slots that came meanwhile are checked as part of the commit, which holds only if it wins the very
//! next slot. So no delete can come between the check and the promotion.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_protocol::split_capture_id;
use futures::{StreamExt, TryStreamExt, stream};

use super::history::{Change, Given};
use super::id_index::{Fingerprint, is_capture_id, spans};
use super::replay::{WINDOW, captures, run_changes};
use super::state::{Entry, Op};
use super::{Batch, Head, Replay, Ticket, Write};
use crate::log::Slot;
use crate::{Error, Result};

/// What a promotion did. Each id that was asked for is in one of the lists, once.
#[derive(Debug)]
#[allow(dead_code)]
pub(crate) struct Promotion {
    pub version: u64,
    pub promoted: Vec<String>,
    pub skipped: Vec<String>,
}

/// The last write to each of some ids: the capture if that held one, and else nothing.
type LastWrites = BTreeMap<String, Option<Given>>;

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
        let mut last = self.found.clone();
        last.extend(self.replay.last_writes(&self.ids, self.checked_slot + 1..=head.slot).await?);
        if head.state.deleted_slot > self.checked_slot {
            return Err(Error::Conflict("the region was deleted meanwhile".into()));
        }
        Ok(Write::Change(self.ticket, Batch::of_upserts(last.into_values().flatten())))
    }
}

impl Replay {
    /// Makes records of those of `ids` that are live held captures, as one version.
    #[allow(dead_code)]
    pub async fn promote(&self, ticket: Ticket, mut ids: Vec<String>) -> Result<Promotion> {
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
        let bodies = self.region.log.pieces(&slot, &slot.entry.pieces(false)).await?;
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
        let slot = self.slot(slot).await?;
        let may_matter = |op: &Op| match op.upload() {
            Some(upload) => wanted.devices.contains(&upload.device),
            None => true,
        };
        let mut writes = self.writes(&slot, may_matter).await?;
        writes.retain(|id, _| wanted.ids.contains(id));
        Ok(writes)
    }

    /// One for each capture's id that a slot writes.
    pub(super) async fn fingerprints(&self, slot: &Slot<Entry>) -> Result<Vec<Fingerprint>> {
        Ok(self.writes(slot, |_| true).await?.keys().map(|id| Fingerprint::of(id)).collect())
    }

    /// What the `chosen` writes of a slot do to captures' ids.
    async fn writes(&self, slot: &Slot<Entry>, chosen: impl Fn(&Op) -> bool) -> Result<LastWrites> {
        let ops: Vec<&Op> = slot.entry.ops.iter().filter(|op| chosen(op)).collect();
        let pieces: Vec<_> = ops.iter().flat_map(|op| op.pieces(true)).collect();
        let mut bodies = self.region.log.pieces(slot, &pieces).await?.into_iter();
        let mut writes = LastWrites::new();
        for op in ops {
            let bodies = bodies.by_ref().take(op.pieces(true).len());
            let mut changes = Vec::new();
            match op.upload() {
                Some(upload) => {
                    for (run, frames) in upload.runs.iter().zip(bodies) {
                        let (device, all) = (&upload.device, 0..run.adds());
                        let adds = captures(device, run, &frames, all, &self.collection)?;
                        changes.extend(run_changes(device, upload.shared, run, adds));
                    }
                }
                None => {
                    for body in bodies {
                        changes.extend(Batch::decode(&body)?);
                    }
                }
            }
            let is_held = op.upload().is_some_and(|upload| !upload.shared);
            for change in changes {
                let Some(id) = written_id(&change).filter(|id| is_capture_id(id)) else { continue };
                let id = id.to_owned();
                match change {
                    Change::Share(capture) if is_held => writes.insert(id, Some(capture)),
                    _ => writes.insert(id, None),
                };
            }
            // Decoding a long slot must not hold up the node's other tasks.
            tokio::task::coop::consume_budget().await;
        }
        Ok(writes)
    }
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
}

/// The id that a change gives a record or takes one from.
fn written_id(change: &Change) -> Option<&str> {
    match change {
        Change::Upsert(given) | Change::Share(given) => Some(&given.id),
        Change::Delete(id) => Some(id),
        _ => None,
    }
}
