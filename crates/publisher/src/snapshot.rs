//! All that a region has published, as one small value that names its trees, and what they hold.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_codec::{Cell, Key, Record};
use cellsync_protocol::Manifest;
use cellsync_region::history::RawRecord;
use cellsync_store::Result;
use cellsync_store::log::State;
use serde::{Deserialize, Serialize};

use super::recoding::{Recoding, Slice};
use super::storage::{BlobId, Blobs, Extent, Tree, decode};

/// How long a pack counts towards a region's rate of change.
const FADE_MS: f64 = 6.0 * 3_600_000.0;
const RECENT_ROLLBACKS: usize = 16;

/// One entry of a region's chain of publications. Most add a version; some only take in held
/// captures' receipts, or tidy up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    /// Its slot in the chain.
    pub number: u64,
    /// The last slot of the region's log that it has taken in.
    pub slot: u64,
    pub manifest: Manifest,
    pub trees: Trees,
    /// The epoch's centres, as little-endian floats. Epoch 0 has none.
    pub centroids: Option<Extent>,
    pub next_anchor: u32,
    /// The number that the next original gets.
    pub next_serial: u64,
    /// The size of all live records.
    pub record_bytes: u64,
    /// The most records that a cell had when the epoch began, and has now.
    pub largest_cell: (u32, u32),
    pub codes: CodeQuality,
    /// The size of all packs that were ever published. A version without one counts as its whole region.
    pub pack_offset: u64,
    /// Whether this version passed a milestone of the pack offset, or began an epoch.
    pub is_milestone: bool,
    /// The packs' sizes, each faded by its age over [`FADE_MS`] as of the manifest's time.
    pub recent_pack_bytes: f64,
    /// The packs that lead on from this version and all later are kept.
    pub bridged_from: u64,
    /// No step leads to a version below this any more.
    pub versions_from: u64,
    /// The version of the last restore, or 0.
    pub restored_at: u64,
    /// The last version in which a restore unshared a capture, or otherwise changed earlier receipts of sync format 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unshared_at: Option<u64>,
    /// The catalog at the end of each recent epoch, by its version.
    pub epoch_ends: Vec<(u64, Tree)>,
    /// Parts that were staged before this snapshot can no longer be imported.
    pub parts_from: u64,
    /// When the trees were last written anew, or else first written.
    pub rewritten_unix_ms: u64,
    /// The number of the last snapshot that was written anew too late, and when that had been due.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_rewrite: Option<(u64, u64)>,
    /// The last version that removed a record, if the store may still hold its bytes.
    pub unerased: Option<u64>,
    /// The blobs that the last rewrite still names, because it couldn't read some originals in them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreadable_blobs: Vec<BlobId>,
    /// The [`Savings::known_codes`] of all packs, since an earlier release last published.
    pub known_codes: u64,
    /// The last few in that time, oldest first.
    pub rollbacks: Vec<Rollback>,
}

/// A rollback, as far as it makes the packs before it a detour.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rollback {
    /// The version before it, and [`Snapshot::pack_offset`] there.
    pub from: u64,
    pub pack_offset: u64,
    pub savings: Savings,
}

/// How well a region's codes serve it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CodeQuality {
    /// The share of the true top ten that they miss, when that was last measured.
    pub loss: Option<f32>,
    /// [`Snapshot::next_serial`] at that time, less the records that have gone since.
    pub measured_at: u64,
    /// Bits that each value has beyond the usual.
    pub extra_bits: u8,
    /// The fewest records that it has had at a trial since it last doubled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tried_with: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recoding: Option<Recoding>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_slice: Option<Slice>,
    /// The version that ended the last [`Recoding`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recoded_at: Option<u64>,
    /// The version after which an operator last asked for one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_at: Option<u64>,
    /// Whether it has had a trial since an earlier release last published it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_tried: bool,
}

impl Snapshot {
    /// [`Snapshot::recent_pack_bytes`] as of a later time.
    pub fn faded_pack_bytes(&self, unix_ms: u64) -> f64 {
        let age_ms = unix_ms.saturating_sub(self.manifest.unix_ms);
        self.recent_pack_bytes * (-(age_ms as f64) / FADE_MS).exp()
    }

    /// How fast a device has lately had to download to keep up.
    pub fn pack_bytes_per_s(&self, unix_ms: u64) -> f64 {
        self.faded_pack_bytes(unix_ms) / (FADE_MS / 1000.0)
    }

    /// Every tree, by its place in [`Trees`] and, for an old catalog, its version.
    pub fn every_tree(&self) -> BTreeMap<(usize, Option<u64>), &Tree> {
        let old = self.epoch_ends.iter().map(|(version, catalog)| ((0, Some(*version)), catalog));
        (0..).map(|place| (place, None)).zip(self.trees.each()).chain(old).collect()
    }

