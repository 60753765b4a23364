//! Has each caller's further requests wait, so that no one of them takes all of a node's turns.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A queue for each name that is in use.
#[derive(Default)]
pub(crate) struct Turns(Mutex<BTreeMap<String, Weak<Semaphore>>>);

impl Turns {
    /// Waits until `name` has fewer than `limit` turns, which must be the same in each call.
    pub async fn take(&self, name: &str, limit: usize) -> Option<OwnedSemaphorePermit> {
        self.queue(name, limit).acquire_owned().await.ok()
    }

    fn queue(&self, name: &str, limit: usize) -> Arc<Semaphore> {
        let mut queues = self.0.lock();
        queues.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            if queues.len().is_power_of_two() {
                queues.retain(|_, queue| queue.strong_count() > 0);
            }
            let queue = Arc::new(Semaphore::new(limit));
            queues.insert(name.into(), Arc::downgrade(&queue));
            queue
        })
    }
}
