//! What the sender does next. Nothing here does IO.

use std::collections::BTreeMap;

use cellsync_protocol::StreamId;
use parking_lot::Mutex;

use crate::Stream;
use crate::batch::{Destination, count};

/// No more unsent writes than this are just the latest captures, and no backlog.
pub const BACKLOG_WRITES: u64 = 64;
/// A cut is more often the radio's doing than a region's, so it takes this many to equal another failure.
const CUTS_PER_SETBACK: u32 = 3;

/// The writes that a sync waits for: all, or each stream's up to some number.
#[derive(Debug, Default)]
pub struct Goal {
    lasts: Option<Mutex<BTreeMap<StreamId, u64>>>,
    /// Whether they are sent in a [round](crate::rounds), so that the cloud may gather them with others.
    pub can_wait: bool,
}

impl Goal {
    pub fn of(streams: &[Stream]) -> Goal {
        let lasts = streams.iter().map(|stream| (stream.id, stream.last)).collect();
        Goal { lasts: Some(Mutex::new(lasts)), can_wait: false }
    }

    pub fn all(can_wait: bool) -> Goal {
        Goal { lasts: None, can_wait }
    }

    /// Takes the writes beyond it out of the stream's unsent ones.
    pub fn trim(&self, stream: &mut Stream) {
        if let Some(lasts) = &self.lasts {
            let mut lasts = lasts.lock();
            // A survey may make a new stream of an earlier release's deletes, or of a new folder's adds.
            let if_new = || match &stream.home {
                None => stream.last,
                Some(home) => {
                    let is_source =
                        |(id, _): &(&_, _)| Stream::id_once_moved(**id, home) == stream.id;
                    lasts.iter().find(is_source).map_or(0, |(_, last)| *last)
                }
            };
            let last = lasts.get(&stream.id).copied().unwrap_or_else(if_new);
            lasts.insert(stream.id, last);
            let end = last + 1;
            stream.unsent = stream.unsent.ranges().map(|it| it.start..it.end.min(end)).collect();
        }
    }
}

/// How the uploads to each destination have lately failed, so that one which keeps failing holds up no other.
#[derive(Debug, Default)]
pub struct Setbacks(BTreeMap<Destination, u32>);

impl Setbacks {
    pub fn note_cut(&mut self, destination: &Destination) {
        *self.0.entry(destination.clone()).or_default() += 1;
    }

    pub fn note_failure(&mut self, destination: &Destination) {
        (0..CUTS_PER_SETBACK).for_each(|_| self.note_cut(destination));
    }

    /// Each success brings the other destinations' next try nearer.
    pub fn note_success(&mut self, destination: &Destination) {
        self.0.remove(destination);
        self.0.retain(|_, cuts| {
            *cuts = (*cuts - 1).min(2 * CUTS_PER_SETBACK);
            *cuts > 0
        });
    }

    fn of(&self, destination: &Destination) -> u32 {
        self.0.get(destination).map_or(0, |cuts| cuts / CUTS_PER_SETBACK)
    }
}

/// The streams of the destination whose turn it is, oldest first. Each has unsent writes.
#[derive(Debug)]
pub struct Queue(pub Vec<Stream>);

impl Queue {
    /// Deletes go first if `all_are_announced`. Otherwise a delete might be logged before the cloud
    /// has heard of an add that it follows, so the oldest streams go first.
    /// While the device `lacks_seat`, nothing puts them behind adds that can't be sent.
    pub fn next(
        mut unsent: Vec<Stream>,
        setbacks: &Setbacks,
        all_are_announced: bool,
        lacks_seat: bool,
    ) -> Option<Queue> {
        let rank = |it: &&Stream| {
            let has_adds = it.home.is_some();
            (has_adds && lacks_seat, setbacks.of(&it.home), has_adds && all_are_announced)
        };
        let destination = unsent.iter().min_by_key(rank)?.home.clone();
        unsent.retain(|stream| stream.home == destination);
        Some(Queue(unsent))
    }

    pub fn destination(&self) -> &Destination {
        &self.0[0].home
    }

    /// How many of its writes are final, and how many are not.
    fn counts(&self) -> (u64, u64) {
        let all: u64 = self.0.iter().map(|stream| count(&stream.unsent)).sum();
        let final_ones = self.0.iter().flat_map(|stream| {
            let ranges = stream.unsent.ranges();
            ranges.map(|seqs| seqs.end.min(stream.last_final + 1).saturating_sub(seqs.start))
        });
        let final_ones = final_ones.sum();
        (final_ones, all - final_ones)
    }

    pub fn has_final_writes(&self) -> bool {
        self.counts().0 > 0
    }

    /// Whether its newer writes should be made final now. A backlog is drained first, or it would
    /// be confirmed only with the captures that have been made meanwhile.
    pub fn needs_finalizing(&self) -> bool {
        let (final_ones, newer) = self.counts();
        final_ones == 0 || newer > final_ones.max(BACKLOG_WRITES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stream(id: u8, home: Option<&str>, last_final: u64, last: u64) -> Stream {
        let (id, home) = (StreamId([id; 12]), home.map(Into::into));
        let unsent = std::iter::once(1..last + 1).collect();
        Stream { id, home, last, last_final, unsent, has_unconfirmed: true }
    }

    fn next(setbacks: &Setbacks, all_are_announced: bool) -> Vec<u8> {
        let streams = [(1, Some("r")), (2, None), (3, Some("s")), (4, Some("r")), (5, None)];
        let streams = streams.map(|(id, home)| stream(id, home, 9, 9)).into();
        let queue = Queue::next(streams, setbacks, all_are_announced, false).unwrap();
        queue.0.iter().map(|stream| stream.id.0[0]).collect()
    }

    #[test]
    fn deletes_go_first_once_every_stream_can_be_announced() {
        assert_eq!(next(&Setbacks::default(), true), [2, 5]);
        assert_eq!(next(&Setbacks::default(), false), [1, 4]);
    }

    #[test]
    fn a_destination_that_fails_gives_way_and_gets_another_turn() {
        let mut setbacks = Setbacks::default();
        setbacks.note_cut(&None);
        assert_eq!(next(&setbacks, true), [2, 5]);
        (0..50).for_each(|_| setbacks.note_failure(&None));
        assert_eq!(next(&setbacks, true), [1, 4]);
        (0..5).for_each(|_| setbacks.note_success(&Some("r".into())));
        assert_eq!(next(&setbacks, true), [2, 5]);
    }

    #[test]
    fn a_backlog_is_drained_before_the_captures_that_follow_it_are_made_final() {
        let needs =
            |last_final, last| Queue(vec![stream(1, None, last_final, last)]).needs_finalizing();
        assert!(needs(0, 1) && needs(1, 15_000));
        assert!(!needs(15_000, 15_300) && !needs(8, 40));
    }
}
