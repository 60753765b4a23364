//! What the nodes spend on a piece of work, by their own metrics.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;

use super::results::Work;
use crate::harness::{Clock, Cloud};

const SAMPLE_EVERY: Duration = Duration::from_millis(500);

pub fn measure(
    clock: Clock,
    cloud: &Cloud,
    name: &str,
    work: impl FnOnce() -> Result<()>,
) -> Result<Work> {
    let (before, began, over) = (cloud.metrics()?, clock.now(), AtomicBool::new(false));
    let watch = || -> Result<u64> {
        let mut peak = 0;
        loop {
            let pages = cloud.metrics()?;
            peak = pages.iter().map(|page| sum(page, "heap_bytes")).fold(peak, u64::max);
            if over.load(Relaxed) {
                return Ok(peak);
            }
            std::thread::sleep(SAMPLE_EVERY);
        }
    };
    let (took, heap_bytes) = std::thread::scope(|scope| {
        let watcher = scope.spawn(watch);
        let took = work().map(|()| clock.now() - began);
        over.store(true, Relaxed);
        (took, watcher.join().expect("watching doesn't panic"))
    });
    let (took, before, after) = (took?, before.concat(), cloud.metrics()?.concat());
    let grew = |series: &str| sum(&after, series).saturating_sub(sum(&before, series));
    let calls = |kind| grew(&format!(r#"store_call_seconds_count{{kind="{kind}"}}"#));
    Ok(Work {
        name: name.to_owned(),
        took,
        heap_bytes: heap_bytes?,
        gets: calls("get"),
        puts: calls("put") + calls("create") + calls("list"),
        read_bytes: grew("store_read_bytes_total"),
        written_bytes: grew("store_written_bytes_total"),
    })
}

/// Adds up the lines of one series, in Prometheus's text format.
fn sum(pages: &str, series: &str) -> u64 {
    let start = format!("cellsync_{series} ");
    pages.lines().filter_map(|line| line.strip_prefix(&start)?.parse::<u64>().ok()).sum()
}
