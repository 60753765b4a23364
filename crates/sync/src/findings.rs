//! All that a survey has found out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellsync_protocol::StreamId;
use cellsync_protocol::v2::{Clues, Date, Standing, StreamStatus};

/// The replies to a survey's requests, taken together.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// That of the last reply.
    pub standing: Standing,
    /// When that was asked for and when it came, by [`crate::Tablet::steady_ms`].
    pub exchange_ms: Range<u64>,
    /// What the cloud has of the device's streams.
    pub statuses: Vec<(StreamId, StreamStatus)>,
    /// The write regions whose logs are damaged. Those may have writes of any time, and the
    /// statuses have none of them.
    pub damaged_regions: BTreeSet<String>,
    /// Whether the back office has written to the device's ids with the history's floor as its time.
    pub is_floor_used: bool,
    /// What the cloud has of the opens that were asked about.
    pub dates: RecordedDates,
    /// What else it knows that helps to date them.
    pub clues: Clues,
}

/// What is known of the dates that the cloud keeps for a device.
#[derive(Clone, Debug, Default)]
pub struct RecordedDates {
    shifts: BTreeMap<u64, i64>,
    /// Whether it has no others.
    is_whole: bool,
    /// The opens that the next request may give a date, even if its reply is lost.
    pub proposed: BTreeSet<u64>,
}

impl RecordedDates {
    /// An open's shift, which is 0 if the cloud has no date for it. There is none until it has said.
    pub fn shift_of(&self, open: u64) -> Option<i64> {
        self.shifts.get(&open).copied().or(self.is_whole.then_some(0))
    }

    /// Says whether the reply has answered all that was `asked`.
    pub(crate) fn take_reply(&mut self, asked: &[Date], shifts: Option<Vec<i64>>) -> bool {
        self.is_whole |= shifts.as_ref().is_some_and(Vec::is_empty);
        self.shifts.extend(asked.iter().map(|date| date.open).zip(shifts.into_iter().flatten()));
        let is_answered =
            |date: &Date| self.shift_of(date.open).is_some_and(|it| it != 0 || date.shift == 0);
        asked.iter().all(is_answered)
    }
}
