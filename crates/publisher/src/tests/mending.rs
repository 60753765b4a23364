//! Mending the codes that a region has.

use super::scenarios::small;
use super::*;

#[tokio::test(start_paused = true)]
async fn importing_a_region_again_mends_its_codes_only_if_they_lose_too_much() {
    let mut world = World::new(1, small());
    let (node, records) = (world.node(), world.records(0..2000));
    let mut tablet = Tablet::new("ada");
    let mut import = async |world: &World, node: &Publisher| {
        world.import(node, records.clone()).await;
        world.publish(node).await;
        let routes = tablet.sync(world, node).await;
        (node.region(REGION).refresh().await.unwrap().codes.extra_bits, routes)
    };
    import(&world, &node).await;
    let (bits, routes) = import(&world, &node).await;
    assert!(bits == 0 && !routes.contains(&Route::Compare), "{bits} {routes:?}");

    // A stricter node stands in for a later release.
    world.tuning.most_code_loss = -1.0;
    let strict = world.node();
    assert!(import(&world, &strict).await.0 > 0);
}

/// Two directions are weak, and neither is a dimension.
fn with_weak_directions(world: &mut World, count: u32) -> Vec<RawRecord> {
    let mut records = world.records(0..count);
    for vector in records.iter_mut().map(|it| &mut it.vector) {
        vector.fill_with(|| world.rng.random_range(-1.0..1.0));
        vector[..4].chunks_mut(2).for_each(|pair| pair[1] = pair[0] + pair[1] / 50.0);
        let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter_mut().for_each(|value| *value /= length);
    }
    records
}

#[tokio::test(start_paused = true)]
async fn a_region_takes_the_bits_that_hard_queries_need_once_it_has_doubled_and_no_sooner() {
    for (earlier, has_doubled) in [(100, true), (500, true), (1250, true), (1300, false)] {
        for is_import in [true, false] {
            let mut world = World::new(1, PublishTuning { most_code_loss: 1.0, ..small() });
            let (lenient, mut records) = (world.node(), with_weak_directions(&mut world, 2500));
            let later = records.split_off(earlier);
            world.log(records.into_iter().map(Change::Upsert));
            world.publish(&lenient).await;

            world.tuning = small();
            let node = world.node();
            match is_import {
                true => world.import(&node, later).await,
                false => world.log(later.into_iter().map(Change::Upsert)),
            }
            world.publish(&node).await;
            let region = node.region(REGION);
            let codes = &region.refresh().await.unwrap().codes;
            assert_eq!(codes.extra_bits > 0, has_doubled, "{earlier}, {is_import}: {codes:?}");
            assert_eq!(region.verify().await.unwrap(), [""; 0]);
        }
    }
}

/// A tablet that `holds` some of 1,200 records misses a delete, the rest of them, and then so many more
/// that all codes are made finer. It gives the last version with the old codes too.
async fn behind_finer_codes(
    tuning: PublishTuning,
    holds: usize,
) -> (World, Publisher, Tablet, u64) {
    let mut world = World::new(1, PublishTuning { most_code_loss: 1.0, ..tuning.clone() });
    let (lenient, mut records) = (world.node(), with_weak_directions(&mut world, 2500));
    let (later, mut tablet) = (records.split_off(1200), Tablet::new("ada"));
    let few = records.split_off(holds);
    world.log(records.into_iter().map(Change::Upsert));
    world.publish(&lenient).await;
    tablet.sync(&world, &lenient).await;
    for changes in [vec![Change::Delete("0".into())], few.into_iter().map(Change::Upsert).collect()]
    {
        world.log(changes);
        world.publish(&lenient).await;
    }

    world.tuning = tuning;
    let (node, before) = (world.node(), world.head());
    world.log(later.into_iter().map(Change::Upsert));
    world.publish(&node).await;
    assert!(node.region(REGION).refresh().await.unwrap().codes.extra_bits > 0);
    (world, node, tablet, before)
}

#[tokio::test(start_paused = true)]
async fn deletes_from_before_finer_codes_do_not_wait_for_the_whole_region() {
    let (world, node, mut tablet, before) = behind_finer_codes(small(), 1150).await;
    let region = node.region(REGION);
    let record_bytes = region.refresh().await.unwrap().record_bytes;
    let held = tablet.poll().holds.unwrap().version;
    let backlogs = region.backlogs(&[held, before]).await.unwrap();
    assert!(backlogs[0] >= record_bytes && backlogs[1] == record_bytes, "{backlogs:?}");

    let Next::Step(step) = tablet.next(&world, &node).await else { panic!("no step") };
    tablet.downloaded = 0;
    assert!(tablet.take(&world, &node, &step).await);
    assert!(tablet.replica.view().snapshot.get("0").is_none());
    assert_eq!(step.target.version, before);
    assert!((tablet.downloaded as u64) < record_bytes / 10, "{}", tablet.downloaded);
    assert_eq!(tablet.sync(&world, &node).await, [Route::Compare]);
    assert_eq!(region.verify().await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn packs_from_before_finer_codes_are_skipped_if_they_are_long() {
    let tuning = PublishTuning { step_bytes: 4 << 10, ..small() };
    let (world, node, mut tablet, _) = behind_finer_codes(tuning, 100).await;
    assert_eq!(tablet.sync(&world, &node).await, [Route::Compare]);
}

#[tokio::test(start_paused = true)]
async fn packs_from_before_finer_codes_are_skipped_after_a_rollback() {
    let (world, node, mut tablet, _) = behind_finer_codes(small(), 1150).await;
    world.log([Change::Rollback(Undo::to(tablet.poll().holds.unwrap().version))]);
    world.publish(&node).await;
    assert_eq!(tablet.sync(&world, &node).await, [Route::Compare]);
}
