//! A few threads that help with jobs of some tens of microseconds.
//!
//! A pool's scope waits for each of its tasks to be picked up, and waking a thread can take longer
//! than such a job. Here the caller does the job itself, and waits only for helpers that have joined in.

#![allow(clippy::disallowed_methods, reason = "no result depends on which thread did what")]

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crate::real::system::hints;

/// A helper on standby sleeps after this long without a job, since its caller is then waiting for the disk.
const HELPER_PATIENCE: Duration = Duration::from_millis(1);
/// The caller sleeps after waiting this long for a helper. If that one was preempted, it gets the core.
const CALLER_PATIENCE: Duration = Duration::from_micros(200);
/// How often a waiting thread looks for each time that it reads the clock.
const LOOKS: u32 = 256;
/// Stands for the core of a thread that is asleep.
const NO_CORE: usize = usize::MAX;

type Job = &'static (dyn Fn(usize) + Sync);

#[derive(Default)]
struct Shared {
    /// A helper holds it for reading while it runs the job.
    job: RwLock<Option<Job>>,
    /// Counts the jobs.
    posted: AtomicU64,
    /// How many [`Standby`]s there are.
    standbys: AtomicUsize,
    /// The core that each thread was last seen on, the caller first.
    cores: Vec<AtomicUsize>,
}

/// Its threads last as long as the process.
pub struct Team {
    shared: Arc<Shared>,
    /// It wakes the other helpers, since a wake-up costs its caller tens of microseconds.
    first: Option<Thread>,
}

/// Keeps a team's helpers awake between jobs. They sleep as soon as the last one is dropped.
#[must_use]
pub struct Standby(Arc<Shared>);

impl Drop for Standby {
    fn drop(&mut self) {
        self.0.standbys.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Team {
    /// Starts one helper or more, or as many as the system allows.
    pub fn new(name: &str, helpers: usize) -> Team {
        let cores = (0..=helpers).map(|_| NO_CORE.into()).collect();
        let shared = Arc::new(Shared { cores, ..Shared::default() });
        let spawn = |number: usize, others: Vec<Thread>| {
            let shared = shared.clone();
            let builder = thread::Builder::new().name(name.into());
            Some(builder.spawn(move || shared.help(number, &others)).ok()?.thread().clone())
        };
        let others = (2..=helpers).filter_map(|number| spawn(number, Vec::new())).collect();
        Team { first: spawn(1, others), shared }
    }

    /// How many threads may run a job, with the caller's.
    pub fn threads(&self) -> usize {
        self.shared.cores.len()
    }

    /// Wakes the helpers, for jobs that are about to come.
    pub fn stand_by(&self) -> Standby {
        self.shared.standbys.fetch_add(1, Ordering::Relaxed);
        self.wake();
        Standby(self.shared.clone())
    }

    fn wake(&self) {
        self.shared.note_core(0);
        self.first.iter().for_each(Thread::unpark);
    }

    /// Runs `job` on this thread, and on each helper that is ready before it has ended here. It is
    /// given the thread's number, which is 0 for this one.
    #[allow(unsafe_code)]
    pub fn run(&mut self, job: &(dyn Fn(usize) + Sync)) {
        // SAFETY: helpers use the job only while they hold the lock for reading. `Posted` takes it
        // back under the lock for writing before this function returns or unwinds.
        let lasting = unsafe { std::mem::transmute::<&(dyn Fn(usize) + Sync), Job>(job) };
        let _posted = Posted(&self.shared);
        self.shared.set(Some(lasting));
        self.shared.posted.fetch_add(1, Ordering::Release);
        self.wake();
        job(0);
    }
}

impl Shared {
    fn set(&self, job: Option<Job>) {
        let try_lock = || self.job.try_write().ok();
        // A helper ends its share within microseconds, which is sooner than this thread would wake.
        let spun = try_lock().or_else(|| spin(CALLER_PATIENCE, || true, try_lock));
        *spun.unwrap_or_else(|| self.job.write().unwrap_or_else(PoisonError::into_inner)) = job;
    }

    fn note_core(&self, number: usize) -> Option<usize> {
        let core = hints::current_core()?;
        if self.cores[number].load(Ordering::Relaxed) != core {
            self.cores[number].store(core, Ordering::Relaxed);
        }
        Some(core)
    }

    /// Whether a helper can stay awake without holding up a teammate on the same core.
    ///
    /// Yielding would do that too, but it gives the core to background work for milliseconds.
    fn may_keep_core(&self, number: usize) -> bool {
        let Some(core) = self.note_core(number) else {
            thread::yield_now();
            return true;
        };
        self.cores.iter().filter(|other| other.load(Ordering::Relaxed) == core).count() == 1
    }

    fn help(&self, number: usize, others: &[Thread]) {
        let is_wanted = || self.standbys.load(Ordering::Relaxed) > 0;
        let may_wait = || is_wanted() && self.may_keep_core(number);
        let mut seen = 0;
        loop {
            others.iter().filter(|_| is_wanted()).for_each(Thread::unpark);
            let news = || Some(self.posted.load(Ordering::Acquire)).filter(|&now| now != seen);
            let Some(posted) = spin(HELPER_PATIENCE, may_wait, news) else {
                self.cores[number].store(NO_CORE, Ordering::Relaxed);
                thread::park();
                continue;
            };
            seen = posted;
            if let Ok(Some(job)) = self.job.try_read().as_deref() {
                job(number);
            }
        }
    }
}

struct Posted<'a>(&'a Shared);

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        self.0.set(None);
    }
}

/// Repeats `attempt` until it succeeds, for as long as the thread `may_wait` and has `patience`.
fn spin<T>(
    patience: Duration,
    may_wait: impl Fn() -> bool,
    mut attempt: impl FnMut() -> Option<T>,
) -> Option<T> {
    let started = Instant::now();
    while may_wait() && started.elapsed() < patience {
        for _ in 0..LOOKS {
            match attempt() {
                None => std::hint::spin_loop(),
                found => return found,
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_has_ended_on_every_thread_when_run_returns() {
        let mut team = Team::new("test", 3);
        let _standby = team.stand_by();
        for tasks in (0..2000).map(|round| round % 50) {
            let (next, done) = (AtomicUsize::new(0), AtomicUsize::new(0));
            team.run(&|_| {
                while next.fetch_add(1, Ordering::Relaxed) < tasks {
                    thread::yield_now();
                    done.fetch_add(1, Ordering::Relaxed);
                }
            });
            assert_eq!(done.into_inner(), tasks);
        }
    }
}
