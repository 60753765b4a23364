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
use super::{LogName, Slot, Table, WriteState, Writes};
use crate::Conflict;

impl Table {
    /// With no write in doubt, all that follow will beat whatever a `standing` rests on.
    pub(super) fn account_if_idle(&mut self, standing: &Standing) {
        if self.heard.unchecked.is_empty() && self.has_sent_all() {
            standing.witnesses.iter().for_each(|witness| self.account(witness));
        }
    }

    pub(super) fn has_sent_all(&self) -> bool {
        self.logs().all(|(_, log)| log.wanted(&(0..u64::MAX)).is_empty())
    }

    /// With no write in doubt, all that follow are made in sight of the version that `region` has.
    pub(super) fn note_version_if_idle(&mut self, region: &str) {
        let version = self.homes.get(region).map_or(0, |home| home.facts.receipts_through);
        if self.heard.known_versions.get(region).copied().unwrap_or(0) != version
            && self.is_write_region(region)
            && self.heard.unchecked.is_empty()
            && self.has_sent_all()
        {
            self.heard.edit_lazily().known_versions.insert(region.into(), version);
        }
    }

    fn account(&mut self, Witness { history, region, position, .. }: &Witness) {
        if self.heard.history == Some(*history) && self.accounted(region) < position.slot {
            self.heard.edit_lazily().accounted.insert(region.clone(), position.slot);
        }
        self.note_version_if_idle(region);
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
        // A delete counts as logged only once every write region has it.
        let is_overtaken = statuses.iter().any(|(id, it)| it.announced > lasts[id]);
        for (witness, &slot) in standing.witnesses.iter().zip(slots.unwrap_or_default()) {
            self.note_upload(witness, if is_overtaken { witness.position.slot } else { slot });
        }
        let has_unheard = self.logs().any(|(_, log)| {
            let slots = log.unconfirmed.iter().flat_map(|it| log.within(it.clone()));
            let mut old = slots.take_while(|it| self.precedes_floor(log, it));
            old.any(|it| self.is_unheard(log, it))
        });
        if !is_quiet || has_unheard || is_overtaken {
            self.doubt(statuses);
        } else if self.heard.unchecked.is_empty() {
            standing.witnesses.iter().for_each(|witness| self.account(witness));
        }
    }

    /// Whether a write was made before the folder heard of the last lossy restore.
    fn precedes_floor(&self, log: &Writes, slot: &Slot) -> bool {
        log.time_of(slot) <= self.heard.time_floor
            || Some(slot.time) <= self.heard.last_before_floor
    }

    /// Whether that is so of one that no history has confirmed. Nobody can tell whether it is a resend,
    /// which the back office's writes since should beat.
    fn is_unheard(&self, log: &Writes, slot: &Slot) -> bool {
        self.precedes_floor(log, slot)
            && log.time_of(slot) > 0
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
        !self.is_check_put_off && (!self.heard.unchecked.is_empty() || !self.uncompared.is_empty())
    }

    /// As many of the unchecked writes as one check can take.
    pub fn unchecked(&self) -> Vec<WriteId> {
        let all = self.heard.unchecked.iter().flat_map(|(&stream, seqs)| {
            seqs.ranges().flatten().map(move |seq| WriteId { stream, seq })
        });
        all.take(MAX_UPLOAD_STREAMS).collect()
    }

    /// A check of some `writes`, which have these `keys`. It has room to name about `streams` streams.
    pub fn check_of(&self, writes: &[WriteId], keys: Vec<String>, streams: usize) -> ConflictCheck {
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
        let regions = Vec::from_iter(regions.take(MAX_UPLOAD_STREAMS));
        let known =
            |&region: &&String| Some((region.clone(), *self.heard.known_versions.get(region)?));
        let compared = BTreeSet::from_iter(self.uncompared.iter().chain(regions.iter().copied()));
        let compared = compared.into_iter().map(|it| (it.clone(), self.compared(it)));
        ConflictCheck {
            accounted: regions.iter().map(|&it| (it.clone(), self.accounted(it))).collect(),
            known_versions: regions.iter().filter_map(known).collect(),
            compared: compared.take(MAX_UPLOAD_STREAMS).collect(),
            streams: self.newest_streams(streams),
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
        found.into_iter().for_each(|conflict| self.note_conflict(device, conflict));
        let mut checked = BTreeMap::<_, SeqSet>::new();
        writes.iter().for_each(|it| checked.entry(it.stream).or_default().insert(only(it.seq)));
        self.heard.edit().unchecked.retain(|stream, seqs| {
            if let Some(checked) = checked.get(stream) {
                *seqs = seqs.ranges().flat_map(|seqs| checked.missing(seqs)).collect();
            }
            seqs.last().is_some()
        });
    }

    pub(super) fn note_conflict(&mut self, device: &str, conflict: v2::Conflict) {
        let v2::Conflict { write, key, region, has_lost } = conflict;
        let Some((log, number)) = self.last_of_its_key(write) else { return };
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

    /// The log and the number of a write, if the folder has it and no later one to its key.
    pub(super) fn last_of_its_key(&self, write: WriteId) -> Option<(LogName, u64)> {
        let (log, _, slots) = self.run_from(write)?;
        self.is_last_of_its_key(&slots[0]).then(|| (log.map(|&it| it.to_owned()), slots[0].number))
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
