//! A year in fast motion: a full tablet that is never rebuilt, through 52 retrains with drift,
//! churn and daily captures, beside a fresh build of the same data each quarter.
//!
//! It runs a real node in this process and a real device in another, so that the device's memory is
//! its own. A week passes in `--week-s` seconds, and every retention is shortened to match. It
//! prints one line of JSON for each measurement, which `tools/plot_year.py` draws.

mod depot;
mod seasons;
mod tablet;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellsync_fleet::check::exact;
use cellsync_fleet::data::Vectors;
use cellsync_fleet::disk_bytes;
use clap::Parser;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use self::depot::Depot;
use self::seasons::{Kind, Seasons, rows};
use self::tablet::{Reading, Tablet};

const K: usize = 10;
const PROMISED_RECALL: f64 = 0.95;

/// Runs a year of retrains, drift, churn and captures on one tablet
#[derive(Clone, Debug, Parser)]
struct Plan {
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
    #[arg(long, default_value_t = 5_000)]
    captures: u64,
    /// Confirmed captures that the tablet goes on searching
    #[arg(long, default_value_t = 200_000)]
    keep_captures: u64,
    /// Weeks between fresh builds
    #[arg(long, default_value_t = 13, value_parser = clap::value_parser!(u64).range(1..))]
    fresh_every: u64,
    /// Queries a week that are checked against exact search
    #[arg(long, default_value_t = 400)]
    queries: u64,
    /// The least time that a week takes
    #[arg(long, default_value_t = 30.0)]
    week_s: f64,
    /// Where its temporary folders go; the defaults need 20 GB
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

impl Plan {
    /// What stands for `span` in fast motion.
    fn shorten(&self, span: Duration) -> Duration {
        span.mul_f64(self.week_s / (7.0 * 86_400.0))
    }
}

/// One line of the output.
#[derive(Serialize)]
struct Line {
    week: u64,
    /// Whether it is of a fresh build, and not of the tablet that has run all year.
    fresh: bool,
    recall: f64,
    store_bytes: u64,
    #[serde(flatten)]
    reading: Reading,
}

/// What the tablet should be searching.
struct Holdings {
    region: Vec<u64>,
    captures: Vec<u64>,
}

impl Holdings {
    /// The score of each query's true tenth.
    fn floors(&self, seasons: &Seasons, queries: impl Iterator<Item = u64>) -> Vec<f32> {
        let (queries, all) =
            (Vec::from_iter(queries), [self.region.as_slice(), &self.captures].concat());
        let nearest = exact::nearest(seasons, &queries, &vec![-1.0; queries.len()], &all, K);
        nearest.iter().map(|best| best[K - 1].0).collect()
    }
}

fn main() -> Result<()> {
    let plan = Plan::parse();
    if std::env::var_os(tablet::ROLE).is_some() {
        return tablet::serve(&plan, &Seasons::new(0));
    }
    let seasons = Seasons::new(plan.vectors);
    let mut held =
        Holdings { region: rows(Kind::Record, 0, 0..plan.vectors).collect(), captures: Vec::new() };
    let mut site = Site::build(&plan, &seasons, &held)?;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut least_recall = 1.0_f64;
    for week in 0..=plan.weeks {
        let started = Instant::now();
        let count = |in_a_week| 0..if week > 0 { in_a_week } else { 0 };
        let fresh = Vec::from_iter(rows(Kind::Record, week, count(plan.churn)));
        let captures = Vec::from_iter(rows(Kind::Capture, week, count(7 * plan.captures)));
        let take = |_| held.region.swap_remove(random.random_range(0..held.region.len()));
        let old = Vec::from_iter((0..fresh.len()).map(take));
        held.region.extend(&fresh);
        held.captures.extend(&captures);
        held.captures.drain(..held.captures.len().saturating_sub(plan.keep_captures as usize));

        let Site { depot, tablet, .. } = &mut site;
        let floors = std::thread::scope(|scope| {
            let floors =
                scope.spawn(|| held.floors(&seasons, rows(Kind::Query, week, 0..plan.queries)));
            if week > 0 {
                let cloud = scope
                    .spawn(|| depot.change(&seasons, &fresh, &old).and_then(|()| depot.retrain()));
                for day in captures.chunks(plan.captures.max(1) as usize) {
                    tablet.capture_and_sync(day)?;
                }
                cloud.join().expect("the back office doesn't panic")?;
                tablet.capture_and_sync(&[])?;
            }
            anyhow::Ok(floors.join().expect("exact search doesn't panic"))
        })?;
        least_recall = least_recall.min(site.report(&seasons, week, false, &floors)?);
        if week > 0 && week % plan.fresh_every == 0 {
            Site::build(&plan, &seasons, &held)?.report(&seasons, week, true, &floors)?;
        }
        std::thread::sleep(Duration::from_secs_f64(plan.week_s).saturating_sub(started.elapsed()));
    }
    ensure!(least_recall >= PROMISED_RECALL, "recall fell to {least_recall}");
    Ok(())
}

/// A cloud and its one tablet.
struct Site {
    tablet: Tablet,
    depot: Depot,
    folder: tempfile::TempDir,
}

impl Site {
    fn build(plan: &Plan, seasons: &Seasons, held: &Holdings) -> Result<Site> {
        let folder = tempfile::Builder::new().prefix("cellsync-year-").tempdir_in(&plan.dir)?;
        let depot = Depot::start(plan, folder.path())?;
        depot.import(seasons, &held.region)?;
        let mut tablet =
            Tablet::start(&folder.path().join("tablet"), &depot.url, &depot.enroll()?)?;
        tablet.capture_and_sync(&held.captures)?;
        Ok(Site { tablet, depot, folder })
    }

    /// Prints a line and gives its recall.
    fn report(&mut self, seasons: &Seasons, week: u64, fresh: bool, floors: &[f32]) -> Result<f64> {
        let (hits, reading) = self.tablet.measure(week)?;
        let mut found = 0;
        for ((query, floor), hits) in rows(Kind::Query, week, 0..u64::MAX).zip(floors).zip(hits) {
            let score = |&hit: &u64| exact::cosine(&seasons.row(query), &seasons.row(hit));
            found += hits.iter().filter(|hit| score(hit) >= floor - 1e-6).count();
        }
        let recall = found as f64 / (K * floors.len()) as f64;
        let store_bytes = disk_bytes(&store_in(self.folder.path()));
        println!("{}", serde_json::to_string(&Line { week, fresh, recall, store_bytes, reading })?);
        Ok(recall)
    }
}

fn store_in(folder: &Path) -> PathBuf {
    folder.join("store")
}
