//! Sharing a long search among the cores. The result doesn't depend on who did which job.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use cellsync_kernels::Team;
use parking_lot::{Mutex, MutexGuard};

/// A tablet has four cores, and more would only wait for memory.
const MOST_HELPERS: usize = 3;

/// The searches' own threads, so that they never queue behind upkeep. They start with the first long one.
static TEAM: LazyLock<Option<Mutex<Team>>> = LazyLock::new(|| {
    let helpers = (std::thread::available_parallelism().ok()?.get() - 1).min(MOST_HELPERS);
    (helpers > 0).then(|| Mutex::new(Team::new("cellsync-search", helpers)))
});

/// Whoever does one search's work: at first, its own thread alone.
#[derive(Default)]
pub(super) struct Workers {
    team: Option<MutexGuard<'static, Team>>,
}

impl Workers {
    /// Calls in the helpers, unless another search has them. A thread of a pool gets none, since it is
    /// one of many that are busy.
    pub fn call_helpers(&mut self) {
        if self.team.is_none() && rayon::current_thread_index().is_none() {
            self.team = TEAM.as_ref().and_then(Mutex::try_lock).inspect(|team| team.wake());
        }
    }

    /// Runs `work` on each of `jobs`. `tools/model_arm.py` looks for this function in a trace.
    #[inline(never)]
    pub fn run<Job: Send>(&mut self, jobs: &mut [Job], work: impl Fn(&mut Job) + Sync) {
        let Some(team) = self.team.as_mut().filter(|_| jobs.len() > 1) else {
            return jobs.iter_mut().for_each(work);
        };
        let (next, done) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let jobs = Vec::from_iter(jobs.iter_mut().map(Mutex::new));
        team.run(&|| {
            while let Some(job) = jobs.get(next.fetch_add(1, Ordering::Relaxed)) {
                work(&mut job.lock());
                done.fetch_add(1, Ordering::Relaxed);
            }
        });
        assert_eq!(done.into_inner(), jobs.len(), "a helper panicked");
    }
}
