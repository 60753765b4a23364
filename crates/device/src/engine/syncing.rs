//! A sync that a caller waits for, as far as it concerns the device's own writes.

use std::time::Duration;

use cellsync_sync::{SyncOptions, Syncer};
use tokio::time::{Instant, timeout};

use super::{Core, Engine};
use crate::table::Retry;
use crate::{Error, Result};

/// Syncs, also the adds that can be read again. It fails if a write stays behind.
pub async fn sync(engine: &Engine, syncer: &Syncer<Core>, options: SyncOptions) -> Result<()> {
    let (core, table) = (&engine.core, &engine.core.context.table);
    let recover = |core: &Core| {
        // The status shows any error, once upkeep has met it too.
        core.regions.load_full().all.iter().for_each(|region| _ = region.recover(Retry::Awaited));
        core.context.view.load_full().regions.iter().for_each(|region| region.retry_failed_reads());
        core.show_news();
    };
    // Work on a slow disk goes on in the background once the caller's time is up.
    let (began, allowed) = (Instant::now(), options.timeout);
    let time_left = || allowed.map(|time| time.saturating_sub(began.elapsed()));
    let in_time = |work: fn(&Core)| {
        let (done, cancel) =
            (timeout(time_left().unwrap_or(Duration::MAX), engine.offload(work)), &options.cancel);
        async move {
            tokio::select! { biased; _ = done => {}, () = cancel.cancelled() => {} }
        }
    };
    in_time(recover).await;
    let outcome = syncer.sync(&SyncOptions { timeout: time_left(), ..options.clone() }).await;
    // What these would say can be asked of the cloud again.
    let save = |core: &Core| {
        core.context.table.lock().heard.hurry();
        _ = core.save_journal().and_then(|()| core.saved.save_if_due());
        core.context.take_back_reserve();
    };
    in_time(save).await;
    outcome?;

    if let Some(refusal) = table.lock().refusals().next() {
        return Err(refusal.clone().into());
    }
    // A bad sector may never mend, so only one sync fails for it.
    let awaited = table.lock().awaited();
    if awaited > std::mem::replace(&mut *core.told_awaited.lock(), awaited) {
        return Err(Error::Damaged(format!(
            "{awaited} writes can't be read from the disk for now: they stay pending, and all else is synced"
        )));
    }
    Ok(())
}
