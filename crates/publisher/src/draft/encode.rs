//! Giving fresh records their codes, and finer ones to the neighbours that they crowd.
//!
//! Cells are taken in batches that fit in memory. Within a batch, small cells are pooled into
//! groups with their nearest, and the groups are encoded in parallel. Meanwhile the next batch is
//! loaded, and the last is written out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use cellsync_codec::{
    AnchorId, Anchors, Budget, Cell, Encoded, Key, Record, encode_group_within, likely_rivals,
};
use cellsync_store::context::PublishTuning;
use cellsync_store::{Error, Result};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::Draft;
use super::collisions::make_digests_distinct;
use super::fingerprints::Fingerprints;
use super::route::Arrivals;
use crate::metadata::{Router, malformed, points, project};
use crate::publish::SWOLLEN;
use crate::snapshot::{Coded, IdHash, Original};
use crate::storage::{Blobs, Chunk, Entry, decode, decode_each, encode};

/// The most fresh records in a batch. However short one is, it takes some hundreds of bytes.
const BATCH_RECORDS: usize = 1 << 16;

/// A record that awaits its code, as it is spilled.
#[derive(Serialize, Deserialize)]
pub struct Fresh<'a> {
    pub id: IdHash,
    pub serial: u64,
    /// An encoded [`Original`].
    #[serde(with = "serde_bytes")]
    pub original: &'a [u8],
}

/// The same, with its cell, as it is encoded.
struct Arrival {
    cell: Cell,
    id: IdHash,
    serial: u64,
    original: Bytes,
    /// Its entry in the tree of cells, if it has a code already. That stays unless the new one is clearly finer.
    old: Option<Bytes>,
    /// Whether that code also stays unless it proves hard.
    is_doubted: bool,
}

/// Spilled records that fit in memory.
struct Batch {
    chunks: Vec<Chunk>,
    /// The cells that its groups may pool.
    cells: Range<usize>,
    /// Its last cell goes on in the next batch.
    is_cut: bool,
}

/// A [`Batch`] in memory.
struct Loaded {
    fresh: BTreeMap<Cell, Vec<Arrival>>,
    cells: Range<usize>,
    is_cut: bool,
}

/// Records that are encoded together.
#[derive(Default)]
struct Group {
    fresh: Vec<Arrival>,
    /// From the tree of cells.
    settled: Vec<Entry>,
    /// None while it is to be done.
    encoded: Option<Encoded>,
}

