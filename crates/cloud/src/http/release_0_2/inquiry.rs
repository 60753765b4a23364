//! Telling a device which of some writes the cloud has, where their streams' marks can't.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellsync_admin::CaptureMode;
use cellsync_codec::Key;
use cellsync_protocol::v1::{
    AddsSince, Facts, Inquiry, Position, Question, Receipt, Receipts, Since,
};
use cellsync_protocol::{Resource, capture_id, open};
use cellsync_region::history::RawRecord;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::device_writes::{LoggedWrite, find_writes};
use crate::node::Served;
use crate::{Error, Result};

/// How long facts may hold up a device's uploads, which otherwise need only the log.
const FACTS_PATIENCE: Duration = Duration::from_secs(20);
const PARALLEL_RECORDS: usize = 16;

/// Puts an answer in place of each of `marks` for which there is one.
pub(super) async fn answer(
    served: &Arc<Served>,
    device: &str,
    Inquiry { head, adds, questions }: Inquiry,
    marks: &mut [u64],
) -> Result<()> {
    let name = |(stream, (seq, key, hash)): (_, (u64, String, u64))| {
        ((Position { stream, seq }, capture_id(device, &key)), hash)
    };
    let (adds, hashes): (Vec<_>, Vec<_>) = head.streams.into_iter().zip(adds).map(name).unzip();
    if !questions.is_empty() {
        let facts = facts(served, device, &adds, &hashes, &questions);
        if let Ok(Ok(facts)) = timeout(FACTS_PATIENCE, facts).await {
            marks.iter_mut().zip(facts).for_each(|(mark, facts)| *mark = facts.to_answer());
        }
        return Ok(());
    }
    let (head, _) = served.catch_up().await?;
    let ids = adds.iter().map(|(_, id)| id.clone()).collect();
    let Some(logged) = find_writes(&served.replay, device, &ids, head.slot).await? else {
        return Ok(());
    };
    let logged = BTreeSet::from_iter(logged.iter().flat_map(|it| [it.name, it.first_name]));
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
    questions: &[Question],
) -> Result<Vec<Facts>> {
    let (head, _) = served.catch_up().await?;
    let ids = BTreeSet::from_iter(writes.iter().map(|(_, id)| id.clone()));
    let held = served.replay.find_held(&ids, &head).await?;
    let logged = find_writes(&served.replay, device, &ids, head.slot).await?.unwrap_or_default();
    let reads = Vec::from_iter(writes.iter().map(|(_, id)| served.publication.record(id)));
    let records: Vec<_> = stream::iter(reads).buffered(PARALLEL_RECORDS).try_collect().await?;
    if questions.iter().any(|it| it.adds_since.is_some()) {
        // Held captures make no version, and only their receipts give their order.
        served.publish_all().await?;
    }
    let mut receipts = Vec::new();
    if questions.iter().any(|it| it.since.is_some() || it.adds_since.is_some()) {
        receipts = served.publication.all_receipts(device, head.state.version).await?;
    }
    let upto =
        |it: &Receipt| if let Receipt::Logged { upto, .. } = it { Some(*upto) } else { None };
    let order = Vec::from_iter(receipts.iter().filter_map(upto));
    let names = questions.iter().flat_map(|it| [it.first_name, it.last_name]).flatten();
    let names = Vec::from_iter(names.chain(writes.iter().map(|(write, _)| *write)));
    let streams = Vec::from_iter(names.iter().map(|name| name.overtaken().stream));
    let shares = head.state.mode == CaptureMode::Share;
    let marks = served.replay.region.marks(head, device, &streams).await?;
    let overtaken = names.into_iter().zip(marks).filter(|(_, mark)| *mark > 0);
    let overtaken = BTreeSet::from_iter(overtaken.map(|(name, _)| name));

    let asked = writes.iter().zip(hashes).zip(questions).zip(records);
    let facts = asked.map(|((((write, id), hash), question), record)| {
        let Question { first_name, last_name, since, adds_since } = *question;
        let first_name = first_name.unwrap_or(*write);
        let is_held = held.iter().any(|capture| is_same(capture, id, *hash));
        let is_record = record.as_ref().is_some_and(|record| is_same(record, id, *hash));
        let own = || logged.iter().filter(|it| it.id == *id);
        let is_sent_late = |name| own().any(|it| it.first_name == name && it.name != name);
        let is_superseded = last_name.is_some_and(|it| is_sent_late(it) || overtaken.contains(&it));
        let last_capture = own().find(|it| it.is_capture);
        Facts {
            is_repeat: if shares { is_record } else { is_held },
            is_there: is_held || is_record,
            is_replaced: shares && record.is_some() && !is_record,
            is_touched: is_superseded
                || overtaken.contains(&first_name)
                || since.is_some_and(|since| is_touched(&receipts, Key::of(id), since)),
            // Only by sending it again can a tablet go on searching a held capture, once its region shares.
            is_logged: (is_sent_late(first_name) && !(shares && is_held))
                || (since.is_some() && own().any(|it| it.name == *write)),
            is_added: is_superseded
                || last_capture.zip(adds_since).is_some_and(|(add, it)| is_later(add, it, &order)),
        }
    });
    Ok(facts.collect())
}

/// Whether an add is among these, given the marks that the device's streams have had, in `order`.
fn is_later(
    add: &LoggedWrite,
    AddsSince { write, deleted }: AddsSince,
    order: &[Position],
) -> bool {
    let place = |Position { stream, seq }| {
        Some((order.iter().position(|mark| mark.stream == stream && mark.seq >= seq)?, seq))
    };
    deleted.is_none_or(|deleted| deleted != add.name && deleted != add.first_name)
        && place(add.name).zip(place(write)).is_some_and(|(add, write)| add > write)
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
