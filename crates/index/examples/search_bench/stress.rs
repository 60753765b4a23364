//! Search under filters, beside many captures, in a hot cell, and after half the records go.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use cellsync_codec::{Cell, Key};
use cellsync_host::Host;
use cellsync_index::{Filter, Index, Snapshot};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::corpus::Corpus;
use crate::grades::{Cut, FIELDS, Grades};
use crate::measure::{Run, settle};

/// Queries whose answers are checked. Exact search for all would take minutes.
const CHECKED: usize = 500;

type Cells = [(Cell, Vec<usize>)];

/// Runs every case. A tenth of the corpus stands in for captures. `dir` must be empty.
pub fn run(mut corpus: Corpus, queries: Vec<Vec<f32>>, dir: &Path) -> Result<()> {
    let all: Vec<usize> = (0..corpus.base.rows).collect();
    let (captures, region): (Vec<usize>, Vec<usize>) = all.iter().partition(|&row| row % 10 == 0);
    let cells = corpus.cells(&region)?;
    let grades = Grades::of(&corpus)?;
    let payload = |row| grades.payload(row);
    let mut index = build(&corpus, &dir.join("region"), &cells, payload)?;
    let fresh = index.snapshot();
    report("fresh", &corpus, &[&fresh], &region, &queries, None)?;

    for field in 0..FIELDS.len() {
        for cut in [0.01, 0.2, 1.5, 5.0, 10.0, 25.0, 50.0].map(|percent| Cut::new(field, percent)) {
            let rows =
                Vec::from_iter(region.iter().copied().filter(|&row| grades.passes(row, cut)));
            report(
                &format!("filter {cut}"),
                &corpus,
                &[&fresh],
                &rows,
                &queries[..CHECKED.min(queries.len())],
                Some(&cut.filter()?),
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
            for row in rows.extract_if(.., |row| grades.passes(*row, Cut::new(field, 50.0))) {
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
