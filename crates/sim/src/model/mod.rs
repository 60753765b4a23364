//! What the regions must contain, worked out from what clients sent and were told.
//!
//! The model never looks inside the system. It knows the order of the writes to each id, because
//! clients write to an id only when that order is certain. It doesn't always know which version a
//! write made, so it keeps bounds on that, and narrows them with each answer. An answer that fits
//! no version within the bounds breaks a promise: it has lost a write, revived a delete, applied
//! half a batch, or disagreed with another answer about the same version.

mod feed;
mod files;
mod history;
mod order;
mod outcome;
mod promotions;
mod restores;
mod searches;
mod tablets;
#[cfg(test)]
mod tests;
mod undo;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
pub(crate) use files::FileModel;
pub(crate) use history::{Event, History};
pub(crate) use order::{Order, WriteSet};
pub(crate) use outcome::Saved;
use outcome::{NEVER, Outcome};
pub(crate) use restores::Backup;

/// Names one upsert or add. It is in the record's payload, and seeds its vector.
pub(crate) type Tag = u64;

/// Writes that take effect at one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Batch(usize);

impl Batch {
    pub const FIRST: Batch = Batch(0);
}

/// How far the model had got when a request was sent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sent {
    confirmed: usize,
}

/// `None` deletes.
type Write = (Batch, Option<Tag>);

/// What a region does with captures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Mode {
    #[default]
    Shares,
    Holds,
    /// The back office keeps changing its mind, so each capture may meet either.
    Switches,
}

/// One region.
#[derive(Debug, Default)]
pub(crate) struct Model {
    pub mode: Mode,
    pub keep_captures: usize,
    outcomes: Vec<Outcome>,
    writes: BTreeMap<String, Vec<Write>>,
    /// In the order in which clients learned of it.
    confirmed: Vec<Batch>,
    newest_version: u64,
    feed: BTreeSet<Tag>,
    /// The part of it that went with a deletion of the region.
    cleared_feed: BTreeSet<Tag>,
    /// The captures that an acknowledgement may have let expire.
    may_have_expired: BTreeSet<Tag>,
    /// The ids with a promotion whose outcome is unknown.
    being_promoted: BTreeSet<String>,
    rollbacks: Vec<Batch>,
    /// For a rollback's batch and an id, the held captures that it leaves with no later write, newest first.
    uncovered: BTreeMap<(usize, String), Vec<Write>>,
    /// The first version after a restore.
    restored_version: u64,
    /// The tablets' ids that a restore has left to whatever the tablets send again, each with the
    /// record that it had then.
    in_doubt: BTreeMap<String, Option<Tag>>,
    /// What each version has been seen to have under those ids.
    seen_in_doubt: BTreeMap<String, BTreeMap<u64, Option<Tag>>>,
}

impl Model {
    pub fn new(mode: Mode, keep_captures: usize) -> Model {
        Model { mode, keep_captures, ..Model::default() }
    }

    /// Records that the back office is about to send `writes`.
    pub fn admin_writes(&mut self, writes: &[(String, Option<Tag>)]) -> Batch {
        let batch = self.open(None, Mode::Shares);
        for (id, tag) in writes {
            self.writes.entry(id.clone()).or_default().push((batch, *tag));
        }
        batch
    }

    fn open(&mut self, author: Option<(String, Saved)>, mode: Mode) -> Batch {
        let versions = self.newest_version + 1..=NEVER;
        self.outcomes.push(Outcome {
            versions,
            confirmed: false,
            made_at: tokio::time::Instant::now(),
            author,
            upload: None,
            retried_before: None,
            mode,
        });
        Batch(self.outcomes.len() - 1)
    }

    /// The cloud refused a batch, so it must have changed nothing.
    pub fn refused(&mut self, batch: Batch) -> Result<()> {
        ensure!(!self.outcomes[batch.0].is_settled(), "a refused write has been seen");
        self.writes.values_mut().for_each(|writes| writes.retain(|write| write.0 != batch));
        Ok(())
    }

    /// The cloud answered `version` for a batch.
    pub fn answered(&mut self, batch: Batch, version: u64) -> Result<()> {
        let versions = &mut self.outcomes[batch.0].versions;
        ensure!(versions.contains(&version), "a write answered {version}, outside {versions:?}");
        *versions = version..=version;
        self.newest_version = self.newest_version.max(version);
        self.confirm(batch);
        Ok(())
    }

    fn confirm(&mut self, batch: Batch) {
        if !std::mem::replace(&mut self.outcomes[batch.0].confirmed, true) {
            self.confirmed.push(batch);
        }
    }

