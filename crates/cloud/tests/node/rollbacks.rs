//! Rollbacks that meet damage in a version that is kept.

use std::collections::BTreeSet;

use cellsync_cloud::{ImportPart, Tuning};
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::rig::*;
use crate::upgrade::start_node_of;

const ROLL_BACK: &str = "POST /v1/regions/north/rollback";
const EDITIONS: &str = "published/north/editions/slots";

async fn import(node: &Member, round: u32, count: u32) -> u64 {
    let mut part = ImportPart::new();
    for id in 0..count {
        part.push(&id.to_string(), &round.to_string(), &vector(&format!("{round} {id}")));
    }
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    let import = json!({"parts": [part], "overwrite": true});
    node.ok("POST /v1/regions/north/import", import).await["version"].as_u64().unwrap()
}

/// A store whose first version is in a blob that its newest does without, and that blob's name.
async fn with_superseded_blob() -> (Cluster, u64, String) {
    let cluster = Cluster::new(Tuning::default());
    let (node, mut first) = (cluster.start_idle().await, None);
    for round in 0..4 {
        let version = import(&node, round, 50).await;
        let blobs = cluster.stored("published/north/blobs").await;
        let blob = blobs.into_keys().find(|name| name.ends_with("-part")).unwrap();
        first.get_or_insert((version, blob));
    }
    cluster.kill(&node);
    let (version, blob) = first.unwrap();
    (cluster, version, blob)
}

async fn damage(cluster: &Cluster, blob: &str, removes: bool) {
    if removes {
        return cluster.objects.delete(&blob.into()).await.unwrap();
    }
    let mut bytes = cluster.stored("published").await[blob].to_vec();
    bytes[100] ^= 1;
    cluster.objects.put(&blob.into(), bytes.into()).await.unwrap();
}

async fn is_served(node: &Member) -> bool {
    node.ask("GET /v1/regions/north", Value::Null).await.0 == 200
}

async fn check_takes_writes(node: &Member) {
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["5"]})).await;
    assert_eq!(node.region("north").await.1, 49);
    assert_eq!(node.get("/v1/regions/north/records/6").await["payload"], 3);
}

