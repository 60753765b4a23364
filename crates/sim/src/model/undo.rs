//! Rolling a region back, and deleting it.

use std::collections::BTreeMap;

use super::{Batch, Mode, Model, Tag, Write};

impl Model {
    /// Records that the back office is about to delete the region, which has `records`.
    pub fn clearing(&mut self, records: &BTreeMap<String, Tag>) -> Batch {
        let batch = self.open(None, Mode::Shares);
        for (id, &tag) in records {
            let writes = self.writes.entry(id.clone()).or_default();
            let place = writes.iter().rposition(|write| write.1 == Some(tag));
            writes.insert(place.expect("the search was checked") + 1, (batch, None));
        }
        batch
    }

    /// The region is deleted, and its feed starts anew.
    pub fn cleared(&mut self, batch: Batch) {
        self.confirm(batch);
        self.cleared_feed.clone_from(&self.feed);
        // Its held captures go with it, also from a tablet that never left it.
        for writes in self.writes.values_mut() {
            if let Some(&(last, Some(tag))) = writes.last()
                && self.outcomes[last.0].author.is_some()
                && self.feed.contains(&tag)
            {
                writes.push((batch, None));
            }
        }
        self.outcomes.iter_mut().filter(|it| it.is_sent()).for_each(|it| it.release());
    }

    /// Records that the back office is about to roll back to `version`, unless what that leads to
    /// depends on a write whose outcome is unknown. The region then holds what it would if only
    /// tablets had written since.
    pub fn rolling_back(&mut self, version: u64) -> Option<Batch> {
        let mut undone = Vec::new();
        for (id, writes) in &self.writes {
            let is_admins = |(batch, _): &Write| self.outcomes[batch.0].author.is_none();
            let Some(last) = writes.iter().rposition(is_admins) else { continue };
            if writes.iter().any(|write| is_admins(write) && !self.outcomes[write.0.0].is_settled())
            {
                return None;
            }
            if *self.outcomes[writes[last].0.0].versions.end() > version {
                undone.push((id.clone(), last + 1, self.surviving(id, &writes[..=last], version)?));
            }
        }
        let batch = self.open(None, Mode::Shares);
        self.rollbacks.push(batch);
        for (id, place, (tag, held)) in undone {
            self.uncovered.insert((batch.0, id.clone()), held);
            // A tablet's later write stays, whether it is logged before the rollback or after it.
            self.writes.entry(id).or_default().insert(place, (batch, tag));
        }
        Some(batch)
    }

    /// The value that the last of `writes` to survive a rollback gave its id, if that is certain.
    /// Then the held captures after that write, newest first.
    fn surviving(
        &self,
        id: &str,
        writes: &[Write],
        version: u64,
    ) -> Option<(Option<Tag>, Vec<Write>)> {
        let mut held = Vec::new();
        for &(batch, tag) in writes.iter().rev() {
            let outcome = &self.outcomes[batch.0];
            let is_undone = outcome.author.is_none() && *outcome.versions.start() > version;
            if is_undone || outcome.mode == Mode::Holds {
                held.extend((!is_undone).then_some((batch, tag)));
                continue;
            }
            held.extend(self.uncovered_by(batch, id));
            let is_certain = match outcome.author {
                Some(_) => outcome.mode == Mode::Shares && outcome.is_settled(),
                None => *outcome.versions.end() <= version,
            };
            return is_certain.then_some((tag, held));
        }
        Some((None, held))
    }

    /// The held captures of `id` that the rollbacks among `writes` have given back to their tablet.
    pub(super) fn held_again_by<'a>(
        &'a self,
        id: &'a str,
        writes: impl Iterator<Item = &'a Write>,
    ) -> impl Iterator<Item = Tag> {
        writes.flat_map(|write| self.uncovered_by(write.0, id)).filter_map(|held| held.1)
    }

    /// The held captures of `id` that their tablet searches again after `batch`, if that is a rollback.
    pub(super) fn uncovered_by(&self, batch: Batch, id: &str) -> &[Write] {
        let held =
            self.rollbacks.contains(&batch).then(|| self.uncovered.get(&(batch.0, id.into())));
        held.flatten().map_or(&[], Vec::as_slice)
    }
}
