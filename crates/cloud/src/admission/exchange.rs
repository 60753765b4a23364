//! Who a request counts against, from its first byte on a socket to the last of its reply.
//!
//! That is its connection at first, and its caller once that has let it in. Both have a limit, so no
//! client can have more under way than those allow, with or without a key.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;

use super::{Caller, Permit};

/// The most requests on one connection that no caller answers for. Each takes about 15 KB.
const MAX_UNCLAIMED: usize = 16;

/// What one connection has under way.
#[derive(Default)]
pub(crate) struct Connection {
    /// Requests that the server has read, but whose tasks have yet to run.
    unbegun: AtomicUsize,
    unclaimed: AtomicUsize,
    is_exempt: AtomicBool,
    has_room: AtomicWaker,
}

impl Connection {
    /// Whether it needs no limit, as it is another node's or takes one request at a time.
    pub fn is_exempt(&self) -> bool {
        self.is_exempt.load(SeqCst)
    }

    pub fn exempt(&self) {
        self.is_exempt.store(true, SeqCst);
        self.has_room.wake();
    }

    /// Ready once another request may be read, which it then counts.
    pub fn poll_next_request(&self, context: &Context) -> Poll<()> {
        self.has_room.register(context.waker());
        if self.unbegun.load(SeqCst) + self.unclaimed.load(SeqCst) >= MAX_UNCLAIMED {
            return Poll::Pending;
        }
        self.unbegun.fetch_add(1, SeqCst);
        Poll::Ready(())
    }
}

/// A request and its reply. It is an extension of those that came through a socket, and counts
/// until its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Exchange(Arc<Shared>);

struct Shared {
    connection: Arc<Connection>,
    claim: Mutex<Option<Claim>>,
}

struct Claim {
    _permit: Arc<Permit>,
    reader: Option<Caller>,
}

impl Exchange {
    pub fn begin(connection: Arc<Connection>) -> Exchange {
        connection.unclaimed.fetch_add(1, SeqCst);
        _ = connection.unbegun.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
        connection.has_room.wake();
        Exchange(Arc::new(Shared { connection, claim: Mutex::default() }))
    }

    pub fn connection(&self) -> &Connection {
        &self.0.connection
    }

    /// Counts it under its caller's `permit` from now on. The reply to a `reader` is broken off if
    /// that is revoked.
    pub fn claim(&self, permit: Arc<Permit>, reader: Option<Caller>) {
        if self.0.claim.lock().replace(Claim { _permit: permit, reader }).is_none() {
            self.0.leave_connection();
        }
    }

    /// Counts it against its connection again, which may keep some of a reply that was broken off.
    pub fn disown(&self) {
        if self.0.claim.lock().take().is_some() {
            self.0.connection.unclaimed.fetch_add(1, SeqCst);
        }
    }

    pub fn reader(&self) -> Option<Caller> {
        self.0.claim.lock().as_ref()?.reader.clone()
    }
}

impl Shared {
    fn leave_connection(&self) {
        self.connection.unclaimed.fetch_sub(1, SeqCst);
        self.connection.has_room.wake();
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if self.claim.get_mut().is_none() {
            self.leave_connection();
        }
    }
}
