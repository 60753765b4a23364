//! What the status costs, and what it says while the nodes are busy or lost.

use cellsync_cloud::Tuning;
use futures::future::join_all;

use crate::rig::*;

const REGIONS: u64 = 8;
const COMMITS: u64 = 40;

/// Two nodes, whose regions have each logged [`COMMITS`] captures one by one.
async fn busy_nodes(cluster: &Cluster) -> [Member; 2] {
    let nodes = [cluster.start().await, cluster.start().await];
    for region in (0..REGIONS).map(|number| format!("region-{number}")) {
        nodes[0].upsert(&region, &["first"]).await;
        nodes[0].hold(&region).await;
        let tablet = Tablet::enroll(&nodes[0], &format!("of-{region}"), &region).await;
        for seq in 1..=COMMITS {
            tablet.capture(&nodes[0], seq).await;
        }
    }
    nodes
}

async fn confirmed_captures(node: &Member) -> Vec<u64> {
    let status = node.get("/v1/status").await;
    let regions = status["regions"].as_array().unwrap().iter();
    regions.map(|region| region["confirmed_captures"].as_u64().unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn the_status_reads_a_few_objects_for_each_region_however_much_was_logged() {
    let nodes = busy_nodes(&Cluster::new(Tuning::default())).await;
    let gets = async || {
        let counts =
            nodes.iter().map(|it| it.metric(r#"cellsync_store_call_seconds_count{kind="get"}"#));
        join_all(counts).await.into_iter().sum::<f64>() as u64
    };
    let before = gets().await;
    assert_eq!(confirmed_captures(&nodes[1]).await, [COMMITS; REGIONS as usize]);
    let used = gets().await - before;
    // Each request, also for the metrics, reads the control log.
    assert!(used <= 3 * REGIONS + 40, "{used} GETs");
}

#[tokio::test(start_paused = true)]
async fn the_status_has_the_regions_of_a_writer_that_has_just_fallen_silent() {
    let [silent, other] = busy_nodes(&Cluster::new(Tuning::default())).await;
    silent.deaf.send_replace(true);
    assert_eq!(confirmed_captures(&other).await, [COMMITS; REGIONS as usize]);
}
