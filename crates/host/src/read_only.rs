//! A view of a disk for work that must change nothing, and so needs no right to write.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Advice, Disk, File, Lock, LostPages};

#[derive(Debug)]
pub(crate) struct ReadOnly(pub Arc<dyn Disk>);

fn refuse<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for ReadOnly {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ReadOnlyFile(self.0.open_to_read(path)?)))
    }

    fn create(&self, _: &Path) -> io::Result<Arc<dyn File>> {
        refuse()
    }

    fn create_dir_all(&self, _: &Path) -> io::Result<()> {
        refuse()
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.0.list(dir)
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        refuse()
    }

    fn remove_file(&self, _: &Path) -> io::Result<()> {
        refuse()
    }

    fn remove_dir_all(&self, _: &Path) -> io::Result<()> {
        refuse()
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        refuse()
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        self.0.free_bytes(dir)
    }

    fn room(&self) -> Option<crate::Room> {
        self.0.room()
    }

    fn offer_memory(&self, memory: &Arc<crate::OfferedMemory>) -> bool {
        self.0.offer_memory(memory)
    }

    fn can_flush(&self, dir: &Path) -> bool {
        self.0.can_flush(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<Lock> {
        self.0.lock(dir)
    }
}

#[derive(Debug)]
struct ReadOnlyFile(Arc<dyn File>);

impl File for ReadOnlyFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn salvage_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.salvage_at(offset, buffer)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        refuse()
    }

    fn set_size(&self, _: u64) -> io::Result<()> {
        refuse()
    }

    fn sync(&self) -> io::Result<()> {
        refuse()
    }

    fn map(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.0.map(range)
    }

    fn count_lost_pages(&self, lost: &LostPages) {
        self.0.count_lost_pages(lost);
    }

    fn expect_size(&self, bytes: u64) {
        self.0.expect_size(bytes);
    }

    fn close_descriptor(&self) {
        self.0.close_descriptor();
    }

    fn is_removed(&self) -> bool {
        self.0.is_removed()
    }

    fn has_bad_sectors(&self) -> bool {
        self.0.has_bad_sectors()
    }

    fn advise(&self, range: Range<u64>, advice: Advice) {
        self.0.advise(range, advice);
    }

    fn watch_reads(&self, are_watched: bool) {
        self.0.watch_reads(are_watched);
    }

    fn uncached_bytes(&self, range: Range<u64>) -> u64 {
        self.0.uncached_bytes(range)
    }

    fn touch(&self, range: Range<u64>) -> bool {
        self.0.touch(range)
    }
}
