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
    /// Records that it had and has lost.
    pub removed: Vec<Key>,
    /// Records that it has gained.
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
            inserted: BTreeMap<Key, Record<'a>>,
        }

        let (from, mut to) = (packs.first()?.from, packs.first()?.from);
        let mut cells = BTreeMap::<Cell, Net>::new();
        let mut new_anchors = BTreeMap::new();
        let mut dropped_anchors = BTreeSet::new();
        for pack in packs {
            if pack.from != to || pack.moves.is_some() {
                return None;
            }
            to = pack.to;
            for delta in &pack.cells {
                let net = cells.entry(delta.cell).or_default();
                net.version = to.checked_sub(delta.age)?;
                let older = delta.removed.iter().filter(|key| net.inserted.remove(key).is_none());
                net.removed.extend(older);
                net.inserted.extend(delta.inserted.iter().map(|record| (record.key(), *record)));
            }
            new_anchors.extend(pack.new_anchors.iter().map(|anchor| (anchor.id, *anchor)));
            let older = pack.dropped_anchors.iter().filter(|id| new_anchors.remove(*id).is_none());
            dropped_anchors.extend(older);
        }
        let cells = cells.into_iter().map(|(cell, net)| CellDelta {
            cell,
            age: to.saturating_sub(net.version),
            removed: net.removed,
            inserted: net.inserted.into_values().collect(),
        });
        Some(Pack {
            from,
            to,
            new_anchors: new_anchors.into_values().collect(),
            dropped_anchors: dropped_anchors.into_iter().collect(),
            moves: None,
            cells: cells.collect(),
        })
    }
}
