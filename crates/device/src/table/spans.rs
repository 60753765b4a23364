//! The folder's own time, and what it is in the cloud's.
//!
//! A write's time in the folder never changes, and is above those of all earlier writes. It comes from
//! a clock that starts at the calendar, and then only counts the time that passes. That time is cut into
//! *spans*: one begins at each open, and another at the open's survey. A survey [dates](super::dating)
//! each span once, which gives it the *shift* from the folder's time to the cloud's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_protocol::v2::{HistoryId, TIME_UNITS_PER_MS};
use minicbor::{Decode, Encode};

use super::clock::time_of;
use super::{Arrival, Reading, Steady, Table};
use crate::log::{Dating, Line};

/// A calendar that moves this far against the steady clock has been set.
const STEP_MS: u64 = 1000;

/// A stretch of the folder's time, which lasts until the next one starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Span {
    /// It is 0 until the span is dated. A right calendar gives an open 1, or 0 in earlier releases.
    #[n(0)]
    pub shift: i64,
    /// The name under which the cloud keeps its date, if a copy of the folder may have it undated.
    #[n(1)]
    pub open: Option<u64>,
    /// Whether the cloud is known to give such a copy the same date.
    #[n(2)]
    pub is_agreed: bool,
    /// It has this until it is dated.
    #[n(3)]
    pub evidence: Option<Evidence>,
    /// Until it is agreed, the shift that a history had for its open when it was last asked.
    #[n(4)]
    pub answer: Option<(HistoryId, i64)>,
}

/// What an open has seen of the time at which it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Evidence {
    /// The folder's time then.
    #[n(0)]
    pub origin: u64,
    #[n(1)]
    pub steady: Option<Steady>,
    /// By the calendar as it was then, and as it was last seen.
    #[n(2)]
    pub calendars_ms: [u64; 2],
    /// For how long the open has run at least.
    #[n(3)]
    pub ran_ms: u64,
    /// The highest of the cloud's times that it knew of.
    #[n(4)]
    pub known: u64,
}

/// The folder's times at which the shift changes, each with the new one.
#[derive(Clone, Debug, Default)]
pub struct Shifts(Arc<[(u64, i64)]>);

impl Shifts {
    pub fn apply(&self, time: u64) -> u64 {
        let earlier = &self.0[..self.0.partition_point(|&(start, _)| start <= time)];
        time.saturating_add_signed(earlier.last().map_or(0, |&(_, shift)| shift))
    }
}

/// The spans that have writes, and the present one. Times before the first are an earlier release's.
#[derive(Debug, Default)]
pub struct Spans {
    by_start: BTreeMap<u64, Span>,
    /// The folder's time at some moment of the steady clock. There is none before the open has ended.
    pace: Option<(u64, u64)>,
    unsaved: BTreeSet<u64>,
    is_due: bool,
}

impl Spans {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, Span)> {
        self.by_start.iter().map(|(start, span)| (*start, *span))
    }

    /// The span that has this time, after its start.
    pub fn at(&self, time: u64) -> Option<(u64, Span)> {
        self.by_start.range(..=time).next_back().map(|(start, span)| (*start, *span))
    }

    /// The span that new writes fall in.
    pub fn present(&self) -> Option<(u64, Span)> {
        self.pace.and_then(|_| self.at(u64::MAX))
    }

    pub fn set(&mut self, start: u64, span: Option<Span>) {
        if self.by_start.get(&start) != span.as_ref() {
            self.set_lazily(start, span);
            self.is_due = true;
        }
    }

    fn set_lazily(&mut self, start: u64, span: Option<Span>) {
        self.replay([(start, span)]);
        self.unsaved.insert(start);
    }

    /// What the folder's clock shows, apart from the times that it has given out or heard of.
    fn paced_time(&self, reading: Reading) -> Option<u64> {
        let (time, ms) = self.pace?;
        Some(time.saturating_add(time_of(reading.steady.ms.saturating_sub(ms))))
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Hands the journal those that have changed, or `all`.
    pub fn take(&mut self, all: bool) -> Vec<(u64, Option<Span>)> {
        self.is_due = false;
        let unsaved = std::mem::take(&mut self.unsaved);
        let starts = if all { self.by_start.keys().copied().collect() } else { unsaved };
        starts.into_iter().map(|start| (start, self.by_start.get(&start).copied())).collect()
    }

    pub fn replay(&mut self, spans: impl IntoIterator<Item = (u64, Option<Span>)>) {
        for (start, span) in spans {
            _ = match span {
                Some(span) => self.by_start.insert(start, span),
                None => self.by_start.remove(&start),
            };
        }
    }
}

