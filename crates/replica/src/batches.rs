//! Cutting what a replica lacks into requests, and a first download into commits.

use std::iter::repeat;
use std::ops::Range;

use cellsync_codec::{AnchorId, Cell};
use cellsync_protocol::{Digest, MAX_FETCH_RECORDS, Pick, Resource, Table, records_name};

/// About the size of one download: small enough for the cloud to hold one for every tablet.
const BATCH_BYTES: usize = 2 << 20;
/// The most spans of records, keys or anchors that a request names. It is sent again after each cut, so it
/// must be far shorter than what the link carries between two: a few kilobytes.
pub(crate) const MAX_NAMED: usize = 512;
/// The most spans of records that a cacheable request names, as they must fit in a header.
const CACHEABLE_SPANS: usize = 256;
/// The size of a first download's first commit.
const FIRST_COMMIT_BYTES: usize = 12 << 20;
/// Its last commits are this fraction of it.
const LAST_COMMIT_SHARE: usize = 32;

/// One request for records.
#[derive(Debug)]
pub(crate) struct Batch {
    pub resource: Resource,
    pub records: usize,
    /// Its name, if other tablets are likely to ask for the same.
    pub name: Option<Digest>,
}

/// Every record of every cell that has any.
pub(crate) fn whole_cells(table: &Table) -> impl Iterator<Item = Pick> {
    let filled = (0..=Cell::MAX).zip(&table.cells).filter(|(_, state)| state.sum.count > 0);
    filled.map(|(cell, state)| Pick {
        cell,
        positions: std::iter::once(0..state.sum.count).collect(),
    })
}

pub(crate) fn count(picks: &[Pick]) -> usize {
    picks.iter().flat_map(|pick| &pick.positions).map(Range::len).fold(0, usize::saturating_add)
}

fn record_bytes(table: &Table) -> usize {
    table.mean_record_bytes.max(1) as usize
}

/// It is a power of two, so that it stays the same from one version to the next.
pub(crate) fn batch_len(table: &Table) -> usize {
    1 << (BATCH_BYTES / record_bytes(table)).clamp(1, MAX_FETCH_RECORDS).ilog2()
}

pub(crate) fn of_anchors(version: u64, table: &Table, ids: Vec<AnchorId>) -> Vec<Resource> {
    ids.chunks(batch_len(table).min(MAX_NAMED))
        .map(|ids| Resource::Anchors { version, ids: ids.to_vec() })
        .collect()
}

pub(crate) fn of_members(version: u64, cells: &[Pick]) -> Vec<Resource> {
    let mut batches: Vec<Vec<Cell>> = Vec::new();
    let mut room = 0;
    for pick in cells {
        let members = count(std::slice::from_ref(pick));
        match batches.last_mut() {
            Some(batch) if members <= room && batch.len() < MAX_NAMED => batch.push(pick.cell),
            _ => {
                batches.push(vec![pick.cell]);
                room = BATCH_BYTES / size_of::<u64>();
            }
        }
        room = room.saturating_sub(members);
    }
    batches.into_iter().map(|cells| Resource::Members { version, cells }).collect()
}

/// Cuts `picks` into requests. It is lazy because their number comes from the table, which nothing
/// has borne out yet.
///
/// Where most of each cell is wanted, a request stays within a fixed group of cells. So a change to
/// one cell leaves the other groups' requests as they were, and a proxy can serve those again.
pub(crate) fn of_records(
    version: u64,
    table: &Table,
    picks: &[Pick],
) -> impl Iterator<Item = Batch> {
    let size =
        |pick: &Pick| table.cells.get(usize::from(pick.cell)).map_or(0, |c| c.sum.count as usize);
    let wanted = picks.iter().filter(|pick| !pick.positions.is_empty());
    let is_bulk = count(picks) >= wanted.map(size).fold(0, usize::saturating_add) / 2;
    let cell_len = count(&Vec::from_iter(whole_cells(table))).div_ceil(table.cells.len().max(1));
    let group_cells = 1 << (batch_len(table) / cell_len.max(1)).clamp(1, CACHEABLE_SPANS).ilog2();
    let group_of = move |pick: &Pick| is_bulk.then(|| pick.cell / group_cells);
    let groups = picks.chunk_by(move |a, b| group_of(a) == group_of(b));
    groups.flat_map(|picks| cut(picks, batch_len(table))).map(move |picks| {
        let spans: usize = picks.iter().map(|pick| pick.positions.len()).sum();
        let name =
            (is_bulk && spans <= CACHEABLE_SPANS).then(|| records_name(&table.cells, &picks));
        Batch { records: count(&picks), name, resource: Resource::Records { version, picks } }
    })
}

