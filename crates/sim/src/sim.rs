//! A run's one random generator, which also decides on its faults, and its trace.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use crate::faults::{Fault, Mix, Tally};

/// Shared by everything in one run.
#[derive(Clone, Debug)]
pub(crate) struct Sim(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    rng: ChaCha8Rng,
    start: Instant,
    /// Scales each fault's odds. Runs that lack some faults reach states that the rest would hide.
    weights: BTreeMap<Fault, f64>,
    mix: Mix,
    tally: Tally,
    trace: DefaultHasher,
    /// The first broken promise that a link or a node's socket saw.
    failure: Option<anyhow::Error>,
}

impl Sim {
    pub fn new(seed: u64, mix: &Mix) -> Sim {
        let (start, trace) = (Instant::now(), DefaultHasher::new());
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut mix = mix.clone();
        mix.often.extend((seed % 8 == 5).then_some(Fault::ReadErrorPasses));
        let state = State {
            rng,
            start,
            weights: BTreeMap::new(),
            mix,
            tally: Tally::new(),
            trace,
            failure: None,
        };
        Sim(Arc::new(Mutex::new(state)))
    }

    /// Lets faults strike, each kind at this run's own rate.
    pub fn enable_faults(&self) {
        let weigh = |&fault| {
            let weight = self.pick([0., 0., 0.3, 1., 1., 3.]).unwrap_or_default();
            (fault, if self.favours(fault) { 5. } else { weight })
        };
        // One run in eight favours this one instead, so that known seeds play as they always have.
        let weighed = Fault::ALL.iter().filter(|&&fault| fault != Fault::ReadErrorPasses);
        let weights = weighed.map(weigh).chain([(Fault::ReadErrorPasses, 1.)]).collect();
        self.0.lock().weights = weights;
    }

    /// Ends all faults.
    pub fn disable_faults(&self) {
        self.0.lock().weights.clear();
    }

    pub fn allows(&self, fault: Fault) -> bool {
        !self.0.lock().mix.without.contains(&fault)
    }

    pub fn favours(&self, fault: Fault) -> bool {
        self.0.lock().mix.often.contains(&fault)
    }

    /// Whether to set `fault` up now. Call [`Sim::record`] once it has hit something.
    pub fn plans(&self, fault: Fault, odds: f64) -> bool {
        let weight = self.0.lock().weights.get(&fault).copied().unwrap_or_default();
        self.chance((odds * weight).min(1.)) && self.allows(fault)
    }

    /// Whether to inject `fault` here, which also records it.
    pub fn injects(&self, fault: Fault, odds: f64) -> bool {
        let injects = self.plans(fault, odds);
        if injects {
            self.record(fault);
        }
        injects
    }

    pub fn record(&self, fault: Fault) {
        *self.0.lock().tally.entry(fault).or_default() += 1;
        self.trace(format_args!("fault: {}", fault.meaning()));
    }

    pub fn has_injected(&self, fault: Fault) -> bool {
        self.0.lock().tally.contains_key(&fault)
    }

    /// Adds an event to the trace.
    pub fn trace(&self, event: std::fmt::Arguments) {
        let (elapsed, event) = (self.elapsed(), event.to_string());
        tracing::info!("{:9.3} {event}", elapsed.as_secs_f64());
        (elapsed, event).hash(&mut self.0.lock().trace);
    }

    /// Fails the run from a place that has no caller to return an error to.
    pub fn fail(&self, error: anyhow::Error) {
        self.trace(format_args!("FAILURE: {error:#}"));
        self.0.lock().failure.get_or_insert(error);
    }

    pub fn take_failure(&self) -> Option<anyhow::Error> {
        self.0.lock().failure.take()
    }

    pub fn elapsed(&self) -> Duration {
        self.0.lock().start.elapsed()
    }

    /// The faults so far, and a hash of the trace.
    pub fn summary(&self) -> (Tally, u64) {
        let state = self.0.lock();
        (state.tally.clone(), state.trace.finish())
    }

    pub fn chance(&self, odds: f64) -> bool {
        self.0.lock().rng.random_bool(odds)
    }

    pub fn range(&self, range: Range<u64>) -> u64 {
        self.0.lock().rng.random_range(range)
    }

    pub fn seed(&self) -> u64 {
        self.0.lock().rng.random()
    }

    pub fn pick<T>(&self, options: impl IntoIterator<Item = T>) -> Option<T> {
        options.into_iter().choose(&mut self.0.lock().rng)
    }

    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.range(range))
    }

    pub async fn sleep_ms(&self, range: Range<u64>) {
        tokio::time::sleep(self.millis(range)).await;
    }
}