#[tokio::test(start_paused = true)]
async fn a_rollback_to_a_damaged_version_is_refused_and_verify_names_the_damage() {
    for removes in [false, true] {
        let (cluster, good, blob) = with_superseded_blob().await;
        damage(&cluster, &blob, removes).await;
        let node = cluster.start_idle().await;
        let faults = node.get("/v1/verify").await["faults"].to_string();
        assert!(faults.contains("an earlier version") && faults.contains(&blob), "{faults}");

        let before = node.region("north").await;
        let (status, answer) = node.ask(ROLL_BACK, json!({"version": good})).await;
        assert!(status == 410 && answer.to_string().contains(&blob), "{status}: {answer}");
        assert_eq!(node.region("north").await, before);
        check_takes_writes(&node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_logged_rollback_to_a_damaged_version_stops_no_region_and_is_never_confirmed() {
    for removes in [false, true] {
        let (cluster, good, blob) = with_superseded_blob().await;
        let send = async |node: &Member| {
            let request = node.request(ROLL_BACK).header("idempotency-key", "the rollback");
            let body = json!({"version": good}).to_string();
            node.send(request.body(body.into()).unwrap()).await.status()
        };
        let node = cluster.start_idle().await;
        *node.link.refused.lock() = Some("published/north/editions");
        assert!(send(&node).await.is_server_error());
        cluster.kill(&node);
        damage(&cluster, &blob, removes).await;

        let copy = cluster.backup().start_idle().await;
        let (status, answer) = copy.ask("POST /v1/restore", json!({"accept_loss": true})).await;
        assert!(status == 409 && answer.to_string().contains("not whole"), "{status}: {answer}");
        let node = cluster.start_idle().await;
        check_takes_writes(&node).await;
        assert_eq!(send(&node).await, 500);
    }
}

async fn newest_edition(cluster: &Cluster) -> String {
    cluster.stored(EDITIONS).await.pop_last().unwrap().0
}

/// Loses a `blob` and every edition after the `last_kept`, which is from before a rollback to the first import.
async fn check_rollback_outlasts_loss(cluster: &Cluster, last_kept: &str, blob: &str) {
    let editions = cluster.stored(EDITIONS).await.split_off(last_kept);
    assert!(editions.len() > 1);
    for name in editions.keys().skip(1).map(String::as_str).chain([blob]) {
        damage(cluster, name, true).await;
    }
    let node = cluster.start_idle().await;
    let (status, record) = node.ask("GET /v1/regions/north/records/6", Value::Null).await;
    assert!(status != 200 || record["payload"] == 0, "the rollback is undone");
}

#[tokio::test(start_paused = true)]
async fn a_rollback_is_not_undone_by_the_loss_of_its_edition_and_of_its_targets_blob() {
    let (cluster, good, blob) = with_superseded_blob().await;
    let (node, before) = (cluster.start_idle().await, newest_edition(&cluster).await);
    node.ok(ROLL_BACK, json!({"version": good})).await;
    cluster.kill(&node);
    check_rollback_outlasts_loss(&cluster, &before, &blob).await;
}

#[tokio::test(start_paused = true)]
async fn a_rollback_that_a_restore_carried_over_is_not_undone_by_the_same_losses() {
    let (lost, good, blob) = with_superseded_blob().await;
    let (backup, before) = (lost.backup(), newest_edition(&lost).await);
    let node = lost.start_idle().await;
    node.ok(ROLL_BACK, json!({"version": good})).await;
    lost.kill(&node);
    let node = backup.start_idle().await;
    // After a write of its own, the lost slots can't be copied, and the note is among them.
    node.upsert("north", &["own"]).await;
    node.node.restore_after(lost.objects.clone(), Default::default()).await.unwrap();
    backup.kill(&node);
    check_rollback_outlasts_loss(&backup, &before, &blob).await;
}

/// That node may have confirmed a repeat of the request, and would have logged no note.
#[tokio::test(start_paused = true)]
async fn a_rollback_that_was_logged_beside_a_node_of_an_earlier_release_is_never_skipped() {
    let (cluster, good, blob) = with_superseded_blob().await;
    let old = start_node_of(&cluster, "0.4.0", 4, seconds(1)).await;
    let node = cluster.start_idle().await;
    *node.link.refused.lock() = Some("published/north/editions");
    assert!(node.ask(ROLL_BACK, json!({"version": good})).await.0 >= 500);
    cluster.kill(&node);
    old.abort();
    let sound = cluster.stored("published").await[&blob].clone();
    damage(&cluster, &blob, true).await;
    let node = cluster.start_idle().await;
    wait(60).await;
    assert!(!is_served(&node).await, "the rollback is skipped");
    cluster.objects.put(&blob.into(), sound.into()).await.unwrap();
    let node = cluster.start_idle().await;
    assert_eq!(node.get("/v1/regions/north/records/6").await["payload"], 0);
}

#[tokio::test(start_paused = true)]
async fn a_rollback_that_was_skipped_counts_neither_for_a_restore_nor_for_a_promotion() {
    let (cluster, good, blob) = with_superseded_blob().await;
    let (node, backup) = (cluster.start_idle().await, cluster.backup());
    node.hold("north").await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    node.upsert("north", &["t/1"]).await;
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["5"]})).await;
    node.region("north").await;
    *node.link.refused.lock() = Some("published/north/editions");
    assert_ne!(node.ask(ROLL_BACK, json!({"version": good})).await.0, 200);
    cluster.kill(&node);
    damage(&cluster, &blob, false).await;
    let node = cluster.start_idle().await;
    assert_eq!(node.region("north").await.1, 50);

    let restored = backup.start_idle().await;
    restored.node.restore_after(cluster.objects.clone(), Default::default()).await.unwrap();
    assert_eq!(restored.region("north").await.1, 49);
    assert_eq!(restored.get("/v1/regions/north/records/6").await["payload"], 3);
    assert_eq!(node.promote_newest(["t/1"]).await["skipped"], json!(["t/1"]));
}

#[tokio::test(start_paused = true)]
async fn a_rollback_is_refused_if_the_log_has_lost_its_last_published_slot() {
    let (cluster, good, _) = with_superseded_blob().await;
    // The log ends with an import, and the note that it is published.
    for slot in cluster.stored("regions/north/slots").await.into_keys().rev().take(2) {
        cluster.objects.delete(&slot.into()).await.unwrap();
    }
    assert_eq!(cluster.start_idle().await.ask(ROLL_BACK, json!({"version": good})).await.0, 410);
}

