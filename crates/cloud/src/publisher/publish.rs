//! Following a region's log, and committing each edition by create-if-absent.

use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_protocol::Manifest;
use tokio::sync::SemaphorePermit;

use super::Publication;
use super::draft::Draft;
use super::edition::Edition;
use super::outline::Outline;
use crate::log::{Body, Tip};
use crate::region::history::{Change, Commit, History};
use crate::{Error, Result};

/// A region needs its first epoch once it has records for this many cells.
pub(super) const OUTGROWN: u64 = 8;
/// It needs a new one early once a cell has doubled, and has this many times the usual records.
const SWOLLEN: u64 = 32;
/// The most reads of the log that go into an edition with no new version.
const MOST_READS: usize = 16;

/// What a region has published.
#[derive(Clone, Debug)]
pub(crate) struct Published {
    pub manifest: Manifest,
    /// The last log slot that it took in. The publisher never needs this or an earlier one again.
    pub slot: u64,
    /// Its cells have grown so far past their size that it needs a new epoch.
    pub outgrown: bool,
    /// The recall that it loses to its codes, once it is large enough to be measured.
    pub code_loss: Option<f32>,
    /// How fast its devices have had to download to keep up, over the last six hours or so.
    pub download_bytes_per_s: f64,
}

/// An edition, as the tip of the chain.
#[derive(Clone)]
pub(super) struct Newest(Arc<Tip<Edition>>);

impl std::ops::Deref for Newest {
    type Target = Edition;

    fn deref(&self) -> &Edition {
        &self.0.state
    }
}

impl Publication {
    /// What is published, from memory if that covers `version`, and else from the store.
    pub async fn published(&self, version: u64) -> Result<Published> {
        Ok(self.describe(&*self.covering(version).await?))
    }

    /// Publishes until `version` is covered or the log ends.
    pub async fn publish(&self, history: &dyn History, version: u64) -> Result<Published> {
        if let Some(edition) = self.seen().filter(|seen| seen.manifest.version >= version) {
            return Ok(self.describe(&edition));
        }
        let _alone = self.drafting.lock().await;
        let mut edition = self.covering(version).await?;
        while edition.manifest.version < version {
            match self.advance(history, &edition, version).await {
                Ok((next, false)) => return Ok(self.describe(&next)),
                Ok((next, true)) => edition = next,
                Err(error) => edition = self.newer_if_gone(&edition, error).await?,
            }
        }
        Ok(self.describe(&edition))
    }

