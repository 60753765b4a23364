//! Today's tablet and node, on the folder and the store of an earlier release.

use cellsync_frozen::Recorder;
use cellsync_frozen::story::*;

use super::RELEASE;
use crate::*;

#[tokio::test(start_paused = true)]
async fn the_old_folder_syncs_with_the_old_store_when_both_are_upgraded() {
    let (dir, cloud) = (RELEASE.copy_of("tablet"), RELEASE.cloud("store").await);
    let tablet = RELEASE.tablet(&dir, Arc::new(Recorder::to(cloud.clone())));
    sync(&tablet).await;
    assert_holds(&tablet, &after_sync());
    assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED.chain(PENDING)));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_from_before_the_upgrade_is_found_to_have_gone_back() {
    let dir = RELEASE.copy_of("tablet");
    sync(&RELEASE.tablet(&dir, Arc::new(Recorder::to(RELEASE.cloud("store").await)))).await;

    let snapshot = RELEASE.cloud("store").await;
    let tablet = RELEASE.tablet(&dir, Arc::new(Recorder::to(snapshot.clone())));
    _ = tablet.sync(SyncOptions::within(Duration::from_secs(60))).await;
    let status = snapshot.call("GET /v1/status", Value::Null).await.unwrap();
    assert!(status["warnings"].to_string().contains("gone back"), "{status}");
}
