//! What the nodes spend on a piece of work, by their own metrics.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;

use super::results::Work;
use crate::harness::{Clock, Cloud, Metrics};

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
            peak = cloud.metrics()?.heap_bytes.max(peak);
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
    let (took, Metrics { gets, puts, read_bytes, written_bytes, .. }) =
        (took?, cloud.metrics()?.since(before));
    Ok(Work {
        name: name.to_owned(),
        took,
        heap_bytes: heap_bytes?,
        gets,
        puts,
        read_bytes,
        written_bytes,
    })
}
