//! Which writes an answer must hold, and which it may.
//!
//! Each write gets the range of versions in which it can have joined the region's log: one version
//! if the cloud named it, or else bounds taken from the answers before and after it. A
//! rollback takes the back office's writes in a range of versions out of every later version.

use std::collections::{BTreeMap, HashMap};

use crate::history::{Answer, Call, Event, History, Party, Record, Time};

const NEVER: Time = Time::MAX;

/// Whether something is so, as far as clients can know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

/// What a write needs in order to take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Needs {
    Nothing,
    /// It is a promotion.
    HeldCapture,
    /// It is a patch.
    Record,
}

/// One write of one id.
#[derive(Clone, Debug)]
pub struct Write {
    /// What it stored, or nothing for a delete.
    pub record: Option<Record>,
    pub by: Party,
    pub needs: Needs,
    pub sent: Time,
    /// When its success was known.
    saved: Time,
    /// When it was known to be in the cloud's log.
    pub logged: Time,
    /// The lowest and highest version at which it can have joined that log.
    versions: (u64, u64),
}

impl Write {
    /// Whether it is a tablet's capture.
    pub fn is_add(&self) -> bool {
        self.by != Party::Cloud && self.record.is_some()
    }

    /// Whether the cloud's log can only have this write after `other`.
    fn surely_follows(&self, other: &Write) -> bool {
        // A promotion takes effect only straight after the add.
        match (self.needs == Needs::HeldCapture, other.needs == Needs::HeldCapture) {
            (true, false) => return other.is_add(),
            (false, true) => return !self.is_add(),
            _ => {}
        }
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
    /// The version that each rollback made and the one that it went back to, the latest first.
    rollbacks: Vec<(u64, u64)>,
}

impl<'a> Model<'a> {
    pub fn new(history: &'a History) -> Model<'a> {
        let heads = history.events.iter().filter_map(|event| match &event.call {
            Call::Region(Ok(state)) => Some((event, state.version)),
            call => Some((event, call.version_made()?)),
        });
        let mut rollbacks =
            Vec::from_iter(history.events.iter().filter_map(|event| match event.call {
                Call::Rollback { to, answer: Ok(version) } => Some((version, to)),
                _ => None,
            }));
        rollbacks.sort_unstable_by(|a, b| b.cmp(a));
        let mut model = Model {
            history,
            writes: BTreeMap::new(),
            untouched: history.imported.rows.end - history.imported.rows.start,
            floors: running_max(heads.clone().map(|(event, version)| (event.ended, version))),
            ceilings: running_min(heads.map(|(event, version)| (event.sent, version))),
            rollbacks,
        };
        let evidence = Evidence::gather(history);
        history.events.iter().for_each(|event| model.learn(event, &evidence));
        history.events.iter().for_each(|event| model.learn_promotion(event));
        history.events.iter().for_each(|event| model.learn_patch(event));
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

    /// The view of a node's answer that names no version.
    pub fn view_of_cloud<'e>(&self, event: &'e Event) -> View<'e> {
        let versions = (self.floor(event.sent), self.ceiling(event.ended).min(u64::MAX - 1));
        View { event, versions }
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
        let out_of_the_way = |other: &Write| {
            self.is_in_effect(view, other) == Known::No || write.surely_follows(other)
        };
        match self.reached(view, write, &self.rollbacks) {
            Known::No => Known::No,
            _ if self.replacement(view, write, writes).is_some() => Known::No,
            // However late a patch was logged, it brings no record back.
            _ if write.needs == Needs::Record && self.has_record(view, writes) == Known::No => {
                Known::No
            }
            Known::Yes if others().all(out_of_the_way) => Known::Yes,
            _ => Known::Maybe,
        }
    }

    /// Whether a view has a record with this id. No patch has a say in that.
    pub fn exists(&self, view: View, id: &str) -> Known {
        let import = self.import_of(id);
        self.has_record(view, self.writes.get(id).map_or(import.as_slice(), Vec::as_slice))
    }

