//! Lists beside a log that only grow. Each file is a row of sealed pieces, and the ledger knows its length.

use std::collections::HashSet;

use cellsync_codec::Key;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Log;
use crate::{Result, files, sealed};

/// 32 bits of the key of each add that the log no longer has, so that a delete can still find its region.
const FORGOTTEN: &str = "forgotten";
/// Two copies of what absent writes have missed, since they can't be taken back without it.
const MISSED: [&str; 2] = ["missed.a", "missed.b"];

impl Log {
    /// Durably adds `keys` after the first `len` bytes, and returns the new length.
    pub fn note_forgotten(&self, len: u64, keys: &[Key]) -> Result<u64> {
        let prints = Vec::from_iter(keys.iter().map(|key| (key.0 as u32).to_le_bytes()));
        self.extend_list(&[FORGOTTEN], len, &prints)
    }

    /// Those of `keys` that the first `len` bytes may have. If they are damaged, that is all.
    pub fn among_forgotten(&self, len: u64, keys: Vec<Key>) -> Result<HashSet<Key>> {
        let mut unseen: HashSet<u32> = keys.iter().map(|key| key.0 as u32).collect();
        let is_whole = self.read_list(&[FORGOTTEN], len, |prints: &[[u8; 4]]| {
            prints.iter().for_each(|&print| _ = unseen.remove(&u32::from_le_bytes(print)));
        })?;
        Ok(keys.into_iter().filter(|key| !is_whole || !unseen.contains(&(key.0 as u32))).collect())
    }

    /// Durably adds `events` after the first `len` bytes, and returns the new length.
    pub fn note_missed(&self, len: u64, events: &[impl Serialize]) -> Result<u64> {
        self.extend_list(&MISSED, len, events)
    }

    /// Passes the events of the first `len` bytes to `take`, and says whether all could be read.
    pub fn read_missed<T: DeserializeOwned>(
        &self,
        len: u64,
        take: impl FnMut(&[T]),
    ) -> Result<bool> {
        self.read_list(&MISSED, len, take)
    }

    pub fn remove_missed(&self) {
        MISSED.iter().for_each(|name| _ = self.disk.remove_file(&self.dir.join(name)));
    }

    fn extend_list(&self, copies: &[&str], len: u64, items: &[impl Serialize]) -> Result<u64> {
        let mut bytes = Vec::new();
        sealed::seal_onto(&items, len, &mut bytes);
        for name in copies {
            let file = files::open_or_create(&*self.disk, &self.dir.join(name))?;
            file.write_at(len, &bytes)?;
            file.sync()?;
        }
        // The ledger's save may not sync the folder.
        self.disk.sync_dir(&self.dir)?;
        Ok(len + bytes.len() as u64)
    }

    fn read_list<T: DeserializeOwned>(
        &self,
        copies: &[&str],
        len: u64,
        mut take: impl FnMut(&[T]),
    ) -> Result<bool> {
        let mut offset = 0;
        for name in copies {
            if offset >= len {
                break;
            }
            let bytes = files::if_readable(files::read(&*self.disk, &self.dir.join(name)))?;
            let bytes = bytes.flatten().unwrap_or_default();
            while let Some(rest) = bytes.get(offset as usize..).filter(|_| offset < len)
                && let Some((items, size)) = sealed::unseal::<Vec<T>>(rest, offset)?
            {
                take(&items);
                offset += size as u64;
            }
        }
        Ok(offset >= len)
    }
}
