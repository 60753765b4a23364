//! Searches of a full tablet beside each kind of heavy work, and what that work costs.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::trials::PROMISED_RECALL;
use crate::trials::full_region::{self, FullRegion, evict, memory_cap};
use crate::trials::questions::{Class, Questions, Tally, print_head};
use crate::trials::tablet::{self, Limits, Opening, Reading, Tablet};

const IDLE: Duration = Duration::from_secs(10);
const OTHER_REGION: &str = "other";
/// A kind's recall is shown alone once it has had this many searches.
const ENOUGH_SEARCHES: u64 = 100;
/// What a search reads of the index, and how much of anything it has read from the disk.
const READS: [&str; 5] = ["MB read, p50", "p99", "Pages, p50", "p99", "Worst"];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Case {
    /// A first download
    Download,
    /// A start from a bundle
    Seed,
    /// A newer bundle on an open tablet, after a change to one record in a hundred
    NewerBundle,
    /// A start on a folder that `--old-binary` has filled
    Upgrade,
    /// A move to another region as large
    Reassign,
    /// A retrain, the deletion of 1% of the region, and that of half
    Delete,
}

#[derive(clap::Args)]
pub struct Plan {
    #[command(flatten)]
    region: full_region::Plan,
    /// The work to try
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "download,seed,newer-bundle,reassign,delete"
    )]
    cases: Vec<Case>,
    /// The `cellsync` of release 0.1.0
    #[arg(long, value_name = "FILE", required_if_eq("cases", "upgrade"))]
    old_binary: Option<PathBuf>,
    /// The tablet's memory cap, page cache included; 0 for none
    #[arg(long, default_value_t = 1000)]
    memory_mb: u32,
    /// Different queries of each kind
    #[arg(long, default_value_t = 500)]
    queries: u64,
    /// Milliseconds from one search to the next
    #[arg(long, default_value_t = 10)]
    gap_ms: u64,
}

pub fn run(plan: &Plan) -> Result<()> {
    let region = &FullRegion::import(&plan.region)?;
    let mut trial = Trial { plan, region, questions: questions(plan, region, &region.rows) };
    let costs = ["Seconds", "Processor, s", "Peak heap, MB", "Disk, MB", "Mapped, MB"];
    print_head(&[&["During"], &Tally::HEADINGS, &["Of the worst kind"], &READS, &costs]);
    for (number, case) in plan.cases.iter().enumerate() {
        let (name, folder) = (&format!("tablet-{number}"), tablet::folder()?);
        let opening = Opening::enroll(&region.cloud, name, &folder.path().join("tablet"))?;
        let bundle = &folder.path().join("bundle");
        match case {
            Case::Download => trial.download(opening)?,
            Case::Seed => trial.seed(opening, bundle)?,
            Case::NewerBundle => trial.newer_bundle(opening, bundle)?,
            Case::Upgrade => trial.upgrade(opening, bundle)?,
            Case::Reassign => trial.reassign(opening, name)?,
            Case::Delete => trial.delete(opening)?,
        }
    }
    Ok(())
}

/// Every kind but random directions, which have a target of their own.
fn questions<'a>(plan: &Plan, region: &'a FullRegion, held: &[u64]) -> Questions<'a> {
    let mut classes = Class::of_each_kind(&*region.vectors, plan.queries);
    classes.retain(|class| class.name != "random");
    Questions::new(&*region.vectors, classes, held)
}

struct Trial<'a> {
    plan: &'a Plan,
    region: &'a FullRegion,
    questions: Questions<'a>,
}

