//! Promotions against a plain model, and against a delete that races them.

use std::collections::BTreeSet;

use cellsync_cloud::{ImportPart, Tuning};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::time::{Duration, sleep};

use crate::rig::*;

async fn promote(node: &Member, ids: &[String]) -> Vec<String> {
    promote_up_to(node, ids, Value::Null).await
}

/// Promotes as a job does that has read the whole feed.
async fn promote_newest(node: &Member, ids: &[String]) -> Vec<String> {
    let cursor = node.get("/v1/regions/north/captures?skip=100000").await["next"].take();
    promote_up_to(node, ids, cursor).await
}

async fn promote_up_to(node: &Member, ids: &[String], cursor: Value) -> Vec<String> {
    let asked = json!({"ids": ids, "cursor": cursor});
    let mut answer = node.ok("POST /v1/regions/north/promote", asked).await;
    serde_json::from_value(answer["promoted"].take()).unwrap()
}

async fn has_record(node: &Member, id: &str) -> bool {
    let line = format!("GET /v1/regions/north/records/{}", id.replace('/', "%2F"));
    node.ask(&line, Value::Null).await.0 == 200
}

async fn gets(node: &Member) -> f64 {
    node.metric("cellsync_store_call_seconds_count{kind=\"get\"}").await
}

#[tokio::test(start_paused = true)]
async fn a_promotion_takes_just_the_captures_whose_add_is_their_last_write() {
    // Frames of one write go into a slot's body, and those of several into a shared object.
    let cluster = Cluster::new(Tuning { shared_upload_bytes: 120, ..Tuning::default() });
    let (node, mut random) = (cluster.start_idle().await, ChaCha8Rng::seed_from_u64(1));
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let (mut live, mut next_seq, mut promoted) = (BTreeSet::new(), 1, 0);
    for _ in 0..1200 {
        let count = random.random_range(1..=4);
        let keys = BTreeSet::from_iter((0..count).map(|_| random.random_range(0..600).to_string()));
        let ids = Vec::from_iter(keys.iter().map(|key| format!("t/{key}")));
        match random.random_range(0..10) {
            0 => {
                let expected = Vec::from_iter(ids.iter().filter(|id| live.remove(*id)).cloned());
                assert_eq!(promote_newest(&node, &ids).await, expected);
                promoted += expected.len();
            }
            1 => {
                node.ok("POST /v1/regions/north/changes", json!({"delete": ids})).await;
                live.retain(|id| !ids.contains(id));
            }
            2 => {
                node.upsert("north", &[&ids[0]]).await;
                live.remove(&ids[0]);
            }
            _ => {
                let mut write = |(key, id): (&String, String)| match random.random_bool(0.7) {
                    true => (add(key), live.insert(id)).0,
                    false => (delete(key), live.remove(&id)).0,
                };
                let writes = Vec::from_iter(keys.iter().zip(ids).map(&mut write));
                tablet.upload(&node, &[], &[Tablet::frame((1, next_seq), None, &writes)]).await;
                next_seq += writes.len() as u64;
            }
        }
    }
    assert!(promoted > 50 && !cluster.stored("uploads").await.is_empty());

    // Once the index is built, another node needs few reads to learn that an id is nowhere.
    promote(&node, &["t/absent".into()]).await;
    let other = cluster.start_idle().await;
    other.region("north").await;
    let before = gets(&other).await;
    assert!(promote(&other, &["t/absent".into()]).await.is_empty());
    assert!(gets(&other).await - before < 150.0);

    let all = BTreeSet::from_iter((0..600).map(|key| format!("t/{key}")));
    assert_eq!(promote_newest(&other, &Vec::from_iter(all)).await, Vec::from_iter(live));
}

#[tokio::test(start_paused = true)]
async fn a_capture_stays_deleted_whenever_another_node_logs_the_delete() {
    let mut outcomes = BTreeSet::new();
    for delay_ms in (0..400).step_by(5) {
        let cluster = Cluster::new(Tuning::default());
        let (one, other) = (cluster.start_idle().await, cluster.start_idle().await);
        one.hold("north").await;
        let tablet = Tablet::enroll(&one, "t", "north").await;
        tablet.capture(&one, 1).await;
        *one.link.read_delay.lock() = Duration::from_millis(10);
        *one.link.write_delay.lock() = Duration::from_millis(30);
        let ids = ["t/1".to_owned()];
        let (promoted, _) = tokio::join!(promote(&one, &ids), async {
            sleep(Duration::from_millis(delay_ms)).await;
            tablet.upload(&other, &[], &[Tablet::frame((1, 2), None, &[delete("1")])]).await
        });
        assert!(!has_record(&one, "t/1").await, "after {delay_ms} ms");
        outcomes.insert(promoted.len());
    }
    assert_eq!(outcomes.len(), 2, "the delete came both before and after");
}

