//! One record by its id.

use std::sync::Arc;

use cellsync_codec::{Key, fingerprint};
use cellsync_protocol::{capture_id, split_capture_id};

use super::Core;
use crate::log::Fault;
use crate::region::Region;
use crate::view::search::Content;
use crate::{Error, Record, Result, Scope, view};

/// The record with this id in the region named `only`, or in any.
pub fn get(core: &Core, id: &str, only: Option<&str>) -> Result<Option<Record>> {
    let regions = core.regions.load();
    core.context.view.load().regions_in(only.map_or(Scope::All, Scope::Region))?;
    let is_own = split_capture_id(id).is_some_and(|(owner, _)| owner == core.context.device);
    // Asked first, since the capture may come back meanwhile.
    let is_in_doubt = is_own && core.context.table.lock().may_lack_capture(Key::of(id));
    let wanted = regions.all.iter().filter(|region| only.is_none_or(|name| *region.name == *name));
    let mut found = wanted.filter_map(|region| get_in(core, region, id, is_own).transpose());
    let Some((first, first_content)) = found.next().transpose()? else {
        let cause =
            format!("the disk doesn't give some captures for now, and {id:?} may be one of them");
        return if is_in_doubt { Err(Error::Damaged(cause)) } else { Ok(None) };
    };
    for other in found {
        let (other, content) = other?;
        if !content.is_same_as(&first_content, core.context.collection.dtype) {
            let regions = [&first, &other].map(|record| record.region.to_string());
            return Err(Error::Ambiguous { id: id.into(), regions });
        }
    }
    Ok(Some(first))
}

/// A region's record, and what tells it from another region's.
fn get_in(
    core: &Core,
    region: &Region,
    id: &str,
    is_own: bool,
) -> Result<Option<(Record, Content)>> {
    loop {
        // A view is published under this lock, so the two are of one moment.
        let state = region.shown_state();
        let (view, slot) = (core.context.view.load(), state.home().capture(Key::of(id)).copied());
        drop(state);
        // Another writer's id may have the key of a capture.
        let slot = slot.filter(|_| is_own);
        let Some(shown) = view.region(&region.name) else { return Ok(None) };
        let found = match shown.content_of(id) {
            // Compaction may have moved it.
            Err(_) if !Arc::ptr_eq(&view, &core.context.view.load()) => continue,
            found => found?,
        };
        let Some(mut content) = found else { return Ok(None) };
        let found = view::record(&region.name, id.into(), content.payload.clone());
        // Without its version's receipts, a shared capture may have been overwritten.
        let Some(slot) = slot.filter(|slot| slot.is_live() || shown.version.is_some()) else {
            return Ok(Some((found, content)));
        };
        let original = region.read_one(slot.number)?;
        // So may another id of the device's.
        if original.as_ref().is_some_and(|it| capture_id(&core.context.device, &it.key) != id) {
            return Ok(Some((found, content)));
        }
        let vector = original.map(|original| original.vector);
        let state = region.state();
        if vector.is_none() && state.adds().fault(slot.number) == Some(Fault::Unreadable) {
            return Err(Error::Damaged(format!(
                "the disk doesn't give the vector of {id:?} for now"
            )));
        }
        // Otherwise it has been deleted and has expired meanwhile.
        if vector.is_some() || state.adds().slot(slot.number).is_some_and(|it| !it.is_expired) {
            if let Some(vector) = &vector {
                let uploaded = core.context.collection.dtype.round(vector);
                content.fingerprints = vec![fingerprint(vector), fingerprint(&uploaded)];
            }
            return Ok(Some((Record { vector, ..found }, content)));
        }
    }
}
