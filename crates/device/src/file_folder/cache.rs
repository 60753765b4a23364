//! The files that can be fetched again, and those that are being fetched.
//!
//! Nothing here needs to be durable but a wanted name and a wipe, as each read checks the hash.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use cellsync_host::File;
use cellsync_host::files::{if_found, open_or_replace, remove};
use cellsync_protocol::files::{FileName, MAX_FILE_BYTES, PIECE_BYTES};
use cellsync_sync::{Arrival, Wanted};

use super::{CACHE, Files, Reading, WANTED, in_blocks, read};
use crate::disk::Claim;
use crate::{Error, Result};

/// The most names that wait. Past that, those that would be asked for last are forgotten.
pub const MAX_WANTED_FILES: usize = 10_000;
/// An eviction reads the whole folder, so it frees this part of the cache beyond what is needed.
const SLACK_DIVISOR: u64 = 10;

/// When each file was last read or saved since the open. The others are evicted first.
#[derive(Debug, Default)]
pub struct Uses {
    last: BTreeMap<FileName, u64>,
    count: u64,
}

impl Uses {
    fn note(&mut self, name: FileName) {
        self.count += 1;
        self.last.insert(name, self.count);
    }
}

impl Files {
    /// A cached file's bytes. One that is damaged is dropped, and is wanted again.
    pub fn read_cached(&self, name: FileName) -> Result<Option<Vec<u8>>> {
        let path = self.path(CACHE, name);
        match read(&*self.disk, &path, name)? {
            Reading::Sound(bytes) => {
                self.uses.lock().note(name);
                return Ok(Some(bytes));
            }
            Reading::Damaged if self.context.is_plain => _ = remove(&*self.disk, &path),
            // If that fails, the next read finds the same damage.
            Reading::Damaged => _ = self.want_in_place_of_damaged(name),
            Reading::Missing => {}
        }
        Ok(None)
    }

    /// The cached file is the only record that its name was wanted, so it goes last.
    fn want_in_place_of_damaged(&self, name: FileName) -> Result<()> {
        self.make_folder(WANTED)?;
        self.create_parts(&[name])?;
        self.disk.sync_dir(&self.root.join(WANTED))?;
        let removed = remove(&*self.disk, &self.path(CACHE, name));
        self.enqueue(&[name])?;
        Ok(removed?)
    }

    pub(super) fn load_wanted(&self) -> Result<()> {
        let names = self.names_in(WANTED)?;
        if !names.is_empty() {
            let cached = BTreeSet::from_iter(self.names_in(CACHE)?);
            self.wanted_again.lock().extend(names.iter().filter(|name| cached.contains(name)));
        }
        let mut queue = self.queues.wanted.lock();
        names.into_iter().for_each(|name| queue.push_back(name));
        Ok(())
    }

    /// How many wanted files have yet to arrive.
    pub fn lacking_count(&self) -> usize {
        let all = self.queues.wanted.lock().count();
        all.saturating_sub(self.wanted_again.lock().len())
    }

    /// Durably wants those of `names` that the device lacks, in this order and before all others.
    pub fn want(&self, names: &[FileName]) -> Result<()> {
        let (mut lacking, mut new, mut cached) = (Vec::new(), 0, Vec::new());
        for &name in names {
            if self.size_of(&self.path(CACHE, name))?.is_some() {
                self.uses.lock().note(name);
                cached.push(name);
            } else if self.outgoing_named(name).is_none() {
                new += u64::from(!self.queues.wanted.lock().contains(&name));
                lacking.push(name);
            }
        }
        if new > 0 {
            self.context.budget.admit_files(Claim::CachedFile { keep: None }, 0, new)?;
            self.make_folder(WANTED)?;
        }
        self.create_parts(&lacking)?;
        self.enqueue(&lacking)?;
        // An earlier call for the same names may have failed before its sync.
        if !lacking.is_empty() {
            self.disk.sync_dir(&self.root.join(WANTED))?;
        }
        // A cached file stands for its want, and a download doesn't sync that folder.
        if !cached.is_empty() {
            self.disk.sync_dir(&self.root.join(CACHE))?;
            self.want_again(cached);
        }
        Ok(())
    }

    /// Has the cloud asked whether it has deleted these cached files, after all that are lacking.
    fn want_again(&self, mut names: Vec<FileName>) {
        let queue = self.queues.wanted.lock();
        names.retain(|name| !queue.contains(name));
        names.truncate(MAX_WANTED_FILES.saturating_sub(queue.count()));
        drop(queue);
        if names.is_empty() {
            return;
        }
        // Nothing is evicted for them. Without an inode, a name is asked about only in this open.
        if self.context.budget.has_names_for_files(names.len() as u64) {
            _ = self.make_folder(WANTED).and_then(|()| self.create_parts(&names));
        }
        self.wanted_again.lock().extend(&names);
        names.into_iter().for_each(|name| self.queues.wanted.lock().push_back(name));
        self.queues.have_grown.notify_waiters();
    }

