//! Reading the log for uploads, and taking the cloud's replies.

use std::collections::BTreeMap;

use cellsync_protocol::{
    Action, Frame, Inquiry, LateFrame, MAX_FRAME_WRITES, MAX_UPLOAD_STREAMS, PackedVectors,
    Position, Refusal, UploadReply, Write, capture_id, seal,
};
use cellsync_sync::{Batch, BatchPlan};

use super::deletes::Standing;
use super::{Content, Region, State};
use crate::Result;
use crate::log::Original;
use crate::table::{Skip, Successor};

/// A loose contact fails some reads and not others, and a write that is stepped over loses its turn.
/// So that is done only once this many have failed in a row.
const MAX_FAILED_READS: u32 = 16;
/// About what an add takes in an inquiry.
const INQUIRY_BYTES: usize = 56;

/// The unconfirmed writes that requests have carried. The cloud may log a request however late, so
/// such a write mustn't be stepped over and sent under another name, even if the disk stops giving it.
#[derive(Debug, Default)]
pub(super) struct InFlight {
    writes: BTreeMap<u64, Original>,
    pub standing: Standing,
}

impl InFlight {
    pub fn has_carried(&self, number: u64) -> bool {
        self.writes.contains_key(&number)
    }

    fn forget_upto(&mut self, confirmed: u64) {
        self.writes = self.writes.split_off(&(confirmed + 1));
    }
}

/// A write that moves its stream's mark and gets a receipt, and does nothing else: no add has its key.
fn stand_in(Position { stream, seq }: Position) -> Original {
    let key = format!("stand-in.{}.{seq}", hex::encode(stream.0));
    Original { is_delete: true, key, payload: String::new(), vector: Vec::new() }
}

impl Region {
    pub(super) fn read_batch(&self, plan: BatchPlan) -> Result<Batch> {
        if plan.has_frames() && !self.state().table.ledger().offered {
            self.state().table.edit_ledger().offered = true;
            // It matters only to seeding, and a disk that stays full or broken must not stop uploads.
            _ = self.save_ledger().or_else(|_| self.save_ledger());
        }
        let generation = self.state().table.generation(plan.has_frames());
        if self.state().table.note_raise(generation) {
            _ = self.save_ledger();
        }
        let plan = plan.in_generation(generation);
        if let Some(room) = plan.room_for_earlier() {
            let inquiry = self.read_inquiry(plan, room).transpose();
            let inquiry = inquiry.or_else(|| self.read_comparison(plan, room).transpose());
            if let Some(batch) = inquiry.or_else(|| self.read_overtaken(plan, room).transpose()) {
                return batch;
            }
        }
        let state = self.state();
        let mut batch = plan.start(state.table.streams_to_ask(), state.table.confirmed());
        drop(state);

        let mut failed_reads = 0;
        while let Some((sent, after)) = batch.next_frame() {
            let Some((numbers, first)) = self.next_run(sent, &batch) else { break };
            let state = self.state();
            let overtakes = |&number: &u64| {
                state.table.slot(number).is_some_and(|it| state.table.follows_unsent_delete(it))
            };
            let in_turn = numbers.iter().position(overtakes).unwrap_or(numbers.len());
            drop(state);
            let originals = self.read_to_send(&numbers[..in_turn])?;
            let Some(more) = originals.len().checked_sub(1) else {
                let mut state = self.state();
                if failed_reads < MAX_FAILED_READS && state.table.is_unreadable(numbers[0]) {
                    failed_reads += 1;
                    continue;
                }
                if !state.table.may_step_over() {
                    break;
                }
                state.table.step_over(numbers[0]);
                batch.skip(numbers[0]);
                continue;
            };
            let state = self.state();
            let writes =
                (first.seq..).zip(&numbers).zip(&originals).map(|((seq, &number), write)| {
                    let name = Position { seq, ..first };
                    if state.table.has_stand_in(number) { stand_in(name) } else { write.clone() }
                });
            let writes = Vec::from_iter(writes);
            drop(state);
            let frame = self.seal_frame(first, after, &numbers, &writes);
            batch.push(&frame, numbers[more], Position { seq: first.seq + more as u64, ..first });
            let in_flight = &mut self.state().in_flight;
            if originals.iter().any(|write| write.is_delete) {
                batch.has_deletes = true;
                in_flight.standing.note_sent(numbers[more]);
            }
            in_flight.writes.extend(numbers.into_iter().zip(originals));
            failed_reads = 0;
        }
        // Once a later write is logged, only the ledger tells that a damaged one wasn't.
        let steps_over = self.state().table.steps_over_any(batch.confirmed());
        if steps_over {
            self.save_ledger_if_room()?;
        }
        Ok(batch)
    }

