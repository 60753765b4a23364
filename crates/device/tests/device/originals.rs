//! Captures that their codes can't rank, and their originals can.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use cellsync::{Capture, Engine, Filter, Metric, Options, SearchRequest, Tuning};
use cellsync_host::{Disk, MemoryDisk};

use crate::fixture::*;
use crate::hooked::*;

const READINGS: usize = 64;

/// Small readings, with -9999 in place of three in ten.
fn readings(seed: u64) -> Vec<f32> {
    let values = vector_of(seed, 2 * READINGS);
    let pairs = values.chunks(2);
    pairs.map(|pair| if pair[0] > 0.52 { -9999.0 } else { pair[1] }).collect()
}

/// A device, and the seed of each capture that it should have.
struct Tablet {
    engine: Engine,
    seeds: BTreeMap<u64, u64>,
}

fn options(metric: Metric) -> Options {
    let tuning = Tuning { segment_bytes: 64 << 10, ..Tuning::default() };
    Options { tuning, ..Options::embedded(READINGS, metric) }
}

impl Tablet {
    fn of(engine: Engine) -> Tablet {
        let mut tablet = Tablet { engine, seeds: BTreeMap::new() };
        (0..10).for_each(|call| tablet.put(300 * call..300 * (call + 1), 0));
        finish_upkeep(&tablet.engine).unwrap();
        tablet
    }

    fn put(&mut self, numbers: impl Iterator<Item = u64>, shift: u64) {
        let owned = Vec::from_iter(numbers.map(|n| {
            self.seeds.insert(n, n + shift);
            let note = if n % 40 == 0 { "rust" } else { "fine" };
            let payload = format!(
                r#"{{"half":{},"tenth":{},"pair":{},"note":"{note}"}}"#,
                n % 2,
                n % 10,
                n / 2
            );
            (n.to_string(), payload, readings(n + shift))
        }));
        let captures = owned.iter().map(|(key, json, it)| Capture::new(it).key(key).payload(json));
        self.engine.add(&Vec::from_iter(captures)).unwrap();
    }

    /// The share of hits under l2 that are in their very places.
    fn share_in_place(&self) -> f32 {
        let vectors = Vec::from_iter(self.seeds.iter().map(|(n, &seed)| (n, readings(seed))));
        let right = (0..40).map(|seed| {
            let query = readings(1_000_000 + seed);
            let square = |(&a, &b): (&f32, &f32)| (f64::from(a) - f64::from(b)).powi(2);
            let distance = |vector| query.iter().zip(vector).map(square).sum::<f64>();
            let mut truth = Vec::from_iter(vectors.iter().map(|(n, it)| (distance(it), n)));
            truth.sort_by(|a, b| a.0.total_cmp(&b.0));
            let found = self.engine.search(SearchRequest::near(&query)).unwrap();
            assert!(found.complete && found.hits.len() == 10);
            found
                .hits
                .iter()
                .zip(truth)
                .filter(|(hit, (_, n))| hit.id == format!("local/{n}"))
                .count()
        });
        right.sum::<usize>() as f32 / 400.0
    }
}

#[track_caller]
fn assert_exact(share: f32) {
    assert!(share >= 0.98, "{share}");
}

