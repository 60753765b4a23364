//! What the regions must contain, worked out from what clients sent and were told.
//!
//! The model never looks inside the system. It knows the order of the writes to each id, because
//! clients write to an id only when that order is certain. It doesn't always know which version a
//! write made, so it keeps bounds on that, and narrows them with each answer. An answer that fits
//! no version within the bounds breaks a promise: it has lost a write, revived a delete, applied
//! half a batch, or disagreed with another answer about the same version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};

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

/// Whether a tablet's disk has a write of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Saved {
    Yes,
    /// The call failed.
    Maybe,
    /// It may have stopped searching it, for damage, for newer held captures or with its region,
    /// but must upload it.
    Released,
    /// The disk has gone back to before it.
    No,
}

/// How far a capture has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trip {
    Unsent(Tag),
    /// It may have been confirmed.
    Sent,
    /// And then its tablet left the region.
    LeftBehind,
}

const NEVER: u64 = u64::MAX;

#[derive(Debug)]
struct Outcome {
    /// The bounds of its version.
    versions: RangeInclusive<u64>,
    confirmed: bool,
    /// For a tablet's write.
    author: Option<(String, Saved)>,
    /// For a capture.
    trip: Option<Trip>,
    /// What the region did with it. A held capture makes no version, and any other write is shared.
    mode: Mode,
}

impl Outcome {
    fn saved_on(&self, viewer: Option<&str>) -> Saved {
        match &self.author {
            Some((author, Saved::Released)) if viewer == Some(author) => Saved::Maybe,
            Some((author, saved)) if viewer == Some(author) => *saved,
            _ => Saved::No,
        }
    }

    fn is_sent(&self) -> bool {
        matches!(self.trip, Some(Trip::Sent | Trip::LeftBehind))
    }

    fn release(&mut self) {
        if let Some((_, saved @ Saved::Yes)) = &mut self.author {
            *saved = Saved::Released;
        }
    }

    fn is_on_disk(&self) -> bool {
        matches!(self.author, Some((_, Saved::Yes | Saved::Released)))
    }

    fn is_settled(&self) -> bool {
        self.confirmed || *self.versions.end() != NEVER
    }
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
    fed: BTreeSet<Tag>,
}

impl Model {
    pub fn new(mode: Mode, keep_captures: usize) -> Model {
        Model { mode, keep_captures, ..Model::default() }
    }

    /// Records that the back office is about to send `writes`.
    pub fn office_writes(&mut self, writes: &[(String, Option<Tag>)]) -> Batch {
        let batch = self.open(None, Mode::Shares);
        for (id, tag) in writes {
            self.writes.entry(id.clone()).or_default().push((batch, *tag));
        }
        batch
    }

    /// Records an add or a delete that a tablet has just been given.
    pub fn tablet_writes(&mut self, tablet: &str, id: &str, tag: Option<Tag>, saved: Saved) {
        let mode = if tag.is_some() { self.mode } else { Mode::Shares };
        let batch = self.open(Some((tablet.to_owned(), saved)), mode);
        self.writes.entry(id.to_owned()).or_default().push((batch, tag));
        self.outcomes[batch.0].trip = tag.map(Trip::Unsent);
    }

    /// A tablet's writes from `since` on.
    fn own(&mut self, tablet: &str, since: Batch) -> impl DoubleEndedIterator<Item = &mut Outcome> {
        let is_own = move |outcome: &&mut Outcome| {
            outcome.author.as_ref().is_some_and(|(author, _)| author == tablet)
        };
        self.outcomes[since.0..].iter_mut().filter(is_own)
    }

    /// A tablet is sending these captures.
    pub fn uploading(&mut self, tablet: &str, tags: &BTreeSet<Tag>) {
        for outcome in self.own(tablet, Batch::FIRST) {
            if matches!(outcome.trip, Some(Trip::Unsent(tag)) if tags.contains(&tag)) {
                outcome.trip = Some(Trip::Sent);
            }
        }
        self.release_held(tablet, self.keep_captures);
    }

    /// Lets a tablet stop searching the held captures that it has sent, all but the `newest`.
    fn release_held(&mut self, tablet: &str, newest: usize) {
        let held = self.own(tablet, Batch::FIRST).filter(|o| o.mode != Mode::Shares && o.is_sent());
        held.rev().skip(newest).for_each(Outcome::release);
    }

