//! Empty files that hold inodes back, since a disk can run out of those with blocks to spare.
//! Earlier releases made folders, which serve as well.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cellsync_host::{Disk, files};

/// Enough to start a file of each kind in an index, after another app has won many races for them.
const SPARE_NAMES: usize = 48;
/// A disk that refuses a new name with so much free lacks inodes.
const AMPLE_BYTES: u64 = 8 << 10;

fn folder(device: &Path) -> PathBuf {
    device.join("reserve-names")
}

/// Takes as many as are missing, if the disk has them.
pub fn hold(disk: &dyn Disk, device: &Path) -> io::Result<()> {
    // A device's folder that is away must not be made again, or it couldn't be moved back.
    let make = |_| disk.list(device).and_then(|_| disk.create_dir_all(&folder(device)));
    let held = disk.list(&folder(device)).or_else(|error| make(error).map(|()| Vec::new()))?;
    let mut missing = (0..SPARE_NAMES).map(|it| it.to_string()).filter(|it| !held.contains(it));
    missing.try_for_each(|name| disk.create(&folder(device).join(name)).map(drop))
}

/// Runs `create`, and gives up one at a time for as long as it lacks inodes.
pub fn spend_on<T>(
    disk: &dyn Disk,
    device: &Path,
    has_spent: &AtomicBool,
    create: impl Fn() -> io::Result<T>,
) -> io::Result<T> {
    let give_up_one = || {
        let name = disk.list(&folder(device)).ok()?.pop()?;
        files::remove(disk, &folder(device).join(name)).ok()
    };
    for _ in 0..SPARE_NAMES {
        match create() {
            Err(error)
                if error.kind() == ErrorKind::StorageFull
                    && disk.free_bytes(device).is_ok_and(|free| free >= AMPLE_BYTES)
                    && give_up_one().is_some() =>
            {
                has_spent.store(true, Relaxed)
            }
            outcome => return outcome,
        }
    }
    create()
}

#[cfg(test)]
mod tests {
    use cellsync_host::MemoryDisk;

    use super::*;

    #[test]
    fn a_folder_that_is_away_is_not_made_again() {
        let (disk, device) = (MemoryDisk::new(0), Path::new("/tablet"));
        hold(&*disk, device).unwrap_err();
        disk.list(device).unwrap_err();
    }
}