impl Draft<'_> {
    /// Inserts the [`Fresh`] records that `arrivals` has spilled. One that is in its cell already only gets a finer code.
    pub(super) async fn encode(&mut self, arrivals: Arrivals) -> Result<()> {
        self.encode_finer(arrivals, 0).await
    }

    /// Inserts those records with `fresh_bits` more bits a value than the rest of the region gets.
    pub(super) async fn encode_finer(&mut self, arrivals: Arrivals, fresh_bits: u8) -> Result<()> {
        let mut budget = self.budget(arrivals.count);
        budget.fresh_bits += fresh_bits;
        let (blobs, router) = (self.blobs.clone(), self.router().await?);
        let mut batches = self.batches(arrivals.spill.finish().await?).into_iter();
        let mut load_next = || load(&blobs, batches.next(), arrivals.are_doubted);
        let (mut encoded, mut next) = (Vec::new(), load_next().await?);
        while let Some(Loaded { fresh, cells, is_cut }) = next {
            let groups = self.groups(&router, cells, fresh).await?;
            let encoding = self.encode_groups(groups, budget);
            let mut groups;
            (groups, next, ()) =
                tokio::try_join!(biased; encoding, load_next(), self.take_in(encoded))?;
            if !self.losses.originals {
                self.unsettle_coarse(&mut groups).await?;
            }
            encoded = self.encode_groups(groups, budget).await?;
            if is_cut {
                // The rest of the cell must see what was just encoded.
                self.take_in(std::mem::take(&mut encoded)).await?;
                self.flush().await?;
            }
        }
        self.take_in(encoded).await
    }

    fn batches(&self, chunks: Vec<Chunk>) -> Vec<Batch> {
        let (tuning, table) = (&self.shared.tuning, &self.metadata.table);
        let mean_bytes = self.snapshot.record_bytes / self.snapshot.manifest.count.max(1);
        let (mut chunks, mut first_cell) = (chunks.into_iter().peekable(), 0);
        let mut batches = Vec::new();
        while chunks.peek().is_some() {
            let (mut batch, mut bytes) = (Vec::<Chunk>::new(), 0);
            // A cell is cut in two only if it is larger than a batch.
            while let Some(chunk) = chunks.next_if(|chunk| {
                let continues = batch.last().is_some_and(|last| last.cell == chunk.cell);
                bytes < tuning.batch_bytes * if continues { 2 } else { 1 }
            }) {
                if batch.last().is_none_or(|last| last.cell != chunk.cell) {
                    let settled = table[usize::from(chunk.cell)].sum.count as usize;
                    bytes += settled.max(tuning.group_records) * mean_bytes as usize;
                }
                bytes += chunk.len.max(chunk.count * tuning.batch_bytes / BATCH_RECORDS);
                batch.push(chunk);
            }
            let next_cell = chunks.peek().map_or(table.len(), |chunk| chunk.cell.into());
            let last_cell = batch.last().map_or(0, |chunk| usize::from(chunk.cell));
            let cells = std::mem::replace(&mut first_cell, next_cell)..next_cell.max(last_cell + 1);
            batches.push(Batch { chunks: batch, cells, is_cut: next_cell == last_cell });
        }
        batches
    }

    /// Pools `cells` into groups, and reads their settled records.
    async fn groups(
        &self,
        router: &Router,
        cells: Range<usize>,
        mut fresh: BTreeMap<Cell, Vec<Arrival>>,
    ) -> Result<Vec<Group>> {
        let size = |cell: Cell| {
            self.metadata.table[usize::from(cell)].sum.count as usize
                + fresh.get(&cell).map_or(0, Vec::len)
        };
        let sizes =
            cells.map(|cell| (cell as Cell, size(cell as Cell))).filter(|&(_, size)| size > 0);
        let least = self.shared.tuning.group_records;
        let group_of = pool(router, sizes.collect(), fresh.keys().copied(), least);

        let count = group_of.values().max().map_or(0, |last| last + 1);
        let mut groups: Vec<Group> = (0..count).map(|_| Group::default()).collect();
        for (cell, &group) in &group_of {
            groups[group].fresh.extend(fresh.remove(cell).unwrap_or_default());
        }
        let places = groups.iter().flat_map(|group| group.fresh.iter().enumerate());
        let places = BTreeMap::from_iter(places.map(|(at, it)| (it.id.within(it.cell), at)));
        let ranges = group_of.keys().map(|&cell| IdHash::range(cell)).collect();
        for (key, coded) in self.snapshot.trees.cells.read(&self.blobs, ranges).await? {
            if !self.edits.cells.contains_key(&key) {
                let group = &mut groups[group_of[&IdHash::split(key).0]];
                match places.get(&key) {
                    Some(&at) => group.fresh[at].old = Some(coded),
                    None => group.settled.push((key, coded)),
                }
            }
        }
        Ok(groups)
    }

    /// Inserts the anchors and the fresh records of encoded groups.
    async fn take_in(&mut self, groups: Vec<Group>) -> Result<()> {
        for Group { fresh, encoded, .. } in groups {
            let mut encoded = encoded.unwrap_or_default();
            encoded.renumber(self.snapshot.next_anchor);
            let is_recoding = fresh.iter().any(|arrival| arrival.old.is_some());
            for (id, anchor) in encoded.anchors {
                self.recoded_bytes += if is_recoding { anchor.len() as u64 } else { 0 };
                self.add_anchor(id, anchor)?;
            }
            let serials = fresh.iter().map(|arrival| arrival.serial.into()).collect();
            let pending = self.snapshot.pending_payloads(&self.blobs, serials).await?;
            for (arrival, code) in fresh.iter().zip(&encoded.codes) {
                let Original { id, payload, .. } = decode(&arrival.original)?;
                let payload = pending.get(&arrival.serial.into()).map_or(payload, String::as_str);
                let coded = Coded { serial: arrival.serial, record: Record { id, payload, code } };
                let coded = encode(&coded);
                if let Some(old) = &arrival.old {
                    let old = decode::<Coded>(old)?.record;
                    if old.code == code {
                        continue;
                    }
                    self.remove(arrival.cell, arrival.id, &old);
                    self.recoded_bytes += (coded.len() + size_of::<Key>()) as u64;
                }
                self.insert(arrival.cell, arrival.id, coded)?;
            }
        }
        self.flush_if_large().await
    }

    fn encode_groups(
        &self,
        mut groups: Vec<Group>,
        budget: Budget,
    ) -> impl Future<Output = Result<Vec<Group>>> + use<> {
        let (shared, anchors) = (self.shared.clone(), self.metadata.anchors.clone());
        let first_free = self.snapshot.next_anchor;
        let most = most_settled(&shared.tuning, shared.space.width());
        let work = move || {
            let mut due = Vec::from_iter(groups.iter_mut().filter(|group| group.encoded.is_none()));
            // The largest first, so that no core is left to finish one alone.
            due.sort_by_key(|group| Reverse(group.fresh.len()));
            let due = due.into_iter().par_bridge();
            due.try_for_each(|group| group.encode(&anchors, first_free, budget, most))?;
            Ok(groups)
        };
        async move { shared.offload(work).await }
    }

    /// Adds the original of each code that seems too coarse to its group's fresh.
    async fn unsettle_coarse(&self, groups: &mut [Group]) -> Result<()> {
        let mut coarse = BTreeMap::new();
        for (number, group) in groups.iter_mut().enumerate() {
            let Some(encoded) = group.encoded.take_if(|encoded| !encoded.too_coarse.is_empty())
            else {
                continue;
            };
            for &position in encoded.too_coarse.iter().rev() {
                let (key, coded) = group.settled.swap_remove(position);
                let is_doubted = encoded.doubted.binary_search(&position).is_ok();
                let serial = u128::from(decode::<Coded>(&coded)?.serial);
                coarse.insert(serial, (number, key, coded, is_doubted));
            }
        }
        let serials = Vec::from_iter(coarse.keys().copied());
        let originals = self.snapshot.trees.originals.get_many(&self.blobs, &serials).await?;
        if originals.len() != serials.len() {
            return Err(Error::Damaged("a published record has no original".into()));
        }
        for ((serial, original), (group, key, coded, is_doubted)) in
            originals.into_iter().zip(coarse.into_values())
        {
            let ((cell, id), serial) = (IdHash::split(key), serial as u64);
            groups[group].fresh.push(Arrival {
                cell,
                id,
                serial,
                original,
                old: Some(coded),
                is_doubted,
            });
        }
        Ok(())
    }
}

