//! Measures the word index: its size, and how long searches by `text` and filters by `match` take.

#![allow(clippy::disallowed_methods, reason = "a benchmark times real threads")]

mod common;

use std::fs::{self, File};
use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use cellsync_index::{Filter, Plan, SearchRequest, Snapshot};
use clap::Parser;
use itertools::Itertools;
use serde_json::json;

use common::{index_of, spread};

/// Measures the word index.
#[derive(Parser)]
struct Options {
    /// A folder that `python -m tools.words` has written. The index is made in it.
    dir: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// A query's text, and the row that it was made from.
type Query = (String, usize);

fn main() -> Result<()> {
    let Options { dir, .. } = Options::parse();
    let payloads = BufReader::new(File::open(dir.join("payloads.jsonl"))?).lines();
    let snapshot =
        payloads.process_results(|payloads| index_of(&dir.join("index"), payloads))??;
    let kinds: Vec<(String, Vec<Query>)> =
        serde_json::from_slice(&fs::read(dir.join("queries.json"))?)?;
    println!("| Query | As text, p50 / p99 | Found | As a match on the note, p50 / p99 |");
    for (kind, queries) in kinds {
        let is_found = |(text, row): &Query| top_ten(&snapshot, text).contains(&row.to_string());
        let found = queries.iter().filter(|it| is_found(it)).count() as f64 / queries.len() as f64;
        let searching = spread(times(&queries, is_found));
        let matching = spread(times(&queries, |(text, _)| {
            let filter = Filter::try_from(json!({"note": {"match": text}}));
            filter.map(|filter| snapshot.count_matches(&filter))
        }));
        println!("| {kind} | {searching} | {found:.2} | {matching} |");
    }
    Ok(())
}

fn top_ten(snapshot: &Snapshot, text: &str) -> Vec<String> {
    let request = SearchRequest { text: Some(text.into()), ..SearchRequest::default() };
    let plan = Plan::new(request, snapshot.anchors().space(), None).expect("it has words");
    let page = plan.search(&[(&"region".into(), snapshot)], |_| {});
    page.hits.into_iter().map(|(_, hit)| hit.id).collect()
}

/// Each query's median time in three passes, which leaves out most of a busy machine's pauses.
fn times<T>(queries: &[Query], run: impl Fn(&Query) -> T) -> Vec<Duration> {
    let mut times = vec![[Duration::ZERO; 3]; queries.len()];
    for (pass, at) in (0..3).cartesian_product(0..queries.len()) {
        let started = Instant::now();
        black_box(run(&queries[at]));
        times[at][pass] = started.elapsed();
    }
    times.into_iter().filter_map(|passes| passes.into_iter().sorted().nth(1)).collect()
}
