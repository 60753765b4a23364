//! A tablet in a process of its own, so that its memory, writes and processor time can be read.
//! It is this program again, which takes one line of JSON at a time. Linux only.

mod disk_group;
mod process;
mod technician;

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

pub use self::disk_group::DiskGroup;
pub use self::process::{answer, serve, settle};
pub use self::technician::{Question, Timed};
use crate::data::Vectors;
use crate::harness::{Confinement, MemoryCap, allowed_cores};
use crate::trials::cloud::LocalCloud;

const CORES: usize = 4;
/// Few enough that they add nothing to speak of to the tablet's heap.
const QUERIES_PER_REQUEST: usize = 100;

#[derive(Serialize, Deserialize)]
enum Request {
    Open(Opening),
    Add(Vec<(String, Vec<f32>)>),
    Sync,
    Seed(PathBuf),
    Search(Vec<Vec<f32>>),
    /// Adds to the questions that the technician goes round.
    Learn(Vec<Question>),
    /// Has the technician ask one after each such gap, until the next [`Request::Collect`].
    Ask(Duration),
    Collect,
    Settle,
}

/// What a tablet is opened with.
#[derive(Clone, Serialize, Deserialize)]
pub struct Opening {
    pub dir: PathBuf,
    pub cloud: Vec<String>,
    pub token: Option<String>,
    pub retention: Duration,
    pub seed: Option<PathBuf>,
    /// Where the technician finds how many requests the disk has had.
    pub disk_counter: Option<PathBuf>,
}

impl Opening {
    /// Enrolls a tablet that lives in `dir`.
    pub fn enroll(cloud: &LocalCloud, name: &str, dir: &Path) -> Result<Opening> {
        let cellsync::Options { cloud, token, tuning, .. } = cloud.enroll(name)?;
        let (dir, retention) = (dir.into(), tuning.retention);
        Ok(Opening { dir, cloud, token, retention, seed: None, disk_counter: None })
    }
}

/// What a tablet is held to, besides its cores.
#[derive(Default)]
pub struct Limits {
    pub memory: Option<MemoryCap>,
    pub disk: Option<DiskGroup>,
}

/// What one search gave.
#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub rows: Vec<u64>,
    /// The searching thread's processor time, which a busy machine disturbs less than the wall's.
    pub time: Duration,
}

/// An idle tablet, and what it has used since the last reading.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reading {
    pub count: u64,
    /// The whole process's anonymous memory.
    pub heap_bytes: u64,
    pub peak_heap_bytes: u64,
    pub index_bytes: u64,
    pub capture_bytes: u64,
    /// The address space that its index's files take.
    pub mapped_bytes: u64,
    pub received_bytes: u64,
    pub written_bytes: u64,
    /// It leaves out the technician's searches.
    pub processor_s: f64,
}

pub struct Tablet {
    process: Child,
    answers: BufReader<ChildStdout>,
    /// These are removed once the process has ended.
    _held: (Confinement, Option<DiskGroup>),
    folder: Option<TempDir>,
}

/// An empty folder for a tablet.
pub fn folder() -> Result<TempDir> {
    Ok(tempfile::Builder::new().prefix("cellsync-tablet-").tempdir()?)
}

impl Tablet {
    /// Enrolls one, and downloads the region.
    pub fn start(cloud: &LocalCloud, name: &str, retention: Duration) -> Result<Tablet> {
        let folder = folder()?;
        let opening = Opening { retention, ..Opening::enroll(cloud, name, folder.path())? };
        let mut tablet = Tablet::open(opening, Limits::default())?;
        tablet.folder = Some(folder);
        tablet.sync()?;
        Ok(tablet)
    }

    pub fn open(opening: Opening, Limits { memory, disk }: Limits) -> Result<Tablet> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("tablet").stdin(Stdio::piped()).stdout(Stdio::piped());
        let confinement = Confinement { cores: some_cores()?, memory };
        let mut process = confinement.spawn(&mut command)?;
        let disk_counter = disk.as_ref().map(|disk| disk.admit(process.id())).transpose()?;
        let answers = BufReader::new(process.stdout.take().context("it has no output")?);
        let mut tablet = Tablet { process, answers, _held: (confinement, disk), folder: None };
        tablet.ask::<()>(&Request::Open(Opening { disk_counter, ..opening }))?;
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

    /// Installs a bundle while it is open.
    pub fn seed(&mut self, bundle: &Path) -> Result<()> {
        self.ask(&Request::Seed(bundle.into()))
    }

    pub fn search(&mut self, vectors: &dyn Vectors, queries: &[u64]) -> Result<Vec<Answer>> {
        let mut answers = Vec::new();
        for queries in queries.chunks(QUERIES_PER_REQUEST) {
            let request = Request::Search(queries.iter().map(|&row| vectors.row(row)).collect());
            answers.extend(self.ask::<Vec<Answer>>(&request)?);
        }
        Ok(answers)
    }

    /// Gives its technician the questions to go round.
    pub fn learn(&mut self, questions: &[Question]) -> Result<()> {
        let mut some = questions.chunks(QUERIES_PER_REQUEST);
        some.try_for_each(|some| self.ask(&Request::Learn(some.to_vec())))
    }

    /// Has its technician ask the next question after each `gap`, for as long as `work` lasts.
    pub fn searching<T>(
        &mut self,
        gap: Duration,
        work: impl FnOnce(&mut Tablet) -> Result<T>,
    ) -> Result<(T, Vec<Timed>)> {
        self.ask::<()>(&Request::Ask(gap))?;
        Ok((work(self)?, self.ask(&Request::Collect)?))
    }

    /// [`Tablet::searching`] with nothing else to do.
    pub fn search_for(&mut self, gap: Duration, time: Duration) -> Result<Vec<Timed>> {
        self.ask::<()>(&Request::Ask(gap))?;
        std::thread::sleep(time);
        self.ask(&Request::Collect)
    }

    /// Waits for the end of its upkeep.
    pub fn settle(&mut self) -> Result<Reading> {
        self.ask(&Request::Settle)
    }

    /// Ends the process as a crash would.
    pub fn kill(mut self) -> Result<()> {
        Ok(self.process.kill()?)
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

/// A device has threads for the cores that it may use, and each thread has a heap of its own.
fn some_cores() -> Result<Vec<usize>> {
    let cores = allowed_cores()?;
    // Tablets that run side by side should seldom share them.
    let first = u16::from_le_bytes(cellsync_host::Host::real().random());
    Ok(cores.iter().copied().cycle().skip(first.into()).take(CORES).collect())
}
