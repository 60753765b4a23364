//! A command's surroundings: its runtime, its signals, and the secrets in its environment.

use std::env::{self, VarError};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cellsync_host::Host;
use cellsync_server::Key;
use tokio::runtime::Builder;

use crate::console::{note, start_logging};

/// The variable that holds the cloud's admin key.
pub const ADMIN_KEY: &str = "CELLSYNC_ADMIN_KEY";

/// Everything confirmed is durable already, so an exit needn't wait long for background work.
const EXIT_GRACE: Duration = Duration::from_secs(1);

/// Runs a program's work with logging, and reports its error.
pub fn run_main(work: impl FnOnce() -> Result<()>) -> ExitCode {
    let logs = start_logging();
    let outcome = work();
    drop(logs);
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            note(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

/// Runs a command to its end.
pub fn run(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on(Builder::new_multi_thread(), command)
}

/// [`run`] with no workers, for a command whose work has threads of its own.
pub fn run_alone(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on(Builder::new_current_thread(), command)
}

fn run_on(mut builder: Builder, command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = builder.enable_all().build()?;
    let outcome = runtime.block_on(command);
    runtime.shutdown_timeout(EXIT_GRACE);
    outcome
}

/// Resolves at the first SIGTERM or SIGINT after this call.
#[cfg(unix)]
pub fn termination() -> Result<impl Future<Output = ()> + Send + 'static> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Resolves at the first Ctrl-C or Ctrl-Break after this call. Closing the console is a kill.
#[cfg(windows)]
pub fn termination() -> Result<impl Future<Output = ()> + Send + 'static> {
    let mut ctrl_c = tokio::signal::windows::ctrl_c()?;
    let mut ctrl_break = tokio::signal::windows::ctrl_break()?;
    Ok(async move {
        tokio::select! {
            _ = ctrl_c.recv() => {}
            _ = ctrl_break.recv() => {}
        }
    })
}

/// Drops `work` at a SIGTERM or SIGINT, so that it removes its temporary files.
pub async fn interruptible<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let terminated = termination()?;
    tokio::select! {
        outcome = work => outcome,
        () = terminated => bail!("interrupted"),
    }
}

/// A secret from the environment, where other users can't see it as they can an argument. An empty
/// one counts as not given.
pub fn secret(variable: &str) -> Result<Option<String>> {
    match env::var(variable) {
        Ok(text) => Ok(Some(text).filter(|text| !text.trim().is_empty())),
        Err(VarError::NotPresent) => Ok(None),
        Err(VarError::NotUnicode(_)) => bail!("{variable} is not UTF-8"),
    }
}

/// The key in `variable`, or else the one in `file`, which is generated if it isn't there.
pub fn given_or_saved_key(variable: &'static str, file: &Path) -> Result<Key> {
    if let Some(text) = secret(variable)? {
        return text.parse().context(variable);
    }
    let key = Key::load_or_create(&Host::real(), file)?;
    note(format_args!("{variable} is not set, so the key is the one in {}", file.display()));
    Ok(key)
}

/// A whole file's bytes. An error names the file.
pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}
