//! Publishing on after blobs are damaged or removed, and after a publish gets stuck.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use super::super::snapshot::{Snapshot, Trees};
use super::super::storage::{Extent, Tree};
use super::*;

/// A region with an import, an epoch and small changes, and a tablet that has taken none of those.
async fn written_region() -> (World, Tablet) {
    let mut world = World::new(1, PublishTuning::tiny());
    let (node, mut tablet) = (world.node(), Tablet::new("ada"));
    let imported = world.records(0..150);
    world.import(&node, imported).await;
    world.publish(&node).await;
    tablet.sync(&world, &node).await;
    for round in 0..4 {
        let capture = world.record(format!("ada/{round}"));
        world.log([Change::Share(capture), logged("ada", 0, round.into(), true)]);
        stamp_last_write(&world, round.into());
        let upserts = world.records(140 + 5 * round..150 + 5 * round);
        world.log(upserts.into_iter().map(Change::Upsert));
        world.publish(&node).await;
    }
    (world, tablet)
}

fn stamp_last_write(world: &World, time: u64) {
    let timestamp = Timestamp::of_device(time + 1, StreamId([0; 12]));
    world.model.lock().commits.last_mut().unwrap().changes[0].timestamp = timestamp;
}

async fn blobs(world: &World) -> BTreeMap<Path, Bytes> {
    let (folder, mut blobs) = (Path::from("published/north/blobs"), BTreeMap::new());
    for meta in world.objects.list(Some(&folder)).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = world.objects.get(&meta.location).await.unwrap().bytes().await.unwrap();
        blobs.insert(meta.location, bytes);
    }
    blobs
}

/// Writes every kind of change to single records, over many versions, and syncs `tablet` and a new one.
async fn check_goes_on(world: &mut World, node: &Publisher, mut tablet: Tablet) {
    for round in 0..8 {
        let upserts = world.records(20 * round..20 * round + 10);
        let delete = Change::Delete((20 * round + 10).to_string());
        world.log(upserts.into_iter().map(Change::Upsert).chain([delete]));
        world.publish(node).await;
    }
    tablet.sync(world, node).await;
    Tablet::new("bo").sync(world, node).await;
}

#[tokio::test(start_paused = true)]
async fn any_blob_of_a_kept_snapshot_is_made_again_byte_for_byte() {
    let ((mut world, _), mut repaired) = (written_region().await, 0);
    let sound = blobs(&world).await;
    for (path, bytes) in sound.iter().filter(|(path, _)| !path.as_ref().ends_with("-part")) {
        for is_cut in [false, true] {
            match is_cut {
                true => drop(world.objects.put(path, bytes.slice(..8).into()).await.unwrap()),
                false => world.objects.delete(path).await.unwrap(),
            }
            let region = world.node().region(REGION);
            for slot in region.chain.read(1, region.refresh().await.unwrap().number).await.unwrap()
            {
                _ = super::super::verify::read_unseen(
                    &region.blobs,
                    &slot.entry,
                    &Mutex::default(),
                )
                .await;
            }
            // A blob may hold only runs that its own draft merged away.
            if region.repair(&world.model).await.unwrap() {
                repaired += 1;
                assert!(blobs(&world).await == sound, "{path} is not as it was");
            }
            world.objects.put(path, bytes.clone().into()).await.unwrap();
        }
    }
    assert!(repaired >= 20, "{repaired}");
}

#[tokio::test(start_paused = true)]
async fn a_region_that_has_lost_all_blobs_but_its_imports_goes_on_and_is_whole_again() {
    let (mut world, tablet) = written_region().await;
    for path in blobs(&world).await.into_keys().filter(|path| !path.as_ref().ends_with("-part")) {
        world.objects.delete(&path).await.unwrap();
    }
    let node = world.node();
    check_goes_on(&mut world, &node, tablet).await;
    let exported: Vec<_> = node.region(REGION).export().try_concat().await.unwrap();
    assert_eq!(exported.len(), world.model.lock().records.len());
}

/// Flips a bit of `extent`, and makes later nodes unable to draft its blob again.
pub(super) async fn lose(world: &mut World, region: &Publication, extent: Extent) {
    let (path, read) =
        (region.blobs.path(extent.blob), region.blobs.read_one(extent).await.unwrap());
    let mut bytes = blobs(world).await[&path].to_vec();
    let at = bytes.windows(read.len()).rposition(|window| window == read).unwrap();
    bytes[at] ^= 1;
    world.objects.put(&path, bytes.into()).await.unwrap();
    world.tuning.block_bytes *= 2;
}

