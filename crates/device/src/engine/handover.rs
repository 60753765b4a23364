//! What a device's deletes need when it is given another first region.
//!
//! It may have been moved long before it hears so, and the new region may have its records. So the
//! deletes that the old region lacks are made there too. Until then the cloud turns them away.
//! A delete that is made twice may end a later capture, so each that is in doubt stays behind.

use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_index::Filter;
use cellsync_protocol::{capture_id, check_name};
use cellsync_sync::Regions;

use super::Core;
use crate::Result;
use crate::region::{READ_WRITES, Region, Write};
use crate::saved_state::FirstRegion;
use crate::table::WriteState;

/// Does nothing unless the first region has changed. It may have to wait for the old one's marks or
/// its disk, and is safe to repeat after a failure.
pub fn hand_over(core: &Core) -> Result<()> {
    if core.saved.lock().first_region.name == *core.regions.load().all[0].name {
        return Ok(());
    }
    let _writes = core.writing.write();
    let (regions, old) = (core.regions.load_full(), core.saved.lock().first_region.clone());
    let (first, others) = regions.all.split_first().expect("a device has a region");
    if old.name == *first.name {
        return Ok(());
    }
    if let Some(former) = others.iter().find(|region| *region.name == old.name) {
        let Some(deletes) = former.deletes_to_hand_to(&first.name) else { return Ok(()) };
        repeat_deletes(core, former, &deletes, first)?;
        former.note_handed();
        if former.state().table.awaits_unsent_delete() {
            return Ok(());
        }
        let is_unseen = former.state().table.ledger().acknowledged() == 0
            && !core.context.view.load().versions.contains_key(&old.name);
        if is_unseen && old.earlier.is_empty() {
            // Its token named that region, which may have captures from before it was imaged again.
            former.remember_every_key()?;
        }
    }
    let earlier = old.earlier.iter().chain([&old.name]).cloned().collect();
    core.saved.lock().first_region = FirstRegion { name: first.name.to_string(), earlier, ..old };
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
    repeat_deletes(core, former, &deletes, &first).inspect(|()| former.note_handed())
}

/// Has deletes go to the regions that the device wrote to before it had this folder. Those made
/// since the open do too. An earlier one may be a backup's, and older than the captures there.
pub fn adopt(core: &Core, names: &[String]) -> Result<()> {
    let (_assigning, _writes) = (core.identity.lock(), core.writing.write());
    if core.saved.lock().first_region.name != *core.regions.load().all[0].name {
        // The first region has yet to be handed those deletes. The next poll asks again.
        return Ok(());
    }
    for name in names.iter().filter(|name| check_name(name).is_ok()) {
        let regions = core.regions.load_full();
        let region = match regions.all.iter().find(|region| *region.name == **name) {
            Some(region) if is_writable(core, region) => continue,
            Some(region) => region.clone(),
            None => {
                let region = Region::open(core.context.clone(), name, false)
                    .inspect_err(|_| core.context.view.retain(|other| other != name))?;
                let (region, assigned) = (Arc::new(region), regions.assigned().len());
                let all = regions.all.iter().chain([&region]).cloned().collect();
                core.regions.store(Arc::new(Regions::new(all, assigned)));
                region
            }
        };
        let first = &regions.all[0];
        let repeated = repeat_deletes(core, first, &first.deletes_since_open(), &region);
        region.remember_every_key().and(repeated)?;
        core.saved.lock().first_region.earlier.insert(name.clone());
    }
    core.saved.lock().first_region.knows_all = true;
    Ok(())
}

/// Whether the cloud takes the device's writes to `region`, as far as the folder knows.
pub fn is_writable(core: &Core, region: &Region) -> bool {
    let has_writes = region.state().table.last() > 0;
    let FirstRegion { name, earlier, .. } = &core.saved.lock().first_region;
    has_writes || **name == *region.name || earlier.contains(&*region.name)
}

/// Lets go of a former region's records, once their keys are listed for later deletes.
pub fn leave(core: &Core, region: &Region) -> Result<()> {
    if is_writable(core, region) {
        // The room that leaving frees must not wait for this.
        _ = region.remember_keys(unwritten_keys(core, region));
    }
    region.leave()
}

fn repeat_deletes(core: &Core, from: &Region, numbers: &[u64], to: &Region) -> Result<()> {
    for numbers in numbers.chunks(READ_WRITES) {
        let read = Vec::from_iter(from.read(numbers)?.into_iter().flatten());
        let mut batch = Vec::from_iter(read.iter().enumerate().map(|(index, delete)| {
            let hash = Key::of(&capture_id(&core.context.device, &delete.key));
            Write { index, hash, key: &delete.key, content: None }
        }));
        batch.sort_by_key(|delete| delete.hash);
        batch.dedup_by_key(|delete| delete.hash);
        // An add in another region is a later one, or the delete would have followed it there already.
        for other in core.regions.load().all.iter().filter(|other| other.name != from.name) {
            let keys = batch.iter().map(|delete| delete.hash).chain([Key::of("")]);
            let mut had = other.may_have_had(keys.collect())?;
            // A third log that may have had any key, even that of no id, says nothing of these.
            if had.contains(&Key::of("")) && other.name != to.name {
                had.clear();
            }
            let table = &other.state().table;
            batch.retain(|delete| match table.newest(delete.hash) {
                Some(slot) if slot.state != WriteState::Delete => false,
                Some(slot) => other.name != to.name || table.is_confirmed(slot.number),
                None => !had.contains(&delete.hash),
            });
        }
        core.context.reserve.retry_borrowing(&to.replica_reserve(), || to.write(&batch))?;
    }
    Ok(())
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
