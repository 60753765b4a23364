//! A closed cloud leaves the names of the lost objects free, so that they can be put back, until it
//! confirms a revocation. After that a restore opens it.

use super::*;
use crate::upgrade::{start_node_of, start_old_node};

async fn put_back(lost: &Cluster, store: &Cluster, overwrites: bool) {
    let present = store.stored("").await;
    for (name, bytes) in lost.stored("").await {
        if overwrites || !present.contains_key(&name) {
            store.objects.put(&name.into(), bytes.into()).await.unwrap();
        }
    }
}

/// A closed cloud that has confirmed the revocation of a `key`, and the wipe of a `stolen` tablet.
struct Incident {
    lost: Cluster,
    closed: Cluster,
    nodes: [Member; 2],
    stolen: Tablet,
    key: String,
}

impl Incident {
    async fn stage() -> Incident {
        let (lost, node, honest, _) = cloud().await;
        let stolen = Tablet::enroll(&node, "stolen", "north").await;
        let key = node.ok("POST /v1/keys", json!({"role": "read_only", "name": "leaver"})).await;
        let snapshot = lost.backup();
        for seq in 1..=3 {
            Tablet::enroll(&node, &format!("later-{seq}"), "north").await;
            honest.capture(&node, seq).await;
        }
        let seen = witnesses(&honest, &node).await;
        lost.kill(&node);
        let nodes = [snapshot.start().await, snapshot.start().await];
        assert_eq!(poll(&honest, &nodes[0], &seen).await, closed());
        for (path, status) in
            [("keys/leaver", 200), ("devices/stolen?wipe=true", 200), ("devices/later-1", 503)]
        {
            let request = nodes[0].request(&format!("DELETE /v1/{path}"));
            let request = request.header("idempotency-key", path).body(().into()).unwrap();
            assert_eq!(nodes[0].send(request).await.status(), status, "{path}");
        }
        let key = key["key"].as_str().unwrap().into();
        let incident = Incident { lost, closed: snapshot, nodes, stolen, key };
        incident.check_shut_out(&incident.nodes[1]).await;
        incident
    }

    async fn restore(&self, node: &Member) {
        node.node.restore_after(self.lost.objects.clone(), Default::default()).await.unwrap();
    }

