//! A store that goes away under a running node, so that every object seems to be missing.

use cellsync_cloud::Tuning;
use object_store::ObjectStoreExt;
use serde_json::json;

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_node_starts_no_new_history_and_joins_none_while_its_store_is_away() {
    for has_newcomer in [false, true] {
        let cluster = Cluster::new(Tuning::default());
        let node = cluster.start_idle().await;
        let version = node.upsert("north", &["a"]).await;
        let empty = async || {
            for name in cluster.stored("").await.into_keys() {
                cluster.objects.delete(&name.into()).await.unwrap();
            }
        };
        let away = cluster.stored("").await;
        empty().await;
        if has_newcomer {
            let newcomer = cluster.start_idle().await;
            newcomer.upsert("north", &["other"]).await;
            cluster.kill(&newcomer);
        }

        for region in ["north", "new"] {
            let line = format!("POST /v1/regions/{region}/changes");
            assert_eq!(node.ask(&line, upserts(&["b"])).await.0, 503);
            assert_eq!(node.ask(&format!("GET /v1/regions/{region}"), json!(null)).await.0, 503);
        }
        assert_eq!(node.send_bytes("GET /healthz", ()).await.status(), 503);

        empty().await;
        for (name, bytes) in away {
            cluster.objects.put(&name.into(), bytes.into()).await.unwrap();
        }
        assert_eq!(node.upsert("north", &["b"]).await, version + 1);
        wait(2).await;
        node.get("/healthz").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_is_refused_while_it_has_versions_from_before_versioning_was_suspended() {
    let cluster = Cluster::new(Tuning::default());
    cluster.start_idle().await.upsert("north", &["a"]).await;
    let start = async |versioned| {
        let (objects, version) = (cluster.objects.clone(), Some("null"));
        cluster.start_on(Link { objects, version, versioned, ..Link::default() }).await.map(drop)
    };
    let error = start(Some("regions/north")).await.unwrap_err();
    assert!(error.to_string().contains("--allow-versioning"), "{error}");
    start(None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn so_is_one_that_had_versioning_on_for_a_while_late_in_its_life() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    for _ in 0..500 {
        node.upsert("north", &["a"]).await;
    }
    let (objects, version) = (cluster.objects.clone(), Some("null"));
    let versioned = Some("regions/north/slots/000000000000042");
    assert!(
        cluster.start_on(Link { objects, version, versioned, ..Link::default() }).await.is_err()
    );
}
