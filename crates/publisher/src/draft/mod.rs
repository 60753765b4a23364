//! Making a region's next snapshot from its newest.
//!
//! A draft writes only new blobs, which nothing refers to until its snapshot is committed. So it can
//! be dropped, killed or beaten by another node at any point.

mod batch_check;
mod candidates;
mod changes;
mod collisions;
mod encode;
mod fingerprints;
mod ground_truth;
mod import;
mod last_writer;
mod losses;
mod pack;
mod pending_payloads;
mod recall_check;
mod recoding;
mod repartition;
mod rollback;
mod route;
mod trial;
mod unshare;

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Anchors, Cell, CellSum, Record};
use cellsync_protocol::{CellState, Manifest, content_digest};
use cellsync_store::Result;

use self::ground_truth::GroundTruth;
pub use self::losses::Losses;
use self::pack::PackDraft;
use self::trial::HardQueries;
use super::metadata::{RegionMetadata, malformed};
use super::receipts::NewReceipts;
use super::snapshot::{CatalogEntry, CodeQuality, Coded, IdHash, Link, Snapshot, Trees};
use super::storage::{BlobId, BlobWriter, Blobs, Edits, Spill, Tree, decode, encode};
use super::{Publication, Shared, receipts, receipts_v1};

/// About what an edit takes in memory, besides its value.
const EDIT_BYTES: usize = 96;

/// A snapshot in the making.
pub struct Draft<'a> {
    region: &'a Publication,
    shared: &'a Arc<Shared>,
    blobs: Blobs,
    writer: BlobWriter,
    /// Its manifest is still the parent's.
    pub snapshot: Snapshot,
    /// The version that it publishes, which may be the parent's.
    version: u64,
    epoch: u32,
    /// It is not loaded for a draft that makes no version.
    metadata: RegionMetadata,
    /// What its trees don't have yet.
    pub edits: Trees<Edits>,
    edit_bytes: usize,
    /// How many more records need each anchor.
    anchor_uses: BTreeMap<AnchorId, i64>,
    receipts: NewReceipts,
    pub receipts_v1: receipts_v1::NewReceipts,
    pack: PackDraft,
    /// What an import has found out for the recall check on its way.
    truth: Option<GroundTruth>,
    /// The queries of its trial, if it has had one.
    hard_queries: HardQueries,
    /// If it has raised the region's bits, the serial number from which codes have those.
    coarse_before: Option<u64>,
    /// About what the codes that it has replaced cost each tablet.
    recoded_bytes: u64,
    is_skipped: bool,
    losses: Losses,
    /// The manifest that its snapshot has, if it is drafted again for a repair.
    first_made: Option<Manifest>,
}

impl<'a> Draft<'a> {
    /// Starts the snapshot that follows `parent`, and publishes `version`.
    pub async fn new(region: &'a Publication, parent: &Snapshot, version: u64) -> Result<Self> {
        let writer = BlobWriter::for_snapshot(&region.blobs, parent.number + 1);
        Draft::with_writer(region, parent, version, writer).await
    }

    /// Starts the snapshot that was `made` from `parent` again, under the names of which `blob` is one.
    pub async fn again(
        region: &'a Publication,
        parent: &Snapshot,
        made: &Snapshot,
        blob: BlobId,
    ) -> Result<Self> {
        let writer = BlobWriter::again(&region.blobs, blob);
        let draft = Draft::with_writer(region, parent, made.manifest.version, writer).await?;
        Ok(Draft { first_made: Some(made.manifest.clone()), ..draft })
    }

