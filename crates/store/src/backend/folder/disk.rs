//! The folder store's calls of the file system. They all block.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{
    DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown, lchown,
};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_host::Host;
use cellsync_host::files::if_found;
use object_store::PutPayload;
use parking_lot::Mutex;

use crate::backend::EXPOSED_AUTHORITY;
use crate::store::{AUTHORITY, IDENTITY, Store};

/// No write takes this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);
/// What earlier releases stored at the top of the folder, open to all users.
const ONCE_OPEN: [&str; 12] = [
    "audit",
    "control",
    "epochs",
    "health",
    "jobs",
    "nodes",
    "probes",
    "published",
    "regions",
    "salt",
    "tls",
    "uploads",
];

/// The folder that a store lies in. It may have other things, such as `lost+found`, so its own
/// mode is left alone, and each of the store's entries in it is for its owner alone.
#[derive(Debug)]
pub(super) struct Root {
    pub(super) path: PathBuf,
    has_had_identity: AtomicBool,
    /// Which folder it was at first. That alone tells a backup, which has no identity, from another.
    inode: Option<(u64, u64)>,
    /// The folder's user and group, if this process is root's and the folder is not. Nodes run as those.
    owner: Option<(u32, u32)>,
    /// The folders whose names this process has synced.
    durable: Mutex<HashSet<PathBuf>>,
    /// How a folder is synced. No real disk fails on demand, so tests put their own here.
    pub(super) sync: fn(&Path) -> io::Result<()>,
    /// The same for a listing's look at a file.
    pub(super) stat: fn(&Path) -> io::Result<fs::Metadata>,
}

impl Root {
    /// `path` must be canonical.
    pub fn new(path: PathBuf) -> Root {
        let (has_had_identity, durable) = Default::default();
        let inode = inode_of(&path);
        let owner = path.metadata().ok().map(|it| (it.uid(), it.gid()));
        Root {
            owner: owner.filter(|&(user, _)| user != 0 && rustix::process::geteuid().is_root()),
            path,
            has_had_identity,
            inode,
            durable,
            sync: |folder| File::open(folder)?.sync_all(),
            stat: |file| fs::metadata(file),
        }
    }

    /// Closes what an earlier release left open.
    pub fn close_to_others(&self) -> io::Result<()> {
        if !["control", "tls"].iter().any(|name| self.path.join(name).is_dir()) {
            return Ok(());
        }
        // First, as closing the folders removes the only other sign.
        if self.is_open_to_others(AUTHORITY) {
            let mark = self.path.join(EXPOSED_AUTHORITY);
            // That of a backup has content, so that it stays when the live store's is removed.
            let is_backup = self.path.join(Store::UNRESTORED_MARK).exists();
            fs::write(&mark, if is_backup { "in a backup" } else { "" })?;
            mark.parent().map_or(Ok(()), self.sync)?;
        }
        for path in ONCE_OPEN.map(|name| self.path.join(name)).iter().filter(|path| path.exists()) {
            let mode = path.metadata()?.permissions().mode();
            if mode & 0o077 != 0 {
                fs::set_permissions(path, Permissions::from_mode(mode & !0o077))?;
            }
        }
        Ok(())
    }

    /// Whether the object exists, and users beyond its owner and its group may reach and read it.
    fn is_open_to_others(&self, name: &str) -> bool {
        let allows =
            |path: &Path, bits| path.metadata().is_ok_and(|it| it.permissions().mode() & bits != 0);
        let path = self.path.join(name);
        allows(&path, 0o004)
            && path
                .ancestors()
                .skip(1)
                .take_while(|it| it.starts_with(&self.path))
                .all(|folder| allows(folder, 0o001))
    }

    /// Fails while the store is away, as when its volume is unmounted and an empty folder shows.
    pub fn check_present(&self) -> io::Result<()> {
        let has_identity = self.path.join(IDENTITY).try_exists()?;
        let had_identity = self.has_had_identity.fetch_or(has_identity, Relaxed);
        match has_identity
            || (!had_identity && inode_of(&self.path).is_some_and(|now| Some(now) == self.inode))
        {
            true => Ok(()),
            false => Err(io::Error::other(format!("the store in {:?} has gone", self.path))),
        }
    }

