//! A snapshot as store formats 1 to 3 hold it. This layout is frozen.

use cellsync_protocol::Manifest;
use cellsync_store::stored::Layout;
use serde::Deserialize;

use super::snapshot::{CodeQuality, Rollback, Snapshot, Trees};
use super::storage::{Extent, Tree};

/// Fields are named as in [`Snapshot`].
#[derive(Deserialize)]
pub struct OldSnapshot {
    number: u64,
    slot: u64,
    manifest: Manifest,
    /// The first ten of [`Trees::each`].
    trees: [Tree; 10],
    centroids: Option<Extent>,
    next_anchor: u32,
    next_serial: u64,
    record_bytes: u64,
    largest_cell: (u32, u32),
    loss: Option<f32>,
    measured_at: u64,
    extra_bits: u8,
    _corrected_loss: Option<f32>,
    pack_offset: u64,
    is_milestone: bool,
    recent_pack_bytes: f64,
    bridged_from: u64,
    versions_from: u64,
    restored_at: u64,
    epoch_ends: Vec<(u64, Tree)>,
    parts_from: u64,
    rewritten_unix_ms: u64,
    unerased: Option<u64>,
    /// Only tablets of 0.1.0 needed it.
    _revived_at: u64,
    known_codes: u64,
    rollbacks: Vec<Rollback>,
}

impl Layout for Snapshot {
    type Old = OldSnapshot;

    fn from_old(old: OldSnapshot) -> Snapshot {
        let mut trees = Trees::default();
        trees.each_mut().into_iter().zip(old.trees).for_each(|(tree, old)| *tree = old);
        let OldSnapshot { loss, measured_at, extra_bits, .. } = old;
        Snapshot {
            trees,
            codes: CodeQuality { loss, measured_at, extra_bits, ..CodeQuality::default() },
            number: old.number,
            slot: old.slot,
            manifest: old.manifest,
            centroids: old.centroids,
            next_anchor: old.next_anchor,
            next_serial: old.next_serial,
            record_bytes: old.record_bytes,
            largest_cell: old.largest_cell,
            pack_offset: old.pack_offset,
            is_milestone: old.is_milestone,
            recent_pack_bytes: old.recent_pack_bytes,
            bridged_from: old.bridged_from,
            versions_from: old.versions_from,
            restored_at: old.restored_at,
            epoch_ends: old.epoch_ends,
            parts_from: old.parts_from,
            rewritten_unix_ms: old.rewritten_unix_ms,
            unerased: old.unerased,
            unreadable_blobs: Vec::new(),
            late_rewrite: None,
            unshared_at: None,
            known_codes: old.known_codes,
            rollbacks: old.rollbacks,
        }
    }
}
