//! What a device's deletes need when it is given another first region.
//!
//! It may have been moved long before it hears so, and the new region may have its records. So the
//! deletes that the old region lacks are made there too. Until then the cloud turns them away.
//! A delete that is made twice may end a later capture, so each that is in doubt stays behind.

use std::collections::BTreeSet;
use std::slice;

use cellsync_codec::Key;
use cellsync_index::Filter;
use cellsync_sync::Tablet;

use super::Core;
use super::repeats::repeat_deletes;
use crate::Result;
use crate::region::Region;
use crate::saved_state::FirstRegion;

/// Does nothing unless the first region has changed. It may have to wait for the old one's marks or
/// its disk, and is safe to repeat after a failure.
pub fn hand_over(core: &Core) -> Result<()> {
    let outcome = hand_to_first(core);
    hide_awaited(core);
    outcome
}

/// Hides the records that deletes have yet to follow to. Unlike ending them, that can be undone.
fn hide_awaited(core: &Core) {
    let _turn = core.hiding.lock();
    let regions = core.regions.load_full();
    if regions.all.len() > 1 {
        let sources = regions.all.iter().filter(|region| core.hands_on_deletes(&region.name));
        let keys = BTreeSet::from_iter(sources.flat_map(|region| region.keys_to_hand_on()));
        let writable = regions.all.iter().filter(|region| is_writable(core, region));
        writable.for_each(|region| region.await_deletes(&keys));
    }
}

fn hand_to_first(core: &Core) -> Result<()> {
    if core.saved.lock().first_region.name == *core.regions.load().all[0].name {
        return Ok(());
    }
    let _writes = core.writing.write();
    let (regions, old) = (core.regions.load_full(), core.saved.lock().first_region.clone());
    let (first, others) = regions.all.split_first().expect("a device has a region");
    if old.name == *first.name {
        return Ok(());
    }
    // It may be left again before the handover ends.
    core.saved.lock().first_region.earlier.insert(first.name.to_string());
    if let Some(former) = others.iter().find(|region| *region.name == old.name) {
        let Some(deletes) = former.deletes_to_hand_to(&first.name) else { return Ok(()) };
        repeat_deletes(core, former, &deletes, slice::from_ref(first))?;
        former.note_handed();
        if former.state().table.awaits_unsent_delete() {
            return Ok(());
        }
        let is_unseen = former.state().table.ledger().acknowledged() == 0
            && !core.context.view.load().versions.contains_key(&old.name);
        if is_unseen && !old.earlier.contains(&old.name) {
            // Its token named that region, which may have captures from before it was imaged again.
            former.remember_every_key()?;
        }
    }
    let mut saved = core.saved.lock();
    saved.first_region.earlier.insert(old.name);
    saved.first_region.name = first.name.to_string();
    drop(saved);
    core.saved.save(&core.context.reserve)
}

/// Hands on the deletes of a region that was the first only while an earlier handover was waiting.
pub fn hand_on_between(core: &Core, former: &Region) -> Result<()> {
    let _writes = core.writing.write();
    let first = core.regions.load().all[0].clone();
    if former.name == first.name || core.saved.lock().first_region.name == *former.name {
        return Ok(());
    }
    let deletes = former.deletes_to_hand_to(&first.name).unwrap_or_default();
    repeat_deletes(core, former, &deletes, &[first]).inspect(|()| former.note_handed())
}

/// Whether the cloud takes the device's writes to `region`, as far as the folder knows.
pub fn is_writable(core: &Core, region: &Region) -> bool {
    let has_writes = region.state().table.last() > 0;
    let FirstRegion { name, earlier, .. } = &core.saved.lock().first_region;
    has_writes || **name == *region.name || earlier.contains(&*region.name)
}

/// Takes a poll's word on which of the regions that the folder has are write regions.
pub fn take_write_regions(core: &Core, names: &[String]) {
    let regions = core.regions.load_full();
    let is_new = |name: &&String| {
        regions.all.iter().any(|region| *region.name == ***name && !is_writable(core, region))
    };
    let new = Vec::from_iter(names.iter().filter(is_new).cloned());
    if !new.is_empty() {
        core.saved.lock().first_region.earlier.extend(new);
        hide_awaited(core);
    }
}

/// Lets go of a former region's records, once their keys are listed for later deletes.
pub fn leave(core: &Core, region: &Region) -> Result<()> {
    if is_writable(core, region) {
        // The room that leaving frees must not wait for this.
        _ = region.remember_keys(unwritten_keys(core, region));
    }
    region.leave()
}

/// The keys of the region's records under this device's name that its log doesn't have, such as
/// those from before it was imaged again. Once the replica is gone, nothing else would tell of them.
fn unwritten_keys(core: &Core, region: &Region) -> Vec<Key> {
    let (device, view) = (&core.context.device, core.context.view.load_full());
    let records = view.region(&region.name).and_then(|shown| shown.records.as_ref());
    let Some(records) = records.filter(|records| records.may_have_ids_of(device)) else {
        return Vec::new();
    };
    let own = records.list(&Filter::default().owned_by(device), None, records.count());
    let table = &region.state().table;
    own.iter().map(|record| record.key()).filter(|&key| table.capture(key).is_none()).collect()
}
