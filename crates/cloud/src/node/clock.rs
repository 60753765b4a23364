//! Keeping the [store's time](crate::context::StoreClock) from one run of a node to the next.

use futures::{StreamExt, stream};
use object_store::path::Path;

use super::Cloud;
use crate::context::{BootTime, Mark};
use crate::log::Written;
use crate::region::Region;
use crate::store::numbered;
use crate::{Error, Result};

pub(super) const MARK: &str = "clock";
/// How long each outage counts for, by the mark that it began with.
const OUTAGES: &str = "outages";
const PARALLEL_LOGS: usize = 16;

impl Cloud {
    /// Sets this node's copy of the store's time. It writes nothing.
    pub async fn read_clock(&self) -> Result<()> {
        let context = &self.context;
        let mark = match self.stored_mark().await? {
            Some(mark) => mark,
            None => self.mark_from(&self.last_writes().await?),
        };
        // If the mark was left on this machine since its boot, no more than that time has passed.
        let boots = BootTime::now(&*context.host.clock).zip(mark.boot);
        let seen_ms = boots.and_then(|(now, then)| now.ms_since(then)).unwrap_or(u64::MAX);
        context.clock.set(mark, context.host.clock.unix_ms(), seen_ms);
        Ok(())
    }

    /// Counts the time since the last mark, as far as both this node's calendar and a second
    /// clock have seen it pass. That is the store's own, if it has one and shows `store_now_ms`, and
    /// else the time since this machine's boot, if the mark was left here since then.
    ///
    /// It must come before the node's first write, which it would otherwise age.
    pub(super) async fn count_outage(&self, store_now_ms: Option<u64>) -> Result<()> {
        let (context, store) = (&self.context, &self.context.store);
        let Some(mark) = self.stored_mark().await? else { return Ok(()) };
        let seen_ms = match (store_now_ms, BootTime::now(&*context.host.clock)) {
            (Some(now_ms), _) => {
                store.written_ms(&MARK.into()).await?.map(|then_ms| now_ms.saturating_sub(then_ms))
            }
            (None, now) => now.zip(mark.boot).and_then(|(now, then)| now.ms_since(then)),
        };
        let restart_ms = context.tuning.longest_restart().as_millis() as u64;
        let Some(seen_ms) = seen_ms.filter(|&seen_ms| seen_ms > restart_ms) else { return Ok(()) };
        let own_ms = seen_ms.min(context.host.clock.unix_ms().saturating_sub(mark.unix_ms));
        // The first node decides. A later one that counted more would age what that has taken.
        let outage = numbered(&OUTAGES.into(), mark.store_ms);
        let decided = store.get_or_create(&outage, || Ok(own_ms)).await;
        context.clock.reach(mark.store_ms + unless_damaged(decided.map(Some))?.unwrap_or(0));
        Ok(())
    }

    /// Catches up with the other nodes' copies, and leaves a mark for those that start later.
    pub async fn save_clock(&self) -> Result<()> {
        let context = &self.context;
        let mut latest_unix_ms = context.clock.latest_date_at_start();
        if let Some(mark) = self.stored_mark().await? {
            context.clock.follow(mark);
            latest_unix_ms = latest_unix_ms.max(mark.latest_unix_ms);
        }
        let (store_ms, unix_ms) = (context.clock.now_ms(), context.host.clock.unix_ms());
        let boot = BootTime::now(&*context.host.clock);
        let unproven_ms = context.clock.unproven().as_millis() as u64;
        let mark = Mark {
            store_ms,
            latest_unix_ms: latest_unix_ms.max(unix_ms),
            unix_ms,
            unproven_ms,
            boot,
        };
        context.store.put_value(&Path::from(MARK), &mark).await
    }

    async fn stored_mark(&self) -> Result<Option<Mark>> {
        let (store, path) = (&self.context.store, Path::from(MARK));
        match store.get_value(&path).await {
            Err(Error::Damaged(_)) => store.check_is_own(&path).await.map(|()| None),
            mark => mark,
        }
    }

    /// When the control log and each region's were last written.
    async fn last_writes(&self) -> Result<Vec<Written>> {
        let mut newest = Vec::from_iter(unless_damaged(self.control.last_written().await)?);
        let control = self.control.seen();
        let regions = Vec::from_iter(control.iter().flat_map(|tip| &tip.state.regions).cloned());
        let read = |name: String| async move {
            unless_damaged(Region::new(self.context.clone(), &name).log().last_written().await)
        };
        let mut reads = stream::iter(regions).map(read).buffered(PARALLEL_LOGS);
        while let Some(written) = reads.next().await {
            newest.extend(written?);
        }
        Ok(newest)
    }

    /// The last write's mark, for a store that is new, a backup, or from an earlier release.
    fn mark_from(&self, newest: &[Written]) -> Mark {
        let unix_ms = self.context.host.clock.unix_ms();
        let latest = |time: fn(&Written) -> Option<u64>| newest.iter().filter_map(time).max();
        let latest_unix_ms = latest(|written| Some(written.unix_ms)).unwrap_or(unix_ms);
        let store_ms = latest(|written| written.store_ms).unwrap_or(latest_unix_ms.min(unix_ms));
        Mark { store_ms, latest_unix_ms, unix_ms: latest_unix_ms, unproven_ms: 0, boot: None }
    }
}

/// Damage to one object is for `verify` to report, and keeps no node from starting.
fn unless_damaged<T>(read: Result<Option<T>>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read,
    }
}
