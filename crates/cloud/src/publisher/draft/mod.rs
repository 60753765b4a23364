//! Making a region's next edition from its newest.
//!
//! A draft writes only new blobs, which nothing refers to until its edition is committed. So it can
//! be dropped, killed or beaten by another node at any point.

mod audit;
mod changes;
mod encode;
mod pack;
mod regroup;
mod route;
mod survey;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Anchors, Cell, CellSum, Record};
use cellsync_protocol::{CellState, Manifest, content_digest};

use self::pack::PackDraft;
use self::survey::Survey;
use super::edition::{CodeQuality, Coded, Edition, IdHash, Link, Place, Trees};
use super::ledger::Postings;
use super::outline::{Outline, malformed};
use super::storage::{BlobWriter, Blobs, Edits, Tree, decode, encode};
use crate::Result;

/// About what an edit takes in memory, besides its value.
const EDIT_BYTES: usize = 96;

/// An edition in the making.
pub struct Draft {
    blobs: Blobs,
    writer: BlobWriter,
    /// Its manifest is still the parent's.
    pub edition: Edition,
    /// The version that it publishes, which may be the parent's.
    version: u64,
    epoch: u32,
    outline: Outline,
    /// What its trees don't have yet.
    pub edits: Trees<Edits>,
    edit_bytes: usize,
    /// How many more records need each anchor.
    anchor_uses: BTreeMap<AnchorId, i64>,
    postings: Postings,
    pack: PackDraft,
    /// What an import has found out for the audit on its way.
    survey: Option<Survey>,
}

impl Draft {
    /// Starts the edition that follows `parent`, and publishes `version`.
    pub async fn new(blobs: &Blobs, parent: &Edition, version: u64) -> Result<Draft> {
        let edition = Edition { number: parent.number + 1, ..parent.clone() };
        let writer = BlobWriter::for_edition(blobs, edition.number);
        Ok(Draft {
            blobs: writer.blobs().clone(),
            writer,
            version,
            epoch: parent.manifest.epoch,
            outline: Outline::load(blobs, parent).await?,
            edition,
            edits: Trees::default(),
            edit_bytes: 0,
            anchor_uses: BTreeMap::new(),
            postings: Postings::default(),
            pack: PackDraft::new(blobs.shared.tuning.pack_bytes),
            survey: None,
        })
    }

    /// Adds an encoded [`Coded`], whose id the region doesn't have.
    fn insert(&mut self, cell: Cell, id: IdHash, coded: Bytes) -> Result<()> {
        let Coded { serial, record } = decode(&coded)?;
        self.count(cell, &record, 1);
        self.pack.insert(id.within(cell), &coded);
        self.edit_bytes += coded.len();
        self.edits.catalog.insert(id.0, Some(encode(&Place { cell, serial })));
        self.edits.cells.insert(id.within(cell), Some(coded));
        Ok(())
    }

    /// Removes a record, but not its original.
    fn remove(&mut self, cell: Cell, id: IdHash, record: &Record) {
        self.count(cell, record, -1);
        self.pack.remove(id.within(cell));
        self.edits.catalog.insert(id.0, None);
        self.edits.cells.insert(id.within(cell), None);
    }

    /// Counts a record in or out of its cell's sum and its anchors' uses.
    fn count(&mut self, cell: Cell, record: &Record, sign: i64) {
        let state = &mut Arc::make_mut(&mut self.outline.table)[usize::from(cell)];
        state.version = self.version;
        if sign > 0 {
            state.sum.add(record.digest());
        } else {
            state.sum.remove(record.digest());
        }
        for anchor in self.outline.anchors.needed_by(record.code) {
            *self.anchor_uses.entry(anchor).or_default() += sign;
        }
        let bytes = (record.id.len() + record.payload.len() + record.code.len()) as i64;
        self.edition.record_bytes = self.edition.record_bytes.wrapping_add_signed(sign * bytes);
        self.edit_bytes += 2 * EDIT_BYTES;
    }

    fn add_anchor(&mut self, id: AnchorId, anchor: Bytes) -> Result<()> {
        self.outline.anchors.insert(id, anchor.clone()).map_err(malformed)?;
        self.anchor_uses.insert(id, 0);
        self.pack.add_anchor(id, &anchor);
        self.edits.anchors.insert(id.into(), Some(anchor));
        self.edition.next_anchor = id + 1;
        Ok(())
    }

    /// Forgets every code and anchor. Devices compare cells to reach this version.
    fn drop_codes(&mut self) {
        let trees = &mut self.edition.trees;
        for tree in
            [&mut trees.catalog, &mut trees.cells, &mut trees.anchors, &mut trees.anchor_uses]
        {
            *tree = Tree::default();
        }
        let emptied = CellState { version: self.version, sum: CellSum::default() };
        Arc::make_mut(&mut self.outline.table).fill(emptied);
        self.outline.anchors = Anchors::new(self.blobs.shared.space.clone());
        self.anchor_uses.clear();
        self.edition.record_bytes = 0;
        self.pack = PackDraft::default();
    }

