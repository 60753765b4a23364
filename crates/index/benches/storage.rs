//! Measures what an index costs to fill, open, change, filter and search while it changes.
//!
//! It starts from an index that the `search_bench` example has built, whose ids are row numbers.
//! Its memory and disk figures come from Linux's `/proc`.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellsync_codec::{Cell, Key, Metric, Record, Space};
use cellsync_host::Host;
use cellsync_index::{Filter, Index, Query, Snapshot, StoredRecord, search};
use clap::{Parser, Subcommand};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

const CELLS: u64 = 2048;
const CHANGES: usize = 3600;

/// Measures the storage of an index of 384-dimensional cosine vectors.
#[derive(Parser)]
struct Options {
    /// The index to measure. It is changed.
    index: PathBuf,
    #[command(subcommand)]
    task: Task,
    /// Passed by `cargo bench`.
    #[arg(long, global = true, hide = true)]
    bench: bool,
}

#[derive(Subcommand)]
enum Task {
    /// Copies every record of another index in one commit.
    Fill {
        /// The index to copy.
        source: PathBuf,
        /// Give each record a payload with four fields.
        #[arg(long)]
        payloads: bool,
    },
    /// Times commits of each kind, and counts the bytes that they write.
    Change,
    /// Times filtered searches, on an index that was filled with payloads.
    Filter,
    /// Times searches, first alone and then beside commits and upkeep.
    Search {
        /// How many commits of 3,600 inserts and 3,600 removals to make.
        #[arg(long, default_value_t = 5)]
        commits: usize,
    },
}

fn main() -> Result<()> {
    cellsync_host::return_freed_memory();
    let Options { index: dir, task, .. } = Options::parse();
    let mut index = measure("open", &dir, || open(&dir))?;
    let rng = &mut ChaCha8Rng::seed_from_u64(index.snapshot().note().len() as u64);
    measure("upkeep", &dir, || settle(&mut index))?;
    match task {
        Task::Fill { source, payloads } => {
            let source = open(&source)?.snapshot();
            measure("fill", &dir, || fill(&mut index, &source, payloads))?;
            measure("upkeep", &dir, || settle(&mut index))
        }
        Task::Change => time_changes(&mut index, &dir, rng),
        Task::Filter => time_filters(&index.snapshot(), rng),
        Task::Search { commits } => time_searches(&mut index, commits, rng),
    }
}

fn open(dir: &Path) -> Result<Index> {
    Ok(Index::open(Host::real().disk, dir, Space::new(384, Metric::Cosine, 1)?)?)
}

fn settle(index: &mut Index) -> Result<()> {
    while index.is_busy() {
        index.maintain()?;
    }
    Ok(())
}

fn cell_of(key: Key) -> Cell {
    (key.0 % CELLS) as Cell
}

fn fill(index: &mut Index, source: &Snapshot, payloads: bool) -> Result<()> {
    let mut change = index.begin();
    source.anchors().iter().try_for_each(|(id, anchor)| change.add_anchor(id, anchor))?;
    for row in 0..source.count() {
        let id = row.to_string();
        let record = source.get(&id).context("the source's ids must be row numbers")?;
        let record = record.as_record();
        let hash = record.key().0;
        let (half, site, tag) = (hash & 1 == 1, (hash >> 8) % 100, (hash >> 24) % 10_000);
        let json =
            || format!(r#"{{"half":{half},"site":{site},"tag":"t{tag}","time":{}}}"#, hash >> 34);
        let payload = if payloads { json() } else { String::new() };
        change.insert(cell_of(record.key()), Record { payload: &payload, ..record })?;
    }
    Ok(change.commit(b"").map(drop)?)
}

fn random_record<'a>(snapshot: &'a Snapshot, rng: &mut ChaCha8Rng) -> StoredRecord<'a> {
    let mut ids = (0..100_000).map(|_| rng.random_range(0..1 << 21).to_string());
    ids.find_map(|id| snapshot.get(&id)).expect("the index must be filled first")
}

