//! A first reading of what a lost history did to one region: where it parts from the restored one,
//! what it took back itself, and what can't be read.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::{Position, StreamId};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use super::backup_end::{BackupEnd, Certain};
use super::rewind::{EarlierRestores, LostRollback, Rewind};
use crate::api::RegionSettings;
use crate::log::Divergence;
use crate::region::carried::{Effect, LogEnd, Removal, Writer};
use crate::region::{Act, Head, LoggedAct, Region, SlotActs, Undone};
use crate::{Error, Result};

/// For this long a device keeps its confirmed writes, to send them again.
const RESENT_FOR: Duration = Duration::from_hours(7 * 24);

/// When a write was made, by the lost log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub slot: u64,
    pub act: usize,
    /// Its number in its stream, if it is a device's.
    pub seq: u64,
}

impl Place {
    /// That of a write which only the restored store has taken.
    pub const AFTER_ALL: Place = Place { slot: u64::MAX, act: 0, seq: 0 };
}

/// Where two histories part, in the restored one.
#[derive(Clone, Copy, Default)]
pub(super) struct Fork {
    /// The last slot that both have.
    pub slot: u64,
    pub version: u64,
    /// Otherwise the logs no longer reach back to it, and it goes by the slots' times.
    pub is_exact: bool,
}

/// A rollback that still holds. It undoes the restored store's versions above `to`, up to `until`.
#[derive(Clone, Copy)]
pub(super) struct Rollback {
    pub to: u64,
    pub until: u64,
}

/// Consecutive writes of one device's stream in the lost log.
#[derive(Clone, Copy)]
struct LostRun {
    first: Place,
    effect: Effect,
    unix_ms: u64,
}

/// The part of a lost region's log that the restored store lacks.
pub(super) struct LostHistory {
    pub log: Arc<Region>,
    pub head: Head,
    pub fork: Fork,
    pub backup: BackupEnd,
    /// The backup has all that the back office did up to here, though it comes after the fork.
    known: Place,
    /// Each is the last version of a backup that this history was restored from, and the version
    /// that the restore led to, if the back office wrote in between.
    early: Vec<(u64, u64)>,
    /// The slots up to this one are in the backup, carried over already, or collected.
    pub start: u64,
    /// Whether slots that the restored store lacks have been collected before that.
    pub begins_after_gap: bool,
    /// Whether what can't be read may include writes that devices still have.
    pub lacks_recent_writes: bool,
    /// What an earlier restore recorded of this history.
    pub carried: Option<LogEnd>,
    /// The first thing that can't be read.
    pub fault: Option<Error>,
    /// When it was itself last restored since the fork, or 0.
    pub restored_ms: u64,
    pub undone: Undone,
    /// The last slot that deleted the region, or 0.
    pub deleted_slot: u64,
    /// By slot.
    pub rollbacks: BTreeMap<u64, Rollback>,
    /// It takes the place of the first of them, if that reaches what has been carried over before.
    pub rewind: Option<Rewind>,
    /// By stream, and by the number of each one's last write.
    runs: BTreeMap<(String, StreamId), BTreeMap<u64, LostRun>>,
}

