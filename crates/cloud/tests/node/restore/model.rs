//! What a store should hold, worked out from the writes that it has, in the order of their making.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

/// When a write was made, counted across every store that the cloud has had.
pub type Moment = u64;

#[derive(Clone, Debug)]
pub enum Op {
    Capture(String),
    Hold(String),
    TabletDelete(String),
    /// An import too. The payload is a moment, as every payload is.
    Upsert(String, Moment),
    /// Of the capture that was made at that moment.
    Promote(String, Moment),
    Patch(String),
    Delete(String),
    Rollback(Moment),
    DeleteRegion,
    Mode(&'static str),
    DefaultMode(&'static str),
    Assign(&'static str),
    /// The region was seen at a new version.
    Version(u64),
}

#[derive(Clone, Debug, Default)]
pub struct Model(pub BTreeMap<Moment, Op>);

#[derive(Default)]
pub struct State {
    pub records: BTreeMap<String, Moment>,
    pub held: BTreeMap<String, Moment>,
    pub feed: Vec<String>,
    pub mode: &'static str,
    pub default_mode: &'static str,
    pub assigned: &'static str,
}

impl Model {
    /// This backup, once it is restored after `lost`.
    pub fn restored_after(&self, lost: &Model) -> Model {
        let mut carried = lost.0.clone();
        carried.retain(|_, op| {
            !matches!(op, Op::Upsert(..) | Op::Promote(..) | Op::Patch(_) | Op::Version(_))
        });
        Model(self.0.clone().into_iter().chain(carried).collect())
    }

    pub fn can_roll_back(&self, to: Moment) -> bool {
        self.0.contains_key(&to) && !self.0.range(to..).any(|op| matches!(op.1, Op::DeleteRegion))
    }

    pub fn state(&self) -> State {
        let mut undone = BTreeSet::new();
        for (&moment, op) in self.0.iter().rev() {
            if let (&Op::Rollback(to), false) = (op, undone.contains(&moment)) {
                undone.extend(to..moment);
            }
        }
        let mut state =
            State { mode: "share", default_mode: "share", assigned: "north", ..State::default() };
        for (&moment, op) in &self.0 {
            let State { records, held, feed, .. } = &mut state;
            match op.clone() {
                Op::Upsert(..) | Op::Promote(..) | Op::Patch(_) if undone.contains(&moment) => {}
                // A snapshot may have promoted what the lost store had ended or replaced.
                Op::Promote(id, made) => {
                    let ends_it = |(at, op): (&Moment, &Op)| match op {
                        Op::Delete(other) => *other == id && !undone.contains(at),
                        Op::TabletDelete(other) | Op::Capture(other) => *other == id,
                        op => matches!(op, Op::DeleteRegion),
                    };
                    if !self.0.range(made..moment).any(ends_it) {
                        held.retain(|_, capture| *capture != made);
                        records.insert(id, made);
                    }
                }
                Op::Delete(_) if undone.contains(&moment) => {}
                Op::Delete(id) | Op::TabletDelete(id) => {
                    _ = (held.remove(&id), records.remove(&id))
                }
                Op::Upsert(id, payload) => _ = (held.remove(&id), records.insert(id, payload)),
                Op::Patch(id) => _ = records.entry(id).and_modify(|payload| *payload = moment),
                Op::Capture(id) => {
                    feed.push(id.clone());
                    _ = (held.remove(&id), records.insert(id, moment));
                }
                Op::Hold(id) => {
                    feed.push(id.clone());
                    held.insert(id, moment);
                }
                Op::DeleteRegion => (*records, *held, *feed) = Default::default(),
                Op::Mode(mode) => state.mode = mode,
                Op::DefaultMode(mode) => state.default_mode = mode,
                Op::Assign(region) => state.assigned = region,
                Op::Rollback(_) | Op::Version(_) => {}
            }
        }
        state
    }
}

impl State {
    pub fn to_json(&self) -> Value {
        let mut once_promoted = self.records.clone();
        once_promoted.extend(self.held.clone());
        json!({
            "records": self.records,
            "once promoted": once_promoted,
            "feed": self.feed,
            "settings": [self.mode, self.default_mode, [self.assigned]],
        })
    }
}
