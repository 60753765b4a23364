//! How long to ask the cloud to hold a poll, and how often a region that keeps changing is polled.

use std::time::Duration;

use cellsync_protocol::routes::{KEEP_ALIVE_INTERVAL, SHORTEST_KEEP_ALIVE};
use tokio::time::Instant;

/// The holds to try, in turn. The first needs a path that passes the cloud's keep-alive bytes on.
/// The others suit a proxy that buffers replies and gives up after 60, 30 or 15 seconds.
const HOLDS: [Duration; 4] = [
    Duration::from_secs(600),
    Duration::from_secs(50),
    Duration::from_secs(25),
    Duration::from_secs(10),
];
/// A hold that fails within these times may have met a proxy's limit. Any other has met a cut.
const PROXY_LIMITS: std::ops::Range<Duration> = Duration::from_secs(12)..Duration::from_secs(100);
/// A proxy gives up after the same time again, give or take a handshake. A cut seldom does.
const SAME_LIMIT: Duration = Duration::from_millis(1500);
/// How long shorter holds are used. The tablet may have moved to another network by then.
const RETRY_LONGEST: Duration = Duration::from_secs(3600);
/// How many changes in a row are followed with no pause.
const BURST: u32 = 30;
/// A poll that brings no change this soon was not held. After so many in a row, the cloud holds none.
const UNHELD_WITHIN: Duration = Duration::from_secs(3);
const MOST_UNHELD: u32 = 3;

/// The time between a held poll's zeros. Each of the device's `regions` has a poll of its own, and up
/// to four of those together stay within 2 MB a day.
pub fn keep_alive(regions: usize) -> Duration {
    let others = regions.saturating_sub(1) as u32;
    KEEP_ALIVE_INTERVAL.min(SHORTEST_KEEP_ALIVE + others * SHORTEST_KEEP_ALIVE * 3 / 2)
}

/// Finds the longest hold that the path to the cloud allows.
#[derive(Debug, Default)]
pub struct HoldLength {
    /// A position in [`HOLDS`], and when it was taken up.
    shortened: Option<(usize, Instant)>,
    /// After how long the last hold that may have met a proxy's limit failed.
    suspected_limit: Option<Duration>,
}

impl HoldLength {
    pub fn get(&mut self, now: Instant) -> Duration {
        self.shortened.take_if(|(_, since)| now - *since >= RETRY_LONGEST);
        HOLDS[self.shortened.map_or(0, |(position, _)| position)]
    }

    /// Learns from a hold of `asked` that failed `after` it was sent.
    pub fn failed(&mut self, asked: Duration, after: Duration, now: Instant) {
        if !PROXY_LIMITS.contains(&after) {
            return;
        }
        let before = self.suspected_limit.replace(after);
        let is_repeated = before.is_some_and(|before| before.abs_diff(after) <= SAME_LIMIT);
        let shorter = HOLDS.iter().position(|&hold| hold < asked.min(after));
        if let Some(position) = shorter.filter(|_| is_repeated) {
            self.shortened = Some((position, now));
        }
    }
}

/// A token bucket for held polls. A change to a quiet region arrives at once, and a region that
/// never rests costs one step in each poll interval, as it does without holds.
#[derive(Debug, Default)]
pub struct PollRate {
    /// When the bucket will be full again.
    full_at: Option<Instant>,
    unheld: u32,
}

impl PollRate {
    /// Takes a token, and says how long to wait for it.
    pub fn take(&mut self, interval: Duration, now: Instant) -> Duration {
        let full_at = self.full_at.map_or(now, |then| then.max(now)) + interval;
        self.full_at = Some(full_at);
        (full_at - now).saturating_sub(BURST * interval)
    }

    /// Notes a held poll that was answered `after` so long. A node that is short of files holds none,
    /// and a burst of polls would keep it so. Then the bucket is emptied.
    pub fn note_answer(&mut self, after: Duration, has_news: bool, interval: Duration) {
        self.unheld = if has_news || after >= UNHELD_WITHIN { 0 } else { self.unheld + 1 };
        if self.unheld >= MOST_UNHELD {
            self.full_at = Some(Instant::now() - after + BURST * interval);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn holds_shrink_below_a_proxys_limit_for_an_hour() {
        for (limit, fits) in [(60, 50), (30, 25), (15, 10)] {
            let (mut length, now) = (HoldLength::default(), Instant::now());
            length.failed(HOLDS[0], limit * SECOND, now);
            length.failed(HOLDS[0], limit * SECOND + SECOND / 2, now);
            assert_eq!(length.get(now + 3599 * SECOND), fits * SECOND);
            assert_eq!(length.get(now + 3600 * SECOND), HOLDS[0]);
        }
    }

    #[test]
    fn cuts_at_once_after_minutes_or_at_random_say_nothing_of_a_proxy() {
        let (mut length, now) = (HoldLength::default(), Instant::now());
        for after in [1, 1, 300, 300, 20, 70, 15] {
            length.failed(HOLDS[0], after * SECOND, now);
        }
        assert_eq!(length.get(now), HOLDS[0]);
    }

    #[test]
    fn a_region_that_never_rests_is_polled_once_in_each_interval() {
        let (mut rate, start) = (PollRate::default(), Instant::now());
        let mut now = start;
        for _ in 0..BURST + 100 {
            now += rate.take(5 * SECOND, now);
        }
        assert_eq!(now - start, 500 * SECOND);
        assert_eq!(rate.take(5 * SECOND, now + 5 * SECOND), Duration::ZERO);
    }
}
