//! A repair from a backup puts back what the store has lost, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_protocol::v2::{Date, UploadHead, seal};

use super::*;

const LOG: &str = "regions/north/slots";

#[derive(Clone, Copy, Debug)]
pub(super) enum Harm {
    Flip,
    Halving,
    Loss,
}

pub(super) async fn harm(cluster: &Cluster, name: &str, harm: Harm) {
    let mut bytes = cluster.stored("").await[name].to_vec();
    let middle = bytes.len() / 2;
    match harm {
        Harm::Flip => bytes[middle] ^= 1,
        Harm::Halving => bytes.truncate(middle),
        Harm::Loss => return cluster.objects.delete(&name.into()).await.unwrap(),
    }
    cluster.objects.put(&name.into(), bytes.into()).await.unwrap();
}

async fn lose_last(cluster: &Cluster, folder: &str, count: usize) {
    for name in cluster.stored(folder).await.keys().rev().take(count) {
        harm(cluster, name, Harm::Loss).await;
    }
}

/// Repairs a store from another machine, as the command does.
async fn repair(cluster: &Cluster, backup: &Cluster) -> Result<(), Error> {
    let machine = Cluster::new(Tuning::default()).start_idle().await;
    machine.node.repair(cluster.objects.clone(), backup.objects.clone()).await
}

/// The objects that a backup copies, but for the tablets' reports, which they make anew.
async fn lasting(cluster: &Cluster) -> BTreeMap<String, Bytes> {
    let folders = [
        "audit",
        "control",
        "dates",
        "epochs",
        "published",
        "regions",
        "requests",
        "tls",
        "uploads",
    ];
    let mut objects = cluster.stored("").await;
    objects.retain(|name, _| folders.contains(&name.split('/').next().unwrap()));
    objects
}

/// An object's name without its numbers and its region.
fn kind(name: &str) -> String {
    let parts = name.split(['/', '-']).filter(|part| {
        !part.chars().all(|it| it.is_ascii_hexdigit()) && !["north", "held", "u"].contains(part)
    });
    Vec::from_iter(parts).join("/")
}

pub(super) async fn import(node: &Member, ids: &[&str]) {
    let mut part = cellsync_cloud::ImportPart::new();
    ids.iter().for_each(|id| part.push(id, "", &vector(id)));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    node.ok("POST /v1/regions/north/import", json!({"parts": [part]})).await;
}

async fn upload_large(tablet: &Tablet, node: &Member, stream: u8) {
    let add = add_with(&stream.to_string(), &json!("x".repeat(300)).to_string());
    tablet.upload(node, &[stream], &[Tablet::frame((stream, 1), None, &[add])]).await;
}

/// A stopped cloud with every kind of object, some of them from before a collection.
async fn cloud_with_every_kind() -> Cluster {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    node.hold("held").await;
    let tablet = Tablet::enroll(&node, "u", "held").await;
    upload_large(&tablet, &node, 1).await;
    wait(900).await;
    for stream in 2..=5 {
        upload_large(&tablet, &node, stream).await;
    }
    let dates = Some(vec![Date { open: 1, shift: 5 }]);
    let survey = UploadHead { survey: true, dates, asks_mode: Some(true), ..UploadHead::default() };
    assert_eq!(tablet.send(&node, seal(&survey)).await.status(), 200);
    let ids = Vec::from_iter((0..80).map(|number| format!("record-{number}")));
    node.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
    import(&node, &["imported"]).await;
    node.ok("POST /v1/retrain", json!({})).await;
    let cursor = node.get("/v1/regions/held/captures?limit=1").await["next"].take();
    node.ok("POST /v1/regions/held/captures/ack", json!({"cursor": cursor})).await;
    let request = node.request(CHANGE).header("idempotency-key", "once");
    let body = json!({"delete": ["a"]}).to_string();
    assert_eq!(node.send(request.body(body.into()).unwrap()).await.status(), 200);
    node.region("north").await;
    node.get("/v1/audit").await;
    node.ok("POST /v1/keys", json!({"role": "admin", "name": "last"})).await;
    upload_large(&tablet, &node, 6).await;
    cluster.kill(&node);

    let sealed = cellsync_store::stored::seal(&()).0;
    for name in ["tls/authority", "tls/issued"] {
        cluster.objects.put(&name.into(), sealed.clone().into()).await.unwrap();
    }
    cluster
}