#[tokio::test(start_paused = true)]
async fn a_promotion_that_is_paused_past_a_retention_revives_nothing_and_is_not_refused() {
    let mut statuses = BTreeSet::new();
    for delay_ms in (5..300).step_by(10) {
        let cluster = Cluster::new(Tuning { store_timeout: seconds(3600), ..Tuning::tiny() });
        let (paused, other) = (cluster.start_idle().await, cluster.start().await);
        wait(5).await;
        other.hold("north").await;
        let tablet = Tablet::enroll(&other, "t", "north").await;
        tablet.capture(&other, 1).await;
        *paused.link.read_delay.lock() = Duration::from_millis(10);
        let promotion = paused.ask("POST /v1/regions/north/promote", json!({"ids": ["t/1"]}));
        let ((status, answer), ()) = tokio::join!(promotion, async {
            sleep(Duration::from_millis(delay_ms)).await;
            paused.link.cut.send_replace(true);
            tablet.upload(&other, &[], &[Tablet::frame((1, 2), None, &[delete("1")])]).await;
            let cursor = other.get("/v1/regions/north/captures").await["next"].take();
            other.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
            wait(600).await;
            assert!(!cluster.has_stored("\"key\"").await, "the capture has been erased");
            paused.link.cut.send_replace(false);
        });
        assert!(matches!(status, 200 | 503), "after {delay_ms} ms: {status} {answer}");
        assert!(!has_record(&other, "t/1").await, "after {delay_ms} ms");
        statuses.insert(status);
    }
    assert_eq!(statuses.len(), 2, "the pause came both in it and after it");
}

/// Logs enough held captures that the slots before them are found through the index.
async fn bury(node: &Member) {
    let tablet = Tablet::enroll(node, &format!("u{}", node.region("north").await.0), "north").await;
    for seq in 1..=70 {
        tablet.capture(node, seq).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_is_live_unless_an_upsert_or_an_import_that_still_holds_has_overwritten_it() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let good = node.upsert("north", &["a"]).await;
    for seq in 1..=4 {
        tablet.capture(&node, seq).await;
    }
    let ids = Vec::from_iter((1..=4).map(|seq| format!("t/{seq}")));
    let mut part = ImportPart::new();
    part.push("t/1", "", &vector("corrected"));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    let unasked = json!({"parts": [part]});
    assert_eq!(
        node.ok("POST /v1/regions/north/import/preview", unasked.clone()).await["changed"],
        1
    );
    assert_eq!(node.ask("POST /v1/regions/north/import", unasked).await.0, 409);
    node.ok("POST /v1/regions/north/import", json!({"parts": [part], "overwrite": true})).await;
    node.upsert("north", &["t/2"]).await;
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["t/3"]})).await;
    bury(&node).await;
    assert_eq!(promote(&node, &ids).await, ["t/4"]);

    node.ok("POST /v1/regions/north/rollback", json!({"version": good})).await;
    bury(&node).await;
    assert_eq!(promote(&node, &ids).await, ids);
    assert!(promote(&node, &ids).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_promotion_skips_a_capture_that_has_replaced_the_one_read_from_the_feed() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let writes = [add("stands"), add("corrected"), delete("corrected"), add("corrected")];
    tablet.upload(&node, &[], &[Tablet::frame((1, 1), None, &writes)]).await;
    let cursor = node.get("/v1/regions/north/captures?limit=2").await["next"].take();
    let asked = json!({"ids": ["t/stands", "t/corrected"], "cursor": cursor});
    let answer = node.ok("POST /v1/regions/north/promote", asked).await;
    assert_eq!(answer["promoted"], json!(["t/stands"]));
}

#[tokio::test(start_paused = true)]
async fn a_promotion_without_a_cursor_skips_a_capture_that_has_replaced_the_one_read() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let read = node.captured("north").await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 2), None, &[delete("1"), add("1")])]).await;
    assert!(promote(&node, &read).await.is_empty(), "a capture that was never read is shared");
}

/// A held capture `t/1`, and a way to replace it.
async fn with_capture(cluster: &Cluster) -> (Member, impl AsyncFnMut(&Member) + use<>) {
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let (tablet, mut seq) = (Tablet::enroll(&node, "t", "north").await, 0);
    tablet.capture(&node, 1).await;
    (node, async move |node: &Member| {
        seq += 2;
        tablet.upload(node, &[], &[Tablet::frame((1, seq), None, &[delete("1"), add("1")])]).await;
    })
}