impl Trial<'_> {
    fn download(&self, opening: Opening) -> Result<()> {
        let tablet = &mut self.open(opening)?;
        self.sync("a first download", tablet)?;
        self.idle(tablet)
    }

    fn seed(&self, opening: Opening, bundle: &Path) -> Result<()> {
        self.fetch_bundle(bundle)?;
        let started = Instant::now();
        let tablet = &mut self.open(Opening { seed: Some(bundle.into()), ..opening })?;
        self.print("seeding, before the tablet opens", &[], started.elapsed(), None)?;
        self.settle(tablet)?;
        self.idle(tablet)
    }

    fn newer_bundle(&self, opening: Opening, bundle: &Path) -> Result<()> {
        let (tablet, region) = (&mut self.settled(opening)?, self.region);
        // The vectors stay, and so do the true answers.
        let changed = Vec::from_iter(region.rows.iter().copied().step_by(100));
        region.cloud.overwrite(&*region.vectors, &changed)?;
        self.fetch_bundle(bundle)?;
        self.time("a newer bundle", tablet, |tablet| tablet.seed(bundle).map(|()| None))?;
        self.settle(tablet)
    }

    fn upgrade(&self, opening: Opening, bundle: &Path) -> Result<()> {
        self.fetch_bundle(bundle)?;
        fill_by(
            self.plan.old_binary.as_deref().context("it needs --old-binary")?,
            &opening,
            bundle,
        )?;
        std::fs::remove_file(bundle)?;
        evict(&opening.dir)?;
        let started = Instant::now();
        let tablet = &mut self.open(opening)?;
        self.print("the first open after 0.1.0", &[], started.elapsed(), None)?;
        self.settle(tablet)?;
        self.idle(tablet)
    }

    fn reassign(&self, opening: Opening, name: &str) -> Result<()> {
        self.region.import_as(OTHER_REGION)?;
        let tablet = &mut self.settled(opening)?;
        self.region.cloud.reassign(name, OTHER_REGION)?;
        self.sync("a reassignment", tablet)
    }

    fn delete(&mut self, opening: Opening) -> Result<()> {
        let (tablet, cloud) = (&mut self.settled(opening)?, &self.region.cloud);
        cloud.retrain()?;
        self.sync("a retrain", tablet)?;
        let mut left = self.region.rows.clone();
        left.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
        for keep in [left.len() * 99 / 100, left.len() / 2] {
            let deleted = left.split_off(keep);
            cloud.delete(&deleted)?;
            let after = questions(self.plan, self.region, &left);
            // Until the deletes are installed, answers are those of the version before.
            let during = format!("{} deletes", deleted.len());
            let (started, ((), mut searches)) =
                (Instant::now(), tablet.searching(self.gap(), Tablet::sync)?);
            searches.iter_mut().for_each(|search| search.is_complete = false);
            self.print(&during, &searches, started.elapsed(), None)?;
            self.questions = after;
            self.settle(tablet)?;
        }
        self.idle(tablet)?;
        self.questions = questions(self.plan, self.region, &self.region.rows);
        Ok(())
    }

    fn fetch_bundle(&self, bundle: &Path) -> Result<()> {
        let started = Instant::now();
        self.region.cloud.bundle(bundle)?;
        let megabytes = bundle.metadata()?.len() / 1_000_000;
        eprintln!("made a bundle of {megabytes} MB in {:.0?}", started.elapsed());
        evict(bundle)
    }

    fn open(&self, opening: Opening) -> Result<Tablet> {
        let limits = Limits { memory: memory_cap(self.plan.memory_mb)?, disk: None };
        let mut tablet = Tablet::open(opening, limits)?;
        tablet.learn(&self.questions.all()).map(|()| tablet)
    }

    fn settled(&self, opening: Opening) -> Result<Tablet> {
        let mut tablet = self.open(opening)?;
        tablet.sync().and_then(|()| tablet.settle()).map(|_| tablet)
    }

    fn sync(&self, during: &str, tablet: &mut Tablet) -> Result<()> {
        self.time(during, tablet, |tablet| tablet.sync().map(|()| None))?;
        self.settle(tablet)
    }

    /// Its row has the processor time of the work before it too.
    fn settle(&self, tablet: &mut Tablet) -> Result<()> {
        self.time("… the upkeep after it", tablet, |tablet| tablet.settle().map(Some))
    }

    fn idle(&self, tablet: &mut Tablet) -> Result<()> {
        self.print("… nothing", &tablet.search_for(self.gap(), IDLE)?, IDLE, None)
    }

    fn gap(&self) -> Duration {
        Duration::from_millis(self.plan.gap_ms)
    }

    fn time(
        &self,
        during: &str,
        tablet: &mut Tablet,
        work: impl FnOnce(&mut Tablet) -> Result<Option<Reading>>,
    ) -> Result<()> {
        let (started, (reading, searches)) = (Instant::now(), tablet.searching(self.gap(), work)?);
        self.print(during, &searches, started.elapsed(), reading)
    }

    fn print(
        &self,
        during: &str,
        searches: &[tablet::Timed],
        took: Duration,
        reading: Option<Reading>,
    ) -> Result<()> {
        let of_kind = |kind: &Class| {
            let tally = self.questions.tally(searches, |it| it.name == kind.name);
            let recall = tally.recall().filter(|_| tally.complete.took.count() >= ENOUGH_SEARCHES);
            Some((recall?, kind.name.clone()))
        };
        let worst =
            self.questions.classes.iter().filter_map(of_kind).min_by(|a, b| a.0.total_cmp(&b.0));
        let costs = reading.map_or(" | | |".into(), |it| {
            let [heap, disk, mapped] =
                [it.peak_heap_bytes, it.index_bytes, it.mapped_bytes].map(|it| it / 1_000_000);
            format!("{:.1} | {heap} | {disk} | {mapped}", it.processor_s)
        });
        let all = self.questions.tally(searches, |_| true);
        let worst = worst.map(|(recall, kind)| format!("{recall:.3}, {kind}")).unwrap_or_default();
        let (cells, reads, seconds) = (all.cells(), reads(searches), took.as_secs_f64());
        println!("| {during} | {cells} | {worst} | {reads} | {seconds:.1} | {costs} |");
        let recall = all.recall().filter(|_| all.complete.took.count() >= ENOUGH_SEARCHES);
        ensure!(recall.is_none_or(|it| it >= PROMISED_RECALL), "recall fell to {recall:?}");
        Ok(())
    }
}

