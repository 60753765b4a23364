//! The names on a simulated disk: those that a process sees, and those that survive a power loss.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::inode::{Inode, survival_odds};

pub(super) type SharedInode = Arc<Mutex<Inode>>;
type Names = BTreeMap<PathBuf, SharedInode>;

/// A creation, a removal, or both at once for a rename.
#[derive(Debug)]
struct Change {
    /// The folder whose sync makes it durable.
    folder: PathBuf,
    removed: Option<PathBuf>,
    added: Option<(PathBuf, SharedInode)>,
}

impl Change {
    fn apply(&self, names: &mut Names) {
        if let Some(path) = &self.removed {
            names.remove(path);
        }
        names.extend(self.added.clone());
    }
}

#[derive(Debug, Default)]
pub(super) struct Tree {
    pub files: Names,
    folders: BTreeSet<PathBuf>,
    durable: Names,
    unsynced: Vec<Change>,
}

fn parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// A path as Unix spells it, with no drive, so that a test names its files alike on every system.
pub fn unix_path(path: &Path) -> Cow<'_, Path> {
    if !cfg!(windows) {
        return path.into();
    }
    let text = path.to_string_lossy().replace('\\', "/");
    PathBuf::from(text.split_once(':').map_or(&*text, |(_drive, rest)| rest)).into()
}

impl Tree {
    pub fn file(&self, path: &Path) -> io::Result<SharedInode> {
        self.files.get(&*unix_path(path)).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    pub fn check_folder(&self, dir: &Path) -> io::Result<()> {
        let exists = dir.parent().is_none() || self.folders.contains(&*unix_path(dir));
        if exists { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    pub fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.check_folder(dir)?;
        let dir = &*unix_path(dir);
        let inside = self.files.keys().chain(&self.folders).filter(|p| p.parent() == Some(dir));
        let mut names: Vec<_> =
            inside.filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect();
        names.sort();
        Ok(names)
    }

    pub fn name_count(&self) -> usize {
        self.files.len() + self.folders.len()
    }

    pub fn used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().cached.len() as u64).sum()
    }

    fn change(&mut self, dir: &Path, removed: Option<&Path>, added: Option<(&Path, SharedInode)>) {
        let change = Change {
            folder: unix_path(dir).into(),
            removed: removed.map(|path| unix_path(path).into()),
            added: added.map(|(path, inode)| (unix_path(path).into(), inode)),
        };
        change.apply(&mut self.files);
        self.unsynced.push(change);
    }

    pub fn create(&mut self, path: &Path) -> io::Result<SharedInode> {
        let path = &*unix_path(path);
        self.check_folder(parent(path))?;
        if self.files.contains_key(path) || self.folders.contains(path) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let inode = SharedInode::default();
        self.change(parent(path), None, Some((path, inode.clone())));
        Ok(inode)
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        self.check_folder(parent(to))?;
        let inode = self.file(from)?;
        self.change(parent(to), Some(from), Some((to, inode)));
        Ok(())
    }

    pub fn remove(&mut self, path: &Path) -> io::Result<()> {
        self.file(path)?;
        self.change(parent(path), Some(path), None);
        Ok(())
    }

    pub fn create_folders(&mut self, dir: &Path) {
        for folder in unix_path(dir).ancestors() {
            if self.folders.insert(folder.to_owned()) {
                self.sync(parent(folder));
            }
        }
    }

    pub fn remove_folder(&mut self, dir: &Path) {
        let dir = &*unix_path(dir);
        for change in self.unsynced.iter_mut().filter(|change| change.folder.starts_with(dir)) {
            change.folder = parent(dir).to_owned();
        }
        let inside: Vec<_> = self.files.keys().filter(|p| p.starts_with(dir)).cloned().collect();
        inside.iter().for_each(|path| self.change(parent(dir), Some(path), None));
        self.folders.retain(|folder| !folder.starts_with(dir));
    }

    pub fn sync(&mut self, dir: &Path) {
        let dir = &*unix_path(dir);
        for change in std::mem::take(&mut self.unsynced) {
            if change.folder != dir {
                self.unsynced.push(change);
                continue;
            }
            // An earlier move to another folder can't take away the file that has its old name now.
            let added = change.added.as_ref().map(|(path, _)| path);
            for earlier in &mut self.unsynced {
                earlier.removed.take_if(|path| Some(&*path) == added);
            }
            change.apply(&mut self.durable);
        }
    }

    pub fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        let keep = survival_odds(rng);
        for change in self.unsynced.drain(..).filter(|_| rng.random_bool(keep)) {
            change.apply(&mut self.durable);
        }
        self.files.clone_from(&self.durable);
        for (path, inode) in &self.files {
            inode.lock().lose_power(rng);
            self.folders.extend(parent(path).ancestors().map(Path::to_owned));
        }
    }

    /// What a backup program would read, all of it durable.
    pub fn copy(&self) -> Tree {
        let copy_of = |(path, inode): (&PathBuf, &SharedInode)| {
            let mut copy = Inode::default();
            copy.write(0, &inode.lock().cached);
            copy.sync();
            (path.clone(), Arc::new(Mutex::new(copy)))
        };
        let files: Names = self.files.iter().map(copy_of).collect();
        Tree { durable: files.clone(), files, folders: self.folders.clone(), unsynced: Vec::new() }
    }
}
