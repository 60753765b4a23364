//! Filters compare ISO times by their value, from the field index and from payloads alike.

use std::cmp::Ordering;

use cellsync_index::Filter;
use chrono::{DateTime, FixedOffset};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::model::rng;
use crate::words::index_of;

fn assert_passes(test: Value, value: &str, expected: bool) {
    let (filter, payload) = (Filter::try_from(json!({"at": test})).unwrap(), json!({"at": value}));
    assert_eq!(filter.matches(&payload.to_string()), expected, "{test} on {value}");
    let count = index_of([payload]).snapshot().count_matches(&filter);
    assert_eq!(count, usize::from(expected), "{test} on {value}, indexed");
}

#[test]
fn every_usual_spelling_of_a_time_is_the_same_instant() {
    let utc = "2025-03-15T00:00:00Z";
    for other in [
        "2025-03-15T00:00Z",
        "2025-03-15t00:00:00,000z",
        "2025-03-15T00:00:00.0000000+00:00",
        "2025-03-15 00:00:00-00:00",
        "2025-03-15 00:00:00 UTC",
        "2025-03-15 02:00:00+02",
        "2025-03-15T05:45:00.000+0545",
        "2025-03-14T16:00-08:00",
        "2025-03-15T01:00+01:00[Europe/Paris]",
        "2025-03-15T00:00Z[UTC]",
        "2025-03-15T02:00+02:00[GMT+02:00]",
        "2025-03-15 01:00:00 +0100 CET",
        "2025-03-15 03:00:00 +0300 +03",
        "2025-03-15 01:00:00+0100 CET",
        "2025-03-15T09:00+09:00[Japan]",
        "2025-03-15 00:00:00.0 +0000 UTC m=+4711.000112",
    ] {
        for (limit, value) in [(utc, other), (other, utc)] {
            assert_passes(json!(limit), value, true);
            assert_passes(json!({"gte": limit, "lte": limit}), value, true);
            assert_passes(json!({"gt": limit}), value, false);
            assert_passes(json!({"lt": limit}), value, false);
        }
    }
}

#[test]
fn times_at_the_edges_keep_their_order_and_impossible_ones_are_text() {
    assert_passes(json!({"lte": "9999-12-31T23:59:59Z"}), "9999-12-31T23:59:59+02:00", true);
    assert_passes(json!({"gte": "0000-01-01T00:00Z"}), "0000-01-01T00:00-02:00", true);
    let leap = json!({"gt": "2016-12-31T23:59:59.9Z", "lt": "2017-01-01T00:00Z"});
    assert_passes(leap, "2017-01-01T00:59:60+01:00", true);
    for text in ["2025-02-30T00:00Z", "2025-03-15T00:00+24:00", "2025-03-15 00:00 oil leak"] {
        assert_passes(json!(text), text, true);
        assert_passes(json!(text), &text.replace("00:00", "00:00:00"), false);
    }
}

#[test]
fn the_end_of_a_window_is_no_offset() {
    let window = "2025-03-15 08:00-12:00";
    assert_passes(json!(window), window, true);
    assert_passes(json!(window), "2025-03-15 09:00-11:00", false);
    assert_passes(json!("2025-03-15T20:00Z"), window, false);
    assert_passes(json!("2025-03-15T20:00Z"), "2025-03-15 08:00:00-12:00", true);
}

#[test]
fn no_word_after_a_time_passes_for_its_zone() {
    for (text, time) in [
        ("2025-03-15T08:00:00Z TRIP", "2025-03-15T08:00Z"),
        ("2025-03-15 08:00:00 +0000 TRIP", "2025-03-15T08:00Z"),
        ("2025-03-15 08:00:00 +0000 +0200", "2025-03-15T08:00Z"),
        ("2025-03-15 08:00:00 +0000 UTC m=oil", "2025-03-15T08:00Z"),
        ("2025-03-15 08:00:00 UTC +0200", "2025-03-15T08:00Z"),
        ("2025-03-15T08:00:00Z[INFO]", "2025-03-15T08:00Z"),
        ("2025-03-15T08:00:00Z[UTC] opened [T1]", "2025-03-15T08:00Z"),
        ("2025-03-15 08:00:00-12:00:00", "2025-03-15T20:00Z"),
    ] {
        assert_passes(json!(text), text, true);
        assert_passes(json!(time), text, false);
    }
}

#[test]
fn a_range_never_compares_a_time_with_a_word_and_refuses_a_misspelt_one() {
    let time = "2025-03-15T08:00:00Z";
    for word in ["yesterday", "3/1/2020", "20250101", "2025/04/01 08:00"] {
        for name in ["lt", "gt"] {
            assert_passes(json!({name: word}), time, false);
        }
        assert_passes(json!({"lte": word}), word, true);
    }
    for other in ["", "1999", "2025-03-01", "2025-03-15 06:00 oil leak"] {
        assert_passes(json!({"lt": time}), other, false);
    }
    assert_passes(json!({"gte": "2025-03", "lt": "~"}), time, true);
    for limit in [
        "20250201T000000Z",
        "2025-1-5",
        "2025-3",
        "2025-03-15T08",
        "2025-02-30 08:00",
        "2025-03-15 8:00",
    ] {
        let refusal = Filter::try_from(json!({"at": {"lt": limit}})).unwrap_err().to_string();
        assert!(refusal.contains(limit), "{refusal}");
    }
}

