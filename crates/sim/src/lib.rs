//! Runs the real device, protocol and cloud code through faults, from one seed.
//!
//! Up to three nodes, three tablets and a back office share one thread and a virtual clock. Disks,
//! links and the object store fail as the seed decides, and every answer is checked against a
//! plain model. Then the faults end, and everything must converge.

mod admin;
mod cluster;
mod env;
mod faults;
mod model;
pub mod open_seeds;
mod pages;
mod payload;
mod run;
mod sim;
mod tablet;
mod words;
mod world;

use std::cell::RefCell;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
pub use faults::{Fault, Mix, Tally};
use run::Run;
use world::World;

/// In virtual time. A run that takes longer is stuck.
const TIME_LIMIT: Duration = Duration::from_secs(1800);
/// Of this many seeds, one goes on to mix an operator's commands in a new cloud, one to exchange files,
/// and one to race writers.
const SEQUEL_CYCLE: u64 = 4;

/// How a run went.
#[derive(Debug)]
pub struct Report {
    /// The promise that was broken, if any.
    pub verdict: Result<()>,
    /// The faults that struck.
    pub tally: Tally,
    /// A hash of all that happened and when, which the same seed gives again.
    pub trace: u64,
}

thread_local! {
    /// tokio swallows a spawned task's panic, so the hook leaves it here.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Plays one seed on this thread. Its events go to `tracing`.
pub fn simulate(seed: u64, mix: &Mix) -> Report {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANIC.with_borrow_mut(|first| _ = first.get_or_insert_with(|| panic.to_string()));
            report(panic);
        }));
    });

    let mut report = play(|| World::new(seed, mix), async |run| run.play().await);
    let sequel = seed % SEQUEL_CYCLE;
    let has_sequel = match sequel {
        0 => !mix.without.contains(&Fault::OperationsMixed),
        1 => true,
        2 => !mix.without.contains(&Fault::WritersRaced),
        _ => false,
    };
    if has_sequel && report.verdict.is_ok() {
        let world = || World::with_long_memory(!seed, mix);
        let Report { verdict, tally, trace } = play(world, async |run| match sequel {
            0 => run.mix_operations().await,
            1 => run.exchange_files().await,
            _ => run.race_writers().await,
        });
        tally.into_iter().for_each(|(fault, n)| *report.tally.entry(fault).or_default() += n);
        (report.verdict, report.trace) = (verdict, report.trace ^ trace);
    }
    report
}

fn play(world: impl FnOnce() -> World, story: impl AsyncFnOnce(&mut Run) -> Result<()>) -> Report {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().expect("it needs no resource");
    let world = runtime.block_on(async { Arc::new(world()) });
    let play = async {
        let played = tokio::time::timeout(TIME_LIMIT, story(&mut Run::new(&world))).await;
        played.context("the run is stuck")?
    };
    let played = std::panic::catch_unwind(AssertUnwindSafe(|| runtime.block_on(play)));
    let verdict = match (PANIC.take(), played) {
        (None, Ok(verdict)) => world.sim.take_failure().map_or(verdict, Err),
        (panic, _) => Err(anyhow!(panic.unwrap_or_else(|| "a worker panicked".into()))),
    };
    let (tally, trace) = world.sim.summary();
    Report { verdict, tally, trace }
}
