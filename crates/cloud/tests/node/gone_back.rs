//! A store that has gone back, as to a snapshot, closes the cloud until it is restored.

mod putting_back;

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{self, Witness, codes};
use cellsync_protocol::{WipeOrder, open, routes};
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::rig::*;

const CHANGE: &str = "POST /v1/regions/north/changes";

#[derive(Debug, PartialEq)]
enum Answer {
    Served(Vec<Witness>),
    Wipe,
    Refused(String),
}

fn closed() -> Answer {
    Answer::Refused(codes::RESTORE_NEEDED.into())
}

async fn poll(tablet: &Tablet, node: &Member, witnesses: &[Witness]) -> Answer {
    let poll = v2::Poll { witnesses: witnesses.into(), ..Default::default() };
    let line = format!("POST {}", routes::poll(&tablet.region));
    let body = node.with_key(&tablet.token).send_bytes(&line, v2::seal(&poll)).await.into_body();
    if let Ok(reply) = v2::open::<v2::PollReply>(&body) {
        return Answer::Served(reply.standing.witnesses);
    } else if open::<WipeOrder>(&body).is_ok() {
        return Answer::Wipe;
    }
    let refusal: Value = serde_json::from_slice(&body).unwrap();
    Answer::Refused(refusal["error"]["code"].as_str().unwrap().into())
}

async fn witnesses(tablet: &Tablet, node: &Member) -> Vec<Witness> {
    match poll(tablet, node, &[]).await {
        Answer::Served(witnesses) if !witnesses.is_empty() => witnesses,
        answer => panic!("{answer:?}"),
    }
}

async fn is_served(tablet: &Tablet, node: &Member, witnesses: &[Witness]) -> bool {
    matches!(poll(tablet, node, witnesses).await, Answer::Served(_))
}

async fn is_read_only(node: &Member) -> bool {
    let (status, answer) = node.ask(CHANGE, json!({"delete": ["b"]})).await;
    let error = &answer["error"];
    status == 503
        && error["code"] == codes::RESTORE_NEEDED
        && error["message"].as_str().unwrap().contains("cellsync restore")
}

