//! Reaching a version with no pack: finding the cells that differ, and the records that they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use cellsync_codec::{Anchors, Cell, CellSum, Member, Record};
use cellsync_index::Snapshot;
use cellsync_protocol::{
    Anchor, AnchorList, CellMembers, CellRecords, CellSet, Manifest, MemberLists, MemberSet, Pick,
    RecordLists, Resource, Table, WireError, content_digest, open, seal,
};
use itertools::Itertools;

use crate::batches::{self, whole_cells};
use crate::proofs::Prover;
use crate::reconcile::TheirSet;
use crate::spare::Spare;
use crate::staging::Staging;
use crate::{Error, Result, Source};

/// All that stands between a snapshot and a target version.
#[derive(Debug)]
pub(crate) struct Plan {
    pub table: Table,
    /// Envelopes of the anchors that the snapshot lacks.
    pub anchors: Vec<Bytes>,
    pub placement: Placement,
    /// What it uses of earlier downloads.
    pub spares: Vec<Spare>,
    /// The records that neither they nor the snapshot have.
    pub wanted: Vec<Pick>,
}

/// Where some records belong in the target.
#[derive(Clone, Debug)]
pub(crate) struct Claims {
    /// Sorted.
    digests: Vec<u64>,
    /// The target's cell for each digest, if it has that record.
    cells: Vec<Option<Cell>>,
}

impl Claims {
    fn new(mut digests: Vec<u64>) -> Claims {
        digests.sort_unstable();
        digests.dedup();
        Claims { cells: vec![None; digests.len()], digests }
    }

    /// Puts a record in a cell, if it is one of these.
    fn claim(&mut self, digest: u64, cell: Cell) -> bool {
        self.digests.binary_search(&digest).map(|found| self.cells[found] = Some(cell)).is_ok()
    }

    fn cell_of(&self, digest: u64) -> Option<Cell> {
        self.cells[self.digests.binary_search(&digest).ok()?]
    }

    /// A record's cell, the first time that it is asked for.
    pub fn take(&mut self, digest: u64) -> Option<Cell> {
        self.cells[self.digests.binary_search(&digest).ok()?].take()
    }
}

/// Where the records that we have belong in the target.
#[derive(Debug)]
pub(crate) struct Placement {
    /// By cell.
    pub differs: Vec<bool>,
    /// Whether the snapshot has any records in those cells.
    holds_any: bool,
    /// Those of them that could be read.
    held: Claims,
    /// The records of earlier downloads.
    pub spare: Claims,
    /// The cells that keep nothing, whatever their digests say.
    emptied: BTreeSet<Cell>,
}

impl Placement {
    fn new(base: &Snapshot, table: &Table, spare: Claims) -> Placement {
        let differs: Vec<bool> = (0..base.cells().len().max(table.cells.len()))
            .map(|cell| {
                let theirs = table.cells.get(cell).map(|state| state.sum).unwrap_or_default();
                base.cells().get(cell).copied().unwrap_or_default() != theirs
            })
            .collect();
        let unsettled = base.members().filter(|member| differs[usize::from(member.cell)]);
        let held = Claims::new(unsettled.map(|member| member.digest).collect());
        let holds_any =
            base.cells().iter().zip(&differs).any(|(sum, &differs)| differs && sum.count > 0);
        Placement { differs, holds_any, held, spare, emptied: BTreeSet::new() }
    }

    /// Whether every record of the snapshot stays where it is.
    pub fn is_settled(&self) -> bool {
        !self.holds_any && self.held.digests.is_empty() && self.emptied.is_empty()
    }

    /// Whether the target lacks any of the snapshot's records.
    pub fn drops_any(&self) -> bool {
        self.held.cells.contains(&None) || !self.emptied.is_empty()
    }

    /// How many of the records of earlier downloads the target has.
    pub fn spare_count(&self) -> usize {
        self.spare.cells.iter().flatten().count()
    }

    /// The cell that a record of the snapshot belongs in, or none if the target doesn't have it.
    pub fn cell_of(&self, member: Member) -> Option<Cell> {
        if self.differs.get(usize::from(member.cell)) != Some(&true) {
            return Some(member.cell).filter(|cell| !self.emptied.contains(cell));
        }
        self.held.cell_of(member.digest)
    }

    /// Whether a list of members has claimed the record with this digest.
    fn is_placed(&self, digest: u64) -> bool {
        self.held.cell_of(digest).or_else(|| self.spare.cell_of(digest)).is_some()
    }

    /// Puts the records that we have of a cell's members there, and picks the others.
    fn claim(&mut self, &CellMembers { cell, ref digests }: &CellMembers) -> Pick {
        let mut positions: Vec<Range<u32>> = Vec::new();
        for (position, digest) in (0..).zip(digests.iter().copied().map(u64::from_le_bytes)) {
            match positions.last_mut() {
                _ if self.held.claim(digest, cell) || self.spare.claim(digest, cell) => {}
                Some(run) if run.end == position => run.end += 1,
                _ => positions.push(position..position + 1),
            }
        }
        Pick { cell, positions }
    }
}

