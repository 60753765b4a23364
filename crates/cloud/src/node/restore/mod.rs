//! Making a store that was put back from a backup the true history.
//!
//! A backup knows nothing of what was captured, revoked or deleted after it. That is taken from the
//! [lost store](lost_store), or else the operator has to accept that it is undone. Either way every
//! region then jumps to a version that was never issued, and a new history begins.
//!
//! Each step can be made again, so an interrupted restore is finished by running it once more.

mod awaited;
mod given_up;
mod guards;
mod lost_notes;
mod lost_region;
mod lost_store;
mod mend;
mod old_decisions;
mod own_writes;
mod parting;
mod repair;
mod rewrites;
mod salvage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(super) use awaited::AwaitedRestore;
use cellsync_admin::{Action, Restore, Restored, Supersession};
use cellsync_protocol::Digest;
use cellsync_region::{Author, KeyId, Write};
use cellsync_store::IDENTITY;
use futures::FutureExt;
use mend::unless_damaged;
use object_store::path::Path;

use super::backup::check_expects_no_writes;
use super::side_by_side::all_at_once;
use super::{Cloud, Command};
use crate::control::{Control, Edit, TimeFloors};
use crate::{Error, Result};

/// A restore jumps to the time in milliseconds, times this. So it passes every version that an
/// earlier restore led to, unless a region made a million a second since. It lasts until 2248.
const VERSIONS_PER_MS: u64 = 1 << 10;
/// A device that reports a version as high as this is not believed. The calendar leads there in 2074.
const IMPLAUSIBLE: u64 = 3 << 50;
/// An operator may ask for far more, and so can pass wherever a false report has led.
const MAX_ABOVE: u64 = 1 << 52;
/// How far a restore jumps if the calendar is behind the versions. It is more than a region makes
/// between backups.
const VERSION_MARGIN: u64 = 1 << 32;
/// A restore waits for a calendar that is behind the versions by no more than this, as it is just
/// after another restore.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// The version that a restore by release 0.2.0 led to, if the store had no region to show it.
pub(super) const RESTORED_VERSION: &str = "control/restored-version";

/// The highest version and the highest times of devices that a store is known to have issued.
#[derive(Default)]
struct Issued {
    version: u64,
    floors: TimeFloors,
}

impl Issued {
    fn note(&mut self, state: &cellsync_region::RegionState) {
        self.version = self.version.max(state.version);
        self.floors.note(state);
    }
}

impl Cloud {
    /// Restores this node's store. It only reads `lost`.
    pub async fn restore(
        &self,
        restore: Restore,
        lost: Option<&Cloud>,
        command: Command,
    ) -> Result<Restored> {
        self.check_options(restore, lost).await?;
        if restore.drill && self.may_be_live().await? {
            return Err(guards::live(&self.context.name));
        }
        self.context.claiming(Box::pin(self.restore_claimed(restore, lost, command))).await
    }

