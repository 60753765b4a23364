//! Objects in a store's place that no node wrote, or that are damaged.

use cellsync_cloud::Tuning;
use object_store::ObjectStoreExt;
use serde_json::Value;

use super::calendars::{DAY, cluster};
use crate::rig::*;

async fn put_text(cluster: &Cluster, name: &str) {
    cluster.objects.put(&name.into(), "the operator's".into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_sweep_erases_the_operators_files() {
    let cluster = cluster();
    let folders = ["audit/notes", "health", "jobs", "nodes", "requests/2024/01", "uploads/2024"];
    let mut names = Vec::from(folders.map(|folder| format!("{folder}/notes.txt")));
    let in_period = ["notes.txt", "2024", "kept/00ff00ff00ff00ff"];
    names.extend(in_period.map(|name| format!("uploads/0000000000002024/{name}")));
    for name in &names {
        put_text(&cluster, name).await;
    }
    cluster.start().await.upsert("north", &["a"]).await;
    tokio::time::sleep(40 * DAY).await;
    let stored = cluster.stored("").await;
    assert_eq!(Vec::from_iter(names.iter().filter(|name| !stored.contains_key(*name))), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_new_cloud_replaces_none_of_the_operators_files() {
    for name in ["clock", "identity"] {
        let cluster = Cluster::new(Tuning::default());
        put_text(&cluster, name).await;
        let link = Link { objects: cluster.objects.clone(), ..Link::default() };
        let refusal = cluster.start_on(link).await.err().expect("it is refused").to_string();
        assert!(refusal.contains(name), "{refusal}");
        assert!(cluster.has_stored("the operator's").await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_identity_or_clock_stops_no_node_when_another_starts() {
    let cluster = Cluster::new(Tuning::default());
    let running = cluster.start_idle().await;
    running.upsert("north", &["a"]).await;
    put_text(&cluster, "identity").await;
    put_text(&cluster, "clock").await;
    let started = cluster.start_idle().await;
    for (node, region) in [(&running, "south"), (&started, "west")] {
        node.get("/healthz").await;
        node.upsert(region, &["a"]).await;
    }
    cluster.objects.delete(&"identity".into()).await.unwrap();
    wait(2).await;
    assert_eq!(started.send_bytes("GET /healthz", ()).await.status(), 503);
}

#[tokio::test(start_paused = true)]
async fn verify_names_a_damaged_claim_or_identity() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    let request = node.request("POST /v1/regions/north/changes").header("idempotency-key", "1");
    node.send(request.body(upserts(&["a"]).to_string().into()).unwrap()).await;
    let (claim, _) = cluster.stored("requests").await.pop_first().unwrap();
    for name in ["identity", &claim] {
        put_text(&cluster, name).await;
        let faults = node.ok("GET /v1/verify", Value::Null).await["faults"].to_string();
        assert!(faults.contains(name), "{faults}");
    }
}
