//! The store of files that an operator names.

use std::path::{Path, PathBuf};
use std::time::Duration;

use cellsync_store::backend::{self, GuestFolder, Location};
use tokio::time::timeout;

use crate::file_store::Source;
use crate::{Error, FileStore, Result, Tuning};

/// Ends the name of a bucket of S3 Express, which lists in no order.
const DIRECTORY_BUCKET: &str = "--x-s3";
/// How long a start waits for the folder's volume. Then it goes by the path as it is written.
const VOLUME_PATIENCE: Duration = Duration::from_secs(2);

/// Refuses a place that overlaps the cloud's `store`, which a restore may put back, or its `cache`,
/// which may be deleted. Both have been opened. The place itself is opened at its first use.
pub(super) async fn open(
    location: &str,
    store: &str,
    cache: &Path,
    instance_credentials: bool,
    tuning: &Tuning,
) -> Result<FileStore> {
    let (overlaps, source, may_list_in_order) = match Location::parse(location)? {
        Location::Folder(path) => {
            let path = std::path::absolute(path)?;
            let folder = GuestFolder::new(path.clone());
            let files =
                timeout(VOLUME_PATIENCE, folder.with_path(resolved)).await.unwrap_or(Ok(path))?;
            let mut others = backend::folder_at(store).into_iter().chain([cache.canonicalize()?]);
            let overlaps =
                others.any(|other| files.starts_with(&other) || other.starts_with(&files));
            (overlaps, Source::Folder(folder), false)
        }
        Location::Bucket { name, prefix } => {
            backend::check_bucket_settings(location, instance_credentials)?;
            let overlaps = matches!(Location::parse(store)?, Location::Bucket { name: bucket, prefix: own }
                if bucket == name && (own.prefix_matches(&prefix) || prefix.prefix_matches(&own)));
            let source = Source::Bucket { location: location.into(), instance_credentials };
            (overlaps, source, !name.ends_with(DIRECTORY_BUCKET))
        }
    };
    if overlaps {
        return Err(Error::Invalid(format!(
            "--files {location} overlaps the store or the cache: give files a place of their own"
        )));
    }
    Ok(FileStore::at(source, may_list_in_order, tuning))
}

/// The canonical form of an absolute path whose end may be yet to be made.
fn resolved(path: &Path) -> PathBuf {
    let resolve =
        |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}
