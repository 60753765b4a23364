//! The device's two clocks: one orders its writes, and the other says how old they are.

use std::time::Duration;

use cellsync_protocol::v2::{Standing, TIME_UNITS_PER_MS};
use minicbor::{Decode, Encode};

/// A calendar counts as no later than this, which leaves room for any number of writes.
const LATEST_CALENDAR_TIME: u64 = 1 << 61;
/// The start of 2025. No right calendar is earlier than this code.
const EARLIEST_CALENDAR_MS: u64 = 1_735_689_600_000;
/// Calendars that are this close both count as right.
const SLACK_MS: u64 = 60_000;

/// A hybrid logical clock, and an age that no calendar can move by much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Clock {
    /// The highest time that the device has given out or heard of.
    #[n(0)]
    pub time: u64,
    #[n(1)]
    pub now: Moment,
    /// The calendar when the age last moved.
    #[n(2)]
    pub calendar_ms: u64,
    /// What `time` was when the calendar was first seen to be behind, since the last survey.
    #[n(3)]
    pub doubted_after: Option<u64>,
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

fn time_of(calendar_ms: u64) -> u64 {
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

    /// Whether the calendar is before a time that the device knows to have passed.
    pub(super) fn is_behind(&self, calendar_ms: u64) -> bool {
        calendar_ms.saturating_add(SLACK_MS) < self.now.store_ms.max(self.time / TIME_UNITS_PER_MS)
    }

    pub(super) fn is_stepped_back(&self, calendar_ms: u64) -> bool {
        calendar_ms.saturating_add(SLACK_MS) < self.calendar_ms
    }

    /// Whether anything suggests that a wrong calendar has put a write's `time` under the highest
    /// that a survey shows. Otherwise the write is simply older.
    pub(super) fn doubts(&self, time: u64, standing: &Standing, calendar_ms: u64) -> bool {
        let Standing { highest_time, store_ms, node_ms, .. } = *standing;
        let mut clocks = [calendar_ms, store_ms, node_ms.unwrap_or(store_ms)];
        clocks.sort_unstable();
        let [_, now_ms, _] = clocks;
        calendar_ms.saturating_add(SLACK_MS) < now_ms
            || highest_time > time_of(now_ms.saturating_add(SLACK_MS))
            || time < time_of(EARLIEST_CALENDAR_MS)
            || self.doubted_after.is_some_and(|after| time > after)
    }

    /// How far the next write's time would be ahead of the calendar.
    pub fn ahead_ms(&self, calendar_ms: u64) -> u64 {
        self.time.saturating_sub(time_of(calendar_ms)) / TIME_UNITS_PER_MS
    }
}

impl Moment {
    /// The next multiple of `step_ms` by each witness. Writes that share a moment take less room.
    pub(super) fn rounded_up(self, step_ms: u64) -> Moment {
        let round = |ms: u64| ms.div_ceil(step_ms).saturating_mul(step_ms);
        Moment { age_ms: round(self.age_ms), store_ms: round(self.store_ms) }
    }
}
