//! How a device stands, and what is going wrong.

use cellsync_sync::Progress;

use super::Core;
use crate::saved_state::Access;
use crate::{Error, Status};

/// The status, apart from what only the sync knows.
pub fn status(core: &Core) -> Status {
    let (context, regions) = (&core.context, core.regions.load());
    let table = context.table.lock();
    let refused = Vec::from_iter(table.refusals().cloned());
    let (pending, mut damage) = (table.pending(), table.damage());
    let conflicts = Vec::from_iter(table.conflicts().cloned());
    let overruled_writes = table.heard.overruled_writes;
    let clock_ahead_ms = table.clock_ahead_ms(context.host.clock.unix_ms());
    drop(table);
    damage.extend(core.files.loss());
    let saved = core.saved.lock().clone();
    let wipe_error = core.wipe_error.lock().clone().filter(|_| saved.access == Access::Wiped);
    let wiped = saved.access == Access::Wiped && wipe_error.is_none();
    let last_error = wipe_error
        .or_else(|| core.seed_error.lock().clone())
        .or_else(|| core.upkeep_errors.lock().values().next().cloned())
        .or_else(|| refused.last().map(|refused| Error::from(refused.clone()).to_string()))
        .or_else(|| damage.last().cloned());
    let in_step_ms = regions.assigned().iter().map(|region| saved.in_step_ms.get(&*region.name));
    let busy = regions.all.iter().any(|region| region.is_busy());
    let pending_files = core.files.queues.outgoing.lock().count() as u64;
    let wanted_files = core.files.lacking_count() as u64;
    let view = context.view.load();
    let epochs = view.regions.iter().filter_map(|r| Some((r.name.to_string(), r.version?.1)));
    Status {
        versions: (*view.versions).clone(),
        epochs: epochs.collect(),
        count: view.count(),
        pending,
        pending_files,
        wanted_files,
        complete: view.is_complete(),
        busy,
        last_error,
        device: context.device.clone(),
        regions: regions.assigned().iter().map(|region| region.name.to_string()).collect(),
        refused,
        damage,
        conflicts,
        overruled_writes,
        clock_ahead_ms,
        estimated_recall: view.estimated_recall(),
        last_sync_ms: in_step_ms.min().flatten().copied(),
        revoked: saved.access != Access::Granted,
        wiped,
        can_flush: context.can_flush,
        ..Status::default()
    }
}

/// The counts for the watcher of a sync or a seed.
pub fn progress(core: &Core) -> Progress {
    let regions = core.regions.load();
    let target_count = regions.assigned().iter().filter_map(|r| r.target_count()).sum();
    let pending = core.context.table.lock().pending();
    let count = core.context.view.load().held_count();
    Progress { pending, count, target_count, ..Progress::default() }
}
