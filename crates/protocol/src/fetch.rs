//! What a device can download. Each resource is one envelope whose bytes don't change, so a
//! download resumes at any offset.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use cellsync_codec::{AnchorId, Anchors, Cell, Key, Member, Record};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::message;
use crate::{Anchor, CellState, Digest, Held, WireError, open, seal};

/// The most records, or anchors, that one [`Resource`] asks for.
pub const MAX_FETCH_RECORDS: usize = 8192;

/// Names a download within a region. Versions are those of published manifests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// A [`crate::Pack`].
    Pack(Digest),
    /// Receipts in format 1, which are no longer served. It keeps the numbers of the others.
    Receipts {
        /// They belong to versions above this.
        after: u64,
        /// And at or below this.
        through: u64,
    },
    /// A [`Table`].
    Table {
        /// Of this version.
        version: u64,
    },
    /// An [`AnchorList`].
    Anchors {
        /// Of this version.
        version: u64,
        /// Rising.
        ids: Vec<AnchorId>,
    },
    /// [`MemberLists`].
    Members {
        /// Of this version.
        version: u64,
        /// Rising.
        cells: Vec<Cell>,
    },
    /// [`RecordLists`].
    Records {
        /// Of this version.
        version: u64,
        /// By rising cell.
        picks: Vec<Pick>,
    },
    /// The asking device's [`crate::v2::Receipts`].
    ReceiptsV2 {
        /// They belong to versions above this.
        after: u64,
        /// And at or below this.
        through: u64,
    },
    /// A [`crate::Sketch`].
    Sketch {
        /// Of this version.
        version: u64,
        /// Of these members.
        set: MemberSet,
        /// At most [`crate::MAX_FETCH_SYMBOLS`].
        symbols: Range<u32>,
    },
    /// A [`crate::CellList`].
    Cells {
        /// Of this version.
        version: u64,
        /// Of the records in these cells.
        cells: CellSet,
    },
    /// [`KeyedRecords`].
    Keyed {
        /// Of this manifest, as no table vouches for them.
        target: Held,
        /// Rising.
        keys: Vec<Key>,
    },
    /// A [`Proof`].
    Proof {
        /// Of this version.
        version: u64,
        /// By rising cell.
        picks: Vec<Pick>,
    },
}
message!(Resource);

/// Some cells, as rising runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSet(Vec<RangeInclusive<Cell>>);

impl CellSet {
    /// The set of `cells`, which rise.
    pub fn of(cells: &[Cell]) -> CellSet {
        let runs = cells.chunk_by(|cell, next| cell.checked_add(1) == Some(*next));
        CellSet(runs.map(|run| run[0]..=run[run.len() - 1]).collect())
    }

    /// Each of its cells.
    pub fn iter(&self) -> impl Iterator<Item = Cell> {
        self.0.iter().cloned().flatten()
    }
}

/// The members of a version that a sketch is of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberSet {
    /// Those of some cells.
    InCells(CellSet),
    /// Those of some cells, each as if it were in cell 0. So a record that has only changed its
    /// cell makes no difference.
    Regrouped(CellSet),
    /// Those that match a filter, given as JSON, each as if it were in cell 0.
    Matching(String),
}

impl MemberSet {
    /// What stands for one of the set's members in its sketch.
    pub fn sketched(&self, member: Member) -> Member {
        if let MemberSet::InCells(_) = self { member } else { Member { cell: 0, ..member } }
    }
}

impl Resource {
    /// The version that it is a part of. A pack and receipts span several.
    pub fn version(&self) -> Option<u64> {
        match *self {
            Resource::Pack(_) | Resource::Receipts { .. } | Resource::ReceiptsV2 { .. } => None,
            Resource::Table { version }
            | Resource::Anchors { version, .. }
            | Resource::Members { version, .. }
            | Resource::Records { version, .. }
            | Resource::Proof { version, .. }
            | Resource::Sketch { version, .. }
            | Resource::Cells { version, .. }
            | Resource::Keyed { target: Held { version, .. }, .. } => Some(version),
        }
    }

