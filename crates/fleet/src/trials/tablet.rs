//! A tablet in a process of its own, so that its memory, writes and processor time can be read.
//! It is this program again, which takes one line of JSON at a time. Linux only.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::data::Vectors;
use crate::disk_bytes;
use anyhow::{Context, Result, bail};
use cellsync::{Capture, Device, Options, SyncOptions};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::trials::TOP;
use crate::trials::cloud::LocalCloud;

const CORES: usize = 4;
/// Few enough that they add nothing to speak of to the tablet's heap.
const QUERIES_PER_REQUEST: usize = 100;
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
enum Request {
    Open { dir: PathBuf, cloud: Vec<String>, token: Option<String>, retention: Duration },
    Add(Vec<(String, Vec<f32>)>),
    Sync,
    Search(Vec<Vec<f32>>),
    Settle,
}

/// What one search gave.
#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub rows: Vec<u64>,
    /// The searching thread's processor time, which a busy machine disturbs less than the wall's.
    pub time: Duration,
}

/// An idle tablet, and what it has used since the last reading.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    pub count: u64,
    /// The whole process's anonymous memory.
    pub heap_bytes: u64,
    pub peak_heap_bytes: u64,
    pub index_bytes: u64,
    pub capture_bytes: u64,
    pub received_bytes: u64,
    pub written_bytes: u64,
    pub processor_s: f64,
}

pub struct Tablet {
    process: Child,
    answers: BufReader<ChildStdout>,
    folder: TempDir,
}

impl Tablet {
    /// Enrolls one, and downloads the region.
    pub fn start(cloud: &LocalCloud, name: &str, retention: Duration) -> Result<Tablet> {
        let folder = tempfile::Builder::new().prefix("cellsync-tablet-").tempdir()?;
        let mut command = Command::new(std::env::current_exe()?);
        let mut process =
            command.arg("tablet").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(process.stdout.take().context("it has no output")?);
        let mut tablet = Tablet { process, answers, folder };
        let (dir, Options { cloud, token, .. }) =
            (tablet.folder.path().into(), cloud.enroll(name)?);
        tablet.ask::<()>(&Request::Open { dir, cloud, token, retention })?;
        tablet.sync()?;
        Ok(tablet)
    }

    /// Adds `rows` as captures, `per_add` at a time.
    pub fn capture(&mut self, vectors: &dyn Vectors, rows: &[u64], per_add: usize) -> Result<()> {
        let capture = |&row: &u64| (row.to_string(), vectors.row(row));
        let mut adds = rows.chunks(per_add);
        adds.try_for_each(|rows| self.ask(&Request::Add(rows.iter().map(capture).collect())))
    }

    pub fn sync(&mut self) -> Result<()> {
        self.ask(&Request::Sync)
    }

    pub fn search(&mut self, vectors: &dyn Vectors, queries: &[u64]) -> Result<Vec<Answer>> {
        let mut answers = Vec::new();
        for queries in queries.chunks(QUERIES_PER_REQUEST) {
            let request = Request::Search(queries.iter().map(|&row| vectors.row(row)).collect());
            answers.extend(self.ask::<Vec<Answer>>(&request)?);
        }
        Ok(answers)
    }

    /// Waits for the end of its upkeep.
    pub fn settle(&mut self) -> Result<Reading> {
        self.ask(&Request::Settle)
    }

    fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<T> {
        let requests = self.process.stdin.as_mut().context("it has no input")?;
        writeln!(requests, "{}", serde_json::to_string(request)?)?;
        let mut answer = String::new();
        self.answers.read_line(&mut answer)?;
        serde_json::from_str(&answer).context("the tablet has failed")
    }
}

impl Drop for Tablet {
    fn drop(&mut self) {
        // This closes its input, which ends it.
        self.process.wait().ok();
    }
}

static PEAK_HEAP_BYTES: AtomicU64 = AtomicU64::new(0);

/// Follows requests until there are no more.
pub fn serve() -> Result<()> {
    let mut requests =
        std::io::stdin().lines().map(|line| anyhow::Ok(serde_json::from_str(&line?)?));
    let Some(Request::Open { dir, cloud, token, retention }) = requests.next().transpose()? else {
        bail!("a tablet must be opened first");
    };
    let mut options = Options { cloud, token, auto_sync: false, ..Options::default() };
    options.tuning.retention = retention;
    keep_to_a_tablets_cores()?;
    let device = Device::open(&dir, options)?;
    std::thread::spawn(|| {
        while let Ok(bytes) = heap_bytes() {
            PEAK_HEAP_BYTES.fetch_max(bytes, Ordering::Relaxed);
            std::thread::sleep(LOOK_EVERY);
        }
    });
    let mut last = read(&device, &dir)?;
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
            Request::Search(queries) => {
                let answers = queries.iter().map(|query| answer(&device, query));
                reply(answers.collect::<Result<Vec<_>>>()?)?;
            }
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
    Ok(())
}

/// A device has threads for the cores that it may use, and each thread has a heap of its own.
fn keep_to_a_tablets_cores() -> Result<()> {
    let (allowed, mut kept) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    // Tablets that run side by side should seldom share them.
    let from_any = cores.iter().cycle().skip(std::process::id() as usize % cores.len());
    from_any.take(CORES).for_each(|&core| kept.set(core));
    Ok(sched_setaffinity(None, &kept)?)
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
    let hits = device.search(query, TOP)?.hits;
    let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - started)?;
    // A capture's id is its key after the tablet's name.
    let rows = hits.iter().map(|hit| hit.id.rsplit('/').next()?.parse().ok());
    Ok(Answer { rows: rows.collect::<Option<_>>().context("a hit has an unknown id")?, time })
}

/// A reading whose sums run from the start of the process.
fn read(device: &Device, dir: &Path) -> Result<Reading> {
    let (status, heap_bytes) = (device.status()?, heap_bytes()?);
    Ok(Reading {
        count: status.count,
        heap_bytes,
        peak_heap_bytes: PEAK_HEAP_BYTES.swap(0, Ordering::Relaxed).max(heap_bytes),
        index_bytes: disk_bytes(&dir.join("index")),
        capture_bytes: disk_bytes(&dir.join("captures")),
        received_bytes: status.received_bytes,
        // What it passed to the kernel, less its uploads. That holds for a folder in memory too.
        written_bytes: figure("/proc/self/io", "wchar:")?.saturating_sub(status.sent_bytes),
        processor_s: Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?.as_secs_f64(),
    })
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
