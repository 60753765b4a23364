//! Writes with timestamps against a plain model, in which the highest timestamp wins.

use std::collections::BTreeSet;
use std::time::Duration;

use cellsync_protocol::v2::{self, Receipt, VectorHash};
use cellsync_protocol::{PackedVectors, split_capture_id};
use cellsync_region::history::{FrameVectors, PackedRecord};
use futures::TryStreamExt;

use super::*;

const DEVICES: [&str; 2] = ["ada", "bo"];

/// A write of a history, with the timestamps that it has in any order of arrival.
#[derive(Clone, Debug)]
enum Event {
    /// A share or a delete.
    ByDevice(Timestamp, Change),
    /// An upsert, a promotion, a delete or a patch.
    ByBackOffice(Timestamp, Change),
    Import(Vec<RawRecord>, DeviceTimes),
    Clear(DeviceTimes),
    /// Of all the back office's events but so many first ones.
    Rollback(usize),
}

/// The write that decides an id.
#[derive(Clone, Debug, PartialEq)]
struct Winner {
    timestamp: Timestamp,
    record: Option<RawRecord>,
}

/// What some events come to. Every device's id is in it from the start.
#[derive(Clone, Debug, PartialEq)]
struct Winners(BTreeMap<String, Winner>);

fn ids() -> impl Iterator<Item = String> {
    DEVICES.into_iter().flat_map(|device| (0..6).map(move |key| format!("{device}/{key}")))
}

fn stamp(times: &DeviceTimes, id: &str) -> Timestamp {
    Timestamp::of_cloud(times.get(split_capture_id(id).unwrap().0).copied().unwrap_or(0))
}

impl Winners {
    fn after(events: &[Event]) -> Winners {
        let none = Winner { timestamp: Timestamp::NONE, record: None };
        let mut winners = Winners(ids().map(|id| (id, none.clone())).collect());
        // From the end, so that a rollback can hide the back office's earlier events.
        let is_by_device = |event: &Event| matches!(event, Event::ByDevice(..));
        let mut place = events.iter().filter(|event| !is_by_device(event)).count();
        let (mut in_force, mut standing) = (Vec::new(), place);
        for event in events.iter().rev() {
            place -= usize::from(!is_by_device(event));
            match event {
                _ if !is_by_device(event) && place >= standing => {}
                Event::Rollback(kept) => standing = *kept,
                _ => in_force.push(event),
            }
        }
        in_force.into_iter().rev().for_each(|event| winners.apply(event));
        winners
    }

    fn apply(&mut self, event: &Event) {
        match event {
            Event::ByDevice(timestamp, change) | Event::ByBackOffice(timestamp, change) => {
                match change {
                    Change::Share(record) | Change::Upsert(record) => {
                        self.write(&record.id, *timestamp, Some(record));
                    }
                    Change::Patch { id, payload } => {
                        let record = &mut self.0.get_mut(id).unwrap().record;
                        record.iter_mut().for_each(|record| record.payload.clone_from(payload));
                    }
                    delete => self.write(delete.id().unwrap(), *timestamp, None),
                }
            }
            Event::Import(rows, times) => {
                rows.iter().for_each(|row| self.write(&row.id, stamp(times, &row.id), Some(row)));
            }
            Event::Clear(times) => ids().for_each(|id| self.write(&id, stamp(times, &id), None)),
            Event::Rollback(_) => unreachable!("rollbacks are taken out first"),
        }
    }

    fn write(&mut self, id: &str, timestamp: Timestamp, record: Option<&RawRecord>) {
        if timestamp >= self.0[id].timestamp {
            self.0.insert(id.into(), Winner { timestamp, record: record.cloned() });
        }
    }

    fn records(&self) -> BTreeMap<String, RawRecord> {
        let records = self.0.values().filter_map(|winner| winner.record.clone());
        records.map(|record| (record.id.clone(), record)).collect()
    }
}

