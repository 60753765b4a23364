//! Checking adds and deletes as the cloud will, and sending them to their regions.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_protocol::{capture_id, check_id, check_payload, split_capture_id};
use cellsync_sync::Tablet;

use super::Core;
use super::handover::is_writable;
use crate::region::{Content, KeyMatch, Region, Write};
use crate::table::WriteState;
use crate::{Capture, Error, Result};

/// The most that one add's vectors and payloads may take. It keeps a segment under 32 GiB.
const MAX_ADD_BYTES: u64 = 16 << 30;
/// More than an entry of the log takes beside its vector and payload.
const ENTRY_BYTES: usize = 300;
/// The random bytes in a generated key.
const KEY_BYTES: usize = 12;

pub fn add(core: &Core, captures: &[Capture<'_>]) -> Result<Vec<String>> {
    let context = &core.context;
    let mut random = vec![0; KEY_BYTES * captures.iter().filter(|c| c.key.is_none()).count()];
    context.host.entropy.fill(&mut random);
    let mut keys = random.chunks(KEY_BYTES).map(hex::encode);
    let id = |capture: &Capture<'_>| match capture.key {
        Some(key) => capture_id(&context.device, key),
        None => capture_id(&context.device, &keys.next().unwrap_or_default()),
    };
    let ids: Vec<_> = captures.iter().map(id).collect();

    let (mut batch, mut bytes) = (Vec::with_capacity(captures.len()), 0);
    for (index, (Capture { vector, payload, .. }, id)) in captures.iter().zip(&ids).enumerate() {
        if *payload == Some("") {
            return Err(Error::Invalid(format!("record {index}: the payload is empty, not JSON")));
        }
        let payload = payload.unwrap_or_default();
        (context.collection.dtype.check(&context.space, vector))
            .and_then(|()| check_payload(payload))
            .map_err(|cause| Error::Record { index, cause })?;
        batch.push(Write {
            content: Some(Content { payload, vector }),
            ..delete_of(core, index, id)?
        });
        bytes += (size_of_val(*vector) + payload.len() + ENTRY_BYTES) as u64;
    }
    if bytes > MAX_ADD_BYTES {
        return Err(Error::Invalid("an add may take 16 GiB at most: split it".into()));
    }

    let writing = core.writing.read();
    let regions = core.regions.load_full();
    let (first, others) = regions.all.split_first().expect("a device has a region");
    let mut failed = core.failed_add.lock();
    if let Some(former) = failed.as_ref().filter(|region| !Arc::ptr_eq(region, first)) {
        former.cut_off_failed_adds()?;
        *failed = None;
    }
    drop(failed);

    let (mut fresh, mut holders) = (Vec::with_capacity(batch.len()), vec![first]);
    'adds: for add in distinct(core, batch)? {
        // A retry may come after the device has been given another region.
        for region in others {
            let found = region.match_key(&add)?;
            if found == KeyMatch::Nothing || is_copy(core, region, &regions.all, add.hash)? {
                continue;
            }
            if found == KeyMatch::Other {
                return Err(add.conflict(&context.device));
            }
            if !holders.iter().any(|holder| Arc::ptr_eq(holder, region)) {
                holders.push(region);
            }
            continue 'adds;
        }
        fresh.push(add);
    }
    if let Err(error) = first.write(&fresh) {
        if matches!(error, Error::Io(_) | Error::DiskFull) {
            *core.failed_add.lock() = Some(first.clone());
        }
        return Err(error);
    }
    drop(writing);
    holders.iter().try_for_each(|region| region.make_adds_searchable())?;
    Ok(ids)
}

