//! The book of appointments: when each device that was turned away should return, and for how long it
//! is served then. Nothing here does IO.
//!
//! Returns are spaced at a rate that follows the node's speed and not the size of the crowd, so they
//! take a bounded share of its time. See journal/appointments-for-every-request.md.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// A tablet adds up to three eighths, so it is back within five minutes.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(200);
/// A return costs about three uploads, and only a device that returns can fill a free seat. So there is
/// one for so many of the uploads that the node has shown it can take.
const UPLOADS_PER_RETURN: f64 = 14.0;
/// A node in a rush confirms few uploads. Its speed then shows in the appointments that it gives.
const BOOKINGS_PER_RETURN: f64 = 4.0;
const LEAST_RETURNS_PER_SECOND: f64 = 12.0;
/// So many may come with no appointment for each one that is booked. Behind a balancer, both lanes of
/// most devices return to another node than the one that booked them.
const WALK_INS_PER_RETURN: f64 = 3.0;
/// The longest that a visit lasts. It ends sooner once its device has nothing more to ask.
const VISIT: Duration = Duration::from_secs(15);

/// A tablet makes two kinds of request side by side, and each keeps its own appointment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    Uploads,
    Downloads,
}

#[derive(Clone, Copy)]
enum Entry {
    Due(Instant),
    Visit { ends: Instant, held_polls: usize },
}

#[derive(Default)]
pub(super) struct Book {
    /// By the hash of a device's name.
    entries: BTreeMap<(u64, Lane), Entry>,
    /// The last appointment, unless the shortage that it was given in is over.
    last: Option<Instant>,
    returns_per_second: f64,
    /// How many appointments this round has given, and how many more devices it takes with none.
    booked: usize,
    walk_ins: usize,
}

impl Book {
    /// Whether a lane is on a visit, which begins now if it is due or there is room.
    pub fn lets_in(&mut self, device: u64, lane: Lane) -> bool {
        let now = Instant::now();
        match self.entries.get(&(device, lane)) {
            Some(&Entry::Visit { ends, .. }) if now < ends => return true,
            Some(&Entry::Due(due)) if due <= now => {}
            _ if self.walk_ins > 0 => self.walk_ins -= 1,
            _ => return false,
        }
        self.entries.insert((device, lane), Entry::Visit { ends: now + VISIT, held_polls: 0 });
        true
    }

    /// Whether a visit goes on after a poll that asks to be held, as others of the device's `regions`
    /// have yet to catch up. An appointment would put those off too.
    pub fn lets_hold(&mut self, device: u64, regions: usize) -> bool {
        match self.entries.get_mut(&(device, Lane::Downloads)) {
            Some(Entry::Visit { ends, held_polls }) if Instant::now() < *ends => {
                *held_polls += 1;
                *held_polls < regions
            }
            _ => false,
        }
    }

    /// Ends any visit of a lane, and gives the time until its next. One that has come early keeps its
    /// appointment, and a device's lanes share theirs, since a download may wait for a survey.
    pub fn book(&mut self, device: u64, lane: Lane) -> Duration {
        let now = Instant::now();
        let ahead = |lane| match self.entries.get(&(device, lane)) {
            Some(&Entry::Due(due)) if due > now => Some(due),
            _ => None,
        };
        let due = [lane, Lane::Uploads, Lane::Downloads].into_iter().find_map(ahead);
        let due = due.unwrap_or_else(|| {
            self.booked += 1;
            let gap = Duration::from_secs_f64(self.rate().recip());
            let next = self.last.map_or(now, |last| last.max(now)) + gap;
            *self.last.insert(next.min(now + LONGEST_WAIT))
        });
        self.entries.insert((device, lane), Entry::Due(due));
        due - now
    }

    fn rate(&self) -> f64 {
        let of_rush = self.booked as f64 / BOOKINGS_PER_RETURN;
        self.returns_per_second.max(of_rush).max(LEAST_RETURNS_PER_SECOND)
    }

    /// Begins a round of a second at a node that has lately confirmed so many `uploads` in one.
    pub fn begin_round(&mut self, uploads: usize, is_short_of_seats: bool, is_in_rush: bool) {
        let (now, booked) = (Instant::now(), std::mem::take(&mut self.booked));
        self.returns_per_second =
            (uploads as f64 / UPLOADS_PER_RETURN).max(booked as f64 / BOOKINGS_PER_RETURN);
        // In a rush, each request that is served keeps several others retrying.
        self.walk_ins = if is_in_rush { 0 } else { (WALK_INS_PER_RETURN * self.rate()) as usize };
        // Those who were booked may all have gone, and nobody should wait behind them at an idle node.
        self.last.take_if(|_| !is_short_of_seats);
        self.entries.retain(|_, entry| match *entry {
            Entry::Due(due) => now < due + LONGEST_WAIT,
            Entry::Visit { ends, .. } => now < ends,
        });
    }
}
