//! Seats in a model of one node and its tablets, in virtual time. `--nocapture` shows each run.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use futures::FutureExt;

use super::*;

const STEP_S: f64 = 0.05;
/// What a handshake with a survey costs a node's processors, and a refusal, in seconds of one upload.
const ARRIVAL_COST: f64 = 3.0;
const REFUSAL_COST: f64 = 1.0;
/// How often an upload is woken. So tasks run this many times less late than it is confirmed.
const WAKES: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bottleneck {
    Processors,
    /// Or the node's link to it.
    Store,
}

/// A tablet sends an upload of 1.1 to 3 s while the one ahead is logged, through one queue.
struct Model {
    seats: Seats,
    bottleneck: Bottleneck,
    /// How many tablets' links it can keep full.
    capacity: f64,
    /// What a confirmation takes beyond the queue.
    latency_s: f64,
    began: Instant,
    /// By time in ms, each tablet's next upload, or the confirmation of its last.
    events: BinaryHeap<Reverse<(u64, usize)>>,
    tablets: Vec<Tablet>,
    /// The work that is left of each job, and whose upload it is, if anyone's.
    queue: VecDeque<(f64, Option<usize>)>,
    confirmed_s: f64,
    refusals: usize,
}

struct Tablet {
    name: String,
    upload_s: f64,
    logging_since: Option<Instant>,
    last_confirmed: Instant,
    longest_gap: Duration,
}

impl Model {
    fn new(bottleneck: Bottleneck, capacity: usize) -> Model {
        let (seats, events, tablets, queue, confirmed_s, refusals) = Default::default();
        let (capacity, latency_s, began) = (capacity as f64, 0.5, Instant::now());
        Model {
            seats,
            bottleneck,
            capacity,
            latency_s,
            began,
            events,
            tablets,
            queue,
            confirmed_s,
            refusals,
        }
    }

    /// So many more tablets connect within a second.
    fn add(&mut self, count: usize) {
        for n in 0..count {
            let (name, last_confirmed) = (format!("t{}", self.tablets.len()), Instant::now());
            let (upload_s, logging_since, longest_gap) = (1.1, None, Duration::ZERO);
            self.schedule(self.tablets.len(), n as f64 / count as f64);
            self.tablets.push(Tablet {
                name,
                upload_s,
                logging_since,
                last_confirmed,
                longest_gap,
            });
            self.spend(ARRIVAL_COST);
        }
    }

    fn spend(&mut self, cost: f64) {
        if self.bottleneck == Bottleneck::Processors {
            self.queue.push_back((cost, None));
        }
    }

    fn schedule(&mut self, tablet: usize, after_s: f64) {
        let at_s = self.began.elapsed().as_secs_f64() + after_s.max(0.0);
        self.events.push(Reverse(((1000.0 * at_s) as u64, tablet)));
    }

    /// Runs for `seconds`, and returns what was confirmed meanwhile, in tablets' links.
    async fn run(&mut self, seconds: u32) -> f64 {
        let before = self.confirmed_s;
        for _ in 0..(f64::from(seconds) / STEP_S) as u32 {
            tokio::time::advance(Duration::from_secs_f64(STEP_S)).await;
            let now_ms = self.began.elapsed().as_millis() as u64;
            while let Some(&Reverse((_, tablet))) = self.events.peek().filter(|it| it.0.0 <= now_ms)
            {
                self.events.pop();
                self.act(tablet);
            }
            self.work();
        }
        let rate = (self.confirmed_s - before) / f64::from(seconds);
        let (elapsed, counts, refusals) =
            (self.began.elapsed(), self.seats.counts(), self.refusals);
        println!("{:?} {elapsed:.0?}: {rate:.0}, {counts:?}, {refusals} refused", self.bottleneck);
        rate
    }

    fn act(&mut self, at: usize) {
        let (tablet, seats) = (&mut self.tablets[at], &self.seats);
        if let Some(began) = tablet.logging_since.take() {
            seats.note_upload(&tablet.name, began, true);
            self.confirmed_s += tablet.upload_s;
            let last = std::mem::replace(&mut tablet.last_confirmed, Instant::now());
            tablet.longest_gap = tablet.longest_gap.max(last.elapsed());
            let took_s = began.elapsed().as_secs_f64();
            tablet.upload_s += (took_s.clamp(1.1, 3.0) - tablet.upload_s) / 8.0;
            let rest_s = tablet.upload_s - took_s;
            return self.schedule(at, rest_s);
        }
        match if seats.renew(&tablet.name) { Ok(()) } else { seats.ask(&tablet.name) } {
            Ok(()) => {
                tablet.logging_since = Some(Instant::now());
                self.queue.push_back((tablet.upload_s, Some(at)));
            }
            Err(wait) => {
                self.refusals += 1;
                let spread = 1.125 + (self.refusals % 97) as f64 / 388.0;
                self.schedule(at, (wait.as_secs() + 1) as f64 * spread);
                self.spend(REFUSAL_COST);
            }
        }
    }