/// Whether the record with `key` in `region` is only the back office's copy of a capture that the
/// device has written elsewhere. It then says nothing of whether an add is a retry.
fn is_copy(core: &Core, region: &Region, all: &[Arc<Region>], key: Key) -> Result<bool> {
    if is_writable(core, region) {
        return Ok(false);
    }
    for other in all.iter().filter(|other| other.name != region.name) {
        let has_write = other.state().table.newest(key).is_some();
        // A log that may have had any key, even that of no id, says nothing of this one.
        if has_write || other.may_have_had(vec![key, Key::of("")])? == HashSet::from([key]) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub fn delete(core: &Core, ids: &[impl AsRef<str>]) -> Result<()> {
    let checked = ids.iter().enumerate().map(|(index, id)| delete_of(core, index, id.as_ref()));
    let batch = distinct(core, checked.collect::<Result<_>>()?)?;
    let _writing = core.writing.read();
    let (regions, view) = (core.regions.load_full(), core.context.view.load());
    let id = |delete: &Write<'_>| ids[delete.index].as_ref();
    let may_have = |region: &Region, delete: &Write<'_>| {
        region
            .state()
            .table
            .newest(delete.hash)
            .is_some_and(|slot| slot.state != WriteState::Delete)
            || view.region(&region.name).is_some_and(|view| view.get(id(delete)).is_some())
    };
    let (mut plan, mut read_only) = (vec![(&regions.all[0], batch.clone())], Vec::new());
    for (place, region) in regions.all.iter().enumerate().skip(1) {
        // An id may be of a capture that was sent here long ago, whatever other regions have.
        let had = region.may_have_had(batch.iter().map(|delete| delete.hash).collect())?;
        let is_writable = is_writable(core, region) || !had.is_empty();
        // Its next download may bring the record, or a handover that is waiting takes them from there.
        let takes_all = (is_writable && place < regions.assigned().len())
            || core.hands_on_deletes(&region.name);
        let is_due = |delete: &Write<'_>| {
            // An earlier delete in its log would pass for this one when that is repeated.
            let has_write = region.state().table.newest(delete.hash).is_some();
            takes_all || has_write || had.contains(&delete.hash) || may_have(region, delete)
        };
        let mut deletes = batch.clone();
        deletes.retain(is_due);
        if is_writable { &mut plan } else { &mut read_only }.push((region, deletes));
    }
    // The back office's copy in such a region stays. That is refused only if nothing else would go.
    for (region, deletes) in read_only {
        let is_known = |delete: &&Write<'_>| {
            plan.iter().any(|(other, _)| {
                let has_write = other.state().table.newest(delete.hash).is_some();
                has_write || may_have(other, delete)
            })
        };
        if let Some(delete) = deletes.iter().find(|delete| !is_known(delete)) {
            return Err(Error::Invalid(format!(
                "record {}: {:?} is in region {}, which this device doesn't write to",
                delete.index,
                id(delete),
                region.name
            )));
        }
    }
    for (region, deletes) in plan {
        core.context
            .reserve
            .retry_borrowing(&region.replica_reserve(), || region.write(&deletes))?;
    }
    Ok(())
}

/// Checks that this device may write `id`.
fn delete_of<'a>(core: &Core, index: usize, id: &'a str) -> Result<Write<'a>> {
    let device = &core.context.device;
    check_id(id).map_err(|cause| Error::Record { index, cause })?;
    match split_capture_id(id) {
        Some((owner, "")) if owner == device => {
            Err(Error::Invalid(format!("record {index}: the key is empty")))
        }
        Some((owner, key)) if owner == device => {
            Ok(Write { index, hash: Key::of(id), key, content: None })
        }
        _ => Err(Error::ForeignId { id: id.into(), device: device.clone() }),
    }
}

/// Drops repeats within one call.
fn distinct<'a>(core: &Core, batch: Vec<Write<'a>>) -> Result<Vec<Write<'a>>> {
    let mut first_with = HashMap::with_capacity(batch.len());
    let mut distinct: Vec<Write<'a>> = Vec::with_capacity(batch.len());
    for write in batch {
        match first_with.entry(write.hash) {
            Entry::Vacant(entry) => {
                entry.insert(distinct.len());
                distinct.push(write);
            }
            Entry::Occupied(first) if distinct[*first.get()].content == write.content => {}
            Entry::Occupied(_) => return Err(write.conflict(&core.context.device)),
        }
    }
    Ok(distinct)
}
