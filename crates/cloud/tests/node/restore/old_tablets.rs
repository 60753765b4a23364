//! The captures of a tablet of 0.2.0, which a restore carries over by other means as they have no times.

use super::carrying::promoted;
use super::damage::damage;
use super::snapshots::{RECORD, cloud};
use super::*;

#[tokio::test(start_paused = true)]
async fn a_tablet_sends_again_the_capture_of_a_damaged_slot_though_later_ones_can_be_read() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let restored = lost.backup_by_command(&node).await.start_idle().await;
    let frames = [(2, add("2")), (3, delete("1")), (4, add("4"))]
        .map(|(seq, write)| OldTablet::frame((1, seq), Some((1, seq - 1)), &[write]));
    for frame in frames.chunks(1) {
        tablet.upload(&node, &[], frame).await;
    }
    damage(&lost, "regions/north", 2, false).await;

    restore_accepting(&restored, &lost, "the writes to north").await;
    assert_eq!(present(&restored, "t%2F1").await, "");
    assert_eq!(tablet.upload(&restored, &[1], &[]).await.marks, [1]);
    tablet.upload(&restored, &[], &frames).await;
    assert_eq!(restored.captured("north").await, ["t/1", "t/2", "t/4"]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_shared_capture_ends_no_newer_held_one_with_its_key() {
    let (lost, node, tablet) = cloud().await;
    let tablet = OldTablet::from(tablet);
    let (backup, spare) = (lost.backup(), lost.backup());
    tablet.capture(&node, 1).await;

    // The tablet has been imaged again, so it doesn't know that it has used the key.
    let restored = backup.start_idle().await;
    restored.hold("north").await;
    let newer = add_with("1", "\"newer\"");
    tablet.upload(&restored, &[], &[OldTablet::frame((2, 1), None, &[newer])]).await;
    restore(&restored, &lost, false).await.unwrap();
    let restored_again = spare.start_idle().await;
    restore(&restored_again, &backup, false).await.unwrap();
    for node in [restored, restored_again] {
        assert_eq!(node.get(RECORD).await["payload"], json!({"key": "1"}));
        assert!(promoted(&node, "t/1").await);
        assert_eq!(node.get(RECORD).await["payload"], "newer");
    }
}
