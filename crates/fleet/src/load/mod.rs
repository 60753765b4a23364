//! The cloud's side of a shift change, at the scale of a whole fleet.
//!
//! It is an ordinary [shift change](crate::shift) of a few real tablets, whose regions also have
//! thousands of [light clients](client). Afterwards every capture is looked for.

mod captures;
mod client;
mod clients;
mod meter;
mod nodes;
mod online;
mod radio;
mod results;
mod shards;
mod summary;
mod transport;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use parking_lot::Mutex;

use crate::flags::count;
use crate::harness::{Clock, Harness};
use crate::history::Time;
use crate::link::Quality;
use crate::shift::{self, Shift};
use crate::traffic::{arrivals_after, random};
use captures::{Captures, FeedCheck, PLACE_BITS};
use clients::Clients;
pub use results::Results;
use transport::Destinations;

/// One client in this many is in the first region.
const HOT_REGION_EVERY: usize = 10;
const DAY: Duration = Duration::from_hours(24);

// A region of this size, with this many changes, brings a tablet as many bytes as one of 2M vectors
// does with 3,600 changes, whose retrain moves far more records.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
#[command(
    mut_arg("vectors", |flag| flag.default_value("10000")),
    mut_arg("changes", |flag| flag.default_value("4200")),
    mut_arg("changes_per_write", |flag| flag.default_value("50")),
    mut_arg("captures", |flag| flag.default_value("3600")),
    mut_arg("regions", |flag| flag.default_value("10").help("Regions of this part. The first part's first has a tenth of all the clients")),
    mut_arg("tablets", |flag| flag.default_value("2").help("Real tablets among the clients")),
    mut_arg("cores", |flag| flag.default_value("2")),
    mut_arg("memory_mb", |flag| flag.default_value("256")),
    mut_arg("idle_s", |flag| flag.default_value("0")),
    mut_arg("searches_per_s", |flag| flag.default_value("5")),
    mut_arg("tls", |flag| flag.default_value("true")),
    mut_arg("preset", |flag| flag.hide(true)),
    mut_arg("html", |flag| flag.hide(true)),
)]
pub struct Plan {
    /// Light clients, each enrolled as a tablet and with a link of its own
    #[arg(long, default_value_t = 500, value_parser = count())]
    clients: usize,
    /// Seconds after which a client that hasn't caught up and drained fails the test
    #[arg(long, default_value_t = 900)]
    limit_s: u32,
    /// Afterwards stay online on steady links, this long with no change and as long with changes
    #[arg(long, default_value_t = 0)]
    online_s: u32,
    /// Then stay online as long again, while each client captures at this rate, at random moments
    #[arg(long, default_value_t = 0, requires = "online_s")]
    captures_per_day: u32,
    /// Freeze one of the nodes that it starts at this moment, as if its machine were lost
    #[arg(long, conflicts_with = "cloud")]
    lose_node_at_s: Option<u32>,
    /// The most that a client sends at a time. A real link's packets have 1400, and cost more to take
    #[arg(long, default_value_t = 8400, value_parser = value_parser!(u16).range(500..))]
    burst_bytes: u16,
    #[command(flatten)]
    pub shift: shift::plan::Plan,
}

/// The light clients and regions of all the parts. Every part works it out alike from its flags.
#[derive(Default)]
struct Layout {
    prefix: String,
    regions: Vec<String>,
    clients: usize,
    /// What each client holds when it reconnects.
    backlog: u64,
    /// How many a client captures in a second while it is online, and for how long it does so.
    online_rate: f64,
    online_time: Duration,
}

impl Layout {
    fn new(plan: &Plan) -> Layout {
        let shift::plan::Plan { part, regions, captures, ref deployment, .. } = plan.shift;
        let prefix = deployment.prefix.clone();
        let names = part.all().flat_map(|part| (0..regions).map(move |i| part.name("region", i)));
        let regions = names.map(|name| format!("{prefix}{name}")).collect();
        let clients = plan.clients * part.total() as usize;
        let online_rate = f64::from(plan.captures_per_day) / DAY.as_secs_f64();
        let online_time = Duration::from_secs(plan.online_s.into());
        Layout { prefix, regions, clients, backlog: captures.into(), online_rate, online_time }
    }

    /// When a client captures while it is online, counted from the start of that period.
    fn online_captures(&self, client: usize) -> impl Iterator<Item = Duration> + use<> {
        let end = self.online_time;
        arrivals_after(Duration::ZERO, self.online_rate, random(client as u64, u64::MAX))
            .take_while(move |&moment| moment < end)
    }

    /// How many captures a client makes in the whole run.
    fn captures_of(&self, client: usize) -> u64 {
        self.backlog + self.online_captures(client).count() as u64
    }

