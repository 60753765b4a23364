//! Checks what the cloud keeps: the capture feed, and the records that it gives back.

use std::collections::{BTreeMap, HashMap};

use rayon::prelude::*;

use super::model::{Known, Model, Write};
use super::{Promise, Verdicts, locate};
use crate::data::Vectors;
use crate::history::{Call, Event, Record, Stored, fingerprint};

pub fn check(model: &Model, vectors: &dyn Vectors, verdicts: &mut Verdicts) {
    let feed = assemble_feed(model, verdicts);
    check_feed(model, &feed, vectors, verdicts);
    let mut last_reads = HashMap::<&str, (&Event, Option<&Stored>)>::new();
    for event in &model.history.events {
        match &event.call {
            Call::Add { records, answer: Ok(ids) } => {
                let named = ids.iter().eq(records.iter().map(|record| &record.id));
                verdicts.expect(Promise::SavedAdds, named, || {
                    locate(model.history, event, format!("an add answered the ids {ids:?}"))
                });
            }
            Call::Read { id, answer: Ok(stored) } => {
                check_read(model, event, id, stored.as_ref(), vectors, verdicts);
                if last_reads.get(id.as_str()).is_none_or(|last| last.0.sent < event.sent) {
                    last_reads.insert(id, (event, stored.as_ref()));
                }
            }
            _ => {}
        }
    }
    check_all_or_nothing(model, &last_reads, verdicts);
}

fn matches(stored: &Stored, record: &Record, vectors: &dyn Vectors) -> bool {
    stored.id == record.id
        && stored.payload == record.payload
        && stored.vector == fingerprint(&vectors.row(record.row))
}

/// The feed by position. Every reader must have seen the same capture at each.
fn assemble_feed<'a>(model: &Model<'a>, verdicts: &mut Verdicts) -> BTreeMap<usize, &'a Stored> {
    let mut feed = BTreeMap::new();
    for event in &model.history.events {
        let Call::Feed { skipped, answer: Ok(page) } = &event.call else { continue };
        for (position, capture) in (*skipped..).zip(page) {
            if let Some(other) = feed.insert(position, capture) {
                verdicts.expect(Promise::ExactlyOnce, other == capture, || {
                    let what = format!("capture {position} is {capture:?}, but was {other:?}");
                    locate(model.history, event, what)
                });
            }
        }
    }
    feed
}

fn check_feed(
    model: &Model,
    feed: &BTreeMap<usize, &Stored>,
    vectors: &dyn Vectors,
    verdicts: &mut Verdicts,
) {
    let region = &model.history.region;
    let is_capture = |write: &&Write| write.is_add();
    let faithful = |stored: &Stored| {
        let added =
            model.writes.get(stored.id.as_str()).and_then(|all| all.iter().find(is_capture));
        added.iter().flat_map(|write| &write.record).any(|record| matches(stored, record, vectors))
    };
    let entries: Vec<_> = feed.par_iter().map(|(&at, &got)| (at, got, faithful(got))).collect();
    let mut positions = HashMap::new();
    for (position, stored, faithful) in entries {
        let earlier = positions.insert(stored.id.as_str(), position);
        verdicts.expect(Promise::ExactlyOnce, faithful && earlier.is_none(), || match earlier {
            Some(earlier) => format!("{region}: {} is at {earlier} and {position}", stored.id),
            None => format!("{region}: no tablet added {stored:?}"),
        });
    }

    // A reader who was told that the feed had ended must have had all that was confirmed by then.
    let ends = model.history.events.iter().filter_map(|event| match &event.call {
        Call::Feed { skipped, answer: Ok(page) } if page.is_empty() => Some((event.sent, *skipped)),
        _ => None,
    });
    let mut ends: Vec<_> = ends.collect();
    ends.sort_unstable();
    for (id, writes) in &model.writes {
        let Some(write) = writes.iter().find(is_capture) else { continue };
        let later_ends = &ends[ends.partition_point(|end| end.0 <= write.logged)..];
        if let Some((moment, length)) = later_ends.iter().min_by_key(|end| end.1) {
            let present = positions.get(id).is_some_and(|position| position < length);
            verdicts.expect(Promise::ExactlyOnce, present, || {
                format!("{region}: {id} was confirmed, but not in the feed at {moment:.3?}")
            });
        }
    }
}

fn check_read(
    model: &Model,
    event: &Event,
    id: &str,
    stored: Option<&Stored>,
    vectors: &dyn Vectors,
    verdicts: &mut Verdicts,
) {
    let view = model.view_of_cloud(event);
    let is_answer = |record: Option<&Record>| match (stored, record) {
        (Some(stored), Some(record)) => matches(stored, record, vectors),
        (stored, record) => stored.is_none() && record.is_none(),
    };
    let right = match model.writes.get(id) {
        None => is_answer(model.imported(id).as_ref()),
        Some(writes) => {
            let held = |write| model.holds(view, write, writes);
            let may_be_absent = writes.iter().all(|write| held(write) != Known::Yes);
            let explains = |write| held(write) != Known::No && is_answer(write.record.as_ref());
            (stored.is_none() && may_be_absent) || writes.iter().any(explains)
        }
    };
    verdicts.expect(Promise::DurableWrites, right, || {
        locate(
            model.history,
            event,
            format!("{id} reads as {stored:?} in versions {:?}", view.versions),
        )
    });
}

/// A write whose answer was lost must have stored all its new ids, or none.
fn check_all_or_nothing(
    model: &Model,
    last_reads: &HashMap<&str, (&Event, Option<&Stored>)>,
    verdicts: &mut Verdicts,
) {
    for event in &model.history.events {
        let Call::Change { upsert, answer: Err(_), .. } = &event.call else { continue };
        let ids = upsert.iter().map(|record| record.id.as_str());
        let written_once = ids.filter(|id| model.writes.get(id).is_some_and(|all| all.len() == 1));
        let reads: Vec<_> = written_once.filter_map(|id| last_reads.get(id)).collect();
        let seen = reads.iter().filter(|read| read.1.is_some()).map(|read| read.0.ended).min();
        let whole = |seen| reads.iter().all(|read| read.1.is_some() || read.0.sent < seen);
        verdicts.expect(Promise::DurableWrites, seen.is_none_or(whole), || {
            locate(model.history, event, format!("only part of {upsert:?} was stored"))
        });
    }
}
