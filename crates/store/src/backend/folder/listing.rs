//! Listing a folder store. It all blocks.
//!
//! `LocalFileSystem` leaves out a file whose metadata can't be read, as if it had been deleted. Here
//! that fails the listing, or a backup would take it for a whole one.

use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use object_store::ObjectMeta;
use object_store::path::Path;
use walkdir::{DirEntry, WalkDir};

use super::disk::{Root, is_draft};
use crate::store::is_foreign;

/// Nodes do without any one object of these folders, so a bad one mustn't hide the others.
const DISPENSABLE: [&str; 6] = ["checkpoints", "dates", "health", "ids", "nodes", "packs"];

pub(super) enum Entry {
    Object(ObjectMeta),
    Folder(Path),
}

/// What lies under `prefix`, down to `depth`, in no order. What goes meanwhile may be left out.
/// Of what doesn't sort `after` that name, only the name is read.
pub(super) fn entries(
    root: &Root,
    prefix: &Path,
    depth: usize,
    after: &Path,
) -> impl Iterator<Item = io::Result<Entry>> + use<> {
    let (top, stat) = (root.path.clone(), root.stat);
    let after = top.join(after.as_ref()).into_os_string();
    let is_dispensable = prefix.filename().is_some_and(|name| DISPENSABLE.contains(&name));
    let walk = WalkDir::new(top.join(prefix.as_ref())).min_depth(1).max_depth(depth);
    // The system's folders may be closed to this user.
    let is_own = |found: &DirEntry| !found.file_name().to_str().is_some_and(is_foreign);
    walk.follow_links(true).into_iter().filter_entry(is_own).filter_map(move |found| {
        let file = match found {
            Ok(found) if is_draft(found.file_name()) => return None,
            Ok(found) if found.path().as_os_str() <= after.as_os_str() => return None,
            Ok(found) => found.into_path(),
            Err(error) if error.io_error().is_some_and(has_gone) => return None,
            Err(error) => return Some(Err(error.into())),
        };
        match stat(&file) {
            Ok(metadata) => entry(file.strip_prefix(&top).ok()?, &metadata).transpose(),
            Err(error) if has_gone(&error) || is_dispensable => None,
            Err(error) => Some(Err(io::Error::other(format!("can't read {file:?}: {error}")))),
        }
    })
}

/// A network file system has its own word for it.
fn has_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

fn entry(name: &std::path::Path, metadata: &Metadata) -> io::Result<Option<Entry>> {
    // No node has given such a name.
    let Ok(location) = Path::parse(name.to_string_lossy()) else { return Ok(None) };
    if !metadata.is_file() {
        return Ok(metadata.is_dir().then_some(Entry::Folder(location)));
    }
    Ok(Some(Entry::Object(describe(location, metadata)?)))
}

pub(super) fn describe(location: Path, metadata: &Metadata) -> io::Result<ObjectMeta> {
    let (modified, size) = (metadata.modified()?, metadata.len());
    Ok(ObjectMeta {
        location,
        last_modified: modified.into(),
        size,
        e_tag: Some(format!("{}-{modified:?}-{size}", metadata.ino())),
        version: None,
    })
}
