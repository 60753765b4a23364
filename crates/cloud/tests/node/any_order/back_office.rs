//! The back office's writes to a device's ids beat all that the cloud has logged of that device.

use cellsync_cloud::ImportPart;
use serde_json::{Value, json};

use super::device::*;
use crate::rig::{Cluster, Member, vector};

/// A device that was moved from the north to the south, and has written in both at time 100.
async fn moved_device(node: &Member) -> Device {
    let device = Device::enroll(node, "north").await;
    device.upload(node, &[home((1, 1), &[add("first", 100)])]).await;
    device.move_to(node, "south").await.upload(node, &[home((2, 1), &[add("x", 100)])]).await;
    device
}

/// Sends the north an add of `a` from before the back office's write, and one of `b` from after it.
async fn send_late_adds(device: &Device, node: &Member) -> [Value; 2] {
    device.upload(node, &[home((1, 2), &[add("a", 100), add("b", 101)])]).await;
    [payload(node, "north", "t/a").await, payload(node, "north", "t/b").await]
}

#[tokio::test(start_paused = true)]
async fn an_upsert_beats_older_writes_that_arrive_later_and_loses_to_newer_ones() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await;
    node.upsert("north", &["t/a", "t/b"]).await;
    assert_eq!(send_late_adds(&device, &node).await, [json!({"of": "t/a"}), json!(101)]);
    device.upload(&node, &[everywhere((3, 1), &[delete("a", 50)])]).await;
    assert_eq!(payload(&node, "north", "t/a").await, json!({"of": "t/a"}));
}

#[tokio::test(start_paused = true)]
async fn a_delete_of_an_absent_id_ends_an_older_add_that_arrives_later() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await;
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["t/a", "t/b"]})).await;
    assert_eq!(send_late_adds(&device, &node).await, [Value::Null, json!(101)]);
}

#[tokio::test(start_paused = true)]
async fn an_import_beats_older_writes_that_arrive_later_and_loses_to_newer_ones() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await;
    let mut part = ImportPart::new();
    ["t/a", "t/b"].into_iter().for_each(|id| part.push(id, r#""imported""#, &vector(id)));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    node.ok("POST /v1/regions/north/import", json!({"parts": [part]})).await;
    assert_eq!(send_late_adds(&device, &node).await, [json!("imported"), json!(101)]);
}

#[tokio::test(start_paused = true)]
async fn deleting_a_region_ends_older_adds_that_arrive_later_and_keeps_them_in_its_feed() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await;
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    assert_eq!(send_late_adds(&device, &node).await, [Value::Null, json!(101)]);
    assert_eq!(node.captured("north").await, ["t/a", "t/b"]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_in_another_region_outlives_the_older_delete_that_follows_its_device_there() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let deletes = [everywhere((1, 1), &[delete("a", 50)])];
    device.upload(&node, &deletes).await;
    node.upsert("south", &["t/a"]).await;
    device.move_to(&node, "south").await.upload(&node, &deletes).await;
    assert_eq!(node.region("south").await.1, 1);
}

#[tokio::test(start_paused = true)]
async fn an_import_beats_a_delete_that_only_another_region_has_so_far() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "south").await;
    let deletes = [everywhere((1, 1), &[delete("a", 50)])];
    device.upload(&node, &deletes).await;
    let mut part = ImportPart::new();
    part.push("t/a", "7", &vector("a"));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    node.ok("POST /v1/regions/north/import", json!({"parts": [part]})).await;
    device.move_to(&node, "north").await.upload(&node, &deletes).await;
    assert_eq!(payload(&node, "north", "t/a").await, 7);
}

#[tokio::test(start_paused = true)]
async fn the_back_offices_times_are_not_reported_as_the_devices_own() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await;
    device.at("south").upload(&node, &[home((2, 2), &[delete("x", 200)])]).await;
    node.upsert("north", &["t/a"]).await;
    assert_eq!(device.ask(&node, &asking(&[]), &[]).await.standing.highest_time, 100);
}

#[tokio::test(start_paused = true)]
async fn a_survey_has_a_converted_first_write_lifted_over_the_back_offices() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    assert_eq!(device.ask(&node, &survey(&[]), &[]).await.standing.highest_time, 0);
    node.upsert("north", &["t/a"]).await;
    let time = device.ask(&node, &survey(&[]), &[]).await.standing.highest_time + 1;
    device.upload(&node, &[home((1, 1), &[delete("a", time)])]).await;
    assert_eq!(payload(&node, "north", "t/a").await, Value::Null);
}
