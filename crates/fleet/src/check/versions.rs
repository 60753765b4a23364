//! Checks the versions and counts that answers name.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::model::{Model, View, latest_before, running_max};
use super::{Promise, Verdicts, locate};
use crate::history::{Call, Event, Party};

pub fn check(model: &Model, verdicts: &mut Verdicts) {
    let mut claims = BTreeMap::<Party, Vec<(&Event, Option<u64>)>>::new();
    for event in &model.history.events {
        claims.entry(event.party).or_default().extend(claim(event).map(|named| (event, named)));
    }
    check_states(model, verdicts);
    for claims in claims.values() {
        let acknowledged = running_max(claims.iter().map(|&(event, named)| (event.ended, named)));
        for &(event, named) in claims {
            let at = |what: String| locate(model.history, event, what);
            let earlier = latest_before(&acknowledged, event.sent).flatten();
            // An upsert can't join a version that was already complete.
            let adds = matches!(&event.call, Call::Change { upsert, .. } if !upsert.is_empty());
            let forward = named > earlier || (named == earlier && !adds);
            verdicts.expect(Promise::ForwardVersions, forward, || {
                at(format!("version {named:?} came after {earlier:?}"))
            });
            let ceiling = model.ceiling(event.ended);
            verdicts.expect(Promise::ForwardVersions, named <= Some(ceiling), || {
                at(format!("version {named:?}, but the cloud later said {ceiling}"))
            });
            if let (Call::Search { answer: Ok(found), .. }, Some(_)) = (&event.call, earlier) {
                verdicts.expect(Promise::WholeVersions, found.complete, || {
                    at("an incomplete answer, after the first download".to_owned())
                });
            }
        }
    }
}

/// The version that an event names, if it is of a kind that does.
fn claim(event: &Event) -> Option<Option<u64>> {
    match &event.call {
        Call::Region(Ok(state)) => Some(Some(state.version)),
        Call::Status(Ok(status)) | Call::Sync(Ok(status)) => Some(status.version),
        Call::Search { answer: Ok(found), .. } | Call::Page { answer: Ok(found), .. } => {
            Some(found.version)
        }
        Call::Count { answer: Ok(counted), .. } => Some(counted.version),
        call => call.version_made().map(Some),
    }
}

fn check_states(model: &Model, verdicts: &mut Verdicts) {
    let events = &model.history.events;
    let epochs = running_max(events.iter().filter_map(|event| match event.call {
        Call::Region(Ok(state)) => Some((event.ended, state.epoch)),
        _ => None,
    }));
    let shares = events.par_iter().fold(Verdicts::default, |mut verdicts, event| {
        check_state(model, event, latest_before(&epochs, event.sent), &mut verdicts);
        verdicts
    });
    shares.collect::<Vec<_>>().into_iter().for_each(|share| verdicts.merge(share));
}

/// A sync must reach the cloud's version and `epoch`, and a count must fit the version beside it.
fn check_state(model: &Model, event: &Event, epoch: Option<u64>, verdicts: &mut Verdicts) {
    let at = |what: String| locate(model.history, event, what);
    let (version, count) = match &event.call {
        Call::Region(Ok(state)) => (Some(state.version), state.count),
        Call::Sync(Ok(status)) => {
            let floor = model.floor(event.sent);
            verdicts.expect(Promise::Convergence, status.version >= Some(floor), || {
                at(format!("a sync ended at {:?}, with {floor} confirmed", status.version))
            });
            verdicts.expect(Promise::Convergence, status.epoch >= epoch, || {
                at(format!("a sync ended on epoch {:?}, with {epoch:?} published", status.epoch))
            });
            (status.version, status.count)
        }
        _ => return,
    };
    let (fewest, most) = model.count(View::named(event, version));
    verdicts.expect(Promise::WholeVersions, (fewest..=most).contains(&count), || {
        at(format!("a count of {count} at version {version:?}, which has {fewest} to {most}"))
    });
}
