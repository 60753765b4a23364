//! What a restored region has taken by itself since its log parted from the lost one.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_protocol::v2::SeqSet;
use cellsync_protocol::{Position, StreamId};
use futures::TryStreamExt;
use imbl::{OrdMap, OrdSet};

use crate::api::RegionSettings;
use crate::node::Served;
use crate::region::carried::Effect;
use crate::region::{Act, LoggedAct, Region, SentRun, SentWrite};
use crate::{Error, Result};

/// Names a write that both stores may have.
#[derive(Clone)]
pub(super) enum WriteId {
    Device(String, Position),
    /// A write that is no upload, by the version that it made in the store that first had them.
    Origin(u64),
}

impl WriteId {
    pub fn of(run: &SentRun, write: &SentWrite) -> WriteId {
        WriteId::Device(run.device.clone(), Position { stream: run.stream, seq: write.seq })
    }
}

#[derive(Clone, Default)]
pub(super) struct WriteSet {
    streams: OrdMap<(String, StreamId), SeqSet>,
    origins: OrdSet<u64>,
}

impl WriteSet {
    pub fn insert(&mut self, write: WriteId) {
        match write {
            WriteId::Device(device, Position { stream, seq }) => {
                self.streams.entry((device, stream)).or_default().insert(seq..seq + 1)
            }
            WriteId::Origin(version) => _ = self.origins.insert(version),
        }
    }

    pub fn contains(&self, write: &WriteId) -> bool {
        match write {
            WriteId::Device(device, Position { stream, seq }) => {
                self.streams.get(&(device.clone(), *stream)).is_some_and(|seqs| seqs.contains(*seq))
            }
            WriteId::Origin(version) => self.origins.contains(version),
        }
    }
}

/// One write to one id.
#[derive(Default)]
struct OwnWrite {
    /// There is none for the back office's, which the lost store can't have.
    name: Option<WriteId>,
    /// Whether a device gave it its timestamp, which then orders it among all that have one.
    has_device_time: bool,
    is_held: bool,
}

/// What the restored store has written to an id, that comes after a lost write.
#[derive(PartialEq, Eq)]
pub(super) enum Later {
    Nothing,
    /// They replace no record.
    HeldCaptures,
    Writes,
}

#[derive(Default)]
pub(super) struct OwnWrites {
    /// The last slot that has been read.
    through: u64,
    pub names: WriteSet,
    /// The settings that an operator has chosen.
    pub settings: RegionSettings,
    pub has_deleted_region: bool,
    /// The version here of each salvaged write that is no upload, by its origin.
    versions: BTreeMap<u64, u64>,
    by_key: BTreeMap<Key, Vec<OwnWrite>>,
    /// The ids of those keys. An import doesn't list its own.
    ids: BTreeMap<Key, String>,
}

impl OwnWrites {
    pub fn after(slot: u64) -> OwnWrites {
        OwnWrites { through: slot, ..OwnWrites::default() }
    }

    /// Takes in the slots of `log` up to `last`.
    pub async fn catch_up(
        &mut self,
        log: &Arc<Region>,
        last: u64,
        served: Option<&Served>,
    ) -> Result<()> {
        let mut slots = log.acts(self.through + 1..=last);
        while let Some(slot) = slots.try_next().await? {
            for LoggedAct { act, origin, version, .. } in slot.acts {
                if let Some(origin) = origin {
                    self.names.insert(WriteId::Origin(origin));
                    self.versions.entry(origin).or_insert(version);
                }
                match act {
                    Act::Unreadable(error) => return Err(error),
                    Act::Upload(run) => {
                        for write in &run.writes {
                            let name = WriteId::of(&run, write);
                            match run.effect {
                                Effect::Overtaken => self.names.insert(name),
                                _ => {
                                    let (has_device_time, is_held) =
                                        (run.has_device_times(), write.is_add && !run.shared);
                                    self.note(
                                        &write.id,
                                        OwnWrite { name: Some(name), has_device_time, is_held },
                                    )
                                }
                            }
                        }
                    }
                    Act::Upsert(id) => self.note(&id, OwnWrite::default()),
                    Act::Remove(removal) => self.note(
                        &removal.id,
                        OwnWrite { name: origin.map(WriteId::Origin), ..OwnWrite::default() },
                    ),
                    Act::Import(parts) => self.note_import(&parts, served).await?,
                    Act::DeleteRegion => self.has_deleted_region |= origin.is_none(),
                    // Without a request, they are only the collection's default or a restore's.
                    Act::Settings(chosen) if slot.has_verdict => {
                        self.settings.captures = chosen.captures.or(self.settings.captures);
                        self.settings.keep_captures =
                            chosen.keep_captures.or(self.settings.keep_captures);
                    }
                    _ => {}
                }
            }
            self.through = slot.number;
        }
        Ok(())
    }

    fn note(&mut self, id: &str, write: OwnWrite) {
        write.name.iter().for_each(|name| self.names.insert(name.clone()));
        self.ids.entry(Key::of(id)).or_insert_with(|| id.into());
        self.by_key.entry(Key::of(id)).or_default().push(write);
    }

    async fn note_import(
        &mut self,
        parts: &[cellsync_protocol::Digest],
        served: Option<&Served>,
    ) -> Result<()> {
        let Some(served) = served else { return Ok(()) };
        let ids = served.publication.imported_ids(parts).await?;
        if ids.is_empty() {
            return Err(Error::Gone("the ids of a later import are no longer known".into()));
        }
        for id in ids {
            self.by_key.entry(id.key()).or_default().push(OwnWrite::default());
        }
        Ok(())
    }

    /// The writes to `id` that come after the lost writes which have been `passed` so far. If the
    /// next lost write `has_time`, its timestamp orders it among the devices' own.
    pub fn later(&self, id: &str, passed: &WriteSet, has_time: bool) -> Later {
        let writes = self.by_key.get(&Key::of(id)).into_iter().flatten();
        let later = writes.filter(|it| it.is_new_to(passed) && !(has_time && it.has_device_time));
        match later.map(|write| write.is_held).min() {
            None => Later::Nothing,
            Some(true) => Later::HeldCaptures,
            Some(false) => Later::Writes,
        }
    }

    pub fn version_of(&self, origin: u64) -> Option<u64> {
        self.versions.get(&origin).copied()
    }

    /// How many ids have a write that is none of the `lost` ones, and the names of some.
    pub fn new_to(&self, lost: &WriteSet, most_names: usize) -> (usize, Vec<&str>) {
        let written = self.by_key.iter().filter(|(_, all)| all.iter().any(|it| it.is_new_to(lost)));
        let ids = written.clone().filter_map(|(key, _)| self.ids.get(key).map(String::as_str));
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        ids.truncate(most_names);
        (written.count(), ids)
    }
}

impl OwnWrite {
    fn is_new_to(&self, lost: &WriteSet) -> bool {
        self.name.as_ref().is_none_or(|name| !lost.contains(name))
    }
}
