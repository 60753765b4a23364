//! Everything that cellsync takes from the machine that it runs on.
//!
//! Product code reaches the disk, the calendar and randomness only through a [`Host`], and waits
//! only on `tokio::time`. So a simulator can run that same code from one seed.

mod anonymous;
mod disk;
pub mod files;
mod floats;
pub mod litter;
mod lost_pages;
mod memory;
mod offered;
mod paging;
mod read_only;
mod real;
mod reserve;
mod room;
mod simulated;
mod team;
mod teams;

use std::fmt::Debug;
use std::sync::Arc;

pub use anonymous::AnonymousMemory;
pub use disk::{Advice, Disk, File, HUGE_PAGE_BYTES, Lock, is_unreadable, unreadable};
pub use floats::with_default_floats;
pub use lost_pages::LostPages;
pub use memory::{Counters, Fault, MemoryDisk, unix_path};
pub use offered::{OfferedMemory, Piece, Word, touch_offered_memory};
pub use paging::{Fetch, Paging, fetch, fetch_all, paged_bytes, wait_for};
pub use real::system::hints::heap_bytes;
pub use real::system::{block_sigpipe, open_file_limit, unreadable_pages};
pub use real::{
    RealDisk, WholeFile, lower_priority, offload, release, return_freed_memory, trim_heap,
};
pub use reserve::ReserveFile;
pub use room::Room;
pub use team::Standby;
pub use teams::Teams;
/// A moment on the steady clock, which a simulator can move.
pub use tokio::time::Instant;

/// The calendar. It may jump either way, so no promise rests on it.
pub trait Clock: Debug + Send + Sync {
    /// Milliseconds since 1970.
    fn unix_ms(&self) -> u64;
    /// The time since some moment, which includes sleep and which nobody can set, if the system keeps it.
    fn uptime(&self) -> Option<std::time::Duration> {
        None
    }
    /// A name for this boot of the machine and the time since, the same for all its processes.
    fn boot(&self) -> Option<(String, std::time::Duration)> {
        None
    }
}

/// A source of unguessable bytes.
pub trait Entropy: Debug + Send + Sync {
    /// Overwrites `bytes`.
    fn fill(&self, bytes: &mut [u8]);
}

/// A machine, real or simulated.
#[derive(Clone, Debug)]
pub struct Host {
    /// Its file system.
    pub disk: Arc<dyn Disk>,
    /// Its calendar.
    pub clock: Arc<dyn Clock>,
    /// Its randomness.
    pub entropy: Arc<dyn Entropy>,
    /// Whether work may move to other threads. A simulator says no, which fixes the order of events.
    pub threads: bool,
}

impl Host {
    /// The machine that this process runs on.
    pub fn real() -> Host {
        Host {
            disk: Arc::new(RealDisk),
            clock: Arc::new(real::SystemClock),
            entropy: Arc::new(real::SystemEntropy),
            threads: true,
        }
    }

    /// A machine on `disk`, whose randomness follows from `seed` and whose calendar follows
    /// `tokio::time`, from the start of 2030 at this call.
    pub fn simulated(disk: Arc<dyn Disk>, seed: u64) -> Host {
        Host {
            disk,
            clock: Arc::new(simulated::RuntimeClock::start()),
            entropy: Arc::new(simulated::SeededEntropy::new(seed)),
            threads: false,
        }
    }

    /// The same machine, with a disk that is only read. It may then be one that can't be written.
    pub fn read_only(&self) -> Host {
        Host { disk: Arc::new(read_only::ReadOnly(self.disk.clone())), ..self.clone() }
    }

    /// Fresh random bytes.
    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.entropy.fill(&mut bytes);
        bytes
    }

    /// Runs slow or blocking `work` without holding up the async runtime.
    pub async fn offload<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.threads { offload(work).await } else { work() }
    }
}
