//! ISO 8601 times, which as text are in order only if they have one spelling and one zone.
//!
//! A field with any time in a shard has a second column of its strings there, sorted by zone and
//! then by the clock. So in each zone, a range of times is one range of keys.

use chrono::{Datelike, NaiveDate, NaiveDateTime, TimeDelta, Timelike};

/// The start of a time, which its key has too.
pub(crate) const DATE_BYTES: usize = "2025-03-15".len();
const NANOS_PER_SECOND: u32 = 1_000_000_000;
/// What the time zone database's names start with, its older names and its abbreviations.
/// Any other word is no zone's.
const AREAS: &str = "Africa America Antarctica Arctic Asia Atlantic Australia Brazil Canada Chile \
    Etc Europe Indian Mexico Pacific US";
const OLD_IDS: &str = "CST6CDT Cuba EST5EDT Egypt Eire GB GB-Eire GMT0 Greenwich Hongkong Iceland \
    Iran Israel Jamaica Japan Kwajalein Libya MST7MDT NZ NZ-CHAT Navajo PRC PST8PDT Poland Portugal \
    ROC ROK Singapore Turkey UCT UT Universal W-SU Z Zulu";
const SHORT_NAMES: &str = "ACDT ACST ADT AEDT AEST AKDT AKST AST AWST BST CAT CDT CEST CET ChST CST \
    EAT EDT EEST EET EST GMT HDT HKT HST IDT IST JST KST MDT MEST MET MSK MST NDT NST NZDT NZST PDT \
    PKT PST SAST SST UTC WAT WEST WET WIB WIT WITA";

/// What a key in a column of times starts with: an offset from UTC, or one of two marks.
pub(crate) type Zone = [u8; 4];
/// For a string that is no time. Its text follows.
pub(crate) const NO_TIME: Zone = i32::MAX.to_be_bytes();
const NO_ZONE: Zone = (i32::MAX - 1).to_be_bytes();

/// What a clock shows. A leap second goes on counting the nanoseconds of the second before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Clock {
    second: NaiveDateTime,
    nanos: u32,
}

impl Clock {
    /// Keys sort as clocks do.
    pub fn key(self, zone: Zone) -> Vec<u8> {
        let Clock { second, nanos } = self;
        let mut key = Vec::with_capacity(24);
        key.extend(zone);
        // A limit may pass the years that a time can have, once it is in another zone.
        let Ok(year @ ..=9999) = u32::try_from(second.year()) else {
            key.extend((second.year() > 0).then_some(u8::MAX));
            return key;
        };
        let digits = |number: u32| [number / 10, number % 10].map(|digit| b'0' + digit as u8);
        let [[a, b], [c, d], [e, f], [g, h]] =
            [year / 100, year % 100, second.month(), second.day()].map(digits);
        key.extend([a, b, c, d, b'-', e, f, b'-', g, h]);
        key.extend(&second.num_seconds_from_midnight().to_be_bytes()[1..]);
        key.extend((nanos > 0).then_some(nanos.to_be_bytes()).into_iter().flatten());
        key
    }
}

/// Such as `2025-03-15T08:00:00.250Z`, `2025-03-15 08:00:00+0200` or `2025-03-15T08:00`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Time {
    pub clock: Clock,
    pub zone: Zone,
}

impl Time {
    /// The libraries' parsers each take only some of the usual spellings.
    pub fn parse(mut text: &[u8]) -> Option<Time> {
        let rest = &mut text;
        let year = take_number(rest, b"", 4)?;
        let [month, day] = [take_number(rest, b"-", 2)?, take_number(rest, b"-", 2)?];
        let is_spaced = rest.starts_with(b" ");
        let [hour, minute] = [take_number(rest, b"Tt ", 2)?, take_number(rest, b":", 2)?];
        let seconds = take_number(rest, b":", 2);
        // `2025-03-15 08:00-12:00` is a window, and no common tool writes an offset so.
        if is_spaced && seconds.is_none() && matches!(rest.trim_ascii_start(), [b'+' | b'-', ..]) {
            return None;
        }
        let nanos = seconds.and_then(|_| take_fraction(rest)).unwrap_or(0);
        let (seconds, nanos) = match seconds.unwrap_or(0) {
            60 => (59, NANOS_PER_SECOND + nanos),
            seconds => (seconds, nanos),
        };
        let date = NaiveDate::from_ymd_opt(year as i32, month, day)?;
        let clock = Clock { second: date.and_hms_opt(hour, minute, seconds)?, nanos };
        let zone = if rest.is_empty() { NO_ZONE } else { parse_offset(rest)?.to_be_bytes() };
        Some(Time { clock, zone })
    }

