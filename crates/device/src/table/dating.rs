//! Finding out when an open really began, by measuring its clocks against the cloud's.
//!
//! A write has one time for good, in every copy of its folder. So the cloud records each open's date
//! before any of its writes is sent. Writes that it has heard of with no date were never moved.

use std::collections::BTreeMap;

use cellsync_protocol::v2::{Date, Lead, Standing, TIME_UNITS_PER_MS};
use cellsync_sync::Findings;

use super::clock::{Clock, time_of};
use super::spans::{Evidence, Span};
use super::{Reading, Reread, Table};

const SECOND: u64 = 1000 * TIME_UNITS_PER_MS;
/// The start of 2025. No right calendar is earlier than this code.
pub(super) const EARLIEST_TIME: u64 = 1_735_689_600 * SECOND;
/// A calendar that is off by no more than this is taken for right.
const TOLERANCE: u64 = 2 * SECOND;
/// A calendar that is off by no more than this still says roughly when something happened.
pub(super) const SLACK: u64 = 60 * SECOND;
/// A survey asks again about so many opens at most, as it must fit into a short one.
const MOST_ASKED_AGAIN: usize = 16;

/// The kept writes of one span.
#[derive(Clone, Copy, Debug)]
struct Extent {
    first: u64,
    last: u64,
    /// Whether the cloud has heard of any, with the time that some copy of the folder gave it.
    is_announced: bool,
}

/// What the later spans say of one.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    /// It can't have begun after this.
    latest: u64,
    /// Nor after this, if their calendars are to be believed.
    likely: u64,
    /// After this, its writes and the next opens' would pass one that has its time already.
    ceiling: u64,
}

/// By the starts of their spans. An earlier release's writes are under 0.
type Extents = BTreeMap<u64, Extent>;

/// The median of the calendar, the node's and the store's time, so that one wrong clock is outvoted.
pub(super) fn agreed_time(clock: &Clock, findings: &Findings, reading: Reading) -> u64 {
    let Findings { standing, exchange_ms, .. } = findings;
    let Standing { store_ms, node_ms, highest_time, .. } = standing;
    let calendar = time_of(reading.calendar_ms);
    let vote = |ms: u64| {
        // The cloud read its clock at some point of the exchange.
        let [least, most] = [exchange_ms.end, exchange_ms.start]
            .map(|then| time_of(ms.saturating_add(reading.steady.ms.saturating_sub(then))));
        match (least.saturating_sub(TOLERANCE)..=most + TOLERANCE).contains(&calendar) {
            true => calendar.max(least),
            // Too early a time could lose to the write that it corrects.
            false => most.min(least + TOLERANCE),
        }
    };
    let [store, node] = [*store_ms, node_ms.unwrap_or(*store_ms)].map(vote);
    // The store's time lags by any outage that it hasn't counted. So it outvotes no later clock along
    // with a calendar that both show to be slow.
    // But a calendar that is roughly right by the store's time bears that out against a node further off,
    // if it has run since they agreed. Across a reboot it may have missed the same outage.
    let is_slow = calendar + TOLERANCE < store.min(node);
    let bears_out = clock.saw_cloud_agree == Some(reading.steady.clock)
        && store.abs_diff(calendar) < SLACK.min(node.saturating_sub(store));
    if is_slow && !bears_out {
        return calendar.max(store).max(node);
    }
    let mut votes = [calendar, store, node];
    votes.sort_unstable();
    // A store that began under a fast calendar stays ahead. Times that it has given can't be taken back,
    // so until they have come, only it can order the writes that follow them.
    let has_given_times = (votes[1] + TOLERANCE..store + TOLERANCE).contains(highest_time);
    if has_given_times { store } else { votes[1] }
}

impl Span {
    /// The shift that the cloud has for its open, by this survey or else by an earlier one.
    fn recorded(&self, findings: &Findings) -> Option<i64> {
        let earlier = self.answer.filter(|(history, _)| *history == findings.standing.history);
        findings.dates.shift_of(self.open?).or(earlier.map(|(_, shift)| shift))
    }
}

