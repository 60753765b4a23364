//! A full tablet under strain: a hot cell, many held captures, and half of its region deleted. Each
//! case stands beside a new tablet that has just downloaded the same region and has no captures.

use std::ops::Range;
use std::path::PathBuf;

use crate::check::exact;
use crate::data::{Clusters, FIRST_QUERY, Files, Shape, Vectors};
use anyhow::{Result, ensure};
use cellsync_cloud::Tuning;
use cellsync_codec::Metric;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::trials::PROMISED_RECALL;
use crate::trials::cloud::LocalCloud;
use crate::trials::drift::DIM;
use crate::trials::queries::{QuerySet, Times};
use crate::trials::tablet::{Reading, Tablet};

/// Three days of inserts, and of deletes.
const CHANGES: u64 = 3_600;
const CELL_ROWS: usize = 1000;
const HOT_CAPTURES: u64 = 50 * CELL_ROWS as u64;
const CAPTURES_PER_ADD: usize = 50;
/// The rows from here to the first query are views of the hot cell.
const FIRST_VIEW: u64 = FIRST_QUERY / 2;

#[derive(clap::Args)]
pub struct Plan {
    /// Records in the region. The tablet holds up to a tenth as many captures
    #[arg(long, default_value_t = 2_000_000)]
    vectors: u64,
    /// Queries for each case
    #[arg(long, default_value_t = 2000)]
    queries: u64,
    /// A folder of real embeddings to use, from tools/embeddings
    #[arg(long, value_name = "DIR")]
    real: Option<PathBuf>,
}

pub fn run(plan: &Plan) -> Result<()> {
    let source: Box<dyn Vectors> = match &plan.real {
        Some(folder) => Box::new(Files::open(folder)?),
        None => Box::new(Clusters::new(Shape::embeddings(DIM), 1)),
    };
    let mut region = Vec::from_iter(0..plan.vectors);
    let nearest = exact::nearest(&*source, &[0], &[-1.0], &region, CELL_ROWS).concat();
    let cell = nearest.iter().map(|&(_, row)| source.row(row as u64)).collect();
    let vectors = &WithViews { source, cell };
    let queries = &Vec::from_iter((FIRST_QUERY..).take(plan.queries as usize));
    let mut cases = Cases { vectors, queries, least_recall: 1.0 };

    let mut setup = Setup::build(vectors, &region)?;
    setup.report_traffic(vectors)?;
    println!(
        "\n| Case | Recall | Settled | p99 at once, µs | Fresh, one pass | p99, µs | Fresh p99, µs \
         | Index, MB | Fresh, MB | Written, MB | for each byte added | Peak heap, MB |"
    );
    println!("| --- |{}", " ---: |".repeat(11));
    let views = (FIRST_VIEW + HOT_CAPTURES..).zip(queries.iter().step_by(2));
    let aimed = views.flat_map(|(view, &query)| [view, query]).collect();
    cases.capture("a hot cell", &mut setup, FIRST_VIEW..FIRST_VIEW + HOT_CAPTURES, aimed)?;
    let captures = plan.vectors..plan.vectors * 11 / 10;
    cases.capture("held captures", &mut setup, captures, queries.clone())?;

    region.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    cases.halve("half deleted at random", setup, &region)?;
    let (setup, first) = (Setup::build(vectors, &region)?, vectors.row(0));
    region.sort_by_cached_key(|&row| (1e6 * exact::cosine(&first, &vectors.row(row))) as i32);
    cases.halve("half deleted by topic", setup, &region)?;
    ensure!(cases.least_recall >= PROMISED_RECALL, "recall fell to {}", cases.least_recall);
    Ok(())
}

/// A cloud whose region has the first `rows`, and a settled tablet with no captures.
struct Setup {
    tablet: Tablet,
    cloud: LocalCloud,
    rows: u64,
}

impl Setup {
    fn build(vectors: &dyn Vectors, region: &[u64]) -> Result<Setup> {
        let cloud = LocalCloud::start(vectors.dim(), Metric::Cosine, Tuning::default())?;
        let rows = region.len() as u64;
        cloud.hold_captures((rows / 10).max(HOT_CAPTURES))?;
        cloud.import(vectors, region)?;
        Ok(Setup { tablet: settled_tablet(&cloud, "first")?, cloud, rows })
    }

    /// Prints what changes to the region cost the tablet. The region ends as it began.
    fn report_traffic(&mut self, vectors: &dyn Vectors) -> Result<()> {
        println!("| Change | Downloaded, B | Written, MB | Processor, s |");
        println!("| --- | ---: | ---: | ---: |");
        let Setup { tablet, cloud, rows } = self;
        let changed = Vec::from_iter(*rows..*rows + CHANGES);
        let mut report = |title: &str, change: &dyn Fn() -> Result<()>| {
            change()?;
            tablet.settle()?;
            tablet.sync()?;
            let Reading { received_bytes, written_bytes, processor_s, .. } = tablet.settle()?;
            let written = written_bytes as f64 / 1e6;
            println!("| {title} | {received_bytes} | {written:.1} | {processor_s:.2} |");
            anyhow::Ok(())
        };
        report(&format!("{CHANGES} inserts"), &|| cloud.insert(vectors, &changed))?;
        report(&format!("{CHANGES} deletes"), &|| cloud.delete(&changed))?;
        report("a retrain", &|| cloud.retrain())
    }
}

