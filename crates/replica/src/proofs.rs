//! Proving that the records which a comparison keeps are the target's.
//!
//! A comparison finds them by digests and sums of 64 bits, and a client can write records that agree
//! in those. So the source hashes the records that aren't fetched, and the replica hashes its own.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::{Cell, Member, Record};
use cellsync_index::Snapshot;
use cellsync_protocol::{Digest, Pick, Proof, Resource, open};
use futures::future::try_join;

use crate::batches::{count, cut, of_records, whole_cells};
use crate::compare::Plan;
use crate::staging::Staging;
use crate::{Result, Source};

/// About how many records are hashed at once. Each takes 72 bytes meanwhile.
const PASS_RECORDS: usize = 1 << 17;

/// Checks a plan against its source.
pub(crate) struct Prover<'a> {
    pub plan: &'a Plan,
    pub base: &'a Snapshot,
    pub version: u64,
    pub staging: &'a Staging,
    pub source: &'a dyn Source,
}

impl Prover<'_> {
    /// Those of the cells that `may_differ` in which the plan keeps other records than the target has.
    pub async fn false_cells(&self, may_differ: impl Fn(Cell) -> bool) -> Result<BTreeSet<Cell>> {
        let passes = self.passes(self.kept(may_differ));
        // All are staged first, so that a cut link has no record hashed twice.
        let requests = Vec::from_iter(passes.iter().flat_map(|pass| cut(pass, usize::MAX)));
        if let Some(picks) = requests.first() {
            self.stage_beside_records(picks).await?;
        }
        for picks in requests {
            if self.fetch(&picks).await?.0.is_none() {
                return Ok(BTreeSet::new());
            }
        }
        let mut false_cells = BTreeSet::new();
        for pass in passes {
            let mut hashes = self.own_hashes(&pass);
            for picks in Vec::from_iter(cut(&pass, usize::MAX)) {
                let ours = Vec::from_iter(picks.iter().map(|pick| {
                    let of_cell = hashes.entry(pick.cell).or_default();
                    Vec::from_iter(of_cell.take(count(std::slice::from_ref(pick))))
                }));
                false_cells.extend(self.bisect(&picks, &ours).await?);
            }
            let has_surplus = hashes.into_iter().filter(|(_, rest)| rest.len() > 0);
            false_cells.extend(has_surplus.map(|(cell, _)| cell));
        }
        Ok(false_cells)
    }

    /// Stages a proof together with the plan's first records, so that it costs a short visit no round trip.
    async fn stage_beside_records(&self, picks: &[Pick]) -> Result<()> {
        let Prover { plan, version, staging, source, .. } = *self;
        let proof = Resource::Proof { version, picks: picks.to_vec() };
        let batch = of_records(version, &plan.table, &plan.wanted).next();
        if let Some(batch) = batch.filter(|_| source.overlaps_requests() && !staging.has(&proof)) {
            let records = staging.fetch_named(source, &batch.resource, batch.name);
            try_join(staging.fetch(source, &proof), records).await?;
        }
        Ok(())
    }

    /// The target's records in the `chosen` cells that the plan doesn't fetch.
    fn kept(&self, chosen: impl Fn(Cell) -> bool) -> Vec<Pick> {
        let Plan { table, wanted, .. } = self.plan;
        let unwanted = |Pick { cell, .. }| {
            let found = wanted.binary_search_by_key(&cell, |pick| pick.cell);
            let fetched = found.map_or(&[][..], |at| &wanted[at].positions);
            let starts = [0].into_iter().chain(fetched.iter().map(|span| span.end));
            let ends = fetched.iter().map(|span| span.start).chain([self.size(cell)]);
            let gaps = starts.zip(ends).map(|(start, end)| start..end);
            Pick { cell, positions: gaps.filter(|gap| !gap.is_empty()).collect() }
        };
        let kept = whole_cells(table).filter(|pick| chosen(pick.cell)).map(unwanted);
        kept.filter(|pick| !pick.positions.is_empty()).collect()
    }

    fn size(&self, cell: Cell) -> u32 {
        self.plan.table.cells[usize::from(cell)].sum.count
    }

    /// Groups `kept` by the size of its whole cells, as the source reads those.
    fn passes(&self, kept: Vec<Pick>) -> Vec<Vec<Pick>> {
        let (mut passes, mut room) = (Vec::<Vec<Pick>>::new(), 0);
        for pick in kept {
            let size = self.size(pick.cell) as usize;
            match passes.last_mut() {
                Some(pass) if size <= room => pass.push(pick),
                _ => {
                    passes.push(vec![pick]);
                    room = PASS_RECORDS;
                }
            }
            room = room.saturating_sub(size);
        }
        passes
    }

    /// For each cell of `pass`, the hashes of the records that the plan puts there, in [`Member`] order.
    fn own_hashes(&self, pass: &[Pick]) -> BTreeMap<Cell, std::vec::IntoIter<Digest>> {
        let is_in_pass = |cell: &Cell| pass.binary_search_by_key(cell, |pick| pick.cell).is_ok();
        let cell_of = |member| self.plan.placement.cell_of(member).filter(is_in_pass);
        let hashed = |member: Member, record: Record<'_>| {
            let cell = cell_of(member).unwrap_or(member.cell);
            (cell, member.key, member.digest, Proof::hash(&record))
        };
        let mut all = self.base.map_members(|member| cell_of(member).is_some(), hashed);
        let spare = self.plan.spare_records().filter(|(cell, _)| is_in_pass(cell));
        all.extend(spare.map(|(cell, it)| (cell, it.key(), it.digest(), Proof::hash(&it))));
        all.sort_unstable();
        let cells = all.chunk_by(|a, b| a.0 == b.0);
        cells.map(|all| (all[0].0, Vec::from_iter(all.iter().map(|it| it.3)).into_iter())).collect()
    }

    /// The cells of those `picks` whose records don't have the hashes that are `ours`.
    async fn bisect(&self, picks: &[Pick], ours: &[Vec<Digest>]) -> Result<Vec<Cell>> {
        let (mut unproved, mut false_cells) = (vec![(picks, ours)], Vec::new());
        while let Some((picks, ours)) = unproved.pop() {
            if self.fetch(picks).await? == Proof::of(ours.concat()) {
                continue;
            }
            match picks.len() / 2 {
                0 => false_cells.push(picks[0].cell),
                half => unproved
                    .extend([(&picks[..half], &ours[..half]), (&picks[half..], &ours[half..])]),
            }
        }
        Ok(false_cells)
    }

    async fn fetch(&self, picks: &[Pick]) -> Result<Proof> {
        let resource = Resource::Proof { version: self.version, picks: picks.to_vec() };
        Ok(open(&self.staging.fetch(self.source, &resource).await?)?)
    }
}
