//! A region as a node serves it: its log, and the publication that follows behind.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Result;
use crate::cloud::Vectors;
use crate::context::{Context, stopped};
use crate::publisher::{Publication, Published};
use crate::region::{Head, Region, Replay};

type Flight = Shared<BoxFuture<'static, Result<Published>>>;

pub(crate) struct Served {
    context: Arc<Context>,
    pub replay: Replay,
    pub publication: Arc<Publication>,
    /// The publishing that is under way. Callers wait for it together, and may give up.
    flight: Mutex<Option<Flight>>,
}

impl Served {
    pub fn new(
        context: Arc<Context>,
        vectors: &Vectors,
        name: &str,
        region: Arc<Region>,
    ) -> Served {
        let replay = Replay { region, collection: vectors.collection.clone() };
        Served {
            context,
            replay,
            publication: vectors.publisher.region(name),
            flight: Mutex::default(),
        }
    }

    pub fn log(&self) -> &Arc<Region> {
        &self.replay.region
    }

    /// Publishes every write that was confirmed before this call.
    pub async fn catch_up(self: &Arc<Self>) -> Result<(Head, Published)> {
        let head = self.log().head().await?;
        let published = self.publish(head.state.version).await?;
        Ok((head, published))
    }

    /// Publishes `version`, which the log has reached. The work goes on if the caller gives up.
    pub async fn publish(self: &Arc<Self>, version: u64) -> Result<Published> {
        loop {
            let (flight, own) = self.join_or_start(version);
            let published = flight.await?;
            if own || published.manifest.version >= version {
                return Ok(published);
            }
        }
    }

    /// Takes in the whole log, even the part that makes no version, so that it can be collected.
    pub async fn publish_all(self: &Arc<Self>) -> Result<Published> {
        self.publish(u64::MAX).await
    }

    fn join_or_start(self: &Arc<Self>, version: u64) -> (Flight, bool) {
        let mut flight = self.flight.lock();
        if let Some(flight) = flight.as_ref() {
            return (flight.clone(), false);
        }
        let (served, (sender, outcome)) = (self.clone(), oneshot::channel());
        self.context.spawn(async move {
            let published = served.publication.publish(&served.replay, version).await;
            served.flight.lock().take();
            _ = sender.send(published);
        });
        let outcome = outcome.map(|outcome| outcome.unwrap_or_else(|_| Err(stopped())));
        (flight.insert(outcome.boxed().shared()).clone(), true)
    }
}