impl Group {
    fn encode(
        &mut self,
        anchors: &Anchors,
        first_free: AnchorId,
        budget: Budget,
        most_settled: usize,
    ) -> Result<()> {
        let space = anchors.space();
        let fresh =
            points(space.width(), &self.fresh, |one, point| project(space, &one.original, point))?;
        if self.settled.len() > most_settled {
            let codes =
                self.settled.iter().map(|(_, coded)| Ok(decode::<Coded>(coded)?.record.code));
            let kept =
                likely_rivals(anchors, &codes.collect::<Result<Vec<_>>>()?, &fresh, most_settled);
            self.settled = kept.into_iter().map(|at| self.settled[at].clone()).collect();
        }
        let originals = self.fresh.iter().map(|one| decode(&one.original));
        let originals: Vec<Original> = originals.collect::<Result<_>>()?;
        let fingerprints =
            Fingerprints::new(originals.iter().copied().zip(fresh.chunks(space.width())));
        let records = self.settled.iter().map(|(_, coded)| Ok(decode::<Coded>(coded)?.record));
        let records: Vec<Record> = records.collect::<Result<_>>()?;
        let codes = Vec::from_iter(records.iter().map(|&record| fingerprints.for_encoder(record)));
        let settled = Vec::from_iter(codes.iter().map(AsRef::as_ref));
        let mut encoded = encode_group_within(anchors, first_free, &settled, &fresh, budget);
        fingerprints.publish(&mut encoded.codes);
        for (at, (arrival, code)) in self.fresh.iter().zip(&mut encoded.codes).enumerate() {
            let Some(old) = &arrival.old else { continue };
            let old = decode::<Coded>(old)?.record.code;
            let is_needed = !arrival.is_doubted || encoded.is_hard[at];
            if !is_needed || !anchors.is_clearly_finer(code, old).map_err(malformed)? {
                *code = old.to_vec();
            }
        }
        make_digests_distinct(&records, &originals, &mut encoded.codes);
        self.encoded = Some(encoded);
        Ok(())
    }
}

