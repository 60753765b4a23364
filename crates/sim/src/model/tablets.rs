//! What a tablet has saved, sent and been allowed to forget.

use std::collections::{BTreeMap, BTreeSet};

use super::outcome::{Outcome, Upload};
use super::{Batch, Mode, Model, Saved, Tag, Write};

impl Model {
    /// Records an add or a delete that a tablet has just been given.
    pub fn tablet_writes(&mut self, tablet: &str, id: &str, tag: Option<Tag>, saved: Saved) {
        let mode = if tag.is_some() { self.mode } else { Mode::Shares };
        let batch = self.open(Some((tablet.to_owned(), saved)), mode);
        self.writes.entry(id.to_owned()).or_default().push((batch, tag));
        self.outcomes[batch.0].upload = tag.map(Upload::Unsent);
    }

    /// A retry has saved anew a capture that couldn't be read, which now counts among the newest held.
    pub fn saved_again(&mut self, tablet: &str, id: &str) {
        if let Some(&[.., (batch, _)]) = self.writes.get(id).map(Vec::as_slice) {
            self.outcomes[batch.0].retried_before = Some(self.outcomes.len());
            self.release_held(tablet, self.keep_captures);
        }
    }

    /// A tablet's writes from `since` on.
    fn own(&mut self, tablet: &str, since: Batch) -> impl Iterator<Item = &mut Outcome> {
        self.outcomes[since.0..].iter_mut().filter(move |outcome| outcome.is_by(tablet))
    }

    /// A tablet is sending these captures.
    pub fn uploading(&mut self, tablet: &str, tags: &BTreeSet<Tag>) {
        for outcome in self.own(tablet, Batch::FIRST) {
            if matches!(outcome.upload, Some(Upload::Unsent(tag)) if tags.contains(&tag)) {
                outcome.upload = Some(Upload::Sent);
            }
        }
        self.release_held(tablet, self.keep_captures);
    }

    /// Lets a tablet stop searching the held captures that it has sent, all but the `newest`.
    fn release_held(&mut self, tablet: &str, newest: usize) {
        let is_held = |it: &Outcome| it.is_by(tablet) && it.mode != Mode::Shares && it.is_sent();
        let held = self.outcomes.iter().enumerate().filter(|(_, outcome)| is_held(outcome));
        let held =
            Vec::from_iter(held.map(|(batch, it)| (batch, it.retried_before.unwrap_or(batch))));
        if held.len() <= newest {
            return;
        }
        for &(batch, _) in &held {
            let newer = held.iter().filter(|&&(other, saved)| other != batch && saved > batch);
            if newer.count() >= newest {
                self.outcomes[batch].release();
            }
        }
    }

    /// A tablet has left the region, and may let go of the captures that it has sent there.
    pub fn left_by(&mut self, tablet: &str) {
        for outcome in self.own(tablet, Batch::FIRST).filter(|outcome| outcome.is_sent()) {
            outcome.upload = Some(Upload::LeftBehind);
        }
        self.release_held(tablet, 0);
    }

    /// From an old replica, a tablet passes versions that lack the shared captures that it let go.
    pub fn given_old_replica(&mut self, tablet: &str) {
        let let_go =
            self.own(tablet, Batch::FIRST).filter(|o| o.upload == Some(Upload::LeftBehind));
        let_go.for_each(Outcome::release);
    }

    /// A tablet says that the cloud has confirmed all its writes.
    pub fn drained(&mut self, tablet: &str) {
        for batch in 0..self.outcomes.len() {
            if self.outcomes[batch].saved_on(Some(tablet)) == Saved::Yes {
                self.confirm(Batch(batch));
            }
        }
    }

    /// A tablet's disk has lost its writes from `since` on.
    pub fn forgot(&mut self, tablet: &str, since: Batch) {
        self.own(tablet, since).flat_map(|o| &mut o.author).for_each(|own| own.1 = Saved::No);
    }

    /// All that has been written under `id`.
    pub fn tags_of(&self, id: &str) -> Vec<Tag> {
        self.writes.get(id).into_iter().flatten().filter_map(|write| write.1).collect()
    }

    /// Every capture that a tablet has made, on any of its disks.
    pub fn captures_of(&self, tablet: &str) -> Vec<Tag> {
        let is_own = |(batch, _): &&Write| self.outcomes[batch.0].is_by(tablet);
        self.writes.values().flatten().filter(is_own).filter_map(|write| write.1).collect()
    }

