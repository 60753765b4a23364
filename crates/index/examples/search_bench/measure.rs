//! Timing queries, one at a time, and checking their answers.

use std::fmt::{self, Debug, Display};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cellsync_codec::Space;
use cellsync_index::{Filter, Found, Index, Query, Snapshot, Stage, Work, search};
use rayon::prelude::*;

use crate::corpus::Corpus;

/// What to ask.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub parts: &'a [&'a Snapshot],
    pub queries: &'a [Vec<f32>],
    pub k: usize,
    pub filter: Option<&'a Filter>,
    /// Slept before each query, so that the processor's caches cool.
    pub pause: Duration,
    pub counts_pages: bool,
}

pub struct Outcome {
    recall: f64,
    /// The exact distance of the nearest hit of each query that was checked.
    nearest: Vec<f32>,
    times: Vec<Duration>,
    work: Vec<Work>,
    /// Pages read from the disk by each query. Neighbouring ones make a single request.
    pages: Vec<u64>,
}

impl<'a> Run<'a> {
    /// Times every query, and then checks the first few: as many as have a `kth` distance.
    pub fn measure(self, corpus: &Corpus, kth: &[f32]) -> Result<Outcome> {
        let (mut point, mut times, mut answers) =
            (vec![0.0; corpus.space.width()], Vec::new(), Vec::new());
        let mut pages = Vec::new();
        for vector in self.queries {
            std::thread::sleep(self.pause);
            let before = self.counts_pages.then(pages_read).transpose()?;
            let started = Instant::now();
            answers.push(self.timed_query(&corpus.space, vector, &mut point)?);
            times.push(started.elapsed());
            if let Some(before) = before {
                pages.push(pages_read()? - before);
            }
        }
        let (mut right, mut nearest) = (0, Vec::new());
        for ((found, vector), kth) in answers.iter().zip(self.queries).zip(kth) {
            let query = corpus.project(vector)?;
            let mut least = f32::INFINITY;
            for hit in &found.hits {
                let point = corpus.project(corpus.vector(hit.record.id.parse()?))?;
                let distance = corpus.space.distance(&query, &point);
                right += usize::from(is_within(distance, *kth));
                least = least.min(distance);
            }
            nearest.push(least);
        }
        let recall = right as f64 / (self.k * kth.len()) as f64;
        Ok(Outcome {
            recall,
            nearest,
            times,
            pages,
            work: answers.iter().map(|found| found.work).collect(),
        })
    }

    /// `tools/model_arm` looks for this function in a trace.
    #[inline(never)]
    fn timed_query(&self, space: &Space, vector: &[f32], point: &mut [f32]) -> Result<Found<'a>> {
        space.project(vector, point)?;
        Ok(search(self.parts, Query { point, k: self.k, filter: self.filter }))
    }
}

fn is_within(distance: f32, limit: f32) -> bool {
    distance <= limit + 1e-6 * limit.abs()
}

impl Outcome {
    /// The share of the queries that found their true best hit, given its distance.
    pub fn best_found(&self, best: &[f32]) -> f64 {
        let found =
            self.nearest.iter().zip(best).filter(|(found, best)| is_within(**found, **best));
        found.count() as f64 / best.len() as f64
    }

    /// The kilobytes that the queries read, in all and by stage.
    pub fn traffic(&self) -> String {
        let kilobytes = |bytes: &dyn Fn(&Work) -> usize| {
            spread(self.work.iter().map(|work| bytes(work) / 1000).collect())
        };
        let stages = Stage::ALL.map(|stage| {
            format!("{stage:?} {}", kilobytes(&|work| work.bytes[stage as usize])).to_lowercase()
        });
        format!("KB {}: {}", kilobytes(&|work| work.bytes.iter().sum()), stages.join(", "))
    }

    /// The query that did more than 99% of them. A byte of a full code takes three times as long as any other.
    pub fn p99_query(&self) -> usize {
        let mut queries: Vec<usize> = (0..self.work.len()).collect();
        let cost = |Work { bytes, .. }: Work| {
            bytes.iter().sum::<usize>() + 2 * bytes[Stage::Rerank as usize]
        };
        queries.sort_by_key(|&query| cost(self.work[query]));
        queries[queries.len() * 99 / 100]
    }
}

impl Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let work = |count: fn(&Work) -> u32| spread(self.work.iter().map(count).collect());
        let [leaves, scanned, rescored] =
            [work(|w| w.leaves), work(|w| w.scanned), work(|w| w.rescored)];
        let (recall, times) =
            (self.recall, spread(self.times.iter().map(Duration::as_micros).collect()));
        write!(
            out,
            "recall {recall:.4}, time {times} µs, leaves {leaves}, scanned {scanned}, rescored {rescored}"
        )?;
        match self.pages.is_empty() {
            true => Ok(()),
            false => write!(out, ", pages read {}", spread(self.pages.clone())),
        }
    }
}

/// The median, p99 and p99.9.
fn spread<T: Ord + Debug>(mut values: Vec<T>) -> String {
    values.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| &values[values.len() * rank / 1000]);
    format!("{p50:.0?}/{p99:.0?}/{p999:.0?}")
}

/// Searches for the vectors of `count` stored rows, and returns those rows that are no hit although
/// a clearly farther one is.
pub fn missed_rows(
    corpus: &Corpus,
    snapshot: &Snapshot,
    count: usize,
    k: usize,
) -> Result<Vec<usize>> {
    let missed = |row: usize| -> Result<Option<usize>> {
        let point = &corpus.project(corpus.vector(row))?;
        let (hits, id) =
            (search(&[snapshot], Query { point, k, filter: None }).hits, row.to_string());
        let crowded = hits[k - 1].distance < corpus.space.distance(point, point) + 1e-3;
        Ok((!crowded && hits.iter().all(|hit| hit.record.id != id)).then_some(row))
    };
    let rows = (0..count).into_par_iter().map(|at| at * corpus.base.rows / count);
    rows.filter_map(|row| missed(row).transpose()).collect()
}

/// Finishes an index's upkeep, and says what that took.
pub fn settle(index: &mut Index) -> Result<String> {
    let (started, mut steps) = (Instant::now(), Vec::new());
    loop {
        let step_started = Instant::now();
        index.maintain()?;
        steps.push(step_started.elapsed());
        if !index.is_busy() {
            return Ok(format!(
                "{:.1?} in {} steps of {}",
                started.elapsed(),
                steps.len(),
                spread(steps)
            ));
        }
    }
}

/// A figure from one of Linux's files about this process, such as `RssAnon` in `status`.
pub fn process_figure(file: &str, name: &str) -> Result<u64> {
    let text = std::fs::read_to_string(format!("/proc/self/{file}"))?;
    let line = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    let figure = line.and_then(|line| line.split_whitespace().next());
    Ok(figure.with_context(|| format!("the kernel doesn't report {name}"))?.parse()?)
}

fn pages_read() -> Result<u64> {
    Ok(process_figure("io", "read_bytes")? / 4096)
}
