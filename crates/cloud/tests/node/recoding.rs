//! Having a region encoded again from its originals.

use cellsync_cloud::Tuning;
use serde_json::json;

use crate::rig::*;
use crate::upgrade::start_node_of;

const RECODE: &str = "POST /v1/regions/north/recode";

async fn warnings(node: &Member) -> String {
    node.get("/v1/status").await["warnings"].to_string()
}

#[tokio::test(start_paused = true)]
async fn a_large_region_is_encoded_again_by_upkeep_and_the_status_says_what_is_left() {
    let mut tuning = Tuning::default();
    tuning.publish.step_bytes = 16_000;
    let cluster = Cluster::new(tuning);
    let (first, ids) = (cluster.start().await, Vec::from_iter((0..900).map(|it| it.to_string())));
    first.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
    let left = first.ok(RECODE, json!({})).await["records_left"].as_u64().unwrap();
    assert!((500..900).contains(&left), "{left}");
    assert!(warnings(&first).await.contains(&format!("about {left} records are left")));

    cluster.kill(&first);
    let node = cluster.start().await;
    wait(4 * 3600).await;
    assert!(!warnings(&node).await.contains("codes"));
    let region = node.region("north").await;
    wait(600).await;
    assert_eq!((node.region("north").await, region.1), (region, 900));
}

#[tokio::test(start_paused = true)]
async fn a_recoding_is_refused_for_no_region_with_fields_and_beside_another_release() {
    let cluster = Cluster::new(Tuning::default());
    let _old = start_node_of(&cluster, "0.5.0", 4, seconds(1) / 2).await;
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    assert_eq!(node.ask("POST /v1/regions/typo/recode", json!({})).await.0, 404);
    assert_eq!(node.ask(RECODE, json!({"dry_run": true})).await.0, 400);
    assert_eq!(node.ask(RECODE, json!({})).await.0, 409);
    assert_eq!(node.region("north").await, (1, 1));
}
