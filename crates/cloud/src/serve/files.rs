//! Opening the store of files that an operator names.

use std::path::Path;

use cellsync_store::backend::{self, Location};

use crate::{Error, FileStore, Result, Tuning};

/// Ends the name of a bucket of S3 Express, which lists in no order.
const DIRECTORY_BUCKET: &str = "--x-s3";

/// Refuses a place that overlaps the cloud's `store`, which a restore may put back, or its `cache`,
/// which may be deleted. Both have been opened.
pub(super) async fn open(
    location: &str,
    store: &str,
    cache: &Path,
    instance_credentials: bool,
    tuning: &Tuning,
) -> Result<FileStore> {
    let (overlaps, lists_in_order) = match (Location::parse(location)?, Location::parse(store)?) {
        (Location::Folder(files), _) => {
            let files = resolved(&files)?;
            let mut others = backend::folder_at(store).into_iter().chain([cache.canonicalize()?]);
            (others.any(|other| files.starts_with(&other) || other.starts_with(&files)), false)
        }
        (Location::Bucket { name, prefix }, other) => {
            let overlaps = matches!(other, Location::Bucket { name: bucket, prefix: own }
                if bucket == name && (own.prefix_matches(&prefix) || prefix.prefix_matches(&own)));
            (overlaps, !name.ends_with(DIRECTORY_BUCKET))
        }
    };
    if overlaps {
        return Err(Error::Invalid(format!(
            "--files {location} overlaps the store or the cache: give files a place of their own"
        )));
    }
    let objects = backend::open(location, instance_credentials).await?.objects;
    Ok(FileStore::new(objects, lists_in_order, tuning))
}

/// The canonical form of a path whose end may be yet to be made.
fn resolved(path: &Path) -> std::io::Result<std::path::PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve =
        |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    Ok(path.ancestors().find_map(resolve).unwrap_or_else(|| path.clone()))
}
