//! The threads that light clients run on.
//!
//! A client's work comes in steps of some microseconds, each of which wakes another of its tasks. A
//! runtime that shares work would wake another thread for most of them, which costs more than the step.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// So many clients keep a thread about a sixth busy, which leaves room for their handshakes when
/// they all reconnect.
const CLIENTS_PER_SHARD: usize = 500;
/// A thread wakes at most this often, since waking costs more than most steps.
const TICK: Duration = Duration::from_millis(10);

fn wait_for_tick() {
    thread_local!(static WOKE: Cell<Instant> = Cell::new(Instant::now()));
    std::thread::sleep(TICK.saturating_sub(WOKE.get().elapsed()));
    WOKE.set(Instant::now());
}

/// Runtimes of one thread each. Their tasks end when this is dropped.
#[derive(Default)]
pub struct Shards(Vec<(Handle, oneshot::Sender<()>)>);

impl Shards {
    pub fn for_clients(clients: usize) -> io::Result<Shards> {
        let start = |_| {
            let runtime =
                Builder::new_current_thread().enable_all().on_thread_park(wait_for_tick).build()?;
            let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
            std::thread::Builder::new().name("clients".into()).spawn(move || {
                // A tablet logs each cut, and thousands of them would bury the progress lines.
                let _quiet =
                    tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
                runtime.block_on(stopped)
            })?;
            Ok((handle, stop))
        };
        (0..clients.div_ceil(CLIENTS_PER_SHARD)).map(start).collect::<io::Result<_>>().map(Shards)
    }

    /// The runtime of the client with this number.
    pub fn of(&self, client: usize) -> &Handle {
        &self.0[client % self.0.len()].0
    }

    pub fn all(&self) -> impl Iterator<Item = &Handle> {
        self.0.iter().map(|(handle, _)| handle)
    }
}
