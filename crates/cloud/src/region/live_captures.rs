//! Finding which of some ids are live held captures.
//!
//! A capture is live if its add is the last write to its id, not counting the back office's upserts
//! and imports that a rollback has undone. A delete ends a capture for good.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_protocol::{Collection, capture_id, split_capture_id};
use futures::{StreamExt, TryStreamExt, stream};

use super::acts::Act;
use super::carried::{Carried, Effect};
use super::entry::{Entry, Op, Run};
use super::history::RawRecord;
use super::id_index::{Fingerprint, is_capture_id, spans};
use super::replay::WINDOW;
use super::{Replay, Undone};
use crate::Result;
use crate::log::Slot;

/// What a search of some slots has found.
#[derive(Clone, Default)]
pub(super) struct Found {
    /// Each id that they write, with its capture if that is live but for imports.
    pub last: BTreeMap<String, Option<Held>>,
    /// The versions of the imports that still hold, newest first. The log doesn't list their ids.
    pub imports: Vec<u64>,
    pub has_rollback: bool,
}

#[derive(Clone)]
pub(super) struct Held {
    pub record: RawRecord,
    /// The region's version when it was logged.
    pub version: u64,
    /// The captures before it in the feed.
    pub place: u64,
}

/// What bears on whether a capture is live.
enum Event {
    /// With its place in the feed.
    Held(RawRecord, u64),
    Ended(String),
    Overwritten(String),
    Import,
    Rollback {
        to: u64,
        until: u64,
    },
}

impl Replay {
    /// Searches the kept `slots` from the newest back, until every id is found. Only the `first`
    /// so many captures of the feed can be live.
    pub(super) async fn find_captures(
        &self,
        ids: &BTreeSet<String>,
        first: u64,
        slots: RangeInclusive<u64>,
    ) -> Result<Found> {
        let (mut found, mut missing, mut undone) =
            (Found::default(), ids.clone(), Undone::default());
        if slots.is_empty() {
            return Ok(found);
        }
        let floor = self.region.log.floor().await?;
        for span in spans(floor.max(*slots.start())..=*slots.end()) {
            if missing.is_empty() {
                break;
            }
            let wanted = Arc::new(Wanted::new(&missing, first));
            let mut numbers = self.slots_mentioning(span, floor, &wanted.fingerprints).await?;
            numbers.retain(|number| slots.contains(number));
            let reads = numbers.into_iter().map(|number| self.events(wanted.clone(), number));
            let mut reads = stream::iter(Vec::from_iter(reads)).buffered(WINDOW as usize);
            while let Some(events) = reads.try_next().await? {
                for (version, event) in events.into_iter().rev() {
                    let (id, held) = match event {
                        Event::Overwritten(_) | Event::Import if undone.has(version) => continue,
                        Event::Held(record, place) => {
                            (record.id.clone(), Some(Held { record, version, place }))
                        }
                        Event::Ended(id) | Event::Overwritten(id) => (id, None),
                        Event::Import => {
                            found.imports.push(version);
                            continue;
                        }
                        Event::Rollback { to, until } => {
                            undone.add_earlier_rollback(version, to, until);
                            found.has_rollback = true;
                            continue;
                        }
                    };
                    if missing.remove(&id) {
                        found.last.insert(id, held);
                    }
                }
            }
        }
        Ok(found)
    }

    /// Those of a slot, in order, each with its version.
    async fn events(&self, wanted: Arc<Wanted>, slot: u64) -> Result<Vec<(u64, Event)>> {
        let (slot, collection) = (self.slot(slot).await?, self.collection.clone());
        let acts = self.region.acts_by_op(&slot, |_, op| wanted.may_be_in(op)).await?;
        let find = move || {
            let Entry { mut version, mut captures, ref ops, .. } = slot.entry;
            let mut events = Vec::new();
            for (op, acts) in ops.iter().zip(acts) {
                version = op.version_after(version);
                let mut passed = captures;
                for act in acts {
                    let found = wanted.events(act, &mut passed, &collection)?;
                    events.extend(found.into_iter().map(|event| (version, event)));
                }
                captures += adds_in(op);
            }
            Ok(events)
        };
        self.region.context.host.offload(find).await
    }

