//! The downloads that a node holds in memory while slow links carry them away.
//!
//! A tablet takes over a minute for 2 MB. So all who are getting the same bytes share one copy, and
//! the copies share a [`Budget`].

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use cellsync_protocol::Digest;
use parking_lot::Mutex;

use super::{Budget, Reservation};

/// A connection buffers as much anyway. So a small step, such as a delete, is never refused.
const SMALL_BYTES: usize = 64 << 10;
/// One device may hold a tenth of the budget, which is many times what a tablet asks for at once.
const DEVICE_WEIGHT: usize = 8;

pub(crate) struct DownloadCache {
    pub budget: Arc<Budget>,
    downloads: Mutex<BTreeMap<Digest, Weak<Download>>>,
}

struct Download {
    bytes: Bytes,
    _reservation: Reservation,
}

/// One reply's use of a download. It ends when the server has sent the last byte.
struct Reader(Arc<Download>);

impl AsRef<[u8]> for Reader {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl DownloadCache {
    pub fn new(capacity: usize) -> DownloadCache {
        let budget = Budget::with_caller_weight(capacity, DEVICE_WEIGHT);
        DownloadCache { budget, downloads: Mutex::default() }
    }

    /// The download with this name, if it is on its way to someone.
    pub fn get(&self, name: Digest) -> Option<Bytes> {
        Some(Bytes::from_owner(Reader(self.downloads.lock().get(&name)?.upgrade()?)))
    }

    /// The same bytes, counted for as long as they live, unless `device` or `region` has no room.
    pub fn hold(&self, device: &str, region: &str, name: Digest, bytes: Bytes) -> Option<Bytes> {
        if bytes.len() <= SMALL_BYTES {
            return Some(bytes);
        }
        self.get(name).or_else(|| {
            let _reservation = self.budget.admit_for(device, region, bytes.len())?;
            let (download, mut downloads) =
                (Arc::new(Download { bytes, _reservation }), self.downloads.lock());
            downloads.retain(|_, download| download.strong_count() > 0);
            downloads.insert(name, Arc::downgrade(&download));
            Some(Bytes::from_owner(Reader(download)))
        })
    }
}
