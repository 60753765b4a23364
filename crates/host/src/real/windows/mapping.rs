//! Mapped files that outlive an unreadable sector.
//!
//! When the disk refuses to read a mapped page, Windows raises an exception, which ends the process.
//! No single page of a view can be replaced. So the handler here splits the view around the *granule*
//! of 64 KB that has the page, and maps a copy of the granule between the parts. The copy has zeros
//! for each page that can't be read. The reader carries on and finds a failed checksum, as it would
//! after any other damage. Exceptions at other addresses go to the process's other handlers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::windows::io::{AsRawHandle, HandleOrNull, OwnedHandle, RawHandle};
use std::ptr::{null, null_mut, with_exposed_provenance_mut};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Once};
use std::{fs, io, slice};

use parking_lot::Mutex;
use windows_sys::Win32::Foundation::{
    EXCEPTION_ACCESS_VIOLATION, EXCEPTION_IN_PAGE_ERROR, INVALID_HANDLE_VALUE,
};
use windows_sys::Win32::System::Diagnostics::Debug::{
    AddVectoredExceptionHandler, EXCEPTION_CONTINUE_EXECUTION, EXCEPTION_CONTINUE_SEARCH,
    EXCEPTION_POINTERS,
};
use windows_sys::Win32::System::LibraryLoader::{
    GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS, GET_MODULE_HANDLE_EX_FLAG_PIN, GetModuleHandleExW,
};
use windows_sys::Win32::System::Memory::{
    CreateFileMappingW, FILE_MAP, FILE_MAP_READ, FILE_MAP_WRITE, MEMORY_MAPPED_VIEW_ADDRESS,
    MapViewOfFileEx, PAGE_PROTECTION_FLAGS, PAGE_READONLY, PAGE_READWRITE, UnmapViewOfFile,
};

use super::{FileExt, others, page_size};
use crate::LostPages;

/// Every view starts at a multiple of this, in memory and in its file.
const GRANULE_BYTES: usize = 64 << 10;

/// The views of every mapping, by its first address. No holder of this lock reads a mapped file.
static MAPPINGS: Mutex<BTreeMap<usize, Views>> = Mutex::new(BTreeMap::new());
static UNREADABLE_PAGES: AtomicUsize = AtomicUsize::new(0);

/// How many mapped pages of this process have been replaced by zeros.
pub fn unreadable_pages() -> usize {
    UNREADABLE_PAGES.load(SeqCst)
}

/// A read-only mapping of part of a file.
pub struct Mapping {
    addresses: Range<usize>,
}

impl Mapping {
    /// A mapping ends where its file does, and the file can't be cut while the mapping lasts.
    pub const IS_BOUND_TO_FILE_SIZE: bool = true;

    /// `offset` must be where a granule starts.
    pub fn new(
        file: &Arc<fs::File>,
        offset: u64,
        len: usize,
        lost: LostPages,
    ) -> io::Result<Mapping> {
        static HANDLER: Once = Once::new();
        HANDLER.call_once(install_handler);
        let (file, offset) = (file.clone(), usize::try_from(offset).map_err(io::Error::other)?);
        let section = Section::new(file.as_raw_handle(), PAGE_READONLY, offset + len)?;
        // The lock keeps this view out of addresses that a split has just freed.
        let mut mappings = MAPPINGS.lock();
        let view = section.map(offset..offset + len, FILE_MAP_READ, None)?;
        let addresses = view.0.clone();
        let views = Views { of_file: vec![view], copies: Vec::new(), offset, section, file, lost };
        mappings.insert(addresses.start, views);
        Ok(Mapping { addresses })
    }

    /// Whether the disk has refused any page.
    pub fn has_failed(&self) -> bool {
        !MAPPINGS.lock()[&self.addresses.start].copies.is_empty()
    }
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        let start = with_exposed_provenance_mut(self.addresses.start);
        // SAFETY: the views last as long as this does. A file's handle refuses to change the bytes
        // that it has lent, and the folder's lock keeps other writers away.
        unsafe { slice::from_raw_parts(start, self.addresses.len()) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        let views = MAPPINGS.lock().remove(&self.addresses.start);
        // Closing the last handle may delete the file, which is too slow to do under the lock.
        drop(views);
    }
}

/// What Windows maps views of: a file, or some memory.
struct Section(OwnedHandle);

impl Section {
    fn new(file: RawHandle, protection: PAGE_PROTECTION_FLAGS, len: usize) -> io::Result<Section> {
        let (high, low) = halves(len);
        // SAFETY: the attributes and the name may be left out, and the handle is new.
        let handle = unsafe {
            let handle = CreateFileMappingW(file, null(), protection, high, low, null());
            HandleOrNull::from_raw_handle(handle)
        };
        handle.try_into().map(Section).map_err(|_| io::Error::last_os_error())
    }

