//! A snapshot's decisions that may be older than the lost store's, and would override them.
//!
//! What only a snapshot has counts as later than all of the lost store. But if that store has been
//! restored with a loss since they parted, the snapshot may just have what that restore lost. Dates tell
//! the two apart for writes to ids, unless they are wrong. For the rest, only the operator knows.

use cellsync_region::Act;
use cellsync_store::log::Tip;
use cellsync_store::overtaken;
use futures::TryStreamExt;

use super::lost_region::LostRegion;
use super::lost_store::{LostStore, Report, RestoredStore};
use super::own_writes::OwnWrites;
use super::salvage::date_of;
use crate::Result;
use crate::control::Control;
use crate::node::Cloud;

impl Cloud {
    /// Notes a loss if there are any. It writes nothing.
    pub(super) async fn note_old_decisions(
        &self,
        own: &Tip<Control>,
        lost: &LostStore<'_>,
        regions: &[LostRegion],
        report: &mut Report,
    ) -> Result<()> {
        let Some(common) = lost.common.filter(|_| lost.restored == RestoredStore::Snapshot) else {
            return Ok(());
        };
        let Some(later) = lost.edited_since_loss(common).await? else { return Ok(()) };
        let mut edited = self.edited_since(Some(common), own, lost).await.map_err(overtaken)?;
        let mut decisions = Vec::new();
        let adopted = |edited: &_| format!("{:?}", own.state.adopt(&lost.control.state, edited));
        let as_later = adopted(&edited);
        edited.yield_to(&later);
        if adopted(&edited) != as_later {
            decisions
                .push("choices of tokens, assignments or the collection's settings".to_owned());
        }
        for region in regions {
            let found = Box::pin(self.old_decisions_in(region, &own.state)).await;
            decisions.extend(report.unless_lost("the later writes", found)?.into_iter().flatten());
        }
        if decisions.is_empty() {
            return Ok(());
        }
        let cause = format!(
            "the lost store has been restored with a loss, so its writes may be later than what would \
             override them: the snapshot's {}. Unless nodes have served on the snapshot since then, \
             copy it with `cellsync backup --store SNAPSHOT COPY`, and restore the copy in its place, \
             which loses none",
            decisions.join(", its ")
        );
        report.note_loss("the later writes", cause)
    }

    async fn old_decisions_in(
        &self,
        region: &LostRegion,
        control: &Control,
    ) -> Result<Vec<String>> {
        let (name, log, theirs) = (&region.name, self.region(&region.name), &region.head.state);
        let end = log.head().await?.slot;
        let Some(fork) = region.common.filter(|&fork| fork < end) else { return Ok(Vec::new()) };
        let served = control.collection().map(|_| self.served(control, name)).transpose()?;
        let mut own = OwnWrites::after(fork, date_of(&log, fork).await?, region.held.clone());
        own.catch_up(&log, end, served.as_deref()).await?;

        let mut decisions = Vec::new();
        let (set, chosen) = (own.settings, region.chosen);
        if set.captures.zip(chosen.captures).is_some_and(|(own, _)| own != theirs.mode)
            || set
                .keep_captures
                .zip(chosen.keep_captures)
                .is_some_and(|(own, _)| own != theirs.keep_captures)
        {
            decisions.push(format!("settings of {name}"));
        }
        // A date that has yet to come is wrong, and shows nothing of the order.
        let (now_ms, mut is_restore_dated) = (self.context.host.clock.unix_ms(), true);
        let mut slots = region.log.acts(fork + 1..=region.head.slot);
        while let Some(slot) = slots.try_next().await? {
            for logged in &slot.acts {
                is_restore_dated &= !matches!(logged.act, Act::Restore) || slot.unix_ms <= now_ms;
                let last_ms = is_restore_dated.then_some(now_ms);
                let ids = match &logged.act {
                    Act::Upload(run) => Vec::from_iter(run.writes.iter().map(|it| &it.id)),
                    Act::Upsert(record) => vec![&record.id],
                    Act::Patch { id, .. } => vec![id],
                    Act::Remove(removal) => vec![&removal.id],
                    Act::Import(_) => Vec::new(),
                    Act::DeleteRegion if own.has_undated_write(None, last_ms) => {
                        decisions.push(format!("wrongly dated writes to {name}"));
                        return Ok(decisions);
                    }
                    _ => continue,
                };
                if own.has_deleted_region && !theirs.is_deleted() {
                    decisions.push(format!("deletion of {name}"));
                    return Ok(decisions);
                }
                if let Some(id) =
                    ids.into_iter().find(|id| own.has_undated_write(Some(id), last_ms))
                {
                    decisions
                        .push(format!("wrongly dated writes to {name}, such as that to {id:?}"));
                    return Ok(decisions);
                }
            }
        }
        Ok(decisions)
    }
}
