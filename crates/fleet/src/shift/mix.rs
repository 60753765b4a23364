//! The timed searches of a shift change: each kind of query in turn, and some with filters.

use anyhow::{Result, ensure};

use super::plan::{Plan, Preset};
use crate::data::{Kind, Vectors, payloads};
use crate::history::Filter;

/// Filters are tried with held-out queries, and with the first of these kinds that the data has.
const HARD_KINDS: [&str; 3] = ["fault-note", "scattered", "new"];
/// One search in this many has a filter.
const FILTER_EVERY: u64 = 4;

/// Searches whose times and recall are reported together.
pub struct Class {
    pub name: String,
    kind: Kind,
    filter: Filter,
}

pub struct Mix {
    plain: Vec<Class>,
    filtered: Vec<Class>,
}

impl Mix {
    pub fn new(plan: &Plan, vectors: &dyn Vectors) -> Result<Mix> {
        let mut kinds = vectors.kinds();
        let names = Vec::from_iter(kinds.iter().map(|kind| kind.name.clone()));
        for name in &plan.kinds {
            ensure!(
                names.contains(name),
                "no kind is named {name}: there are {}",
                names.join(", ")
            );
        }
        kinds.retain(|kind| plan.kinds.is_empty() || plan.kinds.contains(&kind.name));
        kinds.iter_mut().for_each(|kind| kind.count = kind.count.min(plan.queries as u64));

        let mut filtered = Vec::new();
        if plan.preset == Preset::Bench {
            kinds.truncate(1);
        } else {
            let named = |name: &str| kinds.iter().find(|kind| kind.name == name);
            let hard = HARD_KINDS.into_iter().find_map(named);
            for kind in named(Kind::HELD_OUT).into_iter().chain(hard) {
                filtered.extend(payloads::filters().map(|(share, filter)| Class {
                    name: format!("{}, filter of {share}", kind.name),
                    kind: kind.clone(),
                    filter,
                }));
            }
        }
        let plain = |kind: Kind| Class { name: kind.name.clone(), kind, filter: Filter::new() };
        Ok(Mix { plain: kinds.into_iter().map(plain).collect(), filtered })
    }

    /// How many searches pass before the unfiltered ones start to repeat, at most.
    pub fn period(&self) -> u64 {
        self.plain.iter().map(|class| class.kind.count).sum()
    }

    /// The query and the filter of a tablet's `turn`th search.
    pub fn search(&self, turn: u64) -> (u64, Filter) {
        let (classes, turn) = match (turn / FILTER_EVERY, turn % FILTER_EVERY) {
            _ if self.filtered.is_empty() => (&self.plain, turn),
            (round, 0) => (&self.filtered, round),
            (round, _) => (&self.plain, turn - round - 1),
        };
        let count = classes.len() as u64;
        let class = &classes[(turn % count) as usize];
        (class.kind.first_row + turn / count % class.kind.count, class.filter.clone())
    }

    pub fn classes(&self) -> impl Iterator<Item = &Class> {
        self.plain.iter().chain(&self.filtered)
    }

    /// The place among [`Mix::classes`] of a search's class.
    pub fn class_of(&self, query: u64, filter: &Filter) -> Option<usize> {
        self.classes()
            .position(|class| class.kind.rows().contains(&query) && class.filter == *filter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::Parser;

    use super::*;
    use crate::data::{Clusters, FIRST_QUERY, Shape};

    fn mix(flags: &str) -> Result<Mix> {
        let plan = Plan::parse_from(format!("fleet {flags}").split_whitespace());
        Mix::new(&plan, &Clusters::new(Shape::embeddings(8), 1))
    }

    #[test]
    fn the_benchmark_goes_round_4000_held_out_queries() {
        let mix = mix("--preset bench").unwrap();
        for turn in 0..9_000 {
            assert_eq!(mix.search(turn), (FIRST_QUERY + turn % 4_000, Filter::new()));
        }
    }

    #[test]
    fn every_query_of_every_class_is_asked() {
        let mix = mix("--queries 10").unwrap();
        let asked = (0..1_000).map(|turn| mix.search(turn));
        let asked = asked.map(|(query, filter)| (mix.class_of(query, &filter).unwrap(), query));
        assert_eq!(BTreeSet::from_iter(asked).len(), 10 * (4 + 2 * 4));
    }

    #[test]
    fn an_unknown_kind_is_refused() {
        let error = mix("--kinds held-out,typo").err().unwrap().to_string();
        assert!(error.contains("typo") && error.contains("scattered"), "{error}");
    }
}
