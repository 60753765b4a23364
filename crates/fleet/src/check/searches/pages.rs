//! Checks the pages of searches for more like a record, with `text` or without.

use std::collections::BTreeSet;

use super::SearchChecker;
use crate::check::counts::value_at;
use crate::check::model::{Known, View};
use crate::check::{Promise, Verdicts, locate};
use crate::history::{Answer, Event, Failure, Found, PageRequest, Party};

impl SearchChecker<'_> {
    pub(super) fn page(
        &self,
        event: &Event,
        request: &PageRequest,
        answer: &Answer<Found>,
        verdicts: &mut Verdicts,
    ) {
        let at = |what: String| locate(self.model.history, event, what);
        let found = match answer {
            Ok(found) => found,
            Err(Failure::Status(404, _)) => {
                let exists = self.model.exists(self.unnamed_view(event), &request.like);
                return verdicts.expect(Promise::WholeVersions, exists != Known::Yes, || {
                    at(format!("like found no record {}", request.like))
                });
            }
            Err(failure) => return self.failure(event, failure, verdicts),
        };
        let view = View::named(event, found.version);
        let query = self.liked_vector(view, &request.like, found);
        verdicts.expect(Promise::LastingDeletes, query.is_some(), || {
            at(format!("like found {}, which version {:?} lacks", request.like, found.version))
        });
        for hit in &found.hits {
            self.hit(view, hit, query.as_deref().filter(|_| request.note_of.is_none()), verdicts);
        }
        self.check_note_is_found(view, request, found, verdicts);

        let shown = || request.earlier.iter().chain(&found.hits);
        let mut ids = BTreeSet::from([request.like.as_str()]);
        let mut groups = BTreeSet::new();
        let tidy = found.hits.is_sorted_by(|a, b| a.score >= b.score)
            && shown().all(|hit| ids.insert(&hit.id))
            && shown()
                .filter_map(|hit| value_at(&hit.payload, request.group_by?))
                .all(|group| groups.insert(group));
        verdicts.expect(Promise::RightHits, tidy, || at(format!("{request:?}: {:?}", found.hits)));
    }

    /// The one record that has a searched note must be the first hit of the first page.
    fn check_note_is_found(
        &self,
        view: View,
        request: &PageRequest,
        found: &Found,
        verdicts: &mut Verdicts,
    ) {
        let Some(record) = request.note_of.as_ref().filter(|it| it.id != request.like) else {
            return;
        };
        let writes = self.model.writes.get(record.id.as_str()).map_or(&[][..], Vec::as_slice);
        let mut stored = writes.iter().filter(|write| write.record.as_ref() == Some(record));
        let is_held = stored.any(|write| self.model.holds(view, write, writes) == Known::Yes);
        if is_held && found.complete && request.earlier.is_empty() {
            let is_first = found.hits.first().is_some_and(|hit| hit.id == record.id);
            verdicts.expect(Promise::RightHits, is_first, || {
                locate(self.model.history, view.event, format!("text missed {record:?}"))
            });
        }
    }

    /// The view of an answer that names no version.
    fn unnamed_view<'e>(&self, event: &'e Event) -> View<'e> {
        match event.party {
            Party::Cloud => self.model.view_of_cloud(event),
            Party::Tablet(_) => View::named(event, None),
        }
    }

    /// Of the vectors that an id may have in a view, the one that best explains the scores.
    fn liked_vector(&self, view: View, id: &str, found: &Found) -> Option<Vec<f32>> {
        let rows = match self.model.writes.get(id) {
            None => Vec::from_iter(self.model.imported(id).map(|record| record.row)),
            Some(writes) => (writes.iter())
                .filter(|write| self.model.holds(view, write, writes) != Known::No)
                .filter_map(|write| Some(write.record.as_ref()?.row))
                .collect(),
        };
        let misfits = |vector: &Vec<f32>| {
            let mut trial = Verdicts::default();
            found.hits.iter().for_each(|hit| _ = self.hit(view, hit, Some(vector), &mut trial));
            trial.broken().len()
        };
        rows.into_iter().map(|row| self.vectors.row(row)).min_by_key(misfits)
    }
}
