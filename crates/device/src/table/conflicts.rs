//! Listing the writes that have met one of another folder, which the device didn't know of.
//!
//! Each reply shows whether another folder may have written since the slot that the device has
//! *accounted* for. If so, the writes that it confirms are *unchecked* until the cloud has said which of
//! them are in conflict, and that slot stays. See journal/listing-conflicts.md.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_protocol::v2::{self, ConflictCheck, SeqSet, Standing, Witness, WriteId};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, capture_id};
use cellsync_sync::Statuses;

use super::uploads::among;
use super::writes::only;
use super::{Slot, Table, WriteState, Writes};
use crate::Conflict;

impl Table {
    /// With no write in doubt, all that follow will beat whatever a `standing` rests on.
    pub(super) fn account_if_idle(&mut self, standing: &Standing) {
        let is_sent = |(_, log): (_, &Writes)| log.wanted(&(0..u64::MAX)).is_empty();
        if self.heard.unchecked.is_empty() && self.logs().all(is_sent) {
            standing.witnesses.iter().for_each(|witness| self.account(witness));
        }
    }

    fn account(&mut self, Witness { history, region, position, .. }: &Witness) {
        if self.heard.history == Some(*history) && self.accounted(region) < position.slot {
            self.heard.edit_lazily().accounted.insert(region.clone(), position.slot);
        }
    }

    fn accounted(&self, region: &str) -> u64 {
        self.heard.accounted.get(region).copied().unwrap_or(0)
    }

    /// See [`cellsync_sync::Tablet::note_others`].
    pub fn note_others(&mut self, standing: &Standing, slots: Option<&[u64]>, statuses: &Statuses) {
        self.is_check_put_off &= slots.is_none();
        let is_quiet = slots.is_some_and(|slots| {
            standing
                .witnesses
                .iter()
                .zip(slots)
                .all(|(it, &slot)| slot <= self.accounted(&it.region))
        });
        // A folder that was copied in the middle of an open lacks the end of that open's streams.
        let mut lasts = BTreeMap::from_iter(statuses.iter().map(|(id, _)| (*id, 0)));
        for (numbers, stream) in self.logs().flat_map(|(_, log)| log.streams.iter()) {
            lasts.entry(stream.id).and_modify(|it| *it = (stream.seqs(numbers).end - 1).max(*it));
        }
        let has_unheard = self.logs().any(|(_, log)| {
            let slots = log.unconfirmed.iter().flat_map(|it| log.within(it.clone()));
            let mut old = slots.take_while(|it| log.time_of(it) <= self.heard.time_floor);
            old.any(|it| self.is_unheard(log, it))
        });
        if !is_quiet
            || has_unheard
            || statuses.iter().any(|(id, it)| it.logged.last() > Some(lasts[id]))
        {
            self.doubt(statuses);
        } else if self.heard.unchecked.is_empty() {
            standing.witnesses.iter().for_each(|witness| self.account(witness));
        }
    }

    /// Whether a write loses to the back office's since a lossy restore, though it may be no resend.
    fn is_unheard(&self, log: &Writes, slot: &Slot) -> bool {
        (1..=self.heard.time_floor).contains(&log.time_of(slot))
            && Some(slot.time) > self.heard.last_lost
    }

    /// Notes as unchecked the writes that `statuses` are about to confirm.
    pub(super) fn doubt(&mut self, statuses: &Statuses) {
        let mut doubted = Vec::new();
        for (_, log) in self.logs() {
            let new = &log.logged_and_missing(statuses).0 & &log.unconfirmed;
            for (numbers, stream) in log.streams.iter() {
                doubted.extend(among(&new, numbers).iter().map(|it| (stream.id, stream.seqs(it))));
            }
        }
        for (stream, seqs) in doubted {
            self.heard.edit().unchecked.entry(stream).or_default().insert(seqs);
        }
    }

    /// See [`cellsync_sync::Tablet::ask_again`].
    pub fn ask_again(&mut self) {
        self.is_check_put_off = false;
        self.homes.values_mut().for_each(|home| home.are_doubts_put_off = false);
    }

    pub fn is_check_due(&self) -> bool {
        !self.is_check_put_off && !self.heard.unchecked.is_empty()
    }

