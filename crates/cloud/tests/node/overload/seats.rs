//! More tablets with captures than a node's link or its store can carry.

use std::cell::Cell;
use std::time::Duration;

use axum::http::Response;
use bytes::Bytes;
use cellsync_cloud::Tuning;
use cellsync_protocol::routes::UPLOAD_TO_HEADER;
use cellsync_protocol::v2::Poll;
use cellsync_protocol::{Route, WipeOrder, open};
use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::rig::*;
use crate::sync::hold::Idle;
use crate::sync::step;

const CROWD: usize = 150;
/// How long 500 bytes take on a link that carries under half of the crowd.
const FULL_LINK: Duration = Duration::from_millis(7);

async fn capture(tablet: &Tablet, node: &Member, seq: u64) -> Response<Bytes> {
    let writes = [add_with(&seq.to_string(), &format!("{:?}", "p".repeat(900)))];
    tablet.send(node, Tablet::body(&[1], &[Tablet::frame((1, seq), None, &writes)])).await
}

/// Runs `watch` while a crowd uploads 1 KB a second each to `node`, and keeps its appointments.
/// It gives how many captures of each tablet were confirmed.
async fn beside_a_crowd(node: &Member, watch: impl Future<Output = ()>) -> Vec<u64> {
    beside_so_many(CROWD, node, watch).await
}

async fn beside_so_many(count: usize, node: &Member, watch: impl Future<Output = ()>) -> Vec<u64> {
    let mut crowd = Vec::new();
    for n in 0..count {
        crowd.push((Tablet::enroll(node, &format!("t{n}"), "north").await, Cell::new(0)));
    }
    node.hold("north").await;
    *node.link.wire.lock().await = FULL_LINK;
    let drain = async |(tablet, confirmed): &(Tablet, Cell<u64>)| loop {
        let began = Instant::now();
        let answer = capture(tablet, node, confirmed.get() + 1).await;
        confirmed.update(|count| count + u64::from(answer.status() == 200));
        match answer.headers().get("retry-after") {
            Some(wait_s) => wait(wait_s.to_str().unwrap().parse().unwrap()).await,
            None => sleep(seconds(1).saturating_sub(began.elapsed())).await,
        }
    };
    tokio::select! {
        biased;
        () = watch => {}
        _ = join_all(crowd.iter().map(drain)) => {}
    }
    crowd.iter().map(|(_, confirmed)| confirmed.get()).collect()
}

/// Enrols tablets, of which at least one is soon refused.
async fn latecomers(node: &Member) -> Vec<Tablet> {
    let enroll = async |n| Tablet::enroll(node, &format!("late{n}"), "north").await;
    join_all((0..40).map(enroll)).await
}

async fn one_refused<'a>(tablets: &'a [Tablet], node: &Member) -> &'a Tablet {
    let answers = join_all(tablets.iter().map(|tablet| capture(tablet, node, 1))).await;
    let refused = answers.iter().position(|answer| answer.status() == 429);
    let refused = refused.expect("it lets every drain in");
    assert!(answers[refused].headers().contains_key("retry-after"));
    &tablets[refused]
}

#[tokio::test(start_paused = true)]
async fn new_drains_wait_while_uploads_fill_a_lone_nodes_link() {
    let node = Cluster::lone().await;
    let late = latecomers(&node).await;
    let watch = async {
        wait(40).await;
        one_refused(&late, &node).await;
        *node.link.wire.lock().await = Duration::ZERO;
        wait(70).await;
        join_all(late.iter().map(|tablet| tablet.capture(&node, 2))).await;
    };
    beside_a_crowd(&node, watch).await;
}

async fn surveys_and_deletes(tablet: &Tablet, node: &Member) {
    tablet.upload(node, &[1], &[]).await;
    let deletes = Tablet::frame((2, 1), None, &vec![delete("gone"); 60]);
    assert_eq!(tablet.upload(node, &[2], &[deletes]).await.marks, [60]);
}

/// Has `tablets` ask for a seat one after another, and gives the first that gets none.
async fn first_refused<'a>(tablets: &'a [Tablet], node: &Member) -> &'a Tablet {
    for tablet in tablets.iter().cycle().take(200) {
        if capture(tablet, node, 1).await.status() == 429 {
            return tablet;
        }
        wait(1).await;
    }
    panic!("it lets every drain in");
}

/// Holds polls until one is refused, and gives the seconds until its appointment.
async fn until_packed(idle: &Idle, node: &Member) -> u64 {
    for _ in 0..60 {
        let answer = idle.hold(node, 5).await.unwrap();
        if answer.status() != 200 {
            return appointment(&answer);
        }
    }
    panic!("no poll is refused");
}

fn appointment(answer: &Response<Bytes>) -> u64 {
    assert_eq!(answer.status(), 429);
    answer.headers()["retry-after"].to_str().unwrap().parse().unwrap()
}

#[tokio::test(start_paused = true)]
async fn below_twice_the_capacity_a_tablet_with_no_seat_still_polls_surveys_and_deletes() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let (late, mut idle) = (latecomers(&node).await, Idle::new(&node, "idle").await);
    let watch = async {
        wait(40).await;
        let tablet = first_refused(&late, &node).await;
        tablet.poll(&node, &Poll::default()).await.unwrap();
        surveys_and_deletes(tablet, &node).await;
        let mut has_anyone_waited = false;
        for number in 0..12 {
            idle.catch_up(&node).await;
            let held = idle.hold(&node, 19);
            wait(5).await;
            assert!(!held.is_finished());
            has_anyone_waited |= node.metric("cellsync_waiting_devices").await > 0.0;
            node.upsert("north", &[&number.to_string()]).await;
            assert_eq!(held.await.unwrap().status(), 200);
        }
        assert!(has_anyone_waited);
    };
    beside_a_crowd(&node, watch).await;
}

