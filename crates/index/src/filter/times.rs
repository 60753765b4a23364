//! The tests that name a time, which other times pass by their value and other strings by their text.

use std::ops::{Bound, Range, RangeBounds};

use crate::records::field_index::{Clock, DATE_BYTES, NO_TIME, Time, Zone};

/// A range of strings, some of whose limits are times.
#[derive(Clone, Debug)]
pub(super) struct TimeRange {
    /// What all its limits allow, as text.
    pub as_text: Range<Vec<u8>>,
    /// What those allow that are no times, such as bare dates.
    pub other_limits: Range<Vec<u8>>,
    /// What each of the rest allows.
    pub limits: Vec<(Bound<Time>, Bound<Time>)>,
}

impl TimeRange {
    pub fn contains(&self, text: &[u8]) -> bool {
        let Some(Time { clock, zone }) = Time::parse(text) else {
            return has_key(&self.as_text, text);
        };
        has_key(&self.other_limits, text) && self.clocks_in(zone).all(|it| it.contains(&clock))
    }

    /// Its keys in one zone of a column of times, and whether it surely contains all of those.
    pub fn keys_in(&self, zone: Zone) -> (Range<Vec<u8>>, bool) {
        let zoned = |key: &[u8]| [&zone, key].concat();
        if zone == NO_TIME {
            return (zoned(&self.as_text.start)..zoned(&self.as_text.end), true);
        }
        // Only its date is spelled in a key as in the text. Past that, the payload has to decide.
        let Range { start, end } = &self.other_limits;
        let [has_start, has_end] = [start, end]
            .map(|limit| matches!(limit.get(DATE_BYTES..), None | Some([] | [0 | u8::MAX])));
        let mut keys = zoned(if has_start { start } else { &start[..DATE_BYTES] })
            ..zoned(if has_end { end } else { &end[..DATE_BYTES] });
        keys.end.extend((!has_end).then_some(u8::MAX));
        for (from, to) in self.clocks_in(zone) {
            match from {
                Bound::Included(clock) => keys.start = keys.start.max(clock.key(zone)),
                Bound::Excluded(clock) => keys.start = keys.start.max(after(clock.key(zone))),
                Bound::Unbounded => {}
            }
            match to {
                Bound::Included(clock) => keys.end = keys.end.min(after(clock.key(zone))),
                Bound::Excluded(clock) => keys.end = keys.end.min(clock.key(zone)),
                Bound::Unbounded => {}
            }
        }
        (keys, has_start && has_end)
    }

    fn clocks_in(&self, zone: Zone) -> impl Iterator<Item = (Bound<Clock>, Bound<Clock>)> {
        let clock = move |time: Time| time.clock_in(zone);
        self.limits.iter().map(move |&(from, to)| (from.map(clock), to.map(clock)))
    }
}

/// The keys that are equal to any of these `times` in one zone, rising.
pub(super) fn keys_of(times: &[Time], zone: Zone) -> Vec<Vec<u8>> {
    let times = times.iter().filter(|_| zone != NO_TIME);
    let mut keys = Vec::from_iter(times.map(|time| time.clock_in(zone).key(zone)));
    keys.sort_unstable();
    keys.dedup();
    keys
}

pub(super) fn has_key(keys: &Range<Vec<u8>>, key: &[u8]) -> bool {
    (&keys.start[..]..&keys.end[..]).contains(&key)
}

/// No key lies between one and itself with a zero added.
pub(super) fn after(mut key: Vec<u8>) -> Vec<u8> {
    key.push(0);
    key
}
