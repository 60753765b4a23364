//! Writes that a snapshot takes before `restore` runs come after all that the lost store had.

use super::carrying::promoted;
use super::*;
use crate::devices::is_ordered_to_wipe;

pub const RECORD: &str = "/v1/regions/north/records/t%2F1";

/// A cloud that is about to be lost, with a node and its tablet `t`.
pub async fn cloud() -> (Cluster, Member, Tablet) {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    for region in ["north", "south"] {
        node.ok(&format!("PUT /v1/regions/{region}"), json!({})).await;
    }
    let tablet = Tablet::enroll(&node, "t", "north").await;
    (lost, node, tablet)
}

async fn replace_token(node: &Member) -> Tablet {
    let devices = json!({"devices": [{"name": "t", "regions": ["north"], "replace": true}]});
    let token = node.ok("POST /v1/devices", devices).await["tokens"][0].take();
    Tablet { token: token.as_str().unwrap().into(), region: "north".into() }
}

async fn works(tablet: &Tablet, node: &Member) -> bool {
    tablet.poll(node, &Poll::default()).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn the_writes_that_a_snapshot_has_taken_are_kept_and_listed() {
    let (lost, node, tablet) = cloud().await;
    node.upsert("north", &["a", "b"]).await;
    let restored = lost.backup().start_idle().await;
    tablet.capture(&node, 1).await;
    node.ok(CHANGE, json!({"delete": ["a", "b"]})).await;

    tablet.capture(&restored, 1).await;
    restored.upsert("north", &["b", "c"]).await;
    restored.upsert("south", &["d"]).await;
    restored.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    let kept = restore(&restored, &lost, false).await.unwrap().kept;
    let listed = ["north: b, c", "south: d", "the device t"];
    assert!(
        kept.len() == 3 && kept.iter().zip(listed).all(|(it, end)| it.ends_with(end)),
        "{kept:?}"
    );
    assert_eq!(present(&restored, "a b c t%2F1").await, "b c t%2F1");
}

#[tokio::test(start_paused = true)]
async fn a_lost_rollback_or_deletion_spares_only_the_snapshots_own_writes() {
    for (is_rollback, left) in [(true, "a c"), (false, "c")] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        let rollback = json!({"version": node.upsert("north", &["a"]).await});
        node.upsert("north", &["b"]).await;
        let restored = lost.backup().start_idle().await;
        node.ok(CHANGE, json!({"delete": ["a"]})).await;
        match is_rollback {
            true => node.ok("POST /v1/regions/north/rollback", rollback.clone()).await,
            false => node.ok("DELETE /v1/regions/north", Value::Null).await,
        };

        restored.upsert("north", &["c"]).await;
        for _ in 0..2 {
            restore(&restored, &lost, false).await.unwrap();
            assert_eq!(present(&restored, "a b c").await, left);
        }
        let status = restored.ask("POST /v1/regions/north/rollback", rollback).await.0;
        assert_eq!(status, if is_rollback { 200 } else { 410 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_delete_removes_a_record_and_spares_a_newer_held_capture_of_its_id() {
    let (lost, node, tablet) = cloud().await;
    tablet.capture(&node, 1).await;
    node.hold("north").await;
    let restored = lost.backup().start_idle().await;
    node.ok(CHANGE, json!({"delete": ["t/1"]})).await;

    tablet.upload(&restored, &[], &[Tablet::frame((2, 1), None, &[add("1")])]).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "t%2F1").await, "");
    assert!(promoted(&restored, "t/1").await);
}

/// A snapshot with a held capture that has been restored, and a restored backup of that. Their feeds
/// end with an older, shared capture of its key.
async fn restored_behind_a_held_capture() -> [Member; 2] {
    let (lost, node, tablet) = cloud().await;
    let (backup, spare) = (lost.backup(), lost.backup());
    tablet.capture(&node, 1).await;

    // The tablet has been imaged again, so it doesn't know that it has used the key.
    let restored = backup.start_idle().await;
    restored.hold("north").await;
    let newer = add_with("1", "\"newer\"");
    tablet.upload(&restored, &[], &[Tablet::frame((2, 1), None, &[newer])]).await;
    restore(&restored, &lost, false).await.unwrap();
    let restored_again = spare.start_idle().await;
    restore(&restored_again, &backup, false).await.unwrap();
    [restored, restored_again]
}

#[tokio::test(start_paused = true)]
async fn a_lost_shared_capture_ends_no_newer_held_one_with_its_key() {
    for node in restored_behind_a_held_capture().await {
        assert_eq!(node.get(RECORD).await["payload"], json!({"key": "1"}));
        assert_eq!(node.promote_at_every_cursor(["t/1"]).await, ["t/1"]);
        assert_eq!(node.get(RECORD).await["payload"], "newer");
    }
}

/// That cursor means the older one, and its reader may have rejected the live one.
#[tokio::test(start_paused = true)]
async fn the_feeds_last_cursor_skips_a_held_capture_that_a_restore_has_put_an_older_one_behind() {
    for node in restored_behind_a_held_capture().await {
        assert!(!promoted(&node, "t/1").await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_setting_that_changed_nothing_outlasts_the_lost_one() {
    let (lost, node, _) = cloud().await;
    let set = async |node: &Member, mode: &str, region: &str| {
        node.ok("PUT /v1/collection", json!({"captures": mode})).await;
        node.ok("PUT /v1/devices/t", json!({"regions": [region]})).await;
    };
    set(&node, "hold", "north").await;
    let restored = lost.backup().start_idle().await;
    set(&node, "share", "south").await;

    set(&restored, "hold", "north").await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(restored.get("/v1/collection").await["captures"], "hold");
    assert_eq!(restored.get("/v1/devices/t").await["regions"], json!(["north"]));
}

#[tokio::test(start_paused = true)]
async fn a_revocation_that_changed_nothing_ends_a_token_of_the_lost_store() {
    for wipe in [false, true] {
        let (lost, node, _) = cloud().await;
        let revoke = format!("DELETE /v1/devices/t?wipe={wipe}");
        node.ok(&revoke, Value::Null).await;
        let restored = lost.backup().start_idle().await;
        let stolen = replace_token(&node).await;

        restored.ok(&revoke, Value::Null).await;
        restore(&restored, &lost, false).await.unwrap();
        assert!(!works(&stolen, &restored).await);
        assert_eq!(is_ordered_to_wipe(&stolen, &restored).await, wipe);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reassignment_and_a_token_of_the_lost_store_both_hold() {
    for was_revoked in [false, true] {
        let (lost, node, _) = cloud().await;
        if was_revoked {
            node.ok("DELETE /v1/devices/t", Value::Null).await;
        }
        let restored = lost.backup().start_idle().await;
        let tablet = Tablet { region: "south".into(), ..replace_token(&node).await };

        restored.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
        restore(&restored, &lost, false).await.unwrap();
        assert_eq!(restored.get("/v1/devices/t").await["regions"], json!(["south"]));
        assert!(works(&tablet, &restored).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_reaches_a_token_of_the_lost_store_though_its_name_is_enrolled_again() {
    let (lost, node, _) = cloud().await;
    let restored = lost.backup().start_idle().await;
    let stolen = replace_token(&node).await;

    restored.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
    let (replaced, newest) = (replace_token(&restored).await, replace_token(&restored).await);
    for _ in 0..2 {
        restore(&restored, &lost, false).await.unwrap();
        assert!(is_ordered_to_wipe(&stolen, &restored).await);
        assert!(!is_ordered_to_wipe(&replaced, &restored).await && works(&newest, &restored).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_token_that_names_no_regions_leaves_a_lost_reassignment_standing() {
    let (lost, node, _) = cloud().await;
    let restored = lost.backup().start_idle().await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;

    restored.ok("POST /v1/devices", json!({"devices": [{"name": "t", "replace": true}]})).await;
    restore(&restored, &lost, false).await.unwrap();
    let device = restored.get("/v1/devices/t").await;
    assert_eq!(device["regions"], json!(["south"]), "the reassignment is lost");
}

#[tokio::test(start_paused = true)]
async fn a_revocation_or_a_wipe_leaves_a_lost_reassignment_standing() {
    for (wipe, lost_has_new_token) in [(false, false), (true, false), (false, true), (true, true)] {
        let (lost, node, _) = cloud().await;
        let restored = lost.backup().start_idle().await;
        if lost_has_new_token {
            replace_token(&node).await;
        }
        node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;

        restored.ok(&format!("DELETE /v1/devices/t?wipe={wipe}"), Value::Null).await;
        for _ in 0..2 {
            restore(&restored, &lost, false).await.unwrap();
            let device = restored.get("/v1/devices/t").await;
            assert_eq!(
                (&device["regions"], &device["condition"]),
                (&json!(["south"]), &json!("revoked"))
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn of_one_enrolment_only_the_tablets_that_name_regions_keep_them() {
    let (lost, node, _) = cloud().await;
    Tablet::enroll(&node, "u", "north").await;
    let restored = lost.backup().start_idle().await;
    for name in ["t", "u"] {
        node.ok(&format!("PUT /v1/devices/{name}"), json!({"regions": ["south"]})).await;
    }
    let devices = json!([{"name": "t", "replace": true}, {"name": "u", "regions": ["north"], "replace": true}]);
    let token =
        restored.ok("POST /v1/devices", json!({"devices": devices})).await["tokens"][0].take();
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(restored.get("/v1/devices/t").await["regions"], json!(["south"]));
    assert_eq!(restored.get("/v1/devices/u").await["regions"], json!(["north"]));
    let tablet = Tablet { token: token.as_str().unwrap().into(), region: "south".into() };
    tablet.capture(&restored, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_past_the_logs_retention_keeps_its_new_tokens_and_takes_the_lost_assignments() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start().await;
    let set = async |node: &Member, name: &str, region: &str| {
        node.ok(&format!("PUT /v1/regions/{region}"), json!({})).await;
        node.ok(&format!("PUT /v1/devices/{name}"), json!({"regions": [region]})).await;
    };
    node.ok("PUT /v1/collection", json!({"captures": "share"})).await;
    for name in ["t", "u"] {
        Tablet::enroll(&node, name, "north").await;
    }
    Tablet::enroll(&node, "v", "north").await;
    node.ok("DELETE /v1/devices/v?wipe=true", Value::Null).await;
    let backup = lost.backup();
    let heir = Tablet::enroll(&node, "v", "north").await;
    for name in ["w", "x"] {
        Tablet::enroll(&node, name, "north").await;
    }
    wait(600).await;
    set(&node, "t", "south").await;
    set(&node, "u", "south").await;
    node.ok("PUT /v1/collection", json!({"captures": "hold"})).await;
    lost.kill(&node);
    wait(1).await;

    let restored = backup.start_idle().await;
    set(&restored, "u", "west").await;
    restored.calendar.set_error_days(-400);
    let devices = json!({"devices": [{"name": "t", "replace": true}]});
    let token = restored.ok("POST /v1/devices", devices).await["tokens"][0].take();
    let renewed = Tablet { token: token.as_str().unwrap().into(), region: "south".into() };
    restored.calendar.set_error_days(0);
    assert!(restore(&restored, &lost, false).await.is_err());
    restore(&restored, &lost, true).await.unwrap();
    assert_eq!(restored.get("/v1/devices/t").await["regions"], json!(["south"]));
    assert_eq!(restored.get("/v1/devices/u").await["regions"], json!(["south"]));
    assert!(works(&renewed, &restored).await && works(&heir, &restored).await);
    assert_eq!(restored.get("/v1/collection").await["captures"], "hold");
}

#[tokio::test(start_paused = true)]
async fn a_wipe_after_a_restore_spares_a_token_that_an_earlier_release_may_have_issued_since() {
    let node = Cluster::lone().await;
    let stolen = Tablet::enroll(&node, "t", "north").await;
    let mut token: cellsync_protocol::Token = stolen.token.parse().unwrap();
    token.secret = [7; 32];
    let heir = Tablet { token: token.expose(), ..stolen.clone() };
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
    assert!(is_ordered_to_wipe(&stolen, &node).await && !is_ordered_to_wipe(&heir, &node).await);
}

#[tokio::test(start_paused = true)]
async fn revoking_a_name_ends_the_lost_stores_key_of_that_name_too() {
    for is_early in [false, true] {
        let (lost, node, _) = cloud().await;
        let restored = lost.backup().start_idle().await;
        let mut keys = Vec::new();
        for node in [&node, &restored] {
            let made = node.ok("POST /v1/keys", json!({"role": "admin", "name": "job"})).await;
            keys.push(restored.with_key(made["key"].as_str().unwrap()));
        }
        if !is_early {
            restore(&restored, &lost, false).await.unwrap();
        }
        restored.ok("DELETE /v1/keys/job", Value::Null).await;
        restore(&restored, &lost, false).await.unwrap();
        for key in keys {
            assert_eq!(key.ask("GET /v1/collection", Value::Null).await.0, 401);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_certificate_authority_that_is_newer_than_the_backup_is_carried_over() {
    let (lost, ..) = cloud().await;
    let backup = lost.backup();
    let (restored, sound) = (backup.start_idle().await, crate::upgrade::sealed(1, b"the lost one"));
    let put = async |bytes: &[u8]| {
        lost.objects.put(&"tls/authority".into(), bytes.to_vec().into()).await.unwrap()
    };
    put(b"damaged").await;
    assert!(restore(&restored, &lost, false).await.is_err());
    restore(&restored, &lost, true).await.unwrap();
    assert!(backup.stored("tls").await.is_empty());
    put(&sound).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(backup.stored("tls").await, lost.stored("tls").await);
    backup.objects.put(&"tls/authority".into(), "damaged".into()).await.unwrap();
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(backup.stored("tls").await, lost.stored("tls").await);
    put(b"damaged").await;
    restore(&restored, &lost, false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_lost_authority_replaces_one_that_a_node_has_made_on_a_snapshot() {
    let (lost, ..) = cloud().await;
    let backup = lost.backup();
    for (store, text) in [(&lost, b"trusted"), (&backup, b"a newer")] {
        let authority = crate::upgrade::sealed(1, text);
        store.objects.put(&"tls/authority".into(), authority.into()).await.unwrap();
    }
    restore(&backup.start_idle().await, &lost, false).await.unwrap();
    let mut tls = backup.stored("tls").await;
    let set_aside = tls.extract_if(.., |name, _| name.starts_with("tls/replaced-")).map(|it| it.1);
    assert_eq!(Vec::from_iter(set_aside), [crate::upgrade::sealed(1, b"a newer")]);
    assert!(tls == lost.stored("tls").await, "the node's authority stays");
}

/// Only dates could tell these logs from those of a capture that the lost store had before the delete.
#[tokio::test(start_paused = true)]
async fn a_snapshots_delete_beats_a_capture_of_both_stores_whichever_had_it_first() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let restored = lost.backup().start_idle().await;
    node.hold("north").await;
    restored.ok(CHANGE, json!({"delete": ["t/1"]})).await;
    tablet.capture(&restored, 1).await;
    wait(10).await;
    tablet.capture(&node, 1).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "t%2F1").await, "");
    assert!(!promoted(&restored, "t/1").await);
    assert_eq!(restored.captured("north").await, ["t/1"]);
}
