//! What has become of some ids, and the writes to them that the log keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_admin::IdState;
use cellsync_store::{Error, Result};

use super::history::RawRecord;
use super::id_writes::{KeptWrite, Unpack};
use super::live_captures::Reach;
use super::promote::{capture_ids, drop_beaten};
use super::retention::overtaken;
use super::{Head, Order, PublishedIds, Replay};

/// What an id stands for now.
pub struct Standing {
    pub state: IdState,
    /// That of a held capture or a record.
    pub content: Option<RawRecord>,
    /// That of a held capture.
    pub order: Option<Order>,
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

    /// The kept writes to each of `ids`, each before those that beat it. It leaves out patches and what
    /// a rollback has undone, and imports unless it has the `published` ids. It refuses to hold more than `most`.
    pub async fn kept_writes(
        &self,
        ids: &[String],
        head: &Head,
        most: usize,
        published: Option<&Arc<impl PublishedIds>>,
    ) -> Result<BTreeMap<String, Vec<KeptWrite>>> {
        let (ids, slots) = (capture_ids(ids), head.state.deleted_slot..=head.slot);
        let mut all =
            self.histories(&ids, slots, Unpack::Records, most).await.map_err(overtaken)?;
        if let Some(published) = published {
            ids.into_iter().for_each(|id| _ = all.by_id.entry(id).or_default());
            all.add_imports(published).await?;
        }
        for writes in all.by_id.values_mut() {
            writes.retain(|write| !write.is_undone);
            writes.sort_by_key(KeptWrite::rank);
        }
        Ok(all.by_id)
    }
}
