//! Asking the cloud about all of a device's streams, in all its write regions.
//!
//! A survey's answer replaces what the device believed, and shows how wrong its calendar is. So
//! one is made before anything is sent or installed: at each open, in each new history, whenever the
//! write regions change, and once an hour. Only [some steps](crate::unsurveyed) can do without.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use cellsync_protocol::v2::{Date, HistoryId, Question, Standing, UploadHead};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, WireError};
use tokio::time::Instant;

use crate::batch::{WriteSet, question, question_bytes};
use crate::budget::Budget;
use crate::failure::Attempt;
use crate::syncer::Activity;
use crate::unsurveyed::Unsurveyed;
use crate::upload::Uploads;
use crate::{Findings, Syncer, Tablet};

/// A store may go back and lose only writes to regions that the device no longer polls.
const SURVEY_INTERVAL: Duration = Duration::from_secs(3600);
/// How many dates one request has, from what the poorest link carries to what a small budget allows.
const FEWEST_DATES: usize = 16;
const MOST_DATES: usize = 128;
const DATE_BYTES: usize = 20;

/// What a stream's status depends on, beside the logs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Basis {
    history: HistoryId,
    write_regions: BTreeSet<String>,
}

impl Basis {
    fn of(Standing { history, regions, former_regions, .. }: &Standing) -> Basis {
        let write_regions = regions.iter().take(1).chain(former_regions).cloned().collect();
        Basis { history: *history, write_regions }
    }
}

/// What the last survey has shown, and whether that still holds.
#[derive(Debug, Default)]
pub struct Surveyed {
    /// There is none before the first survey, or once a reply has shown another.
    basis: Option<Basis>,
    /// When the next is due in any case.
    due: Option<Instant>,
    /// Whether every request since has reached the cloud. Otherwise the device may have missed a
    /// restore, and a survey may have to lift its newer writes.
    pub may_finalize: bool,
    /// The write regions whose logs are damaged.
    pub damaged_regions: Vec<String>,
    pub unsurveyed: Unsurveyed,
}

impl Surveyed {
    /// Whether nothing may be sent or installed before the next survey.
    pub fn is_void(&self) -> bool {
        self.basis.is_none()
    }

    pub fn is_due(&self) -> bool {
        self.is_void() || self.due.is_some_and(|due| due <= Instant::now())
    }

    pub fn make_due(&mut self) {
        self.due = Some(Instant::now());
    }

    pub fn due(&self) -> Option<Instant> {
        self.due.filter(|&due| due > Instant::now())
    }

    /// Whether the cloud takes the device's adds to `region`, as far as is known.
    pub fn is_writable(&self, region: &str) -> bool {
        self.basis.as_ref().is_none_or(|basis| basis.write_regions.contains(region))
    }
}

/// A survey that takes several requests. It goes on where it was cut.
pub struct Survey {
    questions: Vec<Question>,
    /// Those for its next request.
    dates: Vec<Date>,
    findings: Findings,
    /// That of the replies so far.
    basis: Option<Basis>,
}

impl<T: Tablet> Syncer<T> {
    /// Passes a reply's standing on to the device if the last survey still holds, and says whether it does.
    pub(crate) fn hear(&self, standing: &Standing) -> bool {
        let mut surveyed = self.surveyed.lock();
        surveyed.basis.take_if(|basis| *basis != Basis::of(standing));
        let holds = !surveyed.is_void();
        drop(surveyed);
        if holds {
            self.tablet.take_standing(standing);
        } else {
            self.tablet.upload_is_due().notify_one();
        }
        holds
    }

    /// Makes a survey, unless the last still holds. A device with no writes has nothing to ask or to
    /// date, so for it the standing that a poll has just brought will do, if that rests on all write regions.
    pub(crate) async fn survey_before_installing(
        &self,
        polled: Option<(&Standing, Range<u64>)>,
        budget: &Budget,
    ) -> Attempt<()> {
        let polled = polled.filter(|(standing, _)| {
            let is_read = |region| standing.witnesses.iter().any(|it| it.region == region);
            Basis::of(standing).write_regions.into_iter().all(is_read)
        });
        while self.surveyed.lock().is_void() {
            let mut lane = self.uploads.lock().await;
            match polled.clone() {
                _ if !self.surveyed.lock().is_void() => {}
                Some((standing, exchange_ms)) if self.tablet.streams().is_empty() => {
                    let standing = standing.clone();
                    let findings = Findings { standing, exchange_ms, ..Findings::default() };
                    self.take_survey(&mut lane.work, findings).await?;
                }
                _ => {
                    self.rest_unless_for_a_seat(&mut lane).await;
                    let outcome = self.survey(&mut lane.work, budget).await;
                    self.conclude_upload(&mut lane, Activity::Question, &outcome);
                    outcome?;
                }
            }
        }
        Ok(())
    }

