//! The slots that a restore has taken from a lost store, and what no longer counts in them.
//!
//! The slots stay byte for byte, so every backup of either store remains a prefix of the log. They
//! are read without the back office's upserts, patches, imports and promotions, and without epochs.
//! Only a [repeat](super::resends) stays, with its resend.
//! A restore keeps the backup's publication, so nothing that is published has to be undone.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_store::Result;
use cellsync_store::log::{ATTEMPTS, Body, Slot};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::entry::{Entry, Op};
use super::history::Change;
use super::live_captures::Reach;
use super::salvaged::jump_past;
use super::{Act, Cursor, Head, Region, RegionState, Replay};

/// A search holds the vectors of all that it finds.
const IDS_AT_ONCE: usize = 50_000;

/// Ends the slots that were taken from a lost store. It holds what goes back to the backup's.
#[derive(Debug, Serialize, Deserialize)]
pub struct Rewind {
    backup_slot: u64,
    backup_version: u64,
    epoch: u32,
    /// The captures after it are kept until the back office has read them again.
    acknowledged: Cursor,
    /// The lost store may have collected, and so forgotten, slots that the backup still has.
    upload_periods: OrdMap<u64, RangeInclusive<u64>>,
    /// The backup's own, which a restore of an older one may have replaced. Release 0.3.0 doesn't say.
    #[serde(default)]
    lost_times: Option<LostTimes>,
    /// As in [`LostTime`].
    #[serde(default)]
    first_unpromoted: Option<u64>,
    /// As in [`LostTime`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keeps_repeats: bool,
}

/// Each stretch of a log between a backup and its restore, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostTimes(Vec<LostTime>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct LostTime {
    slots: RangeInclusive<u64>,
    versions: RangeInclusive<u64>,
    /// The place in the feed of the first of the backup's captures that these slots promoted.
    #[serde(default)]
    first_unpromoted: Option<u64>,
    /// Whether the repeats behind its resends count. Release 0.4.0 has published without them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keeps_repeats: bool,
}

impl LostTime {
    fn has_slots(&self) -> bool {
        *self.slots.end() > 0
    }

    fn has_slot(&self, slot: u64) -> bool {
        self.has_slots() && self.slots.contains(&slot)
    }
}

impl LostTimes {
    pub fn has_slot(&self, slot: u64) -> bool {
        self.0.iter().any(|lost| lost.has_slot(slot))
    }

    /// The versions in a `slot` that count whole. There is no list unless it is of a lost time.
    pub(super) fn spared_versions(&self, slot: &Slot<Entry>) -> Option<Vec<u64>> {
        let lost = self.0.iter().find(|lost| lost.has_slot(slot.number))?;
        Some(if lost.keeps_repeats { slot.entry.repeats() } else { Vec::new() })
    }

    /// The first of the slots that a restore has taken from a lost store, if the last was `slot`.
    pub fn start_of_graft_up_to(&self, slot: u64) -> Option<u64> {
        let graft =
            self.0.iter().rfind(|lost| lost.has_slots() && *lost.slots.end() == slot + 1)?;
        Some(*graft.slots.start())
    }

    pub fn has_version(&self, version: u64) -> bool {
        self.0.iter().any(|lost| lost.versions.contains(&version))
    }

    /// Adds versions that mean one thing here, and another in a lost history. Their slots still count.
    pub(super) fn add_reused(&mut self, versions: RangeInclusive<u64>) {
        self.0.push(LostTime {
            slots: 0..=0,
            versions,
            first_unpromoted: None,
            keeps_repeats: false,
        });
    }

    /// What tells a cursor into `slot`, which has `passed` some captures, from one that was given before
    /// the restore. A reader that went on from that would miss captures or undone promotions.
    pub fn salt(&self, slot: u64, passed: u64) -> u64 {
        let lost = self.0.iter().rfind(|lost| {
            lost.slots.contains(&slot)
                || (slot < *lost.slots.end() && lost.first_unpromoted.is_some_and(|it| it < passed))
        });
        lost.map_or(0, |lost| *lost.slots.end())
    }
}

impl Change {
    /// Whether it counts in a slot of a lost time.
    pub(super) fn outlasts_restore(&self) -> bool {
        !matches!(
            self,
            Change::Upsert(_) | Change::Patch { .. } | Change::Import { .. } | Change::Epoch(_)
        )
    }
}

