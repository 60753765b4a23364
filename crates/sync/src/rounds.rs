//! When the background loop uploads. Nothing here does IO.
//!
//! Each commit costs the cloud an object. So in a region that holds its captures, a few adds wait
//! for the next *round*, when all of the region's devices upload and share one commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::StreamId;
use cellsync_protocol::v2::ROUND_INTERVAL;
use tokio::time::Instant;

use crate::Stream;
use crate::batch::count;
use crate::queue::BACKLOG_WRITES;

/// What to do about the unsent writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// There are none.
    Idle,
    /// They include a delete, a shared add or a backlog, which takes the rest along.
    Urgent,
    /// They go in the round that begins, or began, at this time.
    Round(Instant),
}

#[derive(Debug, Default)]
pub struct Rounds {
    /// For each region that holds its captures, the time of one of its rounds.
    known: BTreeMap<Arc<str>, Instant>,
    /// Since when adds have waited for a round.
    waiting_since: Option<Instant>,
    /// The last write of each stream of deletes, when the streams were last judged.
    last_deletes: Option<BTreeMap<StreamId, u64>>,
}

impl Rounds {
    /// Takes a poll's word on a region's next round. Returns whether rounds there have ended.
    pub fn learn(&mut self, region: &Arc<str>, next_in: Option<Duration>) -> bool {
        let Some(wait) = next_in else { return self.known.remove(region).is_some() };
        self.known.insert(region.clone(), Instant::now() + wait);
        false
    }

    /// Judges those of `all` the streams that have `unsent` writes.
    pub fn timing(&mut self, all: &[Stream], unsent: &[Stream]) -> Timing {
        // A delete may have joined an upload that was under way, and left the adds before it behind.
        let deletes = all.iter().filter(|it| it.home.is_none()).map(|it| (it.id, it.last));
        let earlier_deletes = self.last_deletes.replace(deletes.collect());
        let has_new_delete = earlier_deletes.is_some() && earlier_deletes != self.last_deletes;
        if unsent.is_empty() {
            self.waiting_since = None;
            return Timing::Idle;
        }
        let since = *self.waiting_since.get_or_insert_with(Instant::now);
        let round = |it: &Stream| Some(round_after(since, *self.known.get(it.home.as_ref()?)?));
        let is_backlog = unsent.iter().map(|it| count(&it.unsent)).sum::<u64>() > BACKLOG_WRITES;
        match unsent.iter().map(round).min().flatten() {
            Some(earliest) if !is_backlog && !has_new_delete => Timing::Round(earliest),
            _ => Timing::Urgent,
        }
    }

    /// Notes that all writes so far are being sent, so that later ones wait for a later round.
    pub fn end_wait(&mut self) {
        self.waiting_since = None;
    }
}

/// The first round after `time`, given the time of any round.
fn round_after(time: Instant, round: Instant) -> Instant {
    let since_round = (time - round).as_nanos() as i128 - (round - time).as_nanos() as i128;
    let into_interval = since_round.rem_euclid(ROUND_INTERVAL.as_nanos() as i128);
    time + ROUND_INTERVAL - Duration::from_nanos(into_interval as u64)
}

#[cfg(test)]
mod tests {
    use cellsync_protocol::v2::SeqSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_delete_that_was_sent_before_it_was_judged_takes_earlier_adds_along() {
        let (mut rounds, region) = (Rounds::default(), Arc::from("north"));
        rounds.learn(&region, Some(ROUND_INTERVAL / 2));
        let adds = [Stream {
            id: StreamId([1; 12]),
            home: Some(region),
            last: 1,
            last_final: 1,
            unsent: SeqSet::from_iter(std::iter::once(1..2)),
            has_unconfirmed: true,
        }];
        let mut timing_after_deletes = |last| {
            let deletes = Stream {
                id: StreamId([2; 12]),
                home: None,
                last,
                last_final: last,
                unsent: SeqSet::default(),
                has_unconfirmed: false,
            };
            rounds.timing(&[adds[0].clone(), deletes], &adds)
        };
        assert!(matches!(timing_after_deletes(1), Timing::Round(_)));
        assert_eq!(timing_after_deletes(2), Timing::Urgent);
        assert!(matches!(timing_after_deletes(2), Timing::Round(_)));
    }
}
