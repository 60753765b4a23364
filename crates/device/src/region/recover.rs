//! Reading segments whole: at an open, those that the journal doesn't know as they are, and later
//! those whose adds couldn't be read.

use std::ops::Range;

use super::Region;
use crate::Result;
use crate::log::{Log, Segment};
use crate::table::{Retry, Table};

/// The bytes of a segment whose adds nothing proves to be durable.
pub type Unproven = (Segment, Range<u64>);

/// What an open has found in a log, beside what it has told the table.
#[derive(Debug, Default)]
pub struct Findings {
    pub damage: Vec<String>,
    pub unproven: Vec<Unproven>,
    /// The newest segment, if it can be appended to.
    pub open_end: Option<Segment>,
}

/// Brings the table in line with a log, and changes no file. Unless `thorough`, it trusts the journal
/// for each closed segment that has its size and no fault.
pub fn load_log(
    log: &Log,
    table: &mut Table,
    thorough: bool,
    calendar_ms: u64,
) -> Result<Findings> {
    table.add_home(&log.region);
    let home = table.home_mut(&log.region);
    for segment in log.list()? {
        let known = home.segments().get(&segment).copied();
        home.set_segment(segment, known.or(Some(0)));
    }
    let (segments, faulty) = (home.segments().clone(), home.to_retry(Retry::All, 0));
    let (newest, mut findings) = (home.newest_segment().map(|(it, _)| it), Findings::default());
    for (segment, size) in segments {
        let is_newest = Some(segment) == newest;
        if !thorough && !is_newest && !faulty.contains(&segment) && log.size(segment)? == Some(size)
        {
            continue;
        }
        let home = table.home(&log.region);
        let (end, durable) = (home.span(segment).end, home.last_durable(segment));
        let scan = log.scan(segment, end, durable)?;
        findings.damage.extend(table.take_scan(
            &log.region,
            segment,
            end,
            scan.as_ref(),
            calendar_ms,
        ));
        let Some(scan) = scan else { continue };
        let home = table.home_mut(&log.region);
        home.set_segment(segment, Some(scan.size));
        findings.unproven.extend((!scan.unproven.is_empty()).then_some((segment, scan.unproven)));
        let last = scan.lines.last().map_or(segment.first.saturating_sub(1), |line| line.number);
        if is_newest && scan.is_clean && last >= home.adds.last() {
            findings.open_end = Some(segment);
        }
    }
    table.home_mut(&log.region).skip_to_newest_segment();
    Ok(findings)
}

impl Region {
    /// Tries again the adds that couldn't be read. Those that can be now are searched and sent.
    pub fn recover(&self, retry: Retry) -> Result<()> {
        if self.to_retry(retry).is_empty() {
            return Ok(());
        }
        let _upkeep = self.upkeep.lock();
        self.recover_in_upkeep(retry)
    }

    pub(super) fn to_retry(&self, retry: Retry) -> Vec<Segment> {
        let state = self.state();
        Vec::from_iter(state.home().to_retry(retry, state.table.clock.now.age_ms))
    }

    /// [`Region::recover`] for a caller that holds the lock of the log's upkeep.
    pub(super) fn recover_in_upkeep(&self, retry: Retry) -> Result<()> {
        let segments = self.to_retry(retry);
        if segments.is_empty() {
            return Ok(());
        }
        segments.into_iter().try_for_each(|segment| self.rescan(segment))?;
        self.context.upload_is_due.notify_one();
        self.make_adds_searchable()
    }

    fn rescan(&self, segment: Segment) -> Result<()> {
        let state = self.state();
        let home = state.home();
        // Adds that are appended meanwhile reach the table by their own calls.
        let end = home.span(segment).end.min(home.adds.last() + 1);
        let (durable, size) = (home.last_durable(segment), home.segments().get(&segment).copied());
        drop(state);
        let scan = self.log.scan(segment, end, durable)?;
        scan.iter().try_for_each(|scan| self.log.prove(segment, &scan.unproven))?;

        let calendar_ms = self.context.host.clock.unix_ms();
        let state = &mut self.state();
        state.table.take_scan(&self.name, segment, end, scan.as_ref(), calendar_ms);
        let home = state.home_mut();
        let is_closed = home.newest_segment().is_some_and(|(newest, _)| newest != segment);
        if is_closed && size.is_some() {
            home.set_segment(segment, scan.map(|scan| scan.size).or(size));
        }
        self.publish(state);
        Ok(())
    }
}