    pub fn every_tree_mut(&mut self) -> BTreeMap<(usize, Option<u64>), &mut Tree> {
        let old = self.epoch_ends.iter_mut().map(|(version, tree)| ((0, Some(*version)), tree));
        (0..).map(|place| (place, None)).zip(self.trees.each_mut()).chain(old).collect()
    }

    /// The encoded originals of whichever of these rising [`IdHash`]es the region has.
    pub async fn originals_of(
        &self,
        blobs: &Blobs,
        ids: &[u128],
    ) -> Result<BTreeMap<IdHash, Bytes>> {
        let trees = &self.trees;
        let mut by_serial = BTreeMap::new();
        for (id, entry) in trees.catalog.get_many(blobs, ids).await? {
            by_serial.insert(u128::from(decode::<CatalogEntry>(&entry)?.serial), IdHash(id));
        }
        let serials = Vec::from_iter(by_serial.keys().copied());
        let originals = self.originals_at(blobs, &serials).await?;
        Ok(originals.into_iter().map(|(serial, original)| (by_serial[&serial], original)).collect())
    }

    /// The serial number of each record's original. It reads the whole catalog.
    pub async fn live_serials(&self, blobs: &Blobs) -> Result<BTreeSet<u128>> {
        let mut scan = self.trees.catalog.scan(0, blobs.tuning.blob_bytes);
        let mut serials = BTreeSet::new();
        while let Some(entries) = scan.next(blobs).await? {
            for (_, entry) in entries {
                serials.insert(u128::from(decode::<CatalogEntry>(&entry)?.serial));
            }
        }
        Ok(serials)
    }

    /// Takes in the `savings` of the pack that is about to lead on from this version.
    pub fn note_savings(&mut self, savings: Savings) {
        self.known_codes += savings.known_codes;
        if savings.undone + savings.restored > 0 {
            let (from, pack_offset) = (self.manifest.version, self.pack_offset);
            self.rollbacks.push(Rollback { from, pack_offset, savings });
            self.rollbacks.drain(..self.rollbacks.len().saturating_sub(RECENT_ROLLBACKS));
        }
    }

    /// From now on, no step leads to a version below `version`.
    pub fn forget_versions_before(&mut self, version: u64) {
        self.versions_from = version;
        self.forget_packs_before(version);
        self.trees.links.trim(version.into());
    }

    /// From now on, devices below `version` compare cells.
    pub fn forget_packs_before(&mut self, version: u64) {
        self.bridged_from = self.bridged_from.max(version);
        self.trees.packs.trim(version.into());
        self.epoch_ends.retain(|&(end, _)| end >= version);
    }
}

impl State for Snapshot {
    type Entry = Snapshot;

    const IS_LAST_ENTRY: bool = true;

    fn apply(&mut self, _: u64, entry: &Snapshot) {
        self.clone_from(entry);
    }

    fn stand_in_for(&mut self, slot: u64) {
        self.number = slot;
    }
}

/// A snapshot's sorted maps, or something for each of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(bound(serialize = "T: Serialize + Default + PartialEq"))]
pub struct Trees<T = Tree> {
    /// [`IdHash`] to [`CatalogEntry`].
    pub catalog: T,
    /// [`IdHash::within`] a cell to [`Coded`].
    pub cells: T,
    /// Serial number to [`Original`].
    pub originals: T,
    /// Cell to its state.
    pub table: T,
    /// Anchor id to its bytes.
    pub anchors: T,
    /// Anchor id to how many records need it.
    pub anchor_uses: T,
    /// Every version that was ever published, to its manifest's digest. Above them are the skipped
    /// rollbacks.
    pub digests: T,
    /// Recent version to the [`Link`] that leads on from it.
    pub links: T,
    /// Recent version to the sealed pack that leads on from it.
    pub packs: T,
    /// Device and version to the receipts of sync format 1.
    pub receipts_v1: T,
    /// [`CaptureKey`](super::timestamps::CaptureKey) to [`IdState`](super::timestamps::IdState).
    pub timestamps: T,
    /// Device and version to receipts.
    pub receipts: T,
    /// Serial number to the [payload](super::pending_payloads) that replaces its [`Original`]'s.
    #[serde(default, skip_serializing_if = "is_default")]
    pub pending_payloads: T,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl<T> Trees<T> {
    pub fn each(&self) -> [&T; 13] {
        let Trees {
            catalog,
            cells,
            originals,
            table,
            anchors,
            anchor_uses,
            digests,
            links,
            packs,
            receipts_v1,
            timestamps,
            receipts,
            pending_payloads,
        } = self;
        [
            catalog,
            cells,
            originals,
            table,
            anchors,
            anchor_uses,
            digests,
            links,
            packs,
            receipts_v1,
            timestamps,
            receipts,
            pending_payloads,
        ]
    }

    pub fn each_mut(&mut self) -> [&mut T; 13] {
        let Trees {
            catalog,
            cells,
            originals,
            table,
            anchors,
            anchor_uses,
            digests,
            links,
            packs,
            receipts_v1,
            timestamps,
            receipts,
            pending_payloads,
        } = self;
        [
            catalog,
            cells,
            originals,
            table,
            anchors,
            anchor_uses,
            digests,
            links,
            packs,
            receipts_v1,
            timestamps,
            receipts,
            pending_payloads,
        ]
    }
}

/// From one published version to the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    /// The last snapshot that had the earlier version.
    pub snapshot: u64,
    pub target: Manifest,
    /// [`Snapshot::pack_offset`] before and after its pack.
    pub pack_offset: (u64, u64),
    /// Whether the earlier version was a milestone.
    pub is_shared: bool,
    /// Whether the target is the first version of an epoch.
    pub begins_epoch: bool,
    /// [`Snapshot::known_codes`] before. Earlier releases neither write nor read it.
    pub known_codes: u64,
}