    /// Stores an object durably, and says whether it did: without `replace` the name must be free.
    ///
    /// A new name keeps its draft as a second link until its folder is synced. That tells a reader
    /// to make the sync itself, whether the writer is slow, was killed or met an error.
    pub fn put(&self, path: &Path, bytes: &PutPayload, replace: bool) -> io::Result<bool> {
        let folder = path.parent().unwrap_or(&self.path);
        self.check_present()?;
        self.create_folder(folder)?;
        let (mut file, draft) = self.create_draft(path)?;
        let written = bytes.iter().try_for_each(|chunk| file.write_all(chunk));
        let named = written.and_then(|()| file.sync_all()).and_then(|()| match replace {
            true => fs::rename(&draft, path),
            false => fs::hard_link(&draft, path),
        });
        if let Err(error) = named {
            _ = fs::remove_file(&draft);
            return if error.kind() == ErrorKind::AlreadyExists { Ok(false) } else { Err(error) };
        }
        (self.sync)(folder)?;
        if !replace {
            // One that stays is swept.
            _ = fs::remove_file(&draft);
        }
        self.check_present().map(|()| true)
    }

    /// One that exists may still lack its sync, as whoever made it may have failed just then.
    fn create_folder(&self, folder: &Path) -> io::Result<()> {
        let Some(parent) = folder.parent().filter(|_| folder != self.path) else { return Ok(()) };
        if self.durable.lock().contains(folder) && folder.is_dir() {
            return Ok(());
        }
        self.create_folder(parent)?;
        match DirBuilder::new().mode(self.mode_in(parent, 0o777)).create(folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists && folder.is_dir() => {}
            created => {
                created?;
                self.hand_over(|user, group| lchown(folder, user, group));
            }
        }
        (self.sync)(parent)?;
        self.durable.lock().insert(folder.into());
        Ok(())
    }

    /// A new file `NAME#N`, which no listing of the store shows.
    ///
    /// It is locked while it is open, which keeps it from being swept. An earlier release sweeps it
    /// all the same, so no other draft ever has its name: its writer then fails, and doesn't link a
    /// rival's bytes as its own.
    fn create_draft(&self, path: &Path) -> io::Result<(File, PathBuf)> {
        let mode = self.mode_in(path.parent().unwrap_or(&self.path), 0o666);
        loop {
            let mut draft = path.as_os_str().to_owned();
            draft.push(format!("#{}", u64::from_le_bytes(Host::real().random())));
            let file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
            // A sweep may have come between the two.
            if !is_locked_by_another(&file) && file.metadata()?.nlink() > 0 {
                self.hand_over(|user, group| fchown(&file, user, group));
                return Ok((file, draft.into()));
            }
        }
    }

    /// Gives something new to the store's owner. A file system that refuses decides on owners by itself.
    fn hand_over(&self, chown: impl FnOnce(Option<u32>, Option<u32>) -> io::Result<()>) {
        if let Some((user, group)) = self.owner
            && let Err(error) = chown(Some(user), Some(group))
        {
            tracing::debug!(%error, "a new object stays root's");
        }
    }

    fn mode_in(&self, folder: &Path, usual: u32) -> u32 {
        if folder == self.path { usual & 0o700 } else { usual }
    }

    /// Removes the files that writers have left unfinished.
    pub fn sweep(&self, folder: &Path) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            // One that a wrong calendar dated in the future may hold a record that is due to go.
            let age = || {
                let age = entry.metadata().ok()?.modified().ok()?.elapsed();
                Some(age.unwrap_or_else(|ahead| ahead.duration()))
            };
            if is_own_draft(&entry.file_name()) && age().is_some_and(|age| age > ABANDONED_AFTER) {
                match self.remove_if_abandoned(&entry.path()) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    removed => removed?,
                }
            }
        }
        Ok(())
    }

    /// A date alone proves nothing, as this node's calendar may be wrong.
    fn remove_if_abandoned(&self, draft: &Path) -> io::Result<()> {
        let file = File::open(draft)?;
        if is_locked_by_another(&file) {
            return Ok(());
        }
        (self.sync)(draft.parent().unwrap_or(&self.path))?;
        fs::remove_file(draft)
    }
}

