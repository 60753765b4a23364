//! A sync that Python can watch, cancel and interrupt.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

use std::panic::resume_unwind;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use cellsync::{Progress, Status, SyncOptions};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::callback;
use crate::error::raise;

const LOOK_EVERY: Duration = Duration::from_millis(50);

enum Event {
    Progress(Progress),
    Done(Box<cellsync::Result<Status>>),
}

/// Syncs on another thread. Signals are handled and `progress` is called on this one, so an
/// exception from either stops the sync and reaches the caller.
pub fn sync(
    py: Python<'_>,
    run: impl FnOnce(SyncOptions) -> cellsync::Result<Status> + Send,
    mut options: SyncOptions,
    progress: Option<Bound<'_, PyAny>>,
    cancel: Option<Bound<'_, PyAny>>,
) -> PyResult<Status> {
    // With no queue here, the device keeps only its newest report for a slow `progress`.
    let (sender, mut events) = mpsc::sync_channel(0);
    if progress.is_some() {
        let sender = sender.clone();
        options.watcher = Some(Arc::new(move |now| _ = sender.send(Event::Progress(now))));
    }
    let stop = options.cancel.clone();
    thread::scope(|scope| {
        let worker = scope.spawn(move || _ = sender.send(Event::Done(run(options).into())));
        let mut follow = || loop {
            py.check_signals()?;
            if let Some(event) = &cancel
                && callback::call(&event.getattr("is_set")?, &PyTuple::empty(py))?.is_truthy()?
            {
                stop.cancel();
            }
            let (ended, events) = (worker.is_finished(), &mut events);
            match (py.detach(move || events.recv_timeout(LOOK_EVERY)), &progress) {
                (Ok(Event::Done(outcome)), _) => return outcome.map_err(raise),
                (Ok(Event::Progress(now)), Some(watch)) => callback::report(watch, now)?,
                // It panicked.
                (Err(_), _) if ended => return Err(raise(cellsync::Error::Closed)),
                _ => {}
            }
        };
        let outcome = follow();
        stop.cancel();
        drop(events);
        py.detach(move || worker.join()).unwrap_or_else(|panic| resume_unwind(panic));
        outcome
    })
}