    /// The same, for a caller that has checked the options, and holds the store's claim.
    pub async fn restore_claimed(
        &self,
        options @ Restore { above, accept_loss, drill }: Restore,
        lost: Option<&Cloud>,
        command: Command,
    ) -> Result<Restored> {
        if above >= MAX_ABOVE {
            return Err(Error::Invalid(format!("above must be less than {MAX_ABOVE}")));
        }
        let store = &self.context.store;
        check_expects_no_writes(store).await?;
        self.remove_unfinished_grafts().await?;
        let mut damage = Vec::new();
        if let Some(lost) = lost {
            self.check_is_other_store_of_this_cloud(lost).await?;
            damage = Box::pin(self.mend_from(lost)).await?;
        }
        let mut issued = Issued { version: above, ..Issued::default() };
        let (mut losses, mut left_out) = (Vec::new(), Vec::new());
        if accept_loss {
            (losses, left_out) = Box::pin(self.accept_unreadable_slots()).await?;
            losses.extend(Box::pin(self.accept_lost_ends(&mut issued)).await?);
        }
        Box::pin(self.check_whole()).await?;

        let restore = async {
            issued.version = issued.version.max(self.doubted_history_version().await?);
            let outcome = match lost {
                Some(lost) => Some(
                    Box::pin(self.carry_over(lost, &damage, options, command.author, &mut issued))
                        .await?,
                ),
                None => None,
            };
            let (carried, merged_version, audit_fault) = match outcome {
                Some((mut report, version, fault)) => {
                    // Both logs may have had the slots that were given up.
                    let has_gap = |region: &str| left_out.iter().any(|it| it.region == region);
                    report
                        .left_out
                        .retain(|it| it.cause != Supersession::Kept || !has_gap(&it.region));
                    left_out.extend(report.left_out);
                    (Some(report.carried), version, fault)
                }
                None => (None, 0, None),
            };
            // The audit may have read slots that are lost, and would skip the next of their numbers.
            if accept_loss {
                self.update_audit_for_restore(Vec::new()).await?;
            }
            self.require_history().await?;
            Box::pin(self.log_pending_revocations()).await?;
            let (version, versions) = Box::pin(self.jump_versions(&mut issued, command)).await?;
            let faults = Box::pin(self.verify()).await?.faults;
            if faults.iter().any(|fault| !damage.contains(fault))
                && (lost.is_some() || !accept_loss)
            {
                return Err(Error::damaged(format!(
                    "the restored store is damaged, and stays closed: {}. Run this again with the \
                     lost store to mend it, or with --accept-loss",
                    faults.join("; ")
                )));
            }
            // A snapshot shares the live store's, by which a node's cache would close that.
            if drill && self.may_be_live().await? {
                store.put_value(&IDENTITY.into(), &self.context.host.random::<16>()).await?;
            }
            store.mark_drill(drill).await?;
            let has_every_write = carried.as_ref().is_some_and(|it| it.faults.is_empty());
            if !has_every_write {
                issued.floors.pass_losses(version);
            }
            let last_edits = |control: &Control| {
                let mut edits = if drill { control.revoke_all() } else { vec![] };
                edits.extend(accept_loss.then_some(Edit::MayLackTokens));
                Ok(edits)
            };
            store.mark_restore_ending().await?;
            self.begin_history(
                command.author,
                version,
                &issued.floors,
                merged_version,
                drill,
                last_edits,
            )
            .await?;
            store.mark_restored().await?;
            let faults = [losses, faults, Vec::from_iter(audit_fault)].concat();
            Ok(Restored { versions, carried, faults, left_out })
        };
        self.begin_audit().await?;
        self.audited(command, None, Box::pin(restore)).await
    }

    /// Restores the store for a command that works on it directly, and so has no key.
    pub async fn restore_without_key(
        &self,
        restore: Restore,
        lost: Option<&Cloud>,
    ) -> Result<Restored> {
        self.restore(restore, lost, self.keyless_restore()).await
    }

    pub fn keyless_restore(&self) -> Command {
        let author = Author { key: KeyId::default(), action: Action::Restore };
        Command { request: Digest(self.context.host.random()), author }
    }

    /// Until then, a log that an interrupted restore has left slots in may be unreadable.
    async fn remove_unfinished_grafts(&self) -> Result<()> {
        let names = self.context.store.list_folders(&"regions".into()).await?;
        let remove =
            |name: String| async move { self.region(&name).log().remove_unfinished_graft().await };
        all_at_once(names.into_iter().map(remove).collect()).await?;
        self.control.remove_unfinished_graft().await
    }

    /// Takes back what regions have published from slots that are lost, and lists those regions.
    async fn accept_lost_ends(&self, issued: &mut Issued) -> Result<Vec<String>> {
        let control = &self.control.refresh().await?.state;
        let take_back = |name: String| async move {
            let served = self.served(control, &name)?;
            let published = served.publication.published(u64::MAX).await?;
            let end = served.log().head().await?.slot;
            if published.slot <= end || !served.publication.take_back_to(end).await? {
                return Ok(None);
            }
            let (first, last) = (end + 1, published.slot);
            let loss = format!("{name} has lost the writes in its slots {first} to {last}");
            Ok(Some((published.manifest.version, loss)))
        };
        let names = control.regions.iter().filter(|_| control.collection().is_some()).cloned();
        // Other damage is for the next step to report.
        let jobs = names.map(|name| take_back(name).map(unless_damaged)).collect();
        let mut losses = Vec::new();
        for (version, loss) in all_at_once(jobs).await?.into_iter().flatten().flatten() {
            issued.version = issued.version.max(version);
            losses.push(loss);
        }
        Ok(losses)
    }

