//! Sharing a long scan among the cores. The result doesn't depend on who did which chunk.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A tablet has four cores, and more would only wait for memory.
const MOST_HELPERS: usize = 3;

/// The search's own threads, so that it never queues behind upkeep. They start with the first long
/// scan. A search that finds them in use goes on alone.
static HELPERS: LazyLock<Option<Mutex<ThreadPool>>> = LazyLock::new(|| {
    let spare_cores = std::thread::available_parallelism().ok()?.get() - 1;
    let builder = ThreadPoolBuilder::new().thread_name(|_| "cellsync-search".into());
    let builder = (spare_cores > 0).then(|| builder.num_threads(spare_cores.min(MOST_HELPERS)))?;
    builder.build().ok().map(Mutex::new)
});

/// The output of some chunks.
pub(super) trait Merge: Default + Send {
    /// Adds that of the chunks that follow.
    fn merge(&mut self, later: Self);
}

/// Runs `work` on each of `chunks`, with the helpers if the job `is_long`.
pub(super) fn run<T: Sync, Out: Merge>(
    chunks: std::slice::Chunks<'_, T>,
    is_long: bool,
    out: &mut Out,
    work: impl Fn(&[T], &mut Out) + Sync,
) {
    // A thread of another pool is one of many that are busy, and would take up that pool's jobs as
    // it waited, in the middle of this search.
    let is_shared = is_long && rayon::current_thread_index().is_none();
    let Some(pool) = is_shared.then(|| HELPERS.as_ref()?.try_lock()).flatten() else {
        return chunks.for_each(|chunk| work(chunk, out));
    };
    let (next, done) = (AtomicUsize::new(0), Mutex::new(Vec::with_capacity(chunks.len())));
    let take_chunks = || {
        loop {
            let at = next.fetch_add(1, Ordering::Relaxed);
            let Some(chunk) = chunks.clone().nth(at) else { break };
            let mut out = Out::default();
            work(chunk, &mut out);
            done.lock().push((at, out));
        }
    };
    pool.in_place_scope(|scope| {
        (0..pool.current_num_threads()).for_each(|_| scope.spawn(|_| take_chunks()));
        take_chunks();
    });
    let mut done = done.into_inner();
    done.sort_unstable_by_key(|&(at, _)| at);
    done.into_iter().for_each(|(_, later)| out.merge(later));
}
