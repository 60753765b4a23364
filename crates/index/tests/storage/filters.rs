//! What a filter means, and that the payloads' index agrees with it.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::{Key, Record};
use cellsync_host::MemoryDisk;
use cellsync_index::{Filter, FilterError, Index, MAX_K, Query, search};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::model::{POOL, open, random_point, rng, settle};

fn filter(json: Value) -> Filter {
    Filter::try_from(json).unwrap()
}

#[test]
fn values_are_compared_by_type_and_exact_value() {
    let cases = [
        (json!({"a": 1}), r#"{"a": 1.0}"#, true),
        (json!({"a": 100.0}), r#"{"a": 1e2}"#, true),
        (json!({"a": 0}), r#"{"a": -0.0}"#, true),
        (json!({"a": 1}), r#"{"a": "1"}"#, false),
        (json!({"a": 1}), r#"{"a": true}"#, false),
        (json!({"a": 1}), r#"{"a": [1]}"#, false),
        (json!({"a": 1}), r#"{"b": {"a": 1}}"#, false),
        (json!({"a": 1}), r#"{"a": 1, "a": 2}"#, false),
        (json!({"a": u64::MAX}), r#"{"a": 18446744073709551615}"#, true),
        (json!({"a": u64::MAX}), r#"{"a": 18446744073709551614}"#, false),
        (json!({"é": "\"é"}), r#"{"\u00e9": "\"\u00e9"}"#, true),
        (json!({"a": null}), r#"{"a": null}"#, true),
        (json!({"a": null}), "{}", false),
        (json!({"a": null}), "", false),
        (json!({"a": null}), "[1", false),
        (json!({"a": ["x", false]}), r#"{"a": false}"#, true),
        (json!({"a": []}), r#"{"a": 1}"#, false),
        (json!({"a": 1, "b": 2}), r#"{"a": 1, "b": 3}"#, false),
        (json!({"a": {"gte": -2, "lt": 5}}), r#"{"a": -2}"#, true),
        (json!({"a": {"gte": -2, "lt": 5}}), r#"{"a": -2.5}"#, false),
        (json!({"a": {"gte": -2, "lt": 5}}), r#"{"a": 5}"#, false),
        (json!({"a": {"gt": 0, "lte": 0.5}}), r#"{"a": 0.5}"#, true),
        (json!({"a": {"gt": 9007199254740992u64}}), r#"{"a": 9007199254740993}"#, true),
        (json!({"a": {"gt": 1}}), r#"{"a": "2"}"#, false),
        (json!({}), "", true),
    ];
    for (json, payload, expected) in cases {
        assert_eq!(filter(json.clone()).matches(payload), expected, "{json} on {payload}");
    }
}

#[test]
fn a_bad_filter_is_refused_with_its_cause() {
    let many_fields = (0..17).map(|n| (n.to_string(), json!(n))).collect();
    let cases = [
        (json!([1]), FilterError::NotAnObject),
        (Value::Object(many_fields), FilterError::TooManyFields(17)),
        (json!({"a": vec![0; 1025]}), FilterError::TooManyValues("a".into())),
        (json!({"a": [[1]]}), FilterError::NestedValue("a".into())),
        (json!({"a": {}}), FilterError::BadRange("a".into())),
        (json!({"a": {"gte": "1"}}), FilterError::BadRange("a".into())),
        (json!({"a": {"above": 1}}), FilterError::BadRange("a".into())),
    ];
    for (json, expected) in cases {
        assert_eq!(Filter::try_from(json).unwrap_err(), expected);
    }
}

fn random_record(serial: usize, rng: &mut ChaCha8Rng) -> (String, String) {
    let owner = ["", "", "north/", "south/"].choose(rng).unwrap();
    let payload = json!({
        "serial": serial,
        "half": rng.random::<bool>(),
        "tag": format!("tag {}", rng.random_range(0..300)),
        "depth": f64::from(rng.random_range(-2000..2000)) / 4.0,
    });
    // A long stretch has nothing to index.
    match serial {
        3000..75_000 => (serial.to_string(), String::new()),
        _ => (format!("{owner}{serial}"), payload.to_string()),
    }
}

fn check(index: &Index, records: &BTreeMap<String, String>, rng: &mut ChaCha8Rng) {
    let last = records.values().filter_map(|text| serde_json::from_str::<Value>(text).ok());
    let last = last.filter_map(|payload| payload["serial"].as_u64()).max().unwrap();
    let (tag, depth) = (format!("tag {}", rng.random_range(0..300)), rng.random_range(-500..500));
    let filters = [
        filter(json!({"tag": tag})),
        filter(json!({"tag": [tag, "tag 1", 7], "half": true})),
        filter(json!({"depth": {"gt": depth, "lte": depth + 9}})).owned_by("north"),
        filter(json!({"serial": {"gte": last.saturating_sub(200)}})),
        filter(json!({"serial": [0, 2999, 3000, 75_000, last]})),
        filter(json!({"missing": 1})),
    ];
    let (snapshot, point) = (index.snapshot(), random_point(rng));
    for filter in &filters {
        let is_match =
            |(id, payload): &(&String, &String)| filter.accepts(Record { id, payload, code: &[] });
        let expected: BTreeSet<_> =
            records.iter().filter(is_match).map(|(id, _)| &id[..]).collect();
        let found = search(&[&snapshot], Query { point: &point, k: MAX_K, filter: Some(filter) });
        let found: BTreeSet<_> = found.hits.iter().map(|hit| &*hit.record.id).collect();
        assert_eq!(found, expected, "{filter:?}");
    }
}

#[test]
fn a_search_finds_every_match_as_the_index_grows_and_shrinks() {
    let (rng, disk) = (&mut rng(0), MemoryDisk::new(0));
    let (mut records, mut serials) = (BTreeMap::new(), 0..);
    for (inserts, kept) in [(30, 1.0), (40, 0.9), (500, 1.0), (64, 1.0), (90_000, 0.99), (1, 0.4)] {
        let mut index = open(&disk);
        let mut change = index.begin();
        POOL.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
        for serial in serials.by_ref().take(inserts) {
            let (id, payload) = random_record(serial, rng);
            let code = POOL.codes.choose(rng).unwrap();
            change.insert(0, Record { id: &id, payload: &payload, code }).unwrap();
            records.insert(id, payload);
        }
        records.retain(|id, _| rng.random_bool(kept) || !change.remove(0, Key::of(id)).unwrap());
        change.commit(b"").unwrap();
        check(&index, &records, rng);
        settle(&mut index).unwrap();
        check(&index, &records, rng);
    }
}
