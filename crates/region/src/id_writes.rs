//! The writes to some ids, as the log keeps them. Lookups, live captures and conflicts all fold over
//! this one stream, so they agree on what a rollback, an import or a restore has done.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_admin::{Action, WriteKind};
use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_protocol::{Collection, Digest, StreamId, capture_id, split_capture_id};
use cellsync_store::log::Slot;
use cellsync_store::{Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use xxhash_rust::xxh3::Xxh3;

use super::acts::{Act, SentRun, SentWrite};
use super::carried::{Carried, Effect, Writer};
use super::entry::{Entry, Op, Run};
use super::history::RawRecord;
use super::id_index::Fingerprint;
use super::{Order, PublishedIds, Replay, Timestamps, Undone};

/// A write that the log keeps.
pub struct KeptWrite {
    pub kind: WriteKind,
    pub logged_unix_ms: u64,
    /// Only a device's write has one.
    pub name: Option<WriteId>,
    /// Only a device's add has this.
    pub capture: Option<Capture>,
    pub(super) timestamp: Timestamp,
    pub(super) slot: u64,
    /// The region's version after it.
    pub(super) version: u64,
    /// A restore may have logged it behind a write that it came before.
    pub(super) effect: Effect,
    /// None of the device's adds in earlier slots has a higher time.
    pub(super) earlier_adds_up_to: u64,
    /// If it is the back office's, it was made to beat what a restore had lost, up to this time.
    pub(super) floor: u64,
    pub(super) is_undone: bool,
    pub(super) is_promotion: bool,
    /// Whether it was logged again behind the resend before it.
    pub(super) is_repeat: bool,
}

/// What a device's add has brought to the feed.
pub struct Capture {
    pub order: Order,
    /// It is there if the search was told to [unpack](Unpack) it.
    pub record: Option<RawRecord>,
    /// Likewise.
    pub(super) content_hash: Option<u128>,
    /// The captures before it in the feed.
    pub(super) place: u64,
    pub(super) is_held: bool,
}

/// Which adds a search unpacks.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Unpack {
    Nothing,
    /// Those that may be live, among this many of the feed's first captures.
    Live(u64),
    Hashes,
    Records,
}

/// What the log has done to the wanted ids.
pub(super) enum Logged {
    Write(String, KeptWrite),
    /// One that no rollback has undone. The log doesn't list its ids.
    Import(Import),
    /// It has made this version.
    Rollback(u64),
}

pub(super) struct Import {
    pub version: u64,
    slot: u64,
    logged_unix_ms: u64,
    parts: Vec<Digest>,
    timestamps: Timestamps,
}

/// What one slot says, before later slots have had their effect on it.
enum InSlot {
    Write(String, KeptWrite),
    Import(Import),
    Rollback {
        version: u64,
        to: u64,
        until: u64,
    },
    /// A restore has changed the mode of an earlier add.
    FirstMode(KeptWrite),
}

/// The writes to each of some ids, in the log's order.
#[derive(Default)]
pub(super) struct Histories {
    pub by_id: BTreeMap<String, Vec<KeptWrite>>,
    /// The newest is first.
    imports: Vec<Import>,
    last_rollback: u64,
}

impl KeptWrite {
    fn new(kind: WriteKind, timestamp: Timestamp, slot: u64, version: u64, unix_ms: u64) -> Self {
        KeptWrite {
            kind,
            logged_unix_ms: unix_ms,
            name: None,
            capture: None,
            timestamp,
            slot,
            version,
            effect: Effect::Whole,
            earlier_adds_up_to: u64::MAX,
            floor: 0,
            is_undone: false,
            is_promotion: false,
            is_repeat: false,
        }
    }

    pub(super) fn is_delete(&self) -> bool {
        matches!(self.kind, WriteKind::Delete | WriteKind::OfficeDelete)
    }

    /// Of two writes to an id the higher wins, and of equal ones the later in the log.
    pub(super) fn rank(&self) -> (Timestamp, bool) {
        (self.timestamp, self.name.is_none() || self.effect == Effect::Whole)
    }
}

