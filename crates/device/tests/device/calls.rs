//! What adds, deletes and searches accept, and what they answer.

use cellsync::{Capture, Engine, ErrorKind, Filter, MAX_K, Metric, Options, Scope, Search, Tuning};
use cellsync_host::MemoryDisk;
use serde_json::json;

use crate::fixture::*;

fn fresh(options: Options) -> Engine {
    open(&MemoryDisk::new(1), &options).unwrap()
}

#[test]
fn one_bad_record_is_named_and_nothing_is_stored() {
    let engine = fresh(enrolled(tiny()));
    let (good, long_key, long_payload) =
        (vector(1), "k".repeat(127), json!("p".repeat(4095)).to_string());
    let with = |at: usize, value: f32| [&good[..at], &[value], &good[at + 1..]].concat();
    let (nan, infinite) = (with(3, f32::NAN), with(0, f32::NEG_INFINITY));
    let bad = [
        (Capture::new(&nan), "NaN"),
        (Capture::new(&infinite), "inf"),
        (Capture::new(&good[1..]), "7 values"),
        (Capture::new(&[]), "0 values"),
        (Capture::new(&[0.0; DIM]), "zero"),
        (Capture::new(&good).key(&long_key), "129 bytes"),
        (Capture::new(&good).key(""), "key is empty"),
        (Capture::new(&good).payload(&long_payload), "4097 bytes"),
        (Capture::new(&good).payload("{"), "JSON"),
        (Capture::new(&good).payload(""), "JSON"),
    ];
    for (capture, cause) in bad {
        let mut batch = [Capture::new(&good); 10];
        batch[6] = capture;
        let error = engine.add(&batch).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Invalid);
        let message = error.to_string();
        assert!(message.starts_with("record 6: ") && message.contains(cause), "{message}");
    }
    assert_eq!((engine.status().count, engine.status().pending), (0, 0));
}

#[test]
fn a_key_is_a_retry_with_the_same_content_and_a_conflict_with_other() {
    let disk = MemoryDisk::new(1);
    let mut engine = open(&disk, &enrolled(tiny())).unwrap();
    let ids = add(&engine, 0..20).unwrap();
    assert_eq!(ids[3], "t/3");
    for _ in ["as added", "after a restart"] {
        assert_eq!(add(&engine, 0..20).unwrap(), ids);
        let (three, four) = (vector(3), vector(4));
        for other in [Capture::new(&four).key("3").payload("3"), Capture::new(&three).key("3")] {
            let error = engine.add(&[Capture::new(&four), other]).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::Conflict);
            assert!(error.to_string().starts_with(r#"record 1: "t/3""#), "{error}");
        }
        assert_eq!((found(&engine), engine.status().pending), (set(0..20), 20));
        drop(engine);
        engine = open(&disk, &enrolled(tiny())).unwrap();
    }

    assert_eq!(add(&engine, [20, 20]).unwrap(), ["t/20", "t/20"]);
    assert_eq!(engine.status().pending, 21);
    let (a, b) = (vector(21), vector(22));
    for json in [r#"{"a":1,"b":[2]}"#, r#"{ "b": [2], "a": 1 }"#] {
        engine.add(&[Capture::new(&a).key("spelled").payload(json)]).unwrap();
    }
    engine.delete(&["t/spelled"]).unwrap();
    let twice = engine.add(&[Capture::new(&a).key("x"), Capture::new(&b).key("x")]);
    assert_eq!(twice.unwrap_err().kind(), ErrorKind::Conflict);

    delete(&engine, [3]).unwrap();
    engine.add(&[Capture::new(&a).key("3").payload("21")]).unwrap();
    for _ in ["in the tail", "in the index"] {
        assert_eq!(found(&engine), set((0..22).filter(|&n| n != 3)));
        assert_eq!(engine.get("t/3").unwrap().unwrap().vector.as_ref(), Some(&a));
        add(&engine, 30..40).and_then(|_| delete(&engine, 30..40)).unwrap();
        finish_upkeep(&engine).unwrap();
    }
}

#[test]
fn a_device_deletes_only_its_own_ids() {
    let engine = fresh(enrolled(tiny()));
    add(&engine, [1]).unwrap();
    for foreign in ["u/1", "1", "tt/1"] {
        assert_eq!(engine.delete(&["t/1", foreign]).unwrap_err().kind(), ErrorKind::Forbidden);
    }
    assert_eq!(found(&engine), set([1]));
    engine.delete(&["t/1", "t/1", "t/never"]).unwrap();
    assert_eq!((found(&engine), engine.get("t/1").unwrap()), (set([]), None));
}

#[test]
fn of_two_records_with_one_vector_the_undeleted_one_is_found() {
    for neighbours in [0, 100] {
        let (engine, shared) = (fresh(plain(tiny())), vector(1000));
        let ids = engine.add(&[Capture::new(&shared); 2]).unwrap();
        add(&engine, 0..neighbours).unwrap();
        engine.delete(&ids[..1]).unwrap();
        finish_upkeep(&engine).unwrap();
        let hits = engine.search(Search::new(&shared, 2)).unwrap().hits;
        assert_eq!(hits[0].id, ids[1]);
        assert!(hits.iter().all(|hit| hit.id != ids[0]));
    }
}

#[test]
fn tail_and_index_rank_together_under_each_metric() {
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let engine = fresh(Options::embedded(DIM, metric));
        add(&engine, 0..300).and_then(|_| add(&engine, 300..330)).unwrap();
        let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
        let score = |q: &[f32], x: &[f32]| match metric {
            Metric::Cosine => dot(q, x) / (dot(q, q) * dot(x, x)).sqrt(),
            Metric::L2 => dot(q, q) + dot(x, x) - 2.0 * dot(q, x),
            Metric::Dot => dot(q, x),
        };
        let sign = if metric == Metric::L2 { 1.0 } else { -1.0 };
        let mut right = 0;
        for query in (1000..1050).map(vector) {
            let mut exact: Vec<_> = (0..330).map(|n| (score(&query, &vector(n)), n)).collect();
            exact.sort_by(|a, b| (sign * a.0).total_cmp(&(sign * b.0)));
            let hits = engine.search(Search::new(&query, 10)).unwrap().hits;
            assert!(hits.is_sorted_by(|a, b| sign * a.score <= sign * b.score));
            assert!((hits[0].score - exact[0].0).abs() < 0.1, "{metric:?}");
            let is_hit = |n: u64| hits.iter().any(|hit| hit.id == format!("local/{n}"));
            right += exact[..10].iter().filter(|(_, n)| is_hit(*n)).count();
        }
        assert!(right >= 475, "{metric:?}: {right} of 500");
    }
}

