//! Polls that wait for a change.

use axum::body::Body;
use axum::http::Response;
use bytes::Bytes;
use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Poll, PollReply, open, seal};
use cellsync_protocol::{Next, routes};
use serde_json::json;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::{STORE_LATENCY, reads, step};
use crate::rig::*;

/// A tablet that is in step, and what it last heard.
#[derive(Clone)]
pub struct Idle {
    pub tablet: Tablet,
    pub poll: Poll,
    settings: String,
}

impl Idle {
    pub async fn new(node: &Member, name: &str) -> Idle {
        let (tablet, mut poll) = (Tablet::enroll(node, name, "north").await, Poll::default());
        step(&tablet, node, &mut poll).await;
        let settings = tablet.poll(node, &poll).await.unwrap().settings_tag();
        Idle { tablet, poll, settings }
    }

    /// Polls until it is in step again.
    pub async fn catch_up(&mut self, node: &Member) {
        loop {
            let reply = self.tablet.poll(node, &self.poll).await.unwrap();
            match reply.next {
                Next::InStep => return self.settings = reply.settings_tag(),
                Next::Step(_) => _ = step(&self.tablet, node, &mut self.poll).await,
                _ => wait(1).await,
            }
        }
    }

    /// A hold that follows a cut.
    fn resume(&self, node: &Member) -> JoinHandle<Response<Bytes>> {
        let settings = self.settings.clone() + routes::RESUMED_MARK;
        Idle { settings, ..self.clone() }.hold(node, 900)
    }

    pub fn hold(&self, node: &Member, seconds: u64) -> JoinHandle<Response<Bytes>> {
        let device = node.with_key(&self.tablet.token);
        let request = device
            .request(&format!("POST {}", routes::poll("north")))
            .header(routes::HOLD_HEADER, seconds)
            .header(routes::SETTINGS_HEADER, &self.settings);
        let request = request.body(Body::from(seal(&self.poll))).unwrap();
        tokio::spawn(async move { device.send(request).await })
    }
}

