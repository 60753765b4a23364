//! The one source of chance in a run, and the count of the faults that it has dealt.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cellsync_host::Clock;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

macro_rules! faults {
    ($($name:ident: $meaning:literal,)+) => {
        /// Something that the system must survive. Each counts only when it hits work in progress
        /// or stored data.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Fault {
            $(#[doc = $meaning] $name,)+
        }

        impl Fault {
            /// Every kind.
            pub const ALL: &[Fault] = &[$(Fault::$name,)+];

            /// What happens.
            pub fn meaning(self) -> &'static str {
                match self {
                    $(Fault::$name => $meaning,)+
                }
            }
        }
    };
}

faults! {
    RequestCut: "a request is cut at some byte",
    ReplyCut: "a reply is cut at some byte",
    ReplyLost: "a request takes effect and its reply is lost",
    ReplyLate: "a reply is held up for seconds",
    ReplyRepeated: "an earlier reply arrives in place of the right one",
    RequestRepeated: "a tablet's request arrives again later",
    BitFlippedInFlight: "a bit of a tablet's request or reply flips",
    LoginPage: "a login page answers 200",
    TabletOffline: "a tablet's request finds its link down",
    TabletKilled: "a tablet is killed during a write",
    TabletPowerLost: "a tablet loses power during a write",
    TabletPaused: "a tablet is paused with a request under way",
    TabletWriteFailed: "a tablet's write fails",
    TabletSyncFailed: "a tablet's fsync fails and drops its data",
    TabletDiskFull: "a tablet's full disk refuses a write",
    IndexBitFlipped: "a bit flips in a tablet's index",
    IndexLost: "a tablet loses its indexes and keeps its captures",
    IndexOld: "a tablet's indexes go back, and its captures don't",
    LogBitFlipped: "a bit flips in a tablet's capture log",
    TabletDiskOld: "a tablet comes back with an old disk",
    TabletDiskEmpty: "a tablet comes back with an empty disk",
    ClockJumped: "a machine's calendar jumps by up to a month",
    NodeKilled: "a node is killed with a request under way",
    NodePaused: "a node is paused with a call under way",
    NodeCutOff: "a node can't reach another",
    NodeCacheOld: "a node comes back with an old cache",
    NodeCacheEmpty: "a node comes back with an empty cache",
    NodeCacheBitFlipped: "a bit flips in a node's cache",
    StoreRefused: "a store call fails with no effect",
    StoreOutcomeUnknown: "a store write takes effect and reports a timeout",
    StoreWriteLate: "a store write reports a timeout and takes effect later",
    StoreCreateRetried: "a create takes effect and reports that the object exists",
    Reassigned: "a tablet is reassigned with writes pending",
    TokenReplaced: "a tablet's token is replaced with writes pending",
    Revoked: "a tablet's token is revoked with writes pending",
    Seeded: "a tablet takes a bundle, which may be old",
    ModeSwitched: "a region switches between sharing and holding",
    Retrained: "a retrain runs among the writes",
    Collected: "garbage collection deletes an object among the writes",
    CloudRestored: "the store goes back to a backup",
}

/// How often each fault struck.
pub type Tally = BTreeMap<Fault, u64>;

/// Shared by everything in one run.
#[derive(Clone, Debug)]
pub(crate) struct Fate(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    rng: ChaCha8Rng,
    start: Instant,
    /// Scales each fault's odds. Runs that lack some faults reach states that the rest would hide.
    weights: BTreeMap<Fault, f64>,
    tally: Tally,
    trace: DefaultHasher,
}

impl Fate {
    pub fn new(seed: u64) -> Fate {
        let (start, trace) = (Instant::now(), DefaultHasher::new());
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let state = State { rng, start, weights: BTreeMap::new(), tally: Tally::new(), trace };
        Fate(Arc::new(Mutex::new(state)))
    }

    /// Lets faults strike, each kind at this run's own rate.
    pub fn unleash(&self) {
        let weigh = |&fault| (fault, self.pick([0., 0., 0.3, 1., 1., 3.]).unwrap_or_default());
        let weights = Fault::ALL.iter().map(weigh).collect();
        self.0.lock().weights = weights;
    }

    /// Ends all faults.
    pub fn relent(&self) {
        self.0.lock().weights.clear();
    }

    /// Whether to set `fault` up now. Call [`Fate::count`] once it has hit something.
    pub fn wills(&self, fault: Fault, odds: f64) -> bool {
        let weight = self.0.lock().weights.get(&fault).copied().unwrap_or_default();
        self.chance((odds * weight).min(1.))
    }

    /// Whether `fault` strikes here, which counts it.
    pub fn strikes(&self, fault: Fault, odds: f64) -> bool {
        let strikes = self.wills(fault, odds);
        if strikes {
            self.count(fault);
        }
        strikes
    }

    pub fn count(&self, fault: Fault) {
        *self.0.lock().tally.entry(fault).or_default() += 1;
        self.note(format_args!("fault: {}", fault.meaning()));
    }

    pub fn has_struck(&self, fault: Fault) -> bool {
        self.0.lock().tally.contains_key(&fault)
    }

    /// Adds an event to the trace.
    pub fn note(&self, event: std::fmt::Arguments) {
        let (elapsed, event) = (self.elapsed(), event.to_string());
        tracing::info!("{:9.3} {event}", elapsed.as_secs_f64());
        (elapsed, event).hash(&mut self.0.lock().trace);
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

    pub fn among(&self, range: Range<u64>) -> u64 {
        self.0.lock().rng.random_range(range)
    }

    pub fn seed(&self) -> u64 {
        self.0.lock().rng.random()
    }

    pub fn pick<T>(&self, options: impl IntoIterator<Item = T>) -> Option<T> {
        options.into_iter().choose(&mut self.0.lock().rng)
    }

    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.among(range))
    }

    pub async fn wait_ms(&self, range: Range<u64>) {
        tokio::time::sleep(self.millis(range)).await;
    }
}

/// One machine's calendar.
#[derive(Debug)]
pub(crate) struct Calendar {
    fate: Fate,
    offset_ms: Mutex<u64>,
}

impl Calendar {
    const START_MS: u64 = 1_900_000_000_000;
    const MONTH_MS: u64 = 30 * 24 * 3_600_000;

    pub fn new(fate: &Fate) -> Arc<Calendar> {
        Arc::new(Calendar { fate: fate.clone(), offset_ms: Mutex::new(Calendar::START_MS) })
    }

    pub fn maybe_jump(&self, odds: f64) {
        if self.fate.strikes(Fault::ClockJumped, odds) {
            let reach = Calendar::MONTH_MS >> self.fate.among(0..20);
            *self.offset_ms.lock() = Calendar::START_MS - reach + self.fate.among(0..2 * reach);
        }
    }
}

impl Clock for Calendar {
    fn unix_ms(&self) -> u64 {
        *self.offset_ms.lock() + self.fate.elapsed().as_millis() as u64
    }
}
