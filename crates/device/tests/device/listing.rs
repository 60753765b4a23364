//! Lists and filters, over captures that are indexed and ones that aren't yet.

use cellsync::{Capture, ErrorKind, Filter, List, MAX_K, MAX_LIST, Search, Tuning};
use cellsync_host::MemoryDisk;
use serde_json::json;

use crate::fixture::*;

type Passes = fn(&u64) -> bool;

#[test]
fn every_form_of_filter_gives_the_same_captures_wherever_they_are_kept() {
    let filters: [(_, Passes); 7] = [
        (json!({}), |_| true),
        (json!({"tags": "urgent"}), |n| n % 3 == 0),
        (json!({"$or": [{"n": 1}, {"n": {"gte": 38}}]}), |n| *n == 1 || *n >= 38),
        (json!({"$not": {"tags": "urgent"}, "n": {"lt": 9}}), |n| n % 3 != 0 && *n < 9),
        (json!({"day": {"gte": "2025-03-25"}}), |n| n % 28 >= 24),
        (json!({"asset": {"prefix": "BRK-3"}}), |n| *n == 3 || *n >= 30),
        (json!({"at": {"near": {"lat": 52.0, "lon": 13.0}, "km": 5}}), |n| *n < 5),
    ];
    let all_unindexed = Tuning { tail_records: 100, ..Tuning::default() };
    for tuning in [all_unindexed, tiny()] {
        let engine = open(&MemoryDisk::new(1), &enrolled(tuning)).unwrap();
        for n in 0..40 {
            let payload = json!({
                "n": n,
                "tags": if n % 3 == 0 { ["pole", "urgent"] } else { ["pole", "done"] },
                "day": format!("2025-03-{:02}", 1 + n % 28),
                "asset": format!("BRK-{n}"),
                "at": {"lat": 52.0 + n as f64 / 100.0, "lon": 13.0},
            });
            let (key, payload) = (n.to_string(), payload.to_string());
            engine.add(&[Capture::new(&vector(n)).key(&key).payload(&payload)]).unwrap();
        }
        for (json, passes) in &filters {
            let filter: Filter = serde_json::from_value(json.clone()).unwrap();
            let number = |id: String| id["t/".len()..].parse().unwrap();
            let expected = set((0..40).filter(passes));
            let hits = engine.search(Search::new(&vector(0), MAX_K).filter(&filter)).unwrap().hits;
            assert_eq!(set(hits.into_iter().map(|hit| number(hit.id))), expected, "{json}");
            for pending in [false, true] {
                let page = engine
                    .list(List { filter: Some(&filter), pending, ..List::default() })
                    .unwrap();
                assert_eq!(set(page.records.into_iter().map(|r| number(r.id))), expected, "{json}");
            }
        }
    }
}

#[test]
fn a_bad_limit_or_cursor_is_refused() {
    let (engine, all) = (open(&MemoryDisk::new(1), &plain(tiny())).unwrap(), List::default());
    let bad = [
        List { limit: 0, ..all },
        List { limit: MAX_LIST + 1, ..all },
        List { after: Some("x"), ..all },
    ];
    for list in bad {
        assert_eq!(engine.list(list).unwrap_err().kind(), ErrorKind::Invalid);
    }
}
