//! The control log: the collection, the names of regions, devices and keys.
//!
//! Every request is checked against a fresh read of it, so a revocation needs no broadcast.
//! [`Control`]'s methods decide on edits and do no IO.

mod adopt;
mod collection;
mod deletions;
mod devices;
mod first;
mod history;
mod holdings;
mod keys;
mod moves;
mod old_layout;
mod time_floors;
mod witness;

use std::collections::BTreeMap;

pub(crate) use adopt::{Edited, Subject};
use cellsync_admin::{Action, CaptureMode, Role};
use cellsync_protocol::Digest;
use cellsync_region::verdicts::{Fate, Remembers, Verdict, Verdicts};
use cellsync_region::{Author, KeyId};
use cellsync_store::context::{Context, Era};
use cellsync_store::log::{State, Written};
use collection::Embedding;
pub(crate) use deletions::Deletion;
pub(crate) use devices::Device;
use devices::RetiredToken;
pub(crate) use history::History;
use holdings::Holdings;
use imbl::{OrdMap, OrdSet};
use moves::Move;
pub(crate) use moves::MoveEdit;
use serde::{Deserialize, Serialize};
pub(crate) use time_floors::TimeFloors;

/// The verdicts that stay in memory. Older ones are read from the log.
const RECENT_VERDICTS: usize = 1024;

/// What the control log adds up to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Control {
    embedding: Embedding,
    /// Set by the first write or enrolment. From then on `embedding` can't change.
    collection_id: Option<u64>,
    /// Every region that has existed. Its own log says whether it is deleted.
    pub regions: OrdSet<String>,
    pub devices: OrdMap<String, Device>,
    /// By the hash of the key. One that is revoked has no role, even where a node was started with it.
    pub keys: OrdMap<Digest, Option<Role>>,
    /// By device, oldest first. A checkpoint that 0.1.0 wrote has none.
    retired_tokens: OrdMap<String, Vec<RetiredToken>>,
    key_names: OrdMap<KeyId, String>,
    /// The capture mode of new regions, if one was set.
    pub default_captures: Option<CaptureMode>,
    /// By region.
    pub deletions: OrdMap<String, Deletion>,
    /// There is none before store format 4.
    #[serde(default)]
    history: Option<History>,
    /// Whether a restore may have lost tokens that were issued before 0.2.0. From then on a wipe
    /// reaches only known tokens, as an unknown one may be a healthy tablet's.
    #[serde(default)]
    may_lack_tokens: bool,
    /// By device. There are none before store format 4.
    #[serde(default)]
    moves: OrdMap<String, Move>,
    /// By device, as JSON. There are none before store format 4.
    #[serde(default)]
    first_filters: OrdMap<String, String>,
    /// By device, once that has been reassigned. A checkpoint of release 0.3.0 drops them.
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    holdings: OrdMap<String, Holdings>,
    /// When each name got its first token. A checkpoint of release 0.3.0 drops them.
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    enrolled_ms: OrdMap<String, u64>,
    #[serde(skip)]
    verdicts: Verdicts,
}

impl Control {
    /// A time before which a name had no token, unless a restore may have lost an earlier one.
    pub fn enrolled_ms(&self, name: &str) -> Option<u64> {
        self.enrolled_ms.get(name).copied().filter(|_| self.loss_of(name).is_none())
    }
}

/// One slot of the log: edits that take effect together.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub edits: Vec<Edit>,
    /// There is none if 0.1.0 wrote it, or if it only prepares for another write.
    pub author: Option<Author>,
    /// There is one for each request that has an `Idempotency-Key`.
    pub verdict: Option<Verdict>,
    /// A region whose deletion it announces.
    pub deletion: Option<(String, Deletion)>,
    /// What its request has decided, even if that needed no edit.
    pub subject: Option<Subject>,
    /// By device, the regions that it takes away, for the audit. Release 0.3.0 doesn't say.
    #[serde(default)]
    pub regions_left: BTreeMap<String, Vec<String>>,
    /// When it took effect, if a closed cloud confirmed it before it could be logged.
    #[serde(default)]
    pub confirmed_unix_ms: Option<u64>,
}

