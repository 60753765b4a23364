//! One pack across several epochs, for a device that missed them.
//!
//! It is made by doing to the catalog of the device's epoch what a device would do to its records,
//! pack by pack, and noting where each record started.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_codec::{Cell, Key, Record};
use cellsync_protocol::{CellDelta, Moves, Pack, seal};

use super::Publication;
use super::edition::{Edition, IdHash, Place};
use super::steps::{open_all, unusable_packs};
use super::storage::decode;
use crate::Result;

/// A record that the device has.
struct Held {
    key: Key,
    first: Cell,
    /// None once it has been removed.
    now: Option<Cell>,
}

impl Publication {
    /// The pack that does what `packs` do. They start at `from`, the end of an epoch, and the last
    /// of them begins one.
    pub(super) async fn jump(
        &self,
        edition: &Edition,
        from: u64,
        packs: Vec<Bytes>,
    ) -> Result<Bytes> {
        let (_, catalog) =
            edition.epoch_ends.iter().find(|end| end.0 == from).ok_or_else(unusable_packs)?;
        let (mut held, mut scan) =
            (Vec::new(), catalog.scan(0, self.blobs.shared.tuning.blob_bytes));
        while let Some(entries) = scan.next(&self.blobs).await? {
            for (id, place) in entries {
                let Place { cell, .. } = decode(&place)?;
                held.push(Held { key: IdHash(id).key(), first: cell, now: Some(cell) });
            }
        }
        let compose =
            move || Ok(seal(&compose(held, &open_all(&packs)?).ok_or_else(unusable_packs)?).into());
        self.blobs.shared.offload(compose).await
    }
}

/// `held` is by rising key. Two ids with one key may be mixed up, and then the device finds that
/// its cells differ and compares them.
fn compose<'a>(mut held: Vec<Held>, packs: &[Pack<'a>]) -> Option<Pack<'a>> {
    let mut inserted = BTreeMap::<Key, (Cell, Record)>::new();
    let (mut new_anchors, mut dropped_anchors) = (BTreeMap::new(), BTreeSet::new());
    for pack in packs {
        for key in pack.cells.iter().flat_map(|delta| &delta.removed) {
            if inserted.remove(key).is_none()
                && let Ok(place) = held.binary_search_by_key(key, |record| record.key)
            {
                held[place].now = None;
            }
        }
        if let Some(moves) = &pack.moves {
            let mut moves = moves.reader().ok()?;
            let mut shift = |cell: &mut Cell| *cell = moves.next_from(*cell).unwrap_or(*cell);
            let mut newer = inserted.iter_mut().peekable();
            for record in &mut held {
                while let Some((_, (cell, _))) = newer.next_if(|(key, _)| **key < record.key) {
                    shift(cell);
                }
                record.now.iter_mut().for_each(&mut shift);
            }
            newer.for_each(|(_, (cell, _))| shift(cell));
        }
        for delta in &pack.cells {
            inserted
                .extend(delta.inserted.iter().map(|record| (record.key(), (delta.cell, *record))));
        }
        new_anchors.extend(pack.new_anchors.iter().map(|anchor| (anchor.id, *anchor)));
        dropped_anchors
            .extend(pack.dropped_anchors.iter().filter(|id| new_anchors.remove(*id).is_none()));
    }

    let (mut cells, mut moves) =
        (BTreeMap::<Cell, CellDelta>::new(), Vec::with_capacity(held.len()));
    for Held { key, first, now } in held {
        match now {
            Some(now) => moves.push((first, now)),
            None => cells.entry(first).or_default().removed.push(key),
        }
    }
    for (cell, record) in inserted.into_values() {
        cells.entry(cell).or_default().inserted.push(record);
    }
    Some(Pack {
        from: packs.first()?.from,
        to: packs.last()?.to,
        new_anchors: new_anchors.into_values().collect(),
        dropped_anchors: dropped_anchors.into_iter().collect(),
        moves: Some(Moves::encode(&moves)),
        cells: cells.into_iter().map(|(cell, delta)| CellDelta { cell, ..delta }).collect(),
    })
}