impl Link {
    /// It has none if the change was too large, or replaced all codes.
    pub fn has_pack(&self) -> bool {
        self.pack_offset.0 < self.pack_offset.1
    }
}

/// The bytes of a pack, and of those before it, that some devices can do without.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Savings {
    /// Codes that come with a new payload, and that the device has already.
    pub known_codes: u64,
    /// The records that a rollback removes, and those that it brings back.
    pub undone: u64,
    pub restored: u64,
    /// [`Snapshot::pack_offset`] at the version that it goes back to.
    pub restored_from: u64,
}

/// Stands for an id: its [`Key`], and 48 more bits that tell apart ids with one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdHash(pub u128);

impl IdHash {
    const BITS: u32 = 112;

    pub fn of(id: &str) -> IdHash {
        let hash = blake3::hash(id.as_bytes());
        let (&[key, more, ..], _) = hash.as_bytes().as_chunks() else {
            unreachable!("it has 32 bytes")
        };
        IdHash(
            u128::from(u64::from_le_bytes(key)) << 48 | u128::from(u64::from_le_bytes(more) >> 16),
        )
    }

    pub fn key(self) -> Key {
        Key((self.0 >> 48) as u64)
    }

    /// The hashes of all ids that have this [`IdHash::key`].
    pub fn with_key(key: Key) -> std::ops::RangeInclusive<u128> {
        let lowest = u128::from(key.0) << 48;
        lowest..=lowest | ((1 << 48) - 1)
    }

    /// Its key in [`Trees::cells`].
    pub fn within(self, cell: Cell) -> u128 {
        u128::from(cell) << Self::BITS | self.0
    }

    /// The reverse of [`IdHash::within`].
    pub fn split(key: u128) -> (Cell, IdHash) {
        ((key >> Self::BITS) as Cell, IdHash(key & ((1 << Self::BITS) - 1)))
    }

    /// All keys within a cell.
    pub fn range(cell: Cell) -> std::ops::RangeInclusive<u128> {
        IdHash(0).within(cell)..=IdHash((1 << Self::BITS) - 1).within(cell)
    }
}

/// Where a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEntry {
    pub cell: Cell,
    /// Its original's.
    pub serial: u64,
}

/// A record as devices get it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Coded<'a> {
    /// Its original's.
    pub serial: u64,
    #[serde(borrow)]
    pub record: Record<'a>,
}

/// A record as it was given.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Original<'a> {
    pub id: &'a str,
    pub payload: &'a str,
    /// Little-endian floats.
    #[serde(with = "serde_bytes")]
    pub vector: &'a [u8],
}

impl<'a> From<&'a RawRecord> for Original<'a> {
    fn from(given: &'a RawRecord) -> Original<'a> {
        Original {
            id: &given.id,
            payload: &given.payload,
            vector: bytemuck::cast_slice(&given.vector),
        }
    }
}

impl From<Original<'_>> for RawRecord {
    fn from(original: Original) -> RawRecord {
        RawRecord {
            id: original.id.into(),
            payload: original.payload.into(),
            vector: floats(original.vector),
        }
    }
}

/// Reads little-endian floats.
pub fn floats(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|&value| f32::from_le_bytes(value)).collect()
}

const _: () = assert!(cfg!(target_endian = "little"), "floats are stored as they lie in memory");