    async fn with_writer(
        region: &'a Publication,
        parent: &Snapshot,
        version: u64,
        writer: BlobWriter,
    ) -> Result<Self> {
        let Publication { shared, blobs, .. } = region;
        let losses = Losses::of(parent, blobs).await?;
        let metadata = match version > parent.manifest.version {
            true if losses.codes && !losses.originals => {
                RegionMetadata::empty(&shared.space, parent)
            }
            true => RegionMetadata::load(&shared.space, blobs, parent).await?,
            false => RegionMetadata::empty(&shared.space, parent),
        };
        Ok(Draft {
            region,
            shared,
            blobs: writer.blobs().clone(),
            writer,
            version,
            epoch: parent.manifest.epoch,
            metadata,
            snapshot: Snapshot { number: parent.number + 1, ..parent.clone() },
            edits: Trees::default(),
            edit_bytes: 0,
            anchor_uses: BTreeMap::new(),
            receipts: NewReceipts::default(),
            receipts_v1: Default::default(),
            pack: PackDraft::new(blobs.tuning.pack_bytes),
            truth: None,
            hard_queries: Arc::default(),
            coarse_before: None,
            recoded_bytes: 0,
            is_skipped: false,
            losses,
            first_made: None,
        })
    }

    pub fn blobs(&self) -> &Blobs {
        &self.blobs
    }

    /// Lets go of the ways to the versions below `version`, and of the receipts that only they need.
    pub async fn expire_versions_before(&mut self, version: u64) -> Result<()> {
        let (snapshot, blobs, edits) = (&mut self.snapshot, &self.blobs, &mut self.edits);
        snapshot.forget_versions_before(version);
        let trees = &snapshot.trees;
        receipts::condense(blobs, &trees.receipts, version, &mut edits.receipts).await?;
        receipts_v1::condense(blobs, &trees.receipts_v1, version, &mut edits.receipts_v1).await
    }

    /// Adds an encoded [`Coded`], whose id the region doesn't have.
    fn insert(&mut self, cell: Cell, id: IdHash, coded: Bytes) -> Result<()> {
        let Coded { serial, record } = decode(&coded)?;
        self.count(cell, &record, 1);
        self.pack.insert(id.within(cell), &coded, record.code);
        self.edit_bytes += coded.len();
        self.edits.catalog.insert(id.0, Some(encode(&CatalogEntry { cell, serial })));
        self.edits.cells.insert(id.within(cell), Some(coded));
        Ok(())
    }

    /// Removes a record, but not its original.
    fn remove(&mut self, cell: Cell, id: IdHash, record: &Record) {
        self.count(cell, record, -1);
        self.pack.remove(id.within(cell), record.code);
        self.edits.catalog.insert(id.0, None);
        self.edits.cells.insert(id.within(cell), None);
    }

    /// Counts a record in or out of its cell's sum and its anchors' uses.
    fn count(&mut self, cell: Cell, record: &Record, sign: i64) {
        let state = &mut Arc::make_mut(&mut self.metadata.table)[usize::from(cell)];
        state.version = self.version;
        if sign > 0 {
            state.sum.add(record.digest());
        } else {
            state.sum.remove(record.digest());
        }
        for anchor in self.metadata.anchors.needed_by(record.code) {
            *self.anchor_uses.entry(anchor).or_default() += sign;
        }
        let bytes = (record.id.len() + record.payload.len() + record.code.len()) as i64;
        self.snapshot.record_bytes = self.snapshot.record_bytes.wrapping_add_signed(sign * bytes);
        self.edit_bytes += 2 * EDIT_BYTES;
    }

    fn add_anchor(&mut self, id: AnchorId, anchor: Bytes) -> Result<()> {
        self.metadata.anchors.insert(id, anchor.clone()).map_err(malformed)?;
        self.anchor_uses.insert(id, 0);
        self.pack.add_anchor(id, &anchor);
        self.edits.anchors.insert(id.into(), Some(anchor));
        self.snapshot.next_anchor = self.snapshot.next_anchor.max(id + 1);
        Ok(())
    }

    fn new_spill(&self) -> Spill {
        let overflow = BlobWriter::for_snapshot(&self.blobs, self.snapshot.number);
        Spill::new(self.shared.dir.clone(), overflow)
    }

