//! A node's cache folder, which may also hold the operator's files.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use cellsync_host::files::{if_found, open_or_create};
use cellsync_host::{Disk, Lock};
use cellsync_publisher::{SEARCH_DIR, is_scratch_file};

use crate::{Error, Result};

/// Says that a node has taken the folder that it lies in.
const OWNER_MARK: &str = "made-by-cellsync";

/// The part of `cache` that a node works in.
pub(crate) fn work_dir(cache: &Path) -> PathBuf {
    cache.join("regions")
}

/// Locks `cache`, and erases what an earlier node left to it.
pub(super) fn claim(disk: &dyn Disk, cache: &Path) -> Result<Lock> {
    disk.create_dir_all(cache)?;
    let lock = disk.lock(cache).map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => {
            Error::Conflict(format!("another node is using the cache {}", cache.display()))
        }
        _ => error.into(),
    })?;
    let dir = work_dir(cache);
    let names = if_found(disk.list(&dir))?.unwrap_or_default();
    if !names.iter().any(|name| name == OWNER_MARK) && !has_only_a_nodes_files(disk, &dir, &names) {
        return Err(Error::Conflict(format!(
            "{} has files that no node's cache made: give --cache a folder of its own",
            dir.display()
        )));
    }
    disk.remove_dir_all(&dir.join(SEARCH_DIR))?;
    for name in names.iter().filter(|name| is_scratch_file(name)) {
        disk.remove_file(&dir.join(name))?;
    }
    // A node can work with a full disk, and its own files are known by their names next time.
    if let Err(error) = mark(disk, &dir) {
        tracing::warn!(%error, "couldn't mark the cache folder");
    }
    Ok(lock)
}

fn mark(disk: &dyn Disk, dir: &Path) -> io::Result<()> {
    disk.create_dir_all(dir)?;
    open_or_create(disk, &dir.join(OWNER_MARK))?;
    disk.sync_dir(dir)
}

/// Whether `dir`, with `names` in it, has only what a node puts there. A cleaner of old files may have
/// taken the mark.
fn has_only_a_nodes_files(disk: &dyn Disk, dir: &Path, names: &[String]) -> bool {
    let has_only = |dir: &Path, is_known: &dyn Fn(&str) -> bool| {
        disk.list(dir).is_ok_and(|names| names.iter().all(|name| is_known(name)))
    };
    let replicas = dir.join(SEARCH_DIR);
    let is_replica = |region: &str| {
        has_only(&replicas.join(region), &|name| ["index", "staging"].contains(&name))
    };
    names.iter().all(|name| match name == SEARCH_DIR {
        true => has_only(&replicas, &is_replica),
        false => is_scratch_file(name) || ["sightings", "sightings.draft"].contains(&&**name),
    })
}

#[cfg(test)]
mod tests {
    use cellsync_host::MemoryDisk;

    use super::*;

    /// The outcome of claiming a cache with `files`, and those that are left.
    fn claim_with(files: &[&str]) -> (bool, Vec<String>) {
        let (disk, cache) = (MemoryDisk::new(1), Path::new("/cache"));
        for file in files {
            let path = work_dir(cache).join(file);
            disk.create_dir_all(path.parent().unwrap()).unwrap();
            disk.create(&path).unwrap();
        }
        let is_claimed = claim(&*disk, cache).is_ok();
        let is_left = |file: &&&str| disk.open(&work_dir(cache).join(file)).is_ok();
        (is_claimed, files.iter().filter(is_left).map(|file| file.to_string()).collect())
    }

    #[test]
    fn only_what_a_node_made_is_erased() {
        let own = ["search/north/index/journal-a", "00ff00ff00ff00ff"];
        assert_eq!(claim_with(&own), (true, vec![]));
        for foreign in ["north.npy", "north/slots/1", "search/notes.txt", "search/slots/1"] {
            let files = [own[0], own[1], foreign];
            assert_eq!(claim_with(&files), (false, files.map(String::from).into()));
        }
        let (is_claimed, left) = claim_with(&[OWNER_MARK, own[0], own[1], "north.npy"]);
        assert_eq!((is_claimed, left), (true, vec![OWNER_MARK.into(), "north.npy".into()]));
    }
}
