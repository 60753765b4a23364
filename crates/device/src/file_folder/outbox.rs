//! The files that the cloud has yet to confirm. Like captures, they have no other copy.
//!
//! While there are any, an empty file beside the journal says so. That tells a folder which has gone
//! missing, or which a backup has left out, from one that was never made.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::Disk;
use cellsync_host::files::{if_found, insist, remove};
use cellsync_protocol::check_name;
use cellsync_protocol::files::{FileName, MAX_TABLET_FILE_BYTES};
use cellsync_sync::Outgoing;

use super::{FILES, Files, OUT, Reading, in_blocks, read};
use crate::context::logs_in;
use crate::disk::Claim;
use crate::{Error, Result};

/// A file is written under this name, and renamed once it is durable.
const DRAFT: &str = "draft";
/// The note's name. No region has such a one.
const NOTE: &str = "@unsent-files";
/// Marks a folder that a save had to make in the place of one that had files.
const LOST: &str = "lost";

/// Windows would drop a dot that ends a region's name, so that doesn't come last.
fn entry_of((name, region, mark): &Outgoing) -> String {
    match *mark {
        0 => format!("{name}.{region}.out"),
        number => format!("{name}-{number}.{region}.out"),
    }
}

fn parse_entry(entry: &str) -> Option<Outgoing> {
    let (name, region) = entry.strip_suffix(".out")?.split_once('.')?;
    let (name, mark) = match name.split_once('-') {
        Some((name, number)) => (name, number.parse().ok()?),
        None => (name, 0),
    };
    check_name(region).ok().and(Some((name.parse().ok()?, region.into(), mark)))
}

fn describe_damage(path: &Path) -> String {
    format!("{} is damaged, so it can't be sent: save it again, or remove it", path.display())
}

/// Describes the loss of the unsent files of the device in `dir`, if its folder shows one.
fn find_loss(disk: &dyn Disk, dir: &Path) -> io::Result<Option<String>> {
    let folder = dir.join(FILES).join(OUT);
    let is_noted = || disk.open_to_read(&logs_in(dir).join(NOTE)).is_ok();
    let remedy = match if_found(insist(|| disk.list(&folder)))? {
        None if is_noted() => "put it back, or make it anew to give its files up".into(),
        Some(names) if names.iter().any(|name| name == LOST) => {
            format!("put back any that you have, and remove the file `{LOST}` there")
        }
        _ => return Ok(None),
    };
    Ok(Some(format!("unsent files are missing with their folder {}: {remedy}", folder.display())))
}

impl Files {
    /// Describes unsent files that have gone missing with their folder.
    pub fn loss(&self) -> Option<String> {
        self.loss.lock().clone()
    }

    fn look_for_loss(&self) -> Result<bool> {
        let loss = find_loss(&*self.disk, &self.context.folder.0)?;
        let has_any = loss.is_some();
        *self.loss.lock() = loss;
        Ok(has_any)
    }

    /// Keeps the note for as long as files are unsent or missing.
    fn update_note(&self, is_durable: &mut bool) -> io::Result<()> {
        let logs = self.context.folder.logs();
        if self.queues.outgoing.lock().count() == 0 && self.loss.lock().is_none() {
            *is_durable = false;
            if self.disk.open_to_read(&logs.join(NOTE)).is_ok() {
                self.disk.remove_file(&logs.join(NOTE))?;
            }
        } else if !*is_durable {
            self.create_empty(&logs.join(NOTE))?;
            // The log may be on a card that is away, and a file can be saved all the same.
            *is_durable = if_found(self.disk.sync_dir(&logs))?.is_some();
        }
        Ok(())
    }

