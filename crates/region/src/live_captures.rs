//! Finding which of some ids are live held captures.
//!
//! A capture is live if its add has the highest timestamp of the writes to its id, not counting the
//! back office's writes that a rollback has undone.
//!
//! The search goes backwards, and ends for an id once no earlier add can be higher than what it has
//! found. A write from before that point may still beat the capture. Only the publisher knows those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_protocol::{Collection, capture_id, split_capture_id};
use cellsync_store::Result;
use cellsync_store::log::Slot;
use futures::TryStreamExt;

use super::acts::{Act, SentRun, SentWrite};
use super::carried::{Carried, Effect, Writer};
use super::entry::{Entry, Op, Run};
use super::history::RawRecord;
use super::id_index::{Fingerprint, is_capture_id};
use super::{Cursor, Head, Order, Replay, Timestamps, Undone};

/// How far into the feed a capture may lie, to count as live.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    /// A count from the feed's start.
    captures: u64,
    /// No later slot has any of them.
    slot: u64,
}

impl Reach {
    /// What a caller can have read when the log was at `head`, with or without a `cursor` to say so.
    pub fn of(head: &Head, cursor: Option<Cursor>) -> Reach {
        let captures = cursor.map_or(head.state.captures, Cursor::passed);
        Reach { captures, slot: cursor.map_or(head.slot, Cursor::slot) }
    }
}

/// What a search of some slots has found.
#[derive(Clone, Default)]
pub(super) struct Found {
    /// For each id that the slots write, the write that beats the others, leaving imports aside.
    pub highest: BTreeMap<String, Highest>,
    /// The versions of the imports that still hold, newest first. The log doesn't list their ids.
    pub imports: Vec<u64>,
    /// The version of the newest rollback.
    pub last_rollback: Option<u64>,
    /// The ids to which an add before the slots may be higher than all that they have.
    pub unsettled: BTreeSet<String>,
    /// For each id, the place in the feed of its last add within reach.
    last_read: BTreeMap<String, u64>,
}

#[derive(Clone)]
pub(super) struct Highest {
    pub timestamp: Timestamp,
    /// There is none unless the write is the add of a capture that can be live.
    pub held: Option<Held>,
}

#[derive(Clone)]
pub(super) struct Held {
    pub record: RawRecord,
    /// The region's version when it was logged.
    pub version: u64,
    /// The captures before it in the feed.
    pub place: u64,
    pub order: Order,
}

impl Found {
    /// The captures that are live, as far as is known, each with its timestamp.
    pub fn live(&self) -> impl Iterator<Item = (&Held, Timestamp)> {
        self.highest.values().filter_map(|it| Some((it.held.as_ref()?, it.timestamp)))
    }

    /// Takes out the captures that an older one follows within reach, as a lost tablet's may follow its
    /// replacement's. A reader means the last that it has read, and may have rejected the live one.
    pub fn drop_followed(&mut self) {
        self.highest.retain(|id, it| {
            it.held.as_ref().is_none_or(|held| self.last_read.get(id) <= Some(&held.place))
        });
    }

    /// Takes in a write that was logged before all those so far.
    fn add_earlier(&mut self, id: String, write: Highest) {
        if !self.highest.get(&id).is_some_and(|later| later.timestamp.beats(write.timestamp)) {
            self.highest.insert(id, write);
        }
    }
}

/// What bears on whether a capture is live.
enum Event {
    Write {
        id: String,
        write: Highest,
        /// A rollback undoes only such writes.
        is_by_back_office: bool,
        /// None of the device's adds in earlier slots has a higher time.
        earlier_adds_up_to: u64,
        /// The name of a device's add, and the captures before it in the feed.
        add: Option<(WriteId, u64)>,
    },
    /// An add within reach, which a later write of its run may have beaten.
    Read {
        id: String,
        place: u64,
    },
    /// A restore has changed the mode of an earlier add.
    FirstMode {
        id: String,
        name: WriteId,
        held: Option<RawRecord>,
    },
    Import,
    Rollback {
        to: u64,
        until: u64,
    },
}

