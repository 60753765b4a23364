//! The tablet's own side of its requests.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cellsync::{Capture, Device, Found, Options, SyncOptions};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use super::technician::{SEARCH_THREADS, Technician};
use super::{Answer, Opening, Reading, Request};
use crate::disk_bytes;
use crate::trials::TOP;

const LOOK_EVERY: Duration = Duration::from_millis(20);

static PEAK_HEAP_BYTES: AtomicU64 = AtomicU64::new(0);

/// Follows requests until there are no more.
pub fn serve() -> Result<()> {
    let mut requests =
        std::io::stdin().lines().map(|line| anyhow::Ok(serde_json::from_str(&line?)?));
    let Some(Request::Open(opening)) = requests.next().transpose()? else {
        bail!("a tablet must be opened first");
    };
    let Opening { dir, cloud, token, retention, seed, disk_counter } = opening;
    let mut options = Options { cloud, token, seed, auto_sync: false, ..Options::default() };
    options.tuning.retention = retention;
    std::thread::spawn(|| {
        while let Ok(bytes) = heap_bytes() {
            PEAK_HEAP_BYTES.fetch_max(bytes, Ordering::Relaxed);
            std::thread::sleep(LOOK_EVERY);
        }
    });
    let device = Arc::new(Device::open(&dir, options)?);
    let technician = Technician::start(device.clone(), disk_counter)?;
    let mut last = Reading::default();
    reply(())?;

    for request in requests {
        match request? {
            Request::Open { .. } => bail!("the tablet is open already"),
            Request::Add(captures) => {
                let captures = captures
                    .iter()
                    .map(|(key, vector)| Capture { key: Some(key), ..Capture::new(vector) });
                reply(device.add(&Vec::from_iter(captures)).map(drop)?)?;
            }
            Request::Sync => reply(device.sync_with(SyncOptions::default()).map(drop)?)?,
            Request::Seed(bundle) => reply(device.seed(bundle).map(drop)?)?,
            Request::Search(queries) => {
                let answers = queries.iter().map(|query| answer(&device, query));
                reply(answers.collect::<Result<Vec<_>>>()?)?;
            }
            Request::Learn(questions) => reply(technician.learn(questions)?)?,
            Request::Ask(gap) => reply(technician.ask_every(gap)?)?,
            Request::Collect => reply(technician.collect()?)?,
            Request::Settle => {
                settle(&device)?;
                let now = read(&device, &dir)?;
                let before = std::mem::replace(&mut last, now);
                reply(Reading {
                    received_bytes: now.received_bytes - before.received_bytes,
                    written_bytes: now.written_bytes.saturating_sub(before.written_bytes),
                    processor_s: now.processor_s - before.processor_s,
                    ..now
                })?;
            }
        }
    }
    device.close();
    Ok(())
}

fn reply(answer: impl Serialize) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string(&answer)?)?)
}

/// Waits for the end of a device's upkeep.
pub fn settle(device: &Device) -> Result<()> {
    while device.status()?.busy {
        std::thread::sleep(LOOK_EVERY);
    }
    Ok(())
}

pub fn answer(device: &Device, query: &[f32]) -> Result<Answer> {
    let started = clock_gettime(ClockId::ThreadCPUTime);
    let found = device.search(query, TOP)?;
    let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - started)?;
    Ok(Answer { rows: rows_of(&found)?, time })
}

pub(super) fn rows_of(found: &Found) -> Result<Vec<u64>> {
    // A capture's id is its key after the tablet's name.
    let rows = found.hits.iter().map(|hit| hit.id.rsplit('/').next()?.parse().ok());
    rows.collect::<Option<_>>().context("a hit has an unknown id")
}

/// A reading whose sums run from the start of the process.
fn read(device: &Device, dir: &Path) -> Result<Reading> {
    let (status, heap_bytes) = (device.status()?, heap_bytes()?);
    let processor_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    Ok(Reading {
        count: status.count,
        heap_bytes,
        peak_heap_bytes: PEAK_HEAP_BYTES.swap(0, Ordering::Relaxed).max(heap_bytes),
        index_bytes: disk_bytes(&dir.join("index")),
        capture_bytes: disk_bytes(&dir.join("captures")),
        mapped_bytes: mapped_bytes(&dir.join("index"))?,
        received_bytes: status.received_bytes,
        // What it passed to the kernel, less its uploads. That holds for a folder in memory too.
        written_bytes: figure("/proc/self/io", "wchar:")?.saturating_sub(status.sent_bytes),
        processor_s: processor_time.saturating_sub(searching_time()?).as_secs_f64(),
    })
}

/// The processor time of the technician's thread, and of those that help a search.
fn searching_time() -> Result<Duration> {
    let nanoseconds = |thread: std::fs::DirEntry| {
        let read = |name| std::fs::read_to_string(thread.path().join(name)).ok();
        read("comm").filter(|name| name.trim() == SEARCH_THREADS)?;
        read("schedstat")?.split(' ').next()?.parse::<u64>().ok()
    };
    let threads = std::fs::read_dir("/proc/self/task")?.flatten();
    Ok(Duration::from_nanos(threads.filter_map(nanoseconds).sum()))
}

/// The address space that the files under a folder take.
fn mapped_bytes(dir: &Path) -> Result<u64> {
    let (maps, dir) = (std::fs::read_to_string("/proc/self/maps")?, std::path::absolute(dir)?);
    let len = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(u64::from_str_radix(end, 16).ok()? - u64::from_str_radix(start, 16).ok()?)
    };
    Ok(maps.lines().filter(|line| line.contains(&*dir.to_string_lossy())).filter_map(len).sum())
}

fn heap_bytes() -> Result<u64> {
    Ok(figure("/proc/self/status", "RssAnon:")? * 1024)
}

/// The number after `label` in one of the kernel's files.
fn figure(path: &str, label: &str) -> Result<u64> {
    let text = std::fs::read_to_string(path)?;
    let mut words = text.split_whitespace().skip_while(|&word| word != label);
    Ok(words.nth(1).with_context(|| format!("{path} has no {label}"))?.parse()?)
}
