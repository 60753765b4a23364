//! Writing downloaded changes into a transaction. `versions` holds each cell's version.

use bytes::Bytes;
use cellsync_codec::{AnchorId, Record};
use cellsync_index::{Snapshot, Transaction};
use cellsync_protocol::{AnchorList, Pack, RecordLists, open};

use crate::compare::Plan;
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
/// Those include the spare ones.
pub(crate) fn plan(change: &mut Transaction, versions: &mut Vec<u64>, plan: &Plan) -> Result<()> {
    for envelope in &plan.anchors {
        for anchor in open::<AnchorList>(envelope)?.0 {
            change.add_anchor(anchor.id, anchor.bytes)?;
        }
    }
    if !plan.placement.is_settled() {
        change.regroup(|member| plan.placement.cell_of(member))?;
    }
    let is_kept = |id: &AnchorId| plan.table.anchors.binary_search_by_key(id, |a| a.0).is_ok();
    let held = change.anchors().iter().map(|(id, _)| id);
    for id in held.filter(|id| !is_kept(id)).collect::<Vec<_>>() {
        change.drop_anchor(id);
    }
    plan.spare_records().try_for_each(|(cell, record)| change.insert(cell, record))?;
    *versions = plan.table.cells.iter().map(|state| state.version).collect();
    Ok(())
}

pub(crate) fn records(change: &mut Transaction, envelopes: &[Bytes]) -> Result<()> {
    let mut read_ahead = ReadAhead::new(envelopes.iter().cloned());
    for envelope in envelopes {
        read_ahead.advance(envelope.len());
        for list in open::<RecordLists>(envelope)?.0 {
            for record in list.records {
                change.insert(list.cell, record)?;
            }
        }
        // Under a memory cap, these pages would push out the index's.
        cellsync_host::release(envelope);
    }
    Ok(())
}
