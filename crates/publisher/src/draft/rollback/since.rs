//! Reading from the log what a rollback undoes, and what it keeps.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_protocol::v2::Timestamp;
use cellsync_region::carried::Writer;
use cellsync_region::history::{Change, History, LoggedChange, Undo};
use cellsync_store::{Error, Result};

use super::super::Draft;
use super::late::LaterWrites;
use crate::receipts_v1::InForce;
use crate::snapshot::{IdHash, Snapshot};
use crate::timestamps;
use crate::timestamps::{CaptureKey, IdState, StampedWrite};

/// What the log holds after the snapshot that a rollback starts from.
#[derive(Default)]
pub(super) struct Since {
    /// The changes that take effect on the way to the wanted version, which may never have been
    /// published alone. They are less than one snapshot's worth.
    pub up_to_version: Vec<Change>,
    /// For each id that a device's write after that version goes on deciding, that write.
    pub kept: BTreeMap<IdHash, KeptWrite>,
    /// What those two leave of the timestamps that they concern.
    pub states: BTreeMap<CaptureKey, IdState>,
    pub later: LaterWrites,
    /// Their captures may be in that snapshot or among those writes, and must not come back.
    pub unshares: Vec<Change>,
    pub receipts_in_force: InForce,
}

/// A device's write, which a rollback doesn't undo.
#[derive(Clone, Copy)]
pub(super) struct KeptWrite {
    pub slot: u64,
    /// Its place among the slot's changes.
    pub at: usize,
    stamped: Option<StampedWrite>,
}

/// The log after a snapshot, before anything is weighed.
#[derive(Default)]
struct Scanned {
    up_to_version: Vec<(Change, Option<StampedWrite>)>,
    /// Each id's highest.
    by_devices: BTreeMap<IdHash, KeptWrite>,
    later: LaterWrites,
    unshares: Vec<Change>,
    receipts_in_force: InForce,
}

impl Since {
    /// Whether the id keeps what it has now, but for the back office's writes after its kept one.
    pub fn spares(&self, id: &IdHash) -> bool {
        self.kept.contains_key(id) || self.later.rewritten.contains(id)
    }
}

impl KeptWrite {
    /// Puts it in `highest`, unless that has a write of `id` which wins over it.
    fn offer(self, id: IdHash, highest: &mut BTreeMap<IdHash, KeptWrite>) {
        let rank = |write: &KeptWrite| {
            (write.stamped.map_or(Timestamp::NONE, |it| it.timestamp), write.slot, write.at)
        };
        let known = highest.entry(id).or_insert(self);
        *known = std::cmp::max_by_key(*known, self, rank);
    }
}

impl Draft<'_> {
    /// The snapshot that a rollback starts from, and the log after that. There is none if either is
    /// no longer kept.
    pub(super) async fn read_since(
        &self,
        undo: Undo,
        history: &dyn History,
    ) -> Result<Option<(Snapshot, Since)>> {
        let base = match self.region.rollback_base(&self.snapshot, undo.to, history).await {
            Err(Error::Gone(_)) => return Ok(None),
            base => base?.0,
        };
        let scanned = self.scan_log(base.slot, undo, history).await?;
        let since = self.weigh(&base, scanned).await?;
        Ok(Some((base, since)))
    }

    /// Reads the published slots after `slot`.
    async fn scan_log(&self, mut slot: u64, undo: Undo, history: &dyn History) -> Result<Scanned> {
        let mut scanned = Scanned::default();
        while slot < self.snapshot.slot {
            for commit in history.published_after(slot).await? {
                slot = commit.slot;
                if slot > self.snapshot.slot {
                    break;
                }
                let writes = self.stamped_writes(&Vec::from_iter(&commit.changes)).await?;
                for (at, (logged, stamped)) in commit.changes.into_iter().zip(writes).enumerate() {
                    let LoggedChange { version, change, .. } = logged;
                    scanned.receipts_in_force.add(version, &change, undo.to);
                    if let Change::Unshare { .. } = change {
                        scanned.unshares.push(change);
                    } else if version <= undo.to {
                        scanned.up_to_version.push((change, stamped));
                    } else if version > undo.until {
                        scanned.later.add(version, change, self.region).await?;
                    } else if let (Writer::Device, Some(id)) = (change.writer(), change.id()) {
                        KeptWrite { slot, at, stamped }
                            .offer(IdHash::of(id), &mut scanned.by_devices);
                    }
                }
            }
        }
        scanned.later.settle(&self.snapshot, &self.blobs).await?;
        Ok(scanned)
    }

    /// Orders the writes that stay by their timestamps, on top of those of `base`.
    async fn weigh(&self, base: &Snapshot, scanned: Scanned) -> Result<Since> {
        let Scanned { mut up_to_version, by_devices: mut kept, later, unshares, receipts_in_force } =
            scanned;
        kept.retain(|id, _| !later.rewritten.contains(id));

        let earlier = up_to_version.iter().map(|(_, stamped)| *stamped);
        let writes = earlier.chain(kept.values().map(|write| write.stamped)).flatten();
        let keys = BTreeSet::from_iter(writes.map(|write| write.key));
        let mut states = timestamps::read(&self.blobs, &base.trees.timestamps, keys).await?;
        let mut wins = |stamped: &Option<StampedWrite>| {
            stamped.is_none_or(|write| states.entry(write.key).or_default().take(&write))
        };
        up_to_version.retain(|(_, stamped)| wins(stamped));
        kept.retain(|_, write| wins(&write.stamped));
        let up_to_version = up_to_version.into_iter().map(|(change, _)| change).collect();
        Ok(Since { up_to_version, kept, states, later, unshares, receipts_in_force })
    }
}
