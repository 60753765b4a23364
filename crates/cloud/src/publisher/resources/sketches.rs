//! Serving sketches of a version's members, by which a device finds what it lacks.

use std::ops::Range;
use std::sync::Arc;

use cellsync_codec::{Cell, Member, Record};
use cellsync_protocol::{CellList, CellSet, MAX_FETCH_SYMBOLS, MemberSet, Sketch, seal};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Publication, RegionMetadata, Snapshot, count_members};
use crate::{Error, Result};

/// How many stretches of a region one request reads at once.
const PARALLEL_STRETCHES: usize = 8;

/// The members of one cell, in order.
type Members = Arc<[Member]>;

impl Publication {
    pub(super) async fn sketch(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        set: &MemberSet,
        symbols: Range<u32>,
    ) -> Result<Vec<u8>> {
        if symbols.len() > MAX_FETCH_SYMBOLS as usize {
            return Err(Error::Invalid(format!(
                "a download may have {MAX_FETCH_SYMBOLS} symbols at most"
            )));
        }
        let (MemberSet::InCells(cells) | MemberSet::Regrouped(cells)) = set;
        let by_cell = self.members_by_cell(snapshot, metadata, &listed(metadata, cells)?).await?;
        let set = set.clone();
        let make = move || {
            let members = by_cell.iter().flat_map(|members| members.iter());
            seal(&Sketch::of(members.map(|&member| set.sketched(member)), symbols))
        };
        Ok(self.shared.offload(make).await)
    }

    pub(super) async fn cell_list(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        cells: &CellSet,
    ) -> Result<Vec<u8>> {
        let by_cell = self.members_by_cell(snapshot, metadata, &listed(metadata, cells)?).await?;
        let make = move || {
            let mut members = by_cell.concat();
            members.sort_unstable();
            seal(&CellList::encode(&Vec::from_iter(members.iter().map(|member| member.cell))))
        };
        Ok(self.shared.offload(make).await)
    }

    /// The members of each of `cells`, in no order of cells.
    ///
    /// They are cached by the cell's content. So a device's next request, or one for a later
    /// version, reads only the cells that have changed, and a request that timed out has gained ground.
    async fn members_by_cell(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        cells: &[Cell],
    ) -> Result<Vec<Members>> {
        let cache = &self.blobs.cache;
        let name = |cell: Cell| (&self.name, cell, metadata.table[usize::from(cell)].sum);
        let take = |_, members: Vec<(Member, Record)>| {
            Ok(Members::from_iter(members.iter().map(|&(member, _)| member)))
        };
        let read = |mut stretch: Vec<Cell>| async move {
            let mut found = Vec::new();
            stretch.retain(|&cell| cache.get(&name(cell)).map(|it| found.push(it)).is_none());
            let fresh = self.each_cell(snapshot, metadata, &stretch, take).await?;
            for (cell, members) in stretch.into_iter().zip(fresh) {
                cache.insert(&name(cell), members.clone(), size_of_val(&*members));
                found.push(members);
            }
            Ok(found)
        };
        let stretches = stream::iter(self.stretches(snapshot, metadata, cells));
        stretches.map(read).buffered(PARALLEL_STRETCHES).try_concat().await
    }
}

/// The cells of a set, which must be the version's.
fn listed(metadata: &RegionMetadata, cells: &CellSet) -> Result<Vec<Cell>> {
    let cells = Vec::from_iter(cells.iter().take(metadata.table.len() + 1));
    count_members(metadata, &cells).map(|_| cells)
}
