//! Particular situations, and what they cost.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt};

use super::mending::error_of;
use super::*;
use crate::draft::Draft;

/// Default thresholds, but for a region of thousands of short records.
pub(super) fn small() -> PublishTuning {
    PublishTuning {
        block_bytes: 2048,
        step_bytes: 1 << 20,
        cell_records: 100,
        group_records: 50,
        ..Default::default()
    }
}

/// A world whose region has `count` imported records, and a tablet that is in step with it.
pub(super) async fn started(tuning: PublishTuning, count: u32) -> (World, Publisher, Tablet) {
    let mut world = World::new(1, tuning);
    let (node, records) = (world.node(), world.records(0..count));
    world.import(&node, records).await;
    world.publish(&node).await;
    let mut tablet = Tablet::new("ada");
    tablet.sync(&world, &node).await;
    (world, node, tablet)
}

impl World {
    async fn stored(&self) -> Vec<ObjectMeta> {
        self.objects.list(None).try_collect().await.unwrap()
    }

    async fn stored_bytes(&self) -> u64 {
        self.stored().await.iter().map(|object| object.size).sum()
    }

    pub(super) async fn stores(&self, text: &str) -> bool {
        for object in self.stored().await {
            let bytes = self.objects.get(&object.location).await.unwrap().bytes().await.unwrap();
            if bytes.windows(text.len()).any(|window| window == text.as_bytes()) {
                return true;
            }
        }
        false
    }

    /// Replaces the record `old` by `new`, and publishes that.
    pub(super) async fn churn(&mut self, node: &Publisher, old: u32, new: u32) {
        let new = self.record(new.to_string());
        self.log([Change::Delete(old.to_string()), Change::Upsert(new)]);
        self.publish(node).await;
    }

