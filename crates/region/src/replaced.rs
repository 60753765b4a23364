//! Which capture a promotion means, if it names only an id and that id has had several.
//!
//! Only the highest can be live. A job that has reviewed it sends the very same request as one that has
//! reviewed only an earlier one, and any reader may have read the feed. So the id is skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_store::Result;
use cellsync_store::log::Slot;
use futures::TryStreamExt;

use super::acts::Act;
use super::carried::Effect;
use super::entry::Entry;
use super::live_captures::{Found, Wanted, adds_in};
use super::{Head, Replay};

/// An add in the feed.
struct Fed {
    id: String,
    /// The captures before it.
    place: u64,
}

impl Replay {
    /// Takes those captures out of `found` whose ids have had another.
    pub(super) async fn drop_replacements(&self, head: &Head, found: &mut Found) -> Result<()> {
        let live =
            BTreeMap::from_iter(found.live().map(|(it, _)| (it.record.id.clone(), it.place)));
        if live.is_empty() {
            return Ok(());
        }
        for Fed { id, place } in self.fed(live.keys().cloned().collect(), head).await? {
            if place != live[&id] {
                found.highest.remove(&id);
            }
        }
        Ok(())
    }

    /// Every add of `ids` that the feed keeps.
    async fn fed(&self, ids: BTreeSet<String>, head: &Head) -> Result<Vec<Fed>> {
        let (wanted, floor) = (Wanted::new(&ids, 0, 0), self.region.log.floor().await?);
        let read = |slot| self.fed_in(&wanted, slot);
        self.search_log(&wanted, head.state.deleted_slot..=head.slot, floor, &read)
            .try_concat()
            .await
    }

    async fn fed_in(&self, wanted: &Wanted, slot: Arc<Slot<Entry>>) -> Result<Vec<Fed>> {
        let acts = self.region.acts_by_op(&slot, |_, op| wanted.may_be_in(op)).await?;
        let (mut fed, mut passed) = (Vec::new(), slot.entry.captures);
        for (op, acts) in slot.entry.ops.iter().zip(acts) {
            let writes = acts.into_iter().flat_map(|act| match act {
                Act::Upload(run) if run.effect != Effect::InFirstMode => run.writes,
                _ => Vec::new(),
            });
            let adds = (passed..).zip(writes.filter(|write| write.is_add));
            let adds = adds.filter(|(_, add)| wanted.ids.contains(&add.id));
            fed.extend(adds.map(|(place, add)| Fed { id: add.id, place }));
            passed += adds_in(op);
        }
        Ok(fed)
    }
}
