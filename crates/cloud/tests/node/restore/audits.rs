//! The audit lists each write once, whatever a restore has done with its slot.

use super::*;

async fn entries(node: &Member) -> Vec<Value> {
    let mut entries = node.get("/v1/audit").await["entries"].as_array().unwrap().clone();
    entries.retain(|entry| entry["action"] != "restore");
    entries.sort_by_key(Value::to_string);
    entries
}

#[tokio::test(start_paused = true)]
async fn a_restored_audit_lists_all_that_either_store_did() {
    for (was_read, has_served) in [(false, false), (false, true), (true, false), (true, true)] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.upsert("north", &["a", "b"]).await;
        entries(&node).await;
        Tablet::enroll(&node, "t", "north").await;
        node.ok("PUT /v1/regions/north", json!({"keep_captures": 5})).await;
        let snapshot = lost.backup().start_idle().await;
        wait(5).await;
        node.hold("north").await;
        node.ok(CHANGE, json!({"delete": ["a"]})).await;
        if was_read {
            entries(&node).await;
        }
        node.ok(CHANGE, json!({"delete": ["b"]})).await;
        node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
        if has_served {
            snapshot.ok("POST /v1/keys", json!({"role": "admin"})).await;
            snapshot.upsert("north", &["c"]).await;
            entries(&snapshot).await;
        }

        for _ in 0..2 {
            restore(&snapshot, &lost, false).await.unwrap();
            let (expected, listed) = (entries(&node).await, entries(&snapshot).await);
            assert!(expected.iter().all(|entry| listed.contains(entry)), "{listed:#?}");
            assert_eq!(listed.len(), expected.len() + 2 * usize::from(has_served));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_reassignment_is_listed_with_all_the_regions_that_it_concerns() {
    let node = Cluster::lone().await;
    for region in ["north", "south", "west"] {
        node.upsert(region, &["a"]).await;
    }
    let devices = json!({"devices": [{"name": "t", "regions": ["north", "south"]}]});
    node.ok("POST /v1/devices", devices).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["west"]})).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["west"], "drop_first": true})).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["west"], "first": {"depot": 7}})).await;
    let audit = node.get("/v1/audit").await;
    let of_tablet = audit["entries"].as_array().unwrap().iter().filter(|it| it["subject"] == "t");
    let listed = of_tablet.map(|it| json!([it["action"], it["region"], it["other_regions"]]));
    let expected = json!([
        ["enroll", "north", ["south"]],
        ["reassign", "west", ["north", "south"]],
        ["reassign", "west", null],
        ["reassign", "west", null],
    ]);
    assert_eq!(Value::from_iter(listed), expected);
}

#[tokio::test(start_paused = true)]
async fn verify_reports_an_audit_that_is_gone() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    for name in cluster.stored("audit").await.into_keys() {
        cluster.objects.delete(&name.into()).await.unwrap();
    }
    assert!(node.get("/v1/verify").await["faults"].to_string().contains("audit/"));
}

#[tokio::test(start_paused = true)]
async fn a_restore_names_a_damaged_slot_of_the_lost_audit_and_lists_all_that_it_can_read() {
    let sound = Cluster::new(Tuning::default());
    let node = sound.start_idle().await;
    node.upsert("north", &["a"]).await;
    entries(&node).await;
    let backup = sound.backup_by_command(&node).await;
    for id in ["b", "c", "d"] {
        node.upsert("north", &[id]).await;
        // No log but the audit's has an acknowledgement.
        node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": "0-0-0"})).await;
        entries(&node).await;
    }
    let (expected, copied) = (entries(&node).await, backup.stored("audit").await);
    for (name, bytes) in sound.stored("audit/slots").await {
        let (lost, restored) = (sound.backup(), backup.backup().start_idle().await);
        let mut bytes = bytes.to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        lost.objects.put(&name.as_str().into(), bytes.into()).await.unwrap();
        let outcome = restored.node.restore_after(lost.objects.clone(), Restore::default()).await;
        let (faults, listed) = (outcome.unwrap().faults, entries(&restored).await);
        let is_lost = !copied.contains_key(&name);
        assert_eq!(faults.concat().contains(&name), is_lost, "{name}: {faults:?}");
        assert_eq!(listed.len(), expected.len() - usize::from(is_lost), "{name}");
    }
}
