//! The writes of the back office that must not be repeated.
//!
//! A restore drops upserts, patches and imports, and the operator makes them again. A repeat is a new
//! write, so it would undo whatever came after the original and was carried over. Only the restore knows
//! that, and where the writes that it has kept end.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_admin::{LeftOut, Supersession};
use cellsync_codec::Key;
use cellsync_protocol::v2::Timestamp;
use cellsync_region::{Act, LoggedAct, Timestamps, Undone};

use crate::node::Served;
use crate::{Error, Result};

/// One write to one id.
#[derive(Clone, Copy)]
struct Write {
    version: u64,
    kind: Kind,
    timestamp: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// An upsert, or a row of an import.
    DroppedRecord,
    /// Or a row that an import of unknown ids may have had, as that can't be relied on to undo a delete.
    DroppedPatch,
    DroppedPromotion,
    OfficeDelete,
    DeviceDelete,
    DeviceAdd,
}

struct Import {
    version: u64,
    timestamps: Timestamps,
    /// There are none once its parts have expired, and it may then have had any id.
    keys: Option<BTreeSet<Key>>,
}

/// What a lost log has done to the ids of its dropped writes.
#[derive(Default)]
pub(super) struct Rewrites {
    /// The restored store has every write up to this version.
    kept_version: u64,
    /// Oldest first, and without the rows of imports.
    by_id: BTreeMap<String, Vec<Write>>,
    imports: Vec<Import>,
    /// The versions that dropped writes made, promotions included.
    dropped_versions: BTreeSet<u64>,
    /// The version that each made, the one that it went back to, and the last that it undid.
    rollbacks: Vec<(u64, u64, u64)>,
    /// The version at which the region was last deleted.
    deleted_at: u64,
}

impl Import {
    fn write_to(&self, id: &str) -> Option<Write> {
        let kind = match &self.keys {
            Some(keys) => keys.contains(&Key::of(id)).then_some(Kind::DroppedRecord)?,
            None => Kind::DroppedPatch,
        };
        Some(Write { version: self.version, kind, timestamp: self.timestamps.of(id) })
    }
}

impl Rewrites {
    pub fn after(kept_version: u64) -> Rewrites {
        Rewrites { kept_version, ..Rewrites::default() }
    }

    /// The same if writes to any ids may have been lost right after that version.
    pub fn after_gap(kept_version: u64) -> Rewrites {
        let version = kept_version + 1;
        let imports = vec![Import { version, timestamps: Timestamps::default(), keys: None }];
        Rewrites { imports, dropped_versions: [version].into(), ..Rewrites::after(kept_version) }
    }

    /// Takes in the next act of the lost log, whose region is `served` if its collection has records.
    pub async fn note(&mut self, logged: &LoggedAct, served: Option<&Served>) -> Result<()> {
        let LoggedAct { act, version, timestamps, is_promotion, is_repeat, .. } = logged;
        let (version, write) =
            (*version, |kind, timestamp| Write { version: *version, kind, timestamp });
        match act {
            // Such a repeat is carried over with its resend, and adds nothing to its original.
            _ if *is_repeat => {}
            // A promotion names its capture, and so is skipped if that has been replaced.
            Act::Upsert(it) if *is_promotion => {
                self.dropped_versions.insert(version);
                self.note_kept(&it.id, write(Kind::DroppedPromotion, Timestamp::NONE));
            }
            Act::Upsert(it) => {
                self.note_dropped(&it.id, write(Kind::DroppedRecord, timestamps.of(&it.id)))
            }
            Act::Patch { id, .. } => {
                self.note_dropped(id, write(Kind::DroppedPatch, Timestamp::NONE))
            }
            Act::Import(parts) => {
                let ids = match served {
                    Some(served) => served.publication.imported_ids(parts).await,
                    None => Ok(Vec::new()),
                };
                let ids = match ids {
                    Err(Error::Damaged(_)) => Vec::new(),
                    ids => ids?,
                };
                let keys = (!ids.is_empty()).then(|| ids.into_iter().map(|id| id.key()).collect());
                self.imports.push(Import { version, timestamps: timestamps.clone(), keys });
                self.dropped_versions.insert(version);
            }
            Act::Remove(it) => {
                self.note_kept(&it.id, write(Kind::OfficeDelete, timestamps.of(&it.id)))
            }
            Act::Upload(run) => {
                for sent in &run.writes {
                    let kind = if sent.is_add { Kind::DeviceAdd } else { Kind::DeviceDelete };
                    self.note_kept(&sent.id, write(kind, sent.timestamp));
                }
            }
            &Act::Rollback { to, until } if to < until => self.rollbacks.push((version, to, until)),
            Act::DeleteRegion | Act::DeleteOlderPart => self.deleted_at = version,
            _ => {}
        }
        Ok(())
    }

