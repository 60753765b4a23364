//! A few threads that help with jobs of some tens of microseconds.
//!
//! A pool's scope waits for each of its tasks to be picked up, and waking a thread can take longer
//! than such a job. Here the caller does the job itself, and waits only for helpers that have joined in.
//!
//! On a busy machine Linux wakes a thread on its waker's core, and a whole team ends up on one. So the
//! cores are dealt into *seats*, each with a helper that keeps to it. Every caller takes the seat that it
//! is on, and that seat's helper sleeps. A helper that loses its core in the middle of a job is lent the caller's.
//!
//! No thread spins for long, since the thread that it waits for may have been moved behind it.

#![allow(clippy::disallowed_methods, reason = "no result depends on which thread did what")]

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, PoisonError, RwLock, RwLockWriteGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::real::system::hints::{self, SystemThread};

/// A helper on standby sleeps after this long without a job, since its caller has then stopped running.
const HELPER_PATIENCE: Duration = Duration::from_micros(250);
/// After its share of a job, a caller spins for this long and for half the time that the share took.
const CALLER_PATIENCE: Duration = Duration::from_micros(120);
/// How often a waiting thread looks for each time that it reads the clock.
const LOOKS: u32 = 256;
/// How many callers can be helped at once. Any more leave hardly a core for a helper.
const SLOTS: usize = 2;
const NO_CALLER: usize = 0;

type Job = &'static (dyn Fn(usize) + Sync);
type Errand = Box<dyn FnOnce() + Send>;

/// A number that no other living thread has.
fn this_thread() -> usize {
    thread_local!(static MARK: Cell<u8> = const { Cell::new(0) });
    MARK.with(|mark| std::ptr::from_ref(mark).addr())
}

#[derive(Default)]
struct Shared {
    slots: [Slot; SLOTS],
    /// Work that nobody waits for, until a helper takes it.
    errand: Mutex<Option<Errand>>,
    has_errand: AtomicBool,
    /// Counts the standbys, jobs and errands.
    calls: AtomicU64,
    seats: Vec<Seat>,
    has_ended: AtomicBool,
}

/// Where one caller at a time posts a job.
#[derive(Default)]
#[repr(align(128))]
struct Slot {
    /// The caller holds it until the job has ended.
    claim: Mutex<()>,
    /// A helper holds it for reading while it runs the job.
    job: RwLock<Option<Job>>,
    /// Counts the jobs.
    posted: AtomicU64,
}

#[derive(Default)]
struct Seat {
    /// It has none if the system doesn't tell them.
    cores: Vec<usize>,
    /// It has none if the system refused the thread.
    helper: OnceLock<(Thread, SystemThread)>,
    /// [`this_thread`] of the caller that was last seen on one of the cores, or [`NO_CALLER`].
    caller: AtomicUsize,
    /// Whether its helper is in each slot's job.
    is_working: OwnLine<[AtomicBool; SLOTS]>,
}

/// Keeps a value that one thread writes often away from what others read.
#[derive(Default)]
#[repr(align(128))]
struct OwnLine<T>(T);

impl Seat {
    fn has_caller(&self) -> bool {
        self.caller.load(Relaxed) != NO_CALLER
    }

    fn send_helper_to(&self, cores: &[usize]) {
        self.helper.get().inspect(|(_, helper)| helper.keep_to_cores(cores));
    }
}

/// Its threads end when it is dropped.
pub(crate) struct Team {
    shared: Arc<Shared>,
    helpers: Vec<Thread>,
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
        let start = |seat| {
            let (shared, builder) = (shared.clone(), thread::Builder::new().name(name.into()));
            Some(builder.spawn(move || shared.help(seat)).ok()?.thread().clone())
        };
        let helpers = (0..threads).filter_map(start).collect();
        Team { shared, helpers }
    }

    /// Sends each helper back to its own cores.
    pub fn seat_helpers(&self) {
        self.shared.seats.iter().for_each(|seat| seat.send_helper_to(&seat.cores));
    }
}

impl Drop for Team {
    fn drop(&mut self) {
        self.shared.has_ended.store(true, Relaxed);
        self.shared.calls.fetch_add(1, Release);
        self.helpers.iter().for_each(Thread::unpark);
    }
}

/// One thread's use of a team. It gives up its seat when it is dropped.
pub(crate) struct Call(Arc<Team>);

impl Call {
    pub fn new(team: Arc<Team>) -> Rc<Call> {
        Rc::new(Call(team))
    }

    /// Wakes the helpers, for jobs that are about to come from this thread.
    pub fn stand_by(self: Rc<Call>) -> Standby {
        self.0.shared.call();
        // A wake-up costs tens of microseconds, so the first helper wakes the others.
        self.0.shared.free_helpers().take(1).for_each(Thread::unpark);
        Standby(self)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.0.shared.leave_seat();
    }
}

