//! Taking over the devices, keys and settings of a lost history.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_admin::Action;
use serde::{Deserialize, Serialize};

use super::{Control, Edit, Entry, MoveEdit};

/// What a request decides, whether or not that changes anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Subject {
    /// The regions of this device.
    Assignment(String),
    Revocation {
        device: String,
        wipe: bool,
    },
    DefaultCaptures,
    /// Only the tokens of these devices, as their enrolments named no regions.
    Tokens(BTreeSet<String>),
    /// That no key with this name works.
    KeyName(String),
}

/// What operators have decided about one device in a restored store.
#[derive(Clone, Copy, Default)]
pub(super) struct Decided {
    pub token: bool,
    pub regions: bool,
    pub wipe: bool,
}

/// What operators have changed in a restored store. That is newer than all of the lost history.
#[derive(Default)]
pub(crate) struct Edited {
    devices: BTreeMap<String, Decided>,
    revoked_key_names: BTreeSet<String>,
    embedding: bool,
    default_captures: bool,
}

impl Edited {
    /// All that `control` has, for when its log no longer says.
    pub fn all_of(control: &Control) -> Edited {
        let decided = Decided { token: true, regions: true, wipe: false };
        let devices = control.devices.keys().map(|name| (name.clone(), decided)).collect();
        Edited {
            devices,
            embedding: true,
            default_captures: control.default_captures.is_some(),
            ..Edited::default()
        }
    }

    /// Only those that work: a revocation in a snapshot may be older than a lost enrolment.
    pub fn keep_tokens_of(&mut self, control: &Control) {
        for (name, _) in control.devices.iter().filter(|(_, device)| !device.is_revoked()) {
            self.device(name).token = true;
        }
    }

    pub fn keep_settings_of(&mut self, control: &Control) {
        control.devices.keys().for_each(|name| self.device(name).regions = true);
        self.default_captures |= control.default_captures.is_some();
    }

    pub fn note(&mut self, entry: &Entry) {
        match &entry.subject {
            Some(Subject::Assignment(device)) => return self.device(device).regions = true,
            Some(Subject::Revocation { device, wipe }) => {
                let decided = self.device(device);
                (decided.token, decided.wipe) = (true, decided.wipe || *wipe);
            }
            Some(Subject::DefaultCaptures) => self.default_captures = true,
            Some(Subject::KeyName(name)) => _ = self.revoked_key_names.insert(name.clone()),
            Some(Subject::Tokens(_)) | None => {}
        }
        // Earlier releases name no subject, and 0.1.0 no author either.
        let is_reassignment = entry.author.is_some_and(|by| by.action == Action::Reassign);
        for edit in &entry.edits {
            if let Edit::Device(name, device) = edit {
                let names_no_regions =
                    matches!(&entry.subject, Some(Subject::Tokens(names)) if names.contains(name));
                let decided = self.device(name);
                decided.token |= !is_reassignment;
                decided.regions |= is_reassignment || !(device.is_revoked() || names_no_regions);
            }
            self.embedding |= matches!(edit, Edit::Embedding(_));
            self.default_captures |= matches!(edit, Edit::DefaultCaptures(_));
        }
    }

    /// Gives up whatever has been decided again `later`.
    pub fn yield_to(&mut self, later: &Edited) {
        for (name, decided) in &mut self.devices {
            let again = later.devices.get(name).copied().unwrap_or_default();
            decided.token &= !again.token;
            decided.regions &= !again.regions;
            decided.wipe &= !again.token;
        }
        self.revoked_key_names.clear();
        self.embedding &= !later.embedding;
        self.default_captures &= !later.default_captures;
    }

    /// The names of the devices that were decided on.
    pub fn devices(&self) -> impl Iterator<Item = &String> {
        self.devices.keys()
    }

    fn device(&mut self, name: &str) -> &mut Decided {
        self.devices.entry(name.into()).or_default()
    }
}

impl Control {
    /// The edit that takes a device's old regions away, as it gets its assignment from a `lost` history
    /// that had done so.
    fn adopt_move(&self, lost: &Control, name: &str) -> Option<Edit> {
        let own = self
            .devices
            .get(name)
            .filter(|_| self.history().is_some() && !self.drops_first(name))?;
        let has_arrived =
            own.regions != lost.devices[name].regions && lost.end_of_move(name).is_none();
        let edit = match lost.drops_first(name) {
            true => MoveEdit::DropFirst,
            false => has_arrived.then_some(MoveEdit::End)?,
        };
        Some(Edit::Move(name.into(), edit))
    }

    /// The edits that bring in all of a `lost` history, but for what has been `edited` here.
    pub fn adopt(&self, lost: &Control, edited: &Edited) -> Vec<Edit> {
        let mut edits = self.adopt_keys(lost, &edited.revoked_key_names);
        edits
            .extend((lost.may_lack_tokens && !self.may_lack_tokens).then_some(Edit::MayLackTokens));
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
            let mut decided = edited.devices.get(name).copied().unwrap_or_default();
            // A token that was ended here is the older one.
            if !decided.token && theirs.secret.is_some_and(|secret| self.has_retired(name, secret))
            {
                (decided.token, decided.regions) = (true, true);
            }
            edits.extend(self.adopt_device(lost, name, decided));
            if !decided.regions {
                edits.extend(self.adopt_move(lost, name));
                edits.extend(self.first_filter_edit(name, lost.first_filter(name)));
            }
        }
        edits
    }
}
