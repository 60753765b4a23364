//! The store's time, by which all that it keeps ages.
//!
//! Any one calendar may be wrong, so none decides what expires. The store's time begins as the
//! calendar of its first node, and from then on counts the time that nodes run. Nodes keep each
//! other in step through the slots that they read, and through a [`Mark`] that outlasts them.
//! A time without nodes counts only as far as two independent clocks have both seen it pass.

use std::time::Duration;

use cellsync_host::Clock;
use cellsync_protocol::Digest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Tuning;
use crate::log::Written;

/// Nodes' copies drift apart, so a jump of no more than this shows no outage.
const DRIFT_MS: u64 = 100;

impl Tuning {
    /// A mark is one interval old at most when the last node stops. The rest covers a restart.
    pub fn longest_restart(&self) -> Duration {
        2 * self.clock_interval
    }
}

/// The store's time at some moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub store_ms: u64,
    /// Only nodes of 0.2.0 read it, as the latest date that any node has shown.
    pub latest_unix_ms: u64,
    /// The date by the calendar of the node that left it.
    pub unix_ms: u64,
    /// See [`StoreClock::unproven`].
    pub unproven_ms: u64,
    /// The boot of that node's machine.
    pub boot: Option<BootTime>,
}

/// A time by a clock that runs from a machine's boot, and that nobody can set.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BootTime {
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
pub struct Moment {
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
pub struct StoreClock {
    reading: Mutex<Reading>,
    /// The most that one node's copy can be behind another's.
    most_unproven_ms: u64,
}

#[derive(Debug)]
struct Reading {
    at: Instant,
    store_ms: u64,
    /// When it was set, or last jumped.
    steady_since: Instant,
    /// As in a [`Mark`].
    unproven_ms: u64,
    /// When the first node started that found slots without the store's time.
    upgraded_ms: Option<u64>,
    /// Until it is, it runs on from the calendar.
    is_set: bool,
}

impl Reading {
    fn now_ms(&self) -> u64 {
        self.store_ms + self.at.elapsed().as_millis() as u64
    }
}

impl StoreClock {
    pub fn new(unix_ms: u64, most_unproven: Duration) -> StoreClock {
        let reading = Reading {
            at: Instant::now(),
            store_ms: unix_ms,
            steady_since: Instant::now(),
            unproven_ms: 0,
            upgraded_ms: None,
            is_set: false,
        };
        StoreClock {
            reading: Mutex::new(reading),
            most_unproven_ms: most_unproven.as_millis() as u64,
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.reading.lock().now_ms()
    }

    /// For how long this copy has counted just the time that has passed.
    pub fn steady_for_ms(&self) -> u64 {
        self.reading.lock().steady_since.elapsed().as_millis() as u64
    }

    /// Goes on from `mark`, which was left `outage_ms` ago as far as is known.
    pub fn set(&self, mark: Mark, outage_ms: u64) {
        let mut reading = self.reading.lock();
        (reading.at, reading.store_ms) = (Instant::now(), mark.store_ms + outage_ms);
        (reading.unproven_ms, reading.is_set) = (mark.unproven_ms, true);
        reading.steady_since = reading.at;
    }

    pub fn set_upgraded(&self, store_ms: Option<u64>) {
        self.reading.lock().upgraded_ms = store_ms;
    }

    /// When the store was upgraded from a release before 0.2.0, or else 0.
    pub fn upgraded_ms(&self) -> u64 {
        self.reading.lock().upgraded_ms.unwrap_or(0)
    }

    /// The time from which a slot ages. Releases before 0.2.0 gave it only one calendar's date, so
    /// it ages from the upgrade.
    pub fn start_of_age(&self, written: Written) -> u64 {
        written.store_ms.or(self.reading.lock().upgraded_ms).unwrap_or(written.unix_ms)
    }

    /// How far it has jumped to catch up with another node's copy. What was dated before a jump
    /// looks older than it is, so what is promised for a time is kept that much longer.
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
            reading.unproven_ms = self.most_unproven_ms.min(reading.unproven_ms + gain_ms);
            (reading.at, reading.store_ms) = (Instant::now(), store_ms);
            if gain_ms > DRIFT_MS {
                reading.steady_since = reading.at;
            }
        }
    }
}