impl Table {
    /// Begins the span of the writes that this `open` makes before its survey.
    pub(super) fn begin_undated_span(&mut self, open: u64, reading: Reading) {
        let (start, known) = (self.clock.time.saturating_add(1), self.known_time());
        // An open that wrote nothing gives up its span, but its time has passed all the same.
        if let Some((_, idle)) = self.spans.at(start).filter(|(at, _)| *at == start)
            && let Some((at, mut before)) = self.spans.at(start - 1)
            && let Some((evidence, idle)) = before.evidence.as_mut().zip(idle.evidence)
        {
            evidence.ran_ms = evidence.ran_ms.saturating_add(idle.ran_ms);
            self.spans.set(at, Some(before));
        }
        let Reading { calendar_ms, steady } = reading;
        let origin = time_of(calendar_ms).max(start).max(known.saturating_add(1));
        let calendars_ms = [calendar_ms; 2];
        let evidence = Evidence { origin, steady: Some(steady), calendars_ms, ran_ms: 0, known };
        self.begin_span(Span { open: Some(open), evidence: Some(evidence), ..Span::default() });
        self.spans.pace = Some((origin, steady.ms));
    }

    /// Takes in the `highest` time of the writes that a bundle is about to show, if that says.
    pub fn note_bundle(&mut self, highest: Option<u64>, reading: Reading) {
        let knew = self.clock.knows_bundles.unwrap_or(!self.has_installed());
        self.clock.edit().knows_bundles = Some(knew && highest.is_some());
        let Some(highest) = highest.filter(|&it| it > self.known_time()) else { return };
        match self.spans.present() {
            // The open's earlier writes didn't know of it, so the rest is dated apart.
            Some((_, Span { open: Some(open), evidence: Some(_), .. })) => {
                self.clock.edit().known = Some(highest);
                self.begin_undated_span(open.wrapping_add(1), reading);
            }
            _ => self.observe(highest),
        }
    }

    /// Notes that a version is about to be installed. One that comes before any survey, and is no
    /// bundle's, has none of the device's writes, and must not pass for a bundle with no times.
    pub fn note_install(&mut self) {
        let is_first = self.heard.history.is_none() && !self.has_installed();
        if is_first && self.clock.knows_bundles.is_none() {
            self.clock.edit().knows_bundles = Some(true);
        }
    }

    pub(super) fn has_installed(&self) -> bool {
        self.homes.values().any(|home| home.facts.installed.is_some())
    }

    fn begin_span(&mut self, span: Span) {
        // A journal that has lost entries may have a span from after its clock.
        let last = self.spans.at(u64::MAX).map_or(0, |(start, _)| start);
        self.clock.edit_lazily().observe(last.saturating_sub(1));
        self.spans.set(self.clock.time.saturating_add(1), Some(span));
        self.share_shifts();
    }

    fn known_time(&mut self) -> u64 {
        let clock = self.clock.edit_lazily();
        *clock.known.get_or_insert(clock.time)
    }

    /// Has later writes count on from the cloud's time `now`, and beat all that is known.
    pub(super) fn set_clock(&mut self, now: u64, reading: Reading) {
        let Some((_, present)) = self.spans.present() else { return };
        let (known, mut shift) = (self.known_time(), present.shift);
        if present.open.is_some() {
            // The folder's time can go ahead to meet the cloud's, but never back.
            let next = now.max(known.saturating_add(1));
            shift = 0i64.saturating_sub_unsigned((self.clock.time + 1).saturating_sub(next));
            self.begin_span(Span { shift, ..Span::default() });
        }
        self.spans.pace = Some((now.saturating_add_signed(-shift), reading.steady.ms));
        self.observe(known);
    }

    /// Notes that the cloud's time `passed` has come. A steady clock stops while its machine is paused.
    pub(super) fn keep_pace_with(&mut self, passed: u64, reading: Reading) {
        let Some((_, Span { shift, evidence: None, .. })) = self.spans.present() else { return };
        self.clock.edit_lazily().known = Some(passed.max(self.known_time()));
        let time = passed.saturating_add_signed(-shift);
        if self.spans.paced_time(reading) < Some(time) {
            self.spans.pace = Some((time, reading.steady.ms));
        }
    }