    async fn check_whole(&self) -> Result<()> {
        let control = &self.control.refresh().await?.state;
        let checks = control
            .regions
            .iter()
            .map(|name| (name.clone(), self.check_publishable(control, name)))
            .collect();
        match self.side_by_side(control, checks).await {
            Err(Error::Damaged(fault)) => {
                let fault = format!("{fault}, so this copy of the store is not whole");
                Err(Error::Conflict(self.with_way_past_revocations(fault).await))
            }
            outcome => outcome.map(drop),
        }
    }

    /// Has a new `region` start where the others are, if the store has been restored. The lost
    /// history may have had one of its name, which tablets still hold.
    pub(super) async fn start_above_lost_versions(
        &self,
        control: &Control,
        region: &str,
    ) -> Result<()> {
        let (log, at_least) = (self.region(region), self.version_reached(control).await?);
        if at_least >= VERSION_MARGIN && log.head().await?.state.version < VERSION_MARGIN {
            log.write(Write::Restore { at_least }).await?;
        }
        Ok(())
    }

    /// A version at or above that of the last restore, or a small one if there has been none.
    async fn version_reached(&self, control: &Control) -> Result<u64> {
        if control.restored_version() > 0 {
            return Ok(control.restored_version());
        }
        // Earlier releases named no history.
        for region in &control.regions {
            match self.region(region).head().await {
                Err(Error::Damaged(_)) => {}
                head => return Ok(head?.state.version),
            }
        }
        match self.context.store.get_value(&Path::from(RESTORED_VERSION)).await {
            Err(Error::Damaged(_)) => Ok(0),
            version => Ok(version?.unwrap_or(0)),
        }
    }

    /// Moves every region above all that was `issued`, and publishes it. Returns the least that it
    /// jumped to, and each region's version.
    async fn jump_versions(
        &self,
        issued: &mut Issued,
        command: Command,
    ) -> Result<(u64, BTreeMap<String, u64>)> {
        let control = &self.control.refresh().await?.state;
        // A device may hold a region that began after the backup. Its log jumps, but gets no name.
        let working = control.devices.values().filter(|device| !device.is_revoked());
        let assigned = working.flat_map(|device| &device.regions);
        let mut versions = BTreeMap::new();
        let names = BTreeSet::from_iter(control.regions.iter().chain(assigned).cloned());
        let read = |name: String| async move { Ok((self.region(&name).head().await?, name)) };
        for (head, region) in all_at_once(names.into_iter().map(read).collect()).await? {
            issued.note(&head.state);
            versions.insert(region, head.state.version);
        }
        let reported =
            self.device_reports().await?.reports.into_values().filter_map(|report| report.holds);
        let held = reported.filter(|&version| version < IMPLAUSIBLE).max().unwrap_or(0);
        let highest = issued.version.max(held).max(self.version_reached(control).await?);
        let calendar = &self.context.host.clock;
        let behind = (highest / VERSIONS_PER_MS).checked_sub(calendar.unix_ms());
        if let Some(behind) = behind.map(Duration::from_millis).filter(|&it| it <= LONGEST_WAIT) {
            // The extra second passes the versions of writes that are lost.
            tokio::time::sleep(behind + Duration::from_secs(1)).await;
        }
        let by_time = calendar.unix_ms().saturating_mul(VERSIONS_PER_MS);
        // Never ahead of the calendar without need, or the next restore would land below this one.
        let at_least = if by_time > highest { by_time } else { highest + VERSION_MARGIN };
        let at_least = self.first_proposal(command.request, at_least).await?;

        let mut jumps = Vec::new();
        for (region, version) in versions.iter_mut().filter(|(_, version)| **version < at_least) {
            jumps.push(async move {
                *version = self.region(region).write(Write::Restore { at_least }).await?;
                tracing::warn!(region, version, "restored");
                Ok(())
            });
        }
        all_at_once(jumps).await?;
        versions.retain(|region, _| control.regions.contains(region));
        if control.collection().is_some() {
            let publish =
                |name: String| async move { self.publish_regions(control, &[name], 0).await };
            let jobs = versions.keys().map(|name| (name.clone(), publish(name.clone()))).collect();
            self.side_by_side(control, jobs).await?;
        }
        Ok((at_least, versions))
    }
}
