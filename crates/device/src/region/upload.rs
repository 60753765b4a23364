//! Reading the log for uploads, and taking the cloud's replies.

use cellsync_protocol::{
    Action, Frame, MAX_FRAME_WRITES, PackedVectors, Position, Refusal, UploadReply, Write,
    capture_id, seal,
};
use cellsync_sync::{Batch, BatchPlan};

use super::Region;
use crate::Result;
use crate::table::Skip;

/// A loose contact fails some reads and not others, and a write that is stepped over loses its turn.
/// So that is done only once this many have failed in a row.
const MAX_FAILED_READS: u32 = 16;

/// The writes that requests have carried since the cloud last answered one that only asked.
#[derive(Debug, Default)]
pub(super) struct InFlight {
    last: u64,
    is_only_asking: bool,
}

impl InFlight {
    fn note_request(&mut self, last_sent: Option<u64>) {
        self.last = self.last.max(last_sent.unwrap_or(0));
        self.is_only_asking = last_sent.is_none();
    }

    fn note_reply(&mut self) {
        if self.is_only_asking {
            self.last = 0;
        }
    }
}

impl Region {
    pub(super) fn read_batch(&self, plan: BatchPlan) -> Result<Batch> {
        if plan.has_frames() && !self.state().table.ledger().offered {
            self.state().table.edit_ledger().offered = true;
            // It matters only to seeding, and a disk that stays full or broken must not stop uploads.
            _ = self.save_ledger().or_else(|_| self.save_ledger());
        }
        let state = self.state();
        let mut batch = plan.start(state.table.streams_to_ask(), state.table.confirmed());
        drop(state);

        let (mut last_sent, mut failed_reads) = (None, 0);
        while let Some((sent, after)) = batch.next_frame() {
            let Some((numbers, first)) = self.next_run(sent, &batch) else { break };
            let state = self.state();
            let overtakes = |&number: &u64| {
                state.table.slot(number).is_some_and(|it| state.table.follows_unsent_delete(it))
            };
            let in_turn = numbers.iter().position(overtakes).unwrap_or(numbers.len());
            drop(state);
            let originals: Vec<_> =
                self.read(&numbers[..in_turn])?.into_iter().map_while(|read| read).collect();
            let Some(more) = originals.len().checked_sub(1) else {
                let mut state = self.state();
                if failed_reads < MAX_FAILED_READS && state.table.is_awaited_write(numbers[0]) {
                    failed_reads += 1;
                    continue;
                }
                if numbers[0] <= state.in_flight.last {
                    // An earlier request may have brought it. The reply to this one will tell.
                    break;
                }
                state.table.step_over(numbers[0]);
                batch.skip(numbers[0]);
                continue;
            };
            let values: Vec<f32> =
                originals.iter().flat_map(|read| &read.vector).copied().collect();
            let writes = originals.into_iter().map(|read| Write {
                key: read.key,
                action: if read.is_delete {
                    Action::Delete
                } else {
                    Action::Add { payload: read.payload }
                },
            });
            let vectors = PackedVectors::pack(&values, self.context.collection.dtype);
            let frame = seal(&Frame { first, after, writes: writes.collect(), vectors });
            batch.push(&frame, numbers[more], Position { seq: first.seq + more as u64, ..first });
            (last_sent, failed_reads) = (Some(numbers[more]), 0);
        }
        self.state().in_flight.note_request(last_sent);
        // Once a later write is logged, only the ledger tells that a damaged one wasn't.
        let steps_over = self.state().table.steps_over_any(batch.confirmed());
        if steps_over {
            self.save_ledger_if_room()?;
        }
        Ok(batch)
    }

    /// The numbers of the next frame's writes after `sent`, and the name of the first, if they are of
    /// one of the batch's streams.
    fn next_run(&self, sent: u64, batch: &Batch) -> Option<(Vec<u64>, Position)> {
        let (table, streams, mut bytes) = (&self.state().table, batch.streams(), 0);
        let mut slots = table.sendable_after(sent).peekable();
        let first = *slots.peek()?;
        let stream = table.stream_of(first).filter(|stream| streams.contains(&stream.id))?;
        let run = slots.zip(first.number..).take_while(|(slot, number)| {
            bytes += slot.location.bytes();
            let fits = *number == first.number || bytes <= batch.frame_bytes() as u64;
            fits && slot.number == *number && table.stream_of(slot) == Some(stream)
        });
        let most = self.context.tuning.frame_writes.clamp(1, MAX_FRAME_WRITES);
        Some((run.map(|(_, number)| number).take(most).collect(), table.name(first)?))
    }

    pub(super) fn take_reply(&self, batch: &Batch, reply: UploadReply) -> Result<bool> {
        self.state().in_flight.note_reply();
        let is_known =
            self.state().table.take_marks(batch.streams(), &reply.marks, batch.confirmed());
        reply.refused.map_or(Ok(()), |refusal| self.step_over(refusal))?;
        // The writes stop being pending with this. If it fails, the cloud can be asked again.
        _ = self.save_ledger();
        Ok(is_known)
    }

    /// Notes a refusal durably, since the next request makes the write look logged.
    fn step_over(&self, Refusal { position, reason }: Refusal) -> Result<()> {
        let Some(number) = self.state().table.named(position).map(|slot| slot.number) else {
            return Ok(());
        };
        let Some(write) = self.read_one(number)? else { return Ok(()) };
        let id = capture_id(&self.context.device, &write.key);
        self.state().table.edit_ledger().skipped.insert(number, Skip::Refused { id, reason });
        self.save_ledger()
            .inspect_err(|_| _ = self.state().table.edit_ledger().skipped.remove(&number))
    }
}