/// Removes `count` records, and inserts them again.
fn replace(index: &mut Index, count: usize, rng: &mut ChaCha8Rng) -> Result<Snapshot> {
    let before = index.snapshot();
    let mut change = index.begin();
    for _ in 0..count {
        let record = random_record(&before, rng);
        let record = record.as_record();
        ensure!(change.remove(cell_of(record.key()), record.key())?, "fill the index first");
        change.insert(cell_of(record.key()), record)?;
    }
    // The note's length seeds the next run, so that it picks other records.
    Ok(change.commit(&vec![0; (before.note().len() + 1) % 200])?)
}

fn time_changes(index: &mut Index, dir: &Path, rng: &mut ChaCha8Rng) -> Result<()> {
    let (snapshot, key) = (index.snapshot(), random_record(&index.snapshot(), rng).key());
    println!("clone: {}", spread((0..1000).map(|_| timed(|| snapshot.clone())).collect()));
    println!("without: {}", spread((0..1000).map(|_| timed(|| snapshot.without([key]))).collect()));
    drop(snapshot);
    measure("100 commits of one record", dir, || {
        (0..100).try_for_each(|_| replace(index, 1, rng).map(drop))
    })?;
    measure("3,600 in and 3,600 out", dir, || replace(index, CHANGES, rng))?;
    for (name, shift) in [("regroup", 1), ("regroup back", 0)] {
        measure(name, dir, || {
            let mut change = index.begin();
            change.regroup(|member| Some(cell_of(member.key) + shift))?;
            Ok(change.commit(b"")?)
        })?;
    }
    measure("60 more of 3,600, with upkeep", dir, || {
        (0..60).try_for_each(|_| replace(index, CHANGES, rng).and_then(|_| settle(index)))
    })?;
    measure("remove half", dir, || {
        let mut change = index.begin();
        change.regroup(|member| (member.digest & 1 == 0).then_some(member.cell))?;
        Ok(change.commit(b"")?)
    })?;
    measure("upkeep", dir, || settle(index))
}

/// A point near a record.
fn random_query(snapshot: &Snapshot, rng: &mut ChaCha8Rng) -> Result<Vec<f32>> {
    let mut point = vec![0.0; snapshot.anchors().space().width()];
    snapshot.anchors().decode(random_record(snapshot, rng).code, &mut point)?;
    point.iter_mut().for_each(|value| *value += rng.random_range(-0.02..0.02));
    Ok(point)
}