    fn client_name(&self, client: usize) -> String {
        format!("{}client-{client}", self.prefix)
    }

    /// Consecutive clients are in different regions, so each part has clients in all of them.
    fn region_of(&self, client: usize) -> usize {
        let every = HOT_REGION_EVERY.min(self.regions.len());
        match (client / every, client % every) {
            (_, 0) => 0,
            (round, _) => 1 + (client - round - 1) % (self.regions.len() - 1),
        }
    }
}

/// What all the clients of this part share.
struct Shared {
    layout: Layout,
    captures: Captures,
    destinations: Arc<Destinations>,
    link: Quality,
    clock: Clock,
    reconnected: OnceLock<Time>,
    /// How many captures have been confirmed, for the progress bar.
    confirmed: AtomicU64,
    results: Mutex<Results>,
}

impl Shared {
    /// The time since the reconnection.
    fn elapsed(&self) -> Duration {
        self.reconnected.get().map_or(Duration::ZERO, |&moment| self.clock.now() - moment)
    }
}

/// Runs the load and checks it.
pub fn run(plan: &Plan) -> Result<Results> {
    ensure!(plan.shift.captures < 1 << PLACE_BITS, "--captures must be under {}", 1 << PLACE_BITS);
    ensure!(plan.shift.html.is_none(), "a load has no page: use --json instead of --html");
    ensure!(plan.lose_node_at_s.is_none() || plan.shift.nodes > 1, "losing a node takes two");
    Harness::run(&plan.shift.deployment, |harness| drive(plan, harness))
}

fn drive(plan: &Plan, harness: &Harness) -> Result<Results> {
    let shift = Shift::set_up(&plan.shift, harness)?;
    let (cloud, layout) = (&shift.cloud, Layout::new(plan));
    let shared = Arc::new(Shared {
        results: Mutex::new(Results::new(plan, &layout, cloud)),
        layout,
        captures: Captures::new(&*shift.vectors),
        destinations: Arc::new(Destinations::new(&cloud.for_tablets, cloud.ca_pem.as_deref())?),
        link: plan.shift.link(),
        clock: harness.clock,
        reconnected: OnceLock::new(),
        confirmed: AtomicU64::new(0),
    });
    cloud.barrier("imported", plan.shift.part)?;
    let offline = clients::enroll(plan, &shift, &shared)?;
    cloud.barrier("enrolled", plan.shift.part)?;
    shift.stay_offline()?;
    cloud.barrier("changed", plan.shift.part)?;
    let heads = clients::read_heads(&shift, &shared)?;

    let (observed, clients) = shift.reconnect(|| {
        shared.reconnected.get_or_init(|| harness.clock.now());
        let clients = Clients::start(plan, &shared, offline, &heads)?;
        nodes::watch_during(plan, &shift, &shared, || clients.finish_shift_change(plan, harness))?;
        anyhow::Ok(clients)
    })?;
    let clients = clients?;
    // Reading a large fleet's captures back takes minutes, and its failure would take these along.
    harness.log(shared.results.lock().headline());
    // What follows would disturb the parts that are still uploading, and they would disturb it.
    cloud.barrier("drained", plan.shift.part)?;
    if plan.online_s > 0 {
        let online = online::measure(plan, &shift, &clients)?;
        shared.results.lock().online = online;
        cloud.barrier("online", plan.shift.part)?;
    }
    let confirmed = clients.confirmed();
    drop(clients);

    shift.read_back(|office| {
        let mut check = FeedCheck::new(&shared.layout, &shared.captures, &office.recorder.region);
        check.read(cloud, office, &confirmed)?;
        let mut results = shared.results.lock();
        results.verdicts.merge(check.verdicts);
        results.reordered += check.ahead_of_their_turn;
        Ok(())
    })?;
    harness.shut_down()?;
    let mut tablets = shift.report(&observed, shift::Writers::AlsoUnrecorded);
    let mut results = std::mem::take(&mut *shared.results.lock());
    results.verdicts.merge(std::mem::take(&mut tablets.verdicts));
    results.tablets = Some(tablets);
    Ok(results)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_region_has_a_tenth_of_the_fleet_and_the_others_equal_shares() {
        let regions = vec![String::new(); 300];
        let layout = Layout { regions, clients: 40_000, ..Layout::default() };
        let mut counts = [0; 300];
        (0..layout.clients).for_each(|client| counts[layout.region_of(client)] += 1);
        assert_eq!(counts[0], 4_000);
        assert!(counts[1..].iter().all(|count| (120..=121).contains(count)), "{counts:?}");
    }
}
