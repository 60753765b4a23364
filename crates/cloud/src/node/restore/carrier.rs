//! Logging one region's lost history in the restored store, in order, a commit at a time.
//!
//! Each commit records how far it has come. So a restore that was interrupted goes on from there,
//! and one that is run again repeats nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;

use super::decide::Decision;
use super::faults::Faults;
use super::lost_history::{LostHistory, Place};
use super::own_writes::OwnWrites;
use super::rewind::{LostRollback, Rewind};
use crate::api::{Carried, RegionSettings};
use crate::log::ATTEMPTS;
use crate::node::Served;
use crate::region::carried::{LogEnd, Removal, Writer};
use crate::region::{Act, CarriedCommit, Head, LoggedAct, Region, RegionState, SlotActs};
use crate::{Error, Result};

/// A slot's entry stays in nodes' memory, so a commit takes no more acts than this.
const MAX_COMMIT_ACTS: usize = 4096;
/// The lost history may have issued versions in slots that can't be read. It is a second's worth of
/// a restore's jump.
const UNSEEN_VERSIONS: u64 = 1 << 20;

pub(super) struct Carrier<'a> {
    pub region: &'a str,
    pub log: Arc<Region>,
    /// There is none while the collection has no records.
    pub served: Option<Arc<Served>>,
    pub lost: LostHistory,
    pub own: OwnWrites,
    /// The devices that may yet send again what the lost store can't supply.
    pub awaited: BTreeSet<String>,
    pub commit_bytes: usize,
    pub counts: &'a mut Carried,
    pub faults: &'a mut Faults,
}

