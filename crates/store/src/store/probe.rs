//! The start-up checks that a store honours create-if-absent, and erases what is deleted. Some
//! accept the condition and ignore it, and a bucket with versioning keeps everything.

use bytes::Bytes;
use cellsync_protocol::Digest;
use futures::future::try_join_all;
use object_store::ObjectMeta;
use object_store::path::Path;

use super::versions::may_keep_versions;
use super::{Store, date_ms, versions_are_kept};
use crate::context::Context;
use crate::{Error, Result};

const RACERS: u8 = 4;

impl Store {
    /// What the store says of an object that it has only just stored, under a random `name`.
    pub async fn new_object(&self, name: [u8; 16]) -> Result<Option<ObjectMeta>> {
        let path = Path::from_iter(["probes", &Digest(name).to_string()]);
        self.put_value(&path, &()).await?;
        let object = self.head(&path).await?;
        self.delete(&path).await.map(|()| object)
    }
}

/// Races for one name, then tries it once more. The first winner's bytes must be what is read.
///
/// It returns the date that the store gave them.
pub async fn probe(context: &Context) -> Result<Option<u64>> {
    let store = &context.store;
    let path = Path::from_iter(["probes", &Digest(context.host.random()).to_string()]);
    let create = |racer: u8| store.create(&path, Bytes::from(vec![racer]));
    let mut won = try_join_all((0..RACERS).map(create)).await?;
    // S3 may turn every racer away with a conflict.
    if !won.contains(&true) {
        store.create_or_get(&path, Bytes::from(vec![0])).await?;
    }
    won.push(create(RACERS).await?);
    let read = store.get(&path).await?;
    let object = store.head(&path).await?;
    store.delete(&path).await?;
    if let Some(object) = object.as_ref().filter(|_| !context.tuning.allow_versioning)
        && may_keep_versions(object, context.tuning.store_lists_no_versions)
    {
        return Err(versions_are_kept());
    }

    // A winner whose request was repeated reports a loss, so there may seem to be none.
    let stored = read.and_then(|bytes| bytes.first().copied()).filter(|&racer| racer < RACERS);
    if stored.is_some() && (0..).zip(won).all(|(racer, won)| !won || stored == Some(racer)) {
        return Ok(object.as_ref().map(date_ms));
    }
    Err(Error::invalid(
        "the store doesn't honour create-if-absent (If-None-Match: *), so it would lose writes",
    ))
}
