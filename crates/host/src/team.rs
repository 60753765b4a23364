//! A few threads that help with jobs of some tens of microseconds.
//!
//! A pool's scope waits for each of its tasks to be picked up, and waking a thread can take longer
//! than such a job. Here the caller does the job itself, and waits only for helpers that have joined in.
//!
//! On a busy machine Linux wakes a thread on its waker's core, and a whole team ends up on one. So the
//! cores are dealt into *seats*, each with a helper that keeps to it. The caller takes the seat that it
//! is on, and that seat's helper sleeps. A helper that loses its core in the middle of a job is lent the caller's.

#![allow(clippy::disallowed_methods, reason = "no result depends on which thread did what")]

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, PoisonError, RwLock, RwLockWriteGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crate::real::system::hints::{self, SystemThread};

/// A helper on standby sleeps after this long without a job, since its caller is then waiting for the disk.
const HELPER_PATIENCE: Duration = Duration::from_millis(1);
/// The caller checks this often whether the helpers that it waits for are still running.
const CALLER_PATIENCE: Duration = Duration::from_micros(120);
/// How often a waiting thread looks for each time that it reads the clock.
const LOOKS: u32 = 256;

type Job = &'static (dyn Fn(usize) + Sync);

#[derive(Default)]
struct Shared {
    /// A helper holds it for reading while it runs the job.
    job: RwLock<Option<Job>>,
    /// Counts the jobs.
    posted: AtomicU64,
    /// How many [`Standby`]s there are.
    standbys: AtomicUsize,
    seats: Vec<Seat>,
    /// Each seat's helper, unless the system refused the thread.
    helpers: OnceLock<Vec<Option<Thread>>>,
    /// The core that the caller was last seen on.
    callers_core: AtomicUsize,
}

#[derive(Default)]
struct Seat {
    /// It has none if the system doesn't tell them.
    cores: Vec<usize>,
    helper: OnceLock<SystemThread>,
    /// Whether its helper is in a job.
    is_working: OwnLine<AtomicBool>,
}

/// Keeps a value that one thread writes often away from what others read.
#[derive(Default)]
#[repr(align(128))]
struct OwnLine<T>(T);

impl Seat {
    fn working_helper(&self) -> Option<&SystemThread> {
        self.helper.get().filter(|_| self.is_working.0.load(Ordering::Relaxed))
    }
}

/// Its threads last as long as the process.
pub struct Team {
    shared: Arc<Shared>,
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
    /// Starts the helpers, so that so many `threads` can run a job, with the caller's.
    pub fn new(name: &str, threads: usize) -> Team {
        let cores = hints::allowed_cores();
        let seat = |number| Seat {
            cores: cores.iter().copied().skip(number).step_by(threads).collect(),
            ..Seat::default()
        };
        let shared =
            Arc::new(Shared { seats: (0..threads).map(seat).collect(), ..Shared::default() });
        let spawn = |seat| {
            let (shared, builder) = (shared.clone(), thread::Builder::new().name(name.into()));
            Some(builder.spawn(move || shared.help(seat)).ok()?.thread().clone())
        };
        shared.helpers.get_or_init(|| (0..threads).map(spawn).collect());
        Team { shared }
    }

    /// How many threads may run a job, with the caller's.
    pub fn threads(&self) -> usize {
        self.shared.seats.len()
    }

    /// Wakes the helpers, for jobs that are about to come.
    pub fn stand_by(&self) -> Standby {
        self.shared.standbys.fetch_add(1, Ordering::Relaxed);
        // A wake-up costs tens of microseconds, so the first helper wakes the others.
        self.shared.helpers_after(self.shared.seat_caller()).take(1).for_each(Thread::unpark);
        Standby(self.shared.clone())
    }

    /// Runs `job` on this thread, and on each helper that is ready before it has ended here. It is
    /// given the number of the thread's seat.
    #[allow(unsafe_code)]
    pub fn run(&mut self, job: &(dyn Fn(usize) + Sync)) {
        // SAFETY: helpers use the job only while they hold the lock for reading. `Posted` takes it
        // back under the lock for writing before this function returns or unwinds.
        let lasting = unsafe { std::mem::transmute::<&(dyn Fn(usize) + Sync), Job>(job) };
        let (_posted, seat) = (Posted(&self.shared), self.shared.seat_caller());
        self.shared.set(Some(lasting));
        self.shared.posted.fetch_add(1, Ordering::Release);
        self.shared.helpers_after(seat).for_each(Thread::unpark);
        job(seat);
    }
}

impl Shared {
    fn set(&self, job: Option<Job>) {
        *self.job.try_write().unwrap_or_else(|_| self.wait_for_helpers()) = job;
    }

