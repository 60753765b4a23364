//! What a lost history did to one region after the backup, as far as a restore repeats it.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_protocol::{Digest, split_capture_id};

use crate::api::RegionSettings;
use crate::region::history::{Change, Commit, History, RawRecord};
use crate::region::{Head, Region, Replay};
use crate::{Error, Result};

/// The part of a lost region's log that the backup lacks.
#[derive(Default)]
pub(super) struct LostHistory {
    /// The digest of the lost log's head.
    history: Digest,
    /// The last slot that both histories have, if that is known.
    common_slot: Option<u64>,
    /// The last version that both histories have.
    common_version: u64,
    settings: Option<RegionSettings>,
    /// In order, with their versions.
    events: Vec<(u64, Event)>,
    /// Each id that a device deleted, with the last version that did.
    device_deletes: BTreeMap<String, u64>,
    /// Whether the restored store has been written to, so that tablets may have sent some of it again.
    has_diverged: bool,
    /// By device, the slots that have its uploads.
    uploads: BTreeMap<String, Vec<u64>>,
}

/// A change that bears on what a restore has to delete.
enum Event {
    /// The back office deleted an id.
    Delete(String),
    /// The back office wrote a record under a capture's id. It ends if the region is deleted.
    CaptureRecorded(String),
    /// A capture joined the region. It ends in the same way, and no rollback undoes it.
    CaptureShared(String),
    Rollback {
        to: u64,
    },
    RegionDeleted,
}

/// The writes that repeat a [`LostHistory`].
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// It goes into each write's request id, so that a second restore doesn't do it all again.
    pub history: Digest,
    /// The last slot that both histories have, if that is known.
    pub common_slot: Option<u64>,
    pub settings: Option<RegionSettings>,
    /// The lost version that last deleted the region.
    pub region_deleted: Option<u64>,
    /// A version from before the backup that the region went back to.
    pub rollback: Option<u64>,
    /// Each id, with the lost version that last deleted it.
    pub deletes: BTreeMap<String, u64>,
    /// The shared captures that went with the region, each with the version that added it.
    pub shared_before_deletion: BTreeSet<(String, u64)>,
    /// By lost slot, the devices whose uploads are logged again. A tablet would send those itself,
    /// but after the deletes, and so bring back a capture that the back office has deleted.
    pub uploads: BTreeMap<u64, BTreeSet<String>>,
}

impl LostHistory {
    /// Reads what `lost` has and `own` lacks. After an error it keeps as much as could be read.
    pub async fn read(&mut self, own: &Region, lost: &Replay) -> Result<()> {
        let log = lost.region.log();
        let (own_head, head, floor) = (own.head().await?, log.refresh().await?, log.floor().await?);
        let common = own.log().last_common_slot(log).await?;
        let too_old = || Error::Gone("the backup is older than the logs' retention".into());
        // The lost log's slots are otherwise not known to come after the backup.
        let mut slot = common.or((floor >= own.log().floor().await?).then(|| floor - 1));
        let slot = slot.as_mut().ok_or_else(too_old)?;

        let settings = |head: &Head| RegionSettings {
            captures: Some(head.state.mode),
            keep_captures: Some(head.state.keep_captures),
        };
        self.has_diverged = own_head.slot > *slot;
        let is_untouched = !self.has_diverged && !head.state.is_deleted();
        self.settings =
            Some(settings(&head)).filter(|&lost| is_untouched && lost != settings(&own_head));
        (self.history, self.common_slot) = (head.digest, common);
        if *slot < head.slot {
            let version = log.read(*slot + 1, *slot + 1).await?[0].entry.version;
            self.common_version = version.min(own_head.state.version);
        }
        while *slot < head.slot {
            for commit in lost.after(*slot).await? {
                *slot = commit.slot;
                self.note(commit);
            }
        }
        if common.is_none() {
            // They would follow uploads that are lost.
            self.uploads.clear();
            return Err(too_old());
        }
        // A missing slot looks like the end of the log.
        log.check_end().await
    }

    fn note(&mut self, Commit { slot, changes, .. }: Commit) {
        for (version, change) in changes {
            match change {
                Change::Delete(id) => self.events.push((version, Event::Delete(id))),
                Change::Upsert(RawRecord { id, .. }) if split_capture_id(&id).is_some() => {
                    self.events.push((version, Event::CaptureRecorded(id)));
                }
                Change::Share(capture) => {
                    self.events.push((version, Event::CaptureShared(capture.id)));
                }
                Change::Rollback { to } => self.events.push((version, Event::Rollback { to })),
                Change::Clear => self.events.push((version, Event::RegionDeleted)),
                Change::DeviceDelete(id) => _ = self.device_deletes.insert(id, version),
                Change::Logged { device, .. } => self.uploads.entry(device).or_default().push(slot),
                _ => {}
            }
        }
    }

    /// Leaves out the removals that a later rollback undid. If the restored store `has_nodes`, tablets
    /// may be sending their writes again at this very moment.
    pub fn plan(mut self, has_nodes: bool) -> Plan {
        let LostHistory { history, common_slot, settings, .. } = self;
        let mut plan = Plan { history, common_slot, settings, ..Plan::default() };
        let owner = |id: &str| split_capture_id(id).map(|(device, _)| device.to_owned());
        for (version, event) in self.events.into_iter().rev() {
            match event {
                Event::CaptureShared(_) if plan.region_deleted.is_none() => {}
                Event::CaptureShared(id) => {
                    plan.deletes.entry(id.clone()).or_insert(version);
                    plan.shared_before_deletion.insert((id, version));
                }
                _ if plan.rollback.is_some_and(|to| version > to) => {}
                // Deleting the region ends its records, but not the captures that tablets hold.
                Event::Delete(id) if plan.region_deleted.is_some() && owner(&id).is_none() => {}
                Event::CaptureRecorded(_) if plan.region_deleted.is_none() => {}
                // A tablet would otherwise bring back a capture that went with the region.
                Event::Delete(id) | Event::CaptureRecorded(id) => {
                    plan.deletes.entry(id).or_insert(version);
                }
                Event::Rollback { to } => plan.rollback = Some(to),
                Event::RegionDeleted => _ = plan.region_deleted.get_or_insert(version),
            }
        }
        // A rollback to a later version undid only writes that are lost anyway.
        plan.rollback.take_if(|to| *to >= self.common_version || plan.region_deleted.is_some());

        let resent = self.device_deletes.keys().filter(|_| self.has_diverged || has_nodes);
        let owners =
            BTreeSet::from_iter(plan.deletes.keys().chain(resent).filter_map(|id| owner(id)));
        self.uploads.retain(|device, _| owners.contains(device));
        for (id, version) in self.device_deletes {
            let last = plan.deletes.entry(id).or_default();
            *last = version.max(*last);
        }
        for (device, slots) in self.uploads {
            for slot in slots {
                plan.uploads.entry(slot).or_default().insert(device.clone());
            }
        }
        plan
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delete_counts_unless_a_rollback_that_still_holds_has_undone_it() {
        let delete = |id: &str| Event::Delete(id.into());
        let events = vec![
            (5, delete("kept")),
            (6, delete("undone, and then redone")),
            (7, Event::Rollback { to: 5 }),
            (8, delete("undone")),
            (9, Event::Rollback { to: 6 }),
        ];
        let plan = LostHistory { events, common_version: 4, ..LostHistory::default() }.plan(false);
        assert_eq!(Vec::from_iter(plan.deletes.keys()), ["kept", "undone, and then redone"]);
        assert_eq!(plan.rollback, None);
    }
}
