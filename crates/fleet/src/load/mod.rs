//! The cloud's side of a shift change, at the scale of a whole fleet.
//!
//! It is an ordinary [shift change](crate::shift) of a few real tablets, whose regions also have
//! thousands of [light clients](client). Afterwards every capture is looked for.

mod activity;
mod breakdown;
mod captures;
mod client;
mod clients;
mod feed;
mod figures;
mod logs;
mod meter;
mod nodes;
mod online;
mod parts;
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
use crate::harness::{Clock, Harness, StandIn};
use crate::history::Time;
use crate::link::Quality;
use crate::shift::{self, Shift};
use crate::traffic::{arrivals_after, random};
use captures::PLACE_BITS;
pub use captures::{CAPTURE_INTERVAL, Captures, FRAME_START, Recipe};
use clients::Clients;
use feed::FeedCheck;
pub use logs::{judge_clients, judge_logs};
use parts::{Assignment, Others};
pub use results::Results;
use transport::Destinations;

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
    mut_arg("regions", |flag| flag.default_value("10").help("Regions. The first is the busiest, and the others have equal shares of the clients")),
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
    /// The busiest region has one in this many of them
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u16).range(2..))]
    busiest_one_in: u16,
    /// Processes that share the clients, regions and tablets [default: as the limit on open files needs]
    #[arg(long, value_name = "N", conflicts_with = "cloud", value_parser = count())]
    processes: Option<usize>,
    #[arg(long, hide = true, value_parser = Assignment::parse)]
    pub assignment: Option<Assignment>,
    /// Stop the clients at this moment, and look only for the captures that were confirmed
    #[arg(long, conflicts_with_all = ["online_s", "limit_s"])]
    stop_at_s: Option<u32>,
    /// The running stand-ins for S3 that keep the bucket "fleet" of those nodes
    #[arg(long, value_delimiter = ',', value_name = "URL", requires = "cloud")]
    stand_in: Vec<String>,
    /// The gateways through which the nodes reach them
    #[arg(long, value_delimiter = ',', value_name = "URL", requires = "stand_in")]
    gateway: Vec<String>,
    /// With a stand-in every log is checked, so each process with a real tablet reads only this many captures from feeds
    #[arg(long, value_name = "N", default_value_t = 500_000)]
    feed_captures: u64,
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
    /// How many nodes are frozen then
    #[arg(long, value_name = "N", default_value_t = 1, requires = "lose_node_at_s", value_parser = count())]
    lost_nodes: usize,
    /// The most that a client sends at a time. A real link's packets have 1400, and cost more to take
    #[arg(long, default_value_t = 8400, value_parser = value_parser!(u16).range(500..))]
    burst_bytes: u16,
    #[command(flatten)]
    pub shift: shift::plan::Plan,
}

/// The light clients and regions of all the parts. Every part works it out alike from its flags.
#[derive(Default)]
pub struct Layout {
    prefix: String,
    regions: Vec<String>,
    clients: usize,
    busiest_one_in: usize,
    /// Whether each client is to send all its captures.
    runs_to_the_end: bool,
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
        let (busiest_one_in, runs_to_the_end) =
            (plan.busiest_one_in.into(), plan.stop_at_s.is_none());
        let backlog = captures.into();
        Layout {
            prefix,
            regions,
            clients,
            busiest_one_in,
            runs_to_the_end,
            backlog,
            online_rate,
            online_time,
        }
    }

    #[cfg(test)]
    pub fn of_one_client(region: &str, backlog: u64) -> Layout {
        let regions = vec![region.into()];
        Layout {
            regions,
            clients: 1,
            busiest_one_in: 2,
            runs_to_the_end: true,
            backlog,
            ..Layout::default()
        }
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
        let every = self.busiest_one_in.min(self.regions.len());
        match (client / every, client % every) {
            (_, 0) => 0,
            (round, _) => 1 + (client - round - 1) % (self.regions.len() - 1),
        }
    }
}

/// The number of the light client that has this name.
pub fn client_number(device: &str) -> Option<usize> {
    device.rsplit_once("client-")?.1.parse().ok()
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
    let has_survivor = plan.lose_node_at_s.is_none() || plan.shift.nodes > plan.lost_nodes;
    ensure!(has_survivor, "--nodes must be more than the {} that it loses", plan.lost_nodes);
    run_part(&parts::first_share(plan))
}

/// Runs as one of the processes that [`run`] has started.
pub fn run_assignment(plan: &Plan) -> Result<()> {
    plan.assignment.iter().try_for_each(|assignment| assignment.run(plan, run_part))
}