    /// Lets `days` pass, with a collection on each.
    pub(super) async fn age(&self, node: &Publisher, days: u32) {
        for _ in 0..days {
            tokio::time::advance(Duration::from_secs(86_400)).await;
            node.region(REGION).collect().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_node_publishes_one_record_with_three_small_objects() {
    let (mut world, _, _) = started(small(), 5000).await;
    let (objects, bytes, cold) =
        (world.stored().await.len(), world.stored_bytes().await, world.node());
    world.churn(&cold, 0, 5000).await;
    assert_eq!(world.stored().await.len(), objects + 3);
    assert!(world.stored_bytes().await - bytes < bytes / 100);
}

#[tokio::test(start_paused = true)]
async fn days_of_small_changes_and_an_epoch_take_a_few_shared_steps() {
    let (mut world, node, mut first) =
        started(PublishTuning { step_bytes: 256 << 10, ..small() }, 3000).await;
    let mut second = Tablet::new("bo");
    for number in 0..1000 {
        world.churn(&node, number, 3000 + number).await;
        match number {
            5 => drop(first.sync(&world, &node).await),
            10 => drop(second.sync(&world, &node).await),
            600 => drop(world.retrain(&node).await),
            _ => {}
        }
    }
    let routes = [first.sync(&world, &node).await, second.sync(&world, &node).await];
    assert!(routes.iter().all(|routes| (3..=5).contains(&routes.len())), "{routes:?}");
    assert!(!routes[0].contains(&Route::Compare));
    assert_eq!(routes[0][1..], routes[1][1..], "only a first step is a tablet's own");
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_missed_epochs_jumps_to_the_newest() {
    let (mut world, node, mut tablet) = started(small(), 2000).await;
    for week in 0..4 {
        for number in week * 30..(week + 1) * 30 {
            world.churn(&node, number, 2000 + number % 50).await;
        }
        world.retrain(&node).await;
    }
    world.publish(&node).await;
    // To the end of its own epoch, and from there to the start of the newest.
    assert!(matches!(
        tablet.sync(&world, &node).await[..],
        [Route::Pack { .. }, Route::Pack { .. }]
    ));
}

#[tokio::test(start_paused = true)]
async fn a_lost_history_is_left_only_after_a_restore() {
    let (mut world, node, mut early) = started(small(), 50).await;
    let mut backup = World::new(2, small());
    *backup.model.lock() = world.model.lock().clone();
    for object in world.stored().await {
        let bytes = world.objects.get(&object.location).await.unwrap().bytes().await.unwrap();
        backup.objects.put(&object.location, bytes.into()).await.unwrap();
    }
    let mut late = Tablet::new("bo");
    world.log([Change::Delete("1".into()), logged("bo", 1, 1, true)]);
    world.churn(&node, 2, 50).await;
    late.sync(&world, &node).await;
    let wiped = Poll { receipts_through: late.receipts_through, ..Poll::default() };

    // First the tablet is ahead of the backup, and then its version is used again.
    let node = backup.node();
    assert_eq!(node.region(REGION).next("bo", &wiped, backup.head()).await.unwrap(), Next::Forked);
    for number in 10..13 {
        assert_eq!(late.next(&backup, &node).await, Next::Forked);
        backup.churn(&node, number, 100 + number).await;
    }
    backup.log([Change::Restore]);
    assert_eq!(late.next(&backup, &node).await, Next::Wait);
    backup.publish(&node).await;

    let is_restored = |next| matches!(next, Next::Step(Step { restored: true, .. }));
    assert!(is_restored(node.region(REGION).next("bo", &wiped, backup.head()).await.unwrap()));
    assert!(is_restored(late.next(&backup, &node).await));
    let reseeded = Poll { receipts_through: backup.head(), ..late.poll() };
    assert!(is_restored(node.region(REGION).next("bo", &reseeded, backup.head()).await.unwrap()));
    assert!(!is_restored(early.next(&backup, &node).await));
    assert_eq!(late.sync(&backup, &node).await, [Route::Compare]);
    early.sync(&backup, &node).await;
}

#[tokio::test(start_paused = true)]
async fn a_stale_node_never_says_in_step_or_forked() {
    let (mut world, stale, mut tablet) = started(small(), 50).await;
    let other = world.node();
    world.log([Change::Delete("0".into())]);
    assert_eq!(tablet.next(&world, &stale).await, Next::Wait);
    let old_head = world.head() - 1;
    world.publish(&other).await;
    tablet.sync(&world, &other).await;
    assert_eq!(
        stale.region(REGION).next("ada", &tablet.poll(), old_head).await.unwrap(),
        Next::InStep
    );
}

#[tokio::test(start_paused = true)]
async fn damage_is_repaired_at_the_tablets_own_version_while_that_is_kept() {
    let (mut world, node, tablet) = started(small(), 50).await;
    let (held, poll) = (world.head(), Poll { damaged: true, ..tablet.poll() });
    world.churn(&node, 0, 50).await;
    for (days, version) in [(0, held), (9, world.head())] {
        world.age(&node, days).await;
        let Ok(Next::Step(step)) = node.region(REGION).next("ada", &poll, world.head()).await
        else {
            panic!()
        };
        assert_eq!((step.route, step.target.version), (Route::Compare, version));
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_alone_need_no_download_of_the_region() {
    let (world, node, mut tablet) = started(small(), 50).await;
    world.log([logged("ada", 1, 5, false)]);
    node.region(REGION).publish(&world.model, Goal::Slot(u64::MAX)).await.unwrap();
    assert_eq!(tablet.next(&world, &node).await, Next::InStep);
    world.log([Change::Delete("ada/held".into())]);
    world.publish(&node).await;
    tablet.sync(&world, &node).await;
    assert_eq!(tablet.receipts.len(), 2);
    (tablet.receipts, tablet.receipts_through) = (Vec::new(), 0);
    assert_eq!(tablet.sync(&world, &node).await, [Route::Stay]);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_record_is_erased_within_the_stated_time() {
    let (mut world, node, mut tablet) = started(small(), 500).await;
    let secret = RawRecord { payload: "\"top secret\"".into(), ..world.record("secret".into()) };
    world.log([Change::Upsert(secret)]);
    world.publish(&node).await;
    tablet.sync(&world, &node).await;
    world.log([Change::Delete("secret".into())]);
    world.publish(&node).await;
    assert!(world.stores("top secret").await);
    world.age(&node, 46).await;
    assert!(!world.stores("top secret").await);
    assert_eq!(tablet.sync(&world, &node).await, [Route::Compare]);
    assert_eq!(node.region(REGION).verify().await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn the_blobs_of_snapshots_that_a_backup_lacks_are_erased_in_that_time_too() {
    for later_snapshots in [1, 2, 40] {
        let (mut world, node, _) = started(small(), 500).await;
        let backup = InMemory::new();
        let copy = async |from: &dyn ObjectStore, part: &str| {
            for ObjectMeta { location, .. } in
                from.list(None).try_collect::<Vec<_>>().await.unwrap()
            {
                if location.as_ref().contains(part) {
                    let bytes = from.get(&location).await.unwrap().bytes().await.unwrap();
                    backup.put(&location, bytes.into()).await.unwrap();
                }
            }
        };
        copy(&*world.objects, "").await;
        for _ in 0..later_snapshots {
            let secret = RawRecord { payload: "\"top secret\"".into(), ..world.record("x".into()) };
            world.log([Change::Upsert(secret)]);
            world.publish(&node).await;
        }
        copy(&*world.objects, "/blobs/").await;

        world.objects = Arc::new(backup);
        let node = world.node();
        assert!(world.stores("top secret").await);
        world.age(&node, 46).await;
        assert!(!world.stores("top secret").await, "{later_snapshots}");
        assert_eq!(node.region(REGION).verify().await.unwrap(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_are_published_during_an_erasure_and_erased_by_a_later_one() {
    let (mut world, node, mut tablet) = started(small(), 500).await;
    let secret = RawRecord { payload: "\"top secret\"".into(), ..world.record("secret".into()) };
    world.log([Change::Upsert(secret)]);
    world.churn(&node, 0, 500).await;
    tokio::time::advance(Duration::from_hours(40 * 24)).await;

    // The erasure has chosen what to copy, and waits for its turn.
    let (region, turn) =
        (node.region(REGION), node.shared.context.jobs.large_publishes.acquire().await);
    let (collected, ()) = tokio::join!(region.collect(), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        world.log([Change::Delete("secret".into())]);
        world.churn(&node, 1, 501).await;
        drop(turn);
    });
    collected.unwrap();
    assert!(region.refresh().await.unwrap().rewritten_unix_ms + 2000 > world.host.clock.unix_ms());
    assert_eq!(region.record("secret").await.unwrap(), None);
    tablet.sync(&world, &node).await;
    world.age(&node, 46).await;
    assert!(!world.stores("top secret").await);
    assert_eq!(region.verify().await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn neither_the_store_nor_the_anchors_grow_in_a_year() {
    let (mut world, node, mut tablet) = started(small(), 1000).await;
    let mut quarters = [(0, 0); 4];
    for week in 0..52 {
        for day in 0..7 {
            let first = (week * 7 + day) * 10;
            let changes = (first..first + 10).map(|old| Change::Delete(old.to_string()));
            let fresh = world.records(first + 1000..first + 1010).into_iter().map(Change::Upsert);
            world.log([logged("ada", 1, u64::from(first) + 1, false)]);
            world.log(changes.chain(fresh));
            world.publish(&node).await;
            world.age(&node, 1).await;
        }
        world.retrain(&node).await;
        world.publish(&node).await;
        node.collect_epochs().await.unwrap();
        assert!(!tablet.sync(&world, &node).await.contains(&Route::Compare));
        let (bytes, anchors) = &mut quarters[week as usize / 13];
        *bytes += world.stored_bytes().await;
        *anchors += tablet.replica.view().snapshot.anchors().iter().count();
    }
    let [_, second, _, fourth] = quarters;
    assert!(fourth.0 * 10 <= second.0 * 11 && fourth.1 * 10 <= second.1 * 12, "{quarters:?}");
}

#[tokio::test(start_paused = true)]
async fn parts_that_are_never_imported_are_collected() {
    let day = Duration::from_secs(86_400);
    let brief = PublishTuning { rollback_window: day / 2, version_retention: day, ..small() };
    abandon_a_part(brief, 1, 4).await;
    abandon_a_part(small(), 8, 32).await;
}

/// Both counts of days run from when the part is staged.
async fn abandon_a_part(tuning: PublishTuning, kept_days: u32, gone_after_days: u32) {
    let (mut world, node, _) = started(tuning, 50).await;
    let record = RawRecord { payload: "\"abandoned\"".into(), ..world.record("x".into()) };
    let region = node.region(REGION);
    let part = region.stage(part_of(&[record])).await.unwrap();
    world.age(&node, kept_days).await;
    assert!(region.is_staged(part).await.unwrap());
    world.age(&node, gone_after_days - kept_days).await;
    assert!(!world.stores("abandoned").await && !region.is_staged(part).await.unwrap());
    assert!(matches!(region.check_import(&[part], true).await, Err(Error::Invalid(_))));

    // A node that was paused for those days may still log it, which must not stop the region.
    world.log([Change::Import { parts: vec![part], times: DeviceTimes::new() }]);
    assert_eq!(world.publish(&node).await.count, 50);
}

#[tokio::test(start_paused = true)]
async fn a_search_that_scans_the_store_finds_what_the_replica_does() {
    let (mut world, node, _) = started(PublishTuning::tiny(), 600).await;
    let tagged = world.records(0..50).into_iter();
    world.log(
        tagged.map(|given| Change::Upsert(RawRecord { payload: "{\"n\":1}".into(), ..given })),
    );
    world.publish(&node).await;
    for filter in [None, Some(serde_json::json!({"n": 1}))] {
        let (region, vector) = (world.node().region(REGION), world.record(String::new()).vector);
        let search = async || {
            let hits = search(&region, &vector, 10, filter.clone()).await.1;
            Vec::from_iter(hits.into_iter().map(|hit| (hit.id, hit.rank)))
        };
        let turn = region.shared.context.jobs.replica_fills.acquire().await;
        let scanned = search().await;
        drop(turn);
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(scanned.len() == 10 && region.search_replica(0).at(world.head()).is_some());
        assert_eq!(search().await, scanned);
    }
}

#[tokio::test(start_paused = true)]
async fn leaves_that_go_bad_in_a_nodes_cache_hide_no_record() {
    let (mut world, disk) = (World::new(1, small()), MemoryDisk::new(0));
    let (node, records) = (world.node_on(disk.clone()), world.records(0..1500));
    world.import(&node, records.clone()).await;
    world.publish(&node).await;
    let region = node.region(REGION);
    let assert_all_are_found = async || {
        for record in records.iter().step_by(25) {
            let hits = search(&region, &record.vector, 10, None).await.1;
            assert!(hits.iter().any(|hit| hit.id == record.id), "{} is missed", record.id);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    let has_replica = || region.search_replica(0).at(world.head()).is_some();
    assert_all_are_found().await;
    assert!(has_replica());
    assert_all_are_found().await;
    for (path, size) in disk.files() {
        if path.extension().is_some_and(|it| it == "leaves") {
            disk.break_sector(&path, size / 2).unwrap();
        }
    }
    // The first searches have the replica dropped, and the next have it made again.
    assert_all_are_found().await;
    assert_all_are_found().await;
    assert!(has_replica());
}

#[tokio::test(start_paused = true)]
async fn a_node_with_no_room_on_its_disk_publishes_imports_and_epochs() {
    for capacity in [0, 40 << 10] {
        let (mut world, disk) = (World::new(1, PublishTuning::tiny()), MemoryDisk::new(0));
        disk.set_capacity(Some(capacity));
        let (node, records) = (world.node_on(disk), world.records(0..3000));
        world.import(&node, records).await;
        world.publish(&node).await;
        world.retrain(&node).await;
        assert_eq!(world.publish(&node).await.epoch, 2);
        Tablet::new("ada").sync(&world, &node).await;

        let region = node.region(REGION);
        assert_eq!(search(&region, &vec![1.0; collection().dim], 10, None).await.1.len(), 10);
        assert_eq!(region.verify().await.unwrap(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_import_is_refused_by_name() {
    let (mut world, node, _) = started(small(), 50).await;
    let (region, good) = (node.region(REGION), world.record("new".into()));
    let bad = [
        RawRecord { vector: vec![1.0; DIM + 1], ..good.clone() },
        RawRecord { vector: vec![f32::NAN; DIM], ..good.clone() },
        RawRecord { payload: "{".into(), ..good.clone() },
    ];
    for record in bad {
        let refusal = region.stage(part_of(&[record])).await;
        assert!(matches!(refusal, Err(Error::Invalid(message)) if message.contains("\"new\"")));
    }
    let whole = part_of(std::slice::from_ref(&good));
    for len in 0..whole.len() {
        assert!(matches!(region.stage(whole.slice(..len)).await, Err(Error::Invalid(_))));
    }

    let parts = [region.stage(whole.clone()).await.unwrap(), region.stage(whole).await.unwrap()];
    let refusal = region.check_import(&parts, true).await;
    assert!(matches!(refusal, Err(Error::Invalid(message)) if message.contains("\"new\" twice")));
    let parts = [region.stage(part_of(&world.records(49..52))).await.unwrap()];
    let refusal = region.check_import(&parts, false).await;
    assert!(matches!(refusal, Err(Error::Conflict(message)) if message.contains("\"49\"")));
    assert_eq!(region.check_import(&parts, true).await.unwrap().0.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_download_that_names_what_is_not_there_is_refused() {
    use cellsync_protocol::CellSet;
    use cellsync_protocol::MemberSet::{InCells, Matching};

    let (world, node, _) = started(small(), 50).await;
    let version = world.head();
    let pick = |cell, span| cellsync_protocol::Pick { cell, positions: vec![span] };
    let wrong = [
        Resource::Anchors { version, ids: vec![u32::MAX] },
        Resource::Members { version, cells: vec![0, 0] },
        Resource::Cells { version, cells: CellSet::of(&[0, 0]) },
        Resource::Sketch { version, set: InCells(CellSet::of(&[u16::MAX])), symbols: 0..1 },
        Resource::Sketch { version, set: InCells(CellSet::of(&[0])), symbols: 0..u32::MAX },
        Resource::Sketch { version, set: Matching("[".into()), symbols: 0..1 },
        Resource::Members { version, cells: vec![u16::MAX] },
        Resource::Records { version, picks: vec![pick(0, 0..51)] },
        Resource::Records { version, picks: vec![pick(0, 0..u32::MAX)] },
    ];
    for resource in wrong {
        assert!(matches!(
            node.region(REGION).resource("ada", &resource).await,
            Err(Error::Invalid(_))
        ));
    }
    for resource in
        [Resource::Table { version: 99 }, Resource::ReceiptsV2 { after: 0, through: 99 }]
    {
        assert!(matches!(
            node.region(REGION).resource("ada", &resource).await,
            Err(Error::Gone(_))
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn verify_finds_a_flipped_bit_in_any_blob() {
    let (mut world, node, _) = started(PublishTuning::tiny(), 300).await;
    world.churn(&node, 0, 300).await;
    // The blobs of a rewrite have no dead bytes.
    let older = world.stored().await;
    world.age(&node, 2).await;
    let blobs = world.stored().await.into_iter().filter(|object| !older.contains(object));
    let blobs: Vec<_> = blobs
        .map(|object| object.location)
        .filter(|path| path.as_ref().contains("/blobs/"))
        .collect();
    assert!(blobs.len() > 3);
    for path in blobs {
        let whole = world.objects.get(&path).await.unwrap().bytes().await.unwrap();
        let mut flipped = whole.to_vec();
        flipped[world.rng.random_range(5..whole.len())] ^= 1;
        world.objects.put(&path, flipped.into()).await.unwrap();
        assert_ne!(node.region(REGION).verify().await.unwrap(), [""; 0], "{path}");
        world.objects.put(&path, whole.into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn too_few_records_train_nothing() {
    let (world, node, _) = started(small(), 50).await;
    assert!(matches!(world.retrain(&node).await, Training::TooFew { records: 50, .. }));
    assert!(node.newest_epoch().await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn new_regions_get_centroids_even_at_the_canarys_cost() {
    let (mut world, node, _) = started(PublishTuning { most_cells: 8, ..small() }, 1000).await;
    // Smaller regions that lie far apart draw most centroids away from the largest.
    let mut regions = vec![REGION.to_owned()];
    for place in 1..8 {
        let (name, other) = (format!("far-{place}"), ModelLog::default());
        let mut records = world.records(0..900);
        records.iter_mut().for_each(|record| record.vector[place] += 100.0);
        other.lock().log(records.into_iter().map(Change::Upsert).collect(), Vec::new());
        node.region(&name).publish(&other, Goal::Version(1)).await.unwrap();
        regions.push(name);
    }
    let training = node.train(&regions).await.unwrap();
    let is_second = |epoch: &crate::epochs::Epoch| epoch.number == 2 && epoch.canary == REGION;
    assert!(matches!(&training, Training::Trained(epoch) if is_second(epoch)), "{training:?}");
}

#[tokio::test(start_paused = true)]
async fn codes_that_lose_too_much_are_made_finer_in_the_same_version() {
    let (mut world, node, mut tablet) = started(small(), 2000).await;
    let region = node.region(REGION);
    let before = region.refresh().await.unwrap();
    assert!(before.codes.loss.is_some_and(|loss| loss < 0.02), "{:?}", before.codes);

    // A node that tolerates no loss at all stands in for data that is hard to encode.
    world.tuning.most_code_loss = 0.0;
    let (strict, records) = (world.node(), world.records(2000..3000));
    world.log(records.into_iter().map(Change::Upsert));
    world.publish(&strict).await;
    let after = region.refresh().await.unwrap();
    // The last bit may show no gain, since by then only a few neighbours are missed.
    let (mut twin, lenient, _) = started(small(), 2000).await;
    let records = twin.records(2000..3000);
    twin.log(records.into_iter().map(Change::Upsert));
    twin.publish(&lenient).await;
    let halved = lenient.region(REGION).refresh().await.unwrap().codes.loss.map(|loss| loss / 2.0);
    assert!(after.codes.extra_bits > 0 && after.codes.loss < halved, "{:?}", after.codes);
    let errors = |tablet: &Tablet| (0..2000).map(|id| error_of(tablet, id)).sum::<f32>();
    let coarse = errors(&tablet);
    assert!(matches!(tablet.sync(&world, &node).await[..], [Route::Pack { .. }]));
    assert!(errors(&tablet) < 0.7 * coarse, "{coarse} became {}", errors(&tablet));
    assert_eq!(region.verify().await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_publisher_that_was_paused_past_a_collection_commits_nothing() {
    let (mut world, paused, mut tablet) = started(small(), 500).await;
    let (region, other) = (paused.region(REGION), world.node());
    world.log([Change::Delete("0".into())]);
    let (parent, commit) =
        (region.refresh().await.unwrap(), world.model.lock().commits.last().cloned().unwrap());
    let mut draft = Draft::new(&region, &parent, commit.version).await.unwrap();
    draft.apply(&[commit], &world.model).await.unwrap();

    for number in 1..4 {
        world.churn(&other, number, 500 + number).await;
    }
    world.age(&other, 9).await;
    assert!(!matches!(region.commit(&parent, draft).await, Ok(Some(_))));
    world.churn(&paused, 4, 504).await;
    world.age(&other, 9).await;
    tablet.sync(&world, &paused).await;
    assert_eq!(region.verify().await.unwrap(), [""; 0]);
}

/// Whether a region of 2,000 records is measured again once it has `more`.
async fn is_measured_after(more: u32) -> bool {
    let (mut world, node, _) = started(small(), 2000).await;
    let records = world.records(2000..2000 + more);
    world.log(records.into_iter().map(Change::Upsert));
    world.publish(&node).await;
    node.region(REGION).refresh().await.unwrap().codes.measured_at > 2000
}

#[tokio::test(start_paused = true)]
async fn codes_are_measured_once_a_sixteenth_of_a_region_is_new() {
    assert!(is_measured_after(140).await);
}
