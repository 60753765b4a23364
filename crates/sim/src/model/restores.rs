//! What a region holds once the store has gone back to a backup, and has been restored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{Batch, Mode, Model, Tag, Write};

/// What one region in a copy of the store is sure to have.
pub(crate) struct Backup {
    /// The writes that it has replaced.
    pub replaced: BTreeSet<Tag>,
    /// The captures that a rollback has left held, and that nothing has ended since.
    pub held_again: BTreeSet<Tag>,
    rollbacks: Vec<Batch>,
    /// The ids of which it has every write so far.
    settled: BTreeMap<String, Vec<Write>>,
}

impl Model {
    /// Records that a restore has led to `version`, which has `records`. An id stays as it was if
    /// nothing followed the `backup`, or if the lost log `is_carried` and the id has had no upsert.
    pub fn restored(
        &mut self,
        backup: &Backup,
        is_carried: bool,
        version: u64,
        records: &BTreeMap<String, Tag>,
    ) -> Result<()> {
        let batch = self.open(None, Mode::Shares);
        self.restored_version = version;
        for (id, writes) in self.writes.clone() {
            let is_kept = |&(batch, tag): &Write| {
                self.outcomes[batch.0].author.is_some()
                    || (tag.is_none() && !self.rollbacks.contains(&batch))
            };
            if backup.settled.get(&id) == Some(&writes)
                || (is_carried && writes.iter().all(is_kept))
            {
                continue;
            }
            let record = records.get(&id).copied();
            let is_written = record.is_none_or(|tag| self.tags_of(&id).contains(&tag));
            ensure!(is_written, "the restore gives {id} the record {record:?}");
            if self.has_only_admin_writes(&id) {
                self.writes.entry(id).or_default().push((batch, record));
            } else {
                self.in_doubt.insert(id, record);
            }
        }
        self.answered(batch, version)
    }

    pub fn is_in_doubt(&self, id: &str) -> bool {
        self.in_doubt.contains_key(id)
    }

    /// Checks what an answer at `version` shows of the ids that a restore has left in doubt, and
    /// returns those ids. A tablet that `keeps_writes` is in no doubt about its own last ones.
    pub fn saw_doubtful(
        &self,
        keeps_writes: Option<&str>,
        version: Option<u64>,
        seen: &BTreeMap<String, Tag>,
    ) -> Result<BTreeSet<String>> {
        let mut doubtful = BTreeSet::new();
        for (id, &record) in &self.in_doubt {
            if version.is_some_and(|version| version < self.restored_version)
                || keeps_writes.is_some_and(|tablet| self.is_last_writer(tablet, id))
            {
                continue;
            }
            let tag = seen.get(id).copied();
            let is_tablets = |write: &Write| self.outcomes[write.0.0].author.is_some();
            let may_show =
                |write: &Write| write.1 == tag && (is_tablets(write) || version.is_none());
            let may_lack_it = tag.is_none() && version.is_none();
            let is_right = may_lack_it || tag == record || self.writes[id].iter().any(may_show);
            ensure!(is_right, "{id} can't be {tag:?} after a restore that gave it {record:?}");
            doubtful.insert(id.clone());
        }
        Ok(doubtful)
    }

    /// Whatever is sent again, a version has one record under each of those ids, and no record
    /// returns. Only its own tablet may show something else.
    pub(super) fn saw_version_in_doubt(
        &mut self,
        viewer: Option<&str>,
        version: u64,
        seen: &BTreeMap<String, Tag>,
    ) -> Result<()> {
        let is_in_version = |id: &&String| {
            version >= self.restored_version && viewer.is_none_or(|name| !id.starts_with(name))
        };
        for id in self.in_doubt.keys().filter(is_in_version) {
            let (tag, versions) =
                (seen.get(id).copied(), self.seen_in_doubt.entry(id.clone()).or_default());
            let first = *versions.entry(version).or_insert(tag);
            ensure!(tag == first, "version {version} has {id} as {first:?} and as {tag:?}");
            let mut states = Vec::from_iter(versions.values());
            states.dedup();
            let records = Vec::from_iter(states.into_iter().flatten());
            let has_returned = BTreeSet::from_iter(&records).len() < records.len();
            ensure!(!has_returned, "a record of {id} has come back: {versions:?}");
        }
        Ok(())
    }

    /// Whether a rollback may have been logged after the store was copied at `backup`.
    pub fn has_rollbacks_after(&self, backup: &Backup) -> bool {
        self.rollbacks.iter().any(|batch| !backup.rollbacks.contains(batch))
    }

    /// What is known of a copy of the store that is taken now.
    pub fn backup(&self) -> Backup {
        let is_logged = |batch: &Batch| self.outcomes[batch.0].is_settled();
        let rollbacks = self.rollbacks.iter().copied().filter(is_logged).collect();
        let settled = self.writes.iter().filter(|(id, _)| self.is_settled(id));
        let settled = settled.map(|(id, writes)| (id.clone(), writes.clone())).collect();
        let held_again = self.writes.iter().flat_map(|(id, writes)| {
            self.held_again_by(id, self.split_at_last_replacement(writes).1.iter())
        });
        Backup { replaced: self.replaced(), held_again: held_again.collect(), rollbacks, settled }
    }

    /// The captures that the rollbacks since `backup` have left held.
    pub fn held_again_since(&self, backup: &Backup) -> BTreeSet<Tag> {
        let is_later = |write: &&Write| !backup.rollbacks.contains(&write.0);
        let ids = self.writes.iter();
        ids.flat_map(|(id, writes)| self.held_again_by(id, writes.iter().filter(is_later)))
            .collect()
    }

    /// For how long the region may have had `version`.
    pub fn age_of_version(&self, version: u64) -> Option<Duration> {
        let included = self.outcomes.iter().filter(|outcome| *outcome.versions.end() <= version);
        included.map(|outcome| outcome.made_at.elapsed()).min()
    }

    /// The writes that `backup` has replaced, and that no rollback since has written again.
    pub fn still_replaced(&self, backup: &Backup) -> BTreeSet<Tag> {
        let is_later = |batch| self.rollbacks.contains(batch) && !backup.rollbacks.contains(batch);
        let later = self.writes.values().flatten().filter(|(batch, _)| is_later(batch));
        &backup.replaced - &later.filter_map(|write| write.1).collect()
    }

    /// How long ago the last write to `id` was made.
    pub fn age_of_last_write(&self, id: &str) -> Duration {
        self.writes[id]
            .last()
            .map_or(Duration::ZERO, |(batch, _)| self.outcomes[batch.0].made_at.elapsed())
    }

    /// The back office's ids whose last write is a rollback that has taken their record away.
    pub fn removed_by_rollbacks(&self) -> impl Iterator<Item = String> {
        let is_removed = |(id, writes): &(&String, &Vec<Write>)| {
            matches!(writes[..], [.., (batch, None)] if self.rollbacks.contains(&batch))
                && self.is_settled(id)
                && self.has_only_admin_writes(id)
        };
        self.writes.iter().filter(is_removed).map(|(id, _)| id.clone())
    }
}
