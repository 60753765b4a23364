//! What a technician asks, and the times and recall that come of it.

use std::ops::Range;

use rayon::prelude::*;
use serde_json::Value;

use crate::check::exact;
use crate::data::{Vectors, payloads};
use crate::history::Filter;
use crate::report::{Latencies, Searches};
use crate::trials::TOP;
use crate::trials::tablet::{Question, Timed};

/// Searches that are reported together.
#[derive(Clone)]
pub struct Class {
    pub name: String,
    pub queries: Range<u64>,
    pub filter: Filter,
}

impl Class {
    /// The first `count` queries of each kind, with no filter.
    pub fn of_each_kind(vectors: &dyn Vectors, count: u64) -> Vec<Class> {
        let class = |kind: crate::data::Kind| Class {
            queries: kind.first_row..kind.first_row + kind.count.min(count),
            name: kind.name,
            filter: Filter::new(),
        };
        vectors.kinds().into_iter().map(class).collect()
    }
}

/// A question whose answer is known.
struct Known {
    class: usize,
    query: u64,
    /// The score of its true tenth, under cosine.
    tenth: f32,
}

/// Each class's queries, in turn.
pub struct Questions<'a> {
    vectors: &'a dyn Vectors,
    pub classes: Vec<Class>,
    known: Vec<Known>,
}

/// What some searches came to.
#[derive(Default)]
pub struct Tally {
    pub took: Latencies,
    pub wait: Latencies,
    /// Those whose answers said that they were complete.
    pub complete: Searches,
    pub disk_requests: Vec<u64>,
}

impl<'a> Questions<'a> {
    /// For a tablet that should be searching exactly `held`, which have payloads.
    pub fn new(vectors: &'a dyn Vectors, classes: Vec<Class>, held: &[u64]) -> Questions<'a> {
        let numbered = Vec::from_iter(classes.iter().enumerate());
        let mut known = Vec::new();
        for alike in numbered.chunk_by(|a, b| a.1.filter == b.1.filter) {
            let matching = held.par_iter().copied().filter(|&row| passes(&alike[0].1.filter, row));
            let asked =
                alike.iter().flat_map(|&(at, class)| class.queries.clone().map(move |q| (at, q)));
            let (classes, queries): (Vec<usize>, Vec<u64>) = asked.unzip();
            let (floors, matching) = (vec![-1.0; queries.len()], matching.collect::<Vec<_>>());
            let nearest = exact::nearest(vectors, &queries, &floors, &matching, TOP);
            for ((class, query), best) in classes.into_iter().zip(queries).zip(nearest) {
                known.push(Known { class, query, tenth: best.last().map_or(-1.0, |last| last.0) });
            }
        }
        known.sort_by_key(|one| one.query - classes[one.class].queries.start);
        Questions { vectors, classes, known }
    }

    pub fn count(&self) -> u32 {
        self.known.len() as u32
    }

    /// As a tablet is to learn them.
    pub fn all(&self) -> Vec<Question> {
        let question = |known: &Known| {
            let filter = Some(&self.classes[known.class].filter).filter(|it| !it.is_empty());
            let filter = filter.map(|filter| Value::Object(filter.clone()).to_string());
            Question { vector: self.vectors.row(known.query), filter }
        };
        self.known.iter().map(question).collect()
    }

    /// Tallies the searches of the classes that are `wanted`.
    pub fn tally(&self, searches: &[Timed], wanted: impl Fn(&Class) -> bool) -> Tally {
        let mut tally = Tally::default();
        for search in searches {
            let Known { class, query, tenth } = self.known[search.question];
            let (class, query) = (&self.classes[class], self.vectors.row(query));
            if !wanted(class) {
                continue;
            }
            tally.took.add(search.took);
            tally.wait.add(search.wait);
            tally.disk_requests.extend(search.disk_requests);
            let is_right = |&&row: &&u64| {
                exact::cosine(&query, &self.vectors.row(row)) >= tenth - 1e-6
                    && passes(&class.filter, row)
            };
            if search.is_complete {
                let recall = search.rows.iter().filter(is_right).count() as f64 / TOP as f64;
                tally.complete.add(search.took, search.wait, recall);
            }
        }
        tally.disk_requests.sort_unstable();
        tally
    }
}

/// Whether a row's payload has, in each field, the filter's value or one of its list.
fn passes(filter: &Filter, row: u64) -> bool {
    if filter.is_empty() {
        return true;
    }
    let payload: Value = serde_json::from_str(&payloads::payload(row)).expect("it is JSON");
    filter.iter().all(|(field, wanted)| match wanted {
        Value::Array(values) => values.contains(&payload[field]),
        value => *value == payload[field],
    })
}

impl Tally {
    /// The mean recall of the complete answers, if there were any.
    pub fn recall(&self) -> Option<f64> {
        (self.complete.took.count() > 0).then(|| self.complete.recall())
    }

    /// The cells of a table under [`Tally::HEADINGS`].
    pub fn cells(&self) -> String {
        let ms = |times: &Latencies, share| times.micros(share) as f64 / 1e3;
        let recall = self.recall().map(|recall| format!("{recall:.3}")).unwrap_or_default();
        let [p50, p99, worst] = [0.5, 0.99, 1.0].map(|share| ms(&self.took, share));
        let (count, wait) = (self.took.count(), ms(&self.wait, 0.99));
        format!("{count} | {p50:.1} | {p99:.1} | {worst:.1} | {wait:.1} | {recall}")
    }

    pub const HEADINGS: [&'static str; 6] =
        ["Searches", "p50, ms", "p99, ms", "Worst, ms", "p99 from when due, ms", "Recall"];
}

/// Prints the head of a table whose first column is text.
pub fn print_head(headings: &[&[&str]]) {
    let headings = headings.concat();
    println!("| {} |\n| --- |{}", headings.join(" | "), " ---: |".repeat(headings.len() - 1));
}
