//! Making a store that was put back from a backup the true history.
//!
//! A backup knows nothing of what was revoked or deleted after it. Those are carried over from the
//! lost store, or else the operator has to accept that they are undone.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_protocol::Digest;
use cellsync_server::MAX_RECORDS;
use object_store::path::Path;

use super::{Cloud, Command};
use crate::api::{Action, Carried, Changes, Restore, Restored};
use crate::audit::{Author, KeyId};
use crate::control::{Control, Edit};
use crate::region::history::{Change, History};
use crate::region::{Batch, Ticket, Write};
use crate::{Error, Result};

/// A restore jumps to the time in milliseconds, times this. So it passes every version that an
/// earlier restore led to, unless a region made a million a second since. It lasts until 2248.
const VERSIONS_PER_MS: u64 = 1 << 10;
/// No restore has issued a version as high as this, so a device that reports one is wrong.
const IMPLAUSIBLE: u64 = 1 << 52;
/// More versions than a region makes while it is restored.
const VERSION_MARGIN: u64 = 1 << 32;

/// What a lost history removed from one region after the backup.
#[derive(Default)]
struct Removals {
    /// The digest of the lost log's head. It keeps a second restore from removing them again.
    history: Digest,
    is_cleared: bool,
    ids: BTreeSet<String>,
}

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
        let control = &self.control.refresh().await?.state;
        for region in &control.regions {
            if let Some(fault) = self.published_past_log(control, region).await? {
                return Err(Error::Conflict(format!(
                    "{fault}, so this copy of the store is not whole"
                )));
            }
        }
        let restore = async {
            let carried = match lost {
                Some(lost) => Some(self.carry_over(lost, accept_loss, command).await?),
                None => None,
            };
            Ok(Restored { versions: self.jump_versions(above, command).await?, carried })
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

    /// Whether `other` is this very store under another name: then it shows what is written here.
    async fn shares_store_with(&self, other: &Cloud) -> Result<bool> {
        let probe = Path::from_iter(["probes", &Digest(self.context.host.random()).to_string()]);
        self.context.store.put_value(&probe, &()).await?;
        let is_shown = other.context.store.get(&probe).await?.is_some();
        self.context.store.delete(&probe).await?;
        Ok(is_shown)
    }

    async fn jump_versions(&self, above: u64, command: Command) -> Result<BTreeMap<String, u64>> {
        let control = &self.control.refresh().await?.state;
        // A device may hold a region that began after the backup.
        let assigned = control.devices.values().flat_map(|device| &device.regions);
        let mut versions = BTreeMap::new();
        for region in BTreeSet::from_iter(control.regions.iter().chain(assigned)) {
            versions.insert(region.clone(), self.region(region).head().await?.state.version);
        }
        let reported = self.heard().await?.reports.into_values().filter_map(|report| report.holds);
        let held = reported.filter(|&version| version < IMPLAUSIBLE).max().unwrap_or(0);
        let logged = versions.values().max().unwrap_or(&0) + VERSION_MARGIN;
        let by_time = self.context.host.clock.unix_ms().saturating_mul(VERSIONS_PER_MS);
        let at_least = by_time.max(above.max(held).max(logged) + 1);
        let at_least = self.first_proposal(command.request, at_least).await?;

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

    /// Reads all that is to be carried over before it writes any, so that a refusal changes nothing.
    async fn carry_over(
        &self,
        lost: &Cloud,
        accept_loss: bool,
        command: Command,
    ) -> Result<Carried> {
        if self.shares_store_with(lost).await? {
            return Err(Error::invalid("the lost store is the very one that is being restored"));
        }
        let (own, theirs) = (self.control.refresh().await?, lost.control.refresh().await?);
        let id = |control: &Control| control.collection().map(|collection| collection.id);
        if id(&own.state).is_some() && id(&own.state) != id(&theirs.state) {
            return Err(Error::Conflict("the lost store belongs to another cloud".into()));
        }
        let (mut carried, mut removals) = (Carried::default(), Vec::new());
        for region in own.state.regions.iter().filter(|_| id(&own.state).is_some()) {
            let mut removed = Removals::default();
            match self.read_removals(lost, &theirs.state, region, &mut removed).await {
                Err(error @ (Error::Damaged(_) | Error::Gone(_))) => {
                    let fault = format!("not all deletes in {region} can be read: {error}");
                    if !accept_loss {
                        return Err(Error::Conflict(format!(
                            "{fault}. With --accept-loss, the rest are carried over"
                        )));
                    }
                    carried.faults.push(fault);
                }
                outcome => outcome?,
            }
            removals.push((region, removed));
        }
        let mut edited = BTreeSet::new();
        for number in self.control.last_common_slot(&lost.control).await? + 1..=own.slot {
            for slot in self.control.read(number, number).await? {
                edited.extend(slot.entry.edits.iter().filter_map(Edit::device).cloned());
            }
        }

        let adopt = |control: &Control| control.adopt(&theirs.state, &edited);
        for edit in adopt(&own.state) {
            carried.devices += u64::from(edit.device().is_some());
            carried.keys += u64::from(matches!(edit, Edit::Key(..)));
        }
        self.edit(Some(command.author), |control| Ok(adopt(control))).await?;
        for (region, removed) in removals {
            carried.deletes += removed.ids.len() as u64;
            carried.deleted_regions += u64::from(removed.is_cleared);
            self.remove(region, removed, command).await?;
        }
        Ok(carried)
    }

    /// Gathers as much as can be read of what `lost` removed from `region` since the two parted.
    async fn read_removals(
        &self,
        lost: &Cloud,
        lost_control: &Control,
        region: &str,
        removed: &mut Removals,
    ) -> Result<()> {
        let served = lost.served(lost_control, region)?;
        let (own, theirs) = (self.region(region), served.log());
        let common = own.log().last_common_slot(theirs.log()).await?;
        let (head, floor) = (theirs.head().await?, theirs.log().floor().await?);
        removed.history = head.digest;
        let mut slot = common.max(floor - 1);
        while slot < head.slot {
            for commit in served.replay.after(slot).await? {
                slot = commit.slot;
                for (_, change) in commit.changes {
                    match change {
                        Change::Delete(id) => _ = removed.ids.insert(id),
                        Change::Clear => {
                            (removed.is_cleared, removed.ids) = (true, BTreeSet::new())
                        }
                        _ => {}
                    }
                }
            }
        }
        if common + 1 < floor {
            return Err(Error::Gone("the backup is older than the lost log's retention".into()));
        }
        // A missing slot looks like the end of the log.
        theirs.log().check_end().await
    }

    async fn remove(&self, region: &str, removed: Removals, command: Command) -> Result<()> {
        let log = self.region(region);
        let ticket = async |part: usize| {
            let request = Digest::of_value(&(removed.history, part));
            Ok::<_, Error>(Ticket {
                request,
                since_slot: log.head().await?.slot,
                author: command.author,
            })
        };
        if removed.is_cleared {
            self.require_current_format().await?;
            // The lost history has checked that every held capture was acknowledged.
            let (ticket, captures) = (ticket(0).await?, log.head().await?.state.captures);
            let deleted = log.submit(Write::Delete { ticket, captures }).await?.version;
            let busy = || Error::Unavailable(format!("{region} is being written to"));
            return deleted.map(drop).ok_or_else(busy);
        }
        for (part, ids) in Vec::from_iter(removed.ids.clone()).chunks(MAX_RECORDS).enumerate() {
            let batch = Batch::new(Changes::deletes(ids.into()), None)?;
            log.write(Write::Change(ticket(part).await?, batch)).await?;
        }
        Ok(())
    }
}