impl Entry {
    pub fn of(edits: Vec<Edit>) -> Entry {
        Entry { edits, ..Entry::default() }
    }
}

/// One change to [`Control`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Edit {
    Embedding(Embedding),
    Fix {
        id: u64,
        dim: usize,
    },
    Region(String),
    Device(String, Device),
    Key(Digest, Option<Role>),
    RetiredTokens(String, Vec<RetiredToken>),
    KeyName(KeyId, String),
    DefaultCaptures(CaptureMode),
    /// It needs store format 4.
    History(History),
    /// It needs store format 4.
    MayLackTokens,
    /// It needs store format 4.
    Move(String, MoveEdit),
    /// It needs store format 4.
    FirstFilter(String, Option<String>),
}

impl Edit {
    /// The name of the device that it changes.
    pub fn device(&self) -> Option<&String> {
        if let Edit::Device(name, _) = self { Some(name) } else { None }
    }
}

impl State for Control {
    type Entry = Entry;

    fn apply(&mut self, slot: u64, entry: &Entry) {
        self.verdicts.note(slot, entry.verdict);
        self.verdicts.keep_newest(RECENT_VERDICTS);
        self.deletions.extend(entry.deletion.clone());
        for edit in &entry.edits {
            match edit {
                Edit::Embedding(embedding) => self.embedding = embedding.clone(),
                Edit::Fix { id, dim } => {
                    (self.collection_id, self.embedding.dim) = (Some(*id), Some(*dim));
                }
                Edit::Region(name) => _ = self.regions.insert(name.clone()),
                Edit::Device(name, device) => {
                    self.reassign_holdings(slot, name, device);
                    self.follow_reassignment(slot, name, device);
                    self.replace_device(name, device);
                }
                Edit::Move(name, edit) => {
                    self.edit_move(name, edit);
                    self.edit_holdings(name, edit);
                }
                Edit::FirstFilter(name, None) => _ = self.first_filters.remove(name),
                Edit::FirstFilter(name, Some(json)) => {
                    self.first_filters.insert(name.clone(), json.clone());
                }
                Edit::Key(hash, role) => _ = self.keys.insert(*hash, *role),
                Edit::RetiredTokens(name, tokens) => {
                    self.retired_tokens.insert(name.clone(), tokens.clone());
                }
                Edit::KeyName(id, name) => _ = self.key_names.insert(*id, name.clone()),
                Edit::DefaultCaptures(mode) => self.default_captures = Some(*mode),
                Edit::History(history) => self.history = Some(history.clone()),
                Edit::MayLackTokens => self.may_lack_tokens = true,
            }
        }
    }

    fn note_time(&mut self, entry: &Entry, Written { unix_ms, store_ms }: Written) {
        let enrols = entry.author.is_some_and(|author| author.action == Action::Enroll);
        let Some(store_ms) = store_ms.filter(|_| enrols) else { return };
        for name in entry.edits.iter().filter_map(Edit::device) {
            if !self.retired_tokens.contains_key(name) {
                self.enrolled_ms.entry(name.clone()).or_insert(unix_ms.min(store_ms));
            }
        }
    }

    fn name_history(&self, era: &mut Era, context: &Context) {
        era.restored = self.restored_history();
        context.sightings.note_history(era.restored);
    }
}

impl Remembers for Control {
    fn recall(&self, request: Digest) -> Option<Fate> {
        self.verdicts.recall(request)
    }

    fn forgotten_slot(&self, last_slot: u64) -> u64 {
        self.verdicts.forgotten_slot(last_slot)
    }

    fn verdict_in(entry: &Entry, request: Digest) -> Option<Verdict> {
        entry.verdict.filter(|verdict| verdict.request == request)
    }
}
