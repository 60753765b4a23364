//! The tests that treat times apart from other strings.

use std::ops::{Bound, Range, RangeBounds};

use crate::records::field_index::{Clock, DATE_BYTES, NO_TIME, Time, Zone};

/// The keys between which bare dates lie.
const YEARS: Range<&[u8]> = b"19"..b"21";

/// What a string means as the limit of a range.
pub(super) enum Limit {
    /// Only times are compared with it, by their value.
    Time(Time),
    /// Any string is compared with it as text. It is the start of an ISO date, or is beyond any word.
    Date,
    /// The text of a time or a date says nothing of how it compares with this, so only other strings can pass.
    Word,
    /// It was meant as a time or a date, and as text it would take the wrong ones.
    Misspelt,
}

impl Limit {
    pub fn of(text: &[u8]) -> Limit {
        let shape =
            Vec::from_iter(text.iter().map(|&it| if it.is_ascii_digit() { b'0' } else { it }));
        let has_clock = |date: &str| {
            let rest = shape.strip_prefix(date.as_bytes());
            matches!(rest, Some([b'T' | b't'] | [b'T' | b't' | b' ', b'0', ..]))
        };
        let is_unpadded = |date: &str| shape == date.as_bytes() || has_clock(date);
        let (date, start) = ("0000-00-00", &shape[..shape.len().min(DATE_BYTES)]);
        if let Some(time) = Time::parse(text) {
            Limit::Time(time)
        } else if has_clock(date)
            || shape.starts_with(b"00000000T00")
            || (shape == b"0000-0" && matches!(text, [b'1', b'9', ..] | [b'2', b'0', ..]))
            || ["0000-0-0", "0000-0-00", "0000-00-0"].into_iter().any(is_unpadded)
        {
            Limit::Misspelt
        } else if date.as_bytes().starts_with(start) || text[0] > b'z' {
            Limit::Date
        } else {
            Limit::Word
        }
    }
}

/// A range of strings that times don't pass by their text alone.
#[derive(Clone, Debug)]
pub(super) struct TimeRange {
    /// The strings that it allows among those that are no times.
    pub as_text: Range<Vec<u8>>,
    /// Whether it allows no bare date among them.
    pub has_word: bool,
    /// The text that its limits allow a time, apart from those that are times.
    pub other_limits: Range<Vec<u8>>,
    /// What each of the rest allows.
    pub limits: Vec<(Bound<Time>, Bound<Time>)>,
}

impl TimeRange {
    pub fn contains(&self, text: &[u8]) -> bool {
        let Some(Time { clock, zone }) = Time::parse(text) else {
            return has_key(&self.as_text, text) && !(self.has_word && is_bare_date(text));
        };
        has_key(&self.other_limits, text) && self.clocks_in(zone).all(|it| it.contains(&clock))
    }

    /// Its keys that are no times, each after a `prefix`, and whether it surely contains all of a range.
    pub fn text_keys(&self, prefix: &[u8]) -> Vec<(Range<Vec<u8>>, bool)> {
        let Range { start, end } = &self.as_text;
        let within = |key| Ord::max(key, &start[..]).min(end);
        let ends = match self.has_word {
            true => vec![start, within(YEARS.start), within(YEARS.end), end],
            false => vec![&start[..], end],
        };
        let ranges = ends.windows(2).enumerate().filter(|(_, it)| it[0] < it[1]);
        ranges
            .map(|(at, it)| ([prefix, it[0]].concat()..[prefix, it[1]].concat(), at != 1))
            .collect()
    }

    /// The same in one zone of a column of times.
    pub fn keys_in(&self, zone: Zone) -> Vec<(Range<Vec<u8>>, bool)> {
        let zoned = |key: &[u8]| [&zone, key].concat();
        if zone == NO_TIME {
            return self.text_keys(&zone);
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
        vec![(keys, has_start && has_end)]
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

fn is_bare_date(text: &[u8]) -> bool {
    let shape = text.iter().map(|&it| if it.is_ascii_digit() { b'0' } else { it });
    YEARS.contains(&text) && shape.eq(*b"0000-00-00")
}

pub(super) fn has_key(keys: &Range<Vec<u8>>, key: &[u8]) -> bool {
    (&keys.start[..]..&keys.end[..]).contains(&key)
}

/// No key lies between one and itself with a zero added.
pub(super) fn after(mut key: Vec<u8>) -> Vec<u8> {
    key.push(0);
    key
}
