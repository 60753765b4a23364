//! Watching a sync or a seed, and cancelling a sync.

use std::ffi::c_void;
use std::sync::Arc;

use cellsync::{CancellationToken, Progress, Watcher};

/// How far a sync or a seed has got.
#[repr(C)]
pub struct CellsyncProgress {
    sent_bytes: u64,
    received_bytes: u64,
    /// Local writes that the cloud has yet to confirm.
    pending: u64,
    /// How many records a search covers.
    count: u64,
    /// How many records there will be after the downloads under way.
    target_count: u64,
}

/// Is told of progress until the call that took it returns, with that call's `context`.
/// It must return quickly, and must not throw. NULL stands for no watcher.
pub type CellsyncWatcher = Option<extern "C" fn(context: *mut c_void, progress: CellsyncProgress)>;

pub fn watcher_of(callback: CellsyncWatcher, context: *mut c_void) -> Option<Watcher> {
    // A pointer isn't `Send`, and this one is only ever handed back.
    let (callback, address) = (callback?, context.expose_provenance());
    Some(Arc::new(move |Progress { sent_bytes, received_bytes, pending, count, target_count }| {
        let report = CellsyncProgress { sent_bytes, received_bytes, pending, count, target_count };
        callback(std::ptr::with_exposed_provenance_mut(address), report);
    }))
}

/// Stops a sync from another thread, as when the system ends the app's background time.
#[derive(Default)]
pub struct CellsyncCancellation(pub CancellationToken);

/// Makes a cancellation that is not cancelled yet.
#[unsafe(no_mangle)]
pub extern "C" fn cellsync_cancellation_new() -> *mut CellsyncCancellation {
    Box::into_raw(Box::default())
}

/// Stops every sync that was or will be given this cancellation. NULL is allowed.
#[unsafe(no_mangle)]
pub extern "C" fn cellsync_cancel(cancellation: Option<&CellsyncCancellation>) {
    if let Some(cancellation) = cancellation {
        cancellation.0.cancel();
    }
}

/// Frees a cancellation, which no call may still be using. NULL is allowed.
#[unsafe(no_mangle)]
pub extern "C" fn cellsync_cancellation_free(cancellation: Option<Box<CellsyncCancellation>>) {
    drop(cancellation);
}
