//! The memory that writes may hold on a node, shared fairly between regions.
//!
//! A region may take more only while it holds less than is still free. So one busy region can use
//! half, two a third each, and there is always room for the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// The most uploads that one device may have open on a node. A cut one lingers for a while.
const MAX_DEVICE_UPLOADS: usize = 8;

pub(crate) struct Budget {
    capacity: usize,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    region_bytes: BTreeMap<String, usize>,
    device_uploads: BTreeMap<String, usize>,
}

/// One request's share. It is given back when this is dropped.
pub(crate) struct Share {
    budget: Arc<Budget>,
    region: String,
    device: Option<String>,
    bytes: usize,
}

impl Budget {
    pub fn new(capacity: usize) -> Arc<Budget> {
        Arc::new(Budget { capacity, held: Mutex::default() })
    }

    /// Lets in a write that starts with `bytes`, if its region and any device have room.
    pub fn admit(
        self: &Arc<Self>,
        region: &str,
        device: Option<&str>,
        bytes: usize,
    ) -> Option<Share> {
        let mut held = self.held.lock();
        let uploads = device.and_then(|device| held.device_uploads.get(device));
        if !self.has_room(&held, region) || uploads >= Some(&MAX_DEVICE_UPLOADS) {
            return None;
        }
        if let Some(device) = device {
            adjust(&mut held.device_uploads, device, 0, 1);
        }
        let (region, device) = (region.into(), device.map(String::from));
        let mut share = Share { budget: self.clone(), region, device, bytes: 0 };
        share.resize(&mut held, bytes);
        Some(share)
    }

    /// The bytes that all writes hold now.
    pub fn held_bytes(&self) -> usize {
        self.held.lock().bytes
    }

    fn has_room(&self, held: &Held, region: &str) -> bool {
        held.region_bytes.get(region).unwrap_or(&0) + held.bytes < self.capacity
    }
}

impl Share {
    /// Records that the request now holds `bytes`, and says whether there is room for more.
    pub fn hold(&mut self, bytes: usize) -> bool {
        let budget = self.budget.clone();
        let mut held = budget.held.lock();
        self.resize(&mut held, bytes);
        budget.has_room(&held, &self.region)
    }

    fn resize(&mut self, held: &mut Held, bytes: usize) {
        held.bytes = held.bytes - self.bytes + bytes;
        adjust(&mut held.region_bytes, &self.region, self.bytes, bytes);
        self.bytes = bytes;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.hold(0);
        if let Some(device) = &self.device {
            adjust(&mut self.budget.held.lock().device_uploads, device, 1, 0);
        }
    }
}

fn adjust(counts: &mut BTreeMap<String, usize>, name: &str, less: usize, more: usize) {
    match counts.get_mut(name) {
        Some(count) if *count + more == less => _ = counts.remove(name),
        Some(count) => *count = *count + more - less,
        None if more > 0 => _ = counts.insert(name.into(), more),
        None => {}
    }
}
