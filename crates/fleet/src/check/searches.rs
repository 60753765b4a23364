//! Checks every answer to a search: each hit, what it left out, and its recall.

mod pages;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;

use super::exact::{cosine, nearest};
use super::model::{Known, Model, View, Write};
use super::{Findings, Promise, Verdicts, locate};
use crate::data::{FIRST_QUERY, Kind, Vectors};
use crate::history::{Call, Event, Failure, Filter, Found, Hit, Party};

const PROMISED_RECALL: f64 = 0.95;
/// Recall is promised as a mean, so a party with fewer answers than this isn't judged on its own.
const FEWEST_ANSWERS: usize = 100;
/// The same for a kind of query. A hard kind's recall varies more from one query to the next.
const FEWEST_OF_A_KIND: usize = 300;
/// Scores this close are tied: it is the rounding of a float32 dot product.
const TIE: f32 = 2e-6;
/// How far a score that was estimated from a code may be from the true one.
const SCORE_ERROR: f32 = 0.02;

/// A write that stored a record, with all the writes of its id.
type Stored<'a> = (&'a Write, &'a [Write]);

pub fn check(model: &Model, vectors: &dyn Vectors) -> Findings {
    let checker = SearchChecker::new(model, vectors);
    let checked: Vec<(Verdicts, Vec<Option<f64>>)> = (model.history.events.par_chunks(256))
        .map(|events| {
            let mut verdicts = Verdicts::default();
            let recalls = events.iter().map(|event| checker.event(event, &mut verdicts)).collect();
            (verdicts, recalls)
        })
        .collect();
    let mut findings = Findings { verdicts: Verdicts::default(), recalls: Vec::new() };
    for (verdicts, recalls) in checked {
        findings.verdicts.merge(verdicts);
        findings.recalls.extend(recalls);
    }
    check_recall(model, vectors, &mut findings);
    findings
}

/// Recall must hold over all searches, for each party, and for each kind of query and filter.
fn check_recall(model: &Model, vectors: &dyn Vectors, findings: &mut Findings) {
    let (mut groups, kinds) = (BTreeMap::<(String, usize), Vec<f64>>::new(), vectors.kinds());
    for (event, recall) in model.history.events.iter().zip(&findings.recalls) {
        let (Call::Search { query, filter, .. }, Some(recall)) = (&event.call, recall) else {
            continue;
        };
        let (kind, _) = Kind::locate(*query).expect("only queries have a recall");
        let names = [
            ("all parties".to_owned(), FEWEST_ANSWERS),
            (format!("{:?}", event.party), FEWEST_ANSWERS),
            (
                format!("{} queries with filter {}", kinds[kind].name, text(filter)),
                FEWEST_OF_A_KIND,
            ),
        ];
        names.into_iter().for_each(|name| groups.entry(name).or_default().push(*recall));
    }
    for ((who, _), recalls) in groups.iter().filter(|((_, fewest), all)| all.len() >= *fewest) {
        let mean = recalls.iter().sum::<f64>() / recalls.len() as f64;
        findings.verdicts.expect(Promise::Recall, mean >= PROMISED_RECALL, || {
            format!("{}, {who}: {mean:.4} over {} searches", model.history.region, recalls.len())
        });
    }
}

/// All that can be in the true answer to one query and filter, at any version.
struct Candidates<'a> {
    /// The best scores among the records that were imported and never touched.
    untouched: Vec<f32>,
    /// The other writes that score as well as those.
    changing: Vec<(f32, Stored<'a>)>,
}

struct SearchChecker<'a> {
    model: &'a Model<'a>,
    vectors: &'a dyn Vectors,
    /// By query, and by the [`text`] of the filter.
    candidates: HashMap<(u64, String), Candidates<'a>>,
    by_row: HashMap<u64, Vec<Stored<'a>>>,
    outages: Vec<&'a Event>,
}

