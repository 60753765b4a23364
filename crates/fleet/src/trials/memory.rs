//! A full tablet that is short of memory, and one that starts cold on a slow disk.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use crate::data::{Kind, payloads};
use crate::history::Filter;
use crate::trials::PROMISED_RECALL;
use crate::trials::full_region::{self, FullRegion, evict, memory_cap};
use crate::trials::questions::{Class, Questions, Tally, print_head};
use crate::trials::tablet::{self, DiskGroup, Limits, Opening, Tablet, Timed};

/// About the most random reads that an eMMC disk does.
const EMMC_READS_PER_MS: f64 = 11.0;
/// Filters are tried with held-out queries, and with the first of these kinds that the data has.
const HARD_KINDS: [&str; 2] = ["fault-note", "scattered"];
/// The searches that come before the timed ones, so that the page cache has filled.
const WARMING: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Plan {
    #[command(flatten)]
    region: full_region::Plan,
    /// The tablet's memory cap, page cache included
    #[arg(long, default_value_t = 512)]
    memory_mb: u32,
    /// Ask only these kinds of query, with no filters [default: all, and filters]
    #[arg(long, value_delimiter = ',', value_name = "KIND")]
    kinds: Vec<String>,
    /// Different queries of each kind. None is timed twice
    #[arg(long, default_value_t = 300)]
    queries: u64,
    /// Milliseconds from one search to the next
    #[arg(long, default_value_t = 20)]
    gap_ms: u64,
    /// Instead, time the searches after a power loss, on a disk that does this many reads a second
    #[arg(long, value_name = "READS")]
    slow_disk: Option<u32>,
}

pub fn run(plan: &Plan) -> Result<()> {
    let (region, folder) = (&FullRegion::import(&plan.region)?, tablet::folder()?);
    let dir: PathBuf = folder.path().into();
    let opening = Opening::enroll(&region.cloud, "short-of-memory", &dir)?;
    let mut tablet = Tablet::open(opening.clone(), Limits::default())?;
    tablet.sync().and_then(|()| tablet.settle()).and_then(|_| tablet.kill())?;
    let questions = Questions::new(&*region.vectors, classes(plan, region), &region.rows);
    evict(&dir)?;

    let disk = Some(DiskGroup::new(&dir, plan.slow_disk)?);
    let (started, gap) = (Instant::now(), Duration::from_millis(plan.gap_ms));
    let mut tablet = Tablet::open(opening, Limits { memory: memory_cap(plan.memory_mb)?, disk })?;
    println!("Opened in {:.0?}.\n", started.elapsed());
    tablet.learn(&questions.all())?;
    let requests = ["Disk requests, p50", "p99", "eMMC model, p99, ms"];
    print_head(&[&["Queries"], &Tally::HEADINGS, &requests]);
    let (_, searches) = tablet.searching(gap, Tablet::settle)?;
    let title = format!("all, in the {:.1?} of warming up", started.elapsed());
    print(&title, &questions.tally(&searches, |_| true));
    if plan.slow_disk.is_some() {
        return Ok(());
    }
    let (mut searches, mut least) = (Vec::<Timed>::new(), 1.0_f64);
    tablet.search_for(gap, WARMING)?;
    while searches.len() < questions.count() as usize {
        searches.extend(tablet.search_for(gap, WARMING)?);
    }
    searches.truncate(questions.count() as usize);
    for class in &questions.classes {
        let tally = questions.tally(&searches, |other| other.name == class.name);
        print(&class.name, &tally);
        least = least.min(tally.recall().unwrap_or(0.0));
    }
    ensure!(least >= PROMISED_RECALL, "recall fell to {least}");
    Ok(())
}

fn classes(plan: &Plan, region: &FullRegion) -> Vec<Class> {
    let mut classes = Class::of_each_kind(&*region.vectors, plan.queries);
    if !plan.kinds.is_empty() {
        classes.retain(|class| plan.kinds.contains(&class.name));
        return classes;
    }
    let named = |name: &str| classes.iter().find(|class| class.name == name).cloned();
    let kinds = [named(Kind::HELD_OUT), HARD_KINDS.into_iter().find_map(named)];
    // Among 2M records, these have 28,000.
    let sites = Vec::from_iter((0..140).map(|site| format!("S{}", 71 * site)));
    let sites = ("1.4%", Filter::from_iter([("site".to_owned(), json!(sites))]));
    for (turn, (share, filter)) in (1..).zip(payloads::filters().into_iter().chain([sites])) {
        // Queries that were asked a moment ago would find their pages in memory.
        let skipped = turn * plan.queries;
        classes.extend(kinds.iter().flatten().map(|kind| Class {
            name: format!("{}, filter of {share}", kind.name),
            queries: kind.queries.start + skipped..kind.queries.end + skipped,
            filter: filter.clone(),
        }));
    }
    classes
}

fn print(title: &str, tally: &Tally) {
    let requests = &tally.disk_requests;
    let [p50, p99] = [50, 99].map(|share| requests.get(requests.len() * share / 100).unwrap_or(&0));
    let emmc = *p99 as f64 / EMMC_READS_PER_MS;
    println!("| {title} | {} | {p50} | {p99} | {emmc:.1} |", tally.cells());
}
