//! Damage to what searches read never hides a record unnoticed.

use std::collections::BTreeSet;

use cellsync_codec::Metric;
use cellsync_host::Host;
use cellsync_index::{Filter, Index, MAX_K, Original, Query, search};

use crate::{Model, Source, find, ids};

const PAGE: u64 = 4096;

fn settled() -> Model {
    let mut model = Model::of(Metric::Cosine, &Source::new().topics(4000));
    model.settle();
    model
}

/// Turns every `one_in`th page of one kind of file to zeros, from its second on.
pub(crate) fn blank(model: &Model, kind: &str, one_in: usize) {
    for (path, size) in model.disk.files() {
        if path.extension().is_some_and(|it| it == kind) {
            let pages = (PAGE..size).step_by(one_in * PAGE as usize);
            pages.for_each(|offset| model.disk.break_sector(&path, offset).unwrap());
        }
    }
}

#[test]
fn a_leaf_is_checked_when_it_is_first_read_and_then_made_again() {
    let mut model = settled();
    model.reopen();
    blank(&model, "leaves", 3);
    model.assert_finds((0..4000).step_by(20));
    assert!(model.index.snapshot().is_damaged());
    model.settle();
    model.assert_finds(0..4000);
    assert!(!model.index.snapshot().is_damaged());
}

#[test]
fn a_distrusted_index_checks_a_leaf_each_time() {
    let model = settled();
    model.assert_finds(0..4000);
    blank(&model, "leaves", 3);
    let snapshot = model.index.snapshot().distrusted();
    for (id, point) in model.points.iter().step_by(20) {
        assert_eq!(ids(&find(&[&snapshot], point, 1)), [*id]);
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "only a real mapping has unreadable pages")]
fn an_unreadable_page_has_the_leaves_checked_again() {
    let _alone = crate::UNREADABLE_PAGES.lock();
    let (model, folder) = (settled(), tempfile::tempdir().unwrap());
    let mut index = Index::open(Host::real().disk, folder.path(), model.space.clone()).unwrap();
    let original = |(id, point): (&usize, &Vec<f32>)| Original {
        id: id.to_string(),
        payload: String::new(),
        point: point.clone(),
        terms: Default::default(),
    };
    let mut change = index.begin();
    change.upsert_originals(&Vec::from_iter(model.points.iter().map(original)), &|_| None).unwrap();
    let snapshot = change.commit(&[]).unwrap();
    let assert_finds_all = || {
        for (id, point) in model.points.iter().step_by(20) {
            assert_eq!(ids(&find(&[&snapshot], point, 1)), [*id]);
        }
    };
    assert_finds_all();
    for path in std::fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|it| it == "leaves") {
            let file = std::fs::File::options().write(true).open(path).unwrap();
            file.set_len(file.metadata().unwrap().len() / 2 / PAGE * PAGE).unwrap();
        }
    }
    assert_finds_all();
    assert!(snapshot.is_damaged());
}

#[test]
fn a_search_that_passes_over_a_damaged_code_says_so() {
    let model = settled();
    blank(&model, "records", 50);
    let snapshot = model.index.snapshot();
    let is_missed =
        |(id, point): &(&usize, &Vec<f32>)| ids(&find(&[&snapshot], point, 1)) != [**id];
    assert!(model.points.iter().find(is_missed).is_some() && snapshot.is_damaged());
}

#[test]
fn a_damaged_shard_hides_no_match() {
    let model = settled();
    blank(&model, "filters", 1);
    let filter = Filter::try_from(serde_json::json!({"n": {"gte": 3100}})).unwrap();
    let (snapshot, point) = (model.index.snapshot(), &model.points[&0]);
    let found = search(&[&snapshot], Query { point, k: MAX_K, filter: Some(&filter) });
    assert_eq!(BTreeSet::from_iter(ids(&found)), BTreeSet::from_iter(3100..4000));
    assert!(snapshot.is_damaged());
}

#[test]
fn a_bit_that_flips_in_a_small_shard_after_its_check_hides_no_match() {
    let mut model = Model::of(Metric::Cosine, &Source::new().blob(70, 8));
    let filter = Filter::try_from(serde_json::json!({"n": {"gte": 10}})).unwrap();
    let point = model.points[&0].clone();
    let has_all = |model: &Model| {
        let snapshot = model.index.snapshot();
        let found = search(&[&snapshot], Query { point: &point, k: MAX_K, filter: Some(&filter) });
        found.hits.len() == 60
    };
    let mut files = model.disk.files();
    files.retain(|(path, _)| path.extension().is_some_and(|it| it == "brief"));
    assert!(!files.is_empty());
    for (path, size) in files {
        for bit in (0..8 * size).step_by(51) {
            model.reopen();
            assert!(has_all(&model));
            model.disk.flip_mapped_bit(&path, bit).unwrap();
            assert!(has_all(&model) || model.index.snapshot().is_damaged(), "bit {bit}");
            model.disk.flip_mapped_bit(&path, bit).unwrap();
        }
    }
}

#[test]
fn a_small_index_beside_a_large_one_hides_no_record_even_with_damaged_leaves() {
    let vectors = Source::new().topics(20_300);
    let [large, mut small] =
        [&vectors[300..], &vectors[..300]].map(|it| Model::of(Metric::Cosine, it));
    let large = large.index.snapshot();
    let assert_finds_all = |small: &Model| {
        let snapshot = small.index.snapshot();
        for (&id, point) in small.points.iter().step_by(5) {
            let found = find(&[&large, &snapshot], point, 1);
            assert_eq!((found.hits[0].part, ids(&found)), (1, vec![id]));
        }
    };
    assert_finds_all(&small);
    small.reopen();
    blank(&small, "leaves", 1);
    assert_finds_all(&small);
    assert!(small.index.snapshot().is_damaged());
}
