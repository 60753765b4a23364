//! A lost store's rollback, which a restore has logged after a snapshot's own writes.
//!
//! Such a rollback undoes the writes up to [`Undo::until`] only.

use std::collections::BTreeSet;

use cellsync_region::Undone;
use cellsync_region::carried::Writer;
use cellsync_region::history::{Change, Undo};
use cellsync_store::Result;

use crate::Publication;
use crate::snapshot::{IdHash, Snapshot};
use crate::storage::Blobs;

/// The writes after the versions that a rollback undoes.
#[derive(Default)]
pub(super) struct LaterWrites {
    /// The ids that they wrote, which stay as they are.
    pub rewritten: BTreeSet<IdHash>,
    /// The patches of other ids, each with its version. They are made again.
    pub patches: Vec<(u64, Change)>,
    /// The ids that the back office wrote in each version, until it is known which are undone.
    by_back_office: Vec<(u64, Vec<IdHash>)>,
    /// The version that each made, and the one that it went back to.
    rollbacks: Vec<(u64, u64)>,
}

impl LaterWrites {
    pub async fn add(&mut self, version: u64, change: Change, region: &Publication) -> Result<()> {
        let id = change.id().map(IdHash::of);
        match change {
            Change::Patch { .. } => self.patches.push((version, change)),
            Change::Rollback(Undo { to, until: u64::MAX }) => self.rollbacks.push((version, to)),
            Change::Import { parts, .. } => {
                self.by_back_office.push((version, region.imported_ids(&parts).await?));
            }
            _ if change.writer() == Writer::Device => self.rewritten.extend(id),
            _ => self.by_back_office.push((version, Vec::from_iter(id))),
        }
        Ok(())
    }

    /// Leaves out the writes that the rollbacks among them have undone. It follows the last write.
    pub async fn settle(&mut self, newest: &Snapshot, blobs: &Blobs) -> Result<()> {
        if !self.rollbacks.is_empty() {
            let skipped = newest.skipped_rollbacks(blobs).await?;
            self.rollbacks.retain(|(version, _)| !skipped.contains(version));
        }
        let undone = Undone::by(&self.rollbacks);
        let in_force = self.by_back_office.drain(..).filter(|(version, _)| !undone.has(*version));
        self.rewritten.extend(in_force.flat_map(|(_, ids)| ids));
        self.patches.retain(|(version, patch)| {
            let is_rewritten = |id| self.rewritten.contains(&IdHash::of(id));
            !undone.has(*version) && !patch.id().is_some_and(is_rewritten)
        });
        Ok(())
    }
}
