//! What was downloaded for comparisons that can't be finished. A tablet that is online for minutes
//! every few days finds its version gone each time, and would otherwise never gain ground.
//!
//! Nothing here is trusted, and checksums aren't read. An anchor, a list of members or a record is
//! used only if it hashes to what the new version has. So an envelope that was cut is of use too: it
//! is filled up with zeros, which decode as empty items.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cellsync_host::Disk;
use cellsync_host::files::if_found;
use cellsync_protocol::{HEADER_BYTES, Kind, Message, sealed_len};
use serde::Deserialize;

use crate::Result;

/// The folder's name, among those of the steps.
pub(crate) const SPARE_DIR: &str = "spare";
const KINDS: [Kind; 3] = [Kind::AnchorList, Kind::MemberLists, Kind::RecordLists];
/// A header that claims more is taken to be damaged.
const MAX_FILE_BYTES: usize = 64 << 20;
/// Where a header has its kind.
const KIND_AT: usize = 5;

/// The folder of spare downloads.
#[derive(Clone, Debug)]
pub(crate) struct Spares {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
}

/// One of them.
#[derive(Clone, Debug)]
pub(crate) struct Spare {
    name: String,
    bytes: Bytes,
}

impl Spare {
    /// Its message, if it is of that kind and can be decoded.
    pub fn read<'a, M: Message + Deserialize<'a>>(&'a self) -> Option<M> {
        let (header, body) = self.bytes.split_at_checked(HEADER_BYTES)?;
        (header[KIND_AT] == M::KIND as u8).then(|| postcard::from_bytes(body).ok())?
    }
}

impl Spares {
    pub fn new(disk: Arc<dyn Disk>, parent: &Path) -> Spares {
        Spares { disk, dir: parent.join(SPARE_DIR) }
    }

    /// Takes a staged file over, or removes it if it is of no use or can't be kept.
    pub fn take(&self, path: &Path) -> Result<()> {
        if self.try_take(path).is_none() {
            if_found(self.disk.remove_file(path))?;
        }
        Ok(())
    }

    fn try_take(&self, path: &Path) -> Option<()> {
        let (file, mut header) = (self.disk.open(path).ok()?, [0; HEADER_BYTES]);
        file.read_at(0, &mut header).ok()?;
        KINDS.iter().find(|&&kind| kind as u8 == header[KIND_AT])?;
        let len = sealed_len(&header).ok().filter(|&len| len <= MAX_FILE_BYTES)?;
        file.set_size(len as u64).ok()?;
        self.disk.create_dir_all(&self.dir).ok()?;
        self.disk.rename(path, &self.dir.join(path.file_name()?)).ok()
    }

    /// All that can be read.
    pub fn load(&self) -> Vec<Spare> {
        let load = |name: String| {
            let file = self.disk.open(&self.dir.join(&name)).ok()?;
            Some(Spare { name, bytes: file.map(0..file.size().ok()?).ok()? })
        };
        self.disk.list(&self.dir).unwrap_or_default().into_iter().filter_map(load).collect()
    }

    /// Frees the space of all but these.
    pub fn retain(&self, kept: &[Spare]) -> Result<()> {
        for name in if_found(self.disk.list(&self.dir))?.unwrap_or_default() {
            if kept.iter().all(|spare| spare.name != name) {
                self.disk.remove_file(&self.dir.join(name))?;
            }
        }
        Ok(())
    }
}