impl Plan {
    /// The records of the target that earlier comparisons have fetched, each with its cell.
    pub fn spare_records(&self) -> impl Iterator<Item = (Cell, Record<'_>)> {
        let mut unused = self.placement.spare.clone();
        let lists = self.spares.iter().filter_map(Spare::read::<RecordLists>).flat_map(|all| all.0);
        let records = lists.flat_map(|list| list.records);
        records.filter_map(move |record| Some((unused.take(record.digest())?, record)))
    }

    /// Compares `base`, whose cells have `cell_versions`, with `target`. If `epochs_differ`, any record
    /// may have changed cell.
    pub async fn make(
        base: &Snapshot,
        cell_versions: &[u64],
        epochs_differ: bool,
        target: &Manifest,
        staging: &Staging,
        source: &dyn Source,
    ) -> Result<Plan> {
        let (version, spares) = (target.version, staging.spares.load());
        let was_staged = staging.has(&Resource::Table { version });
        let (table, anchors) = match fetch_table(base, target, &spares, staging, source).await {
            // What was staged may have come from another source than this one.
            Err(Error::Wire(_)) if was_staged => {
                staging.clear()?;
                fetch_table(base, target, &spares, staging, source).await?
            }
            outcome => outcome?,
        };

        let spare_members = spare_members(&spares);
        let spare_cells = BTreeSet::from_iter(spare_members.iter().map(|member| member.cell));
        let spare = Claims::new(spare_members.iter().map(|member| member.digest).collect());
        // A cell's members are asked for only where knowing them can save a download.
        let mut placement = Placement::new(base, &table, spare);
        let may_have_some = |cell: Cell| {
            let has_some = base.cells().get(usize::from(cell)).is_some_and(|sum| sum.count > 0);
            has_some || spare_cells.contains(&cell) || (epochs_differ && !placement.is_settled())
        };
        let (listed, mut picks): (Vec<Pick>, Vec<Pick>) = whole_cells(&table)
            .filter(|pick| placement.differs[usize::from(pick.cell)])
            .partition(|pick| may_have_some(pick.cell));
        let mut unlisted = BTreeMap::from_iter(listed.into_iter().map(|pick| (pick.cell, pick)));
        for list in spares.iter().filter_map(Spare::read::<MemberLists>).flat_map(|all| all.0) {
            if is_current(&table, &list) && unlisted.remove(&list.cell).is_some() {
                picks.push(placement.claim(&list));
            }
        }
        if source.has_sketches() {
            let cells = Vec::from_iter(unlisted.keys().copied());
            let is_in_question = |member: &Member| match epochs_differ {
                true => !placement.is_placed(member.digest),
                false => unlisted.contains_key(&member.cell),
            };
            let ours = || {
                let held = base.members().filter(|it| placement.differs[usize::from(it.cell)]);
                let all = held.merge(spare_members.iter().copied()).filter(is_in_question);
                all.dedup_by(|a, b| a.digest == b.digest)
            };
            let set = if epochs_differ { MemberSet::Regrouped } else { MemberSet::InCells };
            let theirs = TheirSet { version, set: set(CellSet::of(&cells)), staging, source };
            for list in lists_by_sketch(&theirs, ours, &table, &cells).await? {
                if is_current(&table, &list) && unlisted.remove(&list.cell).is_some() {
                    picks.push(placement.claim(&list));
                }
            }
        }
        for resource in batches::of_members(version, &Vec::from_iter(unlisted.into_values())) {
            let lists: MemberLists = open(&staging.fetch(source, &resource).await?)?;
            if !lists.0.iter().all(|list| is_current(&table, list)) {
                return Err(WireError::Malformed("its members are not the table's").into());
            }
            picks.extend(lists.0.iter().map(|list| placement.claim(list)));
        }
        picks.sort_by_key(|pick| pick.cell);

        let mut plan = Plan { table, anchors, placement, spares, wanted: picks };
        let may_differ = |cell: Cell| {
            let cell = usize::from(cell);
            let is_unchanged = cell_versions.get(cell) == Some(&plan.table.cells[cell].version);
            epochs_differ || plan.placement.differs[cell] || !is_unchanged
        };
        let prover = Prover { plan: &plan, base, version, staging, source };
        let false_cells = prover.false_cells(may_differ).await?;
        plan.fetch_whole(false_cells);
        let spares = std::mem::take(&mut plan.spares);
        plan.spares = spares.into_iter().filter(|spare| plan.uses(spare)).collect();
        staging.spares.retain(&plan.spares)?;
        Ok(plan)
    }

    /// Keeps nothing in `cells`, and wants all of their records.
    fn fetch_whole(&mut self, cells: BTreeSet<Cell>) {
        self.wanted.retain(|pick| !cells.contains(&pick.cell));
        self.wanted.extend(whole_cells(&self.table).filter(|pick| cells.contains(&pick.cell)));
        self.wanted.sort_by_key(|pick| pick.cell);
        let Placement { held, spare, emptied, .. } = &mut self.placement;
        for claim in held.cells.iter_mut().chain(&mut spare.cells) {
            claim.take_if(|cell| cells.contains(cell));
        }
        *emptied = cells;
    }

