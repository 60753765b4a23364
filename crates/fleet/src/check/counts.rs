//! Checks a tablet's counts: each must lie between what its version surely has and what it may have.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde_json::Value;

use super::model::{Known, Model, View};
use super::{Promise, Verdicts, locate};
use crate::history::{Call, Counted, Event, Record};

/// The fewest and the most records that can have each value, by its JSON text.
type Bounds = BTreeMap<String, (u64, u64)>;

pub fn check(model: &Model, verdicts: &mut Verdicts) {
    let mut by_field = BTreeMap::<&str, Vec<(&Event, &Counted)>>::new();
    for event in &model.history.events {
        if let Call::Count { by, answer: Ok(counted @ Counted { version: Some(_), .. }) } =
            &event.call
        {
            by_field.entry(by).or_default().push((event, counted));
        }
    }
    for (field, counts) in by_field {
        let untouched = untouched_bounds(model, field);
        let fit = |&(event, counted): &(&Event, &Counted)| {
            fits(model, View::named(event, counted.version), counted, field, untouched.clone())
        };
        let outcomes: Vec<bool> = counts.par_iter().map(fit).collect();
        for ((event, counted), fits) in counts.into_iter().zip(outcomes) {
            verdicts.expect(Promise::WholeVersions, fits, || {
                locate(model.history, event, format!("a count by {field} of {counted:?}"))
            });
        }
    }
}

/// The bounds among the records that were imported and never written again.
fn untouched_bounds(model: &Model, field: &str) -> Bounds {
    let (imported, mut bounds) = (&model.history.imported, Bounds::new());
    let records = imported.rows.clone().map(|row| imported.record(row));
    let untouched = records.filter(|record| !model.writes.contains_key(record.id.as_str()));
    for value in untouched.filter_map(|record| value_of(&record, field)) {
        let (fewest, most) = bounds.entry(value).or_default();
        (*fewest, *most) = (*fewest + 1, *most + 1);
    }
    bounds
}

fn fits(model: &Model, view: View, counted: &Counted, field: &str, mut bounds: Bounds) -> bool {
    for writes in model.writes.values() {
        for write in writes {
            let held = model.holds(view, write, writes);
            let record = write.record.as_ref().filter(|_| held != Known::No);
            if let Some(value) = record.and_then(|record| value_of(record, field)) {
                let (fewest, most) = bounds.entry(value).or_default();
                (*fewest, *most) = (*fewest + u64::from(held == Known::Yes), *most + 1);
            }
        }
    }
    let is_within = |count: u64, (fewest, most): (u64, u64)| (fewest..=most).contains(&count);
    let mut groups = counted.groups.iter();
    groups.all(|(value, count)| {
        bounds.remove(&value.to_string()).is_some_and(|it| is_within(*count, it))
    }) && bounds.values().all(|&(fewest, _)| fewest == 0)
        && counted.groups.is_sorted_by(|a, b| a.1 >= b.1)
        && is_within(counted.count, model.count(view))
}

fn value_of(record: &Record, field: &str) -> Option<String> {
    value_at(&record.payload, field)
}

/// The JSON text of a payload's top-level field.
pub(super) fn value_at(payload: &str, field: &str) -> Option<String> {
    serde_json::from_str::<Value>(payload).ok()?.get(field).map(Value::to_string)
}