impl Act {
    /// Whether it counts in a slot of a lost time.
    pub(super) fn outlasts_restore(&self) -> bool {
        !matches!(self, Act::Upsert(_) | Act::Patch { .. } | Act::Import(_))
    }
}

impl RegionState {
    pub(super) fn rewind(&mut self, slot: u64, rewind: &Rewind) {
        // What an earlier restore dropped counts again if this backup has published it.
        self.lost_times.0.retain(|earlier| *earlier.slots.end() <= rewind.backup_slot);
        if let Some(LostTimes(of_backup)) = &rewind.lost_times {
            self.lost_times.0.retain(|lost| !lost.has_slots());
            self.lost_times.0.extend(of_backup.iter().filter(|lost| lost.has_slots()).cloned());
        }
        self.lost_times.0.push(LostTime {
            slots: rewind.backup_slot + 1..=slot,
            versions: rewind.backup_version + 1..=self.version,
            first_unpromoted: rewind.first_unpromoted,
            keeps_repeats: rewind.keeps_repeats,
        });
        (self.epoch, self.acknowledged) = (rewind.epoch, rewind.acknowledged);
        for (period, slots) in &rewind.upload_periods {
            self.upload_periods.entry(*period).or_insert_with(|| slots.clone());
        }
    }
}

impl Replay {
    /// The place in the feed of the first of `ids` that is a live held capture at `head`.
    pub async fn first_held(&self, head: &Head, ids: &[String]) -> Result<Option<u64>> {
        let (floor, mut first) = (self.region.log.floor().await?, None);
        for ids in ids.chunks(IDS_AT_ONCE) {
            let (ids, reach) = (ids.iter().cloned().collect(), Reach::of(head, None));
            let found = self.find_captures(&ids, reach, floor..=head.slot).await?;
            first = found.live().map(|(held, _)| held.place).chain(first).min();
        }
        Ok(first)
    }
}

impl Region {
    /// Whether a slot that this node has read is of a lost time. Whoever sees such a slot sees the
    /// [`Rewind`] after it.
    pub fn is_lost_time(&self, slot: u64) -> bool {
        self.log.seen().is_some_and(|head| head.state.lost_times.has_slot(slot))
    }

    /// Refuses the cursors so far that have passed the capture at this `place` of the feed, since a
    /// history that parted after the slot `fork` had promoted it. It logs a lost time of no slots.
    pub async fn refuse_cursors_past(&self, place: u64, fork: u64) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let head = self.head().await?;
            let refuses = |lost: &LostTime| {
                *lost.slots.end() > fork && lost.first_unpromoted.is_some_and(|it| it <= place)
            };
            if head.state.lost_times.0.iter().any(refuses) {
                return Ok(());
            }
            let rewind = Rewind {
                backup_slot: head.slot + 1,
                backup_version: head.state.version,
                epoch: head.state.epoch,
                acknowledged: head.state.acknowledged,
                upload_periods: OrdMap::new(),
                lost_times: None,
                first_unpromoted: Some(place),
                keeps_repeats: false,
            };
            let entry = Entry { ops: vec![Op::Rewind(rewind)], ..self.plan(&head, &[]).await.0 };
            if self.log.append(&head, entry, Body::default()).await?.is_some() {
                return Ok(());
            }
        }
        Err(self.log.contended())
    }

    /// Takes the `lost` store's slots from the `backup`'s head up to `end`, as a lost time. It returns
    /// false if another write has come first. The objects of uploads must have been copied.
    pub async fn graft(
        self: &Arc<Self>,
        backup: &Head,
        lost: &Region,
        end: &Head,
        first_unpromoted: Option<u64>,
    ) -> Result<bool> {
        let archives = self.archives_after(backup, end);
        self.context.store.copy_from(&lost.context.store, archives).await?;
        let rewind = Rewind {
            backup_slot: backup.slot,
            backup_version: backup.state.version,
            epoch: backup.state.epoch,
            acknowledged: backup.state.acknowledged,
            upload_periods: backup.state.upload_periods.clone(),
            lost_times: Some(backup.state.lost_times.clone()),
            first_unpromoted,
            keeps_repeats: true,
        };
        let closing = Entry {
            ops: vec![Op::Rewind(rewind), jump_past(end.state.version)],
            ..self.plan(end, &[]).await.0
        };
        self.log.graft(backup, &lost.log, end, closing).await
    }
}
