//! The downloads that a node holds in memory while slow links carry them away.
//!
//! A tablet takes over a minute for 2 MB. So all who are getting the same bytes share one copy, and
//! the copies share a [`Budget`].

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use cellsync_protocol::Digest;
use parking_lot::Mutex;

use super::{Budget, Share};

/// A connection buffers as much anyway. So a small step, such as a delete, is never refused.
const SMALL_BYTES: usize = 64 << 10;

pub(crate) struct Outbox {
    pub budget: Arc<Budget>,
    parcels: Mutex<BTreeMap<Digest, Weak<Parcel>>>,
}

struct Parcel {
    bytes: Bytes,
    _share: Share,
}

/// One reply's hold on a parcel. It ends when the server has sent the last byte.
struct Hold(Arc<Parcel>);

impl AsRef<[u8]> for Hold {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Outbox {
    pub fn new(capacity: usize) -> Outbox {
        Outbox { budget: Budget::new(capacity), parcels: Mutex::default() }
    }

    /// The download with this name, if it is on its way to someone.
    pub fn get(&self, name: Digest) -> Option<Bytes> {
        Some(Bytes::from_owner(Hold(self.parcels.lock().get(&name)?.upgrade()?)))
    }

    /// The same bytes, counted for as long as they live, unless `region` has no room.
    pub fn hold(&self, region: &str, name: Digest, bytes: Bytes) -> Option<Bytes> {
        if bytes.len() <= SMALL_BYTES {
            return Some(bytes);
        }
        self.get(name).or_else(|| {
            let _share = self.budget.admit(region, bytes.len())?;
            let (parcel, mut parcels) = (Arc::new(Parcel { bytes, _share }), self.parcels.lock());
            parcels.retain(|_, parcel| parcel.strong_count() > 0);
            parcels.insert(name, Arc::downgrade(&parcel));
            Some(Bytes::from_owner(Hold(parcel)))
        })
    }
}
