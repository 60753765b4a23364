//! Regions that have lost published blobs which are too old to be drafted again.

use cellsync_protocol::Next;
use object_store::ObjectStoreExt;

use super::*;
use crate::rig::vector;

const BLOBS: &str = "published/north/blobs";
const CHANGE: &str = "POST /v1/regions/north/changes";

/// A stopped cloud whose region has three captures and three other records, and keeps only its last snapshot.
async fn with_old_blobs() -> (Cluster, Device) {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.ok("PUT /v1/regions/north", json!({"captures": "share"})).await;
    let device = Device::enroll(&node, "north").await;
    device.upload(&node, &[numbered(1, 1..=3)]).await;
    node.upsert("north", &["a", "b", "c"]).await;
    wait(400).await;
    cluster.kill(&node);
    (cluster, device)
}

async fn without(cluster: &Cluster, blobs: impl IntoIterator<Item = &String>) -> Cluster {
    let copy = cluster.backup();
    for blob in blobs {
        copy.objects.delete(&blob.as_str().into()).await.unwrap();
    }
    copy
}

#[tokio::test(start_paused = true)]
async fn deletes_reach_a_tablet_and_keep_their_order_whichever_blob_is_lost() {
    let (sound, device) = with_old_blobs().await;
    let poll = device.poll_after_step(&sound.backup().start().await).await;
    for blob in sound.stored(BLOBS).await.keys() {
        let node = without(&sound, [blob]).await.start().await;
        // The second delete is older than its capture.
        device.upload(&node, &[home((2, 1), &[delete("1", 9), delete("3", 2)])]).await;
        node.ok(CHANGE, json!({"delete": ["a"]})).await;
        device.send_poll(&node, &poll).await;
        wait(10).await;
        let next = device.poll(&node, &poll).await.next;
        assert!(matches!(&next, Next::Step(step) if step.target.count == 4), "{blob}: {next:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_codes_are_replaced_with_no_write_though_another_node_has_them_in_its_cache() {
    let (sound, _) = with_old_blobs().await;
    let search = async |node: &Member| {
        node.ask("POST /v1/regions/north/search", json!({"vector": vector("a"), "k": 9})).await
    };
    let mut failed = 0;
    for blob in sound.stored(BLOBS).await.keys() {
        let cluster = sound.backup();
        let warm = cluster.start().await;
        search(&warm).await;
        cluster.objects.delete(&blob.as_str().into()).await.unwrap();
        let cold = cluster.start().await;
        failed += usize::from(search(&cold).await.0 != 200);
        for _ in 0..100 {
            warm.region("north").await;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        let (_, answer) = search(&cold).await;
        assert_eq!(answer["hits"].as_array().map(Vec::len), Some(6), "{blob}: {answer}");
    }
    assert!(failed > 0);
}

/// With both its code and its original lost, nothing says what a record's cell holds without it.
#[tokio::test(start_paused = true)]
async fn a_region_that_has_lost_every_blob_stops_and_publishes_a_delete_after_a_repair() {
    let (sound, device) = with_old_blobs().await;
    let node = without(&sound, sound.stored(BLOBS).await.keys()).await.start().await;
    let poll = device.poll_after_step(&sound.backup().start().await).await;
    device.upload(&node, &[home((2, 1), &[delete("1", 9)])]).await;
    wait(10).await;
    let (status, answer) = node.ask("GET /v1/regions/north", Value::Null).await;
    assert!(status == 500 && answer.to_string().contains("from a backup"), "{answer}");

    node.node.repair(node.link.clone(), sound.objects.clone()).await.unwrap();
    node.region("north").await;
    let next = device.poll(&node, &poll).await.next;
    assert!(matches!(&next, Next::Step(step) if step.target.count == 5), "{next:?}");
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_is_logged_while_all_blobs_are_lost_is_published_once_they_are_back() {
    let (sound, device) = with_old_blobs().await;
    let blobs = sound.stored(BLOBS).await;
    let cluster = without(&sound, blobs.keys()).await;
    let node = cluster.start().await;
    device.upload(&node, &[home((2, 1), &[delete("1", 9)])]).await;
    wait(400).await;
    for (name, bytes) in blobs {
        cluster.objects.put(&name.into(), bytes.into()).await.unwrap();
    }
    wait(10).await;
    assert_eq!(node.region("north").await.1, 5);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_refuses_dates_fails_only_the_surveys_that_bring_a_new_one() {
    use cellsync_protocol::v2::{Date, UploadHead};

    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let status = async |open, shift| {
        let head = UploadHead { dates: Some(vec![Date { open, shift }]), ..survey(&[]) };
        let line = format!("POST {}", cellsync_protocol::routes::upload("north"));
        node.with_key(&device.token).send_bytes(&line, body(&head, &[])).await.status()
    };
    assert_eq!(status(1, 5).await, 200);
    *node.link.refused.lock() = Some("dates/");
    assert_eq!([status(1, 5).await, status(2, 0).await, status(2, 5).await], [200, 200, 503]);
    *node.link.refused.lock() = None;
    assert_eq!(status(2, 5).await, 200);
}

fn early_ids() -> Vec<String> {
    (0..40).map(|number| format!("early-{number:02}")).collect()
}

/// Loses each blob of a region whose originals take several, writes two later records, and then checks
/// the erasure of each of some `deletes` in turn.
async fn check_erasure_after_each_loss(deletes: &[Vec<String>], is_repaired: bool) {
    let sound = Cluster::new(Tuning::tiny());
    let node = sound.start().await;
    let record =
        |id| json!({"id": id, "vector": vector("a"), "payload": {"text": "x".repeat(500)}});
    node.ok(CHANGE, json!({"upsert": Vec::from_iter(early_ids().into_iter().map(record))})).await;
    wait(400).await;
    sound.kill(&node);
    for blob in sound.stored(BLOBS).await.keys() {
        let cluster = without(&sound, [blob]).await;
        let node = cluster.start().await;
        node.upsert("north", &["later-1", "later-2"]).await;
        node.region("north").await;
        for ids in deletes {
            node.ok(CHANGE, json!({"delete": ids})).await;
            wait(1500).await;
            if is_repaired && cluster.has_stored(&ids[0]).await {
                let faults = node.get("/v1/verify").await["faults"].to_string();
                assert!(faults.contains(blob), "without {blob}: {faults}");
                node.node.repair(node.link.clone(), sound.objects.clone()).await.unwrap();
                wait(1500).await;
            }
            for id in ids {
                assert!(!cluster.has_stored(id).await, "without {blob}, the store keeps {id}");
            }
        }
        cluster.kill(&node);
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_came_after_a_lost_index_of_originals_are_erased() {
    // The first erasure makes a copy of the second record.
    check_erasure_after_each_loss(&[vec!["later-1".into()], vec!["later-2".into()]], false).await;
}

#[tokio::test(start_paused = true)]
async fn the_records_under_a_lost_index_of_originals_are_erased_once_none_is_live() {
    check_erasure_after_each_loss(&[early_ids()], false).await;
}

/// Its blob also has the only originals of live records, and only that index says where.
#[tokio::test(start_paused = true)]
async fn a_record_under_a_lost_index_of_originals_is_erased_after_a_repair() {
    check_erasure_after_each_loss(&[vec!["early-00".into()]], true).await;
}

#[tokio::test(start_paused = true)]
async fn a_minute_of_404s_for_sound_blobs_costs_no_version_and_no_rollback() {
    for is_written_meanwhile in [false, true] {
        let cluster = Cluster::new(Tuning::default());
        let node = cluster.start().await;
        // No node can make a part of an import again.
        let mut part = cellsync_cloud::ImportPart::new();
        part.push("a", "", &vector("a"));
        let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
        let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
        node.ok("POST /v1/regions/north/import", json!({"parts": [part]})).await;
        let mut versions = vec![node.region("north").await.0];
        for id in ["b", "c"] {
            versions.push(node.upsert("north", &[id]).await);
            node.region("north").await;
        }
        cluster.kill(&node);
        let link = cluster.link();
        *link.false_404s.lock() = Some((usize::MAX, "/blobs/", "NoSuchKey"));
        let node = cluster.start_on(link).await.unwrap();
        tokio::spawn(node.node.background());
        let roll_back = async || {
            node.ask("POST /v1/regions/north/rollback", json!({"version": versions[0]})).await
        };
        if is_written_meanwhile {
            node.upsert("north", &["d"]).await;
        }
        let query = json!({"vector": vector("a")});
        node.ask("POST /v1/regions/north/search", query).await;
        wait(60).await;
        *node.link.false_404s.lock() = None;
        wait(10).await;
        let written = u64::from(is_written_meanwhile);
        let (before, (status, answer)) = (node.region("north").await, roll_back().await);
        assert_eq!(status, 200, "{answer}");
        assert_eq!(before, (versions[2] + written, 3 + written));
        assert_eq!(node.region("north").await.1, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_is_whole_whichever_blob_has_to_be_made_again() {
    let sound = Cluster::new(Tuning::tiny());
    let node = sound.start().await;
    let record =
        |id| json!({"id": id, "vector": vector("a"), "payload": {"text": "x".repeat(500)}});
    for ids in early_ids().chunks(20) {
        node.ok(CHANGE, json!({"upsert": Vec::from_iter(ids.iter().map(record))})).await;
        node.region("north").await;
    }
    let export = async |node: &Member| node.send_bytes("GET /v1/regions/north/export", ()).await;
    let (whole, mut repairs) = (export(&node).await.into_body(), 0.0);
    sound.kill(&node);
    for blob in sound.stored(BLOBS).await.keys() {
        let cluster = without(&sound, [blob]).await;
        let node = cluster.start().await;
        assert!(export(&node).await.body() == &whole, "{blob}");
        repairs += node.metric("cellsync_repaired_blobs_total").await;
        cluster.kill(&node);
    }
    assert!(repairs > 1.0);
}