    async fn check_shut_out(&self, node: &Member) {
        assert_eq!(node.with_key(&self.key).ask("GET /v1/collection", Value::Null).await.0, 401);
        assert_eq!(poll(&self.stolen, node, &[]).await, Answer::Wipe);
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_clouds_revocations_hold_once_the_lost_writes_are_back() {
    for (is_copied_over, restarts) in [(false, false), (false, true), (true, true)] {
        let incident = Incident::stage().await;
        let Incident { lost, closed, nodes, .. } = &incident;
        let mut node = nodes[1].clone();
        if restarts {
            nodes.iter().for_each(|node| closed.kill(node));
            if is_copied_over {
                put_back(lost, closed, true).await;
                closed.objects.delete(&"gone-back".into()).await.unwrap();
            }
            node = closed.start().await;
        }
        if !is_copied_over {
            incident.restore(&node).await;
        }
        incident.check_shut_out(&node).await;
        node.upsert("north", &["c"]).await;
        incident.check_shut_out(&node).await;
        assert_eq!(node.captured("north").await, ["t/1", "t/2", "t/3"]);
        assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
        let audit = node.get("/v1/audit").await.to_string();
        assert_eq!((audit.matches("wipe").count(), audit.matches("revoke_key").count()), (1, 1));

        let replacement = Tablet::enroll(&node, "stolen", "north").await;
        assert!(is_served(&replacement, &closed.start().await, &[]).await);
    }
}

#[tokio::test(start_paused = true)]
async fn adding_the_lost_objects_after_a_revocation_lets_no_revoked_caller_in() {
    let Incident { lost, closed, nodes: [node, _], key, stolen } = Incident::stage().await;
    put_back(&lost, &closed, false).await;
    wait(60).await;
    assert_ne!(node.with_key(&key).ask("GET /v1/collection", Value::Null).await.0, 200);
    assert!(!is_served(&stolen, &node, &[]).await);
    assert_ne!(node.ask("GET /v1/verify", Value::Null).await.1["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_closed_clouds_revocations_outlast_a_backup_and_a_restore() {
    let incident = Incident::stage().await;
    let copy = incident.closed.backup_by_command(&incident.nodes[0]).await.start_idle().await;
    assert_eq!(copy.with_key(&incident.key).ask("GET /v1/collection", Value::Null).await.0, 401);
    copy.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    incident.check_shut_out(&copy).await;

    let later = incident.lost.backup().backup().start_idle().await;
    let restore = cellsync_cloud::api::Restore { accept_loss: true, ..Default::default() };
    later.node.restore_after(incident.closed.objects.clone(), restore).await.unwrap();
    incident.check_shut_out(&later).await;
}

#[tokio::test(start_paused = true)]
async fn a_closed_cloud_answers_reads_without_storing_an_edition_or_a_slot_of_the_audit() {
    let (lost, node, tablet, _) = cloud().await;
    node.upsert("north", &["unpublished"]).await;
    let snapshot = lost.backup();
    for seq in 1..=3 {
        tablet.capture(&node, seq).await;
        node.upsert("north", &["lost"]).await;
        node.region("north").await;
        node.get("/v1/audit").await;
    }
    let seen = witnesses(&tablet, &node).await;
    lost.kill(&node);

    let node = snapshot.start_idle().await;
    assert_eq!(poll(&tablet, &node, &seen).await, closed());
    let derived = async || (snapshot.stored("published").await, snapshot.stored("audit").await);
    let before = derived().await;
    for node in [&node, &snapshot.start().await] {
        node.get("/v1/regions/north/records/unpublished").await;
        assert_eq!(node.send_bytes("GET /v1/regions/north/bundle", ()).await.status(), 503);
        let query = json!({"vector": vector("unpublished"), "k": 1});
        let found = node.ok("POST /v1/regions/north/search", query).await;
        assert_eq!(ids(&found["hits"]), ["unpublished"]);
        assert_eq!(node.get("/v1/audit").await.to_string().matches("change").count(), 2);
    }
    wait(1200).await;
    assert!(derived().await == before, "the closed cloud has written");

    put_back(&lost, &snapshot, false).await;
    assert!(is_served(&tablet, &node, &seen).await);
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    assert_eq!(node.region("north").await.1, 6);
    assert_eq!(node.get("/v1/audit").await.to_string().matches("change").count(), 6);
    assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn no_revocation_is_logged_while_slots_that_nobody_has_witnessed_are_coming_back() {
    let incident = Incident::stage().await;
    let Incident { lost, closed, nodes, .. } = &incident;
    let (witnessed, node) = (lost.backup(), lost.start_idle().await);
    for number in 0..30 {
        Tablet::enroll(&node, &format!("unseen-{number}"), "north").await;
    }
    nodes.iter().for_each(|node| closed.kill(node));
    put_back(&witnessed, closed, true).await;
    let known = witnessed.stored("control/slots").await.len();
    let (node, ()) = tokio::join!(closed.start(), async {
        for (name, bytes) in lost.stored("control/slots").await.into_iter().skip(known) {
            wait(1).await;
            closed.objects.put(&name.into(), bytes.into()).await.unwrap();
        }
    });
    wait(10).await;
    incident.check_shut_out(&node).await;
    node.upsert("north", &["c"]).await;
}

#[tokio::test(start_paused = true)]
async fn the_audit_lists_a_closed_clouds_wipe_at_once_and_keeps_its_time() {
    let Incident { lost, nodes: [node, _], .. } = &Incident::stage().await;
    let wipes = async || {
        let mut entries = node.get("/v1/audit").await["entries"].as_array().unwrap().clone();
        entries.retain(|entry| entry["action"] == "wipe");
        entries
    };
    let at_once = wipes().await;
    assert_eq!((at_once.len(), &wipes().await), (1, &at_once));
    wait(600).await;
    node.node.restore_after(lost.objects.clone(), Default::default()).await.unwrap();
    node.upsert("north", &["c"]).await;
    assert_eq!(wipes().await, at_once);
}

#[tokio::test(start_paused = true)]
async fn a_collection_that_the_closure_overtakes_erases_no_slot_that_only_memory_has_published() {
    let lost = Cluster::new(Tuning {
        store_timeout: seconds(3600),
        publish_interval: seconds(36_000),
        ..Tuning::tiny()
    });
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "south").await;
    for id in ["a", "b"] {
        node.upsert("north", &[id]).await;
    }
    let snapshot = lost.backup();
    Tablet::enroll(&node, "u", "south").await;
    let seen = witnesses(&tablet, &node).await;

    let node = snapshot.start_idle().await;
    *node.link.slow_listing.lock() = Some(("published", seconds(300)));
    tokio::spawn(node.node.background());
    wait(200).await;
    *node.link.slow_listing.lock() = None;
    assert_eq!(poll(&tablet, &node, &seen).await, closed());
    wait(600).await;
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert_eq!(node.region("north").await.1, 2);
}

#[tokio::test(start_paused = true)]
async fn a_closed_clouds_revocation_stops_a_write_that_is_stuck_since_before_the_closure() {
    for (log, line, body, listing) in [
        ("north/slots", CHANGE, json!({"delete": ["a"]}), "/v1/regions/north/records/a"),
        ("control/slots", "PUT /v1/collection", json!({"captures": "hold"}), "/v1/collection"),
    ] {
        let (lost, node, tablet, _) = cloud().await;
        let key = node.ok("POST /v1/keys", json!({"role": "admin", "name": "leaked"})).await;
        let snapshot = lost.backup();
        Tablet::enroll(&node, "later", "north").await;
        let seen = witnesses(&tablet, &node).await;
        lost.kill(&node);

        let (slow, other) = (snapshot.start_idle().await, snapshot.start_idle().await);
        let state = async || other.get(listing).await;
        let (before, leaked) = (state().await, slow.with_key(key["key"].as_str().unwrap()));
        let until = tokio::time::Instant::now() + seconds(10);
        *slow.link.mishap.lock() = Some((log, Mishap::Frozen(until)));
        let ((status, _), _) = tokio::join!(leaked.ask(line, body), async {
            wait(1).await;
            assert_eq!(poll(&tablet, &other, &seen).await, closed());
            other.ok("DELETE /v1/keys/leaked", Value::Null).await
        });
        assert_eq!(status, 503, "{line}");
        wait(20).await;
        assert!(state().await == before, "{line}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_clouds_revocation_fences_the_logs_though_a_node_is_silent() {
    let Incident { closed, nodes: [node, silent], .. } = Incident::stage().await;
    let slots = async |log| closed.stored(log).await.len();
    let before = (slots("control/slots").await, slots("regions/north/slots").await);
    silent.deaf.send_replace(true);
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    assert!(slots("control/slots").await > before.0);
    assert!(slots("regions/north/slots").await > before.1);
}

#[tokio::test(start_paused = true)]
async fn a_restore_loses_nothing_after_a_revocation_beside_a_running_node_of_0_4() {
    let incident = Incident::stage().await;
    let old = start_node_of(&incident.closed, "0.4.0", 4, seconds(1)).await;
    incident.closed.start().await.ok("DELETE /v1/devices/t", Value::Null).await;
    old.abort();
    let node = &incident.nodes[0];
    incident.restore(node).await;
    incident.check_shut_out(node).await;
    assert_eq!(node.captured("north").await, ["t/1", "t/2", "t/3"]);
    assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
}

/// A store that has gone back, what has a node notice that, and the admin key `leaked`.
async fn gone_back_with_a_leaked_key() -> (Cluster, impl AsyncFn(&Member), String) {
    let (lost, node, tablet, _) = cloud().await;
    let key = node.ok("POST /v1/keys", json!({"role": "admin", "name": "leaked"})).await;
    let snapshot = lost.backup();
    Tablet::enroll(&node, "later", "north").await;
    let seen = witnesses(&tablet, &node).await;
    lost.kill(&node);
    let close = async move |node: &Member| assert_eq!(poll(&tablet, node, &seen).await, closed());
    (snapshot, close, key["key"].as_str().unwrap().into())
}

#[tokio::test(start_paused = true)]
async fn a_closed_clouds_revocation_stops_a_write_that_a_killed_node_had_sent() {
    let (store, close, key) = gone_back_with_a_leaked_key().await;
    let (killed, other) = (store.start_idle().await, store.start_idle().await);
    let (leaked, until) = (killed.with_key(&key), tokio::time::Instant::now() + seconds(10));
    let has_record = async || other.ask("GET /v1/regions/north/records/a", Value::Null).await.0;
    store.set_reachable(&other, false);
    *killed.link.mishap.lock() = Some(("north/slots", Mishap::Frozen(until)));
    let (_, status) = tokio::join!(leaked.ask(CHANGE, json!({"delete": ["a"]})), async {
        wait(1).await;
        // The others see no more of a kill than this, and the write stays on its way.
        store.set_reachable(&killed, false);
        close(&other).await;
        let (status, _) = other.ask("DELETE /v1/keys/leaked", Value::Null).await;
        assert_eq!(has_record().await, 200);
        status
    });
    wait(20).await;
    assert!(
        status != 200 || has_record().await == 200,
        "the delete has landed after the revocation"
    );
}

#[tokio::test(start_paused = true)]
async fn an_old_nodes_dead_heartbeat_does_not_keep_a_closed_cloud_from_being_restored() {
    let Incident { lost, closed, nodes, .. } = Incident::stage().await;
    nodes.iter().for_each(|node| closed.kill(node));
    let old = start_old_node(&closed, 4, seconds(1)).await;
    old.abort();
    let node = closed.start().await;
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    node.node.restore_after(lost.objects.clone(), Default::default()).await.unwrap();
    assert_eq!(node.ask("GET /v1/verify", Value::Null).await.1["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_backups_pending_wipe_spares_the_replacement_after_the_control_log_was_merged() {
    let Incident { lost, closed, nodes: [node, other], .. } = Incident::stage().await;
    closed.kill(&other);
    let backup = closed.backup_by_command(&node).await;
    node.node.restore_after(lost.objects.clone(), Default::default()).await.unwrap();
    let replacement = Tablet::enroll(&node, "stolen", "north").await;
    closed.kill(&node);

    let merged = lost.start_idle().await;
    merged.ok("POST /v1/keys", json!({"role": "read_only", "name": "fork"})).await;
    merged.node.restore_after(closed.objects.clone(), Default::default()).await.unwrap();
    assert!(is_served(&replacement, &merged, &[]).await);
    lost.kill(&merged);

    let last = backup.start_idle().await;
    last.node.restore_after(lost.objects.clone(), Default::default()).await.unwrap();
    assert!(is_served(&replacement, &last, &[]).await, "the replacement is shut out");
}
