//! Filling a page with hits, by as many plain searches as that takes.
//!
//! A round asks for the hits of the earlier pages again, and drops them. So a later page searches as
//! deep as all the pages together, and finds what an earlier one missed. A second round is for `group_by`,
//! with a filter that leaves out the groups that are settled, or for a typo with too many corrections.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::groups::{Group, groups_of};
use super::name::Name;
use super::{Candidate, Plan};
use crate::records::field_index::Kind;
use crate::words::may_rank_by_guess;
use crate::{Filter, TextQuery};

/// How many records a round asks for, for each group that it needs, until it knows better.
const LEAST_RECORDS_PER_GROUP: usize = 3;
/// A filter gets past a larger group sooner than reading all of its records does.
const MOST_RECORDS_PER_GROUP: usize = 200;
/// The most records that a round asks for in search of groups, which bounds its memory.
const MOST_ROUND_RECORDS: usize = 4096;
/// Beside a vector or other words, only so many hits come first for a code that was guessed.
const MOST_GUESSED_HITS: usize = 4;

/// The answer to a search.
#[derive(Debug, Default)]
pub struct HitPage {
    /// Best first, each with the score that users see.
    pub hits: Vec<(f32, Candidate)>,
    /// What to give as `after` for the next page.
    pub next: String,
}

/// One plain search of a [`Plan`].
#[derive(Clone, Debug)]
pub struct Round {
    pub(super) k: usize,
    /// The plan's filter without the settled groups, once there are any.
    pub(super) narrowed: Option<Arc<Filter>>,
    /// The values of those groups.
    left_out: Arc<[GroupValue]>,
    /// Whether guessed codes have had their places. No round with `text` is packed.
    pub(super) doubts_guesses: bool,
}

type GroupValue = (Kind, Vec<u8>);

/// A [`Round`] on its way to another node that has the same plan.
#[derive(Debug, Serialize, Deserialize)]
pub struct PackedRound {
    k: usize,
    left_out: Vec<GroupValue>,
}

impl PackedRound {
    /// The round that was packed.
    pub fn unpack(self, plan: &Plan<'_>) -> Round {
        let PackedRound { k, left_out } = self;
        let narrowed = plan.group_by.as_deref().filter(|_| !left_out.is_empty()).map(|field| {
            let filter = plan.filter.as_deref().cloned().unwrap_or_default();
            Arc::new(filter.without_values(field, left_out.iter().cloned()))
        });
        Round { k, narrowed, left_out: left_out.into(), doubts_guesses: false }
    }
}

impl Round {
    /// What another node needs to run this round.
    pub fn pack(&self) -> PackedRound {
        PackedRound { k: self.k, left_out: self.left_out.to_vec() }
    }

    /// Adds this round's candidates in some `more` regions to the `best` so far. Ties go by region,
    /// whichever is joined first.
    pub fn join(&self, best: &mut Vec<Candidate>, more: Vec<Candidate>) {
        best.extend(more);
        best.sort_by(|a, b| (a.rank, &a.region).cmp(&(b.rank, &b.region)));
        best.truncate(self.k);
    }

    pub(super) fn with_k(&self, k: usize) -> Round {
        Round { k, ..self.clone() }
    }

    pub(super) fn filter<'a>(&'a self, plan: &'a Plan<'_>) -> Option<&'a Filter> {
        self.narrowed.as_deref().or(plan.filter.as_deref())
    }
}

/// A search under way. It reads nothing itself, so that the caller may wait for a store.
#[derive(Debug)]
pub struct Rounds<'a> {
    plan: &'a Plan<'a>,
    next: Option<Round>,
    hits: Vec<Candidate>,
    /// The names of the hits and of their groups, for the cursor.
    shown: Vec<Name>,
    /// The names of the groups that can have no further hit, and of the records met that have no group.
    settled: FxHashSet<Name>,
    /// How many hits of this page and the earlier ones rank by a guessed code.
    guessed: usize,
}

/// What a round's candidates have shown about the groups.
#[derive(Default)]
struct Findings {
    settled: Vec<Group>,
    /// How many of the candidates no filter on groups will leave out.
    recurring: usize,
}

