//! A region as a node serves it: its log, and the publication that follows behind.

use std::sync::Arc;

use bytes::Bytes;
use cellsync_protocol::Digest;
use cellsync_protocol::v2::Timestamp;
use cellsync_publisher::{Goal, Publication, Published};
use cellsync_region::history::RawRecord;
use cellsync_region::{DeviceWrite, Head, Loss, PublishedIds, Region, Replay};
use cellsync_store::context::{Context, stopped};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Vectors;
use super::changes::Backlog;
use super::overdue::erase_overdue;
use crate::{Error, Result};

type Job = Shared<BoxFuture<'static, Result<Published>>>;

pub(crate) struct Served {
    pub(super) context: Arc<Context>,
    /// Has a note for each staged part of an import, named by the digest of what was sent.
    part_notes: Path,
    pub replay: Replay,
    pub publication: Arc<Publication>,
    /// The publishing that is under way. Callers wait for it together, and may give up.
    job: Mutex<Option<Job>>,
    pub(super) backlog: Backlog,
}

impl Served {
    pub fn new(
        context: Arc<Context>,
        vectors: &Vectors,
        name: &str,
        region: Arc<Region>,
    ) -> Served {
        let publication = vectors.publisher.region(name);
        let seen = publication.clone();
        // Its newest edition is mostly in memory.
        region.guard_end(move || {
            let seen = seen.clone();
            async move { Ok(seen.published(0).await?.slot) }.boxed()
        });
        let replay = Replay {
            region,
            collection: vectors.collection.clone(),
            cache: vectors.publisher.cache(),
        };
        Served {
            backlog: Backlog::new(context.tuning.publish.backlog_records),
            context,
            part_notes: Path::from_iter(["regions", name, "parts"]),
            replay,
            publication,
            job: Mutex::default(),
        }
    }

    pub fn log(&self) -> &Arc<Region> {
        &self.replay.region
    }

    /// See [`Replay::log_resend`].
    pub async fn log_resend(&self, write: Arc<dyn DeviceWrite>, loss: Loss) -> Result<Head> {
        self.replay.log_resend(write, loss, self, self.backlog.pause()).await
    }

    /// Tells the log which of its rollbacks have changed nothing, at least up to `version`. A damaged
    /// publication says nothing.
    pub async fn note_skipped_rollbacks(&self, version: u64) -> Result<()> {
        match self.publication.skipped_rollbacks(version).await {
            Err(Error::Damaged(_)) => Ok(()),
            skipped => skipped.map(|versions| self.log().set_skipped_rollbacks(versions)),
        }
    }

    /// Publishes every write that was confirmed before this call.
    pub async fn catch_up(self: &Arc<Self>) -> Result<(Head, Published)> {
        let head = self.log().head().await?;
        let published = self.publish(head.state.version).await?;
        Ok((head, published))
    }

    /// Publishes `version`, which the log has reached. The work goes on if the caller gives up.
    pub async fn publish(self: &Arc<Self>, version: u64) -> Result<Published> {
        self.reach(Goal::Version(version)).await
    }

    /// Fails while damage keeps the region's confirmed writes from being published.
    pub(super) async fn check_publishable(self: &Arc<Self>) -> Result<()> {
        match self.publication.is_stopped() {
            true => self.catch_up().await.map(drop),
            false => Ok(()),
        }
    }

    /// Takes in all that is logged now, even what makes no version, so that it can be collected.
    pub async fn publish_all(self: &Arc<Self>) -> Result<Published> {
        self.reach(Goal::Slot(self.log().head().await?.slot)).await
    }

    /// Waits for no more publishing than `goal` takes, whatever others have asked for since.
    async fn reach(self: &Arc<Self>, goal: Goal) -> Result<Published> {
        let publish = async {
            loop {
                let (job, own) = self.join_or_start(goal);
                let published = job.await?;
                if own {
                    return Ok(published);
                }
                if let Some(published) = self.publication.reached(goal) {
                    return Ok(published);
                }
            }
        };
        tokio::select! {
            biased;
            published = self.publication.until_reached(goal) => Ok(published),
            outcome = publish => outcome,
        }
    }

    /// Checks and stores one part of an import, and returns its name.
    pub async fn stage(&self, body: Bytes) -> Result<Digest> {
        let sent = body.clone();
        let digest = self.context.host.offload(move || Digest::of(&sent)).await;
        let part = self.publication.stage(body).await?;
        self.context.store.put_value(&self.part_note(digest), &part).await?;
        Ok(part)
    }

    /// The name of a part with this digest, if an earlier attempt at an import left one.
    pub async fn staged(&self, digest: Digest) -> Result<Option<Digest>> {
        self.noted_part(&self.part_note(digest)).await
    }

    /// Removes the notes of parts that have expired.
    pub async fn collect_part_notes(&self) -> Result<()> {
        for note in self.context.store.list(&self.part_notes).await? {
            if self.noted_part(&note.location).await?.is_none() {
                self.context.store.delete(&note.location).await?;
            }
        }
        Ok(())
    }

    async fn noted_part(&self, note: &Path) -> Result<Option<Digest>> {
        let Some(part) = self.context.store.get_value(note).await? else { return Ok(None) };
        Ok(self.publication.is_staged(part).await?.then_some(part))
    }

    fn part_note(&self, digest: Digest) -> Path {
        self.part_notes.clone().join(digest.to_string())
    }

    fn join_or_start(self: &Arc<Self>, goal: Goal) -> (Job, bool) {
        let mut job = self.job.lock();
        if let Some(job) = job.as_ref() {
            return (job.clone(), false);
        }
        let (served, (sender, outcome)) = (self.clone(), oneshot::channel());
        self.context.spawn(async move {
            // As a task of its own, so that even a panic ends the job.
            let (publication, replay) = (served.publication.clone(), served.replay.clone());
            let context = served.context.clone();
            let publish = async move {
                if let Err(error) = Box::pin(erase_overdue(&context, &publication, &replay)).await {
                    tracing::warn!(%error, "couldn't erase what is overdue");
                }
                publication.publish(&replay, goal).await
            };
            let published = served.context.detach(publish).await.flatten();
            served.job.lock().take();
            _ = sender.send(published);
        });
        let outcome = outcome.map(|outcome| outcome.unwrap_or_else(|_| Err(stopped())));
        (job.insert(outcome.boxed().shared()).clone(), true)
    }
}

#[async_trait::async_trait]
impl PublishedIds for Served {
    async fn imported(self: Arc<Self>, version: u64, ids: Vec<String>) -> Result<Vec<String>> {
        if ids.is_empty() {
            return Ok(ids);
        }
        self.publish(version).await?;
        self.publication.touched_in(version, &ids).await
    }

    async fn imported_records(&self, parts: &[Digest], ids: &[&str]) -> Result<Vec<RawRecord>> {
        self.publication.imported_records(parts, ids).await
    }

    async fn beaten(
        self: Arc<Self>,
        version: u64,
        adds: Vec<(String, Timestamp)>,
    ) -> Result<Vec<String>> {
        self.publish(version).await?;
        self.publication.beaten(version, &adds).await
    }
}

#[cfg(test)]
mod tests;
