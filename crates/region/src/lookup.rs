//! What has become of some ids, and the writes to them that the log keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_admin::{IdState, WriteKind};
use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_store::log::Slot;
use cellsync_store::{Error, Result};
use futures::TryStreamExt;

use super::acts::{Act, SentRun};
use super::carried::{Effect, Writer};
use super::entry::{Entry, Op};
use super::history::RawRecord;
use super::live_captures::{Reach, Wanted, adds_in};
use super::promote::{capture_ids, drop_beaten};
use super::retention::overtaken;
use super::{Head, Order, PublishedIds, Replay, Undone};

/// What an id stands for now.
pub struct Standing {
    pub state: IdState,
    /// That of a held capture or a record.
    pub content: Option<RawRecord>,
    /// That of a held capture.
    pub order: Option<Order>,
}

/// A write that the log keeps.
pub struct KeptWrite {
    pub kind: WriteKind,
    pub logged_unix_ms: u64,
    /// Only a device's add has these.
    pub capture: Option<(Order, RawRecord)>,
    pub(super) timestamp: Timestamp,
    /// Only a device's write has one.
    pub name: Option<WriteId>,
    /// False if a restore has logged it behind a write that it came before.
    is_whole: bool,
}

pub(super) enum Logged {
    Write { id: String, write: KeptWrite, can_be_undone: bool },
    Rollback { to: u64, until: u64 },
}

impl Replay {
    /// Those of `ids` whose fate is known, at `head` or later. `records` reads the published ones,
    /// at that version or a later one.
    pub async fn standings(
        &self,
        ids: &[String],
        head: &Head,
        published: &Arc<impl PublishedIds>,
        records: impl Future<Output = Result<Vec<RawRecord>>>,
    ) -> Result<BTreeMap<String, Standing>> {
        let (reach, slots) = (Reach::of(head, None), head.state.deleted_slot..=head.slot);
        let found = self.find_captures(&capture_ids(ids), reach, slots).await;
        let mut found = found.map_err(overtaken)?;
        // A write that has arrived late may have lost to a capture which has expired since.
        let keeps_all = self.region.log.floor().await? <= head.state.deleted_slot.max(1);
        let ended = found.highest.keys().filter(|id| keeps_all || !found.unsettled.contains(*id));
        let mut ended = BTreeSet::from_iter(ended.cloned());
        drop_beaten(head, &mut found, published).await?;

        let mut all = BTreeMap::new();
        for record in records.await? {
            let id = record.id.clone();
            all.insert(id, Standing { state: IdState::Record, content: Some(record), order: None });
        }
        // It is newer than the id's record, if there is one.
        for held in found.highest.into_values().filter_map(|write| write.held) {
            let (id, order) = (held.record.id.clone(), Some(held.order));
            all.insert(id, Standing { state: IdState::Held, content: Some(held.record), order });
        }
        ended.retain(|id| !all.contains_key(id));
        if !ended.is_empty() {
            // The records may be newer than `head`. One that a rollback has taken since is not deleted.
            let newer = head.slot + 1..=self.region.head().await?.slot;
            let newer = self.find_captures(&ended, reach, newer).await.map_err(overtaken)?;
            if newer.last_rollback.is_some() {
                return Err(Error::Unavailable("a rollback came meanwhile".into()));
            }
        }
        let deleted = |id| (id, Standing { state: IdState::Deleted, content: None, order: None });
        all.extend(ended.into_iter().map(deleted));
        Ok(all)
    }

