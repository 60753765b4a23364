//! Times the device library alone, on generated vectors. Cross-build it, and run it on a tablet.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

use std::error::Error;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use cellsync::{Capture, Device, Metric, Options};
use clap::Parser;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use rayon::prelude::*;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const K: usize = 10;
const RECORDS_PER_TOPIC: u64 = 200;
/// The numbers of queries, and of the directions that vectors are made from, start here.
const QUERIES: u64 = 1 << 40;
const DIRECTIONS: u64 = 1 << 41;
const THREADS: u64 = 8;
const SEARCH_INTERVAL: Duration = Duration::from_millis(2);
const ADD_INTERVAL: Duration = Duration::from_millis(5);

/// Times searches, adds and opening on this machine, and checks recall.
#[derive(Parser)]
struct Args {
    /// An existing folder on the disk to test. The files made in it are removed at the end
    dir: PathBuf,
    /// Vectors in the index
    #[arg(long, default_value_t = 200_000)]
    records: u64,
    /// Values in a vector
    #[arg(long, default_value_t = 384)]
    dim: usize,
    /// Vectors in each add while the index is filled
    #[arg(long, default_value_t = 10_000)]
    batch: usize,
    /// Searches in each round, and single adds in the last
    #[arg(long, default_value_t = 1000)]
    count: u64,
}

impl Args {
    /// A unit vector: a broad theme, a topic within it, and noise.
    fn vector(&self, number: u64) -> Vec<f32> {
        let topics = (self.records / RECORDS_PER_TOPIC).max(1);
        let topic = ChaCha8Rng::seed_from_u64(!number).random_range(0..topics);
        let mut vector = vec![0.0; self.dim];
        for seed in [DIRECTIONS + topics + topic / 30, DIRECTIONS + topic, number] {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            vector.iter_mut().for_each(|x| *x += rng.sample::<f32, _>(StandardNormal));
        }
        let length = dot(&vector, &vector).sqrt();
        vector.into_iter().map(|x| x / length).collect()
    }

    /// Adds the vectors with these numbers as their keys, and returns the time that it took.
    fn add(&self, device: &Device, numbers: &[u64]) -> Result<Duration> {
        let owned: Vec<_> = numbers.iter().map(|&n| (n.to_string(), self.vector(n))).collect();
        let captures: Vec<_> =
            owned.iter().map(|(key, vector)| Capture::new(vector).key(key)).collect();
        timed(|| device.add(&captures)).map(|(_, time)| time)
    }

    /// The ids of a query's true nearest, for each query.
    fn truth(&self, queries: &[Vec<f32>]) -> Vec<Vec<String>> {
        let mut best: Vec<Vec<(f32, u64)>> = vec![Vec::new(); queries.len()];
        for first in (0..self.records).step_by(1000) {
            let numbers = first..self.records.min(first + 1000);
            let vectors: Vec<_> = numbers.into_par_iter().map(|n| (self.vector(n), n)).collect();
            best.par_iter_mut().zip(queries).for_each(|(best, query)| {
                best.extend(vectors.iter().map(|(vector, n)| (dot(query, vector), *n)));
                best.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
                best.truncate(K);
            });
        }
        best.iter().map(|best| best.iter().map(|(_, n)| format!("local/{n}")).collect()).collect()
    }
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn timed<T, E: Error + Send + Sync + 'static>(
    work: impl FnOnce() -> std::result::Result<T, E>,
) -> Result<(T, Duration)> {
    let started = Instant::now();
    Ok((work()?, started.elapsed()))
}

fn report(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, worst] =
        [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100].as_micros());
    println!("{name:<32}{p50:>8}{p99:>8}{worst:>8}");
}

/// What this process has sent to the disk, where the system says.
fn bytes_written() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/self/io").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok())
}

