//! Reaching a version with no pack: finding the cells that differ, and the records that they lack.

use std::ops::Range;

use bytes::Bytes;
use cellsync_codec::{Anchors, Cell, Member};
use cellsync_index::Snapshot;
use cellsync_protocol::{
    AnchorList, Manifest, MemberLists, Pick, Resource, Table, WireError, content_digest, open,
};

use crate::batches::{self, whole_cells};
use crate::staging::Staging;
use crate::{Error, Result, Source};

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
    /// Compares `base` with `target`. If `epochs_differ`, any record may have changed cell.
    pub async fn make(
        base: &Snapshot,
        epochs_differ: bool,
        target: &Manifest,
        staging: &Staging,
        source: &dyn Source,
    ) -> Result<Plan> {
        let version = target.version;
        let was_staged = staging.has(&Resource::Table { version });
        let (table, anchors) = match fetch_table(base, target, staging, source).await {
            // What was staged may have come from another source than this one.
            Err(Error::Wire(_)) if was_staged => {
                staging.clear()?;
                fetch_table(base, target, staging, source).await?
            }
            outcome => outcome?,
        };

        // Listing a cell costs 8 bytes a record, so it is done only where it can save a download.
        let mut placement = Placement::new(base, &table);
        let may_have_some = |cell: Cell| {
            let has_some = base.cells().get(usize::from(cell)).is_some_and(|sum| sum.count > 0);
            has_some || (epochs_differ && !placement.is_settled())
        };
        let (listed, mut picks): (Vec<Pick>, Vec<Pick>) = whole_cells(&table)
            .filter(|pick| placement.differs[usize::from(pick.cell)])
            .partition(|pick| may_have_some(pick.cell));
        for resource in batches::of_members(version, &listed) {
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

/// The target's table, and envelopes of the anchors that `base` lacks. They are asked for by a
/// version's number, which a store that has gone back uses again, so the manifest must vouch for them.
async fn fetch_table(
    base: &Snapshot,
    target: &Manifest,
    staging: &Staging,
    source: &dyn Source,
) -> Result<(Table, Vec<Bytes>)> {
    const FOREIGN: WireError = WireError::Malformed("its table is not the manifest's");
    let version = target.version;
    let table: Table = open(&staging.fetch(source, &Resource::Table { version }).await?)?;
    let (mut anchors, mut lacking) = (Anchors::new(base.anchors().space().clone()), Vec::new());
    for &(id, hash) in &table.anchors {
        match base.anchors().get(id).filter(|held| Table::anchor_hash(held) == hash) {
            Some(held) => anchors.insert(id, held.clone()).map_err(|_| FOREIGN)?,
            None => lacking.push(id),
        }
    }
    let mut envelopes = Vec::new();
    for resource in batches::of_anchors(version, &table, lacking) {
        let envelope = staging.fetch(source, &resource).await?;
        for anchor in open::<AnchorList>(&envelope)?.0 {
            anchors.insert(anchor.id, envelope.slice_ref(anchor.bytes)).map_err(|_| FOREIGN)?;
        }
        envelopes.push(envelope);
    }
    let content = content_digest(table.cells.iter().copied(), anchors.digest());
    if content == target.content { Ok((table, envelopes)) } else { Err(FOREIGN.into()) }
}
