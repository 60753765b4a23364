//! What every part of a node shares.

use std::sync::Arc;

use cellsync_host::Host;
use object_store::ObjectStore;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::store::Store;
use crate::{Error, Result, Tuning};

/// A node's surroundings, and the owner of its tasks.
#[derive(Debug)]
pub(crate) struct Context {
    /// The node's name in its cluster.
    pub name: String,
    pub host: Host,
    pub store: Store,
    pub tuning: Tuning,
    killed: CancellationToken,
}

impl Context {
    pub fn new(name: &str, host: Host, objects: Arc<dyn ObjectStore>, tuning: Tuning) -> Arc<Self> {
        let store = Store::new(objects, tuning.store_timeout);
        Arc::new(Context { name: name.into(), host, store, tuning, killed: Default::default() })
    }

    /// Starts a task that ends, at the latest, when the node is killed.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.until_killed(task));
    }

    /// Runs `work` to its end, even if the caller stops waiting for it.
    pub async fn detach<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        let (sender, outcome) = oneshot::channel();
        self.spawn(async move { drop(sender.send(work.await)) });
        outcome.await.map_err(|_| stopped())
    }

    /// Runs `work` until it ends or the node is killed, after which it takes no further step.
    pub fn until_killed<F: Future>(
        &self,
        work: F,
    ) -> impl Future<Output = Option<F::Output>> + use<F> {
        let killed = self.killed.clone();
        async move {
            tokio::select! {
                biased;
                () = killed.cancelled() => None,
                outcome = work => Some(outcome),
            }
        }
    }

    pub fn kill(&self) {
        self.killed.cancel();
    }
}

/// The error of work that the node dropped.
pub(crate) fn stopped() -> Error {
    Error::Unavailable("the node stopped before it finished".into())
}
