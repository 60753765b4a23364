//! Writing downloaded changes into a transaction. `versions` holds each cell's version.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Key, Member, Record};
use cellsync_index::{Snapshot, Transaction};
use cellsync_protocol::{AnchorList, KeyedRecords, Pack, RecordLists, open};

use crate::compare::Plan;
use crate::first::FirstPart;
use crate::read_ahead::ReadAhead;
use crate::{Error, Result};

/// `base` is what `change` began with.
pub(crate) fn pack(
    base: &Snapshot,
    change: &mut Transaction,
    versions: &mut Vec<u64>,
    pack: &Pack,
) -> Result<()> {
    for anchor in &pack.new_anchors {
        change.add_anchor(anchor.id, anchor.bytes)?;
    }
    // If damage has taken a record first, the outcome is still right.
    change.remove_all(
        pack.cells.iter().flat_map(|delta| delta.removed.iter().map(|&key| (delta.cell, key))),
    )?;
    if let Some(moves) = &pack.moves {
        let mut moves = moves.reader()?;
        change.regroup(|member| moves.next_from(member.cell))?;
    }
    for delta in &pack.cells {
        for &record in &delta.inserted {
            let code = match record.code {
                [] => base.get(record.id).ok_or(Error::Mismatch)?.code,
                code => code,
            };
            change.insert(delta.cell, Record { code, ..record })?;
        }
    }
    for &id in &pack.dropped_anchors {
        change.drop_anchor(id);
    }

    versions.resize(change.cells().len(), 0);
    if pack.moves.is_some() {
        versions.fill(pack.to);
        return Ok(());
    }
    for delta in &pack.cells {
        if let Some(version) = versions.get_mut(usize::from(delta.cell)) {
            *version = pack.to.checked_sub(delta.age).ok_or(Error::Mismatch)?;
        }
    }
    Ok(())
}

/// Leaves exactly the target's anchors, and only records that the target has, each in its cell.
/// Those include the spare ones. The keys that are `ahead` stay as a later version has them.
pub(crate) fn plan(
    change: &mut Transaction,
    versions: &mut Vec<u64>,
    plan: &Plan,
    ahead: &BTreeSet<Key>,
) -> Result<()> {
    // The records that are ahead may need an anchor that this replaces, if they are of another history.
    let replaces_any = add_anchors(change, &plan.anchors)?;
    if !plan.placement.is_settled() || replaces_any {
        change.regroup(|member| match ahead.contains(&member.key) {
            true => (!replaces_any).then_some(member.cell),
            false => plan.placement.cell_of(member),
        })?;
    }
    let is_listed = |id: &AnchorId| plan.table.anchors.binary_search_by_key(id, |a| a.0).is_ok();
    let held = change.anchors().iter().map(|(id, _)| id);
    for id in held.filter(|id| ahead.is_empty() && !is_listed(id)).collect::<Vec<_>>() {
        change.drop_anchor(id);
    }
    let mut spare = plan.spare_records().filter(|(_, record)| !is_among(ahead, record));
    spare.try_for_each(|(cell, record)| change.insert(cell, record))?;
    *versions = plan.table.cells.iter().map(|state| state.version).collect();
    Ok(())
}

/// `base` is what `change` began with.
pub(crate) fn first_records(
    base: &Snapshot,
    change: &mut Transaction,
    part: &FirstPart,
) -> Result<()> {
    add_anchors(change, &part.anchors)?;
    if part.keys.iter().any(|&key| base.contains(key)) {
        let outdated = base.members().filter(|member| part.keys.contains(&member.key));
        change.remove_all(outdated.map(|Member { cell, key, .. }| (cell, key)))?;
    }
    for envelope in &part.records {
        for list in open::<KeyedRecords>(envelope)?.lists {
            list.records.into_iter().try_for_each(|record| change.insert(list.cell, record))?;
        }
    }
    Ok(())
}

/// Says whether any of them has replaced another with its id.
fn add_anchors(change: &mut Transaction, envelopes: &[Bytes]) -> Result<bool> {
    let mut replaces_any = false;
    for envelope in envelopes {
        for anchor in open::<AnchorList>(envelope)?.0 {
            replaces_any |= change.anchors().get(anchor.id).is_some_and(|it| it != anchor.bytes);
            change.add_anchor(anchor.id, anchor.bytes)?;
        }
    }
    Ok(replaces_any)
}

fn is_among(keys: &BTreeSet<Key>, record: &Record<'_>) -> bool {
    // Hashing each id would slow every first download, and there are usually no keys.
    !keys.is_empty() && keys.contains(&record.key())
}

/// Inserts the records of `envelopes`, but for those whose keys are `ahead`.
pub(crate) fn records(
    change: &mut Transaction,
    envelopes: &[Bytes],
    ahead: &BTreeSet<Key>,
) -> Result<()> {
    let mut read_ahead = ReadAhead::new(envelopes.iter().cloned());
    for envelope in envelopes {
        read_ahead.advance(envelope.len());
        for list in open::<RecordLists>(envelope)?.0 {
            for record in list.records.into_iter().filter(|record| !is_among(ahead, record)) {
                change.insert(list.cell, record)?;
            }
        }
        // Under a memory cap, these pages would push out the index's.
        cellsync_host::release(envelope);
    }
    Ok(())
}
