//! Builds an index of the vectors in a folder, and measures its recall and speed on one core.
//!
//! The folder holds `base.npy` and `queries.npy` (float32) and `truth.npy` (int32: each query's
//! nearest rows, best first), as `tools/make_real_embeddings.py` writes them. Figures in threes
//! are the median, p99 and p99.9.

mod corpus;
mod measure;
mod stress;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellsync_codec::Metric;
use cellsync_host::Host;
use cellsync_index::Index;
use clap::Parser;

use crate::corpus::{Corpus, Matrix};
use crate::measure::{Run, process_figure, settle};

/// Measures search on an index of the vectors in a folder.
#[derive(Parser)]
struct Options {
    /// The folder of .npy files.
    data: PathBuf,
    /// Where the index is kept. It is built if it is empty.
    index: PathBuf,
    /// The metric that truth.npy was made with.
    #[arg(long, default_value_t)]
    metric: Metric,
    /// Measure filters, captures, a hot cell and mass deletes instead, in an empty index folder.
    #[arg(long)]
    stress: bool,
    /// Measure the index as it is, without finishing its upkeep.
    #[arg(long)]
    no_upkeep: bool,
    /// How many hits to ask for, up to as many as truth.npy has.
    #[arg(short, default_value_t = 10)]
    k: usize,
    /// How many times to run the queries.
    #[arg(long, default_value_t = 3)]
    passes: usize,
    /// Milliseconds to sleep before each query, in which the processor's caches cool.
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
    /// Count the pages that each query reads from the disk, as it does under a memory cap.
    #[arg(long)]
    count_pages: bool,
    /// Instead, search for this many of the stored vectors, and list those that aren't found.
    #[arg(long)]
    own: Option<usize>,
    /// Run only the query with this number.
    #[arg(long)]
    query: Option<usize>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let corpus = Corpus::open(&options.data, options.metric)?;
    if options.stress {
        return stress::run(corpus, &options.index);
    }
    let (truth, k) = (Matrix::open(&options.data.join("truth.npy"), "'<i4'")?, options.k);
    ensure!((1..=truth.columns).contains(&k), "k must be from 1 to {}", truth.columns);
    let chosen = options.query.map_or(0..corpus.queries.len(), |query| query..query + 1);
    let queries = corpus.queries.get(chosen.clone()).context("there is no such query")?;
    let kth = |query: usize| -> Result<f32> {
        let kth = corpus.points(&[truth.row::<i32>(query)[k - 1] as usize])?;
        Ok(corpus.space.distance(&corpus.project(&corpus.queries[query])?, &kth))
    };
    let kth = chosen.map(kth).collect::<Result<Vec<f32>>>()?;

    let started = Instant::now();
    let mut index = Index::open(Host::real().disk, &options.index, corpus.space.clone())?;
    println!("open: {:.1?}", started.elapsed());
    if index.snapshot().count() == 0 {
        let cells = corpus.cells(&Vec::from_iter(0..corpus.base.rows))?;
        println!("commits: {:.1?}", corpus.load(&mut index, &cells, |_| String::new())?);
    }
    if !options.no_upkeep {
        println!("upkeep: {}", settle(&mut index)?);
    }
    let snapshot = index.snapshot();
    println!("records: {}, estimated recall: {:?}", snapshot.count(), snapshot.estimated_recall());
    let heap = process_figure("status", "RssAnon")? / 1000;
    println!("disk: {} MB, heap: {heap} MB", disk_bytes(&options.index)? / 1_000_000);
    if let Some(count) = options.own {
        let missed = measure::missed_rows(&corpus, &snapshot, count, k)?;
        println!("missed {} of {count}: {:?}", missed.len(), &missed[..missed.len().min(50)]);
        return Ok(());
    }
    let (pause, counts_pages) = (Duration::from_millis(options.pause_ms), options.count_pages);
    for _ in 0..options.passes {
        let outcome = Run { parts: &[&snapshot], queries, k, filter: None, pause, counts_pages }
            .measure(&corpus, &kth)?;
        println!("{outcome}, p99 query {}", outcome.p99_query());
    }
    Ok(())
}

fn disk_bytes(dir: &Path) -> Result<u64> {
    std::fs::read_dir(dir)?.map(|entry| Ok(entry?.metadata()?.len())).sum()
}
