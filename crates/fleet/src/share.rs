//! How many captures a region can share before a tablet on a slow link falls behind.
//!
//! One tablet captures on a cable, in place of all the others of its region. Another downloads
//! what it shares, and is timed by how soon the back office's deletes reach it.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use indicatif::{DecimalBytes, HumanCount};
use serde::{Deserialize, Serialize};

use crate::check::{Verdicts, check};
use crate::flags::{Deployment, Source, count};
use crate::harness::{Client, Cloud, Confinement, Harness, TabletProcess};
use crate::history::Imported;
use crate::link::{Network, Quality};
use crate::report::{Latencies, Table, row, verdict_table};
use crate::traffic::{Rows, capture, read_back};

const TICK: Duration = Duration::from_millis(250);
const TICKS_PER_DELETE: u32 = 8;
const DAY: Duration = Duration::from_hours(24);
/// How long the last deletes of a rate may take, as a multiple of the time spent at it.
const PATIENCE: u32 = 20;

#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// Decides the vectors and the cuts
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    source: Source,
    /// Vectors in the region at the start
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(1000..1 << 24))]
    vectors: u64,
    /// The rates to try, one after another
    #[arg(long, default_value = "1000000,3000000,5000000", value_delimiter = ',')]
    captures_per_day: Vec<u32>,
    /// Seconds at each rate
    #[arg(long, default_value_t = 120, value_parser = count())]
    seconds: usize,
    /// The link's rate. It is otherwise that of the main job
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    kbps: u32,
    #[command(flatten)]
    pub deployment: Deployment,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Results {
    rates: Vec<Rate>,
    pub verdicts: Verdicts,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Rate {
    captures_per_day: u32,
    captures: u64,
    downloaded_bytes: u64,
    /// From a delete's confirmation until the tablet searched a version without its record.
    deletes: Latencies,
}

struct Region {
    office: Client,
    source: TabletProcess,
    follower: TabletProcess,
    /// The rows that are yet to be captured, and those yet to be deleted.
    fresh: Rows,
    to_delete: Range<u64>,
}

/// Tries each rate, and checks every answer.
pub fn run(plan: &Plan) -> Result<Results> {
    Harness::run(&plan.deployment, |harness| drive(plan, harness))
}

fn drive(plan: &Plan, harness: &Harness) -> Result<Results> {
    let vectors = plan.source.open(plan.seed)?;
    let cloud = Cloud::open(harness, 1, vectors.dim())?;
    let (imported, fresh) = (0..plan.vectors, Rows(plan.vectors));
    let office = cloud.create_region("region", true, &vectors, Imported::new(imported.clone()))?;
    let recorder = Arc::clone(&office.recorder);
    let start = |name| -> Result<TabletProcess> {
        let link = (Quality { kbps: plan.kbps, ..Quality::FIELD }, plan.seed);
        let process =
            TabletProcess::start(harness, &cloud, &recorder, name, Confinement::default(), link)?;
        process.tablet.sync().map(|()| process)
    };
    let (source, follower) = (start("source")?, start("follower")?);
    follower.link.switch_to(Network::Radio);
    let mut region = Region { office, source, follower, fresh, to_delete: imported };
    let rates = plan.captures_per_day.iter().map(|&rate| {
        harness.log(format_args!("sharing {} captures a day", HumanCount(rate.into())));
        region.share(rate, Duration::from_secs(plan.seconds as u64))
    });
    let rates = rates.collect::<Result<_>>()?;
    read_back(&region.office, [])?;
    Ok(Results { rates, verdicts: check(&recorder.history.lock(), &*vectors).verdicts })
}

impl Region {
    /// Captures and deletes for some `time`, and then waits until the follower has all the deletes.
    fn share(&mut self, captures_per_day: u32, time: Duration) -> Result<Rate> {
        let (clock, follower) = (self.office.recorder.clock, &self.follower.tablet.client);
        let (began, before) = (clock.now(), self.follower.link.usage().bytes_down);
        let (mut rate, mut deletes) =
            (Rate { captures_per_day, ..Rate::default() }, VecDeque::new());
        for tick in (1..).take_while(|&tick| TICK * tick < time * PATIENCE) {
            clock.sleep_until(began + TICK * tick);
            if TICK * tick <= time {
                let due = (TICK * tick).div_duration_f64(DAY) * f64::from(captures_per_day);
                let (rows, source) =
                    (self.fresh.take(due as u64 - rate.captures), &self.source.tablet);
                source.client.add(rows.map(|row| capture(&source.name, row)).collect())?;
                rate.captures = due as u64;
                if tick % TICKS_PER_DELETE == 0 {
                    let row = self.to_delete.next().context("every record has been deleted")?;
                    let version = self.office.change(Vec::new(), vec![row.to_string()])?;
                    deletes.push_back((version, row, clock.now()));
                }
            } else if deletes.is_empty() {
                rate.downloaded_bytes = self.follower.link.usage().bytes_down - before;
                return Ok(rate);
            }
            let holds = follower.status()?.version;
            while let Some((_, row, confirmed)) = deletes.pop_front_if(|due| Some(due.0) <= holds) {
                rate.deletes.add(clock.now() - confirmed);
                follower.search(row, clock.now());
            }
        }
        bail!("at {captures_per_day} captures a day, the tablet didn't catch up")
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let head = row([&"Captures a day", &"download for each", &"a delete's way, p50", &"worst"]);
        let rows = self.rates.iter().map(|rate| {
            let [p50, worst] =
                [0.5, 1.0].map(|share| format!("{:.1} s", rate.deletes.micros(share) as f64 / 1e6));
            let each = DecimalBytes(rate.downloaded_bytes / rate.captures.max(1));
            row([&HumanCount(rate.captures_per_day.into()), &each, &p50, &worst])
        });
        let rates = Table([head].into_iter().chain(rows).collect());
        write!(f, "\n{rates}\n{}", verdict_table(&self.verdicts))
    }
}
