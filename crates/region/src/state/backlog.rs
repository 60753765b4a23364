//! The times of a device whose deletes have gone ahead of its older adds.
//!
//! The back office's write takes its device's highest time. While older adds are on their way, that
//! would beat captures which the cloud has never seen. So the times above them count only for their own ids.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::Key;
use cellsync_protocol::MAX_UPLOAD_STREAMS;
use cellsync_protocol::v2::WriteId;
use serde::{Deserialize, Serialize};

use crate::Fingerprint;
use crate::entry::Run;

/// The most ids with a time of their own, which keeps a backlog to about a megabyte of a checkpoint.
const MAX_IDS_AHEAD: usize = 1 << 16;

/// What a region keeps of a device while it awaits adds that the device has announced.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    /// The last announced add of each stream, until it is logged.
    awaited: Vec<WriteId>,
    /// No write to an id that `ahead` lacks has a higher time.
    time: u64,
    /// The highest time of each other id, by its key.
    ahead: BTreeMap<u64, u64>,
    /// Of those ids. Only release 0.4.0 reads them, and without them its deletions beat the backlog.
    #[serde(default)]
    fingerprints: BTreeSet<Fingerprint>,
}

impl Backlog {
    /// That of a device whose highest time is this so far.
    pub(super) fn after(time: u64) -> Backlog {
        Backlog { time, ..Backlog::default() }
    }

    pub(super) fn expect(&mut self, add: WriteId) {
        self.awaited.retain(|earlier| earlier.stream != add.stream || earlier.seq > add.seq);
        // The newest streams are sent last.
        self.awaited.drain(..self.awaited.len().saturating_sub(MAX_UPLOAD_STREAMS));
        self.awaited.push(add);
    }

    /// Takes in a run that has adds, up to this `time`.
    pub(super) fn note_adds(&mut self, run: &Run, time: u64) {
        self.awaited.retain(|add| !run.has(*add));
        self.raise(time);
    }

    pub(super) fn is_over(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Takes in a write that may be to any id.
    pub(super) fn raise(&mut self, time: u64) {
        if time > self.time {
            self.time = time;
            self.ahead.retain(|_, own| *own > time);
            if self.ahead.is_empty() {
                self.fingerprints.clear();
            }
        }
    }

    /// Takes in a write to one id.
    pub(super) fn note(&mut self, id: &str, time: u64) {
        if time > self.time_ahead(id).unwrap_or(self.time) {
            self.ahead.insert(Key::of(id).0, time);
            self.fingerprints.insert(Fingerprint::of(id));
            if self.ahead.len().max(self.fingerprints.len()) > MAX_IDS_AHEAD {
                self.raise(self.ahead.values().copied().fold(time, u64::max));
            }
        }
    }

    /// The time that beats the logged writes of all ids but those that are [ahead](Backlog::time_ahead).
    pub fn time(&self) -> u64 {
        // A write of time 0 would have no timestamp.
        self.time.max(1)
    }

    pub fn time_ahead(&self, id: &str) -> Option<u64> {
        self.ahead.get(&Key::of(id).0).copied()
    }
}
