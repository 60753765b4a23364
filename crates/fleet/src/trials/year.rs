//! A year in fast motion: a full tablet that is never rebuilt, through 52 retrains with drift,
//! churn and daily captures, beside a new tablet with the same data each quarter.
//!
//! A week passes in `--week-s` seconds or more, and every retention is shortened to match. It prints
//! one line of JSON for each measurement, which `tools/plot_year.py` draws.

use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use crate::disk_bytes;
use anyhow::{Result, ensure};
use cellsync_cloud::Tuning;
use cellsync_codec::Metric;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::trials::PROMISED_RECALL;
use crate::trials::cloud::LocalCloud;
use crate::trials::drift::{DIM, DriftingVectors, Role, rows};
use crate::trials::queries::{QuerySet, Times};
use crate::trials::tablet::{Reading, Tablet};

const CAPTURES_PER_ADD: usize = 50;
/// A fresh build takes its captures in bulk.
const CAPTURES_PER_LOAD: usize = 1_000;
const FIRST_TOPIC_QUERIES: u64 = 3_000;
/// A tablet gives freed memory back within this time of the end of its upkeep.
const TRIM_DELAY: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Plan {
    /// Records in the region
    #[arg(long, default_value_t = 2_000_000)]
    vectors: u64,
    /// Weeks to run, each with a retrain
    #[arg(long, default_value_t = 52)]
    weeks: u64,
    /// Records replaced in a week
    #[arg(long, default_value_t = 8_400)]
    churn: u64,
    /// Captures in a day
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u64).range(1..))]
    captures: u64,
    /// Confirmed captures that the tablet goes on searching
    #[arg(long, default_value_t = 200_000)]
    keep_captures: u64,
    /// Weeks between fresh builds
    #[arg(long, default_value_t = 13, value_parser = clap::value_parser!(u64).range(1..))]
    fresh_every: u64,
    /// Queries a week that are checked against exact search
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    queries: u64,
    /// The least time that a week takes
    #[arg(long, default_value_t = 30.0)]
    week_s: f64,
}

impl Plan {
    /// What stands for `span` in fast motion.
    fn shorten(&self, span: Duration) -> Duration {
        span.mul_f64(self.week_s / (7.0 * 86_400.0))
    }

    fn cloud_tuning(&self) -> Tuning {
        let mut tuning = Tuning::default();
        tuning.retention = self.shorten(tuning.retention);
        // Erasure keeps its real pace: each copies the whole region, and no tablet sees it.
        let publish = &mut tuning.publish;
        // An import, and a tablet's upkeep, take as long as ever. Parts and packs must outlast them.
        publish.pack_retention = self.shorten(4 * publish.pack_retention);
        publish.version_retention = self.shorten(7 * publish.version_retention);
        tuning.collect_interval = self.shorten(8 * tuning.collect_interval);
        tuning
    }
}

/// One line of the output.
#[derive(Serialize)]
struct Line {
    week: u64,
    /// Whether it is of a fresh build, and not of the tablet that has run all year.
    fresh: bool,
    /// Of the week's queries, straight after the sync and once upkeep has finished.
    recall: f64,
    settled_recall: f64,
    times: Times,
    /// Of queries on the topics that the region began with, which get no harder.
    first_topics: Times,
    reading: Reading,
    /// What the retrain that ended the week took, on its own.
    retrain: Option<Reading>,
    store_bytes: Option<u64>,
}

impl Line {
    fn measure(
        tablet: &mut Tablet,
        vectors: &DriftingVectors,
        query_set: &QuerySet,
        week: u64,
    ) -> Result<Line> {
        let recall = query_set.recall(&query_set.ask(tablet)?);
        let reading = tablet.settle()?;
        let (idle_since, settled) = (Instant::now(), query_set.ask(tablet)?);
        let queries = Vec::from_iter(rows(Role::Query, 0, 0..FIRST_TOPIC_QUERIES));
        let passes: Result<Vec<_>> = (0..3).map(|_| tablet.search(vectors, &queries)).collect();
        thread::sleep(TRIM_DELAY.saturating_sub(idle_since.elapsed()));
        let reading = Reading { heap_bytes: tablet.settle()?.heap_bytes, ..reading };
        Ok(Line {
            week,
            fresh: false,
            recall,
            settled_recall: query_set.recall(&settled),
            times: Times::of(&[settled]),
            first_topics: Times::of(&passes?),
            reading,
            retrain: None,
            store_bytes: None,
        })
    }

