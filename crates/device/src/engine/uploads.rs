//! Giving writes to a sync, and taking the cloud's replies.
//!
//! A disk that stays full or broken must not stop uploads, so no failure to save the journal counts
//! here. Upkeep tries again and reports it, and the cloud can be asked again.

use std::collections::BTreeSet;
use std::ops::Range;

use cellsync_protocol::v2::{self, ConflictCheck, Frame, Scope, Write, WriteId};
use cellsync_protocol::{MAX_FRAME_WRITES, PackedVectors, StreamId, capture_id};
use cellsync_sync::{Findings, Statuses};

use super::Core;
use crate::log::Fault;
use crate::table::{LogName, Slot, Table};
use crate::{Refused, Result};

/// A loose contact fails some reads and not others. So an add is left for later only once this many
/// have failed in a row.
const MAX_FAILED_READS: u32 = 16;
/// About what a delete takes in a frame, beside its key.
const DELETE_BYTES: usize = 8;
/// The same for a write in a check, if it has a stream of its own.
const CHECKED_BYTES: usize = 20;

/// Makes the times of all writes so far final, and gives each add its entry in the journal.
pub fn finalize(core: &Core) {
    core.context.table.lock().finalize();
    _ = core.save_journal().or_else(|_| core.save_journal());
}

/// Writes may be sent while the disk refuses the journal, but not with times that only memory has. After
/// a restart the unsent ones would have others, and might lose to earlier ones that were sent.
fn save_lifts(core: &Core) -> Result<()> {
    let table = core.context.table.lock();
    let (lifts, is_saved) = (table.lifts, table.lifts == table.saved_lifts);
    drop(table);
    if !is_saved {
        core.save_journal()?;
        core.context.table.lock().saved_lifts = lifts;
    }
    Ok(())
}

/// The first of a stream's `seqs`, and as many after it as fit in about `bytes` and can be read.
/// They count as sent from then on.
pub fn read_frame(
    core: &Core,
    stream: StreamId,
    seqs: Range<u64>,
    bytes: usize,
) -> Result<Option<Frame>> {
    save_lifts(core)?;
    Ok(make_frame(core, stream, seqs, bytes)?.inspect(|Frame { first, writes, .. }| {
        let last = WriteId { stream, seq: first.seq + writes.len() as u64 - 1 };
        core.context.table.lock().note_sent(last);
    }))
}

fn make_frame(
    core: &Core,
    stream: StreamId,
    seqs: Range<u64>,
    bytes: usize,
) -> Result<Option<Frame>> {
    let (context, first) = (&core.context, WriteId { stream, seq: seqs.start });
    let table = context.table.lock();
    let Some((log, writes, slots)) = table.run_from(first) else { return Ok(None) };
    let most = match log {
        LogName::Adds(_) => context.tuning.frame_writes.clamp(1, MAX_FRAME_WRITES),
        LogName::Deletes(_) => MAX_FRAME_WRITES,
    };
    let (start, mut taken) = (slots[0].number, 0);
    let run = slots.iter().zip(start..).zip(seqs).take(most).map_while(|((slot, number), _)| {
        let deleted = writes.deleted_key(slot.number);
        taken += deleted.map_or(slot.location.bytes() as usize, |key| key.len() + DELETE_BYTES);
        let fits =
            number == start || (taken <= bytes && table.are_resent_alike(log, [&slots[0], slot]));
        (fits && slot.number == number && !slot.is_expired)
            .then(|| Slot { time: writes.time_of(slot), ..*slot })
    });
    let run = Vec::from_iter(run);
    let scope = if log.home().is_some() { Scope::Home } else { Scope::WriteRegions };
    let (writes, values) = if let LogName::Adds(region) = log {
        let region = region.to_owned();
        drop(table);
        read_adds(core, &region, &run)?
    } else {
        let delete = |&Slot { number, time, .. }: &Slot| {
            Some(Write { key: writes.deleted_key(number)?.into(), time, payload: None })
        };
        (run.iter().map_while(delete).collect(), Vec::new())
    };
    let vectors = PackedVectors::pack_captures(&values, &context.collection);
    Ok((!writes.is_empty()).then_some(Frame { first, scope, writes, vectors }))
}

