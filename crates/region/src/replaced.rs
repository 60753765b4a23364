//! Which capture a promotion means, if it names only an id and that id has had several.
//!
//! Only the highest can be live. A job that has reviewed it sends the very same request as one that has
//! reviewed only an earlier one, and any reader may have read the feed. So the id is skipped.

use std::collections::BTreeMap;

use cellsync_store::Result;

use super::carried::Effect;
use super::id_writes::Unpack;
use super::live_captures::Found;
use super::{Head, Replay};

impl Replay {
    /// Takes those captures out of `found` whose ids have had another.
    pub(super) async fn drop_replacements(&self, head: &Head, found: &mut Found) -> Result<()> {
        let live =
            BTreeMap::from_iter(found.live().map(|(it, _)| (it.record.id.clone(), it.place)));
        let (ids, slots) = (live.keys().cloned().collect(), head.state.deleted_slot..=head.slot);
        for (id, writes) in self.histories(&ids, slots, Unpack::Nothing, usize::MAX).await?.by_id {
            let writes = writes.iter().filter(|write| write.effect != Effect::Overtaken);
            if writes.filter_map(|write| write.capture.as_ref()).any(|it| it.place != live[&id]) {
                found.highest.remove(&id);
            }
        }
        Ok(())
    }
}
