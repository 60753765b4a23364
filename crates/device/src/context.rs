//! What all of a device's regions share.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arc_swap::ArcSwapOption;
use cellsync_codec::Space;
use cellsync_host::files::{if_found, insist};
use cellsync_host::{Disk, Host};
use cellsync_index::ReserveHandle;
use cellsync_protocol::Collection;
use parking_lot::Mutex;
use rayon::ThreadPool;
use tokio::sync::Notify;

use crate::disk::DiskBudget;
use crate::journal::Journal;
use crate::pools::{WidePool, run_on};
use crate::region_folders::RegionFolders;
use crate::stopwatch::SteadyClock;
use crate::table::{Reading, Table};
use crate::view::ViewHandle;
use crate::{Result, Tuning};

#[derive(Debug)]
pub struct Context {
    pub host: Host,
    pub steady_clock: SteadyClock,
    pub folder: Folder,
    pub tuning: Tuning,
    pub collection: Collection,
    pub space: Space,
    pub device: String,
    /// Whether this is a plain embedded index, with no cloud.
    pub is_plain: bool,
    /// Whether a sync of a file reaches the medium.
    pub can_flush: bool,
    /// Held through each save. Lock it before the table.
    pub journal: Mutex<Journal>,
    /// Never held through work on the disk.
    pub table: Mutex<Table>,
    pub view: ViewHandle,
    pub budget: DiskBudget,
    /// Where heavy computation runs, if not on `wide_pool`.
    pub pool: ArcSwapOption<ThreadPool>,
    pub wide_pool: WidePool,
    /// Set by each such computation, which may leave the allocator with much free memory.
    pub has_computed: AtomicBool,
    pub upkeep_is_due: Notify,
    pub upload_is_due: Notify,
}

impl Context {
    pub fn read_clocks(&self) -> Reading {
        self.steady_clock.read(&self.host)
    }

    /// Makes the table durable. On a full disk it borrows from `lender`, a replica's reserve.
    pub fn save_journal(&self, lender: &ReserveHandle) -> Result<()> {
        self.budget.retry_borrowing(lender, || self.journal.lock().save(&self.table, &[]))
    }

    /// Holds the reserve's space again once a call is done with it. Left to upkeep, another app may
    /// take it first, and the deletes that follow would have none.
    pub fn take_back_reserve(&self) {
        if self.budget.is_short() {
            // A file that has been removed takes its space for as long as a view maps it.
            self.view.free_replaced();
            // If this fails, the space is still there for a delete, only not held.
            _ = self.budget.take_back();
        }
    }

    /// Runs work on an index. Take locks outside it: a pool thread that waits picks up other work.
    pub fn compute<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.compute_on(self.pool.load_full(), work)
    }

    /// The same with every core.
    pub fn compute_widely<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.compute_on(None, work)
    }

    fn compute_on<T: Send>(
        &self,
        pool: Option<Arc<ThreadPool>>,
        work: impl FnOnce() -> T + Send,
    ) -> T {
        let pool = pool.filter(|_| !self.wide_pool.has_this_thread());
        let outcome = match pool.or_else(|| self.host.threads.then(|| self.wide_pool.get())?) {
            Some(pool) => run_on(&pool, work),
            None => work(),
        };
        self.has_computed.store(true, Relaxed);
        outcome
    }
}

/// The layout of a device's folder.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf, RegionFolders);

const LOGS: &str = "captures";
const INDEXES: &str = "index";

/// See [`Folder::logs`].
pub fn logs_in(device: &Path) -> PathBuf {
    device.join(LOGS)
}

impl Folder {
    /// Learns what the regions' folders in `dir` are named.
    pub fn read(disk: &dyn Disk, dir: &Path) -> io::Result<Folder> {
        let logs = if_found(insist(|| disk.list(&dir.join(LOGS))))?;
        // A folder of indexes that can't be listed is replaced later.
        let indexes = disk.list(&dir.join(INDEXES)).ok();
        let names = logs.into_iter().chain(indexes).flatten().collect();
        Ok(Folder(dir.to_owned(), RegionFolders::new(names)))
    }

    /// What can't be replaced: the journal, and a log for each region.
    pub fn logs(&self) -> PathBuf {
        logs_in(&self.0)
    }

    pub fn log(&self, region: &str) -> PathBuf {
        self.logs().join(&*self.1.name_of(region))
    }

    /// What can be fetched or computed again.
    pub fn all_indexes(&self) -> PathBuf {
        self.0.join(INDEXES)
    }

    pub fn indexes(&self, region: &str) -> PathBuf {
        self.all_indexes().join(&*self.1.name_of(region))
    }

    pub fn replica(&self, region: &str) -> PathBuf {
        self.indexes(region).join(REPLICA)
    }

    pub fn captures_index(&self, region: &str) -> PathBuf {
        self.indexes(region).join("own")
    }
}

/// The name of a replica's folder among [`Folder::indexes`].
pub const REPLICA: &str = "replica";