/// Durably removes the drafts of the objects with these `names`, but for those that are being written.
pub(super) fn remove_drafts(folder: &Path, names: &BTreeSet<String>) -> io::Result<()> {
    let Some(entries) = if_found(fs::read_dir(folder))? else { return Ok(()) };
    for entry in entries {
        let entry = entry?;
        if split_draft(&entry.file_name()).is_some_and(|(object, _)| names.contains(object))
            && if_found(File::open(entry.path()))?.is_some_and(|file| !is_locked_by_another(&file))
        {
            if_found(fs::remove_file(entry.path()))?;
            File::open(folder)?.sync_all()?;
        }
    }
    Ok(())
}

pub(super) fn is_draft(name: &OsStr) -> bool {
    split_draft(name).is_some()
}

/// Earlier releases numbered their drafts from 1, as a person might. Those that can hold records
/// are of objects whose names start with a number or a digest.
fn is_own_draft(name: &OsStr) -> bool {
    split_draft(name).is_some_and(|(object, number)| {
        let start = object.split('-').next().unwrap_or_default();
        number > u32::MAX.into() || u128::from_str_radix(start, 16).is_ok()
    })
}

fn split_draft(name: &OsStr) -> Option<(&str, u64)> {
    let (object, number) = name.to_str()?.rsplit_once('#')?;
    Some((object, number.parse().ok()?))
}

fn inode_of(folder: &Path) -> Option<(u64, u64)> {
    folder.metadata().ok().map(|found| (found.dev(), found.ino()))
}

/// Otherwise `file` holds the lock until it is closed, if its file system has locks.
fn is_locked_by_another(file: &File) -> bool {
    matches!(file.try_lock(), Err(TryLockError::WouldBlock))
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_backup_is_away_while_another_folder_has_its_place() {
        let dir = tempfile::tempdir().unwrap();
        let (path, volume) = (dir.path().join("backup"), dir.path().join("volume"));
        fs::create_dir(&path).unwrap();
        let root = Root::new(path.clone());
        fs::rename(&path, &volume).unwrap();
        fs::create_dir(&path).unwrap();
        assert!(root.put(&path.join("1"), &"".into(), true).is_err());
        fs::rename(&volume, &path).unwrap();
        root.check_present().unwrap();
    }

    #[test]
    fn a_sweep_takes_the_old_drafts_of_any_release_and_no_other_file() {
        let dir = tempfile::tempdir().unwrap();
        let root = Root::new(dir.path().into());
        let own = root.create_draft(&dir.path().join("acknowledged")).unwrap().1;
        let [old, foreign] = ["08081eaba52e9a92-3#1", "ticket#12"].map(|it| dir.path().join(it));
        for path in [&own, &old, &foreign] {
            let file = File::create(path).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_hours(48)).unwrap();
        }
        root.sweep(dir.path()).unwrap();
        assert_eq!([own, old, foreign].map(|path| path.exists()), [false, false, true]);
    }

    #[test]
    fn a_wrong_calendar_sweeps_no_draft_that_is_being_written() {
        let dir = tempfile::tempdir().unwrap();
        let root = Root::new(dir.path().into());
        let (file, draft) = root.create_draft(&dir.path().join("1")).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_hours(48)).unwrap();
        root.sweep(dir.path()).unwrap();
        assert!(draft.exists(), "its write will fail");
    }

    #[test]
    fn a_writer_whose_draft_a_wrong_calendar_has_swept_finds_no_rivals_in_its_place() {
        let error = Duration::from_hours(48);
        for date in [SystemTime::now() - error, SystemTime::now() + error] {
            let dir = tempfile::tempdir().unwrap();
            let (root, slot) = (Root::new(dir.path().into()), dir.path().join("1"));
            let (file, own) = root.create_draft(&slot).unwrap();
            file.set_modified(date).unwrap();
            file.unlock().unwrap();
            root.sweep(dir.path()).unwrap();
            root.create_draft(&slot).unwrap();
            assert!(!own.exists());
        }
    }
}
