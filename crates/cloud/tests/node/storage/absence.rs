//! A store that goes away under a running node, so that every object seems to be missing.

use std::time::Duration;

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
async fn a_slot_is_kept_though_the_one_before_seems_missing_for_a_moment() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    let version = node.upsert("north", &["a"]).await;
    *node.link.mishap.lock() = Some(("north/slots", Mishap::Pause(Duration::from_millis(20))));
    let (written, ()) = tokio::join!(node.upsert("north", &["b"]), async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        *node.link.false_404s.lock() = Some((1, "north/slots", ""));
    });
    assert_eq!((written, node.link.false_404s.lock().unwrap().0), (version + 1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_node_starts_and_writes_though_a_create_meets_a_closed_connection() {
    let cluster = Cluster::new(Tuning::default());
    let link = Link { mishap: Some(("probes", Mishap::Reset)).into(), ..cluster.link() };
    let node = cluster.start_on(link).await.unwrap();
    let version = node.upsert("north", &["a"]).await;
    *node.link.mishap.lock() = Some(("north/slots", Mishap::Reset));
    assert_eq!(node.upsert("north", &["b"]).await, version + 1);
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
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_had_versioning_on_for_a_while_late_in_its_life_is_refused() {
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

fn suspended(cluster: &Cluster, versioned: Option<&'static str>) -> Link {
    Link { version: Some("null"), versioned, ..cluster.link() }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_with_one_versioned_object_beyond_the_first_page_of_a_listing_is_refused() {
    let cluster = Cluster::new(Tuning::default());
    cluster.start_idle().await;
    for number in 0..12_000 {
        cluster.objects.put(&format!("uploads/1/{number:05}").into(), "".into()).await.unwrap();
    }
    for name in ["uploads/1/00001", "uploads/1/01000", "uploads/1/11999"] {
        assert!(cluster.start_on(suspended(&cluster, Some(name))).await.is_err(), "{name}");
    }
}

/// In a bucket that won't list its versions, nothing shows those that a delete has left.
#[tokio::test(start_paused = true)]
async fn a_bucket_is_refused_if_all_its_objects_with_versions_have_been_deleted() {
    let cluster = Cluster::new(Tuning::default());
    cluster.start_idle().await;
    let name = "uploads/1/versioned";
    cluster.objects.put(&name.into(), "a record".into()).await.unwrap();
    assert!(cluster.start_on(suspended(&cluster, Some(name))).await.is_err());
    cluster.objects.delete(&name.into()).await.unwrap();
    assert!(cluster.start_on(suspended(&cluster, Some(name))).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_suspended_bucket_that_lists_no_versions_is_taken() {
    let cluster = Cluster::new(Tuning { store_lists_no_versions: true, ..Tuning::default() });
    let version = cluster.start_idle().await.upsert("north", &["a"]).await;
    let node = cluster.start_on(suspended(&cluster, None)).await.unwrap();
    assert_eq!(node.upsert("north", &["b"]).await, version + 1);
}
