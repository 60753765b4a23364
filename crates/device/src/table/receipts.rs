//! How local writes retire: by the receipts that come with each version of a region.

use std::cmp::Ordering::{self, Equal, Less};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_protocol::Held;
use cellsync_protocol::v2::{IdCheck, Receipt, Receipts, VectorHash};
use minicbor::{Decode, Encode};

use super::writes::only;
use super::{Home, LogName, Slot, Table, WriteState, Writes};
use crate::upgrade::Retirement;

/// Saved before a version is installed, so that a crash can't part it from its receipts.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Staged {
    /// What the replica held before. If it still does, the install never happened.
    #[n(0)]
    pub from: Option<Held>,
    /// The version that the receipts reach.
    #[n(1)]
    pub through: u64,
    #[n(2)]
    pub receipts: Receipts,
    /// Whether they replace all earlier receipts.
    #[n(3)]
    pub restart: bool,
}

/// Why a region's receipts must be read again from the start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Reread {
    /// The store has a new history, or a bundle has come without them. The version is still right.
    #[n(0)]
    Due,
    /// Some writes have missed them, so the device names no version of the region meanwhile.
    #[n(1)]
    Missed,
    /// Deletes have been forgotten that the region never installed, as the device had left it. An old
    /// bundle may have their records, so the device also shows none under its own name meanwhile.
    #[n(2)]
    ForgottenDeletes,
}

/// The states that a step's receipts give to adds, by their positions.
type Verdicts = BTreeMap<usize, WriteState>;

impl Home {
    pub fn reread(&mut self, why: Reread) {
        if self.facts.receipts_through > 0 && self.facts.reread < Some(why) {
            self.facts.edit().reread = Some(why);
        }
    }

    /// Whether the region's records under the device's name may include deleted ones.
    pub fn doubts_own_records(&self) -> bool {
        self.facts.reread == Some(Reread::ForgottenDeletes)
    }

    /// Takes a poll's word on the region's newest version, which has every delete that is forgotten.
    pub fn note_head(&mut self, head: u64) {
        let known = self.doubts_until.get_or_insert(head);
        *known = head.min(*known);
    }

    /// The numbers of the adds whose ids must be read, as some of `receipts` may be about others
    /// with the same keys. Each comes with the check that such a receipt has.
    pub fn adds_to_check(&self, receipts: &Receipts) -> BTreeSet<(u64, IdCheck)> {
        let to_check = |(at, _, receipt): (usize, _, Receipt)| {
            let (Receipt::Winner { check, .. }, slot) = (receipt, &self.adds.slots[at]) else {
                return None;
            };
            let is_at_stake = !slot.is_expired
                && !matches!(slot.state, WriteState::Shared | WriteState::Replaced)
                && !self.adds.is_timestamp_of(slot, receipt.timestamp());
            Some((slot.number, check.filter(|_| is_at_stake)?))
        };
        self.adds.winners(receipts).filter_map(to_check).collect()
    }

    /// Notes an add's own `check`, so that the receipts of other ids with its key leave it alone.
    pub fn note_twin(&mut self, number: u64, check: IdCheck) {
        let twins = self.facts.edit().twins.get_or_insert_default();
        twins.retain(|&number, _| self.adds.slot(number).is_some());
        twins.insert(number, check);
        self.news.touched.extend(self.adds.slot(number).map(|slot| slot.key));
    }

    /// The check of the last add with this key, if another id is known to have that key too.
    pub fn twin_check(&self, key: Key) -> Option<IdCheck> {
        self.facts.twins.as_ref()?.get(&self.adds.newest(key)?.number).copied()
    }

    fn is_of_twin(&self, receipt: Receipt) -> bool {
        let Receipt::Winner { key, .. } = receipt else { return false };
        self.twin_check(Key(key)).is_some_and(|own| receipt.excludes(own))
    }

    fn set_vector(&mut self, key: Key, vector: Option<VectorHash>) {
        let before = match vector {
            Some(vector) => self.vectors.insert(key, vector),
            None => self.vectors.remove(&key),
        };
        self.unsaved_vectors.extend((before != vector).then_some(key));
    }

