//! The part of a table that the log doesn't hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_protocol::{Digest, Held, Receipt};
use serde::{Deserialize, Serialize};

use super::absent::{Absence, Unsent};
use super::expiry::RetentionClock;
use super::faults::Noted;
use super::repeats::Suspects;
use super::written_off::Unanswered;
use super::{Successor, WriteState, WriteTable};
use crate::log::Segment;
use crate::sealed::{Format, appended};

/// The most descriptions of damage that are kept.
const MAX_DAMAGE_REPORTS: usize = 16;
/// Saving a ledger takes little longer than its syncs while it has this many runs and hidden keys at
/// most, and is made from that many writes.
const SMALL_LEDGER_ENTRIES: usize = 4096;
const SMALL_LEDGER_WRITES: usize = 1 << 18;

/// What the cloud has said about a region's local writes. If it is lost, the cloud says it again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Whether any write has been sent from this folder.
    pub offered: bool,
    /// The version of a bundle that was installed before any write was sent. It needs no receipts.
    pub seeded: Option<u64>,
    /// The cloud has logged the writes up to this one, except those skipped.
    pub confirmed: u64,
    /// Receipts have covered the writes up to this one.
    pub covered: u64,
    /// The version up to which receipts have been applied.
    pub receipts_through: u64,
    /// Writes that uploads step over.
    pub skipped: BTreeMap<u64, Skip>,
    /// Receipts whose version is being installed.
    pub staged: Option<Staged>,
    /// Whether a record of the region may be a capture whose original has expired, or was made
    /// on another copy of the device.
    pub lacks_shared: bool,
    /// Whether the device has stopped searching the region, whatever is left of its replica.
    pub has_left: bool,
    /// The records that the writes up to [`Ledger::written`] hide, so that an open needn't look.
    pub hidden_keys: Option<HiddenKeys>,
    /// Descriptions of damage, each with the age at which it was found.
    pub damage: Vec<(u64, String)>,
    /// Runs of equal states from write 1 on. `None` is for writes that are no longer kept.
    pub(super) states: Vec<(u64, Option<WriteState>)>,
    pub(super) ages: RetentionClock,
    /// False if an older release saved it, which gave up the writes that it couldn't read.
    #[serde(deserialize_with = "appended")]
    pub(super) is_current: bool,
    /// The kept writes whose last read failed.
    #[serde(deserialize_with = "appended")]
    pub(super) faults: BTreeMap<u64, Noted>,
    #[serde(deserialize_with = "appended")]
    pub(super) absence: Absence,
    /// The length of the log's list of forgotten keys, if that has all of them.
    #[serde(deserialize_with = "appended")]
    pub forgotten_bytes: Option<u64>,
    /// How far the calendar has gone back between opens, and not yet forward again.
    #[serde(deserialize_with = "appended")]
    pub(super) calendar_debt_ms: u64,
    /// The names of the log's segments, also of those that are missing while they may have writes.
    #[serde(deserialize_with = "appended")]
    pub segments: Vec<(u32, u64)>,
    /// The size of the last of them, if that was there.
    #[serde(deserialize_with = "appended")]
    pub(super) newest_bytes: Option<u64>,
    /// The last manifest that was to be installed with its receipts. It outlives the replica.
    #[serde(deserialize_with = "appended")]
    pub installed: Option<Held>,
    /// The unsent writes whose keys have a later add or a forgotten write. The log shows that only while
    /// it has the other.
    #[serde(deserialize_with = "appended")]
    pub(super) replaced: BTreeSet<u64>,
    #[serde(deserialize_with = "appended")]
    pub(super) successors: BTreeMap<u64, Successor>,
    /// The adds that have been logged again, and so are older than their numbers say.
    #[serde(deserialize_with = "appended")]
    pub(super) out_of_turn: BTreeSet<u64>,
    /// The `keep_captures` that last evicted a capture, unless the region has been left since.
    #[serde(deserialize_with = "appended")]
    pub evicted_under: Option<u64>,
    /// The device's generation as of the last reply, unless this ledger hasn't seen all its uploads.
    #[serde(deserialize_with = "appended")]
    pub(super) generation: Option<u64>,
    #[serde(deserialize_with = "appended")]
    pub(super) suspects: Suspects,
    /// Those of the hidden keys that have a delete which the cloud lacks.
    #[serde(deserialize_with = "appended")]
    pub(super) unsent_deletes: Vec<(Key, Unsent)>,
    /// The deletes that were logged before an add only because an absent correction's may be unsent.
    /// Each stands or falls with that add, which may be the correction's retry.
    #[serde(deserialize_with = "appended")]
    pub(super) precautions: BTreeSet<u64>,
    /// The last write that an older release had forgotten, and that was taken back without its receipts.
    #[serde(deserialize_with = "appended")]
    pub(super) taken_back: u64,
}