/// A cloud with the records `a` and `b` and a tablet, and a snapshot of it.
async fn cloud() -> (Cluster, Member, Tablet, Cluster) {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start().await;
    node.upsert("north", &["a", "b"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    witnesses(&tablet, &node).await;
    let snapshot = cluster.backup();
    (cluster, node, tablet, snapshot)
}

#[tokio::test(start_paused = true)]
async fn a_running_node_confirms_no_write_on_a_snapshot_and_reads_what_that_has() {
    for is_published_first in [false, true] {
        let (cluster, node, tablet, snapshot) = cloud().await;
        node.ok(CHANGE, json!({"delete": ["a"]})).await;
        assert_eq!(node.region("north").await.1, 1);
        cluster.put_back(&snapshot).await;
        if is_published_first {
            assert_eq!(node.region("north").await.1, 2);
        }
        assert_eq!(node.ask(CHANGE, json!({"delete": ["b"]})).await.0, 503);
        assert!(is_read_only(&node).await);
        assert_eq!(poll(&tablet, &node, &[]).await, closed());
        assert_eq!(node.region("north").await.1, 2);
        node.get("/v1/regions/north/records/a").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablets_witness_closes_every_node_and_those_that_start_later() {
    for loses_only_a_revocation in [false, true] {
        let (cluster, lost, ahead, _) = cloud().await;
        let stolen = Tablet::enroll(&lost, "stolen", "south").await;
        let snapshot = cluster.backup();
        match loses_only_a_revocation {
            true => lost.ok("DELETE /v1/devices/stolen", Value::Null).await,
            false => lost.ok(CHANGE, json!({"delete": ["a"]})).await,
        };
        let seen = witnesses(&ahead, &lost).await;

        let (one, other) = (snapshot.start_idle().await, snapshot.start_idle().await);
        assert!(is_served(&stolen, &other, &[]).await, "nothing shows it yet");
        assert_eq!(poll(&ahead, &one, &seen).await, closed());
        for node in [&other, &snapshot.start_idle().await] {
            assert_eq!(poll(&stolen, node, &[]).await, closed());
            assert_eq!(stolen.send(node, Tablet::body(&[1], &[])).await.status(), 503);
            assert!(is_read_only(node).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_counts_though_the_snapshot_has_taken_other_writes_or_lacks_its_tablet() {
    let (_, lost, _, snapshot) = cloud().await;
    let newcomer = Tablet::enroll(&lost, "new", "north").await;
    let seen = witnesses(&newcomer, &lost).await;
    let node = snapshot.start_idle().await;
    for name in ["x", "y", "z"] {
        Tablet::enroll(&node, name, "north").await;
    }
    assert_eq!(poll(&newcomer, &node, &seen).await, closed());
    assert!(is_read_only(&node).await);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_restarts_finds_out_by_its_cache_unless_it_serves_another_store() {
    let (cluster, node, tablet, snapshot) = cloud().await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    wait(10).await;
    cluster.kill(&node);
    assert!(is_served(&tablet, &cluster.start_on_cache_of(&node).await, &[]).await);
    assert!(is_read_only(&snapshot.start_on_cache_of(&node).await).await);

    let other = Cluster::new(Tuning::default()).backup();
    other.start_on_cache_of(&node).await.upsert("north", &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_witness_that_is_altered_or_of_an_earlier_history_or_a_drill_closes_nothing() {
    let (cluster, lost, tablet, snapshot) = cloud().await;
    let sound = witnesses(&tablet, &lost).await.remove(0);
    let alterations: [fn(&mut Witness); 5] = [
        |witness| witness.history.version += 1,
        |witness| witness.position.slot += 1,
        |witness| witness.control.slot += 1,
        |witness| witness.position.digest.0[0] ^= 1,
        |witness| witness.region = "south".into(),
    ];
    for alter in alterations {
        let mut altered = sound.clone();
        alter(&mut altered);
        assert!(is_served(&tablet, &lost, &[altered]).await);
    }
    lost.ok(CHANGE, json!({"delete": ["a"]})).await;
    let seen = witnesses(&tablet, &lost).await;
    let restored = snapshot.start_idle().await;
    restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert!(is_served(&tablet, &restored, &seen).await);
    let present = witnesses(&tablet, &restored).await[0].history;
    for history in [present, v2::HistoryId { version: present.version + 1, ..present }] {
        assert!(is_served(&tablet, &restored, &[Witness { history, ..seen[0].clone() }]).await);
    }

    let drill = cluster.backup_by_command(&lost).await.start_idle().await;
    drill.ok("POST /v1/restore", json!({"drill": true})).await;
    let seen = witnesses(&Tablet::enroll(&drill, "t", "north").await, &drill).await;
    assert!(is_served(&tablet, &lost, &seen).await);
}

#[tokio::test(start_paused = true)]
async fn a_witness_of_slots_that_are_collected_closes_nothing() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let seen = witnesses(&tablet, &node).await;
    node.upsert("north", &["b"]).await;
    Tablet::enroll(&node, "u", "north").await;
    wait(900).await;
    let first = format!("regions/north/slots/{:016}", seen[0].position.slot);
    assert!(!cluster.stored("regions").await.contains_key(&first));
    assert!(is_served(&tablet, &cluster.start_idle().await, &seen).await);
}

#[tokio::test(start_paused = true)]
async fn a_closed_cloud_is_healthy_and_takes_revocations_wipes_and_the_restore() {
    let (cluster, node, tablet, _) = cloud().await;
    let stolen = Tablet::enroll(&node, "stolen", "north").await;
    node.ok("POST /v1/keys", json!({"role": "admin", "name": "leaked"})).await;
    let snapshot = cluster.backup();
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    let seen = witnesses(&tablet, &node).await;
    let (node, other) = (snapshot.start().await, snapshot.start().await);
    assert_eq!(poll(&tablet, &node, &seen).await, closed());

    node.get("/healthz").await;
    let warnings = other.get("/v1/status").await["warnings"].to_string();
    assert!(warnings.contains("The cloud is closed"), "{warnings}");
    assert_eq!(node.ask("PUT /v1/devices/t", json!({"regions": ["south"]})).await.0, 503);
    node.ok("DELETE /v1/keys/leaked", Value::Null).await;
    node.ok("DELETE /v1/devices/stolen?wipe=true", Value::Null).await;
    assert_eq!(poll(&stolen, &other, &[]).await, Answer::Wipe);
    wait(3600).await;
    assert!(is_read_only(&other).await);

    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    for node in [&node, &other] {
        assert!(is_served(&tablet, node, &seen).await);
        assert_eq!(poll(&stolen, node, &[]).await, Answer::Wipe);
        node.upsert("north", &["c"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_regions_lost_last_slot_closes_the_cloud_until_it_is_put_back() {
    let (cluster, node, tablet, _) = cloud().await;
    let neighbour = Tablet::enroll(&node, "u", "south").await;
    tablet.capture(&node, 1).await;
    let (name, slot) = cluster.stored("regions/north/slots").await.pop_last().unwrap();
    cluster.objects.delete(&name.as_str().into()).await.unwrap();
    assert_eq!(poll(&tablet, &node, &[]).await, closed());
    let other = cluster.start_idle().await;
    assert_eq!(poll(&neighbour, &other, &[]).await, closed());

    cluster.objects.put(&name.into(), slot.into()).await.unwrap();
    assert!(is_served(&neighbour, &other, &[]).await && is_served(&tablet, &node, &[]).await);
    assert_eq!(node.captured("north").await, ["t/1"]);
    assert!(!cluster.stored("").await.contains_key("gone-back"));
}

#[tokio::test(start_paused = true)]
async fn a_running_node_confirms_no_write_on_a_snapshot_from_before_the_last_restore() {
    let (cluster, node, _, snapshot) = cloud().await;
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    cluster.put_back(&snapshot).await;
    assert!(is_read_only(&node).await, "it passes for the live store");
    assert!(is_read_only(&cluster.start_idle().await).await);

    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert!(!is_read_only(&node).await);
}

#[tokio::test(start_paused = true)]
async fn a_witness_closes_a_snapshot_from_before_any_number_of_restores() {
    let (_, node, tablet, snapshot) = cloud().await;
    for _ in 0..2 {
        node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        let seen = witnesses(&tablet, &node).await;
        let old = snapshot.backup().start_idle().await;
        assert_eq!(poll(&tablet, &old, &seen).await, closed());
        assert!(is_read_only(&old).await);
        old.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        assert!(is_served(&tablet, &old, &seen).await);
    }
}

#[tokio::test(start_paused = true)]
async fn every_node_closes_though_the_store_takes_no_evidence() {
    let (cluster, node, tablet, snapshot) = cloud().await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    let witnesses = witnesses(&tablet, &node).await;
    let nodes = [snapshot.start().await, snapshot.start().await];
    cluster.kill(&node);
    wait(5).await;
    nodes.iter().for_each(|node| *node.link.refused.lock() = Some(""));

    assert!(is_served(&tablet, &nodes[1], &[]).await);
    assert_eq!(poll(&tablet, &nodes[0], &witnesses).await, closed());
    wait(2).await;
    assert!(!snapshot.stored("").await.contains_key("gone-back"));
    for node in &nodes {
        assert!(node.get("/v1/status").await["warnings"].to_string().contains("closed"));
        assert_eq!(poll(&tablet, node, &[]).await, closed());
    }
}
