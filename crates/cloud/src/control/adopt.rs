//! Taking over the devices, keys and settings of a lost history.

use std::collections::BTreeSet;

use super::{Control, Edit};

/// What operators have changed in a restored store. That is newer than all of the lost history.
#[derive(Default)]
pub(crate) struct Edited {
    devices: BTreeSet<String>,
    embedding: bool,
    default_captures: bool,
}

impl Edited {
    /// All that `control` has, for when its log no longer says.
    pub fn all_of(control: &Control) -> Edited {
        let devices = control.devices.keys().cloned().collect();
        Edited { devices, embedding: true, default_captures: control.default_captures.is_some() }
    }

    pub fn note(&mut self, edit: &Edit) {
        self.devices.extend(edit.device().cloned());
        self.embedding |= matches!(edit, Edit::Embedding(_));
        self.default_captures |= matches!(edit, Edit::DefaultCaptures(_));
    }
}

impl Control {
    /// The edits that bring in all of a `lost` history, but for what has been `edited` here.
    pub fn adopt(&self, lost: &Control, edited: &Edited) -> Vec<Edit> {
        let mut edits = self.adopt_keys(lost);
        if self.collection_id.is_none() {
            let fixed = lost.collection();
            if lost.embedding != self.embedding && (fixed.is_some() || !edited.embedding) {
                edits.push(Edit::Embedding(lost.embedding.clone()));
            }
            edits.extend(fixed.map(|fixed| Edit::Fix { id: fixed.id, dim: fixed.dim }));
        }
        if lost.default_captures != self.default_captures && !edited.default_captures {
            edits.extend(lost.default_captures.map(Edit::DefaultCaptures));
        }
        for (name, theirs) in &lost.devices {
            // Whatever the logs' dates say, a token that was ended here is the older one.
            let is_ended = theirs.secret.is_some_and(|secret| self.has_retired(name, secret));
            edits.extend(self.adopt_device(lost, name, is_ended || edited.devices.contains(name)));
        }
        edits
    }
}