impl<'a> Rounds<'a> {
    /// Starts a search.
    pub fn new(plan: &'a Plan<'a>) -> Rounds<'a> {
        let wanted = plan.cursor.hits + plan.k;
        let records = match plan.group_by {
            Some(_) => (wanted * LEAST_RECORDS_PER_GROUP).min(MOST_ROUND_RECORDS),
            None => wanted,
        };
        let k = records + plan.liked_in.len();
        let next =
            Some(Round { k, narrowed: None, left_out: Arc::default(), doubts_guesses: false });
        let (hits, shown) = (Vec::with_capacity(plan.k), Vec::with_capacity(plan.k));
        Rounds { plan, next, hits, shown, settled: FxHashSet::default(), guessed: 0 }
    }

    /// The round to run now. There is none once the page is full, or no record is left.
    pub fn next_round(&self) -> Option<&Round> {
        self.next.as_ref()
    }

    /// Takes what that round found, best first.
    pub fn take(&mut self, candidates: Vec<Candidate>) {
        self.take_and_count(candidates, |_| 0);
    }

    /// [`Rounds::take`] for a caller that can `count` a filter's matches quickly. That tells how large
    /// the groups are, and so how many records the next round needs.
    pub(super) fn take_and_count(
        &mut self,
        candidates: Vec<Candidate>,
        count: impl Fn(&Filter) -> usize,
    ) {
        let Some(round) = self.next.take() else { return };
        let (is_last, mut findings) = (candidates.len() < round.k, Findings::default());
        let limits_guesses = !round.doubts_guesses
            && self.plan.text.as_ref().is_some_and(TextQuery::has_more_than_a_guess);
        for candidate in candidates {
            let is_guess = limits_guesses && may_rank_by_guess(candidate.rank.relevance);
            if is_guess && self.guessed >= MOST_GUESSED_HITS {
                let next = match self.plan.group_by {
                    Some(_) => self.round_after(&round, findings, count),
                    None => round,
                };
                self.next = Some(Round { doubts_guesses: true, ..next });
                return;
            }
            self.consider(candidate, &mut findings);
            if self.hits.len() == self.plan.k {
                return;
            }
        }
        self.next = (!is_last).then(|| self.round_after(&round, findings, count));
    }

    fn consider(&mut self, candidate: Candidate, findings: &mut Findings) {
        let Rounds { plan, hits, shown, settled, guessed, .. } = self;
        if plan.is_liked(&candidate.region, &candidate.id) {
            findings.recurring += 1;
            return;
        }
        let was_shown = plan.has_shown(&candidate);
        let mut groups =
            groups_of(&candidate.payload, plan.group_by.as_deref(), plan.cursor.names());
        let is_taken =
            |group: &Group| settled.contains(&group.name) || plan.cursor.has_shown(group.name);
        // A hit of an earlier page may have joined another group since, which still needs a hit.
        let is_best_of_group = if groups.is_empty() {
            settled.insert(plan.pinned_name_of(&candidate))
        } else if was_shown || groups.iter().any(is_taken) {
            groups.retain(is_taken);
            false
        } else {
            true
        };
        let has_place = is_best_of_group || (was_shown && !groups.is_empty());
        *guessed += usize::from(has_place && may_rank_by_guess(candidate.rank.relevance));
        findings.recurring += usize::from(groups.is_empty());
        if is_best_of_group && !was_shown {
            shown.extend(groups.iter().map(|group| group.name).chain([plan.name_of(&candidate)]));
            hits.push(candidate);
        }
        findings.settled.extend(groups.into_iter().filter(|group| settled.insert(group.name)));
    }

    fn round_after(
        &self,
        last: &Round,
        Findings { settled, recurring }: Findings,
        count: impl Fn(&Filter) -> usize,
    ) -> Round {
        let plan = self.plan;
        let unmet = (plan.cursor.hits + plan.k).saturating_sub(self.settled.len());
        let wanted = unmet.max(plan.k - self.hits.len());
        let filter = last.filter(plan).cloned().unwrap_or_default();
        let (matches, groups) = (count(&filter), settled.len().max(1));
        let values = Vec::from_iter(settled.into_iter().map(|group| (group.kind, group.key)));
        let left_out = last.left_out.iter().chain(&values).cloned().collect();
        let narrowed = filter.without_values(plan.group_by.as_deref().unwrap_or_default(), values);
        let records_per_group = match matches.saturating_sub(count(&narrowed)) / groups {
            size @ ..=MOST_RECORDS_PER_GROUP => size.max(LEAST_RECORDS_PER_GROUP),
            _ => LEAST_RECORDS_PER_GROUP,
        };
        let fresh = (wanted * records_per_group).min(MOST_ROUND_RECORDS);
        let k = recurring + fresh.max(recurring / 4);
        Round { k, narrowed: Some(narrowed.into()), left_out, ..*last }
    }

    /// Has the cursor know a hit with an own id by its region too, if it `is_pinned`. No record of
    /// another region then passes for it after a move.
    pub fn pin(&mut self, mut is_pinned: impl FnMut(&Candidate) -> bool) {
        let pinned = self.hits.iter().filter(|hit| self.plan.is_own(hit) && is_pinned(hit));
        let names = pinned.map(|hit| (self.plan.name_of(hit), self.plan.pinned_name_of(hit)));
        let renamed = FxHashMap::from_iter(names);
        self.shown.iter_mut().for_each(|name| *name = *renamed.get(name).unwrap_or(name));
    }

    /// The page, once no round is left.
    pub fn finish(mut self) -> HitPage {
        // A later round may have found what an earlier one missed.
        self.hits.sort_by_key(|hit| hit.rank);
        let next = self.plan.cursor.advanced(self.hits.len(), &self.shown);
        let hits = self.hits.into_iter().map(|hit| (self.plan.score(&hit), hit));
        HitPage { hits: hits.collect(), next }
    }
}
