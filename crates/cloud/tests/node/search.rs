//! `POST /v1/search`: one search of many regions, on several nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use cellsync_cloud::Tuning;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::rig::*;

const SEARCH: &str = "POST /v1/search";
const REGIONS: usize = 12;
const RECORDS: usize = 96;
/// The nearest records all show one asset, which takes `group_by` several rounds to get past.
const BURST: usize = 40;

fn region_of(record: usize) -> String {
    format!("r{}", record % REGIONS)
}

/// Record `n` has the `n`th best score for [`query`], and the regions take turns.
fn record(n: usize) -> Value {
    let payload = json!({"asset": if n < BURST { 0 } else { n / 2 }, "is_odd": n % 2 == 1});
    json!({"id": n.to_string(), "vector": [0.9_f32.powi(n as i32), 0, 0, 0], "payload": payload})
}

fn query(mut fields: Value) -> Value {
    fields["vector"] = json!([1, 0, 0, 0]);
    fields
}

async fn three_nodes(cluster: &Cluster) -> [Member; 3] {
    let nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
    wait(10).await;
    nodes[0].ok("PUT /v1/collection", json!({"dim": DIM, "metric": "dot"})).await;
    for first in 0..REGIONS {
        let records = Vec::from_iter((first..RECORDS).step_by(REGIONS).map(record));
        change(&nodes[0], first, json!({"upsert": records})).await;
    }
    nodes
}

/// Writes to the region of `record`, and returns the version.
async fn change(node: &Member, record: usize, changes: Value) -> Value {
    let line = format!("POST /v1/regions/{}/changes", region_of(record));
    node.ok(&line, changes).await["version"].take()
}

/// The numbers of an answer's records, each of which must name its region.
fn numbers(found: &Value) -> Vec<usize> {
    let number = |hit: &Value| {
        let number = hit["id"].as_str().unwrap().parse().unwrap();
        assert_eq!(hit["region"], region_of(number));
        assert_eq!(hit["payload"], record(number)["payload"]);
        number
    };
    found["hits"].as_array().unwrap().iter().map(number).collect()
}

#[track_caller]
fn assert_covers_all(found: &Value) {
    let searched = found["versions"].as_object().unwrap().len();
    assert_eq!((&found["complete"], searched), (&json!(true), REGIONS), "{found}");
}