    /// Has every later write beat one that has this time in the cloud.
    pub(super) fn observe(&mut self, time: u64) {
        let known = time.max(self.known_time());
        let (start, mut span) = self.spans.present().unwrap_or_default();
        let clock = self.clock.edit_lazily();
        clock.known = Some(known);
        clock.observe(time.saturating_add_signed(-span.shift));
        if let Some(evidence) = &mut span.evidence {
            evidence.known = known;
            self.spans.set(start, Some(span));
        }
    }

    /// The time for a new write.
    pub fn tick(&mut self, reading: Reading) -> u64 {
        self.note_reading(reading);
        let paced = self.spans.paced_time(reading).unwrap_or(time_of(reading.calendar_ms));
        // The write's own entry saves its time.
        let clock = self.clock.edit_lazily();
        clock.observe(paced.max(clock.time.saturating_add(1)));
        clock.time
    }

    /// Adds to the evidence of an open that has yet to be dated.
    pub fn note_reading(&mut self, Reading { calendar_ms, steady }: Reading) {
        if let Some((start, mut span)) = self.spans.present()
            && let Some(Evidence { steady: Some(began), calendars_ms: [_, last], ran_ms, .. }) =
                &mut span.evidence
        {
            *ran_ms = steady.ms.saturating_sub(began.ms);
            let began_ms = calendar_ms.saturating_sub(*ran_ms);
            if began_ms.abs_diff(*last) > STEP_MS {
                (*last, self.spans.is_due) = (began_ms, true);
            }
            self.spans.set_lazily(start, Some(span));
        }
    }

    /// How far the next write's time would be ahead of the calendar, as the device knows of a later one.
    pub fn clock_ahead_ms(&self, calendar_ms: u64) -> u64 {
        let time = self.deletes.shifts.apply(self.clock.time.saturating_add(1));
        time.saturating_sub(time_of(calendar_ms)) / TIME_UNITS_PER_MS
    }

    /// What the log keeps with an add of this time.
    pub fn dating_of(&self, time: u64) -> Dating {
        match self.spans.at(time) {
            None => Dating::Unknown,
            Some((start, Span { open: Some(open), evidence: Some(_), .. })) => {
                Dating::Undated { since: time - start, open }
            }
            Some((start, Span { shift, .. })) => Dating::Dated { since: time - start, shift },
        }
    }

    /// Takes the span of an add from the log, if the journal has missed or lost it.
    pub(super) fn recall_span(&mut self, line: &Line, arrival: Arrival) {
        let (since, span) = match line.dating {
            dating if dating == self.dating_of(line.time) => return,
            Dating::Unknown => return,
            Dating::Dated { since, shift } => (since, Span { shift, ..Span::default() }),
            Dating::Undated { since, open } => {
                let calendars_ms = [line.time / TIME_UNITS_PER_MS; 2];
                let (origin, known) = (line.time, self.known_time());
                let evidence = Evidence { origin, calendars_ms, known, ..Evidence::default() };
                (since, Span { open: Some(open), evidence: Some(evidence), ..Span::default() })
            }
        };
        // One that turns up later lies among writes that may have been sent, whose times must stay.
        let start = line.time.saturating_sub(since);
        let is_known = self.spans.at(line.time).is_some_and(|(at, it)| {
            at > start || (at == start && it.open.is_some() && it.open == span.open)
        });
        if is_known || arrival == Arrival::Found || self.spans.pace.is_some() {
            return;
        }
        let end = self.spans.by_start.range(start + 1..).next().map_or(u64::MAX, |(at, _)| *at);
        let is_used =
            |log: &super::Writes| log.slots.iter().any(|it| (start..end).contains(&it.time));
        if !self.logs().any(|(_, log)| is_used(log)) {
            self.known_time();
            self.spans.set(start, Some(span));
            self.share_shifts();
        }
    }

    /// Tells each log how the spans are dated now.
    pub(super) fn share_shifts(&mut self) {
        let mut shifts = Vec::from_iter(self.spans.iter().map(|(start, span)| (start, span.shift)));
        shifts.dedup_by_key(|(_, shift)| *shift);
        let shifts = Shifts(shifts.into());
        self.logs_mut().for_each(|writes| writes.shifts = shifts.clone());
    }
}
