//! What has happened while writes were absent, and may concern them.
//!
//! An absence may last for good, so the ledger holds only the newest events. The log lists the others.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::Key;
use cellsync_protocol::{Position, Receipt, StreamId};
use serde::{Deserialize, Serialize};

use crate::log::Found;

/// The ledger passes its events on to the log's list once it has more than this.
const MAX_UNLISTED: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Event {
    Receipt(Receipt),
    Written {
        key: Key,
        number: u64,
    },
    /// A write was forgotten. An add has its [digest](crate::log::Original::digest), if that could be read.
    Forgotten {
        key: Key,
        number: u64,
        digest: Option<u64>,
    },
}

/// The events since the first write went missing, numbered from 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Missed {
    /// How many the log's list has, and its length.
    listed: usize,
    listed_bytes: u64,
    newest: Vec<Event>,
}

impl Missed {
    pub(super) fn count(&self) -> usize {
        self.listed + self.newest.len()
    }

    pub fn listed_bytes(&self) -> u64 {
        self.listed_bytes
    }

    /// Adds an event, in place of the last if it says all that one did and that isn't among the first `settled`.
    pub(super) fn push(&mut self, event: Event, settled: usize) {
        use Receipt::Logged;
        if let Event::Receipt(Logged { upto: later, shared }) = event
            && let Some(&Event::Receipt(Logged { upto, shared: was_shared })) = self.newest.last()
            && (upto.stream, was_shared) == (later.stream, shared)
            && upto.seq <= later.seq
            && self.count() > settled
        {
            self.newest.pop();
        }
        self.newest.push(event);
    }

    /// The events that are due for the log's list. The last stays, since it may be replaced.
    pub fn to_list(&self) -> Option<&[Event]> {
        self.newest.split_last().map(|(_, rest)| rest).filter(|it| it.len() > MAX_UNLISTED)
    }

    /// Notes the list's length with the first `count` of those.
    pub fn note_listed(&mut self, count: usize, bytes: u64) {
        // Otherwise the absence has ended meanwhile.
        if count < self.newest.len() {
            self.newest = self.newest.split_off(count);
            (self.listed, self.listed_bytes) = (self.listed + count, bytes);
        }
    }
}

/// Segments that have been read again, and the listed events that concern their writes.
#[derive(Default)]
pub struct Finds {
    pub segments: Vec<Found>,
    pub events: Events,
    /// Whether the list couldn't be read.
    pub lacks_events: bool,
}

impl Finds {
    pub fn new(segments: Vec<Found>) -> Finds {
        let keys = segments.iter().flat_map(|found| &found.lines).map(|line| line.key);
        let keys = keys.chain([Receipt::whole_region()]).collect();
        Finds { segments, events: Events { keys, ..Events::default() }, lacks_events: false }
    }
}

/// The events that concern some keys, for looking up.
#[derive(Clone, Default)]
pub struct Events {
    keys: BTreeSet<Key>,
    /// How many it has been given.
    count: usize,
    /// For each receipt of a stream: its event, its last write and whether it shared.
    logged: BTreeMap<StreamId, Vec<(usize, u64, bool)>>,
    last_touched: BTreeMap<Key, usize>,
    written: BTreeMap<Key, Vec<u64>>,
    /// The numbers and digests of each key's forgotten writes.
    forgotten: BTreeMap<Key, Vec<(u64, Option<u64>)>>,
}

impl Events {
    /// Takes the next events, starting with those that the log lists.
    pub fn take(&mut self, events: &[Event]) {
        for (at, &event) in (self.count..).zip(events) {
            match event {
                Event::Receipt(Receipt::Logged { upto, shared }) => {
                    self.logged.entry(upto.stream).or_default().push((at, upto.seq, shared));
                }
                Event::Receipt(Receipt::Touched(key)) if self.keys.contains(&key) => {
                    self.last_touched.insert(key, at);
                }
                Event::Forgotten { key, number, digest } if self.keys.contains(&key) => {
                    self.forgotten.entry(key).or_default().push((number, digest));
                }
                Event::Written { key, number } if self.keys.contains(&key) => {
                    self.written.entry(key).or_default().push(number);
                }
                _ => {}
            }
        }
        self.count += events.len();
    }

    pub(super) fn and_newest(&self, missed: &Missed) -> Events {
        let mut all = Events { count: missed.listed, ..self.clone() };
        all.take(&missed.newest);
        all
    }

    /// The first event from `since` on that covers a write, and whether that shared it.
    pub(super) fn covering(&self, write: Position, since: usize) -> Option<(usize, bool)> {
        let mut receipts = self.logged.get(&write.stream)?.iter();
        receipts.find(|it| it.0 >= since && it.1 >= write.seq).map(|it| (it.0, it.2))
    }

    pub(super) fn is_touched(&self, key: Key, since: usize) -> bool {
        [key, Receipt::whole_region()].iter().any(|it| self.last_touched.get(it) >= Some(&since))
    }

    pub(super) fn written(&self, key: Key) -> impl Iterator<Item = u64> {
        self.written.get(&key).into_iter().flatten().copied()
    }

    /// The first forgotten write to a key after `number`, and its digest.
    pub(super) fn forgotten_after(&self, key: Key, number: u64) -> Option<(u64, Option<u64>)> {
        self.forgotten.get(&key)?.iter().copied().filter(|(later, _)| *later > number).min()
    }
}