/// Keeps a team's helpers awake between jobs. They sleep as soon as the last one is dropped.
#[must_use]
pub struct Standby(Rc<Call>);

impl Standby {
    fn shared(&self) -> &Shared {
        &self.0.0.shared
    }

    /// How many threads may run a job, with the caller's.
    pub fn threads(&self) -> usize {
        self.shared().seats.len()
    }

    /// Runs `job` on this thread, and on each helper that is ready before it has ended here. It is
    /// given the number of the thread's seat.
    #[allow(unsafe_code)]
    pub fn run(&self, job: &(dyn Fn(usize) + Sync)) {
        let shared = self.shared();
        let claim = |slot: usize| Some((slot, shared.slots[slot].claim.try_lock()?));
        let Some((slot, _claim)) = (0..SLOTS).find_map(claim) else {
            return job(shared.take_seat());
        };
        // SAFETY: helpers use the job only while they hold the lock for reading. `Posted` takes it
        // back under the lock for writing before this function returns or unwinds.
        let lasting = unsafe { std::mem::transmute::<&(dyn Fn(usize) + Sync), Job>(job) };
        let _posted = Posted { shared, slot, since: Instant::now() };
        shared.set(slot, Some(lasting), CALLER_PATIENCE);
        shared.slots[slot].posted.fetch_add(1, Release);
        let seat = shared.call();
        shared.free_helpers().for_each(Thread::unpark);
        job(seat);
    }

    /// Leaves an `errand` to the next helper that is awake. If the last one is still waiting, this
    /// thread does the new one itself.
    pub fn delegate(&self, errand: impl FnOnce() + Send + 'static) {
        match self.shared().errand.try_lock().filter(|waiting| waiting.is_none()) {
            Some(mut waiting) => *waiting = Some(Box::new(errand)),
            None => errand(),
        }
        self.shared().has_errand.store(true, Release);
        self.shared().call();
    }

    /// Lets the helpers sleep until this thread's next job, whatever other standbys it has.
    pub fn pause(&self) {
        self.shared().leave_seat();
    }
}

/// Takes a job back when it is dropped.
struct Posted<'a> {
    shared: &'a Shared,
    slot: usize,
    since: Instant,
}

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        self.shared.set(self.slot, None, CALLER_PATIENCE + self.since.elapsed() / 2);
    }
}

impl Shared {
    fn set(&self, slot: usize, job: Option<Job>, patience: Duration) {
        let free = spin(patience, || true, || self.slots[slot].job.try_write().ok());
        *free.unwrap_or_else(|| self.lend_core(slot)) = job;
    }

    /// Sleeps until the helpers have left a slot's job. They are late, so they have probably stopped
    /// running, and they get this thread's core meanwhile.
    fn lend_core(&self, slot: usize) -> RwLockWriteGuard<'_, Option<Job>> {
        let late =
            Vec::from_iter(self.seats.iter().filter(|it| it.is_working.0[slot].load(Relaxed)));
        self.take_seat();
        let core = hints::current_core();
        late.iter().for_each(|seat| seat.send_helper_to(core.as_slice()));
        let job = self.slots[slot].job.write().unwrap_or_else(PoisonError::into_inner);
        late.iter().for_each(|seat| seat.send_helper_to(&seat.cores));
        self.take_seat();
        job
    }

    /// Tells the helpers that are awake to look for work, and returns this thread's seat.
    fn call(&self) -> usize {
        let seat = self.take_seat();
        self.calls.fetch_add(1, Release);
        seat
    }

    /// The seat whose core this thread is on, if the system tells.
    fn current_seat(&self) -> Option<usize> {
        let core = hints::current_core()?;
        self.seats.iter().position(|seat| seat.cores.contains(&core))
    }

    fn take_seat(&self) -> usize {
        let seat = self.current_seat().unwrap_or(0);
        if self.seats[seat].caller.load(Relaxed) != this_thread() {
            self.leave_seat();
            self.seats[seat].caller.store(this_thread(), Relaxed);
        }
        seat
    }

    fn leave_seat(&self) {
        for seat in &self.seats {
            _ = seat.caller.compare_exchange(this_thread(), NO_CALLER, Relaxed, Relaxed);
        }
    }

    /// The helpers of the seats that have no caller.
    fn free_helpers(&self) -> impl Iterator<Item = &Thread> {
        let free = self.seats.iter().filter(|seat| !seat.has_caller());
        free.filter_map(|seat| Some(&seat.helper.get()?.0))
    }

    /// Whether a seat's helper has a caller to help, and is in no caller's way.
    fn is_wanted(&self, seat: usize) -> bool {
        let used = [seat, self.current_seat().unwrap_or(seat)];
        self.seats.iter().any(Seat::has_caller)
            && !used.iter().any(|&at| self.seats[at].has_caller())
    }

    fn help(&self, seat: usize) {
        let Seat { cores, helper, .. } = &self.seats[seat];
        helper.get_or_init(|| (thread::current(), SystemThread::current())).1.keep_to_cores(cores);
        let mut seen = [0; SLOTS];
        loop {
            let calls = self.calls.load(Acquire);
            if self.has_ended.load(Relaxed) {
                return;
            }
            if self.is_wanted(seat) {
                self.run_errand();
                for (slot, seen) in seen.iter_mut().enumerate() {
                    let posted = self.slots[slot].posted.load(Acquire);
                    if std::mem::replace(seen, posted) != posted {
                        self.join_job(slot, seat);
                    }
                }
            }
            self.wait_for_call(seat, calls);
        }
    }

    fn run_errand(&self) {
        let is_own = self.has_errand.load(Relaxed) && self.has_errand.swap(false, Acquire);
        let errand = is_own.then(|| self.errand.lock().take()).flatten();
        errand.into_iter().for_each(survive);
    }

    fn join_job(&self, slot: usize, seat: usize) {
        let is_working = &self.seats[seat].is_working.0[slot];
        is_working.store(true, Relaxed);
        if let Ok(Some(job)) = self.slots[slot].job.try_read().as_deref() {
            survive(|| job(seat));
        }
        is_working.store(false, Relaxed);
    }

    /// Returns once there have been more than so many `calls`.
    fn wait_for_call(&self, seat: usize, calls: u64) {
        let news = || (self.calls.load(Acquire) != calls).then_some(());
        let may_spin = || {
            // Only a helper that can't tell whether it is in a caller's way yields, since background
            // work then keeps the core for milliseconds.
            if hints::current_core().is_none() {
                thread::yield_now();
            }
            self.is_wanted(seat)
        };
        if spin(HELPER_PATIENCE, may_spin, news).is_some() {
            return;
        }
        // A wake-up that came while the helper was awake ends a sleep at once, and is no call.
        thread::park();
        while news().is_none() {
            thread::park();
        }
        let mut helpers = self.free_helpers();
        let is_first = helpers.next().is_some_and(|first| first.id() == thread::current().id());
        if is_first && self.is_wanted(seat) {
            helpers.for_each(Thread::unpark);
        }
    }
}