    /// Its envelope as text.
    pub fn to_header(&self) -> String {
        URL_SAFE_NO_PAD.encode(seal(self))
    }

    /// The reverse of [`Resource::to_header`].
    pub fn from_header(header: &[u8]) -> Result<Resource, WireError> {
        open(&URL_SAFE_NO_PAD.decode(header).map_err(|_| WireError::Foreign)?)
    }
}

/// Names the records that `picks` choose from `cells` by their content, and not by a version.
pub fn records_name(cells: &[CellState], picks: &[Pick]) -> Digest {
    let sum = |pick: &Pick| cells.get(usize::from(pick.cell)).map(|state| state.sum);
    Digest::of_value(&(picks, Vec::from_iter(picks.iter().map(sum))))
}

/// Some of a cell's records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pick {
    /// The cell.
    pub cell: Cell,
    /// Rising positions among its records, in `Member` order.
    pub positions: Vec<Range<u32>>,
}

/// What a manifest's content digest stands for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// By cell number.
    pub cells: Vec<CellState>,
    /// Each anchor's id and [`Table::anchor_hash`], by rising id.
    pub anchors: Vec<(AnchorId, u64)>,
    /// About how long a record is, for sizing requests.
    pub mean_record_bytes: u32,
}
message!(Table);

impl Table {
    /// Tells an anchor from one with the same id in a history that was lost.
    pub fn anchor_hash(anchor: &[u8]) -> u64 {
        xxh3_64(anchor)
    }
}

/// The anchors asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnchorList<'a>(#[serde(borrow)] pub Vec<Anchor<'a>>);
message!(AnchorList<'_>);

/// Which records a cell has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellMembers {
    /// The cell.
    pub cell: Cell,
    /// Their digests, little-endian, in `Member` order.
    pub digests: Vec<[u8; 8]>,
}

/// The members of each cell asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberLists(pub Vec<CellMembers>);
message!(MemberLists);

/// The records of one [`Pick`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRecords<'a> {
    /// The cell.
    pub cell: Cell,
    /// In `Member` order.
    #[serde(borrow)]
    pub records: Vec<Record<'a>>,
}

/// The records of each pick asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordLists<'a>(#[serde(borrow)] pub Vec<CellRecords<'a>>);
message!(RecordLists<'_>);

/// A hash of the records picked, which no choice of records can make two lists share. There is
/// none from a source that makes no proofs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof(pub Option<Digest>);
message!(Proof);

impl Proof {
    /// What stands for one record in a proof.
    pub fn hash(record: &Record<'_>) -> Digest {
        Digest::of_value(record)
    }

    /// The proof of the records with these hashes, in the order of their picks.
    pub fn of(hashes: impl IntoIterator<Item = Digest>) -> Proof {
        Proof(Some(Digest::of(&Vec::from_iter(hashes.into_iter().flat_map(|hash| hash.0)))))
    }
}

/// The records with the keys asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedRecords<'a> {
    /// The id and [`Table::anchor_hash`] of each anchor that they need, by rising id.
    pub anchors: Vec<(AnchorId, u64)>,
    /// By rising cell.
    #[serde(borrow)]
    pub lists: Vec<CellRecords<'a>>,
}
message!(KeyedRecords<'_>);

impl<'a> KeyedRecords<'a> {
    /// Lists which of a version's `anchors` the records need.
    pub fn new(lists: Vec<CellRecords<'a>>, anchors: &Anchors) -> KeyedRecords<'a> {
        let records = lists.iter().flat_map(|list| &list.records);
        let ids = BTreeSet::from_iter(records.flat_map(|record| anchors.needed_by(record.code)));
        let hashed = |id| Some((id, Table::anchor_hash(anchors.get(id)?)));
        KeyedRecords { anchors: ids.into_iter().filter_map(hashed).collect(), lists }
    }
}