    /// Removes every record. What is left is written anew, so that it keeps no older blob alive.
    async fn clear(&mut self) -> Result<()> {
        self.drop_codes();
        let edition = &mut self.edition;
        edition.trees.originals = Tree::default();
        edition.forget_packs_before(self.version);
        edition.codes = CodeQuality { measured_at: edition.next_serial, ..CodeQuality::default() };
        edition.unerased = None;
        self.rewrite(&Edition::default(), &Edition::default()).await
    }

    /// Writes out the edits so far, which frees their memory and lets the trees be read.
    async fn flush(&mut self) -> Result<()> {
        for (tree, edits) in self.edition.trees.each_mut().into_iter().zip(self.edits.each_mut()) {
            if !edits.is_empty() {
                tree.append(&mut self.writer, std::mem::take(edits)).await?;
            }
        }
        self.edit_bytes = 0;
        self.writer.hand_over().await
    }

    async fn flush_if_large(&mut self) -> Result<()> {
        let is_large = self.edit_bytes >= self.blobs.shared.tuning.batch_bytes / 4;
        if is_large { self.flush().await } else { Ok(()) }
    }

    /// Writes every tree anew, with what it can use of the rewritten `copy` of an `earlier` edition.
    pub async fn rewrite(&mut self, earlier: &Edition, copy: &Edition) -> Result<()> {
        let (earlier, copy, none) = (earlier.every_tree(), copy.every_tree(), Tree::default());
        for (name, tree) in self.edition.every_tree_mut() {
            let [earlier, copy] =
                [&earlier, &copy].map(|trees| trees.get(&name).map_or(&none, |t| t));
            tree.rewrite_since(&mut self.writer, earlier, copy).await?;
        }
        if let Some(extent) = &mut self.edition.centroids {
            *extent = self.writer.add(&self.blobs.read_one(*extent).await?);
        }
        self.writer.hand_over().await
    }

    /// Stores all but the edition itself, which the caller commits.
    pub async fn finish(mut self) -> Result<(Edition, Outline)> {
        let postings = std::mem::take(&mut self.postings);
        postings.post(&self.blobs, &self.edition.trees.ledger, &mut self.edits.ledger).await?;
        if self.version > self.edition.manifest.version {
            self.drop_unused_anchors().await?;
            self.add_version()?;
        }
        for (tree, edits) in self.edition.trees.each_mut().into_iter().zip(self.edits.each_mut()) {
            tree.update(&mut self.writer, std::mem::take(edits)).await?;
        }
        self.writer.flush().await?;
        Ok((self.edition, self.outline))
    }

    async fn drop_unused_anchors(&mut self) -> Result<()> {
        let ids: Vec<u128> = self.anchor_uses.keys().map(|&id| id.into()).collect();
        for (id, uses) in self.edition.trees.anchor_uses.get_many(&self.blobs, &ids).await? {
            *self.anchor_uses.entry(id as AnchorId).or_default() += decode::<i64>(&uses)?;
        }
        for (id, uses) in std::mem::take(&mut self.anchor_uses) {
            self.edits.anchor_uses.insert(id.into(), (uses > 0).then(|| encode(&uses)));
            if uses == 0 {
                self.outline.anchors.remove(id);
                self.pack.drop_anchor(id);
                self.edits.anchors.insert(id.into(), None);
            }
        }
        Ok(())
    }

    /// Writes the new version's manifest, and the way to it from the one before.
    fn add_version(&mut self) -> Result<()> {
        let (edition, edits, context) =
            (&mut self.edition, &mut self.edits, &self.blobs.shared.context);
        let (from, to, table) = (edition.manifest.version, self.version, &self.outline.table);
        for (cell, state) in (0..).zip(table.iter()).filter(|(_, state)| state.version == to) {
            edits.table.insert(cell, Some(encode(state)));
        }
        let target = Manifest {
            version: to,
            epoch: self.epoch,
            count: self.outline.count(),
            content: content_digest(table.iter().copied(), self.outline.anchors.digest()),
            parent: edition.manifest.digest(),
            writer: context.name.clone(),
            unix_ms: context.host.clock.unix_ms(),
        };
        let regroups = target.epoch != edition.manifest.epoch;
        edition.largest_cell.1 = table.iter().map(|state| state.sum.count).max().unwrap_or(0);
        if regroups {
            edition.largest_cell.0 = edition.largest_cell.1;
        }
        if from == 0 {
            edition.rewritten_unix_ms = target.unix_ms;
        }

        let before = edition.odometer;
        match self.pack.seal(from, to)? {
            Some(pack) => {
                edition.odometer += pack.len() as u64;
                edits.packs.insert(from.into(), Some(pack));
            }
            None => edition.forget_packs_before(to),
        }
        edits.digests.insert(to.into(), Some(encode(&target.digest())));
        let (after, milestone) = (edition.odometer, self.blobs.shared.tuning.milestone_bytes());
        let is_milestone = regroups || before / milestone < after / milestone;
        let is_shared = std::mem::replace(&mut edition.is_milestone, is_milestone);
        edition.recent_pack_bytes =
            edition.faded_pack_bytes(target.unix_ms) + (after - before) as f64;
        edition.manifest = target.clone();
        let link = Link {
            edition: edition.number - 1,
            target,
            odometer: (before, after),
            is_shared,
            regroups,
        };
        edits.links.insert(from.into(), Some(encode(&link)));
        Ok(())
    }
}
