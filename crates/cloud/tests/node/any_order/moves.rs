//! Devices that have several write regions.

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Poll, UploadHead, codes};
use cellsync_protocol::{Digest, Held, Manifest, Next, Resource, routes, seal};
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use super::NORTH;
use super::device::*;
use crate::rig::{Cluster, Member};

/// A device that has added the key `a` in the north at time 10, and then in the south at time 20.
async fn moved_device(node: &Member) -> Device {
    let device = Device::enroll(node, "north").await;
    device.upload(node, &[home((1, 1), &[add("a", 10)])]).await;
    let device = device.move_to(node, "south").await;
    device.upload(node, &[home((2, 1), &[add("a", 20)])]).await;
    device
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_every_write_region_through_any_node_and_any_path() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
    let device = moved_device(&nodes[0]).await;
    nodes[0].upsert("west", &["t/a"]).await;
    for (seq, (node, path)) in (1..).zip(nodes.iter().zip(["north", "south", "unheard-of"])) {
        let frames = [everywhere((3, seq), &[delete("a", 30 + seq)])];
        let reply = device.at(path).ask(node, &asking(&[(3, None)]), &frames).await;
        assert_eq!(logged(&reply), [[(1, seq)]]);
        assert_eq!(reply.standing.regions, ["south"]);
        assert_eq!(reply.standing.former_regions, ["north"]);
    }
    for (region, count) in [("north", 0), ("south", 0), ("west", 1)] {
        assert_eq!(nodes[1].region(region).await.1, count, "{region}");
    }
    assert!(cluster.stored("regions/unheard-of").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_delete_counts_as_logged_only_while_every_write_region_has_it() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await;
    let (head, frames) = (asking(&[(3, None)]), [everywhere((3, 1), &[delete("a", 30)])]);
    assert_eq!(logged(&device.ask(&node, &head, &frames).await), [[(1, 1)]]);

    let device = device.move_to(&node, "west").await;
    let reply = device.ask(&node, &head, &[]).await;
    assert_eq!((logged(&reply), reply.streams[0].announced), (vec![vec![]], 1));
    let before = node.region("north").await;
    assert_eq!(logged(&device.ask(&node, &head, &frames).await), [[(1, 1)]]);
    assert_eq!(node.region("north").await, before);
}

#[tokio::test(start_paused = true)]
async fn only_a_survey_rests_on_the_regions_that_an_upload_does_not_concern() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await.at("north");
    let questions = [(1, NORTH), (2, Some("west"))];
    for (head, highest_time, announced) in
        [(asking(&questions), 10, 0), (survey(&questions), 20, 1)]
    {
        let reply = device.ask(&node, &head, &[]).await;
        assert_eq!(logged(&reply), [vec![(1, 1)], vec![]]);
        assert_eq!(
            (reply.standing.highest_time, reply.streams[1].announced),
            (highest_time, announced)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_is_refused_in_a_region_that_was_never_the_first_whichever_node_gets_it() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start().await, cluster.start().await];
    let device = moved_device(&nodes[0]).await;
    nodes[0].hold("west").await;
    let frames = [everywhere((3, 1), &[delete("a", 30)]), home((4, 1), &[add("b", 40)])];
    for node in &nodes {
        let answer = device.at("west").send(node, body(&asking(&[]), &frames)).await;
        assert_eq!(refusal(&answer), (403, codes::NOT_A_WRITE_REGION.into()));
    }
    assert_eq!(payload(&nodes[0], "south", "t/a").await, 20);
}

#[tokio::test(start_paused = true)]
async fn neither_a_delete_nor_a_repeated_add_revives_a_deleted_region() {
    let node = Cluster::lone().await;
    node.ok("PUT /v1/collection", json!({"captures": "share"})).await;
    let device = moved_device(&node).await;
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    let frames = [everywhere((3, 1), &[delete("a", 30)]), home((1, 1), &[add("a", 10)])];
    let reply = device.at("north").ask(&node, &survey(&[(1, NORTH), (3, None)]), &frames).await;
    assert_eq!(logged(&reply), [[(1, 1)], [(1, 1)]]);
    assert_eq!(node.ask("GET /v1/regions/north", Value::Null).await.0, 404);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_former_region_stops_no_write_elsewhere_and_confirms_no_delete() {
    let cluster = Cluster::new(Tuning::default());
    let first = cluster.start_idle().await;
    let device = moved_device(&first).await;
    let witnesses = device.ask(&first, &survey(&[]), &[]).await.standing.witnesses;
    cluster.kill(&first);
    let (name, sound) = cluster.stored("regions/north/slots").await.pop_last().unwrap();
    let name = name.into();
    cluster.objects.put(&name, vec![0; sound.len()].into()).await.unwrap();
    let nodes = [cluster.start().await, cluster.start().await];

    let head = UploadHead { witnesses, ..survey(&[(2, Some("south")), (3, None)]) };
    let frames = [everywhere((3, 1), &[delete("a", 30)]), home((2, 2), &[add("b", 40)])];
    for node in &nodes {
        let reply = device.ask(node, &head, &frames).await;
        assert_eq!(logged(&reply), [vec![(1, 2)], vec![]]);
        assert_eq!(reply.damaged_regions, ["north"]);
        node.upsert("south", &["t/c"]).await;
    }
    assert_eq!(payload(&nodes[0], "south", "t/a").await, Value::Null);
    assert_eq!(nodes[0].region("south").await.1, 2);
    let late_add = body(&head, &[home((1, 2), &[add("d", 11)])]);
    assert_eq!(device.at("north").send(&nodes[0], late_add).await.status(), 500);

    cluster.objects.put(&name, sound.into()).await.unwrap();
    let reply = device.ask(&nodes[0], &head, &frames).await;
    assert_eq!((logged(&reply), reply.damaged_regions), (vec![vec![(1, 2)], vec![(1, 1)]], vec![]));
    assert_eq!(nodes[0].region("north").await.1, 0);
}

#[tokio::test(start_paused = true)]
async fn captures_that_bring_a_deleted_region_back_are_warned_of_until_they_are_acknowledged() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await.at("north");
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    device.upload(&node, &[home((1, 2), &[add("b", 11), add("c", 12)])]).await;
    let warnings = node.get("/v1/status").await["warnings"].to_string();
    assert!(
        warnings.contains("region north was deleted") && warnings.contains(" 2 "),
        "{warnings}"
    );

    let feed = node.get("/v1/regions/north/captures").await;
    assert_eq!(crate::rig::ids(&feed["captures"]), ["t/b", "t/c"]);
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": feed["next"]})).await;
    assert_eq!(node.get("/v1/status").await["warnings"], json!([]));
}

/// Whether a device that `holds` an old version of its region is offered the next, and may fetch it.
async fn is_served(device: &Device, node: &Member, holds: &Poll) -> bool {
    let is_offered = matches!(device.poll(node, holds).await.next, Next::Step(_));
    let line = format!("POST {}", routes::fetch(&device.region, 0));
    let table = seal(&Resource::Table { version: node.region(&device.region).await.0 });
    let fetched = node.with_key(&device.token).send_bytes(&line, table).await;
    if !is_offered {
        assert_eq!(refusal(&fetched), (403, codes::NOT_ASSIGNED.into()));
    }
    is_offered && fetched.status() == 200
}

/// A device that is one version behind in the north, with its poll. The south and the west exist.
async fn device_behind_in_north(node: &Member) -> (Device, Poll) {
    let device = Device::enroll(node, "north").await;
    for region in ["north", "south", "west"] {
        node.upsert(region, &["a"]).await;
    }
    let holds = device.poll_after_step(node).await;
    node.upsert("north", &["b"]).await;
    (device, holds)
}

#[tokio::test(start_paused = true)]
async fn an_old_region_is_served_until_the_device_holds_all_its_new_ones() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start().await, cluster.start().await];
    let (device, holds) = device_behind_in_north(&nodes[0]).await;
    for regions in [json!(["south"]), json!(["south", "west"])] {
        nodes[0].ok("PUT /v1/devices/t", json!({"regions": regions})).await;
    }
    assert_eq!(device.poll(&nodes[0], &Poll::default()).await.next, Next::Unassigned);
    for (region, node) in ["south", "west"].into_iter().zip(&nodes) {
        let (moved, poll) = (device.at(region), device.at(region).poll_after_step(node).await);
        assert!(is_served(&device, &nodes[0], &holds).await);
        assert!(!moved.poll(node, &poll).await.standing.drop_first);
    }
    assert!(!is_served(&device, &nodes[0], &holds).await);
}

