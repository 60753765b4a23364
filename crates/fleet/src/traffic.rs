//! What the workloads have in common: their records, their pace and their closing reads.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::distr::{Alphanumeric, SampleString};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use crate::flags::Part;
use crate::harness::{Client, Clock, Cursor};
use crate::history::{Record, Time};

/// The size of a record's id and payload together.
const LABEL_BYTES: usize = 100;

/// A record whose payload no other row or revision has, and that hardly compresses.
pub fn record(id: String, row: u64, revision: u64) -> Record {
    let payload = |note: &str| format!(r#"{{"note":"{note}","revision":{revision}}}"#);
    let room = LABEL_BYTES.saturating_sub(id.len() + payload("").len());
    let payload = payload(&Alphanumeric.sample_string(&mut random(row, revision), room));
    Record { id, row, payload }
}

/// A tablet's capture of a row.
pub fn capture(tablet: &str, row: u64) -> Record {
    record(format!("{tablet}/c{row}"), row, 0)
}

/// The back office's new record of a row.
pub fn insert(row: u64, revision: u64) -> Record {
    record(format!("n{row}"), row, revision)
}

/// One of the random streams of a seed.
pub fn random(seed: u64, stream: u64) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(stream);
    random
}

/// Hands out rows, so that no two writers store the same vector.
pub struct Rows(pub u64);

impl Rows {
    /// More rows than any writer will use.
    pub const PLENTY: u64 = 1 << 24;

    /// The first part starts at row 0, and the others far beyond it.
    pub fn of_part(part: Part) -> Rows {
        Rows((part.number() - 1) << 36)
    }

    pub fn take(&mut self, count: u64) -> Range<u64> {
        self.0 += count;
        self.0 - count..self.0
    }
}

/// The moments at which independent requests fall due, from now on, however long each one takes.
pub fn arrivals(clock: Clock, per_second: f64, random: ChaCha8Rng) -> impl Iterator<Item = Time> {
    arrivals_after(clock.now(), per_second, random)
}

/// The moments of a Poisson process that begins at `start`.
pub fn arrivals_after(
    start: Time,
    per_second: f64,
    mut random: ChaCha8Rng,
) -> impl Iterator<Item = Time> {
    let later = move |last: &Time| {
        last.checked_add(
            Duration::try_from_secs_f64(random.sample::<f64, _>(Exp1) / per_second).ok()?,
        )
    };
    std::iter::successors(Some(start), later).skip(1)
}

/// Which of `regions` each of `tablets` belongs to. Each has one, and the first have far more.
pub fn uneven_regions(tablets: usize, regions: usize) -> Vec<usize> {
    let mut counts = vec![0; regions];
    let place = |_| {
        let home = (0..regions).min_by_key(|&region| counts[region] * (region + 1))?;
        counts[home] += 1;
        Some(home)
    };
    (0..tablets).filter_map(place).collect()
}

/// Reads a region's state, its whole feed and some of its records, for the checker to judge.
pub fn read_back<'a>(office: &Client, ids: impl IntoIterator<Item = &'a String>) -> Result<()> {
    read_records(office, ids).and_then(|()| read_feed(office))
}

pub fn read_records<'a>(office: &Client, ids: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let region = &office.recorder.region;
    office.with_retries(|| office.region()).with_context(|| format!("can't read {region}"))?;
    for id in ids {
        office.with_retries(|| office.read(id)).with_context(|| format!("can't read {id}"))?;
    }
    Ok(())
}

pub fn read_feed(office: &Client) -> Result<()> {
    let (region, mut cursor) = (&office.recorder.region, Cursor::default());
    let mut next_page = || office.with_retries(|| office.feed(&mut cursor));
    while !next_page().with_context(|| format!("can't read the feed of {region}"))?.is_empty() {}
    Ok(())
}
