//! The slots that a restore takes from the lost store count without the back office's upserts.

use cellsync_cloud::ImportPart;
use cellsync_protocol::{Next, Route};

use super::carrying::promoted;
use super::*;

const FEED: &str = "/v1/regions/north/captures";

#[tokio::test(start_paused = true)]
async fn upserts_patches_imports_promotions_and_epochs_since_the_backup_are_dropped() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start_idle().await;
    node.hold("north").await;
    let ids = Vec::from_iter((0..60).map(|number| number.to_string()));
    node.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let copy = lost.backup_by_command(&node).await;

    tablet.capture(&node, 1).await;
    assert!(promoted(&node, "t/1").await);
    let mut change = upserts(&["upserted"]);
    (change["patch"], change["delete"]) = (json!([{"id": "1", "payload": 7}]), json!(["2"]));
    node.ok(CHANGE, change).await;
    let mut part = ImportPart::new();
    part.push("imported", "", &vector("imported"));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    node.ok("POST /v1/regions/north/import", json!({"parts": [part]})).await;
    let epoch = node.ok("POST /v1/retrain", json!({})).await["epoch"].take();
    assert_eq!(epoch, 1);

    let restored = copy.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "1 2 upserted imported t%2F1").await, "1");
    assert_eq!(restored.get("/v1/regions/north/records/1").await["payload"], json!({"of": "1"}));
    assert_eq!(restored.get("/v1/regions/north").await["epoch"], 0);
    assert!(promoted(&restored, "t/1").await);
    restored.ok("POST /v1/retrain", json!({})).await;
    assert_eq!(restored.get("/v1/regions/north").await["epoch"], 1);
    assert_eq!(restored.get("/v1/verify").await["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn the_feed_since_the_backup_has_to_be_read_and_acknowledged_again() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start_idle().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let (before, copy) = (node.get(FEED).await["next"].take(), lost.backup_by_command(&node).await);
    for seq in 2..=3 {
        tablet.capture(&node, seq).await;
    }
    let after = node.get(FEED).await["next"].take();
    node.ok(&format!("POST {FEED}/ack"), json!({"cursor": after})).await;

    let restored = copy.start().await;
    restore(&restored, &lost, false).await.unwrap();
    let read = |cursor: &Value| format!("GET {FEED}?limit=1&after={}", cursor.as_str().unwrap());
    assert_eq!(restored.ask(&read(&after), Value::Null).await.0, 410);
    assert_eq!(restored.ask(&format!("POST {FEED}/ack"), json!({"cursor": after})).await.0, 410);
    wait(1800).await;
    let mut cursor = before;
    for expected in ["t/2", "t/3"] {
        let mut page = restored.ok(&read(&cursor), Value::Null).await;
        assert_eq!(ids(&page["captures"]), [expected]);
        cursor = page["next"].take();
    }
    restored.ok(&format!("POST {FEED}/ack"), json!({"cursor": cursor})).await;
    wait(1800).await;
    assert_eq!(restored.captured("north").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_from_before_the_backup_steps_past_the_versions_of_the_lost_time() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let step = async |node: &Member, poll| match tablet.poll(node, &poll).await.unwrap().next {
        Next::Step(step) => step,
        next => panic!("{next:?}"),
    };
    let held = step(&node, Poll::default()).await.target.held();
    let restored = lost.backup_by_command(&node).await.start_idle().await;
    tablet.capture(&node, 1).await;

    restore(&restored, &lost, false).await.unwrap();
    let poll = Poll { holds: Some(held), receipts_through: held.version, ..Poll::default() };
    let step = step(&restored, poll).await;
    assert_eq!(
        (step.route, step.target.version),
        (Route::Compare, restored.region("north").await.0)
    );
}

#[tokio::test(start_paused = true)]
async fn a_node_that_reads_during_a_restore_publishes_no_upsert_of_the_lost_time() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a", "b"]).await;
    let copy = lost.backup_by_command(&node).await;
    for id in ["c", "d", "e"] {
        node.upsert("north", &[id]).await;
    }
    node.ok(CHANGE, json!({"delete": ["a"]})).await;

    let (slow, reader) = (copy.start_idle().await, copy.start_idle().await);
    *slow.link.write_delay.lock() = Duration::from_millis(100);
    let read = async {
        loop {
            assert!(reader.region("north").await.1 <= 2);
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    };
    tokio::select! {
        biased;
        carried = restore(&slow, &lost, false) => drop(carried.unwrap()),
        () = read => {}
    }
    assert_eq!(present(&reader, "a b c d e").await, "b");
}

#[tokio::test(start_paused = true)]
async fn a_write_to_a_snapshot_whose_restore_was_killed_outlasts_the_next_restore() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a", "b"]).await;
    let snapshot = lost.backup();
    node.upsert("north", &["c"]).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;

    let mut taken = 0;
    for writes in 0..12 {
        let copy = snapshot.backup();
        let (killed, other) = (copy.start_idle().await, copy.start_idle().await);
        *killed.link.write_delay.lock() = seconds(1);
        _ = tokio::time::timeout(seconds(writes), restore(&killed, &lost, false)).await;
        copy.kill(&killed);
        let is_closed = copy.stored("").await.contains_key("unrestored-backup");
        let is_taken = super::interrupted::is_taken(&other, CHANGE, upserts(&["d"])).await;
        assert!(is_taken || is_closed, "an open snapshot refuses a write after {writes} writes");
        taken += u32::from(is_taken);
        let expected = if is_taken { "b d" } else { "b" };
        restore(&other, &lost, false).await.unwrap();
        assert_eq!(present(&other, "a b c d").await, expected, "after {writes} writes");
        assert_eq!(other.get("/v1/verify").await["faults"], json!([]));
        other.upsert("north", &["d"]).await;
        restore(&other, &lost, false).await.unwrap();
        assert_eq!(present(&other, "a b c d").await, "b d", "after {writes} writes");
    }
    assert!((2..12).contains(&taken), "{taken} writes were taken");
}
