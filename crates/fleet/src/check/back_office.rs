//! Checks the answers to promotions and patches, which depend on what the region held just then.

use super::model::{Known, Model, Needs, View, Write};
use super::{Promise, Verdicts, locate};
use crate::history::{Call, Event, Failure, Party, Promoted};

pub fn check(model: &Model, verdicts: &mut Verdicts) {
    for event in &model.history.events {
        match &event.call {
            Call::Promote { ids, answer: Ok(answer) } => {
                check_promotion(model, event, ids, answer, verdicts)
            }
            Call::Patch { records, answer: Ok(_) } => {
                let view = model.view_of_cloud(event);
                let existed =
                    records.iter().all(|record| model.exists(view, &record.id) != Known::No);
                verdicts.expect(Promise::LastingDeletes, existed, || {
                    locate(
                        model.history,
                        event,
                        format!("an absent one of {records:?} was patched"),
                    )
                });
            }
            Call::Patch { records, answer: Err(Failure::Status(404, _)) } => {
                let view = model.view_of_cloud(event);
                let lacks_one =
                    records.iter().any(|record| model.exists(view, &record.id) != Known::Yes);
                verdicts.expect(Promise::DurableWrites, lacks_one, || {
                    locate(model.history, event, format!("a patch didn't find {records:?}"))
                });
            }
            _ => {}
        }
    }
}

/// A capture is promoted if it is held and no other write to its id has ended it.
fn check_promotion(
    model: &Model,
    event: &Event,
    ids: &[String],
    answer: &Promoted,
    verdicts: &mut Verdicts,
) {
    for id in ids {
        let at = |what: &str| locate(model.history, event, format!("{id} {what}"));
        let writes = model.writes.get(id.as_str()).map_or(&[][..], Vec::as_slice);
        let held = writes.iter().find(|write| write.is_add() && !model.history.shares);
        let is_this = |write: &Write| write.needs == Needs::HeldCapture && write.sent == event.sent;
        let others = writes.iter().filter(|write| !write.is_add() && !is_this(write));
        let is_ended = others.map(|other| has_ended_capture(model, other, event, answer)).max();
        if answer.promoted.contains(id) {
            let was_live = held.is_some() && is_ended != Some(Known::Yes);
            verdicts
                .expect(Promise::LastingDeletes, was_live, || at("was promoted, but wasn't held"));
        } else {
            let was_live = held.is_some_and(|add| add.logged < event.sent)
                && is_ended.is_none_or(|known| known == Known::No);
            verdicts.expect(Promise::DurableWrites, !was_live, || at("was skipped, but was held"));
        }
    }
}

/// Whether `write` had ended a held capture by the time of a promotion. A tablet's does so for good,
/// and the back office's only while no rollback has undone it.
fn has_ended_capture(model: &Model, write: &Write, event: &Event, answer: &Promoted) -> Known {
    if write.by == Party::Cloud {
        model.is_in_effect(View::named(event, Some(answer.version.saturating_sub(1))), write)
    } else if write.logged <= event.sent {
        Known::Yes
    } else if write.sent > event.ended {
        Known::No
    } else {
        Known::Maybe
    }
}