    fn uses(&self, spare: &Spare) -> bool {
        if let Some(RecordLists(lists)) = spare.read() {
            let mut records = lists.iter().flat_map(|list| &list.records);
            records.any(|record| self.placement.spare.cell_of(record.digest()).is_some())
        } else if let Some(MemberLists(lists)) = spare.read() {
            lists.iter().any(|list| !list.digests.is_empty() && is_current(&self.table, list))
        } else {
            spare_anchors(&self.table, spare).next().is_some()
        }
    }
}

/// The records of earlier downloads, in order.
fn spare_members(spares: &[Spare]) -> Vec<Member> {
    let lists = spares.iter().filter_map(Spare::read::<RecordLists>).flat_map(|all| all.0);
    let members = lists.flat_map(|CellRecords { cell, records }| {
        records.into_iter().map(move |it| Member { key: it.key(), digest: it.digest(), cell })
    });
    members.sorted_unstable().collect()
}

/// The members of `cells`, worked out from `ours` and a sketch. There are none if so much differs
/// that their lists, at 8 bytes a record, cost about as little.
async fn lists_by_sketch<I: Iterator<Item = Member>>(
    theirs: &TheirSet<'_>,
    ours: impl Fn() -> I,
    table: &Table,
    cells: &[Cell],
) -> Result<Vec<CellMembers>> {
    let their_count = |cell: Cell| u64::from(table.cells[usize::from(cell)].sum.count);
    let members: u64 = cells.iter().copied().map(their_count).sum();
    let least = if let MemberSet::InCells(_) = theirs.set {
        let mut counts = vec![0; table.cells.len()];
        ours().for_each(|member| counts[usize::from(member.cell)] += 1);
        cells.iter().map(|&cell| their_count(cell).abs_diff(counts[usize::from(cell)]).max(1)).sum()
    } else {
        members.abs_diff(ours().count() as u64)
    };
    match theirs.difference(&ours, least, members * size_of::<u64>() as u64).await? {
        Some(difference) => theirs.lists(&ours, &difference).await,
        None => Ok(Vec::new()),
    }
}

/// Whether these are the members that their cell has in `table`.
fn is_current(table: &Table, list: &CellMembers) -> bool {
    let mut sum = CellSum::default();
    list.digests.iter().for_each(|&digest| sum.add(u64::from_le_bytes(digest)));
    table.cells.get(usize::from(list.cell)).is_some_and(|state| state.sum == sum)
}

/// Those of an earlier download's anchors that `table` has.
fn spare_anchors<'a>(table: &Table, spare: &'a Spare) -> impl Iterator<Item = Anchor<'a>> {
    let is_listed = |anchor: &Anchor<'_>| {
        table.anchors.binary_search(&(anchor.id, Table::anchor_hash(anchor.bytes))).is_ok()
    };
    spare.read::<AnchorList>().into_iter().flat_map(|list| list.0).filter(is_listed)
}

/// The target's table, and envelopes of the anchors that `base` lacks. They are asked for by a
/// version's number, which a store that has gone back uses again, so the manifest must vouch for them.
async fn fetch_table(
    base: &Snapshot,
    target: &Manifest,
    spares: &[Spare],
    staging: &Staging,
    source: &dyn Source,
) -> Result<(Table, Vec<Bytes>)> {
    const FOREIGN: WireError = WireError::Malformed("its table is not the manifest's");
    let version = target.version;
    let table: Table = open(&staging.fetch(source, &Resource::Table { version }).await?)?;
    let (mut anchors, mut lacking) =
        (Anchors::new(base.anchors().space().clone()), BTreeSet::new());
    for &(id, hash) in &table.anchors {
        match base.anchors().get(id).filter(|held| Table::anchor_hash(held) == hash) {
            Some(held) => anchors.insert(id, held.clone()).map_err(|_| FOREIGN)?,
            None => _ = lacking.insert(id),
        }
    }
    let spare = spares.iter().flat_map(|spare| spare_anchors(&table, spare));
    let mut spare = Vec::from_iter(spare.filter(|anchor| lacking.remove(&anchor.id)));
    spare.sort_by_key(|anchor| anchor.id);
    let mut envelopes = vec![Bytes::from(seal(&AnchorList(spare)))];
    for resource in batches::of_anchors(version, &table, Vec::from_iter(lacking)) {
        envelopes.push(staging.fetch(source, &resource).await?);
    }
    insert_anchors(&mut anchors, &envelopes)?;
    let content = content_digest(table.cells.iter().copied(), anchors.digest());
    if content == target.content { Ok((table, envelopes)) } else { Err(FOREIGN.into()) }
}

/// Adds the anchors that `envelopes` list.
pub(crate) fn insert_anchors(anchors: &mut Anchors, envelopes: &[Bytes]) -> Result<()> {
    for envelope in envelopes {
        for anchor in open::<AnchorList>(envelope)?.0 {
            let inserted = anchors.insert(anchor.id, envelope.slice_ref(anchor.bytes));
            inserted.map_err(|_| WireError::Malformed("one of its anchors is no code"))?;
        }
    }
    Ok(())
}
