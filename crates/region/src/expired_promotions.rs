//! Finding the records that are the only copies of promoted captures.
//!
//! A rollback takes such a record away, and can hold its capture again only while the log keeps that.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_admin::Action;
use cellsync_store::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::id_writes::{KeptWrite, Unpack};
use super::replay::WINDOW;
use super::{Act, Head, PublishedIds, Replay};

/// How many ids one search looks for.
const IDS_AT_ONCE: usize = 50_000;

impl Replay {
    /// The ids whose records were promoted after version `to`, from captures that have expired since.
    /// Each has the version of its promotion.
    pub async fn expired_promotions(
        &self,
        head: &Head,
        to: u64,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Vec<(u64, String)>> {
        let (floor, mut expired) = (self.region.log.floor().await?, Vec::new());
        if floor <= 1 || to >= head.state.version {
            return Ok(expired);
        }
        for ids in Vec::from_iter(self.promoted_after(head, to).await?).chunks(IDS_AT_ONCE) {
            let ids = BTreeSet::from_iter(ids.iter().cloned());
            let mut all =
                self.histories(&ids, floor..=head.slot, Unpack::Nothing, usize::MAX).await?;
            all.add_imports(published).await?;
            let promoted = |(id, writes): (_, Vec<_>)| Some((only_copy(&writes)?.version, id));
            expired.extend(all.by_id.into_iter().filter_map(promoted).filter(|it| it.0 > to));
        }
        Ok(expired)
    }

    async fn promoted_after(&self, head: &Head, to: u64) -> Result<BTreeSet<String>> {
        let read = |number| async move {
            let slot = self.slot(number).await?;
            if !slot.entry.authors.iter().any(|by| by.action == Action::Promote) {
                return Ok(Vec::new());
            }
            let acts = self.region.acts_by_op(&slot, |_, op| op.upload().is_none()).await?;
            let id = |act| if let Act::Upsert(record) = act { Some(record.id) } else { None };
            Result::Ok(Vec::from_iter(acts.into_iter().flatten().filter_map(id)))
        };
        let slots = stream::iter(self.region.slot_leaving(head, to).await?..=head.slot);
        Ok(slots.map(read).buffered(WINDOW as usize).try_concat().await?.into_iter().collect())
    }
}

/// The one of an id's `writes` that decides it, if that is the promotion of a capture which they lack.
fn only_copy(writes: &[KeptWrite]) -> Option<&KeptWrite> {
    let winner = writes.iter().filter(|it| !it.is_undone).max_by_key(|it| it.rank())?;
    let is_its_capture = |it: &KeptWrite| it.capture.is_some() && it.timestamp == winner.timestamp;
    (winner.is_promotion && !winner.is_delete() && !writes.iter().any(is_its_capture))
        .then_some(winner)
}