    /// The kept writes to each of `ids`, each before those that beat it. It leaves out imports, patches
    /// and what a rollback has undone, and refuses to hold more than `most` in all.
    pub async fn kept_writes(
        &self,
        ids: &[String],
        head: &Head,
        most: usize,
    ) -> Result<BTreeMap<String, Vec<KeptWrite>>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        let wanted = Arc::new(Wanted::new(&capture_ids(ids), 0, 0));
        if wanted.ids.is_empty() {
            return Ok(all);
        }
        let (floor, read) =
            (self.region.log.floor().await?, |slot| self.logged_in(wanted.clone(), slot));
        let mut slots = self.search_log(&wanted, head.state.deleted_slot..=head.slot, floor, &read);
        let (mut undone, mut count) = (Undone::default(), 0);
        while let Some(logged) = slots.try_next().await.map_err(overtaken)? {
            for (version, logged) in logged.into_iter().rev() {
                match logged {
                    Logged::Write { can_be_undone: true, .. } if undone.has(version) => {}
                    Logged::Write { id, write, .. } => {
                        all.entry(id).or_default().push(write);
                        count += 1;
                    }
                    Logged::Rollback { to, until } => {
                        undone.add_earlier_rollback(version, to, until)
                    }
                }
            }
            if count > most {
                let cause =
                    format!("these ids have more than {most} writes: ask for fewer at once");
                return Err(Error::Invalid(cause));
            }
        }
        for writes in all.values_mut() {
            // Equal timestamps follow the log.
            writes.reverse();
            writes.sort_by_key(|write| (write.timestamp, write.is_whole));
        }
        Ok(all)
    }

    /// What a slot does to the `wanted` ids, in order, each with its version.
    pub(super) async fn logged_in(
        &self,
        wanted: Arc<Wanted>,
        slot: Arc<Slot<Entry>>,
    ) -> Result<Vec<(u64, Logged)>> {
        let is_read = |_, op: &Op| wanted.may_be_in(op) || matches!(op, Op::Carried(_));
        let (acts, replay) = (self.region.acts_by_op(&slot, is_read).await?, self.clone());
        let find = move || {
            let (mut version, mut captures) = (slot.entry.version, slot.entry.captures);
            let mut all = Vec::new();
            for (op, acts) in slot.entry.ops.iter().zip(acts) {
                version = op.version_after(version);
                let (mut passed, timestamps) = (captures, op.timestamps());
                let by_back_office = |id: String, kind, can_be_undone| {
                    let (timestamp, logged_unix_ms) = (timestamps.of(&id), slot.unix_ms);
                    let write = KeptWrite {
                        kind,
                        logged_unix_ms,
                        capture: None,
                        timestamp,
                        name: None,
                        is_whole: true,
                    };
                    vec![Logged::Write { id, write, can_be_undone }]
                };
                for act in acts {
                    let logged = match act {
                        Act::Upload(run) if run.effect != Effect::InFirstMode => {
                            replay.logged_by(&run, &wanted.ids, slot.unix_ms, &mut passed)?
                        }
                        Act::Upsert(record) if wanted.ids.contains(&record.id) => {
                            by_back_office(record.id, WriteKind::OfficeUpsert, true)
                        }
                        Act::Remove(it) if wanted.ids.contains(&it.id) => match it.record {
                            Some(Writer::BackOffice) => {
                                by_back_office(it.id, WriteKind::OfficeDelete, true)
                            }
                            _ => by_back_office(it.id, WriteKind::Delete, false),
                        },
                        Act::Rollback { to, until } => vec![Logged::Rollback { to, until }],
                        _ => Vec::new(),
                    };
                    all.extend(logged.into_iter().map(|it| (version, it)));
                }
                captures += adds_in(op);
            }
            Ok(all)
        };
        self.region.context.host.offload(find).await
    }

    /// A `run`'s writes to `ids`. It counts the run's captures onto those that the feed has `passed`.
    fn logged_by(
        &self,
        run: &SentRun,
        ids: &BTreeSet<String>,
        logged_unix_ms: u64,
        passed: &mut u64,
    ) -> Result<Vec<Logged>> {
        let adds = run.writes.iter().filter(|write| write.is_add && ids.contains(&write.id));
        let adds = adds.map(|write| write.seq).collect();
        let mut records = run.captures(&adds, &self.collection)?.into_iter();
        let (is_whole, mut logged) = (run.effect == Effect::Whole, Vec::new());
        for sent in &run.writes {
            if ids.contains(&sent.id) {
                let (name, timestamp) =
                    (WriteId { stream: run.stream, seq: sent.seq }, sent.timestamp);
                let order = Order::of(timestamp, name, *passed, is_whole);
                let (kind, capture) = match sent.is_add {
                    true => (WriteKind::Add, records.next().map(|record| (order, record))),
                    false => (WriteKind::Delete, None),
                };
                let name = Some(name);
                let write = KeptWrite { kind, logged_unix_ms, capture, timestamp, name, is_whole };
                logged.push(Logged::Write { id: sent.id.clone(), write, can_be_undone: false });
            }
            *passed += u64::from(sent.is_add);
        }
        Ok(logged)
    }
}
