//! A full tablet under strain: a hot cell, many held captures, and half of its region deleted. Each
//! case stands beside a new tablet that has just downloaded the same region and has no captures.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use cellsync_cloud::Tuning;
use cellsync_codec::Metric;
use cellsync_fleet::check::exact;
use cellsync_fleet::data::{Clusters, FIRST_QUERY, Files, Shape, Vectors};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::PROMISED_RECALL;
use crate::depot::Depot;
use crate::exam::{Exam, Times};
use crate::seasons::DIM;
use crate::tablet::Tablet;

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
    /// A folder of real embeddings to use, from tools/make_real_embeddings.py
    #[arg(long, value_name = "DIR")]
    real: Option<PathBuf>,
}

pub fn run(plan: &Plan) -> Result<()> {
    let source: Box<dyn Vectors> = match &plan.real {
        Some(folder) => Box::new(Files::open(folder)?),
        None => Box::new(Clusters::new(Shape::embeddings(DIM), 1)),
    };
    let region = Vec::from_iter(0..plan.vectors);
    let nearest = exact::nearest(&*source, &[0], &[-1.0], &region, CELL_ROWS).concat();
    let cell = nearest.iter().map(|&(_, row)| source.row(row as u64)).collect();
    let vectors = &WithViews { source, cell };
    let queries = Vec::from_iter((FIRST_QUERY..).take(plan.queries as usize));
    println!(
        "| Case | Recall | Settled | p99 at once, µs | p99, µs | Fresh p99, µs | Index, MB | Fresh, MB \
         | Written, MB | for each byte added | Peak heap, MB |"
    );
    println!("| --- |{}", " ---: |".repeat(10));
    let mut least_recall = 1.0_f64;

    let mut shuffled = region.clone();
    shuffled.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    let mut by_topic = region.clone();
    let first = vectors.row(0);
    by_topic.sort_by_cached_key(|&row| (1e6 * exact::cosine(&first, &vectors.row(row))) as i32);
    for (name, order) in [("at random", shuffled), ("by topic", by_topic)] {
        let depot = Depot::start(vectors.dim(), Metric::Cosine, Tuning::default())?;
        depot.hold_captures((plan.vectors / 10).max(HOT_CAPTURES))?;
        depot.import(vectors, &region)?;
        let mut tablet = settled_tablet(&depot, "strained")?;

        // Each of the two clouds also serves one case of captures.
        let (title, captures, aimed) = if name == "at random" {
            let views = (FIRST_VIEW + HOT_CAPTURES..).zip(queries.iter().step_by(2));
            let aimed = views.flat_map(|(view, &query)| [view, query]).collect();
            ("a hot cell", FIRST_VIEW..FIRST_VIEW + HOT_CAPTURES, aimed)
        } else {
            ("held captures", plan.vectors..plan.vectors * 11 / 10, queries.clone())
        };
        let captures = Vec::from_iter(captures);
        let exam = Exam::new(vectors, aimed, &[&region[..], &captures].concat());
        let mut busy = settled_tablet(&depot, "busy")?;
        busy.capture(vectors, &captures, CAPTURES_PER_ADD)?;
        let case = Case { vectors, exam, queries: &queries, added: captures.len() };
        least_recall = least_recall.min(case.report(title, &mut busy, &mut tablet)?);
        drop(busy);

        let (left, deleted) = order.split_at(order.len() / 2);
        let case = Case { exam: Exam::new(vectors, queries.clone(), left), added: 0, ..case };
        depot.delete(deleted)?;
        let mut fresh = settled_tablet(&depot, "fresh")?;
        tablet.settle()?;
        tablet.sync()?;
        let title = format!("half deleted {name}");
        least_recall = least_recall.min(case.report(&title, &mut tablet, &mut fresh)?);
    }
    ensure!(least_recall >= PROMISED_RECALL, "recall fell to {least_recall}");
    Ok(())
}

fn settled_tablet(depot: &Depot, name: &str) -> Result<Tablet> {
    let mut tablet = Tablet::start(depot, name, cellsync::Tuning::default().retention)?;
    tablet.settle()?;
    Ok(tablet)
}

struct Case<'a> {
    vectors: &'a dyn Vectors,
    exam: Exam<'a>,
    /// What the fresh tablet is asked.
    queries: &'a [u64],
    /// How many captures the other has taken.
    added: usize,
}

impl Case<'_> {
    /// Prints a row for a tablet that has just changed, and gives its least recall.
    fn report(&self, title: &str, tablet: &mut Tablet, fresh: &mut Tablet) -> Result<f64> {
        let at_once = self.exam.sit(tablet)?;
        let (reading, fresh_reading) = (tablet.settle()?, fresh.settle()?);
        let (mut passes, mut fresh_passes) = (Vec::new(), Vec::new());
        for _ in 0..5 {
            passes.push(self.exam.sit(tablet)?);
            fresh_passes.push(fresh.search(self.vectors, self.queries)?);
        }
        let (recall, settled_recall) = (self.exam.recall(&at_once), self.exam.recall(&passes[0]));
        let added_bytes = self.added * self.vectors.dim() * size_of::<f32>();
        let wear = (added_bytes > 0).then(|| reading.written_bytes as f64 / added_bytes as f64);
        println!(
            "| {title} | {recall:.3} | {settled_recall:.3} | {} | {} | {} | {} | {} | {} | {} | {} |",
            Times::of(&[at_once]).p99_us,
            Times::of(&passes).p99_us,
            Times::of(&fresh_passes).p99_us,
            reading.index_bytes / 1_000_000,
            fresh_reading.index_bytes / 1_000_000,
            reading.written_bytes / 1_000_000,
            wear.map(|wear| format!("{wear:.1}")).unwrap_or_default(),
            reading.peak_heap_bytes / 1_000_000,
        );
        Ok(recall.min(settled_recall))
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