fn run_part(plan: &Plan) -> Result<Results> {
    Harness::run(&plan.shift.deployment, |harness| drive(plan, harness))
}

fn drive(plan: &Plan, harness: &Harness) -> Result<Results> {
    let mut shift = Shift::open(&plan.shift, harness)?;
    if !plan.stand_in.is_empty() {
        shift.cloud.stand_in = Some(StandIn::at(&plan.stand_in, &plan.gateway)?);
    }
    let others = match shift.cloud.nodes.is_empty() {
        true => Others::default(),
        false => Others::start(harness, &shift.cloud, plan.shift.part.total())?,
    };
    shift.import_and_download()?;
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
    let is_first = plan.shift.part.number() == 1;
    cloud.stand_in.iter().filter(|_| is_first).try_for_each(|it| it.teach(&shared.captures))?;
    cloud.barrier("imported", plan.shift.part)?;
    let offline = clients::enroll(plan, &shift, &shared)?;
    cloud.barrier("enrolled", plan.shift.part)?;
    shift.stay_offline()?;
    cloud.barrier("changed", plan.shift.part)?;
    let heads = clients::read_heads(&shift, &shared)?;

    let (observed, clients) = shift.reconnect(|| {
        shared.reconnected.get_or_init(|| harness.clock.now());
        let mut clients = Clients::start(plan, &shared, offline, &heads)?;
        nodes::watch_during(plan, &shift, &shared, || {
            clients.finish_shift_change(plan, &shift);
            if plan.stop_at_s.is_some() {
                clients.stop();
                shift.plug_in();
            }
            // Until then, a lost node must stay silent for the other parts' clients.
            match cloud.can_meet_without_nodes() {
                true => cloud.barrier("finished", plan.shift.part),
                false => Ok(()),
            }
        })?;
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

    let feeds = feeds_to_read(plan, &shift, &shared);
    shift.read_back(|office| {
        let region = &office.recorder.region;
        if !feeds.contains(region) {
            return Ok(());
        }
        let mut check = FeedCheck::new(&shared.layout, &shared.captures, region);
        check.read(cloud, office, &confirmed)?;
        let mut results = shared.results.lock();
        results.verdicts.merge(check.verdicts);
        results.reordered += check.ahead_of_their_turn;
        Ok(())
    })?;
    let mut tablets = shift.report(&observed, shift::Writers::AlsoUnrecorded);
    let mut results = std::mem::take(&mut *shared.results.lock());
    results.verdicts.merge(std::mem::take(&mut tablets.verdicts));
    (results.tablets, results.feeds_read) = (Some(tablets), feeds.len());
    if let Some(stand_in) = &cloud.stand_in {
        // The logs are walked once, so every part must know by then what was confirmed.
        cloud.barrier("read-back", plan.shift.part)?;
        harness.log("looking for every capture in the logs");
        let logs = stand_in.walk_logs()?;
        results.verdicts.merge(judge_clients(&shared.layout, &confirmed, &logs));
        if is_first {
            results.verdicts.merge(judge_logs(&shared.layout, &logs));
        }
        results.are_logs_checked = true;
    }
    others.join(&mut results)?;
    harness.log("done");
    Ok(results)
}

/// All of this part's regions, unless the logs are checked. Then those that fit its allowance, and
/// first those with real tablets.
fn feeds_to_read(plan: &Plan, shift: &Shift, shared: &Shared) -> Vec<String> {
    let mut left = match (shift.cloud.stand_in.is_some(), plan.shift.tablets) {
        (false, _) => u64::MAX,
        (true, 0) => return Vec::new(),
        (true, _) => plan.feed_captures,
    };
    let fits = |region: &String| {
        let expected = FeedCheck::new(&shared.layout, &shared.captures, region).expected();
        left.checked_sub(expected as u64).inspect(|&rest| left = rest).is_some()
    };
    shift.offices().map(|office| office.recorder.region.clone()).filter(fits).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_region_has_a_tenth_of_the_fleet_and_the_others_equal_shares() {
        let regions = vec![String::new(); 300];
        let layout = Layout { regions, clients: 40_000, busiest_one_in: 10, ..Layout::default() };
        let mut counts = [0; 300];
        (0..layout.clients).for_each(|client| counts[layout.region_of(client)] += 1);
        assert_eq!(counts[0], 4_000);
        assert!(counts[1..].iter().all(|count| (120..=121).contains(count)), "{counts:?}");
    }
}
