//! The device's two clocks: one orders its writes, and the other says how old they are.

use std::time::Duration;

use cellsync_protocol::v2::TIME_UNITS_PER_MS;
use minicbor::{Decode, Encode};

/// A calendar counts as no later than this, which leaves room for any number of writes.
const LATEST_CALENDAR_TIME: u64 = 1 << 61;

/// A hybrid logical clock, and an age that no calendar can move by much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Clock {
    /// The highest time that the device has given out or heard of, in the [folder's time](super::spans).
    #[n(0)]
    pub time: u64,
    #[n(1)]
    pub now: Moment,
    /// The calendar when the age last moved.
    #[n(2)]
    pub calendar_ms: u64,
    /// The highest of the cloud's times that it knows to have passed. Earlier releases had only `time`.
    #[n(3)]
    pub known: Option<u64>,
    /// How far the last survey found the calendar ahead, if at all.
    #[n(4)]
    pub calendar_lead: Option<u64>,
    /// Whether `known` covers every bundle that it has taken. Those of release 0.3.0 have no times.
    #[n(5)]
    pub knows_bundles: Option<bool>,
    /// The [steady clock](Steady) that ran when a survey last found the node and the store in step.
    #[n(6)]
    pub saw_cloud_agree: Option<u64>,
}

/// What the machine's clocks show at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    pub calendar_ms: u64,
    pub steady: Steady,
}

/// The time by a clock that nobody can set. It compares only with others of the same `clock`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Steady {
    #[n(0)]
    pub clock: u64,
    #[n(1)]
    pub ms: u64,
}

/// A point in time, by two witnesses that a wrong calendar fools little or not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Moment {
    /// The time for which the device has been open, and a bounded part of each gap between opens.
    #[n(0)]
    pub age_ms: u64,
    /// The store's time as the last reply gave it, or 0 before any.
    #[n(1)]
    pub store_ms: u64,
}

pub(super) fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

pub(super) fn time_of(calendar_ms: u64) -> u64 {
    calendar_ms.saturating_mul(TIME_UNITS_PER_MS).min(LATEST_CALENDAR_TIME)
}

impl Clock {
    /// The time for a new write.
    pub fn tick(&mut self, calendar_ms: u64) -> u64 {
        self.time = time_of(calendar_ms).max(self.time.saturating_add(1));
        self.time
    }

    /// Has every later write beat one of this time.
    pub fn observe(&mut self, time: u64) {
        self.time = self.time.max(time);
    }
}

impl Moment {
    /// The next multiple of `step_ms` by each witness. Writes that share a moment take less room.
    pub(super) fn rounded_up(self, step_ms: u64) -> Moment {
        let round = |ms: u64| ms.div_ceil(step_ms).saturating_mul(step_ms);
        Moment { age_ms: round(self.age_ms), store_ms: round(self.store_ms) }
    }
}
