//! Builds an index of the vectors in a folder, and measures its recall and speed on one core.
//!
//! The folder holds `base.npy` and `queries.npy` (float32) and `truth.npy` (int32: each query's
//! nearest rows, best first), as `tools/make_real_embeddings.py` writes them.

use std::io::Cursor;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytemuck::Pod;
use bytes::Bytes;
use cellsync_codec::kmeans::{self, Centroids};
use cellsync_codec::{Anchors, Metric, Record, Space, encode_group};
use cellsync_host::Host;
use cellsync_index::{Index, Query, Snapshot, search};
use clap::Parser;
use rayon::prelude::*;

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
    /// How many commits the records arrive in, a whole cell at a time.
    #[arg(long, default_value_t = 40)]
    commits: usize,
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
}

/// A mapped two-dimensional array of four-byte values.
struct Matrix {
    values: Bytes,
    rows: usize,
    columns: usize,
}

impl Matrix {
    fn open(path: &Path, dtype: &str) -> Result<Matrix> {
        let file = Host::real().disk.open(path).with_context(|| path.display().to_string())?;
        let bytes = file.map(0..file.size()?)?;
        let mut cursor = Cursor::new(&bytes);
        let header = npyz::NpyHeader::from_reader(&mut cursor)?;
        let plain = header.dtype().descr() == dtype && header.order() == npyz::Order::C;
        ensure!(plain && header.shape().len() == 2, "{} must have rows of {dtype}", path.display());
        let (rows, columns) = (header.shape()[0] as usize, header.shape()[1] as usize);
        Ok(Matrix { values: bytes.slice(cursor.position() as usize..), rows, columns })
    }

    fn row<T: Pod>(&self, row: usize) -> &[T] {
        &bytemuck::cast_slice(&self.values)[row * self.columns..][..self.columns]
    }

