//! Deletes and held captures, in a snapshot that has taken a write before its restore.

use cellsync::SyncOptions;
use serde_json::{Value, json};

use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_lost_deletion_ends_held_captures_whose_slots_are_collected_and_spares_later_ones() {
    let mut site = Site::new("hold").await;
    site.insert("s", [0]).await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    tablet.sync().await;
    let cursor = site.call("GET", "regions/r/captures", Value::Null).await["next"].take();
    site.call("POST", "regions/r/captures/ack", json!({"cursor": cursor})).await;
    site.keep_up_for(33 * 24 * 60 * MINUTE).await;
    assert!(site.feed("r").await.is_empty());

    let (snapshot, lost) = (site.store.fork(), site.store.clone());
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    site.call("DELETE", "regions/r", Value::Null).await;
    site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
    site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
    site.go_back_to(snapshot).await;
    site.insert("r", [60]).await;
    tablet.add([103]);
    tablet.sync().await;

    site.restore_after(lost).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set([60, 103]));
    let answer = site.call("POST", "regions/r/promote", json!({"ids": ["t/103"]})).await;
    assert_eq!(answer["promoted"], json!(["t/103"]));
}

#[tokio::test(start_paused = true)]
async fn a_delete_after_the_restore_ends_no_correction_that_the_lost_store_still_awaited() {
    let mut site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await;
    tablet.add(100..160);
    tablet.sync().await;
    let (snapshot, lost) = (site.store.fork(), site.store.clone());
    for number in 100..160 {
        tablet.engine.delete(&[&format!("t/{number}")]).unwrap();
        tablet.try_add(&number.to_string(), number + 100).unwrap();
    }
    while tablet.engine.status().pending > 60 {
        let short = SyncOptions { max_bytes: Some(20_000), ..SyncOptions::within(MINUTE) };
        tablet.engine.sync(short).await.unwrap_err();
    }

    site.go_back_to(snapshot).await;
    site.delete(&["r0"]).await;
    site.restore_after(lost).await;
    assert!(!site.feed("r").await.contains(&250));
    site.delete(&["t/150"]).await;
    tablet.sync().await;
    assert!(tablet.found().contains(&250));
}
