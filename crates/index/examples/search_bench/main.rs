//! Builds an index of the vectors in a folder, and measures its recall and speed.
//!
//! The folder holds `base.npy`, and for each kind of query `kinds/KIND.npy` and its nearest rows,
//! as `python -m tools.embeddings` writes them. Figures in threes are the median, p99 and p99.9.
#![allow(clippy::disallowed_methods, reason = "a benchmark times real threads")]

mod corpus;
mod grades;
mod measure;
mod stress;

use std::cell::LazyCell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellsync_codec::Metric;
use cellsync_host::Host;
use cellsync_index::Index;
use clap::Parser;

use crate::corpus::{Corpus, Matrix};
use crate::grades::{Cut, Grades};
use crate::measure::{Run, process_figure, settle};

/// Measures search on an index of the vectors in a folder.
#[derive(Parser)]
struct Options {
    /// The folder of .npy files.
    data: PathBuf,
    /// Where the index is kept. It is built if it is empty.
    index: PathBuf,
    /// The kinds of query to run. The default is all of them.
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<String>,
    /// Run each kind under these filters, such as random:10 or cluster:0.1, which pass so many percent
    /// of the records. The fields are random, topic and cluster. Only an index that was built with
    /// this option has the payloads. True distances are kept beside it, in INDEX.truth.
    #[arg(long, value_delimiter = ',')]
    filters: Vec<Cut>,
    /// The metric that the nearest rows were found with.
    #[arg(long, default_value_t)]
    metric: Metric,
    /// Measure filters, captures, a hot cell and mass deletes instead, in an empty index folder,
    /// with the first kind of query.
    // Off by default, as it builds an index of its own. It measures the hard cases, and is no gain
    // itself. Turn it on after a change to filters or upkeep. It has no journal entry.
    #[arg(long)]
    stress: bool,
    /// Measure the index as it is, without finishing its upkeep.
    // Off by default, as the figures are for a settled index. It saves the wait for upkeep; that
    // gain was not measured. Turn it on to see an index straight after its download. It has no
    // journal entry.
    #[arg(long)]
    no_upkeep: bool,
    /// How many hits to ask for, up to 100.
    #[arg(short, default_value_t = 10)]
    k: usize,
    /// How many times to run the queries.
    #[arg(long, default_value_t = 1)]
    passes: usize,
    /// Milliseconds to sleep before each query, in which the processor's caches cool.
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
    /// Count the pages that each query reads from the disk, as it does under a memory cap.
    // Off by default, as the figures are for an index in memory. It shows what a search reads from
    // the disk, and is no gain itself. Turn it on to study a memory cap. See journal/page-cache.md.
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
    let (folder, k) = (options.data.join("kinds"), options.k);
    let kinds = if options.kinds.is_empty() { kinds_in(&folder)? } else { options.kinds };
    if options.stress {
        let kind = kinds.first().context("there are no queries")?;
        let (queries, _) = read_kind(&corpus, &folder, kind, k)?;
        return stress::run(corpus, queries, &options.index);
    }
    let started = Instant::now();
    let mut index = Index::open(Host::real().disk, &options.index, corpus.space.clone())?;
    println!("open: {:.1?}", started.elapsed());
    let grades = LazyCell::new(|| Grades::of(&corpus).expect("the vectors can be projected"));
    if index.snapshot().count() == 0 {
        let payload =
            |row| if options.filters.is_empty() { String::new() } else { grades.payload(row) };
        let cells = corpus.cells(&Vec::from_iter(0..corpus.base.rows))?;
        println!("commits: {:.1?}", corpus.load(&mut index, &cells, payload)?);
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
    let unfiltered = options.filters.is_empty().then_some(None);
    for cut in options.filters.iter().copied().map(Some).chain(unfiltered) {
        let filter = cut.map(Cut::filter).transpose()?;
        for kind in &kinds {
            let (mut queries, mut kth) = read_kind(&corpus, &folder, kind, k)?;
            let name = cut.map_or(kind.clone(), |cut| format!("{kind}@{cut}"));
            if let Some(cut) = cut {
                let file = options.index.with_extension("truth").join(format!("{name}-{k}"));
                kth = kept_or(&file, || {
                    let rows = (0..corpus.base.rows).filter(|&row| grades.passes(row, cut));
                    corpus.kth_distances(&Vec::from_iter(rows), &queries, k)
                })?;
            }
            if let Some(only) = options.query {
                ensure!(only < queries.len(), "there is no such query");
                (queries, kth) = (vec![queries.swap_remove(only)], vec![kth[only]]);
            }
            let filter = filter.as_ref();
            let run =
                Run { parts: &[&snapshot], queries: &queries, k, filter, pause, counts_pages };
            for _ in 0..options.passes {
                let outcome = run.measure(&corpus, &kth)?;
                print!("{name:15} {outcome}, p99 query {}", outcome.p99_query());
                if cut.is_none() && options.query.is_none() {
                    let (_, best) = read_kind(&corpus, &folder, kind, 1)?;
                    print!(", best hit found {:.4}", outcome.best_found(&best));
                }
                println!();
                println!("{:15} {}", "", outcome.traffic());
            }
        }
    }
    Ok(())
}

/// The numbers in `file`, which is first filled from `compute` if there is none.
fn kept_or(file: &Path, compute: impl FnOnce() -> Result<Vec<f32>>) -> Result<Vec<f32>> {
    if !file.exists() {
        std::fs::create_dir_all(file.parent().context("the file has no folder")?)?;
        std::fs::write(file, bytemuck::cast_slice(&compute()?))?;
    }
    Ok(bytemuck::pod_collect_to_vec(&std::fs::read(file)?))
}

fn kinds_in(folder: &Path) -> Result<Vec<String>> {
    let mut kinds = Vec::new();
    for entry in std::fs::read_dir(folder).with_context(|| folder.display().to_string())? {
        let name = entry?.file_name();
        kinds.extend(name.to_string_lossy().strip_suffix(".truth.npy").map(String::from));
    }
    kinds.sort();
    Ok(kinds)
}

/// A kind's queries, and the exact distance of each one's `k`th nearest row.
fn read_kind(
    corpus: &Corpus,
    folder: &Path,
    kind: &str,
    k: usize,
) -> Result<(Vec<Vec<f32>>, Vec<f32>)> {
    let queries = Matrix::open(&folder.join(format!("{kind}.npy")), "'<f4'")?;
    let truth = Matrix::open(&folder.join(format!("{kind}.truth.npy")), "'<i4'")?;
    ensure!((1..=truth.columns).contains(&k), "k must be from 1 to {}", truth.columns);
    let read = |query: usize| {
        let kth = corpus.points(&[truth.row::<i32>(query)[k - 1] as usize])?;
        let vector: &[f32] = queries.row(query);
        Ok((vector.to_vec(), corpus.space.distance(&corpus.project(vector)?, &kth)))
    };
    (0..queries.rows).map(read).collect()
}

fn disk_bytes(dir: &Path) -> Result<u64> {
    std::fs::read_dir(dir)?.map(|entry| Ok(entry?.metadata()?.len())).sum()
}
