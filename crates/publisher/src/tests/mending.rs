//! Mending the codes that a region has.

use std::time::Duration;

use super::scenarios::{small, started};
use super::*;
use crate::CodesLeft;
use crate::draft::Draft;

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
async fn a_region_takes_the_bits_that_hard_queries_need_once_a_sixteenth_of_it_is_new() {
    for (earlier, is_due) in [(100, true), (1250, true), (2300, true), (2400, false)] {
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
            assert_eq!(codes.extra_bits > 0, is_due, "{earlier}, {is_import}: {codes:?}");
            assert_eq!(region.verify().await.unwrap(), [""; 0]);
        }
    }
}

async fn wanted_bits(node: &Publisher) -> u8 {
    node.region(REGION).refresh().await.unwrap().codes.wanted_bits()
}

#[tokio::test(start_paused = true)]
async fn weak_directions_get_their_bits_before_the_last_ordinary_records_are_replaced() {
    let (mut world, node, _) = started(small(), 2500).await;
    assert_eq!(wanted_bits(&node).await, 0);
    for some in with_weak_directions(&mut world, 2000).chunks(250) {
        world.log(some.iter().cloned().map(Change::Upsert));
        world.publish(&node).await;
    }
    assert!(wanted_bits(&node).await > 0);
}

#[tokio::test(start_paused = true)]
async fn weak_directions_get_their_bits_once_the_records_that_hid_them_are_deleted() {
    let mut world = World::new(1, small());
    let node = world.node();
    let mut records = with_weak_directions(&mut world, 2000);
    records.extend(world.records(2000..3000));
    world.log(records.into_iter().map(Change::Upsert));
    world.publish(&node).await;
    let before = wanted_bits(&node).await;
    world.log((2000..3000).map(|id| Change::Delete(id.to_string())));
    world.publish(&node).await;
    assert!(wanted_bits(&node).await > before);
}

const DAY: Duration = Duration::from_secs(24 * 3600);
/// What a day's finer codes may cost. A region of thousands is then a large one.
const PACE: u64 = 20_000;

/// A tablet that holds 4,000 records, whose region has just found out that they need finer codes.
async fn needing_finer_codes() -> (World, Publisher, Tablet) {
    let (mut world, tablet, later) = with_coarse_codes().await;
    world.tuning.most_paced_loss = 1.0;
    let node = world.node();
    world.log(later);
    world.publish(&node).await;
    assert!(codes_left(&node).await.is_some());
    (world, node, tablet)
}

/// The same just before, and the upserts that will bring its trial about.
async fn with_coarse_codes() -> (World, Tablet, Vec<Change>) {
    let tuning =
        PublishTuning { step_bytes: PACE, cell_records: 250, group_records: 500, ..small() };
    let mut world = World::new(1, PublishTuning { most_code_loss: 1.0, ..tuning.clone() });
    let (lenient, mut records) = (world.node(), with_weak_directions(&mut world, 4300));
    let (later, mut tablet) = (records.split_off(4000), Tablet::new("ada"));
    world.import(&lenient, records).await;
    world.publish(&lenient).await;
    tablet.sync(&world, &lenient).await;

    world.tuning = tuning;
    (world, tablet, later.into_iter().map(Change::Upsert).collect())
}

async fn codes_left(node: &Publisher) -> Option<CodesLeft> {
    node.region(REGION).published(0).await.unwrap().codes_left
}

/// Logs an empty version every two hours, whether or not a slice is due.
async fn pass(world: &World, node: &Publisher, time: Duration) {
    for _ in 0..time.as_secs() / 7200 {
        world.log([]);
        world.publish(node).await;
        tokio::time::sleep(Duration::from_secs(7200)).await;
    }
}

/// What it costs the tablet to get in step, which it must do by packs.
async fn cost(tablet: &mut Tablet, world: &World, node: &Publisher) -> u64 {
    tablet.downloaded = 0;
    assert!(!tablet.sync(world, node).await.contains(&Route::Compare));
    tablet.downloaded as u64
}

