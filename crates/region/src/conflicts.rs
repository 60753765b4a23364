//! Storing and listing the ids that two folders of one name have written without knowing of each other.
//!
//! The log itself shows [two adds that clash](clashes). Whether a delete was blind only its folder
//! knows, so that [asks for a check](checks), whose finds are stored. See journal/listing-conflicts.md.

mod checks;
mod clashes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_protocol::Digest;
use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_store::{Error, Fault, Result, leading_number};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

pub use self::checks::Folder;
use self::clashes::clashes;
use super::id_index::Fingerprint;
use super::id_writes::KeptWrite;
use super::retention::overtaken;
use super::{Head, PublishedIds, Region, Replay};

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
    /// The winner's, if the log keeps that.
    highest: Timestamp,
}

/// Where the conflicts of one id can be read.
#[derive(Default)]
struct Sources {
    last_slot: u64,
    stored: Vec<Path>,
    /// The slot of one of its clashes.
    clash: Option<(u64, Fingerprint)>,
}

impl Conflict {
    /// The back office's writes may have equal timestamps, so their slots have to tell.
    fn is_settled_by(&self, write: &KeptWrite) -> bool {
        let is_later = write.timestamp > self.highest
            || (write.slot > self.slot && write.timestamp.beats(self.highest));
        is_later && write.can_settle()
    }
}

impl KeptWrite {
    /// A promotion writes nothing new.
    fn can_settle(&self) -> bool {
        !self.is_undone && !self.is_promotion
    }
}

impl Replay {
    /// One unsettled conflict for each of the first `most` ids `after` a cursor that has any, oldest
    /// first. Then the cursor of the rest, if there are more.
    pub async fn open_conflicts(
        &self,
        head: &Head,
        after: Option<&str>,
        most: usize,
        published: &Arc<impl PublishedIds>,
    ) -> Result<(Vec<Conflict>, Option<String>)> {
        let mut page = self.conflict_sources(head, published).await.map_err(overtaken)?;
        page.retain(|(cursor, _)| Some(&**cursor) > after);
        let has_more = page.len() > most;
        page.truncate(most);
        let next = page.last().filter(|_| has_more).map(|(cursor, _)| cursor.clone());

        let (store, paths) = (&self.region.context.store, page.iter().flat_map(|it| &it.1.stored));
        let reads = Vec::from_iter(paths.map(|path| store.get_value::<Conflict>(path)));
        let stored: Vec<_> = stream::iter(reads).buffered(PARALLEL_OBJECTS).try_collect().await?;
        let mut slots = BTreeMap::<_, BTreeSet<_>>::new();
        for (slot, id) in page.iter().filter_map(|(_, sources)| sources.clash) {
            slots.entry(slot).or_default().insert(id);
        }
        let mut ids = self.added_ids(slots, None).await.map_err(overtaken)?;
        ids.extend(stored.iter().flatten().map(|it| it.id.clone()));
        let mut histories = self.comparable(&ids, head, published).await.map_err(overtaken)?;
        histories.add_imports(published).await?;

        // A stored one comes first, as it keeps its time through a restore.
        let writes_to = |id: &str| histories.by_id.get(id).into_iter().flatten();
        let stored = stored.into_iter().flatten();
        let stored = stored.filter(|it| !writes_to(&it.id).any(|write| it.is_settled_by(write)));
        let clashes = histories.by_id.iter().flat_map(|(id, writes)| clashes(id, writes));
        let mut open = BTreeMap::new();
        for conflict in stored.chain(clashes.filter(|it| it.is_open).map(|it| it.conflict)) {
            open.entry(Digest::of(conflict.id.as_bytes()).to_string()).or_insert(conflict);
        }
        let open = page.iter().filter_map(|(cursor, _)| open.remove(cursor.split_once('-')?.1));
        Ok((open.collect(), next))
    }

    /// Those of each id that has had a conflict in the kept slots, in the order of their cursors.
    async fn conflict_sources(
        &self,
        head: &Head,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Vec<(String, Sources)>> {
        let kept = self.kept_slots(head).await?;
        let mut by_digest = BTreeMap::<String, Sources>::new();
        for object in self.region.context.store.list(&self.region.conflicts()).await? {
            let path = object.location;
            let slot = leading_number(&path).filter(|slot| kept.contains(slot));
            if let Some((slot, digest)) =
                slot.zip(path.filename().and_then(|it| it.split('-').nth(1)))
            {
                let sources = by_digest.entry(digest.into()).or_default();
                sources.last_slot = sources.last_slot.max(slot);
                sources.stored.push(path);
            }
        }
        for (slot, id, digest) in self.all_clashes(head, published).await? {
            let sources = by_digest.entry(digest.to_string()).or_default();
            (sources.last_slot, sources.clash) = (sources.last_slot.max(slot), Some((slot, id)));
        }
        let named =
            |(digest, it): (String, Sources)| (format!("{:016}-{digest}", it.last_slot), it);
        Ok(BTreeMap::from_iter(by_digest.into_iter().map(named)).into_iter().collect())
    }

    /// The slots up to `head` that are neither collected nor from before the region's deletion.
    async fn kept_slots(&self, head: &Head) -> Result<RangeInclusive<u64>> {
        Ok(self.region.log.floor().await?.max(head.state.deleted_slot).max(1)..=head.slot)
    }
}

impl Region {
    /// A repeat stores it under the same name, and another folder's check under another.
    async fn store_conflict(&self, conflict: &Conflict) -> Result<()> {
        let (id, write) = (Digest::of(conflict.id.as_bytes()), Digest::of_value(&conflict.write));
        let name = format!("{:016}-{id}-{:.16}", conflict.slot, write.to_string());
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
