//! What each act of a lost history comes to in the restored one.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_protocol::{Position, StreamId, split_capture_id};

use super::lost_history::{LostHistory, Place, Rollback};
use super::own_writes::{Arrival, OwnWrites};
use crate::Result;
use crate::api::{Carried, RegionSettings};
use crate::region::carried::{Effect, Removal, Writer};
use crate::region::history::Change;
use crate::region::{Act, CarriedCommit, Head, Region, SentRun, SentWrite, SlotActs};

/// One commit, as it is decided against one `head` of the restored `log`.
pub(super) struct Decision<'a> {
    log: &'a Region,
    head: &'a Head,
    lost: &'a LostHistory,
    own: &'a OwnWrites,
    /// The devices that may yet send again what the lost store can't supply.
    awaited: &'a BTreeSet<String>,
    pub commit: CarriedCommit,
    pub counts: Carried,
    /// The marks as of the commit so far, once they have been asked for.
    marks: BTreeMap<(String, StreamId), u64>,
    /// Whether the region is deleted as of the commit so far.
    is_deleted: bool,
}

/// What becomes of one write of a device.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    LoggedAlready,
    /// It was held, and the backup has shared it. Its tablet may have let go of it since.
    WronglyShared,
    Logged(Effect),
}

impl<'a> Decision<'a> {
    pub fn new(
        log: &'a Region,
        head: &'a Head,
        lost: &'a LostHistory,
        own: &'a OwnWrites,
        awaited: &'a BTreeSet<String>,
    ) -> Self {
        let ((commit, counts, marks), is_deleted) = (Default::default(), head.state.is_deleted());
        Decision { log, head, lost, own, awaited, commit, counts, marks, is_deleted }
    }