    /// As many of the unchecked writes as one check can take.
    pub fn unchecked(&self) -> Vec<WriteId> {
        let all = self.heard.unchecked.iter().flat_map(|(&stream, seqs)| {
            seqs.ranges().flatten().map(move |seq| WriteId { stream, seq })
        });
        all.take(MAX_UPLOAD_STREAMS).collect()
    }

    /// A check of some `writes`, which have these `keys`.
    pub fn check_of(&self, writes: &[WriteId], keys: Vec<String>) -> ConflictCheck {
        let (mut hashes, mut homes) = (BTreeSet::new(), BTreeSet::new());
        let mut unheard = Vec::new();
        for (log, writes, slots) in writes.iter().filter_map(|&write| self.run_from(write)) {
            hashes.insert(slots[0].key);
            unheard.extend(self.is_unheard(writes, &slots[0]).then(|| writes.write_id(&slots[0])));
            homes.insert(log.home().map(str::to_owned));
        }
        let mut own = BTreeMap::new();
        for (_, log) in self.logs() {
            for slot in log.slots.iter().filter(|slot| hashes.contains(&slot.key)) {
                let write = log.write_id(slot);
                let last = own.entry(write.stream).or_insert((slot.time, write));
                *last = (slot.time.max(last.0), write.max(last.1));
            }
        }
        let mut own = Vec::from_iter(own.into_values());
        own.sort_unstable();
        let regions = self.heard.write_regions.iter();
        let regions =
            regions.filter(|&it| homes.contains(&None) || homes.contains(&Some(it.clone())));
        let accounted = regions.map(|region| (region.clone(), self.accounted(region)));
        ConflictCheck {
            accounted: accounted.take(MAX_UPLOAD_STREAMS).collect(),
            keys,
            unheard,
            own: own.into_iter().rev().take(MAX_UPLOAD_STREAMS).map(|(_, write)| write).collect(),
        }
    }

    /// See [`cellsync_sync::Tablet::take_conflicts`].
    pub fn take_conflicts(
        &mut self,
        device: &str,
        writes: &[WriteId],
        found: Option<Vec<v2::Conflict>>,
    ) {
        self.is_check_put_off = found.is_none();
        let Some(found) = found else { return };
        for v2::Conflict { write, key, region, has_lost } in found {
            let Some((log, _, [slot, ..])) = self.run_from(write) else { continue };
            if !self.is_last_of_its_key(slot) {
                continue;
            }
            let (log, number) = (log.map(|&it| it.to_owned()), slot.number);
            let writes = self.log_mut(log.map(String::as_str));
            // A delete may win in one region, and lose in another.
            if writes.notes.conflicts.get(&number).is_none_or(|it| !it.has_lost) {
                let conflict = Conflict { id: capture_id(device, &key), region, has_lost };
                writes.notes.conflicts.insert(number, conflict);
                writes.unsaved.insert(only(number));
            }
            if has_lost {
                self.count_loser(log.map(String::as_str), number);
            }
        }
        let mut checked = BTreeMap::<_, SeqSet>::new();
        writes.iter().for_each(|it| checked.entry(it.stream).or_default().insert(only(it.seq)));
        self.heard.edit().unchecked.retain(|stream, seqs| {
            if let Some(checked) = checked.get(stream) {
                *seqs = seqs.ranges().flat_map(|seqs| checked.missing(seqs)).collect();
            }
            seqs.last().is_some()
        });
    }

    /// The conflicts that the device hasn't settled by writing again.
    pub fn conflicts(&self) -> impl Iterator<Item = &Conflict> {
        self.logs().flat_map(move |(_, log)| {
            log.notes.conflicts.iter().filter_map(move |(&number, conflict)| {
                log.slot(number).filter(|slot| self.is_last_of_its_key(slot)).map(|_| conflict)
            })
        })
    }

    fn is_last_of_its_key(&self, slot: &Slot) -> bool {
        let is_later =
            |(_, log): (_, &Writes)| log.newest(slot.key).is_some_and(|it| it.time > slot.time);
        slot.state != WriteState::Replaced && !self.logs().any(is_later)
    }
}
