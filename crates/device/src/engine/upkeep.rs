//! Work that no caller waits for.

use std::time::Duration;

use super::{Core, handover, repeats, wipe};
use crate::saved_state::ScrubCursor;
use crate::{Error, Result};

/// What a step of the daily check reads. At one step a second, a full tablet takes a few minutes.
const SCRUB_STEP_BYTES: u64 = 8 << 20;
/// A region's log, its index of captures and its replica.
const SCRUBBED_PARTS: usize = 3;

/// One short step of upkeep. Returns whether there is more.
pub fn maintain(core: &Core) -> Result<bool> {
    let Core { context, regions, identity, .. } = core;
    let regions = regions.load_full();
    let mut outcome = wipe::resume(core).and(handover::hand_over(core));
    for region in &regions.all {
        // A failure would slow the steps that make room.
        let step = region.maintain().and(match repeats::repeat_due(core, region) {
            Err(Error::DiskFull) => Ok(()),
            outcome => outcome,
        });
        let mut errors = core.upkeep_errors.lock();
        match &step {
            Err(error) if errors.insert(region.name.clone(), error.to_string()).is_none() => {
                tracing::warn!(region = &*region.name, "upkeep has failed: {error}");
            }
            Err(_) => {}
            Ok(()) => _ = errors.remove(&region.name),
        }
        outcome = outcome.and(step);
    }
    context.view.free_replaced();
    let log_bytes = regions.all.iter().map(|region| region.state().log_bytes()).max();
    let refilled = context.reserve.refill(context.tuning.segment_bytes.min(log_bytes.unwrap_or(0)));
    let is_busy = regions.all.iter().any(|region| region.is_busy());
    if !is_busy || outcome.is_err() {
        core.take_back_reserve();
    }
    outcome.and(refilled)?;
    if !context.reserve.is_short() {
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
    let passed = core.stopwatch.lock().lap(&core.context.host);
    let mut saved = core.saved.lock();
    saved.unchecked_ms += passed.as_millis() as u64;
    // A clock that starts afresh at each boot never gets a day from the last check.
    let since_ms = since_ms.max(saved.unchecked_ms);
    drop(saved);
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
    saved.lock().scrub = ScrubCursor::default();
    saved.lock().unchecked_ms = 0;
    let (file, identity) = &mut *identity.lock();
    identity.scrubbed_ms = context.host.clock.unix_ms();
    context.reserve.retry_if_full(|| file.save(identity))?;
    Ok(true)
}
