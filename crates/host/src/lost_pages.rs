//! Telling the zeros that stand for an unreadable page from zeros that were written.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// A count that rises whenever a mapped page of [some files](crate::File::count_lost_pages) turns
/// into zeros, and before any thread can read them. Clones are the same count.
#[derive(Clone, Debug, Default)]
pub struct LostPages(pub(crate) Arc<AtomicUsize>);

impl LostPages {
    /// Only its changes mean anything. It takes no lock.
    #[inline]
    pub fn count(&self) -> usize {
        self.0.load(SeqCst)
    }

    pub(crate) fn note(&self) {
        self.0.fetch_add(1, SeqCst);
    }
}