/// The oldest index of each tree that a region can do without, and its centroids.
fn dispensable(snapshot: &Snapshot) -> Vec<Extent> {
    let Trees { catalog, cells, table, anchors, anchor_uses, packs, links, .. } = &snapshot.trees;
    let trees = [catalog, cells, table, anchors, anchor_uses, packs, links];
    trees.iter().map(|tree| tree.runs()[0].index).chain(snapshot.centroids).collect()
}

#[tokio::test(start_paused = true)]
async fn codes_packs_and_centroids_that_are_lost_for_good_are_replaced() {
    for place in 0..8 {
        println!("extent {place}");
        let (mut world, tablet) = written_region().await;
        let region = world.node().region(REGION);
        let extent = dispensable(&region.refresh().await.unwrap())[place];
        lose(&mut world, &region, extent).await;
        let node = world.node();
        // Reads find what no write needs.
        let region = node.region(REGION);
        _ = region.blobs.read_one(extent).await;
        // Either the draft comes out differently, or the log no longer has its commits.
        let collected = ModelLog::default();
        region.repair([&world.model, &collected][place % 2]).await.unwrap();
        assert_eq!(region.blobs.damage.lost_blobs(), 1);
        check_goes_on(&mut world, &node, tablet).await;
        let faults = region.verify().await.unwrap();
        assert!(faults.iter().all(|fault| fault.contains("in an earlier version")), "{faults:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_region_that_has_lost_originals_goes_on_with_few_runs_and_reports_them() {
    let (mut world, tablet) = written_region().await;
    remove_parts(&world).await;
    let node = world.node();
    let again = world.records(30..60);
    world.import(&node, again).await;
    check_goes_on(&mut world, &node, tablet).await;

    let region = node.region(REGION);
    assert!(region.refresh().await.unwrap().trees.originals.runs().len() < 10);
    assert!(matches!(region.first_absent(&["19".into()]).await, Err(Error::Damaged(_))));
    assert!(!region.verify().await.unwrap().is_empty());
}

/// A log that has collected its slots up to this one, so that no snapshot of them can be drafted again.
struct CollectedUpTo<'a>(&'a ModelLog, u64);

#[async_trait::async_trait]
impl History for CollectedUpTo<'_> {
    async fn devices_of_format_1(&self) -> Result<Vec<String>> {
        self.0.devices_of_format_1().await
    }

    async fn floor(&self) -> Result<u64> {
        Ok(self.1 + 1)
    }

    async fn after(&self, slot: u64) -> Result<Vec<Commit>> {
        if slot < self.1 { Err(Error::Gone("collected".into())) } else { self.0.after(slot).await }
    }
}

