//! A sync that a caller waits for, as far as it concerns the capture logs.

use std::sync::atomic::Ordering::Relaxed;

use cellsync_sync::{SyncOptions, Syncer};
use tokio::time::Instant;

use super::{Core, Engine};
use crate::table::Retry;
use crate::{Error, Result};

/// One for the deletes that have followed the device, and one for their repeats in former regions.
const MAX_FURTHER_PASSES: usize = 2;

/// Syncs, also the writes that can be read again. It fails if one stays behind.
pub async fn sync(engine: &Engine, syncer: &Syncer<Core>, mut options: SyncOptions) -> Result<()> {
    let regions = engine.core.regions.load_full();
    let course = || {
        let first = engine.core.saved.lock().first_region.name.clone();
        (first, engine.core.repeats.load(Relaxed))
    };
    let mut known = course();
    regions.all.iter().for_each(|region| region.state().table.doubt_lack_of_support());
    engine.offload(recover).await;
    let goals: Vec<_> = regions.all.iter().map(|region| region.state().table.last()).collect();
    let (mut started, mut traffic) = (Instant::now(), syncer.traffic());
    let mut outcome = syncer.sync(&options).await;
    for _ in 0..MAX_FURTHER_PASSES {
        // The marks may have shown that the cloud lacks writes which were absent, and other regions
        // may have been given deletes.
        _ = engine.offload(super::handover::hand_over).await;
        let has_changed = std::mem::replace(&mut known, course()) != known;
        if outcome.is_err() || !(engine.offload(recover).await || has_changed) {
            break;
        }
        let now = syncer.traffic();
        let used = now.sent + now.received - traffic.sent - traffic.received;
        options.max_bytes = options.max_bytes.map(|bytes| bytes.saturating_sub(used));
        options.timeout = options.timeout.map(|time| time.saturating_sub(started.elapsed()));
        (started, traffic) = (Instant::now(), now);
        outcome = syncer.sync(&options).await;
    }
    // What these would say can be asked of the cloud again.
    let save = |core: &Core| {
        core.regions.load().all.iter().try_for_each(|region| region.save_ledger())?;
        core.saved.save_if_due()
    };
    _ = engine.offload(save).await;
    engine.offload(Core::take_back_reserve).await;
    outcome?;

    for (region, last) in regions.all.iter().zip(goals) {
        let table = &region.state().table;
        if let Some((_, id, reason)) = table.refusals().find(|(slot, ..)| slot.number <= last) {
            return Err(Error::Refused { id: id.into(), reason: reason.into() });
        }
    }
    // A write that can be read, and that a full disk has kept from being logged again.
    let retry = |core: &Core| {
        let regions = core.regions.load();
        let mut owing =
            regions.all.iter().filter(|it| it.state().table.to_log_again().next().is_some());
        owing.try_for_each(|region| region.recover(Retry::Awaited))
    };
    engine.offload(retry).await?;
    // A bad sector may never mend, so only one sync fails for it.
    let overtaken = regions.all.iter().map(|it| it.state().table.waiting_for_upgrade()).sum();
    match regions.all.iter().filter_map(|region| region.newly_awaited()).sum() {
        0_u64 => Ok(()),
        count if count <= overtaken => Err(Error::Damaged(format!(
            "{count} adds couldn't be read in their turn, and their keys have been added again: they stay pending \
             until the cloud's store has format 3, and all else is synced"
        ))),
        count => Err(Error::Damaged(format!(
            "{count} writes can't be read from the disk for now: they stay pending, and all else is synced"
        ))),
    }
}

/// Tries again what couldn't be read, and says whether there are writes to send on.
fn recover(core: &Core) -> bool {
    let mut has_more = false;
    for region in core.regions.load_full().all.iter() {
        // The status shows the error, once upkeep has met it too.
        _ = region.recover(Retry::Awaited);
        has_more |= region.has_recovered_writes_to_send();
    }
    has_more
}
