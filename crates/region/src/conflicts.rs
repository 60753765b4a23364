//! Finding and listing the ids that two folders of one name have written without knowing of each other.
//!
//! The folder whose write arrives second asks, so each conflict is found once. See
//! journal/listing-conflicts.md.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_admin::WriteKind;
use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_protocol::{Digest, StreamId};
use cellsync_store::log::Slot;
use cellsync_store::{Error, Fault, Result, leading_number};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::live_captures::Wanted;
use super::lookup::Logged;
use super::retention::overtaken;
use super::{Head, KeptWrite, PublishedIds, Region, Replay, Undone};

const PARALLEL_OBJECTS: usize = 32;

/// A conflict, as it is stored.
#[derive(Serialize, Deserialize)]
pub struct Conflict {
    pub id: String,
    /// The write that has arrived second.
    pub write: WriteId,
    pub logged_unix_ms: u64,
    /// Whether that write is the loser.
    pub has_lost: bool,
    slot: u64,
    /// The winner's, if the log keeps that. A higher write settles the conflict.
    highest: Timestamp,
}

/// What is known of the folder that asks.
pub struct Folder<'a> {
    /// Its writes beat all of its name's up to this slot.
    pub accounted_slot: u64,
    /// The last of its writes in each of its streams.
    pub own: &'a BTreeMap<StreamId, u64>,
    /// The back office's writes up to this time stand for what a restore has lost.
    pub time_floor: u64,
    /// Its writes that the back office may never have known of, and that lose to those all the same.
    pub unheard: &'a [WriteId],
}

/// The writes to one id, from the newest back.
#[derive(Default)]
struct Meeting {
    /// The highest of the folder's, with its name and its slot.
    own: Option<(KeptWrite, WriteId, u64)>,
    /// The highest of other folders' that were logged before one of its own.
    rival: Option<KeptWrite>,
    /// The same for the back office.
    office: Option<KeptWrite>,
    /// Whether another has written the id since.
    is_followed: bool,
}

impl Meeting {
    fn add_earlier(&mut self, write: KeptWrite, slot: u64, folder: &Folder<'_>) {
        let is_own = |name: &WriteId| folder.own.get(&name.stream) >= Some(&name.seq);
        let is_unheard =
            self.own.as_ref().is_some_and(|(_, name, _)| folder.unheard.contains(name));
        let highest = match write.name {
            Some(name) if is_own(&name) => {
                if self.own.as_ref().is_none_or(|(it, ..)| it.timestamp < write.timestamp) {
                    self.own = Some((write, name, slot));
                }
                return;
            }
            _ if self.own.is_none() => {
                self.is_followed = true;
                return;
            }
            Some(_) => &mut self.rival,
            None if write.timestamp.time > folder.time_floor || is_unheard => &mut self.office,
            None => return,
        };
        if highest.as_ref().is_none_or(|it| it.timestamp < write.timestamp) {
            *highest = Some(write);
        }
    }

    /// The write that the folder's has met. It is meant to beat the back office's, and two deletes agree.
    fn met(&self) -> Option<&KeptWrite> {
        let (own, ..) = self.own.as_ref()?;
        let office = self.office.iter().filter(|it| it.timestamp > own.timestamp);
        let met = self.rival.iter().chain(office).max_by_key(|it| it.timestamp)?;
        let deletes = |kind| matches!(kind, WriteKind::Delete | WriteKind::OfficeDelete);
        (!deletes(own.kind) || !deletes(met.kind)).then_some(met)
    }
}

impl Replay {
    /// The conflicts of a `folder`'s writes to `ids`, once they are stored. With `published` it also finds
    /// those whose winner the log has forgotten.
    pub async fn find_conflicts(
        &self,
        ids: &BTreeSet<String>,
        folder: &Folder<'_>,
        head: &Head,
        published: Option<Arc<impl PublishedIds>>,
    ) -> Result<Vec<Conflict>> {
        let meetings = self.meetings(ids, folder, head).await?;
        let mut beaten = BTreeSet::new();
        if let Some(published) = published {
            let just_above = meetings.iter().filter_map(|(id, meeting)| {
                let (own, ..) = meeting.own.as_ref()?;
                let time = own.timestamp.time.max(folder.time_floor);
                (!meeting.is_followed && meeting.rival.is_none() && meeting.office.is_none())
                    .then(|| (id.clone(), Timestamp::of_cloud(time)))
            });
            beaten.extend(published.beaten(head.state.version, just_above.collect()).await?);
        }
        let conflict = |(id, meeting): (String, Meeting)| {
            let (met, is_beaten) = (meeting.met().map(|it| it.timestamp), beaten.contains(&id));
            let (KeptWrite { timestamp, logged_unix_ms, .. }, write, slot) = meeting.own?;
            let highest = met.or(is_beaten.then_some(timestamp))?.max(timestamp);
            let has_lost = is_beaten || highest > timestamp;
            Some(Conflict { id, write, logged_unix_ms, has_lost, slot, highest })
        };
        let conflicts = Vec::from_iter(meetings.into_iter().filter_map(conflict));
        let puts = Vec::from_iter(conflicts.iter().map(|it| self.region.store_conflict(it)));
        stream::iter(puts).buffer_unordered(PARALLEL_OBJECTS).try_collect::<()>().await?;
        Ok(conflicts)
    }