    /// Carries over all that a slot did, but for a deletion of the region.
    pub async fn take(&mut self, slot: &SlotActs) -> Result<()> {
        for (act, logged) in slot.acts.iter().enumerate() {
            let (what, origin) = (&logged.act, logged.first_version());
            let place = Place { slot: slot.number, act, seq: 0 };
            let is_undone = self.lost.undone.has(logged.version);
            if self.lost.is_had(place, logged) && !matches!(what, Act::Upload(_)) {
                continue;
            }
            // The write is not carried over, but it made the region again.
            if self.is_deleted && matches!(what, Act::Upsert(_) | Act::Import(_)) {
                self.set(RegionSettings {
                    captures: Some(self.lost.head.state.mode),
                    keep_captures: None,
                });
            }
            match what {
                Act::Upload(run) => self.upload(run, place, origin).await?,
                Act::Remove(removal) => {
                    let holds = |by: &Writer| {
                        *by == Writer::Device || !(is_undone || self.is_rolled_back())
                    };
                    let record = removal.record.filter(holds);
                    self.remove(Removal { record, ..removal.clone() }, place, origin);
                }
                // The record went with the region, so nobody will write it again to end the capture.
                Act::Upsert(id) if slot.number < self.lost.deleted_slot && !is_undone => {
                    let removal = Removal { id: id.clone(), record: None, ends_capture: true };
                    self.remove(removal, place, origin);
                }
                Act::Rollback { .. } => {
                    if let Some(&rollback) = self.lost.rollbacks.get(&slot.number) {
                        self.roll_back(rollback, origin);
                    }
                }
                // Uploads keep the mode that they met, so the region needn't go through each again.
                Act::Settings(settings) => {
                    let captures = Some(self.lost.head.state.mode);
                    self.set(RegionSettings { captures, ..*settings });
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub fn is_rolled_back(&self) -> bool {
        self.own.is_rolled_back(self.lost.backup.reach_of_rollback(u64::MAX, self.lost.fork))
    }

    pub fn roll_back(&mut self, Rollback { to, until }: Rollback, origin: u64) {
        if !self.is_rolled_back() && !self.own.has_deleted_region {
            self.commit.roll_back(to, until, origin);
            self.counts.rollbacks += u64::from(to < until);
        }
    }

    /// Makes as much of a removal at `place` as leaves later writes alone.
    pub fn remove(&mut self, removal: Removal, place: Place, origin: u64) {
        let (own, id) = (self.own.to(&removal.id), removal.id);
        let record = removal.record.filter(|_| own.record <= place);
        let is_capture =
            split_capture_id(&id).is_some() && own.record.max(own.held_capture) <= place;
        let ends_capture = removal.ends_capture && is_capture;
        if record.is_some() || ends_capture {
            self.commit.remove(Removal { id, record, ends_capture }, origin);
            self.counts.deletes += 1;
        }
    }

    /// Makes those of `settings` that no operator has chosen since.
    pub fn set(&mut self, RegionSettings { captures, keep_captures }: RegionSettings) {
        let chosen = self.own.settings;
        if !self.own.has_deleted_region {
            self.is_deleted = false;
            self.commit.set(RegionSettings {
                captures: chosen.captures.or(captures),
                keep_captures: chosen.keep_captures.or(keep_captures),
            });
        }
    }

    async fn upload(&mut self, run: &SentRun, place: Place, origin: u64) -> Result<()> {
        let mark = self.mark(&run.device, run.stream).await?;
        let is_left_to_device = self.is_left_to_device(run).await?;
        let fate = |write| (self.fate(run, write, mark, Place { seq: write.seq, ..place }), write);
        let fates: Vec<(Fate, &SentWrite)> = run.writes.iter().map(fate).collect();
        let (mut rest, mut last) = (&run.writes[..], None);
        for alike in fates.chunk_by(|a, b| a.0 == b.0) {
            let (fate, writes) = (alike[0].0, rest.split_off(..alike.len()).expect("it is within"));
            if fate == Fate::WronglyShared {
                let (first, count) = (&writes[0].id, writes.len());
                tracing::warn!(
                    first,
                    count,
                    "held captures stay shared, as the backup shared them"
                );
            }
            let Fate::Logged(effect) = fate else { continue };
            if !is_left_to_device || effect == Effect::InFirstMode {
                self.commit.upload(run, writes, effect);
                if run.shared && effect != Effect::Overtaken {
                    self.patch_again(writes);
                }
                if effect == Effect::InFirstMode {
                    continue;
                }
                self.counts.captures += writes.iter().filter(|write| write.is_add).count() as u64;
                last = writes.last().map(|write| write.seq);
            }
            for write in writes.iter().filter(|write| !write.is_add && run.effect == Effect::Whole)
            {
                if is_left_to_device || effect == Effect::Overtaken {
                    let removal = Removal::whole(write.id.clone(), Writer::Device);
                    self.remove(removal, Place { seq: write.seq, ..place }, origin);
                } else {
                    self.counts.deletes += 1;
                }
            }
        }
        match last {
            Some(last) if last < mark => {
                self.commit.set_mark(&run.device, Position { stream: run.stream, seq: mark });
            }
            Some(last) => _ = self.marks.insert((run.device.clone(), run.stream), last),
            None => {}
        }
        Ok(())
    }

    /// Repeats the later patches that these shared `writes` have just overwritten.
    fn patch_again(&mut self, writes: &[SentWrite]) {
        let added = writes.iter().filter(|write| write.is_add);
        let patch = |write: &SentWrite| {
            Some(Change::Patch { id: write.id.clone(), payload: self.own.patch(&write.id)?.into() })
        };
        self.commit.repeat(added.filter_map(patch).collect());
    }

    fn fate(&self, run: &SentRun, write: &SentWrite, mark: u64, place: Place) -> Fate {
        let arrival = self.own.arrival(run, write.seq);
        let is_logged = run.effect == Effect::InFirstMode
            || (write.seq <= mark && (!self.lost.fork.is_exact || arrival.is_some()));
        let met_other_mode = match run.effect {
            Effect::Whole => {
                write.is_add && arrival == Some(Arrival::Again { shared: !run.shared })
            }
            Effect::InFirstMode => write.seq <= mark && arrival != Some(Arrival::Settled),
            Effect::BeforeHeld | Effect::Overtaken => false,
        };
        if is_logged && !met_other_mode {
            return Fate::LoggedAlready;
        }
        let own = self.own.to(&write.id);
        let rival = match (write.is_add, run.shared) {
            // A held capture replaces no record.
            (true, true) => own.record.max(own.delete),
            (true, false) => own.record.max(own.capture_end).max(own.held_capture),
            (false, _) => own.record.max(own.held_capture),
        };
        Fate::Logged(match run.effect {
            _ if is_logged && rival.max(own.held_capture) > place => return Fate::LoggedAlready,
            _ if is_logged && !run.shared => return Fate::WronglyShared,
            _ if is_logged => Effect::InFirstMode,
            _ if rival > place => Effect::Overtaken,
            Effect::Whole if own.held_capture > place => Effect::BeforeHeld,
            effect => effect,
        })
    }

    /// Whether `run` follows writes that can't be read. If it were logged, its device would take
    /// those for confirmed, and never send them again.
    async fn is_left_to_device(&mut self, run: &SentRun) -> Result<bool> {
        match run.after.filter(|_| self.awaited.contains(&run.device)) {
            Some(after) => Ok(self.mark(&run.device, after.stream).await? < after.seq),
            None => Ok(false),
        }
    }

    async fn mark(&mut self, device: &str, stream: StreamId) -> Result<u64> {
        let key = (device.to_owned(), stream);
        if !self.marks.contains_key(&key) {
            let mark = self.log.marks(self.head.clone(), device, &[stream]).await?[0];
            self.marks.insert(key.clone(), mark);
        }
        Ok(self.marks[&key])
    }
}
