//! What the restored store has taken since the backup, while nodes ran on it.
//!
//! Tablets send their writes again as soon as they meet a node, and go on to new ones. The back
//! office may write too. Nothing of the lost history may be logged over a write that came after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_protocol::{Position, StreamId, split_capture_id};
use futures::TryStreamExt;

use super::lost_history::{LostHistory, Place};
use crate::api::{CaptureMode, RegionSettings};
use crate::node::Served;
use crate::region::carried::{Effect, Writer};
use crate::region::history::{Change, History};
use crate::region::{Act, Head, LoggedAct, Region, SentRun, Undone};
use crate::{Error, Result};

/// The last write of each kind to one id. A kind that has none has the first place.
#[derive(Clone, Copy, Default)]
pub(super) struct LastWrites {
    pub record: Place,
    pub held_capture: Place,
    pub delete: Place,
    /// The same, even if a rollback has undone it: that brings back no held capture.
    pub capture_end: Place,
}

/// How a device's write came to be in the restored store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    /// The store had it first, or it changed nothing.
    Settled,
    /// It was sent again after the backup, and so may have met another mode than at first.
    Again { shared: bool },
}

/// One region's writes since the fork.
#[derive(Default)]
pub(super) struct OwnWrites {
    /// The last slot that has been taken in.
    pub slot: u64,
    /// The place of the last of them, but for tablets' deletes: those need no region to stay.
    pub last: Place,
    /// The capture mode that the collection gives a new region, if one was set.
    default_mode: Option<CaptureMode>,
    /// The settings that an operator has chosen.
    pub settings: RegionSettings,
    pub has_deleted_region: bool,
    /// Whether the back office has written to the backup before any restore of it.
    pub has_early_writes: bool,
    is_restored: bool,
    /// The lost version of the last delete or rollback that a finished restore has carried over.
    pub settled_origin: u64,
    carried_origin: u64,
    /// The ids that the back office has written, and a tablet's lost write has then been logged over.
    pub overwritten: BTreeSet<String>,
    /// Those of tablets.
    by_id: BTreeMap<String, LastWrites>,
    /// The versions at which the back office wrote each id, and deleted it.
    upserts: BTreeMap<Key, Vec<u64>>,
    deletes: BTreeMap<Key, Vec<u64>>,
    /// The version and payload of each patch of a capture's id.
    patches: BTreeMap<Key, Vec<(u64, String)>>,
    imports: Vec<(u64, BTreeSet<Key>)>,
    /// The version that each rollback made, and the one that it went back to.
    rollbacks: Vec<(u64, u64)>,
    undone: Undone,
    /// By stream, and by the number of each run's last write: that of its first, and how it came.
    runs: BTreeMap<(String, StreamId), BTreeMap<u64, (u64, Arrival)>>,
}

impl OwnWrites {
    pub fn after(slot: u64, default_mode: Option<CaptureMode>) -> OwnWrites {
        OwnWrites { slot, default_mode, ..OwnWrites::default() }
    }