    fn work(&mut self) {
        let mut left = self.capacity * STEP_S;
        while let Some((cost, tablet)) = self.queue.pop_front() {
            if cost > left {
                self.queue.push_front((cost - left, tablet));
                break;
            }
            left -= cost;
            tablet.into_iter().for_each(|tablet| self.schedule(tablet, self.latency_s));
        }
        if self.bottleneck == Bottleneck::Processors {
            let queued_s = self.queue.iter().map(|(cost, _)| cost).sum::<f64>() / self.capacity;
            let tick = (TICK + Duration::from_secs_f64(queued_s / WAKES)).min(LONGEST_TICK);
            let ticks_by = |time: Duration| time.div_duration_f64(tick) as u64;
            let now = self.began.elapsed();
            let ticks = ticks_by(now) - ticks_by(now - Duration::from_secs_f64(STEP_S));
            (0..ticks).for_each(|_| self.seats.note_tick(tick));
        }
    }

    fn longest_gap(&self) -> Duration {
        let gaps = self.tablets.iter().map(|it| it.longest_gap.max(it.last_confirmed.elapsed()));
        gaps.max().unwrap()
    }
}

const BOTTLENECKS: [Bottleneck; 2] = [Bottleneck::Processors, Bottleneck::Store];

#[tokio::test(start_paused = true)]
async fn a_shift_change_within_capacity_is_seated_at_once_and_so_are_a_lost_nodes_tablets() {
    for bottleneck in BOTTLENECKS {
        let mut node = Model::new(bottleneck, 12_000);
        node.add(6700);
        node.run(10).await;
        assert!(node.run(20).await > 0.95 * 6700.0);
        node.add(1340);
        node.run(5).await;
        assert_eq!(node.seats.counts(), (8040, 0));
        assert!(node.run(20).await > 0.95 * 8040.0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_node_confirms_nine_tenths_of_its_capacity_within_a_minute_and_stays_prompt()
{
    for bottleneck in BOTTLENECKS {
        for tablets in [1200, 2000, 5000] {
            let mut node = Model::new(bottleneck, 1000);
            node.add(tablets);
            for _ in 0..6 {
                node.run(10).await;
            }
            for _ in 0..3 {
                assert!(node.run(60).await >= 900.0);
                assert!(node.seats.counts().0 < 1500);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_tablet_gets_its_turn_though_no_drain_ever_ends() {
    let mut node = Model::new(Bottleneck::Store, 100);
    node.add(500);
    node.run(3600).await;
    assert!(node.longest_gap() < 6 * TURN, "{:?}", node.longest_gap());
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_at_any_load_ends_up_with_every_tablet_seated() {
    let mut node = Model::new(Bottleneck::Store, 10_000);
    node.add(1000);
    node.run(20).await;
    node.latency_s = 4.0;
    for _ in 0..12 {
        node.run(20).await;
    }
    assert_eq!(node.seats.counts(), (1000, 0));
}

#[tokio::test(start_paused = true)]
async fn one_stall_of_the_store_or_pause_of_the_machine_costs_no_seat() {
    for stall_s in [3, 8, 60] {
        let mut node = Model::new(Bottleneck::Store, 4000);
        node.add(1000);
        node.run(10).await;
        node.capacity = 0.0;
        node.run(stall_s).await;
        node.capacity = 4000.0;
        node.seats.note_tick(Duration::from_secs(stall_s.into()));
        node.run(1).await;
        (0..200).for_each(|_| node.seats.note_tick(TICK));
        node.run(20).await;
        assert_eq!(node.refusals, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn handshakes_that_wait_cost_a_prompt_node_no_seat() {
    let mut node = Model::new(Bottleneck::Processors, 4000);
    let handshakes = node.seats.handshakes.clone();
    let mut hellos = Vec::from_iter((0..1 << 16).map(|_| handshakes.turn().boxed()));
    let _turns = Vec::from_iter(hellos.iter_mut().map(|hello| hello.now_or_never()));
    for _ in 0..15 {
        node.add(150);
        node.run(1).await;
        tokio::time::timeout(2 * TICK, node.seats.watch_lateness()).await.unwrap_err();
    }
    assert!(node.seats.are_tasks_late());
    assert_eq!((node.seats.counts(), node.refusals), ((2250, 0), 0));
}

#[tokio::test(start_paused = true)]
async fn the_seats_that_a_burst_of_other_work_has_cost_are_soon_filled_again() {
    let mut node = Model::new(Bottleneck::Processors, 3000);
    node.add(2500);
    node.run(10).await;
    for _ in 0..20 {
        node.spend(3000.0);
        node.run(1).await;
    }
    node.run(30).await;
    assert!(node.refusals > 0 && node.run(10).await > 0.9 * 2500.0);
}

#[tokio::test(start_paused = true)]
async fn the_burst_after_the_loss_of_another_node_makes_no_tablet_wait_for_a_seat() {
    let mut node = Model::new(Bottleneck::Processors, 3400);
    node.add(2400);
    node.run(60).await;
    let refusals = node.refusals;
    node.add(560);
    for second in 0..8 {
        if second == 2 {
            node.seats.note_takeover();
        }
        node.spend(2000.0);
        node.run(1).await;
    }
    node.run(30).await;
    assert_eq!(node.refusals, refusals);
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_node_limits_its_seats_though_others_keep_seeming_lost() {
    for bottleneck in BOTTLENECKS {
        let mut node = Model::new(bottleneck, 1000);
        node.add(2000);
        for _ in 0..90 {
            node.seats.note_takeover();
            node.run(1).await;
        }
        assert!(node.run(30).await >= 900.0 && node.seats.counts().0 < 1500);
    }
}

/// What a node confirms in the last ten seconds of a minute, as a share of its capacity. Five times that
/// arrive as fast as it takes them, each at this cost in all.
async fn share_after_a_minute_of_overload(arrival_cost: f64) -> f64 {
    let (mut node, mut confirmed) = (Model::new(Bottleneck::Processors, 1000), Vec::new());
    for _ in 0..60 {
        let is_behind = node.queue.iter().map(|(cost, _)| cost).sum::<f64>() > 2.0 * node.capacity;
        let arrivals = (5000 - node.tablets.len()).min(if is_behind { 80 } else { 200 });
        node.add(arrivals);
        (0..arrivals).for_each(|_| node.spend(arrival_cost - ARRIVAL_COST));
        confirmed.push(node.run(1).await / node.capacity);
    }
    confirmed.iter().rev().take(10).sum::<f64>() / 10.0
}

#[tokio::test(start_paused = true)]
async fn nine_tenths_of_the_capacity_is_confirmed_a_minute_after_five_times_it_began_to_arrive() {
    assert!(share_after_a_minute_of_overload(5.0).await >= 0.9);
}

/// A known bug. This is what an arrival costs a real node, and those alone fill 45 s of the minute.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it confirms too little")]
async fn nine_tenths_of_the_capacity_is_confirmed_after_a_minute_of_costly_arrivals() {
    assert!(share_after_a_minute_of_overload(9.0).await >= 0.9, "it confirms too little");
}

/// A node with so many times the tablets that it has room for, two minutes after they came.
async fn crowded_node(times: f64) -> Model {
    let mut node = Model::new(Bottleneck::Processors, 500);
    node.add((500.0 * times) as usize);
    node.run(120).await;
    node
}

#[tokio::test(start_paused = true)]
async fn a_node_is_never_packed_below_twice_its_capacity() {
    for bottleneck in BOTTLENECKS {
        let mut node = Model::new(bottleneck, 1000);
        node.add(1700);
        for _ in 0..300 {
            node.run(1).await;
            assert!(!node.seats.is_packed());
        }
        assert!(node.refusals > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn tablets_return_no_more_often_for_being_more_and_wait_for_at_most_two_hundred_seconds() {
    let mut refusals = Vec::new();
    for times in [4.0, 10.0] {
        let mut node = crowded_node(times).await;
        node.run(300).await;
        let before = node.refusals;
        assert!(node.run(300).await >= 450.0);
        refusals.push(node.refusals - before);
        let waits = (0..9000).filter_map(|n| node.seats.ask(&format!("late{n}")).err());
        assert!(waits.max().unwrap() <= book::LONGEST_WAIT);
    }
    assert!(refusals[1] < refusals[0] * 5 / 4, "{refusals:?}");
}

#[tokio::test(start_paused = true)]
async fn a_visit_lasts_until_every_region_has_caught_up_and_a_long_download_needs_a_seat() {
    let node = crowded_node(5.0).await;
    while node.seats.ask(&format!("late{}", node.seats.counts().0)).is_ok() {}
    let (seats, held) = (&node.seats, Errand::HeldPoll { regions: 2 });
    let long = Errand::LongDownload { bytes: 2_600_000 };
    let errands = [Errand::Poll, held, Errand::Poll, held];
    let outcomes = errands.map(|errand| seats.let_in("visitor", errand).is_ok());
    assert_eq!(outcomes, [true, true, true, false]);
    assert!(seats.let_in("visitor", long).is_err());

    let seated = node.tablets.iter().rfind(|it| seats.renew(&it.name)).unwrap();
    assert!([held, long, Errand::Survey].iter().all(|&it| seats.let_in(&seated.name, it).is_ok()));
}