/// Whether it is a blob or an archive that nothing refers to. A repair must not take those.
async fn awaits_collection(sound: &Cluster, name: &str) -> bool {
    if !name.contains("/blobs/") && !name.contains("/marks/") {
        return false;
    }
    let cluster = sound.backup();
    harm(&cluster, name, Harm::Loss).await;
    cluster.start_idle().await.get("/v1/verify").await["faults"] == json!([])
}

#[tokio::test(start_paused = true)]
async fn a_repair_from_a_fresh_backup_restores_exactly_whichever_object_is_harmed() {
    let sound = cloud_with_every_kind().await;
    let backup = sound.backup_by_command(&sound.backup().start_idle().await).await;
    let (whole, copied) = (lasting(&sound).await, lasting(&backup).await);
    let mut names = Vec::new();
    for name in whole.keys().filter(|name| copied.contains_key(*name)) {
        if !awaits_collection(&sound, name).await {
            names.push(name);
        }
    }
    let kinds = BTreeSet::from_iter(names.iter().map(|name| kind(name)));
    for wanted in [
        "audit/slots",
        "control/checkpoints",
        "control/slots",
        "dates",
        "epochs/slots",
        "published/blobs",
        "published/blobs/part",
        "published/editions/floors",
        "published/editions/slots",
        "published/staged",
        "regions/acknowledged",
        "regions/checkpoints",
        "regions/floor/copies",
        "regions/floors",
        "regions/marks",
        "regions/slots",
        "regions/stripes",
        "regions/stripes/attachment",
        "requests",
        "tls/authority",
        "uploads",
    ] {
        assert!(kinds.contains(wanted), "{wanted} is not among {kinds:?}");
    }

    let mut unmended = Vec::new();
    for name in names {
        for how in [Harm::Flip, Harm::Halving, Harm::Loss] {
            let cluster = sound.backup();
            harm(&cluster, name, how).await;
            let outcome = repair(&cluster, &backup).await;
            if outcome.is_err() || lasting(&cluster).await != whole {
                unmended.push(format!("{how:?} of {name}: {outcome:?}"));
            }
        }
    }
    assert!(unmended.is_empty(), "{unmended:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_repair_restores_a_whole_folder_that_the_store_has_lost() {
    let sound = cloud_with_every_kind().await;
    let backup = sound.backup_by_command(&sound.backup().start_idle().await).await;
    let (mut whole, copied) = (lasting(&sound).await, lasting(&backup).await);
    whole.retain(|name, _| copied.contains_key(name));
    for folder in ["audit", "epochs", "regions/held", "requests", "tls", "uploads", LOG] {
        let cluster = sound.backup();
        lose_last(&cluster, folder, usize::MAX).await;
        repair(&cluster, &backup).await.unwrap();
        let mut lacking = whole.clone();
        let repaired = lasting(&cluster).await;
        lacking.retain(|name, bytes| repaired.get(name) != Some(bytes));
        for name in lacking.keys() {
            assert!(awaits_collection(&sound, name).await, "{folder}: {name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_from_an_old_backup_takes_nothing_that_a_sound_store_has_removed() {
    let cluster = cloud_with_every_kind().await;
    let (backup, node) = (cluster.backup(), cluster.start().await);
    node.ok(CHANGE, json!({"delete": ["imported", "record-1"]})).await;
    wait(1500).await;
    cluster.kill(&node);
    let before = lasting(&cluster).await;
    repair(&cluster, &backup).await.unwrap();
    assert!(lasting(&cluster).await == before);
}

/// A stopped cloud whose last three slots have a held capture each, and its backup.
async fn cloud_with_unpublished_captures() -> (Cluster, Cluster) {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for seq in 1..=3 {
        tablet.capture(&node, seq).await;
    }
    let backup = cluster.backup_by_command(&node).await;
    cluster.kill(&node);
    (cluster, backup)
}

#[tokio::test(start_paused = true)]
async fn a_repair_fails_if_the_store_has_given_a_lost_slot_to_another_write() {
    let (cluster, backup) = cloud_with_unpublished_captures().await;
    lose_last(&cluster, LOG, 3).await;
    cluster.start_idle().await.upsert("north", &["later"]).await;
    let before = cluster.stored(LOG).await;
    let refusal = repair(&cluster, &backup).await.unwrap_err().to_string();
    assert!(refusal.contains("regions/north from slot") && refusal.contains("--lost-store"));
    assert_eq!(cluster.stored(LOG).await, before);

    let node = cluster.start_idle().await;
    restore(&node, &backup, true).await.unwrap();
    assert_eq!(node.captured("north").await, ["t/1", "t/2", "t/3"]);
    assert_eq!(present(&node, "later").await, "later");
}

#[tokio::test(start_paused = true)]
async fn a_repair_takes_no_damaged_slot_and_fails_for_the_writes_that_it_leaves_out() {
    let (cluster, backup) = cloud_with_unpublished_captures().await;
    let mut slots = cluster.stored(LOG).await;
    lose_last(&cluster, LOG, 3).await;
    slots.pop_last();
    harm(&backup, &slots.pop_last().unwrap().0, Harm::Halving).await;
    let refusal = repair(&cluster, &backup).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("from slot {} on", slots.len() + 1)), "{refusal}");
    assert_eq!(cluster.stored(LOG).await, slots);
}

#[tokio::test(start_paused = true)]
async fn a_lost_attachment_is_made_again_without_its_object_of_uploads() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.hold("north").await;
    upload_large(&Tablet::enroll(&node, "t", "north").await, &node, 1).await;
    let older = cluster.backup();
    wait(900).await;
    cluster.kill(&node);
    let attachments = cluster.stored("regions/north/stripes").await;
    assert!(!attachments.is_empty() && older.stored("regions/north/stripes").await.is_empty());
    lose_last(&cluster, "regions/north/stripes", usize::MAX).await;
    repair(&cluster, &older).await.unwrap();
    assert_eq!(cluster.stored("regions/north/stripes").await, attachments);
    assert!(cluster.stored("uploads").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_only_a_lost_slot_of_the_audit_had_is_back_before_a_backup_gives_it_up() {
    let (cluster, _) = cloud_with_unpublished_captures().await;
    let node = cluster.start_idle().await;
    let cursor = node.get("/v1/regions/north/captures").await["next"].take();
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
    let has_ack = async |node: &Member| node.get("/v1/audit").await.to_string().contains("\"ack");
    assert!(has_ack(&node).await);
    let backup = cluster.backup_by_command(&node).await;
    cluster.kill(&node);
    lose_last(&cluster, "audit/slots", 1).await;
    let node = cluster.start_idle().await;
    assert!(!has_ack(&node).await);

    let refusal = node.node.back_up(backup.objects.clone()).await.unwrap_err().to_string();
    assert!(refusal.contains("end of audit") && refusal.contains("--repair-from"), "{refusal}");
    repair(&cluster, &backup).await.unwrap();
    assert!(has_ack(&node).await);
    node.node.back_up(backup.objects.clone()).await.unwrap();
    assert_eq!(backup.stored("audit/slots").await, cluster.stored("audit/slots").await);
}

#[tokio::test(start_paused = true)]
async fn a_running_node_uses_the_blobs_that_a_repair_has_put_back() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    import(&node, &["a", "b"]).await;
    let good = node.region("north").await.0;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    node.region("north").await;
    cluster.kill(&node);
    let backup = cluster.backup();
    lose_last(&cluster, "published/north/blobs", usize::MAX).await;
    let node = cluster.start().await;
    node.ask("POST /v1/regions/north/search", json!({"vector": vector("a")})).await;
    wait(20).await;
    assert!(node.metric("cellsync_lost_blobs").await > 0.0);

    repair(&cluster, &backup).await.unwrap();
    wait(10).await;
    assert_eq!(node.metric("cellsync_lost_blobs").await, 0.0);
    node.upsert("north", &["later"]).await;
    node.ok("POST /v1/regions/north/rollback", json!({"version": good})).await;
    assert_eq!(present(&node, "a b later").await, "a b");
}
