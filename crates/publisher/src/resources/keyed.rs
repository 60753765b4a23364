//! Serving records by their keys, to a device that has no table yet.

use cellsync_codec::Key;
use cellsync_protocol::{CellRecords, Held, KeyedRecords, seal};
use cellsync_store::{Error, Result};

use super::{Coded, Entry, IdHash, Publication, RegionMetadata, Snapshot, decode};
use crate::snapshot::CatalogEntry;

/// The most keys that a request may name. Each may lie in a block of its own.
const MAX_KEYS: usize = 512;

impl Publication {
    pub(super) async fn keyed_records(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        target: Held,
        keys: &[Key],
    ) -> Result<Vec<u8>> {
        if keys.len() > MAX_KEYS || !keys.is_sorted_by(|a, b| a < b) {
            return Err(Error::Invalid(format!(
                "a download may name {MAX_KEYS} rising keys at most"
            )));
        }
        if snapshot.manifest.held() != target {
            return Err(Error::Gone("that version is of another history".into()));
        }
        let ids = keys.iter().map(|&key| IdHash::with_key(key)).collect();
        let mut places = Vec::new();
        for (id, entry) in snapshot.trees.catalog.read(&self.blobs, ids).await? {
            places.push(IdHash(id).within(decode::<CatalogEntry>(&entry)?.cell));
        }
        places.sort_unstable();
        let entries = snapshot.trees.cells.get_many(&self.blobs, &places).await?;
        let anchors = metadata.anchors.clone();
        let make = move || {
            let cell_of = |entry: &Entry| IdHash::split(entry.0).0;
            let lists = entries.chunk_by(|a, b| cell_of(a) == cell_of(b)).map(|entries| {
                let records = entries.iter().map(|(_, coded)| Ok(decode::<Coded>(coded)?.record));
                Ok(CellRecords {
                    cell: cell_of(&entries[0]),
                    records: records.collect::<Result<_>>()?,
                })
            });
            Ok(seal(&KeyedRecords::new(lists.collect::<Result<_>>()?, &anchors)))
        };
        self.shared.offload(make).await
    }
}
