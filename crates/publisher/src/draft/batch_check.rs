//! Finding thin shells among the new records under l2, and giving those alone finer codes.
//!
//! The encoder finds the odd records that gather in a cell. But under l2 a shell that overlaps other records
//! falls into many cells, and the [check of a whole region](super::recall_check) misses what is a small
//! share of it. Records of one kind tend to be written together, so their batch shows them.

use std::sync::Arc;

use cellsync_codec::{MOST_PROBED_BITS, Metric, OddPoints, Space, odd_points};
use cellsync_store::Result;
use rayon::prelude::*;

use super::Draft;
use super::ground_truth::spread;
use crate::metadata::points_of;
use crate::snapshot::{Coded, IdHash};
use crate::storage::{Entry, decode};

/// The most records that are looked at together.
const BATCH_RECORDS: usize = 1024;
/// Small writes are looked at together, in windows of so many of the latest records. Each is due when
/// half of it is new.
const WINDOWS: [u64; 3] = [64, 256, BATCH_RECORDS as u64];
/// In a large write, a whole batch takes longer to look at than to encode. So it is passed over if an even
/// sample of this size shows nothing.
const SCREENED: usize = 128;
/// A write of more records is large, as is one that makes up most of its region.
const MOST_UNSCREENED: u64 = 32 * BATCH_RECORDS as u64;
/// A smaller batch shows nothing.
const LEAST_RECORDS: usize = 32;
/// The most odd records that are measured together.
const MOST_MEASURED: usize = 2048;
/// A region's own sample is sure to show odd records that are over this fraction of it.
const SURELY_SAMPLED: u64 = 32;

/// Whether the whole region has been measured for this version, which leaves the batches less to find.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RegionCheck {
    Done,
    NotDue,
}

impl Draft<'_> {
    /// Checks the records from the serial number `first` on.
    pub(super) async fn check_batches(
        &mut self,
        first: u64,
        region_check: RegionCheck,
    ) -> Result<()> {
        if self.shared.space.metric() != Metric::L2 {
            return Ok(());
        }
        let (end, batch) = (self.snapshot.next_serial, BATCH_RECORDS as u64);
        self.check_from(first, region_check).await?;
        if end - first >= batch {
            return Ok(());
        }
        for window in WINDOWS.into_iter().filter(|window| first / (window / 2) < end / (window / 2))
        {
            // A short window only calls for the long one, which raises far fewer false alarms.
            let start = end.saturating_sub(window);
            if window == batch || !self.find_odd_records(start, region_check).await?.is_empty() {
                return self.check_from(end.saturating_sub(batch), region_check).await;
            }
        }
        Ok(())
    }

    async fn check_from(&mut self, first: u64, region_check: RegionCheck) -> Result<()> {
        if self.snapshot.next_serial - first < LEAST_RECORDS as u64 {
            return Ok(());
        }
        // Records of one kind may run on from batch to batch, and lose more the more they are.
        let odd = self.find_odd_records(first, region_check).await?;
        for run in odd.chunk_by(|serial, next| next - serial < BATCH_RECORDS as u128) {
            for serials in even_chunks(run, MOST_MEASURED) {
                self.refine(serials).await?;
            }
        }
        Ok(())
    }

    /// The rising serial numbers of the odd records from `first` on. The draft's edits are read without a
    /// flush, so that ordinary records cost the store no write.
    async fn find_odd_records(&self, first: u64, region_check: RegionCheck) -> Result<Vec<u128>> {
        let (shared, edits) = (self.shared, &self.edits.originals);
        let stored = &self.snapshot.trees.originals;
        let mut scan = stored.scan(first.into(), shared.tuning.batch_bytes / 2);
        let (mut originals, mut found) = (Vec::<Entry>::new(), Vec::new());
        let (new, count) = (self.snapshot.next_serial - first, self.metadata.count());
        let is_sampled = region_check == RegionCheck::Done;
        let screens = new > MOST_UNSCREENED || (is_sampled && new > count / 2);
        let mut next = scan.next(&self.blobs).await?;
        loop {
            let read = next.into_iter().flatten();
            originals.extend(read.filter(|(serial, _)| !edits.contains_key(serial)));
            next = scan.next(&self.blobs).await?;
            if next.is_none() {
                let edited = edits.range(u128::from(first)..);
                originals.extend(edited.filter_map(|(&serial, it)| Some((serial, it.clone()?))));
            } else if originals.len() < BATCH_RECORDS {
                continue;
            }
            let (space, some) = (shared.space.clone(), std::mem::take(&mut originals));
            found.extend(shared.offload(move || odd_records(&space, &some, screens)).await?);
            if is_sampled && found.len() as u64 > count / SURELY_SAMPLED {
                return Ok(Vec::new());
            }
            if next.is_none() {
                return Ok(found);
            }
        }
    }

    /// Encodes the records with these `serials` again, a bit finer each time, while their probes lose too much.
    async fn refine(&mut self, serials: &[u128]) -> Result<()> {
        self.flush().await?;
        let originals = self.snapshot.trees.originals.get_many(&self.blobs, serials).await?;
        let (space, sample) = (self.shared.space.clone(), originals.clone());
        let odd = self.shared.offload(move || odd_among(&space, &sample)).await?;
        let queries = Arc::from_iter(odd.map(|odd| odd.probes));
        for fresh_bits in 1..=MOST_PROBED_BITS.saturating_sub(self.snapshot.codes.wanted_bits()) {
            let coded = self.coded_entries(&originals).await?;
            let losses = self.losses_of(Arc::clone(&queries), originals.clone(), coded.clone());
            let loss = losses.await?.into_iter().fold(0.0, f32::max);
            if loss <= self.shared.tuning.most_code_loss {
                break;
            }
            tracing::info!(loss, fresh_bits, records = coded.len(), "making odd records finer");
            for (key, coded) in &coded {
                let (cell, id) = IdHash::split(*key);
                self.remove(cell, id, &decode::<Coded>(coded)?.record);
            }
            let arrivals = self.route(originals.clone()).await?;
            self.encode_finer(arrivals, fresh_bits).await?;
            self.flush().await?;
        }
        Ok(())
    }
}

/// The serial numbers of the odd ones among `originals`, a batch at a time. It uses all cores.
fn odd_records(space: &Space, originals: &[Entry], screens: bool) -> Result<Vec<u128>> {
    let in_batch = |batch: &[Entry]| {
        if screens && odd_among(space, &spread(batch, SCREENED))?.is_none() {
            return Ok(Vec::new());
        }
        let odd = odd_among(space, batch)?;
        Ok(Vec::from_iter(odd.into_iter().flat_map(|odd| odd.positions).map(|at| batch[at].0)))
    };
    let batches = Vec::from_iter(even_chunks(originals, BATCH_RECORDS));
    Ok(batches.into_par_iter().map(in_batch).collect::<Result<Vec<_>>>()?.concat())
}

fn odd_among(space: &Space, originals: &[Entry]) -> Result<Option<OddPoints>> {
    Ok(odd_points(space, &points_of(space, originals)?))
}

/// Chunks of at most `most` items, of which the last is not much shorter than the rest.
fn even_chunks<T>(items: &[T], most: usize) -> impl Iterator<Item = &[T]> {
    let count = items.len().max(1);
    items.chunks(count.div_ceil(count.div_ceil(most)))
}
