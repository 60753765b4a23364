//! A copy that `cellsync backup` has made serves no tablet until its restore.

use super::*;

const MARK: &str = "unrestored-backup";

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
async fn it_takes_the_back_offices_writes_and_a_node_on_it_can_be_asked_to_restore_it() {
    let (_, _, tablet, copy) = backed_up(Tuning::default()).await;
    let (early, other) = (copy.start().await, copy.start().await);
    early.upsert("north", &["c"]).await;
    early.ok("PUT /v1/regions/south", json!({})).await;
    assert_eq!(early.ask("POST /v1/restore", json!({})).await.0, 409);
    wait(120).await;
    let nodes = [early, other, copy.start().await];
    for node in &nodes {
        assert!(is_refused(&tablet, node).await);
    }
    nodes[0].ok("POST /v1/restore", json!({"accept_loss": true})).await;
    for node in &nodes {
        assert!(!is_refused(&tablet, node).await);
    }
    assert!(!copy.stored("").await.keys().any(|name| name.contains("unrestored")));
}

#[tokio::test(start_paused = true)]
async fn it_stays_closed_if_its_restore_is_killed_after_any_write() {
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
async fn a_copy_that_an_earlier_release_has_written_to_is_open() {
    let (_, _, tablet, copy) = backed_up(Tuning::default()).await;
    let (running, mark) = (copy.start().await, copy.stored("").await.remove(MARK).unwrap());
    // Such a release doesn't see the mark, and leaves it there.
    copy.objects.delete(&MARK.into()).await.unwrap();
    copy.start_idle().await.upsert("north", &["c"]).await;
    let upgraded = copy.backup();
    for store in [&copy, &upgraded] {
        store.objects.put(&MARK.into(), mark.clone().into()).await.unwrap();
    }
    assert!(!is_refused(&tablet, &upgraded.start_idle().await).await);
    wait(120).await;
    assert!(!is_refused(&tablet, &running).await);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_only_read_it_leaves_the_restore_no_need_of_dates() {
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
async fn its_misdated_wipe_spares_a_later_token_though_it_is_past_the_logs_retention() {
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
