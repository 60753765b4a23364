//! The cloud's side of a shift change, at the scale of a whole fleet: thousands of light clients
//! that each upload real captures at a tablet's pace. Afterwards every capture is looked for.

mod client;
mod results;
mod route;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use cellsync_protocol::StreamId;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::task::JoinSet;

use crate::check::{Promise, check};
use crate::flags::{Deployment, Mode, Part, Source, count};
use crate::harness::{Cloud, Harness, for_each};
use crate::traffic::{Rows, random, read_back, uneven_regions};
use client::{Conditions, LightClient};
pub use results::Results;
use route::Network;

/// The clients start within this time of each other.
const RAMP: Duration = Duration::from_secs(3);
/// How many regions are set up, or read back, at once.
const THREADS: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// Decides the vectors, and when each client starts
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Light clients, each enrolled as a tablet and with a connection of its own
    #[arg(long, default_value_t = 500, value_parser = count())]
    clients: usize,
    /// Regions. The first have the most clients
    #[arg(long, default_value_t = 4, value_parser = count())]
    regions: usize,
    /// Vectors in each region at the start
    #[arg(long, default_value_t = 1_000)]
    vectors: u32,
    #[command(flatten)]
    source: Source,
    /// What regions do with captures
    #[arg(long, value_enum, default_value_t = Mode::Hold)]
    mode: Mode,
    /// Captures that each client uploads
    #[arg(long, default_value_t = 1_000, value_parser = count())]
    captures: usize,
    /// The rate at which each sends
    #[arg(long, default_value_t = 200, value_parser = count())]
    kbps: usize,
    /// Seconds after which a client starts no new upload, and fails the test
    #[arg(long, default_value_t = 600)]
    limit_s: u32,
    /// Cloud nodes to start
    #[arg(long, default_value_t = 1, value_parser = count())]
    nodes: usize,
    #[command(flatten)]
    part: Part,
    #[command(flatten)]
    pub deployment: Deployment,
}

/// Runs the load and checks it.
pub fn run(plan: &Plan) -> Result<Results> {
    Harness::run(&plan.deployment, |harness| drive(plan, harness))
}

fn drive(plan: &Plan, harness: &Harness) -> Result<Results> {
    let vectors = plan.source.open(plan.seed)?;
    let cloud = Cloud::open(harness, plan.nodes, vectors.dim())?;
    let mut rows = Rows::of_part(plan.part);
    let imports = Vec::from_iter((0..plan.regions).map(|_| rows.take(plan.vectors.into())));
    let offices = for_each(&imports, THREADS, |index, imported| {
        let name = plan.part.name("region", index);
        cloud.create_region(
            &name,
            plan.mode.shares(index),
            &vectors,
            crate::history::Imported::new(imported.clone()),
        )
    })?;

    harness.log(format_args!("enrolling {} clients", plan.clients));
    // The last ones are the regions' sentries.
    let homes =
        [uneven_regions(plan.clients, plan.regions), Vec::from_iter(0..plan.regions)].concat();
    let devices = Vec::from_iter(homes.iter().enumerate().map(|(index, &home)| {
        let name = format!("{}{}", plan.deployment.prefix, plan.part.name("client", index));
        (name, offices[home].recorder.region.clone())
    }));
    let tokens = cloud.enroll(&devices)?;

    cloud.barrier("start", plan.part)?;
    let news = format_args!("uploading {} captures each, at {} kbps", plan.captures, plan.kbps);
    let bar = harness.begin(news, (plan.clients * plan.captures) as u64);
    let conditions = Arc::new(Conditions {
        network: Network {
            http: reqwest::Client::builder().no_proxy().build()?,
            urls: cloud.urls.clone(),
            bytes_per_second: plan.kbps as f64 * 125.0,
        },
        began: harness.clock.now(),
        limit: Duration::from_secs(plan.limit_s.into()),
        drained: AtomicBool::new(false),
        results: Mutex::new(Results::new(plan.clients, plan.regions, cloud.urls.len())),
        bar,
    });
    let (mut clients, mut sentries) = (JoinSet::new(), JoinSet::new());
    for (((name, _), token), home) in devices.into_iter().zip(tokens).zip(homes) {
        let drains = clients.len() < plan.clients;
        let rows = rows.take(if drains { plan.captures as u64 } else { Rows::PLENTY });
        let (conditions, recorder) = (conditions.clone(), offices[home].recorder.clone());
        let (party, mut random) = (recorder.enter_tablet(&name), random(plan.seed, rows.start));
        let (stream, delay) = (StreamId(random.random()), RAMP.mul_f64(random.random()));
        let client = LightClient { conditions, recorder, party, name, token, rows, stream };
        match drains {
            true => clients.spawn_on(client.drain(delay, random), harness.runtime.handle()),
            false => {
                sentries.spawn_on(client.stand_sentry(delay, random), harness.runtime.handle())
            }
        };
    }
    let mut outcomes = harness.runtime.block_on(clients.join_all());
    conditions.drained.store(true, Relaxed);
    outcomes.extend(harness.runtime.block_on(sentries.join_all()));
    conditions.bar.finish_and_clear();
    let mut results = std::mem::take(&mut *conditions.results.lock());
    for outcome in outcomes {
        let describe =
            || outcome.as_ref().map_or_else(|error| format!("{error:#}"), |()| "".into());
        results.verdicts.expect(Promise::Convergence, outcome.is_ok(), describe);
    }

    // Reading back is heavy, and would disturb the parts that are still uploading.
    cloud.barrier("uploaded", plan.part)?;
    let bar = harness.begin("looking for every capture in the feeds", plan.regions as u64);
    let verdicts = for_each(&offices, THREADS, |_, office| {
        read_back(office, [])?;
        let mut history = office.recorder.history.lock();
        let mut verdicts = check(&history, &*vectors).verdicts;
        // Light clients make up their own side of the history, so only the feed is put to a test.
        verdicts.0.retain(|promise, _| *promise == Promise::ExactlyOnce);
        history.events = Vec::new();
        bar.inc(1);
        Ok(verdicts)
    })?;
    verdicts.into_iter().for_each(|verdicts| results.verdicts.merge(verdicts));
    Ok(results)
}
