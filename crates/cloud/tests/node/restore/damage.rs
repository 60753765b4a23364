//! A lost store that is damaged costs only what the damage is in.

use super::*;

/// Spoils or removes the slot of `log` that has `later` others after it.
pub async fn damage(cluster: &Cluster, log: &str, later: usize, removes: bool) {
    let slots = cluster.stored(&format!("{log}/slots")).await;
    let (name, bytes) = slots.into_iter().nth_back(later).unwrap();
    let mut bytes = bytes.to_vec();
    bytes[20] ^= 1;
    match removes {
        true => cluster.objects.delete(&name.into()).await.unwrap(),
        false => drop(cluster.objects.put(&name.into(), bytes.into()).await.unwrap()),
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_slot_loses_only_its_own_write_and_none_that_the_backup_has() {
    let ids = ["a", "b", "c", "d", "e", "f", "g", "h"];
    for (checkpoint_slots, removes) in [(3, false), (3, true), (64, false), (64, true)] {
        for spoilt in 0..ids.len() {
            let lost = Cluster::new(Tuning { checkpoint_slots, ..Tuning::default() });
            let node = lost.start_idle().await;
            node.upsert("north", &ids).await;
            let mut backup = None;
            for id in ids {
                node.ok(CHANGE, json!({"delete": [id]})).await;
                if id == "d" {
                    backup = Some(lost.backup());
                }
            }
            let version = node.region("north").await.0;
            wait(1).await;
            damage(&lost, "regions/north", ids.len() - 1 - spoilt, removes).await;

            let (restored, is_lost) = (backup.unwrap().start_idle().await, spoilt > 3);
            let case = format!("{spoilt}, {checkpoint_slots}, {removes}");
            assert_eq!(restore(&restored, &lost, false).await.is_err(), is_lost, "{case}");
            restore(&restored, &lost, true).await.unwrap();
            let left = if is_lost { ids[spoilt] } else { "" };
            assert_eq!(present(&restored, &ids.join(" ")).await, left, "{case}");
            let rollback = json!({"version": version});
            assert_eq!(restored.ask("POST /v1/regions/north/rollback", rollback).await.0, 410);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_control_log_loses_only_the_revocation_that_is_in_the_damage() {
    for (spoilt, removes) in [(0, false), (0, true), (1, false), (1, true), (2, false)] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.upsert("north", &["a"]).await;
        let mut tablets = Vec::new();
        for name in 0..3 {
            tablets.push(Tablet::enroll(&node, &name.to_string(), "north").await);
        }
        node.ok("DELETE /v1/devices/0", Value::Null).await;
        let restored = lost.backup().start_idle().await;
        node.ok("DELETE /v1/devices/1", Value::Null).await;
        tablets[2].capture(&node, 1).await;
        node.ok("DELETE /v1/devices/2", Value::Null).await;
        damage(&lost, "control", 2 - spoilt, removes).await;

        let outcome = restore(&restored, &lost, false).await;
        assert_eq!(outcome.is_err(), spoilt > 0, "{spoilt}, {removes}: {outcome:?}");
        restore(&restored, &lost, true).await.unwrap();
        assert_eq!(restored.captured("north").await, ["2/1"]);
        for (at, tablet) in tablets.iter().enumerate() {
            let works = tablet.poll(&restored, &Poll::default()).await.is_ok();
            assert_eq!(works, at == spoilt && at > 0, "tablet {at}, slot {spoilt}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_lacks_a_whole_log_is_refused() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let restored = lost.backup().start_idle().await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    node.region("north").await;
    remove(&lost, "regions/north").await;
    let refusal = restore(&restored, &lost, false).await.unwrap_err().to_string();
    assert!(refusal.contains("its log ends at 0"), "{refusal}");
}

async fn remove(cluster: &Cluster, folder: &str) {
    for name in cluster.stored(folder).await.into_keys() {
        cluster.objects.delete(&name.into()).await.unwrap();
    }
}

async fn faults(cluster: &Cluster) -> String {
    cluster.backup().start_idle().await.get("/v1/verify").await["faults"].to_string()
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_lacks_all_of_a_region_is_refused_and_fails_verify() {
    for is_in_backup in [false, true] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.upsert(if is_in_backup { "north" } else { "south" }, &["a"]).await;
        let restored = lost.backup().start_idle().await;
        Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
        remove(&lost, "regions/north").await;
        remove(&lost, "published/north").await;
        assert!(faults(&lost).await.contains("the log of north is missing"));
        let refusal = restore(&restored, &lost, false).await.unwrap_err().to_string();
        assert!(refusal.contains("the log of north is missing"), "{refusal}");
        assert_eq!(restore(&restored, &lost, true).await.unwrap().faults.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_what_was_published_is_unsound_and_serves_no_version_without_it() {
    for is_collected in [false, true] {
        let cluster = Cluster::new(Tuning::tiny());
        let node = cluster.start().await;
        let mut part = cellsync_cloud::ImportPart::new();
        part.push("imported", "", &vector("imported"));
        let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
        let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
        node.ok("POST /v1/regions/north/import", json!({"parts": [part]})).await;
        if is_collected {
            wait(600).await;
        }
        let backup = cluster.backup();
        assert_eq!(faults(&backup).await, "[]");
        remove(&backup, "published").await;
        assert!(faults(&backup).await.contains("published/north"));

        let restored = backup.start_idle().await;
        remove(&cluster, "published").await;
        let refusal = restore(&restored, &cluster, true).await.unwrap_err().to_string();
        assert!(refusal.contains("is not whole"), "{refusal}");
        assert_eq!(
            restored.ask("GET /v1/regions/north/records/imported", Value::Null).await.0,
            500
        );
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_backup_has_damaged_or_lacks_is_taken_from_the_lost_store() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for seq in 1..=2 {
        node.upsert("north", &["a", &seq.to_string()]).await;
        tablet.capture(&node, seq).await;
        node.region("north").await;
    }
    let backup = lost.backup_by_command(&node).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;

    let stored = backup.stored("").await;
    let is_first = |name: &str| name.ends_with("/0000000000000001");
    let is_needed = |name: &&String| {
        name.starts_with("regions/north/slots") || name.contains("blobs") || is_first(name)
    };
    for name in stored.keys().filter(is_needed).filter(|name| !name.starts_with("audit")) {
        for flipped in [None, Some(stored[name].len() / 2), Some(stored[name].len() - 1)] {
            let copy = backup.backup();
            let restored = copy.start_idle().await;
            copy.objects.delete(&name.as_str().into()).await.unwrap();
            if let Some(at) = flipped {
                let mut bytes = stored[name].to_vec();
                bytes[at] ^= 1;
                copy.objects.put(&name.as_str().into(), bytes.into()).await.unwrap();
            }
            restore(&restored, &lost, false)
                .await
                .unwrap_or_else(|error| panic!("{name}: {error}"));
            assert_eq!(faults(&copy).await, "[]", "{name}, {flipped:?}");
            assert_eq!(present(&restored, "a 1 t%2F1 t%2F2").await, "1 t%2F1 t%2F2", "{name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_sends_again_the_capture_of_a_damaged_slot_though_later_ones_can_be_read() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let restored = lost.backup_by_command(&node).await.start_idle().await;
    let frames = [(2, add("2")), (3, delete("1")), (4, add("4"))]
        .map(|(seq, write)| Tablet::frame((1, seq), Some((1, seq - 1)), &[write]));
    for frame in frames.chunks(1) {
        tablet.upload(&node, &[], frame).await;
    }
    damage(&lost, "regions/north", 2, false).await;

    restore_accepting(&restored, &lost, "the writes to north").await;
    assert_eq!(present(&restored, "t%2F1").await, "");
    let logged = tablet.upload(&restored, &[1], &[]).await.logged;
    assert_eq!(Vec::from_iter(logged[0].ranges()), [1..2, 3..5]);
    tablet.upload(&restored, &[], &frames).await;
    assert_eq!(restored.captured("north").await, ["t/1", "t/4", "t/2"]);
}

#[tokio::test(start_paused = true)]
async fn a_stray_file_that_is_named_by_a_number_is_no_slot() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    cluster.objects.put(&"regions/north/slots/77".into(), "a note".into()).await.unwrap();
    assert_eq!(faults(&cluster).await, "[]");
    assert_eq!(faults(&cluster.backup_by_command(&node).await).await, "[]");
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_lacks_all_of_a_region_stops_a_restore() {
    let lost = Cluster::new(Tuning::default());
    lost.start_idle().await.upsert("north", &["a"]).await;
    let backup = lost.backup();
    remove(&backup, "regions").await;
    remove(&backup, "published").await;
    let refusal = restore(&backup.start_idle().await, &lost, false).await.unwrap_err().to_string();
    assert!(refusal.contains("the log of north is missing"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_log_that_ends_before_the_slot_that_the_audit_has_read_is_damaged() {
    for log in ["control", "regions/north"] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.upsert("north", &["a"]).await;
        Tablet::enroll(&node, "t", "north").await;
        let restored = lost.backup().start_idle().await;
        node.ok("DELETE /v1/devices/t", Value::Null).await;
        node.ok(CHANGE, json!({"delete": ["a"]})).await;
        node.get("/v1/audit").await;
        damage(&lost, log, 0, true).await;
        assert!(faults(&lost).await.contains("the audit has read"), "{log}");
        let refusal = restore(&restored, &lost, false).await.unwrap_err().to_string();
        assert!(refusal.contains("the audit has read"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn verify_reads_the_salt_and_the_certificate_authority() {
    for name in ["salt", "tls/authority"] {
        let cluster = Cluster::new(Tuning::default());
        cluster.start_idle().await.upsert("north", &["a"]).await;
        cluster.objects.put(&name.into(), "damaged".into()).await.unwrap();
        assert!(faults(&cluster).await.contains(name));
    }
}