/// Requests of at most `len` records, for a disk that has no room for the usual ones.
pub(crate) fn of_few_records(
    version: u64,
    picks: &[Pick],
    len: usize,
) -> impl Iterator<Item = Batch> {
    cut(picks, len).map(move |picks| Batch {
        records: count(&picks),
        name: None,
        resource: Resource::Records { version, picks },
    })
}

/// The same records, at most `len` at a time, wherever their cells end.
pub(crate) fn cut(picks: &[Pick], len: usize) -> impl Iterator<Item = Vec<Pick>> {
    let spans = picks.iter().flat_map(|pick| repeat(pick.cell).zip(pick.positions.iter().cloned()));
    let mut spans = spans.peekable();
    std::iter::from_fn(move || {
        let (mut picks, mut room, mut named) = (Vec::<Pick>::new(), len, 0);
        while room > 0
            && named < MAX_NAMED
            && let Some((cell, rest)) = spans.peek_mut()
        {
            let taken = rest.start..rest.start + rest.len().min(room) as u32;
            rest.start = taken.end;
            (room, named) = (room - taken.len(), named + 1);
            match picks.last_mut() {
                Some(pick) if pick.cell == *cell => pick.positions.push(taken),
                _ => picks.push(Pick { cell: *cell, positions: vec![taken] }),
            }
            spans.next_if(|(_, rest)| rest.is_empty());
        }
        (!picks.is_empty()).then_some(picks)
    })
}

/// How many records a first download commits next, when it has committed `done` of `all`.
///
/// A commit's cost grows with the index, so commits double in size. That count starts again after a
/// restart, so that an app with short lives still gets on. A commit's records lie on the disk twice
/// for a moment, so towards the end it takes only half of what is left.
pub(crate) fn commit_len(table: &Table, done: usize, all: usize) -> usize {
    let most = (all.saturating_sub(done) / 2).max(all / LAST_COMMIT_SHARE);
    done.min(most).max(FIRST_COMMIT_BYTES / record_bytes(table)).max(1)
}

#[cfg(test)]
mod tests {
    use cellsync_codec::CellSum;
    use cellsync_protocol::CellState;

    use super::*;

    fn table(counts: impl Iterator<Item = u32>) -> Table {
        let cell = |count| CellState { version: 1, sum: CellSum { count, hash: count.into() } };
        Table { cells: counts.map(cell).collect(), anchors: Vec::new(), mean_record_bytes: 550 }
    }

    fn names(table: &Table) -> Vec<Digest> {
        let everything = Vec::from_iter(whole_cells(table));
        let batches = Vec::from_iter(of_records(1, table, &everything));
        assert_eq!(batches.iter().map(|batch| batch.records).sum::<usize>(), count(&everything));
        batches.iter().map(|batch| batch.name.unwrap()).collect()
    }

    #[test]
    fn a_change_to_one_cell_renames_only_the_requests_for_its_group() {
        let before = names(&table((0..2048).map(|cell| 500 + cell % 900)));
        let after = names(&table((0..2048).map(|cell| 500 + cell % 900 + u32::from(cell == 5))));
        assert_eq!(after.iter().filter(|name| !before.contains(name)).count(), 1);
    }

    #[test]
    fn a_few_records_of_each_cell_take_as_few_requests_as_can_name_them() {
        let table = table((0..2048).map(|_| 1000));
        let picks = Vec::from_iter((0..2048).map(|cell| Pick { cell, positions: vec![7..8; 1] }));
        assert_eq!(of_records(1, &table, &picks).count(), 4);
    }

    #[test]
    fn a_first_download_takes_few_commits_and_little_spare_disk() {
        for all in [1_000_000, 10_000_000] {
            let (mut done, mut commits) = (0, 0);
            while done < all {
                let len = commit_len(&table(0..0), done, all).min(all - done);
                assert!(done + 2 * len <= all + all / LAST_COMMIT_SHARE);
                (done, commits) = (done + len, commits + 1);
            }
            assert!(commits <= 15, "{commits}");
        }
    }
}