impl Replay {
    /// What each of the kept `slots` has done to the `wanted` ids. The newest is first, also within a slot.
    pub(super) async fn id_writes<'a>(
        &'a self,
        wanted: &'a Arc<Wanted>,
        slots: RangeInclusive<u64>,
        unpack: Unpack,
    ) -> Result<BoxStream<'a, Result<Vec<Logged>>>> {
        let floor = self.region.log.floor().await?;
        let read = move |slot| self.writes_in(wanted.clone(), slot, unpack);
        let (mut undone, mut first_modes) = (Undone::default(), BTreeMap::new());
        let mut resolve = move |found| match found {
            InSlot::Write(id, mut write) => {
                let is_by_office =
                    matches!(write.kind, WriteKind::OfficeUpsert | WriteKind::OfficeDelete);
                write.is_undone = is_by_office && undone.has(write.version);
                if let Some(capture) = &mut write.capture
                    && let Some(Some(Capture { is_held, record, .. })) =
                        first_modes.remove(&write.name)
                {
                    (capture.is_held, capture.record) = (is_held, record);
                }
                Some(Logged::Write(id, write))
            }
            InSlot::FirstMode(write) => {
                first_modes.entry(write.name).or_insert(write.capture);
                None
            }
            InSlot::Import(it) => (!undone.has(it.version)).then_some(Logged::Import(it)),
            InSlot::Rollback { version, to, until } => {
                undone.add_earlier_rollback(version, to, until);
                Some(Logged::Rollback(version))
            }
        };
        let slots = self.search_log(wanted, slots, floor, read);
        Ok(slots
            .map_ok(move |all| all.into_iter().rev().filter_map(&mut resolve).collect())
            .boxed())
    }

    /// The writes to `ids` in the kept `slots`, so far without imports. It refuses to hold more than `most`.
    pub(super) async fn histories(
        &self,
        ids: &BTreeSet<String>,
        slots: RangeInclusive<u64>,
        unpack: Unpack,
        most: usize,
    ) -> Result<Histories> {
        let (mut all, mut count) = (Histories::default(), 0);
        if ids.is_empty() || slots.is_empty() {
            return Ok(all);
        }
        let wanted = Arc::new(Wanted::new(ids, 0));
        let mut slots = self.id_writes(&wanted, slots, unpack).await?;
        while let Some(logged) = slots.try_next().await? {
            for logged in logged {
                match logged {
                    Logged::Write(id, write) => {
                        count += usize::from(!write.is_undone);
                        all.by_id.entry(id).or_default().push(write);
                    }
                    Logged::Import(import) => all.imports.push(import),
                    Logged::Rollback(version) => all.last_rollback = all.last_rollback.max(version),
                }
            }
            if count > most {
                let cause =
                    format!("these ids have more than {most} writes: ask for fewer at once");
                return Err(Error::Invalid(cause));
            }
        }
        all.by_id.values_mut().for_each(|writes| writes.reverse());
        Ok(all)
    }

    /// Those of one slot, in order.
    async fn writes_in(
        &self,
        wanted: Arc<Wanted>,
        slot: Arc<Slot<Entry>>,
        unpack: Unpack,
    ) -> Result<Vec<InSlot>> {
        let collection = self.collection.clone();
        let acts = self.region.acts_by_op(&slot, |_, op| wanted.may_be_named_in(op)).await?;
        let find = move || {
            let Entry { mut version, mut captures, ref ops, ref authors, .. } = slot.entry;
            let is_promotion = authors.iter().any(|by| by.action == Action::Promote);
            let (mut all, repeats) = (Vec::new(), slot.entry.repeats());
            for (op, acts) in ops.iter().zip(acts) {
                version = op.version_after(version);
                let (mut passed, timestamps) = (captures, op.timestamps());
                let new = |kind, timestamp| {
                    KeptWrite::new(kind, timestamp, slot.number, version, slot.unix_ms)
                };
                let unnamed = |id: String, kind, effect| {
                    let timestamp = timestamps.of(&id);
                    // A new timestamp beats all that is logged. A promotion or a restore keeps an older one.
                    let is_new = timestamps.is_empty() || !timestamps.by_device().is_empty();
                    let write = KeptWrite {
                        effect,
                        earlier_adds_up_to: if is_new { timestamp.time } else { u64::MAX },
                        floor: timestamps.floor(),
                        is_promotion: is_promotion || !timestamp.is_of_cloud(),
                        is_repeat: repeats.contains(&version),
                        ..new(kind, timestamp)
                    };
                    InSlot::Write(id, write)
                };
                for act in acts {
                    match act {
                        Act::Upload(run) => all.extend(wanted.in_run(
                            &run,
                            &mut passed,
                            unpack,
                            &collection,
                            new,
                        )?),
                        Act::Upsert(it) if wanted.ids.contains(&it.id) => {
                            all.push(unnamed(it.id, WriteKind::OfficeUpsert, Effect::Whole))
                        }
                        Act::Remove(it) if wanted.ids.contains(&it.id) => {
                            let kind = match it.record {
                                Some(Writer::BackOffice) => WriteKind::OfficeDelete,
                                _ => WriteKind::Delete,
                            };
                            let effect =
                                if it.ends_capture { Effect::Whole } else { Effect::BeforeHeld };
                            all.push(unnamed(it.id, kind, effect));
                        }
                        Act::Import(parts) => all.push(InSlot::Import(Import {
                            version,
                            slot: slot.number,
                            logged_unix_ms: slot.unix_ms,
                            parts,
                            timestamps: timestamps.clone(),
                        })),
                        Act::Rollback { to, until } => {
                            all.push(InSlot::Rollback { version, to, until })
                        }
                        _ => {}
                    }
                }
                captures += adds_in(op);
            }
            Ok(all)
        };
        self.region.context.host.offload(find).await
    }
}

