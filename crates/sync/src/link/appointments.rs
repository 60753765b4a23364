//! Asking once before an appointment, for a sync that a caller waits for.
//!
//! Nothing calls a device back, so it would otherwise wait for minutes beside nodes that have become
//! idle. One that is still busy answers with the same appointment.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Link;

/// An appointment holds for this long in any case, however often an app syncs.
const BINDING: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Appointments {
    /// When the cloud last gave one, unless that has been waived.
    given: Mutex<Option<Instant>>,
    waived: Notify,
    /// Whether uploads have yet to hear of that.
    has_waiver: AtomicBool,
}

impl Appointments {
    pub fn note(&self) {
        *self.given.lock() = Some(Instant::now());
    }
}

impl Link {
    /// Waives the appointments that the device has now, once they are no longer new.
    pub async fn ask_early(&self) -> Infallible {
        let Appointments { given, waived, has_waiver } = &self.appointments;
        let since = *given.lock();
        if let Some(since) = since {
            sleep_until(since + BINDING).await;
            if given.lock().take().is_some() {
                self.upload_urls.lock().end_rests();
                self.download_urls.lock().end_rests();
                has_waiver.store(true, Relaxed);
                waived.notify_waiters();
            }
        }
        std::future::pending().await
    }

    /// Whether appointments have been waived since the last call.
    pub fn take_waiver(&self) -> bool {
        self.appointments.has_waiver.swap(false, Relaxed)
    }

    /// Waits until the `end` of a rest that the cloud has asked for, unless that is waived first.
    pub async fn rest_until(&self, end: Instant) {
        if end > Instant::now() {
            _ = timeout_at(end, self.appointments.waived.notified()).await;
        }
    }
}
