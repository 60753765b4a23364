//! Counts by a field, against a plain map.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::{Key, Record};
use cellsync_host::MemoryDisk;
use cellsync_index::{Filter, Index, MAX_COUNT_GROUPS, RequestError, Tally};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::json;

use crate::model::*;

/// How a payload spells a value, and how a count does.
const SPELLINGS: [(&str, &str); 15] = [
    ("null", "null"),
    ("true", "true"),
    ("-0.0", "0"),
    ("1", "1"),
    ("1.0", "1"),
    ("\"1\"", "\"1\""),
    ("\"\"", "\"\""),
    (r#""\u00e9\"""#, r#""é\"""#),
    ("-2.5", "-2.5"),
    ("1e-300", "1e-300"),
    ("9007199254740993", "9007199254740993"),
    ("-9007199254740993", "-9007199254740993"),
    ("18446744073709551615", "18446744073709551615"),
    ("123456789012345678901234567890", "123456789012345678901234567890"),
    ("-123456789012345678901234567891", "-123456789012345678901234567891"),
];

fn index_of(payloads: impl IntoIterator<Item = String>) -> Index {
    let mut index = open(&MemoryDisk::new(1));
    let mut change = index.begin();
    POOL.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
    for (n, payload) in payloads.into_iter().enumerate() {
        let code = &POOL.codes[n % POOL.codes.len()];
        change.insert(0, Record { id: &n.to_string(), payload: &payload, code }).unwrap();
    }
    change.commit(b"").unwrap();
    index
}

fn count(
    index: &Index,
    filter: serde_json::Value,
    by: &str,
) -> Result<(u64, Vec<(String, u64)>), RequestError> {
    let filter = Filter::try_from(filter).unwrap();
    let mut tally = Tally::new(&filter, Some(by))?;
    tally.add_index(&index.snapshot());
    tally.finish()
}

#[test]
fn frequent_rare_long_and_listed_values_are_counted_exactly() {
    let rng = &mut rng(1);
    let mut value = || {
        let same = |text: String| (json!(text).to_string(), json!(text).to_string());
        match rng.random_range(0..3) {
            0 => same("frequent".into()),
            1 => same(format!(
                "{} is a note that the field index cuts off",
                rng.random_range(0..2000)
            )),
            _ => SPELLINGS
                .choose(rng)
                .map(|&(given, counted)| (given.into(), counted.into()))
                .unwrap(),
        }
    };
    // The last few are in no shard.
    let lists = Vec::from_iter((0..9030).map(|n| Vec::from_iter((0..n % 4).map(|_| value()))));
    let mut index = index_of(lists.iter().enumerate().map(|(n, list)| {
        let items = Vec::from_iter(list.iter().map(|(given, _)| given.as_str())).join(",");
        let values = if list.len() == 1 { items } else { format!("[{items}]") };
        format!(r#"{{"n":{n},"at":{{"v":{values}}}}}"#)
    }));
    let mut change = index.begin();
    for n in (0..lists.len()).step_by(7) {
        change.remove(0, Key::of(&n.to_string())).unwrap();
    }
    change.commit(b"").unwrap();

    for from in [0, 5000, 9020, 9030] {
        let live = Vec::from_iter((from..lists.len()).filter(|n| n % 7 != 0));
        let mut expected = BTreeMap::<String, u64>::new();
        for &n in &live {
            for value in BTreeSet::from_iter(lists[n].iter().map(|(_, counted)| counted)) {
                *expected.entry(value.clone()).or_default() += 1;
            }
        }
        let (records, groups) = count(&index, json!({"n": {"gte": from}}), "at.v").unwrap();
        assert_eq!((records, groups.len()), (live.len() as u64, expected.len()));
        assert!(groups.is_sorted_by(|a, b| a.1 >= b.1));
        assert_eq!(BTreeMap::from_iter(groups), expected);
    }
}

#[test]
fn a_count_by_a_field_with_too_many_values_is_refused() {
    let values = |n: usize| Vec::from_iter((n * 500..=MAX_COUNT_GROUPS).take(500));
    let index = index_of((0..=200).map(|n| json!({"n": n, "v": values(n)}).to_string()));
    assert!(matches!(count(&index, json!({}), "v"), Err(RequestError::TooManyGroups)));
    assert_eq!(count(&index, json!({"n": {"lt": 200}}), "v").unwrap().1.len(), MAX_COUNT_GROUPS);
}