    /// What a clock in `zone` shows at this time. Nothing is converted unless both zones are known.
    pub fn clock_in(self, zone: Zone) -> Clock {
        if zone == self.zone || [zone, self.zone].contains(&NO_ZONE) {
            return self.clock;
        }
        let [to, from] = [zone, self.zone].map(|zone| i64::from(i32::from_be_bytes(zone)));
        Clock { second: self.clock.second + TimeDelta::seconds(to - from), ..self.clock }
    }
}

/// A string's zone, and its key in a column of times.
pub(super) fn zoned_key(text: &[u8]) -> (Zone, Vec<u8>) {
    match Time::parse(text) {
        Some(Time { clock, zone }) => (zone, clock.key(zone)),
        None => (NO_TIME, [&NO_TIME, text].concat()),
    }
}

/// Takes one of the `separators`, if any are given, and then so many digits. Or else takes nothing.
fn take_number(text: &mut &[u8], separators: &[u8], len: usize) -> Option<u32> {
    let rest = match separators {
        [] => *text,
        _ => text.split_first().filter(|(first, _)| separators.contains(first))?.1,
    };
    let (digits, rest) = rest.split_at_checked(len)?;
    let add = |number, &digit| Some(10 * number + char::from(digit).to_digit(10)?);
    digits.iter().try_fold(0, add).inspect(|_| *text = rest)
}

/// In whole nanoseconds.
fn take_fraction(text: &mut &[u8]) -> Option<u32> {
    let mut worth = NANOS_PER_SECOND / 10;
    let mut nanos = worth * take_number(text, b".,", 1)?;
    while let Some(digit) = take_number(text, b"", 1) {
        worth /= 10;
        nanos += worth * digit;
    }
    Some(nanos)
}

/// In seconds east of UTC. Nothing may follow the zone but its name, as Java and Go write that.
fn parse_offset(text: &[u8]) -> Option<i32> {
    let (zone, rest) = (text.strip_prefix(b" ").unwrap_or(text), &mut &[][..]);
    let offset = match zone {
        [b'Z' | b'z', name @ ..] | [b'U', b'T', b'C', name @ ..] => {
            *rest = name;
            0
        }
        _ => {
            *rest = zone;
            take_offset(rest)?
        }
    };
    let is_name = match *rest {
        [] => true,
        [b'[', name @ .., b']'] => is_zone_id(name, offset),
        b" UTC" | b" GMT" => true,
        [b' ', name @ ..] if matches!(zone[0], b'+' | b'-') => {
            is_short_name(without_monotonic_reading(name), offset)
        }
        _ => false,
    };
    is_name.then_some(offset)
}

/// It takes no seconds, which would make `08:00:00-12:00:00` a time.
fn take_offset(text: &mut &[u8]) -> Option<i32> {
    let sign = if text.starts_with(b"-") { -1 } else { 1 };
    let hours = take_number(text, b"+-", 2).filter(|&hours| hours < 24)?;
    let minutes = take_number(text, b":", 2).or_else(|| take_number(text, b"", 2)).unwrap_or(0);
    (minutes < 60).then_some(sign * (3600 * hours + 60 * minutes) as i32)
}

/// Such as `Europe/Paris`, `UTC` or `GMT+02:00`.
fn is_zone_id(name: &[u8], offset: i32) -> bool {
    let fits = |byte: &u8| byte.is_ascii_alphanumeric() || b"/_+-".contains(byte);
    let is_in =
        |area: &str| name.strip_prefix(area.as_bytes()).is_some_and(|it| it.starts_with(b"/"));
    let numeric = name.strip_prefix(b"UTC").or(name.strip_prefix(b"GMT"));
    (AREAS.split(' ').any(is_in) && name.iter().all(fits))
        || OLD_IDS.split(' ').any(|known| known.as_bytes() == name)
        || [Some(name), numeric].into_iter().flatten().any(|name| is_short_name(name, offset))
}

/// Such as `CET`, or for a zone that has no such name its offset again.
fn is_short_name(mut name: &[u8], offset: i32) -> bool {
    SHORT_NAMES.split(' ').any(|known| known.as_bytes() == name)
        || (take_offset(&mut name) == Some(offset) && name.is_empty())
}

/// Go prints `time.Now()` with an ending such as ` m=+4711.000112`.
fn without_monotonic_reading(name: &[u8]) -> &[u8] {
    match name.split_at(name.iter().position(|&byte| byte == b' ').unwrap_or(0)) {
        (short, [b' ', b'm', b'=', b'+' | b'-', seconds @ ..])
            if seconds.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'.')) =>
        {
            short
        }
        _ => name,
    }
}