    async fn meetings(
        &self,
        ids: &BTreeSet<String>,
        folder: &Folder<'_>,
        head: &Head,
    ) -> Result<BTreeMap<String, Meeting>> {
        let (mut all, mut undone) = (BTreeMap::<_, Meeting>::new(), Undone::default());
        if folder.accounted_slot >= head.slot {
            return Ok(all);
        }
        let slots = head.state.deleted_slot.max(folder.accounted_slot + 1)..=head.slot;
        let (wanted, floor) = (Arc::new(Wanted::new(ids, 0, 0)), self.region.log.floor().await?);
        let read = |slot: Arc<Slot<Entry>>| {
            let number = slot.number;
            self.logged_in(wanted.clone(), slot).map_ok(move |logged| (number, logged))
        };
        let mut slots = self.search_log(&wanted, slots, floor, &read);
        while let Some((slot, logged)) = slots.try_next().await.map_err(overtaken)? {
            for (version, logged) in logged.into_iter().rev() {
                match logged {
                    Logged::Write { can_be_undone: true, .. } if undone.has(version) => {}
                    Logged::Write { id, write, .. } => {
                        all.entry(id).or_default().add_earlier(write, slot, folder)
                    }
                    Logged::Rollback { to, until } => {
                        undone.add_earlier_rollback(version, to, until)
                    }
                }
            }
        }
        Ok(all)
    }

    /// The unsettled ones among the first `most` stored conflicts `after` a cursor, oldest first. Then
    /// the cursor of the rest, if there are more.
    pub async fn open_conflicts(
        &self,
        head: &Head,
        after: Option<&str>,
        most: usize,
    ) -> Result<(Vec<Conflict>, Option<String>)> {
        let (store, floor) = (&self.region.context.store, self.region.log.floor().await?);
        let kept = floor.max(head.state.deleted_slot)..=head.slot;
        let is_wanted = |path: &Path| {
            leading_number(path).is_some_and(|slot| kept.contains(&slot)) && path.filename() > after
        };
        let objects = store.list_where(&self.region.conflicts(), is_wanted).await?;
        let (page, rest) = objects.split_at(most.min(objects.len()));
        let next = page.last().filter(|_| !rest.is_empty()).and_then(|it| it.location.filename());
        let reads = Vec::from_iter(page.iter().map(|it| store.get_value::<Conflict>(&it.location)));
        let stored: Vec<_> = stream::iter(reads).buffered(PARALLEL_OBJECTS).try_collect().await?;
        let mut open = Vec::from_iter(stored.into_iter().flatten());
        let ids = open.iter().map(|it| it.id.clone()).collect();
        let highest = self.highest_timestamps(&ids, head).await.map_err(overtaken)?;
        open.retain(|it| highest.get(&it.id) <= Some(&it.highest));
        Ok((open, next.map(str::to_owned)))
    }
}

impl Region {
    /// A repeat stores it under the same name.
    async fn store_conflict(&self, conflict: &Conflict) -> Result<()> {
        let name = format!("{:016}-{}", conflict.slot, Digest::of(conflict.id.as_bytes()));
        self.context.store.put_value(&self.conflicts().join(name), conflict).await
    }

    /// Each stored conflict, or its fault.
    async fn stored_conflicts(&self) -> Result<Vec<std::result::Result<Conflict, Fault>>> {
        let store = &self.context.store;
        let read = |path: Path| async move {
            match store.get_value(&path).await {
                Err(Error::Damaged(fault)) => Ok(Some(Err(fault))),
                read => read.map(|it| it.map(Ok)),
            }
        };
        let objects = store.list(&self.conflicts()).await?;
        let reads = Vec::from_iter(objects.into_iter().map(|it| read(it.location)));
        let stored: Vec<_> = stream::iter(reads).buffered(PARALLEL_OBJECTS).try_collect().await?;
        Ok(stored.into_iter().flatten().collect())
    }

    /// The faults of the stored conflicts.
    pub async fn verify_conflicts(&self) -> Result<Vec<Fault>> {
        Ok(self
            .stored_conflicts()
            .await?
            .into_iter()
            .filter_map(std::result::Result::err)
            .collect())
    }

    /// Takes the conflicts of a `lost` region that have `slots` there, once its writes have been carried
    /// over. Those from `first_salvaged` on have other numbers here. It returns the faults of the unreadable.
    pub async fn carry_conflicts(
        &self,
        lost: &Region,
        slots: RangeInclusive<u64>,
        first_salvaged: u64,
    ) -> Result<Vec<String>> {
        let theirs = lost.stored_conflicts().await?;
        if theirs.is_empty() {
            return Ok(Vec::new());
        }
        let own = self.stored_conflicts().await?.into_iter().flatten();
        let (own, end) = (BTreeSet::from_iter(own.map(|it| it.write)), self.head().await?.slot);
        let mut faults = Vec::new();
        for conflict in theirs {
            match conflict {
                Ok(it) if own.contains(&it.write) || !slots.contains(&it.slot) => {}
                Ok(it) if it.slot < first_salvaged => self.store_conflict(&it).await?,
                Ok(it) => self.store_conflict(&Conflict { slot: end, ..it }).await?,
                Err(fault) => faults.push(fault.into()),
            }
        }
        Ok(faults)
    }

    /// Removes the conflicts whose writes have been collected.
    pub(super) async fn collect_conflicts(&self, floor: u64) -> Result<()> {
        self.context.store.delete_numbered_before(&self.conflicts(), floor).await
    }

    fn conflicts(&self) -> Path {
        self.folder.clone().join("conflicts")
    }
}
