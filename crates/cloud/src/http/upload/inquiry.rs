//! Telling a device which of some writes the cloud has, where their streams' marks can't.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellsync_codec::Key;
use cellsync_protocol::{
    Facts, Inquiry, Position, Receipt, Receipts, Resource, Since, capture_id, open,
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::api::CaptureMode;
use crate::node::Served;
use crate::region::history::RawRecord;
use crate::{Error, Result};

/// How long facts may hold up a device's uploads, which otherwise need only the log.
const FACTS_PATIENCE: Duration = Duration::from_secs(20);
const PARALLEL_RECORDS: usize = 16;

/// Puts an answer in place of each of `marks` for which there is one.
pub(super) async fn answer(
    served: &Arc<Served>,
    device: &str,
    Inquiry { head, adds, since }: Inquiry,
    marks: &mut [u64],
) -> Result<()> {
    let name = |(stream, (seq, key, hash)): (_, (u64, String, u64))| {
        ((Position { stream, seq }, capture_id(device, &key)), hash)
    };
    let (adds, hashes): (Vec<_>, Vec<_>) = head.streams.into_iter().zip(adds).map(name).unzip();
    if !since.is_empty() {
        let facts = facts(served, device, &adds, &hashes, &since);
        if let Ok(Ok(facts)) = timeout(FACTS_PATIENCE, facts).await {
            marks.iter_mut().zip(facts).for_each(|(mark, facts)| *mark = facts.to_answer());
        }
        return Ok(());
    }
    let (head, _) = served.catch_up().await?;
    let Some(logged) = served.replay.find_writes(device, &adds, head.slot).await? else {
        return Ok(());
    };
    let key = |receipt| if let Receipt::Touched(key) = receipt { Some(key) } else { None };
    let receipts = receipts(served, device, head.state.version).await?;
    let touched = BTreeSet::from_iter(receipts.into_iter().filter_map(key));
    // It may have been sent under another name.
    let others = adds.iter().filter(|(write, _)| !logged.contains(write)).map(|(_, id)| id.clone());
    let held = served.replay.find_held(&others.collect(), &head).await?;
    for (((write, id), hash), mark) in adds.iter().zip(hashes).zip(marks) {
        let is_same = |record: &RawRecord| is_same(record, id, hash);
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

fn is_same(record: &RawRecord, id: &str, hash: u64) -> bool {
    record.id == id && Inquiry::hash(&record.vector, &record.payload) == hash
}

/// How some ids stand, each compared with the content that has its hash.
async fn facts(
    served: &Arc<Served>,
    device: &str,
    writes: &[(Position, String)],
    hashes: &[u64],
    since: &[Option<Since>],
) -> Result<Vec<Facts>> {
    let (head, _) = served.catch_up().await?;
    let ids = writes.iter().map(|(_, id)| id);
    let held = served.replay.find_held(&ids.clone().cloned().collect(), &head).await?;
    let reads = Vec::from_iter(ids.map(|id| served.publication.record(id)));
    let records: Vec<_> = stream::iter(reads).buffered(PARALLEL_RECORDS).try_collect().await?;
    let (mut receipts, mut logged) = (Vec::new(), BTreeSet::new());
    if since.iter().any(Option::is_some) {
        receipts = self::receipts(served, device, head.state.version).await?;
        logged = served.replay.find_writes(device, writes, head.slot).await?.unwrap_or_default();
    }
    let shares = head.state.mode == CaptureMode::Share;
    let asked = writes.iter().zip(hashes).zip(since).zip(records);
    let facts = asked.map(|((((write, id), hash), since), record)| {
        let is_held = held.iter().any(|capture| is_same(capture, id, *hash));
        let is_record = record.as_ref().is_some_and(|record| is_same(record, id, *hash));
        Facts {
            is_repeat: if shares { is_record } else { is_held },
            is_there: is_held || is_record,
            is_replaced: shares && record.is_some() && !is_record,
            is_touched: since.is_some_and(|since| is_touched(&receipts, Key::of(id), since)),
            is_logged: logged.contains(write),
        }
    });
    Ok(facts.collect())
}

fn is_touched(receipts: &[Receipt], key: Key, Since { write, own_deletes }: Since) -> bool {
    // Up to the device's next write, a receipt may be older than the write that is asked about.
    let mut is_logged = false;
    let later = receipts.iter().skip_while(|receipt| {
        let Receipt::Logged { upto, .. } = receipt else { return true };
        let is_next = match upto.stream == write.stream {
            true => upto.seq > write.seq,
            false => is_logged && !upto.stream.is_overtaken(),
        };
        is_logged |= *upto == write;
        !is_next
    });
    let ends = [key, Receipt::whole_region()].map(Receipt::Touched);
    later.filter(|receipt| ends.contains(receipt)).count() as u64 > own_deletes
}

async fn receipts(served: &Served, device: &str, version: u64) -> Result<Vec<Receipt>> {
    let all = Resource::Receipts { after: 0, through: version };
    let sealed = served.publication.resource(device, &all).await?;
    open(&sealed).map(|Receipts(receipts)| receipts).map_err(Error::invalid)
}