/// A history in which the back office's timestamps beat all that has arrived.
fn history(world: &mut World) -> Vec<Event> {
    let (mut events, mut times, mut held) = (Vec::new(), DeviceTimes::new(), Vec::new());
    let (mut by_back_office, mut last_clear) = (0, 0);
    for step in 0..80 {
        let id = ids().nth(world.rng.random_range(0..ids().count())).unwrap();
        let (record, device) = (world.record(id.clone()), split_capture_id(&id).unwrap().0);
        // Calendars are far enough off for many writes to lose, and for some to have the time 0.
        let time = u64::saturating_sub(step, world.rng.random_range(0..25));
        let own = Timestamp::of_device(time, StreamId([step as u8; 12]));
        let (kind, clouds) = (world.rng.random_range(0..24), stamp(&times, &id));
        if kind < 13 && time > 0 {
            let highest = times.entry(device.into()).or_default();
            *highest = time.max(*highest);
        }
        events.push(match kind {
            0..6 => Event::ByDevice(own, Change::Share(record)),
            6..10 => Event::ByDevice(own, Change::DeviceDelete(id)),
            10..13 => {
                held.push((own, record));
                continue;
            }
            13..15 if !held.is_empty() => {
                let (timestamp, record) = held[world.rng.random_range(0..held.len())].clone();
                Event::ByBackOffice(timestamp, Change::Upsert(record))
            }
            15 | 16 => Event::ByBackOffice(clouds, Change::Delete(id)),
            17 => Event::ByBackOffice(
                Timestamp::NONE,
                Change::Patch { id, payload: step.to_string() },
            ),
            18 => {
                // Some rows may be as the region has them.
                let mut rows = Winners::after(&events).records();
                rows.retain(|_, _| world.rng.random_bool(0.2));
                rows.insert(id, record);
                Event::Import(rows.into_values().collect(), times.clone())
            }
            19 if step % 3 == 0 => {
                last_clear = by_back_office + 1;
                Event::Clear(times.clone())
            }
            19..22 => Event::Rollback(world.rng.random_range(last_clear..=by_back_office)),
            _ => Event::ByBackOffice(clouds, Change::Upsert(record)),
        });
        by_back_office += usize::from(kind >= 13);
    }
    events
}

/// The same history, with devices' writes held up for any time.
fn delayed(world: &mut World, events: &[Event]) -> Vec<Event> {
    let arrival = |(at, event): (usize, &Event)| match event {
        Event::ByDevice(..) => (world.rng.random_range(at..events.len()), event.clone()),
        _ => (at, event.clone()),
    };
    let mut arrivals = Vec::from_iter(events.iter().enumerate().map(arrival));
    arrivals.sort_by_key(|(at, _)| *at);
    arrivals.into_iter().map(|(_, event)| event).collect()
}

/// What a device makes of its receipts, or should.
#[derive(Clone, Debug, Default, PartialEq)]
struct Told {
    /// Each stamped id's winner, and its vector.
    last: BTreeMap<String, (Timestamp, Option<VectorHash>)>,
    /// The highest timestamp that has ever decided each. It ends the held captures below it.
    highest: BTreeMap<String, Timestamp>,
    /// Each write that lost, with the timestamp that it lost to.
    lost: BTreeSet<(u64, Timestamp, Timestamp)>,
}

impl Told {
    fn note(&mut self, id: String, timestamp: Timestamp, vector: Option<VectorHash>) {
        if timestamp == Timestamp::NONE {
            self.last.remove(&id);
        } else {
            let highest = self.highest.entry(id.clone()).or_insert(timestamp);
            *highest = timestamp.max(*highest);
            self.last.insert(id, (timestamp, vector));
        }
    }

    fn read(&mut self, device: &str, receipts: &[Receipt]) {
        let own = || ids().filter(|id| id.starts_with(device));
        for (at, receipt) in receipts.iter().enumerate() {
            match (*receipt, receipts.get(at + 1)) {
                (Receipt::Winner { key, timestamp, vector, .. }, _) => {
                    self.note(own().find(|id| Key::of(id).0 == key).unwrap(), timestamp, vector);
                }
                (
                    Receipt::Lost { key, timestamp },
                    Some(&Receipt::Winner { timestamp: to, .. }),
                ) => {
                    self.lost.insert((key, timestamp, to));
                }
                (Receipt::Cleared { timestamp }, _) => {
                    own().for_each(|id| self.note(id, timestamp, None))
                }
                (lost, _) => panic!("no winner follows {lost:?}"),
            }
        }
    }
}

async fn sealed_receipts(node: &Publisher, device: &str, after: u64, through: u64) -> bytes::Bytes {
    node.region(REGION).receipts(device, after, through, usize::MAX).await.unwrap()
}

async fn receipts(node: &Publisher, device: &str, after: u64, through: u64) -> Vec<Receipt> {
    let sealed = sealed_receipts(node, device, after, through).await;
    let v2::Receipts { receipts, of_format_1 } = v2::open(&sealed).unwrap();
    assert_eq!(of_format_1, None);
    receipts
}