fn time_filters(snapshot: &Snapshot, rng: &mut ChaCha8Rng) -> Result<()> {
    let times_from = |rng: &mut ChaCha8Rng, share: f64| {
        let (from, all) = (rng.random_range(0.0..1.0 - share), f64::from(1 << 30));
        json!({"time": {"gte": from * all, "lt": (from + share) * all}})
    };
    let tag = |rng: &mut ChaCha8Rng| format!("t{}", rng.random_range(0..10_000));
    type Maker<'a> = &'a dyn Fn(&mut ChaCha8Rng) -> serde_json::Value;
    let kinds: [(&str, Maker<'_>); 8] = [
        ("0.01%, a string", &|rng| json!({"tag": tag(rng)})),
        ("0.1%, a range", &|rng| times_from(rng, 0.001)),
        ("0.5%, two fields", &|rng| json!({"site": rng.random_range(0..100), "half": true})),
        ("1%, a number", &|rng| json!({"site": rng.random_range(0..100)})),
        ("10%, a range", &|rng| times_from(rng, 0.1)),
        ("10%, 1,000 strings", &|rng| json!({"tag": Vec::from_iter((0..1000).map(|_| tag(rng)))})),
        ("50%, a boolean", &|rng| json!({"half": rng.random::<bool>()})),
        ("50%, a range", &|rng| times_from(rng, 0.5)),
    ];
    for (name, make) in kinds {
        let mut times = Vec::new();
        for _ in 0..500 {
            let (point, filter) = (random_query(snapshot, rng)?, Filter::try_from(make(rng))?);
            let started = Instant::now();
            let found = search(&[snapshot], Query { point: &point, k: 10, filter: Some(&filter) });
            times.push(started.elapsed());
            ensure!(
                found.hits.iter().filter(|hit| filter.accepts(hit.record.as_record())).count()
                    == 10
            );
        }
        println!("{name}: {}", spread(times));
    }
    Ok(())
}

fn time_searches(index: &mut Index, commits: usize, rng: &mut ChaCha8Rng) -> Result<()> {
    let queries = (0..5000).map(|_| random_query(&index.snapshot(), rng));
    let queries = queries.collect::<Result<Vec<_>>>()?;
    let current = Mutex::new(index.snapshot());
    let run = |name: &str, goes_on: &dyn Fn(usize) -> bool| -> Result<()> {
        let (mut times, read_before) = (Vec::new(), proc_number("thread-self/io", "read_bytes:")?);
        for point in queries.iter().cycle() {
            if !goes_on(times.len()) {
                break;
            }
            let snapshot = current.lock().expect("no thread panics").clone();
            times.push(timed(|| search(&[&snapshot], Query { point, k: 10, filter: None })));
            std::thread::sleep(Duration::from_millis(1));
        }
        let read =
            (proc_number("thread-self/io", "read_bytes:")? - read_before) / times.len() as f64;
        let huge = proc_number("self/smaps_rollup", "FilePmdMapped:")? / 1024.0;
        println!(
            "{name}: {}, {:.1} KB read each, {huge:.0} MB in huge pages",
            spread(times),
            read / 1e3
        );
        Ok(())
    };
    run("idle", &|done| done < 3000)?;
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let searches = scope.spawn(|| run("busy", &|_| !is_done.load(Ordering::Relaxed)));
        let mut commit = || {
            *current.lock().expect("no thread panics") = replace(index, CHANGES, rng)?;
            settle(index)?;
            *current.lock().expect("no thread panics") = index.snapshot();
            std::thread::sleep(Duration::from_millis(200));
            Ok(())
        };
        let outcome: Result<()> = (0..commits).try_for_each(|_| commit());
        is_done.store(true, Ordering::Relaxed);
        outcome.and(searches.join().expect("no thread panics"))
    })?;
    run("after", &|done| done < 3000)
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let started = Instant::now();
    std::hint::black_box(work());
    started.elapsed()
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| times[times.len() * rank / 1000]);
    format!("p50 {p50:.1?} p99 {p99:.1?} p99.9 {p999:.1?}")
}

/// Runs `work`, and prints its time, what it wrote, the heap's peak and the folder's size.
fn measure<T>(name: &str, dir: &Path, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (written_before, started) = (proc_number("self/io", "wchar:")?, Instant::now());
    let is_done = AtomicBool::new(false);
    let (outcome, took, peak_kb) = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            let mut peak = 0.0;
            while !is_done.load(Ordering::Relaxed) {
                peak = proc_number("self/status", "RssAnon:").unwrap_or_default().max(peak);
                std::thread::sleep(Duration::from_millis(2));
            }
            peak
        });
        let (outcome, took) = (work(), started.elapsed());
        is_done.store(true, Ordering::Relaxed);
        (outcome, took, watcher.join().expect("no thread panics"))
    });
    let written = (proc_number("self/io", "wchar:")? - written_before) / 1e6;
    let sizes = std::fs::read_dir(dir)?.map(|entry| Ok(entry?.metadata()?.len() as f64 / 1e6));
    let (disk, heap) = (sizes.sum::<Result<f64>>()?, peak_kb / 1e3);
    println!("{name}: {took:.1?}, {written:.2} MB written, heap {heap:.0} MB, disk {disk:.0} MB");
    outcome
}

/// The number after `label` in a file under `/proc`.
fn proc_number(file: &str, label: &str) -> Result<f64> {
    let text = std::fs::read_to_string(Path::new("/proc").join(file))?;
    let rest = text.lines().find_map(|line| line.strip_prefix(label)).context(label.to_owned())?;
    Ok(rest.trim_end_matches("kB").trim().parse()?)
}
