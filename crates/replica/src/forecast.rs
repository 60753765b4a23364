//! Whether a comparison fits the room that the replica's owner gives it, and in what commits.
//!
//! One commit keeps the old version whole until the new one is, and needs room for the old records,
//! the download and the new records together. Without that room the replica keeps its version and
//! refuses. Only one that has no version to keep commits as it goes.

use std::sync::Arc;

use cellsync_codec::CellSum;
use cellsync_protocol::{Digest, Manifest, Table};
use serde::{Deserialize, Serialize};

use crate::batches;
use crate::compare::Plan;
use crate::sample::RecordSize;
use crate::{Error, Result};

/// A commit takes this part of the passing room, as it may run over by a request and rewrites leaves.
const COMMIT_SHARE: u64 = 4;

/// The disk space that a step may use. What has been staged counts as free.
#[derive(Clone, Debug)]
pub struct Room {
    /// The region, for a refusal to name.
    pub region: Arc<str>,
    /// What the replica takes now.
    pub held_bytes: u64,
    /// The least that a record's code takes.
    pub least_record_bytes: u64,
    /// How much larger the replica may end.
    pub lasting_bytes: u64,
    /// How much more than now it may take on the way.
    pub passing_bytes: u64,
}

impl Room {
    /// Refuses so many records if even the smallest wouldn't fit.
    pub(crate) fn check_count(&self, count: u64) -> Result<()> {
        let most = self.held_bytes.saturating_add(self.lasting_bytes);
        if count.saturating_mul(self.least_record_bytes) > most {
            Err(self.refusal())
        } else {
            Ok(())
        }
    }

    pub(crate) fn refusal(&self) -> Error {
        Error::TooLarge(self.region.to_string())
    }
}

/// What a replica remembers of its room through restarts, so that each doesn't grant it more.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Claim {
    /// The size past which it borrows from the room of its owner.
    pub own_bytes: Option<u64>,
    /// While it has no version, the size that was forecast when its download was let in.
    pub granted_bytes: Option<u64>,
    /// What a sample of that download has shown.
    pub(crate) record_size: Option<RecordSize>,
}

/// What the rest of a comparison will do to the disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Forecast {
    record_size: RecordSize,
    /// How many records it adds.
    records: u64,
    /// What it writes beside them, such as anchors.
    other_bytes: u64,
    /// What the records that it removes take.
    freed_bytes: u64,
    has_version: bool,
}

impl Forecast {
    /// The whole of a plan, for a replica that has `held` records.
    pub fn of_plan(
        plan: &Plan,
        held: u64,
        has_version: bool,
        record_size: RecordSize,
        room: &Room,
    ) -> Forecast {
        let records = (batches::count(&plan.wanted) + plan.placement.spare_count()) as u64;
        let removed = held.saturating_sub(count_of(&plan.table).saturating_sub(records));
        let freed_bytes =
            u128::from(room.held_bytes) * u128::from(removed) / u128::from(held.max(1));
        let anchor_bytes: u64 = plan.anchors.iter().map(|it| it.len() as u64).sum();
        let other_bytes = if records == 0 { 0 } else { anchor_bytes + record_size.extra_bytes };
        Forecast { record_size, records, other_bytes, freed_bytes: freed_bytes as u64, has_version }
    }

    /// What is left of one once the first part and `done` records are installed.
    pub fn of_rest(plan: &Plan, done: usize, record_size: RecordSize) -> Forecast {
        let records = batches::count(&plan.wanted).saturating_sub(done) as u64;
        Forecast { record_size, records, other_bytes: 0, freed_bytes: 0, has_version: false }
    }

    fn written_bytes(&self) -> u64 {
        self.records
            .saturating_mul(self.record_size.installed_bytes)
            .saturating_add(self.other_bytes)
    }

    fn outgrows(&self, room: &Room) -> bool {
        self.written_bytes().saturating_sub(self.freed_bytes) > room.lasting_bytes
    }
}

/// How the next part of a comparison is made.
#[derive(Debug)]
pub(crate) struct Pace {
    /// The most records in it, unless there is room for all the rest at once.
    pub most_records: Option<usize>,
    /// Whether the removals are a commit of their own, as their room is needed.
    pub removes_first: bool,
    /// What the replica will take at the end.
    pub final_bytes: u64,
    record_bytes: u64,
}

impl Pace {
    /// What so many records will take.
    pub fn bytes_of(&self, records: usize) -> u64 {
        self.record_bytes.saturating_mul(records as u64)
    }
}

