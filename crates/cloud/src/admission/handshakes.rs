//! Turns for TLS handshakes, so that new connections can't crowd out the requests on those that are open.
//!
//! No refusal can be sent before the handshake, and a client whose connection is closed comes straight
//! back. So a handshake waits instead, which costs nothing. A turn lasts until the other tasks have run.
//! The longer that takes, the more turns there are, so handshakes keep a share of a busy node's time.
//! See journal/the-start-of-a-shift-change.md.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The fewest handshakes that each core makes in one round of its tasks.
const TURNS_PER_CORE: usize = 4;
/// The part of a round that their costly steps may take in any case. With the rest of a connection's
/// work and its first request, that is a third to a half of it.
const SHARE_OF_ROUND: f64 = 1.0 / 16.0;
/// How much of the mean time of that step one sample replaces.
const STEP_WEIGHT: f64 = 1.0 / 64.0;
/// A cold tablet gives up after 5 s, and needs up to two of them after its turn.
const FRESH: Duration = Duration::from_secs(3);
/// The queue is backed up once it has not been empty for this long, and holds over so many rounds' work.
/// The burst after the loss of another node is over sooner.
const STANDING_TIME: Duration = Duration::from_secs(1);
const STANDING_ROUNDS: usize = 4;

pub(crate) struct HandshakeQueue {
    least_turns: usize,
    state: Mutex<State>,
}

struct State {
    turns: usize,
    taken: usize,
    /// The oldest is first, and has waited since then.
    waiting: VecDeque<(Instant, oneshot::Sender<Turn>)>,
    last_empty: Instant,
    /// The mean time of a handshake's costly step. It is longer if threads share their cores.
    step: Duration,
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
        let (waiting, last_empty) = (VecDeque::new(), Instant::now());
        let state = State { turns, taken: 0, waiting, last_empty, step: Duration::ZERO };
        HandshakeQueue { least_turns: turns, state: Mutex::new(state) }
    }

    /// Whether more handshakes are wanted than the node has time for.
    pub fn is_backed_up(&self) -> bool {
        let state = self.state.lock();
        state.waiting.len() > STANDING_ROUNDS * self.least_turns
            && state.last_empty.elapsed() >= STANDING_TIME
    }

    /// About how many tablets wait in a queue that is backed up. Each makes two handshakes.
    pub(super) fn tablets_waiting(&self) -> usize {
        if self.is_backed_up() { self.state.lock().waiting.len() / 2 } else { 0 }
    }

    /// Sets the number of turns for rounds of tasks that take this long.
    pub(super) fn fit_rounds_of(self: &Arc<Self>, round: Duration) {
        let mut state = self.state.lock();
        if !state.step.is_zero() {
            let per_core = SHARE_OF_ROUND * round.div_duration_f64(state.step);
            let turns = per_core * (self.least_turns / TURNS_PER_CORE) as f64;
            state.turns = self.least_turns.max(turns as usize);
        }
        drop(state);
        self.hand_out();
    }

    pub async fn turn(self: &Arc<Self>) -> Turn {
        let handed_over = {
            let mut state = self.state.lock();
            if state.waiting.is_empty() {
                if state.taken < state.turns {
                    state.taken += 1;
                    return Turn(Some(self.clone()));
                }
                state.last_empty = Instant::now();
            }
            let (waiter, handed_over) = oneshot::channel();
            state.waiting.push_back((Instant::now(), waiter));
            if state.waiting.len() == state.waiting.capacity() {
                // Those that have given up may lie where no turn reaches in a rush.
                state.waiting.retain(|(_, waiter)| !waiter.is_closed());
                let left = state.waiting.len();
                state.waiting.reserve(left);
            }
            handed_over
        };
        handed_over.await.expect("a waiter leaves the queue only with a turn")
    }

    fn hand_out(self: &Arc<Self>) {
        loop {
            // A waiter that gives up just now may drop the turn on this very thread, so the lock is let go.
            let Some(waiter) = self.state.lock().next_waiter() else { return };
            if let Err(mut unwanted) = waiter.send(Turn(Some(self.clone()))) {
                unwanted.0 = None;
                self.state.lock().taken -= 1;
            }
        }
    }
}

impl State {
    /// Takes a turn for the oldest, so that nobody gives up while the queue is short. Once it is long the
    /// newest goes first, as the oldest would give up just after its handshake.
    fn next_waiter(&mut self) -> Option<oneshot::Sender<Turn>> {
        while self.waiting.pop_front_if(|(_, waiter)| waiter.is_closed()).is_some() {}
        let (oldest, _) = self.waiting.front().filter(|_| self.taken < self.turns)?;
        let is_short = oldest.elapsed() < FRESH;
        self.taken += 1;
        let next = if is_short { self.waiting.pop_front() } else { self.waiting.pop_back() };
        next.map(|(_, waiter)| waiter)
    }
}

impl Turn {
    /// Passes the turn on once the other tasks have run. Its costly step `took` so long.
    pub async fn end(self, took: Duration) {
        if let Some(queue) = &self.0 {
            let step = &mut queue.state.lock().step;
            let mean = if step.is_zero() { took } else { *step };
            *step = mean.mul_f64(1.0 - STEP_WEIGHT) + took.mul_f64(STEP_WEIGHT);
        }
        tokio::task::yield_now().await;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(queue) = self.0.take() {
            queue.state.lock().taken -= 1;
            queue.hand_out();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_short_queue_is_served_in_order() {
        let queue = Arc::new(HandshakeQueue::new(1));
        let first = queue.turn().await;
        let [mut older, mut newer] = [(); 2].map(|()| queue.turn().boxed());
        assert!((&mut older).now_or_never().is_none() && (&mut newer).now_or_never().is_none());
        drop(first);
        assert!(newer.now_or_never().is_none() && older.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_keep_their_share_of_the_time_when_rounds_are_long() {
        let queue = Arc::new(HandshakeQueue::new(TURNS_PER_CORE));
        queue.turn().await.end(Duration::from_micros(250)).await;
        for (round_ms, turns) in [(101, 25), (0, TURNS_PER_CORE)] {
            queue.fit_rounds_of(Duration::from_millis(round_ms));
            let taken = Vec::from_iter((0..99).map_while(|_| queue.turn().now_or_never()));
            assert_eq!(taken.len(), turns);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_long_queue_the_newest_hello_goes_first_and_one_that_gives_up_takes_no_turn_with_it()
     {
        let queue = Arc::new(HandshakeQueue::new(1));
        let first = queue.turn().await;
        let [mut oldest, mut served, mut gone_late, mut gone] =
            [(); 4].map(|()| queue.turn().boxed());
        for waiter in [&mut oldest, &mut served, &mut gone_late, &mut gone] {
            assert!(waiter.now_or_never().is_none());
        }
        tokio::time::sleep(FRESH).await;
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
