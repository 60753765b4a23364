//! Sharing a long search among the cores. The result doesn't depend on who did which chunk.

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

/// The output of some chunks.
pub(super) trait Merge: Default + Send {
    /// Adds that of the chunks that follow.
    fn merge(&mut self, later: Self);
}

impl<T: Send> Merge for Vec<T> {
    fn merge(&mut self, mut later: Vec<T>) {
        self.append(&mut later);
    }
}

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

    /// Runs `work` on each of `chunks`. `tools/model_arm.py` looks for this function in a trace.
    #[inline(never)]
    pub fn run<T: Sync, Out: Merge>(
        &mut self,
        chunks: std::slice::Chunks<'_, T>,
        out: &mut Out,
        work: impl Fn(&[T], &mut Out) + Sync,
    ) {
        let Some(team) = self.team.as_mut().filter(|_| chunks.len() > 1) else {
            return chunks.for_each(|chunk| work(chunk, out));
        };
        let next = AtomicUsize::new(0);
        let done = Vec::from_iter(chunks.clone().map(|_| Mutex::new(None)));
        team.run(&|| {
            loop {
                let at = next.fetch_add(1, Ordering::Relaxed);
                let Some(chunk) = chunks.clone().nth(at) else { break };
                let mut out = Out::default();
                work(chunk, &mut out);
                *done[at].lock() = Some(out);
            }
        });
        for later in done {
            out.merge(later.into_inner().expect("a helper panicked"));
        }
    }
}
