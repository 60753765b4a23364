//! How long to wait after a failure.

use std::sync::{Arc, Weak};
use std::time::Duration;

use cellsync_host::Host;
use tokio::time::sleep;

use crate::Error;
use crate::failure::{Failure, Symptom};

const FIRST_PAUSE: Duration = Duration::from_millis(40);
/// Short, since a link that returns should be used at once, and a dead one costs nothing.
const LONGEST_LINK_PAUSE: Duration = Duration::from_secs(1);
/// Most cuts are over within a few seconds, so this many pauses are shorter still.
const BRIEF_PAUSES: u32 = 20;
const BRIEF_PAUSE: Duration = Duration::from_millis(400);
/// Any other failure costs bytes. Its pauses double up to this, and then grow with how long it has lasted.
const USUAL_PAUSE: Duration = Duration::from_secs(4);
/// A pause is this many times shorter than the refusals before it have lasted.
const REFUSAL_DIVISOR: u32 = 4;
/// An outage is likelier to end by itself.
const OUTAGE_DIVISOR: u32 = 16;
/// At about 5 KB for a try with its handshake, a loop then costs 1.5 MB a day.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);
/// A device with a full disk must still hear of deletes and orders, and its polls are small.
const LONGEST_LOCAL_PAUSE: Duration = Duration::from_secs(30);
/// How often a region's loop may fail before it shares its pauses with others that fail alike.
const OWN_FAILURES: u32 = 2;

/// Between a half and one and a half times `mean`, so that a fleet doesn't move in step.
pub fn jitter(host: &Host, mean: Duration) -> Duration {
    mean.mul_f64(0.5 + f64::from(u16::from_le_bytes(host.random())) / 65536.0)
}

/// Pauses that grow while attempts keep failing.
#[derive(Debug, Default)]
pub struct Backoff {
    /// Since the link last carried a reply.
    cuts: u32,
    /// The sum of the pauses after those of them that dropped a handshake, which costs bytes.
    dropped: Duration,
    /// The other failures, and the sum of their pauses.
    failures: u32,
    paused: Duration,
    /// How many failures there have been that a retry is unlikely to help.
    lasting: usize,
    /// Whether one of them was the device's own.
    has_failed_locally: bool,
}

impl Backoff {
    /// Starts the pauses again from the shortest.
    pub fn reset(&mut self) {
        *self = Backoff::default();
    }

    /// Notes that a turn at a region has gone well, or has carried bytes. After a fault of the device's
    /// own a step begins afresh, and may go well up to the same place. So then only one that
    /// `has_arrived` at a version counts.
    pub fn note_turn(&mut self, has_arrived: bool) {
        if has_arrived || !self.has_failed_locally { self.reset() } else { self.note_answer() }
    }

    /// Notes that the link works, though whatever else has failed may fail again.
    pub fn note_answer(&mut self) {
        (self.cuts, self.dropped) = (0, Duration::ZERO);
    }

    /// Whether attempts that cost bytes have failed several times in a row.
    pub fn keeps_failing(&self) -> bool {
        self.failures >= OWN_FAILURES || self.dropped > OUTAGE_DIVISOR * LONGEST_LINK_PAUSE
    }

    /// The pause to make after `failure`.
    pub fn after(&mut self, host: &Host, failure: &Failure) -> Duration {
        self.has_failed_locally |= matches!(failure, Failure::Local(_));
        let doubled = FIRST_PAUSE * (1 << self.cuts.saturating_add(self.failures).min(10));
        let (divisor, longest) = match failure {
            _ if failure.is_refusal() => (REFUSAL_DIVISOR, LONGEST_PAUSE),
            Failure::Cut(_) | Failure::Stalled => {
                let is_brief = matches!(failure, Failure::Cut(_)) && self.cuts < BRIEF_PAUSES;
                self.cuts = self.cuts.saturating_add(1);
                let longest = if is_brief { BRIEF_PAUSE } else { LONGEST_LINK_PAUSE };
                let mut pause = doubled.min(longest);
                if failure.is_dropped_handshake() {
                    pause = pause.max(self.dropped / OUTAGE_DIVISOR).min(LONGEST_PAUSE);
                    self.dropped += pause;
                }
                return jitter(host, pause);
            }
            Failure::Local(_) => (OUTAGE_DIVISOR, LONGEST_LOCAL_PAUSE),
            _ => (OUTAGE_DIVISOR, LONGEST_PAUSE),
        };
        let pause = doubled.min(USUAL_PAUSE).max(self.paused / divisor).min(longest);
        (self.failures, self.paused) = (self.failures.saturating_add(1), self.paused + pause);
        jitter(host, pause)
    }

    /// Pauses a sync of `region`, unless each of `urls` and one more have given a failure that would last.
    pub async fn pause_or_give_up(
        &mut self,
        host: &Host,
        failure: Failure,
        region: &str,
        urls: usize,
    ) -> Result<(), Error> {
        if matches!(failure, Failure::Budget) {
            return Err(Error::Budget);
        }
        let pause = self.after(host, &failure);
        // A URL that is down has no opinion.
        if let Some(error) = failure.into_lasting(region) {
            if self.lasting >= urls {
                return Err(error);
            }
            self.lasting += 1;
        }
        sleep(pause).await;
        Ok(())
    }
}

/// A backoff that several loops share. Each holds it during its pause, so they try in turn.
pub type SharedBackoff = tokio::sync::Mutex<Backoff>;

/// One backoff for each symptom that regions fail with. A refusal of the whole device then costs
/// no more with 64 regions than with one, and a fault of one region holds up no other.
#[derive(Debug, Default)]
pub struct SharedBackoffs(Vec<(Symptom, Weak<SharedBackoff>)>);

impl SharedBackoffs {
    /// The backoff for `symptom`. It starts afresh once every loop has let go of it.
    pub fn join(&mut self, symptom: Symptom) -> Arc<SharedBackoff> {
        self.0.retain(|(_, backoff)| backoff.strong_count() > 0);
        let known = self.0.iter().find(|(known, _)| *known == symptom);
        known.and_then(|(_, backoff)| backoff.upgrade()).unwrap_or_else(|| {
            let backoff = Arc::default();
            self.0.push((symptom, Arc::downgrade(&backoff)));
            backoff
        })
    }
}
