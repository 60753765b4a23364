//! What a tablet does between two checks of its view, as far as an app could see it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use anyhow::anyhow;
use cellsync::Engine;
use cellsync_protocol::v2::{PollReply, VectorHash, WriteId, open};
use cellsync_protocol::{Dtype, Next, Route, Step, routes};
use parking_lot::Mutex;

use crate::model::Tag;
use crate::payload::Payload;
use crate::world::{REGIONS, World};

/// What precedes a number of eight bytes in CBOR.
const CBOR_U64: u8 = 0x1b;

/// Watches one tablet's link, through all its restarts.
pub(crate) struct LinkObserver {
    world: Arc<World>,
    name: String,
    pub engine: Mutex<Option<Engine>>,
    /// The captures that it has sent.
    pub uploads: Mutex<BTreeSet<Tag>>,
    /// What each write id has named, on any of its disks.
    writes: Mutex<BTreeMap<WriteId, [u64; 3]>>,
    /// Whether a part of its capture log has ever been out of reach.
    has_missed_log: Mutex<bool>,
    /// The 64-bit numbers in the cloud's replies, among which are the hashes in its receipts.
    heard: Mutex<BTreeSet<u64>>,
    /// The regions that it has left or lost to a wipe, and hasn't been seen to have again.
    pub departed: Mutex<BTreeSet<&'static str>>,
    /// An operator has ordered a wipe, which may have reached the cloud.
    pub may_be_wiped: AtomicBool,
    /// The bytes of the largest step that the cloud has named. One that compares cells has no bound.
    pub largest_step: AtomicU64,
}

impl fmt::Debug for LinkObserver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

impl LinkObserver {
    pub fn new(world: &Arc<World>, name: &str) -> Arc<LinkObserver> {
        let (engine, uploads, departed, may_be_wiped, largest_step) = Default::default();
        let (world, name) = (world.clone(), name.into());
        Arc::new(LinkObserver {
            world,
            name,
            engine,
            uploads,
            writes: Mutex::default(),
            has_missed_log: Mutex::default(),
            heard: Mutex::default(),
            departed,
            may_be_wiped,
            largest_step,
        })
    }

    /// The tablet is sending `body`.
    pub fn sends(&self, body: &[u8]) {
        self.note_departures();
        let tags = Payload::tags_in(body);
        self.uploads.lock().extend(&tags);
        for &tag in &tags {
            self.world.first_sent.lock().entry(tag).or_insert(self.world.sim.elapsed());
        }
        for region in REGIONS.into_iter().filter(|_| !tags.is_empty()) {
            self.world.model(region).uploading(&self.name, &tags);
        }
    }

    /// Checks that no write id names two writes. The cloud would confirm one for the other.
    pub fn check_write_ids(&self, may_miss_log: bool) {
        *self.has_missed_log.lock() |= may_miss_log;
        let Some(kept) = self.engine.lock().as_ref().map(Engine::kept_writes) else { return };
        let mut writes = self.writes.lock();
        for (id, write) in kept {
            let first = *writes.entry(id).or_insert(write);
            // An add that an open couldn't read comes back with no later time than that open's.
            let is_lowered =
                *self.has_missed_log.lock() && first[..2] == write[..2] && write[2] < first[2];
            if first != write && !is_lowered {
                let name = &self.name;
                self.world.sim.fail(anyhow!("{name}'s {id:?} names {first:?} and {write:?}"));
            }
        }
    }

    /// Whether the cloud has sent it a receipt for a record with the vector of `tag`.
    pub fn has_had_receipt(&self, tag: Tag) -> bool {
        self.heard.lock().contains(&VectorHash::of(&self.world.vector(tag), Dtype::F32).0)
    }

    /// Tells the model which regions the tablet has left, or lost to a wipe. To come back it must
    /// send a request or restart, so calls at those times miss no departure.
    pub fn note_departures(&self) {
        let Some(status) = self.engine.lock().as_ref().map(Engine::status) else { return };
        for region in REGIONS {
            let is_assigned = status.regions.iter().any(|assigned| assigned == region);
            let may_have_left = !is_assigned || self.may_be_wiped.load(Relaxed);
            if may_have_left && !status.versions.contains_key(region) {
                self.world.model(region).left_by(&self.name);
                self.departed.lock().insert(region);
            }
        }
    }

    /// Checks the reply to a request that is being sent to `path`. If it is a poll, the head that
    /// the reply names must cover every write confirmed by now, whatever the node has cached.
    pub fn reply_check(self: &Arc<Self>, path: &str) -> impl Fn(&[u8]) + use<> {
        let (observer, world) = (self.clone(), self.world.clone());
        let polled = REGIONS.into_iter().find(|region| routes::poll(region) == path);
        let polled = polled.map(|region| (region, world.model(region).sent()));
        move |chunk| {
            let numbers = chunk.array_windows().filter(|[head, ..]: &&[u8; 9]| *head == CBOR_U64);
            observer.heard.lock().extend(numbers.map(|&[_, bytes @ ..]| u64::from_be_bytes(bytes)));
            let Some(((region, sent), reply)) = polled.zip(open::<PollReply>(chunk).ok()) else {
                return;
            };
            let bytes = match reply.next {
                Next::Step(Step { route: Route::Pack { bytes, .. }, .. }) => bytes,
                Next::Step(Step { route: Route::Compare, .. }) => u64::MAX,
                _ => 0,
            };
            observer.largest_step.fetch_max(bytes, Relaxed);
            if reply.next != Next::Unassigned
                && !world.is_unrestored.load(Relaxed)
                && let Err(error) = world.model(region).covers(sent, reply.head)
            {
                world.sim.fail(error.context(format!("a poll of {region} has a stale answer")));
            }
        }
    }
}
