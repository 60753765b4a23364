//! What a device's deletes need when it is given another first region.
//!
//! It may have been moved long before it hears so, and the new region may have its records. So the
//! deletes that it has made since the cloud last confirmed its regions are made there too.

use cellsync_codec::Key;
use cellsync_index::Filter;
use cellsync_protocol::capture_id;

use super::Core;
use crate::Result;
use crate::region::{READ_WRITES, Region, Write};
use crate::saved_state::FirstRegion;
use crate::table::WriteState;

/// Notes that the device's regions were right after `region` had its writes up to `confirmed`.
pub fn confirm(core: &Core, region: &str, confirmed: u64) {
    let first = &mut core.saved.lock().first_region;
    if first.name == region {
        first.confirmed = confirmed;
    }
}

/// Does nothing unless the first region has changed. It is safe to repeat after a failure.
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
    let confirmed = first.state().table.last();
    if let Some(former) = others.iter().find(|region| *region.name == old.name) {
        repeat_deletes(core, former, old.confirmed, first)?;
        former.remember_keys(unwritten_keys(core, former))?;
    }
    let earlier = old.earlier.into_iter().chain([old.name]).collect();
    core.saved.lock().first_region =
        FirstRegion { name: first.name.to_string(), confirmed, earlier };
    core.saved.save(&core.context.reserve)
}

fn repeat_deletes(core: &Core, from: &Region, confirmed: u64, to: &Region) -> Result<()> {
    let state = from.state();
    let recent = state.table.after(confirmed.max(state.table.ledger().covered)).iter();
    let deletes = recent.filter(|slot| slot.state == WriteState::Delete);
    let numbers = Vec::from_iter(deletes.map(|slot| slot.number));
    drop(state);
    for numbers in numbers.chunks(READ_WRITES) {
        let read = Vec::from_iter(from.read(numbers)?.into_iter().flatten());
        let mut batch = Vec::from_iter(read.iter().enumerate().map(|(index, delete)| {
            let hash = Key::of(&capture_id(&core.context.device, &delete.key));
            Write { index, hash, key: &delete.key, content: None }
        }));
        batch.sort_by_key(|delete| delete.hash);
        batch.dedup_by_key(|delete| delete.hash);
        // Had the add come first, the delete would have followed it there already.
        let state = to.state();
        let is_added =
            |key| state.table.newest(key).is_some_and(|slot| slot.state != WriteState::Delete);
        batch.retain(|delete| !is_added(delete.hash));
        drop(state);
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
