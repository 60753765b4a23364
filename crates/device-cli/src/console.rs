//! What a command shows: results, notes, logs and progress.

use std::env;
use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// The variable that selects what is logged.
pub const LOG_FILTER: &str = "CELLSYNC_LOG";

const REDRAW_EVERY: Duration = Duration::from_millis(250);
const LINE_EVERY: Duration = Duration::from_secs(2);
const QUEUED_LOG_LINES: usize = 1024;
const CLEAR_LINE: &str = "\r\x1b[K";

/// Writes a line of the result.
pub fn print(line: impl Display) -> Result<()> {
    writeln!(io::stdout(), "{line}").context("cannot write to stdout")
}

/// Writes the result as JSON.
pub fn print_json(result: &impl Serialize) -> Result<()> {
    print(escape_controls(&serde_json::to_string_pretty(result)?))
}

/// The same JSON, without the control characters that JSON allows and a terminal would obey.
pub fn escape_controls(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        match character {
            '\u{7f}'..='\u{9f}' => escaped += &format!("\\u{:04x}", u32::from(character)),
            _ => escaped.push(character),
        }
    }
    escaped
}

/// A number or an enum, as the API spells it.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().replace('"', "")
}

/// The enum that the API spells so.
pub fn parse_word<T: DeserializeOwned>(word: &str) -> serde_json::Result<T> {
    serde_json::from_value(word.into())
}

/// Writes a line for people. A closed stderr is no reason to stop.
pub fn note(line: impl Display) {
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

/// Logs what `CELLSYNC_LOG` selects, as JSON if `CELLSYNC_LOG_FORMAT` is `json`.
/// The lines go through a queue that drops them when full, so a stderr that nobody reads can't
/// stall a server. Dropping the result flushes it.
pub fn start_logging() -> WorkerGuard {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LOG_LINES);
    let (writer, guard) = queue.finish(io::stderr());
    let filter = EnvFilter::try_from_env(LOG_FILTER);
    // The verifier logs each refused certificate, which its caller reports too.
    let usual = "warn,cellsync=info,rustls_platform_verifier=off";
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| usual.into()))
        .with_writer(writer)
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    // Off by default, as a person usually reads the output. It gives a form that programs can
    // parse, which is no gain to measure. Turn it on for a log collector. It has no journal entry.
    if env::var("CELLSYNC_LOG_FORMAT").is_ok_and(|format| format == "json") {
        logs.json().init();
    } else {
        logs.init();
    }
    guard
}

/// Shows that work is going on until it is dropped: in place on a terminal, and else line by line.
pub struct Progress {
    done: Arc<AtomicU64>,
    stop: mpsc::Sender<()>,
    ticker: Option<JoinHandle<()>>,
}

impl Progress {
    /// For work that can't be counted.
    pub fn waiting(task: &'static str) -> Progress {
        Progress::start(move |_| task.into())
    }

    /// For work that is counted in `unit`s.
    pub fn counting(task: &'static str, unit: &'static str, total: Option<u64>) -> Progress {
        Progress::start(move |done| match total {
            Some(total) => {
                format!("{task}: {done} of {total} {unit} ({}%)", 100 * done / total.max(1))
            }
            None => format!("{task}: {done} {unit}"),
        })
    }

    fn start(describe: impl Fn(u64) -> String + Send + 'static) -> Progress {
        let (stop, stopped) = mpsc::channel();
        let done = Arc::<AtomicU64>::default();
        let (counter, began) = (done.clone(), Instant::now());
        let ticker = thread::spawn(move || {
            let line =
                || format!("{}, {} s", describe(counter.load(Relaxed)), began.elapsed().as_secs());
            let tick = |period| stopped.recv_timeout(period) == Err(RecvTimeoutError::Timeout);
            if io::stderr().is_terminal() {
                while tick(REDRAW_EVERY) {
                    let _ = write!(io::stderr(), "{CLEAR_LINE}{}", line());
                }
                let _ = write!(io::stderr(), "{CLEAR_LINE}");
            } else {
                while tick(LINE_EVERY) {
                    note(line());
                }
            }
        });
        Progress { done, stop, ticker: Some(ticker) }
    }

    /// Counts more work as done.
    pub fn advance(&self, units: u64) {
        self.done.fetch_add(units, Relaxed);
    }

    /// Stops showing the work, and says how much of it was done.
    pub fn finish(self) -> u64 {
        self.done.load(Relaxed)
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        let _ = self.stop.send(());
        let _ = self.ticker.take().map(JoinHandle::join);
    }
}

/// Awaits `work`, and shows `task` meanwhile.
pub async fn waiting<T>(task: &'static str, work: impl Future<Output = T>) -> T {
    let _progress = Progress::waiting(task);
    work.await
}

/// Awaits a check that gives its faults and what it covered, and prints them. Any fault fails it.
pub async fn verifying(check: impl Future<Output = Result<(Vec<String>, String)>>) -> Result<()> {
    let (faults, checked) = waiting("verifying", check).await?;
    faults.iter().try_for_each(print)?;
    ensure!(faults.is_empty(), "faults were found: {}", faults.len());
    print(format_args!("sound: {checked}"))
}

/// Lays out rows under a header, in aligned columns. Devices report some of this text, so control
/// characters are blanked.
pub fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().replace(char::is_control, " ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