impl<'a> SearchChecker<'a> {
    fn new(model: &'a Model, vectors: &'a dyn Vectors) -> SearchChecker<'a> {
        let events = &model.history.events;
        let mut by_row = HashMap::<u64, Vec<Stored>>::new();
        for writes in model.writes.values() {
            for write in writes {
                let rows = write.record.iter().map(|record| record.row);
                rows.for_each(|row| by_row.entry(row).or_default().push((write, writes)));
            }
        }
        let (mut asked, mut most_k) = (BTreeMap::<String, (&Filter, BTreeSet<u64>)>::new(), 1);
        for event in events {
            if let Call::Search { query: query @ FIRST_QUERY.., k, filter, .. } = &event.call {
                asked.entry(text(filter)).or_insert((filter, BTreeSet::new())).1.insert(*query);
                most_k = most_k.max(*k);
            }
        }
        let outages = events.iter().filter(|event| matches!(event.call, Call::Outage)).collect();
        let mut checker =
            SearchChecker { model, vectors, candidates: HashMap::new(), by_row, outages };
        for (text, (filter, queries)) in asked {
            let queries = Vec::from_iter(queries);
            let found = checker.find_candidates(&queries, filter, most_k);
            checker
                .candidates
                .extend(queries.into_iter().map(|query| (query, text.clone())).zip(found));
        }
        checker
    }

    /// Searches exactly, among all that the region ever held and that passes the filter.
    fn find_candidates(&self, queries: &[u64], filter: &Filter, k: usize) -> Vec<Candidates<'a>> {
        let imported = &self.model.history.imported;
        let untouched = (imported.rows.clone().into_par_iter())
            .filter(|row| !self.by_row.contains_key(row))
            .filter(|&row| filter.is_empty() || passes(filter, &imported.record(row).payload));
        let untouched: Vec<u64> = untouched.collect();
        let best = nearest(self.vectors, queries, &vec![f32::MIN; queries.len()], &untouched, k);

        let floors = best.iter().map(|best| best.get(k - 1).map_or(f32::MIN, |last| last.0));
        let (rows, writes): (Vec<u64>, Vec<Stored>) = (self.by_row.iter())
            .flat_map(|(&row, writes)| writes.iter().map(move |&stored| (row, stored)))
            .filter(|(_, (write, _))| matches(write, filter))
            .unzip();
        let rivals = nearest(self.vectors, queries, &Vec::from_iter(floors), &rows, usize::MAX);
        let candidates = best.into_iter().zip(rivals).map(|(best, rivals)| Candidates {
            untouched: best.iter().map(|neighbour| neighbour.0).collect(),
            changing: rivals.iter().map(|&(score, i)| (score, writes[i])).collect(),
        });
        candidates.collect()
    }

    /// Checks one event if it is a search, and gives its recall if that is promised.
    fn event(&self, event: &Event, verdicts: &mut Verdicts) -> Option<f64> {
        let (query, k, filter, found) = match &event.call {
            Call::Search { query, k, filter, answer: Ok(found), .. } => (query, k, filter, found),
            Call::Search { answer: Err(failure), .. }
            | Call::Count { answer: Err(failure), .. } => {
                self.failure(event, failure, verdicts);
                return None;
            }
            Call::Page { request, answer } => {
                self.page(event, request, answer, verdicts);
                return None;
            }
            _ => return None,
        };
        let at = |what: String| locate(self.model.history, event, what);
        if event.party != Party::Cloud {
            verdicts.expect(Promise::AlwaysSearches, true, String::new);
        }
        let view = View::named(event, found.version);
        let vector = self.vectors.row(*query);
        let hits = found.hits.iter().filter_map(|hit| self.hit(view, hit, Some(&vector), verdicts));
        let hits: Vec<(f32, Option<&Write>)> = hits.collect();

        let distinct = found.hits.iter().map(|hit| &hit.id).collect::<BTreeSet<_>>().len();
        let sorted = found.hits.is_sorted_by(|a, b| a.score >= b.score);
        let wanted = found.hits.iter().all(|hit| passes(filter, &hit.payload));
        let tidy = sorted && wanted && distinct == found.hits.len() && distinct <= *k;
        verdicts.expect(Promise::RightHits, tidy, || at(format!("hits {:?}", found.hits)));

        match self.candidates.get(&(*query, text(filter))) {
            Some(candidates) if found.complete => {
                let truth = self.truth(view, candidates, &hits, *k);
                verdicts.expect(Promise::RightHits, found.hits.len() >= truth.len(), || {
                    at(format!("{} hits, though {} exist", found.hits.len(), truth.len()))
                });
                let bar = truth.last()? - TIE;
                Some(hits.iter().filter(|hit| hit.0 >= bar).count() as f64 / truth.len() as f64)
            }
            _ => {
                let targets = self.by_row.get(query).into_iter().flatten();
                let targets = targets.filter(|(write, _)| matches(write, filter));
                targets.for_each(|&target| self.probe(view, target, *k, found, &hits, verdicts));
                None
            }
        }
    }

    fn failure(&self, event: &Event, failure: &Failure, verdicts: &mut Verdicts) {
        // A node may be away or refuse work, but it may not fail a search or talk nonsense.
        let excused = matches!(failure, Failure::Silent(_) | Failure::Status(429 | 503, _))
            && (event.party == Party::Cloud || self.in_outage(event));
        if !excused {
            verdicts.expect(Promise::AlwaysSearches, false, || {
                locate(self.model.history, event, failure)
            });
        }
    }

    fn in_outage(&self, event: &Event) -> bool {
        self.outages.iter().any(|outage| {
            outage.party == event.party && outage.sent <= event.ended && event.sent <= outage.ended
        })
    }

    /// Checks that a hit is a record that the view may hold. If so, gives its true score, and its
    /// write unless the id was never touched after the import. Without a `query`, any score passes.
    fn hit(
        &self,
        view: View,
        hit: &Hit,
        query: Option<&[f32]>,
        verdicts: &mut Verdicts,
    ) -> Option<(f32, Option<&'a Write>)> {
        let at = |what: &str| {
            let what = format!("{hit:?} {what}, in versions {:?}", view.versions);
            locate(self.model.history, view.event, what)
        };
        let writes = self.model.writes.get(hit.id.as_str()).map_or(&[][..], Vec::as_slice);
        let stored =
            |write: &&Write| write.record.as_ref().is_some_and(|r| r.payload == hit.payload);
        // A capture and its promotion look alike, so the one that explains the hit best is taken.
        let write =
            writes.iter().filter(stored).max_by_key(|write| self.model.holds(view, write, writes));
        let row = match write {
            Some(write) => write.record.as_ref().map(|record| record.row),
            None => {
                self.model.imported(&hit.id).filter(|r| r.payload == hit.payload).map(|r| r.row)
            }
        };
        verdicts.expect(Promise::RightHits, row.is_some(), || at("was never written"));
        let stored = self.vectors.row(row?);
        let score = query.map_or(hit.score, |query| cosine(query, &stored));
        let near = (score - hit.score).abs() <= SCORE_ERROR;
        verdicts.expect(Promise::RightHits, near, || at(&format!("should score {score}")));

        let held = write.is_none_or(|write| self.model.holds(view, write, writes) != Known::No);
        let replacement = write.and_then(|write| self.model.replacement(view, write, writes));
        let deleted = replacement.is_some_and(|later| later.record.is_none());
        verdicts.expect(Promise::LastingDeletes, !deleted, || at("was deleted"));
        verdicts.expect(Promise::WholeVersions, held || deleted, || at("doesn't belong"));
        held.then_some((score, write))
    }

    /// The true best `k` scores. A record that the view only may hold counts if it was returned.
    fn truth(
        &self,
        view: View,
        candidates: &Candidates,
        hits: &[(f32, Option<&Write>)],
        k: usize,
    ) -> Vec<f32> {
        let held = candidates.changing.iter().filter(|(_, (write, writes))| {
            returned(hits, write) || self.model.holds(view, write, writes) == Known::Yes
        });
        let mut scores: Vec<f32> = held.take(k).map(|candidate| candidate.0).collect();
        scores.extend(&candidates.untouched);
        scores.sort_by(|a, b| b.total_cmp(a));
        scores.truncate(k);
        scores
    }

    /// A search for a record's own vector must find it, unless its near-duplicates fill the answer.
    fn probe(
        &self,
        view: View,
        (write, writes): Stored,
        k: usize,
        found: &Found,
        hits: &[(f32, Option<&Write>)],
        verdicts: &mut Verdicts,
    ) {
        let crowded = hits.iter().filter(|hit| hit.0 >= 1.0 - SCORE_ERROR).count() >= k;
        let own = write.by == view.event.party && write.by != Party::Cloud;
        if (own || found.complete) && self.model.holds(view, write, writes) == Known::Yes {
            let promise = if own { Promise::SavedAdds } else { Promise::WholeVersions };
            verdicts.expect(promise, crowded || returned(hits, write), || {
                let what = format!("missed {:?} at version {:?}", write.record, found.version);
                locate(self.model.history, view.event, what)
            });
        }
    }
}

fn text(filter: &Filter) -> String {
    serde_json::to_string(filter).expect("a filter is plain data")
}

fn matches(write: &Write, filter: &Filter) -> bool {
    write.record.iter().any(|record| passes(filter, &record.payload))
}

fn passes(filter: &Filter, payload: &str) -> bool {
    let has = |fields: Filter| filter.iter().all(|(name, value)| fields.get(name) == Some(value));
    filter.is_empty() || serde_json::from_str(payload).is_ok_and(has)
}

fn returned(hits: &[(f32, Option<&Write>)], write: &Write) -> bool {
    hits.iter().any(|hit| hit.1.is_some_and(|other| std::ptr::eq(other, write)))
}