#[tokio::test(start_paused = true)]
async fn drop_first_ends_the_old_regions_at_once_and_lasts_until_the_device_has_arrived() {
    let node = Cluster::lone().await;
    let (device, holds) = device_behind_in_north(&node).await;
    let south = device.move_to(&node, "south").await;
    let before = south.poll(&node, &Poll::default()).await;
    let again = json!({"regions": ["south"], "drop_first": true});
    assert_eq!(node.ok("PUT /v1/devices/t", again.clone()).await, again);
    let after = south.poll(&node, &Poll::default()).await;
    assert!(after.standing.drop_first && after.settings_tag() != before.settings_tag());
    assert!(!is_served(&device, &node, &holds).await);

    let west = device.move_to(&node, "west").await;
    assert!(!west.poll(&node, &Poll::default()).await.standing.drop_first);
    // That poll shows that the device has missed the order.
    assert!(device.poll(&node, &holds).await.standing.drop_first);
    assert!(!is_served(&device, &node, &holds).await);
    assert!(west.poll(&node, &Poll::default()).await.standing.drop_first);
    west.poll(&node, &west.poll_after_step(&node).await).await;
    let south = device.move_to(&node, "south").await;
    assert!(!south.poll(&node, &Poll::default()).await.standing.drop_first);
}