fn settled_tablet(cloud: &LocalCloud, name: &str) -> Result<Tablet> {
    let mut tablet = Tablet::start(cloud, name, cellsync::Tuning::default().retention)?;
    tablet.settle()?;
    Ok(tablet)
}

struct Cases<'a> {
    vectors: &'a dyn Vectors,
    /// What fresh tablets are asked.
    queries: &'a [u64],
    least_recall: f64,
}

impl Cases<'_> {
    /// Gives a new tablet `captures`, and asks it `queries`.
    fn capture(
        &mut self,
        title: &str,
        setup: &mut Setup,
        captures: Range<u64>,
        queries: Vec<u64>,
    ) -> Result<()> {
        let held = Vec::from_iter((0..setup.rows).chain(captures.clone()));
        let (query_set, captures) =
            (QuerySet::new(self.vectors, queries, &held), Vec::from_iter(captures));
        let mut tablet = settled_tablet(&setup.cloud, &title.replace(' ', "-"))?;
        tablet.capture(self.vectors, &captures, CAPTURES_PER_ADD)?;
        self.report(title, &query_set, captures.len(), [&mut tablet, &mut setup.tablet])
    }

    /// Deletes the second half of `region`.
    fn halve(&mut self, title: &str, mut setup: Setup, region: &[u64]) -> Result<()> {
        let (left, deleted) = region.split_at(region.len() / 2);
        let query_set = QuerySet::new(self.vectors, self.queries.into(), left);
        setup.cloud.delete(deleted)?;
        let mut fresh = settled_tablet(&setup.cloud, "fresh")?;
        setup.tablet.settle()?;
        setup.tablet.sync()?;
        self.report(title, &query_set, 0, [&mut setup.tablet, &mut fresh])
    }

    /// Prints a row for a tablet that has just changed, and has taken `added` captures.
    fn report(
        &mut self,
        title: &str,
        query_set: &QuerySet,
        added: usize,
        [tablet, fresh]: [&mut Tablet; 2],
    ) -> Result<()> {
        let at_once = query_set.ask(tablet)?;
        let (reading, fresh_reading) = (tablet.settle()?, fresh.settle()?);
        // One pass has a longer tail than the medians of several.
        let fresh_once = fresh.search(self.vectors, self.queries)?;
        let (mut passes, mut fresh_passes) = (Vec::new(), Vec::new());
        for _ in 0..5 {
            passes.push(query_set.ask(tablet)?);
            fresh_passes.push(fresh.search(self.vectors, self.queries)?);
        }
        let (recall, settled_recall) = (query_set.recall(&at_once), query_set.recall(&passes[0]));
        let added_bytes = added * self.vectors.dim() * size_of::<f32>();
        let wear = (added_bytes > 0).then(|| reading.written_bytes as f64 / added_bytes as f64);
        println!(
            "| {title} | {recall:.3} | {settled_recall:.3} | {} | {} | {} | {} | {} | {} | {} | {} | {} |",
            Times::of(&[at_once]).p99_us,
            Times::of(&[fresh_once]).p99_us,
            Times::of(&passes).p99_us,
            Times::of(&fresh_passes).p99_us,
            reading.index_bytes / 1_000_000,
            fresh_reading.index_bytes / 1_000_000,
            reading.written_bytes / 1_000_000,
            wear.map(|wear| format!("{wear:.1}")).unwrap_or_default(),
            reading.peak_heap_bytes / 1_000_000,
        );
        self.least_recall = self.least_recall.min(recall).min(settled_recall);
        Ok(())
    }
}

/// A source, and any number of new views of what one cell holds.
struct WithViews {
    source: Box<dyn Vectors>,
    cell: Vec<Vec<f32>>,
}

impl Vectors for WithViews {
    fn dim(&self) -> usize {
        self.source.dim()
    }

    fn fill(&self, row: u64, out: &mut [f32]) {
        if !(FIRST_VIEW..FIRST_QUERY).contains(&row) {
            return self.source.fill(row, out);
        }
        let mut random = ChaCha8Rng::seed_from_u64(row);
        let [scene, backdrop] =
            [(); 2].map(|()| self.cell.choose(&mut random).expect("it has rows"));
        for ((value, scene), backdrop) in out.iter_mut().zip(scene).zip(backdrop) {
            *value = scene + backdrop * random.random_range(-0.5..1.0);
        }
    }
}
