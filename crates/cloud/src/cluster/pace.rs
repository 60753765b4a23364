//! Holding this node's pace against the others', which decides its [weight](super::weight).

use std::time::Duration;

use tokio::time::sleep;

use super::Cluster;
use super::fitness::Condition;
use super::weight::{FULL, LATE, Round, Shedding, Weight};

const BEATS_IN_ROUND: u32 = 2;

impl Condition {
    pub(super) fn lateness(&self) -> Duration {
        Duration::from_millis(self.lateness_ms)
    }
}

impl Cluster {
    pub(super) fn weight(&self) -> Weight {
        self.fitness.lock().weight
    }

    /// Never returns.
    pub(super) async fn keep_weight_fitted(&self) {
        let mut shedding = Shedding::default();
        loop {
            sleep(self.beats(BEATS_IN_ROUND)).await;
            let (before, round) = (self.weight().now, self.round());
            let weight = if self.is_of_one_build() { shedding.after(round, before) } else { FULL };
            if matches!(round, Round::Late(_)) && self.is_of_one_build() {
                // A tablet that is sent on loses no time, and one that is refused loses seconds.
                self.seats.note_takeover();
            }
            self.fitness.lock().weight.set(weight, self.time_to_agree());
            if weight < before {
                tracing::warn!(
                    weight,
                    ?round,
                    "this node is slower than the others, and gives up regions"
                );
            } else if weight > before {
                tracing::info!(weight, "this node takes regions back");
            }
        }
    }

    fn round(&self) -> Round {
        if self.is_slowest() {
            return Round::Starved;
        }
        let (own, weight) = (self.condition(), self.weight().now);
        // One that has given up more has no room, or a region too busy for any node would go round.
        let others_have_room = self.are_half_of_others(|peer, said| {
            said.is_prompt && 2 * said.lateness() <= own.lateness() && peer.weight().now >= weight
        });
        // Fewer regions would not help a node that has few tablets.
        if own.lateness() >= LATE && self.seats.may_be_overloaded() && others_have_room {
            return Round::Late(own.lateness());
        }
        let is_quickest = !self.are_half_of_others(|_, said| said.lateness() < own.lateness());
        if own.lacks_seats || !(own.lateness() < LATE / 2 || is_quickest) {
            Round::Full
        } else if self.are_half_of_others(|_, said| !said.is_overloaded()) {
            Round::Spare
        } else {
            Round::Needed
        }
    }
}