/// The records that local writes hide in one version of the region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HiddenKeys {
    /// The version's content digest.
    pub content: Digest,
    pub keys: Vec<Key>,
}

/// Why a write can't be uploaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Skip {
    Refused {
        id: String,
        reason: String,
    },
    /// The cloud lacks it, and it couldn't be read. Once it can, it is sent under another name.
    Damaged,
    /// The cloud had confirmed it before its copy here was damaged.
    DamagedAfterConfirmation,
    /// It was absent for a while, so only its own stream's mark can tell whether the cloud has it.
    InDoubt,
    /// The cloud had confirmed it, but may have gone back while uploads went on without it. Its own
    /// stream's mark will tell, and it isn't pending meanwhile.
    Unchecked,
    /// The cloud lacks it, and a later add is the same capture. Or it is a delete, and the cloud has a
    /// later write to its key.
    Repeated,
    /// The cloud has it as an overtaken add, since the write `after` was the last.
    InFeed {
        after: u64,
    },
    /// An older release dropped it, and no mark can tell whether the cloud has it.
    WrittenOff(Unanswered),
    /// Uploads have stepped over it, but the cloud may have it all the same: from uploads that this
    /// ledger hasn't seen, or by a restore.
    Passed,
}

impl Skip {
    /// Whether the write is still to be sent, unless a later one makes that needless.
    pub(super) fn may_be_owed(&self) -> bool {
        matches!(
            self,
            Skip::Damaged | Skip::InDoubt | Skip::Passed | Skip::WrittenOff(Unanswered::Send)
        )
    }

    /// Whether the cloud may lack the write under its own name, even once later ones are confirmed.
    pub(super) fn is_withheld(&self) -> bool {
        match self {
            Skip::DamagedAfterConfirmation | Skip::Unchecked => false,
            Skip::WrittenOff(_) => self.may_be_owed(),
            _ => true,
        }
    }
}

/// Saved before a version is installed, so that a crash can't part it from its receipts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staged {
    /// What the replica held before. If it still does, the install never happened.
    pub from: Option<Held>,
    /// The version that the receipts reach.
    pub through: u64,
    pub receipts: Vec<Receipt>,
    /// Whether they replace all earlier receipts.
    pub restart: bool,
}

impl Ledger {
    /// The oldest format whose releases would lose none of its writes.
    pub fn format(&self) -> Format {
        let is_recovering = !self.faults.is_empty()
            || !self.absence.is_empty()
            || self.skipped.values().any(|skip| !matches!(skip, Skip::Refused { .. }))
            || self.states.iter().any(|(_, state)| *state == Some(WriteState::Unreadable));
        if is_recovering { Format::Recovering } else { Format::Original }
    }

    /// The newest version that the device may have named.
    pub fn acknowledged(&self) -> u64 {
        self.receipts_through.max(self.seeded.unwrap_or(0))
    }

    /// The last write that has outlived the retention.
    pub fn expired(&self) -> u64 {
        self.ages.expired
    }

    /// The last write that was durable when this was saved.
    pub fn written(&self) -> u64 {
        self.states.iter().map(|(count, _)| count).sum()
    }

    /// Whether all of these writes were no longer kept when this was saved.
    pub fn has_forgotten(&self, numbers: Range<u64>) -> bool {
        let mut end = 0;
        let run = self.states.iter().find(|(count, _)| {
            end += count;
            numbers.start <= end
        });
        run.is_some_and(|(_, state)| state.is_none()) && numbers.end <= end + 1
    }

