//! Measures what an index costs to fill, open, change, filter and search while it changes.
//!
//! It starts from an index that the `search_bench` example has built, whose ids are row numbers.
//! Its memory and disk figures come from Linux's `/proc`.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

use std::collections::{BTreeMap, HashMap};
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
const RECORDS_PER_PART: usize = 16_384;

/// Measures the storage of an index of 384-dimensional cosine vectors.
#[derive(Parser)]
struct Options {
    /// The index to measure. It is changed.
    index: PathBuf,
    #[command(subcommand)]
    task: Task,
    /// A .npy file of float32 queries, for the tasks that search beside other work.
    #[arg(long, global = true)]
    queries: Option<PathBuf>,
    /// Milliseconds between those searches.
    #[arg(long, global = true, default_value_t = 1)]
    pause_ms: u64,
    /// Passed by `cargo bench`.
    #[arg(long, global = true, hide = true)]
    bench: bool,
}

#[derive(Subcommand)]
enum Task {
    /// Copies every record of another index, cell by cell and in many commits, as a download does.
    Fill {
        /// The index to copy.
        source: PathBuf,
        /// Give each record a payload of about 200 bytes.
        // Off by default, as the main figures leave payloads out. It measures their cost, and is no
        // gain itself. Turn it on to size a tablet's disk. It has no journal entry.
        #[arg(long)]
        payloads: bool,
    },
    /// Times the first answer, and then searches beside the upkeep that follows an open.
    Start,
    /// Times one commit that removes records, and the upkeep after it, beside searches.
    Remove {
        /// How many.
        count: usize,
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
        /// Have each commit move every record to another cell instead, as a retrain does.
        // Off by default, as most commits are inserts and deletes. It measures a retrain's cost,
        // and is no gain itself. Turn it on after a change to how cells are stored. It has no
        // journal entry.
        #[arg(long)]
        retrain: bool,
    },
}

fn main() -> Result<()> {
    cellsync_host::return_freed_memory();
    let Options { index: dir, task, queries, pause_ms, .. } = Options::parse();
    let mut index = measure("open", &dir, || open(&dir))?;
    let rng = &mut ChaCha8Rng::seed_from_u64(index.snapshot().note().len() as u64);
    let searches =
        |index: &Index| Searches::new(index, queries.as_deref(), Duration::from_millis(pause_ms));
    if matches!(task, Task::Start) {
        return time_start(searches(&index)?, &mut index, &dir);
    }
    measure("upkeep", &dir, || settle(&mut index))?;
    match task {
        Task::Start => Ok(()),
        Task::Remove { count } => time_removal(searches(&index)?, &mut index, &dir, count, rng),
        Task::Fill { source, payloads } => {
            let source = open(&source)?.snapshot();
            measure("fill", &dir, || fill(&mut index, &source, payloads))?;
            measure("upkeep", &dir, || settle(&mut index))
        }
        Task::Change => time_changes(&mut index, &dir, rng),
        Task::Filter => time_filters(&index.snapshot(), rng),
        Task::Search { commits, retrain } => {
            time_searches(searches(&index)?, &mut index, commits, retrain, rng)
        }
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
    let cells: HashMap<_, _> = source.members().map(|member| (member.key, member.cell)).collect();
    let mut rows = Vec::from_iter(0..source.count());
    rows.sort_by_cached_key(|row| cells.get(&Key::of(&row.to_string())).copied());
    drop(cells);
    let mut change = index.begin();
    source.anchors().iter().try_for_each(|(id, anchor)| change.add_anchor(id, anchor))?;
    for part in rows.chunks(RECORDS_PER_PART) {
        for row in part {
            let record =
                source.get(&row.to_string()).context("the source's ids must be row numbers")?;
            let payload = if payloads { payload_of(record.key()) } else { String::new() };
            change.insert(
                cell_of(record.key()),
                Record { payload: &payload, ..record.as_record() },
            )?;
        }
        change.commit(b"")?;
        change = index.begin();
    }
    Ok(())
}

/// An inspection's fields, and a note of random words.
fn payload_of(key: Key) -> String {
    const WORDS: &str = "the a of on at near under north south pole cable insulator fuse breaker \
        transformer oil leak rust crack loose worn burnt noisy hot clamp bolt guard fence tree \
        branch bird nest water ice replaced checked cleaned tightened needs repair soon again was \
        is not seen since last visit storm phase earth wire base door lock sign missing bent fine";
    let (rng, words) = (&mut ChaCha8Rng::seed_from_u64(key.0), Vec::from_iter(WORDS.split(' ')));
    let note = Vec::from_iter((0..11).map(|_| words[rng.random_range(0..words.len())])).join(" ");
    let mut below = |limit: u32| rng.random_range(0..limit);
    let kind = ["photo", "manual", "fault note"][below(3) as usize];
    let fields = json!({
        "asset": format!("TX-{:06}", below(1_000_000)),
        "half": below(2) == 1,
        "kind": kind,
        "lat": f64::from(5_000_000 + below(400_000)) / 1e5,
        "note": note,
        "severity": below(5),
        "site": below(100),
        "tag": format!("t{}", below(10_000)),
        "time": below(1 << 30),
    });
    fields.to_string()
}

fn random_record<'a>(snapshot: &'a Snapshot, rng: &mut ChaCha8Rng) -> StoredRecord<'a> {
    let mut ids = (0..100_000).map(|_| rng.random_range(0..1 << 21).to_string());
    ids.find_map(|id| snapshot.get(&id)).expect("the index must be filled first")
}