    fn points(&self, space: &Space, rows: &[usize]) -> Result<Vec<f32>> {
        let mut points = vec![0.0; rows.len() * space.width()];
        let pairs = points.par_chunks_mut(space.width()).zip(rows).with_min_len(256);
        pairs.try_for_each(|(point, &row)| space.project(self.row(row), point))?;
        Ok(points)
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let base = Matrix::open(&options.data.join("base.npy"), "'<f4'")?;
    let queries = Matrix::open(&options.data.join("queries.npy"), "'<f4'")?;
    let truth = Matrix::open(&options.data.join("truth.npy"), "'<i4'")?;
    ensure!((1..=truth.columns).contains(&options.k), "k must be from 1 to {}", truth.columns);
    let space = Space::new(base.columns, options.metric, 1)?;

    let started = Instant::now();
    let mut index = Index::open(Host::real().disk, &options.index, space.clone())?;
    println!("open: {:.1?}", started.elapsed());
    if index.snapshot().count() == 0 {
        println!("commits: {:.1?}", load(&mut index, &space, &base, options.commits)?);
    }
    if !options.no_upkeep && index.is_busy() {
        let (started, mut steps) = (Instant::now(), Vec::new());
        while index.is_busy() {
            let started = Instant::now();
            index.maintain()?;
            steps.push(started.elapsed());
        }
        println!("upkeep: {:.1?} in {} steps of {}", started.elapsed(), steps.len(), spread(steps));
    }
    let snapshot = index.snapshot();
    println!("records: {}, estimated recall {:?}", snapshot.count(), snapshot.estimated_recall());
    println!("disk: {} MB, heap: {}", disk_bytes(&options.index)? / 1_000_000, heap()?);
    for _ in 0..options.passes {
        measure(&snapshot, &options, [&base, &queries, &truth])?;
    }
    Ok(())
}

/// Encodes and commits the rows by cells, as a cloud and a first download do. Returns the time
/// that the index took.
fn load(index: &mut Index, space: &Space, base: &Matrix, commits: usize) -> Result<Duration> {
    let rows: Vec<usize> = (0..base.rows).collect();
    let sample: Vec<usize> = (0..base.rows).step_by(base.rows.div_ceil(100_000)).collect();
    let cells = base.rows.div_ceil(1000);
    let centroids = Centroids::train(space.width(), &base.points(space, &sample)?, cells, 1);
    let mut assigned = Vec::new();
    for piece in rows.chunks(1 << 16) {
        assigned.extend(centroids.assign(&base.points(space, piece)?));
    }
    let cells: Vec<_> = (0..).zip(kmeans::members(centroids.count(), &assigned)).collect();

    let (mut next_anchor, mut spent) = (0, Duration::ZERO);
    for cells in cells.chunks(cells.len().div_ceil(commits)) {
        let none = Anchors::new(space.clone());
        let encode = |rows| Ok(encode_group(&none, 0, &[], &base.points(space, rows)?));
        let encoded = cells.par_iter().map(|(_, rows)| encode(rows)).collect::<Result<Vec<_>>>()?;
        let started = Instant::now();
        let mut change = index.begin();
        for ((cell, rows), mut encoded) in cells.iter().zip(encoded) {
            encoded.renumber(next_anchor);
            next_anchor += encoded.anchors.len() as u32;
            for (id, anchor) in &encoded.anchors {
                change.add_anchor(*id, anchor)?;
            }
            for (row, code) in rows.iter().zip(&encoded.codes) {
                change.insert(*cell, Record { id: &row.to_string(), payload: "", code })?;
            }
        }
        change.commit(&[])?;
        spent += started.elapsed();
    }
    Ok(spent)
}

/// Times each query from its vector to its hits, and only then checks them.
fn measure(
    snapshot: &Snapshot,
    options: &Options,
    [base, queries, truth]: [&Matrix; 3],
) -> Result<()> {
    let (space, k) = (snapshot.anchors().space(), options.k);
    let (mut point, mut times, mut answers) = (vec![0.0; space.width()], Vec::new(), Vec::new());
    for query in 0..queries.rows {
        std::thread::sleep(Duration::from_millis(options.pause_ms));
        let started = Instant::now();
        space.project(queries.row(query), &mut point)?;
        answers.push(search(&[snapshot], Query { point: &point, k, filter: None }));
        times.push(started.elapsed());
    }
    let mut right = 0;
    for (query, found) in answers.iter().enumerate() {
        let ids = found.hits.iter().map(|hit| hit.record.id.parse());
        let mut rows = ids.collect::<Result<Vec<usize>, _>>()?;
        rows.push(truth.row::<i32>(query)[k - 1] as usize);
        let (query, points) = (queries.points(space, &[query])?, base.points(space, &rows)?);
        let mut distances = points.chunks(space.width()).map(|point| space.distance(&query, point));
        let kth = distances.next_back().unwrap_or_default();
        right += distances.filter(|&distance| distance <= kth + 1e-6 * kth.abs()).count();
    }
    println!("recall@{k} {:.4}, time {}", right as f64 / (k * queries.rows) as f64, spread(times));
    let work = |count: fn(&cellsync_index::Work) -> u32| {
        spread(answers.iter().map(|found| count(&found.work)).collect())
    };
    println!(
        "  leaves {}; scanned {}; rescored {}",
        work(|w| w.leaves),
        work(|w| w.scanned),
        work(|w| w.rescored)
    );
    Ok(())
}

fn spread<T: Ord + std::fmt::Debug>(mut values: Vec<T>) -> String {
    values.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| &values[values.len() * rank / 1000]);
    format!("p50 {p50:.1?} p99 {p99:.1?} p99.9 {p999:.1?}")
}

fn disk_bytes(dir: &Path) -> Result<u64> {
    std::fs::read_dir(dir)?.map(|entry| Ok(entry?.metadata()?.len())).sum()
}

/// The process's resident memory that no file backs, as Linux reports it.
fn heap() -> Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    Ok(line.context("the kernel doesn't report RssAnon")?.trim().to_owned())
}
