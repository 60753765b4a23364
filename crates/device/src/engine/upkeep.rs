//! Work that no caller waits for.

use std::sync::Arc;
use std::time::Duration;

use cellsync_host::Host;
use tokio::time::Instant;

use super::{Core, wipe};
use crate::Result;
use crate::saved_state::ScrubCursor;
use crate::stopwatch::Stopwatch;
use crate::table::{Moment, Urgency};

/// What a step of the daily check reads. At one step a second, a full tablet takes a few minutes.
const SCRUB_STEP_BYTES: u64 = 8 << 20;
/// A region's log, its index of captures and its replica.
const SCRUBBED_PARTS: usize = 3;
/// While adds keep coming, the journal hears of them this often.
const JOURNAL_INTERVAL: Duration = Duration::from_secs(1);

/// What the table's upkeep remembers between steps.
#[derive(Debug)]
pub struct TableUpkeep {
    stopwatch: Stopwatch,
    /// How things stood at the last expiry: its period, and on a short disk also the clock's time and
    /// how many writes were pending.
    expired_at: Option<(Moment, Option<(u64, u64)>)>,
    /// The clock's time at the last step.
    time: u64,
    save_at: Instant,
}

impl TableUpkeep {
    pub fn new(host: &Host) -> TableUpkeep {
        let stopwatch = Stopwatch::start(host);
        TableUpkeep { stopwatch, expired_at: None, time: 0, save_at: Instant::now() }
    }

    /// Lets time pass and writes expire. Returns whether the journal should be saved now.
    fn step(&mut self, Core { context, saved, .. }: &Core) -> bool {
        let (passed, retention) = (self.stopwatch.lap(&context.host), context.tuning.retention);
        saved.lock().unchecked_ms += passed.as_millis() as u64;
        let (reading, is_short) = (context.read_clocks(), context.budget.is_short());
        let mut table = context.table.lock();
        table.age(reading.calendar_ms, passed, retention);
        table.note_reading(reading);
        // An expiry reads the whole table, so it waits until it may free something.
        let pressure = is_short.then(|| (table.clock.time, table.pending()));
        let now = Some((table.confirmation_moment(retention), pressure));
        let has_changed = std::mem::replace(&mut self.expired_at, now) != now;
        if has_changed || table.has_garbage((!is_short).then_some(context.tuning.segment_bytes)) {
            table
                .expire(retention, if is_short { Urgency::ShortOfSpace } else { Urgency::Routine });
        }
        let is_quiet = std::mem::replace(&mut self.time, table.clock.time) == table.clock.time;
        let may_save = is_quiet || Instant::now() >= self.save_at;
        if may_save && table.is_unsaved() {
            self.save_at = Instant::now() + JOURNAL_INTERVAL;
        }
        may_save
    }
}

/// One short step of upkeep. Returns whether there is more.
pub fn maintain(core: &Core) -> Result<bool> {
    let Core { context, regions, identity, .. } = core;
    let regions = regions.load_full();
    let note = |name: Arc<str>, step: Result<()>| {
        let mut errors = core.upkeep_errors.lock();
        match &step {
            Err(error) if errors.insert(name.clone(), error.to_string()).is_none() => {
                tracing::warn!(region = &*name, "upkeep has failed: {error}");
            }
            Err(_) => {}
            Ok(()) => _ = errors.remove(&name),
        }
        step
    };
    let mut outcome = wipe::resume(core);
    core.measure_captures();
    let awaited = regions.all.iter().map(|region| region.awaited_bytes()).max().unwrap_or(0);
    // The status shows its error, which must not slow the rest. No region's name starts with a dot.
    _ = note(".files".into(), core.files.load().and(context.budget.maintain(awaited)));
    let may_save = core.table_upkeep.lock().step(core);
    for region in &regions.all {
        outcome = outcome.and(note(region.name.clone(), region.maintain()));
    }
    if may_save {
        outcome = outcome.and(note(Arc::default(), core.save_journal()));
    }
    context.view.free_replaced();
    let log_bytes = regions.all.iter().map(|region| region.state().home().log_bytes()).max();
    let refilled = context.budget.refill(context.tuning.segment_bytes.min(log_bytes.unwrap_or(0)));
    let is_busy = regions.all.iter().any(|region| region.is_busy());
    if !is_busy || outcome.is_err() {
        context.take_back_reserve();
    }
    outcome.and(refilled)?;
    if !context.budget.is_short() {
        core.saved.save_if_due()?;
        let (file, identity) = &mut *identity.lock();
        if !file.copies_agree() {
            file.save(identity)?;
        }
    }
    Ok(is_busy)
}

/// Takes a step of the daily check, if that is due.
pub fn scrub_if_due(core: &Core) -> Result<()> {
    let since_ms = core.context.host.clock.unix_ms().abs_diff(core.identity.lock().1.scrubbed_ms);
    // A clock that starts afresh at each boot never gets a day from the last check.
    let since_ms = since_ms.max(core.saved.lock().unchecked_ms);
    if Duration::from_millis(since_ms) >= core.context.tuning.scrub_interval {
        scrub(core, SCRUB_STEP_BYTES)?;
    }
    Ok(())
}

/// Checks about `bytes` more of the stored data. Returns true at the end of each full pass. Upkeep
/// saves its place, so that an app which runs for seconds at a time still gets there.
pub fn scrub(core: &Core, bytes: u64) -> Result<bool> {
    let Core { context, regions, saved, identity, .. } = core;
    let (regions, mut cursor) = (regions.load_full(), saved.lock().scrub);
    let is_part_done =
        match (regions.all.get(cursor.parts / SCRUBBED_PARTS), cursor.parts % SCRUBBED_PARTS) {
            (Some(region), 0) => region.scrub_log(&mut cursor.write, bytes)?,
            (Some(region), 1) => region.scrub_captures(bytes)?,
            (Some(region), _) => region.scrub_replica(bytes)?,
            (None, _) => true,
        };
    cursor.parts += usize::from(is_part_done);
    if cursor.parts < regions.all.len() * SCRUBBED_PARTS {
        saved.lock().scrub = cursor;
        return Ok(false);
    }
    // One of its files may have rotted.
    context.journal.lock().schedule_rewrite();
    saved.lock().scrub = ScrubCursor::default();
    saved.lock().unchecked_ms = 0;
    let (file, identity) = &mut *identity.lock();
    identity.scrubbed_ms = context.host.clock.unix_ms();
    context.budget.retry_if_full(|| file.save(identity))?;
    Ok(true)
}
