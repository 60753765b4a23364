//! The times of a device whose deletes have gone ahead of its older adds.
//!
//! The back office's write takes its device's highest time. While older adds are on their way, that
//! would beat captures which the cloud has never seen. So the times above them count only for their own ids.
//! Any delete may be ahead of adds that its device had no room to announce, until a later add arrives.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::Key;
use cellsync_protocol::MAX_UPLOAD_STREAMS;
use cellsync_protocol::v2::WriteId;
use serde::{Deserialize, Serialize};

use crate::Fingerprint;
use crate::entry::Run;

/// The most ids with a time of their own, which keeps a backlog to about a megabyte of a checkpoint.
const MAX_IDS_AHEAD: usize = 1 << 16;
/// A former region gets no more adds, so deletes that no announced add follows stay ahead only this long.
const AHEAD_FOR_MS: u64 = 7 * 24 * 3600 * 1000;

/// What a region keeps of a device while older adds may follow its deletes.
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
    /// A time of the store, and the highest time that was ahead then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    oldest: Option<(u64, u64)>,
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

    /// Whether an add that was announced has yet to be logged.
    pub(crate) fn awaits_adds(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub(super) fn is_over(&self) -> bool {
        self.awaited.is_empty() && self.ahead.is_empty()
    }

    /// Has the ids that have been ahead for long count for all, as of this time of the store.
    pub(super) fn age(&mut self, now_ms: u64) {
        let is_due = |it: &mut (u64, u64)| it.0.saturating_add(AHEAD_FOR_MS) <= now_ms;
        if let Some((_, time)) = self.oldest.take_if(is_due).filter(|_| self.awaited.is_empty()) {
            self.raise(time);
        }
        self.oldest = self.oldest.or_else(|| Some((now_ms, *self.ahead.values().max()?)));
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

#[cfg(test)]
mod tests {
    use cellsync_protocol::StreamId;

    use super::*;

    #[test]
    fn a_delete_stays_ahead_for_a_week_or_for_as_long_as_an_add_is_awaited() {
        let mut backlog = Backlog::after(10);
        for (id, time, now_ms) in [("t/a", 20, 0), ("t/b", 30, AHEAD_FOR_MS - 1)] {
            backlog.note(id, time);
            backlog.age(now_ms);
        }
        assert_eq!((backlog.time(), backlog.time_ahead("t/a")), (10, Some(20)));
        backlog.age(AHEAD_FOR_MS);
        assert_eq!((backlog.time(), backlog.time_ahead("t/b")), (20, Some(30)));

        let mut awaiting = backlog.clone();
        awaiting.expect(WriteId { stream: StreamId([1; 12]), seq: 1 });
        [&mut backlog, &mut awaiting].into_iter().for_each(|it| it.age(2 * AHEAD_FOR_MS));
        assert_eq!((backlog.time(), backlog.is_over()), (30, true));
        assert_eq!((awaiting.time(), awaiting.is_over()), (20, false));
    }
}