/// A store whose newest version has 3,002 records, and an earlier version that has 503.
async fn with_unwanted_imports() -> (Cluster, u64) {
    let (cluster, ..) = with_superseded_blob().await;
    let node = cluster.start_idle().await;
    import(&node, 4, 500).await;
    let good = node.upsert("north", &["a", "b", "c"]).await;
    node.region("north").await;
    import(&node, 5, 3000).await;
    node.ok("POST /v1/retrain", Value::Null).await;
    import(&node, 6, 3000).await;
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["2"]})).await;
    node.region("north").await;
    cluster.kill(&node);
    (cluster, good)
}

#[tokio::test(start_paused = true)]
async fn a_rollback_away_from_a_damaged_version_stops_no_region() {
    let ((sound, good), mut answers) = (with_unwanted_imports().await, BTreeSet::new());
    for blob in sound.stored("published/north/blobs").await.into_keys() {
        let cluster = sound.backup();
        damage(&cluster, &blob, true).await;
        let node = cluster.start_idle().await;
        if is_served(&node).await {
            let (status, _) = node.ask(ROLL_BACK, json!({"version": good})).await;
            cluster.kill(&node);
            let node = cluster.start_idle().await;
            assert!(is_served(&node).await, "the region has stopped, without {blob}");
            let count = if status == 200 { 503 } else { 3002 };
            assert_eq!(node.region("north").await.1, count, "{status} without {blob}");
            answers.insert(status);
        }
    }
    // None is refused for good, as its check makes the blobs that it meets again.
    assert_eq!(answers, BTreeSet::from([200, 500]));
}

#[tokio::test(start_paused = true)]
async fn no_restore_succeeds_without_a_rollback_that_damage_to_the_backup_keeps_from_it() {
    let (lost, good) = with_unwanted_imports().await;
    let (before, node) = (lost.backup(), lost.start_idle().await);
    *node.link.refused.lock() = Some("published/north/editions");
    assert_ne!(node.ask(ROLL_BACK, json!({"version": good})).await.0, 200);
    lost.kill(&node);
    let logged = lost.backup();
    assert_eq!(lost.start_idle().await.region("north").await.1, 503);
    let mut restored = 0;
    for blob in before.stored("published/north/blobs").await.into_keys() {
        for backup in [before.backup(), logged.backup()] {
            damage(&backup, &blob, true).await;
            let node = backup.start_idle().await;
            if node.node.restore_after(lost.objects.clone(), Default::default()).await.is_ok() {
                assert_eq!(node.region("north").await.1, 503, "without {blob}");
                restored += 1;
            }
        }
    }
    assert!(restored > 0);
}

/// Such a write is confirmed by the log alone, so it can't be skipped as a rollback is.
#[tokio::test(start_paused = true)]
async fn a_delete_from_a_damaged_version_stops_no_region() {
    let (sound, _) = with_unwanted_imports().await;
    for blob in sound.stored("published/north/blobs").await.into_keys() {
        let cluster = sound.backup();
        damage(&cluster, &blob, true).await;
        let node = cluster.start_idle().await;
        node.ok("POST /v1/regions/north/changes", json!({"delete": ["5"]})).await;
        assert!(is_served(&node).await, "the region has stopped, without {blob}");
        assert_eq!(node.region("north").await.1, 3001);
    }
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_a_read_finds_missing_is_made_again_unasked() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    node.region("north").await;
    cluster.kill(&node);
    let sound = cluster.stored("published/north/blobs").await;
    damage(&cluster, sound.keys().next().unwrap(), true).await;

    let node = cluster.start().await;
    node.ask("GET /v1/regions/north/records/a", Value::Null).await;
    wait(10).await;
    assert_eq!(node.get("/v1/regions/north/records/a").await["id"], "a");
    assert_eq!(cluster.stored("published/north/blobs").await, sound);
    assert_eq!(node.metric("cellsync_repaired_blobs_total").await, 1.0);
}