    /// Damage may have destroyed these captures. No damage excuses the loss of a delete.
    pub fn damaged(&mut self, captures: &BTreeSet<Tag>) {
        let is_hit = |write: &&Write| write.1.is_some_and(|tag| captures.contains(&tag));
        for (batch, _) in self.writes.values().flatten().filter(is_hit) {
            self.outcomes[batch.0].release();
        }
    }

    /// Whether the last write to `id` is one that `tablet` made and still has.
    pub fn is_last_writer(&self, tablet: &str, id: &str) -> bool {
        let last = self.writes.get(id).and_then(|writes| writes.last());
        last.is_some_and(|(batch, _)| self.outcomes[batch.0].saved_on(Some(tablet)) == Saved::Yes)
    }

    /// Whether a tablet must still have its capture of `id`. It may let a sent one go with its region,
    /// and at any time unless it `keeps_writes`.
    pub fn has_original(&self, tablet: &str, id: &str, keeps_writes: bool) -> bool {
        let last = self.writes.get(id).and_then(|writes| writes.last());
        let is_kept = match last.and_then(|(batch, _)| self.outcomes[batch.0].upload) {
            Some(Upload::Unsent(_)) => true,
            Some(Upload::Sent) => keeps_writes,
            Some(Upload::LeftBehind) | None => false,
        };
        is_kept && self.is_last_writer(tablet, id)
    }

    /// The tablet's captures that are still the last writes to their ids, and that it can follow.
    pub fn standing_captures(&self, tablet: &str) -> Vec<String> {
        let is_standing = |&(id, tag): &(&str, Option<Tag>)| {
            let last = self.writes[id].last().map(|(batch, _)| &self.outcomes[batch.0]);
            tag.is_some() && id.starts_with(tablet) && last.is_some_and(Outcome::is_on_disk)
        };
        let writable = self.writable(Some(tablet)).into_iter();
        writable.filter(is_standing).map(|(id, _)| id.to_owned()).collect()
    }

    /// The tablets' writes that nothing has replaced, and that their disks still have.
    pub fn standing_writes(&self) -> BTreeMap<String, Option<Tag>> {
        let last = self.writes.iter().filter_map(|(id, writes)| Some((id, writes.last()?)));
        let kept = last.filter(|(_, (batch, _))| self.outcomes[batch.0].is_on_disk());
        kept.map(|(id, &(_, tag))| (id.clone(), tag)).collect()
    }

    /// The captures that their tablets' disks still have, and that only the back office has followed.
    pub fn kept_captures(&self) -> impl Iterator<Item = (String, Tag)> {
        self.writes.iter().filter_map(|(id, writes)| {
            let is_tablets = |write: &&Write| self.outcomes[write.0.0].author.is_some();
            let &(batch, tag) = writes.iter().rfind(is_tablets)?;
            Some((id.clone(), tag.filter(|_| self.outcomes[batch.0].is_on_disk())?))
        })
    }

    /// Whether a tablet has written to `id` after its capture `tag`, on any of its disks.
    pub fn is_replaced_by_tablet(&self, id: &str, tag: Tag) -> bool {
        let writes = self.writes.get(id).into_iter().flatten();
        let mut later = writes.skip_while(|write| write.1 != Some(tag)).skip(1);
        later.any(|(batch, _)| self.outcomes[batch.0].author.is_some())
    }

    /// Whether a tablet's disk has a delete of `id` that came after the record `tag`.
    pub fn has_deleted(&self, tablet: &str, id: &str, tag: Tag) -> bool {
        let writes = self.writes.get(id).into_iter().flatten();
        writes.skip_while(|write| write.1 != Some(tag)).any(|(batch, tag)| {
            tag.is_none() && self.outcomes[batch.0].saved_on(Some(tablet)) != Saved::No
        })
    }

    /// Whether the only write to `id` is a capture.
    pub fn is_written_once_by_a_tablet(&self, id: &str) -> bool {
        matches!(self.writes[id][..], [(batch, _)] if self.outcomes[batch.0].author.is_some())
    }

    /// The captures that a tablet has saved and never sent.
    pub fn unsent_captures(&self, tablet: &str) -> impl Iterator<Item = (&str, Tag)> {
        self.writes.iter().filter_map(move |(id, writes)| {
            let outcome = &self.outcomes[writes.last()?.0.0];
            let Some(Upload::Unsent(tag)) = outcome.upload else { return None };
            (outcome.saved_on(Some(tablet)) == Saved::Yes).then_some((id.as_str(), tag))
        })
    }
}
