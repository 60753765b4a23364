//! The tablet: this program again, which takes one line of JSON at a time. Linux only.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use cellsync::{Capture, Device, Options};
use cellsync_fleet::data::Vectors;
use cellsync_fleet::disk_bytes;
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::seasons::{Kind, Seasons, rows};
use crate::{K, Plan};

/// Set in the tablet's environment.
pub const ROLE: &str = "CELLSYNC_YEAR_TABLET";
const TIMED_QUERIES: u64 = 3_000;
const CAPTURES_PER_ADD: usize = 50;
const SYNC_LIMIT: Duration = Duration::from_secs(1800);

#[derive(Serialize, Deserialize)]
enum Order {
    Open { dir: PathBuf, url: String, token: String },
    CaptureAndSync(Vec<u64>),
    Measure { week: u64 },
}

/// How the tablet is doing. Traffic is since the last reading.
#[derive(Serialize, Deserialize)]
pub struct Reading {
    count: u64,
    /// The searching thread's processor time, which a busy machine disturbs less than the wall's.
    p50_us: f64,
    p99_us: f64,
    heap_bytes: u64,
    index_bytes: u64,
    capture_bytes: u64,
    received_bytes: u64,
    written_bytes: u64,
}

pub struct Tablet {
    process: Child,
    answers: BufReader<ChildStdout>,
}

impl Tablet {
    pub fn start(dir: &Path, url: &str, token: &str) -> Result<Tablet> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).env(ROLE, "1");
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(process.stdout.take().context("it has no output")?);
        let mut tablet = Tablet { process, answers };
        tablet.ask::<()>(&Order::Open { dir: dir.into(), url: url.into(), token: token.into() })?;
        Ok(tablet)
    }

    pub fn capture_and_sync(&mut self, rows: &[u64]) -> Result<()> {
        self.ask(&Order::CaptureAndSync(rows.into()))
    }

    /// The rows that it found for the week's queries straight away, and a reading once it is idle.
    pub fn measure(&mut self, week: u64) -> Result<(Vec<Vec<u64>>, Reading)> {
        self.ask(&Order::Measure { week })
    }

    fn ask<T: DeserializeOwned>(&mut self, order: &Order) -> Result<T> {
        let orders = self.process.stdin.as_mut().context("it has no input")?;
        writeln!(orders, "{}", serde_json::to_string(order)?)?;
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

/// Follows orders until there are no more.
pub fn serve(plan: &Plan, seasons: &Seasons) -> Result<()> {
    let mut orders = std::io::stdin().lines().map(|line| anyhow::Ok(serde_json::from_str(&line?)?));
    let Some(Order::Open { dir, url, token }) = orders.next().transpose()? else { return Ok(()) };
    let own_heap_bytes = heap_bytes()?;
    let mut options = Options { auto_sync: false, ..Options::synced(url, token) };
    options.tuning.retention = plan.shorten(options.tuning.retention);
    let device = Device::open(&dir, options)?;
    println!("null");

    let mut traffic = (0, 0);
    for order in orders {
        match order? {
            Order::Open { .. } => anyhow::bail!("the tablet is open already"),
            Order::CaptureAndSync(rows) => {
                for rows in rows.chunks(CAPTURES_PER_ADD) {
                    let made =
                        Vec::from_iter(rows.iter().map(|&row| (row.to_string(), seasons.row(row))));
                    let captures = made
                        .iter()
                        .map(|(key, vector)| Capture { key: Some(key), ..Capture::new(vector) });
                    device.add(&Vec::from_iter(captures))?;
                }
                device.sync(SYNC_LIMIT)?;
                println!("null");
            }
            Order::Measure { week } => {
                let queries = rows(Kind::Query, week, 0..plan.queries);
                let hits = queries
                    .map(|row| found_rows(&device, &seasons.row(row)))
                    .collect::<Result<Vec<_>>>()?;
                while device.status()?.busy {
                    std::thread::sleep(Duration::from_millis(50));
                }
                let (times_us, status) =
                    (search_times_us(&device, seasons, week)?, device.status()?);
                // What it passed to the kernel, less its uploads. That holds for a folder in memory too.
                let written_bytes =
                    figure("/proc/self/io", "wchar:")?.saturating_sub(status.sent_bytes);
                let before =
                    std::mem::replace(&mut traffic, (status.received_bytes, written_bytes));
                let reading = Reading {
                    count: status.count,
                    p50_us: times_us[times_us.len() / 2],
                    p99_us: times_us[times_us.len() * 99 / 100],
                    heap_bytes: heap_bytes()?.saturating_sub(own_heap_bytes),
                    index_bytes: disk_bytes(&dir.join("index")),
                    capture_bytes: disk_bytes(&dir.join("captures")),
                    received_bytes: traffic.0 - before.0,
                    written_bytes: traffic.1.saturating_sub(before.1),
                };
                println!("{}", serde_json::to_string(&(hits, reading))?);
            }
        }
    }
    Ok(())
}

fn found_rows(device: &Device, query: &[f32]) -> Result<Vec<u64>> {
    let hits = device.search(query, K)?.hits;
    hits.iter().map(|hit| Ok(hit.id.trim_start_matches("tablet/").parse()?)).collect()
}

/// Rising.
fn search_times_us(device: &Device, seasons: &Seasons, week: u64) -> Result<Vec<f64>> {
    let mut times = Vec::new();
    for query in rows(Kind::Query, week, 0..TIMED_QUERIES).map(|row| seasons.row(row)) {
        let started = clock_gettime(ClockId::ThreadCPUTime);
        device.search(&query, K)?;
        let took = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - started)?;
        times.push(took.as_secs_f64() * 1e6);
    }
    times.sort_by(f64::total_cmp);
    Ok(times)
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
