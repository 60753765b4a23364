//! Who a request counts against, from its first byte on a socket to the last of its reply.
//!
//! That is its connection at first, and its caller once that has let it in. Both have a limit, so no
//! client can have more under way than those allow, with or without a key.

use std::future::poll_fn;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use cellsync_region::caller::Caller;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::Permit;

/// The most requests on one connection that no caller answers for. Each takes about 15 KB.
const MAX_UNCLAIMED: usize = 16;
/// While the node has this many such requests, a connection may have only one.
const CROWD_OF_UNCLAIMED: usize = 4096;

/// What all of a listener's connections have together.
#[derive(Default)]
pub(super) struct Totals {
    open: AtomicUsize,
    unclaimed: AtomicUsize,
    /// Those that have a caller's request, and how many may before polls are no longer held.
    in_use: AtomicUsize,
    most_to_hold: AtomicUsize,
}

impl Totals {
    pub fn open(&self) -> usize {
        self.open.load(SeqCst)
    }

    pub fn hold_polls_up_to(&self, in_use: usize) {
        self.most_to_hold.store(in_use, SeqCst);
    }
}

/// What one connection has under way.
pub(crate) struct Connection {
    totals: Arc<Totals>,
    /// Requests that the server has read, but whose tasks have yet to run.
    unbegun: AtomicUsize,
    unclaimed: AtomicUsize,
    claimed: AtomicUsize,
    /// When it was opened, or a caller's request on it last ended.
    last_used: Mutex<Instant>,
    /// Whether its last request to begin is a held poll.
    is_held: AtomicBool,
    is_peer: AtomicBool,
    is_serial: AtomicBool,
    is_closed: AtomicBool,
    /// Wakes the task that serves it.
    changed: AtomicWaker,
}

impl Connection {
    pub(super) fn new(totals: Arc<Totals>) -> Arc<Connection> {
        totals.open.fetch_add(1, SeqCst);
        Arc::new(Connection {
            totals,
            unbegun: Default::default(),
            unclaimed: Default::default(),
            claimed: Default::default(),
            last_used: Mutex::new(Instant::now()),
            is_held: Default::default(),
            is_peer: Default::default(),
            is_serial: Default::default(),
            is_closed: Default::default(),
            changed: AtomicWaker::new(),
        })
    }

    /// Whether its requests need no limit, as it is another node's or takes one at a time.
    pub fn is_exempt(&self) -> bool {
        self.is_peer.load(SeqCst) || self.is_serial.load(SeqCst)
    }

    pub fn is_peer(&self) -> bool {
        self.is_peer.load(SeqCst)
    }

    pub fn note_peer(&self) {
        self.is_peer.store(true, SeqCst);
        self.changed.wake();
    }

    pub fn note_serial(&self) {
        self.is_serial.store(true, SeqCst);
        self.changed.wake();
    }

    /// Ready once another request may be read, which it then counts.
    pub fn poll_next_request(&self, context: &Context) -> Poll<()> {
        self.changed.register(context.waker());
        let is_crowded = self.totals.unclaimed.load(SeqCst) >= CROWD_OF_UNCLAIMED;
        let most = if is_crowded { 1 } else { MAX_UNCLAIMED };
        if self.unbegun.load(SeqCst) + self.unclaimed.load(SeqCst) >= most {
            return Poll::Pending;
        }
        self.unbegun.fetch_add(1, SeqCst);
        Poll::Ready(())
    }

