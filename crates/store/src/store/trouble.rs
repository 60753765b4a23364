//! Calls that have failed or are overdue, and a trial that shows whether their like still does.
//!
//! A path to the store may pass reads alone, or short writes alone. So trouble has a size, and only
//! a write that is as long shows it to be over.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Store;
use crate::Result;

/// A call is overdue after this long, and as long again for each [`USUAL_BYTES`].
const USUAL_TIME: Duration = Duration::from_secs(1);
const USUAL_BYTES: u64 = 1 << 20;
/// No trial is longer than a stripe of a commit.
pub const MOST_TRIAL_BYTES: u64 = 4 << 20;
/// A trial that isn't quick gets up to so many copies, of at most [`USUAL_BYTES`] in all.
const MOST_COPIES: u64 = 8;

/// How long a call of `bytes` takes at most, on a store in good order.
pub fn usual_time(bytes: u64) -> Duration {
    USUAL_TIME.mul_f64(1.0 + bytes as f64 / USUAL_BYTES as f64)
}

/// The size of the longest call that went wrong, until one as long has gone well.
#[derive(Debug, Default)]
pub(super) struct Trouble(Mutex<Option<u64>>);

impl Trouble {
    /// Runs a call of `bytes`, and notes how it fares.
    pub async fn watch<T>(&self, bytes: u64, call: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut call, mut is_overdue) = (pin!(call), false);
        let note = || {
            let mut longest = self.0.lock();
            *longest = (*longest).max(Some(bytes.min(MOST_TRIAL_BYTES)));
        };
        let outcome = loop {
            match timeout(usual_time(bytes), &mut call).await {
                Ok(outcome) => break outcome,
                Err(_) => is_overdue = true,
            }
            note();
        };
        if outcome.is_err() {
            note();
        } else if !is_overdue {
            self.0.lock().take_if(|longest| *longest <= bytes);
        }
        outcome
    }
}

impl Store {
    /// A trial of `bytes` that takes no longer shows that the store is in good order.
    pub fn quick_time(bytes: u64) -> Duration {
        usual_time(bytes) / 2
    }

    /// The size of the trial that is called for, if reads or writes have lately gone wrong.
    pub fn trouble(&self) -> Option<u64> {
        let [reads, writes] = self.trouble.each_ref().map(|trouble| *trouble.0.lock());
        writes.or(reads)
    }

    /// How long it takes to make a read, and to write `bytes` at `path`. There is no time if either
    /// fails, or they take twice the [`usual_time`]. One slow call may be bad luck, which copies rule out.
    pub async fn trial(&self, path: &Path, bytes: u64, has_copies: bool) -> Option<Duration> {
        let (bytes, began) = (bytes.min(MOST_TRIAL_BYTES), Instant::now());
        let copies = if has_copies { (USUAL_BYTES / bytes.max(1)).min(MOST_COPIES) } else { 0 };
        let gap = usual_time(bytes) / MOST_COPIES as u32;
        let calls = |delay: Option<Duration>| async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            self.check_identity().await?;
            self.put(path, Bytes::from(vec![0; bytes as usize])).await
        };
        let later = (1..=copies).map(|copy| Some(Store::quick_time(bytes) + gap * copy as u32));
        let mut all = vec![Box::pin(calls(None))];
        for delay in later {
            all.push(Box::pin(calls(delay)));
        }
        timeout(2 * usual_time(bytes), select_all(all)).await.ok()?.0.ok()?;
        let took = began.elapsed();
        // One that stays is overwritten by the next.
        _ = timeout(USUAL_TIME, self.delete(path)).await;
        Some(took)
    }
}
