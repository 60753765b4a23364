//! Removing and replacing files that may be open or mapped.
//!
//! Windows may refuse to delete or replace such a file, or keep its name taken until the last handle
//! is closed. But it lets the file be renamed. So a file is moved aside first, and deleted from there.
//! Whoever next locks the folder finishes what a crash has interrupted.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::windows::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use windows_sys::Win32::Storage::FileSystem::{
    DELETE, FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_DELETE_ON_CLOSE, FILE_FLAG_OPEN_REPARSE_POINT,
};

use super::{call_on, call_on_file};
use crate::files::if_found;

pub const LOCK: &str = "~lock";
/// Ends the name of a file that is deleted once its last handle is closed.
const REMOVED: &str = "~removed";
/// Follows a file's own name while another takes its place.
const REPLACED: &str = "~replaced";

/// Held to write between the two renames of a replacement, so that no reader finds the name missing.
pub static REPLACING: RwLock<()> = RwLock::new(());

/// Whether a name is one of those above, which listings leave out. No region has a `~` in its name.
pub fn is_own_name(name: &str) -> bool {
    [LOCK, REMOVED, REPLACED].iter().any(|end| name.ends_with(end))
}

pub fn read_dir(dir: &Path) -> io::Result<Vec<io::Result<fs::DirEntry>>> {
    let _settled = REPLACING.read();
    call_on(&dir.join("*"), || Ok(fs::read_dir(dir)?.collect()))
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    match move_to(from, to) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied && to.is_file() => {
            replace_in_two_steps(from, to)
        }
        outcome => outcome,
    }
}

fn move_to(from: &Path, to: &Path) -> io::Result<()> {
    call_on_file(to, || fs::rename(from, to))
}

fn replace_in_two_steps(from: &Path, to: &Path) -> io::Result<()> {
    let _replacing = REPLACING.write();
    let mut old = to.to_owned();
    old.as_mut_os_string().push(REPLACED);
    move_to(to, &old)?;
    let outcome = move_to(from, to);
    settle_replacement(&old, to).and(outcome)
}

/// Removes the `old` file if the new one has come to `path`, and else puts it back.
fn settle_replacement(old: &Path, path: &Path) -> io::Result<()> {
    if !path.try_exists()? {
        return move_to(old, path);
    }
    // The replacement has taken place, and its caller must hear so.
    let _ = remove_file(old);
    Ok(())
}

pub fn remove_file(path: &Path) -> io::Result<()> {
    if call_on(path, || path.symlink_metadata())?.is_dir() {
        return Err(ErrorKind::IsADirectory.into());
    }
    discard(path, &places_beside(path))
}

pub fn remove_dir_all(dir: &Path) -> io::Result<()> {
    let kind = call_on(dir, || dir.symlink_metadata())?.file_type();
    if kind.is_file() {
        return Err(ErrorKind::NotADirectory.into());
    }
    remove_tree(dir, kind, &places_beside(dir))
}

/// It follows no link.
fn remove_tree(path: &Path, kind: fs::FileType, places: &[&Path]) -> io::Result<()> {
    if !kind.is_dir() {
        return discard(path, places);
    }
    for entry in read_dir(path)? {
        let entry = entry?;
        if_found(remove_tree(&entry.path(), entry.file_type()?, places))?;
    }
    call_on(path, || fs::remove_dir(path))
}

/// The folders where files from `path` can wait to be deleted, best first. A waiting file keeps its
/// folder from being removed, and the locked folder is the one that stays anyway.
fn places_beside(path: &Path) -> Vec<&Path> {
    let locked = path.ancestors().skip(1).find(|folder| folder.join(LOCK).exists());
    locked.into_iter().chain(path.parent()).collect()
}

/// Frees a file's name now, and its space once nothing has it open.
fn discard(path: &Path, places: &[&Path]) -> io::Result<()> {
    let name = format!("{:016x}{REMOVED}", getrandom::u64().map_err(io::Error::other)?);
    let mut names = places.iter().map(|folder| folder.join(&name));
    // A link may lead to another volume, and a full disk may have no room for a new name.
    let aside: Option<PathBuf> = names.find(|aside| move_to(path, aside).is_ok());
    delete_on_close(aside.as_deref().unwrap_or(path))
}

fn delete_on_close(path: &Path) -> io::Result<()> {
    let of_links = FILE_FLAG_OPEN_REPARSE_POINT | FILE_FLAG_BACKUP_SEMANTICS;
    let mut options = fs::File::options();
    options.access_mode(DELETE).custom_flags(FILE_FLAG_DELETE_ON_CLOSE | of_links);
    // The first way takes a file that is mapped, and the second one that is marked read-only.
    call_on(path, || options.open(path).map(drop).or_else(|_| fs::remove_file(path)))
}

/// Finishes the removals and replacements that a crash has left under `dir`.
pub fn recover(dir: &Path) -> io::Result<()> {
    /// Links are followed, since a log may be on a card, so this ends any loop of them.
    const DEPTH: usize = 8;
    let mut folders = vec![dir.to_owned()];
    for _ in 0..DEPTH {
        // The owner of a folder that can't be listed finds that out for itself.
        let listings =
            Vec::from_iter(folders.drain(..).filter_map(|folder| read_dir(&folder).ok()));
        for entry in listings.into_iter().flatten().flatten() {
            let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
            if let Some(own_name) = name.strip_suffix(REPLACED) {
                settle_replacement(&path, &path.with_file_name(own_name))?;
            } else if name.ends_with(REMOVED) {
                // The file only takes space, and may be waiting for a reader in this process.
                let _ = delete_on_close(&path);
            } else if entry.file_type().is_ok_and(|kind| !kind.is_file()) {
                folders.push(path);
            }
        }
    }
    Ok(())
}
