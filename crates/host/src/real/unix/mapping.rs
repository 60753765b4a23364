//! Mapped files that outlive an unreadable sector.
//!
//! When the disk refuses to read a mapped page, the kernel raises `SIGBUS`, which ends the process.
//! The handler here puts a page of zeros in its place and marks the mapping. The reader carries on
//! and finds a failed checksum, as it would after any other damage. Every other `SIGBUS` goes to
//! whichever handler the process had before.
//!
//! A crash reporter that was installed later passes a fault on by putting this handler back and
//! raising the signal, which then names no address. The thread's saved context still does.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::{fs, io, iter, mem};

use memmap2::{Mmap, MmapOptions};
use parking_lot::Mutex;
use rustix::param::page_size;

use crate::LostPages;

/// A page of zeros splits a mapping in three, and Linux allows a process 65,530 mappings.
const MOST_LONE_PAGES: usize = 8192;
/// Past that, a mapping with this many is replaced whole.
const LONE_PAGES_OF_ANY_MAPPING: usize = 4;

/// A read-only mapping of part of a file.
pub struct Mapping {
    memory: Mmap,
    slot: &'static Slot,
    /// The slot points into it.
    _lost_pages: LostPages,
}

impl Mapping {
    /// A mapping may reach past its file's end, and the file may be cut while the mapping lasts.
    pub const IS_BOUND_TO_FILE_SIZE: bool = false;

    pub fn new(file: &fs::File, offset: u64, len: usize, lost: LostPages) -> io::Result<Mapping> {
        HANDLER.get_or_init(install_handler);
        // SAFETY: a file's handle refuses to change the bytes that it has lent, and the folder's
        // lock keeps other writers away. A read past the file's end is caught by the handler.
        let memory = unsafe { MmapOptions::new().offset(offset).len(len).map(file)? };
        // Under memory pressure, a fault should read the one page that it needs.
        memory.advise(memmap2::Advice::Random)?;
        Ok(Mapping { slot: Slot::claim(&memory, &lost), memory, _lost_pages: lost })
    }

    /// Whether any page has been replaced by zeros.
    pub fn has_failed(&self) -> bool {
        self.slot.failures.load(SeqCst) > 0
    }
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.memory
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        self.slot.set(0, 0);
        LONE_PAGES.fetch_sub(self.slot.failures.swap(0, SeqCst), SeqCst);
        FREE_SLOTS.lock().free.push(self.slot);
    }
}

/// Where one mapping lies. Slots are reused and never freed, so the handler needs no lock.
#[derive(Default)]
struct Slot {
    /// Odd while the addresses are being changed.
    version: AtomicUsize,
    start: AtomicUsize,
    len: AtomicUsize,
    failures: AtomicUsize,
    lost_pages: AtomicPtr<AtomicUsize>,
    next: OnceLock<&'static Slot>,
}

struct FreeSlots {
    free: Vec<&'static Slot>,
    /// The end of the list of all slots.
    end: &'static OnceLock<&'static Slot>,
}

static FIRST_SLOT: OnceLock<&'static Slot> = OnceLock::new();
static FREE_SLOTS: Mutex<FreeSlots> = Mutex::new(FreeSlots { free: Vec::new(), end: &FIRST_SLOT });

impl Slot {
    fn claim(memory: &[u8], lost: &LostPages) -> &'static Slot {
        let FreeSlots { free, end } = &mut *FREE_SLOTS.lock();
        let slot = free.pop().unwrap_or_else(|| {
            let slot = *end.get_or_init(|| Box::leak(Box::default()));
            *end = &slot.next;
            slot
        });
        slot.lost_pages.store(Arc::as_ptr(&lost.0).cast_mut(), SeqCst);
        slot.set(memory.as_ptr().addr(), memory.len());
        slot
    }

    fn set(&self, start: usize, len: usize) {
        self.version.fetch_add(1, SeqCst);
        self.start.store(start, SeqCst);
        self.len.store(len, SeqCst);
        self.version.fetch_add(1, SeqCst);
    }

    /// A slot that is changing is not the one at fault, since nobody is reading its mapping.
    fn holds(&self, address: usize) -> bool {
        let version = self.version.load(SeqCst);
        let is_inside = address.wrapping_sub(self.start.load(SeqCst)) < self.len.load(SeqCst);
        is_inside && version.is_multiple_of(2) && self.version.load(SeqCst) == version
    }
}

/// The failures of the mappings that still exist.
static LONE_PAGES: AtomicUsize = AtomicUsize::new(0);
static UNREADABLE_PAGES: AtomicUsize = AtomicUsize::new(0);

/// How many mapped pages of this process have been replaced by zeros.
pub fn unreadable_pages() -> usize {
    UNREADABLE_PAGES.load(SeqCst)
}

