//! One record by its id.

use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_protocol::split_capture_id;

use super::Core;
use crate::log::Fault;
use crate::region::Region;
use crate::{Error, Record, Result};

pub fn get(core: &Core, id: &str) -> Result<Option<Record>> {
    let regions = core.regions.load();
    let is_own = split_capture_id(id).is_some_and(|(owner, _)| owner == core.context.device);
    // Asked first, since the capture may come back meanwhile.
    let is_in_doubt = is_own && core.context.table.lock().may_lack_capture(Key::of(id));
    match regions.all.iter().find_map(|region| get_in(core, region, id).transpose()) {
        None if is_in_doubt => Err(Error::Damaged(format!(
            "the disk doesn't give some captures for now, and {id:?} may be one of them"
        ))),
        found => found.transpose(),
    }
}

fn get_in(core: &Core, region: &Region, id: &str) -> Result<Option<Record>> {
    loop {
        // A view is published under this lock, so the two are of one moment.
        let state = region.shown_state();
        let (view, slot) = (core.context.view.load(), state.home().capture(Key::of(id)).copied());
        drop(state);
        let Some(shown) = view.region(&region.name) else { return Ok(None) };
        let found = match shown.try_get(id) {
            // Compaction may have moved it.
            Err(_) if !Arc::ptr_eq(&view, &core.context.view.load()) => continue,
            found => found?,
        };
        let Some(found) = found else { return Ok(None) };
        // Without its version's receipts, a shared capture may have been overwritten.
        let Some(slot) = slot.filter(|slot| slot.is_live() || shown.version.is_some()) else {
            return Ok(Some(found));
        };
        let vector = region.read_one(slot.number)?.map(|original| original.vector);
        let state = region.state();
        if vector.is_none() && state.adds().fault(slot.number) == Some(Fault::Unreadable) {
            return Err(Error::Damaged(format!(
                "the disk doesn't give the vector of {id:?} for now"
            )));
        }
        // Otherwise it has been deleted and has expired meanwhile.
        if vector.is_some() || state.adds().slot(slot.number).is_some_and(|it| !it.is_expired) {
            return Ok(Some(Record { vector, ..found }));
        }
    }
}
