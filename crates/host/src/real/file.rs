//! A file of the operating system.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::{fmt, fs, io};

use bytes::Bytes;
use parking_lot::Mutex;

use super::system::{self, FileExt, Mapping, hints, page_size};
use crate::disk::overwrites_lent_bytes;
use crate::files::{if_found, insist, is_unusable};
use crate::{Advice, File, LostPages, fetch, is_unreadable, unreadable};

/// Warming reads a range afresh if its uncached parts would take more requests than this.
const MOST_WARMING_REQUESTS: usize = 8;
/// Windows starts a mapping only at a multiple of this.
const MAPPING_ALIGNMENT: u64 = 64 << 10;

pub(super) struct RealFile {
    path: PathBuf,
    /// `None` after [`File::close_descriptor`], until the next write.
    descriptor: Mutex<Option<Arc<fs::File>>>,
    view: Mutex<View>,
    /// Whether a read has failed, or the file has lost its name.
    has_failed_a_read: AtomicBool,
}

#[derive(Default)]
struct View {
    /// The newest mapping from the file's start. Older ones last as long as the bytes cut from them.
    newest: Bytes,
    all: Vec<Weak<Mapping>>,
    /// The least length of a mapping.
    capacity: u64,
    /// The file is at least this long.
    known_size: u64,
    /// No byte from here on has been lent.
    lent_end: u64,
    lost_pages: LostPages,
}

impl View {
    /// Fails if bytes from `offset` on may still be in use.
    fn take_back(&mut self, offset: u64) -> io::Result<()> {
        if offset < self.lent_end {
            self.newest = Bytes::new();
            if self.all.iter().any(|mapping| mapping.strong_count() > 0) {
                return Err(overwrites_lent_bytes());
            }
            self.lent_end = 0;
        }
        Ok(())
    }
}

struct SharedMapping(Arc<Mapping>);

impl AsRef<[u8]> for SharedMapping {
    fn as_ref(&self) -> &[u8] {
        (*self.0).as_ref()
    }
}

impl fmt::Debug for RealFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(formatter)
    }
}

impl RealFile {
    pub fn shared(path: &Path, descriptor: fs::File) -> Arc<dyn File> {
        Arc::new(RealFile {
            path: path.to_owned(),
            descriptor: Mutex::new(Some(adopt(descriptor))),
            view: Mutex::default(),
            has_failed_a_read: false.into(),
        })
    }

    /// The open descriptor, or else one for this call alone.
    fn reader(&self) -> io::Result<Arc<fs::File>> {
        let held = self.descriptor.lock().clone();
        held.map_or_else(|| self.reopen(false), Ok)
    }

    /// A descriptor that stays open, so that a later sync hears of any write that failed.
    fn writer(&self) -> io::Result<Arc<fs::File>> {
        let mut held = self.descriptor.lock();
        if let Some(descriptor) = &*held {
            return Ok(descriptor.clone());
        }
        let opened = if_found(self.reopen(true))?.ok_or_else(unreadable)?;
        Ok(held.insert(opened).clone())
    }

    /// A file that someone has removed counts as having bad sectors, so that its data is moved.
    fn reopen(&self, to_write: bool) -> io::Result<Arc<fs::File>> {
        let opened = insist(|| system::open(&self.path, to_write).map(adopt)).map_err(|error| {
            // Its name no longer leads to it.
            let is_gone = is_unusable(&error) && !is_unreadable(&error);
            if is_gone { io::Error::new(io::ErrorKind::NotFound, error) } else { error }
        });
        opened.inspect_err(|error| {
            self.has_failed_a_read.fetch_or(error.kind() == io::ErrorKind::NotFound, Relaxed);
        })
    }

    /// Its length. A file that was removed is as if cut to what its mapping still holds.
    fn size_in(&self, view: &View) -> io::Result<u64> {
        match if_found(self.reader())? {
            Some(file) => Ok(insist(|| file.metadata())?.len()),
            None => Ok(view.known_size.min(view.newest.len() as u64)),
        }
    }

    fn add_mapping(&self, view: &mut View, range: Range<u64>) -> io::Result<Bytes> {
        let len = usize::try_from(range.end - range.start).map_err(io::Error::other);
        let file = if_found(self.reader())?.ok_or(io::ErrorKind::UnexpectedEof)?;
        let mapping = Arc::new(Mapping::new(&file, range.start, len?, view.lost_pages.clone())?);
        view.all.retain(|mapping| mapping.strong_count() > 0);
        view.all.push(Arc::downgrade(&mapping));
        Ok(Bytes::from_owner(SharedMapping(mapping)))
    }