struct Handler {
    previous: libc::sigaction,
    page_bytes: usize,
}

static HANDLER: OnceLock<Handler> = OnceLock::new();

fn install_handler() -> Handler {
    // SAFETY: all zeros are a valid `sigaction`, and `on_bus_error` has the signature that
    // `SA_SIGINFO` calls for.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = (libc::SA_SIGINFO | libc::SA_ONSTACK) as _;
        libc::sigaction(libc::SIGBUS, &action, &mut previous);
        Handler { previous, page_bytes: page_size() }
    }
}

/// The address of the thread's last fault, if this process has sent itself the signal.
///
/// # Safety
/// The arguments are a signal handler's, but `context` may be null.
#[cfg(all(
    any(target_os = "linux", target_os = "android"),
    any(target_arch = "x86_64", target_arch = "aarch64")
))]
unsafe fn fault_raised_again(info: *mut libc::siginfo_t, context: *mut c_void) -> Option<usize> {
    // SAFETY: both are valid, and a signal that a process has sent names that process.
    let context = unsafe {
        let is_sent = [libc::SI_TKILL, libc::SI_USER].contains(&(*info).si_code);
        let is_own = is_sent && (*info).si_pid() == libc::getpid();
        context.cast::<libc::ucontext_t>().as_ref().filter(|_| is_own)?
    };
    #[cfg(target_arch = "x86_64")]
    return Some(context.uc_mcontext.gregs[libc::REG_CR2 as usize] as usize);
    #[cfg(target_arch = "aarch64")]
    return Some(context.uc_mcontext.fault_address as usize);
}

/// Other systems keep no such address.
#[cfg(not(all(
    any(target_os = "linux", target_os = "android"),
    any(target_arch = "x86_64", target_arch = "aarch64")
)))]
unsafe fn fault_raised_again(_: *mut libc::siginfo_t, _: *mut c_void) -> Option<usize> {
    None
}

/// It takes no lock and allocates nothing.
extern "C" fn on_bus_error(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // Until it is set, nothing is mapped. A fault of someone else's will strike again.
    let Some(Handler { previous, page_bytes }) = HANDLER.get() else { return };
    // SAFETY: the kernel passes a valid `siginfo_t`.
    let (cause, address) = unsafe { ((*info).si_code, (*info).si_addr()) };
    let slot_of = |address: usize| {
        iter::successors(FIRST_SLOT.get(), |slot| slot.next.get()).find(|slot| slot.holds(address))
    };
    // SAFETY: the kernel passes these two, or a later handler passes them on.
    if unsafe { fault_raised_again(info, context) }.and_then(slot_of).is_some() {
        // The read is tried again once the reporter returns, and its fault then comes here first.
        return;
    }
    if cause == libc::BUS_ADRERR
        && let Some(slot) = slot_of(address.addr())
    {
        let (own, all) = (slot.failures.fetch_add(1, SeqCst), LONE_PAGES.fetch_add(1, SeqCst));
        let may_split = all < MOST_LONE_PAGES || own < LONE_PAGES_OF_ANY_MAPPING;
        // SAFETY: the mapping owns the count, and the faulting thread keeps the mapping alive.
        let lost_pages = unsafe { &*slot.lost_pages.load(SeqCst) };
        // Before, for a thread that reads the zeros at once. After, for one that has just checked the page.
        lost_pages.fetch_add(1, SeqCst);
        let page = address.addr() / page_bytes * page_bytes;
        let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        let blank = |start: usize, len| {
            let start = address.with_addr(start);
            // SAFETY: the pages are inside a mapping of ours, which the faulting thread keeps alive.
            unsafe { libc::mmap(start, len, libc::PROT_READ, flags, -1, 0) == start }
        };
        if (may_split && blank(page, *page_bytes))
            || blank(slot.start.load(SeqCst), slot.len.load(SeqCst))
        {
            lost_pages.fetch_add(1, SeqCst);
            UNREADABLE_PAGES.fetch_add(1, SeqCst);
            return;
        }
    }
    type Plain = extern "C" fn(c_int);
    type WithInfo = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);
    // SAFETY: the flags of the previous action say which signature its handler has.
    unsafe {
        match previous.sa_sigaction {
            libc::SIG_DFL | libc::SIG_IGN => {
                libc::sigaction(signal, previous, std::ptr::null_mut());
                libc::raise(signal);
            }
            handler if previous.sa_flags as c_int & libc::SA_SIGINFO != 0 => {
                mem::transmute::<usize, WithInfo>(handler)(signal, info, context)
            }
            handler => mem::transmute::<usize, Plain>(handler)(signal),
        }
    }
}
