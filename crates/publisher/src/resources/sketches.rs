//! Serving sketches of a version's members, by which a device finds what it lacks.

use std::ops::Range;
use std::sync::Arc;

use cellsync_codec::{Cell, Member, Record};
use cellsync_index::Filter;
use cellsync_protocol::{CellList, CellSet, Digest, MAX_FETCH_SYMBOLS, MemberSet, Sketch, seal};
use cellsync_store::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Publication, RegionMetadata, Snapshot, count_members};

/// How many stretches of a region one request reads at once.
const PARALLEL_STRETCHES: usize = 8;
/// The filter that every record matches.
const EVERYTHING: &str = "{}";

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
        let by_cell = match set {
            MemberSet::InCells(cells) | MemberSet::Regrouped(cells) => {
                self.members_by_cell(snapshot, metadata, &listed(metadata, cells)?, EVERYTHING)
                    .await?
            }
            MemberSet::Matching(filter) => vec![self.matching(snapshot, metadata, filter).await?],
        };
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
        let by_cell =
            self.members_by_cell(snapshot, metadata, &listed(metadata, cells)?, EVERYTHING).await?;
        let make = move || {
            let mut members = by_cell.concat();
            members.sort_unstable();
            seal(&CellList::encode(&Vec::from_iter(members.iter().map(|member| member.cell))))
        };
        Ok(self.shared.offload(make).await)
    }

    /// A version's members that match a filter. Those who ask at the same time share one scan.
    async fn matching(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        filter: &str,
    ) -> Result<Members> {
        let scan = async {
            let cells = Vec::from_iter((0..=Cell::MAX).take(metadata.table.len()));
            let members = self.members_by_cell(snapshot, metadata, &cells, filter).await?.concat();
            let bytes = size_of_val(&*members);
            Ok((Members::from(members), bytes))
        };
        self.blobs.cache.get_or_load(&(&self.name, snapshot.manifest.content, filter), scan).await
    }

    /// The members of each of `cells` that match a filter, in no order of cells.
    ///
    /// They are cached by the cell's state. So a device's next request, or one for a later
    /// version, reads only the cells that have changed, and a request that timed out has gained ground.
    async fn members_by_cell(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        cells: &[Cell],
        filter: &str,
    ) -> Result<Vec<Members>> {
        let (cache, filter_name) = (&self.blobs.cache, Digest::of(filter.as_bytes()));
        let name = |cell: Cell| (&self.name, filter_name, cell, metadata.table[usize::from(cell)]);
        let filter: Arc<Filter> = Arc::new(serde_json::from_str(filter).map_err(Error::invalid)?);
        let take = &move |_, members: Vec<(Member, Record)>| {
            let matches = members.into_iter().filter(|&(_, record)| filter.accepts(record));
            Ok(Members::from_iter(matches.map(|(member, _)| member)))
        };
        let read = |mut stretch: Vec<Cell>| async move {
            let mut found = Vec::new();
            stretch.retain(|&cell| cache.get(&name(cell)).map(|it| found.push(it)).is_none());
            let fresh = self.each_cell(snapshot, metadata, &stretch, take.clone()).await?;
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
