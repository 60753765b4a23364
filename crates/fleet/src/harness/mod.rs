//! The real processes that a workload drives, and the folder that they live in.

mod client;
mod cloud;
mod confinement;
mod endpoint;
mod meeting;
mod metrics;
mod recorder;
mod search_reads;
mod server;
mod stand_in;
mod tablet;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::flags::Deployment;
use crate::history::Time;
pub use client::{Client, Cursor};
pub use cloud::{Cloud, Node, in_order_for};
pub use confinement::{Confinement, Footprint, MemoryCap, allowed_cores, disk_bytes};
pub use endpoint::Endpoint;
pub use meeting::Meeting;
pub use metrics::Metrics;
pub use recorder::Recorder;
pub use search_reads::pages_read_by_searches;
use server::Server;
pub use stand_in::StandIn;
pub use tablet::{Tablet, TabletProcess};

/// Tells the time since a run began.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    pub began: SystemTime,
}

impl Clock {
    pub fn now(&self) -> Time {
        self.origin.elapsed()
    }

    pub fn sleep_until(&self, moment: Time) {
        std::thread::sleep(moment.saturating_sub(self.now()));
    }
}

/// Owns a run's processes and files, and clears them away however the run ends.
pub struct Harness {
    pub clock: Clock,
    pub runtime: Runtime,
    pub deployment: Deployment,
    resources: Arc<Resources>,
}

struct Resources {
    folder: PathBuf,
    temporary: bool,
    servers: Mutex<Vec<Arc<Server>>>,
}

impl Harness {
    /// Does `work` on a new harness. A process that ended by itself explains a failure best.
    pub fn run<T>(deployment: &Deployment, work: impl FnOnce(&Harness) -> Result<T>) -> Result<T> {
        let harness = Harness::new(deployment)?;
        let outcome = work(&harness);
        harness.shut_down().and(outcome)
    }

    pub fn new(deployment: &Deployment) -> Result<Harness> {
        // Links and light clients take thousands of sockets. Small runs do without.
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).ok();
        let folder = match &deployment.dir {
            Some(dir) => {
                let listing = fs::create_dir_all(dir).and_then(|()| fs::read_dir(dir));
                let mut files = listing.with_context(|| format!("can't use {}", dir.display()))?;
                ensure!(files.next().is_none(), "{} is not empty", dir.display());
                dir.clone()
            }
            None => tempfile::Builder::new().prefix("cellsync-fleet-").tempdir()?.keep(),
        };
        let temporary = deployment.dir.is_none();
        let resources = Arc::new(Resources { folder, temporary, servers: Mutex::default() });
        let clock = Clock { origin: Instant::now(), began: SystemTime::now() };
        let harness =
            Harness { clock, runtime: Runtime::new()?, deployment: deployment.clone(), resources };
        for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
            let mut signals = harness.runtime.block_on(async { signal(kind) })?;
            let resources = harness.resources.clone();
            harness.runtime.spawn(async move {
                signals.recv().await;
                resources.clear();
                std::process::exit(128 + kind.as_raw_value());
            });
        }
        Ok(harness)
    }

    pub fn folder(&self) -> &Path {
        &self.resources.folder
    }

    /// Prints a line of progress.
    pub fn log(&self, news: impl std::fmt::Display) {
        eprintln!("{:>7.1} s  {news}", self.clock.now().as_secs_f64());
    }

    /// Announces a long step, with a bar if a terminal is watching.
    pub fn begin(&self, news: impl std::fmt::Display, length: u64) -> ProgressBar {
        self.log(news);
        let style = ProgressStyle::with_template("           {bar:40} {pos}/{len}, {eta} left");
        ProgressBar::new(length).with_style(style.expect("the template is valid"))
    }

    /// Ends every process, and fails if one had ended by itself.
    pub fn shut_down(&self) -> Result<()> {
        let alive = self.check_alive();
        self.resources.clear();
        alive
    }

    /// Fails if a process has ended by itself, which explains a failed call better than the call can.
    pub fn check_alive(&self) -> Result<()> {
        self.resources.servers.lock().iter().try_for_each(|server| server.check_alive())
    }

    /// Prepares cellsync to run `subcommand` as a server.
    fn server(
        &self,
        name: &str,
        subcommand: &str,
        confinement: Confinement,
        configure: impl FnOnce(&mut Command),
    ) -> Result<Arc<Server>> {
        let mut command = self.command(subcommand)?;
        configure(&mut command);
        self.adopt(name, command, confinement, subcommand == "cloud" && self.deployment.tls)
    }

    /// The `subcommand` of the build that is under test.
    fn command(&self, subcommand: &str) -> Result<Command> {
        let Deployment { binary, tablet_binary, .. } = &self.deployment;
        let binary = tablet_binary.as_ref().filter(|_| subcommand == "device").or(binary.as_ref());
        let mut command =
            Command::new(binary.map_or_else(std::env::current_exe, std::path::absolute)?);
        command.arg(subcommand);
        Ok(command)
    }

    /// Starts the [stand-in for S3](crate::bucket). It is always this build's.
    fn start_bucket(&self) -> Result<StandIn> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["fleet", "bucket"]);
        let server = self.adopt("bucket", command, Confinement::default(), false)?;
        server
            .start()
            .map(|()| StandIn { keepers: vec![server.endpoint.clone()], gateways: Vec::new() })
    }

    /// Makes `command` one of the run's servers.
    fn adopt(
        &self,
        name: &str,
        command: Command,
        confinement: Confinement,
        tls: bool,
    ) -> Result<Arc<Server>> {
        let log = self.folder().join(format!("{name}.log"));
        let server = Arc::new(Server::new(command, confinement, log, tls)?);
        self.resources.servers.lock().push(server.clone());
        Ok(server)
    }
}

impl Resources {
    fn clear(&self) {
        self.servers.lock().drain(..).for_each(|server| server.retire());
        if self.temporary {
            fs::remove_dir_all(&self.folder).ok();
        }
    }
}

impl Drop for Harness {
    fn drop(&mut self) {
        self.resources.clear();
    }
}

/// The processor time that this process has used.
pub fn own_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Does blocking `work` on each item, on up to `threads` at once. It starts none after a failure.
pub fn for_each<T: Sync, R: Send>(
    items: &[T],
    threads: usize,
    work: impl Fn(usize, &T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let (next, failed) = (AtomicUsize::new(0), AtomicBool::new(false));
    let results = Mutex::new(Vec::new());
    let worker = || {
        let indexes = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for index in indexes.take_while(|&index| index < items.len() && !failed.load(Relaxed)) {
            let result = work(index, &items[index]);
            failed.fetch_or(result.is_err(), Relaxed);
            results.lock().push((index, result));
        }
    };
    std::thread::scope(|scope| {
        (0..threads.min(items.len())).for_each(|_| drop(scope.spawn(worker)))
    });
    let mut results = results.into_inner();
    results.sort_by_key(|result| result.0);
    results.into_iter().map(|result| result.1).collect()
}