impl Replay {
    /// For those of `ids` that the kept slots write, the timestamp that decides among those writes.
    pub async fn highest_timestamps(
        &self,
        ids: &BTreeSet<String>,
        head: &Head,
    ) -> Result<BTreeMap<String, Timestamp>> {
        let reach = Reach { captures: 0, slot: head.slot };
        let found = self.find_captures(ids, reach, head.state.deleted_slot..=head.slot).await?;
        Ok(found.highest.into_iter().map(|(id, write)| (id, write.timestamp)).collect())
    }

    /// Searches the kept `slots` from the newest back, until every id's highest add is passed.
    pub(super) async fn find_captures(
        &self,
        ids: &BTreeSet<String>,
        reach: Reach,
        slots: RangeInclusive<u64>,
    ) -> Result<Found> {
        let (mut found, mut missing, mut undone) =
            (Found::default(), ids.clone(), Undone::default());
        if slots.is_empty() {
            return Ok(found);
        }
        let (floor, mut first_modes) = (self.region.log.floor().await?, BTreeMap::new());
        let wanted = Arc::new(Wanted::new(ids, reach.captures, reach.slot));
        let read = |slot| self.events(wanted.clone(), slot);
        let mut reads = self.search_log(&wanted, slots, floor, &read);
        while !missing.is_empty()
            && let Some(events) = reads.try_next().await?
        {
            let mut bounds = Vec::new();
            for (version, event) in events.into_iter().rev() {
                match event {
                    Event::Write { is_by_back_office: true, .. } | Event::Import
                        if undone.has(version) => {}
                    Event::Read { id, place } => _ = found.last_read.entry(id).or_insert(place),
                    Event::FirstMode { id, name, held } => {
                        first_modes.entry((id, name)).or_insert(held);
                    }
                    Event::Write { id, mut write, earlier_adds_up_to, add, .. } => {
                        if let Some((name, place)) = add
                            && let Some(held) = first_modes.remove(&(id.clone(), name))
                        {
                            let held = held.filter(|_| place < reach.captures);
                            let order = Order::of(write.timestamp, name, place, true);
                            write.held = held.map(|record| Held { record, version, place, order });
                        }
                        bounds.push((id.clone(), Timestamp::of_cloud(earlier_adds_up_to)));
                        found.add_earlier(id, write);
                    }
                    Event::Import => found.imports.push(version),
                    Event::Rollback { to, until } => {
                        undone.add_earlier_rollback(version, to, until);
                        found.last_rollback.get_or_insert(version);
                    }
                }
            }
            for (id, bound) in bounds {
                if found.highest[&id].timestamp.beats(bound) {
                    missing.remove(&id);
                }
            }
        }
        Ok(Found { unsettled: missing, ..found })
    }