/// Captures in the memtable have no codes, so a device that has indexed none gives the exact order.
#[test]
fn each_kind_of_query_ranks_indexed_captures_as_it_does_unindexed_ones() {
    let filters = [r#"{"half":0}"#, r#"{"tenth":0}"#];
    let filters = filters.map(|json| serde_json::from_str::<Filter>(json).unwrap());
    for metric in [Metric::L2, Metric::Dot] {
        let tuning = Tuning { tail_records: 9999, max_tail_records: 9999, ..Tuning::default() };
        let tablets = [options(metric), Options { tuning, ..options(metric) }].map(|options| {
            let mut tablet = Tablet::of(open(&MemoryDisk::new(1), &options).unwrap());
            // These stay in the memtable of both.
            tablet.put(3000..3200, 0);
            tablet.engine
        });
        let mut lost = BTreeMap::<_, usize>::new();
        for seed in 0..40 {
            let (query, id) = (readings(1_000_000 + seed), format!("local/{seed}"));
            let near = || SearchRequest::near(&query);
            let [found, exact] = tablets.each_ref().map(|engine| {
                let next = engine.search(near()).unwrap().next;
                let kinds = [
                    ("plain", near()),
                    ("best", near().k(1)),
                    ("wide filter", near().filter(&filters[0])),
                    ("narrow filter", near().filter(&filters[1])),
                    ("groups", near().group_by("pair")),
                    ("second page", near().after(&next)),
                    ("like", SearchRequest::like(&id, None)),
                    ("rare word", near().text("rust")),
                    ("common word", near().text("fine")),
                ];
                kinds.map(|(kind, request)| (kind, engine.search(request).unwrap().hits))
            });
            for ((kind, found), (_, exact)) in found.into_iter().zip(exact) {
                assert!(found.len() == exact.len() && !found.is_empty());
                let twin = |id: &str| exact.iter().find(|it| it.id == id);
                let scores =
                    Vec::from_iter(found.iter().filter_map(|hit| Some(twin(&hit.id)?.score)));
                let is_in_order = scores.is_sorted() || scores.iter().rev().is_sorted();
                assert!(is_in_order, "{metric}, {kind}, {seed}: {scores:?}");
                *lost.entry(kind).or_default() += found.len() - scores.len();
            }
        }
        // The leaves may lose about one hit in a hundred.
        assert!(lost.values().all(|&count| count <= 6), "{metric}: {lost:?} of 400");
    }
}

#[test]
fn originals_are_found_after_corrections_a_compaction_a_restart_and_a_rebuild() {
    let (disk, metric) = (MemoryDisk::new(1), Metric::L2);
    let mut tablet = Tablet::of(open(&disk, &options(metric)).unwrap());
    let first_segment = || files(&disk, ".log").swap_remove(0);
    let before = first_segment();
    delete(&tablet.engine, (1..3000).step_by(3)).unwrap();
    tablet.put((1..3000).step_by(3), 5000);
    assert_exact(tablet.share_in_place());
    delete(&tablet.engine, (0..3000).step_by(3)).unwrap();
    tablet.seeds.retain(|number, _| number % 3 != 0);
    finish_upkeep(&tablet.engine).unwrap();
    let after = first_segment();
    assert!(after.0 == before.0 && after.1 < before.1, "the log wasn't compacted");
    assert_exact(tablet.share_in_place());

    for loses_index in [false, true] {
        let Tablet { engine, seeds, .. } = tablet;
        engine.flush().unwrap();
        drop(engine);
        if loses_index {
            disk.remove_dir_all("/tablet/index".as_ref()).unwrap();
        }
        tablet = Tablet { engine: open(&disk, &options(metric)).unwrap(), seeds };
        assert_exact(tablet.share_in_place());
        finish_upkeep(&tablet.engine).unwrap();
        assert_exact(tablet.share_in_place());
    }
}

#[test]
fn a_search_goes_by_the_codes_for_as_long_as_the_log_cannot_be_read() {
    let (disk, is_refused) = (MemoryDisk::new(1), Arc::new(AtomicBool::new(false)));
    let flag = is_refused.clone();
    let engine = open_hooked(&disk, &options(Metric::L2), move |call, path| {
        match call == Call::Open && path.ends_with(".log") && flag.load(Relaxed) {
            true => Err(io::Error::other("too many open files")),
            false => Ok(()),
        }
    });
    let tablet = Tablet::of(engine.unwrap());
    is_refused.store(true, Relaxed);
    let by_codes = tablet.share_in_place();
    assert!((0.2..0.9).contains(&by_codes), "{by_codes}");
    is_refused.store(false, Relaxed);
    assert_exact(tablet.share_in_place());

    for (path, size) in files(&disk, ".log") {
        (0..8 * size).step_by(800).for_each(|bit| disk.flip_bit(&path, bit).unwrap());
    }
    assert_eq!(tablet.share_in_place(), by_codes);
}
