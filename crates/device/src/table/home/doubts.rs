//! The adds of which an earlier release may have been wrong, and which the cloud is asked about.

use std::collections::BTreeMap;

use cellsync_protocol::v2::{Doubt, SeqSet, WriteId};

use crate::log::Stream;
use crate::table::writes::{only, runs};
use crate::table::{Home, Moment, Reread, Slot, WriteState};
use crate::upgrade::Dropped;

fn has_ended(slot: &&Slot) -> bool {
    slot.state == WriteState::EndedByCloud && !slot.is_expired
}

impl Home {
    /// Notes the adds that an earlier release has ended. The folder doesn't say which release, or why.
    pub fn doubt_earlier_ends(&mut self) {
        if self.facts.doubted_ends.is_none() {
            let ended =
                runs(self.adds.after(self.facts.converted_through).iter().filter(has_ended));
            self.facts.edit_lazily().doubted_ends = Some(ended.into_iter().collect());
        }
    }

    /// The number of each add that is in doubt, and the id that it was sent with, if it was.
    pub fn doubts(&self, doubt: Doubt) -> impl Iterator<Item = (u64, WriteId)> {
        let answered = match (doubt, &self.remains.dropped) {
            (Doubt::IsMissing, Some(dropped)) => dropped.answered_through,
            _ => 0,
        };
        let mut open = self.doubted_adds(doubt).peekable();
        // If the log has the last one that was answered for, it would have any later one.
        let evidence =
            std::iter::from_fn(|| open.next_if(|(number, _)| *number <= answered)).last();
        let evidence = evidence.filter(|_| open.peek().is_some());
        evidence.into_iter().chain(open).map(|(number, stream)| (number, stream.write_id(number)))
    }

    fn doubted_adds(&self, doubt: Doubt) -> impl Iterator<Item = (u64, Stream)> {
        let (adds, dropped) = (&self.adds, self.remains.dropped.as_ref());
        let numbers = match doubt {
            Doubt::IsLogged => dropped.map(|dropped| &dropped.doubted),
            Doubt::IsHeld => self.facts.doubted_ends.as_ref(),
            Doubt::IsMissing => dropped.map(|dropped| &dropped.suspected),
        };
        let slots = numbers.into_iter().flat_map(SeqSet::ranges).flat_map(|it| adds.within(it));
        slots.filter(|slot| adds.fault(slot.number).is_none()).filter_map(move |slot| {
            let stream = match doubt {
                Doubt::IsLogged if !adds.is_confirmed(slot.number) => {
                    dropped?.streams.iter().rfind(|stream| stream.base < slot.number)
                }
                Doubt::IsHeld if has_ended(&slot) => adds.streams.get(&slot.number),
                Doubt::IsMissing if !slot.is_expired => adds.streams.get(&slot.number),
                _ => None,
            };
            Some((slot.number, *stream?))
        })
    }

    /// Takes the cloud's word on some [`Home::doubts`].
    pub fn settle_doubts(&mut self, doubt: Doubt, answers: &[(WriteId, bool)], moment: Moment) {
        let (answers, mut settled) = (BTreeMap::from_iter(answers.to_vec()), SeqSet::default());
        for (number, stream) in Vec::from_iter(self.doubted_adds(doubt)) {
            let Some(&is_so) = answers.get(&stream.write_id(number)) else { continue };
            settled.insert(only(number));
            match doubt {
                Doubt::IsLogged if is_so => {
                    self.adds.streams.insert(only(number), stream);
                    self.adds.set_confirmed(only(number), Some(moment));
                    // Any of the receipts that it has missed may have ended it.
                    self.reread(Reread::Missed);
                }
                Doubt::IsHeld if is_so => self.reread(Reread::Due),
                Doubt::IsMissing => self.take_word_on_suspected(number, stream, is_so),
                _ => {}
            }
        }
        self.review_held();
        let numbers = match doubt {
            Doubt::IsLogged => self.remains.edit().dropped.as_mut().map(|it| &mut it.doubted),
            Doubt::IsHeld => self.facts.edit().doubted_ends.as_mut(),
            Doubt::IsMissing => None,
        };
        if let Some(numbers) = numbers {
            *numbers = numbers.ranges().flat_map(|it| settled.missing(it)).collect();
        }
    }

    /// Has a forgotten add sent if it `is_missing`.
    fn take_word_on_suspected(&mut self, number: u64, stream: Stream, is_missing: bool) {
        let Some(dropped) = &mut self.remains.edit().dropped else { return };
        dropped.answered_through = dropped.answered_through.max(number);
        if !is_missing {
            return;
        }
        let others = SeqSet::from_iter([0..number, number + 1..u64::MAX]);
        for numbers in [&mut dropped.suspected, &mut dropped.unproven] {
            *numbers = numbers.intersection(&others);
        }
        self.adds.streams.insert(only(number), Dropped::renamed(stream));
        self.adds.set_confirmed(only(number), None);
        let at = self.adds.positions(only(number)).start;
        match self.adds.slots[at] {
            Slot { state: WriteState::EndedByCloud, time: 1.., .. } => {
                self.set_state(at, WriteState::Live)
            }
            // It only joins the feed, as the write that has ended it may have no timestamp.
            _ => {
                self.adds.edit(at).time = 0;
                self.adds.notes.lifted.remove(&number);
                self.adds.make_final(only(number));
            }
        }
    }

    /// How many kept adds a release before 0.2.0 has forgotten so long ago that they pass for expired.
    pub fn unproven_adds(&self) -> usize {
        let numbers = self.remains.dropped.iter().flat_map(|dropped| dropped.unproven.ranges());
        numbers.flat_map(|numbers| self.adds.within(numbers)).filter(|it| !it.is_expired).count()
    }
}