    fn create_empty(&self, path: &Path) -> io::Result<()> {
        match if_found(self.disk.create(path)) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => Ok(()),
        }
    }

    fn outgoing_path(&self, file: &Outgoing) -> PathBuf {
        self.root.join(OUT).join(entry_of(file))
    }

    /// Queues the files that aren't queued yet, such as those that were away for a while.
    pub fn load_outbox(&self) -> Result<()> {
        let mut is_noted = self.outbox.lock();
        self.look_for_loss()?;
        let files = self.list(OUT)?.into_iter().filter_map(|entry| parse_entry(&entry));
        let mut queue = self.queues.outgoing.lock();
        for file in files {
            if !queue.contains(&file) {
                queue.push_back(file);
            }
        }
        drop(queue);
        *self.unsent_bytes.lock() = None;
        // A disk that takes no writes must still send them.
        _ = self.update_note(&mut is_noted);
        Ok(())
    }

    /// What the files take, as far as the disk says.
    pub fn unsent_bytes(&self) -> u64 {
        *self.unsent_bytes.lock().get_or_insert_with(|| {
            let paths = self.list(OUT).into_iter().flatten().map(|it| self.root.join(OUT).join(it));
            paths.filter_map(|path| self.size_of(&path).ok()?).map(in_blocks).sum()
        })
    }

    /// Saves a file for `region`, durably.
    pub fn put(&self, bytes: &[u8], region: Arc<str>, mark: u64) -> Result<FileName> {
        if bytes.len() > MAX_TABLET_FILE_BYTES {
            return Err(Error::Invalid(format!(
                "the file has {} bytes, but a tablet's may have {MAX_TABLET_FILE_BYTES} at most",
                bytes.len()
            )));
        }
        let (name, folder) = (FileName::of(bytes), self.root.join(OUT));
        let (mut is_noted, draft) = (self.outbox.lock(), folder.join(DRAFT));
        // A second save replaces the first, which still says whether the file may be shared.
        let next = self.queues.outgoing.lock().keys((name, region.clone(), 0)..).next().cloned();
        let earlier = next.filter(|file| file.0 == name && file.1 == region);
        let is_new = earlier.is_none();
        let file = earlier.unwrap_or((name, region, mark));
        if_found(self.disk.remove_file(&draft))?;
        let size = in_blocks(bytes.len() as u64);
        self.context.budget.admit(Claim::UnsentFile, size)?;
        let is_in_doubt = self.loss().is_some() || self.disk.free_bytes(&folder).is_err();
        let is_lost = is_in_doubt && self.look_for_loss()?;
        self.make_folder(OUT)?;
        if is_lost {
            self.create_empty(&folder.join(LOST))?;
            self.look_for_loss()?;
        }
        // A copy that is there already may be damaged, or may never have been synced.
        let save = || {
            let written = self.disk.create(&draft)?;
            written.write_at(0, bytes)?;
            written.sync()?;
            drop(written);
            self.disk.rename(&draft, &self.outgoing_path(&file))
        };
        save().inspect_err(|_| _ = self.disk.remove_file(&draft))?;
        self.unsent_bytes.lock().iter_mut().filter(|_| is_new).for_each(|all| *all += size);
        self.queues.outgoing.lock().push_back(file.clone());
        self.queues.have_grown.notify_waiters();
        self.disk.sync_dir(&folder)?;
        self.update_note(&mut is_noted)?;
        Ok(file.0)
    }

    /// Has all the files go to `region`, durably.
    pub fn redirect(&self, region: &Arc<str>, mark: u64) -> Result<()> {
        let _changing = self.outbox.lock();
        let files = self.list(OUT)?.into_iter().filter_map(|entry| parse_entry(&entry));
        let misled = Vec::from_iter(files.filter(|file| file.1 != *region));
        for file in &misled {
            let right = (file.0, region.clone(), mark);
            self.disk.rename(&self.outgoing_path(file), &self.outgoing_path(&right))?;
            let mut queue = self.queues.outgoing.lock();
            queue.remove(file);
            queue.push_back(right);
            drop(queue);
            *self.unsent_bytes.lock() = None;
        }
        if !misled.is_empty() {
            self.disk.sync_dir(&self.root.join(OUT))?;
        }
        Ok(())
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

    /// Drops a confirmed file, and keeps a copy in the cache so that its tablet can still show it,
    /// unless the office `has_deleted` it.
    ///
    /// A power loss could undo a rename, and bring what the cache had made of the file back as unconfirmed.
    pub fn confirm(
        &self,
        file: &Outgoing,
        has_deleted: bool,
        is_wiped: impl Fn() -> bool,
    ) -> Result<()> {
        let path = self.outgoing_path(file);
        if has_deleted {
            self.settle_cached(file.0, true)?;
        } else if let Ok(Reading::Sound(bytes)) = read(&*self.disk, &path, file.0) {
            // The cloud has it, so a full disk is no reason to keep it pending.
            _ = self.keep_copy(file.0, &bytes, is_wiped);
        }
        let mut is_noted = self.outbox.lock();
        let size = in_blocks(self.size_of(&path).ok().flatten().unwrap_or(0));
        remove(&*self.disk, &path)?;
        self.unsent_bytes.lock().iter_mut().for_each(|all| *all = all.saturating_sub(size));
        self.queues.outgoing.lock().remove(file);
        // It must not be sent again after a wipe, or after the office has deleted it.
        self.disk.sync_dir(&self.root.join(OUT))?;
        // A note too many does no harm while the folder is there.
        _ = self.update_note(&mut is_noted);
        Ok(())
    }
}

/// Describes each outgoing file of the closed device in `dir` that is damaged, and any loss of them all.
pub fn verify(disk: &dyn Disk, dir: &Path) -> Result<Vec<String>> {
    let (folder, mut faults) = (dir.join(FILES).join(OUT), Vec::from_iter(find_loss(disk, dir)?));
    for entry in if_found(disk.list(&folder))?.unwrap_or_default() {
        let Some((name, ..)) = parse_entry(&entry) else { continue };
        if matches!(read(disk, &folder.join(&entry), name)?, Reading::Damaged) {
            faults.push(describe_damage(&folder.join(entry)));
        }
    }
    Ok(faults)
}