fn difference(to: u64, from: u64) -> i64 {
    to.wrapping_sub(from) as i64
}

/// What one survey dates opens by.
struct Dater<'a> {
    findings: &'a Findings,
    reading: Reading,
    now: u64,
    /// Whether a restore may have lost the date that another copy of the folder gave an open.
    may_have_lost_dates: bool,
    /// How far the calendar was ahead both at the last survey and at this one.
    steady_lead: u64,
}

impl Dater<'_> {
    /// When an open began, if the steady clock has run ever since.
    fn measure(&self, evidence: &Evidence) -> Option<u64> {
        let began = evidence.steady.filter(|began| began.clock == self.reading.steady.clock)?;
        Some(self.now.saturating_sub(time_of(self.reading.steady.ms.checked_sub(began.ms)?)))
    }

    /// No folder of this name was opened before this.
    fn enrolled(&self) -> u64 {
        let Findings { standing, clues, .. } = self.findings;
        let stores_lead = time_of(standing.store_ms).saturating_sub(self.now);
        time_of(clues.enrolled_ms.unwrap_or(0)).saturating_sub(stores_lead).max(EARLIEST_TIME)
    }

    /// When it began by its calendar, as that was or with the error that it has now. Of the readings
    /// that are possible, the latest loses no correction.
    fn estimate(&self, evidence: &Evidence, earliest: u64, latest: u64) -> Option<u64> {
        let calendar = time_of(self.reading.calendar_ms);
        let error = difference(self.now, calendar);
        // A dead clock starts each boot at the same date, so a reading near it says nothing.
        let is_stuck = |time: u64| {
            calendar + SLACK < self.now
                && calendar + SLACK >= evidence.known
                && time.abs_diff(calendar) < self.now.saturating_sub(time)
        };
        let readings = evidence.calendars_ms.map(time_of);
        let corrected = readings.map(|time| time.saturating_add_signed(error));
        let possible = earliest.max(self.enrolled()) - SLACK..=latest.saturating_add(SLACK);
        // A calendar that was fast before the open and after it was hardly right in between.
        let readings = readings.map(|time| {
            Some(time.saturating_sub(self.steady_lead))
                .filter(|it| possible.contains(it))
                .unwrap_or(time)
        });
        let readings = readings.into_iter().filter(|&time| !is_stuck(time)).chain(corrected);
        let estimate = readings.filter(|time| possible.contains(time)).max();
        self.measure(evidence).or(estimate.map(|time| time.min(latest)))
    }

    /// Whether an open that seems to have begun at `date` may follow the name's highest time all the same.
    /// That is so if neither calendar bears the store's time out, and that may have missed an outage.
    fn may_be_dated_back(&self, date: u64) -> bool {
        let Findings { standing, clues, .. } = self.findings;
        let calendar = time_of(self.reading.calendar_ms);
        let is_by_store_alone = calendar.abs_diff(self.now) > TOLERANCE
            && standing.node_ms.is_some_and(|ms| time_of(ms) + SLACK < time_of(standing.store_ms));
        let steady_since = clues.steady_for_ms.map(|ms| {
            let since_reply = self.reading.steady.ms.saturating_sub(self.findings.exchange_ms.end);
            self.now.saturating_sub(time_of(ms.saturating_add(since_reply)))
        });
        // A later calendar may be right, and show what the store's time has missed in all.
        let by_calendar = date.saturating_add(calendar.saturating_sub(self.now));
        // One that is roughly right shows that it has missed no more than that.
        let may_have_missed_more = calendar.abs_diff(self.now) > SLACK && Some(date) < steady_since;
        is_by_store_alone && (may_have_missed_more || by_calendar > standing.highest_time)
    }

    /// The cloud's time of the moment at which an open began, whose last write came `wrote_for` later.
    fn date(&self, evidence: &Evidence, wrote_for: u64, earliest: u64, bounds: Bounds) -> u64 {
        let guess = if self.may_have_lost_dates { earliest } else { bounds.likely };
        let mut date = self.estimate(evidence, earliest, bounds.latest).unwrap_or(guess);
        // An earlier release has logged a fast calendar's times, which don't say when it wrote.
        let highest = self.findings.standing.highest_time;
        let ahead = highest.saturating_sub(self.now);
        // A right calendar's may be a little ahead too.
        let must_pass = ahead > SLACK
            || (ahead > TOLERANCE && date + SLACK > highest)
            || self.may_be_dated_back(date);
        let mut earliest = if must_pass { earliest.max(highest + 1) } else { earliest };
        // Even once such a time has come, it must lose to all that was written after it was logged.
        if let Some(Lead { time, logged_ms }) = self.findings.clues.lead {
            let until_logged = time_of(logged_ms).saturating_sub(date);
            if until_logged <= wrote_for {
                earliest = earliest.max(time.saturating_sub(until_logged).saturating_add(1));
            }
        }
        date = date.max(earliest);

        let origin = evidence.origin;
        let has_rival = highest >= origin || !self.findings.damaged_regions.is_empty();
        let may_lag = if has_rival { TIME_UNITS_PER_MS } else { TOLERANCE };
        // A copy that never learnt of the date would take its writes for later than the cloud has them.
        let near = earliest.max(date.saturating_sub(may_lag))..=date.saturating_add(TOLERANCE);
        // The cloud keeps no shift of 0, so one unit stands for none.
        if near.contains(&origin) { origin + 1 } else { date }
    }
}

