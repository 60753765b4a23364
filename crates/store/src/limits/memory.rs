//! How a node's 9 GiB are shared out.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The default bounds in bytes. The others follow from counts of jobs and connections.
pub mod bounds {
    /// Writes under way.
    pub const WRITES: usize = 1536 << 20;
    /// What long changes take beyond that, while they are parsed.
    pub const PARSING: usize = 384 << 20;
    /// Devices' downloads under way.
    pub const DOWNLOADS: usize = 512 << 20;
    /// Long replies to keys, and filters.
    pub const REPLIES: usize = 512 << 20;
    /// What promotions, small imports and searches of several regions hold while they wait.
    pub const WORK: usize = 512 << 20;
    /// The same for the shares of other nodes' searches.
    pub const SHARES: usize = 128 << 20;
    /// Devices' receipts that are being read.
    pub const RECEIPTS: usize = 256 << 20;
    /// Pages of feeds that are being put together.
    pub const FEED_PAGES: usize = 448 << 20;
    /// The bodies of slots that are searched for ids.
    pub const LOG_SEARCHES: usize = 128 << 20;
}

/// A job of up to this size never waits for larger ones. A count bounds such jobs.
const SMALL_BYTES: usize = 1 << 20;

/// Memory that jobs of one kind wait for, in the order of their arrival.
#[derive(Debug)]
pub struct ByteLimit {
    capacity: usize,
    free: Arc<Semaphore>,
}

impl ByteLimit {
    pub fn new(capacity: usize) -> ByteLimit {
        ByteLimit { capacity, free: Arc::new(Semaphore::new(capacity)) }
    }

    /// Waits until `bytes` are free. A job that needs more than there is runs alone.
    pub async fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let bytes = Some(bytes.min(self.capacity)).filter(|&bytes| bytes > SMALL_BYTES)?;
        self.free.clone().acquire_many_owned(bytes as u32).await.ok()
    }
}
