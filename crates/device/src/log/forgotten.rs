//! The keys of the adds that a log no longer has, so that a delete can still find their region.
//!
//! The file is a row of sealed lists, with 32 bits of each key's hash. The ledger knows its length.

use std::collections::HashSet;

use cellsync_codec::Key;

use super::Log;
use crate::{Result, files, sealed};

const NAME: &str = "forgotten";

impl Log {
    /// Durably adds `keys` after the first `len` bytes, and returns the new length.
    pub fn note_forgotten(&self, len: u64, keys: &[Key]) -> Result<u64> {
        let prints = Vec::from_iter(keys.iter().map(|key| (key.0 as u32).to_le_bytes()));
        let mut bytes = Vec::new();
        sealed::seal_onto(&prints, len, &mut bytes);
        let file = files::open_or_create(&*self.disk, &self.dir.join(NAME))?;
        file.write_at(len, &bytes)?;
        file.sync()?;
        // The ledger's save may not sync the folder.
        self.disk.sync_dir(&self.dir)?;
        Ok(len + bytes.len() as u64)
    }

    /// Those of `keys` that the first `len` bytes may have. If they are damaged, that is all.
    pub fn among_forgotten(&self, len: u64, keys: Vec<Key>) -> Result<HashSet<Key>> {
        let bytes = files::if_readable(files::read(&*self.disk, &self.dir.join(NAME)))?;
        let bytes = bytes.flatten().unwrap_or_default();
        let mut unseen: HashSet<u32> = keys.iter().map(|key| key.0 as u32).collect();
        let mut offset = 0;
        while (offset as u64) < len {
            let list = sealed::unseal::<Vec<[u8; 4]>>(&bytes[offset..], offset as u64)?;
            let Some((prints, bytes)) = list else { return Ok(keys.into_iter().collect()) };
            prints.into_iter().for_each(|print| _ = unseen.remove(&u32::from_le_bytes(print)));
            offset += bytes;
        }
        Ok(keys.into_iter().filter(|key| !unseen.contains(&(key.0 as u32))).collect())
    }
}
