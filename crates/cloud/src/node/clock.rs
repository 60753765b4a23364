//! Keeping the [store's time](crate::context::StoreClock) from one run of a node to the next.

use futures::{StreamExt, stream};
use object_store::path::Path;

use super::Cloud;
use crate::context::Mark;
use crate::log::Written;
use crate::region::Region;
use crate::{Error, Result};

const MARK: &str = "clock";
const PARALLEL_LOGS: usize = 16;

impl Cloud {
    /// Sets this node's copy of the store's time. It writes nothing.
    pub async fn read_clock(&self) -> Result<()> {
        let mark = match self.stored_mark().await? {
            Some(mark) => mark,
            None => self.mark_from_logs().await?,
        };
        let context = &self.context;
        // A mark is one interval old at most when the last node stops. The rest covers a restart.
        context.clock.set(mark, context.host.clock.unix_ms(), 2 * context.tuning.clock_interval);
        Ok(())
    }

    /// Catches up with the other nodes' copies, and leaves a mark for those that start later.
    pub(super) async fn save_clock(&self) -> Result<()> {
        let context = &self.context;
        let mut latest_unix_ms = context.host.clock.unix_ms();
        if let Some(mark) = self.stored_mark().await? {
            context.clock.reach(mark.store_ms);
            latest_unix_ms = latest_unix_ms.max(mark.latest_unix_ms);
        }
        let mark = Mark { store_ms: context.clock.now_ms(), latest_unix_ms };
        context.store.put_value(&Path::from(MARK), &mark).await
    }

    async fn stored_mark(&self) -> Result<Option<Mark>> {
        let (store, path) = (&self.context.store, Path::from(MARK));
        match store.get_value(&path).await {
            Err(Error::Damaged(_)) => store.check_is_own(&path).await.map(|()| None),
            mark => mark,
        }
    }

    /// The last write's mark, for a store that is new, a backup, or from an earlier release.
    async fn mark_from_logs(&self) -> Result<Mark> {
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
        let unix_ms = self.context.host.clock.unix_ms();
        let latest = |time: fn(&Written) -> Option<u64>| newest.iter().filter_map(time).max();
        let latest_unix_ms = latest(|written| Some(written.unix_ms)).unwrap_or(unix_ms);
        let store_ms = latest(|written| written.store_ms).unwrap_or(latest_unix_ms.min(unix_ms));
        Ok(Mark { store_ms, latest_unix_ms })
    }
}

/// Damage to one object is for `verify` to report, and keeps no node from starting.
fn unless_damaged<T>(read: Result<Option<T>>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read,
    }
}
