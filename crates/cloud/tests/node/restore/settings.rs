//! No restore changes a capture mode.

use super::*;

const NORTH: &str = "PUT /v1/regions/north";

async fn mode(node: &Member, region: &str) -> Value {
    node.get(&format!("/v1/regions/{region}")).await["captures"].take()
}

#[tokio::test(start_paused = true)]
async fn the_mode_for_new_regions_is_the_one_that_was_chosen_last() {
    for is_chosen_again in [false, true] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        let (first, last) = if is_chosen_again { ("hold", "share") } else { ("share", "hold") };
        node.ok("PUT /v1/collection", json!({"captures": first})).await;
        let restored = lost.backup().start_idle().await;
        node.ok("PUT /v1/collection", json!({"captures": last})).await;
        for mode in ["share", "hold"].into_iter().filter(|_| is_chosen_again) {
            restored.ok("PUT /v1/collection", json!({"captures": mode})).await;
        }
        restore(&restored, &lost, false).await.unwrap();
        restored.upsert("new", &["a"]).await;
        assert_eq!(mode(&restored, "new").await, "hold");
    }
}

#[tokio::test(start_paused = true)]
async fn a_region_that_is_made_again_before_the_restore_keeps_only_a_mode_that_was_chosen() {
    let cases = [
        (None, Some("hold"), "share", "hold"),
        (None, Some("share"), "hold", "share"),
        (Some("hold"), Some("hold"), "share", "hold"),
        (Some("hold"), None, "share", "share"),
        (Some("share"), None, "hold", "hold"),
    ];
    for (default, chosen, lost_mode, expected) in cases {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.ok("PUT /v1/collection", json!({"captures": default})).await;
        node.upsert("south", &["a"]).await;
        let restored = lost.backup().start_idle().await;
        node.ok(NORTH, json!({"captures": lost_mode})).await;
        match chosen {
            Some(mode) => drop(restored.ok(NORTH, json!({"captures": mode})).await),
            None => drop(restored.upsert("north", &["a"]).await),
        }
        restore(&restored, &lost, false).await.unwrap();
        assert_eq!(mode(&restored, "north").await, expected, "{default:?}, {chosen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_region_that_holds_captures_shares_none_at_any_point_of_a_restore() {
    let lost = Cluster::new(Tuning { commit_bytes: 1, ..Tuning::default() });
    let node = lost.start_idle().await;
    node.hold("north").await;
    let (tablet, backup) = (Tablet::enroll(&node, "t", "north").await, lost.backup());
    node.ok(NORTH, json!({"captures": "share"})).await;
    tablet.capture(&node, 1).await;
    node.hold("north").await;

    let (slow, other) = (backup.start_idle().await, backup.start_idle().await);
    *slow.link.write_delay.lock() = Duration::from_millis(100);
    let watch = async {
        loop {
            assert_eq!(mode(&other, "north").await, "hold");
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    };
    tokio::select! {
        biased;
        carried = restore(&slow, &lost, false) => drop(carried.unwrap()),
        () = watch => {}
    }
    assert_eq!(present(&other, "t%2F1").await, "t%2F1");
}

#[tokio::test(start_paused = true)]
async fn captures_that_are_sent_again_keep_the_mode_that_they_were_confirmed_in() {
    for (before, after) in [("hold", "share"), ("share", "hold")] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.ok(NORTH, json!({"captures": before})).await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        let copy = lost.backup_by_command(&node).await;
        node.ok(NORTH, json!({"captures": after})).await;
        let writes = ["kept", "own", "office", "reused"].map(add);
        let later = [delete("own"), delete("reused"), add("reused")];
        let frames = [Tablet::frame((1, 1), None, &writes), Tablet::frame((1, 5), None, &later)];
        tablet.upload(&node, &[], &frames).await;
        node.ok(CHANGE, json!({"delete": ["t/office"]})).await;

        let restored = copy.start_idle().await;
        assert_eq!(tablet.send(&restored, Tablet::body(&[], &frames)).await.status(), 503);
        restore(&restored, &lost, false).await.unwrap();
        tablet.upload(&restored, &[], &frames).await;
        let (asked, live) = ("t%2Fkept t%2Fown t%2Foffice t%2Freused", "t%2Fkept t%2Freused");
        assert_eq!(present(&restored, asked).await, if after == "share" { live } else { "" });
        assert_eq!(restored.captured("north").await, node.captured("north").await);
        restored.promote_newest(writes.map(|write| format!("t/{}", write.key))).await;
        assert_eq!(present(&restored, asked).await, live);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_from_an_earlier_lost_store_puts_back_no_setting_of_a_later_one() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    let choose = async |node: &Member, mode: &str, region: &str| {
        node.ok(NORTH, json!({"captures": mode})).await;
        node.ok("PUT /v1/collection", json!({"captures": mode})).await;
        node.ok("PUT /v1/devices/t", json!({"regions": [region]})).await;
    };
    for region in ["north", "south", "west"] {
        node.upsert(region, &["a"]).await;
    }
    Tablet::enroll(&node, "t", "north").await;
    let (second, third) = (first.backup(), first.backup().start_idle().await);
    choose(&node, "share", "south").await;
    for region in ["north", "west"] {
        node.upsert(region, &["b"]).await;
        third.ok(&format!("PUT /v1/regions/{region}"), json!({"keep_captures": 5})).await;
    }
    third.ok("PUT /v1/regions/east", json!({})).await;
    let node = second.start_idle().await;
    restore(&node, &first, false).await.unwrap();
    choose(&node, "hold", "north").await;
    node.ok("DELETE /v1/regions/west", Value::Null).await;

    for lost in [&second, &first, &first] {
        restore(&third, lost, false).await.unwrap();
        let found = json!([
            mode(&third, "north").await,
            third.get("/v1/collection").await["captures"],
            third.get("/v1/devices/t").await["regions"],
            third.ask("GET /v1/regions/west", Value::Null).await.0,
        ]);
        assert_eq!(found, json!(["hold", "hold", ["north"], 404]));
    }
}
