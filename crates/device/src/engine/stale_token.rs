//! A token names the regions of its enrolment, and a move issues no new one. So a folder that is made
//! after a move saves its captures for a region that its tablet has left. Its first survey shows that,
//! and they are then saved again for the right one. See journal/bugs/erased-folder-wrote-to-the-tokens-region.md.

use cellsync_protocol::v2::Standing;
use cellsync_sync::{Findings, LocalError, Region as _, Tablet};

use super::Core;

/// Gives the device's first region the captures and files that a new folder has saved for another.
/// A crash leaves each in one region or the other, and the next survey is the first again.
pub fn correct_first_region(core: &Core, findings: &Findings) -> Result<(), LocalError> {
    if !is_misled(core, &findings.standing) {
        return Ok(());
    }
    core.assign(&findings.standing.regions, false)?;
    let (_writing, regions) = (core.writing.read(), core.regions());
    let (first, others) = regions.all.split_first().expect("a device has a region");
    for other in others {
        let numbers = core.context.table.lock().unsent_adds(&other.name, &findings.statuses);
        first.take_over(other, &numbers)?;
    }
    Ok(core.files.redirect(&first.name, core.mark_of_holds(&first.name))?)
}

/// Whether this is the folder's first contact, and another folder has finished a move that it knew nothing of.
fn is_misled(core: &Core, Standing { regions, has_arrived, .. }: &Standing) -> bool {
    let Some(first) = regions.first().filter(|_| *has_arrived == Some(true)) else { return false };
    // With a bundle of that region, it may be this folder that has arrived.
    let has_it = core.regions().all.iter().any(|it| *it.name == **first && it.version().is_some());
    let heard = &core.context.table.lock().heard;
    !has_it && heard.history.is_none() && heard.write_regions.iter().any(|it| it != first)
}
