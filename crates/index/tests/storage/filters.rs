//! What a filter means, and that the field index agrees with a plain model of it.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::{Key, Record};
use cellsync_host::{Disk, MemoryDisk};
use cellsync_index::{Filter, FilterError, Index, MAX_K, Query, search};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::model::{POOL, faults, open, random_point, rng, settle};

fn filter(json: Value) -> Filter {
    Filter::try_from(json).unwrap()
}

fn near(lat: f64, lon: f64, km: f64) -> Value {
    json!({"near": {"lat": lat, "lon": lon}, "km": km})
}

#[test]
fn values_are_compared_by_type_and_exact_value() {
    let cases = [
        (json!({"a": 1}), r#"{"a": 1.0}"#, true),
        (json!({"a": 100.0}), r#"{"a": 1e2}"#, true),
        (json!({"a": 0}), r#"{"a": -0.0}"#, true),
        (json!({"a": 1}), r#"{"a": "1"}"#, false),
        (json!({"a": 1}), r#"{"a": true}"#, false),
        (json!({"a": 1}), r#"{"a": [0, 1]}"#, true),
        (json!({"a": 1}), r#"{"a": [[1]]}"#, false),
        (json!({"a": null}), r#"{"a": []}"#, false),
        (json!({"a": 1}), r#"{"b": {"a": 1}}"#, false),
        (json!({"a": 1}), r#"{"a": 1, "a": 2}"#, false),
        (json!({"a": u64::MAX}), r#"{"a": 18446744073709551615}"#, true),
        (json!({"a": u64::MAX}), r#"{"a": 18446744073709551614}"#, false),
        (json!({"é": "\"é"}), r#"{"\u00e9": "\"\u00e9"}"#, true),
        (json!({"a": null}), r#"{"a": null}"#, true),
        (json!({"a": 1}), r#"{"b": {"$serde_json::private::RawValue": "2"}, "a": 1}"#, true),
        (json!({"a": 1}), r#"{"a": [{"$serde_json::private::RawValue": "2"}, 1]}"#, true),
        (json!({"a": 2}), r#"{"a": {"$serde_json::private::RawValue": "2"}}"#, false),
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
        (json!({"a": {"gt": 1, "lt": 3}}), r#"{"a": [0, 4]}"#, false),
        (json!({"a": {"gte": "2025-03"}}), r#"{"a": "2025-03-15"}"#, true),
        (json!({"a": {"lte": "2025-03-15"}}), r#"{"a": "2025-03-15T08:00"}"#, false),
        (json!({"a": {"prefix": "BRK-"}}), r#"{"a": "BRK-"}"#, true),
        (json!({"a": {"prefix": "1"}}), r#"{"a": 12}"#, false),
        (json!({"a": near(0.0, 180.0, 0.0)}), r#"{"a": {"lat": 0, "lon": -180, "m": 3}}"#, true),
        (json!({"a": near(0.0, 0.0, 111.2)}), r#"{"a": {"lat": 1, "lon": 0}}"#, true),
        (json!({"a": near(0.0, 0.0, 111.19)}), r#"{"a": {"lat": 1, "lon": 0}}"#, false),
        (json!({"a": near(0.0, 0.0, 1.0)}), r#"{"a": [0, 0]}"#, false),
        (json!({"$not": {"a": 1}}), "", true),
        (json!({"$not": {"a": 1}}), r#"{"a": [1, 2]}"#, false),
        (json!({"$not": {}}), "{}", false),
        (json!({"$or": []}), "{}", false),
        (json!({"$and": [{"a": 1}, {"a": 2}]}), r#"{"a": [1, 2]}"#, true),
        (json!({"$schema": "v1"}), r#"{"$schema": "v1"}"#, true),
        (json!({}), "", true),
    ];
    for (json, payload, expected) in cases {
        assert_eq!(filter(json.clone()).matches(payload), expected, "{json} on {payload}");
    }
}

#[test]
fn a_path_reaches_into_nested_objects_unless_a_top_level_field_has_that_name() {
    let deep = |levels| (0..levels).fold(json!(1), |inner, _| json!({"a": inner}));
    let cases = [
        (json!({"at.lat": {"gt": 52}}), json!({"at": {"lat": 52.5, "lon": 13}}), true),
        (json!({"a.b.c": "x"}), json!({"a": {"b": {"c": ["w", "x"]}}}), true),
        (json!({"a.b": 2}), json!({"a": [{"b": 1}, {"b": 2}]}), true),
        (json!({"a.b": 2}), json!({"a": [[{"b": 2}]]}), false),
        (json!({"a.b": 1}), json!({"a.b": 1, "a": {"b": 2}}), true),
        (json!({"a.b": 2}), json!({"a.b": 1, "a": {"b": 2}}), false),
        (json!({"a.b.c": 2}), json!({"a.b": 1, "a": {"b": {"c": 2}}}), true),
        (json!({"a.b.c": 2}), json!({"a": {"b.c": 2}}), true),
        (json!({"a.b": 2}), json!({"ab": 2, "a": 2, "b": 2}), false),
        (json!({"a.at": near(1.0, 2.0, 1.0)}), json!({"a": {"at": {"lat": 1, "lon": 2}}}), true),
        (json!({["a"; 16].join("."): 1}), deep(16), true),
        (json!({["a"; 17].join("."): 1}), deep(17), false),
    ];
    for (json, payload, expected) in cases {
        let (mut index, filter) = (open(&MemoryDisk::new(0)), filter(json.clone()));
        // A shard takes 64 of them, and the rest are filtered by their payloads.
        change(&mut index, &mut Payloads::new(), vec![payload.clone(); 70], 1.0, &mut rng(0));
        let count = index.snapshot().count_matches(&filter);
        assert_eq!(count, if expected { 70 } else { 0 }, "{json} on {payload}");
    }
}

#[test]
fn a_bad_filter_is_refused_with_its_cause() {
    let nested = |depth| (0..depth).fold(json!({"a": 1}), |inner, _| json!({"$not": inner}));
    let many_fields = (0..17).map(|n| (n.to_string(), json!(n))).collect();
    let cases = [
        (json!([1]), FilterError::NotAnObject),
        (Value::Object(many_fields), FilterError::TooManyFields(17)),
        (json!({"a": vec![0; 1025]}), FilterError::TooManyValues("a".into())),
        (json!({"a": [[1]]}), FilterError::NestedValue("a".into())),
        (json!({"a": {}}), FilterError::BadRange("a".into())),
        (json!({"a": {"gte": "1", "lt": 2}}), FilterError::BadRange("a".into())),
        (json!({"a": {"gte": null}}), FilterError::BadRange("a".into())),
        (json!({"a": {"prefix": 1}}), FilterError::BadRange("a".into())),
        (json!({"a": {"$gte": 1}}), FilterError::UnknownOperator("$gte".into())),
        (json!({"$nor": [{"a": 1}]}), FilterError::UnknownOperator("$nor".into())),
        (json!({"$or": {"a": 1}}), FilterError::BadOperand),
        (json!({"$not": [{"a": 1}]}), FilterError::BadOperand),
        (json!({"$or": vec![json!({}); 65]}), FilterError::TooManyConditions),
        (nested(9), FilterError::TooDeep),
        (json!({"a": near(91.0, 0.0, 1.0)}), FilterError::BadPlace("a".into())),
        (json!({"a": near(0.0, 0.0, -1.0)}), FilterError::BadPlace("a".into())),
        (json!({"a": {"near": {"lat": 0, "lon": 0}}}), FilterError::BadPlace("a".into())),
    ];
    assert!(filter(nested(8)).matches(r#"{"a": 1}"#));
    assert!(filter(json!({"$or": vec![json!({"a": 1}); 64]})).matches(r#"{"a": 1}"#));
    for (json, expected) in cases {
        assert_eq!(Filter::try_from(json).unwrap_err(), expected);
    }
}

/// What the manual says that a filter means, written with no regard for speed.
fn passes(filter: &Value, payload: &Value) -> bool {
    filter.as_object().unwrap().iter().all(|(field, test)| match &field[..] {
        "$or" => test.as_array().unwrap().iter().any(|part| passes(part, payload)),
        "$and" => test.as_array().unwrap().iter().all(|part| passes(part, payload)),
        "$not" => !passes(test, payload),
        _ => payload.get(field).is_some_and(|held| items(held).iter().any(|v| meets(test, v))),
    })
}

fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

fn meets(test: &Value, value: &Value) -> bool {
    let Some(limits) = test.as_object() else {
        return items(test)
            .iter()
            .any(|one| one == value || compare(value, one) == Some(Ordering::Equal));
    };
    if let Some(centre) = limits.get("near") {
        return km_between(centre, value).is_some_and(|km| km <= limits["km"].as_f64().unwrap());
    }
    limits.iter().all(|(name, limit)| match &name[..] {
        "gt" => compare(value, limit).is_some_and(Ordering::is_gt),
        "gte" => compare(value, limit).is_some_and(Ordering::is_ge),
        "lt" => compare(value, limit).is_some_and(Ordering::is_lt),
        "lte" => compare(value, limit).is_some_and(Ordering::is_le),
        _ => value.as_str().is_some_and(|text| text.starts_with(limit.as_str().unwrap())),
    })
}

fn compare(a: &Value, b: &Value) -> Option<Ordering> {
    match (a, b) {
        (Value::String(a), Value::String(b)) => Some(a.cmp(b)),
        _ if a.is_i64() && b.is_i64() => Some(a.as_i64().cmp(&b.as_i64())),
        _ => a.as_f64()?.partial_cmp(&b.as_f64()?),
    }
}

fn km_between(a: &Value, b: &Value) -> Option<f64> {
    let angle = |place: &Value, name| Some(place.get(name)?.as_f64()?.to_radians());
    let haversine = |name| Some(((angle(a, name)? - angle(b, name)?) / 2.0).sin().powi(2));
    let sum =
        haversine("lat")? + angle(a, "lat")?.cos() * angle(b, "lat")?.cos() * haversine("lon")?;
    Some(2.0 * 6371.0088 * sum.sqrt().min(1.0).asin())
}

const FIELDS: [&str; 8] = ["kind", "tags", "note", "depth", "nanos", "at", "world", "mixed"];

/// Each field strains another part of the index.
fn random_value(field: &str, rng: &mut ChaCha8Rng) -> Value {
    let skewed = |rng: &mut ChaCha8Rng, end: f64| (end * rng.random::<f64>().powi(6)) as u32;
    match field {
        "kind" => json!(format!("kind {}", skewed(rng, 40.0))),
        "tags" => json!(skewed(rng, 300.0)),
        // Long and nearly unique, and often another's prefix.
        "note" => {
            let words = ["", "a", "\0", "é", "the insulator ", "the insulator is cracked again"];
            json!(String::from_iter((0..skewed(rng, 3.0) + 6).map(|_| *words.choose(rng).unwrap())))
        }
        "depth" => json!(f64::from(rng.random_range(-20_000..20_000)) / 10.0),
        "nanos" => {
            json!([1, -1].choose(rng).unwrap() * ((1i64 << 60) + rng.random_range(-900..900)))
        }
        "at" => {
            let mut beside = |centre: f64| centre + f64::from(skewed(rng, 2000.0)) / 1e4;
            json!({"lat": beside(52.5), "lon": beside(13.4)})
        }
        "world" => {
            json!({"lat": rng.random_range(-90.0..=90.0), "lon": rng.random_range(-180.0..=180.0)})
        }
        _ => match rng.random_range(0..4) {
            0 => {
                [json!(null), json!(true), json!(false), json!("true")].choose(rng).unwrap().clone()
            }
            _ => random_value(["note", "depth", "tags", "at"].choose(rng).unwrap(), rng),
        },
    }
}

fn random_payload(rng: &mut ChaCha8Rng) -> Value {
    let mut payload = json!({});
    for field in FIELDS {
        match (field, rng.random_range(0..20)) {
            (_, 0) => {}
            ("tags" | "mixed" | "world", count @ ..5) | ("tags", count @ ..8) => {
                payload[field] = (1..count).map(|_| random_value(field, rng)).collect();
            }
            _ => payload[field] = random_value(field, rng),
        }
    }
    payload
}

/// Its values are some record's, so that limits fall on stored values and just beside them.
fn random_test(field: &str, payloads: &[&Value], rng: &mut ChaCha8Rng) -> Value {
    let value = |rng: &mut ChaCha8Rng| {
        let held = payloads.choose(rng).and_then(|payload| items(payload.get(field)?).choose(rng));
        match held.cloned().unwrap_or_else(|| random_value(field, rng)) {
            Value::String(text) if rng.random_bool(0.4) => {
                let cut = &text[..text.floor_char_boundary(rng.random_range(0..=text.len()))];
                json!([cut, ["", "", "a", "z"].choose(rng).unwrap()].concat())
            }
            other => other,
        }
    };
    let (one, other) = (value(rng), value(rng));
    if one.is_object() {
        // An edge a millimetre from a stored place is too near for the index to decide.
        let km = km_between(&one, &other).unwrap_or(0.0) + [-1e-6, 1e-6, 0.3].choose(rng).unwrap();
        return json!({"near": one, "km": km.abs()});
    }
    let [low, high] = [["gt", "gte"], ["lt", "lte"]].map(|names| *names.choose(rng).unwrap());
    match (compare(&one, &other), rng.random_range(0..6)) {
        (Some(_), 0) => json!({low: one}),
        (Some(_), 1) => json!({high: one}),
        (Some(_), 2) => json!({low: one, high: other}),
        (_, 3) if one.is_string() => json!({"prefix": one}),
        (_, 4) => {
            let count = *[2, 10, 200].choose(rng).unwrap();
            (0..count).map(|_| value(rng)).filter(|value| !value.is_object()).collect()
        }
        _ => one,
    }
}

fn random_filter(depth: u32, payloads: &[&Value], rng: &mut ChaCha8Rng) -> Value {
    let mut filter = json!({});
    for _ in 0..*[1, 1, 1, 2].choose(rng).unwrap() {
        let (choice, field) = (rng.random_range(0..8), FIELDS.choose(rng).unwrap());
        let mut part = || random_filter(depth - 1, payloads, rng);
        match choice {
            0 if depth > 0 => filter["$not"] = part(),
            1 if depth > 0 => filter["$or"] = json!([part(), part()]),
            2 if depth > 0 => filter["$and"] = json!([part(), part()]),
            _ => filter[field] = random_test(field, payloads, rng),
        }
    }
    filter
}

/// Payloads by id, in the order of a list.
type Payloads = BTreeMap<(Key, String), Value>;

fn change(
    index: &mut Index,
    model: &mut Payloads,
    new: Vec<Value>,
    kept: f64,
    rng: &mut ChaCha8Rng,
) {
    let mut change = index.begin();
    POOL.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
    for payload in new {
        let owner = ["", "north/", "north of the river/"].choose(rng).unwrap();
        let id = format!("{owner}{}", rng.random::<u64>());
        let text = if payload.is_null() { String::new() } else { payload.to_string() };
        let code = POOL.codes.choose(rng).unwrap();
        change.insert(0, Record { id: &id, payload: &text, code }).unwrap();
        model.insert((Key::of(&id), id), payload);
    }
    model.retain(|(key, _), _| rng.random_bool(kept) || !change.remove(0, *key).unwrap());
    change.commit(b"").unwrap();
}

fn check(index: &Index, model: &Payloads, filters: usize, rng: &mut ChaCha8Rng) {
    let (snapshot, payloads) = (index.snapshot(), Vec::from_iter(model.values()));
    for _ in 0..filters {
        let json = random_filter(2, &payloads, rng);
        let (mut filter, mut start) = (filter(json.clone()), "");
        if rng.random_bool(0.1) {
            (filter, start) = (filter.owned_by("north"), "north/");
        }
        let matches =
            model.iter().filter(|((_, id), held)| id.starts_with(start) && passes(&json, held));
        let expected: Vec<_> = matches.map(|((_, id), _)| &id[..]).collect();
        assert_eq!(snapshot.count_matches(&filter), expected.len(), "{json}");

        let skipped = rng.random_range(0..=expected.len());
        let (after, limit) = (expected[..skipped].last().copied(), rng.random_range(0..300));
        let page = snapshot.list(&filter, after, limit);
        let page: Vec<_> = page.iter().map(|record| &record.id[..]).collect();
        assert_eq!(page, expected[skipped..expected.len().min(skipped + limit)], "{json}");

        let (point, expected) = (random_point(rng), BTreeSet::from_iter(expected));
        for k in [50, MAX_K] {
            let hits = search(&[&snapshot], Query { point: &point, k, filter: Some(&filter) }).hits;
            let found = BTreeSet::from_iter(hits.iter().map(|hit| &hit.record.id[..]));
            assert_eq!(hits.len(), found.len(), "{json}");
            if expected.len() <= k {
                assert_eq!(found, expected, "{json}");
            } else {
                assert!(found.len() == k && found.is_subset(&expected), "{json}");
            }
        }
    }
}

fn random_payloads(count: usize, rng: &mut ChaCha8Rng) -> Vec<Value> {
    (0..count).map(|_| random_payload(rng)).collect()
}

#[test]
fn filters_agree_with_the_model_as_the_index_grows_and_shrinks() {
    for seed in 0..2 {
        let (rng, disk, model) = (&mut rng(seed), MemoryDisk::new(0), &mut Payloads::new());
        for (inserts, kept) in [(30, 1.0), (40, 0.9), (500, 1.0), (64, 1.0), (3000, 0.99), (1, 0.4)]
        {
            let mut index = open(&disk);
            change(&mut index, model, random_payloads(inserts, rng), kept, rng);
            check(&index, model, 100, rng);
            settle(&mut index).unwrap();
            check(&index, model, 30, rng);
        }
    }
}

#[test]
fn filters_agree_with_the_model_across_whole_shards() {
    let (rng, disk, model) = (&mut rng(2), MemoryDisk::new(0), &mut Payloads::new());
    let (mut index, mut payloads) = (open(&disk), random_payloads(15_000, rng));
    payloads.extend(vec![Value::Null; 45_000]);
    // So many values end a shard early.
    payloads.extend(vec![json!({"world": vec![json!({"lat": 1, "lon": 2}); 200]}); 3500]);
    payloads.extend(random_payloads(5000, rng));
    change(&mut index, model, payloads, 0.3, rng);
    check(&index, model, 40, rng);
}

#[test]
fn times_are_compared_by_value_whatever_their_decimals() {
    let rng = &mut rng(4);
    let mut random_time = || {
        let (second, count) = (rng.random_range(0..3u64), *[0, 1, 2, 3, 6, 9].choose(rng).unwrap());
        let decimals = String::from_iter(
            (0..count).map(|_| b"0000159".choose(rng).map(|&digit| char::from(digit)).unwrap()),
        );
        let point = if count == 0 { "" } else { "." };
        let nanos: u64 = format!("{second}{decimals:0<9}").parse().unwrap();
        (format!("2025-03-15T08:00:0{second}{point}{decimals}Z"), nanos)
    };
    let times = Vec::from_iter((0..2000).map(|_| random_time()));
    let payloads = Vec::from_iter(times.iter().map(|(text, _)| json!({"at": text})));
    let mut index = open(&MemoryDisk::new(0));
    change(&mut index, &mut Payloads::new(), payloads.clone(), 1.0, rng);
    settle(&mut index).unwrap();
    for [(low, from), (high, to)] in times[..200].as_chunks().0 {
        let cases = [
            (json!(low), *from..from + 1),
            (json!({"gt": low}), from + 1..u64::MAX),
            (json!({"lt": high}), 0..*to),
            (json!({"gte": low, "lte": high}), *from..to + 1),
        ];
        for (test, nanos) in cases {
            let filter = filter(json!({"at": test}));
            let expected = times.iter().filter(|(_, at)| nanos.contains(at)).count();
            assert_eq!(index.snapshot().count_matches(&filter), expected, "{test}");
            let parsed = payloads.iter().filter(|payload| filter.matches(&payload.to_string()));
            assert_eq!(parsed.count(), expected, "{test}");
        }
    }
}

#[test]
fn integers_of_over_64_bits_are_compared_exactly() {
    let starts = [1 << 63, 1 << 64, 89_014_103_211_118_510_720, 1 << 100, 10i128.pow(30)];
    let near = |start: i128| (-3..3).chain([-9000, 9000]).map(move |step| start + step);
    let numbers = Vec::from_iter(starts.into_iter().flat_map(near).flat_map(|n| [n, -n]));
    let mut index = open(&MemoryDisk::new(0));
    let mut change = index.begin();
    POOL.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
    for (row, number) in numbers.iter().cycle().take(25 * numbers.len()).enumerate() {
        let (id, payload) = (&row.to_string(), &format!(r#"{{"n": {number}}}"#));
        change.insert(0, Record { id, payload, code: &POOL.codes[0] }).unwrap();
    }
    change.commit(b"").unwrap();
    settle(&mut index).unwrap();
    let count = |test: String| {
        let filter: Filter = serde_json::from_str(&format!(r#"{{"n": {test}}}"#)).unwrap();
        let filter = serde_json::from_str(&serde_json::to_string(&filter).unwrap()).unwrap();
        index.snapshot().count_matches(&filter) / 25
    };
    for number in &numbers {
        let below = numbers.iter().filter(|other| *other < number).count();
        assert_eq!(count(number.to_string()), 1, "{number}");
        assert_eq!(count(format!(r#"{{"lt": {number}}}"#)), below, "{number}");
        assert_eq!(count(format!(r#"{{"gt": {number}}}"#)), numbers.len() - below - 1, "{number}");
    }
    assert_eq!(count(format!("{:e}", 100f64.exp2())), 1);
}

#[test]
fn rows_with_no_readable_shard_are_filtered_rightly_until_upkeep_indexes_them() {
    let (rng, disk, model) = (&mut rng(3), MemoryDisk::new(0), &mut Payloads::new());
    let mut index = open(&disk);
    change(&mut index, model, random_payloads(2000, rng), 1.0, rng);
    settle(&mut index).unwrap();
    drop(index);
    let (path, _) = disk
        .files()
        .into_iter()
        .find(|(path, _)| path.extension() == Some("filters".as_ref()))
        .unwrap();
    // The first shard's header, after the file's own.
    disk.open(&path).unwrap().write_at(64, &[0; 24]).unwrap();

    let mut index = open(&disk);
    check(&index, model, 30, rng);
    change(&mut index, model, random_payloads(200, rng), 0.9, rng);
    check(&index, model, 30, rng);
    settle(&mut index).unwrap();
    check(&index, model, 30, rng);
    assert_eq!(faults(&disk), Vec::<String>::new());
}

#[test]
fn a_field_that_is_given_twice_is_refused() {
    let texts = [
        r#"{"year": {"gte": 2000}, "year": {"lt": 2010}}"#,
        r#"{"$not": {"$or": [{"a": 1, "b": 2, "a": 3}]}}"#,
        r#"{"year": {"lt": 2000, "lt": 2010}}"#,
    ];
    for text in texts {
        let error = serde_json::from_str::<Filter>(text).unwrap_err().to_string();
        assert!(error.contains("twice in one object"), "{error}");
    }
}
