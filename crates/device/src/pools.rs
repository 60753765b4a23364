//! The threads that heavy computation runs on.
//!
//! They are the device's own. The global pool may be the app's, or have no threads left after a fork.

use std::sync::{Arc, OnceLock};
use std::{panic, thread};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// A pool with a thread for each core, which starts when it is first needed.
#[derive(Debug, Default)]
pub struct WidePool(OnceLock<Option<Arc<ThreadPool>>>);

impl WidePool {
    /// There is none if the system refuses the threads.
    #[allow(clippy::disallowed_methods, reason = "it is asked for only on a host with threads")]
    pub fn get(&self) -> Option<Arc<ThreadPool>> {
        let builder = || ThreadPoolBuilder::new().thread_name(|_| "cellsync-build".into());
        self.0.get_or_init(|| builder().build().ok().map(Arc::new)).clone()
    }

    pub fn has_this_thread(&self) -> bool {
        self.0.get().and_then(Option::as_ref).is_some_and(|it| it.current_thread_index().is_some())
    }
}

/// Runs `work` on `pool`, while the calling thread does nothing else.
#[allow(clippy::disallowed_methods, reason = "only a host with threads has a pool")]
pub fn run_on<T: Send>(pool: &ThreadPool, work: impl FnOnce() -> T + Send) -> T {
    if rayon::current_thread_index().is_none() || pool.current_thread_index().is_some() {
        return pool.install(work);
    }
    // A thread of another pool would run that pool's next task while it waits, with our locks held.
    let mut work = Some(work);
    let mut install = || pool.install(work.take().expect("it is called once"));
    let joined = thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, &mut install).map(|thread| thread.join())
    });
    joined.unwrap_or_else(|_| Ok(install())).unwrap_or_else(|panic| panic::resume_unwind(panic))
}