/// A region whose log takes timestamps, and what its devices should have been told.
struct Run {
    world: World,
    node: Publisher,
    events: Vec<Event>,
    /// The version before each of the back office's events.
    versions_before: Vec<u64>,
    due: Told,
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut world = World::new(seed, PublishTuning::tiny());
        let (node, events, versions_before) = (world.node(), Vec::new(), Vec::new());
        Run { world, node, events, versions_before, due: Told::default() }
    }

    async fn log(&mut self, event: Event) {
        let (before, version) = (Winners::after(&self.events), self.world.head() + 1);
        if !matches!(event, Event::ByDevice(..)) {
            self.versions_before.push(version - 1);
        }
        let (timestamp, change) = match event.clone() {
            Event::ByDevice(timestamp, change) => {
                let id = change.id().unwrap();
                if timestamp < before.0[id].timestamp {
                    self.due.lost.insert((Key::of(id).0, timestamp, before.0[id].timestamp));
                }
                (timestamp, if version % 2 == 0 { packed(change) } else { change })
            }
            Event::ByBackOffice(timestamp, change) => (timestamp, change),
            Event::Import(rows, times) => {
                let parts = vec![self.node.region(REGION).stage(part_of(&rows)).await.unwrap()];
                (Timestamp::NONE, Change::Import { parts, times })
            }
            Event::Clear(times) => (Timestamp::NONE, Change::Clear { times }),
            Event::Rollback(kept) => {
                (Timestamp::NONE, Change::Rollback(Undo::to(self.versions_before[kept])))
            }
        };
        self.events.push(event);
        let winners = Winners::after(&self.events);
        let mut model = self.world.model.lock();
        (model.version, model.records) = (version, winners.records());
        let changes = vec![LoggedChange { version, timestamp, add: None, change }];
        model.commits.push(Commit { slot: version, changes, version });
        for (id, Winner { timestamp, record }) in winners.0 {
            self.due.note(id, timestamp, record.map(|it| VectorHash::of(&it.vector, Dtype::F32)));
        }
    }

    /// Publishes the log, and returns the records once they are seen to be the model's.
    async fn publish(&self) -> BTreeMap<String, RawRecord> {
        self.world.publish(&self.node).await;
        let exported: Vec<_> = self.node.region(REGION).export().try_concat().await.unwrap();
        let records = BTreeMap::from_iter(exported.into_iter().map(|it| (it.id.clone(), it)));
        assert_eq!(records, self.world.model.lock().records);
        records
    }

    /// Lets every version but the newest expire, which condenses the receipts.
    async fn expire(&self) {
        tokio::time::advance(Duration::from_secs(1000)).await;
        self.node.region(REGION).collect().await.unwrap();
    }

    /// Plays `events`, with checks at random points. It returns each id's vector and receipt.
    async fn play(mut self, events: Vec<Event>) -> impl PartialEq + std::fmt::Debug {
        let (mut told, mut through, count) = (Told::default(), 0, events.len());
        for (at, event) in events.into_iter().enumerate() {
            self.log(event).await;
            if self.world.rng.random_bool(0.2) || at + 1 == count {
                self.publish().await;
                let after = std::mem::replace(&mut through, self.world.head());
                for device in DEVICES {
                    told.read(device, &receipts(&self.node, device, after, through).await);
                }
                assert_eq!(told, self.due, "after {:?}", self.events.last());
                self.node = self.world.node();
            }
        }
        let sealed = sealed_receipts(&self.node, DEVICES[0], 0, through).await;
        self.expire().await;
        assert_eq!(sealed_receipts(&self.node, DEVICES[0], 0, through).await, sealed);
        let mut told_anew = Told::default();
        for device in DEVICES {
            told_anew.read(device, &receipts(&self.node, device, 0, through).await);
        }
        assert_eq!(told_anew, self.due);
        assert_eq!(self.node.region(REGION).verify().await.unwrap(), [""; 0]);
        // A patch goes to whichever record has arrived, so payloads may differ.
        (Vec::from_iter(self.publish().await.into_values().map(|it| (it.id, it.vector))), told.last)
    }
}

