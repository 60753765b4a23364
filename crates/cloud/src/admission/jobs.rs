//! How many jobs of each kind a node runs at once. The others wait, in the order of their arrival.
//!
//! Together with each job's own bound, these are what limits a node's memory.

use tokio::sync::Semaphore;

/// One node's permits, by kind of job.
#[derive(Debug)]
pub(crate) struct JobLimits {
    /// Decoding, checking or searching for a request. More would only take the processors from the
    /// commits and heartbeats.
    pub computing: Semaphore,
    /// Putting together a page of a feed or of the status, which takes tens of megabytes.
    pub pages: Semaphore,
}

impl Default for JobLimits {
    fn default() -> JobLimits {
        JobLimits { computing: Semaphore::new(8), pages: Semaphore::new(8) }
    }
}
