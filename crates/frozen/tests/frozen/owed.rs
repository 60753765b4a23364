//! Tablets that owe the cloud a write out of the usual turn.

use cellsync::Device;
use cellsync_frozen::Recorder;
use cellsync_frozen::story::owed::*;

use super::{MOVED, OUTAGE};
use crate::*;

/// The story's cloud and tablet, once they have synced.
async fn synced(story: Release) -> (Cloud, Engine, TempDir) {
    let (dir, cloud) = (story.copy_of("tablet"), story.cloud("store").await);
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    let tablet = story.tablet(&dir, Arc::new(Recorder::to(cloud.clone())));
    assert!(tablet.status().pending > 0);
    sync(&tablet).await;
    (cloud, tablet, dir)
}

#[tokio::test(start_paused = true)]
async fn captures_that_uploads_stepped_over_arrive_once_and_the_deleted_one_stays_deleted() {
    let (cloud, tablet, _dir) = synced(OUTAGE).await;
    let mut arrived = feed(&cloud).await;
    assert!(!arrived.is_sorted(), "none was sent out of turn");
    arrived.sort_unstable();
    assert_eq!(arrived, Vec::from_iter(EARLIER.chain(LATER)));
    let live = EARLIER.chain(LATER).filter(|&n| n != DELETED).collect();
    assert_eq!(exported(&cloud, "north").await, live);
    assert_holds(&tablet, &live);
}

#[tokio::test(start_paused = true)]
async fn an_unsent_delete_reaches_the_region_that_the_tablet_has_left() {
    let (cloud, tablet, _dir) = synced(MOVED).await;
    assert_eq!(exported(&cloud, "north").await, EARLIER.filter(|&n| n != DELETED).collect());
    assert_eq!(exported(&cloud, "south").await, LATER.collect());
    assert_holds(&tablet, &LATER.collect());
}

#[tokio::test(start_paused = true)]
async fn a_backup_serves_no_tablet_until_it_is_restored() {
    let (dir, cloud) = (MOVED.copy_of("tablet"), MOVED.cloud("backup").await);
    let tablet = MOVED.tablet(&dir, Arc::new(Recorder::to(cloud.clone())));
    tablet.sync(SyncOptions::within(Duration::from_secs(60))).await.unwrap_err();
    assert!(tablet.status().last_error.unwrap().contains("cellsync restore"));

    cloud.restore_after(read_files(&MOVED.path("store")).unwrap()).await.unwrap();
    sync(&tablet).await;
    assert_eq!(exported(&cloud, "north").await, EARLIER.filter(|&n| n != DELETED).collect());
    assert_holds(&tablet, &LATER.collect());
}
