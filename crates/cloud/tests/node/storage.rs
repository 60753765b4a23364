//! The store over time: collection, damage, and backups that are put back.

mod absence;
mod calendars;
mod dates;
mod neighbours;
mod outages;
mod passed_over;

use cellsync_cloud::{ImportPart, Tuning};
use cellsync_protocol::Next;
use cellsync_protocol::v2::Poll;
use object_store::ObjectStoreExt;
use serde_json::json;

use crate::rig::*;
use crate::sync::step;

/// Reads a region's feed, and acknowledges all of it.
pub async fn acknowledge_all(node: &Member, region: &str) {
    let feed = format!("/v1/regions/{region}/captures");
    let next = node.get(&feed).await["next"].take();
    node.ok(&format!("POST {feed}/ack"), json!({"cursor": next})).await;
}

#[tokio::test(start_paused = true)]
async fn held_captures_outlast_their_retention_until_the_back_office_acknowledges_them() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    node.hold("north").await;
    tablet.capture(&node, 2).await;
    let next = node.get("/v1/regions/north/captures").await["next"].take();
    node.get(&format!("/v1/regions/north/captures?after={}", next.as_str().unwrap())).await;
    wait(1800).await;
    assert_eq!(node.captured("north").await, ["t/2"]);

    acknowledge_all(&node, "north").await;
    tablet.capture(&node, 3).await;
    wait(1800).await;
    assert_eq!(node.captured("north").await, ["t/3"]);
}

#[tokio::test(start_paused = true)]
async fn an_acknowledgement_from_another_history_lets_no_capture_go() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let backup = cluster.backup();
    tablet.capture(&node, 1).await;
    acknowledge_all(&node, "north").await;
    let (name, bytes) = cluster.stored("regions/north").await.pop_first().unwrap();
    assert_eq!(name, "regions/north/acknowledged");
    backup.objects.put(&name.into(), bytes.into()).await.unwrap();

    let restored = backup.start().await;
    tablet.upload(&restored, &[], &[Tablet::frame((2, 1), None, &[add("other")])]).await;
    wait(1800).await;
    assert_eq!(restored.captured("north").await, ["t/other"]);
}

