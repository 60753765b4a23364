//! The store's time, by which all that it keeps ages.
//!
//! Any one calendar may be wrong, so none decides what expires. The store's time begins as the
//! calendar of its first node, and from then on counts the time that nodes run. Nodes keep each
//! other in step through the slots that they read, and through a [`Mark`] that outlasts them.
//! A long time without nodes counts only as far as two independent clocks have both seen it pass.

use std::time::Duration;

use cellsync_host::Clock;
use cellsync_protocol::Digest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Tuning;

impl Tuning {
    /// A mark is one interval old at most when the last node stops. The rest covers a restart.
    pub(crate) fn longest_restart(&self) -> Duration {
        2 * self.clock_interval
    }
}

/// The store's time at some moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub store_ms: u64,
    /// The latest date that any node had shown by then. Only dates after it count as time in which
    /// no node ran, so a calendar that swings is believed once.
    pub latest_unix_ms: u64,
    /// The date by the calendar of the node that left it.
    pub unix_ms: u64,
    /// How much of the store's time rests on one calendar's word, and so may never have passed.
    pub unproven_ms: u64,
    /// The boot of that node's machine.
    pub boot: Option<BootTime>,
}

/// A time by a clock that runs from a machine's boot, and that nobody can set.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BootTime {
    boot: Digest,
    uptime_ms: u64,
}

impl BootTime {
    pub fn now(clock: &dyn Clock) -> Option<BootTime> {
        let (name, uptime) = clock.boot()?;
        Some(BootTime { boot: Digest::of(name.as_bytes()), uptime_ms: uptime.as_millis() as u64 })
    }

    /// There is none if the two are of different boots.
    pub fn ms_since(self, earlier: BootTime) -> Option<u64> {
        (self.boot == earlier.boot).then(|| self.uptime_ms.saturating_sub(earlier.uptime_ms))
    }
}

/// When something happened. Of two, the later is the greater, whatever their calendars said.
///
/// Only its date is stored with it, as earlier releases do. Its holder stores the rest apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Moment {
    /// There is none if an earlier release left a date that can't be right.
    #[serde(skip)]
    pub store_ms: Option<u64>,
    /// By one node's calendar, for people to read.
    pub unix_ms: u64,
}

impl Moment {
    /// How long before `now` it was.
    pub fn age_ms(self, now: Moment) -> u64 {
        let (then, now) = self.store_ms.zip(now.store_ms).unwrap_or((self.unix_ms, now.unix_ms));
        now.saturating_sub(then)
    }
}

/// One node's copy of the store's time. It never goes back once it is set.
#[derive(Debug)]
pub(crate) struct StoreClock {
    reading: Mutex<Reading>,
    /// For how long a starting node believes its calendar.
    most_believed_ms: u64,
}

#[derive(Debug)]
struct Reading {
    at: Instant,
    store_ms: u64,
    /// As in a [`Mark`].
    unproven_ms: u64,
    /// That of the mark that it was set by.
    latest_unix_ms: u64,
    /// Until it is, it runs on from the calendar.
    is_set: bool,
}

impl Reading {
    fn now_ms(&self) -> u64 {
        self.store_ms + self.at.elapsed().as_millis() as u64
    }
}

impl StoreClock {
    pub fn new(unix_ms: u64, most_believed: Duration) -> StoreClock {
        let reading = Reading {
            at: Instant::now(),
            store_ms: unix_ms,
            unproven_ms: 0,
            latest_unix_ms: 0,
            is_set: false,
        };
        StoreClock {
            reading: Mutex::new(reading),
            most_believed_ms: most_believed.as_millis() as u64,
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.reading.lock().now_ms()
    }

    /// Goes on from `mark`. The calendar says how long ago that was, and is believed if that is
    /// short. So the store's time gains no more than that from a calendar that is wrong, nor
    /// more than a second clock has `seen_ms`.
    pub fn set(&self, mark: Mark, unix_ms: u64, seen_ms: u64) {
        let since_ms = unix_ms.saturating_sub(mark.latest_unix_ms);
        let most_ms = self.most_believed_ms;
        let believed_ms = if since_ms <= most_ms { since_ms.min(seen_ms) } else { 0 };
        let (store_ms, unproven_ms) =
            (mark.store_ms + believed_ms, most_ms.min(mark.unproven_ms + believed_ms));
        let (at, latest_unix_ms) = (Instant::now(), mark.latest_unix_ms);
        *self.reading.lock() = Reading { at, store_ms, unproven_ms, latest_unix_ms, is_set: true };
    }

    /// The latest date that any node had shown when this one started.
    pub fn latest_date_at_start(&self) -> u64 {
        self.reading.lock().latest_unix_ms
    }

    /// How far it may have run ahead. What is promised for a time is kept that much longer.
    pub fn unproven(&self) -> Duration {
        Duration::from_millis(self.reading.lock().unproven_ms)
    }

    /// Catches up with a `mark` that another node may have left.
    pub fn follow(&self, mark: Mark) {
        self.reach(mark.store_ms);
        let mut reading = self.reading.lock();
        reading.unproven_ms = reading.unproven_ms.max(mark.unproven_ms);
    }

    /// Notes that some node's copy has shown `store_ms`.
    pub fn reach(&self, store_ms: u64) {
        let mut reading = self.reading.lock();
        let gain_ms = store_ms.saturating_sub(reading.now_ms());
        if reading.is_set && gain_ms > 0 {
            // That node may have had it from its calendar.
            reading.unproven_ms = self.most_believed_ms.min(reading.unproven_ms + gain_ms);
            (reading.at, reading.store_ms) = (Instant::now(), store_ms);
        }
    }
}
