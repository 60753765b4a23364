//! The feed of a region that the lost store deleted, if a tablet meets the backup before `restore`.

use super::*;

/// A lost cloud that has deleted `north` with the capture `t/1` and made it again, its node, its
/// tablet, and a node on a backup from before all that, which has been sent `t/1` again.
async fn remade_region() -> (Cluster, Member, Tablet, Member) {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("south", &["a"]).await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let restored = lost.backup().start_idle().await;
    tablet.capture(&node, 1).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    node.ok("PUT /v1/regions/north", json!({})).await;
    tablet.capture(&restored, 1).await;
    (lost, node, tablet, restored)
}

#[tokio::test(start_paused = true)]
async fn a_tablets_early_delete_brings_no_capture_back_into_a_deleted_regions_feed() {
    let (lost, node, tablet, restored) = remade_region().await;
    let later = [Tablet::frame((1, 2), None, &[add("2"), add("3")])];
    tablet.upload(&node, &[], &later).await;
    tablet.upload(&restored, &[], &[Tablet::frame((2, 1), None, &[delete("2")])]).await;
    for _ in 0..2 {
        restore(&restored, &lost, false).await.unwrap();
        assert_eq!(restored.captured("north").await, ["t/2", "t/3"]);
        assert_eq!(present(&restored, "a t%2F1 t%2F2 t%2F3").await, "t%2F3");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the feed has a capture of the deleted region")]
async fn a_tablets_early_add_brings_no_capture_back_into_a_deleted_regions_feed() {
    let (lost, _, tablet, restored) = remade_region().await;
    tablet.capture(&restored, 2).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "a t%2F1 t%2F2").await, "t%2F2");
    let feed = restored.captured("north").await;
    assert_eq!(feed, ["t/2"], "the feed has a capture of the deleted region");
}