#[test]
fn a_limit_that_is_a_word_matches_no_bare_date_and_orders_every_other_string() {
    let others = ["", "18", "1999", "20250101", "2025/01/01", "2025-01-01 oil", "21", "BRK-1", "z"];
    for word in ["yesterday", "3/1/2025", "20250301", "2025/03/01", "1/3/25", "March 2025"] {
        for time in [None, Some("2025-12-24T08:00:00Z")] {
            let values = others.into_iter().chain(["2025-12-24", "1999-01-01"]).chain(time);
            let payloads = Vec::from_iter(values.map(|it| json!({"at": it}).to_string()));
            let snapshot = index_of(&payloads).snapshot();
            for (name, order) in [("lt", Ordering::Less), ("gt", Ordering::Greater)] {
                let filter = Filter::try_from(json!({"at": {name: word}})).unwrap();
                let due = others.iter().filter(|&&it| it.cmp(word) == order).count();
                assert_eq!(payloads.iter().filter(|it| filter.matches(it)).count(), due, "{word}");
                assert_eq!(snapshot.count_matches(&filter), due, "{name} {word}, indexed");
            }
        }
    }
}

/// A string, and if it is a time its clock and any offset, in milliseconds.
struct Written(String, Option<(i64, Option<i64>)>);

impl Written {
    fn random(rng: &mut ChaCha8Rng) -> Written {
        let millis = 1_735_603_200_000
            + 1_800_000 * rng.random_range(0..96)
            + [0, 0, 500, 1000].choose(rng).unwrap();
        let offset = *[None, Some(0), Some(0), Some(7200), Some(-34_200)].choose(rng).unwrap();
        let zone = FixedOffset::east_opt(offset.unwrap_or(0)).unwrap();
        let time = DateTime::from_timestamp_millis(millis).unwrap().with_timezone(&zone);
        let seconds = ["", ":%S", ":%S%.f", ":%S%.6f"];
        let seconds = match millis % 60_000 {
            0 => &seconds[..],
            500 => &seconds[2..],
            _ => &seconds[1..],
        };
        let zones = offset.map_or(&[""][..], |it| &["Z", "%z", "%:z"][usize::from(it != 0)..]);
        let form =
            [&["%FT", "%F "][..], &["%H:%M"], seconds, zones].map(|it| *it.choose(rng).unwrap());
        let (text, offset) = (time.format(&form.concat()).to_string(), offset.map(i64::from));
        match rng.random_range(0..12) {
            0..3 => Written(text[..*[0, 7, 10, 10, 11, 13].choose(rng).unwrap()].into(), None),
            3 => Written(text + " or later", None),
            _ if matches!(form, ["%F ", _, "", "%z" | "%:z"]) => Written(text, None),
            _ => Written(
                text,
                Some((millis + 1000 * offset.unwrap_or(0), offset.map(|it| 1000 * it))),
            ),
        }
    }

    fn compare(&self, other: &Written) -> Ordering {
        match self.1.zip(other.1) {
            Some(((a, Some(east)), (b, Some(other_east)))) => (a - east).cmp(&(b - other_east)),
            Some(((a, _), (b, _))) => a.cmp(&b),
            None => self.0.cmp(&other.0),
        }
    }

    fn meets(&self, name: &str, limit: &Written) -> bool {
        let order = self.compare(limit);
        match name {
            "prefix" => self.0.starts_with(&limit.0),
            _ if limit.1.is_some() && self.1.is_none() => false,
            "gt" => order.is_gt(),
            "gte" => order.is_ge(),
            "lt" => order.is_lt(),
            _ => order.is_le(),
        }
    }
}

#[test]
fn times_of_mixed_zones_dates_and_other_strings_are_filtered_as_a_plain_model_does() {
    let rng = &mut rng(0);
    let mut record = |at: usize| Vec::from_iter((0..=at % 2).map(|_| Written::random(rng)));
    let records = Vec::from_iter((0..640).map(&mut record));
    let texts = |items: &[Written]| Value::from_iter(items.iter().map(|it| &it.0[..]));
    let payloads = Vec::from_iter(records.iter().map(|it| json!({"at": texts(it)}).to_string()));
    let snapshot = index_of(&payloads).snapshot();
    for _ in 0..800 {
        let limits = [(); 2].map(|()| Written::random(rng));
        let names = [&["gt", "gte", "gte", "prefix"][..], &["lt", "lte"]];
        let named = names.map(|it| *it.choose(rng).unwrap()).into_iter().zip(&limits);
        let named = Vec::from_iter(named.skip(rng.random_range(0..2)));
        let is_list = rng.random_bool(0.2);
        let range = Value::from_iter(named.iter().map(|(name, limit)| (*name, &limit.0[..])));
        let test = if is_list { texts(&limits) } else { range };
        let passes = |item: &Written| match is_list {
            true => limits.iter().any(|limit| item.compare(limit).is_eq()),
            false => named.iter().all(|(name, limit)| item.meets(name, limit)),
        };
        let expected = records.iter().filter(|items| items.iter().any(passes)).count();
        let is_misspelt = |(name, it): &(&str, &Written)| {
            *name != "prefix"
                && it.1.is_none()
                && it.0.len() > "2025-03-15 ".len() - usize::from(it.0.contains('T'))
        };
        let filter = Filter::try_from(json!({"at": test}));
        assert_eq!(filter.is_err(), !is_list && named.iter().any(is_misspelt), "{test}");
        let Ok(filter) = filter else { continue };
        assert_eq!(payloads.iter().filter(|it| filter.matches(it)).count(), expected, "{test}");
        assert_eq!(snapshot.count_matches(&filter), expected, "{test}, indexed");
    }
}
