//! Payloads whose fields' names vary from record to record, and filters that nest deeply.

use std::collections::BTreeSet;

use cellsync_host::MemoryDisk;
use cellsync_index::{Filter, MAX_FILTER_DEPTH, Tally};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Map, Value, json};

use crate::model::{open, rng};
use crate::words::{index_of, insert, remove, search};

#[test]
fn the_indexes_of_fields_and_words_grow_with_the_payloads_however_many_paths_those_have() {
    for value in [json!(0), json!("ok")] {
        let inner = Map::from_iter((0..300).map(|name| (name.to_string(), value.clone())));
        let payload = |number| json!({format!("{number:x<250}"): inner}).to_string();
        let (disk, payloads) = (MemoryDisk::new(0), Vec::from_iter((0..256).map(payload)));
        insert(&mut open(&disk), payloads.iter().enumerate());
        let mut files = disk.files();
        files.retain(|(path, _)| {
            path.extension().is_some_and(|it| it == "filters" || it == "words")
        });
        assert!(files.len() >= 2, "{:?}", disk.files());
        let stored: usize = files.iter().map(|&(_, size)| size as usize).sum();
        assert!(stored < 4 * payloads.concat().len(), "{stored} bytes");
    }
}

/// Some paths are in most records and others in one, so that some get a column early, some late and some never.
#[test]
fn filters_counts_and_words_are_exact_on_common_and_rare_paths() {
    let rng = &mut rng(1);
    let values = [
        json!("oil leak"),
        json!(["oil", "leak", 7]),
        json!(["dry", "oil leak"]),
        json!(7),
        json!({"lat": 50, "lon": 8}),
    ];
    let payloads = Vec::from_iter((0..1500).map(|_| {
        let entry = |_| {
            let name = 3000f64.powf(rng.random()) as u32;
            (name.to_string(), values.choose(rng).unwrap().clone())
        };
        json!({"log": Map::from_iter((0..20).map(entry))}).to_string()
    }));
    let mut index = index_of(&payloads);
    remove(&mut index, (0..1500).step_by(7).chain(1500..1564));
    let live = || payloads.iter().enumerate().filter(|(number, _)| number % 7 > 0);
    let snapshot = index.snapshot();
    for field in (1..40).map(|root| format!("log.{}", root * root)) {
        let tests = [
            json!(7),
            json!({"prefix": "oil"}),
            json!({"match": "leak oil"}),
            json!({"near": {"lat": 50, "lon": 8}, "km": 1}),
        ];
        let filters = tests.map(|test| json!({&field: test})).into_iter();
        for json in filters.chain([json!({}), json!({"$not": {&field: 7}})]) {
            let filter = Filter::try_from(json.clone()).unwrap();
            let [mut by_index, mut by_payloads] =
                [(); 2].map(|()| Tally::new(&filter, Some(&field)).unwrap());
            by_index.add_index(&snapshot);
            live().for_each(|(_, payload)| by_payloads.add_unindexed(payload));
            assert_eq!(by_index.finish().unwrap(), by_payloads.finish().unwrap(), "{json}");
        }
    }
    let filter = json!({"log.30": 7});
    let hits = search(&[&snapshot], "dry", filter.clone(), 1000);
    let filter = Filter::try_from(filter).unwrap();
    let expected = live().filter(|(_, payload)| payload.contains("dry") && filter.matches(payload));
    assert_eq!(
        BTreeSet::from_iter(hits.iter().map(|hit| hit.0)),
        expected.map(|it| it.0).collect()
    );
}

#[test]
fn the_deepest_filter_runs_on_the_smallest_usual_stack() {
    let snapshot =
        index_of((0..500).map(|it| json!({"note": "oil leak", "bay": it % 20}))).snapshot();
    let deepen = |inner: Value, bay| json!({"$or": [inner, {"bay": bay}]});
    let filter = (1..MAX_FILTER_DEPTH).fold(json!({"note": {"match": "oil leak"}}), deepen);
    let thread = std::thread::Builder::new().stack_size(128 << 10);
    let hits = thread.spawn(move || search(&[&snapshot], "oil", filter, 1000).len());
    assert_eq!(hits.unwrap().join().unwrap(), 500);
}
