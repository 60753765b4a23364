//! Checking adds and deletes as the cloud will, and making them durable: adds in a log, and
//! deletes in the journal.

use std::collections::{HashMap, HashSet};

use cellsync_codec::Key;
use cellsync_protocol::{capture_id, check_id, check_payload, split_capture_id};

use super::Core;
use crate::region::{KeyMatch, NewAdd};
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
        let (hash, key) = key_of(core, index, id)?;
        batch.push(NewAdd { index, hash, key, payload, vector });
        bytes += (size_of_val(*vector) + payload.len() + ENTRY_BYTES) as u64;
    }
    if bytes > MAX_ADD_BYTES {
        return Err(Error::Invalid("an add may take 16 GiB at most: split it".into()));
    }

    save(core, distinct(core, batch)?)?;
    Ok(ids)
}

/// Logs the adds that aren't retries, and returns once searches find them all.
fn save(core: &Core, adds: Vec<NewAdd<'_>>) -> Result<()> {
    let writing = core.writing.read();
    let regions = core.regions.load_full();
    let (first, others) = regions.all.split_first().expect("a device has a region");
    // Its retry must not go to this region while a failed add may turn up in another.
    others.iter().try_for_each(|region| region.cut_off_failed_adds())?;

    erase_failed_deletes(core, &adds)?;

    // A retry may come after the device has been given another region.
    let (mut fresh, mut holders, mut taken) = (adds, Vec::new(), HashSet::new());
    for region in others {
        let mut retries = Vec::new();
        for add in std::mem::take(&mut fresh) {
            match region.match_key(&add)? {
                KeyMatch::Same | KeyMatch::Unread(_) => retries.push(add),
                found => {
                    taken.extend((found == KeyMatch::Other).then_some(add.hash));
                    fresh.push(add);
                }
            }
        }
        holders.extend((!retries.is_empty()).then_some((region, retries)));
    }
    // Two regions may have a key, if it was used again while the device lacked one of them.
    for add in fresh.iter().filter(|add| taken.contains(&add.hash)) {
        if matches!(first.match_key(add)?, KeyMatch::Nothing | KeyMatch::Other) {
            return Err(add.conflict(&core.context.device));
        }
    }
    first.add(&fresh, true)?;
    holders.iter().try_for_each(|(region, retries)| region.add(retries, false))?;
    drop(writing);
    let holders = holders.iter().map(|(region, _)| *region);
    holders.chain([first]).try_for_each(|region| region.make_adds_searchable())
}