/// Has `region` meet all damage to its newest snapshot, and give up on it.
async fn find_losses(region: &Publication) {
    let (newest, collected) = (region.refresh().await.unwrap(), ModelLog::default());
    for run in newest.every_tree().into_values().flat_map(|tree| tree.runs()) {
        for block in run.blocks(&region.blobs).await.unwrap_or_default().iter() {
            _ = region.blobs.read_one(block.extent).await;
        }
    }
    region.repair(&collected).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_blob_that_is_lost_for_good_stops_its_region() {
    let count = blobs(&written_region().await.0).await.len();
    for (place, harm) in (0..count).flat_map(|at| ["removed", "cut", "flipped"].map(|it| (at, it)))
    {
        let ((mut world, mut ada), mut bo) = (written_region().await, Tablet::new("bo"));
        let sound = world.node();
        std::mem::swap(&mut bo.replica, &mut ada.replica);
        ada.sync(&world, &sound).await;
        let (path, bytes) = blobs(&world).await.into_iter().nth(place).unwrap();
        println!("{path} is {harm}");
        let (middle, mut bytes) = (bytes.len() / 2, bytes.to_vec());
        bytes[middle] ^= 1;
        bytes.truncate(if harm == "cut" { middle } else { usize::MAX });
        match harm {
            "removed" => world.objects.delete(&path).await.unwrap(),
            _ => drop(world.objects.put(&path, bytes.into()).await.unwrap()),
        }

        let (node, published) = (world.node(), world.model.lock().commits.len() as u64);
        let region = node.region(REGION);
        for round in 0..4 {
            world.log([Change::DeviceDelete(format!("ada/{round}"))]);
            stamp_last_write(&world, 9);
            let upserts = world.records(40 * round..40 * round + 5);
            let delete = Change::Delete((40 * round + 10).to_string());
            world.log(upserts.into_iter().map(Change::Upsert).chain([delete]));
            // Writes meet the damage by themselves at first. Reads then find what no write needs.
            if round == 3 {
                find_losses(&region).await;
                world.retrain(&node).await;
            }
            let log = CollectedUpTo(&world.model, published);
            region.publish(&log, Goal::Version(world.head())).await.unwrap();
        }
        for mut tablet in [ada, bo, Tablet::new("di")] {
            tablet.sync(&world, &node).await;
        }
    }
}

async fn remove_parts(world: &World) {
    for path in blobs(world).await.into_keys().filter(|path| path.as_ref().ends_with("-part")) {
        world.objects.delete(&path).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn importing_the_records_of_lost_originals_again_makes_a_region_whole() {
    let (mut world, mut tablet) = written_region().await;
    remove_parts(&world).await;
    let (node, again) = (world.node(), world.records(0..140));
    world.import(&node, again).await;
    world.publish(&node).await;
    tablet.sync(&world, &node).await;
    let exported: Vec<_> = world.node().region(REGION).export().try_concat().await.unwrap();
    assert_eq!(exported.len(), world.model.lock().records.len());
    assert!(exported.iter().all(|record| world.model.lock().records[&record.id] == *record));
}

/// A region whose last write is an import that has lost its parts.
async fn with_lost_import() -> World {
    let mut world = World::new(1, PublishTuning::tiny());
    let (node, records) = (world.node(), world.records(0..50));
    world.import(&node, records).await;
    remove_parts(&world).await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_logged_import_whose_part_is_lost_is_refused_and_stops_no_region() {
    let mut world = with_lost_import().await;
    let (region, import) = (world.node().region(REGION), world.head());
    let publish = region.publish(&world.model, Goal::Version(import));
    let refusal = region.publish_import(import, publish).await.unwrap_err();
    assert!(refusal.to_string().ends_with("import again"), "{refusal}");
    let (node, record) = (world.node(), world.record("a".into()));
    world.log([Change::Upsert(record)]);
    assert_eq!(world.publish(&node).await.count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_logged_import_that_has_lost_a_part_and_its_caller_stops_no_region() {
    let mut world = with_lost_import().await;
    let (node, import) = (world.node(), world.head());
    assert_eq!(world.publish(&node).await.count, 0);
    assert_eq!(node.region(REGION).skipped_rollbacks(import).await.unwrap(), [import]);
}

#[tokio::test(start_paused = true)]
async fn superseded_blobs_are_collected_though_an_index_of_originals_is_lost() {
    let (mut world, tablet) = written_region().await;
    let node = node_without(&mut world, |trees| [&trees.originals]).await;
    check_goes_on(&mut world, &node, tablet).await;
    let before = blobs(&world).await;
    tokio::time::sleep(world.tuning.version_retention).await;
    node.region(REGION).collect().await.unwrap();
    let after = blobs(&world).await;
    let collected = Vec::from_iter(before.keys().filter(|path| !after.contains_key(path)));
    assert!(!collected.is_empty() && !collected.iter().any(|it| it.as_ref().ends_with("-part")));
}

/// Checks an erasure after some `harm` to the imported parts, and that putting those back mends the region.
async fn check_erased_despite(harm: impl AsyncFn(&World)) {
    let (mut world, _) = written_region().await;
    // The first is among the lost originals, and the second is not.
    let deleted = ["0", "145"].map(|id| world.model.lock().records[id].clone());
    world.log(deleted.iter().map(|record| Change::Delete(record.id.clone())));
    let sound = world.node();
    world.publish(&sound).await;
    let backup = blobs(&world).await;
    harm(&world).await;
    for _ in 0..8 {
        tokio::time::sleep(world.tuning.erase_every).await;
        world.node().region(REGION).collect().await.unwrap();
    }
    for (path, bytes) in blobs(&world).await {
        for payload in deleted.iter().map(|record| record.payload.as_bytes()) {
            assert!(
                !bytes.windows(payload.len()).any(|window| window == payload),
                "{path} has a deleted record"
            );
        }
    }

    for (path, bytes) in backup.into_iter().filter(|(path, _)| path.as_ref().ends_with("-part")) {
        world.objects.put(&path, bytes.into()).await.unwrap();
    }
    let exported: Vec<_> = world.node().region(REGION).export().try_concat().await.unwrap();
    let exported = BTreeMap::from_iter(exported.into_iter().map(|it| (it.id.clone(), it)));
    assert!(exported == world.model.lock().records);
}

#[tokio::test(start_paused = true)]
async fn a_region_that_has_lost_originals_is_erased() {
    check_erased_despite(remove_parts).await;
}

#[tokio::test(start_paused = true)]
async fn deleted_records_that_share_a_blob_with_damaged_originals_are_erased() {
    let cut_parts = async |world: &World| {
        for (path, bytes) in blobs(world).await {
            if path.as_ref().ends_with("-part") {
                world.objects.put(&path, bytes.slice(..bytes.len() / 2).into()).await.unwrap();
            }
        }
    };
    check_erased_despite(cut_parts).await;
}

/// A node that knows the oldest index of each of some `trees` to be lost.
async fn node_without<const N: usize>(
    world: &mut World,
    trees: fn(&Trees) -> [&Tree; N],
) -> Publisher {
    let region = world.node().region(REGION);
    for tree in trees(&region.refresh().await.unwrap().trees) {
        lose(world, &region, tree.runs()[0].index).await;
    }
    let node = world.node();
    find_losses(&node.region(REGION)).await;
    node
}

#[tokio::test(start_paused = true)]
async fn only_the_changes_that_need_what_is_gone_for_good_are_refused() {
    let (mut world, _) = written_region().await;
    let node = node_without(&mut world, |trees| [&trees.timestamps, &trees.receipts]).await;
    let region = node.region(REGION);
    let delete = |id: &'static str| move || Ok([Change::Delete(id.into())].into_iter());
    let refusal = region.rehearse_changes(delete("ada/0"), &world.model).await.unwrap_err();
    assert!(refusal.to_string().ends_with("from a backup"), "{refusal}");
    region.rehearse_changes(delete("10"), &world.model).await.unwrap();
    world.log([Change::Delete("10".into())]);
    let count = world.publish(&node).await.count;
    assert_eq!(count as usize, world.model.lock().records.len());
}

#[tokio::test(start_paused = true)]
async fn a_tablet_goes_on_getting_receipts_of_format_1_after_those_that_it_has_are_lost() {
    let (mut world, mut tablet) = written_region().await;
    let sound = world.node();
    tablet.sync(&world, &sound).await;
    let node = node_without(&mut world, |trees| [&trees.receipts_v1]).await;
    world.log([Change::Delete("ada/0".into())]);
    check_goes_on(&mut world, &node, tablet).await;
}

#[tokio::test(start_paused = true)]
async fn a_tablet_gets_the_receipts_of_format_1_that_were_lost_before_it_fetched_them() {
    let (mut world, tablet) = written_region().await;
    let node = node_without(&mut world, |trees| [&trees.receipts_v1]).await;
    check_goes_on(&mut world, &node, tablet).await;
}

#[tokio::test(start_paused = true)]
async fn lost_receipts_of_format_1_tell_again_of_deletes_imports_and_rollbacks() {
    let (mut world, tablet) = written_region().await;
    let (sound, good, imported) = (world.node(), world.head(), world.record("ada/1".into()));
    world.log([Change::Delete("ada/0".into())]);
    world.log([Change::Rollback(Undo::to(good))]);
    world.publish(&sound).await;
    world.log([logged("ada", 0, 9, false)]);
    world.import(&sound, vec![imported]).await;
    world.publish(&sound).await;
    let node = node_without(&mut world, |trees| [&trees.receipts_v1]).await;
    check_goes_on(&mut world, &node, tablet).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_tablet_that_lacks_receipts_which_are_gone_from_the_log_too_is_told_no_version() {
    let ((mut world, behind), mut in_step) = (written_region().await, Tablet::new("ada"));
    let sound = world.node();
    in_step.sync(&world, &sound).await;
    let collected = world.model.lock().commits.len() as u64 - 3;
    world.log([Change::Delete("ada/0".into())]);
    world.publish(&sound).await;
    let node = node_without(&mut world, |trees| [&trees.receipts_v1]).await;
    world.log([Change::Delete("ada/1".into())]);
    let (region, log) = (node.region(REGION), CollectedUpTo(&world.model, collected));
    region.publish(&log, Goal::Version(world.head())).await.unwrap();

    let refusal = region.next("ada", &behind.poll(), world.head()).await.unwrap_err();
    assert!(refusal.to_string().contains("under a new name"), "{refusal}");
    let after = behind.receipts_through;
    let first_step = Resource::ReceiptsV2 { after, through: after + 2 };
    assert!(matches!(region.resource("ada", &first_step).await, Err(Error::Damaged(_))));
    world.log([logged("bo", 0, 1, true)]);
    check_goes_on(&mut world, &node, in_step).await;
}

/// A known issue: without those receipts, it would go on searching its own copies of deleted captures.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "under a new name")]
async fn a_tablet_whose_receipts_are_gone_from_the_log_too_goes_on_getting_deletes() {
    let (mut world, behind) = written_region().await;
    let collected = world.model.lock().commits.len() as u64 - 3;
    let node = node_without(&mut world, |trees| [&trees.receipts_v1]).await;
    world.log([Change::Delete("0".into())]);
    let (region, log) = (node.region(REGION), CollectedUpTo(&world.model, collected));
    region.publish(&log, Goal::Version(world.head())).await.unwrap();
    region.next("ada", &behind.poll(), world.head()).await.unwrap();
}

/// A region that has published patches of the record 0, whose original is lost, and of the sound 145.
/// It comes with a backup from before the loss.
async fn patched_after_loss() -> (World, Tablet, BTreeMap<Path, Bytes>) {
    let (mut world, mut tablet) = written_region().await;
    let backup = blobs(&world).await;
    world.log(["0", "145"].map(|id| Change::Patch { id: id.into(), payload: "1".into() }));
    remove_parts(&world).await;
    let node = world.node();
    world.publish(&node).await;
    tablet.sync(&world, &node).await;
    (world, tablet, backup)
}

async fn put_back(world: &World, backup: BTreeMap<Path, Bytes>) {
    for (path, bytes) in backup {
        world.objects.put(&path, bytes.into()).await.unwrap();
    }
}

/// Checks that a new node gives exactly the model's records, by every way of reading them.
async fn check_whole(world: &mut World, tablet: &mut Tablet) {
    let (node, records) = (world.node(), world.model.lock().records.clone());
    let region = node.region(REGION);
    world.publish(&node).await;
    tablet.sync(world, &node).await;
    let exported: Vec<_> = region.clone().export().try_concat().await.unwrap();
    let part = region.stage(part_of(&exported)).await.unwrap();
    assert_eq!(region.preview_import(&[part], &[]).await.unwrap().changed, 0);
    assert!(BTreeMap::from_iter(exported.into_iter().map(|it| (it.id.clone(), it))) == records);
    assert_eq!(region.record("0").await.unwrap().as_ref(), records.get("0"));
    let faults = region.verify().await.unwrap();
    assert!(faults.iter().all(|fault| fault.contains("in an earlier version")), "{faults:?}");
}

#[tokio::test(start_paused = true)]
async fn a_patch_is_published_though_its_original_is_lost_just_after_it_was_confirmed() {
    let (mut world, mut tablet, backup) = patched_after_loss().await;
    let region = world.node().region(REGION);
    assert!(matches!(region.record("0").await, Err(Error::Damaged(_))));
    assert_eq!(region.record("145").await.unwrap().unwrap().payload, "1");
    put_back(&world, backup).await;
    check_whole(&mut world, &mut tablet).await;
}

#[tokio::test(start_paused = true)]
async fn rollbacks_undo_and_bring_back_the_patch_of_an_original_that_was_lost() {
    let (mut world, mut tablet, backup) = patched_after_loss().await;
    put_back(&world, backup).await;
    for version in [world.head() - 1, world.head(), world.head() - 1] {
        world.log([Change::Rollback(Undo::to(version))]);
        check_whole(&mut world, &mut tablet).await;
    }
}

#[tokio::test(start_paused = true)]
async fn encoding_a_region_again_keeps_the_patch_of_an_original_that_was_lost() {
    let (mut world, mut tablet, backup) = patched_after_loss().await;
    put_back(&world, backup).await;
    let node = node_without(&mut world, |trees| [&trees.cells]).await;
    world.log([Change::Rollback(Undo::to(world.head()))]);
    world.publish(&node).await;
    check_whole(&mut world, &mut tablet).await;
}

#[tokio::test(start_paused = true)]
async fn the_payload_that_a_patch_replaced_is_erased_once_its_lost_original_is_back() {
    let (mut world, mut tablet, backup) = patched_after_loss().await;
    let before = world.head() - 1;
    let replaced = world.model.lock().versions[&before]["0"].payload.clone();
    put_back(&world, backup).await;
    world.log([Change::Delete("1".into())]);
    check_whole(&mut world, &mut tablet).await;
    for _ in 0..8 {
        tokio::time::sleep(world.tuning.erase_every).await;
        world.node().region(REGION).collect().await.unwrap();
    }
    for (path, bytes) in blobs(&world).await {
        assert!(!bytes.windows(replaced.len()).any(|it| it == replaced.as_bytes()), "{path}");
    }
    check_whole(&mut world, &mut tablet).await;
}

#[tokio::test(start_paused = true)]
async fn importing_again_mends_a_patched_record_without_its_original_or_its_pending_payload() {
    for loses_payload in [false, true] {
        let (mut world, mut tablet, _) = patched_after_loss().await;
        let node = match loses_payload {
            true => node_without(&mut world, |trees| [&trees.pending_payloads]).await,
            false => world.node(),
        };
        let again = world.records(0..140);
        world.import(&node, again).await;
        world.publish(&node).await;
        check_whole(&mut world, &mut tablet).await;
    }
}

/// A log whose first read never returns.
struct HangsOnce<'a>(&'a ModelLog, AtomicBool);

#[async_trait::async_trait]
impl History for HangsOnce<'_> {
    async fn devices_of_format_1(&self) -> Result<Vec<String>> {
        self.0.devices_of_format_1().await
    }

    async fn floor(&self) -> Result<u64> {
        self.0.floor().await
    }

    async fn after(&self, slot: u64) -> Result<Vec<Commit>> {
        if !self.1.swap(true, Relaxed) {
            std::future::pending::<()>().await;
        }
        self.0.after(slot).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_stuck_publish_shows_its_stage_and_age_and_starts_again() {
    let mut world = World::new(1, PublishTuning::tiny());
    let (node, records) = (world.node(), world.records(0..5));
    world.log(records.into_iter().map(Change::Upsert));
    let (region, log) = (node.region(REGION), HangsOnce(&world.model, AtomicBool::new(false)));
    let metrics = || {
        node.update_metrics();
        node.shared.context.metrics.text()
    };
    let while_stuck = async {
        tokio::time::sleep(Duration::from_secs(30)).await;
        metrics()
    };
    let publish =
        tokio::time::timeout(Duration::from_secs(100), region.publish(&log, Goal::Version(1)));
    let (published, while_stuck) = tokio::join!(biased; publish, while_stuck);
    assert_eq!(published.unwrap().unwrap().manifest.count, 5);
    assert!(
        while_stuck.contains("publish_stage_seconds{stage=\"reading_log\"} 30.0"),
        "{while_stuck}"
    );
    assert!(metrics().contains("publish_restarts_total 1"));
    assert!(metrics().contains("publishes{stage=\"reading_log\"} 0"));
}

#[tokio::test(start_paused = true)]
async fn a_publish_that_waits_long_for_its_turn_is_not_started_again() {
    let mut world = World::new(1, PublishTuning::tiny());
    let (node, records) = (world.node(), world.records(0..5));
    world.log(records.into_iter().map(Change::Upsert));
    let context = &node.shared.context;
    let turns =
        context.jobs.drafts.reserve("", "others", cellsync_store::limits::bounds::DRAFTS).await;
    let others = async move {
        tokio::time::sleep(Duration::from_secs(1000)).await;
        drop(turns);
    };
    assert_eq!(tokio::join!(biased; world.publish(&node), others).0.count, 5);
    assert_eq!(context.metrics.publish_restarts.get(), 0);
}