/// What goes into one commit.
#[derive(Clone, Copy)]
enum Step<'a> {
    Jump,
    /// The settings that the lost history ended with.
    Settings,
    Slots(&'a [SlotActs]),
    /// The ids that a rewind would bring back, each with the place and origin of its removal.
    RemovedAgain(&'a [(String, Place, u64)]),
    Rollback(LostRollback),
    /// The back office's last writes to these ids, over what tablets have sent again since.
    Repeated(&'a [String]),
    Deletion(Deletion),
    /// Some of the ids that went with it.
    Cleared(Deletion, &'a [String]),
    /// The settings that went with it.
    Reset,
}

/// When the lost history deleted the region.
#[derive(Clone, Copy)]
struct Deletion {
    place: Place,
    origin: u64,
}

impl Carrier<'_> {
    pub async fn run(&mut self) -> Result<()> {
        let (start, end) = (self.lost.start, self.lost.head.slot);
        if start == end {
            // Recorded all the same, as an older backup may be restored after this store.
            let head = LogEnd { slot: end, digest: self.lost.head.digest };
            let is_news = end > 0 && self.lost.carried != Some(head);
            return self.commit(Step::Slots(&[]), is_news.then_some(head)).await;
        }
        self.commit(Step::Jump, None).await?;
        self.log.carry_generations(&self.lost.head.state).await?;
        if (1..=start).contains(&self.lost.deleted_slot) {
            self.delete_region(start, 0, None).await?;
        }
        self.commit(Step::Settings, None).await?;
        for ids in Vec::from_iter(self.own.overwritten.clone()).chunks(MAX_COMMIT_ACTS) {
            self.commit(Step::Repeated(ids), None).await?;
        }
        if let Some(rewind) = self.lost.rewind.clone() {
            self.rewind(rewind).await?;
        }
        let mut slots = self.lost.acts(start + 1..=end);
        let (mut group, mut bytes, mut acts) = (Vec::new(), 0, 0);
        while let Some(slot) = slots.try_next().await? {
            self.check_readable(&slot)?;
            let deletion = self.lost.deletion_in(&slot);
            let is_rollback = self.lost.rollbacks.contains_key(&slot.number);
            let is_full = bytes >= self.commit_bytes || acts >= MAX_COMMIT_ACTS;
            if deletion.is_some() || is_rollback || is_full {
                self.commit_slots(&std::mem::take(&mut group)).await?;
                (bytes, acts) = (0, 0);
            }
            if let Some(origin) = deletion {
                self.delete_region(slot.number, origin, self.end_of(&slot)).await?;
            } else if is_rollback {
                self.roll_back(slot).await?;
            } else {
                bytes += slot.acts.iter().map(|logged| logged.act.bytes()).sum::<usize>();
                acts += slot.acts.len();
                group.push(slot);
            }
        }
        self.commit_slots(&group).await
    }

    /// The removals come first, so that no version brings back a record that stays deleted. Making
    /// it twice does no harm.
    async fn rewind(&mut self, Rewind { floor, base, rollbacks }: Rewind) -> Result<()> {
        let mut slots = self.lost.acts(self.lost.fork.slot + 1..=self.lost.head.slot);
        let mut removals = Vec::new();
        while let Some(slot) = slots.try_next().await? {
            self.check_readable(&slot)?;
            removals.extend(self.lost.removals_after(floor, slot));
            if removals.len() >= MAX_COMMIT_ACTS {
                self.commit(Step::RemovedAgain(&std::mem::take(&mut removals)), None).await?;
            }
        }
        self.commit(Step::RemovedAgain(&removals), None).await?;
        for rollback in rollbacks {
            self.commit(Step::Rollback(rollback), None).await?;
        }
        let Some(served) = &self.served else { return Ok(()) };
        self.faults.check_rollback(self.region, served, base, self.lost.fork).await.map(drop)
    }

    /// Fails at damage that has come since the first reading, and so was never accepted.
    fn check_readable(&self, slot: &SlotActs) -> Result<()> {
        slot.acts.iter().try_for_each(|logged| match &logged.act {
            Act::Unreadable(error) if self.lost.fault.is_none() => Err(error.clone()),
            _ => Ok(()),
        })
    }

    fn end_of(&self, slot: &SlotActs) -> Option<LogEnd> {
        let of_head = (slot.number == self.lost.head.slot).then_some(self.lost.head.digest);
        Some(LogEnd { slot: slot.number, digest: slot.digest.or(of_head)? })
    }

    async fn commit_slots(&mut self, slots: &[SlotActs]) -> Result<()> {
        let end = slots.iter().rev().find_map(|slot| self.end_of(slot));
        self.commit(Step::Slots(slots), end).await
    }

    /// Makes the rollback in a lost `slot`. A running node may collect its version at the last moment,
    /// so it counts as carried over only once it is published. Making it twice does no harm.
    async fn roll_back(&mut self, slot: SlotActs) -> Result<()> {
        let (rollback, end) = (self.lost.rollbacks[&slot.number], self.end_of(&slot));
        let made = slot.acts.last().map_or(0, LoggedAct::first_version);
        let undoes_carried = (rollback.to + 1..made).contains(&self.own.settled_origin);
        if undoes_carried && self.lost.rewind.is_none() {
            let cause = "one undid what an earlier restore has carried over, so restore a new \
                         copy of the backup";
            let what = format!("the rollbacks of {}", self.region);
            self.faults.check::<()>(&what, Err(Error::Gone(cause.into())))?;
        }
        let Some(served) = self.served.clone().filter(|_| rollback.to < rollback.until) else {
            return self.commit(Step::Slots(&[slot]), end).await;
        };
        self.commit(Step::Slots(&[slot]), None).await?;
        self.faults.check_rollback(self.region, &served, rollback.to, self.lost.fork).await?;
        self.commit(Step::Slots(&[]), end).await
    }

    /// Deletes the region as a lost `slot` did. If it has taken later writes, it has to stay, and
    /// loses its earlier records one by one.
    async fn delete_region(&mut self, slot: u64, origin: u64, end: Option<LogEnd>) -> Result<()> {
        let deletion = Deletion { place: Place { slot, ..Place::default() }, origin };
        self.catch_up().await?;
        self.counts.deleted_regions += 1;
        if self.own.last <= deletion.place {
            return self.commit(Step::Deletion(deletion), end).await;
        }
        if !self.own.has_deleted_region {
            self.clear(deletion).await?;
        }
        self.commit(Step::Reset, end).await
    }

    /// Removes the records that are older than a `deletion`, and the ids in the kept log, which a
    /// promotion or a rollback could make records of.
    async fn clear(&mut self, deletion: Deletion) -> Result<()> {
        let head = self.log.head().await?;
        let first = self.log.log().floor().await?.max(head.state.deleted_slot);
        let (mut slots, mut logged) = (self.log.acts(first..=head.slot), BTreeSet::new());
        while let Some(slot) = slots.try_next().await? {
            for LoggedAct { act, .. } in slot.acts {
                match act {
                    Act::Upload(run) => logged.extend(run.writes.into_iter().map(|write| write.id)),
                    Act::Upsert(id) | Act::Remove(Removal { id, .. }) => _ = logged.insert(id),
                    Act::Unreadable(error) => return Err(error),
                    _ => {}
                }
            }
        }
        self.clear_ids(deletion, Vec::from_iter(logged)).await?;
        let Some(served) = self.served.clone() else { return Ok(()) };
        served.catch_up().await?;
        let mut pages = served.publication.clone().export();
        while let Some(records) = pages.try_next().await? {
            self.clear_ids(deletion, records.into_iter().map(|record| record.id).collect()).await?;
        }
        Ok(())
    }

    async fn clear_ids(&mut self, deletion: Deletion, ids: Vec<String>) -> Result<()> {
        for ids in ids.chunks(MAX_COMMIT_ACTS) {
            self.commit(Step::Cleared(deletion, ids), None).await?;
        }
        Ok(())
    }

    async fn catch_up(&mut self) -> Result<Head> {
        let head = self.log.head().await?;
        self.own.catch_up(&self.log, &head, self.served.as_deref(), &self.lost).await?;
        Ok(head)
    }

    /// Logs a `step`, after which the lost history is carried over up to `end`.
    async fn commit(&mut self, step: Step<'_>, end: Option<LogEnd>) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let head = self.catch_up().await?;
            let (commit, counts) = self.decide(&head, step).await?;
            if commit.is_empty() && end.is_none() {
                return Ok(());
            }
            if let Some(head) = self.log.carry(&head, commit, self.progress(&head, end)).await? {
                (self.own.slot, self.lost.carried) = (head.slot, end.or(self.lost.carried));
                self.counts.captures += counts.captures;
                self.counts.deletes += counts.deletes;
                self.counts.rollbacks += counts.rollbacks;
                return Ok(());
            }
        }
        Err(written_meanwhile())
    }

    async fn decide(&self, head: &Head, step: Step<'_>) -> Result<(CarriedCommit, Carried)> {
        let (lost, state) = (&self.lost, &self.lost.head.state);
        let mut decision = Decision::new(&self.log, head, lost, &self.own, &self.awaited);
        match step {
            Step::Jump => {
                if self.own.has_early_writes {
                    let version = lost.backup.reach_of_rollback(u64::MAX, lost.fork);
                    decision.commit.note_backup_end(version);
                }
                if head.state.version < state.version {
                    decision.commit.jump(state.version + UNSEEN_VERSIONS);
                }
            }
            // A region that stays deleted for now gets its mode from the write that makes it again.
            Step::Settings
                if !state.is_deleted() && (lost.begins_after_gap || !head.state.is_deleted()) =>
            {
                decision.set(lost.settings())
            }
            Step::Settings => {}
            Step::Repeated(ids) => {
                if let Some(served) = &self.served {
                    let writes = self.own.writes_to(ids, &served.replay, lost.backup.slot);
                    decision.commit.repeat(writes.await?);
                }
            }
            Step::RemovedAgain(_) if decision.is_rolled_back() => {}
            Step::RemovedAgain(removals) => {
                for (id, place, origin) in removals.iter().cloned() {
                    let record = Some(Writer::BackOffice);
                    decision.remove(Removal { id, record, ends_capture: false }, place, origin);
                }
            }
            Step::Rollback(LostRollback { rollback, origin }) => {
                decision.roll_back(rollback, origin)
            }
            Step::Slots(slots) => {
                for slot in slots {
                    decision.take(slot).await?;
                }
            }
            Step::Deletion(Deletion { place, .. }) if self.own.last > place => {
                return Err(written_meanwhile());
            }
            Step::Deletion(Deletion { origin, .. }) => {
                decision.commit.delete_region(lost.head.digest, origin)
            }
            Step::Reset => {
                let keep_captures = Some(RegionState::default().keep_captures);
                decision.set(RegionSettings { captures: None, keep_captures });
            }
            Step::Cleared(Deletion { place, origin }, ids) => {
                // As with a device's delete, no rollback may bring these back.
                for id in ids.iter().cloned() {
                    decision.remove(Removal::whole(id, Writer::Device), place, origin);
                }
            }
        }
        Ok((decision.commit, decision.counts))
    }

    /// How far each lost history is carried over, once this one is up to `end`.
    fn progress(&self, head: &Head, end: Option<LogEnd>) -> Vec<LogEnd> {
        let mut ends = BTreeSet::from_iter(head.state.carried.iter().copied());
        if let Some(end) = end {
            ends.retain(|&earlier| Some(earlier) != self.lost.carried);
            ends.insert(end);
            // With all of a history comes all that was carried over into that one.
            if end.slot == self.lost.head.slot {
                ends.extend(&self.lost.head.state.carried);
            }
        }
        Vec::from_iter(ends)
    }
}

fn written_meanwhile() -> Error {
    let advice = "stop the nodes, and run the same restore again";
    Error::Unavailable(format!("the restored store keeps being written to: {advice}"))
}