    /// Forgets every code and anchor. Devices compare cells to reach this version.
    fn drop_codes(&mut self) {
        let trees = &mut self.snapshot.trees;
        let Trees { catalog, cells, table, anchors, anchor_uses, .. } = trees;
        for tree in [catalog, cells, table, anchors, anchor_uses] {
            *tree = Tree::default();
        }
        let emptied = CellState { version: self.version, sum: CellSum::default() };
        Arc::make_mut(&mut self.metadata.table).fill(emptied);
        self.metadata.anchors = Anchors::new(self.shared.space.clone());
        self.anchor_uses.clear();
        self.snapshot.record_bytes = 0;
        self.pack = PackDraft::default();
    }

    /// Removes every record. What is left is written anew, so that it keeps no older blob alive.
    async fn clear(&mut self) -> Result<()> {
        self.drop_codes();
        let snapshot = &mut self.snapshot;
        snapshot.trees.originals = Tree::default();
        snapshot.trees.pending_payloads = Tree::default();
        snapshot.forget_packs_before(self.version);
        // Without its link an earlier version can't be read, even once the name is used again.
        snapshot.trees.links.trim(self.version.into());
        snapshot.codes =
            CodeQuality { measured_at: snapshot.next_serial, ..CodeQuality::default() };
        snapshot.unerased = None;
        self.rewrite(&Snapshot::default(), &Snapshot::default()).await
    }

    /// Writes out the edits so far, which frees their memory and lets the trees be read.
    async fn flush(&mut self) -> Result<()> {
        for family in families(&mut self.snapshot.trees, take(&mut self.edits)) {
            for (tree, edits) in family {
                if !edits.is_empty() {
                    tree.append(&mut self.writer, edits).await?;
                }
            }
            self.writer.close();
        }
        self.edit_bytes = 0;
        self.writer.upload_all().await
    }

    async fn flush_if_large(&mut self) -> Result<()> {
        let is_large = self.edit_bytes >= self.shared.tuning.batch_bytes / 4;
        if is_large { self.flush().await } else { Ok(()) }
    }

    /// Writes every tree anew, with what it can use of the rewritten `copy` of an `earlier` snapshot.
    pub async fn rewrite(&mut self, earlier: &Snapshot, copy: &Snapshot) -> Result<()> {
        let (earlier, copy, none) = (earlier.every_tree(), copy.every_tree(), Tree::default());
        for (name, tree) in self.snapshot.every_tree_mut() {
            let [earlier, copy] =
                [&earlier, &copy].map(|trees| trees.get(&name).map_or(&none, |t| t));
            tree.rewrite_since(&mut self.writer, earlier, copy).await?;
        }
        if let Some(extent) = &mut self.snapshot.centroids {
            *extent = self.writer.add(&self.blobs.read_one(*extent).await?);
        }
        self.writer.upload_all().await
    }

    /// Stores all but the snapshot itself, which the caller commits. A new version comes with its metadata.
    pub async fn finish(mut self) -> Result<(Snapshot, Option<RegionMetadata>)> {
        let (blobs, trees, edits) = (&self.blobs, &self.snapshot.trees, &mut self.edits);
        let (receipts, receipts_v1) = (take(&mut self.receipts), take(&mut self.receipts_v1));
        tokio::try_join!(
            biased;
            receipts.post(blobs, &trees.receipts, self.version, &mut edits.receipts),
            receipts_v1.post(blobs, &trees.receipts_v1, &mut edits.receipts_v1),
        )?;
        let is_new_version = self.version > self.snapshot.manifest.version;
        if is_new_version {
            Box::pin(self.resend_records_with_removed_keys()).await?;
            self.drop_unused_anchors().await?;
            self.add_version()?;
        }
        if self.is_skipped {
            // A merge could meet the very damage that the version was skipped for.
            self.flush().await?;
        } else {
            for family in families(&mut self.snapshot.trees, self.edits) {
                for (tree, edits) in family {
                    tree.update(&mut self.writer, edits).await?;
                }
                self.writer.close();
            }
        }
        self.writer.flush().await?;
        Ok((self.snapshot, is_new_version.then_some(self.metadata)))
    }