    fn seal_frame(
        &self,
        first: Position,
        after: Option<Position>,
        numbers: &[u64],
        originals: &[Original],
    ) -> Vec<u8> {
        let values: Vec<f32> = originals.iter().flat_map(|read| &read.vector).copied().collect();
        let writes = originals.iter().map(|read| Write {
            key: read.key.clone(),
            action: if read.is_delete {
                Action::Delete
            } else {
                Action::Add { payload: read.payload.clone() }
            },
        });
        let vectors = PackedVectors::pack(&values, self.context.collection.dtype);
        let frame = Frame { first, after, writes: writes.collect(), vectors };
        let first_name = |(seq, &number)| Some((seq, self.state().table.first_name(number)?));
        let named = (first.seq..).zip(&numbers[..originals.len()]);
        let first_names = Vec::from_iter(named.filter_map(first_name));
        if first_names.is_empty() { seal(&frame) } else { seal(&LateFrame { frame, first_names }) }
    }

    /// An inquiry about adds that an older release dropped, if there are any.
    fn read_inquiry(&self, plan: BatchPlan, room: usize) -> Result<Option<Batch>> {
        let state = self.state();
        let (table, confirmed) = (&state.table, state.table.ledger().confirmed);
        let slots = table.to_inquire().take((room / INQUIRY_BYTES).clamp(1, MAX_UPLOAD_STREAMS));
        let (numbers, names): (Vec<_>, Vec<_>) =
            slots.filter_map(|it| Some((it.number, table.name(it)?))).unzip();
        drop(state);
        let read = names.into_iter().zip(self.read(&numbers)?);
        let describe = |(name, add): (_, Option<Original>)| {
            add.map(|add| (name, add.key.clone(), self.hash_as_uploaded(add)))
        };
        let adds = Vec::from_iter(read.filter_map(describe));
        Ok((!adds.is_empty()).then(|| plan.inquiry(adds, Vec::new(), confirmed)))
    }

    fn hash_as_uploaded(&self, Original { vector, payload, .. }: Original) -> u64 {
        let dtype = self.context.collection.dtype;
        let uploaded = PackedVectors::pack(&vector, dtype).unpack(vector.len(), dtype);
        Inquiry::hash(&uploaded.unwrap_or(vector), &payload)
    }

    /// An inquiry about writes that the cloud may have under other names, if any is due.
    fn read_comparison(&self, plan: BatchPlan, room: usize) -> Result<Option<Batch>> {
        let limit = (room / INQUIRY_BYTES).clamp(1, MAX_UPLOAD_STREAMS);
        let slots = self.state().table.to_compare(limit);
        let (mut writes, mut questions) = (Vec::new(), Vec::new());
        for slot in slots {
            let state = self.state();
            let (name, add) = (state.table.name(&slot), state.table.add_of(&slot));
            let question = state.table.question(&slot);
            drop(state);
            let Some((name, write)) = name.zip(self.read_one(slot.number)?) else {
                self.state().table.send_unasked(slot.number);
                continue;
            };
            let key = write.key.clone();
            let add = match add {
                Some(number) if write.is_delete => self.read_one(number)?,
                number => number.map(|_| write),
            };
            writes.push((name, key, add.map_or(0, |add| self.hash_as_uploaded(add))));
            questions.push(question);
        }
        let confirmed = self.state().table.ledger().confirmed;
        Ok((!writes.is_empty()).then(|| plan.inquiry(writes, questions, confirmed)))
    }