fn wait_for_upkeep(device: &Device) -> Result<()> {
    while device.status()?.busy {
        thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Searches at a steady pace, through the queries once and then until `is_done`.
fn search(
    device: &Device,
    queries: &[Vec<f32>],
    is_done: &AtomicBool,
) -> Result<(Vec<Vec<String>>, Vec<Duration>)> {
    let (mut hits, mut times) = (Vec::new(), Vec::new());
    for query in queries.iter().chain(queries.iter().cycle().take_while(|_| !is_done.load(Relaxed)))
    {
        let (found, time) = timed(|| device.search(query, K))?;
        hits.push(found.hits.into_iter().map(|hit| hit.id).collect());
        times.push(time);
        thread::sleep(SEARCH_INTERVAL);
    }
    Ok((hits, times))
}

/// Times single adds, each in turn with the disk's own append and sync of as many bytes.
fn add_singly(args: &Args, device: &Device, dir: &Path) -> Result<[Vec<Duration>; 2]> {
    let (mut file, bytes) = (File::create(dir.join("probe"))?, vec![1; 4 * args.dim]);
    let [mut adds, mut syncs] = Default::default();
    for number in args.records..args.records + args.count {
        Vec::push(&mut adds, args.add(device, &[number])?);
        thread::sleep(ADD_INTERVAL);
        Vec::push(&mut syncs, timed(|| file.write_all(&bytes).and_then(|()| file.sync_data()))?.1);
        thread::sleep(ADD_INTERVAL);
    }
    Ok([adds, syncs])
}

/// Times single adds from several threads that never pause, and says how many a second that makes.
fn add_together(args: &Args, device: &Device) -> Result<(Vec<Duration>, f64)> {
    let add = |thread: u64| {
        let first = args.records + (1 + thread) * args.count;
        (first..first + args.count).map(|number| args.add(device, &[number])).collect()
    };
    let started = Instant::now();
    let times = thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|thread| scope.spawn(move || add(thread))));
        let times = threads.into_iter().map(|thread| thread.join().expect("adds don't panic"));
        times.collect::<Result<Vec<Vec<_>>>>()
    })?;
    Ok((times.concat(), (THREADS * args.count) as f64 / started.elapsed().as_secs_f64()))
}

fn main() -> Result<()> {
    let args = Args::parse();
    let scratch = tempfile::tempdir_in(&args.dir)?;
    let open =
        || Device::open(scratch.path().join("device"), Options::embedded(args.dim, Metric::Cosine));
    let queries: Vec<_> = (0..args.count.max(1)).map(|n| args.vector(QUERIES + n)).collect();
    eprintln!("finding the true nearest of {} vectors", args.records);
    let truth = args.truth(&queries[..queries.len().min(200)]);

    eprintln!("filling the index");
    let (device, written, numbers) = (open()?, bytes_written(), Vec::from_iter(0..args.records));
    let filling: Duration = numbers
        .chunks(args.batch.max(1))
        .map(|batch| args.add(&device, batch))
        .sum::<Result<_>>()?;
    let started = Instant::now();
    wait_for_upkeep(&device)?;
    println!(
        "added {} vectors in {filling:.1?}, and upkeep took {:.1?} more",
        args.records,
        started.elapsed()
    );
    if let Some((before, after)) = written.zip(bytes_written()) {
        let raw = args.records as f64 * 4.0 * args.dim as f64;
        println!("bytes written for each byte added: {:.2}", (after - before) as f64 / raw);
    }
    drop(device);
    let (device, opening) =
        timed(|| open().and_then(|device| device.search(&queries[0], K).map(|_| device)))?;
    println!("open to first answer: {opening:.1?}");
    wait_for_upkeep(&device)?;

    let (hits, idle) = search(&device, &queries, &AtomicBool::new(true))?;
    let right = truth
        .iter()
        .zip(&hits)
        .flat_map(|(truth, hits)| hits.iter().filter(|id| truth.contains(id)));
    println!("recall@{K}: {:.3}", right.count() as f64 / truth.concat().len() as f64);
    println!("\n{:<32}{:>8}{:>8}{:>8}", "microseconds", "p50", "p99", "worst");
    report("search", idle);
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let searching = scope.spawn(|| search(&device, &queries, &is_done));
        let added = add_singly(&args, &device, scratch.path());
        is_done.store(true, Relaxed);
        let [adds, syncs] = added?;
        report("search, during adds", searching.join().expect("searches don't panic")?.1);
        report("durable add", adds);
        report("the disk's own append and sync", syncs);
        Result::Ok(())
    })?;
    let (adds, rate) = add_together(&args, &device)?;
    report(&format!("durable add, {THREADS} at once"), adds);
    println!("\nadds a second from {THREADS} threads: {rate:.0}");
    Ok(())
}