    /// Those of a slot, in order, each with its version.
    async fn events(
        &self,
        wanted: Arc<Wanted>,
        slot: Arc<Slot<Entry>>,
    ) -> Result<Vec<(u64, Event)>> {
        let collection = self.collection.clone();
        let acts = self.region.acts_by_op(&slot, |_, op| wanted.may_be_named_in(op)).await?;
        let find = move || {
            let Entry { mut version, mut captures, ref ops, .. } = slot.entry;
            let mut events = Vec::new();
            for (op, acts) in ops.iter().zip(acts) {
                version = op.version_after(version);
                let (mut passed, timestamps) = (captures, op.timestamps());
                for act in acts {
                    let found = match act {
                        Act::Upload(run) => {
                            wanted.in_run(&run, version, &mut passed, &collection)?
                        }
                        act => Vec::from_iter(wanted.by_back_office(act, &timestamps)),
                    };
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
                Act::Upsert(record) => all.extend(of_capture(&record.id)),
                Act::Patch { id, .. } => all.extend(of_capture(&id)),
                Act::Remove(removal) => all.extend(of_capture(&removal.id)),
                Act::Import(_) | Act::Rollback { .. } | Act::DeleteRegion => {
                    _ = all.insert(Fingerprint::WHOLE_REGION)
                }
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
    /// The search has to go back at least to this slot.
    pub last_slot: u64,
}

impl Wanted {
    pub fn new(ids: &BTreeSet<String>, first: u64, last_slot: u64) -> Wanted {
        let devices = ids.iter().filter_map(|id| Some(split_capture_id(id)?.0.to_owned()));
        let fingerprints = ids.iter().map(|id| Fingerprint::of(id));
        let fingerprints = fingerprints.chain([Fingerprint::WHOLE_REGION]).collect();
        Wanted { ids: ids.clone(), fingerprints, devices: devices.collect(), first, last_slot }
    }

    pub fn may_be_in(&self, op: &Op) -> bool {
        !matches!(op, Op::Carried(Carried::Overtaken(_))) && self.may_be_named_in(op)
    }

    /// The same, also for writes that only join the feed.
    fn may_be_named_in(&self, op: &Op) -> bool {
        op.upload().is_none_or(|upload| self.devices.contains(&upload.device))
            && listed_ids(op).is_none_or(|mut ids| ids.any(|id| self.fingerprints.contains(&id)))
    }

    /// The highest write to each of these ids in a `run` that was logged at `version`, and its last
    /// add within reach. It counts the run's captures onto those that the feed has `passed`.
    fn in_run(
        &self,
        run: &SentRun,
        version: u64,
        passed: &mut u64,
        collection: &Collection,
    ) -> Result<Vec<Event>> {
        let is_first_mode = run.effect == Effect::InFirstMode;
        // By id, so that of each only one add is unpacked.
        let mut highest = BTreeMap::<&String, (&SentWrite, u64)>::new();
        let mut last_read = BTreeMap::new();
        for write in &run.writes {
            if (run.effect == Effect::Whole || is_first_mode)
                && self.ids.contains(&write.id)
                && highest.get(&write.id).is_none_or(|(it, _)| write.timestamp.beats(it.timestamp))
            {
                highest.insert(&write.id, (write, *passed));
            }
            let is_in_feed = write.is_add && !is_first_mode;
            if is_in_feed && *passed < self.first && self.ids.contains(&write.id) {
                last_read.insert(&write.id, *passed);
            }
            *passed += u64::from(is_in_feed);
        }
        let live = highest.values().filter(|(write, place)| {
            write.is_add && !run.shared && (is_first_mode || *place < self.first)
        });
        let records = run.captures(&live.map(|(write, _)| write.seq).collect(), collection)?;
        let mut records = BTreeMap::from_iter(records.into_iter().map(|it| (it.id.clone(), it)));
        let event = |(write, place): (&SentWrite, u64)| {
            let (id, held) = (write.id.clone(), records.remove(&write.id));
            let name = WriteId { stream: run.stream, seq: write.seq };
            if is_first_mode {
                return Event::FirstMode { id, name, held };
            }
            let order = Order::of(write.timestamp, name, place, true);
            let held = held.map(|record| Held { record, version, place, order });
            Event::Write {
                id,
                write: Highest { timestamp: write.timestamp, held },
                is_by_back_office: false,
                earlier_adds_up_to: run.earlier_adds_up_to,
                add: write.is_add.then_some((name, place)),
            }
        };
        let read = last_read.into_iter().map(|(id, place)| Event::Read { id: id.clone(), place });
        Ok(highest.into_values().map(event).chain(read).collect())
    }

    /// What an `act` that is no upload does to these ids.
    fn by_back_office(&self, act: Act, timestamps: &Timestamps) -> Option<Event> {
        let (id, is_by_back_office) = match act {
            Act::Upsert(record) => (record.id, true),
            Act::Remove(removal) if removal.ends_capture => {
                (removal.id, removal.record == Some(Writer::BackOffice))
            }
            Act::Import(_) => return Some(Event::Import),
            Act::Rollback { to, until } => return Some(Event::Rollback { to, until }),
            _ => return None,
        };
        let timestamp = self.ids.contains(&id).then(|| timestamps.of(&id))?;
        // A new timestamp beats all that is logged. A promotion or a restore keeps an older one.
        let is_new = timestamps.is_empty() || !timestamps.by_device().is_empty();
        let earlier_adds_up_to = if is_new { timestamp.time } else { u64::MAX };
        Some(Event::Write {
            id,
            write: Highest { timestamp, held: None },
            is_by_back_office,
            earlier_adds_up_to,
            add: None,
        })
    }
}