    /// A version that holds one of the back office's writes from `since` on, and so is no older.
    pub fn version_after(&self, since: Batch) -> u64 {
        let later = self.outcomes[since.0..].iter().filter(|outcome| outcome.author.is_none());
        later.map(|outcome| *outcome.versions.end()).min().unwrap_or(NEVER)
    }

    /// The first batch that is yet to come.
    pub fn now(&self) -> Batch {
        Batch(self.outcomes.len())
    }

    pub fn sent(&self) -> Sent {
        Sent { confirmed: self.confirmed.len() }
    }

    /// An answer says that `version` covers every write confirmed before it was `sent`.
    pub fn covers(&mut self, sent: Sent, version: u64) -> Result<()> {
        self.newest_version = self.newest_version.max(version);
        for batch in &self.confirmed[..sent.confirmed] {
            let Outcome { versions, mode: Mode::Shares, .. } = &mut self.outcomes[batch.0] else {
                continue;
            };
            ensure!(
                *versions.start() <= version,
                "version {version} misses a write of {versions:?}"
            );
            *versions = *versions.start()..=version.min(*versions.end());
        }
        Ok(())
    }

    /// The ids, with their last values, that `writer` can write now and be sure to come last.
    pub fn writable(&self, writer: Option<&str>) -> Vec<(&str, Option<Tag>)> {
        let last = self.writes.iter().filter_map(|(id, writes)| Some((id, writes.last()?)));
        let open = last.filter(|(id, (batch, _))| {
            let outcome = &self.outcomes[batch.0];
            (outcome.is_settled() && !self.is_in_doubt(id))
                || outcome.saved_on(writer) == Saved::Yes
        });
        open.map(|(id, &(_, tag))| (id.as_str(), tag)).collect()
    }

    /// Whether only the back office has written to `id`.
    pub fn has_only_admin_writes(&self, id: &str) -> bool {
        self.writes[id].iter().all(|(batch, _)| self.outcomes[batch.0].author.is_none())
    }

    /// An id's writes before the last that is known to have replaced them, and the rest.
    fn split_at_last_replacement<'a>(&self, writes: &'a [Write]) -> (&'a [Write], &'a [Write]) {
        let replaces = |(batch, _): &Write| {
            self.outcomes[batch.0].is_settled() && self.outcomes[batch.0].mode == Mode::Shares
        };
        writes.split_at(writes.iter().rposition(replaces).unwrap_or(0))
    }

    /// The writes that the cloud is known to have replaced.
    pub fn replaced(&self) -> BTreeSet<Tag> {
        let mut replaced = BTreeSet::new();
        for writes in self.writes.values() {
            let (earlier, later) = self.split_at_last_replacement(writes);
            // A promotion or a rollback writes an earlier tag again.
            let is_back = |tag: &Tag| later.iter().any(|write| write.1 == Some(*tag));
            replaced.extend(earlier.iter().filter_map(|write| write.1).filter(|tag| !is_back(tag)));
        }
        replaced
    }

    /// The ids whose last write is a delete that has taken effect.
    pub fn deleted(&self) -> BTreeSet<String> {
        let is_deleted = |writes: &[Write]| matches!(writes, [.., (batch, None)] if self.outcomes[batch.0].is_settled() && !self.rollbacks.contains(batch));
        self.writes
            .iter()
            .filter(|(_, writes)| is_deleted(writes))
            .map(|(id, _)| id.clone())
            .collect()
    }

    /// The ids that the region surely has as records, and that the back office can write now.
    pub fn records(&self) -> Vec<(&str, Tag)> {
        let is_shared = |id: &str| {
            self.writes[id]
                .last()
                .is_some_and(|(batch, _)| self.outcomes[batch.0].mode == Mode::Shares)
        };
        let writable = self.writable(None).into_iter();
        writable.filter_map(|(id, tag)| Some((id, tag.filter(|_| is_shared(id))?))).collect()
    }

    /// How many writes there have been to the ids that are `counted`.
    pub fn count_writes(&self, is_counted: impl Fn(&str) -> bool) -> usize {
        self.writes.iter().filter(|(id, _)| is_counted(id)).map(|(_, writes)| writes.len()).sum()
    }

    /// Any id that was ever written.
    pub fn ids(&self) -> impl Iterator<Item = &String> {
        self.writes.keys()
    }

    /// Whether every write to `id` is known to have taken effect.
    pub fn is_settled(&self, id: &str) -> bool {
        self.writes
            .get(id)
            .into_iter()
            .flatten()
            .all(|(batch, _)| self.outcomes[batch.0].is_settled())
    }
}
