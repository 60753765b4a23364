//! Telling a device which of some adds the cloud has, though their stream's mark has passed them.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_protocol::{Inquiry, Position, Receipt, Receipts, Resource, capture_id, open};

use crate::node::Served;
use crate::region::history::RawRecord;
use crate::{Error, Result};

/// Puts an answer in place of each of `marks` for which there is one.
pub(super) async fn answer(
    served: &Arc<Served>,
    device: &str,
    Inquiry { head, adds }: Inquiry,
    marks: &mut [u64],
) -> Result<()> {
    let name = |(stream, (seq, key, hash)): (_, (u64, String, u64))| {
        ((Position { stream, seq }, capture_id(device, &key)), hash)
    };
    let (adds, hashes): (Vec<_>, Vec<_>) = head.streams.into_iter().zip(adds).map(name).unzip();
    let (head, _) = served.catch_up().await?;
    let Some(logged) = served.replay.find_writes(device, &adds, head.slot).await? else {
        return Ok(());
    };
    let touched = touched(served, device, head.state.version).await?;
    // It may have been sent under another name.
    let others = adds.iter().filter(|(write, _)| !logged.contains(write)).map(|(_, id)| id.clone());
    let held = served.replay.find_held(&others.collect(), head.slot).await?;
    for (((write, id), hash), mark) in adds.iter().zip(hashes).zip(marks) {
        let is_same =
            |it: &RawRecord| it.id == *id && Inquiry::hash(&it.vector, &it.payload) == hash;
        if logged.contains(write) || held.iter().any(is_same) {
            *mark = Inquiry::KNOWN;
            continue;
        }
        *mark = match served.publication.record(id).await? {
            Some(record) if *mark >= write.seq && is_same(&record) => Inquiry::KNOWN,
            None if !touched.contains(&Key::of(id)) && head.state.deleted_slot == 0 => {
                Inquiry::UNKNOWN
            }
            _ => Inquiry::TOUCHED,
        };
    }
    Ok(())
}

/// The keys of the device's ids that have been deleted or overwritten up to `version`.
async fn touched(served: &Served, device: &str, version: u64) -> Result<BTreeSet<Key>> {
    let all = Resource::Receipts { after: 0, through: version };
    let sealed = served.publication.resource(device, &all).await?;
    let Receipts(receipts) = open(&sealed).map_err(Error::invalid)?;
    let key = |receipt| if let Receipt::Touched(key) = receipt { Some(key) } else { None };
    Ok(receipts.into_iter().filter_map(key).collect())
}