#[tokio::test(start_paused = true)]
async fn a_region_that_damage_has_stopped_confirms_no_more_of_the_back_offices_writes() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    import(&node, 0, 50).await;
    cluster.kill(&node);
    // Both the originals and the codes.
    let sound = cluster.stored("published/north/blobs").await;
    for blob in sound.keys() {
        damage(&cluster, blob, true).await;
    }
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    assert!(!is_served(&node).await);
    assert_eq!(node.ask("POST /v1/regions/north/changes", upserts(&["b"])).await.0, 500);
    assert_eq!(node.metric("cellsync_lost_blobs").await, sound.len() as f64);

    for (blob, bytes) in sound {
        cluster.objects.put(&blob.as_str().into(), bytes.into()).await.unwrap();
    }
    node.upsert("north", &["c"]).await;
    assert_eq!(node.region("north").await.1, 52);
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_for_a_rollback_to_read_a_long_log() {
    check_reads_during_a_rollback(0, false).await;
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_for_a_rollback_to_read_a_long_and_large_log() {
    check_reads_during_a_rollback(70, false).await;
}

/// A known bug: only the node that rehearsed a rollback has kept the log.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a read waited")]
async fn no_read_waits_for_a_rollback_whose_node_could_not_publish_it() {
    check_reads_during_a_rollback(0, true).await;
}

/// Rolls back this many `megabytes` of upserts, and then 2,000 small slots.
async fn check_reads_during_a_rollback(megabytes: usize, is_taken_over: bool) {
    let cluster = Cluster::new(cellsync_cloud::Tuning::default());
    let node = cluster.start_idle().await;
    let good = node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let wide = |id| json!({"id": id, "vector": vector("a"), "payload": "p".repeat(4000)});
    let ids = Vec::from_iter((0..250).map(|id| id.to_string()));
    for _ in 0..megabytes {
        for body in
            [json!({"upsert": Vec::from_iter(ids.iter().map(wide))}), json!({"delete": ids})]
        {
            node.ok("POST /v1/regions/north/changes", body).await;
        }
    }
    for seq in 1..=1000 {
        node.upsert("north", &["mistake"]).await;
        tablet.capture(&node, seq).await;
    }
    assert_eq!(node.region("north").await.1, 1002);
    let read = std::time::Duration::from_millis(100);
    *node.link.read_delay.lock() = read;
    let mut reader = node.clone();
    if is_taken_over {
        cluster.set_reachable(&node, false);
        reader = cluster.start_idle().await;
        assert_eq!(reader.region("north").await.1, 1002);
        *reader.link.read_delay.lock() = read;
        *node.link.refused.lock() = Some("published/north");
    }
    let mut longest = seconds(0);
    let watch = async {
        loop {
            let began = tokio::time::Instant::now();
            let count = reader.region("north").await.1;
            longest = longest.max(began.elapsed());
            if count != 1002 {
                return count;
            }
        }
    };
    let rollback = node.ask("POST /v1/regions/north/rollback", json!({"version": good}));
    let ((status, _), count) = tokio::join!(rollback, watch);
    assert_eq!((status, count), (if is_taken_over { 503 } else { 200 }, 1001));
    // One pass over the log takes 125 reads in a row, on the virtual clock.
    assert!(longest < 60 * read, "a read waited {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rollback_is_refused_while_it_would_erase_the_only_copy_of_a_promoted_capture() {
    let (retention, collect_interval) = (seconds(1000), seconds(30));
    let cluster = Cluster::new(Tuning { retention, collect_interval, ..Tuning::default() });
    let node = cluster.start().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    tablet.capture(&node, 2).await;
    wait(900).await;
    tablet.capture(&node, 3).await;
    let good = node.upsert("north", &["good"]).await;
    let promoted = node.promote_newest(["t/1", "t/2"]).await["version"].take();
    node.promote_newest(["t/3"]).await;
    let cursor = node.get("/v1/regions/north/captures").await["next"].take();
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 4), None, &[delete("2")])]).await;
    wait(500).await;
    assert_eq!(node.captured("north").await, ["t/3"]);

    let states = async || {
        let asked = json!({"ids": ["t/1", "t/3"]});
        let mut found = node.ok("POST /v1/regions/north/captures/lookup", asked).await;
        [0, 1].map(|at| found["ids"][at]["state"].take())
    };
    let (status, refusal) = node.ask(ROLL_BACK, json!({"version": good})).await;
    let way_on = format!(
        "1 promoted captures that have expired from the feed, such as t/1: roll back to version {promoted} "
    );
    assert!(status == 410 && refusal.to_string().contains(&way_on), "{refusal}");
    assert_eq!(states().await, ["record", "record"]);
    node.ok(ROLL_BACK, json!({"version": promoted})).await;
    assert_eq!(states().await, ["record", "held"]);
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["t/1"]})).await;
    node.ok(ROLL_BACK, json!({"version": good})).await;
}