    fn note_dropped(&mut self, id: &str, write: Write) {
        self.dropped_versions.insert(write.version);
        self.by_id.entry(id.into()).or_default().push(write);
    }

    fn note_kept(&mut self, id: &str, write: Write) {
        if self.has_dropped(id) {
            self.by_id.entry(id.into()).or_default().push(write);
        }
    }

    fn has_dropped(&self, id: &str) -> bool {
        self.by_id.contains_key(id) || self.imports.iter().any(|it| it.write_to(id).is_some())
    }

    /// What the repeats in `region` must leave out. The ids that the restored store has `written_since`
    /// by itself count too.
    pub fn left_out(&self, region: &str, written_since: &[String]) -> Vec<LeftOut> {
        let entry = |id: Option<&str>, cause, after_version, before_version| LeftOut {
            region: region.into(),
            id: id.map(String::from),
            cause,
            after_version,
            before_version,
        };
        let (mut all, mut undone) = (Vec::new(), Undone::default());
        for &(version, to, until) in self.rollbacks.iter().rev() {
            let before = version.min(until.saturating_add(1));
            let has_undone_some = self.dropped_versions.iter().any(|&it| to < it && it < before);
            if version > self.deleted_at && !undone.has(version) && has_undone_some {
                all.push(entry(None, Supersession::RolledBack, Some(to), Some(before)));
            }
            undone.add_earlier_rollback(version, to, until);
        }
        if self.dropped_versions.first().is_some_and(|&first| first < self.deleted_at) {
            all.push(entry(None, Supersession::RegionDeleted, None, Some(self.deleted_at)));
        }
        if self.kept_version > 0 {
            all.push(entry(None, Supersession::Kept, None, Some(self.kept_version + 1)));
        }
        all.reverse();

        let own = BTreeSet::from_iter(written_since.iter().filter(|id| self.has_dropped(id)));
        for id in self.by_id.keys().filter(|id| !own.contains(id)) {
            if let Some((by, is_followed)) = self.superseding(id, &undone) {
                let cause = match by.kind {
                    Kind::DeviceAdd => Supersession::WrittenAgain,
                    _ => Supersession::Deleted,
                };
                // A held capture makes no version of its own.
                let before = is_followed.then_some(by.version + 1);
                all.push(entry(Some(id), cause, None, before));
            }
        }
        all.extend(
            own.into_iter().map(|id| entry(Some(id), Supersession::WrittenAgain, None, None)),
        );
        all
    }

    /// The write to `id` that was carried over and that a repeat would undo, and whether one
    /// followed that must be repeated.
    fn superseding(&self, id: &str, undone: &Undone) -> Option<(Write, bool)> {
        let mut writes = Vec::from_iter(self.imports.iter().filter_map(|it| it.write_to(id)));
        writes.extend(&self.by_id[id]);
        writes.sort_by_key(|write| write.version);
        // The highest timestamp since the first dropped write.
        let (mut highest, mut superseding) = (None, None);
        for write in writes.into_iter().filter(|write| write.version >= self.deleted_at) {
            match write.kind {
                Kind::DeviceAdd | Kind::DeviceDelete => {
                    if highest.is_some_and(|highest| write.timestamp.beats(highest)) {
                        (highest, superseding) = (Some(write.timestamp), Some((write, false)));
                    }
                }
                _ if undone.has(write.version) => {}
                // Repeated in their order, the writes end with this record all the same.
                Kind::DroppedRecord => (highest, superseding) = (Some(write.timestamp), None),
                Kind::DroppedPatch => {
                    highest = highest.or(Some(write.timestamp));
                    superseding = superseding.map(|(by, _)| (by, true));
                }
                Kind::DroppedPromotion => superseding = superseding.map(|(by, _)| (by, true)),
                Kind::OfficeDelete if highest.is_some() => {
                    highest = highest.max(Some(write.timestamp));
                    superseding = Some((write, false));
                }
                Kind::OfficeDelete => {}
            }
        }
        superseding
    }
}
