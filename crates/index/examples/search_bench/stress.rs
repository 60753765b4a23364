//! Search under filters, beside many captures, in a hot cell, and after half the records go.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use cellsync_codec::kmeans::Centroids;
use cellsync_codec::{Cell, Key};
use cellsync_host::Host;
use cellsync_index::{Filter, Index, Snapshot};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::corpus::Corpus;
use crate::measure::{Run, settle};

/// Queries whose answers are checked. Exact search for all would take minutes.
const CHECKED: usize = 500;

/// Payloads hold three numbers under this: one at random, and two that follow the topic.
const GRADES: usize = 10_000;
const FIELDS: [&str; 3] = ["random", "topic", "cluster"];
const CLUSTERS: usize = 50;

type Cells = [(Cell, Vec<usize>)];

/// Runs every case. A tenth of the corpus stands in for captures. `dir` must be empty.
pub fn run(mut corpus: Corpus, queries: Vec<Vec<f32>>, dir: &Path) -> Result<()> {
    let all: Vec<usize> = (0..corpus.base.rows).collect();
    let (captures, region): (Vec<usize>, Vec<usize>) = all.iter().partition(|&row| row % 10 == 0);
    let cells = corpus.cells(&region)?;
    let grades = grades(&corpus)?;
    let payload =
        |row: usize| json!(BTreeMap::from_iter(FIELDS.into_iter().zip(grades[row]))).to_string();
    let mut index = build(&corpus, &dir.join("region"), &cells, payload)?;
    let fresh = index.snapshot();
    report("fresh", &corpus, &[&fresh], &region, &queries, None)?;

    for (field, name) in FIELDS.into_iter().enumerate() {
        for under in [1, 20, 150, 500, 1000, 2500, 5000] {
            let filter = Filter::try_from(json!({name: {"lt": under}}))?;
            let rows: Vec<usize> =
                region.iter().copied().filter(|&row| grades[row][field] < under).collect();
            let name = format!("filter, {}% by {name}", under as f32 * 100.0 / GRADES as f32);
            report(
                &name,
                &corpus,
                &[&fresh],
                &rows,
                &queries[..CHECKED.min(queries.len())],
                Some(&filter),
            )?;
        }
    }

    let own = build(&corpus, &dir.join("captures"), &corpus.cells(&captures)?, |_| String::new())?;
    report("a tenth as captures", &corpus, &[&fresh, &own.snapshot()], &all, &queries, None)?;

    // Fifty cells' worth of new views of what one cell holds, and every other query aimed there.
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut view = |corpus: &Corpus| -> Vec<f32> {
        let mut pick = || corpus.vector(*cells[0].1.choose(&mut random).expect("a cell has rows"));
        let (scene, backdrop) = (pick(), pick());
        let mix = |(a, b): (&f32, &f32)| a + b * random.random_range(-0.5..1.0);
        scene.iter().zip(backdrop).map(mix).collect()
    };
    corpus.made = (0..50_000).map(|_| view(&corpus)).collect();
    let aimed = queries.iter().step_by(2).flat_map(|query| [query.clone(), view(&corpus)]);
    let (aimed, hot): (Vec<_>, Vec<_>) =
        (aimed.collect(), (all.len()..all.len() + 50_000).collect());
    let own = build(&corpus, &dir.join("hot"), &corpus.cells(&hot)?, |_| String::new())?;
    report(
        "a hot cell",
        &corpus,
        &[&fresh, &own.snapshot()],
        &[&region[..], &hot].concat(),
        &aimed,
        None,
    )?;
    drop((fresh, own));

    let mut cells = cells.clone();
    for (field, name) in ["at random", "by topic"].into_iter().enumerate() {
        let mut change = index.begin();
        for (cell, rows) in &mut cells {
            for row in rows.extract_if(.., |row| grades[*row][field] < GRADES / 2) {
                change.remove(*cell, Key::of(&row.to_string()))?;
            }
        }
        let left: Vec<usize> = cells.iter().flat_map(|(_, rows)| rows.clone()).collect();
        let case = |state: &str, part: &Snapshot| {
            report(
                &format!("half deleted {name}, {state}"),
                &corpus,
                &[part],
                &left,
                &queries,
                None,
            )
        };
        case("at once", &change.commit(&[])?)?;
        println!("upkeep: {}", settle(&mut index)?);
        case("after upkeep", &index.snapshot())?;
        case(
            "built afresh",
            &build(&corpus, &dir.join(name), &corpus.cells(&left)?, payload)?.snapshot(),
        )?;
    }
    Ok(())
}

/// Each row's numbers. The second is its rank by nearness to the first row, and the third goes by
/// its cluster.
fn grades(corpus: &Corpus) -> Result<Vec<[usize; 3]>> {
    let (rows, mut random) = (corpus.base.rows, ChaCha8Rng::seed_from_u64(2));
    let product = |row| corpus.vector(row).iter().zip(corpus.vector(0)).map(|(a, b)| a * b).sum();
    let mut order: Vec<(f32, usize)> = (0..rows).map(|row| (product(row), row)).collect();
    order.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut grades = vec![[0; 3]; rows];
    for (rank, (_, row)) in order.into_iter().enumerate() {
        grades[row] = [random.random_range(..GRADES), rank * GRADES / rows, 0];
    }
    let all = Vec::from_iter(0..rows);
    let sample = corpus.points(&Vec::from_iter((0..rows).step_by(100)))?;
    let (clusters, share) =
        (Centroids::train(corpus.space.width(), &sample, CLUSTERS, 1), GRADES / CLUSTERS);
    for piece in all.chunks(1 << 14) {
        for (&row, (cluster, _)) in piece.iter().zip(clusters.assign(&corpus.points(piece)?)) {
            grades[row][2] = cluster as usize * share + grades[row][0] % share;
        }
    }
    Ok(grades)
}

fn build(
    corpus: &Corpus,
    dir: &Path,
    cells: &Cells,
    payload: impl Fn(usize) -> String,
) -> Result<Index> {
    let mut index = Index::open(Host::real().disk, dir, corpus.space.clone())?;
    corpus.load(&mut index, cells, payload)?;
    settle(&mut index)?;
    Ok(index)
}

/// Measures a search that should cover exactly `rows`.
fn report(
    name: &str,
    corpus: &Corpus,
    parts: &[&Snapshot],
    rows: &[usize],
    queries: &[Vec<f32>],
    filter: Option<&Filter>,
) -> Result<()> {
    let k = rows.len().clamp(1, 10);
    let kth = corpus.kth_distances(rows, &queries[..CHECKED.min(queries.len())], k)?;
    let run = Run { parts, queries, k, filter, pause: Duration::ZERO, counts_pages: false };
    println!("{name}: {}", run.measure(corpus, &kth)?);
    Ok(())
}