#[test]
fn a_filter_finds_the_best_of_its_few_far_matches() {
    let engine = fresh(plain(Tuning::default()));
    let query = vector(0);
    let far = |n: u64| vector(n).iter().zip(&query).map(|(x, q)| x - 3.0 * q).collect::<Vec<_>>();
    let mut records: Vec<_> =
        (1..20_000).map(|n| (vector(n), json!({"kind": "near"}).to_string())).collect();
    records.extend((0..25).map(|n| (far(n + 1), json!({"kind": "far", "n": n}).to_string())));
    let captures: Vec<_> =
        records.iter().map(|(v, payload)| Capture::new(v).payload(payload)).collect();
    // The last few stay in the tail.
    let (indexed, newest) = captures.split_at(captures.len() - 5);
    let ids = [engine.add(indexed).unwrap(), engine.add(newest).unwrap()].concat();

    let search = |filter: serde_json::Value, k| {
        let filter: Filter = serde_json::from_value(filter).unwrap();
        let hits = engine.search(Search::new(&query, k).filter(&filter)).unwrap().hits;
        hits.into_iter().map(|hit| hit.id).collect::<Vec<_>>()
    };
    let mut all = search(json!({"kind": "far"}), 100);
    assert_eq!(search(json!({"kind": "far"}), 10), all[..10]);
    assert_eq!(search(json!({"n": [0, 1, 24]}), 10).len(), 3);
    let mut expected = ids[ids.len() - 25..].to_vec();
    expected.sort();
    all.sort();
    assert_eq!(all, expected);
}

#[test]
fn a_search_refuses_what_it_cannot_answer() {
    let (engine, query) = (fresh(enrolled(tiny())), vector(0));
    let wrong = [
        Search::new(&query, 0),
        Search::new(&query, MAX_K + 1),
        Search::new(&query[1..], 1),
        Search::new(&[f32::NAN; DIM], 1),
        Search::new(&query, 1).scope(Scope::Region("elsewhere")),
    ];
    for search in wrong {
        assert_eq!(engine.search(search).unwrap_err().kind(), ErrorKind::Invalid);
    }
}

#[test]
fn answers_have_the_documented_json() {
    let engine = fresh(enrolled(tiny()));
    let one = [1.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0];
    engine.add(&[Capture::new(&one).key("a").payload(r#"{"pole": 7}"#)]).unwrap();
    let mut found = engine.search(Search::new(&one, 10)).unwrap();
    (found.took_us, found.hits[0].score) = (5, 1.0);
    let hit = json!({"id": "t/a", "region": "r", "score": 1.0, "payload": {"pole": 7}});
    let expected =
        json!({"hits": [hit], "versions": {}, "complete": false, "took_us": 5, "next": found.next});
    assert_eq!(serde_json::to_value(&found).unwrap(), expected);
    assert_eq!(
        serde_json::from_str::<cellsync::Found>(&serde_json::to_string(&found).unwrap()).unwrap(),
        found
    );

    let status = serde_json::to_value(engine.status()).unwrap();
    let expected = json!({
        "versions": {}, "epochs": {}, "count": 1, "pending": 1, "complete": false, "busy": false, "last_error": null
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(status.get(field), Some(value), "{field}");
    }
}
