//! Importing staged parts, which may need a new epoch first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_admin::{CaptureMode, ImportPreview, Imported};
use cellsync_protocol::{Digest, check_name, split_capture_id};
use cellsync_publisher::ImportIds;
use cellsync_region::history::{Change, History};
use cellsync_region::{Head, Ticket, Write};
use cellsync_store::overtaken;
use futures::FutureExt;

use super::{Cloud, Served};
use crate::control::Control;
use crate::{Error, Result};

/// How often an import is checked again because the region changed meanwhile.
const IMPORT_CHECKS: usize = 3;

/// The most names before a slash that an import takes for tablets which may yet be enrolled. Each is
/// listed in its entry of the log.
const MAX_UNKNOWN_NAMES: usize = 10_000;

/// Looks for an import's ids among the captures that arrive after its check. Checking it anew
/// for each, as for an upsert, would never end in a region whose tablets upload steadily.
struct CaptureWatch {
    served: Arc<Served>,
    request: Digest,
    /// There are none if it may overwrite.
    ids: Option<ImportIds>,
    /// Those of them that a tablet may write.
    capture_ids: Vec<String>,
    checked_slot: AtomicU64,
}

impl CaptureWatch {
    async fn check(self: Arc<Self>, head: Head) -> Result<()> {
        // Once a copy of the request has taken effect, later captures replace its records.
        let is_done = head.state.answer_to(self.request).is_some();
        let Some(ids) = self.ids.as_ref().filter(|_| !is_done) else { return Ok(()) };
        self.served
            .check_not_held(&self.capture_ids, self.checked_slot.load(Relaxed), &head)
            .await?;
        while let slot = self.checked_slot.load(Relaxed)
            && slot < head.slot
        {
            let mut commits = self.served.replay.after(slot).await.map_err(overtaken)?;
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

impl Served {
    /// What importing `parts` would do.
    pub async fn preview_import(self: &Arc<Self>, parts: &[Digest]) -> Result<ImportPreview> {
        let ((head, _), mut ids) = (self.catch_up().await?, Vec::new());
        if head.state.may_hold_captures_from(1) {
            ids = self.staged_ids_of(parts, |name| head.state.devices.contains_key(name)).await?;
        }
        let held = self.replay.live_among(&ids, 0, &head, self).await?;
        self.publication.preview_import(parts, &held).await
    }

    /// The ids in `parts` that are under a name which `is_chosen`.
    async fn staged_ids_of(
        &self,
        parts: &[Digest],
        mut is_chosen: impl FnMut(&str) -> bool,
    ) -> Result<Vec<String>> {
        let mut ids = Vec::new();
        let visit = |id: &str| {
            if split_capture_id(id).is_some_and(|(name, _)| is_chosen(name)) {
                ids.push(id.into());
            }
        };
        self.publication.visit_staged_ids(parts, visit).await.map(|()| ids)
    }

    /// Refuses an import of `ids` if one is a live held capture that was logged after the slot `after`.
    async fn check_not_held(
        self: &Arc<Self>,
        ids: &[String],
        after: u64,
        head: &Head,
    ) -> Result<()> {
        let held = self.replay.live_among(ids, after, head, self).await?;
        held.first().map_or(Ok(()), |id| {
            Err(Error::Conflict(format!(
                "the import would overwrite the held capture {id:?}: promote it, give other ids, \
                 or ask for that with --overwrite"
            )))
        })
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
        served.log().submit(Write::ImportPublished(version)).await?;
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
            let check = async {
                let ids = served.publication.check_import(parts, overwrite).await?;
                let may_hold = head.state.may_hold_captures_from(1)
                    || (head.state.mode == CaptureMode::Hold
                        && control.devices.values().any(|device| device.writes(region)));
                let guards_held = may_hold && !overwrite;
                let has_floor = control.history().is_some_and(|history| history.time_floor > 0);
                let (mut capture_ids, mut names) = (Vec::new(), BTreeSet::new());
                if guards_held || has_floor {
                    let is_guarded = |name: &str| {
                        if has_floor && names.len() < MAX_UNKNOWN_NAMES && check_name(name).is_ok()
                        {
                            names.insert(name.to_owned());
                        }
                        guards_held && control.devices.contains_key(name)
                    };
                    capture_ids = served.staged_ids_of(parts, is_guarded).await?;
                }
                served.check_not_held(&capture_ids, 0, &head).await?;
                Result::Ok((ids, capture_ids, names))
            };
            let (ids, capture_ids, names) = match Box::pin(check).await {
                Ok(checked) => checked,
                // What it collides with may be an earlier copy of this very request.
                Err(error) => {
                    return served.log().head().await?.state.answer_to(ticket.request).ok_or(error);
                }
            };
            let watch = Arc::new(CaptureWatch {
                served: served.clone(),
                capture_ids,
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
            let times = self
                .highest_times(&control, control.devices.keys().chain(&names), Some(region))
                .await?;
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
