//! When a store switches to a later format, beside a node of an older release.

use std::time::Duration;

use cellsync_cloud::Tuning;
use cellsync_protocol::Digest;
use object_store::ObjectStoreExt;
use serde_json::json;
use tokio::task::JoinHandle;

use crate::rig::*;

const OLD_URL: &str = "http://old-node";

/// An encoded `value` in the store's wrapper.
pub fn sealed(format: u8, value: &[u8]) -> Vec<u8> {
    let covered = [b"CSOB", &[format][..], &(value.len() as u32).to_le_bytes(), value].concat();
    [&covered[..], &Digest::of(&covered).0].concat()
}

/// Makes a log's last slot, in format 3, one of an earlier release, which lacks the store's time.
pub async fn backdate_last_slot_of(cluster: &Cluster, log: &str) {
    const STORE_TIME_BYTES: usize = 7;
    let (name, slot) = cluster.stored(&format!("{log}/slots")).await.pop_last().unwrap();
    let end = 9 + u32::from_le_bytes(slot[5..9].try_into().unwrap()) as usize;
    let older = [&sealed(2, &slot[9..end - STORE_TIME_BYTES])[..], &slot[end + 16..]].concat();
    cluster.objects.put(&name.into(), older.into()).await.unwrap();
}

/// Writes heartbeats as a release that reads up to `format` does, until it is aborted.
pub async fn start_old_node(cluster: &Cluster, format: u8, interval: Duration) -> JoinHandle<()> {
    start_node_of(cluster, "0.1.0", format, interval).await
}

pub async fn start_node_of(
    cluster: &Cluster,
    build: &'static str,
    format: u8,
    interval: Duration,
) -> JoinHandle<()> {
    let objects = cluster.objects.clone();
    let beats = tokio::spawn(async move {
        for beat in 0u64.. {
            let card = (OLD_URL, build, Digest::default());
            let mut value = postcard::to_stdvec(&(card, beat.to_le_bytes())).unwrap();
            value.extend((format > 1).then_some(format));
            let name = format!("nodes/old-{format}").into();
            objects.put(&name, sealed(1, &value).into()).await.unwrap();
            tokio::time::sleep(interval).await;
        }
    });
    wait(1).await;
    beats
}