/// A retry saves nothing, so no failed delete of its key may turn up after a restart.
fn erase_failed_deletes(core: &Core, adds: &[NewAdd<'_>]) -> Result<()> {
    let table = core.context.table.lock();
    if adds.iter().any(|add| table.failed_deletes.contains(&add.hash)) {
        drop(table);
        // After a failure, a save writes both files anew.
        core.save_journal()?;
        core.context.table.lock().failed_deletes.clear();
    }
    Ok(())
}

pub fn delete(core: &Core, ids: &[impl AsRef<str>]) -> Result<()> {
    let checked = ids.iter().enumerate().map(|(index, id)| key_of(core, index, id.as_ref()));
    let mut keys = checked.collect::<Result<Vec<_>>>()?;
    let (context, _writing) = (&core.context, core.writing.write());
    let regions = core.regions.load_full();
    for (index, (id, (hash, _))) in
        ids.iter().zip(&keys).enumerate().filter(|_| regions.all.len() > 1)
    {
        check_reach(core, index, id.as_ref(), *hash)?;
    }
    check_twins(core, &keys)?;
    // Even a delete of nothing must make sure that a failed add doesn't turn up later.
    let lender = core.replica_reserve();
    for region in &regions.all {
        context.budget.retry_borrowing(&lender, || region.cut_off_failed_adds())?;
    }

    let (mut table, mut seen) = (context.table.lock(), HashSet::new());
    let may_be_there = |key: Key| {
        table.homes().any(|(_, home)| home.capture(key).is_some()) || table.may_lack_capture(key)
    };
    keys.retain(|&(key, _)| seen.insert(key) && (!context.is_plain || may_be_there(key)));
    if keys.is_empty() {
        return Ok(());
    }
    let deletes = table.plan_deletes(&keys, context.read_clocks());
    let (stream, last) = (*core.delete_stream.lock(), table.last_delete());
    let entries = table.entries_of_deletes(stream, &deletes);
    drop(table);
    let saved = context.budget.retry_borrowing(&lender, || {
        // A snapshot between these two steps would leave the deletes out.
        let mut journal = context.journal.lock();
        let saved = journal.save(&context.table, &entries);
        let mut table = context.table.lock();
        if saved.is_ok() {
            table.push_deletes(stream, &deletes);
            table.failed_deletes.clear();
        } else {
            table.failed_deletes.extend(keys.iter().map(|(key, _)| key));
        }
        saved
    });
    // A backup may have the failed deletes, so their write ids must name no others.
    saved.inspect_err(|_| *core.delete_stream.lock() = stream.successor(last))?;
    core.show_news();
    context.upload_is_due.notify_one();
    Ok(())
}

/// The table knows an id by its hash, so a delete would end another id that has the same.
fn check_twins(core: &Core, keys: &[(Key, &str)]) -> Result<()> {
    let (regions, view) = (core.regions.load(), core.context.view.load());
    let mut first_with = HashMap::with_capacity(keys.len());
    for (index, &(hash, key)) in keys.iter().enumerate() {
        let check = |other: &str| match other == key {
            true => Ok(()),
            false => Err(Error::Invalid(format!(
                "record {index}: the key {key:?} has the same hash as {other:?}; delete that one first"
            ))),
        };
        check(first_with.entry(hash).or_insert(key))?;
        let id = capture_id(&core.context.device, key);
        for region in &regions.all {
            let number = region.state().home().capture(hash).map(|slot| slot.number);
            let shows_id = || view.region(&region.name).is_some_and(|it| it.get(&id).is_some());
            let has_twin = || region.state().home().twin_check(hash).is_some();
            if let Some(number) = number.filter(|_| has_twin() || !shows_id())
                && let Ok(Some(original)) = region.read_one(number)
            {
                check(&original.key)?;
            }
        }
    }
    Ok(())
}

/// The back office's copy in a region that the device only reads stays there. That is refused if the
/// delete would end nothing else, also where the device can't tell yet whether it only reads the region.
fn check_reach(core: &Core, index: usize, id: &str, key: Key) -> Result<()> {
    let view = core.context.view.load();
    let having = Vec::from_iter(view.regions.iter().filter(|region| region.get(id).is_some()));
    let table = core.context.table.lock();
    if table.has_write_to(key) || having.iter().any(|it| table.is_write_region(&it.name)) {
        return Ok(());
    }
    if let Some(region) = having.iter().find(|it| table.writes_to(&it.name).is_none()) {
        return Err(Error::Damaged(format!(
            "record {index}: only a sync can tell whether this device may delete {id:?} in region \
             {}; try again after one",
            region.name
        )));
    }
    match having.first() {
        None => Ok(()),
        Some(region) => Err(Error::Invalid(format!(
            "record {index}: {id:?} is in region {}, which this device doesn't write to",
            region.name
        ))),
    }
}

/// Checks that this device may write `id`, and returns its hash and its key.
fn key_of<'a>(core: &Core, index: usize, id: &'a str) -> Result<(Key, &'a str)> {
    let device = &core.context.device;
    check_id(id).map_err(|cause| Error::Record { index, cause })?;
    match split_capture_id(id) {
        Some((owner, "")) if owner == device => {
            Err(Error::Invalid(format!("record {index}: the key is empty")))
        }
        Some((owner, key)) if owner == device => Ok((Key::of(id), key)),
        _ => Err(Error::ForeignId { id: id.into(), device: device.clone() }),
    }
}

/// Drops repeats within one call.
fn distinct<'a>(core: &Core, batch: Vec<NewAdd<'a>>) -> Result<Vec<NewAdd<'a>>> {
    let mut first_with = HashMap::with_capacity(batch.len());
    let mut distinct = Vec::with_capacity(batch.len());
    for add in &batch {
        let first = *first_with.entry(add.hash).or_insert(add);
        if first.index == add.index {
            distinct.push(*add);
        } else if first.key != add.key || !add.has_content(first.payload, first.vector) {
            return Err(add.conflict(&core.context.device));
        }
    }
    Ok(distinct)
}
