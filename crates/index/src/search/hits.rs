//! Reading the ids and payloads of a search's hits, which are the first things to leave the memory.
//!
//! Asking the disk for a page takes as long as scanning thousands of codes, so a helper does that while
//! the search goes on. Only the search's own thread waits for the disk, so only one has to be woken.

use super::workers::Workers;
use crate::records::{Records, Row, StoredRecord};

/// Starts loading what [`read`] would wait for, while a long search goes on.
pub(super) fn expect(hits: &[(&Records, Row)], workers: &mut Workers) {
    if !hits.is_empty() && Records::are_hits_paging() {
        workers.delegate(Records::fetcher_of_hits(hits));
    }
}

/// Each hit's record, unless it is damaged.
pub(super) fn read<'a>(
    hits: &[(&'a Records, Row)],
    workers: &mut Workers,
) -> impl Iterator<Item = Option<StoredRecord<'a>>> + use<'a> {
    if Records::are_hits_paging() {
        workers.dismiss();
    }
    workers.map_chunks(hits, Records::checked_hits).into_iter().flatten()
}