#[tokio::test(start_paused = true)]
async fn a_shorter_list_of_regions_leaves_the_old_one_served_until_the_device_has_the_others() {
    let node = Cluster::lone().await;
    let (device, holds) = device_behind_in_north(&node).await;
    for regions in [json!(["south", "north"]), json!(["south"])] {
        node.ok("PUT /v1/devices/t", json!({"regions": regions})).await;
    }
    assert!(!is_served(&device, &node, &Poll::default()).await);
    assert!(is_served(&device, &node, &holds).await);
    let south = device.at("south");
    south.poll(&node, &south.poll_after_step(&node).await).await;
    assert!(!is_served(&device, &node, &holds).await);
}

#[tokio::test(start_paused = true)]
async fn a_shorter_list_of_regions_that_the_device_holds_leaves_no_old_region_served() {
    let node = Cluster::lone().await;
    let (device, holds) = device_behind_in_north(&node).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south", "north"]})).await;
    let south = device.at("south");
    south.poll(&node, &south.poll_after_step(&node).await).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    assert!(!is_served(&device, &node, &holds).await);
}

#[tokio::test(start_paused = true)]
async fn a_new_token_is_served_an_old_region_only_if_it_has_a_version_of_that() {
    let replace = json!({"devices": [{"name": "t", "regions": ["south"], "replace": true}]});
    for drop_first in [false, true] {
        let node = Cluster::lone().await;
        let (mut device, holds) = device_behind_in_north(&node).await;
        node.ok("PUT /v1/devices/t", json!({"regions": ["south"], "drop_first": drop_first})).await;
        let tokens = node.ok("POST /v1/devices", replace.clone()).await;
        device.token = tokens["tokens"][0].as_str().unwrap().into();
        let made_up = holds.holds.map(|held| Held { digest: Digest([1; 16]), ..held });
        for claim in [None, made_up, Some(Manifest::default().held())] {
            assert!(!is_served(&device, &node, &Poll { holds: claim, ..Poll::default() }).await);
        }
        assert_eq!(is_served(&device, &node, &holds).await, !drop_first);
        let south = device.at("south");
        south.poll(&node, &south.poll_after_step(&node).await).await;
        assert!(!is_served(&device, &node, &holds).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_that_never_arrives_loses_its_old_region_a_month_after_it_first_reads_it() {
    let days = |count: u64| crate::rig::wait(count * 24 * 3600);
    let node = Cluster::new(Tuning::default()).start_idle().await;
    let (device, holds) = device_behind_in_north(&node).await;
    // The second move has a month of its own.
    for _ in 0..2 {
        let south = device.move_to(&node, "south").await;
        days(40).await;
        assert!(is_served(&device, &node, &holds).await);
        days(29).await;
        assert!(is_served(&device, &node, &holds).await);
        days(2).await;
        assert!(!is_served(&device, &node, &holds).await);
        assert!(south.poll(&node, &Poll::default()).await.standing.drop_first);
        device.move_to(&node, "north").await.poll(&node, &holds).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_regions_deletion_keeps_the_deletes_that_went_ahead_of_a_backlog() {
    for (mode, is_published) in [("share", true), ("share", false), ("hold", true), ("hold", false)]
    {
        let node = Cluster::new(Tuning::default()).start_idle().await;
        let device = Device::enroll(&node, "north").await;
        node.upsert("north", &["x"]).await;
        let announced = vec![write_id((1, 2)), write_id((2, 1))];
        let head = UploadHead { announced, ..asking(&[(1, NORTH), (2, None)]) };
        device.ask(&node, &head, &[everywhere((2, 1), &[delete("a", 30)])]).await;
        device.move_to(&node, "south").await;
        if is_published {
            node.region("north").await;
        }
        node.ok("DELETE /v1/regions/north", Value::Null).await;
        node.ok("PUT /v1/regions/north", json!({"captures": mode})).await;
        device.ask(&node, &head, &[home((1, 1), &[add("a", 10), add("b", 20)])]).await;
        if mode == "hold" {
            node.ok("POST /v1/regions/north/promote", json!({"ids": ["t/a", "t/b"]})).await;
        }
        assert_eq!(node.region("north").await.1, 1, "{mode}");
        assert_eq!(payload(&node, "north", "t/b").await, 20);
        assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
    }
}

#[tokio::test(start_paused = true)]
async fn an_admin_write_loses_to_an_unsent_add_though_a_newer_one_has_reached_another_region() {
    let node = Cluster::lone().await;
    let device = moved_device(&node).await.at("north");
    node.upsert("north", &["t/b"]).await;
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["t/c"]})).await;
    device.upload(&node, &[home((1, 2), &[add("b", 11), add("c", 12)])]).await;
    assert_eq!(payload(&node, "north", "t/b").await, 11);
    assert_eq!(payload(&node, "north", "t/c").await, 12);
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    device.upload(&node, &[home((1, 4), &[add("d", 13)])]).await;
    assert_eq!(payload(&node, "north", "t/d").await, 13);
}
