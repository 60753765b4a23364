//! Upserts into one region as fast as the cloud takes them, while a reader waits its turn.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync_cloud::api::{Changes, Record};
use cellsync_server::Vector;

use super::Corpus;
use crate::harness::for_each;
use crate::report::Latencies;

const WRITERS: usize = 8;
const RECORDS_PER_WRITE: usize = 1000;
const READ_EVERY: Duration = Duration::from_millis(200);

/// Gives the waits of the reads. Like a tablet's poll, each must cover all that was confirmed.
pub fn flood(corpus: &Corpus, region: &str, rows: Range<u64>) -> Result<Latencies> {
    let (harness, admin) = (corpus.harness, &corpus.cloud.admin);
    let write = |first: u64| -> Result<()> {
        let upsert = (first..rows.end).take(RECORDS_PER_WRITE).map(|row| Record {
            id: row.to_string(),
            vector: Vector(corpus.vectors.row(row)),
            payload: Default::default(),
        });
        let changes = Changes::upserts(upsert.collect());
        loop {
            match harness.runtime.block_on(admin.change(region, &changes)) {
                // The cloud slows writers down, and the client has already waited.
                Err(error) if error.status().is_some_and(|status| status == 429) => {}
                outcome => {
                    return outcome.map(drop).with_context(|| format!("can't write to {region}"));
                }
            }
        }
    };
    let is_over = AtomicBool::new(false);
    let read = || -> Result<Latencies> {
        let mut waits = Latencies::default();
        loop {
            let (was_over, sent) = (is_over.load(Relaxed), harness.clock.now());
            let state = harness.runtime.block_on(admin.region(region));
            let count = state.with_context(|| format!("can't read {region}"))?.count;
            waits.add(harness.clock.now() - sent);
            if was_over {
                ensure!(count == rows.end - rows.start, "{region} has {count} of its records");
                return Ok(waits);
            }
            std::thread::sleep(READ_EVERY);
        }
    };
    write(rows.start)?;
    let rest = Vec::from_iter(rows.clone().step_by(RECORDS_PER_WRITE).skip(1));
    std::thread::scope(|scope| {
        let reader = scope.spawn(read);
        let written = for_each(&rest, WRITERS, |_, &first| write(first));
        is_over.store(true, Relaxed);
        let waits = reader.join().expect("reading doesn't panic");
        written.and(waits)
    })
}
