//! Records whose 64-bit hashes are equal reach devices like any others.

use cellsync_codec::Record;

use super::*;

/// A birthday search found these. The first two have one digest whenever they have one code. So do
/// the last two, which also have one key.
const TWINS: [(&str, &str); 4] = [
    ("t/a", r#"{"tag":"ndgiecbnimemfmfc","x":1}"#),
    ("t/b", r#"{"tag":"ddbmnacphnhiikim","x":1}"#),
    ("t/k-agcaofiakccijnpk", r#"{"tag":"dpebhdmaihknoopg","x":1}"#),
    ("t/k-olfjacmjmnmkepdh", r#"{"tag":"kndpflfpflmfebok","x":1}"#),
];

fn add(twin: usize) -> Change {
    add_on_axis(twin, 0)
}

fn add_on_axis(twin: usize, axis: usize) -> Change {
    let (id, payload) = TWINS[twin];
    let vector = (0..DIM).map(|at| f32::from(at == axis)).collect();
    Change::Upsert(RawRecord { id: id.into(), payload: payload.into(), vector })
}

fn delete(twin: usize) -> Change {
    Change::Delete(TWINS[twin].0.into())
}

/// A region of several cells, in which the twins' vector has an anchor that outlives them.
async fn region(seed: u64) -> (World, Publisher) {
    let mut world =
        World::new(seed, PublishTuning { cell_records: 20, ..PublishTuning::default() });
    let (node, mut records) = (world.node(), world.records(0..200));
    for record in &mut records[..20] {
        record.vector = (0..DIM).map(|at| f32::from(at == 0)).collect();
    }
    world.import(&node, records).await;
    world.publish(&node).await;
    (world, node)
}

async fn compare(tablet: &mut Tablet, world: &World, node: &Publisher) {
    let target = world.publish(node).await;
    let step =
        Step { target, route: Route::Compare, receipts_after: None, restored: false, first: None };
    assert!(tablet.take(world, node, &step).await);
}

fn digest_on(tablet: &Tablet, twin: usize) -> u64 {
    tablet.replica.view().snapshot.get(TWINS[twin].0).unwrap().as_record().digest()
}

#[test]
fn the_twins_collide() {
    let [a, b, c, d] = TWINS.map(|(id, payload)| Record { id, payload, code: b"code" });
    assert_eq!((a.digest(), c.digest(), c.key()), (b.digest(), d.digest(), d.key()));
}

#[tokio::test(start_paused = true)]
async fn a_pack_removes_the_right_one_of_two_ids_with_one_key() {
    for deleted in [2, 3] {
        let ((world, node), mut tablet) = (region(1).await, Tablet::new("crew"));
        tablet.sync(&world, &node).await;
        for change in [add(2), add(3), delete(deleted)] {
            world.log([change]);
            world.publish(&node).await;
            assert!(matches!(tablet.sync(&world, &node).await[..], [Route::Pack { .. }]));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_comparison_replaces_a_deleted_record_by_another_with_its_digest() {
    for (old, new) in [(0, 1), (2, 3)] {
        for has_other_changes in [false, true] {
            let ((mut world, node), mut tablet) = (region(1).await, Tablet::new("crew"));
            world.log([add(old)]);
            compare(&mut tablet, &world, &node).await;
            let (digest, whole) = (digest_on(&tablet, old), std::mem::take(&mut tablet.downloaded));
            world.log([delete(old), add(new)]);
            world.publish(&node).await;
            if has_other_changes {
                let others = world.records(200..210).into_iter().map(Change::Upsert);
                world.log(others.chain([Change::Delete("0".into())]));
            }
            compare(&mut tablet, &world, &node).await;
            assert_eq!(digest_on(&tablet, new), digest);
            assert!(tablet.downloaded < whole / 2, "{} of {whole} bytes", tablet.downloaded);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn neighbours_are_published_with_different_digests() {
    let ((world, node), mut tablet) = (region(1).await, Tablet::new("crew"));
    for twin in [0, 1] {
        world.log([add(twin)]);
        compare(&mut tablet, &world, &node).await;
    }
    assert_ne!(digest_on(&tablet, 0), digest_on(&tablet, 1));
}

#[tokio::test(start_paused = true)]
async fn records_with_the_same_name_get_another_tag() {
    let ((world, node), mut tablet) = (region(1).await, Tablet::new("crew"));
    let mut seen = Vec::new();
    for changes in [vec![add(0)], vec![delete(0), add(1)]] {
        world.log(changes);
        compare(&mut tablet, &world, &node).await;
        let cells = (0..).zip(tablet.replica.view().snapshot.cells().to_vec());
        let whole = |(cell, sum): (_, cellsync_codec::CellSum)| cellsync_protocol::Pick {
            cell,
            positions: vec![0..sum.count; 1],
        };
        let resource =
            Resource::Records { version: world.head(), picks: cells.map(whole).collect() };
        seen.push(node.region(REGION).name_and_tag_of(&resource).await.unwrap());
    }
    assert!(seen[0].0 == seen[1].0 && seen[0].1 != seen[1].1, "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn any_history_of_colliding_records_arrives_by_packs_merged_packs_and_comparisons() {
    for seed in 0..12 {
        let (mut world, node) = region(seed).await;
        let mut tablets = ["eager", "rare", "comparing"].map(Tablet::new);
        for round in 0..30 {
            for _ in 0..world.rng.random_range(1..4) {
                let twin = world.rng.random_range(0..TWINS.len());
                let changes = [add(twin), add(twin), add_on_axis(twin, 5), delete(twin)];
                let change = changes[world.rng.random_range(0..changes.len())].clone();
                world.log([change]);
            }
            world.publish(&node).await;
            tablets[0].sync(&world, &node).await;
            if round % 4 == 0 {
                tablets[1].sync(&world, &node).await;
                compare(&mut tablets[2], &world, &node).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_devices_two_ids_with_one_key_are_ordered_apart() {
    let (world, node) = region(1).await;
    for (twin, time) in [(2, 20), (3, 10)] {
        let Change::Upsert(record) = add(twin) else { unreachable!() };
        world.log([Change::Share(record)]);
        world.model.lock().commits.last_mut().unwrap().changes[0].timestamp =
            Timestamp::of_device(time, StreamId([1; 12]));
    }
    assert_eq!(world.publish(&node).await.count, 202, "the earlier add has lost");
}

#[tokio::test(start_paused = true)]
async fn each_of_two_ids_with_one_key_follows_its_own_latest_write() {
    let (world, node) = region(1).await;
    // Each write's twin, its time, whether it adds, and how many of the twins are records after it.
    let writes = [
        (2, 20, false, 0),
        (3, 10, true, 1),
        (2, 15, true, 1),
        (3, 5, false, 1),
        (3, 30, false, 0),
        (2, 19, true, 0),
        (2, 21, true, 1),
        (3, 25, true, 1),
    ];
    for (twin, time, adds, count) in writes {
        let Change::Upsert(record) = add(twin) else { unreachable!() };
        world.log([if adds { Change::Share(record) } else { Change::DeviceDelete(record.id) }]);
        world.model.lock().commits.last_mut().unwrap().changes[0].timestamp =
            Timestamp::of_device(time, StreamId([1; 12]));
        assert_eq!(world.publish(&node).await.count, 200 + count, "at {time}");
    }
}
