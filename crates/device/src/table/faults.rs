//! Adds that couldn't be read. Such an add is simply unsent: it holds up no other write, and it is
//! sent once the disk gives it.

use std::time::Duration;

use cellsync_codec::Key;
use minicbor::{Decode, Encode};

use super::clock::millis;
use super::writes::only;
use super::{Failure, Home, Slot, Table, WriteState, Writes};
use crate::log::Fault;

/// How long an add that the disk doesn't give is *awaited*: it is tried often, and a sync fails for
/// it. After that it is tried at each open and each daily check. Nothing else changes.
const PATIENCE: Duration = Duration::from_secs(7 * 24 * 3600);
/// How long the status lists a loss.
const LOSS_LISTED: Duration = Duration::from_secs(8 * 24 * 3600);
/// The most losses that are listed.
const MAX_REPORTS: usize = 16;

/// Describes a loss.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Report {
    /// The device's age when it was found.
    #[n(0)]
    pub age_ms: u64,
    #[n(1)]
    pub description: String,
}

/// Which of the adds that couldn't be read to try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    Awaited,
    All,
}

impl Failure {
    pub(super) fn is_awaited(&self, age_ms: u64) -> bool {
        self.fault == Fault::Unreadable && age_ms.saturating_sub(self.since_ms) <= millis(PATIENCE)
    }
}

impl Writes {
    /// Whether the last read of any add has failed.
    pub fn has_faults(&self) -> bool {
        !self.notes.failures.is_empty()
    }

    /// Whether an add will be searched again once the disk gives it.
    pub(super) fn is_lacked(&self, add: &Slot) -> bool {
        add.state == WriteState::Unreadable && self.fault(add.number) == Some(Fault::Unreadable)
    }
}

impl Home {
    /// Notes a failed read, and says whether that is news. A file that has gone says nothing new of
    /// an add that was destroyed in it.
    pub(super) fn note_fault(&mut self, number: u64, fault: Fault, age_ms: u64) -> bool {
        let Some(&slot) = self.adds.slot(number).filter(|slot| !slot.is_expired) else {
            return false;
        };
        let is_news =
            self.adds.fault(number).is_none_or(|it| it != fault && it != Fault::Destroyed);
        if is_news {
            self.adds.notes.failures.insert(number, Failure { fault, since_ms: age_ms });
            self.adds.unsaved.insert(only(number));
            self.news.touched.push(slot.key);
        }
        is_news
    }

    /// Notes that an add has been read.
    pub fn note_readable(&mut self, number: u64) {
        if self.adds.notes.failures.remove(&number).is_some() {
            self.adds.unsaved.insert(only(number));
            let is_set_aside = |&at: &usize| self.adds.slots[at].state == WriteState::Unreadable;
            if let Some(at) = self.adds.position(number).filter(is_set_aside) {
                self.set_state(at, WriteState::Live);
            }
        }
    }

    /// The adds that the disk refuses, or whose file is missing.
    pub(super) fn unreadable(&self) -> impl Iterator<Item = (&Slot, &Failure)> {
        let failures =
            self.adds.notes.failures.iter().filter(|(_, it)| it.fault == Fault::Unreadable);
        failures.filter_map(|(&number, failure)| Some((self.adds.slot(number)?, failure)))
    }

    fn has_unseen_adds(&self) -> bool {
        self.facts.unseen.iter().any(|unseen| unseen.may_return())
    }

    /// Whether searches lack captures that may well be intact.
    pub fn lacks_captures(&self) -> bool {
        self.has_unseen_adds()
            || self.unreadable().any(|(it, _)| it.state == WriteState::Unreadable)
    }
}

impl Table {
    /// Notes a failed read of an add to `region`, and reports it if the add is destroyed.
    pub fn note_fault(&mut self, region: &str, number: u64, fault: Fault) {
        let (age_ms, is_plain) = (self.clock.now.age_ms, self.is_plain);
        let home = self.home_mut(region);
        if home.note_fault(number, fault, age_ms) && fault == Fault::Destroyed {
            let is_in_cloud = !is_plain && home.adds.is_confirmed(number);
            let outlook = if is_in_cloud { "the cloud has it" } else { "it had no other copy" };
            self.report(format!(
                "write {number} in the capture log of region {region} is damaged; {outlook}"
            ));
        }
    }

    /// Stops searching a capture that can be neither read nor found in the index, until it can.
    pub fn set_aside(&mut self, region: &str, number: u64) {
        let (age_ms, home) = (self.clock.now.age_ms, self.home_mut(region));
        if let Some(at) = home.adds.position(number).filter(|&at| home.adds.slots[at].is_live()) {
            // Only an add with a fault is tried again.
            home.note_fault(number, Fault::Unreadable, age_ms);
            home.set_state(at, WriteState::Unreadable);
        }
    }

    /// Notes a loss for the status.
    pub fn report(&mut self, description: String) {
        if self.reports.iter().all(|known| known.description != description) {
            tracing::warn!("{description}");
            let (age_ms, reports) = (self.clock.now.age_ms, self.reports.edit());
            reports.drain(..reports.len().saturating_sub(MAX_REPORTS - 1));
            reports.push(Report { age_ms, description });
        }
    }

    pub(super) fn drop_old_reports(&mut self) {
        let now_ms = self.clock.now.age_ms;
        let is_recent = |it: &Report| now_ms.saturating_sub(it.age_ms) <= millis(LOSS_LISTED);
        if !self.reports.iter().all(is_recent) {
            self.reports.edit().retain(is_recent);
        }
    }

    /// Describes each log that can't be read whole for now.
    pub fn outages(&self) -> impl Iterator<Item = String> {
        self.homes.iter().filter_map(|(region, home)| {
            let writes = match (home.unreadable().count(), home.has_unseen_adds()) {
                (0, false) => return None,
                (0, true) => "may have lost writes".into(),
                (count, false) => format!("has lost {count} writes"),
                (count, true) => format!("has lost {count} writes or more"),
            };
            Some(format!(
                "the capture log of region {region} {writes} for now: a file is missing or \
                 unreadable, and will be tried again"
            ))
        })
    }

    /// Describes the recent losses, and then the outages.
    pub fn damage(&self) -> Vec<String> {
        self.reports.iter().map(|report| report.description.clone()).chain(self.outages()).collect()
    }

    /// Whether any log may have adds that the table has never seen.
    pub fn has_unseen_adds(&self) -> bool {
        self.homes.values().any(Home::has_unseen_adds)
    }

    /// How many pending writes are waiting for the disk to give them.
    pub fn awaited(&self) -> u64 {
        let age_ms = self.clock.now.age_ms;
        let count = |home: &Home| {
            let known = home.unreadable().filter(|(slot, failure)| {
                failure.is_awaited(age_ms) && !home.adds.is_confirmed(slot.number)
            });
            let unseen = home.facts.unseen.iter();
            known.count()
                + unseen.filter(|it| it.is_pending() && it.failure.is_awaited(age_ms)).count()
        };
        self.homes.values().map(count).sum::<usize>() as u64
    }

    /// Whether a capture that searches lack may have this key.
    pub fn may_lack_capture(&self, key: Key) -> bool {
        let latest = self.logs().filter_map(|(_, writes)| Some(writes.newest(key)?.time)).max();
        self.homes.values().any(|home| {
            let mut unseen = home.facts.unseen.iter().filter(|unseen| unseen.may_return());
            home.adds.newest(key).is_some_and(|add| home.adds.is_lacked(add))
                || unseen.any(|unseen| latest <= Some(unseen.latest_time))
        })
    }
}