/// A share as a large upload brings it.
fn packed(change: Change) -> Change {
    let Change::Share(RawRecord { id, payload, vector }) = change else { return change };
    let vectors = PackedVectors::pack(&[&[0.5; DIM], &vector[..]].concat(), Dtype::F32);
    let frame = FrameVectors::new(0, 2, vectors, &collection());
    Change::PackedShare(PackedRecord { id, payload, frame, at: 1 })
}

#[tokio::test(start_paused = true)]
async fn records_and_receipts_do_not_depend_on_the_order_of_arrival() {
    let seeds =
        std::env::var("CELLSYNC_PUBLISHER_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let (mut prompt, mut late) = (Run::new(seed), Run::new(!seed));
        let events = history(&mut prompt.world);
        let reordered = delayed(&mut late.world, &events);
        assert_eq!(prompt.play(events).await, late.play(reordered).await);
    }
}

#[tokio::test(start_paused = true)]
async fn timestamps_and_receipts_that_are_lost_for_good_are_made_from_each_other() {
    for seed in 0..20 {
        let mut run = Run::new(seed);
        let mut events = history(&mut run.world);
        events.retain(|event| !matches!(event, Event::Rollback(_) | Event::Clear(_)) || seed < 10);
        let is_rollback = |event: &Event| matches!(event, Event::Rollback(_));
        // No rollback can go back past the loss.
        let later = events.iter().rposition(is_rollback).map_or(events.len() / 2, |at| at + 1);
        let later = events.split_off(later);
        for event in events {
            run.log(event).await;
        }
        run.publish().await;

        let region = run.node.region(REGION);
        let trees = region.refresh().await.unwrap().trees.clone();
        let lost = [trees.timestamps, trees.receipts][seed as usize % 2].runs()[0].index;
        super::damage::lose(&mut run.world, &region, lost).await;
        run.node = run.world.node();
        let region = run.node.region(REGION);
        assert!(region.blobs.read_one(lost).await.is_err());
        region.repair(&ModelLog::default()).await.unwrap();

        let oldest = Timestamp::of_device(1, StreamId([0; 12]));
        let deletes = ids().map(|id| Event::ByDevice(oldest, Change::DeviceDelete(id)));
        for event in later.into_iter().chain(deletes) {
            run.log(event).await;
        }
        run.publish().await;
        let mut told = Told::default();
        for device in DEVICES {
            told.read(device, &receipts(&run.node, device, 0, run.world.head()).await);
        }
        assert_eq!(told.last, run.due.last, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rollback_to_between_an_upsert_and_its_delete_makes_a_receipt_in_a_deleted_region() {
    let (mut run, clouds) = (Run::new(1), Timestamp::of_cloud(5));
    run.log(Event::Clear([("ada".into(), 5)].into())).await;
    let upsert = Change::Upsert(run.world.record("ada/0".into()));
    run.log(Event::ByBackOffice(clouds, upsert)).await;
    run.log(Event::ByBackOffice(clouds, Change::Delete("ada/0".into()))).await;
    run.play(vec![Event::Rollback(2)]).await;
}

#[tokio::test(start_paused = true)]
async fn the_receipts_of_an_id_that_is_written_often_are_kept_and_sent_once() {
    let mut run = Run::new(1);
    for time in 1..=50 {
        let share = Change::Share(run.world.record("ada/0".into()));
        run.log(Event::ByDevice(Timestamp::of_device(time, StreamId([1; 12])), share)).await;
        run.publish().await;
    }
    assert_eq!(receipts(&run.node, "ada", 0, 50).await.len(), 1);
    run.expire().await;
    let region = run.node.region(REGION);
    let tree = region.refresh().await.unwrap().trees.receipts.clone();
    let stored = super::super::receipts::entries(&region.blobs, &tree, Key::of("ada"), 0, 50).await;
    assert_eq!(stored.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_step_and_a_bundle_announce_receipts_only_to_devices_that_have_some() {
    let mut run = Run::new(1);
    let delete = Change::DeviceDelete("ada/0".into());
    run.log(Event::ByDevice(Timestamp::of_device(1, StreamId([1; 12])), delete)).await;
    run.publish().await;
    for (device, due) in [("ada", Some(0)), ("bo", None)] {
        let next = run.node.region(REGION).next(device, &v2::Poll::default(), 1).await;
        assert!(matches!(next, Ok(Next::Step(step)) if step.receipts_after == due));
    }
    let listed = async |version| run.node.region(REGION).past_of(version).await.unwrap().devices;
    assert_eq!((listed(0).await, listed(1).await), (vec![], vec![Key::of("ada")]));
}
