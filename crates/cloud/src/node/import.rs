//! Importing staged parts, which may need a new epoch first.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_admin::Imported;
use cellsync_protocol::Digest;
use cellsync_publisher::ImportIds;
use cellsync_region::history::{Change, History};
use cellsync_region::{Head, Replay, Ticket, Write};
use cellsync_store::Format;
use cellsync_store::overtaken;
use futures::FutureExt;

use super::Cloud;
use crate::control::Control;
use crate::{Error, Result};

/// How often an import is checked again because the region changed meanwhile.
const IMPORT_CHECKS: usize = 3;

/// Looks for an import's ids among the captures that are shared after its check. Checking it anew
/// for each, as for an upsert, would never end in a region whose tablets upload steadily.
struct ShareWatch {
    replay: Replay,
    request: Digest,
    /// There are none if it may overwrite.
    ids: Option<ImportIds>,
    checked_slot: AtomicU64,
}

impl ShareWatch {
    async fn check(self: Arc<Self>, head: Head) -> Result<()> {
        // Once a copy of the request has taken effect, later captures replace its records.
        let is_done = head.state.answer_to(self.request).is_some();
        let Some(ids) = self.ids.as_ref().filter(|_| !is_done) else { return Ok(()) };
        while let slot = self.checked_slot.load(Relaxed)
            && slot < head.slot
        {
            let mut commits = self.replay.after(slot).await.map_err(overtaken)?;
            commits.retain(|commit| commit.slot <= head.slot);
            for change in commits.iter().flat_map(|commit| &commit.changes).map(|it| &it.change) {
                if matches!(change, Change::Share(_) | Change::PackedShare(_)) {
                    change.id().map_or(Ok(()), |id| ids.check_lacks(id))?;
                }
            }
            let lost = || Error::Unavailable("the store has lost the end of a log".into());
            self.checked_slot.store(commits.last().ok_or_else(lost)?.slot, Relaxed);
        }
        Ok(())
    }
}

impl Cloud {
    /// Makes staged `parts` one version of `region`, and publishes it.
    pub async fn import(
        &self,
        control: &Control,
        region: &str,
        ticket: Ticket,
        parts: Vec<Digest>,
        overwrite: bool,
    ) -> Result<Imported> {
        let served = self.served(control, region)?;
        let _turn = served.publication.turn_for_import(&parts).await;
        let version = self.log_import(control, region, ticket, &parts, overwrite).await?;
        self.publish_import(control, region, &parts, version).await
    }

    /// Publishes the import that was logged as `version`.
    pub async fn publish_import(
        &self,
        control: &Control,
        region: &str,
        parts: &[Digest],
        version: u64,
    ) -> Result<Imported> {
        let served = self.served(control, region)?;
        served.publication.publish_import(version, served.publish(version)).await?;
        // The log holds only the parts' names, so an import is confirmed by its publication.
        if !served.publication.accepts(parts).await? {
            return Err(Error::Unavailable("the import's parts expired meanwhile".into()));
        }
        // A store that loses its last snapshots must still show that the import can't be skipped.
        if self.context.store.format() >= Format::Fourth {
            served.log().submit(Write::ImportPublished(version)).await?;
        }
        // Later writes may be published by now, and every copy of the request gets one answer.
        let count = served.publication.count_at(version).await?.ok_or_else(|| {
            Error::AnswerLost("the version that it made is no longer kept".into())
        })?;
        Ok(Imported { version, count })
    }

    async fn log_import(
        &self,
        control: &Control,
        region: &str,
        ticket: Ticket,
        parts: &[Digest],
        overwrite: bool,
    ) -> Result<u64> {
        let (vectors, served) = (self.vectors(control)?, self.served(control, region)?);
        for attempt in 0..IMPORT_CHECKS {
            // In a region that is written steadily, no check would ever stay true for long enough.
            let _pause = if attempt > 0 { Some(served.backlog.pause().await) } else { None };
            let (head, _) = served.catch_up().await?;
            let ids = match served.publication.check_import(parts, overwrite).await {
                Ok(ids) => ids,
                // What it collides with may be an earlier copy of this very request.
                Err(error) => {
                    return served.log().head().await?.state.answer_to(ticket.request).ok_or(error);
                }
            };
            let watch = Arc::new(ShareWatch {
                replay: served.replay.clone(),
                request: ticket.request,
                ids: (!overwrite).then_some(ids),
                checked_slot: head.slot.into(),
            });
            let control = self.prepare(control, region, None).await?;
            let regions: Vec<String> = control.regions.iter().cloned().collect();
            let epoch = vectors.publisher.epoch_for_import(&regions, region, parts).await?;
            self.follow_epoch(region, epoch).await?;

            // Now, so that little is left to read while the region's other writes wait.
            watch.clone().check(served.log().seen().await?).await?;
            // The log has only the parts' names, so any device's ids may be among them.
            let times = self.highest_times(&control, control.devices.keys(), Some(region)).await?;
            let write = Write::Import {
                times,
                ticket,
                parts: parts.into(),
                checked_at: (!overwrite).then_some(head.state.version),
                may_revive: control.default_captures.is_none(),
                precondition: Box::new(move |head| watch.clone().check(head).boxed()),
            };
            if let Some(version) = served.log().submit(write).await?.version {
                return Ok(version);
            }
        }
        Err(Error::Unavailable(format!("{region} keeps changing while the import is checked")))
    }
}