/// The cursor after a page of the feed.
async fn read(node: &Member, after: &str, limit: usize) -> String {
    let page = node.get(&format!("/v1/regions/north/captures?limit={limit}&after={after}")).await;
    page["next"].as_str().unwrap().into()
}

async fn acknowledge(node: &Member, cursor: &str) {
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
}

/// What becomes of a request that names `t/1` so many `times`, and has no cursor.
async fn fate(node: &Member, times: usize) -> &'static str {
    let asked = json!({"ids": vec!["t/1"; times]});
    match node.ask("POST /v1/regions/north/promote", asked).await {
        (200, answer) if answer["promoted"] == json!(["t/1"]) => "taken",
        (200, _) => "skipped",
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_needs_a_cursor_whatever_has_been_read_or_acknowledged() {
    for is_buried in [false, true] {
        let (node, mut replace) = with_capture(&Cluster::new(Tuning::default())).await;
        if is_buried {
            bury(&node).await;
        }
        replace(&node).await;
        assert_eq!(fate(&node, 2).await, "skipped");
        for limit in [1, 100] {
            let cursor = read(&node, "", limit).await;
            assert_eq!(fate(&node, 1).await, "skipped");
            acknowledge(&node, &cursor).await;
            assert_eq!(fate(&node, 1).await, "skipped");
        }
        assert_eq!(promote_newest(&node, &["t/1".into()]).await, ["t/1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_forgets_no_reader_of_the_lost_feed() {
    for has_lost_store in [false, true] {
        let lost = Cluster::new(Tuning::default());
        let (node, mut replace) = with_capture(&lost).await;
        let restored = lost.backup().start_idle().await;
        read(&node, "", 1).await;
        replace(&restored).await;
        match has_lost_store {
            true => {
                drop(restored.node.restore_after(lost.objects, Default::default()).await.unwrap())
            }
            false => drop(restored.ok("POST /v1/restore", json!({"accept_loss": true})).await),
        }
        assert_eq!(fate(&restored, 1).await, "skipped");
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_is_replaced_during_a_promotion_is_not_shared_in_its_place() {
    for delay_ms in (0..400).step_by(10) {
        let cluster = Cluster::new(Tuning::default());
        let (node, mut replace) = with_capture(&cluster).await;
        let other = cluster.start_idle().await;
        read(&node, "", 1).await;
        *node.link.read_delay.lock() = Duration::from_millis(10);
        *node.link.write_delay.lock() = Duration::from_millis(30);
        tokio::join!(fate(&node, 1), async {
            sleep(Duration::from_millis(delay_ms)).await;
            replace(&other).await
        });
        assert!(!has_record(&node, "t/1").await, "after {delay_ms} ms");
    }
}

/// The request is the very one of a job that has chosen the replacement.
#[tokio::test(start_paused = true)]
async fn a_job_without_a_cursor_skips_a_replacement_that_has_been_read() {
    let (node, mut replace) = with_capture(&Cluster::new(Tuning::default())).await;
    read(&node, "", 1).await;
    replace(&node).await;
    read(&node, "", 100).await;
    assert_eq!(fate(&node, 1).await, "skipped");
}

#[tokio::test(start_paused = true)]
async fn a_job_without_a_cursor_skips_a_correction_whose_rejected_capture_is_on_its_page() {
    let (node, mut replace) = with_capture(&Cluster::new(Tuning::default())).await;
    replace(&node).await;
    read(&node, "", 100).await;
    assert_eq!(fate(&node, 1).await, "skipped");
}

#[tokio::test(start_paused = true)]
async fn a_job_that_goes_back_a_page_skips_a_correction_of_a_capture_before_that() {
    let (node, mut replace) = with_capture(&Cluster::new(Tuning::default())).await;
    let saved = read(&node, "", 1).await;
    bury(&node).await;
    acknowledge(&node, &read(&node, &saved, 100).await).await;
    replace(&node).await;
    read(&node, &saved, 100).await;
    assert_eq!(fate(&node, 1).await, "skipped");
}

/// Its last page and its request are those of a job that has chosen the replacement.
#[tokio::test(start_paused = true)]
async fn a_job_that_goes_back_and_reads_ahead_skips_the_replacement_without_a_cursor() {
    let (node, mut replace) = with_capture(&Cluster::new(Tuning::default())).await;
    let first = read(&node, "", 1).await;
    acknowledge(&node, &first).await;
    replace(&node).await;
    read(&node, "", 1).await;
    read(&node, &first, 1).await;
    assert_eq!(fate(&node, 1).await, "skipped");
}
