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
async fn captures_that_are_sent_again_before_the_restore_keep_the_mode_that_they_were_confirmed_in()
{
    send_again_in_another_mode("hold", "share").await;
}

/// A known bug: the backup has shared them, and their tablet may have let go of them.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they have the backup's mode")]
async fn so_do_held_ones() {
    send_again_in_another_mode("share", "hold").await;
}

async fn send_again_in_another_mode(before: &str, after: &str) {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    node.ok("PUT /v1/regions/north", json!({"captures": before})).await;
    let (tablet, backup) = (Tablet::enroll(&node, "t", "north").await, lost.backup());
    node.ok("PUT /v1/regions/north", json!({"captures": after})).await;
    let writes = [add("kept"), add("own"), add("office"), add("reused"), add("rewritten")];
    let later = [delete("own"), delete("reused"), add("reused"), add("not sent again")];
    let frames = [Tablet::frame((1, 1), None, &writes), Tablet::frame((1, 6), None, &later[..3])];
    tablet.upload(&node, &[], &frames).await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 9), None, &later[3..])]).await;
    node.ok(CHANGE, json!({"delete": ["t/office"]})).await;
    let newer = lost.backup();

    wait(600).await;
    let (copy, all) = (backup.backup(), "kept own office reused rewritten");
    let early = copy.start_idle().await;
    tablet.upload(&early, &[], &frames).await;
    let unrestored = copy.backup();
    early.upsert("north", &["t/rewritten"]).await;
    let ids = Vec::from_iter(all.split(' ').map(|key| format!("t/{key}")));
    let check = async |store: &Cluster| {
        let (copy, asked) =
            (store.backup().start_idle().await, "t%2Fkept t%2Fown t%2Foffice t%2Freused");
        let live = "t%2Fkept t%2Freused";
        assert_eq!(
            present(&copy, asked).await,
            if after == "share" { live } else { "" },
            "they have the backup's mode"
        );
        assert_eq!(copy.captured("north").await, node.captured("north").await);
        copy.promote_newest(&ids).await;
        assert_eq!(present(&copy, asked).await, live);
        assert_eq!(copy.get("/v1/verify").await["faults"], json!([]));
    };
    for _ in 0..2 {
        restore(&early, &lost, false).await.unwrap();
        check(&copy).await;
        let rewritten = early.get("/v1/regions/north/records/t%2Frewritten").await;
        assert_eq!(rewritten["payload"], json!({"of": "t/rewritten"}));
    }
    for next in [backup, newer, unrestored] {
        restore(&next.start_idle().await, &copy, false).await.unwrap();
        check(&next).await;
    }
}
