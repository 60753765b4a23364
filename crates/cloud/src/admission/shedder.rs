//! Refuses devices' requests while a node is short of processor time.
//!
//! Past that point every step of every request waits behind all the others, until none is answered
//! in time. The sign is that tasks run late. New work goes first, so that drains under way go on.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::rate::{Rate, RateLimiter};

const TICK: Duration = Duration::from_millis(20);
/// One pause of the whole machine, however long, is no overload.
const LONGEST_TICK: Duration = Duration::from_millis(420);
/// About how far back the mean lateness looks.
const AVERAGED_OVER: Duration = Duration::from_secs(2);
/// With fewer requests under way, they are not what holds the node up.
const LEAST_UNDER_WAY: usize = 128;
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
    lateness: Mutex<Duration>,
    /// Spaces out those who were turned away, by urgency. Drains that were interrupted come
    /// back sooner than new work, or the node would stand idle after shedding them.
    returns: [RateLimiter; 2],
}

impl Default for LoadShedder {
    fn default() -> LoadShedder {
        LoadShedder { lateness: Mutex::default(), returns: [RETURNS; 2].map(RateLimiter::new) }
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

    /// The seconds that a request should stay away, if it is not to join those `under_way`.
    pub fn turns_away(&self, urgency: Urgency, under_way: usize) -> Option<u32> {
        if under_way < LEAST_UNDER_WAY || *self.lateness.lock() <= urgency.tolerated_lateness() {
            return None;
        }
        Some(self.returns[urgency as usize].reserve().as_secs_f32().ceil() as u32)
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
}