impl Histories {
    /// Adds an upsert for each import of one of its ids. Only the publisher knows those.
    pub async fn add_imports(&mut self, published: &Arc<impl PublishedIds>) -> Result<()> {
        for import in std::mem::take(&mut self.imports).into_iter().rev() {
            for id in self.imported_by(&import, published).await? {
                let writes = self.by_id.entry(id.clone()).or_default();
                let at = writes.partition_point(|it| (it.slot, it.version) < import.position());
                // It beats all that is logged, though the entry leaves some times to the publisher.
                let earlier = writes[..at].iter().filter(|it| !it.is_undone);
                let time = earlier.map(|it| it.timestamp.time).fold(import.time_of(&id), u64::max);
                let Import { slot, version, logged_unix_ms, .. } = import;
                let (kind, timestamp) = (WriteKind::OfficeUpsert, Timestamp::of_cloud(time));
                writes.insert(at, KeptWrite::new(kind, timestamp, slot, version, logged_unix_ms));
            }
        }
        Ok(())
    }

    async fn imported_by(
        &self,
        import: &Import,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Vec<String>> {
        if self.by_id.is_empty() {
            return Ok(Vec::new());
        }
        // Asking for ids that stand at least as high spares most imports a read of their parts.
        let just_below =
            |id: &String| Timestamp::of_device(import.time_of(id), StreamId([255; 12]));
        let asked = self.by_id.keys().map(|id| (id.clone(), just_below(id))).collect();
        let version = import.version.max(self.last_rollback);
        let mut ids = published.clone().beaten(version, asked).await?;
        if ids.is_empty() {
            return Ok(ids);
        }
        let names = Vec::from_iter(ids.iter().map(String::as_str));
        match published.imported_records(&import.parts, &names).await {
            // Its parts have expired. It is what has raised an id, if no other write has.
            Err(Error::Gone(_)) => {
                let is_explained = |id: &String| {
                    self.by_id[id].iter().any(|it| !it.is_undone && it.timestamp > just_below(id))
                };
                ids.retain(|id| import.time_of(id) > 0 && !is_explained(id));
                Ok(ids)
            }
            rows => {
                Ok(BTreeSet::from_iter(rows?.into_iter().map(|it| it.id)).into_iter().collect())
            }
        }
    }
}

impl Import {
    fn position(&self) -> (u64, u64) {
        (self.slot, self.version)
    }

    fn time_of(&self, id: &str) -> u64 {
        self.timestamps.of(id).time
    }
}

/// How many captures a write brings to the feed.
fn adds_in(op: &Op) -> u64 {
    op.upload().iter().flat_map(|upload| &upload.runs).map(Run::adds).sum()
}

/// The ids that a write concerns, if its entry shows them all.
pub(super) fn listed_ids(op: &Op) -> Option<impl Iterator<Item = Fingerprint>> {
    let Op::StoredUpload { upload, fingerprints, .. } = op else { return None };
    let deletes = upload.runs.iter().flat_map(|run| &run.deletes);
    let deleted = deletes.map(|it| Fingerprint::of(&capture_id(&upload.device, &it.key)));
    Some(fingerprints.iter().copied().chain(deleted))
}

/// The ids that a search is for.
pub(super) struct Wanted {
    pub ids: BTreeSet<String>,
    pub fingerprints: BTreeSet<Fingerprint>,
    devices: BTreeSet<String>,
    /// The search has to go back at least to this slot.
    pub last_slot: u64,
}

impl Wanted {
    pub fn new(ids: &BTreeSet<String>, last_slot: u64) -> Wanted {
        let devices = ids.iter().filter_map(|id| Some(split_capture_id(id)?.0.to_owned()));
        let fingerprints = ids.iter().map(|id| Fingerprint::of(id));
        let fingerprints = fingerprints.chain([Fingerprint::WHOLE_REGION]).collect();
        Wanted { ids: ids.clone(), fingerprints, devices: devices.collect(), last_slot }
    }

