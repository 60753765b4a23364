//! Nodes that are slower than the others, and give up a share of their regions.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use cellsync_cloud::Tuning;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::sleep;

use super::unfit::{begin_upgrade, health, named_writers, starvable, with_pauses, within};
use super::writer_first;
use crate::rig::*;

const MILLI: Duration = Duration::from_millis(1);

#[tokio::test(start_paused = true)]
async fn a_starved_writer_gives_up_its_regions_unless_all_are_starved() {
    let (nodes, pauses) = starvable(&Cluster::new(Tuning::default())).await;
    let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
    let writer = named_writers(&tablet, &nodes).await;
    let at = nodes.iter().position(|node| node.url == writer[0]).unwrap();

    pauses.iter().for_each(|node| _ = node.send_replace(300 * MILLI));
    for _ in 0..30 {
        wait(1).await;
        assert_eq!(named_writers(&tablet, &nodes).await, writer);
    }
    (1..3).for_each(|n| _ = pauses[(at + n) % 3].send_replace(Duration::ZERO));
    wait(8).await;
    for _ in 0..30 {
        let named = named_writers(&tablet, &nodes).await;
        assert!(named.len() == 1 && named != writer, "{named:?}");
        assert_eq!(health(&nodes[at]).await, 200);
        wait(1).await;
    }
    pauses[at].send_replace(Duration::ZERO);
    wait(130).await;
    assert_eq!(named_writers(&tablet, &nodes).await, writer);
}