    async fn drop_unused_anchors(&mut self) -> Result<()> {
        let ids: Vec<u128> = self.anchor_uses.keys().map(|&id| id.into()).collect();
        for (id, uses) in self.snapshot.trees.anchor_uses.get_many(&self.blobs, &ids).await? {
            *self.anchor_uses.entry(id as AnchorId).or_default() += decode::<i64>(&uses)?;
        }
        for (id, uses) in take(&mut self.anchor_uses) {
            self.edits.anchor_uses.insert(id.into(), (uses > 0).then(|| encode(&uses)));
            if uses == 0 {
                self.metadata.anchors.remove(id);
                self.pack.drop_anchor(id);
                self.edits.anchors.insert(id.into(), None);
            }
        }
        Ok(())
    }

    /// Writes the new version's manifest, and the way to it from the one before.
    fn add_version(&mut self) -> Result<()> {
        let (snapshot, edits, context) =
            (&mut self.snapshot, &mut self.edits, &self.shared.context);
        let (from, to, table) = (snapshot.manifest.version, self.version, &self.metadata.table);
        for (cell, state) in (0..).zip(table.iter()).filter(|(_, state)| state.version == to) {
            edits.table.insert(cell, Some(encode(state)));
        }
        let (writer, unix_ms) = match self.first_made.take() {
            Some(manifest) => (manifest.writer, manifest.unix_ms),
            None => (context.name.clone(), context.steady_unix_ms()),
        };
        let target = Manifest {
            version: to,
            epoch: self.epoch,
            count: self.metadata.count(),
            content: content_digest(table.iter().copied(), self.metadata.anchors.digest()),
            parent: snapshot.manifest.digest(),
            writer,
            unix_ms,
        };
        let begins_epoch = target.epoch != snapshot.manifest.epoch;
        snapshot.largest_cell.1 = table.iter().map(|state| state.sum.count).max().unwrap_or(0);
        if begins_epoch {
            snapshot.largest_cell.0 = snapshot.largest_cell.1;
        }
        if from == 0 {
            snapshot.rewritten_unix_ms = target.unix_ms;
        }

        let (before, known_codes) = (snapshot.pack_offset, snapshot.known_codes);
        let sealed = self.pack.seal(from, to)?;
        snapshot.note_savings(self.pack.savings);
        let after = before + sealed.as_ref().map_or(0, |pack| pack.len() as u64);
        snapshot.pack_offset = after;
        match sealed {
            Some(pack) => _ = edits.packs.insert(from.into(), Some(pack)),
            // Earlier packs stay, so that their deletes needn't wait for a comparison of this size.
            None => snapshot.pack_offset += snapshot.record_bytes,
        }
        edits.digests.insert(to.into(), Some(encode(&target.digest())));
        let milestone = self.shared.tuning.milestone_bytes();
        let is_milestone = begins_epoch || before / milestone < after / milestone;
        let is_shared = std::mem::replace(&mut snapshot.is_milestone, is_milestone);
        snapshot.recent_pack_bytes =
            snapshot.faded_pack_bytes(target.unix_ms) + (after - before) as f64;
        snapshot.manifest = target.clone();
        let link = Link {
            snapshot: snapshot.number - 1,
            target,
            pack_offset: (before, after),
            is_shared,
            begins_epoch,
            known_codes,
        };
        edits.links.insert(from.into(), Some(encode(&link)));
        Ok(())
    }
}

/// Each tree with its edits, in two families that share no blob. Codes can be made from originals, and
/// timestamps and receipts from each other, so no one blob may hold both of a pair.
fn families(trees: &mut Trees, mut edits: Trees<Edits>) -> [Vec<(&mut Tree, Edits)>; 2] {
    let is_source = Trees {
        originals: true,
        pending_payloads: true,
        timestamps: true,
        digests: true,
        ..Trees::default()
    };
    let mut families = [Vec::new(), Vec::new()];
    for ((tree, edits), &is_source) in
        trees.each_mut().into_iter().zip(edits.each_mut()).zip(is_source.each())
    {
        families[usize::from(is_source)].push((tree, take(edits)));
    }
    families
}