    /// Takes in the slots of `log` up to `head`.
    pub async fn catch_up(
        &mut self,
        log: &Arc<Region>,
        head: &Head,
        served: Option<&Served>,
        lost: &LostHistory,
    ) -> Result<()> {
        let mut slots = log.acts(self.slot + 1..=head.slot);
        while let Some(slot) = slots.try_next().await? {
            for LoggedAct { act, version, origin, .. } in slot.acts {
                match act {
                    Act::Unreadable(error) => return Err(error),
                    Act::Upload(run) if run.effect == Effect::InFirstMode => {}
                    Act::Upload(run) => {
                        self.note_upload(run, (slot.number, slot.unix_ms), lost).await?
                    }
                    // It is as old as the history that it came from.
                    _ if slot.number <= lost.backup.slot => {}
                    act if slot.is_carried => {
                        let is_undoable = match act {
                            Act::Remove(removal) => removal.record == Some(Writer::BackOffice),
                            Act::Rollback { to, until } => to < until,
                            _ => false,
                        };
                        let origin = origin.filter(|_| is_undoable);
                        self.carried_origin = origin.unwrap_or(self.carried_origin);
                    }
                    Act::Restore => {
                        (self.settled_origin, self.is_restored) = (self.carried_origin, true)
                    }
                    Act::Settings(mut first)
                        if [0, head.state.deleted_slot].contains(&(slot.number - 1)) =>
                    {
                        // The collection's default is nobody's choice. Where a request may have
                        // asked for the same, holding is the mode that gives nothing away.
                        let is_chosen = |mode: &CaptureMode| {
                            *mode == CaptureMode::Hold || Some(*mode) != self.default_mode
                        };
                        first.captures = first.captures.filter(is_chosen);
                        if slot.has_verdict || self.default_mode.is_none() {
                            self.choose(first);
                        }
                    }
                    // It keeps no record from being deleted, so it doesn't count as the last write.
                    Act::Patch { id, payload } => {
                        if split_capture_id(&id).is_some() {
                            self.patches.entry(Key::of(&id)).or_default().push((version, payload));
                        }
                    }
                    act => self.note_back_office(act, version, served).await?,
                }
            }
            self.slot = slot.number;
        }
        Ok(())
    }

    async fn note_upload(
        &mut self,
        run: SentRun,
        (slot, unix_ms): (u64, u64),
        lost: &LostHistory,
    ) -> Result<()> {
        // If both stores have run side by side, it may be the lost one that it was sent to again.
        let is_again = |seq| {
            let write = Position { stream: run.stream, seq };
            slot > lost.backup.slot && lost.had_taken(&run.device, write, unix_ms)
        };
        let arrival = match run.effect == Effect::Whole && run.numbers().any(is_again) {
            true => Arrival::Again { shared: run.shared },
            false => Arrival::Settled,
        };
        let (first, last) = run.numbers().into_inner();
        for write in run.writes.into_iter().filter(|_| run.effect != Effect::Overtaken) {
            let position = Position { stream: run.stream, seq: write.seq };
            let place = lost.place_of(&run.device, position, write.is_add).await?;
            if !is_again(write.seq) {
                self.overwritten.remove(&write.id);
            } else if self.last_write(&write.id).is_some() {
                self.overwritten.insert(write.id.clone());
            }
            if place > Place::default() {
                let writes = self.by_id.entry(write.id).or_default();
                let last = match (write.is_add, run.shared) {
                    (true, true) => &mut writes.record,
                    (true, false) => &mut writes.held_capture,
                    (false, _) => &mut writes.delete,
                };
                *last = place.max(*last);
                if write.is_add {
                    self.last = place.max(self.last);
                }
            }
        }
        self.runs.entry((run.device, run.stream)).or_default().insert(last, (first, arrival));
        Ok(())
    }

    async fn note_back_office(
        &mut self,
        act: Act,
        version: u64,
        served: Option<&Served>,
    ) -> Result<()> {
        self.last = Place::AFTER_ALL;
        self.has_early_writes |= !self.is_restored && !matches!(act, Act::Settings(_));
        match (act, served) {
            (Act::Upsert(id), _) => self.upserts.entry(Key::of(&id)).or_default().push(version),
            (Act::Remove(removal), _) => {
                self.deletes.entry(Key::of(&removal.id)).or_default().push(version)
            }
            (Act::Import(parts), Some(served)) => {
                let ids = served.publication.imported_ids(&parts).await?;
                if ids.is_empty() {
                    return Err(Error::Gone(
                        "the ids of a later import are no longer known".into(),
                    ));
                }
                self.imports.push((version, ids.into_iter().map(|id| id.key()).collect()));
            }
            (Act::Rollback { to, .. }, _) => {
                self.rollbacks.push((version, to));
                self.undone = Undone::by(&self.rollbacks);
            }
            (Act::DeleteRegion, _) => self.has_deleted_region = true,
            (Act::Settings(settings), _) => self.choose(settings),
            _ => {}
        }
        Ok(())
    }

