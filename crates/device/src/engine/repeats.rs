//! Making a device's deletes in every region that has been its first.
//!
//! No folder can tell which of those have an id: it may be new or a backup, and the back office may
//! have copied the record. So the cloud names them, and turns an upload with deletes away until the
//! device has heard that. Each delete is then repeated wherever the log has no word of its key.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_codec::Key;
use cellsync_protocol::{capture_id, check_name};
use cellsync_sync::{Regions, Tablet};

use super::Core;
use crate::Result;
use crate::region::{READ_WRITES, Region, Write};
use crate::table::WriteState;

/// About what a log takes with its first deletes. The reserve is left to those that can't wait.
const LOG_BYTES: u64 = 64 << 10;

/// Repeats the deletes of `region` that are due. It is safe to call again after a failure.
pub fn repeat_due(core: &Core, region: &Region) -> Result<()> {
    // Any other delete of a former region is the first one's too, and may have been made there long ago.
    let (deletes, reach) = region.deletes_to_repeat(!core.hands_on_deletes(&region.name));
    if !deletes.is_empty() {
        let opened = adopt(core, &reach.regions);
        let regions = core.regions.load_full();
        let is_named = |it: &&Arc<Region>| reach.regions.iter().any(|name| **name == *it.name);
        let to = Vec::from_iter(regions.all.iter().filter(is_named).cloned());
        for deletes in deletes.chunks(READ_WRITES) {
            core.context.reserve.admit(LOG_BYTES * to.len() as u64)?;
            let _writes = core.writing.write();
            repeat_deletes(core, region, deletes, &to)?;
        }
        opened?;
    }
    region.note_repeated(reach);
    Ok(())
}

/// Gives each of these write regions a log.
fn adopt(core: &Core, names: &[String]) -> Result<()> {
    let (_assigning, _writes) = (core.identity.lock(), core.writing.write());
    for name in names.iter().filter(|name| check_name(name).is_ok()) {
        let regions = core.regions.load_full();
        // A new folder would be in the way of one that is away.
        let is_known = core.saved.lock().first_region.earlier.contains(name);
        if !is_known && regions.all.iter().all(|region| *region.name != **name) {
            core.context.reserve.admit(LOG_BYTES)?;
            let region = Region::open(core.context.clone(), name, false)
                .inspect_err(|_| core.context.view.retain(|other| other != name))?;
            let all = regions.all.iter().cloned().chain([Arc::new(region)]).collect();
            core.regions.store(Arc::new(Regions::new(all, regions.assigned().len())));
        }
        let first = &mut core.saved.lock().first_region;
        if first.name != *name {
            first.earlier.insert(name.clone());
        }
    }
    Ok(())
}

/// Logs deletes of `from` in other regions, unless they may be older than an add. The caller keeps
/// other writes out. One region's failure doesn't stop the rest.
pub fn repeat_deletes(
    core: &Core,
    from: &Region,
    numbers: &[u64],
    to: &[Arc<Region>],
) -> Result<()> {
    let (regions, mut outcome) = (core.regions.load_full(), Ok(()));
    for numbers in numbers.chunks(READ_WRITES) {
        let read = Vec::from_iter(from.read(numbers)?.into_iter().flatten());
        let mut batch = Vec::from_iter(read.iter().enumerate().map(|(index, delete)| {
            let hash = Key::of(&capture_id(&core.context.device, &delete.key));
            Write { index, hash, key: &delete.key, content: None }
        }));
        batch.sort_by_key(|delete| delete.hash);
        batch.dedup_by_key(|delete| delete.hash);
        let mut targets = Vec::new();
        for other in regions.all.iter().filter(|other| other.name != from.name) {
            let had = forgotten_among(other, &batch)?;
            // An add in another log is a later one, or the delete would have been logged there too.
            // Once the cloud has it, the back office may have copied it anywhere.
            let state = other.state();
            batch.retain(|delete| match state.table.newest(delete.hash) {
                Some(slot) => slot.state == WriteState::Delete || !state.may_have_sent(slot.number),
                None => had.as_ref().is_none_or(|had| !had.contains(&delete.hash)),
            });
            if to.iter().any(|it| it.name == other.name) {
                targets.push((other, had.is_some()));
            }
        }
        for (target, knows_its_keys) in targets {
            // The back office may have brought the record back with the device.
            let is_new_first = target.name == regions.all[0].name
                && core.saved.lock().first_region.name != *target.name;
            let (mut lacked, state) = (batch.clone(), target.state());
            lacked.retain(|delete| match state.table.newest(delete.hash) {
                Some(slot) if slot.state != WriteState::Delete => false,
                Some(slot) => is_new_first && state.may_have_sent(slot.number),
                None => knows_its_keys,
            });
            drop(state);
            if !lacked.is_empty() {
                let (reserve, lender) = (&core.context.reserve, target.replica_reserve());
                let written = reserve.retry_borrowing(&lender, || target.write(&lacked));
                core.repeats.fetch_add(u64::from(written.is_ok()), Relaxed);
                outcome = outcome.and(written);
            }
        }
    }
    outcome
}

/// The keys of those `deletes` of which the region's log may have had an add that it no longer shows.
/// It gives none if that may be any key at all.
fn forgotten_among(region: &Region, deletes: &[Write<'_>]) -> Result<Option<HashSet<Key>>> {
    let state = region.state();
    if !state.table.has_forgotten_some() && !state.table.has_absent(&(0..u64::MAX)) {
        return Ok(Some(HashSet::new()));
    }
    drop(state);
    let of_no_id = Key::of("");
    let had = region.may_have_had(deletes.iter().map(|it| it.hash).chain([of_no_id]).collect())?;
    Ok(Some(had).filter(|had| !had.contains(&of_no_id)))
}
