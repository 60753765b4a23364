//! Vectors that the index encodes itself.

use std::collections::BTreeMap;

use cellsync_host::MemoryDisk;
use cellsync_index::{Error, Index, Original, Query, search};
use rand::RngExt;

use crate::model::{faults, open, random_point, rng, settle, space};

type Points = BTreeMap<String, Vec<f32>>;

fn original(id: impl ToString, point: Vec<f32>) -> Original {
    Original { id: id.to_string(), payload: String::new(), point, terms: Default::default() }
}

fn upsert(index: &mut Index, points: &mut Points, originals: &[Original]) {
    let mut change = index.begin();
    change.upsert_originals(originals, &|id| points.get(id).cloned()).unwrap();
    change.commit(b"").unwrap();
    points.extend(originals.iter().map(|original| (original.id.clone(), original.point.clone())));
}

fn recall(index: &Index, points: &Points, queries: &[Vec<f32>]) -> f64 {
    let (snapshot, space) = (index.snapshot(), space());
    let found = queries.iter().map(|point| {
        let distance = |id: &str| space.distance(point, &points[id]);
        let mut distances: Vec<_> = points.keys().map(|id| distance(id)).collect();
        distances.sort_by(f32::total_cmp);
        let hits = search(&[&snapshot], Query { point, k: 10, filter: None }).hits;
        hits.iter().filter(|hit| distance(&hit.record.id) <= distances[9]).count()
    });
    found.sum::<usize>() as f64 / (10 * queries.len()) as f64
}

#[test]
fn recall_holds_when_bursts_fill_in_one_capture_at_a_time() {
    let (rng, disk) = (&mut rng(0), MemoryDisk::new(0));
    let (mut index, mut points) = (open(&disk), Points::new());
    let spread: Vec<_> = (0..1500).map(|n| original(n, random_point(rng))).collect();
    upsert(&mut index, &mut points, &spread);
    let mut near = |n: usize| {
        spread[n % 10].point.iter().map(|value| value + rng.random::<f32>() * 0.002).collect()
    };
    for n in 1500..1800 {
        upsert(&mut index, &mut points, &[original(n, near(n))]);
    }
    let queries: Vec<_> = (0..100).map(near).collect();
    assert_eq!(index.snapshot().count(), 1800);
    assert!(recall(&index, &points, &queries) >= 0.95);
    let queries: Vec<_> = (0..100).map(|_| random_point(rng)).collect();
    assert!(recall(&index, &points, &queries) >= 0.95);
    assert_eq!(faults(&disk), [""; 0]);
}

#[test]
fn the_last_write_to_an_id_wins_and_a_bad_point_changes_nothing() {
    let (rng, disk) = (&mut rng(0), MemoryDisk::new(0));
    let mut index = open(&disk);
    let mut versioned =
        |n: u32| Original { payload: n.to_string(), ..original("a", random_point(rng)) };
    upsert(&mut index, &mut Points::new(), &[versioned(1)]);
    upsert(&mut index, &mut Points::new(), &[versioned(2), versioned(3)]);

    let mut change = index.begin();
    for point in [vec![0.0; 3], vec![f32::NAN; space().width()]] {
        let outcome = change.upsert_originals(&[versioned(4), original("b", point)], &|_| None);
        assert!(matches!(outcome, Err(Error::Invalid(message)) if message.contains("\"b\"")));
    }
    let snapshot = change.commit(b"").unwrap();
    assert_eq!((snapshot.count(), &*snapshot.get("a").unwrap().payload), (1, "3"));
}

#[test]
fn anchors_go_with_the_records_that_needed_them() {
    let (rng, disk) = (&mut rng(0), MemoryDisk::new(0));
    let (mut index, mut points) = (open(&disk), Points::new());
    let mut most_anchors = 0;
    for round in 0..30 {
        let topic = |point: Vec<f32>| point.iter().map(|x| x + 1000.0 * round as f32).collect();
        let originals: Vec<_> = (0..200).map(|n| original(n, topic(random_point(rng)))).collect();
        upsert(&mut index, &mut points, &originals);
        settle(&mut index).unwrap();
        if round < 5 {
            most_anchors = most_anchors.max(index.snapshot().anchors().iter().count());
        }
    }
    assert!(index.snapshot().anchors().iter().count() <= 2 * most_anchors);
    let queries: Vec<_> = points.values().take(50).cloned().collect();
    assert!(recall(&open(&disk), &points, &queries) >= 0.95);
}
