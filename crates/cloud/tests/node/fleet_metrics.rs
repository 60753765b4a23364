//! The metrics of tablets and of unacknowledged captures.

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Health, Poll};
use serde_json::json;

use crate::rig::*;

/// The values that the nodes report for one series.
async fn scraped(nodes: &[Member], series: &str) -> Vec<u64> {
    let (mut values, start) = (Vec::new(), format!("cellsync_{series} "));
    for node in nodes {
        let page = node.send_bytes("GET /metrics?fleet=true", ()).await.into_body();
        let lines = std::str::from_utf8(&page).unwrap().lines();
        values.extend(lines.filter_map(|line| line.strip_prefix(&start)?.parse::<u64>().ok()));
    }
    values
}

#[tokio::test(start_paused = true)]
async fn one_node_reports_the_tablets_that_are_behind_failing_or_short_of_space() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start().await, cluster.start().await];
    nodes[0].upsert("north", &["a"]).await;
    let sound = Health { free_bytes: 1 << 30, ..Health::default() };
    for (name, health) in [
        ("behind", Health { pending: 7000, ..sound.clone() }),
        ("also-behind", Health { pending: 5, ..sound.clone() }),
        ("behind-with-files", Health { pending_files: Some(5), ..sound.clone() }),
        ("failing", Health { last_error: Some("a bad sector".into()), ..sound.clone() }),
        ("full", Health { free_bytes: 1, ..sound }),
    ] {
        let tablet = Tablet::enroll(&nodes[0], name, "north").await;
        tablet.poll(&nodes[1], &Poll { health, ..Poll::default() }).await.unwrap();
    }
    for (condition, count) in [("behind", 3), ("failing", 1), ("short_of_space", 1), ("in_step", 0)]
    {
        assert_eq!(scraped(&nodes, &format!("tablets{{condition={condition:?}}}")).await, [count]);
    }
    assert_eq!(scraped(&nodes, r#"most_pending_writes{region="north"}"#).await, [7000]);
    assert_eq!(scraped(&nodes, r#"most_pending_files{region="north"}"#).await, [5]);
    assert!(matches!(
        scraped(&nodes, r#"longest_download_bytes{region="north"}"#).await[..],
        [(1..)]
    ));
}

#[tokio::test(start_paused = true)]
async fn held_captures_are_reported_with_their_age_until_they_are_acknowledged() {
    let nodes = [Cluster::lone().await];
    let (node, tablet) = (&nodes[0], Tablet::enroll(&nodes[0], "t", "north").await);
    let reported = async || {
        let series = |unit| format!(r#"unacknowledged_{unit}{{region="north"}}"#);
        [scraped(&nodes, &series("captures")).await, scraped(&nodes, &series("seconds")).await]
            .concat()
    };
    let acknowledge = async |count: u64| {
        let cursor =
            node.get(&format!("/v1/regions/north/captures?limit={count}")).await["next"].take();
        node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
    };
    tablet.capture(node, 1).await;
    assert_eq!(reported().await, [0; 0], "a shared capture needs no acknowledgement");
    node.hold("north").await;
    for seq in 2..=4 {
        tablet.capture(node, seq).await;
        wait(100).await;
    }
    acknowledge(2).await;
    assert_eq!(reported().await, [2, 200]);
    acknowledge(4).await;
    assert_eq!(reported().await, [0; 0]);
}
