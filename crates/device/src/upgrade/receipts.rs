//! How the writes retire that were logged in format 1.
//!
//! The cloud gave those its own timestamps, so a receipt of format 2 can't tell whether it is about
//! such a write or an earlier one. Receipts of format 1 go by the order of the log.

use std::collections::BTreeMap;

use cellsync_protocol::v1::{Receipt, Receipts};
use cellsync_protocol::v2::{self, WriteId};
use cellsync_protocol::{StreamId, open};
use cellsync_sync::Statuses;

use crate::table::{Home, Staged, WriteState};

fn is_within(marks: &BTreeMap<StreamId, u64>, id: WriteId) -> bool {
    marks.get(&id.stream).is_some_and(|&last| id.seq <= last)
}

/// What a step's receipts say of a region's old writes. It overrules what those of format 2 say.
#[derive(Debug, Default)]
pub struct Retirement {
    /// The states of adds, by their positions.
    pub adds: BTreeMap<usize, WriteState>,
    /// For deletes, by their positions, whether the step's version shows them.
    pub deletes: BTreeMap<usize, bool>,
}

impl Retirement {
    /// Reads the staged receipts, before any of them is applied.
    pub fn of(home: &mut Home, Staged { receipts, restart, .. }: &Staged) -> Retirement {
        // A download has checked them.
        let old = receipts.of_format_1.as_deref().and_then(|bytes| open::<Receipts>(bytes).ok());
        let covered = if *restart { BTreeMap::new() } else { home.remains.covered.clone() };
        let mut judge = Judge { home, covered, restart: *restart, adds: BTreeMap::new() };
        old.unwrap_or_default().0.into_iter().for_each(|receipt| judge.take(receipt));
        judge.shield(receipts);

        let deletes = home.deletes.all().iter().map(|slot| home.deletes.write_id(slot)).enumerate();
        let deletes = deletes.filter(|(_, id)| judge.is_of_format_1(*id));
        let deletes = deletes.map(|(at, id)| (at, is_within(&judge.covered, id))).collect();
        let Judge { covered, adds, .. } = judge;
        if covered != home.remains.covered {
            home.remains.edit().covered = covered;
        }
        Retirement { adds, deletes }
    }
}

struct Judge<'a> {
    home: &'a Home,
    covered: BTreeMap<StreamId, u64>,
    restart: bool,
    adds: BTreeMap<usize, WriteState>,
}

impl Judge<'_> {
    fn id(&self, at: usize) -> WriteId {
        self.home.adds.write_id(&self.home.adds.all()[at])
    }

    /// An add's state so far, given that no receipt of format 2 applies to it.
    fn state(&self, at: usize) -> WriteState {
        let slot = &self.home.adds.all()[at];
        let is_void = self.restart && !slot.is_expired;
        self.adds.get(&at).copied().unwrap_or(match slot.state {
            WriteState::Shared | WriteState::EndedByCloud if is_void => WriteState::Live,
            state => state,
        })
    }

    fn take(&mut self, receipt: Receipt) {
        let adds = &self.home.adds;
        match receipt {
            Receipt::Logged { upto, shared } => {
                if !adds.has_stream(upto.stream) && !self.home.deletes.has_stream(upto.stream) {
                    return;
                }
                let before = self.covered.get(&upto.stream).copied().unwrap_or(0);
                self.covered.insert(upto.stream, upto.seq.max(before));
                for at in adds.positions_in(upto.stream, before + 1..upto.seq.saturating_add(1)) {
                    let state = match self.state(at) {
                        WriteState::Replaced => continue,
                        _ if shared => WriteState::Shared,
                        // Only a receipt of format 2 for an earlier write can have ended it.
                        WriteState::EndedByCloud if !adds.all()[at].is_expired => WriteState::Live,
                        state => state,
                    };
                    self.adds.insert(at, state);
                }
            }
            Receipt::Touched(key) => {
                for at in adds.positions_of(Some(key).filter(|&key| key != Receipt::whole_region()))
                {
                    if is_within(&self.covered, self.id(at))
                        && self.state(at) != WriteState::Replaced
                    {
                        self.adds.insert(at, WriteState::EndedByCloud);
                    }
                }
            }
        }
    }

    /// Keeps the adds of format 1 from receipts of format 2, unless those are of a device's later capture,
    /// which format 1 tells of only if it replaces a record. A first reading may be of an earlier image's.
    fn shield(&mut self, receipts: &v2::Receipts) {
        let are_news = !self.restart && self.home.facts.receipts_through > 0;
        for (at, _, receipt) in self.home.adds.winners(receipts) {
            if self.is_of_format_1(self.id(at)) {
                let (winner, state) = (receipt.timestamp(), self.state(at));
                let is_later = matches!(receipt, v2::Receipt::Winner { vector: Some(_), .. })
                    && !winner.is_of_cloud()
                    && winner.time > self.home.facts.converted_through
                    && (are_news || self.home.adds.all()[at].state == WriteState::EndedByCloud);
                let ends = is_later && state != WriteState::Replaced;
                self.adds.insert(at, if ends { WriteState::EndedByCloud } else { state });
            }
        }
    }

    fn is_of_format_1(&self, id: WriteId) -> bool {
        is_within(&self.covered, id) || is_within(&self.home.remains.confirmed, id)
    }
}

/// Takes a survey. Any old write that the cloud has lost will be sent in format 2.
pub(super) fn forget_lost(home: &mut Home, statuses: &Statuses) {
    for (stream, status) in statuses {
        let Some(&last) = home.remains.confirmed.get(stream) else { continue };
        if let Some(lost) = status.logged.missing(1..last + 1).first() {
            home.remains.edit().confirmed.insert(*stream, lost.start - 1);
        }
    }
}
