//! Paging through records with no vector.
//!
//! The order is by region, and then by the hash of the id. That stays the same as a capture moves
//! from the memtable to an index and on into its region, so paging gives each record once.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_index::Filter;
use cellsync_protocol::{capture_id, check_name};

use super::Core;
use crate::log::Fault;
use crate::region::{READ_WRITES, Region};
use crate::view::{View, record};
use crate::{Error, List, MAX_LIST, Page, Record, Result};

/// How many times as many pending captures are read when too few of the last have matched.
const ROUND_GROWTH: usize = 32;

/// Begins the cursor of a list whose earlier pages may have passed over records. No region's name has it.
const GAP_MARK: &str = "~";

pub fn list(core: &Core, list: List<'_>) -> Result<Page> {
    loop {
        let view = core.context.view.load_full();
        match list_in(core, &view, list) {
            // Compaction may have moved the captures that this view reads from the log.
            Err(Error::Damaged(_)) if !Arc::ptr_eq(&view, &core.context.view.load_full()) => {}
            outcome => return outcome,
        }
    }
}

fn list_in(core: &Core, view: &View, list: List<'_>) -> Result<Page> {
    let List { filter, scope, pending, after, limit } = list;
    if !(1..=MAX_LIST).contains(&limit) {
        return Err(Error::Invalid(format!("limit is {limit}, but must be from 1 to {MAX_LIST}")));
    }
    let (after, context) = (after.unwrap_or_default(), &core.context);
    let has_gap = after.starts_with(GAP_MARK);
    let after = after.strip_prefix(GAP_MARK).unwrap_or(after);
    let (last_region, last_id) = match after.split_once('/') {
        None if after.is_empty() => ("", ""),
        Some((region, id)) if check_name(region).is_ok() => (region, id),
        _ => return Err(Error::Invalid("after is not the next of an earlier page".into())),
    };
    let regions = core.regions.load_full();
    let filter = scope.narrow(filter, &context.device).unwrap_or_default();
    let mut records = Vec::new();
    for region in view.regions_in(scope)?.iter().filter(|region| *region.name >= *last_region) {
        let (after, room) =
            ((*region.name == *last_region).then_some(last_id), limit - records.len());
        if room == 0 {
            break;
        } else if !pending {
            records.extend(region.list(&filter, after, room)?);
        } else if let Some(region) = regions.all.iter().find(|open| open.name == region.name) {
            records.extend(list_pending(core, region, &filter, after, room)?);
        }
    }
    let hides_records = view.regions_in(scope)?.iter().any(|region| region.lacks_captures);
    let cant_end = |why| Err(Error::Damaged(format!("the list can't end, as {why}")));
    let next = match records.last() {
        Some(last) => {
            let mark = if has_gap || hides_records { GAP_MARK } else { "" };
            format!("{mark}{}/{}", last.region, last.id)
        }
        // An empty page says that the list is whole.
        None if hides_records => return cant_end("the disk doesn't give some records for now"),
        None if has_gap => return cant_end("its earlier pages may lack records: start it again"),
        None => after.to_owned(),
    };
    Ok(Page { records, next })
}

/// Only the write table knows which captures are pending, so they are read from the log.
fn list_pending(
    core: &Core,
    region: &Region,
    filter: &Filter,
    after: Option<&str>,
    limit: usize,
) -> Result<Vec<Record>> {
    let state = region.state();
    let pending = state.table.pending_captures(&region.name);
    let mut pending: Vec<_> = pending.map(|slot| (slot.key, slot.number)).collect();
    drop(state);
    let last = after.map(Key::of);
    pending.retain(|&(key, _)| Some(key) > last);
    pending.sort_unstable();

    // Reads in the order of keys are scattered. So each round takes many more, in the log's order.
    let (mut records, mut rest, mut round) = (Vec::new(), &pending[..], limit);
    let mut unread = BTreeSet::new();
    while records.len() < limit && !rest.is_empty() {
        let taken;
        (taken, rest) = rest.split_at(round.min(rest.len()));
        round = round.saturating_mul(ROUND_GROWTH);
        let mut numbers: Vec<_> = taken.iter().map(|&(_, number)| number).collect();
        numbers.sort_unstable();
        for chunk in numbers.chunks(READ_WRITES) {
            let read = region.read(chunk)?;
            let missed = chunk.iter().zip(&read).filter(|(_, read)| read.is_none());
            unread.extend(missed.filter_map(|(&number, _)| key_if_only_unreadable(region, number)));
            let matches = read.into_iter().flatten().filter(|read| filter.matches(&read.payload));
            let id = |key: &str| capture_id(&core.context.device, key);
            records.extend(matches.map(|read| record(&region.name, id(&read.key), read.payload)));
        }
    }
    records.extend(list_from_index(core, region, filter, after, &unread)?);
    records.sort_by_cached_key(|record| Key::of(&record.id));
    records.truncate(limit);
    Ok(records)
}

/// The key of a capture that is searched, though the disk refuses its original.
fn key_if_only_unreadable(region: &Region, number: u64) -> Option<Key> {
    let state = region.state();
    let is_unreadable = state.adds().fault(number) == Some(Fault::Unreadable);
    state.adds().slot(number).filter(|slot| slot.is_live() && is_unreadable).map(|slot| slot.key)
}

/// The captures with these keys, which lie after `after`, as searches have them.
fn list_from_index(
    core: &Core,
    region: &Region,
    filter: &Filter,
    after: Option<&str>,
    keys: &BTreeSet<Key>,
) -> Result<Vec<Record>> {
    let view = core.context.view.load_full();
    let (Some(shown), Some(&last)) = (view.region(&region.name), keys.last()) else {
        return Ok(Vec::new());
    };
    let own = filter.clone().owned_by(&core.context.device);
    let (mut records, mut after) = (Vec::new(), after.map(String::from));
    while after.as_deref().is_none_or(|id| Key::of(id) < last) {
        let page = shown.list_with(None, &own, after.as_deref(), MAX_LIST)?;
        let Some(end) = page.last() else { break };
        after = Some(end.id.clone());
        records.extend(page.into_iter().filter(|record| keys.contains(&Key::of(&record.id))));
    }
    Ok(records)
}
