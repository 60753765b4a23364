//! Finding objects that a bucket would only hide, and not erase, because they have versions.

use object_store::ObjectMeta;
use object_store::path::Path;

use super::Store;
use crate::{Error, Result};

/// The id that S3 gives what is written while versioning is suspended. A delete erases that.
pub const UNVERSIONED: &str = "null";
/// The folders whose objects are promised to be erased.
pub const ERASED: [&str; 8] =
    ["regions", "published", "uploads", "epochs", "requests", "control", "audit", "health"];

/// The refusal of a bucket that has such objects.
pub fn versions_are_kept() -> Error {
    Error::invalid(
        "the bucket has versioning on, or had when some of the store was written, so it would \
         keep the records that are erased: copy the store with `cellsync backup` to a bucket \
         without versioning, or add a lifecycle rule that expires old versions and pass \
         --allow-versioning",
    )
}

/// Whether a delete may leave the bytes of some object, given one that has only just been written.
/// While versioning is suspended, nothing but a listing of versions shows those of deleted objects.
pub(super) fn may_keep_versions(newest: &ObjectMeta, has_listed_none: bool) -> bool {
    is_versioned(newest) || (newest.version.is_some() && !has_listed_none)
}

impl Store {
    /// Fails if the object at `path`, which is written often, has a version.
    pub async fn check_unversioned(&self, path: &Path) -> Result<()> {
        match self.head(path).await?.as_ref().is_some_and(is_versioned) {
            true => Err(versions_are_kept()),
            false => Ok(()),
        }
    }
}

fn is_versioned(object: &ObjectMeta) -> bool {
    object.version.as_ref().is_some_and(|version| version != UNVERSIONED)
}