/// The most settled records that a group's fresh ones are compared with, as each is decoded for that.
/// Only a swollen cell has more, such as one that a faulty tablet has filled with one vector.
fn most_settled(tuning: &PublishTuning, width: usize) -> usize {
    let swollen = (SWOLLEN * tuning.cell_records) as usize;
    swollen.max(2 * tuning.batch_bytes / (width * size_of::<f32>()))
}

async fn load(blobs: &Blobs, batch: Option<Batch>, is_doubted: bool) -> Result<Option<Loaded>> {
    let Some(Batch { chunks, cells, is_cut }) = batch else { return Ok(None) };
    let chunks = Chunk::load(blobs, chunks).await?;
    let parse = move || {
        let mut fresh = BTreeMap::<Cell, Vec<Arrival>>::new();
        for (cell, bytes) in chunks {
            for one in decode_each(&bytes) {
                let Fresh { id, serial, original } = one?;
                let original = bytes.slice_ref(original);
                fresh.entry(cell).or_default().push(Arrival {
                    cell,
                    id,
                    serial,
                    original,
                    old: None,
                    is_doubted,
                });
            }
        }
        Ok(Some(Loaded { fresh, cells, is_cut }))
    };
    blobs.context.host.offload(parse).await
}

/// Numbers the group of each cell that takes part: the `touched` ones, and enough of their nearest
/// to give a group `least` records. `sizes` has every cell that may.
fn pool(
    router: &Router,
    mut sizes: BTreeMap<Cell, usize>,
    touched: impl Iterator<Item = Cell>,
    least: usize,
) -> BTreeMap<Cell, usize> {
    let (mut group_of, mut groups) = (BTreeMap::new(), 0);
    for cell in touched {
        let Some(mut records) = sizes.remove(&cell) else { continue };
        let (mut members, mut group) = (vec![cell], groups);
        if let Some(centroids) = router.0.as_ref().filter(|_| records < least) {
            let ranked = centroids.nearest(centroids.centre(cell.into()), centroids.count());
            for near in ranked.into_iter().map(|(near, _)| near as Cell) {
                if let Some(&taken) = group_of.get(&near) {
                    // Its nearest neighbours are there, and matter more than any further ones.
                    group = taken;
                    break;
                }
                if let Some(size) = sizes.remove(&near) {
                    members.push(near);
                    records += size;
                }
                if records >= least {
                    break;
                }
            }
        }
        groups = groups.max(group + 1);
        group_of.extend(members.into_iter().map(|member| (member, group)));
    }
    group_of
}

#[cfg(test)]
mod tests {
    use cellsync_codec::{Metric, Space, encode_group};

    use super::*;

    #[test]
    fn a_swollen_cell_is_thinned_to_what_fits_in_memory_and_no_other() {
        let most = most_settled(&PublishTuning::default(), 4096);
        let anchors = Anchors::new(Space::new(64, Metric::L2, 1).unwrap());
        let code = &encode_group(&anchors, 0, &[], &[1.0; 64]).codes[0];
        for (count, kept) in [(20_000, 20_000), (700_000, 32_000)] {
            let rivals = likely_rivals(&anchors, &vec![&code[..]; count], &[2.0; 64], most);
            assert_eq!((rivals.len(), rivals.last()), (kept, Some(&(count - 1))));
        }
    }
}
