//! Publishing on after blobs are damaged or removed, and after a publish gets stuck.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use super::super::snapshot::{Snapshot, Trees};
use super::super::storage::Extent;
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
        let upserts = world.records(140 + 5 * round..150 + 5 * round);
        world.log(upserts.into_iter().map(Change::Upsert));
        world.publish(&node).await;
    }
    (world, tablet)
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
    for path in blobs(&world).await.into_keys().filter(|path| path.as_ref().ends_with("-part")) {
        world.objects.delete(&path).await.unwrap();
    }
    let node = world.node();
    let again = world.records(30..60);
    world.import(&node, again).await;
    check_goes_on(&mut world, &node, tablet).await;

    let region = node.region(REGION);
    assert!(region.refresh().await.unwrap().trees.originals.runs().len() < 10);
    assert!(matches!(region.first_absent(&["19".into()]).await, Err(Error::Damaged(_))));
    assert!(!region.verify().await.unwrap().is_empty());
}

/// A log whose first read never returns.
struct HangsOnce<'a>(&'a ModelLog, AtomicBool);

#[async_trait::async_trait]
impl History for HangsOnce<'_> {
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
    let turns = context.jobs.small_publishes.acquire_many(4).await;
    let others = async move {
        tokio::time::sleep(Duration::from_secs(1000)).await;
        drop(turns);
    };
    assert_eq!(tokio::join!(biased; world.publish(&node), others).0.count, 5);
    assert_eq!(context.metrics.publish_restarts.get(), 0);
}
