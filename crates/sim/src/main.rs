//! Plays a range of seeds, or replays one with its trace.

#![allow(clippy::disallowed_methods, reason = "each thread plays its own seeds")]

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use cellsync_sim::{Fault, Mix, Tally, open_seeds, simulate};
use clap::Parser;
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;

/// Fewer may miss a rare fault by chance.
const SEEDS_FOR_EVERY_FAULT: u64 = 500;
/// A seed that takes longer is named. A loop in which no virtual time passes would never fail it.
const SLOW_SEED: Duration = Duration::from_secs(60);

/// Runs real cellsync tablets and nodes through seeded faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to play. One alone prints its trace, which RUST_LOG=debug extends
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Seeds played at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Stop after this many seeds have failed
    #[arg(long, default_value_t = 20)]
    failures: u64,
    #[command(flatten)]
    mix: Mix,
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let expects_every_fault = args.count >= SEEDS_FOR_EVERY_FAULT && args.mix == Mix::default();
    if args.count == 1 {
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
        let trace = tracing_subscriber::fmt().with_env_filter(filter);
        trace.without_time().with_target(false).with_ansi(false).init();
    }
    let (begun, failed, tally) = (AtomicU64::new(0), AtomicU64::new(0), Mutex::new(Tally::new()));
    let next = || {
        let has_room = |begun| {
            (begun < args.count && failed.load(Relaxed) < args.failures).then_some(begun + 1)
        };
        begun.fetch_update(Relaxed, Relaxed, has_room).ok().map(|number| args.seed + number)
    };
    let (playing, open) = (Mutex::new(BTreeMap::new()), AtomicU64::new(0));
    let play = || {
        // A pool of this thread alone keeps each seed's arithmetic on its own core.
        let _pool = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build();
        while let Some(seed) = next() {
            playing.lock().insert(seed, Instant::now());
            let report = simulate(seed, &args.mix);
            playing.lock().remove(&seed);
            for (fault, count) in report.tally {
                *tally.lock().entry(fault).or_default() += count;
            }
            // Another mix plays the seed in another way.
            let expected =
                open_seeds::expected_failure(seed).filter(|_| args.mix == Mix::default());
            match open_seeds::judge(report.verdict, expected) {
                Ok(None) => {}
                Ok(Some(error)) => {
                    open.fetch_add(1, Relaxed);
                    println!("seed {seed} failed as expected: {error:#}");
                }
                Err(error) => {
                    failed.fetch_add(1, Relaxed);
                    println!("seed {seed} FAILED: {error:#}");
                }
            }
        }
    };
    let jobs =
        args.jobs.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    std::thread::scope(|scope| {
        let players: Vec<_> = (0..jobs).map(|_| scope.spawn(play)).collect();
        while !players.iter().all(ScopedJoinHandle::is_finished) {
            std::thread::sleep(Duration::from_millis(20));
            for (seed, _) in playing.lock().extract_if(.., |_, since| since.elapsed() > SLOW_SEED) {
                println!("seed {seed} is still playing after {SLOW_SEED:?}");
            }
        }
    });

    let (played, failed, tally) = (begun.into_inner(), failed.into_inner(), tally.into_inner());
    for fault in Fault::ALL.iter().filter(|_| played > 1) {
        println!("{:>10}  {}", tally.get(fault).unwrap_or(&0), fault.meaning());
    }
    let open = open.into_inner();
    let passed = played - failed - open;
    println!("seeds: {passed} passed, {failed} failed, {open} failed as expected");
    let missing: Vec<_> = Fault::ALL.iter().filter(|fault| !tally.contains_key(fault)).collect();
    anyhow::ensure!(!expects_every_fault || missing.is_empty(), "never injected: {missing:?}");
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
