//! Making a store that was put back from a backup the true history.
//!
//! A backup knows nothing of what was captured, revoked or deleted after it. That is carried over
//! from the lost store, or else the operator has to accept that it is undone.

mod awaited;
mod backup_end;
mod carrier;
mod decide;
mod faults;
mod lost_history;
mod lost_store;
mod own_writes;
mod rewind;

use std::collections::{BTreeMap, BTreeSet};

use cellsync_protocol::Digest;
use object_store::path::Path;

use super::{Cloud, Command};
use crate::api::{Action, Restore, Restored};
use crate::audit::{Author, KeyId};
use crate::control::Control;
use crate::region::Write;
use crate::store::Format;
use crate::{Error, Result};
pub(super) use awaited::AwaitedRestore;

/// A restore jumps to the time in milliseconds, times this. So it passes every version that an
/// earlier restore led to, unless a region made a million a second since. It lasts until 2248.
const VERSIONS_PER_MS: u64 = 1 << 10;
/// No restore has issued a version as high as this, so a device that reports one is wrong.
const IMPLAUSIBLE: u64 = 1 << 52;
/// How far a restore jumps if the calendar is behind the versions. It is more than a region makes
/// between backups.
const VERSION_MARGIN: u64 = 1 << 32;
/// The version that a restore led to, if the store had no region to show it.
pub(super) const RESTORED_VERSION: &str = "control/restored-version";

impl Cloud {
    /// Writes every region anew, at a version above any that a lost history can have issued. It only
    /// reads `lost`.
    pub async fn restore(
        &self,
        Restore { above, accept_loss }: Restore,
        lost: Option<&Cloud>,
        command: Command,
    ) -> Result<Restored> {
        if above >= IMPLAUSIBLE {
            return Err(Error::Invalid(format!("above must be less than {IMPLAUSIBLE}")));
        }
        if lost.is_none() && !accept_loss {
            return Err(Error::Conflict(
                "tokens and keys that were revoked after the backup would work again, and records \
                 that were deleted would return. Carry those over with `cellsync restore --store \
                 THIS --lost-store OLD`, or accept that with --accept-loss (\"accept_loss\": true)"
                    .into(),
            ));
        }
        let store = &self.context.store;
        // That removes a mark which has lapsed, so that the rest can go by the mark alone.
        self.read_unrestored().await?;
        let control = &self.control.refresh().await?.state;
        for region in &control.regions {
            self.check_publishable(control, region).await.map_err(|error| match error {
                Error::Damaged(fault) => {
                    Error::Conflict(format!("{fault}, so this copy of the store is not whole"))
                }
                error => error,
            })?;
        }
        let restore = async {
            let (mut carried, mut above) = (None, above);
            let may_lack_tokens = accept_loss && !self.has_format(Format::Third);
            if let Some(lost) = lost {
                let (counts, issued) = self.carry_over(lost, accept_loss, command.author).await?;
                (carried, above) = (Some(counts), above.max(issued));
            } else {
                store.keep_unrestored().await?;
            }
            if may_lack_tokens {
                self.note_lacked_tokens(command.author).await?;
            }
            self.part_audit_from(lost).await?;
            let has_every_region = carried.as_ref().is_some_and(|it| it.faults.is_empty());
            let versions = self.jump_versions(above, has_every_region, command).await?;
            // Nothing says whether the lost feeds had readers.
            for region in versions.keys().filter(|_| lost.is_none()) {
                self.region(region).note_lost_reader().await?;
            }
            store.mark_restored().await?;
            Ok(Restored { versions, carried })
        };
        self.begin_audit().await?;
        self.audited(command, None, restore).await
    }

    /// The same for a command that works on the store directly.
    pub async fn restore_without_key(
        &self,
        restore: Restore,
        lost: Option<&Cloud>,
    ) -> Result<Restored> {
        let author = Author { key: KeyId::default(), action: Action::Restore };
        let command = Command { request: Digest(self.context.host.random()), author };
        self.restore(restore, lost, command).await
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

    /// The version of any region, or else that of the last restore, or 0.
    async fn version_reached(&self, control: &Control) -> Result<u64> {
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

    async fn jump_versions(
        &self,
        above: u64,
        has_every_region: bool,
        command: Command,
    ) -> Result<BTreeMap<String, u64>> {
        let control = &self.control.refresh().await?.state;
        // A device may hold a region that began after the backup, unless the lost store lacked it too.
        let polling = control.devices.values().filter(|it| !has_every_region && !it.is_revoked());
        let assigned = polling.flat_map(|device| &device.regions);
        let mut versions = BTreeMap::new();
        for region in BTreeSet::from_iter(control.regions.iter().chain(assigned)) {
            versions.insert(region.clone(), self.region(region).head().await?.state.version);
        }
        let reported =
            self.device_reports().await?.reports.into_values().filter_map(|report| report.holds);
        let held = reported.filter(|&version| version < IMPLAUSIBLE).max().unwrap_or(0);
        let known = above.max(held).max(self.version_reached(control).await?);
        let issued = versions.values().fold(known, |issued, &own| issued.max(own));
        let by_time = self.context.host.clock.unix_ms().saturating_mul(VERSIONS_PER_MS);
        // Never ahead of the calendar without need, or the next restore would land below this one.
        let at_least = if by_time > issued { by_time } else { issued + VERSION_MARGIN };
        let at_least = self.first_proposal(command.request, at_least).await?;
        if versions.is_empty() {
            self.context.store.put_value(&Path::from(RESTORED_VERSION), &at_least).await?;
        }

        for (region, version) in versions.iter_mut().filter(|(_, version)| **version < at_least) {
            if !control.regions.contains(region) {
                self.prepare(control, region, None).await?;
            }
            *version = self.region(region).write(Write::Restore { at_least }).await?;
            tracing::warn!(region, version, "restored");
        }
        if control.collection().is_some() {
            self.publish_regions(control, &Vec::from_iter(versions.keys().cloned()), 0).await?;
        }
        Ok(versions)
    }
}
