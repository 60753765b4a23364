//! What rollbacks and restores leave of the writes of a tablet of 0.2.0.

mod uploads;

use cellsync_cloud::Tuning;
use cellsync_codec::Key;
use cellsync_protocol::v1::{Poll, Receipt, Receipts};
use cellsync_protocol::{Next, Resource, WipeOrder, open, routes, seal};
use serde_json::{Value, json};

use crate::rig::*;

const CHANGE: &str = "POST /v1/regions/north/changes";

/// Takes the steps to the newest version, and keeps the receipts as a tablet does.
async fn sync(tablet: &OldTablet, node: &Member, poll: &mut Poll, receipts: &mut Vec<Receipt>) {
    while let Next::Step(step) = tablet.poll(node, poll).await.unwrap().next {
        if step.restored {
            receipts.clear();
        }
        let through = step.target.version;
        if let Some(after) = step.receipts_after {
            let asked = seal(&Resource::Receipts { after, through });
            let answer = tablet.post(node, &routes::fetch("north", 0), asked).await;
            receipts.extend(open::<Receipts>(answer.body()).unwrap().0);
        }
        (poll.holds, poll.receipts_through) = (Some(step.target.held()), through);
    }
}

#[tokio::test(start_paused = true)]
async fn no_receipt_ends_a_held_capture_while_a_rollback_has_undone_all_that_ended_it() {
    let node = Cluster::new(Tuning::default()).start_idle().await;
    node.upsert("north", &["a"]).await;
    node.hold("north").await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let (mut poll, mut receipts) = (Poll::default(), Vec::new());
    sync(&tablet, &node, &mut poll, &mut receipts).await;
    let writes = [add("k"), delete("k"), add("k"), add("gone")];
    tablet.upload(&node, &[], &[OldTablet::frame((1, 1), None, &writes)]).await;
    let held = poll.receipts_through + 1;
    let deleted = node.ok(CHANGE, json!({"delete": ["t/k"]})).await["version"].as_u64().unwrap();
    tablet.upload(&node, &[], &[OldTablet::frame((1, 5), None, &[delete("gone")])]).await;
    sync(&tablet, &node, &mut poll, &mut receipts).await;

    for (version, ends) in [(held, 1), (deleted, 2), (held, 1)] {
        node.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
        sync(&tablet, &node, &mut poll, &mut receipts).await;
        let count = |id| receipts.iter().filter(|it| **it == Receipt::Touched(Key::of(id))).count();
        assert_eq!((count("t/k"), count("t/gone")), (ends, 1), "back at {version}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_resend_undoes_no_admin_write_and_a_later_capture_does() {
    for shared_upload_bytes in [usize::MAX, 0] {
        let lost = Cluster::new(Tuning { shared_upload_bytes, ..Tuning::default() });
        let node = lost.start_idle().await;
        node.upsert("north", &["a"]).await;
        let tablet = OldTablet::enroll(&node, "t", "north").await;
        let node = lost.backup().start_idle().await;
        node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        let upsert = json!([{"id": "t/2", "vector": vector("2"), "payload": "reviewed"}]);
        node.ok(CHANGE, json!({"delete": ["t/1"], "upsert": upsert})).await;
        let payload = async |key: u64| {
            let line = format!("GET /v1/regions/north/records/t%2F{key}");
            node.ask(&line, Value::Null).await.1["payload"].take()
        };
        for seq in 1..=3 {
            tablet.capture(&node, seq).await;
        }
        let payloads = json!([payload(1).await, payload(2).await, payload(3).await]);
        assert_eq!(payloads, json!([null, "reviewed", {"key": "3"}]));

        tablet.upload(&node, &[], &[OldTablet::frame((1, 4), None, &[add("1")])]).await;
        assert_eq!(payload(1).await, json!({"key": "1"}));
        node.ok(CHANGE, json!({"delete": ["t/5"]})).await;
        tablet.poll(&node, &Poll::default()).await.unwrap();
        tablet.capture(&node, 5).await;
        assert_eq!(payload(5).await, json!({"key": "5"}));
        assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_loses_to_a_repeated_delete_only_if_a_poll_has_shown_it_to_be_lost() {
    for (confirmed, count) in [(1, 2), (3, 1)] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.upsert("north", &["a"]).await;
        let tablet = OldTablet::enroll(&node, "t", "north").await;
        let node = lost.backup().start_idle().await;
        node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        node.ok(CHANGE, json!({"delete": ["t/k"]})).await;
        let confirmed = Some(OldTablet::position((1, confirmed)));
        tablet.poll(&node, &Poll { confirmed, ..Poll::default() }).await.unwrap();
        let writes = [add("k"), delete("k"), add("k")];
        tablet.upload(&node, &[], &[OldTablet::frame((1, 1), None, &writes)]).await;
        assert_eq!(node.region("north").await.1, count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_resend_undoes_no_import_and_brings_back_no_write_from_before_that() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let node = lost.backup().start_idle().await;
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    node.upsert("north", &["t/1"]).await;
    let mut part = cellsync_cloud::ImportPart::new();
    ["t/1", "t/2"].into_iter().for_each(|id| part.push(id, "7", &vector(id)));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    node.ok("POST /v1/regions/north/import", json!({"parts": [part], "overwrite": true})).await;
    for key in 1..=2 {
        tablet.capture(&node, key).await;
        assert_eq!(node.get(&format!("/v1/regions/north/records/t%2F{key}")).await["payload"], 7);
    }
}

/// This and the next are known issues: see journal/bugs/open-old-tablets-resends.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the snapshot's delete is undone")]
async fn a_resend_of_0_2_undoes_no_write_of_a_snapshot() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let snapshot = lost.backup().start_idle().await;
    tablet.capture(&node, 1).await;
    snapshot.ok(CHANGE, json!({"delete": ["t/1"]})).await;
    snapshot.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    tablet.capture(&snapshot, 1).await;
    assert_eq!(snapshot.region("north").await.1, 1, "the snapshot's delete is undone");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has the backup's mode")]
async fn a_held_capture_of_0_2_is_held_again() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let restored = lost.backup().start_idle().await;
    node.hold("north").await;
    tablet.capture(&node, 1).await;
    restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    tablet.capture(&restored, 1).await;
    assert_eq!(restored.region("north").await.1, 1, "it has the backup's mode");
}

#[tokio::test(start_paused = true)]
async fn a_poll_shows_that_a_snapshot_lacks_a_confirmed_write() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let snapshot = cluster.backup().start_idle().await;
    tablet.capture(&node, 1).await;
    let mut poll = Poll { confirmed: Some(OldTablet::position((1, 1))), ..Poll::default() };
    sync(&tablet, &node, &mut poll, &mut Vec::new()).await;
    snapshot.upsert("north", &["reuses a version"]).await;
    let reply = tablet.poll(&snapshot, &poll).await.unwrap();
    assert_eq!((reply.next, reply.lost_writes), (Next::Forked, true));
}

#[tokio::test(start_paused = true)]
async fn a_poll_in_format_1_gets_the_order_to_wipe() {
    let node = Cluster::lone().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
    let poll = seal(&Poll { nonce: [3; 8], ..Poll::default() });
    let answer = tablet.post(&node, &routes::poll("north"), poll).await;
    assert_eq!(open::<WipeOrder>(answer.body()).unwrap().nonce, [3; 8]);
}

#[tokio::test(start_paused = true)]
async fn a_reassigned_tablet_of_0_2_reads_its_old_region_no_longer() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    sync(&tablet, &node, &mut Poll::default(), &mut Vec::new()).await;
    let (device, fetch) =
        (node.with_key(&tablet.token), format!("POST {}", routes::fetch("north", 0)));
    let table = seal(&Resource::Table { version: 1 });
    assert_eq!(device.send_bytes(&fetch, table.clone()).await.status(), 200);

    node.hold("south").await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    let reply = tablet.poll(&node, &Poll::default()).await.unwrap();
    assert_eq!((reply.next, reply.assigned), (Next::Unassigned, vec!["south".into()]));
    assert_eq!(device.send_bytes(&fetch, table).await.status(), 403);
    assert_eq!(device.send_bytes("GET /v1/regions/south", ()).await.status(), 401);
}