#[tokio::test(start_paused = true)]
async fn deleted_records_and_old_captures_are_erased_from_the_whole_store() {
    let cluster = Cluster::new(Tuning { stripe_bytes: 80, ..Tuning::tiny() });
    let node = cluster.start().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.upsert("north", &["the kept one", "the deleted one"]).await;
    node.region("north").await;
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["the deleted one"]})).await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 1), None, &[add("the held one")])]).await;
    acknowledge_all(&node, "north").await;
    let is_stored = async |text| cluster.has_stored(text).await;
    wait(100).await;
    assert!(is_stored("the deleted one").await && is_stored("the held one").await);

    wait(1800).await;
    assert!(!is_stored("the deleted one").await && !is_stored("the held one").await);
    let new = cluster.start_idle().await;
    new.get("/v1/regions/north/records/the%20kept%20one").await;
    assert_eq!(tablet.upload(&new, &[1], &[]).await.marks, [1]);
    assert_eq!(new.get("/v1/verify").await["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn the_parts_of_an_abandoned_import_expire_though_their_region_never_came_to_exist() {
    let cluster = Cluster::new(Tuning::tiny());
    let (node, mut part) = (cluster.start().await, ImportPart::new());
    part.push("abandoned", "", &vector("a"));
    assert_eq!(node.send_bytes("POST /v1/regions/new/parts", part.finish()).await.status(), 200);
    assert!(cluster.has_stored("abandoned").await);
    wait(1800).await;
    assert!(!cluster.has_stored("abandoned").await);
    assert_eq!(node.get("/v1/status").await["regions"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_restore_jumps_past_every_lost_version_even_from_the_same_backup_twice() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    let (tablet, mut poll) = (Tablet::enroll(&node, "t", "north").await, Poll::default());
    // The region itself is lost too.
    let backup = cluster.backup();
    tablet.capture(&node, 1).await;
    step(&tablet, &node, &mut poll).await;

    for round in 0..2 {
        let restored = backup.backup();
        let node = restored.start_idle().await;
        node.upsert("north", &[&format!("reuses a version {round}")]).await;
        assert_eq!(tablet.poll(&node, &poll).await.unwrap().next, Next::Forked);
        assert_eq!(tablet.upload(&node, &[1], &[]).await.marks, [0]);
        assert_eq!(node.get("/v1/status").await["devices"][0]["condition"], "failing");

        let held = poll.holds.unwrap().version;
        let version =
            node.ok("POST /v1/restore", json!({"accept_loss": true})).await["versions"]["north"]
                .as_u64()
                .unwrap();
        assert!(held < version && version < 1 << 53);
        assert!(step(&tablet, &node, &mut poll).await.restored);
        assert_eq!(node.upsert("north", &["later"]).await, version + 1);
        step(&tablet, &node, &mut poll).await;
    }
}

#[tokio::test(start_paused = true)]
async fn collection_fails_once_versioning_is_turned_on_under_a_node() {
    for allow_versioning in [false, true] {
        let cluster = Cluster::new(Tuning { allow_versioning, ..Tuning::tiny() });
        let link = Link { versioned: Some("clock"), ..cluster.link() };
        let node = cluster.start_on(link).await.unwrap();
        tokio::spawn(node.node.background());
        wait(120).await;
        assert_eq!(node.metric("cellsync_upkeep_failures_total").await == 0.0, allow_versioning);
        node.upsert("north", &["a"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_notices_that_the_store_was_put_back_under_it() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    for id in ["a", "b", "c"] {
        node.upsert("north", &[id]).await;
    }
    for name in cluster.stored("regions/north/slots").await.into_keys().rev().take(2) {
        cluster.objects.delete(&name.into()).await.unwrap();
    }
    let (status, refusal) = node.ask("POST /v1/regions/north/changes", upserts(&["d"])).await;
    assert!(status == 503 && refusal["error"]["code"] == "restore_needed", "{refusal}");
    assert_eq!(cluster.start_idle().await.region("north").await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_restore_refuses_a_copy_whose_log_is_older_than_its_editions() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    node.upsert("north", &["b"]).await;
    node.region("north").await;
    let newest = cluster.stored("regions/north/slots").await.pop_last().unwrap().0;
    cluster.objects.delete(&newest.into()).await.unwrap();
    assert_eq!(
        cluster.start_idle().await.ask("POST /v1/restore", json!({"accept_loss": true})).await.0,
        409
    );
}

#[tokio::test(start_paused = true)]
async fn verify_names_any_log_object_that_is_damaged_or_missing() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for stream in 1..=5 {
        tablet.upload(&node, &[], &[Tablet::frame((stream, 1), None, &[add("a")])]).await;
        node.upsert("north", &["b"]).await;
    }
    node.region("north").await;
    let faults = async || node.get("/v1/verify").await["faults"].to_string();
    assert_eq!(faults().await, "[]");

    let mut stored = cluster.stored("regions/north").await;
    let newest = |folder| stored.keys().rfind(|name| name.contains(folder)).unwrap().clone();
    let (archive, tip) = (newest("/marks/"), newest("/slots/"));
    stored.retain(|name, _| !name.contains("/marks/") || *name == archive);
    for (name, bytes) in stored {
        let path = name.as_str().into();
        for at in [0, bytes.len() / 2, bytes.len() - 1] {
            let mut damaged = bytes.to_vec();
            damaged[at] ^= 1;
            cluster.objects.put(&path, damaged.into()).await.unwrap();
            assert!(faults().await.contains(&name), "{name} at {at}");
        }
        if !name.contains("checkpoints") && name != tip {
            cluster.objects.delete(&path).await.unwrap();
            assert!(faults().await.contains("regions/north"), "{name}");
        }
        cluster.objects.put(&path, bytes.into()).await.unwrap();
    }
}