    /// A helper ends its share within microseconds, which is sooner than this thread would wake. So this
    /// thread sleeps only if one has stopped running, and hands that one its core.
    fn wait_for_helpers(&self) -> RwLockWriteGuard<'_, Option<Job>> {
        let mut times = Vec::new();
        let stopped = loop {
            if let Some(job) = spin(CALLER_PATIENCE, || true, || self.job.try_write().ok()) {
                return job;
            }
            let time = |seat: &Seat| seat.working_helper().map(SystemThread::processor_time);
            let before = std::mem::replace(&mut times, self.seats.iter().map(time).collect());
            let has_stopped = |&at: &usize| times[at].is_some() && times[at] == before[at];
            let stopped = Vec::from_iter((0..before.len()).filter(has_stopped));
            if !stopped.is_empty() || times == before {
                break stopped;
            }
        };
        let send_to = |cores: Option<&[usize]>| {
            for seat in stopped.iter().map(|&at| &self.seats[at]) {
                seat.helper.get().inspect(|it| it.keep_to_cores(cores.unwrap_or(&seat.cores)));
            }
        };
        self.seat_caller();
        send_to(Some(hints::current_core().as_slice()));
        let job = self.job.write().unwrap_or_else(PoisonError::into_inner);
        send_to(None);
        job
    }

    /// Notes where this thread is, and returns its seat.
    fn seat_caller(&self) -> usize {
        self.callers_core.store(hints::current_core().unwrap_or(0), Ordering::Relaxed);
        self.callers_seat()
    }

    fn callers_seat(&self) -> usize {
        let core = self.callers_core.load(Ordering::Relaxed);
        self.seats.iter().position(|seat| seat.cores.contains(&core)).unwrap_or(0)
    }

    /// The helpers of all other seats but the caller's.
    fn helpers_after(&self, seat: usize) -> impl Iterator<Item = &Thread> {
        let (count, taken) = (self.seats.len(), self.callers_seat());
        let others = (1..count).map(move |step| (seat + step) % count);
        others
            .filter(move |&other| other != taken)
            .filter_map(|other| self.helpers.get()?[other].as_ref())
    }

    /// Whether a seat's helper should stay awake. It doesn't yield where it can tell that it isn't
    /// holding up the caller, since background work would then keep the core for milliseconds.
    fn is_wanted(&self, seat: usize) -> bool {
        if self.standbys.load(Ordering::Relaxed) == 0 || seat == self.callers_seat() {
            return false;
        }
        let core = hints::current_core();
        if core.is_none() {
            thread::yield_now();
        }
        core != Some(self.callers_core.load(Ordering::Relaxed))
    }

    fn help(&self, seat: usize) {
        let Seat { cores, helper, is_working: OwnLine(is_working) } = &self.seats[seat];
        helper.get_or_init(SystemThread::current).keep_to_cores(cores);
        let mut seen = 0;
        loop {
            let news = || Some(self.posted.load(Ordering::Acquire)).filter(|&now| now != seen);
            let Some(posted) = spin(HELPER_PATIENCE, || self.is_wanted(seat), news) else {
                self.sleep(seat);
                continue;
            };
            seen = posted;
            if let Ok(Some(job)) = self.job.try_read().as_deref() {
                is_working.store(true, Ordering::Relaxed);
                // The thread must outlast a panic, or its id could come to name another.
                _ = catch_unwind(AssertUnwindSafe(|| job(seat)));
                is_working.store(false, Ordering::Relaxed);
            }
        }
    }

    fn sleep(&self, seat: usize) {
        thread::park();
        let is_first = seat == (self.callers_seat() + 1) % self.seats.len();
        if is_first && self.is_wanted(seat) {
            self.helpers_after(seat).for_each(Thread::unpark);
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
    fn a_helper_that_stops_in_a_job_is_waited_for_and_gets_its_own_cores_back() {
        let (mut team, caller) = (Team::new("test", 2), thread::current().id());
        let (_standby, shared) = (team.stand_by(), team.shared.clone());
        let [running, ended, strays] = [0; 3].map(AtomicUsize::new);
        for round in 0..40 {
            team.run(&|seat| {
                let (is_helper, own) =
                    (thread::current().id() != caller, &shared.seats[seat].cores);
                let is_stray = is_helper && !own.is_empty() && hints::allowed_cores() != *own;
                // Only a caller that has ended its own share lends its core.
                if is_stray && ended.load(Ordering::SeqCst) == round {
                    strays.fetch_add(1, Ordering::SeqCst);
                }
                running.fetch_add(1, Ordering::SeqCst);
                thread::sleep(Duration::from_millis(if is_helper { 4 } else { 1 }));
                running.fetch_sub(1, Ordering::SeqCst);
                ended.fetch_add(usize::from(!is_helper), Ordering::SeqCst);
            });
            assert_eq!(running.load(Ordering::SeqCst), 0);
        }
        assert_eq!(strays.into_inner(), 0);
    }

    #[test]
    fn a_job_has_ended_on_every_thread_when_run_returns() {
        let mut team = Team::new("test", 4);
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