    fn try_advise(&self, range: Range<u64>, advice: Advice) -> io::Result<()> {
        match advice {
            Advice::Warm | Advice::Hot => {
                let bytes = self.map(range.clone())?;
                // Reading around the pages that searches have loaded takes a request for each gap,
                // and the next search would queue behind them all. Reading afresh takes one.
                if hints::uncached_runs(&bytes).len() > MOST_WARMING_REQUESTS {
                    self.try_advise(range.clone(), Advice::Cold)?;
                }
                let has_huge_pages =
                    advice == Advice::Hot && hints::load_huge(&*self.reader()?, range).is_ok();
                map_pages(&bytes);
                if has_huge_pages {
                    hints::collapse(&bytes);
                }
            }
            Advice::Passed => hints::evict(&*self.reader()?, range),
            Advice::Cold => {
                system::unmap_pages(&self.map(range.clone())?);
                hints::evict(&*self.reader()?, range);
            }
        }
        Ok(())
    }
}

fn adopt(descriptor: fs::File) -> Arc<fs::File> {
    hints::read_sparingly(&descriptor);
    Arc::new(descriptor)
}

fn map_pages(bytes: &[u8]) {
    fetch(bytes);
    for byte in bytes.iter().step_by(page_size()).chain(bytes.last()) {
        std::hint::black_box(*byte);
    }
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        self.size_in(&self.view.lock())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let note = |error: &io::Error| {
            self.has_failed_a_read.fetch_or(is_unreadable(error), Relaxed);
        };
        let Some(file) = if_found(self.reader())? else {
            buffer.copy_from_slice(&self.map(offset..offset + buffer.len() as u64)?);
            return Ok(());
        };
        file.read_exact_at(buffer, offset).inspect_err(note)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.view.lock().take_back(offset)?;
        self.writer()?.write_all_at(bytes, offset)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let mut view = self.view.lock();
        view.take_back(size)?;
        view.known_size = 0;
        if Mapping::IS_BOUND_TO_FILE_SIZE {
            view.newest = Bytes::new();
        }
        system::set_size(&*self.writer()?, size)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        system::allocate(&*self.writer()?, size)
    }

    fn sync(&self) -> io::Result<()> {
        // A file that has to be found by its name has had no write since its last sync.
        if_found(self.reader())?.map_or(Ok(()), |file| system::sync(&file, &self.path))
    }

    fn map(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut view = self.view.lock();
        if range.end > view.known_size {
            view.known_size = self.size_in(&view)?;
        }
        if range.end > view.known_size || range.start > range.end {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if range.end > view.newest.len() as u64 {
            let start = range.start / MAPPING_ALIGNMENT * MAPPING_ALIGNMENT;
            let is_appended = range.start >= view.lent_end && range.end == view.known_size;
            // Each piece that is lent as it is appended would otherwise map the whole file once more.
            if Mapping::IS_BOUND_TO_FILE_SIZE && is_appended && start > 0 {
                let tail = self.add_mapping(&mut view, start..range.end)?;
                view.lent_end = range.end;
                return Ok(tail.slice((range.start - start) as usize..));
            }
            let whole = 0..view.known_size.max(view.capacity);
            view.newest = self.add_mapping(&mut view, whole)?;
        }
        view.lent_end = view.lent_end.max(range.end);
        // A slice allocates nothing. A small allocation for each blob would pin pages of the heap.
        Ok(view.newest.slice(range.start as usize..range.end as usize))
    }

    fn count_lost_pages(&self, lost: &LostPages) {
        self.view.lock().lost_pages = lost.clone();
    }

    fn expect_size(&self, bytes: u64) {
        if !Mapping::IS_BOUND_TO_FILE_SIZE {
            self.view.lock().capacity = bytes;
        }
    }

    fn close_descriptor(&self) {
        *self.descriptor.lock() = None;
    }

    fn is_removed(&self) -> bool {
        let is_removed = self.reader().and_then(|file| system::is_removed(&file));
        is_removed.unwrap_or_else(|error| error.kind() == io::ErrorKind::NotFound)
    }

    fn has_bad_sectors(&self) -> bool {
        let has_failed =
            |mapping: &Weak<Mapping>| mapping.upgrade().is_some_and(|m| m.has_failed());
        self.has_failed_a_read.load(Relaxed) || self.view.lock().all.iter().any(has_failed)
    }

    fn advise(&self, range: Range<u64>, advice: Advice) {
        if !range.is_empty() {
            // A hint that fails costs only time.
            let _ = self.try_advise(range, advice);
        }
    }

    fn watch_reads(&self, are_watched: bool) {
        for mapping in self.view.lock().all.iter().filter_map(Weak::upgrade) {
            system::watch_reads((*mapping).as_ref(), are_watched);
        }
    }

    fn uncached_bytes(&self, range: Range<u64>) -> u64 {
        let pages = |bytes: Bytes| hints::uncached_runs(&bytes).into_iter().sum::<usize>();
        let bytes = self.map(range.clone()).map_or(usize::MAX, |it| pages(it) * page_size());
        range.end.saturating_sub(range.start).min(bytes as u64)
    }

    fn touch(&self, range: Range<u64>) -> bool {
        let offset = range.start;
        self.map(range).is_ok_and(|bytes| hints::touch(&self.path, offset, &bytes))
    }
}
