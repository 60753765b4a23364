//! How each row of an import differs from the record that the region has.
//!
//! The region's originals and the import's are in different orders, so neither can be looked up
//! row by row. Each is read once, in its own order, and they are compared by their hashes.

use cellsync_store::Result;
use futures::TryStreamExt;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_128;

use super::import::{Staged, read_staged};
use super::snapshot::{CatalogEntry, Original, Snapshot};
use super::storage::{Blobs, Entry, decode};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Difference {
    /// The region doesn't have its id.
    Added,
    /// It has another vector, and perhaps another payload.
    Vector,
    Payload,
    Same,
}

/// The hashes of a record's vector and of its payload.
type Hashes = (u128, u128);

/// One for each row of `staged`, in order.
pub async fn differences(
    blobs: &Blobs,
    snapshot: &Snapshot,
    staged: &[Staged],
) -> Result<Vec<Difference>> {
    let mut differences = vec![Difference::Added; staged.iter().map(|part| part.ids.len()).sum()];
    let (serials, rows) = overwritten(blobs, snapshot, staged).await?;
    if serials.is_empty() {
        return Ok(differences);
    }
    let (originals, mut stored) = (&snapshot.trees.originals, vec![None; differences.len()]);
    for batch in originals.batches(blobs, &serials).await? {
        for (serial, hashes) in hash(blobs, snapshot.originals_at(blobs, batch).await?).await? {
            stored[rows[serials.partition_point(|&other| other < serial)]] = Some(hashes);
        }
    }
    let (mut parts, mut rows) = (read_staged(blobs, staged), stored.iter().zip(&mut differences));
    while let Some(originals) = parts.try_next().await? {
        for ((_, new), (old, difference)) in
            hash(blobs, originals).await?.into_iter().zip(&mut rows)
        {
            *difference = match *old {
                None => Difference::Added,
                Some(old) if old == new => Difference::Same,
                Some(old) if old.0 == new.0 => Difference::Payload,
                Some(_) => Difference::Vector,
            };
        }
    }
    drop(parts);
    Ok(differences)
}

/// The rising serial numbers of the records whose ids are in `staged`, and the row of each.
async fn overwritten(
    blobs: &Blobs,
    snapshot: &Snapshot,
    staged: &[Staged],
) -> Result<(Vec<u128>, Vec<usize>)> {
    if snapshot.manifest.count == 0 {
        return Ok(Default::default());
    }
    let ids = staged.iter().flat_map(|part| &part.ids).map(|id| id.0);
    let (ids, rows) = sort(blobs, ids.zip(0..).collect()).await;
    let (catalog, mut found) = (&snapshot.trees.catalog, Vec::new());
    for batch in catalog.batches(blobs, &ids).await? {
        for (id, entry) in catalog.get_many(blobs, batch).await? {
            let row = rows[ids.partition_point(|&other| other < id)];
            found.push((decode::<CatalogEntry>(&entry)?.serial.into(), row));
        }
    }
    drop((ids, rows));
    Ok(sort(blobs, found).await)
}

async fn sort(blobs: &Blobs, mut pairs: Vec<(u128, usize)>) -> (Vec<u128>, Vec<usize>) {
    let sort = move || {
        pairs.par_sort_unstable();
        pairs.into_iter().unzip()
    };
    blobs.context.host.offload(sort).await
}

async fn hash(blobs: &Blobs, originals: Vec<Entry>) -> Result<Vec<(u128, Hashes)>> {
    let hash = |(key, original): Entry| {
        let Original { payload, vector, .. } = decode(&original)?;
        Ok((key, (xxh3_128(vector), xxh3_128(payload.as_bytes()))))
    };
    blobs.context.host.offload(move || originals.into_iter().map(hash).collect()).await
}