    /// Sees one request of a survey through.
    pub(crate) async fn survey(&self, uploads: &mut Uploads, budget: &Budget) -> Attempt<()> {
        uploads.backlog = None;
        uploads.survey.take_if(|survey| survey.basis.is_none());
        let survey = uploads.survey.get_or_insert_with(|| {
            let streams = self.tablet.streams();
            let mut questions = Vec::from_iter(streams.iter().map(|it| question(it.id, &it.home)));
            // Asking again only spares some resending, and a small budget must have room for writes.
            if !budget.allows(4 * questions.iter().map(question_bytes).sum::<usize>() as u64) {
                let surveyed = self.tablet.surveyed_streams(None);
                questions.retain(|question| !surveyed.contains(&question.stream));
            }
            // The answer about one shows whether the device has any.
            let dates = self.tablet.dates_to_ask(None).into_iter().take(1).collect();
            Survey { questions, dates, findings: Findings::default(), basis: None }
        });
        let questions = survey.questions[survey.findings.statuses.len()..].iter();
        let head = UploadHead {
            questions: questions.take(MAX_UPLOAD_STREAMS).cloned().collect(),
            survey: true,
            asks_mode: Some(true),
            witnesses: self.witnesses(),
            dates: (!survey.dates.is_empty()).then(|| survey.dates.clone()),
            ..UploadHead::default()
        };
        let asked_ms = self.tablet.steady_ms();
        let answer = self.ask(uploads, &None, head, budget).await;
        let (reply, statuses) = answer.inspect_err(|failure| self.note_failed_survey(failure))?;

        let mut survey = uploads.survey.take().expect("it has just been asked");
        let basis = Basis::of(&reply.standing);
        if *survey.basis.get_or_insert_with(|| basis.clone()) != basis {
            return Ok(());
        }
        let findings = &mut survey.findings;
        findings.standing = reply.standing;
        findings.exchange_ms = asked_ms..self.tablet.steady_ms();
        findings.statuses.extend(statuses);
        findings.damaged_regions.extend(reply.damaged_regions.iter().cloned());
        findings.is_floor_used = reply.is_floor_used == Some(true);
        findings.clues = reply.clues.unwrap_or(findings.clues);
        // No reply may keep a survey asking for ever.
        if !findings.dates.take_reply(&std::mem::take(&mut survey.dates), reply.shifts) {
            return Err(WireError::Malformed("it lacks a date that was asked for").into());
        }
        // A copy of the folder may have sent the writes of a newer stream, whose times then stand.
        let mut asked = self.tablet.surveyed_streams(Some(&findings.standing));
        asked.extend(findings.statuses.iter().map(|(id, _)| *id));
        let goes_on = findings.statuses.len() < survey.questions.len();
        if goes_on || self.tablet.streams().iter().any(|stream| !asked.contains(&stream.id)) {
            let part = budget.left().map(|_| findings.clone());
            uploads.survey = goes_on.then_some(survey);
            if let Some(part) = part {
                self.change_writes(move |tablet| tablet.take_part_of_survey(&part)).await?;
            }
            return Ok(());
        }
        let fitting = (uploads.pace.question_bytes() / DATE_BYTES).clamp(FEWEST_DATES, MOST_DATES);
        survey.dates.extend(self.tablet.dates_to_ask(Some(findings)).into_iter().take(fitting));
        if !survey.dates.is_empty() {
            let proposed = survey.dates.iter().filter(|date| date.shift != 0);
            findings.dates.proposed = proposed.map(|date| date.open).collect();
            let mut part = findings.clone();
            part.statuses.retain(|_| budget.left().is_some());
            self.change_writes(move |tablet| tablet.take_part_of_survey(&part)).await?;
            uploads.survey = Some(survey);
            return Ok(());
        }
        self.take_survey(uploads, survey.findings).await?;
        let mut surveyed = self.surveyed.lock();
        (surveyed.may_finalize, surveyed.damaged_regions) = (true, reply.damaged_regions);
        Ok(())
    }

    async fn take_survey(&self, uploads: &mut Uploads, findings: Findings) -> Attempt<()> {
        // Void until the device has taken it, also if this future is dropped.
        *self.surveyed.lock() = Surveyed::default();
        *self.set_aside.lock() = WriteSet::default();
        uploads.start_from_survey(&findings);
        let basis = Some(Basis::of(&findings.standing));
        self.change_writes(move |tablet| tablet.take_survey(&findings)).await?;
        let due = Some(Instant::now() + SURVEY_INTERVAL);
        *self.surveyed.lock() = Surveyed { basis, due, ..Surveyed::default() };
        self.tablet.upload_is_due().notify_one();
        Ok(())
    }
}