    /// The same, given the `writes` of the id.
    fn has_record(&self, view: View, writes: &[Write]) -> Known {
        let writes =
            Vec::from_iter(writes.iter().filter(|write| write.needs != Needs::Record).cloned());
        let stored = writes.iter().filter(|write| write.record.is_some());
        stored.map(|write| self.holds(view, write, &writes)).max().unwrap_or(Known::No)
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
                && self.is_in_effect(view, other) == Known::Yes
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

    /// Whether a write has reached a view, and no rollback has undone it there.
    pub fn is_in_effect(&self, view: View, write: &Write) -> Known {
        self.reached(view, write, &self.rollbacks)
    }

    /// Whether a write has taken effect for a view, leaving aside later writes of its id.
    fn reached(&self, view: View, write: &Write, rollbacks: &[(u64, u64)]) -> Known {
        if write.sent > view.event.ended {
            Known::No
        } else if write.by == Party::Cloud {
            in_versions(write.versions, view.versions, rollbacks)
        } else if write.by == view.event.party {
            if write.saved < view.event.sent { Known::Yes } else { Known::Maybe }
        } else if write.is_add() && !self.history.shares {
            Known::No
        } else {
            in_versions(write.versions, view.versions, &[])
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
            let write = self.write(event, record, saved, logged);
            self.insert(id, write);
        }
    }

    fn insert(&mut self, id: &'a str, write: Write) {
        let import = self.import_of(id);
        self.writes.entry(id).or_insert_with(|| Vec::from_iter(import)).push(write);
    }

    fn import_of(&self, id: &str) -> Option<Write> {
        self.imported(id).map(|record| Write {
            record: Some(record),
            by: Party::Cloud,
            needs: Needs::Nothing,
            sent: Time::ZERO,
            saved: Time::ZERO,
            logged: Time::ZERO,
            versions: (0, 0),
        })
    }

    /// A patch that a delete overtakes is confirmed, and does nothing. So it is learnt after the
    /// writes that decide whether its record was there.
    fn learn_patch(&mut self, event: &'a Event) {
        let Call::Patch { records, answer } = &event.call else { return };
        for record in records {
            let before = |version: u64| View::named(event, Some(version.saturating_sub(1)));
            let took_effect = match answer {
                Ok(version) => self.exists(before(*version), &record.id),
                Err(_) => outcome(answer),
            };
            let saved = if took_effect == Known::Yes { event.ended } else { NEVER };
            let mut write = Write {
                needs: Needs::Record,
                ..self.write(event, Some(record.clone()), saved, saved)
            };
            match took_effect {
                Known::No => continue,
                Known::Maybe => write.versions.1 = u64::MAX,
                Known::Yes => {}
            }
            self.insert(&record.id, write);
        }
    }

    /// A promotion stores what an add did, so it is learnt after all the adds.
    fn learn_promotion(&mut self, event: &'a Event) {
        let (ids, saved) = match &event.call {
            Call::Promote { answer: Ok(answer), .. } => (&answer.promoted, event.ended),
            Call::Promote { ids, answer } if outcome(answer) == Known::Maybe => (ids, NEVER),
            _ => return,
        };
        let promotion =
            Write { needs: Needs::HeldCapture, ..self.write(event, None, saved, saved) };
        for id in ids {
            let Some(writes) = self.writes.get_mut(id.as_str()) else { continue };
            if let Some(add) = writes.iter().find(|write| write.is_add()) {
                writes.push(Write { record: add.record.clone(), ..promotion.clone() });
            }
        }
    }

    fn write(&self, event: &Event, record: Option<Record>, saved: Time, logged: Time) -> Write {
        let bounds = || (self.floor(event.sent) + 1, self.ceiling(logged));
        let versions = event.call.version_made().map_or_else(bounds, |version| (version, version));
        Write {
            record,
            by: event.party,
            needs: Needs::Nothing,
            sent: event.sent,
            saved,
            logged,
            versions,
        }
    }
}

/// Whether a write that joined the log at one of the versions `written` counts in all of the
/// versions `seen`, or in none of them.
fn in_versions(written: (u64, u64), seen: (u64, u64), rollbacks: &[(u64, u64)]) -> Known {
    let within = |first: u64, last: u64| match written {
        (lowest, highest) if first <= lowest && highest <= last => Known::Yes,
        (lowest, highest) if first <= highest && lowest <= last => Known::Maybe,
        _ => Known::No,
    };
    // A version has the writes since the last rollback, and those of the version that it went back to.
    let in_version = |mut version: u64| {
        let mut known = Known::No;
        for &(made, to) in rollbacks {
            if made <= version {
                (known, version) = (known.max(within(made, version)), to);
            }
        }
        known.max(within(0, version))
    };
    let crossed = rollbacks.iter().filter(|(made, _)| seen.0 < *made && *made <= seen.1);
    let mut others =
        crossed.flat_map(|&(made, _)| [made - 1, made]).chain([seen.1]).map(in_version);
    let first = in_version(seen.0);
    if others.all(|known| known == first) { first } else { Known::Maybe }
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
