//! An index of payloads for the benchmarks that search no vector.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use cellsync_codec::{Anchors, Metric, Record, Space, encode_group};
use cellsync_host::Host;
use cellsync_index::{Index, Snapshot};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DIM: usize = 8;

/// Opens the index in `dir`, and gives it `payloads` if it is empty. Ids are row numbers.
pub fn index_of(dir: &Path, payloads: impl Iterator<Item = String>) -> Result<Snapshot> {
    let space = Space::new(DIM, Metric::L2, 1)?;
    let mut index = Index::open(Host::real().disk, dir, space.clone())?;
    let started = Instant::now();
    if index.snapshot().count() == 0 {
        fill(&mut index, space, payloads)?;
    }
    while index.is_busy() {
        index.maintain()?;
    }
    println!(
        "filled in {:.1?}; the field index takes {} MB, and the word index {} MB",
        started.elapsed(),
        megabytes(dir, "filters")?,
        megabytes(dir, "words")?
    );
    Ok(index.snapshot())
}

fn fill(index: &mut Index, space: Space, payloads: impl Iterator<Item = String>) -> Result<()> {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let points: Vec<f32> = (0..4096 * space.width()).map(|_| rng.random()).collect();
    let pool = encode_group(&Anchors::new(space), 0, &[], &points);
    let mut change = index.begin();
    pool.anchors.iter().try_for_each(|(id, anchor)| change.add_anchor(*id, anchor))?;
    for ((row, payload), code) in payloads.enumerate().zip(pool.codes.iter().cycle()) {
        change.insert(0, Record { id: &row.to_string(), payload: &payload, code })?;
    }
    Ok(change.commit(b"").map(drop)?)
}

fn megabytes(dir: &Path, extension: &str) -> Result<u64> {
    let mut bytes = 0;
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension() == Some(extension.as_ref()) {
            bytes += path.metadata()?.len();
        }
    }
    Ok(bytes / 1_000_000)
}

/// The median and the 99th percentile.
pub fn spread(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|p| times[(times.len() - 1) * p / 100].as_secs_f64() * 1e3);
    format!("{p50:.2} / {p99:.2} ms")
}
