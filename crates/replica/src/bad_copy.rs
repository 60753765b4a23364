//! Which download has to go past the caches on its way, as their copy is damaged or short.

use std::sync::Arc;

use cellsync_protocol::Digest;
use parking_lot::Mutex;

/// A copy that has lost its end looks like a cut, until so many replies in a row have brought nothing.
const EMPTY_REPLIES: u8 = 2;

/// The name of the download that was last read by way of a cache, and its empty replies. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct BadCopy(Arc<Mutex<Option<(Digest, u8)>>>);

impl BadCopy {
    pub fn is(&self, name: Digest) -> bool {
        self.empty_replies(Some(name)) >= EMPTY_REPLIES
    }

    pub fn condemn(&self, name: Option<Digest>) {
        self.set_empty_replies(name, EMPTY_REPLIES);
    }

    pub fn empty_replies(&self, name: Option<Digest>) -> u8 {
        self.0.lock().filter(|&(last, _)| Some(last) == name).map_or(0, |(_, count)| count)
    }

    /// A download with no name goes by no cache, and changes nothing.
    pub fn set_empty_replies(&self, name: Option<Digest>, count: u8) {
        if let Some(name) = name {
            *self.0.lock() = Some((name, count));
        }
    }
}
