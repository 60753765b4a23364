//! Checks each search against the writes, and narrows their bounds by what it shows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};

use super::outcome::NEVER;
use super::{Mode, Model, Saved, Tag, Write};

impl Model {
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
        self.saw_version_in_doubt(viewer, version, seen)?;
        let ids: BTreeSet<String> = self.writes.keys().chain(seen.keys()).cloned().collect();
        for id in ids.difference(excused) {
            let seen = seen.get(id).copied();
            let visible = self.visible(id, viewer, seen, &BTreeSet::new());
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
    /// A capture whose very key may be `unread` hides no record until a version has it.
    pub fn saw_some(
        &self,
        tablet: &str,
        acknowledged: u64,
        seen: &BTreeMap<String, Tag>,
        excused: &BTreeSet<String>,
        unread: &BTreeSet<Tag>,
    ) -> Result<()> {
        for (id, &tag) in seen.iter().filter(|(id, _)| !excused.contains(*id)) {
            let visible = self.visible(id, Some(tablet), Some(tag), unread);
            if self.explanations(&visible, Some(tablet), acknowledged..=NEVER, Some(tag)).is_empty()
            {
                return Err(self.impossible(id, Some(tag), acknowledged));
            }
        }
        Ok(())
    }

    /// Checks that a search shows the tablet's held and unsent captures, which no download affects.
    /// It may lack those that are `unreadable`.
    pub fn saw_own(
        &self,
        tablet: &str,
        seen: &BTreeMap<String, Tag>,
        unreadable: &BTreeSet<Tag>,
    ) -> Result<()> {
        for (id, writes) in &self.writes {
            let Some(&(batch, tag)) = writes.last() else { continue };
            let outcome = &self.outcomes[batch.0];
            let is_local = outcome.mode == Mode::Holds || !outcome.is_sent();
            if is_local
                && outcome.saved_on(Some(tablet)) == Saved::Yes
                && tag.is_some_and(|tag| !unreadable.contains(&tag))
            {
                ensure!(seen.get(id).copied() == tag, "the tablet's own {id} is not {tag:?}");
            }
        }
        Ok(())
    }

    /// The writes to `id` that can show in a view, from the last that must. It starts absent.
    /// A rollback may or may not bring back a capture that the tablet was free to let go, so `seen` decides.
    fn visible(
        &self,
        id: &str,
        viewer: Option<&str>,
        seen: Option<Tag>,
        unread: &BTreeSet<Tag>,
    ) -> (Option<Tag>, Vec<Write>) {
        let (mut certain, mut later) = (None, Vec::new());
        for &(batch, tag) in self.writes.get(id).into_iter().flatten() {
            let outcome = &self.outcomes[batch.0];
            let is_back = |(capture, tag): &&Write| match self.outcomes[capture.0].saved_on(viewer)
            {
                Saved::Maybe => *tag == seen,
                saved => saved == Saved::Yes,
            };
            let tag = self.uncovered_by(batch, id).iter().find(is_back).map_or(tag, |held| held.1);
            let is_unread = tag != seen && tag.is_some_and(|tag| unread.contains(&tag));
            match outcome.saved_on(viewer.filter(|_| !is_unread)) {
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
        let history: String =
            writes.map(|(b, tag)| format!("\n  {tag:?} {:?}", self.outcomes[b.0])).collect();
        anyhow::anyhow!("{id} can't be {seen:?} at version {version}, after these writes:{history}")
    }
}
