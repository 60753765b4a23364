//! What a comparison's records will take on the disk.
//!
//! Payloads are compressed there and their words indexed, so a record may take a twentieth of its
//! bytes on the link, or twice as many. Where that matters, a few are put in an index in memory.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cellsync_codec::{Anchors, Cell, MAX_PAYLOAD_BYTES, Record};
use cellsync_host::MemoryDisk;
use cellsync_index::{Index, mean_compression_saving};
use cellsync_protocol::{Pick, RecordLists, Resource, open};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::batches::{self, MAX_NAMED};
use crate::compare::{Plan, insert_anchors};
use crate::forecast::Room;

/// An index compresses payloads in stripes of a little more than this.
const UNCOMPRESSED_RECORDS: usize = 1000;
/// A sample has one record in so many, within the two limits below.
const RECORDS_PER_SAMPLED: usize = 8;
const MOST_SAMPLED: usize = UNCOMPRESSED_RECORDS;
const FEWEST_SAMPLED: usize = 16;
/// An index of fewer records shows little but its own overhead.
const FEWEST_TO_INDEX: usize = 32;
/// About what a record takes in the tables and the leaves, beside its one-bit code.
const OVERHEAD_BYTES: u64 = 64;

/// The mean size of the records that a comparison fetches.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecordSize {
    pub staged_bytes: u64,
    pub installed_bytes: u64,
    /// What they all take beyond that, as an index leaves its last payloads uncompressed. A download
    /// that is taken up again has them on the disk already.
    #[serde(skip)]
    pub extra_bytes: u64,
}

impl RecordSize {
    /// More than they are likely to take. They may be far larger than the region's other records.
    pub fn at_most(plan: &Plan, room: &Room) -> RecordSize {
        let (table, wanted) = (&plan.table, batches::count(&plan.wanted) as u64);
        let all: u64 = table.cells.iter().map(|cell| u64::from(cell.sum.count)).sum();
        let mean = u64::from(table.mean_record_bytes) + 1;
        let others = all.saturating_sub(wanted).saturating_mul(room.least_record_bytes.min(mean));
        let staged_bytes = (all.saturating_mul(mean).saturating_sub(others) / wanted.max(1))
            .min(mean + MAX_PAYLOAD_BYTES as u64);
        RecordSize {
            staged_bytes,
            installed_bytes: 2 * (staged_bytes + OVERHEAD_BYTES),
            extra_bytes: 0,
        }
    }
}

/// Some of those records, from all over the region.
#[derive(Debug)]
pub(crate) struct Sample {
    pub envelope: Bytes,
    pub plan: Arc<Plan>,
    /// Where [`Sample::measure`] leaves their size.
    pub outcome: Arc<OnceLock<RecordSize>>,
}

impl Sample {
    /// There is none if no record is wanted.
    pub fn request(version: u64, plan: &Plan) -> Option<Resource> {
        let wanted = batches::count(&plan.wanted);
        let len = (wanted / RECORDS_PER_SAMPLED).clamp(FEWEST_SAMPLED, MOST_SAMPLED);
        let len = len.min(batches::batch_len(&plan.table)).min(wanted);
        let runs = batches::cut(&plan.wanted, len.div_ceil(MAX_NAMED / 2).max(1));
        let mut picks: Vec<Pick> = Vec::new();
        for pick in runs.step_by(wanted.checked_div(len)?).filter_map(|mut run| run.pop()) {
            let span = pick.positions.last()?.clone();
            match picks.last_mut() {
                Some(last) if last.cell == pick.cell => last.positions.push(span),
                _ => picks.push(Pick { cell: pick.cell, positions: vec![span] }),
            }
        }
        let picks = batches::cut(&picks, len).next()?;
        Some(Resource::Records { version, picks })
    }

    /// `held` are the replica's anchors.
    pub fn measure(&self, held: &Anchors) -> Result<()> {
        let lists = open::<RecordLists>(&self.envelope)?.0.into_iter();
        let records =
            lists.flat_map(|list| list.records.into_iter().map(move |it| (list.cell, it)));
        let records = Vec::from_iter(records);
        let staged_bytes = (self.envelope.len() / records.len().max(1)) as u64;
        let mut anchors = held.clone();
        insert_anchors(&mut anchors, &self.plan.anchors)?;
        let uncompressed = match records.len() {
            ..FEWEST_TO_INDEX => staged_bytes + staged_bytes / 4 + OVERHEAD_BYTES,
            count => {
                // The difference leaves out what an index takes whatever it holds.
                let half = Vec::from_iter(records.iter().copied().step_by(2));
                let more =
                    index_bytes(&anchors, &records)?.saturating_sub(index_bytes(&anchors, &half)?);
                more / (count - half.len()) as u64
            }
        };
        let payloads = Vec::from_iter(records.iter().map(|(_, it)| it.payload.as_bytes()));
        let saving = (mean_compression_saving(&payloads) as u64).min(uncompressed);
        let extra_bytes =
            saving * batches::count(&self.plan.wanted).min(UNCOMPRESSED_RECORDS) as u64;
        let installed_bytes = uncompressed - saving;
        _ = self.outcome.set(RecordSize { staged_bytes, installed_bytes, extra_bytes });
        Ok(())
    }
}

fn index_bytes(anchors: &Anchors, records: &[(Cell, Record<'_>)]) -> Result<u64> {
    let mut index = Index::open(MemoryDisk::new(0), Path::new("/sample"), anchors.space().clone())?;
    let mut change = index.begin();
    anchors.iter().try_for_each(|(id, anchor)| change.add_anchor(id, anchor))?;
    records.iter().try_for_each(|&(cell, record)| change.insert(cell, record))?;
    change.commit(&[])?;
    Ok(index.size().live_bytes)
}