    /// Gives its least recall.
    fn print(&self) -> Result<f64> {
        println!("{}", serde_json::to_string(self)?);
        Ok(self.recall.min(self.settled_recall))
    }
}

pub fn run(plan: &Plan) -> Result<()> {
    let vectors = &DriftingVectors::new(plan.vectors);
    let (mut region, mut kept) = (Vec::from_iter(rows(Role::Record, 0, 0..plan.vectors)), vec![]);
    let cloud = &LocalCloud::start(DIM, Metric::Cosine, plan.cloud_tuning())?;
    cloud.hold_captures(plan.keep_captures)?;
    cloud.import(vectors, &region)?;
    let retention = plan.shorten(cellsync::Tuning::default().retention);
    let mut tablet = Tablet::start(cloud, "aging", retention)?;
    let (mut random, mut recalls) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
    thread::scope(|scope| {
        let mut fresh_builds = Vec::new();
        for week in 0..=plan.weeks {
            let started = Instant::now();
            let count = |in_a_week| 0..if week > 0 { in_a_week } else { 0 };
            let inserts = Vec::from_iter(rows(Role::Record, week, count(plan.churn)));
            let captures = Vec::from_iter(rows(Role::Capture, week, count(7 * plan.captures)));
            let take = |_| region.swap_remove(random.random_range(0..region.len()));
            let deletes = Vec::from_iter((0..inserts.len()).map(take));
            region.extend(&inserts);
            kept.extend(&captures);
            kept.drain(..kept.len().saturating_sub(plan.keep_captures as usize));

            let (queries, held) =
                (rows(Role::Query, week, 0..plan.queries).collect(), [&region[..], &kept].concat());
            let query_set = scope.spawn(move || Ok(QuerySet::new(vectors, queries, &held)));
            for day in 0..7 {
                let today =
                    |rows: &[u64]| rows[rows.len() * day / 7..rows.len() * (day + 1) / 7].to_vec();
                let (inserts, deletes) = (today(&inserts), today(&deletes));
                let office = scope
                    .spawn(move || cloud.insert(vectors, &inserts).and(cloud.delete(&deletes)));
                tablet.capture(vectors, &today(&captures), CAPTURES_PER_ADD)?;
                join(office)?;
                tablet.sync()?;
            }

            // The tablet hears nothing of the retrain until its next sync.
            let retrain = scope.spawn(|| cloud.retrain());
            let query_set = join(query_set)?;
            let line = Line::measure(&mut tablet, vectors, &query_set, week)?;
            ensure!(line.reading.count == (region.len() + kept.len()) as u64, "the count is wrong");
            join(retrain)?;
            tablet.settle()?;
            tablet.sync()?;
            let (retrain, store_bytes) = (Some(tablet.settle()?), Some(disk_bytes(&cloud.store())));
            recalls.push(Line { retrain, store_bytes, ..line }.print()?);

            if week > 0 && week % plan.fresh_every == 0 {
                let mut tablet = Tablet::start(cloud, &format!("fresh-{week}"), retention)?;
                let kept = kept.clone();
                fresh_builds.push(scope.spawn(move || {
                    tablet.capture(vectors, &kept, CAPTURES_PER_LOAD)?;
                    Line { fresh: true, ..Line::measure(&mut tablet, vectors, &query_set, week)? }
                        .print()
                }));
            }
            thread::sleep(Duration::from_secs_f64(plan.week_s).saturating_sub(started.elapsed()));
        }
        fresh_builds.into_iter().try_for_each(|build| join(build).map(|r| recalls.push(r)))
    })?;
    let least = recalls.into_iter().fold(1.0, f64::min);
    ensure!(least >= PROMISED_RECALL, "recall fell to {least}");
    Ok(())
}

fn join<T>(thread: ScopedJoinHandle<'_, Result<T>>) -> Result<T> {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
