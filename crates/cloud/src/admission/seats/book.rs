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
const UPLOADS_PER_RETURN: f64 = 18.0;
/// A node that devices flock to confirms few uploads. Its speed then shows in the appointments that it
/// gives. In a rush of handshakes most have yet to survey and catch up, which makes their returns dearer.
const BOOKINGS_PER_RETURN: f64 = 2.0;
const BOOKINGS_PER_RETURN_IN_RUSH: f64 = 4.0;
const LEAST_RETURNS_PER_SECOND: f64 = 8.0;
/// So many may come with no appointment for each one that is booked. Behind a balancer, both lanes of
/// most devices return to another node than the one that booked them.
const WALK_INS_PER_RETURN: f64 = 3.0;
/// The longest that a visit lasts. It ends sooner once its device has nothing more to ask.
const VISIT: Duration = Duration::from_secs(30);

/// A tablet makes two kinds of request side by side, and each keeps its own appointment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    Uploads,
    Downloads,
}

impl Lane {
    fn other(self) -> Lane {
        if self == Lane::Uploads { Lane::Downloads } else { Lane::Uploads }
    }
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
    /// The last appointment, unless the node has been idle since.
    last: Option<Instant>,
    returns_per_second: f64,
    is_in_rush: bool,
    /// How many appointments this round has given, and how many more devices it takes with none.
    booked: usize,
    walk_ins: usize,
}

impl Book {
    /// Whether a lane is on a visit, which begins now if it is due. With no appointment it joins the
    /// other lane's visit, or walks in if there is room or it `was_invited`.
    pub fn lets_in(&mut self, device: u64, lane: Lane, was_invited: bool) -> bool {
        let now = Instant::now();
        let entry = |lane| self.entries.get(&(device, lane)).copied();
        let ends = match (entry(lane), entry(lane.other())) {
            (Some(Entry::Visit { ends, .. }), _) if now < ends => return true,
            (Some(Entry::Due(due)), _) if now < due => return false,
            (Some(Entry::Due(_)), _) => now + VISIT,
            (_, Some(Entry::Visit { ends, .. })) if now < ends => ends,
            _ if was_invited => now + VISIT,
            _ if self.walk_ins == 0 => return false,
            _ => {
                self.walk_ins -= 1;
                now + VISIT
            }
        };
        self.entries.insert((device, lane), Entry::Visit { ends, held_polls: 0 });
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
        let due = ahead(lane).or(ahead(lane.other()));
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
        self.returns_per_second.max(self.rate_of_bookings()).max(LEAST_RETURNS_PER_SECOND)
    }

    fn rate_of_bookings(&self) -> f64 {
        let each = if self.is_in_rush { BOOKINGS_PER_RETURN_IN_RUSH } else { BOOKINGS_PER_RETURN };
        self.booked as f64 / each
    }

    /// Begins a round of a second at a node that has lately confirmed so many `uploads` in one.
    pub fn begin_round(&mut self, uploads: usize, is_idle: bool, is_in_rush: bool) {
        let now = Instant::now();
        self.returns_per_second = self.rate_of_bookings().max(uploads as f64 / UPLOADS_PER_RETURN);
        (self.booked, self.is_in_rush) = (0, is_in_rush);
        // In a rush, each request that is served keeps several others retrying.
        self.walk_ins = if is_in_rush { 0 } else { (WALK_INS_PER_RETURN * self.rate()) as usize };
        // Those who were booked may all have gone, and nobody should wait behind them at an idle node.
        self.last.take_if(|_| is_idle && !is_in_rush);
        self.entries.retain(|_, entry| match *entry {
            Entry::Due(due) => now < due + LONGEST_WAIT,
            Entry::Visit { ends, .. } => now < ends,
        });
    }
}
