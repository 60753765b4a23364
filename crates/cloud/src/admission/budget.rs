//! The memory that requests of one kind may hold on a node, shared fairly between regions.
//!
//! A region may take more only while it holds less than is still free. So one busy region can use
//! half, two a third each, and there is always room for the next. What its caller holds counts against
//! a request once more, so that no one caller takes all of a region's share, or of many regions'.
//!
//! A slow store makes even a queue that fits too long: devices give up before they are answered.
//! So the limit halves while most confirmations are slow, and doubles while most are quick. A few
//! slow ones, from one busy region or one lost node, change nothing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::concurrency::Counts;

/// Too little for a frame. A device that only asks how far it has got needs no room.
const QUERY_BYTES: usize = 256;
/// Devices wait 10 s for a confirmation.
const SLOW: Duration = Duration::from_secs(5);
const QUICK: Duration = Duration::from_secs(2);
/// How long confirmations are counted before the limit is judged.
const ROUND: Duration = Duration::from_secs(3);
/// How fast the limit grows when they are neither, or there are none.
const DOUBLES_IN: Duration = Duration::from_secs(20);
/// The limit never falls under the capacity over this.
const DEEPEST_CUT: usize = 16;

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
    /// When the limit was last set, and to what.
    limit: Option<(Instant, usize)>,
    round: Option<Round>,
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

/// Confirmations since `began`.
struct Round {
    began: Instant,
    all: u32,
    quick: u32,
    slow: u32,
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

    /// Notes how long a write waited to be confirmed.
    pub fn confirmed_after(&self, wait: Duration) {
        let mut held = self.held.lock();
        let began = Instant::now();
        let round = held.round.get_or_insert(Round { began, all: 0, quick: 0, slow: 0 });
        round.all += 1;
        round.quick += u32::from(wait < QUICK);
        round.slow += u32::from(wait > SLOW);
        let Some(round) = held.round.take_if(|round| round.began.elapsed() >= ROUND) else {
            return;
        };
        let limit = match self.limit(&held) {
            limit if 2 * round.slow > round.all => held.bytes.min(limit / 2),
            limit if 4 * round.quick > 3 * round.all => limit.saturating_mul(2),
            limit => limit,
        };
        held.limit = Some((Instant::now(), limit.max(self.capacity / DEEPEST_CUT)));
    }

    /// The bytes that all requests hold now.
    pub fn held_bytes(&self) -> usize {
        self.held.lock().bytes
    }

    fn has_room(&self, held: &Held, caller: &str, region: &str) -> bool {
        let own = self.caller_weight * held.by_caller.get(caller) + held.by_region.get(region);
        own + held.bytes < self.limit(held)
    }

    fn limit(&self, held: &Held) -> usize {
        let regrown = |(at, bytes): (Instant, usize)| {
            (bytes as f64 * at.elapsed().div_duration_f64(DOUBLES_IN).exp2()) as usize
        };
        held.limit.map_or(usize::MAX, regrown).min(self.capacity)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after `seconds` in which `slow` of every ten confirmations were.
    async fn limit_after(budget: &Budget, seconds: u32, slow: u32) -> usize {
        for tenth in 0..10 * seconds {
            tokio::time::sleep(Duration::from_millis(100)).await;
            budget.confirmed_after(if tenth % 10 < slow { 2 * SLOW } else { QUICK / 2 });
        }
        budget.limit(&budget.held.lock())
    }

    #[tokio::test(start_paused = true)]
    async fn only_general_slowness_cuts_the_limit_and_it_soon_recovers() {
        let budget = Budget::new(1 << 30);
        assert_eq!(limit_after(&budget, 60, 4).await, 1 << 30);
        assert!(limit_after(&budget, 60, 9).await < 1 << 27);
        assert_eq!(limit_after(&budget, 21, 2).await, 1 << 30);
    }
}
