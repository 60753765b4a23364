//! Turns for TLS handshakes, so that new connections can't crowd out the requests on those that are open.
//!
//! No refusal can be sent before the handshake, and a client whose connection is closed comes straight
//! back. So a handshake waits instead, which costs nothing. A turn lasts until the other tasks have run:
//! no time on an idle node, and the longer the busier the node is. See journal/tls-under-overload.md.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The handshakes that each core makes in one round of its tasks.
const TURNS_PER_CORE: usize = 4;
/// The queue is backed up once it has not been empty for this long, and holds over so many rounds' work.
/// The burst after the loss of another node is over sooner.
const STANDING_TIME: Duration = Duration::from_secs(1);
const STANDING_ROUNDS: usize = 4;

pub(crate) struct HandshakeQueue {
    turns: usize,
    state: Mutex<State>,
}

struct State {
    free_turns: usize,
    /// The newest is last, and goes first: the older a hello, the likelier its client is to give up.
    waiting: Vec<oneshot::Sender<Turn>>,
    last_empty: Instant,
}

/// The right to make one handshake. It passes on when it is dropped.
pub(crate) struct Turn(Option<Arc<HandshakeQueue>>);

impl Default for HandshakeQueue {
    fn default() -> HandshakeQueue {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        HandshakeQueue::new(TURNS_PER_CORE * cores)
    }
}

impl HandshakeQueue {
    pub(super) fn new(turns: usize) -> HandshakeQueue {
        let state = State { free_turns: turns, waiting: Vec::new(), last_empty: Instant::now() };
        HandshakeQueue { turns, state: Mutex::new(state) }
    }

    /// Whether more handshakes are wanted than the node has time for.
    pub fn is_backed_up(&self) -> bool {
        let state = self.state.lock();
        state.waiting.len() > STANDING_ROUNDS * self.turns
            && state.last_empty.elapsed() >= STANDING_TIME
    }

    pub async fn turn(self: &Arc<Self>) -> Turn {
        let handed_over = {
            let mut state = self.state.lock();
            if let Some(left) = state.free_turns.checked_sub(1) {
                state.free_turns = left;
                return Turn(Some(self.clone()));
            }
            if state.waiting.is_empty() {
                state.last_empty = Instant::now();
            } else if state.waiting.len() == state.waiting.capacity() {
                // Those that have given up lie at the bottom, which no turn reaches in a rush.
                state.waiting.retain(|waiter| !waiter.is_closed());
                let left = state.waiting.len();
                state.waiting.reserve(left);
            }
            let (waiter, handed_over) = oneshot::channel();
            state.waiting.push(waiter);
            handed_over
        };
        handed_over.await.expect("a waiter leaves the queue only with a turn")
    }
}

impl Turn {
    /// Passes the turn on once the other tasks have run.
    pub async fn end(self) {
        tokio::task::yield_now().await;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(queue) = self.0.take() else { return };
        loop {
            let mut state = queue.state.lock();
            let Some(waiter) = state.waiting.pop() else {
                state.free_turns += 1;
                return;
            };
            // A waiter that gives up just now may drop the turn on this very thread.
            drop(state);
            match waiter.send(Turn(Some(queue.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn the_newest_hello_goes_first_and_one_that_gives_up_takes_no_turn_with_it() {
        let queue = Arc::new(HandshakeQueue::new(1));
        let first = queue.turn().await;
        let [mut oldest, mut served, mut gone_late, mut gone] =
            [(); 4].map(|()| queue.turn().boxed());
        for waiter in [&mut oldest, &mut served, &mut gone_late, &mut gone] {
            assert!(waiter.now_or_never().is_none());
        }
        drop(gone);
        drop(first);
        drop(gone_late);
        assert!((&mut oldest).now_or_never().is_none());
        drop(served.now_or_never().unwrap());
        drop(oldest.now_or_never().unwrap());
        let last = queue.turn().now_or_never();
        assert!(last.is_some() && queue.turn().now_or_never().is_none());
    }
}
