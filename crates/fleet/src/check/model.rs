//! Which writes an answer must hold, and which it may.
//!
//! Each write gets the range of versions in which it can have joined the region's log: one version
//! if the cloud named it, or else bounds taken from the answers before and after it.

use std::collections::{BTreeMap, HashMap};

use crate::history::{Answer, Call, Event, History, Party, Record, Time};

const NEVER: Time = Time::MAX;

/// Whether something is so, as far as clients can know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Known {
    No,
    Maybe,
    Yes,
}

/// The point from which one answer saw the region.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub event: &'a Event,
    /// The lowest and highest version that it can have come from.
    pub versions: (u64, u64),
}

impl View<'_> {
    /// The view of an answer that names its version, or of one that names none.
    pub fn named(event: &Event, version: Option<u64>) -> View<'_> {
        View { event, versions: version.map_or((0, u64::MAX - 1), |version| (version, version)) }
    }
}

/// One write of one id.
#[derive(Clone, Debug)]
pub struct Write {
    /// What it stored, or nothing for a delete.
    pub record: Option<Record>,
    pub by: Party,
    sent: Time,
    /// When its success was known.
    saved: Time,
    /// When it was known to be in the cloud's log.
    pub logged: Time,
    /// The lowest and highest version at which it can have joined that log.
    versions: (u64, u64),
}

impl Write {
    /// Whether the cloud's log can only have this write after `other`.
    fn surely_follows(&self, other: &Write) -> bool {
        let in_turn = self.by == other.by && self.sent > other.saved;
        in_turn || self.sent > other.logged || self.versions.0 > other.versions.1
    }
}

/// A history, arranged for questions.
pub struct Model<'a> {
    pub history: &'a History,
    /// The writes of each id that was written after the import.
    pub writes: BTreeMap<&'a str, Vec<Write>>,
    /// How many imported records were never written again.
    untouched: u64,
    /// By the time an answer of the cloud's ended: the highest version so far.
    floors: Vec<(Time, u64)>,
    /// By the time a call to the cloud was sent: the lowest version from then on.
    ceilings: Vec<(Time, u64)>,
}

impl<'a> Model<'a> {
    pub fn new(history: &'a History) -> Model<'a> {
        let heads = history.events.iter().filter_map(|event| match &event.call {
            Call::Change { answer: Ok(version), .. } => Some((event, *version)),
            Call::Region(Ok(state)) => Some((event, state.version)),
            _ => None,
        });
        let mut model = Model {
            history,
            writes: BTreeMap::new(),
            untouched: history.imported.rows.end - history.imported.rows.start,
            floors: running_max(heads.clone().map(|(event, version)| (event.ended, version))),
            ceilings: running_min(heads.map(|(event, version)| (event.sent, version))),
        };
        let evidence = Evidence::gather(history);
        history.events.iter().for_each(|event| model.learn(event, &evidence));
        model.untouched -= model.writes.keys().filter_map(|id| model.imported(id)).count() as u64;
        model
    }

    /// The lowest version that the region can have had at a moment.
    pub fn floor(&self, moment: Time) -> u64 {
        latest_before(&self.floors, moment).unwrap_or(0)
    }

    /// The highest version that the region can have had at a moment.
    pub fn ceiling(&self, moment: Time) -> u64 {
        earliest_after(&self.ceilings, moment).unwrap_or(u64::MAX)
    }

    /// The record that the import gave an id.
    pub fn imported(&self, id: &str) -> Option<Record> {
        let number = id.parse::<u64>().ok().filter(|number| number.to_string() == id)?;
        let imported = &self.history.imported;
        let row = imported.rows.start.checked_add(number)?;
        imported.rows.contains(&row).then(|| imported.record(row))
    }

    /// Whether `write`, one of the `writes` of its id, is the one that a view holds.
    pub fn holds(&self, view: View, write: &Write, writes: &[Write]) -> Known {
        let others = || writes.iter().filter(|other| !std::ptr::eq(*other, write));
        let out_of_the_way =
            |other: &Write| self.reached(view, other) == Known::No || write.surely_follows(other);
        match self.reached(view, write) {
            Known::No => Known::No,
            _ if self.replacement(view, write, writes).is_some() => Known::No,
            Known::Yes if others().all(out_of_the_way) => Known::Yes,
            _ => Known::Maybe,
        }
    }

    /// A later write that a view surely has, and that hides `write`.
    pub fn replacement<'w>(
        &self,
        view: View,
        write: &Write,
        writes: &'w [Write],
    ) -> Option<&'w Write> {
        let hides = |other: &&Write| {
            !std::ptr::eq(*other, write)
                && other.surely_follows(write)
                && self.reached(view, other) == Known::Yes
        };
        writes.iter().find(hides)
    }

    /// The fewest and the most records that a view can hold.
    pub fn count(&self, view: View) -> (u64, u64) {
        self.writes.values().fold((self.untouched, self.untouched), |(fewest, most), writes| {
            let stored = writes.iter().filter(|write| write.record.is_some());
            let mut held = stored.map(|write| self.holds(view, write, writes));
            let surely = held.clone().any(|known| known == Known::Yes);
            (fewest + u64::from(surely), most + u64::from(held.any(|known| known != Known::No)))
        })
    }

    /// Whether a write has taken effect for a view, leaving aside later writes of its id.
    fn reached(&self, view: View, write: &Write) -> Known {
        let from_tablet = write.by != Party::Cloud;
        let (no, yes) = if from_tablet && write.by == view.event.party {
            (false, write.saved < view.event.sent)
        } else {
            let held_back = from_tablet && write.record.is_some() && !self.history.shares;
            (held_back || view.versions.1 < write.versions.0, view.versions.0 >= write.versions.1)
        };
        match (no || write.sent > view.event.ended, yes) {
            (true, _) => Known::No,
            (false, true) => Known::Yes,
            (false, false) => Known::Maybe,
        }
    }

    fn learn(&mut self, event: &'a Event, evidence: &Evidence) {
        let (records, deleted, outcome): (&[Record], &[String], _) = match &event.call {
            Call::Change { upsert, delete, answer } => (upsert, delete, outcome(answer)),
            Call::Add { records, answer } => (records, &[], outcome(answer)),
            Call::Delete { ids, answer } => (&[], ids, outcome(answer)),
            _ => return,
        };
        if outcome == Known::No {
            return;
        }
        let saved = if outcome == Known::Yes { event.ended } else { NEVER };
        let stores = records.iter().map(|record| (record.id.as_str(), Some(record.clone())));
        for (id, record) in stores.chain(deleted.iter().map(|id| (id.as_str(), None))) {
            let logged = match event.party {
                Party::Cloud => saved,
                tablet => evidence.logged(tablet, saved, record.as_ref()),
            };
            let versions = match event.call {
                Call::Change { answer: Ok(version), .. } => (version, version),
                _ => (self.floor(event.sent) + 1, self.ceiling(logged)),
            };
            let write =
                Write { record, by: event.party, sent: event.sent, saved, logged, versions };
            let import = self.imported(id).map(|record| Write {
                record: Some(record),
                by: Party::Cloud,
                sent: Time::ZERO,
                saved: Time::ZERO,
                logged: Time::ZERO,
                versions: (0, 0),
            });
            self.writes.entry(id).or_insert_with(|| Vec::from_iter(import)).push(write);
        }
    }
}

