//! Records whose 64-bit hashes are equal. A client that chooses its ids and payloads can make such.

use std::collections::BTreeSet;

use cellsync_codec::{Record, fingerprint_in, set_fingerprint};
use cellsync_store::Result;

use super::Draft;
use crate::snapshot::{CatalogEntry, Coded, IdHash, Original};
use crate::storage::decode;

impl Draft<'_> {
    /// Has the pack remove, and insert again, each record that shares its key with one that the pack
    /// removes. A device then needn't know which of them a removal means.
    pub(super) async fn resend_records_with_removed_keys(&mut self) -> Result<()> {
        let mut ids = self.pack.removed_ids();
        ids.dedup_by_key(|id| IdHash(*id).key());
        let (catalog, mut places) = (&self.snapshot.trees.catalog, Vec::new());
        for ids in catalog.batches(&self.blobs, &ids).await? {
            let ranges = ids.iter().map(|&id| IdHash::with_key(IdHash(id).key())).collect();
            for (id, entry) in catalog.read(&self.blobs, ranges).await? {
                let place = IdHash(id).within(decode::<CatalogEntry>(&entry)?.cell);
                if !self.edits.catalog.contains_key(&id) && !self.pack.inserts(place) {
                    places.push(place);
                }
            }
        }
        places.sort_unstable();
        for (place, coded) in self.snapshot.trees.cells.get_many(&self.blobs, &places).await? {
            let (cell, id) = IdHash::split(place);
            self.remove(cell, id, &decode::<Coded>(&coded)?.record);
            self.insert(cell, id, coded)?;
        }
        Ok(())
    }
}

/// Changes the fingerprint in each of the `fresh` records' `codes` that would give two records of a
/// group one digest. Devices of 0.3.0 and earlier can't finish a comparison that meets such a pair.
pub(super) fn make_digests_distinct(settled: &[Record], fresh: &[Original], codes: &mut [Vec<u8>]) {
    let mut taken = BTreeSet::from_iter(settled.iter().map(Record::digest));
    for (&Original { id, payload, .. }, code) in fresh.iter().zip(codes) {
        let first = fingerprint_in(code).unwrap_or_default();
        for step in 1..=u16::MAX {
            if taken.insert(Record { id, payload, code }.digest()) {
                break;
            }
            set_fingerprint(code, first.wrapping_add(step));
        }
    }
}