    /// Has the server drop it, unless it is another node's, which many clients' requests share.
    pub fn close(&self) {
        self.is_closed.store(!self.is_peer.load(SeqCst), SeqCst);
        self.changed.wake();
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    /// For the task that serves it.
    pub fn poll_closed(&self, context: &Context) -> Poll<()> {
        self.changed.register(context.waker());
        if self.is_closed() { Poll::Ready(()) } else { Poll::Pending }
    }

    pub async fn closed(&self) {
        poll_fn(|context| self.poll_closed(context)).await;
    }

    /// Since when it has had no caller's request.
    pub(super) fn idle_since(&self) -> Option<Instant> {
        let is_idle = self.claimed.load(SeqCst) == 0 && !self.is_peer.load(SeqCst);
        is_idle.then(|| *self.last_used.lock())
    }

    /// Takes note of a poll that asks to be held, unless there are too few files to spare it one.
    pub fn try_to_hold(&self) -> bool {
        let Totals { in_use, most_to_hold, .. } = &*self.totals;
        let is_shared = self.claimed.load(SeqCst) > 0 || self.is_peer.load(SeqCst);
        let has_room = in_use.load(SeqCst) < most_to_hold.load(SeqCst);
        self.is_held.store(has_room && !is_shared, SeqCst);
        has_room || is_shared
    }

    /// Since when it has had nothing but a held poll.
    pub(super) fn held_since(&self) -> Option<Instant> {
        let is_held = self.is_held.load(SeqCst) && self.claimed.load(SeqCst) == 1;
        is_held.then(|| *self.last_used.lock())
    }

    fn add_unclaimed(&self) {
        self.totals.unclaimed.fetch_add(1, SeqCst);
        self.unclaimed.fetch_add(1, SeqCst);
    }

    fn remove_unclaimed(&self) {
        self.totals.unclaimed.fetch_sub(1, SeqCst);
        self.unclaimed.fetch_sub(1, SeqCst);
        self.changed.wake();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.totals.open.fetch_sub(1, SeqCst);
    }
}

/// A request and its reply. It is an extension of those that came through a socket, and counts
/// until its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Exchange(Arc<Shared>);

struct Shared {
    connection: Arc<Connection>,
    claim: Mutex<Option<Claim>>,
    ended: CancellationToken,
}

struct Claim {
    connection: Arc<Connection>,
    _permit: Arc<Permit>,
    reader: Option<Caller>,
}

/// Follows an [`Exchange`] without keeping it open.
pub(crate) struct Unfinished {
    shared: Weak<Shared>,
    ended: CancellationToken,
}

impl Exchange {
    pub fn begin(connection: Arc<Connection>) -> Exchange {
        connection.add_unclaimed();
        connection.is_held.store(false, SeqCst);
        _ = connection.unbegun.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
        connection.changed.wake();
        let (claim, ended) = Default::default();
        Exchange(Arc::new(Shared { connection, claim, ended }))
    }

    pub fn connection(&self) -> &Connection {
        &self.0.connection
    }

    /// Counts it under its caller's `permit` from now on. The reply to a `reader` is broken off if
    /// that is revoked.
    pub fn claim(&self, permit: Arc<Permit>, reader: Option<Caller>) {
        let connection = self.0.connection.clone();
        if connection.claimed.fetch_add(1, SeqCst) == 0 {
            connection.totals.in_use.fetch_add(1, SeqCst);
        }
        if self.0.claim.lock().replace(Claim { connection, _permit: permit, reader }).is_none() {
            self.0.connection.remove_unclaimed();
        }
    }

    /// Counts it against its connection again, which may keep some of a reply that was broken off.
    pub fn disown(&self) {
        if self.0.claim.lock().take().is_some() {
            self.0.connection.add_unclaimed();
        }
    }

    pub fn reader(&self) -> Option<Caller> {
        self.0.claim.lock().as_ref()?.reader.clone()
    }

    pub fn follow(self) -> Unfinished {
        Unfinished { shared: Arc::downgrade(&self.0), ended: self.0.ended.clone() }
    }
}

impl Unfinished {
    /// The exchange, unless it ends within `time`.
    pub async fn after(self, time: Duration) -> Option<Exchange> {
        _ = timeout(time, self.ended.cancelled()).await;
        self.shared.upgrade().map(Exchange)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        *self.connection.last_used.lock() = Instant::now();
        if self.connection.claimed.fetch_sub(1, SeqCst) == 1 {
            self.connection.totals.in_use.fetch_sub(1, SeqCst);
        }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if self.claim.get_mut().is_none() {
            self.connection.remove_unclaimed();
        }
        self.ended.cancel();
    }
}
