//! The difference between two versions of a region, cell by cell.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::{AnchorId, Cell, Key, Record};
use serde::{Deserialize, Serialize};

use crate::Moves;
use crate::envelope::message;

/// An anchor on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor<'a> {
    /// Its number, which no other anchor of this history has had.
    pub id: AnchorId,
    /// Its content.
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// What changed in one cell. A record that was overwritten or re-encoded is removed and inserted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellDelta<'a> {
    /// The cell.
    pub cell: Cell,
    /// How far the cell's new version lies before [`Pack::to`].
    pub age: u64,
    /// Records that it had and has lost. A key can't tell apart two ids that share it, so a pack that
    /// removes one of those removes them all, and inserts the others again.
    pub removed: Vec<Key>,
    /// Records that it has gained. One with an empty code has the
    /// code of the record with its id that this pack removes.
    #[serde(borrow)]
    pub inserted: Vec<Record<'a>>,
}

/// Takes a region from one version to a later one. It is named by the digest of its envelope.
///
/// It applies in this order: new anchors, every removal, the moves, every insertion, dropped
/// anchors. So with moves, removals name cells of the old epoch and insertions those of the new.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack<'a> {
    /// The version that it applies to.
    pub from: u64,
    /// The version that it leads to.
    pub to: u64,
    /// Anchors added, by rising id.
    #[serde(borrow)]
    pub new_anchors: Vec<Anchor<'a>>,
    /// Anchors that no record needs any more.
    pub dropped_anchors: Vec<AnchorId>,
    /// Present if `to` is the first version of an epoch, where every cell has version `to`.
    pub moves: Option<Moves>,
    /// By rising cell.
    pub cells: Vec<CellDelta<'a>>,
}
message!(Pack<'_>);

impl<'a> Pack<'a> {
    /// One pack that does what consecutive `packs` of one epoch do, less whatever came and went
    /// within them. There is none if they are empty, leave a gap or have moves.
    pub fn merge(packs: &[Pack<'a>]) -> Option<Pack<'a>> {
        #[derive(Default)]
        struct Net<'a> {
            version: u64,
            removed: Vec<Key>,
            inserted: BTreeMap<Key, Vec<Record<'a>>>,
        }

        let (from, mut to) = (packs.first()?.from, packs.first()?.from);
        let mut cells = BTreeMap::<Cell, Net>::new();
        for pack in packs {
            if pack.from != to || pack.moves.is_some() {
                return None;
            }
            to = pack.to;
            for delta in &pack.cells {
                let net = cells.entry(delta.cell).or_default();
                net.version = to.checked_sub(delta.age)?;
                for key in &delta.removed {
                    if net.inserted.get_mut(key).and_then(Vec::pop).is_none() {
                        net.removed.push(*key);
                    }
                }
                for record in &delta.inserted {
                    net.inserted
                        .entry(record.key())
                        .or_insert_with(|| Vec::with_capacity(1))
                        .push(*record);
                }
            }
        }
        let cells = cells.into_iter().map(|(cell, net)| CellDelta {
            cell,
            age: to.saturating_sub(net.version),
            removed: net.removed,
            inserted: net.inserted.into_values().flatten().collect(),
        });
        let (new_anchors, dropped_anchors) = Pack::net_anchors(packs);
        Some(Pack { from, to, new_anchors, dropped_anchors, moves: None, cells: cells.collect() })
    }

    /// The anchors that consecutive `packs` add and drop in all, by rising id.
    pub fn net_anchors(packs: &[Pack<'a>]) -> (Vec<Anchor<'a>>, Vec<AnchorId>) {
        let (mut new, mut dropped) = (BTreeMap::new(), BTreeSet::new());
        for pack in packs {
            // A rollback brings back anchors that were dropped.
            let added = pack.new_anchors.iter().filter(|anchor| !dropped.remove(&anchor.id));
            new.extend(added.map(|anchor| (anchor.id, *anchor)));
            dropped.extend(pack.dropped_anchors.iter().filter(|id| new.remove(*id).is_none()));
        }
        (new.into_values().collect(), dropped.into_iter().collect())
    }
}