/// A helper must outlast a panic, or its id could come to name another thread.
fn survive(work: impl FnOnce()) {
    _ = catch_unwind(AssertUnwindSafe(work));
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
    use std::sync::atomic::Ordering;

    use super::*;

    fn team_of(threads: usize) -> Arc<Team> {
        Arc::new(Team::new("test", threads))
    }

    #[test]
    fn the_helpers_of_a_dropped_team_end() {
        let team = team_of(4);
        let shared = Arc::downgrade(&team.shared);
        Call::new(team).stand_by().run(&|_| thread::yield_now());
        while shared.strong_count() > 0 {
            thread::yield_now();
        }
    }

    #[test]
    fn a_helper_that_stops_in_a_job_is_waited_for_and_gets_its_own_cores_back() {
        let (team, caller) = (team_of(2), thread::current().id());
        let (standby, shared) = (Call::new(team.clone()).stand_by(), team.shared.clone());
        let [running, ended, strays] = [0; 3].map(AtomicUsize::new);
        for round in 0..40 {
            standby.run(&|seat| {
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
        run_counted_jobs(&team_of(4));
    }

    fn run_counted_jobs(team: &Arc<Team>) {
        let standby = Call::new(team.clone()).stand_by();
        for tasks in (0..2000).map(|round| round % 50) {
            let (next, done) = (AtomicUsize::new(0), AtomicUsize::new(0));
            standby.run(&|_| {
                while next.fetch_add(1, Ordering::Relaxed) < tasks {
                    thread::yield_now();
                    done.fetch_add(1, Ordering::Relaxed);
                }
            });
            assert_eq!(done.into_inner(), tasks);
        }
    }

    #[test]
    fn jobs_of_more_callers_than_slots_each_end_before_their_own_run_returns() {
        let team = team_of(4);
        thread::scope(|scope| {
            for _ in 0..=SLOTS {
                scope.spawn(|| run_counted_jobs(&team));
            }
        });
    }

    #[test]
    fn each_errand_is_done_once() {
        let (team, done) = (team_of(2), Arc::new(AtomicUsize::new(0)));
        let standby = Call::new(team.clone()).stand_by();
        for done in std::iter::repeat_n(done.clone(), 1000) {
            standby.delegate(move || _ = done.fetch_add(1, Ordering::SeqCst));
            standby.run(&|_| thread::yield_now());
        }
        // On one core, no helper is ever wanted.
        team.shared.errand.lock().take().into_iter().for_each(survive);
        while Arc::strong_count(&done) > 1 {
            thread::yield_now();
        }
        assert_eq!(done.load(Ordering::SeqCst), 1000);
    }
}
