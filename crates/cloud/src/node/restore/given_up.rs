//! Giving up the slots that can't be read, and telling the operator what there is to repeat.

use cellsync_admin::LeftOut;
use futures::{FutureExt, TryStreamExt};

use super::mend::unless_damaged;
use super::rewrites::Rewrites;
use crate::Result;
use crate::control::Control;
use crate::node::Cloud;
use crate::node::side_by_side::all_at_once;

/// A sentence on each slot, and the writes to their regions that must not be repeated.
type GivenUp = (Vec<String>, Vec<LeftOut>);

impl Cloud {
    /// Gives up the slots that keep regions from being read or published.
    pub(super) async fn accept_unreadable_slots(&self) -> Result<GivenUp> {
        let control = &self.control.refresh().await?.state;
        // Other damage is for a later step to report.
        let give_up = |name| Box::pin(self.give_up_slots(control, name)).map(unless_damaged);
        let regions = all_at_once(control.regions.iter().map(give_up).collect()).await?;
        let (losses, left_out): (Vec<_>, Vec<_>) = regions.into_iter().flatten().unzip();
        Ok((losses.concat(), left_out.concat()))
    }

    async fn give_up_slots(&self, control: &Control, name: &String) -> Result<GivenUp> {
        let served = control.collection().map(|_| self.served(control, name)).transpose()?;
        let newest = match &served {
            Some(served) => unless_damaged(served.publication.published(u64::MAX).await)?,
            None => None,
        };
        let (published, version) = newest.map_or((0, 0), |it| (it.slot, it.manifest.version));
        let region = self.region(name);
        let slots = region.give_up_unreadable_slots(published).await?;
        let Some(&last) = slots.last() else { return Ok(GivenUp::default()) };

        // What was published from beyond the log's new end is taken back.
        let head = region.head().await?;
        let last_kept = published.min(head.slot);
        let mut rewrites = Rewrites::after(head.state.version);
        if last > last_kept {
            rewrites = Rewrites::after_gap(version.min(head.state.version));
            let mut later = region.acts(last_kept + 1..=head.slot);
            while let Some(slot) = later.try_next().await? {
                for logged in &slot.acts {
                    rewrites.note(logged, served.as_deref()).await?;
                }
            }
        }
        let loss = |slot| {
            let what = if slot > last_kept { "the writes" } else { "no record, but any captures" };
            format!("{name} has lost {what} in its slot {slot}, which can't be read")
        };
        Ok((slots.into_iter().map(loss).collect(), rewrites.left_out(name, &[])))
    }
}
