//! The records that a snapshot has replaced by sharing captures which the lost store had held.
//!
//! The snapshot may have collected them, so the entry that holds a capture again has the lost store's copy.

use std::collections::BTreeMap;

use cellsync_region::Act;
use cellsync_region::history::RawRecord;
use futures::TryStreamExt;

use super::Salvage;
use crate::node::Served;
use crate::{Error, Result};

/// What the lost log has done since its last published slot.
#[derive(Default)]
pub(super) struct Unpublished {
    /// There is none for an id whose record is gone, or may be.
    records: BTreeMap<String, Option<RawRecord>>,
    /// The payloads of the patches after those.
    patches: BTreeMap<String, String>,
    /// Whether any published record may be gone.
    has_sweep: bool,
}

impl Salvage<'_> {
    /// The lost region's record with this `id`, if it surely has one that can be read.
    pub(super) async fn lost_record(&self, id: &str) -> Result<Option<RawRecord>> {
        let Some(served) = &self.lost_served else { return Ok(None) };
        let read = async {
            let since = self.unpublished.get_or_try_init(|| self.read_unpublished(served)).await?;
            let mut record = match since.records.get(id) {
                Some(record) => record.clone(),
                None if since.has_sweep => None,
                None => served.publication.record(id).await?,
            };
            if let Some((record, payload)) = record.as_mut().zip(since.patches.get(id)) {
                record.payload.clone_from(payload);
            }
            Ok(record)
        };
        match read.await {
            // The snapshot mostly has it too.
            Err(Error::Damaged(_) | Error::Gone(_)) => Ok(None),
            read => read,
        }
    }

    async fn read_unpublished(&self, served: &Served) -> Result<Unpublished> {
        let published = served.publication.published(u64::MAX).await?.slot;
        let mut slots = self.lost.log.acts(published + 1..=self.lost.head.slot);
        let mut since = Unpublished::default();
        while let Some(slot) = slots.try_next().await? {
            for logged in slot.acts {
                match logged.act {
                    Act::Upsert(record) if !logged.is_promotion => {
                        since.patches.remove(&record.id);
                        since.records.insert(record.id.clone(), Some(record));
                    }
                    Act::Patch { id, payload } => _ = since.patches.insert(id, payload),
                    Act::Remove(removal) => _ = since.records.insert(removal.id, None),
                    Act::Upload(run) => {
                        let writes = run.writes.into_iter().filter(|it| run.shared || !it.is_add);
                        since.records.extend(writes.map(|write| (write.id, None)));
                    }
                    Act::Import(_)
                    | Act::Rollback { .. }
                    | Act::DeleteRegion
                    | Act::Unreadable(_) => {
                        since = Unpublished { has_sweep: true, ..Unpublished::default() }
                    }
                    _ => {}
                }
            }
        }
        Ok(since)
    }
}