impl LostHistory {
    /// Reads all that `lost` has and `own` lacks.
    pub async fn read(
        own: &Arc<Region>,
        lost: Arc<Region>,
        has_had_nodes: bool,
        now_ms: u64,
    ) -> Result<LostHistory> {
        let Divergence { tip: head, common, fault } = own.log().compare(lost.log()).await?;
        let (own_head, floor) = (own.head().await?, lost.log().floor().await?);
        let carried = furthest_carried(&own_head, &lost, &head).await?;
        let known = common.max(carried.map(|end| end.slot));
        let too_old = Error::Gone("the backup is older than the logs' retention".into());
        let (start, fault) = match known {
            Some(slot) => (slot, fault),
            None if floor >= own.log().floor().await? => (floor - 1, fault.or(Some(too_old))),
            // The lost log's slots are not known to come after the backup.
            None => return Err(too_old),
        };
        let fork = match start < head.slot {
            true => find_fork(own, &own_head, &lost, &head, common).await?,
            false => Fork { slot: own_head.slot, ..Fork::default() },
        };
        let begins_after_gap = known.is_none();
        let lacks_recent_writes = begins_after_gap && {
            let first_ms = lost.log().read(floor, floor).await?[0].unix_ms;
            Duration::from_millis(now_ms.saturating_sub(first_ms)) < RESENT_FOR
        };
        let (undone, deleted_slot, rollbacks, runs) = Default::default();
        let mut history = LostHistory {
            log: lost,
            head,
            fork,
            backup: BackupEnd::at(fork),
            known: Place::default(),
            early: Vec::new(),
            rewind: None,
            start,
            begins_after_gap,
            lacks_recent_writes,
            carried,
            fault,
            restored_ms: 0,
            undone,
            deleted_slot,
            rollbacks,
            runs,
        };
        if begins_after_gap && history.head.state.deleted_slot > own_head.state.deleted_slot {
            history.deleted_slot = history.head.state.deleted_slot.min(start);
        }
        if start < history.head.slot {
            let marked = history.read_slots().await?;
            let certain = match has_had_nodes {
                true => {
                    let end = furthest_carried(&history.head, own, &own_head).await?;
                    Certain::UpTo(end.map_or(0, |end| end.slot))
                }
                false => Certain::All,
            };
            let restored_ms = history.restored_ms;
            match BackupEnd::find(own, &own_head, fork, certain, restored_ms, now_ms).await? {
                Some(end) => history.backup = end,
                None => {
                    let cause = "a calendar was wrong, so the backup's own writes can't be told \
                                 from later ones";
                    history.fault.get_or_insert(Error::Gone(cause.into()));
                }
            }
            let known = marked.iter().take_while(|(place, logged)| history.is_had(*place, logged));
            history.known = known.last().map_or_else(Place::default, |&(place, _)| place);
            let (had, first_new) = history.weigh(&marked);
            if let Some((slot, new)) = first_new.filter(|_| fork.is_exact) {
                let earlier = EarlierRestores::read(own, &own_head, fork, history.backup).await?;
                history.rewind = earlier.rewind(&had, new);
                if history.rewind.is_some() {
                    history.rollbacks.remove(&slot);
                    history.rollbacks.values_mut().for_each(|later| later.until = 0);
                }
                let Rollback { to, until } = new.rollback;
                if (fork.version + 1..until).contains(&to) && earlier.has_early_writes_before(to) {
                    let cause = format!("this backup has other writes in place of version {to}");
                    history.fault.get_or_insert(Error::Gone(cause));
                    history.rollbacks.remove(&slot);
                }
            }
            if own_head.state.deleted_slot > history.backup.slot {
                history.rollbacks.retain(|_, rollback| rollback.until <= rollback.to);
            }
        }
        Ok(history)
    }

