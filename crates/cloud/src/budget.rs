//! The memory that writes may hold on a node, shared fairly between regions.
//!
//! A region may take more only while it holds less than is still free. So one busy region can use
//! half, two a third each, and there is always room for the next.
//!
//! A slow store makes even a queue that fits too long: devices give up before they are answered.
//! So a slow confirmation cuts the limit, which then grows back by itself.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::gate::Tally;

/// Too little for a frame. A device that only asks how far it has got is always answered.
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
    by_region: Tally,
    /// When the limit was last cut, and to what.
    cut: Option<(Instant, usize)>,
}

/// One request's share. It is given back when this is dropped.
pub(crate) struct Share {
    budget: Arc<Budget>,
    region: String,
    /// What it was let in with, and keeps to the end.
    reserved: usize,
    bytes: usize,
}

impl Budget {
    pub fn new(capacity: usize) -> Arc<Budget> {
        Arc::new(Budget { capacity, held: Mutex::default() })
    }

    /// Lets in a write that expects to hold `bytes`, if its region has room.
    pub fn admit(self: &Arc<Self>, region: &str, bytes: usize) -> Option<Share> {
        let mut held = self.held.lock();
        (bytes <= TINY_BYTES || self.has_room(&held, region)).then(|| {
            held.change(region, 0, bytes);
            Share { budget: self.clone(), region: region.into(), reserved: bytes, bytes }
        })
    }

    /// Notes how long a write waited to be confirmed.
    pub fn confirmed_after(&self, wait: Duration) {
        let mut held = self.held.lock();
        if wait > SLOW && held.cut.is_none_or(|(at, _)| at.elapsed() > BETWEEN_CUTS) {
            let limit = held.bytes.min(self.limit(&held) / 2);
            held.cut = Some((Instant::now(), limit.max(self.capacity / DEEPEST_CUT)));
        }
    }

    /// The bytes that all writes hold now.
    pub fn held_bytes(&self) -> usize {
        self.held.lock().bytes
    }

    fn has_room(&self, held: &Held, region: &str) -> bool {
        held.by_region.get(region) + held.bytes < self.limit(held)
    }

    fn limit(&self, held: &Held) -> usize {
        let regrown = |(at, bytes): (Instant, usize)| {
            (bytes as f64 * at.elapsed().div_duration_f64(DOUBLES_IN).exp2()) as usize
        };
        held.cut.map_or(usize::MAX, regrown).min(self.capacity)
    }
}

impl Held {
    fn change(&mut self, region: &str, from: usize, to: usize) {
        self.bytes = self.bytes - from + to;
        self.by_region.adjust(region, from, to);
    }
}

impl Share {
    /// Records that the request now holds `bytes`, and says whether there is room for more.
    pub fn hold(&mut self, bytes: usize) -> bool {
        let (mut held, counted) = (self.budget.held.lock(), bytes.max(self.reserved));
        held.change(&self.region, std::mem::replace(&mut self.bytes, counted), counted);
        bytes < self.reserved || self.budget.has_room(&held, &self.region)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.held.lock().change(&self.region, self.bytes, 0);
    }
}