    fn push_states(&mut self, count: u64, state: Option<WriteState>) {
        match self.states.last_mut() {
            Some((run, last)) if *last == state => *run += count,
            _ if count > 0 => self.states.push((count, state)),
            _ => {}
        }
    }
}

impl WriteTable {
    /// Whether the ledger has changed since [`WriteTable::ledger_to_save`], in a way that the log
    /// doesn't show.
    pub fn is_unsaved(&self) -> bool {
        self.ledger_changed
    }

    /// Makes the ledger due for saving if it hasn't seen over `writes` of the log's.
    pub fn limit_lag(&mut self, writes: u64) {
        self.ledger_changed |= self.last - self.saved > writes;
    }

    /// Whether it can be saved for each delete. A larger one would make many take quadratic time.
    pub(super) fn is_ledger_small(&self) -> bool {
        let hidden = self.ledger.hidden_keys.as_ref().map_or(0, |hidden| hidden.keys.len());
        self.ledger.states.len() + hidden <= SMALL_LEDGER_ENTRIES
            && self.slots.len() <= SMALL_LEDGER_WRITES
    }

    /// Changes the ledger.
    pub fn edit_ledger(&mut self) -> &mut Ledger {
        self.ledger_changed = true;
        &mut self.ledger
    }

    /// Takes in the names of the segments that the log has.
    pub fn name_segments(&mut self, present: &[Segment]) {
        let mut names = std::mem::take(&mut self.ledger.segments);
        names.retain(|&(_, first)| self.has_absent(&(first..u64::MAX)));
        names.extend(present.iter().map(Segment::name));
        names.sort_unstable();
        names.dedup();
        let newest = present.last().filter(|it| names.last() == Some(&it.name()));
        self.ledger.newest_bytes = newest.map(|segment| segment.size);
        self.ledger.segments = names;
    }

    /// The ledger as of now.
    pub fn ledger_to_save(&mut self) -> Ledger {
        if std::mem::take(&mut self.states_changed) {
            self.ledger.states.clear();
        }
        self.note_replaced();
        self.miss_writes();
        let hidden = self.ledger.hidden_keys.iter().flat_map(|hidden| &hidden.keys).copied();
        self.ledger.unsent_deletes =
            hidden.filter_map(|key| Some((key, self.unsent_delete(key)?))).collect();
        let mut written = self.ledger.written();
        for slot in &self.slots[self.position_after(written)..] {
            self.ledger.push_states(slot.number - written - 1, None);
            // The log tells deletes apart, and leaving them to it makes longer runs.
            self.ledger.push_states(
                1,
                Some(if slot.state == WriteState::Delete { WriteState::Live } else { slot.state }),
            );
            written = slot.number;
        }
        self.ledger.push_states(self.last - written, None);
        (self.ledger_changed, self.saved) = (false, self.last);
        let forgotten_bytes = self.ledger.forgotten_bytes.filter(|_| self.unlisted.is_empty());
        Ledger { forgotten_bytes, ..self.ledger.clone() }
    }

    /// Gives freshly loaded slots their states.
    pub(super) fn restore_states(&mut self) {
        let mut runs = self.ledger.states.iter();
        let (mut end, mut state) = (0, None);
        self.slots.retain_mut(|slot| {
            while slot.number > end {
                let Some(&(count, next)) = runs.next() else { return true };
                (end, state) = (end + count, next);
            }
            if slot.state != WriteState::Delete {
                slot.state = state.unwrap_or(slot.state);
            }
            state.is_some()
        });
    }

    /// Notes damage for the status.
    pub fn report_damage(&mut self, description: String) {
        let age = self.ledger.ages.now_ms;
        if self.ledger.damage.iter().all(|(_, known)| *known != description) {
            tracing::warn!("{description}");
            let damage = &mut self.edit_ledger().damage;
            if damage.len() >= MAX_DAMAGE_REPORTS {
                // Those that may be withdrawn go first, or an outage would take a loss's report along.
                let of_read = damage.iter().position(|(_, it)| it.contains(" can't be read;"));
                let of_absence = || damage.iter().position(|(_, it)| Self::tells_of_absence(it));
                damage.remove(of_read.or_else(of_absence).unwrap_or(0));
            }
            damage.push((age, description));
        }
    }
}
