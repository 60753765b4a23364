//! The start-up checks that a store honours create-if-absent, and erases what is deleted. Some
//! accept the condition and ignore it, and a bucket with versioning keeps everything.

use bytes::Bytes;
use cellsync_protocol::Digest;
use futures::future::try_join_all;
use object_store::path::Path;

use super::Store;
use crate::context::Context;
use crate::{Error, Result};

const RACERS: u8 = 4;
/// The id that S3 gives what is written while versioning is suspended. A delete erases that.
const UNVERSIONED: &str = "null";
/// The objects of each folder that are listed in such a bucket, and those that are then looked at.
const LISTED: usize = 10_000;
const SAMPLE: usize = 200;

/// Races for one name, then tries it once more. The first winner's bytes must be what is read.
pub(crate) async fn probe(context: &Context) -> Result<()> {
    let store = &context.store;
    let path = Path::from_iter(["probes", &Digest(context.host.random()).to_string()]);
    let create = |racer: u8| store.create(&path, Bytes::from(vec![racer]));
    let mut won = try_join_all((0..RACERS).map(create)).await?;
    won.push(create(RACERS).await?);
    let read = store.get(&path).await?;
    let version = store.version(&path).await?;
    store.delete(&path).await?;
    if let Some(version) = version.filter(|_| !context.tuning.allow_versioning)
        && (version != UNVERSIONED || has_versions(store).await?)
    {
        return Err(Error::invalid(
            "the bucket has versioning on, or had when some of the store was written, so it would \
             keep the records that are erased: copy the store with `cellsync backup` to a bucket \
             without versioning, or add a lifecycle rule that expires old versions and pass \
             --allow-versioning",
        ));
    }

    // A winner whose request was repeated reports a loss, so there may seem to be none.
    let stored = read.and_then(|bytes| bytes.first().copied()).filter(|&racer| racer < RACERS);
    if stored.is_some() && (0..).zip(won).all(|(racer, won)| !won || stored == Some(racer)) {
        return Ok(());
    }
    Err(Error::invalid(
        "the store doesn't honour create-if-absent (If-None-Match: *), so it would lose writes",
    ))
}

/// Whether objects are left from before versioning was suspended, which a delete only hides.
///
/// Versioning was on for a stretch of time, so the sample is spread evenly by age.
async fn has_versions(store: &Store) -> Result<bool> {
    for folder in store.list_folders(&Path::default()).await? {
        let mut listed = store.list_first(&folder.into(), LISTED).await?;
        listed.sort_by_key(|object| object.last_modified);
        let sample = listed.iter().step_by(listed.len().div_ceil(SAMPLE).max(1));
        let sample = sample.chain(listed.last()).map(|object| store.version(&object.location));
        let versions = try_join_all(sample).await?;
        if versions.iter().flatten().any(|version| version != UNVERSIONED) {
            return Ok(true);
        }
    }
    Ok(false)
}
