//! The memory that requests of one kind may hold on a node, shared fairly between regions.
//!
//! A region may take more only while it holds less than is still free. So one busy region can use
//! half, two a third each, and there is always room for the next. What its caller holds counts against
//! a request once more, so that no one caller takes all of a region's share, or of many regions'.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::concurrency::Counts;

/// Too little for a frame. A device that only asks how far it has got needs no room.
const QUERY_BYTES: usize = 256;

pub(crate) struct Budget {
    capacity: usize,
    /// How many times over a caller's bytes count against it.
    caller_weight: usize,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    by_region: Counts,
    by_caller: Counts,
    /// In the order of their arrival.
    waiters: Vec<Waiter>,
}

/// A request that waits for room.
struct Waiter {
    caller: String,
    region: String,
    bytes: usize,
    sender: oneshot::Sender<Reservation>,
}

/// The memory that one request holds. It is given back when this is dropped.
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    /// It may be empty, for none.
    caller: String,
    region: String,
    /// What it was let in with, and keeps to the end.
    reserved: usize,
    bytes: usize,
}

impl Budget {
    pub fn new(capacity: usize) -> Arc<Budget> {
        Budget::with_caller_weight(capacity, 1)
    }

    /// One caller can take a part in `caller_weight + 2` for a region.
    pub fn with_caller_weight(capacity: usize, caller_weight: usize) -> Arc<Budget> {
        Arc::new(Budget { capacity, caller_weight, held: Mutex::default() })
    }

    /// Lets in a request that expects to hold `bytes`, if its region has room. Something else must
    /// bound what its caller holds.
    pub fn admit(self: &Arc<Self>, region: &str, bytes: usize) -> Option<Reservation> {
        self.admit_for("", region, bytes)
    }

    /// The same, if its `caller` has room too.
    pub fn admit_for(
        self: &Arc<Self>,
        caller: &str,
        region: &str,
        bytes: usize,
    ) -> Option<Reservation> {
        let mut held = self.held.lock();
        (bytes <= QUERY_BYTES || self.has_room(&held, caller, region))
            .then(|| self.grant(&mut held, caller.into(), region.into(), bytes))
    }

    /// The same, but it waits for room. Those who have their share hold up nobody else meanwhile.
    pub async fn reserve(
        self: &Arc<Self>,
        caller: &str,
        region: &str,
        bytes: usize,
    ) -> Reservation {
        let (sender, granted) = oneshot::channel();
        {
            let mut held = self.held.lock();
            if self.has_room(&held, caller, region) {
                return self.grant(&mut held, caller.into(), region.into(), bytes);
            }
            held.waiters.retain(|waiter| !waiter.sender.is_closed());
            held.waiters.push(Waiter {
                caller: caller.into(),
                region: region.into(),
                bytes,
                sender,
            });
        }
        granted.await.expect("a waiter stays until it is served or has left")
    }

    fn grant(
        self: &Arc<Self>,
        held: &mut Held,
        caller: String,
        region: String,
        bytes: usize,
    ) -> Reservation {
        held.change(&caller, &region, 0, bytes);
        Reservation { budget: self.clone(), caller, region, reserved: bytes, bytes }
    }

    /// Whether such a request would be let in now.
    pub fn has_room_for(&self, caller: &str, region: &str) -> bool {
        self.has_room(&self.held.lock(), caller, region)
    }

    /// The bytes that all requests hold now.
    pub fn held_bytes(&self) -> usize {
        self.held.lock().bytes
    }

    fn has_room(&self, held: &Held, caller: &str, region: &str) -> bool {
        let own = self.caller_weight * held.by_caller.get(caller) + held.by_region.get(region);
        own + held.bytes < self.capacity
    }
}

impl Held {
    fn change(&mut self, caller: &str, region: &str, from: usize, to: usize) {
        self.bytes = self.bytes - from + to;
        self.by_region.adjust(region, from, to);
        if !caller.is_empty() {
            self.by_caller.adjust(caller, from, to);
        }
    }
}

impl Reservation {
    /// What it was let in with.
    pub fn reserved_bytes(&self) -> usize {
        self.reserved
    }

    /// Records that the request now holds `bytes`, and says whether there is room for more.
    pub fn hold(&mut self, bytes: usize) -> bool {
        if bytes < self.reserved && self.bytes == self.reserved {
            return true;
        }
        let (mut held, counted) = (self.budget.held.lock(), bytes.max(self.reserved));
        held.change(
            &self.caller,
            &self.region,
            std::mem::replace(&mut self.bytes, counted),
            counted,
        );
        bytes < self.reserved || self.budget.has_room(&held, &self.caller, &self.region)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let (budget, mut granted) = (&self.budget, Vec::new());
        let mut held = budget.held.lock();
        held.change(&self.caller, &self.region, self.bytes, 0);
        for waiter in std::mem::take(&mut held.waiters) {
            if !budget.has_room(&held, &waiter.caller, &waiter.region) {
                held.waiters.push(waiter);
            } else if !waiter.sender.is_closed() {
                let Waiter { caller, region, bytes, sender } = waiter;
                granted.push((sender, budget.grant(&mut held, caller, region, bytes)));
            }
        }
        // One that nobody takes is dropped, which needs the lock.
        drop(held);
        granted.into_iter().for_each(|(sender, reservation)| drop(sender.send(reservation)));
    }
}
