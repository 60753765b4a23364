//! Refuses devices' requests while a node is short of processor time, or its link is full.
//!
//! Past that point every step of every request waits behind all the others, until none is answered
//! in time. The signs are that tasks run late, that handshakes stay queued, or that pings are delayed.
//! New work goes first, so that drains under way go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cellsync_store::limits::{Rate, RateLimiter};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::HandshakeQueue;

const TICK: Duration = Duration::from_millis(20);
/// One pause of the whole machine, however long, is no overload.
const LONGEST_TICK: Duration = Duration::from_millis(420);
/// About how far back the mean lateness looks.
const AVERAGED_OVER: Duration = Duration::from_secs(2);
/// With fewer requests under way, they are not what holds the node up.
const LEAST_UNDER_WAY: usize = 128;
/// With fewer devices uploading, they are not what fills the link.
const LEAST_UPLOADERS: usize = 32;
/// Those who are turned away are told to come back this far apart, up to a longest wait.
const RETURNS: Rate =
    Rate { interval: Duration::from_millis(10), burst: 0, max_wait: Duration::from_secs(60) };

/// How much is lost by turning a request away.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// A poll, or the query that starts a drain.
    New,
    /// An upload or a download, which the device has already paid for on its link.
    UnderWay,
}

impl Urgency {
    fn tolerated_lateness(self) -> Duration {
        Duration::from_millis(match self {
            Urgency::New => 100,
            Urgency::UnderWay => 300,
        })
    }
}

pub(crate) struct LoadShedder {
    pub handshakes: Arc<HandshakeQueue>,
    lateness: Mutex<Duration>,
    uploads_fill_link: AtomicBool,
    /// Spaces out those who were turned away, by urgency. Drains that were interrupted come
    /// back sooner than new work, or the node would stand idle after shedding them.
    returns: [RateLimiter; 2],
}

impl Default for LoadShedder {
    fn default() -> LoadShedder {
        LoadShedder {
            handshakes: Arc::default(),
            lateness: Mutex::default(),
            uploads_fill_link: AtomicBool::default(),
            returns: [RETURNS; 2].map(RateLimiter::new),
        }
    }
}

impl LoadShedder {
    /// Measures how late tasks run, and keeps reporting the mean. Never returns.
    pub async fn watch(&self, report: impl Fn(Duration)) {
        loop {
            let began = Instant::now();
            sleep(TICK).await;
            self.note(began.elapsed());
            let mean = *self.lateness.lock();
            report(mean);
        }
    }

    fn note(&self, tick: Duration) {
        let tick = tick.min(LONGEST_TICK);
        let (weight, mut lateness) = (tick.div_duration_f32(AVERAGED_OVER), self.lateness.lock());
        *lateness = lateness.mul_f32(1.0 - weight) + tick.saturating_sub(TICK).mul_f32(weight);
    }

    /// Notes whether the node's link is full, and how many devices are uploading. A few can't be the
    /// cause, so a network that loses packets for another reason shuts nobody out.
    pub fn note_link(&self, is_full: bool, uploaders: usize) {
        self.uploads_fill_link.store(is_full && uploaders >= LEAST_UPLOADERS, Relaxed);
    }

    /// The seconds that a request should stay away, if it is not to join those `under_way`.
    pub fn turns_away(&self, urgency: Urgency, under_way: usize) -> Option<u32> {
        let wait_s = || self.returns[urgency as usize].reserve().as_secs_f32().ceil() as u32;
        self.lacks_time_for(urgency, || under_way).then(wait_s)
    }

    /// Whether new work is being turned away.
    pub fn is_busy(&self, under_way: impl FnOnce() -> usize) -> bool {
        self.lacks_time_for(Urgency::New, under_way)
    }

    fn lacks_time_for(&self, urgency: Urgency, under_way: impl FnOnce() -> usize) -> bool {
        let is_late = *self.lateness.lock() > urgency.tolerated_lateness();
        let is_crowded = || self.uploads_fill_link.load(Relaxed) || self.handshakes.is_backed_up();
        (is_late && under_way() >= LEAST_UNDER_WAY)
            || (matches!(urgency, Urgency::New) && is_crowded())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_on_a_late_node_is_spread_out_and_new_work_goes_first() {
        let shedder = LoadShedder::default();
        let run_late = |ms| (0..500).for_each(|_| shedder.note(TICK + Duration::from_millis(ms)));
        shedder.note(Duration::from_secs(10));
        assert_eq!(shedder.turns_away(Urgency::New, LEAST_UNDER_WAY), None);
        run_late(200);
        assert_eq!(shedder.turns_away(Urgency::New, LEAST_UNDER_WAY - 1), None);
        assert_eq!(shedder.turns_away(Urgency::UnderWay, LEAST_UNDER_WAY), None);
        let waits = Vec::from_iter(
            (0..7000).flat_map(|_| shedder.turns_away(Urgency::New, LEAST_UNDER_WAY)),
        );
        assert_eq!([waits[0], waits[999], waits[6999]], [1, 10, 60]);
        run_late(500);
        assert_eq!(shedder.turns_away(Urgency::UnderWay, LEAST_UNDER_WAY), Some(1));
        run_late(1);
        assert_eq!(shedder.turns_away(Urgency::New, LEAST_UNDER_WAY), None);
    }

    #[tokio::test(start_paused = true)]
    async fn new_work_is_turned_away_while_handshakes_stay_queued_but_not_for_a_burst() {
        let handshakes = Arc::new(HandshakeQueue::new(1));
        let shedder = LoadShedder { handshakes: handshakes.clone(), ..LoadShedder::default() };
        sleep(Duration::from_secs(60)).await;
        let turn = handshakes.turn().await;
        for handshakes in vec![handshakes; 10] {
            tokio::spawn(async move { drop(handshakes.turn().await) });
        }
        sleep(Duration::from_millis(900)).await;
        assert!(!shedder.is_busy(|| 0));
        sleep(Duration::from_millis(200)).await;
        assert!(shedder.is_busy(|| 0) && shedder.turns_away(Urgency::New, 0).is_some());
        assert_eq!(shedder.turns_away(Urgency::UnderWay, LEAST_UNDER_WAY), None);
        drop(turn);
        sleep(TICK).await;
        assert!(!shedder.is_busy(|| 0));
    }
}
