//! The memory that writes may hold on a node, shared fairly between regions.
//!
//! A region may take more only while it holds less than is still free. So one busy region can use
//! half, two a third each, and there is always room for the next.
//!
//! A slow store makes even a queue that fits too long: devices give up before they are answered.
//! So a slow confirmation cuts the limit, which then grows back by itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The most uploads that one device may have open on a node. A cut one lingers for a while.
const MAX_DEVICE_UPLOADS: usize = 8;
/// Too little for a frame. A device that only asks how far it has got is answered whatever the load.
const TINY_BYTES: usize = 256;
/// A confirmation that takes longer halves the limit. Devices wait 10 s.
const SLOW: Duration = Duration::from_secs(5);
const BETWEEN_CUTS: Duration = Duration::from_secs(3);
const DOUBLES_IN: Duration = Duration::from_secs(20);
/// The limit never falls under the capacity over this.
const DEEPEST_CUT: usize = 64;

pub(crate) struct Budget {
    capacity: usize,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    /// When the limit was last cut, and to what.
    cut: Option<(Instant, usize)>,
    region_bytes: BTreeMap<String, usize>,
    device_uploads: BTreeMap<String, usize>,
}

/// One request's share. It is given back when this is dropped.
pub(crate) struct Share {
    budget: Arc<Budget>,
    region: String,
    device: Option<String>,
    /// What it was let in with, and keeps to the end.
    reserved: usize,
    bytes: usize,
}

impl Budget {
    pub fn new(capacity: usize) -> Arc<Budget> {
        Arc::new(Budget { capacity, held: Mutex::default() })
    }

    /// Lets in a write that expects to hold `bytes`, if its region and any device have room.
    pub fn admit(
        self: &Arc<Self>,
        region: &str,
        device: Option<&str>,
        bytes: usize,
    ) -> Option<Share> {
        let mut held = self.held.lock();
        let uploads = device.and_then(|device| held.device_uploads.get(device));
        let fits = bytes <= TINY_BYTES || self.has_room(&held, region);
        if !fits || uploads >= Some(&MAX_DEVICE_UPLOADS) {
            return None;
        }
        if let Some(device) = device {
            adjust(&mut held.device_uploads, device, 0, 1);
        }
        let (region, device) = (region.into(), device.map(String::from));
        let mut share = Share { budget: self.clone(), region, device, reserved: bytes, bytes: 0 };
        share.resize(&mut held, bytes);
        Some(share)
    }

    /// Notes how long a write waited to be confirmed.
    pub fn confirmed_after(&self, wait: Duration) {
        let mut held = self.held.lock();
        if wait > SLOW && held.cut.is_none_or(|(at, _)| at.elapsed() > BETWEEN_CUTS) {
            let limit = self.limit(&held).min(2 * held.bytes) / 2;
            held.cut = Some((Instant::now(), limit.max(self.capacity / DEEPEST_CUT)));
        }
    }

    /// The bytes that all writes hold now.
    pub fn held_bytes(&self) -> usize {
        self.held.lock().bytes
    }

    fn has_room(&self, held: &Held, region: &str) -> bool {
        held.region_bytes.get(region).unwrap_or(&0) + held.bytes < self.limit(held)
    }

    fn limit(&self, held: &Held) -> usize {
        let regrown = |(at, bytes): (Instant, usize)| {
            (bytes as f64 * at.elapsed().div_duration_f64(DOUBLES_IN).exp2()) as usize
        };
        held.cut.map_or(usize::MAX, regrown).min(self.capacity)
    }
}

impl Share {
    /// Records that the request now holds `bytes`, and says whether there is room for more.
    pub fn hold(&mut self, bytes: usize) -> bool {
        let budget = self.budget.clone();
        let mut held = budget.held.lock();
        self.resize(&mut held, bytes.max(self.reserved));
        bytes < self.reserved || budget.has_room(&held, &self.region)
    }

    fn resize(&mut self, held: &mut Held, bytes: usize) {
        held.bytes = held.bytes - self.bytes + bytes;
        adjust(&mut held.region_bytes, &self.region, self.bytes, bytes);
        self.bytes = bytes;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.reserved = 0;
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
