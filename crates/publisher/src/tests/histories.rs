//! Seeded random histories, with racing publishers, cold caches and collection at any moment.

use std::time::Duration;

use futures::TryStreamExt;

use super::*;

const TABLETS: [&str; 3] = ["ada", "bo", "cy"];

/// What the histories came across, so that none of it goes untested unnoticed.
type Seen = BTreeMap<&'static str, usize>;

#[tokio::test(start_paused = true)]
async fn every_version_that_a_tablet_reaches_is_the_logs() {
    let seeds =
        std::env::var("CELLSYNC_PUBLISHER_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let mut seen = Seen::new();
    for seed in 0..seeds {
        println!("seed {seed}");
        run(seed, &mut seen).await;
    }
    println!("{seen:?}");
    for event in ["pack", "compare", "epoch", "jump", "gone", "wait", "rollback"] {
        assert!(seen.contains_key(event), "no history had a {event}");
    }
}

async fn run(seed: u64, seen: &mut Seen) {
    let mut world = World::new(seed, PublishTuning::tiny());
    let mut nodes = [world.node(), world.node()];
    let mut tablets = TABLETS.map(|name| (Tablet::new(name), None));
    for seq in 1..=250 {
        let which = world.rng.random_range(0..2);
        let (node, other) = (&nodes[which], &nodes[1 - which]);
        match world.rng.random_range(0..100) {
            0..35 => write(&mut world, seq),
            35..37 => {
                let (first, count) =
                    (world.rng.random_range(0..200), world.rng.random_range(1..150));
                let records = (first..first + count).map(|id| revision(&mut world, id)).collect();
                world.import(node, records).await;
            }
            37..42 => drop(world.retrain(node).await),
            42..52 => drop(world.publish(node).await),
            52..57 => {
                let (region, other) = (node.region(REGION), other.region(REGION));
                let racing = (
                    region.publish(&world.model, Goal::Slot(u64::MAX)),
                    other.publish(&world.model, Goal::Slot(u64::MAX)),
                );
                tokio::try_join!(biased; racing.0, racing.1).unwrap();
            }
            57..62 => {
                let region = other.region(REGION);
                tokio::join!(biased; world.publish(node), region.collect()).1.unwrap();
                node.collect_epochs().await.unwrap();
            }
            62..64 => nodes[which] = world.node(),
            64..70 => {
                tokio::time::advance(Duration::from_secs(world.rng.random_range(0..200))).await
            }
            70..72 => check_reads(&world, node).await,
            72..75 => {
                let to =
                    world.publish(node).await.version.saturating_sub(world.rng.random_range(0..12));
                if node.region(REGION).check_rollback(to, &world.model).await.is_ok() {
                    world.log([Change::Rollback(Undo::to(to))]);
                    world.publish(other).await;
                    *seen.entry("rollback").or_default() += 1;
                }
            }
            75 if seq % 4 == 0 => world.log([Change::Clear { times: DeviceTimes::new() }]),
            _ => {
                // The last tablet is seldom online, and a step is taken some time after its poll.
                let (tablet, planned) =
                    &mut tablets[[0, 0, 0, 1, 1, 2][world.rng.random_range(0..6)]];
                if let Some(step) = planned.take() {
                    let epoch = tablet.replica.view().manifest.map_or(0, |held| held.epoch);
                    let event = match (tablet.take(&world, other, &step).await, step.route) {
                        (false, _) => "gone",
                        (_, Route::Pack { .. }) if step.target.epoch > epoch + 1 => "jump",
                        (_, Route::Pack { .. }) if step.target.epoch > epoch => "epoch",
                        (_, Route::Pack { .. }) => "pack",
                        _ => "compare",
                    };
                    *seen.entry(event).or_default() += 1;
                }
                match tablet.next(&world, node).await {
                    Next::Step(step) => *planned = Some(step),
                    Next::InStep => assert_eq!(tablet.receipts_through, world.head()),
                    Next::Wait => *seen.entry("wait").or_default() += 1,
                    next => panic!("{next:?}"),
                }
            }
        }
    }

    let newest = world.publish(&nodes[0]).await;
    for (tablet, _) in &mut tablets {
        tablet.sync(&world, &nodes[1]).await;
        assert_eq!(tablet.replica.view().manifest.as_ref(), Some(&newest));
    }
    let cold = world.node();
    check_reads(&world, &cold).await;
}

fn write(world: &mut World, seq: u64) {
    let device = TABLETS[world.rng.random_range(0..TABLETS.len())];
    let (stream, key) = ((seq / 100) as u8, format!("{device}/{}", world.rng.random_range(0..8)));
    let changes = match world.rng.random_range(0..8) {
        0 | 1 => vec![logged(device, stream, seq, false)],
        2 => vec![Change::Share(world.record(key)), logged(device, stream, seq, true)],
        3 => vec![logged(device, stream, seq, true), Change::DeviceDelete(key)],
        4 if seq.is_multiple_of(2) => vec![Change::Delete(key)],
        4 => vec![Change::Upsert(world.record(key))],
        _ => {
            let count = world.rng.random_range(1..20);
            let change = |_| {
                let id: u32 = world.rng.random_range(0..300);
                match world.rng.random_range(0..10) {
                    0..3 => Change::Delete(id.to_string()),
                    3..5 => Change::Patch { id: id.to_string(), payload: seq.to_string() },
                    _ => Change::Upsert(revision(world, id)),
                }
            };
            (0..count).map(change).collect()
        }
    };
    world.log(changes);
}

/// A record for `id`, which may have the vector that the region has, and its payload too.
fn revision(world: &mut World, id: u32) -> RawRecord {
    let (new, likeness) = (world.record(id.to_string()), world.rng.random_range(0..8));
    match world.model.lock().records.get(&new.id) {
        Some(old) if likeness == 0 => old.clone(),
        Some(old) if likeness == 1 => RawRecord { vector: old.vector.clone(), ..new },
        _ => new,
    }
}

/// Checks all that the back office can read.
async fn check_reads(world: &World, node: &Publisher) {
    let (region, newest) = (node.region(REGION), world.publish(node).await);
    let records = world.model.lock().records.clone();
    assert_eq!(region.verify().await.unwrap(), [""; 0]);
    let exported: Vec<RawRecord> = region.clone().export().try_concat().await.unwrap();
    assert_eq!(exported.len(), records.len());
    assert!(exported.iter().all(|given| records[&given.id] == *given));
    for id in (0..300).step_by(7).map(|id| id.to_string()) {
        assert_eq!(region.record(&id).await.unwrap().as_ref(), records.get(&id));
    }
    // At once, which may take a scan, and again when the replica has caught up.
    for _ in 0..2 {
        let (version, hits) = search(&region, &vec![1.0; collection().dim], 1000, None).await;
        assert!(version == newest.version && hits.is_sorted_by_key(|hit| hit.rank));
        let mut found = Vec::from_iter(hits.iter().map(|hit| (&hit.id, &hit.payload)));
        found.sort();
        assert!(found.into_iter().eq(records.iter().map(|(id, given)| (id, &given.payload))));
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(region.search_replica(0).at(newest.version).unwrap().1.count(), records.len());
}