    fn choose(&mut self, RegionSettings { captures, keep_captures }: RegionSettings) {
        self.settings.captures = captures.or(self.settings.captures);
        self.settings.keep_captures = keep_captures.or(self.settings.keep_captures);
    }

    pub fn to(&self, id: &str) -> LastWrites {
        let (mut writes, key) = (self.by_id.get(id).copied().unwrap_or_default(), Key::of(id));
        let holds = |version: &u64| !self.undone.has(*version);
        let mut imports = self.imports.iter().filter(|(_, ids)| ids.contains(&key));
        if self.upserts.get(&key).into_iter().flatten().any(holds)
            || imports.any(|(version, _)| holds(version))
        {
            writes.record = Place::AFTER_ALL;
        }
        let deletes = self.deletes.get(&key);
        if self.has_deleted_region || deletes.into_iter().flatten().any(holds) {
            writes.delete = Place::AFTER_ALL;
        }
        writes.capture_end = if deletes.is_some() { Place::AFTER_ALL } else { writes.delete };
        writes
    }

    /// The version of the back office's last upsert or delete of `id` that no rollback has undone.
    fn last_write(&self, id: &str) -> Option<u64> {
        if self.upserts.is_empty() && self.deletes.is_empty() {
            return None;
        }
        let key = Key::of(id);
        let versions = self.upserts.get(&key).into_iter().chain(self.deletes.get(&key)).flatten();
        versions.copied().filter(|&version| !self.undone.has(version)).max()
    }

    /// The changes that give those of `ids` that are overwritten what the back office last gave them.
    /// The restored `history` has them after the `backup`'s slot.
    pub async fn writes_to(
        &self,
        ids: &[String],
        history: &dyn History,
        backup: u64,
    ) -> Result<Vec<Change>> {
        let ids = ids.iter().filter(|id| self.overwritten.contains(*id));
        let is_imported = |id: &str, version: u64| {
            let mut later =
                self.imports.iter().filter(|it| it.0 > version && !self.undone.has(it.0));
            later.any(|(_, ids)| ids.contains(&Key::of(id)))
        };
        let last = ids.filter_map(|id| Some((id.as_str(), self.last_write(id)?)));
        let last = BTreeMap::from_iter(last.filter(|&(id, version)| !is_imported(id, version)));
        let (mut changes, mut slot) = (Vec::new(), backup);
        while slot < self.slot && !last.is_empty() && !self.has_deleted_region {
            let commits = history.after(slot).await?;
            slot = commits.last().map_or(self.slot, |commit| commit.slot);
            let is_repeated = |(version, change): &(u64, Change)| {
                change.id().and_then(|id| last.get(id)).is_some_and(|last| match change {
                    Change::Patch { .. } => version > last && !self.undone.has(*version),
                    _ => version == last,
                })
            };
            let all = commits.into_iter().flat_map(|commit| commit.changes);
            let all = all.map(|logged| (logged.version, logged.change));
            changes.extend(all.filter(is_repeated).map(|(_, change)| change));
        }
        Ok(changes)
    }

    /// The payload of the last patch of a capture's `id` that no rollback has undone.
    pub fn patch(&self, id: &str) -> Option<&str> {
        let mut patches = self.patches.get(&Key::of(id))?.iter();
        patches.rfind(|(version, _)| !self.undone.has(*version)).map(|(_, payload)| &**payload)
    }

    /// Whether the back office has gone back to the backup's last `version`, or further. That undoes
    /// its lost writes too.
    pub fn is_rolled_back(&self, version: u64) -> bool {
        self.rollbacks.iter().any(|&(made, to)| to <= version && !self.undone.has(made))
    }

    /// There is none unless this write of `run` is among them. Its stream's mark doesn't say: a
    /// tablet leaves out the writes that it no longer has.
    pub fn arrival(&self, run: &SentRun, seq: u64) -> Option<Arrival> {
        let runs = self.runs.get(&(run.device.clone(), run.stream));
        let (_, &(first, arrival)) = runs?.range(seq..).next()?;
        (first <= seq).then_some(arrival)
    }
}
