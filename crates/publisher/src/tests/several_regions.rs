//! One search of several of a node's regions.

use std::time::Duration;

use cellsync_index::{Plan, Rounds, SearchRequest};

use super::scenarios::small;
use super::*;
use crate::search_regions;

const K: usize = 10;

/// The recall of searches of `regions`, with some of their `records` as queries.
async fn recall(regions: &[Arc<Publication>], records: &[RawRecord]) -> f32 {
    let (space, mut found, mut wanted) = (collection().space().unwrap(), 0, 0);
    for RawRecord { vector, .. } in records.iter().step_by(90) {
        let request = SearchRequest { vector: Some(vector.clone().into()), ..Default::default() };
        let plan = Arc::new(Plan::new(request.k(K), &space, None).unwrap());
        let rounds = Rounds::new(&plan);
        let outcome = search_regions(
            regions.into(),
            &Default::default(),
            &plan,
            rounds.next_round().unwrap(),
        )
        .await;
        assert_eq!(outcome.versions.iter().filter(|(_, it)| it.is_ok()).count(), regions.len());
        let distance = |other: &RawRecord| -> f32 {
            other.vector.iter().zip(vector).map(|(a, b)| (a - b).powi(2)).sum()
        };
        let mut exact = Vec::from_iter(records.iter().map(|record| (distance(record), &record.id)));
        let (nearest, ..) = exact.select_nth_unstable_by(K, |a, b| a.0.total_cmp(&b.0));
        found += nearest.iter().filter(|it| outcome.best.iter().any(|hit| hit.id == *it.1)).count();
        wanted += K;
    }
    found as f32 / wanted as f32
}

#[tokio::test(start_paused = true)]
async fn several_regions_keep_their_recall_when_cold_warm_and_in_a_damaged_cache() {
    let (mut world, disk) = (World::new(1, small()), MemoryDisk::new(0));
    let (node, records) = (world.node_on(disk.clone()), world.records(0..4500));
    let regions = ["north", "east", "south"].map(|name| node.region(name));
    for (region, records) in regions.iter().zip(records.chunks(1500)) {
        let log = ModelLog::default();
        log.lock().log(records.iter().cloned().map(Change::Upsert).collect(), Vec::new());
        region.publish(&log, Goal::Version(1)).await.unwrap();
    }
    let check = async |stage: &str| {
        let recall = recall(&regions, &records).await;
        assert!(recall >= 0.95, "{stage}: {recall}");
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    let are_warm = || regions.iter().all(|region| region.search_replica(0).at(1).is_some());
    check("cold").await;
    assert!(are_warm());
    check("warm").await;
    for (path, size) in disk.files() {
        if path.extension().is_some_and(|it| it != "leaves") {
            (0..size).step_by(8 << 10).for_each(|at| disk.break_sector(&path, at).unwrap());
        }
    }
    check("damaged").await;
    check("dropped").await;
    assert!(are_warm());
}