    /// Waits until an epoch could be published at once. Later writes wait behind one that is logged.
    pub async fn turn_for_epoch(&self) -> Result<Option<SemaphorePermit<'_>>> {
        let shared = &self.blobs.shared;
        if !self.is_large(&*self.covering(0).await?) {
            return Ok(None);
        }
        let turn = shared.rollouts.acquire().await.ok();
        drop(shared.large_jobs.acquire().await);
        Ok(turn)
    }

    fn is_large(&self, edition: &Edition) -> bool {
        edition.record_bytes > self.blobs.shared.tuning.batch_bytes as u64
    }

    /// Publishes some of the log after `edition`, and says whether there may be more to do.
    async fn advance(
        &self,
        history: &dyn History,
        edition: &Newest,
        version: u64,
    ) -> Result<(Newest, bool)> {
        let (shared, mut edition) = (&self.blobs.shared, edition.clone());
        let (mut commits, mut has_more) = (Vec::<Commit>::new(), version < u64::MAX);
        // Held captures make no version, and may come faster than this reads.
        for _ in 0..MOST_READS {
            let more = history.after(commits.last().map_or(edition.slot, |last| last.slot)).await?;
            if more.is_empty() {
                has_more = false;
                break;
            }
            commits.extend(more);
            if commits.last().is_some_and(|last| last.version > edition.manifest.version) {
                has_more = true;
                break;
            }
        }

        let mut rest = commits.as_slice();
        while !rest.is_empty() {
            let commits = rest.split_off(..self.one_editions_worth(rest)).expect("it is within");
            let is_large = match &commits[0].changes[..] {
                [(_, Change::Import { parts })] => parts.len() > 1,
                [(_, Change::Epoch(_))] => self.is_large(&edition),
                _ => false,
            };
            let _turn =
                if is_large { &shared.large_jobs } else { &shared.small_jobs }.acquire().await;
            let mut draft =
                Draft::new(&self.blobs, &edition, commits[commits.len() - 1].version).await?;
            draft.apply(commits, &self.parts).await?;
            match self.commit(&edition, draft).await? {
                Some(next) => edition = next,
                None => return Ok((self.refresh().await?, true)),
            }
        }
        Ok((edition, has_more))
    }

    /// How many of the first `commits` go into one edition, so that its pack is about one step.
    fn one_editions_worth(&self, commits: &[Commit]) -> usize {
        let shared = &self.blobs.shared;
        let pack_bytes = |(_, change): &(u64, Change)| match change {
            Change::Upsert(given) | Change::Share(given) => {
                given.id.len() + given.payload.len() + shared.space.width()
            }
            _ => size_of::<Key>(),
        };
        let mut bytes = 0;
        let fits = |commit: &&Commit| {
            bytes += commit.changes.iter().map(pack_bytes).sum::<usize>() as u64;
            bytes <= shared.tuning.step_bytes && !is_whole(commit)
        };
        commits.iter().take_while(fits).count().max(1)
    }

    /// Makes `draft` the edition after `parent`, unless another node has made one.
    pub(super) async fn commit(&self, parent: &Newest, draft: Draft) -> Result<Option<Newest>> {
        let (edition, outline) = draft.finish().await?;
        let committed = self.chain.append(&parent.0, edition, Body::default()).await?.map(Newest);
        if let Some(edition) = &committed {
            Outline::forget(&self.blobs, parent);
            outline.remember(&self.blobs, edition);
        }
        Ok(committed)
    }

    /// The newest edition in the store.
    pub(super) async fn refresh(&self) -> Result<Newest> {
        self.chain.refresh().await.map(Newest)
    }

    fn seen(&self) -> Option<Newest> {
        self.chain.seen().map(Newest)
    }

    /// The edition in memory if it has `version`, and else the newest, which may still not.
    pub(super) async fn covering(&self, version: u64) -> Result<Newest> {
        match self.seen() {
            Some(edition) if edition.manifest.version >= version => Ok(edition),
            _ => self.refresh().await,
        }
    }

    /// After reading `edition` has failed: a newer one to try, if that one was merely collected.
    pub(super) async fn newer_if_gone(&self, edition: &Edition, error: Error) -> Result<Newest> {
        let Error::Gone(cause) = error else { return Err(error) };
        let newest = self.refresh().await?;
        if newest.number == edition.number { Err(Error::Damaged(cause)) } else { Ok(newest) }
    }

    /// Reads an edition that covers `version`, and a newer one if that is collected meanwhile.
    pub(super) async fn reading<T, F: Future<Output = Result<T>>>(
        &self,
        version: u64,
        read: impl Fn(Newest) -> F,
    ) -> Result<T> {
        let mut edition = self.covering(version).await?;
        loop {
            match read(edition.clone()).await {
                Err(error) => edition = self.newer_if_gone(&edition, error).await?,
                done => return done,
            }
        }
    }

    fn describe(&self, edition: &Edition) -> Published {
        let (at_first, now) = edition.largest_cell;
        let times = if edition.centroids.is_some() { SWOLLEN } else { OUTGROWN };
        let most = times * self.blobs.shared.tuning.cell_records;
        Published {
            manifest: edition.manifest.clone(),
            slot: edition.slot,
            code_loss: edition.codes.loss,
            download_bytes_per_s: edition
                .pack_bytes_per_s(self.blobs.shared.context.host.clock.unix_ms()),
            outgrown: u64::from(now) > most.max(2 * u64::from(at_first)),
        }
    }
}

/// Whether a commit concerns the whole region, and so gets an edition to itself.
fn is_whole(commit: &Commit) -> bool {
    matches!(
        commit.changes[..],
        [(_, Change::Import { .. } | Change::Epoch(_) | Change::Restore | Change::Clear)]
    )
}