    /// A tablet has left the region, and may let go of the captures that it has sent there.
    pub fn left_by(&mut self, tablet: &str) {
        for outcome in self.own(tablet, Batch::FIRST).filter(|outcome| outcome.is_sent()) {
            outcome.trip = Some(Trip::LeftBehind);
        }
        self.release_held(tablet, 0);
    }

    /// From an old replica, a tablet passes versions that lack the shared captures that it let go.
    pub fn given_old_replica(&mut self, tablet: &str) {
        let let_go = self.own(tablet, Batch::FIRST).filter(|o| o.trip == Some(Trip::LeftBehind));
        let_go.for_each(Outcome::release);
    }

    fn open(&mut self, author: Option<(String, Saved)>, mode: Mode) -> Batch {
        let versions = self.newest_version + 1..=NEVER;
        self.outcomes.push(Outcome { versions, confirmed: false, author, trip: None, mode });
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

    /// A tablet says that the cloud has confirmed all its writes.
    pub fn drained(&mut self, tablet: &str) {
        for batch in 0..self.outcomes.len() {
            if self.outcomes[batch].saved_on(Some(tablet)) == Saved::Yes {
                self.confirm(Batch(batch));
            }
        }
    }

    /// The first batch that is yet to come.
    pub fn now(&self) -> Batch {
        Batch(self.outcomes.len())
    }

    /// A tablet's disk has lost its writes from `since` on.
    pub fn forgot(&mut self, tablet: &str, since: Batch) {
        self.own(tablet, since).flat_map(|o| &mut o.author).for_each(|own| own.1 = Saved::No);
    }

    /// A flipped bit may have destroyed a write to any id that `is_hit`.
    pub fn damaged(&mut self, is_hit: impl Fn(&str) -> bool) {
        for (_, writes) in self.writes.iter().filter(|(id, _)| is_hit(id)) {
            writes.iter().for_each(|(batch, _)| self.outcomes[batch.0].release());
        }
    }

    /// The ids that `seen` shows as one of the tablet's `captures`, and whose next deletes its disk
    /// doesn't have.
    pub fn undeleted(
        &self,
        tablet: &str,
        captures: &BTreeSet<Tag>,
        seen: &BTreeMap<String, Tag>,
    ) -> BTreeSet<String> {
        let saved = |write: &Write| self.outcomes[write.0.0].saved_on(Some(tablet));
        let is_undeleted = |(id, tag): &(&String, &Tag)| {
            let writes = self.writes.get(*id).into_iter().flatten();
            let mut later = writes.skip_while(|write| write.1 != Some(**tag));
            later.next().is_some_and(|capture| saved(capture) != Saved::No)
                && later.clone().any(|write| write.1.is_none())
                && later.all(|write| saved(write) != Saved::Yes)
        };
        let shown = seen.iter().filter(|(_, tag)| captures.contains(tag));
        shown.filter(is_undeleted).map(|(id, _)| id.clone()).collect()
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
        let open = last.filter(|(_, (batch, _))| {
            let outcome = &self.outcomes[batch.0];
            outcome.is_settled() || outcome.saved_on(writer) == Saved::Yes
        });
        open.map(|(id, &(_, tag))| (id.as_str(), tag)).collect()
    }

    /// Whether the last write to `id` is one that `tablet` made and still has.
    pub fn is_last_writer(&self, tablet: &str, id: &str) -> bool {
        let last = self.writes.get(id).and_then(|writes| writes.last());
        last.is_some_and(|(batch, _)| self.outcomes[batch.0].saved_on(Some(tablet)) == Saved::Yes)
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

    /// Whether only the back office has written to `id`.
    pub fn is_offices(&self, id: &str) -> bool {
        self.writes[id].iter().all(|(batch, _)| self.outcomes[batch.0].author.is_none())
    }

    /// The writes to `id` that can show in a view, from the last that must. It starts absent.
    fn visible(&self, id: &str, viewer: Option<&str>) -> (Option<Tag>, Vec<Write>) {
        let (mut certain, mut later) = (None, Vec::new());
        for &(batch, tag) in self.writes.get(id).into_iter().flatten() {
            let outcome = &self.outcomes[batch.0];
            match outcome.saved_on(viewer) {
                Saved::Yes => (certain, later) = (tag, Vec::new()),
                Saved::No if outcome.mode == Mode::Holds => {}
                _ => later.push((batch, tag)),
            }
        }
        (certain, later)
    }

    /// How many of `later` can have been applied by a view at one of `versions` that shows `seen`.
    fn explanations(
        &self,
        (certain, later): &(Option<Tag>, Vec<Write>),
        viewer: Option<&str>,
        versions: RangeInclusive<u64>,
        seen: Option<Tag>,
    ) -> Vec<usize> {
        let outcome = |write: &Write| &self.outcomes[write.0.0];
        let fits = |&applied: &usize| {
            let (done, left) = later.split_at(applied);
            let is_due = |write| {
                outcome(write).versions.start() <= versions.end()
                    || outcome(write).saved_on(viewer) == Saved::Maybe
            };
            done.last().map_or(*certain == seen, |write| write.1 == seen && is_due(write))
                && left.iter().all(|write| outcome(write).versions.end() > versions.start())
        };
        (0..=later.len()).filter(fits).collect()
    }

    fn impossible(&self, id: &str, seen: Option<Tag>, version: u64) -> anyhow::Error {
        let writes = self.writes.get(id).into_iter().flatten();
        let story: String =
            writes.map(|(b, tag)| format!("\n  {tag:?} {:?}", self.outcomes[b.0])).collect();
        anyhow::anyhow!("{id} can't be {seen:?} at version {version}, after these writes:{story}")
    }

    /// Checks all that a complete search at `version` returned, on a tablet or in the cloud.
    /// It leaves the `excused` ids out.
    pub fn saw_all(
        &mut self,
        viewer: Option<&str>,
        version: u64,
        seen: &BTreeMap<String, Tag>,
        excused: &BTreeSet<String>,
    ) -> Result<()> {
        self.newest_version = self.newest_version.max(version);
        let ids: BTreeSet<String> = self.writes.keys().chain(seen.keys()).cloned().collect();
        for id in ids.difference(excused) {
            let (visible, seen) = (self.visible(id, viewer), seen.get(id).copied());
            let applied = self.explanations(&visible, viewer, version..=version, seen);
            let (Some(&fewest), Some(&most)) = (applied.first(), applied.last()) else {
                return Err(self.impossible(id, seen, version));
            };
            for (place, (batch, _)) in visible.1.into_iter().enumerate() {
                let outcome = &mut self.outcomes[batch.0];
                let (start, end) = outcome.versions.clone().into_inner();
                if outcome.saved_on(viewer) == Saved::Maybe {
                    continue;
                } else if place >= most {
                    outcome.versions = start.max(version + 1)..=end;
                } else if place + 1 == fewest && fewest == most {
                    outcome.versions = start..=end.min(version);
                }
            }
        }
        Ok(())
    }

    /// Checks a search that may lack records. It still shows nothing that `acknowledged` ended.
    pub fn saw_some(
        &self,
        tablet: &str,
        acknowledged: u64,
        seen: &BTreeMap<String, Tag>,
        excused: &BTreeSet<String>,
    ) -> Result<()> {
        for (id, &tag) in seen.iter().filter(|(id, _)| !excused.contains(*id)) {
            let visible = self.visible(id, Some(tablet));
            if self.explanations(&visible, Some(tablet), acknowledged..=NEVER, Some(tag)).is_empty()
            {
                return Err(self.impossible(id, Some(tag), acknowledged));
            }
        }
        Ok(())
    }

    /// Checks that a search shows the tablet's held and unsent captures, which no download affects.
    pub fn saw_own(&self, tablet: &str, seen: &BTreeMap<String, Tag>) -> Result<()> {
        for (id, writes) in &self.writes {
            let Some(&(batch, tag)) = writes.last() else { continue };
            let outcome = &self.outcomes[batch.0];
            let is_local = outcome.mode == Mode::Holds || !outcome.is_sent();
            if is_local && outcome.saved_on(Some(tablet)) == Saved::Yes && tag.is_some() {
                ensure!(seen.get(id).copied() == tag, "the tablet's own {id} is not {tag:?}");
            }
        }
        Ok(())
    }

    /// Checks the next entry of the captures feed.
    pub fn fed(&mut self, id: &str, tag: Tag) -> Result<()> {
        let write = self.writes.get(id).into_iter().flatten().find(|write| write.1 == Some(tag));
        let Some(&(batch, _)) = write.filter(|write| self.outcomes[write.0.0].author.is_some())
        else {
            bail!("the feed has {id} as {tag}, which no tablet added");
        };
        ensure!(self.fed.insert(tag), "the feed has {id} twice");
        self.confirm(batch);
        Ok(())
    }

    /// The captures that the feed has shown.
    pub fn feed(&self) -> &BTreeSet<Tag> {
        &self.fed
    }

    /// The captures that were confirmed, or that a tablet had, and that the feed hasn't shown.
    pub fn missing_from_feed(&self) -> BTreeMap<String, Tag> {
        let writes = self.writes.iter().flat_map(|(id, all)| all.iter().map(move |one| (id, one)));
        let owed = writes.filter_map(|(id, &(batch, tag))| {
            let outcome = &self.outcomes[batch.0];
            let is_owed = outcome.author.is_some() && (outcome.confirmed || outcome.is_on_disk());
            Some((id.clone(), tag.filter(|_| is_owed)?))
        });
        owed.filter(|(_, tag)| !self.fed.contains(tag)).collect()
    }

    /// The tablets' writes that nothing has replaced, and that their disks still have.
    pub fn standing_writes(&self) -> BTreeMap<String, Option<Tag>> {
        let last = self.writes.iter().filter_map(|(id, writes)| Some((id, writes.last()?)));
        let kept = last.filter(|(_, (batch, _))| self.outcomes[batch.0].is_on_disk());
        kept.map(|(id, &(_, tag))| (id.clone(), tag)).collect()
    }

    /// The writes that the cloud is known to have replaced.
    pub fn replaced(&self) -> BTreeSet<Tag> {
        let replaces = |(batch, _): &Write| {
            self.outcomes[batch.0].is_settled() && self.outcomes[batch.0].mode == Mode::Shares
        };
        let earlier = self
            .writes
            .values()
            .flat_map(|writes| &writes[..writes.iter().rposition(replaces).unwrap_or(0)]);
        earlier.filter_map(|write| write.1).collect()
    }

    /// Any id that was ever written.
    pub fn ids(&self) -> impl Iterator<Item = &String> {
        self.writes.keys()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static NONE: BTreeSet<String> = BTreeSet::new();

    fn hits(hits: &[(&str, Tag)]) -> BTreeMap<String, Tag> {
        hits.iter().map(|&(id, tag)| (id.to_owned(), tag)).collect()
    }

    fn office(model: &mut Model, writes: &[(&str, Option<Tag>)]) -> Batch {
        let writes: Vec<_> = writes.iter().map(|&(id, tag)| (id.to_owned(), tag)).collect();
        model.office_writes(&writes)
    }

    #[test]
    fn a_write_with_no_answer_may_show_whole_from_one_version_on() {
        let unanswered = || {
            let mut model = Model::default();
            office(&mut model, &[("a", Some(1)), ("b", Some(2))]);
            model.saw_all(None, 3, &hits(&[]), &NONE).unwrap();
            model
        };
        let both = hits(&[("a", 1), ("b", 2)]);
        assert!(unanswered().saw_all(None, 3, &both, &NONE).is_err());
        assert!(unanswered().saw_all(None, 4, &hits(&[("a", 1)]), &NONE).is_err());
        let mut model = unanswered();
        model.saw_all(None, 4, &both, &NONE).unwrap();
        assert!(model.saw_all(None, 5, &hits(&[]), &NONE).is_err());
    }

    #[test]
    fn a_held_capture_shows_on_its_tablet_alone_until_its_delete() {
        let mut model = Model::new(Mode::Holds, 1);
        model.tablet_writes("t", "t/a", Some(1), Saved::Yes);
        let capture = hits(&[("t/a", 1)]);
        assert!(model.saw_all(Some("t"), 0, &hits(&[]), &NONE).is_err());
        assert!(model.saw_all(Some("u"), 0, &capture, &NONE).is_err());
        assert_eq!(model.missing_from_feed(), hits(&[("t/a", 1)]));
        model.fed("t/a", 1).unwrap();
        assert!(model.fed("t/a", 1).is_err());

        let delete = office(&mut model, &[("t/a", None)]);
        model.answered(delete, 7).unwrap();
        model.saw_all(Some("t"), 6, &capture, &NONE).unwrap();
        assert!(model.saw_all(Some("t"), 7, &capture, &NONE).is_err());
        assert!(model.saw_some("t", 7, &capture, &NONE).is_err());
        assert!(model.covers(model.sent(), 6).is_err());
    }
}
