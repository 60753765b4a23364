//! Writes take effect in the order in which they were made, as far as any clock can tell.
//!
//! With right calendars that holds to the millisecond. A wrong one can be measured only to within the
//! length of a sync. An open can't be placed if it has ended, and its calendar was wrong by another
//! amount than that of the sync. Its writes may then count as later than they were, but never as earlier.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::model::{Order, WriteSet};

/// One life of the app on a folder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Open {
    pub began: Duration,
    pub calendar_error_ms: i64,
}

#[derive(Default)]
pub struct Times {
    /// When each of the tablet's writes was made, and in which open, unless that had synced by then.
    made: BTreeMap<usize, (Duration, Option<Open>)>,
    /// For each open that a sync has dated, how late that may be if nothing could place it.
    unplaced: BTreeMap<Open, Option<Duration>>,
    /// How late the errors of measurement so far may have made any write.
    slack: Duration,
    /// The moments at which each logged write may count as made.
    places: BTreeMap<usize, RangeInclusive<Duration>>,
}

impl Times {
    pub fn note_write(&mut self, write: usize, now: Duration, unsynced: Option<Open>) {
        self.made.insert(write, (now, unsynced));
    }

    /// The back office's write follows all that its region has, and an upsert also the tablet's
    /// deletes elsewhere. It comes before whatever was made after those. The delete of another id
    /// may count for that id alone, as it may be ahead of older adds.
    pub fn note_office_write(&mut self, order: &Order, write: usize, region: &str) {
        let deletes = |write: &usize| order.get(*write).1.is_none();
        let mut followed = order.logged_in(&[region]);
        if !deletes(&write) {
            let logged = order.logged().into_iter();
            followed.extend(logged.filter(|it| deletes(it) && self.made.contains_key(it)));
        }
        let must_follow = |it: &&usize| !deletes(it) || order.get(**it).0 == order.get(write).0;
        let start = followed.iter().filter(must_follow).map(|it| *self.places[it].start()).max();
        let end = followed.iter().map(|it| *self.places[it].end()).max();
        self.places.insert(write, start.unwrap_or_default()..=end.unwrap_or_default());
    }

    /// Orders the `writes` that a folder has made since its last sync, as the open `present` has synced.
    pub fn note_sync(
        &mut self,
        order: &mut Order,
        writes: WriteSet,
        present: Open,
        sync: RangeInclusive<Duration>,
    ) {
        if present.calendar_error_ms != 0 {
            self.slack += *sync.end() - *sync.start();
        }
        let (logged, mut late, mut ahead) = (order.logged(), Duration::ZERO, Duration::ZERO);
        for write in writes {
            let (made, open) = self.made[&write];
            let unplaced = open.and_then(|open| {
                let is_placed = open.began == present.began
                    || [0, present.calendar_error_ms].contains(&open.calendar_error_ms);
                *self.unplaced.entry(open).or_insert((!is_placed).then(|| *sync.end() - open.began))
            });
            // A folder's writes keep their order.
            late = late.max(unplaced.unwrap_or_default());
            if logged.contains(&write) {
                continue;
            }
            let place = made..=made + late + self.slack;
            for &other in &logged {
                if self.places[&other].end() < place.start() {
                    order.put_above(write, [other]);
                } else if place.end() < self.places[&other].start() {
                    order.put_above(other, [write]);
                }
            }
            ahead = ahead.max((made + late).saturating_sub(*sync.start()).min(late));
            self.places.insert(write, place);
        }
        // Whoever hears of a time has to pass it.
        self.slack += ahead;
    }
}