    /// Returns its rollbacks and deletions of the region, and the last removal of each version, since
    /// the fork.
    async fn read_slots(&mut self) -> Result<Vec<(Place, LoggedAct)>> {
        // An interrupted restore may have got past the slot that dates this history.
        let first = if self.fork.is_exact { self.fork.slot } else { self.start } + 1;
        let (mut slots, mut marked) = (self.log.acts(first..=self.head.slot), Vec::new());
        let mut restores = Vec::new();
        while let Some(slot) = slots.try_next().await? {
            for (act, logged) in slot.acts.into_iter().enumerate() {
                let place = Place { slot: slot.number, act, seq: 0 };
                match logged.act {
                    Act::Restore => {
                        self.restored_ms = slot.unix_ms;
                        restores.push(logged.version);
                    }
                    Act::BackupEnd(last) => self.early.push((last, self.head.state.version)),
                    Act::Rollback { .. } | Act::DeleteRegion | Act::Remove(_) => {
                        marked.pop_if(|(_, last): &mut (_, LoggedAct)| {
                            last.version == logged.version
                        });
                        marked.push((place, logged));
                    }
                    Act::Upload(run) if run.effect != Effect::InFirstMode => {
                        let (seq, last) = run.numbers().into_inner();
                        let runs = self.runs.entry((run.device, run.stream)).or_default();
                        let first = Place { seq, ..place };
                        runs.insert(
                            last,
                            LostRun { first, effect: run.effect, unix_ms: slot.unix_ms },
                        );
                    }
                    Act::Unreadable(error) if slot.number > self.start => {
                        self.fault.get_or_insert(error);
                        self.lacks_recent_writes = true;
                    }
                    _ => {}
                }
            }
        }
        for (last, end) in &mut self.early {
            *end = restores.iter().copied().find(|restored| restored > last).unwrap_or(*end);
        }
        marked.iter_mut().for_each(|(_, logged)| date_early(&self.early, logged));
        Ok(marked)
    }

    /// What each of `slots` did.
    pub fn acts(&self, slots: RangeInclusive<u64>) -> BoxStream<'static, Result<SlotActs>> {
        let early = self.early.clone();
        let dated = move |mut slot: SlotActs| {
            slot.acts.iter_mut().for_each(|logged| date_early(&early, logged));
            slot
        };
        self.log.acts(slots).map_ok(dated).boxed()
    }

    /// Whether the restored store has this act of the back office already.
    pub fn is_had(&self, place: Place, logged: &LoggedAct) -> bool {
        let is_removal =
            matches!(logged.act, Act::Rollback { .. } | Act::DeleteRegion | Act::Remove(_));
        place.slot <= self.start || place <= self.known || (is_removal && self.backup.has(logged))
    }

    /// Works out which of its rollbacks and deletions of the region still hold. Returns those of the
    /// rollbacks that the restored store has, and the new one that goes back furthest, with its slot.
    fn weigh(
        &mut self,
        acts: &[(Place, LoggedAct)],
    ) -> (Vec<LostRollback>, Option<(u64, LostRollback)>) {
        let (mut had, mut new, mut is_deleted) = (Vec::new(), Vec::new(), false);
        for (place, logged) in acts.iter().rev() {
            let (is_had, origin) = (self.is_had(*place, logged), logged.first_version());
            match logged.act {
                _ if self.undone.has(logged.version) => {}
                Act::DeleteRegion => {
                    is_deleted = true;
                    if !is_had {
                        self.deleted_slot = self.deleted_slot.max(place.slot);
                    }
                }
                Act::Rollback { to, until } => {
                    self.undone.add_earlier_rollback(logged.version, to, until);
                    let rollback =
                        Rollback { to, until: self.backup.reach_of_rollback(until, self.fork) };
                    match is_had {
                        _ if is_deleted => {}
                        true => had.insert(0, LostRollback { rollback, origin }),
                        false => {
                            self.rollbacks.insert(place.slot, rollback);
                            new.push((place.slot, LostRollback { rollback, origin }));
                        }
                    }
                }
                _ => {}
            }
        }
        (had, new.into_iter().min_by_key(|(_, new)| new.rollback.to))
    }

    /// The ids that the back office removed in `slot` after version `floor`, each with its place and
    /// origin, as far as that holds and the restored store has it.
    pub fn removals_after(&self, floor: u64, slot: SlotActs) -> Vec<(String, Place, u64)> {
        let holding = |(act, logged): (usize, LoggedAct)| {
            let (place, origin) =
                (Place { slot: slot.number, act, seq: 0 }, logged.first_version());
            let holds = self.is_had(place, &logged) && !self.undone.has(logged.version);
            let Act::Remove(Removal { id, record, .. }) = logged.act else { return None };
            (holds && origin > floor && record == Some(Writer::BackOffice))
                .then_some((id, place, origin))
        };
        slot.acts.into_iter().enumerate().filter_map(holding).collect()
    }

    /// The settings that it ended with.
    pub fn settings(&self) -> RegionSettings {
        let state = &self.head.state;
        RegionSettings { captures: Some(state.mode), keep_captures: Some(state.keep_captures) }
    }

    /// The first version of the deletion of the region, if `slot` has one that the backup lacks.
    /// Earlier releases let a rollback undo that.
    pub fn deletion_in(&self, slot: &SlotActs) -> Option<u64> {
        let [logged @ LoggedAct { act: Act::DeleteRegion, .. }] = &slot.acts[..] else {
            return None;
        };
        let place = Place { slot: slot.number, ..Place::default() };
        let holds = !self.is_had(place, logged) && !self.undone.has(logged.version);
        holds.then(|| logged.first_version())
    }

    /// Whether this history had taken a device's write by `unix_ms`, and since the fork.
    pub fn had_taken(&self, device: &str, write: Position, unix_ms: u64) -> bool {
        self.run_with(device, write).is_some_and(|run| run.unix_ms <= unix_ms)
    }

    fn run_with(&self, device: &str, write: Position) -> Option<LostRun> {
        let (_, run) = self.runs.get(&(device.into(), write.stream))?.range(write.seq..).next()?;
        (run.first.seq <= write.seq).then_some(*run)
    }

    /// When this history took a device's write. One from before the fork has the first place.
    /// So has an add that was overtaken, as the later write may lie anywhere before it.
    pub async fn place_of(&self, device: &str, write: Position, is_add: bool) -> Result<Place> {
        if let Some(LostRun { first, effect, .. }) = self.run_with(device, write) {
            let is_overtaken = is_add && effect == Effect::Overtaken;
            return Ok(if is_overtaken {
                Place::default()
            } else {
                Place { seq: write.seq, ..first }
            });
        }
        let mark = self.log.marks(self.head.clone(), device, &[write.stream]).await?[0];
        Ok(if write.seq <= mark { Place::default() } else { Place::AFTER_ALL })
    }
}