fn outcome<T>(answer: &Answer<T>) -> Known {
    match answer {
        Ok(_) => Known::Yes,
        Err(failure) if failure.changed_nothing() => Known::No,
        Err(_) => Known::Maybe,
    }
}

/// What shows that a tablet's write has reached the cloud.
struct Evidence<'a> {
    /// For each tablet, by the time that a call was sent: when one first said that all was confirmed.
    drained: BTreeMap<Party, Vec<(Time, Time)>>,
    /// When each capture was first seen in the feed.
    fed: HashMap<&'a str, Time>,
}

impl<'a> Evidence<'a> {
    fn gather(history: &'a History) -> Evidence<'a> {
        let mut drained = BTreeMap::<Party, Vec<_>>::new();
        let mut fed = HashMap::<&str, Time>::new();
        for event in &history.events {
            let span = (event.sent, event.ended);
            match &event.call {
                Call::Sync(Ok(_)) => drained.entry(event.party).or_default().push(span),
                Call::Status(Ok(status)) if status.pending == 0 => {
                    drained.entry(event.party).or_default().push(span);
                }
                Call::Feed { answer: Ok(page), .. } => page.iter().for_each(|capture| {
                    let first = fed.entry(&capture.id).or_insert(NEVER);
                    *first = event.ended.min(*first);
                }),
                _ => {}
            }
        }
        drained.values_mut().for_each(|spans| *spans = running_min(spans.drain(..)));
        Evidence { drained, fed }
    }

    fn logged(&self, tablet: Party, saved: Time, added: Option<&Record>) -> Time {
        let drained = self.drained.get(&tablet).and_then(|spans| earliest_after(spans, saved));
        let fed = added.and_then(|record| self.fed.get(record.id.as_str()).copied());
        drained.into_iter().chain(fed).min().unwrap_or(NEVER)
    }
}

/// Sorts by time, and raises each value to the highest up to then.
pub fn running_max<T: Ord + Copy>(values: impl Iterator<Item = (Time, T)>) -> Vec<(Time, T)> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    (1..values.len()).for_each(|i| values[i].1 = values[i].1.max(values[i - 1].1));
    values
}

/// Sorts by time, and lowers each value to the lowest from then on.
fn running_min<T: Ord + Copy>(values: impl Iterator<Item = (Time, T)>) -> Vec<(Time, T)> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    (1..values.len()).rev().for_each(|i| values[i - 1].1 = values[i - 1].1.min(values[i].1));
    values
}

pub fn latest_before<T: Copy>(sorted: &[(Time, T)], moment: Time) -> Option<T> {
    sorted[..sorted.partition_point(|(time, _)| *time < moment)].last().map(|entry| entry.1)
}

fn earliest_after<T: Copy>(sorted: &[(Time, T)], moment: Time) -> Option<T> {
    sorted.get(sorted.partition_point(|(time, _)| *time <= moment)).map(|entry| entry.1)
}
