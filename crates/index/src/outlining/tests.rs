mod budget;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use cellsync_codec::{Key, Metric, Space};
use cellsync_host::{AnonymousMemory, Disk, MemoryDisk, OfferedMemory, RealDisk};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::Step;
use crate::records::Outlines;
use crate::{Filter, Index, LeanSnapshot, Original, Query, Snapshot, search};

pub const DIM: usize = 128;
const MB: u64 = 1_000_000;

/// Points in twenty clusters, with a common `offset` and lengths that vary.
pub fn points(space: &Space, offset: f32, count: usize, seed: u64) -> Vec<Vec<f32>> {
    let normal = |random: &mut ChaCha8Rng| [(); DIM].map(|()| random.sample(StandardNormal));
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let centres: [[f32; DIM]; 20] = std::array::from_fn(|_| normal(&mut random));
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    Vec::from_iter(centres.iter().cycle().take(count).map(|centre| {
        let (noise, length) = (normal(&mut random), random.random_range(0.9..1.1));
        let vector = Vec::from_iter((0..DIM).map(|i| offset + length * (centre[i] + noise[i])));
        let mut point = vec![0.0; DIM];
        space.project(&vector, &mut point).unwrap();
        point
    }))
}

fn add(index: &mut Index, points: &[Vec<f32>], numbers: Range<usize>) {
    let originals = Vec::from_iter(numbers.map(|number| Original {
        id: number.to_string(),
        payload: format!(r#"{{"half":{},"fiftieth":{}}}"#, number % 2, number % 50),
        point: points[number].clone(),
        terms: Default::default(),
    }));
    let mut change = index.begin();
    change.upsert_originals(&originals, &|_| None).unwrap();
    change.commit(&[]).unwrap();
}

fn settle(index: &mut Index) {
    while index.is_busy() {
        index.maintain().unwrap();
    }
}

pub fn settled(space: &Space, points: &[Vec<f32>]) -> (Index, Arc<MemoryDisk>) {
    let disk = MemoryDisk::new(1);
    let mut index = Index::open(disk.clone(), Path::new("/index"), space.clone()).unwrap();
    add(&mut index, points, 0..points.len());
    settle(&mut index);
    (index, disk)
}

fn answer(snapshot: &Snapshot, point: &[f32], filter: Option<&Filter>) -> Vec<(String, f32)> {
    let hits = search(&[snapshot], Query { point, k: 10, filter }).hits;
    Vec::from_iter(hits.into_iter().map(|hit| (hit.record.id, hit.distance)))
}

/// How many hits are among the ten best by their full codes, at just those codes' distances.
fn right_hits(outlined: &Snapshot, queries: &[Vec<f32>], filter: Option<&Filter>) -> usize {
    let mut plain = outlined.clone();
    plain.records.outlines = Default::default();
    let right = queries.iter().map(|point| {
        let deep = search(&[&plain], Query { point, k: 200, filter }).hits;
        let is_right = |(id, distance): &(String, f32)| {
            deep.iter().any(|hit| hit.record.id == *id && hit.distance == *distance)
                && *distance <= deep[9].distance
        };
        answer(outlined, point, filter).into_iter().filter(is_right).count()
    });
    right.sum()
}

#[test]
fn outlines_lose_no_recall_and_change_no_score_under_any_metric_or_filter() {
    let filters = [r#"{}"#, r#"{"half":1}"#, r#"{"fiftieth":7}"#];
    let filters = filters.map(|json| serde_json::from_str::<Filter>(json).unwrap());
    let sets = [(Metric::Cosine, 0.5), (Metric::Dot, 0.5), (Metric::L2, 0.5), (Metric::L2, 2000.0)];
    for (metric, offset) in sets {
        let space = Space::new(DIM, metric, 1).unwrap();
        let (mut index, _) = settled(&space, &points(&space, offset, 21_000, 1));
        let queries = points(&space, offset, 100, 2);
        for planes in [2, 4] {
            index.outline(Step::Begin(planes));
            for filter in &filters {
                let right = right_hits(&index.snapshot(), &queries, Some(filter));
                assert!(right >= 985, "{metric} at {offset}, {planes}, {filter:?}: {right}");
            }
        }
    }
}

#[test]
fn a_search_by_outlines_reads_few_codes_but_its_hits() {
    let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
    let (mut index, _) = settled(&space, &points(&space, 0.5, 5000, 1));
    index.outline(Step::Begin(4));
    let (snapshot, queries) = (index.snapshot(), points(&space, 0.5, 50, 2));
    let work =
        queries.iter().map(|point| search(&[&snapshot], Query { point, k: 10, filter: None }).work);
    let (read, outlined) =
        work.fold((0, 0), |sums, it| (sums.0 + it.rescored, sums.1 + it.outlined));
    assert!(3 * read < outlined && read < 50 * 35, "{read} codes after {outlined} outlines");
}

#[test]
fn rows_that_come_or_go_after_the_outlines_are_found_or_not_before_and_after_those_catch_up() {
    let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
    let points = points(&space, 0.5, 34_000, 1);
    let (mut index, disk) = settled(&space, &points[..3000]);
    disk.set_memory_bytes(200 * MB);
    index.outline(Step::Begin(4));
    add(&mut index, &points, 3000..points.len());
    let mut change = index.begin();
    let gone = (0..points.len()).step_by(3).map(|number| Key::of(&number.to_string()));
    let cells = BTreeMap::from_iter(change.base().members().map(|it| (it.key, it.cell)));
    change.remove_all(gone.map(|key| (cells[&key], key))).unwrap();
    change.commit(&[]).unwrap();
    for _ in 0..3 {
        let snapshot = index.snapshot();
        for (number, point) in points.iter().enumerate().step_by(100) {
            let is_found = answer(&snapshot, point, None)[0].0 == number.to_string();
            assert_eq!(is_found, number % 3 != 0, "{number}");
        }
        index.outline(Step::Extend);
    }
    let records = index.snapshot().records;
    assert!(
        (0..records.end()).all(|row| records.outlines.get(row).is_some() == records.is_live(row))
    );
}

fn has_whole_outlines(index: &Index) -> bool {
    let records = index.snapshot().records;
    (0..records.end()).all(|row| records.outlines.has(row) == records.is_live(row))
}

/// A search looks for each record whose outline has lost its start or its end, before any other has met the loss.
#[test]
fn a_record_whose_outline_is_torn_by_a_lost_page_is_found_with_or_without_a_filter() {
    let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
    let points = points(&space, 0.5, 3000, 1);
    let (mut index, _) = settled(&space, &points);
    index.outline(Step::Begin(4));
    let (whole, stride) = (index.snapshot(), Outlines::row_bytes(&space, 4));
    for row in (4096..points.len() * stride).step_by(4096).map(|at| at / stride) {
        let id = whole.records.checked(row as u32).unwrap().id;
        let number: usize = id.parse().unwrap();
        let half: Filter = serde_json::from_str(&format!(r#"{{"half":{}}}"#, number % 2)).unwrap();
        for filter in [None, Some(&half)] {
            let mut torn = whole.clone();
            // Only the page before the tear, or only the one after it.
            torn.records.outlines.lose_page((row + 1) * stride / 4096 - row % 2);
            let best = |snapshot| answer(snapshot, &points[number], filter).swap_remove(0);
            assert_eq!(best(&torn), best(&whole), "{row}, {filter:?}");
            assert!(!torn.is_damaged());
        }
    }
}

#[test]
fn outlines_that_a_search_or_a_copy_finds_lost_are_derived_again() {
    let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
    let points = points(&space, 0.5, 2000, 1);
    let (mut index, disk) = settled(&space, &points[..1000]);
    disk.set_memory_bytes(200 * MB);
    index.outline(Step::Begin(4));
    for is_searched in [true, false] {
        let mut change = index.begin();
        (0..10).for_each(|page| change.draft.records.outlines.lose_page(page));
        change.commit(&[]).unwrap();
        if is_searched {
            assert_eq!(right_hits(&index.snapshot(), &points[..10], None), 100);
            let outlines = index.snapshot().records.outlines;
            assert!(!outlines.cover(1000) && outlines.get(0).is_none() && outlines.has(999));
        } else {
            add(&mut index, &points, 1000..2000);
        }
        settle(&mut index);
        assert!(has_whole_outlines(&index));
    }
}

/// Paging out is what the kernel does when an app takes memory. It frees no other part of the heap.
#[test]
#[allow(clippy::disallowed_methods, reason = "pages must go while a search runs")]
fn the_kernel_can_take_the_outlines_from_under_a_search_which_still_finds_its_hits() {
    let mut scratch = AnonymousMemory::zeroed(1 << 20);
    scratch.fill(1);
    let scratch = Arc::new(OfferedMemory::from(scratch));
    RealDisk.offer_memory(&scratch);
    scratch.page_out();
    let is_taken = |page: &usize| !scratch.piece(4096 * page..4096 * (page + 1)).is_whole();
    let can_take = (0..256).filter(is_taken).count() > 128;

    let (space, folder) =
        (Space::new(DIM, Metric::Cosine, 1).unwrap(), tempfile::tempdir().unwrap());
    let points = points(&space, 0.5, 21_000, 1);
    let mut index = Index::open(Arc::new(RealDisk), folder.path(), space).unwrap();
    add(&mut index, &points, 0..points.len());
    settle(&mut index);
    let start = Instant::now();
    index.outline(Step::Begin(4));
    let snapshot = index.snapshot();
    std::thread::scope(|scope| {
        scope.spawn(|| snapshot.records.outlines.page_out());
        for (number, point) in points.iter().enumerate().step_by(200) {
            assert_eq!(answer(&snapshot, point, None)[0].0, number.to_string());
        }
    });
    assert!(!can_take || !has_whole_outlines(&index));
    assert!(!snapshot.is_damaged());
    // Upkeep waits a minute before it tries again.
    let is_due = snapshot.records.outlines.lag(snapshot.records.end());
    assert!(!is_due || start.elapsed().as_secs() >= 60);
}

#[test]
fn a_lean_snapshot_keeps_neither_outlines_nor_planes_and_finds_the_same_record() {
    let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
    let points = points(&space, 0.5, 21_000, 1);
    let (mut index, _) = settled(&space, &points);
    index.outline(Step::Begin(4));
    let whole = index.snapshot();
    let covers = whole.search_index.part(&whole.records).branches.iter().flat_map(|it| &it.cover);
    let planes = Vec::from_iter(covers.map(|cover| Arc::downgrade(&cover.planes)));
    assert!(!planes.is_empty() && !whole.records.outlines.is_empty());
    let lean = LeanSnapshot::from(whole);
    drop(index);
    assert!(lean.records.outlines.is_empty());
    assert!(planes.iter().all(|planes| planes.strong_count() == 0));
    assert_eq!(answer(&lean, &points[7], None)[0].0, "7");
}

#[test]
fn upkeep_drops_the_outlines_before_any_other_work_if_memory_is_short() {
    let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
    let (mut index, disk) = settled(&space, &points(&space, 0.5, 1000, 1));
    index.outline(Step::Begin(4));
    index.snapshot().records.note_damage();
    disk.set_memory_bytes(100 * MB);
    index.maintain().unwrap();
    assert!(index.snapshot().records.outlines.is_empty());
}

/// Among thousands of near-ties, the lowest of the upper bounds are mostly those that fail.
#[test]
fn a_search_whose_outlines_put_the_limit_too_low_is_made_again_without_them() {
    let (space, random) =
        (Space::new(DIM, Metric::L2, 1).unwrap(), &mut ChaCha8Rng::seed_from_u64(1));
    let project = |vector: &[f32]| {
        let mut point = vec![0.0; DIM];
        space.project(vector, &mut point).unwrap();
        point
    };
    let equator = Vec::from_iter((0..60_000).map(|_| {
        let mut values: [f32; DIM] = [(); DIM].map(|()| random.sample(StandardNormal));
        values[0] = 0.0;
        let length = values.iter().map(|it| it * it).sum::<f32>().sqrt();
        project(&values.map(|value| value / length))
    }));
    let (mut index, _) = settled(&space, &equator);
    let pole = project(&std::array::from_fn::<_, DIM, _>(|at| if at == 0 { 10.0 } else { 0.0 }));
    let plain = answer(&index.snapshot(), &pole, None);
    index.outline(Step::Begin(2));
    let snapshot = index.snapshot();
    assert_eq!(search(&[&snapshot], Query { point: &pole, k: 10, filter: None }).work.outlined, 0);
    assert_eq!(answer(&snapshot, &pole, None), plain);
}

#[test]
fn damaged_codes_get_no_outlines_and_are_noted_even_if_they_have_them() {
    let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
    let points = points(&space, 0.5, 3000, 1);
    for is_outlined in [false, true] {
        let (mut index, disk) = settled(&space, &points);
        if is_outlined {
            index.outline(Step::Begin(4));
        }
        let files = disk.files().into_iter();
        for (path, size) in
            files.filter(|(path, _)| path.extension().is_some_and(|it| it == "records"))
        {
            (0..8 * size).step_by(499).for_each(|bit| disk.flip_mapped_bit(&path, bit).unwrap());
        }
        if is_outlined {
            // The last stripe lies in another file.
            assert!(answer(&index.snapshot(), &points[0], None).iter().all(|(id, _)| id != "0"));
        } else {
            index.outline(Step::Begin(4));
            assert!(index.snapshot().records.outlines.is_empty());
        }
        assert!(index.snapshot().is_damaged());
    }
}

#[test]
fn worn_planes_are_derived_again_but_not_while_a_snapshot_keeps_the_ones_before() {
    let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
    let points = points(&space, 0.5, 21_060, 1);
    let (mut index, _) = settled(&space, &points[..21_000]);
    let lagging = |index: &Index| {
        let snapshot = index.snapshot();
        let branches = snapshot.search_index.part(&snapshot.records).branches;
        branches.iter().filter(|branch| branch.cover.as_ref().is_some_and(|it| it.is_worn)).count()
    };
    let searched = index.snapshot();
    for (numbers, left) in [(21_000..21_020, 0), (21_020..21_040, 1)] {
        add(&mut index, &points, numbers);
        assert_eq!(lagging(&index), 1);
        settle(&mut index);
        assert_eq!(lagging(&index), left);
    }
    drop(searched);
    settle(&mut index);
    assert_eq!(lagging(&index), 0);
}
