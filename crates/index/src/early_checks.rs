//! Checking a large index's leaves and shards before searches need them.
//!
//! A search hashes each whole blob that nobody has checked yet, though it needs only a part. That is
//! several times its own work for leaves, and seconds of reading for the shards of its first filter.

use crate::Snapshot;
use crate::blob_store::{BlobId, BlobStore, kind};

/// Searches of a smaller index have soon checked all of it themselves.
const LEAST_ROWS: usize = 150_000;

/// Whether the checks are worth making. With too little memory, they would evict what searches use.
pub(crate) fn are_worthwhile(snapshot: &Snapshot, store: &BlobStore) -> bool {
    snapshot.records.count() >= LEAST_ROWS && !store.is_starved()
}

/// Checks all the leaves that need it, and one shard. Returns whether more may be left.
pub(crate) fn step(snapshot: &Snapshot, store: &BlobStore) -> bool {
    let Snapshot { records, search_index, .. } = snapshot;
    let (branches, trust) = (search_index.part(records).branches, records.trust());
    // Deriving planes has checked their leaves, which may have left the memory since.
    let bare = branches.iter().filter(|branch| branch.cover.is_none());
    if !bare.flat_map(|branch| &branch.leaves).all(|leaf| leaf.is_intact(trust)) {
        records.note_damage();
        return false;
    }
    records.unchecked_shard().is_some_and(|shard| {
        let is_intact = records.is_shard_intact(shard, &[]);
        store.evict_unless_planned(BlobId { kind: kind::SHARD, number: shard.rows().start });
        is_intact
    })
}
