//! Finding objects that a bucket would only hide, and not erase, because they have versions.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;

use super::{LIST_PAGE, Store, date_ms};
use crate::{Error, Result};

/// The id that S3 gives what is written while versioning is suspended. A delete erases that.
pub const UNVERSIONED: &str = "null";
/// When the last search that found no version began, by the bucket's clock.
const CHECKED: &str = "versions-checked";
/// A write that was under way then may be dated earlier.
const SLACK_MS: u64 = 3_600_000;
/// The folders whose objects are promised to be erased.
pub const ERASED: [&str; 8] =
    ["regions", "published", "uploads", "epochs", "requests", "control", "audit", "health"];
const PARALLEL_LOOKS: usize = 128;

/// The refusal of a bucket that has such objects.
pub fn versions_are_kept() -> Error {
    Error::invalid(
        "the bucket has versioning on, or had when some of the store was written, so it would \
         keep the records that are erased: copy the store with `cellsync backup` to a bucket \
         without versioning, or add a lifecycle rule that expires old versions and pass \
         --allow-versioning",
    )
}

impl Store {
    /// Whether a delete would leave the bytes of any object. `newest` has only just been written.
    pub(super) async fn keeps_versions(&self, newest: &ObjectMeta) -> Result<bool> {
        if newest.version.as_deref() != Some(UNVERSIONED) {
            return Ok(is_versioned(newest));
        }
        let (note, now_ms) = (Path::from(CHECKED), date_ms(newest));
        let checked_ms = match self.get_value::<u64>(&note).await {
            Err(Error::Damaged(_)) => None,
            read => read?.filter(|&checked_ms| checked_ms <= now_ms),
        };
        let since_ms = checked_ms.unwrap_or(0).saturating_sub(SLACK_MS);
        tracing::info!("the bucket's versioning is suspended: looking for objects with versions");
        for folder in ERASED {
            if self.has_version_since(&folder.into(), since_ms).await? {
                return Ok(true);
            }
        }
        self.put_value(&note, &now_ms).await.map(|()| false)
    }

    /// Fails if the object at `path`, which is written often, has a version.
    pub async fn check_unversioned(&self, path: &Path) -> Result<()> {
        match self.head(path).await?.as_ref().is_some_and(is_versioned) {
            true => Err(versions_are_kept()),
            false => Ok(()),
        }
    }

    /// A listing names no versions, so each object takes a request.
    async fn has_version_since(&self, folder: &Path, since_ms: u64) -> Result<bool> {
        let mut listing = self.objects.list(Some(folder)).fuse();
        while !listing.is_done() {
            let page = listing.by_ref().take(LIST_PAGE).try_collect();
            let mut page: Vec<ObjectMeta> = self.timed("list", page).await?;
            page.retain(|object| date_ms(object) >= since_ms);
            let look = |object: ObjectMeta| async move { self.head(&object.location).await };
            let looks = stream::iter(page).map(look).buffered(PARALLEL_LOOKS);
            if looks.try_collect::<Vec<_>>().await?.iter().flatten().any(is_versioned) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn is_versioned(object: &ObjectMeta) -> bool {
    object.version.as_ref().is_some_and(|version| version != UNVERSIONED)
}
