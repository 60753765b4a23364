//! What patches, repeated writes and rollbacks cost a tablet, and what they leave in the store.

use super::scenarios::{small, started};
use super::*;

const RECORDS: u32 = 2000;

/// The bytes that a tablet downloads to get in step.
async fn cost(tablet: &mut Tablet, world: &World, node: &Publisher) -> usize {
    world.publish(node).await;
    let before = tablet.downloaded;
    tablet.sync(world, node).await;
    tablet.downloaded - before
}

fn all_records(world: &World) -> Vec<RawRecord> {
    world.model.lock().records.values().cloned().collect()
}

#[tokio::test(start_paused = true)]
async fn a_new_payload_comes_without_its_code() {
    let (mut world, node, mut new) = started(small(), RECORDS).await;
    let stored_before = node.region(REGION).refresh().await.unwrap().pack_offset;
    let held = new.replica.view().snapshot;
    let code_bytes: usize = (0..100).map(|id| held.get(&id.to_string()).unwrap().code.len()).sum();
    let with_payload = |id: u32| RawRecord {
        payload: "1".into(),
        ..world.model.lock().records[&id.to_string()].clone()
    };

    // By each kind of write, in versions that are merged into one step.
    let (upserts, imports) =
        (Vec::from_iter((0..30).map(with_payload)), (30..60).map(with_payload).collect());
    world.log(upserts.into_iter().map(Change::Upsert));
    world.publish(&node).await;
    let part = node.region(REGION).stage(part_of(&imports as &Vec<_>)).await.unwrap();
    world
        .model
        .lock()
        .log(vec![Change::Import { parts: vec![part], times: DeviceTimes::new() }], imports);
    world.log((50..101).map(|id| Change::Patch { id: id.to_string(), payload: "2".into() }));
    world.publish(&node).await;
    let moved = world.record("100".into());
    world.log([Change::Upsert(moved)]);

    let sent = cost(&mut new, &world, &node).await;
    let stored = node.region(REGION).refresh().await.unwrap();
    // Some records got a new payload twice, so the stored packs have their codes twice.
    assert!(stored.known_codes > code_bytes as u64);
    assert!(sent as u64 + stored.known_codes <= stored.pack_offset - stored_before);
    assert_eq!(node.region(REGION).verify().await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn writing_what_is_there_already_sends_nothing() {
    let (mut world, node, mut tablet) = started(small(), RECORDS).await;
    let mut same = all_records(&world);
    world.log(same[..500].iter().cloned().map(Change::Upsert));
    assert!(cost(&mut tablet, &world, &node).await < 30);
    same.reverse();
    world.import(&node, same.clone()).await;
    assert!(cost(&mut tablet, &world, &node).await < 30);

    same[7].payload = "7".into();
    same[8].vector[0] += 1.0;
    same.extend(world.records(RECORDS..RECORDS + 3));
    let region = node.region(REGION);
    let preview =
        region.preview_import(&[region.stage(part_of(&same)).await.unwrap()], &[]).await.unwrap();
    assert_eq!((preview.added, preview.changed, preview.unchanged), (3, 2, u64::from(RECORDS) - 2));
    world.import(&node, same).await;
    assert!(cost(&mut tablet, &world, &node).await < 1000);
    assert_eq!(region.verify().await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_missed_a_bad_import_downloads_no_record_after_its_rollback() {
    let tuning = PublishTuning { pack_bytes: 16 << 10, ..small() };
    let (mut world, node, mut offline) = started(tuning, RECORDS).await;
    let (good, whole, mut online) = (world.head(), offline.downloaded, Tablet::new("bo"));
    let bad = world.records(0..RECORDS + 500);
    world.import(&node, bad).await;
    cost(&mut online, &world, &node).await;
    world.retrain(&node).await;
    world.log([Change::Rollback(Undo::to(good))]);

    let members = 8 * RECORDS as usize;
    assert!(cost(&mut offline, &world, &node).await < members + whole / 20);
    cost(&mut online, &world, &node).await;
    world.log([Change::Rollback(Undo::to(good))]);
    assert!(cost(&mut online, &world, &node).await < 30);
    assert_eq!(node.region(REGION).verify().await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn patching_every_record_sends_no_code_though_the_stored_packs_outgrow_the_region() {
    let (world, node, mut tablet) =
        started(PublishTuning { step_bytes: 8 << 10, ..small() }, RECORDS).await;
    for ids in Vec::from_iter(0..RECORDS).chunks(100) {
        world.log(ids.iter().map(|id| Change::Patch { id: id.to_string(), payload: "2".into() }));
        world.publish(&node).await;
    }
    // The first hundred have had many payloads, which no step would send a code for either.
    for payload in 0..8 {
        world.log(
            (0..100).map(|id| Change::Patch { id: id.to_string(), payload: payload.to_string() }),
        );
        world.publish(&node).await;
    }
    assert!(!tablet.sync(&world, &node).await.contains(&Route::Compare));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_takes_no_packs_that_a_rollback_cancels() {
    let tuning = PublishTuning { step_bytes: 16 << 10, ..small() };
    let (mut world, node, mut offline) = started(tuning, RECORDS).await;
    let (good, mut online) = (world.head(), Tablet::new("bo"));
    for first in [0, 200, 400] {
        let bad = world.records(first..first + 200).into_iter();
        world
            .log(bad.map(|record| Change::Upsert(RawRecord { payload: "1".repeat(20), ..record })));
        cost(&mut online, &world, &node).await;
    }
    world.log([Change::Rollback(Undo::to(good))]);

    let members = 8 * RECORDS as usize;
    let bytes = cost(&mut offline, &world, &node).await;
    assert!(bytes < members * 5 / 4, "{bytes}");
    assert!(!online.sync(&world, &node).await.contains(&Route::Compare));
}

#[tokio::test(start_paused = true)]
async fn a_rollback_brings_back_the_codes_that_a_bad_import_had_replaced() {
    for (shared, is_undone) in [(0, true), (20, true), (1000, false)] {
        let (mut world, node, mut offline) = started(small(), RECORDS).await;
        let (region, good, whole) = (node.region(REGION), world.head(), offline.downloaded);
        let captures = world.records(5000..5000 + shared);
        let usual = std::mem::replace(&mut world.tuning.most_code_loss, 0.0);
        let (strict, bad) = (world.node(), world.records(RECORDS..RECORDS + 1000));
        world.tuning.most_code_loss = usual;
        world.log(
            bad.into_iter().map(Change::Upsert).chain(captures.into_iter().map(Change::Share)),
        );
        world.publish(&strict).await;
        let finer = world.head();
        assert!(region.refresh().await.unwrap().codes.extra_bits > 0);

        world.log([Change::Rollback(Undo::to(good))]);
        let bytes = cost(&mut offline, &world, &node).await;
        assert_eq!(bytes < 8 * RECORDS as usize + whole / 20, is_undone, "{shared}: {bytes}");
        assert_eq!(region.refresh().await.unwrap().codes.extra_bits == 0, is_undone);
        assert_eq!(region.verify().await.unwrap(), [""; 0]);

        world.log([Change::Rollback(Undo::to(finer))]);
        cost(&mut offline, &world, &node).await;
        assert_eq!(region.verify().await.unwrap(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_version_can_be_rolled_back_to_for_seven_days() {
    let (mut world, node, mut tablet) = started(small(), 50).await;
    let (region, good) = (node.region(REGION), world.head());
    world.age(&node, 30).await;
    world.churn(&node, 0, 50).await;
    world.age(&node, 6).await;
    region.check_rollback(good, &world.model).await.unwrap();
    world.age(&node, 1).await;
    assert!(matches!(region.check_rollback(good, &world.model).await, Err(Error::Gone(_))));
    assert!(region.keeps(good, &world.model).await.unwrap());

    // A node that was paused for days may still log it, which must not stop the region.
    world.age(&node, 2).await;
    assert!(!region.keeps(good, &world.model).await.unwrap());
    let head = world.head();
    world.log([Change::Rollback(Undo::to(head))]);
    world.model.lock().commits.last_mut().unwrap().changes[0].change =
        Change::Rollback(Undo::to(good));
    cost(&mut tablet, &world, &node).await;
    assert_eq!(region.skipped_rollbacks(head + 1).await.unwrap(), [head + 1]);
}

#[tokio::test(start_paused = true)]
async fn a_version_whose_log_is_collected_is_not_kept_even_if_the_node_remembers_it() {
    let (mut world, node, _) = started(small(), 50).await;
    let (region, good) = (node.region(REGION), world.head());
    world.churn(&node, 0, 50).await;
    let next_slot = world.model.lock().commits.len() as u64;
    for (floor, is_kept) in [(next_slot, true), (next_slot + 1, false)] {
        world.model.lock().floor = floor;
        assert_eq!(region.keeps(good, &world.model).await.unwrap(), is_kept);
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_rollback_a_patch_or_a_deletion_of_the_region_removes_is_erased() {
    for undo in [
        Change::Rollback(Undo::to(2)),
        Change::Patch { id: "secret".into(), payload: String::new() },
        Change::Clear { times: DeviceTimes::new() },
    ] {
        let (mut world, node, mut tablet) = started(small(), 500).await;
        let secret =
            RawRecord { payload: "\"top secret\"".into(), ..world.record("secret".into()) };
        world.import(&node, vec![secret]).await;
        cost(&mut tablet, &world, &node).await;
        world.log([undo.clone()]);
        cost(&mut tablet, &world, &node).await;
        world.age(&node, 46).await;
        assert!(!world.stores("top secret").await, "{undo:?}");
        assert_eq!(node.region(REGION).verify().await.unwrap(), [""; 0]);
    }
}

/// More versions than a step looks ahead, each with a few of the `changes`.
async fn publish_bit_by_bit(world: &World, node: &Publisher, changes: Vec<Change>) {
    for few in changes.chunks(5) {
        world.log(few.iter().cloned());
        world.publish(node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn patches_and_rollbacks_are_weighed_however_many_versions_lie_between() {
    let tuning = || PublishTuning { step_bytes: 8 << 10, block_bytes: 512, ..small() };
    let (world, node, mut tablet) = started(tuning(), RECORDS).await;
    let patch = |n: u32| Change::Patch { id: (n % RECORDS).to_string(), payload: n.to_string() };
    publish_bit_by_bit(&world, &node, (0..3000).map(patch).collect()).await;
    assert!(!tablet.sync(&world, &node).await.contains(&Route::Compare));

    let (mut world, node, mut tablet) = started(tuning(), RECORDS).await;
    let (good, bad) = (world.head(), world.records(0..600));
    publish_bit_by_bit(&world, &node, bad.into_iter().map(Change::Upsert).collect()).await;
    world.log([Change::Rollback(Undo::to(good))]);
    world.publish(&node).await;
    assert_eq!(tablet.sync(&world, &node).await, [Route::Compare]);
}
