//! Sharing a long search among the cores. The result doesn't depend on who did which job.

use std::sync::atomic::{AtomicUsize, Ordering};

use cellsync_host::{Standby, Teams};
use parking_lot::{Mutex, MutexGuard};

/// A tablet has four cores, and more would only wait for memory.
const MOST_THREADS: usize = 4;

/// A long search is cut into this many shares, however many threads there are. They divide evenly among
/// four cores, and among the three that a sync leaves.
pub(super) const SHARES: usize = 12;

/// The searches' own threads, so that they never queue behind upkeep. They start with the first long one.
static TEAMS: Teams = Teams::new("cellsync-search", MOST_THREADS);

/// Has the helpers ready for a search that may turn out to be long, until the result is dropped. A thread
/// of a pool gets none, since it is one of many that are busy.
pub(super) fn stand_by() -> Option<Standby> {
    let is_pooled = rayon::current_thread_index().is_some();
    (!is_pooled).then(|| TEAMS.stand_by())?
}

/// Whoever does one search's work: at first, its own thread alone.
#[derive(Default)]
pub(crate) struct Workers {
    is_shared: bool,
    team: Option<Standby>,
}

impl Workers {
    /// Has the rest of the search cut into [`SHARES`], and calls in the helpers for them.
    pub fn share(&mut self) {
        self.is_shared = true;
        self.team = self.team.take().or_else(stand_by);
    }

    /// Lets the helpers sleep until the next job, since this thread is about to wait for the disk.
    pub fn pause(&self) {
        self.team.iter().for_each(Standby::pause);
    }

    /// Lets them sleep, and leaves all later jobs to this thread.
    pub fn dismiss(&mut self) {
        self.pause();
        self.team = None;
    }

    /// Has an `errand` done, and waits for it only if there is no helper.
    pub fn delegate(&self, errand: impl FnOnce() + Send + 'static) {
        match &self.team {
            Some(team) => team.delegate(errand),
            None => errand(),
        }
    }

    /// How many shares the work has.
    pub fn shares(&self) -> usize {
        if self.is_shared { SHARES } else { 1 }
    }

    /// Runs `work` on a chunk of `items` for each thread, and returns the results in order.
    pub fn map_chunks<Item: Sync, T: Send + Default>(
        &mut self,
        items: &[Item],
        work: impl Fn(&[Item]) -> T + Sync,
    ) -> Vec<T> {
        let threads = self.team.as_ref().map_or(1, Standby::threads);
        let chunks = Vec::from_iter(items.chunks(items.len().div_ceil(threads).max(1)));
        let mut results = Vec::from_iter(chunks.iter().map(|_| T::default()));
        self.run(&mut results, |at, result| *result = work(chunks[at]));
        results
    }

    /// Runs `work` on each of `jobs`, with its position. A thread takes the same positions every time,
    /// and then any that others have yet to. `tools/model_arm` looks for this function in a trace.
    #[inline(never)]
    pub fn run<Job: Send>(&mut self, jobs: &mut [Job], work: impl Fn(usize, &mut Job) + Sync) {
        let Some(team) = self.team.as_ref().filter(|_| jobs.len() > 1) else {
            return jobs.iter_mut().enumerate().for_each(|(at, job)| run_job(&work, at, job));
        };
        let (done, threads) = (AtomicUsize::new(0), team.threads());
        // A job stays locked once it is taken, so that looking for another writes to no shared memory.
        let jobs = Vec::from_iter(jobs.iter_mut().map(Mutex::new));
        team.run(&|thread| {
            let own = (thread..jobs.len()).step_by(threads);
            let free = own.chain((0..jobs.len()).rev()).filter(|&at| !jobs[at].is_locked());
            let taken = free.filter_map(|at| Some((at, MutexGuard::leak(jobs[at].try_lock()?))));
            let mut count = 0;
            for (at, job) in taken {
                run_job(&work, at, *job);
                count += 1;
            }
            done.fetch_add(count, Ordering::Relaxed);
        });
        assert_eq!(done.into_inner(), jobs.len(), "a helper panicked");
    }
}

/// `tools/model_arm` tells one job from the next by this function.
#[inline(never)]
fn run_job<Job>(work: &impl Fn(usize, &mut Job), at: usize, job: &mut Job) {
    work(at, job);
}
