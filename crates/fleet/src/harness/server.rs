//! A `cellsync` process that serves HTTP, and can be killed, paused and started again.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpSocket;

use super::Endpoint;
use super::confinement::{Confinement, Footprint};

const START_LIMIT: Duration = Duration::from_secs(120);
const LOG_LINES_SHOWN: usize = 12;

pub struct Server {
    pub endpoint: Endpoint,
    /// Bound, but never listening: it keeps the port ours while the process is down.
    _reservation: TcpSocket,
    command: Mutex<Command>,
    confinement: Confinement,
    log: PathBuf,
    child: Mutex<Option<Child>>,
}

impl Server {
    /// Completes `command` with a `--listen` address. Its output is appended to `log`.
    pub fn new(
        mut command: Command,
        confinement: Confinement,
        log: PathBuf,
        tls: bool,
    ) -> Result<Server> {
        let reservation = TcpSocket::new_v4()?;
        reservation.set_reuseaddr(true)?;
        reservation.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = reservation.local_addr()?;
        let output = File::options().create(true).append(true).open(&log)?;
        command.args(["--listen", &address.to_string()]);
        if tls {
            command.args(["--tls-name", "localhost"]);
        }
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let (command, child) = (Mutex::new(command), Mutex::new(None));
        let endpoint = Endpoint::new(address, tls);
        Ok(Server { endpoint, _reservation: reservation, command, confinement, log, child })
    }

    /// Starts the process, and waits until it says that it is ready.
    pub fn start(&self) -> Result<()> {
        let started = Instant::now();
        *self.child.lock() = Some(self.confinement.spawn(&mut self.command.lock())?);
        while !self.endpoint.is_ready() {
            self.check_alive()?;
            if started.elapsed() > START_LIMIT {
                bail!("a process wasn't ready after {START_LIMIT:?}{}", self.log_tail());
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    /// Fails if the process has ended of its own accord.
    pub fn check_alive(&self) -> Result<()> {
        match self.child.lock().as_mut().map(Child::try_wait).transpose()?.flatten() {
            Some(status) => bail!("a process ended by itself, with {status}{}", self.log_tail()),
            None => Ok(()),
        }
    }

    /// Ends the process as a crash would.
    pub fn kill(&self) {
        if let Some(mut child) = self.child.lock().take() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }

    /// Ends the process for good.
    pub fn retire(&self) {
        self.kill();
        self.confinement.memory.iter().for_each(|cap| cap.release());
    }

    /// Stops the process where it is. Its connections stay open and say nothing.
    pub fn freeze(&self) -> Result<()> {
        self.signal(Signal::STOP)
    }

    /// Freezes the process for a while.
    pub fn pause(&self, time: Duration) -> Result<()> {
        self.freeze()?;
        std::thread::sleep(time);
        self.signal(Signal::CONT)
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.child.lock().as_ref().map(Pid::from_child).context("it isn't running")?;
        Ok(kill_process(pid, signal)?)
    }

    pub fn footprint(&self) -> Option<Footprint> {
        Footprint::of(self.child.lock().as_ref()?.id())
    }

    /// Its process's id, while it runs.
    pub fn id(&self) -> Option<u32> {
        self.child.lock().as_ref().map(Child::id)
    }

    fn log_tail(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
        format!(". {} ends:\n  {tail}", self.log.display())
    }
}
