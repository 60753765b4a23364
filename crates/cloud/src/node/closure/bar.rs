//! Keeping earlier releases off a store whose [revocations](super::revocations) are not all in its log.
//!
//! They would let a revoked key in, or make a copy that does. None of their nodes starts beside the mark
//! of an unfinished update, and none of their commands does if that is in a format that they lack.

use bytes::Bytes;
use cellsync_store::Store;

use super::REVOCATIONS;
use crate::Result;
use crate::node::backup::UNFINISHED_UPDATE;

/// The start of a stored value in format 5, and a text for whoever wonders.
const BAR: Bytes = Bytes::from_static(
    b"CSOB\x05\0\0\0\0\nOnly cellsync 0.4.0 and later heed this store's revocations/. Such a release \
      removes this object once the cloud is open again.\n",
);

pub fn is_bar(mark: &[u8]) -> bool {
    *mark == BAR
}

pub async fn put_up(store: &Store) -> Result<()> {
    store.create_or_get(&UNFINISHED_UPDATE.into(), BAR).await.map(drop)
}

pub async fn lift(store: &Store) -> Result<()> {
    let path = UNFINISHED_UPDATE.into();
    match store.get(&path).await? {
        Some(mark) if is_bar(&mark) => store.delete(&path).await,
        _ => Ok(()),
    }
}

/// Has a backup barred if it has any such revocation, and not otherwise.
pub async fn renew(copy: &Store) -> Result<()> {
    match copy.list_digests(&REVOCATIONS.into()).await?.is_empty() {
        true => lift(copy).await,
        false => put_up(copy).await,
    }
}
