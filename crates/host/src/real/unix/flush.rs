//! Getting a synced file out of the drive's own cache.
//!
//! Many Android devices mount f2fs with `fsync_mode=nobarrier`. There `fsync` hands the data to the
//! drive and sends no flush (`f2fs_do_sync_file` in Linux's `fs/f2fs/file.c`). But syncing a folder
//! writes a checkpoint, if any metadata is dirty, and a checkpoint does flush.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use parking_lot::Mutex;
use rustix::fs::{major, minor};

/// What makes a mounted file system flush the drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flush {
    OnSync,
    OnCheckpoint,
    Never,
}

impl Flush {
    /// That of the file system which holds a file. The mount table is read once for each.
    fn of(file: &fs::Metadata) -> Flush {
        static KNOWN: Mutex<BTreeMap<u64, Flush>> = Mutex::new(BTreeMap::new());
        *KNOWN.lock().entry(file.dev()).or_insert_with(|| {
            let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
            let device = format!("{}:{}", major(file.dev() as _), minor(file.dev() as _));
            Flush::in_mount_table(&String::from_utf8_lossy(&table), &device)
        })
    }

    fn in_mount_table(table: &str, device: &str) -> Flush {
        let line = table.lines().find(|line| line.split(' ').nth(2) == Some(device));
        let options = line.and_then(|line| line.rsplit(' ').next()).unwrap_or_default();
        let has = |wanted| options.split(',').any(|option| option == wanted);
        if has("nobarrier") || has("barrier=0") {
            Flush::Never
        } else if has("fsync_mode=nobarrier") {
            Flush::OnCheckpoint
        } else {
            Flush::OnSync
        }
    }
}

pub fn can_flush(dir: &Path) -> bool {
    fs::metadata(dir).map_or(true, |folder| Flush::of(&folder) != Flush::Never)
}

/// Makes the writes to `file`, which is or was at `path`, durable.
pub fn sync(file: &fs::File, path: &Path) -> io::Result<()> {
    file.sync_data()?;
    if Flush::of(&file.metadata()?) != Flush::OnCheckpoint {
        return Ok(());
    }
    // An overwrite in place may leave no metadata dirty. Setting an attribute always does.
    file.set_permissions(file.metadata()?.permissions())?;
    fs::File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mount_options_of_a_device_say_when_it_is_flushed() {
        let table = "\
            21 1 254:4 / / ro,relatime shared:1 - ext4 /dev/block/dm-4 ro,seclabel\n\
            90 21 254:41 / /data rw,noatime shared:40 - f2fs /dev/block/dm-41 rw,lazytime,barrier,fsync_mode=nobarrier,discard\n\
            91 21 8:1 / /a\\040nobarrier rw - f2fs /dev/sda1 rw,barrier,fsync_mode=posix\n\
            92 21 8:2 / /b rw - f2fs /dev/sda2 rw,nobarrier,fsync_mode=nobarrier\n\
            93 21 8:3 / /c rw - ext4 /dev/sda3 rw,nobarrier";
        let found = ["254:4", "254:41", "8:1", "8:2", "8:3", "9:9"]
            .map(|device| Flush::in_mount_table(table, device));
        use Flush::*;
        assert_eq!(found, [OnSync, OnCheckpoint, OnSync, Never, Never, OnSync]);
    }
}