#[tokio::test(start_paused = true)]
async fn past_twice_the_capacity_a_tablet_with_no_seat_is_served_at_its_appointment() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let (late, mut idle) = (latecomers(&node).await, Idle::new(&node, "idle").await);
    let watch = async {
        wait(120).await;
        let wait_s = until_packed(&idle, &node).await;
        node.ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
        assert!((1..=200).contains(&wait_s), "{wait_s}");
        wait(wait_s).await;
        // Others take all the room that there is for those with no appointment.
        fill_the_door(&late, &node).await;
        let Route::Pack { digest, .. } = step(&idle.tablet, &node, &mut idle.poll).await.route
        else {
            panic!("it gets no pack");
        };
        let pack = format!("GET /sync/v1/regions/north/packs/{digest}");
        assert_eq!(node.with_key(&idle.tablet.token).send_bytes(&pack, ()).await.status(), 200);
        surveys_and_deletes(&idle.tablet, &node).await;
        until_packed(&idle, &node).await;
    };
    beside_so_many(400, &node, watch).await;
}

/// Has `tablets` survey and poll until a poll is refused.
async fn fill_the_door(tablets: &[Tablet], node: &Member) {
    let visit = async |tablet: &Tablet| {
        let (survey, poll) = (Tablet::body(&[1], &[]), Poll::default());
        tokio::join!(tablet.send(node, survey), tablet.poll(node, &poll)).1.err()
    };
    for _ in 0..10 {
        if join_all(tablets.iter().map(visit)).await.contains(&Some(429)) {
            return;
        }
    }
    panic!("no poll is refused");
}

#[tokio::test(start_paused = true)]
async fn a_packed_node_gives_no_appointment_to_a_revoked_token_or_to_a_key() {
    let cluster = Cluster::new(Tuning::default());
    let (node, office) = (cluster.start_idle().await, cluster.start_idle().await);
    node.upsert("north", &["a"]).await;
    let late = latecomers(&node).await;
    let (lost, retired) = (Idle::new(&node, "lost").await, Idle::new(&node, "retired").await);
    let watch = async {
        wait(120).await;
        for idle in [&lost, &retired] {
            until_packed(idle, &node).await;
        }
        office.ok("DELETE /v1/devices/lost?wipe=true", json!(null)).await;
        office.ok("DELETE /v1/devices/retired", json!(null)).await;
        assert_eq!(retired.hold(&node, 40).await.unwrap().status(), 401);
        assert_eq!(capture(&retired.tablet, &node, 1).await.status(), 401);
        let order = lost.hold(&node, 40).await.unwrap();
        assert!(open::<WipeOrder>(order.body()).is_ok(), "{order:?}");

        fill_the_door(&late, &node).await;
        assert_eq!(node.send_bytes("GET /healthz", ()).await.status(), 200);
        node.upsert("north", &["b"]).await;
    };
    beside_so_many(400, &node, watch).await;
}

#[tokio::test(start_paused = true)]
async fn once_the_crowd_has_gone_a_tablet_needs_its_appointment_no_more() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let idle = Idle::new(&node, "idle").await;
    let watch = async {
        wait(120).await;
        until_packed(&idle, &node).await;
    };
    beside_so_many(600, &node, watch).await;
    wait(15).await;
    assert!(node.metric("cellsync_waiting_devices").await > 100.0);
    assert_eq!(idle.hold(&node, 10).await.unwrap().status(), 200);
    idle.tablet.capture(&node, 1).await;
}

#[tokio::test(start_paused = true)]
async fn the_tablets_of_an_overloaded_node_take_turns() {
    let confirmed = beside_a_crowd(&Cluster::lone().await, wait(400)).await;
    let (least, all) = (*confirmed.iter().min().unwrap(), confirmed.iter().sum::<u64>());
    assert!(least >= all / CROWD as u64 / 3, "{least} of {all}");
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_full_link_keeps_its_regions_and_is_sent_no_tablet_that_has_a_seat_elsewhere()
{
    let cluster = Cluster::new(Tuning::default());
    let nodes = crate::failover::writer_first(&cluster).await;
    let [full, other, _] = &nodes;
    let late = latecomers(full).await;
    let watch = async {
        for _ in 0..40 {
            wait(1).await;
            assert_eq!(full.send_bytes("GET /healthz", ()).await.status(), 200);
        }
        one_refused(&late, full).await;
        wait(1).await;
        for answer in join_all(late.iter().map(|tablet| capture(tablet, other, 1))).await {
            assert_eq!(answer.status(), 200);
            assert_ne!(answer.headers()[UPLOAD_TO_HEADER], full.url);
        }
    };
    beside_a_crowd(full, watch).await;
    assert_eq!(other.metric("cellsync_failovers_total").await, 0.0);
}

/// The seconds until a node whose link is full first makes a tablet wait.
async fn seconds_until_seats_are_cut(loses_peer: bool) -> u64 {
    let cluster = Cluster::new(Tuning::default());
    let [full, other, _] = &crate::failover::writer_first(&cluster).await;
    let seconds = Cell::new(0);
    let watch = async {
        other.deaf.send_replace(loses_peer);
        while full.metric("cellsync_waiting_devices").await == 0.0 {
            wait(1).await;
            seconds.update(|count| count + 1);
        }
    };
    beside_a_crowd(full, watch).await;
    seconds.get()
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_just_lost_a_peer_keeps_its_seats_for_ten_seconds() {
    let (usual, after_loss) =
        (seconds_until_seats_are_cut(false).await, seconds_until_seats_are_cut(true).await);
    assert!(usual < 10 && (11..20).contains(&after_loss), "{usual} and {after_loss}");
}
