//! Which held captures are searched: the newest `keep_captures` that are confirmed, while the device
//! has their region, and all that aren't.

use super::{Home, Slot, WriteState};

/// How many confirmations [`Confirmations`] tells apart. It takes earlier ones for one.
const RECENT_CONFIRMATIONS: usize = 64;

/// The confirmations of this open. An add that is confirmed after a poll may be shared with the next
/// version, so it mustn't be taken for held, whatever its number.
#[derive(Debug, Default)]
pub struct Confirmations {
    count: u64,
    /// Some counts, each with the lowest number that was confirmed after the count before. Both rise.
    lowest: Vec<(u64, u64)>,
}

impl Confirmations {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub(super) fn note(&mut self, lowest: u64) {
        self.count += 1;
        self.lowest.retain(|&(_, number)| number < lowest);
        self.lowest.push((self.count, lowest));
        if self.lowest.len() > RECENT_CONFIRMATIONS {
            self.lowest[1].1 = self.lowest[0].1;
            self.lowest.remove(0);
        }
    }

    fn lowest_after(&self, count: u64) -> Option<u64> {
        self.lowest.iter().find(|(later, _)| *later > count).map(|&(_, number)| number)
    }
}

impl Home {
    /// The last add up to which each that is confirmed now was so after `count` [`Confirmations`].
    pub fn confirmed_by(&self, count: u64) -> u64 {
        let unconfirmed_end = self.adds.unconfirmed.get(&self.adds.last).map(|it| it.start);
        let later = self.adds.confirmations.lowest_after(count).into_iter().chain(unconfirmed_end);
        later.min().map_or(self.adds.last, |number| number - 1)
    }

    /// How many held captures up to the number `through` the cloud has.
    fn evictable(&self, through: u64) -> usize {
        let unconfirmed = super::uploads::among(&self.adds.unconfirmed, &(0..through + 1));
        let unconfirmed = unconfirmed.into_iter().flat_map(|numbers| self.adds.within(numbers));
        let others = unconfirmed.chain(self.adds.after(through));
        self.held - others.filter(|slot| slot.state.is_held()).count()
    }

    /// Whether more than `limit` held captures are confirmed.
    pub fn holds_more_than(&self, limit: u64) -> bool {
        self.held as u64 > limit && self.evictable(self.adds.last) as u64 > limit
    }

    /// Keeps only the newest `keep` held captures among those up to `through` that are confirmed.
    pub fn evict(&mut self, through: u64, keep: u64) {
        if self.held as u64 <= keep {
            return;
        }
        let excess = (self.evictable(through) as u64).saturating_sub(keep) as usize;
        let is_evictable =
            |slot: &Slot| slot.state.is_held() && self.adds.is_confirmed(slot.number);
        let oldest = (0..self.adds.slots.len()).filter(|&at| is_evictable(&self.adds.slots[at]));
        for at in Vec::from_iter(oldest.take(excess)) {
            self.set_state(at, WriteState::Evicted);
        }
    }

    /// Takes a poll's word on `keep_captures`. The adds up to `through` have had their receipts, so
    /// those that are still live are held.
    pub fn keep(&mut self, through: u64, keep: u64) {
        let before = self.facts.keep_captures;
        if before != Some(keep) {
            self.facts.edit().keep_captures = Some(keep);
        }
        if before.is_some_and(|before| before < keep) {
            let is_kept = |slot: &Slot| slot.state == WriteState::Evicted && !slot.is_expired;
            let room = usize::try_from(keep).unwrap_or(usize::MAX);
            let room = room.saturating_sub(self.evictable(through));
            let newest =
                (0..self.adds.slots.len()).rev().filter(|&at| is_kept(&self.adds.slots[at]));
            for at in Vec::from_iter(newest.take(room)) {
                self.set_state(at, WriteState::Live);
            }
        }
        self.evict(through, keep);
    }

    /// Notes whether the device searches the region.
    pub fn set_left(&mut self, has_left: bool) {
        if self.facts.has_left != has_left {
            self.facts.edit().has_left = has_left;
            self.review_held();
        }
    }

    /// Brings each add's state in line with whether it is confirmed, and whether its region is left.
    pub(super) fn review_held(&mut self) {
        use WriteState::{Away, Evicted, Live, Promoted, Shared, Unreadable};
        let has_left = self.facts.has_left;
        for at in 0..self.adds.slots.len() {
            let Slot { number, state, is_expired, .. } = self.adds.slots[at];
            let is_confirmed = || self.adds.is_confirmed(number);
            match state {
                Live | Unreadable if has_left && is_confirmed() => self.set_state(at, Away),
                _ if is_expired => {}
                Away if !has_left || !is_confirmed() => self.set_state(at, Live),
                Evicted if !is_confirmed() => self.set_state(at, Live),
                Shared | Promoted if has_left && !is_confirmed() => {
                    self.set_state(at, Live);
                    // Its receipt has to retire it again, should the device come back.
                    self.reread(super::Reread::Missed);
                }
                _ => {}
            }
        }
        if let Some(keep) = self.facts.keep_captures.filter(|_| has_left) {
            self.evict(self.adds.last, keep);
        }
    }
}
