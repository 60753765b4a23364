//! A copy that `cellsync backup` has made takes no write and serves no tablet until its restore.

use super::*;

/// A cloud that is about to be lost, its node, its tablet `t` and a backup of it.
async fn backed_up(tuning: Tuning) -> (Cluster, Member, Tablet, Cluster) {
    let lost = Cluster::new(tuning);
    let node = lost.start_idle().await;
    node.upsert("north", &["a", "b"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let copy = lost.backup_by_command(&node).await;
    (lost, node, tablet, copy)
}

async fn is_refused(tablet: &Tablet, node: &Member) -> bool {
    let answer = tablet.send(node, Tablet::body(&[1], &[])).await;
    let text = String::from_utf8_lossy(answer.body());
    assert!(answer.status() == 200 || text.contains("cellsync restore"), "{text}");
    answer.status() == 503
}

async fn slots(store: &Cluster) -> Vec<String> {
    let is_logged = |name: &String| name.starts_with("control/") || name.starts_with("regions/");
    store
        .stored("")
        .await
        .into_keys()
        .filter(|it| is_logged(it) && it.contains("/slots/"))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_backup_serves_no_tablet_until_its_restore() {
    let (lost, node, tablet, copy) = backed_up(Tuning::tiny()).await;
    node.hold("north").await;
    tablet.capture(&node, 1).await;
    let newer = Tablet::enroll(&node, "newer", "north").await;

    let before = slots(&copy).await;
    let nodes = [copy.start().await, copy.start().await];
    for _ in 0..2 {
        for early in &nodes {
            for tablet in [&tablet, &newer] {
                assert_eq!(tablet.poll(early, &Poll::default()).await, Err(503));
                let upload = Tablet::body(&[1], &[Tablet::frame((1, 1), None, &[add("1")])]);
                assert_eq!(tablet.send(early, upload).await.status(), 503);
            }
            assert_eq!(present(early, "a b").await, "a b");
            early.ok("POST /v1/regions/north/search", json!({"vector": vector("a")})).await;
            assert_eq!(early.get("/v1/verify").await["faults"], json!([]));
            for path in ["/healthz", "/v1/status", "/v1/audit", "/v1/regions/north/captures"] {
                early.get(path).await;
            }
        }
        wait(600).await;
    }
    assert_eq!(slots(&copy).await, before);

    restore(&nodes[0], &lost, false).await.unwrap();
    tablet.capture(&nodes[1], 1).await;
    assert_eq!(nodes[1].captured("north").await, ["t/1"]);
    assert_eq!(present(&nodes[1], "t%2F1").await, "", "the held capture is shared");
    for node in [&nodes[0], &copy.start_idle().await] {
        assert!(!is_refused(&newer, node).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_takes_no_write_until_a_node_on_it_is_asked_to_restore_it() {
    let (_, _, tablet, copy) = backed_up(Tuning::default()).await;
    let nodes = [copy.start().await, copy.start().await];
    let cursor = nodes[0].get("/v1/regions/north/captures").await["next"].take();
    let (before, version) = (slots(&copy).await, nodes[0].region("north").await.0);
    for (line, body) in [
        (CHANGE, upserts(&["c"])),
        (CHANGE, json!({"delete": ["a"]})),
        ("POST /v1/regions/north/parts", json!({})),
        ("POST /v1/regions/north/import", json!({"parts": []})),
        ("POST /v1/regions/north/promote", json!({"ids": ["t/1"]})),
        ("POST /v1/regions/north/rollback", json!({"version": version})),
        ("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})),
        ("PUT /v1/regions/south", json!({})),
        ("DELETE /v1/regions/north", Value::Null),
        ("PUT /v1/collection", json!({"captures": "hold"})),
        ("POST /v1/devices", json!({"devices": [{"name": "u", "regions": ["north"]}]})),
        ("PUT /v1/devices/t", json!({"regions": ["south"]})),
        ("DELETE /v1/devices/t", Value::Null),
        ("POST /v1/keys", json!({"role": "admin"})),
        ("POST /v1/retrain", json!({})),
    ] {
        for node in &nodes {
            assert_refused(node, line, body.clone()).await;
        }
    }
    assert_eq!(nodes[0].ask("POST /v1/restore", json!({})).await.0, 409);
    assert_eq!(slots(&copy).await, before);

    nodes[0].ok("POST /v1/restore", json!({"accept_loss": true})).await;
    for node in &nodes {
        assert!(!is_refused(&tablet, node).await);
        node.upsert("north", &["c"]).await;
    }
    assert!(!copy.stored("").await.keys().any(|name| name.contains("unrestored")));
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_is_sent_again_undoes_no_upsert_import_or_delete_after_the_restore() {
    let (lost, node, tablet, copy) = backed_up(Tuning::default()).await;
    let frames = [Tablet::frame((1, 1), None, &["upserted", "imported", "deleted"].map(add))];
    tablet.upload(&node, &[], &frames).await;

    let restored = copy.start_idle().await;
    restored.calendar.set_error_days(-1);
    assert_refused(&restored, CHANGE, upserts(&["t/upserted"])).await;
    assert!(is_refused(&tablet, &restored).await);
    restore(&restored, &lost, false).await.unwrap();
    let mut change = upserts(&["t/upserted"]);
    change["delete"] = json!(["t/deleted"]);
    restored.ok(CHANGE, change).await;
    let mut part = cellsync_cloud::ImportPart::new();
    part.push("t/imported", "7", &vector("imported"));
    let staged = restored.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    restored.ok("POST /v1/regions/north/import", json!({"parts": [part], "overwrite": true})).await;

    tablet.upload(&restored, &[], &frames).await;
    let mut records = super::random::records(&restored).await;
    records.retain(|id, _| id.starts_with("t/"));
    assert_eq!(json!(records), json!({"t/imported": 7, "t/upserted": {"of": "t/upserted"}}));
}

#[tokio::test(start_paused = true)]
async fn a_drill_serves_no_token_that_either_store_has_issued() {
    for has_lost_store in [false, true] {
        let (live, node, tablet, copy) = backed_up(Tuning::default()).await;
        let newer = Tablet::enroll(&node, "newer", "north").await;
        assert_eq!(node.ask("POST /v1/restore", json!({"drill": true})).await.0, 409);

        let (drill, restore) =
            (copy.start_idle().await, Restore { drill: true, ..Restore::default() });
        match has_lost_store {
            true => drop(drill.node.restore_after(live.objects.clone(), restore).await.unwrap()),
            false => drop(drill.ok("POST /v1/restore", json!(restore)).await),
        }
        for tablet in [&tablet, &newer] {
            assert_eq!(tablet.poll(&drill, &Poll::default()).await, Err(401));
            assert!(!crate::devices::is_ordered_to_wipe(tablet, &drill).await);
            tablet.capture(&node, 1).await;
        }
        Tablet::enroll(&drill, "t", "north").await.capture(&drill, 1).await;
        assert_eq!(present(&drill, "a t%2F1").await, "a t%2F1");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_stays_closed_if_its_restore_is_killed_after_any_write() {
    let (lost, node, tablet, original) = backed_up(Tuning::default()).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    tablet.capture(&node, 1).await;
    for writes in 1.. {
        let copy = original.backup();
        let killed = copy.start_idle().await;
        *killed.link.write_delay.lock() = Duration::from_millis(100);
        let life = Duration::from_millis(100 * writes + 50);
        let has_ended = tokio::time::timeout(life, restore(&killed, &lost, false)).await.is_ok();
        copy.kill(&killed);
        let next = copy.start_idle().await;
        if is_refused(&tablet, &next).await {
            assert!(!has_ended);
            restore(&next, &lost, false).await.unwrap();
        }
        assert_eq!(present(&next, "a b t%2F1").await, "b t%2F1", "after {writes} writes");
        assert!(!is_refused(&tablet, &next).await && next.region("north").await.0 > 1 << 32);
        if has_ended {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_snapshot_serves_no_revoked_tablet_if_its_restore_is_killed_after_any_write() {
    for writes in 1.. {
        let cluster = Cluster::new(Tuning::default());
        let node = cluster.start_idle().await;
        node.upsert("north", &["a", "b"]).await;
        let stolen = Tablet::enroll(&node, "t", "north").await;
        let snapshot = cluster.backup();
        node.ok(CHANGE, json!({"delete": ["a"]})).await;
        // The node on the snapshot has seen the delete, and not the revocation.
        let lost = cluster.backup();
        lost.start_idle().await.ok("DELETE /v1/devices/t", Value::Null).await;
        cluster.put_back(&snapshot).await;
        assert_refused(&node, CHANGE, upserts(&["c"])).await;

        let killed = cluster.start_idle().await;
        *killed.link.write_delay.lock() = seconds(1);
        let life = seconds(writes) + Duration::from_millis(500);
        let has_ended = tokio::time::timeout(life, restore(&killed, &lost, false)).await.is_ok();
        cluster.kill(&killed);
        assert!(stolen.poll(&node, &Poll::default()).await.is_err(), "after {writes} writes");
        if has_ended {
            node.upsert("north", &["c"]).await;
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_calendar_at_an_earlier_restore_revives_nothing_in_a_newer_backup() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a"]).await;
    let monday = first.backup_by_command(&node).await;
    node.upsert("north", &["b"]).await;
    let tuesday = first.backup_by_command(&node).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    let second = monday.start_idle().await;
    second.calendar.set_error_days(400);
    restore(&second, &first, false).await.unwrap();
    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    assert_eq!(present(&third, "a b").await, "b");
}

#[tokio::test(start_paused = true)]
async fn a_misdated_wipe_in_a_backup_past_the_logs_retention_spares_a_later_token() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start().await;
    Tablet::enroll(&node, "t", "north").await;
    node.calendar.set_error_days(400);
    node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
    node.calendar.set_error_days(0);
    let copy = lost.backup_by_command(&node).await;
    let heir = Tablet::enroll(&node, "t", "north").await;
    for name in ["u", "v", "w"] {
        Tablet::enroll(&node, name, "north").await;
    }
    wait(600).await;
    Tablet::enroll(&node, "x", "north").await;
    lost.kill(&node);

    let restored = copy.start_idle().await;
    let refusal = restore(&restored, &lost, false).await.unwrap_err().to_string();
    assert!(refusal.contains("retention"), "{refusal}");
    restore(&restored, &lost, true).await.unwrap();
    assert!(!crate::devices::is_ordered_to_wipe(&heir, &restored).await, "the heir is wiped");
    heir.poll(&restored, &Poll::default()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_makes_no_bundle_until_its_restore() {
    let (lost, _, _, copy) = backed_up(Tuning::default()).await;
    let node = copy.start_idle().await;
    let status = async || node.send_bytes("GET /v1/regions/north/bundle", ()).await.status();
    assert_eq!(status().await, 503);
    restore(&node, &lost, false).await.unwrap();
    assert_eq!(status().await, 200);
}
