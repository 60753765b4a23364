//! Erasing all but the unconfirmed captures, on the cloud's order.

use super::Core;
use crate::Result;
use crate::saved_state::Access;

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
        core.saved.save(&core.context.reserve)
    };
    // A disk that is too full to note the order must not keep the records.
    let noted = set_access(Access::Wiping);
    let regions = core.regions.load_full();
    // Searches lose every region before the slow work on any one's files begins.
    let left: Vec<_> = regions.all.iter().map(|region| region.leave()).collect();
    left.into_iter().collect::<Result<()>>()?;
    noted.or_else(|_| set_access(Access::Wiping))?;
    regions.all.iter().try_for_each(|region| region.erase_confirmed())?;
    // Each starts again empty, for the day that the tablet gets a new token.
    regions.assigned().iter().try_for_each(|region| region.join())?;
    core.context.view.free_replaced();
    set_access(Access::Wiped).inspect(|()| *has_wiped = true)
}

/// Goes on with a wipe that a crash or a failure has interrupted, if there is one.
pub fn resume(core: &Core) -> Result<()> {
    let is_due = core.saved.lock().access == Access::Wiping;
    if is_due { wipe(core) } else { Ok(()) }
}