    /// Ends the wait for word on a cached file, and durably drops one that the office has deleted.
    pub fn settle_cached(&self, name: FileName, is_deleted: bool) -> Result<()> {
        let (mut cached, path) = (self.cached_bytes.lock(), self.path(CACHE, name));
        match self.size_of(&path)? {
            Some(bytes) if is_deleted => {
                remove(&*self.disk, &path)?;
                *cached = cached.map(|all| all.saturating_sub(in_blocks(bytes)));
            }
            Some(_) => {}
            // It has been evicted meanwhile, or found damaged.
            None if !is_deleted => return Ok(()),
            None => return self.stop_wanting(name),
        }
        // Or a power loss could take both the copy and the want.
        self.disk.sync_dir(&self.root.join(CACHE))?;
        self.stop_wanting(name)
    }

    fn create_parts(&self, names: &[FileName]) -> Result<()> {
        for &name in names {
            match self.disk.create(&self.path(WANTED, name)) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    fn enqueue(&self, names: &[FileName]) -> Result<()> {
        names.iter().for_each(|name| _ = self.wanted_again.lock().remove(name));
        let mut queue = self.queues.wanted.lock();
        names.iter().rev().for_each(|&name| queue.push_front(name));
        let excess = queue.count().saturating_sub(MAX_WANTED_FILES);
        let forgotten = Vec::from_iter((0..excess).filter_map(|_| queue.pop_last()));
        drop(queue);
        self.queues.have_grown.notify_waiters();
        forgotten.into_iter().try_for_each(|name| self.stop_wanting(name))
    }

    fn stop_wanting(&self, name: FileName) -> Result<()> {
        self.queues.wanted.lock().remove(&name);
        self.wanted_again.lock().remove(&name);
        Ok(remove(&*self.disk, &self.path(WANTED, name))?)
    }

    pub fn prepare_piece(&self, name: FileName) -> Result<Wanted> {
        // It was wanted again, or a depot has copied it in meanwhile.
        if self.size_of(&self.path(CACHE, name))?.is_some() {
            return Ok(Wanted::Cached);
        }
        self.wanted_again.lock().remove(&name);
        self.context.budget.admit_files(Claim::CachedFile { keep: Some(name) }, PIECE_BYTES, 0)?;
        match if_found(open_or_replace(&*self.disk, &self.path(WANTED, name)))? {
            Some(part) => Ok(Wanted::From(part.size()?)),
            None => self.stop_wanting(name).map(|()| Wanted::NoLonger),
        }
    }

    pub fn write_piece(&self, name: FileName, offset: u64, bytes: &[u8]) -> Result<()> {
        let part = self.disk.open(&self.path(WANTED, name))?;
        // Its start has been evicted meanwhile.
        if part.size()? != offset {
            return Err(Error::DiskFull);
        }
        // After a failed write its end is in doubt, and may lie in a bad sector.
        Ok(part.write_at(offset, bytes).inspect_err(|_| _ = part.set_size(0))?)
    }

    pub fn finish_piece(
        &self,
        name: FileName,
        offset: u64,
        file_bytes: u64,
        is_wiped: impl Fn() -> bool,
    ) -> Result<Arrival> {
        let path = self.path(WANTED, name);
        if file_bytes > MAX_FILE_BYTES as u64 || in_blocks(file_bytes) > self.cache_bytes {
            return self.stop_wanting(name).map(|()| Arrival::TooLarge);
        }
        let part = self.disk.open(&path)?;
        let size = part.size()?;
        // A power loss would otherwise cost all of a long download, or leave a hole in the cache.
        part.sync()?;
        let added = in_blocks(size).saturating_sub(in_blocks(offset));
        if size < file_bytes {
            return self
                .add_to_count(&mut self.cached_bytes.lock(), added, name)
                .map(|()| Arrival::Part);
        }
        if !matches!(read(&*self.disk, &path, name)?, Reading::Sound(_)) {
            part.set_size(0)?;
            return Ok(Arrival::Damaged);
        }
        drop(part);
        let mut cached = self.cached_bytes.lock();
        if !is_wiped() {
            self.disk.rename(&path, &self.place_for(name)?)?;
        }
        self.stop_wanting(name)?;
        self.add_to_count(&mut cached, added, name).map(|()| Arrival::Whole)
    }

    /// Clears the way for a file in the cache, and gives its path.
    fn place_for(&self, name: FileName) -> Result<PathBuf> {
        self.uses.lock().note(name);
        self.make_folder(CACHE)?;
        remove(&*self.disk, &self.path(CACHE, name))?;
        Ok(self.path(CACHE, name))
    }

    /// Saves a whole file, if it fits.
    pub(super) fn keep_copy(
        &self,
        name: FileName,
        bytes: &[u8],
        is_wiped: impl Fn() -> bool,
    ) -> Result<()> {
        let size = in_blocks(bytes.len() as u64);
        if size > self.cache_bytes {
            return Ok(());
        }
        self.context.budget.admit(Claim::CachedFile { keep: None }, size)?;
        let mut cached = self.cached_bytes.lock();
        if is_wiped() {
            return Ok(());
        }
        let path = self.place_for(name)?;
        let save = |copy: Arc<dyn File>| copy.write_at(0, bytes).and_then(|()| copy.sync());
        self.disk.create(&path).and_then(save).inspect_err(|_| _ = self.disk.remove_file(&path))?;
        self.add_to_count(&mut cached, size, name)
    }

    /// Counts the `bytes` that have been saved of a file, and brings the cache back within its limit.
    fn add_to_count(&self, cached: &mut Option<u64>, bytes: u64, name: FileName) -> Result<()> {
        *cached = cached.map(|cached| cached + bytes);
        match cached.is_some_and(|cached| cached <= self.cache_bytes) {
            true => Ok(()),
            false => self.evict(cached, &|| true, Some(name)).map(drop),
        }
    }

    /// What can be evicted, as far as the disk says.
    pub fn cached_bytes(&self) -> u64 {
        let cached = &mut *self.cached_bytes.lock();
        if cached.is_none() {
            _ = self.evict(cached, &|| true, None);
        }
        cached.unwrap_or(0)
    }

    /// Evicts files, but for the one to `keep`, until that `is_enough`. Says whether it evicted any.
    pub fn give_way(&self, is_enough: &dyn Fn() -> bool, keep: Option<FileName>) -> Result<bool> {
        let cached = &mut *self.cached_bytes.lock();
        Ok(*cached != Some(0) && self.evict(cached, is_enough, keep)?)
    }

    /// Counts the cache anew, and evicts until it is within its limit and that `is_enough`.
    /// Unfinished downloads go last, and stay wanted.
    fn evict(
        &self,
        cached: &mut Option<u64>,
        is_enough: &dyn Fn() -> bool,
        keep: Option<FileName>,
    ) -> Result<bool> {
        let mut files = Vec::new();
        for folder in [CACHE, WANTED] {
            for name in self.names_in(folder)? {
                let bytes = in_blocks(self.size_of(&self.path(folder, name))?.unwrap_or(0));
                let last_use = self.uses.lock().last.get(&name).copied();
                files.extend((bytes > 0).then_some((folder == WANTED, last_use, name, bytes)));
            }
        }
        let total = cached.insert(files.iter().map(|&(.., bytes)| bytes).sum());
        let is_over = |total| total > self.cache_bytes || !is_enough();
        if !is_over(*total) {
            return Ok(false);
        }
        let before = *total;
        files.retain(|&(_, _, name, _)| Some(name) != keep);
        files.sort_unstable();
        let most = (*total).min(self.cache_bytes);
        let most = most - most / SLACK_DIVISOR;
        for (is_part, _, name, bytes) in files {
            if !is_over(*total) && (is_part || *total <= most) {
                break;
            }
            match is_part {
                true => if_found(self.disk.open(&self.path(WANTED, name)))?
                    .map_or(Ok(()), |part| part.set_size(0))?,
                false => remove(&*self.disk, &self.path(CACHE, name))?,
            }
            self.uses.lock().last.remove(&name);
            self.wanted_again.lock().remove(&name);
            *total -= bytes;
        }
        Ok(*total < before)
    }

    /// Durably erases the cache, and what has arrived of the files that stay wanted.
    pub fn empty_cache(&self) -> Result<()> {
        let cached = &mut *self.cached_bytes.lock();
        let again = std::mem::take(&mut *self.wanted_again.lock());
        again.into_iter().try_for_each(|name| self.stop_wanting(name))?;
        self.evict(cached, &|| false, None)?;
        if_found(self.disk.sync_dir(&self.root.join(CACHE)))?;
        Ok(())
    }

    /// Durably erases the cache and the wanted names.
    pub fn wipe(&self) -> Result<()> {
        let mut cached = self.cached_bytes.lock();
        *self.queues.wanted.lock() = Default::default();
        (*self.uses.lock(), *cached) = Default::default();
        self.wanted_again.lock().clear();
        self.made.lock().clear();
        if if_found(self.disk.list(&self.root))?.is_some() {
            remove(&*self.disk, &self.root.join(CACHE))?;
            remove(&*self.disk, &self.root.join(WANTED))?;
            self.disk.sync_dir(&self.root)?;
        }
        Ok(())
    }
}