pub(super) fn error_of(tablet: &Tablet, id: u32) -> f32 {
    let view = tablet.replica.view();
    let code = view.snapshot.get(&id.to_string()).unwrap().code;
    view.snapshot.anchors().error_of(code).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_large_regions_finer_codes_keep_their_pace_through_epochs_and_patches_and_reach_all() {
    let (mut world, node, mut tablet) = needing_finer_codes().await;
    let coarse = Vec::from_iter((0..4000).map(|id| error_of(&tablet, id)));
    // The new records have theirs at once, and make no neighbour be sent again.
    assert!(cost(&mut tablet, &world, &node).await < 300 * 200);
    let mut left = codes_left(&node).await.unwrap();
    assert_eq!(left.records, 4300);
    let mut rounds = 0;
    loop {
        pass(&world, &node, 3 * DAY).await;
        let bytes = cost(&mut tablet, &world, &node).await;
        assert!(bytes < 7 * PACE / 2, "{bytes}");
        let Some(now) = codes_left(&node).await else { break };
        assert!(bytes > 2 * PACE && now.records < left.records, "{bytes}, {now:?}");
        (left, rounds) = (now, rounds + 1);

        let patch = |id: u32| Change::Patch { id: id.to_string(), payload: format!("[{rounds}]") };
        world.log((0..4000).step_by(50).map(patch));
        world.retrain(&node).await;
        let record = with_weak_directions(&mut world, 1).remove(0);
        world.log([Change::Upsert(RawRecord { id: format!("new {rounds}"), ..record })]);
        world.publish(&node).await;
        tablet.sync(&world, &node).await;
    }
    let finer = (0..4000).filter(|&id| error_of(&tablet, id) < 0.7 * coarse[id as usize]).count();
    assert!(rounds > 3 && finer > 3950, "{rounds} rounds made {finer} finer");
    assert!(node.region(REGION).refresh().await.unwrap().codes.extra_bits > 0);
    assert_eq!(node.region(REGION).verify().await.unwrap(), [""; 0]);
}

/// The errors of the first 4,000 codes, once the tablet is in step.
async fn errors(tablet: &mut Tablet, world: &World, node: &Publisher) -> Vec<f32> {
    world.publish(node).await;
    tablet.sync(world, node).await;
    (0..4000).map(|id| error_of(tablet, id)).collect()
}

fn count_finer(now: &[f32], before: &[f32]) -> usize {
    now.iter().zip(before).filter(|&(now, before)| *now < 0.7 * before).count()
}

async fn ask_for_recoding(world: &World, node: &Publisher) {
    node.region(REGION).ask_for_recoding().await.unwrap();
    world.log([]);
    world.publish(node).await;
}

#[tokio::test(start_paused = true)]
async fn a_large_region_whose_recall_is_too_low_gets_its_finer_codes_in_that_version() {
    for is_import in [true, false] {
        let (mut world, mut tablet, later) = with_coarse_codes().await;
        let node = world.node();
        let coarse = errors(&mut tablet, &world, &node).await;
        if is_import {
            let records = with_weak_directions(&mut world, 4300).split_off(4000);
            world.import(&node, records).await;
        } else {
            world.log(later);
        }
        let finer = count_finer(&errors(&mut tablet, &world, &node).await, &coarse);
        assert!(finer > 3950 && codes_left(&node).await.is_none(), "{finer}");
        assert_eq!(node.region(REGION).verify().await.unwrap(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn slices_give_way_to_one_version_once_a_later_trial_finds_recall_too_low() {
    let (mut world, node, _) = needing_finer_codes().await;
    pass(&world, &node, DAY).await;
    let left = codes_left(&node).await.unwrap();
    assert!(left.loss > Some(small().most_paced_loss) && left.records < 4300, "{left:?}");
    world.tuning.most_paced_loss = small().most_paced_loss;
    let (node, more) = (world.node(), with_weak_directions(&mut world, 4600).split_off(4300));
    world.log(more.into_iter().map(Change::Upsert));
    world.publish(&node).await;
    assert!(codes_left(&node).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn coarse_codes_of_an_earlier_release_keep_their_pace_until_an_operator_asks() {
    let (mut world, mut tablet, later) = with_coarse_codes().await;
    let node = world.node();
    let region = node.region(REGION);
    let parent = region.refresh().await.unwrap();
    let mut draft = Draft::new(&region, &parent, parent.manifest.version).await.unwrap();
    draft.snapshot.codes.is_tried = false;
    region.commit(&parent, draft).await.unwrap().unwrap();

    let coarse = errors(&mut tablet, &world, &node).await;
    world.log(later);
    assert!(count_finer(&errors(&mut tablet, &world, &node).await, &coarse) < 100);
    assert!(codes_left(&node).await.unwrap().awaits_operator);
    ask_for_recoding(&world, &node).await;
    assert!(count_finer(&errors(&mut tablet, &world, &node).await, &coarse) > 3950);
    assert!(codes_left(&node).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_rollback_past_finer_codes_leaves_none_too_coarse_even_of_the_records_that_return() {
    for is_asked in [true, false] {
        let (mut world, mut tablet, later) = with_coarse_codes().await;
        let (node, good) = (world.node(), world.head());
        let coarse = errors(&mut tablet, &world, &node).await;
        world.log((0..200).map(|id| Change::Delete(id.to_string())));
        world.publish(&node).await;
        match is_asked {
            true => ask_for_recoding(&world, &node).await,
            false => world.log(later),
        }
        world.publish(&node).await;
        tablet.sync(&world, &node).await;
        let whole = node.region(REGION).refresh().await.unwrap().record_bytes as usize;

        world.log([Change::Rollback(Undo::to(good))]);
        tablet.downloaded = 0;
        let finer = count_finer(&errors(&mut tablet, &world, &node).await, &coarse);
        assert!(finer > 3950 && codes_left(&node).await.is_none(), "{is_asked}: {finer}");
        assert!(!is_asked || tablet.downloaded < whole / 4, "{} of {whole}", tablet.downloaded);
        assert_eq!(node.region(REGION).verify().await.unwrap(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rollback_of_the_write_that_called_for_finer_codes_ends_them_and_resends_none() {
    let tuning = PublishTuning { step_bytes: PACE, most_paced_loss: 1.0, ..small() };
    let (mut world, node, mut tablet) = started(tuning, 4000).await;
    let (good, bad) = (world.head(), world.records(4000..4300));
    let usual = std::mem::replace(&mut world.tuning.most_code_loss, 0.0);
    let strict = world.node();
    world.tuning.most_code_loss = usual;
    world.log(bad.into_iter().map(Change::Upsert));
    world.publish(&strict).await;
    pass(&world, &node, DAY).await;
    assert!(codes_left(&node).await.is_some());
    tablet.sync(&world, &node).await;
    world.log([Change::Rollback(Undo::to(good))]);
    world.publish(&node).await;
    assert!(cost(&mut tablet, &world, &node).await < PACE / 2);
    assert!(codes_left(&node).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn records_that_a_rollback_brings_back_get_the_finer_codes_that_they_missed() {
    let (world, node, mut tablet) = needing_finer_codes().await;
    let (good, coarse) = (world.head(), Vec::from_iter((0..50).map(|id| error_of(&tablet, id))));
    world.log((0..50).map(|id| Change::Delete(id.to_string())));
    pass(&world, &node, 3 * DAY).await;
    world.log([Change::Rollback(Undo::to(good))]);
    world.publish(&node).await;
    tablet.sync(&world, &node).await;
    assert!((0..50).all(|id| error_of(&tablet, id) < 0.7 * coarse[id as usize]));
}

#[tokio::test(start_paused = true)]
async fn a_recoding_that_is_asked_for_tries_the_region_and_sends_only_finer_codes() {
    let mut world = World::new(1, PublishTuning { most_code_loss: 1.0, ..small() });
    let (lenient, records) = (world.node(), with_weak_directions(&mut world, 2000));
    let mut tablet = Tablet::new("ada");
    world.import(&lenient, records).await;
    world.publish(&lenient).await;
    let whole = (tablet.sync(&world, &lenient).await, tablet.downloaded as u64).1;

    world.tuning = small();
    let node = world.node();
    let mut recode = async || {
        ask_for_recoding(&world, &node).await;
        assert!(codes_left(&node).await.is_none());
        tablet.downloaded = 0;
        tablet.sync(&world, &node).await;
        tablet.downloaded as u64
    };
    let (first, second) = (recode().await, recode().await);
    assert!(first > whole && second < whole / 20, "{whole}, {first}, {second}");
    assert!(wanted_bits(&node).await > 0);
}

/// A tablet that `holds` some of 1,200 records misses a delete, the rest of them, and then so many more
/// that the version with their finer codes has no pack. It gives the last version with the old codes too.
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

    world.tuning = PublishTuning { pack_bytes: 100_000, ..tuning };
    let (node, before) = (world.node(), world.head());
    world.log(later.into_iter().map(Change::Upsert));
    world.publish(&node).await;
    assert!(wanted_bits(&node).await > 0);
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
