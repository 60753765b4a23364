//! A capture's order: the text that names it among its id's captures, and sorts them.

use std::fmt;
use std::str::FromStr;

use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_store::{Error, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An add's timestamp, and what tells it from others that have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Order {
    time: u64,
    tie_breaker: u64,
    write: u32,
}

impl Order {
    /// That of the add `name`, which has `place` captures before it in the feed. It `is_whole` unless
    /// a restore has logged it behind a write that it came before.
    pub(super) fn of(timestamp: Timestamp, name: WriteId, place: u64, is_whole: bool) -> Order {
        let time = timestamp.time;
        if !timestamp.is_of_cloud() {
            return Order { time, tie_breaker: timestamp.tie_breaker(), write: name.seq as u32 };
        }
        // The cloud's timestamps beat a device's, and follow the log among themselves. After a
        // restore a place may be another add's, so the name is checked too.
        let tie_breaker = 1 << 63 | u64::from(is_whole) << 62 | place;
        Order { time, tie_breaker, write: xxh3_64_with_seed(&name.stream.0, name.seq) as u32 }
    }
}

impl fmt::Display for Order {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{:016x}-{:08x}", self.time, self.tie_breaker, self.write)
    }
}

impl FromStr for Order {
    type Err = Error;

    fn from_str(text: &str) -> Result<Order> {
        let parse = || {
            let mut parts = text.split('-').map(|part| u64::from_str_radix(part, 16).ok());
            let (time, tie_breaker) = (parts.next()??, parts.next()??);
            Some(Order { time, tie_breaker, write: parts.next()??.try_into().ok()? })
        };
        let order = parse().filter(|order| order.to_string() == text);
        order.ok_or_else(|| Error::invalid("order must be one that the feed gave"))
    }
}

#[cfg(test)]
mod tests {
    use cellsync_protocol::StreamId;

    use super::*;

    #[test]
    fn orders_sort_as_text_in_the_way_that_their_adds_beat_each_other() {
        let name = |stream, seq| WriteId { stream: StreamId([stream; 12]), seq };
        let by_device = |time, stream, seq, place| {
            let name = name(stream, seq);
            Order::of(Timestamp::of_device(time, name.stream), name, place, true)
        };
        let by_cloud =
            |place, is_whole| Order::of(Timestamp::of_cloud(9), name(1, 1), place, is_whole);
        let rising = [
            by_device(9, 1, 9, 5),
            by_device(9, 1, 16, 4),
            by_device(9, 255, 1, 3),
            by_cloud(99, false),
            by_cloud(9, true),
            by_cloud(16, true),
            by_device(16, 0, 1, 0),
        ];
        let texts = rising.map(|order| order.to_string());
        assert!(texts.is_sorted_by(|lower, higher| lower < higher), "{texts:?}");
        assert_eq!(texts.map(|text| text.parse::<Order>().unwrap()), rising);
    }
}
