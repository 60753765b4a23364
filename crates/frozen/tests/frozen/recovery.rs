//! What a release left after a restore, rollbacks, new tokens and downloads that were cut.

use cellsync::Device;
use cellsync_frozen::Recorder;
use cellsync_frozen::story::IMPORTED;
use cellsync_frozen::story::recovery::*;

use super::RECOVERY as RELEASE;
use crate::*;

/// A tablet on a copy of a frozen folder, or on an empty one.
fn tablet(cloud: &Cloud, folder: Option<&str>, token: &str) -> (Engine, Arc<Recorder>, TempDir) {
    let dir = folder.map_or_else(|| tempfile::tempdir().unwrap(), |name| RELEASE.copy_of(name));
    let link = Arc::new(Recorder::to(cloud.clone()));
    (open_tablet(dir.path(), &RELEASE.token(token), link.clone(), 7).unwrap(), link, dir)
}

/// Checks that the token which was replaced is refused, and that the wiped one is told so.
async fn assert_tokens_are_ended(cloud: &Cloud) {
    for (token, is_wiped) in [("retired", false), ("wiped", true)] {
        let (tablet, ..) = &tablet(cloud, None, token);
        tablet.sync(SyncOptions::within(Duration::from_secs(60))).await.unwrap_err();
        assert_eq!((tablet.status().count, tablet.status().wiped), (0, is_wiped), "{token}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_restored_store_has_every_record_capture_and_revocation() {
    let cloud = RELEASE.cloud("store").await;
    assert_eq!(exported(&cloud, "north").await, in_cloud());
    assert_eq!(feed(&cloud).await, Vec::from_iter(captures()));
    assert_eq!(cloud.call("GET /v1/verify", json!({})).await.unwrap()["faults"], json!([]));
    assert!(cloud.call("GET /v1/regions/gone", json!({})).await.is_err());
    assert_tokens_are_ended(&cloud).await;

    let after = format!("GET /v1/regions/north/captures?after={}", RELEASE.text("feed.cursor"));
    let page = cloud.call(&after, json!({})).await.unwrap();
    assert_eq!(number(&page["captures"][0]), STORED.start + 8);
    let audit = cloud.call("GET /v1/audit", json!({})).await.unwrap()["entries"].to_string();
    for action in ["import", "create_key", "rollback", "restore", "promote", "delete_region"] {
        assert!(audit.contains(action), "{action} is not in {audit}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_restored_store_takes_a_rollback_and_a_promotion() {
    let cloud = RELEASE.cloud("store").await;
    let version = serde_json::from_str(&RELEASE.text("before-last.json")).unwrap();
    cloud.call("POST /v1/regions/north/rollback", version).await.unwrap();
    let more = [STORED.end - 1, SENT_AGAIN.start];
    cloud
        .call("POST /v1/regions/north/promote", json!({"ids": more.map(story::id)}))
        .await
        .unwrap();
    assert_eq!(exported(&cloud, "north").await, before_last().into_iter().chain(more).collect());
}

#[tokio::test(start_paused = true)]
async fn the_backup_is_restored_with_what_the_lost_store_knew() {
    let cloud = RELEASE.cloud("backup").await;
    cloud.restore_after(read_files(&RELEASE.path("lost")).unwrap()).await.unwrap();
    assert_eq!(exported(&cloud, "north").await, (DELETED.end..IMPORTED.end).collect());
    assert_tokens_are_ended(&cloud).await;
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_in_a_snapshot_does_not_stop_a_restore_with_no_node() {
    let (backup, lost) = (RELEASE.copy_of("backup"), RELEASE.copy_of("lost"));
    assert!(backup.path().join("nodes").read_dir().unwrap().next().is_some());
    let [backup, lost] = [&backup, &lost].map(store_at);
    let restored = backup.restore_after(lost, Default::default()).await.unwrap();
    assert!(restored.carried.unwrap().deletes > 0);
}

#[tokio::test(start_paused = true)]
async fn downloads_that_were_cut_go_on_from_where_they_stopped() {
    let cloud = RELEASE.cloud("store").await;
    for (name, own) in [("tablet", Vec::from_iter(captures())), ("newcomer", Vec::new())] {
        assert_eq!(Device::verify(RELEASE.copy_of(name)).unwrap(), [""; 0]);
        let (tablet, link, _dir) = tablet(&cloud, Some(name), name);
        match own.is_empty() {
            true => assert!(tablet.status().versions.is_empty()),
            false => assert_holds(&tablet, &before_last().into_iter().chain(own.clone()).collect()),
        }
        sync(&tablet).await;
        assert_holds(&tablet, &in_cloud().into_iter().chain(own).collect());
        let is_resumed = |exchange: &cellsync_frozen::Exchange| {
            exchange.status == 206
                || exchange.path.split_once("offset=").is_some_and(|(_, offset)| offset != "0")
        };
        assert!(link.exchanges().iter().any(is_resumed), "{name} began again");
    }
}
