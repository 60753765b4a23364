//! Locks on folders, which end with the process that took them.
//!
//! An `flock` lasts while any process has its descriptor. So a forked child closes the ones that it
//! inherits, or it would keep a killed app's folder locked.

use std::cell::Cell;
use std::os::fd::{AsRawFd, RawFd};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, Once, PoisonError};
use std::{fs, io, process};

use rustix::fs::{FlockOperation, flock};

/// The locked folders. It is the standard mutex, which a child can unlock with no other's help.
static FOLDERS: Mutex<Vec<fs::File>> = Mutex::new(Vec::new());

thread_local! {
    /// Held across a fork, so that the child finds every descriptor in the list.
    static FORKING: Cell<Option<MutexGuard<'static, Vec<fs::File>>>> = const { Cell::new(None) };
}

fn folders() -> MutexGuard<'static, Vec<fs::File>> {
    FOLDERS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct FolderLock {
    descriptor: RawFd,
    process: u32,
}

impl FolderLock {
    pub fn take(dir: &Path) -> io::Result<FolderLock> {
        static WATCH_FORKS: Once = Once::new();
        WATCH_FORKS.call_once(watch_forks);
        let mut folders = folders();
        let folder = super::open(dir, false)?;
        // The standard library's `try_lock` always fails on Android.
        flock(&folder, FlockOperation::NonBlockingLockExclusive)?;
        let lock = FolderLock { descriptor: folder.as_raw_fd(), process: process::id() };
        folders.push(folder);
        Ok(lock)
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        // In a child, that number may by now be another folder's.
        if self.process != process::id() {
            return;
        }
        for folder in folders().extract_if(.., |folder| folder.as_raw_fd() == self.descriptor) {
            // A child that was just started may not have closed its copy yet.
            let _ = flock(&folder, FlockOperation::Unlock);
        }
    }
}

#[allow(unsafe_code)]
fn watch_forks() {
    extern "C" fn before() {
        let _ = FORKING.try_with(|held| held.set(Some(folders())));
    }
    extern "C" fn in_parent() {
        let _ = FORKING.try_with(Cell::take);
    }
    extern "C" fn in_child() {
        if let Ok(Some(mut folders)) = FORKING.try_with(Cell::take) {
            folders.clear();
        }
    }
    // SAFETY: the child's handler only closes descriptors and unlocks a mutex that it holds.
    unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
}