    pub fn may_be_in(&self, op: &Op) -> bool {
        !matches!(op, Op::Carried(Carried::Overtaken(_))) && self.may_be_named_in(op)
    }

    /// The same, also for writes that only join the feed.
    fn may_be_named_in(&self, op: &Op) -> bool {
        op.upload().is_none_or(|upload| self.devices.contains(&upload.device))
            && listed_ids(op).is_none_or(|mut ids| ids.any(|id| self.fingerprints.contains(&id)))
    }

    /// A `run`'s writes to these ids. It counts the run's captures onto those that the feed has `passed`.
    fn in_run(
        &self,
        run: &SentRun,
        passed: &mut u64,
        unpack: Unpack,
        collection: &Collection,
        new: impl Fn(WriteKind, Timestamp) -> KeptWrite,
    ) -> Result<Vec<InSlot>> {
        let (is_first_mode, mut sent) = (run.effect == Effect::InFirstMode, Vec::new());
        for write in &run.writes {
            sent.extend(self.ids.contains(&write.id).then_some((write, *passed)));
            *passed += u64::from(write.is_add && !is_first_mode);
        }
        let unpacked = unpack.chosen(run, &sent);
        let mut records = run.captures(&unpacked, collection)?.into_iter();
        let kept = |(sent, place): (&SentWrite, u64)| {
            let name = WriteId { stream: run.stream, seq: sent.seq };
            let record = unpacked.contains(&sent.seq).then(|| records.next()).flatten();
            let capture = sent.is_add.then(|| Capture {
                order: Order::of(sent.timestamp, name, place, run.effect == Effect::Whole),
                content_hash: record
                    .as_ref()
                    .filter(|_| unpack == Unpack::Hashes)
                    .map(content_hash),
                record: record.filter(|_| unpack != Unpack::Hashes),
                place,
                is_held: !run.shared,
            });
            let write = KeptWrite {
                name: Some(name),
                capture,
                effect: run.effect,
                earlier_adds_up_to: run.earlier_adds_up_to,
                ..new(if sent.is_add { WriteKind::Add } else { WriteKind::Delete }, sent.timestamp)
            };
            match is_first_mode {
                true => InSlot::FirstMode(write),
                false => InSlot::Write(sent.id.clone(), write),
            }
        };
        Ok(sent.into_iter().map(kept).collect())
    }
}

impl Unpack {
    /// The numbers of those of a run's writes, each with its place in the feed, that are unpacked.
    fn chosen(self, run: &SentRun, sent: &[(&SentWrite, u64)]) -> BTreeSet<u64> {
        let reach = match (self, run.effect) {
            (Unpack::Hashes | Unpack::Records, _) => {
                return sent.iter().filter(|(it, _)| it.is_add).map(|(it, _)| it.seq).collect();
            }
            (Unpack::Live(_), Effect::InFirstMode) if !run.shared => u64::MAX,
            (Unpack::Live(reach), Effect::Whole) if !run.shared => reach,
            _ => return BTreeSet::new(),
        };
        // Only the highest write to each id, however many a run has.
        let mut highest = BTreeMap::<&str, (&SentWrite, u64)>::new();
        for &(write, place) in sent {
            if highest.get(&*write.id).is_none_or(|(it, _)| write.timestamp.beats(it.timestamp)) {
                highest.insert(&write.id, (write, place));
            }
        }
        let live = highest.into_values().filter(|(write, place)| write.is_add && *place < reach);
        live.map(|(write, _)| write.seq).collect()
    }
}

fn content_hash(record: &RawRecord) -> u128 {
    let mut hasher = Xxh3::new();
    record.vector.iter().for_each(|value| hasher.update(&value.to_le_bytes()));
    hasher.update(record.payload.as_bytes());
    hasher.digest128()
}