    fn take_vectors(&mut self, Staged { receipts, restart, .. }: &Staged) {
        let clear = |home: &mut Home| {
            home.unsaved_vectors.extend(std::mem::take(&mut home.vectors).into_keys());
        };
        if *restart {
            clear(self);
        }
        for receipt in &receipts.receipts {
            match *receipt {
                Receipt::Winner { key, vector, .. } => self.set_vector(Key(key), vector),
                Receipt::Cleared { .. } => clear(self),
                Receipt::Lost { .. } => {}
            }
        }
    }

    /// An add's state follows from the newest winner of its id, which a rollback may have lowered.
    fn judge_adds(&self, Staged { receipts, restart, .. }: &Staged) -> Verdicts {
        use WriteState::{EndedByCloud, Live, Promoted, Replaced, Shared};
        let (adds, mut verdicts) = (&self.adds, Verdicts::new());
        for (at, slot) in adds.slots.iter().enumerate().filter(|_| *restart) {
            // What retired it may belong to a history that is lost.
            if matches!(slot.state, Shared | Promoted | EndedByCloud) {
                verdicts.insert(at, if slot.is_expired { EndedByCloud } else { Live });
            }
        }
        for (at, order, receipt) in adds.winners(receipts) {
            let slot = &adds.slots[at];
            let state = verdicts.get(&at).copied().unwrap_or(slot.state);
            let is_own_record = matches!(receipt, Receipt::Winner { vector: Some(_), .. })
                && adds.is_timestamp_of(slot, receipt.timestamp());
            let verdict = match (if is_own_record { Equal } else { order }, receipt) {
                _ if state == Replaced || self.is_of_twin(receipt) => continue,
                (Less, _) if !matches!(state, Shared | Promoted | EndedByCloud) => continue,
                _ if slot.is_expired => EndedByCloud,
                (Less, _) => Live,
                // A restore may hold an add again that a snapshot had shared.
                (Equal, Receipt::Winner { vector: None, .. }) => Live,
                (Equal, Receipt::Winner { is_promotion: true, .. }) => Promoted,
                (Equal, _) => Shared,
                _ => EndedByCloud,
            };
            verdicts.insert(at, verdict);
        }
        for (&at, verdict) in verdicts.iter_mut().filter(|(_, it)| **it == Live) {
            if adds.notes.overwritten.contains(&adds.slots[at].number) {
                *verdict = EndedByCloud;
            }
        }
        verdicts
    }
}

impl Writes {
    /// Each receipt that names the winner of a write's id, after that write's position and how the
    /// winner compares with it.
    pub fn winners(&self, receipts: &Receipts) -> impl Iterator<Item = (usize, Ordering, Receipt)> {
        receipts.receipts.iter().flat_map(move |&receipt| {
            let positions = match receipt {
                Receipt::Winner { key, .. } => self.positions_of(Some(Key(key))),
                Receipt::Cleared { .. } => self.positions_of(None),
                Receipt::Lost { .. } => 0..0,
            };
            let compare =
                move |at: usize| receipt.timestamp().cmp(&self.timestamp(&self.slots[at]));
            positions.map(move |at| (at, compare(at), receipt))
        })
    }

    /// The position of the last write to a key, or with none those of all writes.
    pub fn positions_of(&self, key: Option<Key>) -> Range<usize> {
        let Some(key) = key else { return 0..self.slots.len() };
        self.newest_position(key).map_or(0..0, |at| at..at + 1)
    }

    /// A delete hides a region's record for as long as the last winner is earlier. Returns the keys
    /// of the deletes for which that has changed, each with whether it is settled now.
    fn settle(
        &mut self,
        region: &str,
        staged: &Staged,
        of_format_1: BTreeMap<usize, bool>,
    ) -> Vec<(Key, bool)> {
        let unsettled = (0..self.slots.len()).filter(|_| staged.restart).map(|at| (at, false));
        let mut verdicts = BTreeMap::from_iter(unsettled);
        verdicts.extend(self.winners(&staged.receipts).map(|(at, order, _)| (at, order != Less)));
        verdicts.extend(of_format_1);
        // An expired delete can't be sent again, so where it is settled it is as good as forgotten.
        verdicts.retain(|&at, is_settled| *is_settled || !self.slots[at].is_expired);
        let mut changed = Vec::new();
        for (at, is_settled) in verdicts {
            let Slot { number, key, .. } = self.slots[at];
            let Some(regions) = self.notes.deletions.get_mut(&number).map(|it| &mut it.settled_in)
            else {
                continue;
            };
            if regions.iter().any(|it| it == region) != is_settled {
                regions.retain(|it| it != region);
                regions.extend(is_settled.then(|| region.to_owned()));
                self.unsaved.insert(only(number));
                self.make_final(if is_settled { only(number) } else { 0..0 });
                changed.push((key, is_settled));
            }
        }
        changed
    }
}