    /// One for each capture's id that a slot writes, or else for the whole region.
    pub(super) async fn fingerprints(&self, slot: Arc<Slot<Entry>>) -> Result<Vec<Fingerprint>> {
        let listed = slot.entry.ops.iter().filter_map(listed_ids).flatten();
        let mut all = BTreeSet::from_iter(listed);
        let unlisted = self.region.acts_by_op(&slot, |_, op| listed_ids(op).is_none()).await?;
        let of_capture = |id: &str| is_capture_id(id).then(|| Fingerprint::of(id));
        for act in unlisted.into_iter().flatten() {
            match act {
                Act::Upload(run) => all.extend(run.writes.iter().map(|w| Fingerprint::of(&w.id))),
                Act::Upsert(id) => all.extend(of_capture(&id)),
                Act::Remove(removal) => all.extend(of_capture(&removal.id)),
                Act::Import(_) | Act::Rollback { .. } => _ = all.insert(Fingerprint::WHOLE_REGION),
                _ => {}
            }
        }
        Ok(Vec::from_iter(all))
    }
}

/// How many captures a write brings to the feed.
pub(super) fn adds_in(op: &Op) -> u64 {
    op.upload().iter().flat_map(|upload| &upload.runs).map(Run::adds).sum()
}

/// The ids that a write concerns, if its entry shows them all.
fn listed_ids(op: &Op) -> Option<impl Iterator<Item = Fingerprint>> {
    let Op::StoredUpload { upload, fingerprints, .. } = op else { return None };
    let deletes = upload.runs.iter().flat_map(|run| &run.deletes);
    let deleted = deletes.map(|it| Fingerprint::of(&capture_id(&upload.device, &it.key)));
    Some(fingerprints.iter().copied().chain(deleted))
}

/// The ids that a search has yet to find.
pub(super) struct Wanted {
    pub ids: BTreeSet<String>,
    pub fingerprints: BTreeSet<Fingerprint>,
    devices: BTreeSet<String>,
    /// How many of the feed's first captures can be live.
    first: u64,
}

impl Wanted {
    pub fn new(ids: &BTreeSet<String>, first: u64) -> Wanted {
        let devices = ids.iter().filter_map(|id| Some(split_capture_id(id)?.0.to_owned()));
        let fingerprints = ids.iter().map(|id| Fingerprint::of(id));
        let fingerprints = fingerprints.chain([Fingerprint::WHOLE_REGION]).collect();
        Wanted { ids: ids.clone(), fingerprints, devices: devices.collect(), first }
    }

    pub fn may_be_in(&self, op: &Op) -> bool {
        !matches!(op, Op::Carried(Carried::Overtaken(_)))
            && op.upload().is_none_or(|upload| self.devices.contains(&upload.device))
            && listed_ids(op).is_none_or(|mut ids| ids.any(|id| self.fingerprints.contains(&id)))
    }

    /// What `act` does to these ids. It counts its captures onto those that the feed has `passed`.
    fn events(&self, act: Act, passed: &mut u64, collection: &Collection) -> Result<Vec<Event>> {
        let event = match act {
            Act::Upload(run) => {
                // By id, so that of each only the last add is unpacked.
                let mut last = BTreeMap::new();
                for write in &run.writes {
                    *passed += u64::from(write.is_add && run.effect != Effect::InFirstMode);
                    if matches!(run.effect, Effect::Whole | Effect::InFirstMode)
                        && self.ids.contains(&write.id)
                    {
                        let is_live = write.is_add && !run.shared && *passed <= self.first;
                        last.insert(&write.id, is_live.then(|| (write.seq, *passed - 1)));
                    }
                }
                let places = BTreeMap::from_iter(last.values().flatten().copied());
                let held = run.captures(&places.keys().copied().collect(), collection)?;
                let held = held.into_iter().zip(places.into_values());
                let ended = last.into_iter().filter(|(_, seq)| seq.is_none());
                let ended = ended.map(|(id, _)| Event::Ended(id.clone()));
                return Ok(ended
                    .chain(held.map(|(record, place)| Event::Held(record, place)))
                    .collect());
            }
            Act::Upsert(id) if self.ids.contains(&id) => Event::Overwritten(id),
            Act::Remove(removal) if removal.ends_capture && self.ids.contains(&removal.id) => {
                Event::Ended(removal.id)
            }
            Act::Import(_) => Event::Import,
            Act::Rollback { to, until } => Event::Rollback { to, until },
            _ => return Ok(Vec::new()),
        };
        Ok(vec![event])
    }
}