/// As many of the first of these adds as the disk gives, and their vectors end to end.
fn read_adds(core: &Core, region: &str, run: &[Slot]) -> Result<(Vec<Write>, Vec<f32>)> {
    let (regions, mut writes, mut values) = (core.regions.load_full(), Vec::new(), Vec::new());
    let Some(region) = regions.all.iter().find(|it| *it.name == *region) else {
        return Ok((writes, values));
    };
    let numbers = Vec::from_iter(run.iter().map(|slot| slot.number));
    let is_refused = |&number: &u64| region.state().adds().fault(number) == Some(Fault::Unreadable);
    let mut originals = region.read(&numbers)?;
    for _ in 1..MAX_FAILED_READS {
        if originals.iter().any(Option::is_none) && numbers.iter().any(is_refused) {
            let again = originals.into_iter().zip(region.read(&numbers)?);
            originals = again.map(|(earlier, now)| earlier.or(now)).collect();
        }
    }
    for (slot, original) in run.iter().zip(originals) {
        let Some(original) = original else { break };
        values.extend(original.vector);
        writes.push(Write { key: original.key, time: slot.time, payload: Some(original.payload) });
    }
    Ok((writes, values))
}

/// See [`cellsync_sync::Tablet::next_check`]. A write that can no longer be read is passed over.
pub fn next_check(core: &Core, bytes: usize) -> Result<(Vec<WriteId>, ConflictCheck)> {
    let mut writes = core.context.table.lock().unchecked();
    let (mut keys, mut count, mut taken) = (BTreeSet::new(), 0, 0);
    while let Some(&WriteId { stream, seq }) = writes.get(count).filter(|_| taken <= bytes) {
        if let Some(frame) = make_frame(core, stream, seq..seq + 1, 0)? {
            taken += frame.writes[0].key.len() + CHECKED_BYTES;
            keys.extend(frame.writes.into_iter().map(|write| write.key));
        }
        count += 1;
    }
    writes.truncate(count);
    let check =
        core.context.table.lock().check_of(&writes, Vec::from_iter(keys), bytes / CHECKED_BYTES);
    Ok((writes, check))
}

/// Takes a survey, which dates writes.
pub fn take_survey(core: &Core, findings: &Findings) {
    // An add that is under way has its time, and isn't in the table yet.
    let writing = core.writing.write();
    confirm(core, |table| {
        table.take_survey(findings, core.context.read_clocks(), core.context.tuning.retention);
        drop(writing);
    });
}

/// Takes the reply to an upload.
pub fn take_confirmations(
    core: &Core,
    statuses: &Statuses,
    refused: Option<v2::Refusal>,
) -> Result<()> {
    let mut refusal = None;
    if let Some(v2::Refusal { write, reason }) = refused {
        let frame = read_frame(core, write.stream, write.seq..write.seq.saturating_add(1), 0)?;
        let id = frame.map(|frame| capture_id(&core.context.device, &frame.writes[0].key));
        refusal = id.map(|id| (write, Refused { id, reason }));
    }
    confirm(core, |table| {
        table.confirm(statuses, core.context.tuning.retention);
        refusal.into_iter().for_each(|(write, refusal)| table.refuse(write, refusal));
    });
    Ok(())
}

/// Makes a change that confirms writes. They stop being pending only once it has been saved, or the
/// disk has refused that.
pub fn confirm(core: &Core, change: impl FnOnce(&mut Table)) {
    let (context, lender) = (&core.context, core.replica_reserve());
    let _turn = core.confirming.lock();
    change(&mut context.table.lock());
    core.show_news();
    _ = context.save_journal(&lender);
    context.table.lock().show_confirmed();
}