/// Copies of `count` random records, by key: each one's id, payload and code.
type Sample = BTreeMap<Key, (String, String, Vec<u8>)>;

fn sample(index: &Index, count: usize, rng: &mut ChaCha8Rng) -> Sample {
    let snapshot = index.snapshot();
    let records = (0..count).map(|_| random_record(&snapshot, rng));
    records.map(|record| (record.key(), (record.id, record.payload, record.code.into()))).collect()
}

/// Removes records, and inserts them again.
fn replace(index: &mut Index, records: Sample) -> Result<Snapshot> {
    let before = index.snapshot();
    let mut change = index.begin();
    let removed = change.remove_all(records.keys().map(|&key| (cell_of(key), key)))?;
    ensure!(removed == records.len(), "fill the index first");
    for (&key, (id, payload, code)) in &records {
        change.insert(cell_of(key), Record { id, payload, code })?;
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
        (0..100).try_for_each(|_| replace(index, sample(index, 1, rng)).map(drop))
    })?;
    measure("3,600 in and 3,600 out", dir, || replace(index, sample(index, CHANGES, rng)))?;
    for (name, shift) in [("regroup", 1), ("regroup back", 0)] {
        measure(name, dir, || {
            let mut change = index.begin();
            change.regroup(|member| Some(cell_of(member.key) + shift))?;
            Ok(change.commit(b"")?)
        })?;
    }
    measure("60 more of 3,600, with upkeep", dir, || {
        (0..60).try_for_each(|_| {
            replace(index, sample(index, CHANGES, rng)).and_then(|_| settle(index))
        })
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

/// Searches on a thread of their own, in the latest commit that they were shown.
struct Searches {
    queries: Vec<Vec<f32>>,
    pause: Duration,
    current: Mutex<Snapshot>,
}

impl Searches {
    fn new(index: &Index, queries: Option<&Path>, pause: Duration) -> Result<Searches> {
        let (snapshot, path) = (index.snapshot(), queries.context("--queries is needed")?);
        let (space, bytes) = (snapshot.anchors().space(), std::fs::read(path)?);
        let project = |vector| {
            let mut point = vec![0.0; space.width()];
            space.project(vector, &mut point).map(|()| point)
        };
        let values = npyz::NpyFile::new(&bytes[..])?.into_vec::<f32>()?;
        let queries = values.chunks(space.dim()).map(project).collect::<Result<_, _>>()?;
        Ok(Searches { queries, pause, current: Mutex::new(snapshot) })
    }

    fn show(&self, index: &Index) {
        *self.current.lock().expect("no thread panics") = index.snapshot();
    }

    fn settle(&self, index: &mut Index) -> Result<()> {
        self.show(index);
        while index.is_busy() {
            index.maintain()?;
            self.show(index);
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Lets upkeep wake as often as a device's does.
    fn idle(&self, index: &mut Index, seconds: u32) -> Result<()> {
        (0..seconds).try_for_each(|_| {
            std::thread::sleep(Duration::from_secs(1));
            self.settle(index)
        })
    }

    fn beside(&self, name: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let searches = scope.spawn(|| self.run(name, &is_done));
            let outcome = work();
            is_done.store(true, Ordering::Relaxed);
            outcome.and(searches.join().expect("no thread panics"))
        })
    }

    fn run(&self, name: &str, is_done: &AtomicBool) -> Result<()> {
        let (mut times, read_before) = (Vec::new(), proc_number("thread-self/io", "read_bytes:")?);
        let rng = &mut ChaCha8Rng::seed_from_u64(name.len() as u64);
        while times.is_empty() || !is_done.load(Ordering::Relaxed) {
            let point = &self.queries[rng.random_range(0..self.queries.len())];
            let snapshot = self.current.lock().expect("no thread panics").clone();
            times.push(timed(|| search(&[&snapshot], Query { point, k: 10, filter: None })));
            std::thread::sleep(self.pause);
        }
        let read = (proc_number("thread-self/io", "read_bytes:")? - read_before) / 1e3;
        let huge = proc_number("self/smaps_rollup", "FilePmdMapped:")? / 1024.0;
        let (count, spread) = (times.len(), spread(times));
        let read = read / count as f64;
        println!(
            "{name}: {count} searches, {spread}, {read:.1} KB read each, {huge:.0} MB in huge pages"
        );
        Ok(())
    }
}

fn time_start(searches: Searches, index: &mut Index, dir: &Path) -> Result<()> {
    let query = Query { point: &searches.queries[0], k: 10, filter: None };
    println!("first answer: {:.1?}", timed(|| search(&[&index.snapshot()], query).hits.len()));
    searches.beside("beside upkeep", || measure("upkeep", dir, || searches.settle(index)))?;
    println!("mapped files: {:.0} MB", mapped_bytes(dir)? as f64 / 1e6);
    Ok(())
}

fn time_removal(
    searches: Searches,
    index: &mut Index,
    dir: &Path,
    count: usize,
    rng: &mut ChaCha8Rng,
) -> Result<()> {
    let rows = index.snapshot().count();
    let keys =
        rand::seq::index::sample(rng, rows, count).into_iter().map(|row| Key::of(&row.to_string()));
    let keys: Vec<_> = keys.collect();
    searches.beside("beside the removal", || {
        measure("removal", dir, || {
            let mut change = index.begin();
            change.remove_all(keys.iter().map(|&key| (cell_of(key), key)))?;
            Ok(change.commit(b"").map(drop)?)
        })
    })?;
    searches.beside("beside upkeep", || measure("upkeep", dir, || searches.settle(index)))
}

fn time_searches(
    searches: Searches,
    index: &mut Index,
    commits: usize,
    retrain: bool,
    rng: &mut ChaCha8Rng,
) -> Result<()> {
    let mut samples =
        Vec::from_iter((0..commits).map(|_| sample(index, CHANGES * usize::from(!retrain), rng)));
    searches.beside("at first", || searches.idle(index, 5))?;
    searches.beside("idle", || searches.idle(index, 5))?;
    let mut commit = |index: &mut Index, shift| {
        if retrain {
            let mut change = index.begin();
            change.regroup(|member| Some(cell_of(member.key) + shift))?;
            change.commit(b"")?;
        } else {
            replace(index, samples.pop().unwrap_or_default())?;
        }
        searches.settle(index)
    };
    // The last retrain puts every record back.
    let mut shifts = (0..commits as Cell).rev();
    searches.beside("beside commits", || shifts.try_for_each(|shift| commit(index, shift)))?;
    searches.beside("after them", || searches.idle(index, 5))
}

/// The address space that the files of a folder take.
fn mapped_bytes(dir: &Path) -> Result<u64> {
    let (maps, dir) = (std::fs::read_to_string("/proc/self/maps")?, dir.canonicalize()?);
    let len = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(u64::from_str_radix(end, 16).ok()? - u64::from_str_radix(start, 16).ok()?)
    };
    Ok(maps.lines().filter(|line| line.contains(&*dir.to_string_lossy())).filter_map(len).sum())
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let started = Instant::now();
    std::hint::black_box(work());
    started.elapsed()
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| times[times.len() * rank / 1000]);
    format!("p50 {p50:.1?} p99 {p99:.1?} p99.9 {p999:.1?} worst {:.1?}", times[times.len() - 1])
}

/// Runs `work`, and prints its time, what it wrote, the heap's peak and the folder's size.
fn measure<T>(name: &str, dir: &Path, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (written_before, started) = (proc_number("self/io", "wchar:")?, Instant::now());
    let (read_before, cpu_before) = (proc_number("self/io", "read_bytes:")?, thread_seconds()?);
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
    let cpu = thread_seconds()? - cpu_before;
    let read = (proc_number("self/io", "read_bytes:")? - read_before) / 1e6;
    println!(
        "{name}: {took:.1?}, {cpu:.2} s on this thread, {read:.0} MB read, {written:.2} MB written, heap {heap:.0} MB, disk {disk:.0} MB"
    );
    outcome
}

/// The processor time that this thread has had.
fn thread_seconds() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(text.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e9)
}

/// The number after `label` in a file under `/proc`.
fn proc_number(file: &str, label: &str) -> Result<f64> {
    let text = std::fs::read_to_string(Path::new("/proc").join(file))?;
    let rest = text.lines().find_map(|line| line.strip_prefix(label)).context(label.to_owned())?;
    Ok(rest.trim_end_matches("kB").trim().parse()?)
}