/// The newest format of any sealed object.
async fn newest_format(cluster: &Cluster) -> u8 {
    let stored = cluster.stored("").await.into_values();
    stored.filter_map(|bytes| bytes.strip_prefix(b"CSOB").map(|rest| rest[0])).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_new_store_starts_in_the_newest_format_that_every_node_reads() {
    for format in [3, 4] {
        let cluster = Cluster::new(Tuning::default());
        start_old_node(&cluster, format, Duration::from_millis(500)).await;
        cluster.start_idle().await;
        assert_eq!(newest_format(&cluster).await, format);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_refuses_to_start_beside_one_from_before_the_last_release() {
    for (format, rest) in [(1, seconds(1)), (2, seconds(1)), (2, seconds(120))] {
        let cluster = Cluster::new(Tuning::default());
        let old = start_old_node(&cluster, format, rest).await;
        let refusal = cluster.start_on(cluster.link()).await.err().unwrap().to_string();
        assert!(refusal.contains(OLD_URL) && refusal.contains("stop it first"), "{refusal}");
        assert!(cluster.stored("control").await.is_empty());
        old.abort();
        cluster.start_idle().await.upsert("north", &["a"]).await;
    }
}

/// A restore needs format 4.
async fn call_that_switches(cluster: &Cluster, node: &Member) -> Result<(), String> {
    let restored = node.node.restore_after(cluster.backup().objects, Default::default()).await;
    restored.map(drop).map_err(|error| error.to_string())
}

#[tokio::test(start_paused = true)]
async fn a_call_that_needs_format_4_is_refused_until_the_old_node_has_gone() {
    let cluster = Cluster::new(Tuning::default());
    let old = start_old_node(&cluster, 3, Duration::from_millis(500)).await;
    let node = cluster.start().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    assert!(call_that_switches(&cluster, &node).await.unwrap_err().contains(OLD_URL));
    assert_eq!(newest_format(&cluster).await, 3);

    old.abort();
    wait(150).await;
    call_that_switches(&cluster, &node).await.unwrap();
    let (_, newest) = cluster.stored("control/slots").await.pop_last().unwrap();
    assert_eq!(newest[4], 4, "0.2.0 can't read the control log");
    tablet.capture(&node, 2).await;
    assert_eq!(cluster.start_idle().await.captured("north").await, ["t/1", "t/2"]);
}

#[tokio::test(start_paused = true)]
async fn a_resting_node_whose_certificate_is_refused_holds_a_switch_back() {
    let cluster = Cluster::new(Tuning::default());
    let beat = postcard::to_stdvec(&((UNTRUSTED_URL, "0.2.0", Digest::default()), [0u8; 8], 3u8));
    cluster.objects.put(&"nodes/old".into(), sealed(1, &beat.unwrap()).into()).await.unwrap();
    let node = cluster.start().await;
    wait(60).await;
    assert!(call_that_switches(&cluster, &node).await.unwrap_err().contains(UNTRUSTED_URL));
}

#[tokio::test(start_paused = true)]
async fn a_resting_node_whose_address_is_closed_to_the_others_holds_a_switch_back() {
    let cluster = Cluster::new(Tuning::default());
    start_old_node(&cluster, 3, seconds(120)).await;
    let node = cluster.start().await;
    wait(20).await;
    assert!(call_that_switches(&cluster, &node).await.is_err(), "it is shut out");
}

#[tokio::test(start_paused = true)]
async fn a_killed_node_holds_no_switch_back_once_a_new_one_has_its_address() {
    for format in [2u8, 3] {
        let cluster = Cluster::new(Tuning::default());
        let card = ("http://node-1", "0.2.0", Digest::default());
        let beat = sealed(1, &postcard::to_stdvec(&(card, [0u8; 8], format)).unwrap());
        cluster.objects.put(&"nodes/old".into(), beat.into()).await.unwrap();
        let began = tokio::time::Instant::now();
        call_that_switches(&cluster, &cluster.start().await).await.unwrap();
        assert!(began.elapsed() < seconds(15));
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_switches_by_itself_a_day_after_the_last_old_node() {
    let interval = seconds(60);
    let tuning =
        Tuning { heartbeat_interval: interval, publish_interval: interval, ..Tuning::default() };
    let cluster = Cluster::new(tuning);
    let old = start_old_node(&cluster, 3, interval).await;
    cluster.start().await.hold("north").await;
    wait(30 * 3600).await;
    old.abort();
    wait(23 * 3600).await;
    assert_eq!(newest_format(&cluster).await, 3);
    wait(2 * 3600).await;
    assert_eq!(newest_format(&cluster).await, 4);
}

#[tokio::test(start_paused = true)]
async fn two_copies_of_an_enrolment_give_one_token_though_the_format_switches_between_them() {
    let cluster = Cluster::new(Tuning::default());
    let old = start_old_node(&cluster, 3, seconds(1)).await;
    let (paused, node) = (cluster.start_idle().await, cluster.start_idle().await);
    old.abort();
    wait(150).await;
    node.upsert("north", &["a"]).await;
    let enroll = async |node: &Member| {
        let body = json!({"devices": [{"name": "t", "regions": ["north"]}]}).to_string();
        let request = node.request("POST /v1/devices").header("idempotency-key", "1");
        node.send(request.body(body.into()).unwrap()).await.into_body()
    };
    let pause = Mishap::Frozen(tokio::time::Instant::now() + seconds(25));
    *paused.link.mishap.lock() = Some(("requests", pause));
    let switch_and_enroll = async {
        wait(1).await;
        node.node.restore_after(cluster.backup().objects, Default::default()).await.unwrap();
        enroll(&node).await
    };
    let (late, first) = tokio::join!(enroll(&paused), switch_and_enroll);
    assert_eq!(newest_format(&cluster).await, 4);
    assert_eq!(late, first);
}

#[tokio::test(start_paused = true)]
async fn first_and_drop_first_are_refused_until_the_store_has_switched() {
    let cluster = Cluster::new(Tuning::default());
    let old = start_old_node(&cluster, 3, Duration::from_millis(500)).await;
    let node = cluster.start().await;
    Tablet::enroll(&node, "t", "north").await;
    node.upsert("south", &["a"]).await;
    old.abort();
    wait(150).await;
    let new = json!({"name": "u", "regions": ["south"], "first": {"depot": 7}});
    let calls = [
        ("POST /v1/devices", json!({"devices": [new]})),
        ("PUT /v1/devices/t", json!({"regions": ["south"], "first": {"depot": 7}})),
        ("PUT /v1/devices/t", json!({"regions": ["south"], "drop_first": true})),
    ];
    for (line, body) in calls.clone() {
        assert_eq!(node.ask(line, body).await.0, 409);
    }
    assert_eq!(newest_format(&cluster).await, 3);
    call_that_switches(&cluster, &node).await.unwrap();
    for (line, body) in calls {
        assert_eq!(node.ask(line, body).await.0, 200);
    }
}