    fn map(&self, range: Range<usize>, access: FILE_MAP, at: Option<usize>) -> io::Result<View> {
        let (high, low) = halves(range.start);
        let at = at.map_or(null(), std::ptr::without_provenance);
        // SAFETY: the call fails if anything lies at the addresses.
        let view =
            unsafe { MapViewOfFileEx(self.0.as_raw_handle(), access, high, low, range.len(), at) };
        match view.Value.expose_provenance() {
            0 => Err(io::Error::last_os_error()),
            start => Ok(View(start..start + range.len())),
        }
    }
}

fn halves(number: usize) -> (u32, u32) {
    ((number as u64 >> 32) as u32, number as u32)
}

/// The addresses of one view.
struct View(Range<usize>);

impl Drop for View {
    fn drop(&mut self) {
        let start = MEMORY_MAPPED_VIEW_ADDRESS { Value: with_exposed_provenance_mut(self.0.start) };
        // SAFETY: either nobody reads the view, or a split is about to map its addresses again.
        unsafe { UnmapViewOfFile(start) };
    }
}

/// The views that cover one mapping's addresses. Until a read fails, there is only one.
struct Views {
    of_file: Vec<View>,
    copies: Vec<View>,
    /// Where in the file the mapping starts.
    offset: usize,
    section: Section,
    /// A removed file lasts until its last handle is closed.
    file: Arc<fs::File>,
    lost: LostPages,
}

impl Views {
    /// Makes `address` readable in the mapping that begins at `start`, or says that it can't.
    fn mend(&mut self, start: usize, address: usize) -> bool {
        let Some(at) = self.of_file.iter().position(|view| view.0.contains(&address)) else {
            // Another thread may have met the same granule first.
            return self.copies.iter().any(|view| view.0.contains(&address));
        };
        let whole = self.of_file[at].0.clone();
        let first = address / GRANULE_BYTES * GRANULE_BYTES;
        let granule = first..whole.end.min(first + GRANULE_BYTES);
        let offset = self.offset;
        let in_file = |part: &Range<usize>| part.start - start + offset..part.end - start + offset;
        let Ok(copy) = self.salvage(in_file(&granule)) else {
            return false;
        };
        // While the addresses are free, no thread may read them or allocate, not even this one.
        self.of_file.reserve(1);
        self.copies.reserve(1);
        // If another process has put something there, readers would take its bytes for the
        // file's. Ending the process loses nothing that was saved.
        let map = |section: &Section, range, at| {
            section.map(range, FILE_MAP_READ, Some(at)).unwrap_or_else(|_| std::process::abort())
        };
        others::alone(&mut || {
            drop(self.of_file.swap_remove(at));
            for part in [whole.start..granule.start, granule.end..whole.end] {
                if !part.is_empty() {
                    self.of_file.push(map(&self.section, in_file(&part), part.start));
                }
            }
            self.copies.push(map(&copy, 0..granule.len(), granule.start));
        });
        true
    }

    /// A copy of part of the file in memory, with zeros for each page that can't be read.
    fn salvage(&self, range: Range<usize>) -> io::Result<Section> {
        let copy = Section::new(INVALID_HANDLE_VALUE, PAGE_READWRITE, range.len())?;
        let view = copy.map(0..range.len(), FILE_MAP_WRITE, None)?;
        // SAFETY: the view is writable and new, and outlives the slice.
        let bytes = unsafe {
            slice::from_raw_parts_mut(with_exposed_provenance_mut(view.0.start), range.len())
        };
        for (page, offset) in bytes.chunks_mut(page_size()).zip(range.step_by(page_size())) {
            if self.file.read_exact_at(page, offset as u64).is_err() {
                page.fill(0);
                self.lost.note();
                UNREADABLE_PAGES.fetch_add(1, SeqCst);
            }
        }
        Ok(copy)
    }
}

fn install_handler() {
    let pin = GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS | GET_MODULE_HANDLE_EX_FLAG_PIN;
    // SAFETY: the handler's library is pinned first, so that an app can't unload it.
    unsafe {
        GetModuleHandleExW(pin, on_exception as *const u16, &mut null_mut());
        AddVectoredExceptionHandler(1, Some(on_exception));
    }
}

unsafe extern "system" fn on_exception(exception: *mut EXCEPTION_POINTERS) -> i32 {
    const READ: usize = 0;
    // SAFETY: Windows passes a valid record.
    let record = unsafe { &*(*exception).ExceptionRecord };
    let [access, address, ..] = record.ExceptionInformation;
    if [EXCEPTION_IN_PAGE_ERROR, EXCEPTION_ACCESS_VIOLATION].contains(&record.ExceptionCode)
        && access == READ
        && let Some((&start, views)) = MAPPINGS.lock().range_mut(..=address).next_back()
        && views.mend(start, address)
    {
        return EXCEPTION_CONTINUE_EXECUTION;
    }
    EXCEPTION_CONTINUE_SEARCH
}