/// A node that is throttled in step with its beats may seem prompt at each of them.
#[tokio::test(start_paused = true)]
async fn a_writer_that_is_late_between_its_beats_has_no_region_until_it_is_not() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    let (writer, tablet) = (&nodes[0], Tablet::enroll(&nodes[0], "t", "north").await);
    let pause = late_by(writer, 400 * MILLI);
    wait(6).await;
    for _ in 0..30 {
        let named = named_writers(&tablet, &nodes).await;
        assert!(named.len() == 1 && named[0] != writer.url, "{named:?}");
        wait(1).await;
    }
    pause.send_replace(Duration::ZERO);
    wait(130).await;
    assert_eq!(named_writers(&tablet, &nodes).await, [&*writer.url]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_given_up_its_regions_takes_them_back_soon_once_the_others_have_no_time() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
    let pause = late_by(&nodes[0], 400 * MILLI);
    wait(20).await;
    assert_ne!(named_writers(&tablet, &nodes).await, [&*nodes[0].url]);
    pause.send_replace(Duration::ZERO);
    let _pauses = Vec::from_iter(nodes[1..].iter().map(|node| late_by(node, 400 * MILLI)));
    wait(15).await;
    assert_eq!(named_writers(&tablet, &nodes).await, [&*nodes[0].url]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_given_up_its_regions_writes_them_once_it_is_the_last() {
    let cluster = Cluster::new(Tuning::default());
    let [writer, one, other] = writer_first(&cluster).await;
    let _pause = late_by(&writer, 400 * MILLI);
    wait(10).await;
    cluster.kill(&one);
    cluster.kill(&other);
    assert_eq!(within(5, writer.upsert("north", &["a"])).await, 2);
}

/// Its commits are so slow that each loses its slot to one of the heir's.
#[tokio::test(start_paused = true)]
async fn a_write_that_waits_at_a_slow_node_follows_its_region() {
    for is_relayed in [false, true] {
        let [slow, one, other] = writer_first(&Cluster::new(Tuning::default())).await;
        let tablet = Tablet::enroll(&one, "t", "north").await;
        *slow.link.write_delay.lock() = 1200 * MILLI;
        let _pause = late_by(&slow, 400 * MILLI);
        let write_often = async |start: u32| {
            sleep(start * 100 * MILLI).await;
            loop {
                other.upsert("north", &["a"]).await;
                sleep(300 * MILLI).await;
            }
        };
        let write = async {
            for seq in 1..10 {
                let frames = [Tablet::frame((1, seq), None, &[delete(&seq.to_string())])];
                let node = if is_relayed { &one } else { &slow };
                assert_eq!(within(5, tablet.upload(node, &[1], &frames)).await.marks, [seq]);
            }
        };
        tokio::select! {
            biased;
            () = write => {}
            _ = join_all((0..3).map(write_often)) => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_node_that_hears_the_others_leaves_a_lost_writer_as_soon_as_they_do() {
    let [writer, late, _] = writer_first(&Cluster::new(Tuning::default())).await;
    let _pause = late_by(&late, 170 * MILLI);
    wait(10).await;
    writer.deaf.send_replace(true);
    within(5, late.upsert("north", &["a"])).await;
}

fn late_by(node: &Member, lateness: Duration) -> watch::Sender<Duration> {
    let (pause, pauses) = watch::channel(lateness);
    tokio::spawn(with_pauses(node.node.clone().watch_load(), pauses));
    pause
}

/// Three nodes with 30 regions, and eight tablets in each that upload wherever they are told to.
struct Shift {
    cluster: Cluster,
    nodes: [Member; 3],
    tablets: Vec<Tablet>,
    /// The place of the node that each was last sent to.
    homes: RefCell<Vec<usize>>,
    seq: RefCell<u64>,
}

impl Shift {
    async fn begin() -> Shift {
        let cluster = Cluster::new(Tuning::default());
        let (nodes, mut tablets) = (writer_first(&cluster).await, Vec::new());
        for n in 0..240 {
            tablets.push(Tablet::enroll(&nodes[0], &format!("t{n}"), &format!("r{}", n / 8)).await);
        }
        let shift = Shift { cluster, nodes, tablets, homes: vec![0; 240].into(), seq: 0.into() };
        shift.second().await;
        shift
    }

    /// Has each tablet upload once, and gives the regions of the first node.
    async fn second(&self) -> BTreeSet<usize> {
        let seq = self.seq.replace_with(|seq| *seq + 1) + 1;
        let upload = async |(tablet, home): (&Tablet, usize)| {
            let frames = [Tablet::frame((1, seq), None, &[add(&seq.to_string())])];
            let answer = tablet.send(&self.nodes[home], Tablet::body(&[1], &frames)).await;
            assert_eq!(answer.status(), 200);
            let named = &answer.headers()[cellsync_protocol::routes::UPLOAD_TO_HEADER];
            self.nodes.iter().position(|node| *named == node.url).unwrap()
        };
        let uploads = join_all(self.tablets.iter().zip(self.homes.take()).map(upload));
        let (homes, ()) = tokio::join!(uploads, wait(1));
        let own = (0..30).filter(|region| homes[8 * region] == 0).collect();
        self.homes.replace(homes);
        own
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_node_sends_away_the_tablets_that_it_cannot_carry_and_keeps_the_rest() {
    let shift = Shift::begin().await;
    let (all, pause) = (shift.second().await, late_by(&shift.nodes[0], Duration::ZERO));
    let (capacity, mut own, mut returns) = (all.len() * 2 / 3, all.clone(), 0);
    for second in 0..90 {
        pause.send_replace(if own.len() > capacity { 100 * MILLI } else { Duration::ZERO });
        let before = std::mem::replace(&mut own, shift.second().await);
        returns += usize::from(own.len() > capacity && before.len() <= capacity);
        assert!(own.is_subset(&all) && 2 * own.len() >= capacity, "{own:?} at {second} s");
        assert!(second != 15 || own.len() <= capacity, "{own:?}");
    }
    assert!(returns <= 2, "{returns}");
}

#[tokio::test(start_paused = true)]
async fn no_region_moves_while_all_nodes_are_late_or_one_is_of_another_build() {
    for is_upgrade in [false, true] {
        let shift = Shift::begin().await;
        let late = if is_upgrade { &shift.nodes[..1] } else { &shift.nodes };
        if is_upgrade {
            begin_upgrade(&shift.cluster).await;
        }
        let _pauses = Vec::from_iter(late.iter().map(|node| late_by(node, 100 * MILLI)));
        shift.second().await;
        let before = shift.homes.borrow().clone();
        for _ in 0..15 {
            shift.second().await;
            assert_eq!(*shift.homes.borrow(), before);
        }
    }
}