impl Table {
    /// The opens whose dates have to be looked up, or once all have been, the dates to record.
    pub fn dates_to_ask(&self, findings: Option<&Findings>, reading: Reading) -> Vec<Date> {
        let open_to_agree_on = |start: u64, span: Span| {
            span.open.filter(|_| !self.is_agreed(span, findings) && start <= self.clock.time)
        };
        let opens = self.spans.iter().filter_map(|(at, it)| Some((open_to_agree_on(at, it)?, it)));
        let opens = Vec::from_iter(opens);
        let is_known = |place: usize, &(open, span): &(u64, Span)| match findings {
            Some(findings) if place < MOST_ASKED_AGAIN => findings.dates.shift_of(open).is_some(),
            Some(findings) => span.recorded(findings).is_some(),
            None => false,
        };
        let unknown = opens.iter().enumerate().filter(|&(place, it)| !is_known(place, it));
        let unknown = Vec::from_iter(unknown.map(|(_, &(open, _))| Date { open, shift: 0 }));
        let Some(findings) = findings.filter(|_| unknown.is_empty() && !opens.is_empty()) else {
            return unknown;
        };
        let dated = self.plan_dates(&self.extents(findings), findings, reading).into_iter();
        let dates = dated
            .filter(|(_, span)| !span.is_agreed)
            .filter_map(|(at, it)| Some(Date { open: open_to_agree_on(at, it)?, shift: it.shift }));
        dates.filter(|date| date.shift != 0).collect()
    }

    /// Keeps what a survey has heard of dates, in case a later open has to finish it.
    pub(super) fn remember_dates(&mut self, findings: &Findings) {
        let Findings { standing, dates, .. } = findings;
        for (start, span) in Vec::from_iter(self.spans.iter().filter(|(_, it)| !it.is_agreed)) {
            let may_change = span.open.is_some_and(|open| dates.proposed.contains(&open));
            let shift = span.recorded(findings).filter(|_| !may_change);
            let answer = shift.map(|shift| (standing.history, shift));
            self.spans.set(start, Some(Span { answer, ..span }));
        }
    }

