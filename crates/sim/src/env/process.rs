//! One life of a simulated machine's process, which can be paused and killed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Whatever a process sends or receives passes through [`Process::wait_until_running`], so a pause
/// holds it between any two of its dealings with the world.
#[derive(Clone, Debug, Default)]
pub(crate) struct Process {
    death: CancellationToken,
    paused_until: Arc<Mutex<Option<Instant>>>,
    calls: Arc<AtomicUsize>,
}

/// Marks a call as under way until it is dropped.
pub(crate) struct Call(Arc<AtomicUsize>);

impl Drop for Call {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Process {
    /// Runs `work` until it ends, or the process does.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.death.cancelled() => None,
            done = work => Some(done),
        }
    }

    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let process = self.clone();
        tokio::spawn(async move { process.run(work).await });
    }

    /// Waits out a pause. A dead process never gets another turn.
    pub async fn wait_until_running(&self) {
        let paused_until = *self.paused_until.lock();
        if let Some(deadline) = paused_until.filter(|&deadline| deadline > Instant::now()) {
            tokio::time::sleep_until(deadline).await;
        }
        if self.is_dead() {
            std::future::pending().await
        }
    }

    pub fn call(&self) -> Call {
        self.calls.fetch_add(1, Relaxed);
        Call(self.calls.clone())
    }

    pub fn is_mid_call(&self) -> bool {
        self.calls.load(Relaxed) > 0
    }

    pub fn pause(&self, time: Duration) {
        *self.paused_until.lock() = Some(Instant::now() + time);
    }

    pub fn kill(&self) {
        self.death.cancel();
    }

    pub fn is_dead(&self) -> bool {
        self.death.is_cancelled()
    }
}