impl Table {
    /// Whether the cloud may have anything to say about the kept writes in `region`.
    pub fn expects_receipts(&self, region: &str) -> bool {
        self.logs_for(region).any(|log| !log.slots.is_empty())
            || !self.home(region).facts.unseen.is_empty()
    }

    /// Whether a request may have carried an add to `region`.
    pub fn may_have_uploaded(&self, region: &str) -> bool {
        let Home { adds, remains, .. } = self.home(region);
        remains.was_offered
            || adds.slots.first().is_some_and(|first| !adds.provisional.contains(&first.number))
    }

    /// The check of the one id whose record in `region` is hidden, if others with its key aren't.
    pub fn only_hidden_id(&self, region: &str, key: Key) -> Option<IdCheck> {
        let home = self.home(region);
        let is_deleted =
            |log: &Writes| log.newest(key).is_some_and(|slot| log.is_unsettled(slot, region));
        home.twin_check(key)
            .filter(|_| !home.doubts_own_records() && !self.logs_for(region).any(is_deleted))
    }

    /// Applies a region's staged receipts, now that their version is installed.
    pub fn apply_staged(&mut self, region: &str) {
        if self.home(region).staged.is_none() {
            return;
        }
        let Some(staged) = self.home_mut(region).staged.edit().take() else { return };
        for receipt in &staged.receipts.receipts {
            self.observe(receipt.timestamp().time);
        }
        let mut of_own_ids = staged.receipts.receipts.clone();
        of_own_ids.retain(|&receipt| !self.home(region).is_of_twin(receipt));
        self.count_overruled(region, &of_own_ids);

        let mut changed =
            self.log_mut(LogName::Deletes(None)).settle(region, &staged, BTreeMap::new());
        let (now, home) = (self.clock.now, self.home_mut(region));
        let old = Retirement::of(home, &staged);
        changed.extend(home.deletes.settle(region, &staged, old.deletes));
        if changed.iter().any(|(_, is_settled)| !is_settled) {
            home.distrust_hidden();
        }
        home.news.touched.extend(changed.into_iter().map(|(key, _)| key));
        let mut verdicts = home.judge_adds(&staged);
        verdicts.extend(old.adds);
        for (at, state) in verdicts {
            let before = home.adds.slots[at];
            // The back office can roll this back for a while, and the original is then needed again.
            if matches!(state, WriteState::Promoted | WriteState::EndedByCloud)
                && before.state != WriteState::Shared
                && (before.state != state || !staged.restart)
            {
                home.adds.retain_from(before.number, now);
            }
            if state == WriteState::Shared {
                home.note_shared(before.number);
            }
            home.set_state(at, state);
            // Lifted after this, it would win in the cloud and stay retired here.
            home.adds.make_final(only(home.adds.slots[at].number));
        }
        home.take_vectors(&staged);
        let still_doubts =
            home.doubts_own_records() && home.doubts_until.is_none_or(|it| staged.through < it);
        let facts = home.facts.edit();
        if staged.restart {
            (facts.receipts_through, facts.reread) = (0, facts.reread.filter(|_| still_doubts));
        }
        facts.receipts_through = facts.receipts_through.max(staged.through);
        self.note_version_if_idle(region);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cellsync_protocol::StreamId;
    use cellsync_protocol::v2::{Standing, Timestamp};
    use cellsync_sync::Findings;

    use super::*;
    use crate::log::{Line, Stream};
    use crate::table::Reading;

    const KEY: Key = Key(7);

    fn stream(byte: u8) -> Stream {
        Stream { id: StreamId([byte; 12]), base: 0 }
    }

    fn reading() -> Reading {
        Reading { calendar_ms: 1000, ..Reading::default() }
    }

    /// A device that has added a key. Gives the add's timestamp.
    fn with_add() -> (Table, Timestamp) {
        let mut table = Table::default();
        table.add_home("r");
        table.add_write_region("r");
        let (time, location) = (table.tick(reading()), Default::default());
        let (stream_of_adds, content_hash, deleted_key) = (stream(1), 0, None);
        let add = Line {
            number: 1,
            stream: stream_of_adds,
            time,
            dating: Default::default(),
            key: KEY,
            content_hash,
            location,
            deleted_key,
        };
        table.push_add("r", &add);
        (table, Timestamp::of_device(time, stream_of_adds.id))
    }

    /// A device that has added a key and deleted it, and has sent neither. Gives the delete's timestamp.
    fn with_unsent_delete() -> (Table, Timestamp) {
        let (mut table, _) = with_add();
        let deletes = table.plan_deletes(&[(KEY, "k")], reading());
        table.push_deletes(stream(2), &deletes);
        let timestamp = Timestamp::of_device(table.clock.time, stream(2).id);
        (table, timestamp)
    }

    fn of_another_copy_after(earlier: Timestamp) -> Timestamp {
        Timestamp::of_device(earlier.time + 100, stream(3).id)
    }

    fn winner(timestamp: Timestamp) -> Receipt {
        Receipt::Winner { key: KEY.0, timestamp, vector: None, is_promotion: false, check: None }
    }

    fn install(table: &mut Table, receipts: Vec<Receipt>) {
        let receipts = Receipts { receipts, of_format_1: None };
        *table.home_mut("r").staged.edit() =
            Some(Staged { from: None, through: 1, receipts, restart: false });
        table.apply_staged("r");
    }

    #[test]
    fn a_delete_counts_as_overruled_if_its_winner_is_downloaded_before_it_is_logged() {
        let (mut table, delete) = with_unsent_delete();
        install(&mut table, vec![winner(of_another_copy_after(delete))]);
        assert_eq!(table.heard.overruled_writes, 1);

        let (mut table, delete) = with_unsent_delete();
        install(&mut table, vec![winner(delete), winner(of_another_copy_after(delete))]);
        assert_eq!(table.heard.overruled_writes, 0);
    }

    #[test]
    fn an_add_counts_as_overruled_if_its_winner_comes_a_version_before_its_own_receipt() {
        let (mut table, add) = with_add();
        table.home_mut("r").adds.set_confirmed(only(1), Some(Default::default()));
        let of_back_office = Timestamp::of_cloud(add.time + 100);
        install(&mut table, vec![winner(of_back_office)]);
        assert_eq!(table.heard.overruled_writes, 0);
        let lost = Receipt::Lost { key: KEY.0, timestamp: add };
        install(&mut table, vec![lost, winner(of_back_office)]);
        assert_eq!(table.heard.overruled_writes, 1);
    }

    #[test]
    fn an_overruled_add_counts_once_though_the_device_restarts_between_its_receipts() {
        let (mut table, add) = with_add();
        table.home_mut("r").adds.set_confirmed(only(1), Some(Default::default()));
        let winner = winner(Timestamp::of_cloud(add.time + 100));
        let lost = Receipt::Lost { key: KEY.0, timestamp: add };
        for receipts in [vec![winner], vec![lost, winner], vec![lost, winner]] {
            install(&mut table, receipts);
            std::mem::take(&mut table).take_snapshot(&mut |entry| table.replay(entry));
            table.finish_replay();
        }
        assert_eq!(table.heard.overruled_writes, 1);
    }

    #[test]
    fn an_add_is_not_lifted_above_its_delete_that_a_receipt_has_made_final() {
        let (mut table, delete) = with_unsent_delete();
        let later = of_another_copy_after(delete);
        install(&mut table, vec![winner(later)]);
        let standing = Standing { highest_time: later.time, ..Standing::default() };
        table.take_survey(
            &Findings { standing, ..Findings::default() },
            reading(),
            Duration::from_secs(60),
        );
        let [add, delete] =
            [&table.home("r").adds, &table.deletes].map(|it| it.time_of(&it.all()[0]));
        assert!(add < delete);
    }
}