/// What earlier steps have found out about the room.
#[derive(Debug, Default)]
pub(crate) struct Lessons {
    /// The passing room in which a commit has found the disk full after all.
    too_little: Option<u64>,
    refusal: Option<Arc<Refusal>>,
}

impl Lessons {
    pub fn note_full_disk(&mut self, passing_bytes: Option<u64>) {
        self.too_little = passing_bytes.or(self.too_little);
    }

    /// There is none if the comparison doesn't fit in any way.
    pub fn pace(&self, forecast: &Forecast, room: &Room) -> Option<Pace> {
        if forecast.outgrows(room) {
            return None;
        }
        let Forecast { record_size, records, freed_bytes, has_version, .. } = *forecast;
        let written = forecast.written_bytes();
        let at_once = written.saturating_add(records.saturating_mul(record_size.staged_bytes));
        // What a small step finds full was taken by another app, and says nothing about forecasts.
        let has_failed = self.too_little.is_some_and(|failed| {
            room.passing_bytes < failed.saturating_mul(2) && at_once > failed / COMMIT_SHARE
        });
        let fits_at_once = at_once <= room.passing_bytes && !has_failed;
        let final_bytes = room.held_bytes.saturating_add(written).saturating_sub(freed_bytes);
        let removes_first = !fits_at_once && records > 0 && freed_bytes > 0;
        let passing = room.passing_bytes + if removes_first { freed_bytes / 2 } else { 0 };
        let each = (record_size.staged_bytes + record_size.installed_bytes).max(1);
        let most_records = (!fits_at_once && records > 0)
            .then(|| (passing / COMMIT_SHARE / each).clamp(1, u32::MAX.into()))
            // A power of two stays the same after a restart, and so do the requests that were staged.
            .map(|most| 1 << most.ilog2());
        if has_version && most_records.is_some() {
            return None;
        }
        let record_bytes = record_size.installed_bytes;
        Some(Pace { most_records, removes_first, final_bytes, record_bytes })
    }

    pub fn note_refusal(&mut self, target: &Manifest, plan: &Plan, held: u64, forecast: Forecast) {
        let cells = plan.table.cells.iter().zip(&plan.placement.differs).enumerate();
        let differing = cells.filter(|(_, (_, differs))| **differs);
        self.refusal = Some(Arc::new(Refusal {
            target: target.content,
            held,
            forecast,
            count: target.count,
            region_bytes: bytes_of(&plan.table),
            differing: differing.map(|(cell, (state, _))| (cell, state.sum)).collect(),
        }));
    }

    /// The last refusal, if a replica with `held` records would meet it again in this room.
    pub fn standing_refusal(&self, held: u64, room: &Room) -> Option<StandingRefusal> {
        let refusal = self.refusal.clone().filter(|it| it.held == held)?;
        let is_for_growth = refusal.forecast.outgrows(room);
        let stands = self.pace(&refusal.forecast, room).is_none();
        stands.then_some(StandingRefusal { refusal, is_for_growth })
    }
}

/// A comparison that didn't fit. Planning it again would cost up to 16 bytes for each record.
#[derive(Debug)]
struct Refusal {
    /// The digest of its records.
    target: Digest,
    held: u64,
    forecast: Forecast,
    /// The target's records, and their bytes on the link.
    count: u64,
    region_bytes: u64,
    /// The target's cells that the replica didn't have.
    differing: Vec<(usize, CellSum)>,
}

pub(crate) struct StandingRefusal {
    refusal: Arc<Refusal>,
    is_for_growth: bool,
}

impl StandingRefusal {
    pub fn is_of(&self, target: &Manifest) -> bool {
        self.refusal.target == target.content
    }

    /// Whether a version with this table is no smaller than the refused one, and much the same or grown.
    pub fn covers(&self, table: &Table) -> bool {
        let Refusal { count, region_bytes, differing, .. } = &*self.refusal;
        let is_same = |&&(cell, sum): &&(usize, CellSum)| {
            table.cells.get(cell).is_some_and(|it| it.sum == sum)
        };
        let is_alike = 2 * differing.iter().filter(is_same).count() > differing.len();
        let bytes = bytes_of(table);
        (is_alike && bytes >= region_bytes - region_bytes / 1000)
            || (self.is_for_growth && count_of(table) > *count && bytes > *region_bytes)
    }
}

fn count_of(table: &Table) -> u64 {
    table.cells.iter().map(|cell| u64::from(cell.sum.count)).sum()
}

fn bytes_of(table: &Table) -> u64 {
    count_of(table).saturating_mul(table.mean_record_bytes.into())
}
