//! The files that the cloud has yet to confirm. Like captures, they have no other copy.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::Disk;
use cellsync_host::files::{if_found, remove};
use cellsync_protocol::check_name;
use cellsync_protocol::files::{FileName, MAX_TABLET_FILE_BYTES};
use cellsync_sync::Outgoing;

use super::{FILES, Files, OUT, Reading, read};
use crate::{Error, Result};

/// A file is written under this name, and renamed once it is durable.
const DRAFT: &str = "draft";

/// Windows would drop a dot that ends a region's name, so that doesn't come last.
fn entry_of((name, region, held_through): &Outgoing) -> String {
    match *held_through {
        0 => format!("{name}.{region}.out"),
        number => format!("{name}-{number}.{region}.out"),
    }
}

fn parse_entry(entry: &str) -> Option<Outgoing> {
    let (name, region) = entry.strip_suffix(".out")?.split_once('.')?;
    let (name, held_through) = match name.split_once('-') {
        Some((name, number)) => (name, number.parse().ok()?),
        None => (name, 0),
    };
    check_name(region).ok().and(Some((name.parse().ok()?, region.into(), held_through)))
}

fn describe_damage(path: &Path) -> String {
    format!("{} is damaged, so it can't be sent: save it again, or remove it", path.display())
}

impl Files {
    fn outgoing_path(&self, file: &Outgoing) -> PathBuf {
        self.root.join(OUT).join(entry_of(file))
    }

    /// Queues the files that aren't queued yet, such as those that were away for a while.
    pub fn load_outbox(&self) -> Result<()> {
        let _changing = self.outbox.lock();
        let files = self.list(OUT)?.into_iter().filter_map(|entry| parse_entry(&entry));
        let mut queue = self.queues.outgoing.lock();
        for file in files {
            if !queue.contains(&file) {
                queue.push_back(file);
            }
        }
        Ok(())
    }

    /// Saves a file for `region`, durably.
    pub fn put(&self, bytes: &[u8], region: Arc<str>, held_through: u64) -> Result<FileName> {
        if bytes.len() > MAX_TABLET_FILE_BYTES {
            return Err(Error::Invalid(format!(
                "the file has {} bytes, but a tablet's may have {MAX_TABLET_FILE_BYTES} at most",
                bytes.len()
            )));
        }
        let (name, folder) = (FileName::of(bytes), self.root.join(OUT));
        let (_changing, draft) = (self.outbox.lock(), folder.join(DRAFT));
        // A second save replaces the first, which still says whether the file may be shared.
        let next = self.queues.outgoing.lock().keys((name, region.clone(), 0)..).next().cloned();
        let earlier = next.filter(|file| file.0 == name && file.1 == region);
        let file = earlier.unwrap_or((name, region, held_through));
        if_found(self.disk.remove_file(&draft))?;
        self.make_room(bytes.len() as u64, None)?;
        self.make_folder(OUT)?;
        // A copy that is there already may be damaged, or may never have been synced.
        let save = || {
            let written = self.disk.create(&draft)?;
            written.write_at(0, bytes)?;
            written.sync()?;
            drop(written);
            self.disk.rename(&draft, &self.outgoing_path(&file))
        };
        save().inspect_err(|_| _ = self.disk.remove_file(&draft))?;
        self.queues.outgoing.lock().push_back(file.clone());
        self.queues.have_grown.notify_waiters();
        self.disk.sync_dir(&folder)?;
        Ok(file.0)
    }

    /// An outgoing file with this name, for whichever region.
    pub(super) fn outgoing_named(&self, name: FileName) -> Option<Outgoing> {
        let queue = self.queues.outgoing.lock();
        queue.keys((name, Arc::default(), 0)..).next().filter(|file| file.0 == name).cloned()
    }

    /// Its bytes, unless it is missing or damaged.
    pub fn read_unconfirmed(&self, name: FileName) -> Result<Option<Vec<u8>>> {
        let Some(file) = self.outgoing_named(name) else { return Ok(None) };
        Ok(match read(&*self.disk, &self.outgoing_path(&file), name)? {
            Reading::Sound(bytes) => Some(bytes),
            Reading::Damaged | Reading::Missing => None,
        })
    }

    /// A damaged file stays, since the disk may read it right another time.
    pub fn read_to_send(&self, file: &Outgoing) -> Result<Option<Vec<u8>>> {
        let (_changing, path) = (self.outbox.lock(), self.outgoing_path(file));
        match read(&*self.disk, &path, file.0)? {
            Reading::Sound(bytes) => Ok(Some(bytes)),
            Reading::Damaged => Err(Error::Damaged(describe_damage(&path))),
            // Its volume may be away. Only a file that is gone from its folder was removed on purpose.
            Reading::Missing if if_found(self.disk.list(&self.root.join(OUT)))?.is_none() => {
                Err(Error::Damaged(format!(
                    "the folder of {} is missing: put it back, or make it anew to give its files up",
                    path.display()
                )))
            }
            Reading::Missing => {
                self.queues.outgoing.lock().remove(file);
                Ok(None)
            }
        }
    }

    /// Drops a confirmed file, and keeps a copy in the cache so that its tablet can still show it.
    ///
    /// A power loss could undo a rename, and bring what the cache had made of the file back as unconfirmed.
    pub fn confirm(&self, file: &Outgoing, is_wiped: impl Fn() -> bool) -> Result<()> {
        let path = self.outgoing_path(file);
        if let Ok(Reading::Sound(bytes)) = read(&*self.disk, &path, file.0) {
            // The cloud has it, so a full disk is no reason to keep it pending.
            _ = self.keep_copy(file.0, &bytes, is_wiped);
        }
        let _changing = self.outbox.lock();
        remove(&*self.disk, &path)?;
        self.queues.outgoing.lock().remove(file);
        // It must not be sent again after a wipe, or after the office has deleted it.
        Ok(self.disk.sync_dir(&self.root.join(OUT))?)
    }
}

/// Describes each outgoing file of the closed device in `dir` that is damaged.
pub fn verify(disk: &dyn Disk, dir: &Path) -> Result<Vec<String>> {
    let (folder, mut faults) = (dir.join(FILES).join(OUT), Vec::new());
    for entry in if_found(disk.list(&folder))?.unwrap_or_default() {
        let Some((name, ..)) = parse_entry(&entry) else { continue };
        if matches!(read(disk, &folder.join(&entry), name)?, Reading::Damaged) {
            faults.push(describe_damage(&folder.join(entry)));
        }
    }
    Ok(faults)
}
