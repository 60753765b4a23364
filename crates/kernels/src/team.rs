//! A few threads that help with jobs of some tens of microseconds.
//!
//! A pool's scope waits for each of its tasks to be picked up, and waking a thread can take longer
//! than such a job. Here the caller does the job itself, and waits only for helpers that have joined in.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::{self, Thread};

/// How often a waiting thread looks again before it sleeps: some 200 µs' worth. A search's jobs follow
/// each other sooner. A helper now and then lets any thread run that shares its core.
const LOOKS: u32 = 8000;
const LOOKS_PER_YIELD: u32 = 400;

type Job = &'static (dyn Fn(usize) + Sync);

#[derive(Default)]
struct Shared {
    /// A helper holds it for reading while it runs the job.
    job: RwLock<Option<Job>>,
    /// Counts the jobs.
    posted: AtomicU64,
}

/// Its threads last as long as the process.
pub struct Team {
    shared: Arc<Shared>,
    /// It wakes the other helpers, since a wake-up costs its caller tens of microseconds.
    first: Option<Thread>,
    threads: usize,
}

impl Team {
    /// Starts one helper or more, or as many as the system allows.
    #[allow(clippy::disallowed_methods, reason = "no result depends on which thread did what")]
    pub fn new(name: &str, helpers: usize) -> Team {
        let shared = Arc::new(Shared::default());
        let spawn = |number: usize, others: Vec<Thread>| {
            let shared = shared.clone();
            let builder = thread::Builder::new().name(name.into());
            Some(builder.spawn(move || help(&shared, number, &others)).ok()?.thread().clone())
        };
        let others = (2..=helpers).filter_map(|number| spawn(number, Vec::new())).collect();
        Team { first: spawn(1, others), shared, threads: 1 + helpers }
    }

    /// How many threads may run a job, with the caller's.
    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Wakes the helpers, for a job that is about to come.
    pub fn wake(&self) {
        self.first.iter().for_each(Thread::unpark);
    }

    /// Runs `job` on this thread, and on each helper that is ready before it has ended here. It is
    /// given the thread's number, which is 0 for this one.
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
        // A helper ends its share within microseconds, which is sooner than this thread would wake.
        // It doesn't yield, because background work on this core would then keep it for milliseconds.
        let spun = spin(u32::MAX, || self.job.try_write().ok());
        *spun.unwrap_or_else(|| self.job.write().unwrap_or_else(PoisonError::into_inner)) = job;
    }
}

struct Posted<'a>(&'a Shared);

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        self.0.set(None);
    }
}

/// Tries [`LOOKS`] times.
fn spin<T>(looks_per_yield: u32, mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    (1..=LOOKS).find_map(|look| {
        if look % looks_per_yield == 0 {
            thread::yield_now()
        } else {
            std::hint::spin_loop()
        }
        attempt()
    })
}

fn help(shared: &Shared, number: usize, others: &[Thread]) {
    let mut seen = 0;
    loop {
        let Some(posted) = spin(LOOKS_PER_YIELD, || {
            Some(shared.posted.load(Ordering::Acquire)).filter(|&now| now != seen)
        }) else {
            thread::park();
            others.iter().for_each(Thread::unpark);
            continue;
        };
        seen = posted;
        others.iter().for_each(Thread::unpark);
        if let Ok(Some(job)) = shared.job.try_read().as_deref() {
            job(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[test]
    fn a_job_has_ended_on_every_thread_when_run_returns() {
        let mut team = Team::new("test", 3);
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