    /// Dates each span, and sets the clock for the writes to come.
    pub(super) fn take_dates(&mut self, findings: &Findings, reading: Reading) {
        let Standing { highest_time, time_floor, .. } = findings.standing;
        let (extents, mut known) = (self.extents(findings), highest_time.max(time_floor));
        for (start, span) in self.plan_dates(&extents, findings, reading) {
            let (_, before) = self.spans.at(start).expect("it has been planned");
            if let Some(extent) = extents.get(&start) {
                known = known.max(extent.last.saturating_add_signed(span.shift));
                self.lifts += u64::from(span.shift != before.shift && !span.is_agreed);
            }
            if span.shift != before.shift && before.evidence.is_none() {
                self.homes.values_mut().for_each(|home| home.reread(Reread::Due));
            }
            self.spans.set(start, Some(span));
        }
        let (now, clock) = (agreed_time(&self.clock, findings, reading), self.clock.edit_lazily());
        if findings.standing.node_ms.is_none() {
            clock.saw_cloud_agree = Some(reading.steady.clock);
        }
        clock.calendar_lead = time_of(reading.calendar_ms).checked_sub(now).filter(|&it| it > 0);
        clock.known = Some(known.max(clock.known.unwrap_or(clock.time)));
        self.set_clock(now, reading);
        self.drop_spent_spans(&extents);
        self.share_shifts();
    }

    /// A restore may have lost a date, so a new history gets it again before any write.
    fn is_agreed(&self, span: Span, findings: Option<&Findings>) -> bool {
        span.is_agreed && findings.is_none_or(|it| Some(it.standing.history) == self.heard.history)
    }

    fn extents(&self, findings: &Findings) -> Extents {
        let announced =
            BTreeMap::from_iter(findings.statuses.iter().map(|(id, it)| (*id, it.announced)));
        let (start_of, mut extents) =
            (|time| self.spans.at(time).map_or(0, |(start, _)| start), Extents::new());
        for (_, writes) in self.logs() {
            // An earlier survey has made final what was announced of the streams that this one left out.
            let left_out = writes.streams.iter().filter(|(_, it)| !announced.contains_key(&it.id));
            let left_out = left_out.flat_map(|(numbers, _)| writes.within(numbers.clone()));
            let left_out = left_out.filter(|slot| !writes.is_provisional(slot.number));
            let announced = writes.announced(&announced).into_iter();
            let announced = announced.flat_map(|numbers| writes.within(numbers)).chain(left_out);
            let all = writes.slots.iter().map(|slot| (slot.time, false));
            for (time, is_announced) in all.chain(announced.map(|slot| (slot.time, true))) {
                let new = Extent { first: time, last: time, is_announced };
                let extent = extents.entry(start_of(time)).or_insert(new);
                (extent.first, extent.last) = (time.min(extent.first), time.max(extent.last));
                extent.is_announced |= is_announced;
            }
        }
        extents
    }