/// The message after any keep-alive bytes.
fn message(answer: &Response<Bytes>) -> Option<PollReply> {
    open(&answer.body()[answer.body().iter().position(|&byte| byte != 0)?..]).ok()
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_its_store_holds_no_poll() {
    for hangs in [false, true] {
        let node = Cluster::lone().await;
        node.upsert("north", &["a"]).await;
        let idle = Idle::new(&node, "t").await;
        let earlier = idle.hold(&node, 900);
        wait(2).await;
        match hangs {
            true => _ = node.link.cut.send_replace(true),
            false => {
                (*node.link.complaint.lock(), *node.link.refused.lock()) = (Some("403"), Some(""))
            }
        }
        wait(2).await;
        let later = idle.hold(&node, 900);
        wait(10).await;
        for held in [earlier, later] {
            assert!(held.is_finished() && held.await.unwrap().status() == 503, "hangs: {hangs}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_ends_a_hold_on_any_node_within_two_seconds() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start().await, cluster.start().await, cluster.start_idle().await];
    nodes[0].upsert("north", &["a"]).await;
    let mut idle = Idle::new(&nodes[0], "t").await;
    for (holder, writer) in (0..3).flat_map(|holder| (0..2).map(move |writer| (holder, writer))) {
        let held = idle.hold(&nodes[holder], 19);
        wait(5).await;
        assert!(!held.is_finished());
        let written =
            nodes[writer].ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
        let (confirmed, reply) = (Instant::now(), message(&held.await.unwrap()).unwrap());
        assert!(confirmed.elapsed() <= seconds(2), "held on {holder}, written on {writer}");
        assert!(written["version"] == reply.head && matches!(reply.next, Next::Step(_)));
        step(&idle.tablet, &nodes[holder], &mut idle.poll).await;
        for node in &nodes {
            idle.tablet.poll(node, &idle.poll).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_runs_out_is_answered_from_the_store_and_not_from_memory() {
    let cluster = Cluster::new(Tuning::default());
    let (holder, other) = (cluster.start_idle().await, cluster.start_idle().await);
    holder.upsert("north", &["a"]).await;
    let idle = Idle::new(&holder, "t").await;
    assert_eq!(message(&idle.hold(&holder, 10).await.unwrap()).unwrap().next, Next::InStep);

    let held = idle.hold(&holder, 10);
    wait(1).await;
    *holder.link.complaint.lock() = Some("unreachable");
    other.upsert("north", &["b"]).await;
    assert_eq!(held.await.unwrap().status(), 503);
}

#[tokio::test(start_paused = true)]
async fn a_revoked_tablet_gets_no_answer_to_the_poll_that_it_was_holding() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    for (name, waited) in [("early", 1), ("late", 120)] {
        let held = Idle::new(&node, name).await.hold(&node, 900);
        wait(waited).await;
        assert!(!held.is_finished());
        node.ok(&format!("DELETE /v1/devices/{name}"), json!(null)).await;
        let answer = held.await.unwrap();
        match waited {
            1 => assert_eq!(answer.status(), 401),
            _ => assert_eq!(answer.body()[..], [0, 0], "only the keep-alive bytes"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn new_settings_end_a_hold_and_keep_the_next_from_beginning() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    node.upsert("south", &["a"]).await;
    let changes = [
        ("PUT /v1/regions/north", json!({"keep_captures": 5})),
        ("PUT /v1/devices/t", json!({"regions": ["north", "south"]})),
    ];
    let mut idle = Idle::new(&node, "t").await;
    for (line, body) in changes {
        let (began, held) = (Instant::now(), idle.hold(&node, 19));
        wait(1).await;
        node.ok(line, body).await;
        let mut replies =
            [held.await, idle.hold(&node, 19).await].map(|a| message(&a.unwrap()).unwrap());
        assert!(began.elapsed() < seconds(3));
        // The first logs the tablet's arrival, so the second witnesses a later end of the control log.
        for standing in replies.iter_mut().map(|reply| &mut reply.standing) {
            (standing.witnesses, standing.has_arrived) = Default::default();
        }
        assert_eq!(replies[0], replies[1]);
        assert_ne!(std::mem::replace(&mut idle.settings, replies[0].settings_tag()), idle.settings);
    }
}

#[tokio::test(start_paused = true)]
async fn many_holds_cost_the_store_no_more_than_a_few() {
    let reads_for = async |tablets: usize| {
        let node = Cluster::lone().await;
        node.upsert("north", &["a"]).await;
        let mut fleet = Vec::new();
        for number in 0..tablets {
            fleet.push(Idle::new(&node, &format!("t{number}")).await);
        }
        *node.link.read_delay.lock() = STORE_LATENCY;
        let before = reads(&node).await;
        let held = Vec::from_iter(fleet.iter().map(|idle| idle.hold(&node, 19)));
        wait(10).await;
        node.upsert("north", &["b"]).await;
        for held in held {
            assert!(matches!(message(&held.await.unwrap()).unwrap().next, Next::Step(_)));
        }
        reads(&node).await - before
    };
    let (few, many) = (reads_for(3).await, reads_for(300).await);
    assert!(few > 0.0 && many <= 2.0 * few, "{few} and {many} reads");
}

/// As when its certificate has expired, or a firewall lets only tablets through.
#[tokio::test(start_paused = true)]
async fn a_delete_ends_a_hold_on_a_writer_that_no_other_node_can_reach() {
    for cut_off in 0..2 {
        let cluster = Cluster::new(Tuning::default());
        let nodes = [cluster.start().await, cluster.start().await];
        nodes[0].upsert("north", &["a"]).await;
        let idle = Idle::new(&nodes[0], "t").await;
        cluster.set_reachable(&nodes[cut_off], false);
        wait(20).await;
        let held = idle.hold(&nodes[cut_off], 19);
        wait(5).await;
        nodes[1 - cut_off].ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
        let confirmed = Instant::now();
        assert_eq!(message(&held.await.unwrap()).unwrap().head, 2);
        assert!(confirmed.elapsed() < seconds(2), "{:?}", confirmed.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_ends_a_hold_on_a_writer_that_one_node_passes_over() {
    for (holder, asked) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let cluster = Cluster::new(Tuning::default());
        let nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
        nodes[holder].takes_only_pings.send_replace(true);
        nodes[asked].upsert("north", &["a"]).await;
        nodes[holder].takes_only_pings.send_replace(false);
        let held = Idle::new(&nodes[asked], "t").await.hold(&nodes[holder], 19);
        wait(5).await;
        nodes[asked].ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
        let confirmed = Instant::now();
        assert_eq!(message(&held.await.unwrap()).unwrap().head, 2);
        assert!(confirmed.elapsed() < seconds(2), "{:?}", confirmed.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_ends_a_hold_on_a_writer_that_refused_connections_for_a_moment() {
    for cut_off in 0..2 {
        let cluster = Cluster::new(Tuning::default());
        let nodes = [cluster.start().await, cluster.start().await];
        nodes[0].upsert("north", &["a"]).await;
        let idle = Idle::new(&nodes[0], "t").await;
        wait(20).await;
        let held = idle.hold(&nodes[cut_off], 19);
        wait(2).await;
        cluster.set_reachable(&nodes[cut_off], false);
        nodes[1 - cut_off].ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
        let confirmed = Instant::now();
        tokio::time::sleep(seconds(6) / 10).await;
        cluster.set_reachable(&nodes[cut_off], true);
        assert_eq!(message(&held.await.unwrap()).unwrap().head, 2);
        assert!(confirmed.elapsed() < seconds(5), "{:?}", confirmed.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumed_poll_hears_of_a_delete_that_its_node_was_never_told_of() {
    let cluster = Cluster::new(Tuning::default());
    let (holder, other) = (cluster.start_idle().await, cluster.start_idle().await);
    holder.upsert("north", &["a"]).await;
    let idle = Idle::new(&holder, "t").await;
    let earlier = idle.resume(&holder);
    wait(1).await;
    other.ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
    let (resumed, held) = (Instant::now(), idle.resume(&holder));
    for held in [held, earlier] {
        assert_eq!(message(&held.await.unwrap()).unwrap().head, 2);
    }
    assert!(resumed.elapsed() <= seconds(2));
}

#[tokio::test(start_paused = true)]
async fn a_resumed_poll_is_not_held_by_a_store_that_has_gone_back_or_for_a_revoked_token() {
    for is_revoked in [false, true] {
        let cluster = Cluster::new(Tuning::default());
        let (holder, other) = (cluster.start_idle().await, cluster.start_idle().await);
        holder.upsert("north", &["a"]).await;
        let mut idle = Idle::new(&holder, "t").await;
        let snapshot = cluster.backup();
        holder.upsert("north", &["b"]).await;
        step(&idle.tablet, &holder, &mut idle.poll).await;
        match is_revoked {
            true => _ = other.ok("DELETE /v1/devices/t", json!(null)).await,
            false => cluster.put_back(&snapshot).await,
        }
        let (resumed, answer) = (Instant::now(), idle.resume(&holder).await.unwrap());
        assert!(message(&answer).is_none() && resumed.elapsed() < seconds(2));
        assert_eq!(answer.status() == 401, is_revoked);
    }
}

#[tokio::test(start_paused = true)]
async fn resumed_polls_cost_the_store_under_half_of_what_ordinary_ones_do() {
    let reads_for = async |resumes: bool| {
        let node = Cluster::lone().await;
        node.upsert("north", &["a"]).await;
        let (idle, mut last) = (Idle::new(&node, "t").await, None);
        *node.link.read_delay.lock() = STORE_LATENCY;
        let before = reads(&node).await;
        // As often as the links of 230 tablets are cut.
        for _ in 0..240 {
            let next = sleep(seconds(1) / 4);
            match resumes {
                true => last = Some(idle.resume(&node)),
                false => _ = idle.tablet.poll(&node, &idle.poll).await.unwrap(),
            }
            next.await;
            last.take().inspect(|held| assert!(!held.is_finished())).inspect(JoinHandle::abort);
        }
        reads(&node).await - before
    };
    let (resumed, ordinary) = (reads_for(true).await, reads_for(false).await);
    println!("{resumed} and {ordinary} reads");
    assert!(2.0 * resumed < ordinary);
}
