//! Making up for an erasure that fell due while no node ran, before a region publishes anything new.

use cellsync_publisher::{Goal, Publication};
use cellsync_region::carried::Carried;
use cellsync_region::history::{Commit, History};
use cellsync_region::{Op, Replay};
use cellsync_store::context::Context;

use crate::Result;

/// A region's log as far as the slot `last`.
struct LogUpTo<'a> {
    replay: &'a Replay,
    last: u64,
}

#[async_trait::async_trait]
impl History for LogUpTo<'_> {
    async fn devices_of_format_1(&self) -> Result<Vec<String>> {
        self.replay.devices_of_format_1().await
    }

    async fn after(&self, slot: u64) -> Result<Vec<Commit>> {
        let mut commits = self.replay.after(slot).await?;
        commits.retain(|commit| commit.slot <= self.last);
        Ok(commits)
    }

    async fn floor(&self) -> Result<u64> {
        self.replay.floor().await
    }
}

/// Publishes what was logged before an outage, and erases what that has removed, if this is overdue.
pub(super) async fn erase_overdue(
    context: &Context,
    publication: &Publication,
    replay: &Replay,
) -> Result<()> {
    let is_old = |unix_ms| publication.is_before_last_collection(unix_ms);
    let published = publication.published(0).await?;
    if published.slot == 0 || !is_old(published.manifest.unix_ms) {
        return Ok(());
    }
    let (log, end) = (replay.region.log(), replay.region.seen().await?.slot);
    // The erasure would expire the targets of the rollbacks that a restore has yet to carry over.
    if context.store.is_unrestored().await? {
        let is_rollback =
            |op: &Op| matches!(op, Op::Rollback { .. } | Op::Carried(Carried::Rollback { .. }));
        let due = log.find(published.slot + 1..=end, |slot| slot.entry.ops.iter().any(is_rollback));
        if !context.has_claim() || due.await?.is_some() {
            return Ok(());
        }
    }
    let young = log.find(published.slot + 1..=end, |slot| !is_old(slot.steady_unix_ms())).await?;
    let (last, mut logged_ms) = (young.map_or(end, |young| young - 1), u64::MAX);
    if last > published.slot && last >= log.floor().await? {
        publication.publish(&LogUpTo { replay, last }, Goal::Slot(last)).await?;
        logged_ms = log.read(last, last).await?[0].steady_unix_ms();
    }
    publication.erase_if_late(last, logged_ms).await
}