    /// Each span after its start, as a survey leaves it.
    fn plan_dates(
        &self,
        extents: &Extents,
        findings: &Findings,
        reading: Reading,
    ) -> Vec<(u64, Span)> {
        let may_have_lost_dates =
            self.heard.history.is_some() && self.heard.time_floor != findings.standing.time_floor;
        let now = agreed_time(&self.clock, findings, reading);
        let lead = time_of(reading.calendar_ms).saturating_sub(now);
        let steady_lead = lead.min(self.clock.calendar_lead.unwrap_or(0));
        let dater = Dater { findings, reading, now, may_have_lost_dates, steady_lead };

        // Each open had ended when the next began.
        let (mut bounded, mut bounds) =
            (Vec::new(), Bounds { latest: now, likely: now, ceiling: u64::MAX });
        for (start, mut span) in self.spans.iter().rev() {
            let extent = extents.get(&start).copied();
            // A date that the cloud has stands, so it bounds the earlier opens that have none.
            let recorded = span.recorded(findings).filter(|&shift| shift != 0);
            if recorded.is_some() || extent.is_some_and(|extent| extent.is_announced) {
                (span.shift, span.evidence) = (recorded.unwrap_or(span.shift), None);
            }
            if let Some(evidence) = &mut span.evidence {
                evidence.origin = evidence.origin.min(extent.map_or(u64::MAX, |it| it.first));
                let wrote_for = extent.map_or(0, |it| it.last - evidence.origin);
                bounds.ceiling = bounds.ceiling.saturating_sub(wrote_for + 1);
                let ran = wrote_for.max(time_of(evidence.ran_ms));
                let [latest, likely] =
                    [bounds.latest, bounds.likely].map(|it| it.saturating_sub(ran));
                bounds.latest = dater.measure(evidence).unwrap_or(latest);
                bounds.likely = dater.estimate(evidence, evidence.known, latest).unwrap_or(likely);
            } else if let Some(extent) = extent {
                let next_dated = extent.first.saturating_add_signed(span.shift);
                let latest = bounds.latest.min(next_dated);
                bounds = Bounds { latest, likely: latest, ceiling: next_dated };
            }
            bounded.push((start, span, extent, bounds));
        }

        let is_seeded = self.heard.history.is_none()
            && self.has_installed()
            && self.clock.knows_bundles != Some(true);
        let mut previous = extents.get(&0).map_or(0, |extent| extent.last);
        let plan = |(start, span, extent, bounds): (u64, Span, Option<Extent>, Bounds)| {
            let recorded = span.recorded(findings);
            let is_announced = extent.is_some_and(|extent| extent.is_announced);
            let shift = match (recorded, span.evidence, extent) {
                (Some(shift), ..) if shift != 0 => shift,
                _ if is_announced => span.shift,
                (_, Some(evidence), _) => {
                    // An old bundle has no times, so a delete may follow any write that the cloud has.
                    let deletes = |it: Extent| {
                        self.deletes
                            .slots
                            .iter()
                            .any(|slot| (it.first..=it.last).contains(&slot.time))
                    };
                    let may_follow = is_seeded
                        && dater.measure(&evidence).is_none()
                        && extent.is_some_and(deletes);
                    let seen = if may_follow { findings.standing.highest_time } else { 0 };
                    let earliest = previous.max(evidence.known).max(seen) + 1;
                    let wrote_for = extent.map_or(0, |it| it.last - evidence.origin);
                    let date = dater.date(&evidence, wrote_for, earliest, bounds);
                    difference(date.min(bounds.ceiling), evidence.origin)
                }
                // Another copy's date for an earlier open may be later than this one's was.
                (_, None, Some(extent)) => span.shift.max(difference(previous + 1, extent.first)),
                (_, None, None) => span.shift,
            };
            previous = previous.max(extent.map_or(0, |it| it.last.saturating_add_signed(shift)));
            let is_agreed = self.is_agreed(span, Some(findings))
                || (recorded == Some(shift) && (shift != 0 || is_announced));
            let answer = span.answer.filter(|_| !is_agreed);
            (start, Span { shift, is_agreed, evidence: None, answer, ..span })
        };
        bounded.into_iter().rev().map(plan).collect()
    }

    /// Drops the spans that have no writes left, or that say nothing which the one before doesn't.
    fn drop_spent_spans(&mut self, extents: &Extents) {
        if self.has_unseen_adds() {
            return;
        }
        let mut spans = Vec::from_iter(self.spans.iter());
        spans.pop();
        let mut plain_before = None;
        for (start, span) in spans {
            let open = span.open.filter(|_| span.shift != 0 || !span.is_agreed);
            let plain = open.is_none().then_some(span.shift);
            let is_kept =
                extents.contains_key(&start) && (plain.is_none() || plain != plain_before);
            self.spans.set(start, is_kept.then_some(Span { open, ..span }));
            plain_before = if is_kept { plain } else { plain_before };
        }
    }
}
