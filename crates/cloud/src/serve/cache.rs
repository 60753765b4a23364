//! Checks that a node's cache folder and its store fit together.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use cellsync_host::files::if_found;
use cellsync_store::{Store, backend};

use crate::node::work_dir;
use crate::{Error, Result};

/// Names the store that the last node with this cache served.
const LAST_STORE: &str = "last-store";

/// Refuses a cache that would be mixed up with the store, or that shows the store to be missing.
/// It says whether the store has a cloud.
pub(super) async fn check(cache: &Path, location: &str, store: &Store) -> Result<bool> {
    fs::create_dir_all(cache)?;
    let own = cache.canonicalize()?;
    if let Some(folder) = backend::folder_at(location)
        && (folder == own || folder.starts_with(work_dir(&own)))
    {
        return Err(Error::Invalid(format!(
            "the store {location} is in the way of the cache: give --cache a folder of its own"
        )));
    }
    let note = cache.join(LAST_STORE);
    let has_served_it = if_found(fs::read(&note))?.is_some_and(|last| last == name(location));
    if !store.is_empty(&"control".into()).await? {
        return Ok(true);
    }
    if has_served_it {
        return Err(Error::Conflict(format!(
            "the store {location} is empty, though this node has served a cloud from it. Is its \
             volume mounted? To begin a new cloud there, run: cellsync init --store {location}"
        )));
    }
    Ok(false)
}

/// A store with no cloud looks just like one whose volume isn't mounted, so beginning one takes a word.
pub(super) fn check_may_begin_cloud(location: &str, is_allowed: bool) -> Result<()> {
    if !is_allowed {
        return Err(Error::Conflict(format!(
            "the store {location} has no cloud. Is its name right, and its volume mounted? To \
             begin a new cloud there, run: cellsync init --store {location}"
        )));
    }
    Ok(())
}

/// Notes that the store holds a cloud.
pub(super) fn remember(cache: &Path, location: &str) {
    if let Err(error) = fs::write(cache.join(LAST_STORE), name(location)) {
        tracing::warn!(%error, "couldn't note the store in the cache folder");
    }
}

/// Keeps other users from the records that a node holds in a cache that it has claimed.
pub(super) fn close_to_others(cache: &Path) {
    if let Err(error) = fs::set_permissions(work_dir(cache), Permissions::from_mode(0o700)) {
        tracing::warn!(%error, "couldn't close the cache folder to other users");
    }
}

/// The same for each spelling of a folder's path.
fn name(location: &str) -> Vec<u8> {
    backend::folder_at(location)
        .map_or_else(|| location.into(), |path| path.into_os_string().into_encoded_bytes())
}
