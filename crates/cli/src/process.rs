//! A command's surroundings: its runtime, its signals, and the secrets in its environment.

use std::env::{self, VarError};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cellsync_host::Host;
use cellsync_server::Key;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use crate::console::note;

pub const ADMIN_KEY: &str = "CELLSYNC_ADMIN_KEY";

/// Everything confirmed is durable already, so an exit needn't wait long for background work.
const EXIT_GRACE: Duration = Duration::from_secs(1);

/// Runs a command to its end.
pub fn run(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on(Builder::new_multi_thread(), command)
}

/// The same with no workers, for a command whose work has threads of its own.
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
pub fn termination() -> Result<impl Future<Output = ()> + Send + 'static> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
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

pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}