/// The cells of a table under [`READS`].
fn reads(searches: &[tablet::Timed]) -> String {
    let quantiles = |figure: fn(&tablet::Timed) -> u64| {
        let mut values = Vec::from_iter(searches.iter().map(figure));
        values.sort_unstable();
        let rank = |share: f64| (values.len() as f64 * share).ceil() as usize;
        [0.5, 0.99, 1.0].map(|share| values.get(rank(share).wrapping_sub(1)).copied().unwrap_or(0))
    };
    let [usual, large, _] = quantiles(|it| it.bytes).map(|bytes| bytes as f64 / 1e6);
    let [p50, p99, worst] = quantiles(|it| it.pages);
    format!("{usual:.1} | {large:.1} | {p50} | {p99} | {worst}")
}

/// Has an older `cellsync` seed a tablet's folder and finish its upkeep.
fn fill_by(binary: &Path, opening: &Opening, bundle: &Path) -> Result<()> {
    const KEY: &str = "the-key-of-a-trial-on-this-machine";
    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let mut command = Command::new(binary);
    command.args(["device", "--manual-sync", "--listen", &address.to_string()]);
    command.arg("--dir").arg(&opening.dir).arg("--seed").arg(bundle);
    command.env("CELLSYNC_TOKEN", opening.token.as_deref().unwrap_or_default());
    command.args(["--cloud", &opening.cloud.join(",")]).env("CELLSYNC_LOCAL_KEY", KEY);
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let http = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let is_settled = || {
        let request = http.get(format!("http://{address}/v1/status"));
        let mut reply = request.header("authorization", format!("Bearer {KEY}")).call().ok()?;
        let status: cellsync::Status =
            serde_json::from_reader(reply.body_mut().as_reader()).ok()?;
        Some(status.complete && !status.busy)
    };
    while is_settled() != Some(true) {
        ensure!(process.try_wait()?.is_none(), "{} has ended by itself", binary.display());
        std::thread::sleep(Duration::from_secs(1));
    }
    Ok(process.kill().and_then(|()| process.wait()).map(drop)?)
}
