//! Reaching a version with no pack: finding the cells that differ, and the records that they lack.

use std::iter::repeat;
use std::ops::Range;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Cell, Member};
use cellsync_index::Snapshot;
use cellsync_protocol::{MAX_FETCH_RECORDS, MemberLists, Pick, Resource, Table, open};

use crate::staging::Staging;
use crate::{Result, Source};

/// About the size of one download: small enough for the cloud to hold one for every tablet.
const BATCH_BYTES: usize = 2 << 20;

/// All that stands between a snapshot and a target version.
#[derive(Debug)]
pub(crate) struct Plan {
    pub table: Table,
    /// Envelopes of the anchors that the snapshot lacks.
    pub anchors: Vec<Bytes>,
    pub placement: Placement,
    /// The records that it lacks.
    pub wanted: Vec<Pick>,
}

/// Where the records that a snapshot has belong in the target.
#[derive(Debug)]
pub(crate) struct Placement {
    /// By cell.
    differs: Vec<bool>,
    /// The digests of the records in those cells, sorted.
    digests: Vec<u64>,
    /// The target's cell for each digest, if it has that record.
    cells: Vec<Option<Cell>>,
}

impl Placement {
    fn new(base: &Snapshot, table: &Table) -> Placement {
        let differs: Vec<bool> = (0..base.cells().len().max(table.cells.len()))
            .map(|cell| {
                let theirs = table.cells.get(cell).map(|state| state.sum).unwrap_or_default();
                base.cells().get(cell).copied().unwrap_or_default() != theirs
            })
            .collect();
        let unsettled = base.members().filter(|member| differs[usize::from(member.cell)]);
        let mut digests: Vec<u64> = unsettled.map(|member| member.digest).collect();
        digests.sort_unstable();
        Placement { differs, cells: vec![None; digests.len()], digests }
    }

    /// Whether every record stays where it is.
    pub fn is_settled(&self) -> bool {
        self.digests.is_empty()
    }

    /// Whether the target lacks any of the records.
    pub fn drops_any(&self) -> bool {
        self.cells.contains(&None)
    }

    /// The cell that a record belongs in, or none if the target doesn't have it.
    pub fn cell_of(&self, member: Member) -> Option<Cell> {
        if self.differs.get(usize::from(member.cell)) != Some(&true) {
            return Some(member.cell);
        }
        self.cells[self.digests.binary_search(&member.digest).ok()?]
    }

    /// Puts the records that we have of a cell's `members` there, and returns the others' positions.
    fn claim(&mut self, cell: Cell, members: &[[u8; 8]]) -> Vec<Range<u32>> {
        let mut lacking: Vec<Range<u32>> = Vec::new();
        for (position, &digest) in (0..).zip(members) {
            match (self.digests.binary_search(&u64::from_le_bytes(digest)), lacking.last_mut()) {
                (Ok(found), _) => self.cells[found] = Some(cell),
                (Err(_), Some(run)) if run.end == position => run.end += 1,
                (Err(_), _) => lacking.push(position..position + 1),
            }
        }
        lacking
    }
}

impl Plan {
    /// Compares `base` with `version`. If `regrouped`, their cells are of different epochs.
    pub async fn make(
        base: &Snapshot,
        regrouped: bool,
        version: u64,
        staging: &Staging,
        source: &dyn Source,
    ) -> Result<Plan> {
        let table: Table = open(&staging.fetch(source, &Resource::Table { version }).await?)?;

        let is_held =
            |id, hash| base.anchors().get(id).map(|a| Table::anchor_hash(a)) == Some(hash);
        let lacking = table.anchors.iter().filter(|&&(id, hash)| !is_held(id, hash));
        let mut anchors = Vec::new();
        for resource in anchor_batches(version, &table, lacking.map(|&(id, _)| id).collect()) {
            anchors.push(staging.fetch(source, &resource).await?);
        }

        // Listing a cell costs 8 bytes a record, so it is done only where it can save a download.
        let mut placement = Placement::new(base, &table);
        let may_have_some = |cell: Cell| {
            let has_some = base.cells().get(usize::from(cell)).is_some_and(|sum| sum.count > 0);
            has_some || (regrouped && !placement.is_settled())
        };
        let (listed, mut picks): (Vec<Pick>, Vec<Pick>) = whole_cells(&table)
            .filter(|pick| placement.differs[usize::from(pick.cell)])
            .partition(|pick| may_have_some(pick.cell));
        for resource in member_batches(version, &listed) {
            let lists: MemberLists = open(&staging.fetch(source, &resource).await?)?;
            picks.extend(lists.0.iter().map(|list| Pick {
                cell: list.cell,
                positions: placement.claim(list.cell, &list.digests),
            }));
        }
        picks.sort_by_key(|pick| pick.cell);

        Ok(Plan { table, anchors, placement, wanted: picks })
    }
}

/// Every record of every cell that has any.
pub(crate) fn whole_cells(table: &Table) -> impl Iterator<Item = Pick> {
    let filled = (0..=Cell::MAX).zip(&table.cells).filter(|(_, state)| state.sum.count > 0);
    filled.map(|(cell, state)| Pick {
        cell,
        positions: std::iter::once(0..state.sum.count).collect(),
    })
}

fn batch_len(table: &Table) -> usize {
    (BATCH_BYTES / table.mean_record_bytes.max(1) as usize).clamp(1, MAX_FETCH_RECORDS)
}

pub(crate) fn anchor_batches(version: u64, table: &Table, ids: Vec<AnchorId>) -> Vec<Resource> {
    ids.chunks(batch_len(table))
        .map(|ids| Resource::Anchors { version, ids: ids.to_vec() })
        .collect()
}

fn member_batches(version: u64, cells: &[Pick]) -> Vec<Resource> {
    let mut batches: Vec<Vec<Cell>> = Vec::new();
    let mut room = 0;
    for pick in cells {
        let members: usize = pick.positions.iter().map(Range::len).sum();
        match batches.last_mut() {
            Some(batch) if members <= room => batch.push(pick.cell),
            _ => {
                batches.push(vec![pick.cell]);
                room = BATCH_BYTES / size_of::<u64>();
            }
        }
        room = room.saturating_sub(members);
    }
    batches.into_iter().map(|cells| Resource::Members { version, cells }).collect()
}

/// Cuts `picks` into downloads of even size, wherever their cells end. It is lazy because their
/// number comes from the table, which nothing has borne out yet.
pub(crate) fn record_batches(
    version: u64,
    table: &Table,
    picks: &[Pick],
) -> impl Iterator<Item = Resource> {
    let runs = picks.iter().flat_map(|pick| repeat(pick.cell).zip(pick.positions.iter().cloned()));
    let (mut runs, batch_len) = (runs.peekable(), batch_len(table));
    std::iter::from_fn(move || {
        let (mut picks, mut room) = (Vec::<Pick>::new(), batch_len);
        while room > 0
            && let Some((cell, rest)) = runs.peek_mut()
        {
            let taken = rest.start..rest.start + rest.len().min(room) as u32;
            rest.start = taken.end;
            room -= taken.len();
            match picks.last_mut() {
                Some(pick) if pick.cell == *cell => pick.positions.push(taken),
                _ => picks.push(Pick { cell: *cell, positions: vec![taken] }),
            }
            runs.next_if(|(_, rest)| rest.is_empty());
        }
        (!picks.is_empty()).then_some(Resource::Records { version, picks })
    })
}
