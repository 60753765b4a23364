//! One pack across several epochs, for a device that missed them.
//!
//! It is made by doing to the catalog of the device's epoch what a device would do to its records,
//! pack by pack, and noting where each record started.

use std::collections::BTreeMap;

use cellsync_codec::{Cell, Key, Record};
use cellsync_protocol::{CellDelta, Moves, Pack};
use cellsync_store::Result;

use super::Publication;
use super::snapshot::{CatalogEntry, IdHash, Snapshot};
use super::storage::decode;
use super::stored_pack::unusable_packs;

/// A record that the device has.
pub(super) struct TrackedRecord {
    key: Key,
    first: Cell,
    /// None once it has been removed.
    now: Option<Cell>,
}

impl Publication {
    /// The records of `version`, the end of an epoch, by rising key.
    pub(super) async fn epoch_end(
        &self,
        snapshot: &Snapshot,
        version: u64,
    ) -> Result<Vec<TrackedRecord>> {
        let (_, catalog) =
            snapshot.epoch_ends.iter().find(|end| end.0 == version).ok_or_else(unusable_packs)?;
        let (mut held, mut scan) = (Vec::new(), catalog.scan(0, self.shared.tuning.blob_bytes));
        while let Some(entries) = scan.next(&self.blobs).await? {
            for (id, place) in entries {
                let CatalogEntry { cell, .. } = decode(&place)?;
                held.push(TrackedRecord { key: IdHash(id).key(), first: cell, now: Some(cell) });
            }
        }
        Ok(held)
    }
}

/// The pack that does to `held` what `packs` do, of which the last begins an epoch. Two ids with
/// one key may get each other's moves, and then the device finds that its cells differ and compares them.
pub(super) fn compose<'a>(mut held: Vec<TrackedRecord>, packs: &[Pack<'a>]) -> Option<Pack<'a>> {
    let mut inserted = BTreeMap::<(Key, &str), (Cell, Record)>::new();
    for pack in packs {
        for &key in pack.cells.iter().flat_map(|delta| &delta.removed) {
            let newer = inserted.range((key, "")..).next().filter(|(name, _)| name.0 == key);
            if let Some((&name, _)) = newer {
                inserted.remove(&name);
                continue;
            }
            let start = held.partition_point(|record| record.key < key);
            let mut older = held[start..].iter_mut().take_while(|record| record.key == key);
            if let Some(record) = older.find(|record| record.now.is_some()) {
                record.now = None;
            }
        }
        if let Some(moves) = &pack.moves {
            let mut moves = moves.reader().ok()?;
            let mut shift = |cell: &mut Cell| *cell = moves.next_from(*cell).unwrap_or(*cell);
            let mut newer = inserted.iter_mut().peekable();
            for record in &mut held {
                while let Some((_, (cell, _))) = newer.next_if(|(name, _)| name.0 < record.key) {
                    shift(cell);
                }
                record.now.iter_mut().for_each(&mut shift);
            }
            newer.for_each(|(_, (cell, _))| shift(cell));
        }
        for delta in &pack.cells {
            for &record in &delta.inserted {
                inserted.insert((record.key(), record.id), (delta.cell, record));
            }
        }
    }

    let (mut cells, mut moves) =
        (BTreeMap::<Cell, CellDelta>::new(), Vec::with_capacity(held.len()));
    for TrackedRecord { key, first, now } in held {
        match now {
            Some(now) => moves.push((first, now)),
            None => cells.entry(first).or_default().removed.push(key),
        }
    }
    for (cell, record) in inserted.into_values() {
        cells.entry(cell).or_default().inserted.push(record);
    }
    let (new_anchors, dropped_anchors) = Pack::net_anchors(packs);
    Some(Pack {
        from: packs.first()?.from,
        to: packs.last()?.to,
        new_anchors,
        dropped_anchors,
        moves: Some(Moves::encode(&moves)),
        cells: cells.into_iter().map(|(cell, delta)| CellDelta { cell, ..delta }).collect(),
    })
}