#[tokio::test(start_paused = true)]
async fn a_search_of_all_regions_covers_every_confirmed_write_on_any_node() {
    let nodes = three_nodes(&Cluster::new(Tuning::default())).await;
    for deleted in 0..REGIONS {
        let delete = json!({"delete": [deleted.to_string()]});
        let version = change(&nodes[deleted % 2], deleted, delete).await;
        let found = nodes[deleted % 3].ok(SEARCH, query(json!({"k": 30}))).await;
        assert_eq!(numbers(&found), Vec::from_iter(deleted + 1..deleted + 31));
        assert_eq!(found["versions"][region_of(deleted)], version);
        assert_covers_all(&found);
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_keeps_to_the_named_regions_and_to_its_filter() {
    let [node, ..] = three_nodes(&Cluster::new(Tuning::default())).await;
    let request = json!({"regions": ["r3", "r1", "r2", "r1"], "filter": {"is_odd": true}, "k": 4});
    let found = node.ok(SEARCH, query(request)).await;
    assert_eq!(numbers(&found), [1, 3, 13, 15]);
    assert_eq!(found["versions"], json!({"r1": 1, "r2": 1, "r3": 1}));
}

#[tokio::test(start_paused = true)]
async fn each_region_gets_a_search_replica_on_one_node_only() {
    let nodes = three_nodes(&Cluster::new(Tuning::default())).await;
    for node in &nodes {
        node.ok(SEARCH, query(json!({}))).await;
    }
    wait(10).await;
    let counts = nodes.map(|node| node.search_replicas().len());
    assert!(counts.iter().sum::<usize>() == REGIONS && !counts.contains(&0), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_search_of_more_regions_than_have_room_keeps_the_same_replicas() {
    let mut tuning = Tuning::default();
    tuning.publish.searched_bytes = 0;
    let [node, ..] = three_nodes(&Cluster::new(tuning)).await;
    let mut replicas = BTreeSet::new();
    for _ in 0..3 {
        assert_eq!(numbers(&node.ok(SEARCH, query(json!({"k": 20}))).await), Vec::from_iter(0..20));
        wait(10).await;
        replicas.extend(node.search_replicas());
    }
    assert_eq!(replicas.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_lost_paused_or_cut_off_costs_a_search_no_hit() {
    let faults: [fn(&Cluster, &Member); 5] = [
        |cluster, node| cluster.kill(node),
        |_, node| _ = node.deaf.send_replace(true),
        |_, node| _ = node.takes_only_pings.send_replace(true),
        |_, node| _ = node.link.cut.send_replace(true),
        |_, node| *node.link.complaint.lock() = Some("403"),
    ];
    for (fault, lost) in faults.iter().flat_map(|fault| [(fault, 1), (fault, 2)]) {
        let cluster = Cluster::new(Tuning::default());
        let nodes = three_nodes(&cluster).await;
        nodes[2].ok(SEARCH, query(json!({}))).await;
        nodes[..lost].iter().for_each(|node| fault(&cluster, node));
        let search = nodes[2].ok(SEARCH, query(json!({"k": 30})));
        let found = tokio::time::timeout(seconds(40), search).await.unwrap();
        assert_eq!(numbers(&found), Vec::from_iter(0..30));
        assert_covers_all(&found);
        nodes.iter().for_each(|node| cluster.kill(node));
    }
}

#[tokio::test(start_paused = true)]
async fn a_region_that_no_node_can_read_makes_the_answer_incomplete() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = three_nodes(&cluster).await;
    wait(10).await;
    nodes.iter().for_each(|node| cluster.kill(node));
    for folder in ["regions/r1", "published/r1"] {
        for name in cluster.stored(folder).await.into_keys() {
            cluster.objects.put(&name.into(), "damaged".into()).await.unwrap();
        }
    }
    for node in [cluster.start().await, cluster.start().await] {
        let found = node.ok(SEARCH, query(json!({"k": 3, "regions": ["r0", "r1", "r2"]}))).await;
        assert_eq!(numbers(&found), [0, 2, 12]);
        assert_eq!(found["versions"], json!({"r0": 1, "r2": 1}));
        assert_eq!(found["complete"], false);
    }
}

/// Three nodes, none of which can publish the delete of record 1 that its region has confirmed.
async fn nodes_with_hung_publish(cluster: &Cluster) -> [Member; 3] {
    let nodes = three_nodes(cluster).await;
    assert_covers_all(&nodes[0].ok(SEARCH, query(json!({}))).await);
    let hang = Some(("published/r1/blobs", seconds(86_400)));
    nodes.iter().for_each(|node| *node.link.slow_names.lock() = hang);
    change(&nodes[0], 1, json!({"delete": ["1"]})).await;
    nodes
}

async fn assert_leaves_out_hung_region(node: &Member, within_seconds: u64) {
    let search = node.ok(SEARCH, query(json!({"k": 3, "regions": ["r0", "r1", "r2"]})));
    let found = tokio::time::timeout(seconds(within_seconds), search).await.expect("an answer");
    assert_eq!(numbers(&found), [0, 2, 12]);
    assert_eq!(found["versions"], json!({"r0": 1, "r2": 1}));
    assert_eq!(found["complete"], false);
}

#[tokio::test(start_paused = true)]
async fn a_search_leaves_out_a_region_whose_publish_is_stuck() {
    let mut tuning = Tuning::default();
    // The publish is found stuck long before the store's call would time out.
    tuning.publish.stuck_after = seconds(1) / 2;
    for node in nodes_with_hung_publish(&Cluster::new(tuning)).await {
        assert_leaves_out_hung_region(&node, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn searches_leave_out_a_region_whose_publish_has_timed_out_until_it_is_published() {
    let nodes = nodes_with_hung_publish(&Cluster::new(Tuning::default())).await;
    assert_leaves_out_hung_region(&nodes[0], 70).await;
    assert_leaves_out_hung_region(&nodes[0], 5).await;
    nodes.iter().for_each(|node| *node.link.slow_names.lock() = None);
    wait(40).await;
    let found = nodes[0].ok(SEARCH, query(json!({"k": 14}))).await;
    assert_eq!(numbers(&found), Vec::from_iter([0].into_iter().chain(2..15)));
    assert_covers_all(&found);
}

#[tokio::test(start_paused = true)]
async fn a_search_waits_for_a_cold_region_that_is_only_slow() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = nodes_with_hung_publish(&cluster).await;
    nodes.iter().for_each(|node| cluster.kill(node));
    let cold = cluster.start_idle().await;
    *cold.link.slow_names.lock() = Some(("published/r1/", seconds(10)));
    let began = tokio::time::Instant::now();
    let found = cold.ok(SEARCH, query(json!({"k": 14}))).await;
    assert!(began.elapsed() > Tuning::default().publish.stuck_after, "the region was not slow");
    assert_eq!(numbers(&found), Vec::from_iter([0].into_iter().chain(2..15)));
    assert_covers_all(&found);
}

#[tokio::test(start_paused = true)]
async fn pages_of_similar_records_have_one_hit_for_each_asset_across_regions() {
    let mut tuning = Tuning::default();
    // Some regions have replicas, and the others are scanned.
    tuning.publish.searched_bytes = 10 << 20;
    let nodes = three_nodes(&Cluster::new(tuning)).await;
    let mut request = json!({"like": {"id": "0", "region": "r0"}, "group_by": "asset", "k": 4});
    let mut hits = Vec::new();
    for node in nodes.iter().cycle().take(9) {
        let mut page = node.ok(SEARCH, request.clone()).await;
        assert_covers_all(&page);
        hits.extend(numbers(&page));
        request["after"] = page["next"].take();
    }
    assert_eq!(hits, Vec::from_iter([1].into_iter().chain((BURST..RECORDS).step_by(2))));
}

#[tokio::test(start_paused = true)]
async fn a_search_of_all_regions_includes_empty_ones_and_leaves_out_deleted_ones() {
    let node = Cluster::lone().await;
    let searched = async || {
        let found = node.ok(SEARCH, query(json!({}))).await;
        assert_eq!(found["complete"], true);
        let regions = Vec::from_iter(found["versions"].as_object().unwrap().keys());
        json!([regions, ids(&found["hits"])])
    };
    assert_eq!(searched().await, json!([[], []]));
    node.hold("empty").await;
    assert_eq!(searched().await, json!([["empty"], []]));
    node.upsert("north", &["a"]).await;
    assert_eq!(searched().await, json!([["empty", "north"], ["a"]]));
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    assert_eq!(searched().await, json!([["empty"], []]));
    assert_eq!(node.ask(SEARCH, query(json!({"regions": ["north"]}))).await.0, 400);
}

#[tokio::test(start_paused = true)]
async fn a_bad_search_of_all_regions_is_refused_with_its_cause() {
    let [node, ..] = three_nodes(&Cluster::new(Tuning::default())).await;
    let next = node.ok(SEARCH, query(json!({}))).await["next"].take();
    let cases = [
        (json!({"k": 3}), 400, "needs vector"),
        (json!({"vector": [1, 2]}), 400, "4"),
        (json!({"like": {"id": "0"}}), 400, "like needs the region"),
        (json!({"like": {"id": "0", "region": "r1"}}), 404, "no record"),
        (query(json!({"like": {"id": "0"}})), 400, "not both"),
        (query(json!({"k": 0})), 400, "k is 0"),
        (query(json!({"text": "leak"})), 400, "text ranks within one region"),
        (query(json!({"filter": {"asset": {"nearly": 1}}})), 400, "nearly"),
        (query(json!({"region": "r1"})), 400, "give the cloud regions"),
        (query(json!({"own_captures": true})), 400, "own_captures"),
        (query(json!({"regions": "r1"})), 400, "regions"),
        (query(json!({"regions": []})), 400, "regions is empty"),
        (query(json!({"regions": ["r1", "a/b"]})), 400, "regions"),
        (query(json!({"regions": ["r1", "west"]})), 400, "no region west"),
        (query(json!({"regions": ["r1"], "after": next})), 400, "another query"),
        (query(json!({"limit": 3})), 400, "limit"),
    ];
    for (request, expected, cause) in cases {
        let (status, answer) = node.ask(SEARCH, request.clone()).await;
        let names_cause = answer["error"]["message"].as_str().is_some_and(|it| it.contains(cause));
        assert!(status == expected && names_cause, "{request}: {status} {answer}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_like_a_record_that_is_deleted_meanwhile_names_a_version_that_has_it() {
    let mut answers = 0;
    for delay_ms in (50..2000).step_by(100) {
        let cluster = Cluster::new(Tuning::default());
        let writer = cluster.start_idle().await;
        let version = writer.upsert("north", &["a", "b"]).await;
        writer.region("north").await;
        let node = cluster.start_idle().await;
        *node.link.read_delay.lock() = Duration::from_millis(100);
        let search = node.ask("POST /v1/regions/north/search", json!({"like": {"id": "a"}}));
        let ((status, found), ()) = tokio::join!(search, async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            *node.link.read_delay.lock() = Duration::ZERO;
            writer.ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
            writer.region("north").await;
            node.region("north").await;
        });
        assert!(status == 404 || found["versions"]["north"] == version, "{delay_ms} ms: {found}");
        answers += usize::from(status == 200);
    }
    assert!(answers > 0);
}

#[tokio::test(start_paused = true)]
async fn the_rounds_of_a_grouped_search_keep_to_one_version() {
    let mut tuning = Tuning::default();
    tuning.publish.searched_bytes = 80 << 20;
    let nodes = three_nodes(&Cluster::new(tuning)).await;
    let request = query(json!({"group_by": "asset", "k": 3}));
    nodes[0].ok(SEARCH, request.clone()).await;
    wait(10).await;
    nodes.iter().for_each(|node| *node.link.read_delay.lock() = Duration::from_millis(50));
    let patch = |asset| json!({"patch": [{"id": "0", "payload": {"asset": asset}}]});
    for delay_ms in (0..600).step_by(25) {
        let (found, patched) = tokio::join!(
            async {
                tokio::time::sleep(Duration::from_millis(300)).await;
                nodes[0].ok(SEARCH, request.clone()).await
            },
            async {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                change(&nodes[1], 0, patch(-1)).await
            }
        );
        let ids = Vec::from_iter(found["hits"].as_array().unwrap().iter().map(|hit| &hit["id"]));
        let is_patched = found["versions"]["r0"] == patched;
        assert_eq!(ids, if is_patched { ["0", "1", "40"] } else { ["0", "40", "42"] }, "{found}");
        change(&nodes[1], 0, patch(0)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_grouped_search_has_no_hit_of_a_region_that_it_loses_between_rounds() {
    for delay_ms in (0..1200).step_by(50) {
        let nodes = three_nodes(&Cluster::new(Tuning::default())).await;
        let request = query(json!({"group_by": "asset", "k": 3}));
        nodes[0].ok(SEARCH, request.clone()).await;
        wait(10).await;
        nodes.iter().for_each(|node| *node.link.read_delay.lock() = Duration::from_millis(50));
        let (found, _) = tokio::join!(
            async {
                tokio::time::sleep(Duration::from_millis(900)).await;
                nodes[0].ok(SEARCH, request).await
            },
            async {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                nodes[1].ok("DELETE /v1/regions/r0", Value::Null).await
            }
        );
        let first = usize::from(found["versions"]["r0"].is_null());
        assert_eq!(numbers(&found), [first, 40, 42], "{delay_ms} ms: {found}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_of_all_regions_like_a_record_names_a_version_that_has_it() {
    let nodes = three_nodes(&Cluster::new(Tuning::default())).await;
    nodes.iter().for_each(|node| *node.link.read_delay.lock() = Duration::from_millis(50));
    let mut statuses = BTreeSet::new();
    for delay_ms in (0..1500).step_by(25) {
        let version = change(&nodes[1], 0, json!({"upsert": [record(0)]})).await;
        let ((status, found), _) = tokio::join!(
            async {
                tokio::time::sleep(Duration::from_millis(600)).await;
                nodes[0].ask(SEARCH, json!({"like": {"id": "0", "region": "r0"}})).await
            },
            async {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                change(&nodes[1], 0, json!({"delete": ["0"]})).await
            }
        );
        assert!(status == 404 || found["versions"]["r0"] == version, "{delay_ms} ms: {found}");
        statuses.insert(status);
    }
    assert_eq!(statuses.len(), 2);
}
