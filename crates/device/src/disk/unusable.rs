//! Folders of indexes that can't be used: a file has the name, or they are damaged or another user's.
//!
//! All that they hold can be fetched or computed again, so an empty folder takes the place of one.
//! Its index then carries on as if its files had been removed.

use std::io::{self, ErrorKind};
use std::path::Path;

use cellsync_host::Disk;
use cellsync_host::files::{self, TRIALS, is_unusable};

use super::DeviceDisk;

/// Begins the name of whatever waits to be removed.
pub(super) const DISCARDED: &str = ".discarded-";
/// How far below the root a folder may lie: a region, its replica, the downloads and one step's.
const DEPTH: usize = 4;

/// Removes what was set aside in and beside `root`, which may hold records.
pub fn remove_discarded(disk: &dyn Disk, root: &Path) -> io::Result<()> {
    let mut folders = Vec::from_iter(root.parent().map(Path::to_owned));
    let mut outcome = Ok(());
    for _ in 0..=DEPTH {
        for folder in std::mem::take(&mut folders) {
            for name in disk.list(&folder).unwrap_or_default() {
                let path = folder.join(&name);
                if name.starts_with(DISCARDED) {
                    let removed = files::remove(disk, &path).and_then(|()| disk.sync_dir(&folder));
                    outcome = outcome.and(removed);
                } else if path.starts_with(root) {
                    folders.push(path);
                }
            }
        }
    }
    outcome
}

fn is_in_the_way(error: &io::Error) -> bool {
    is_unusable(error) || error.kind() == ErrorKind::AlreadyExists
}

impl DeviceDisk {
    /// Makes `call` once more if it fails because of `dir`, and that can be replaced.
    pub(super) fn retry_in<T>(
        &self,
        dir: &Path,
        call: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        match call() {
            Err(error) if is_in_the_way(&error) && self.replace(dir) => call(),
            outcome => outcome,
        }
    }

    /// An index gives up what it finds unusable, so `look` must fail each time before it hears so.
    pub(super) fn look_again<T>(
        &self,
        path: &Path,
        look: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        if path.starts_with(&self.root) { files::insist(look) } else { look() }
    }

    /// Replaces `dir`, or as few of the folders above it as will do. Says whether it has.
    pub(super) fn replace(&self, dir: &Path) -> bool {
        let _replacing = self.replacing.lock();
        let is_broken = || self.try_out(dir).is_err_and(|error| is_in_the_way(&error));
        let mut folders = dir.ancestors().take_while(|folder| folder.starts_with(&self.root));
        // A disk that fails everywhere, or only for a moment, is no reason to give records up.
        let stays_broken =
            |folder| (0..TRIALS).all(|_| self.has_working_neighbour(folder) && is_broken());
        folders.any(|folder| {
            is_broken()
                && stays_broken(folder)
                && self.discard(folder).is_ok()
                && self.disk.create_dir_all(dir).is_ok()
        })
    }

    fn try_out(&self, dir: &Path) -> io::Result<()> {
        let trial = dir.join(format!("{DISCARDED}trial"));
        self.disk.create_dir_all(dir)?;
        files::open_or_create(&*self.disk, &trial)?;
        self.disk.remove_file(&trial)?;
        self.disk.list(dir).map(drop)
    }

    fn has_working_neighbour(&self, folder: &Path) -> bool {
        let neighbour = folder.with_file_name(format!("{DISCARDED}neighbour"));
        let works = self.try_out(&neighbour).is_ok();
        _ = self.disk.remove_dir_all(&neighbour);
        works
    }

    /// Frees a name, even of a folder that can't be emptied.
    pub(super) fn discard(&self, path: &Path) -> io::Result<()> {
        let parent = path.parent().unwrap_or(path);
        let taken = self.disk.list(parent)?;
        let mut names = (0..=taken.len()).map(|number| format!("{DISCARDED}{number}"));
        let aside = parent.join(names.find(|name| !taken.contains(name)).unwrap_or_default());
        self.disk.rename(path, &aside)?;
        tracing::warn!(?path, "a folder of the index can't be used, and is given up");
        _ = files::remove(&*self.disk, &aside);
        self.disk.sync_dir(parent)
    }
}
