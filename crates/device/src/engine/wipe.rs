//! Erasing all but the unconfirmed captures and files, on the cloud's order.

use super::Core;
use crate::Result;
use crate::context::Context;
use crate::disk::remove_discarded;
use crate::region_folders::region_in;
use crate::saved_state::Access;
use crate::table::Urgency;

/// The order is made durable first, and an open that finds it goes on with it. So a crash at any
/// point leaves a device that either has done nothing, or finishes before it answers a search.
pub fn wipe(core: &Core) -> Result<()> {
    let mut has_wiped = core.has_wiped.lock();
    // The saved state alone may be from before a new token's downloads.
    if *has_wiped && core.saved.lock().access == Access::Wiped {
        return Ok(());
    }
    let set_access = |access| {
        core.saved.lock().access = access;
        core.saved.save(&core.context.budget)
    };
    // An order that is only repeated must not make a wiped device say that it isn't.
    let is_repeat = core.saved.lock().access == Access::Wiped
        && !core.context.view.load().regions.iter().any(|region| region.shows_records());
    let note_order = || if is_repeat { Ok(()) } else { set_access(Access::Wiping) };
    // A disk that is too full to note the order must not keep the records.
    let noted = note_order();
    let regions = core.regions.load_full();
    // Searches lose every region before the slow work on any one's files begins.
    let assigned = regions.assigned().iter().map(|region| region.empty(true));
    let left = Vec::from_iter(assigned.chain(regions.former().iter().map(|it| it.empty(false))));
    left.into_iter().collect::<Result<()>>()?;
    remove_stray_indexes(core)?;
    noted.or_else(|_| note_order())?;
    core.context.table.lock().expire(core.context.tuning.retention, Urgency::Wipe);
    // Its earlier batches have the keys of deletes.
    core.context.journal.lock().schedule_rewrite();
    core.save_journal()?;
    regions.all.iter().try_for_each(|region| region.erase_expired())?;
    // Each starts again empty, for the day that the tablet gets a new token.
    regions.assigned().iter().try_for_each(|region| region.join())?;
    core.context.view.free_replaced();
    core.files.wipe()?;
    erase_discarded(core);
    set_access(Access::Wiped).inspect(|()| *has_wiped = true)
}

/// Removes the folders of indexes that were given up. One that stays, as another user's does, keeps
/// the status from saying that the device is wiped, but not a new token from using it.
pub fn erase_discarded(core: &Core) {
    let removed = remove_discarded(&*core.context.host.disk, &core.context.folder.all_indexes());
    let describe = |error| format!("a folder named .discarded-N can't be erased: {error}");
    *core.wipe_error.lock() = removed.err().map(describe);
}

/// Removes the indexes of regions that the folder has forgotten, as when the rest is from a backup.
fn remove_stray_indexes(core: &Core) -> Result<()> {
    let (Context { host, folder, .. }, regions) = (&*core.context, core.regions.load_full());
    let parent = folder.all_indexes();
    host.disk.create_dir_all(&parent)?;
    for name in host.disk.list(&parent)? {
        if region_in(&name).is_some_and(|of| regions.all.iter().all(|region| *region.name != of)) {
            cellsync_host::files::remove(&*host.disk, &parent.join(&name))?;
            host.disk.sync_dir(&parent)?;
        }
    }
    Ok(())
}

/// Goes on with a wipe that a crash or a failure has interrupted, if there is one.
pub fn resume(core: &Core) -> Result<()> {
    let is_due = core.saved.lock().access == Access::Wiping;
    if is_due { wipe(core) } else { Ok(()) }
}