/// Gives a write that a backup took before its restore the origin that it has among all histories.
fn date_early(early: &[(u64, u64)], logged: &mut LoggedAct) {
    let span = early.iter().find(|&&(last, end)| last < logged.version && logged.version <= end);
    logged.origin = logged.origin.or(span.map(|&(_, end)| end));
}

/// The last slot of the lost log that a restore has recorded as carried over.
async fn furthest_carried(own: &Head, lost: &Region, head: &Head) -> Result<Option<LogEnd>> {
    let mut ends = own.state.carried.clone();
    ends.sort_by_key(|end| end.slot);
    for end in ends.into_iter().rev().filter(|end| end.slot <= head.slot) {
        let digest = match end.slot == head.slot {
            true => head.digest,
            false => match lost.log().read(end.slot + 1, end.slot + 1).await {
                Err(Error::Gone(_) | Error::Damaged(_)) => continue,
                next => next?[0].parent,
            },
        };
        if digest == end.digest {
            return Ok(Some(end));
        }
    }
    Ok(None)
}

async fn find_fork(
    own: &Region,
    own_head: &Head,
    lost: &Region,
    head: &Head,
    common: Option<u64>,
) -> Result<Fork> {
    let slot = match common {
        Some(slot) => slot,
        None => {
            let lost_ms = lost.log().read(head.slot, head.slot).await?[0].unix_ms;
            let later = own.log().find(1..=own_head.slot, |slot| slot.unix_ms > lost_ms).await?;
            later.map_or(own_head.slot, |later| later - 1)
        }
    };
    let version = match slot < own_head.slot {
        true => own.log().read(slot + 1, slot + 1).await?[0].entry.version,
        false => own_head.state.version,
    };
    Ok(Fork { slot, version, is_exact: common.is_some() })
}