    /// An upload of overtaken adds, if any can be sent.
    fn read_overtaken(&self, plan: BatchPlan, room: usize) -> Result<Option<Batch>> {
        let state = self.state();
        let (table, confirmed) = (&state.table, state.table.ledger().confirmed);
        let adds = table
            .overtaken()
            .take(if table.may_send_overtaken() { MAX_FRAME_WRITES } else { 0 })
            .filter_map(|slot| {
                Some((
                    slot.number,
                    table.earliest_name(slot)?.overtaken(),
                    table.successor(slot.number),
                ))
            });
        let adds = Vec::from_iter(adds);
        drop(state);

        let (mut streams, mut frames) = (Vec::new(), Vec::new());
        for (number, name, successor) in adds {
            let Some(add) = self.read_one(number)? else { continue };
            let is_repeated = match successor {
                Some(Successor::Kept(later)) => match self.read_one(later)? {
                    None if self.state().table.is_unreadable(later) => continue,
                    read => read.is_some_and(|later| Content::of(&later) == Content::of(&add)),
                },
                Some(Successor::Forgotten(digest)) => digest == add.digest(),
                None => false,
            };
            if is_repeated {
                self.state().table.note_repeated(number);
                continue;
            }
            let frame = self.seal_frame(name, None, &[number], &[add]);
            if !frames.is_empty() && frames.len() + frame.len() > room {
                break;
            }
            streams.push(name.stream);
            frames.extend(frame);
        }
        Ok((!frames.is_empty()).then(|| plan.overtaken(streams, &frames, confirmed)))
    }

    /// As many of the first of these writes as the disk or an earlier request can give.
    fn read_to_send(&self, numbers: &[u64]) -> Result<Vec<Original>> {
        let sent = |number| self.state().in_flight.writes.get(number).cloned();
        let read = numbers.iter().zip(self.read(numbers)?);
        Ok(read.map_while(|(number, original)| original.or_else(|| sent(number))).collect())
    }

    /// The numbers of the next frame's writes after `sent`, and the name of the first, if they are of
    /// one of the batch's streams.
    fn next_run(&self, sent: u64, batch: &Batch) -> Option<(Vec<u64>, Position)> {
        let (table, streams, mut bytes) = (&self.state().table, batch.streams(), 0);
        let slots = table.sendable_after(sent);
        let mut slots = slots.take_while(|slot| !table.awaits_verdict(slot)).peekable();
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
        let mut state = self.state();
        state.table.take_generation(batch.generation(), reply.generation);
        if batch.asks_for_facts() {
            state.table.take_facts(batch.inquired(), &reply.marks);
            let State { table, records, .. } = &mut *state;
            if let Some(records) = records {
                records.uncover(table, &Vec::from_iter(records.hidden.iter().copied()));
            }
            self.publish(&mut state);
            self.context.upkeep_is_due.notify_one();
            drop(state);
            _ = self.save_ledger();
            return Ok(true);
        }
        reply.briefing.iter().flat_map(|it| &it.gaps).for_each(|it| state.table.take_gaps(it));
        state.table.take_answers(batch.inquired(), &reply.marks);
        let is_known = batch.inquired().is_empty()
            && state.table.take_marks(batch.streams(), &reply.marks, batch.confirmed());
        state.table.check_generation();
        state.table.forget_firsts();
        let confirmed = state.table.ledger().confirmed;
        state.in_flight.forget_upto(confirmed);
        if is_known && (!batch.has_writes() || reply.is_turned_away()) {
            state.in_flight.standing.take_marks(confirmed, &reply);
        }
        if confirmed < batch.confirmed() && self.revive_unconfirmed(&mut state) {
            self.publish(&mut state);
        }
        drop(state);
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
