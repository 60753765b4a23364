//! The feed of a region that the lost store deleted, if a tablet meets a snapshot before `restore`.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_sent_again_goes_with_its_region_and_a_new_one_stays() {
    for has_new_capture in [false, true] {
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
        tablet.capture(&node, 2).await;

        tablet.capture(&restored, 1).await;
        if has_new_capture {
            tablet.upload(&restored, &[], &[Tablet::frame((2, 1), None, &[add("3")])]).await;
        }
        for _ in 0..2 {
            restore(&restored, &lost, false).await.unwrap();
            let (feed, records) = match has_new_capture {
                true => (vec!["t/3", "t/2"], "t%2F2 t%2F3"),
                false => (vec!["t/2"], "t%2F2"),
            };
            assert_eq!(restored.captured("north").await, feed);
            assert_eq!(present(&restored, "a t%2F1 t%2F2 t%2F3").await, records);
        }
    }
}
