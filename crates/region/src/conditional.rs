//! A change that leaves out the ids whose writes its sender hasn't seen.
//!
//! Those are the ids that have been written since a version, and those with a live held capture, which
//! no version shows. As for a [promotion](super::promote), the log is searched first, and the slots that
//! came meanwhile as part of the commit.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_protocol::split_capture_id;
use cellsync_store::{Error, Result};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::entry::Op;
use super::promote::PendingChange;
use super::replay::WINDOW;
use super::{Act, Batch, Head, PublishedIds, Replay, Ticket, Write};

struct Conditional {
    replay: Replay,
    ticket: Ticket,
    batch: Batch,
    /// The batch's ids that aren't left out for what the log has up to `checked_slot`.
    ids: BTreeSet<String>,
    checked_slot: u64,
}

#[async_trait::async_trait]
impl PendingChange for Conditional {
    async fn after(&self, head: &Head) -> Result<Write> {
        if head.slot < self.checked_slot {
            return Err(Error::Unavailable("the store has lost the end of a log".into()));
        }
        let mut ids = self.ids.clone();
        if head.state.answered(self.ticket.request).is_none() {
            let unchecked = self.checked_slot + 1..=head.slot;
            self.replay.drop_written(&mut ids, unchecked, None).await?;
        }
        Ok(Write::Change(self.ticket, self.batch.only(&ids)?))
    }
}

impl Replay {
    /// Logs `batch` without the ids that have been written since `version`, or have a live held capture.
    /// It has no version if the region has been deleted meanwhile.
    pub async fn change_unless_written(
        &self,
        ticket: Ticket,
        batch: Batch,
        version: u64,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Option<u64>> {
        let head = self.region.head().await?;
        if let Some(version) = head.state.answer_to(ticket.request) {
            return Ok(Some(version));
        }
        let mut ids = BTreeSet::from_iter(batch.ids()?);
        if version > head.state.version {
            return Err(Error::Conflict(format!("the region has no version {version} yet")));
        }
        if version < head.state.version {
            self.region.check_version(&head, version).await?;
            let first = self.region.slot_leaving(&head, version).await?;
            if self.slot(first).await?.entry.version > version {
                return Err(Error::gone(format!(
                    "the writes since version {version} have expired"
                )));
            }
            self.drop_written(&mut ids, first..=head.slot, Some(version)).await?;
        }
        for id in self.live_among(&Vec::from_iter(ids.clone()), 0, &head, published).await? {
            ids.remove(&id);
        }
        let (replay, checked_slot) = (self.clone(), head.slot);
        let pending = Conditional { replay, ticket, batch, ids, checked_slot };
        Ok(self.region.submit(Write::Pending(Box::new(pending))).await?.version)
    }

    /// Takes out of `ids` those that `slots` write, leaving aside what led to the version `seen`.
    async fn drop_written(
        &self,
        ids: &mut BTreeSet<String>,
        slots: RangeInclusive<u64>,
        seen: Option<u64>,
    ) -> Result<()> {
        let names = ids.iter().filter_map(|id| Some(split_capture_id(id)?.0.to_owned()));
        let names = BTreeSet::from_iter(names);
        let mut written = stream::iter(slots)
            .map(|number| self.written_in(number, &names, seen))
            .buffered(WINDOW as usize);
        while let Some(written) = written.try_next().await? {
            written.iter().for_each(|id| _ = ids.remove(id));
        }
        Ok(())
    }

    /// The ids that the back office and the devices with these `names` write in a slot.
    async fn written_in(
        &self,
        number: u64,
        names: &BTreeSet<String>,
        seen: Option<u64>,
    ) -> Result<Vec<String>> {
        let slot = self.slot(number).await?;
        let mut version = slot.entry.version;
        let is_chosen = Vec::from_iter(slot.entry.ops.iter().map(|op| {
            version = op.version_after(version);
            Some(version) > seen && op.upload().is_none_or(|it| names.contains(&it.device))
        }));
        let acts = self.region.acts_by_op(&slot, |at, _: &Op| is_chosen[at]).await?;
        let acts = acts.into_iter().zip(is_chosen).filter(|(_, is_chosen)| *is_chosen);
        let mut written = Vec::new();
        for act in acts.flat_map(|(acts, _)| acts) {
            match act {
                Act::Upload(run) => written.extend(run.writes.into_iter().map(|write| write.id)),
                Act::Upsert(record) => written.push(record.id),
                Act::Patch { id, .. } => written.push(id),
                Act::Remove(removal) => written.push(removal.id),
                Act::Settings(_) => {}
                Act::Unreadable(error) => return Err(error),
                Act::Import(_)
                | Act::Rollback { .. }
                | Act::DeleteRegion
                | Act::DeleteOlderPart
                | Act::Restore
                | Act::Jump => {
                    return Err(Error::Conflict(
                        "an import, a rollback, a restore or the region's deletion has come since \
                         that version, so read the records again"
                            .into(),
                    ));
                }
            }
        }
        Ok(written)
    }
}
