//! Calls that have failed or are overdue, and a trial that shows whether their like still does.
//!
//! A path to the store may pass reads alone, or short writes alone. So trouble has a size, and only
//! a call that is as long shows it to be over. An idle node makes none, so trouble also expires.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, select_all};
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
/// How long trouble lasts once no call shows it any more.
const TROUBLE_TIME: Duration = Duration::from_secs(10);
/// Writes that fail for less long may have met a passing fault.
const REFUSAL_TIME: Duration = Duration::from_secs(2);

/// How long a call of `bytes` takes at most, on a store in good order.
pub fn usual_time(bytes: u64) -> Duration {
    USUAL_TIME.mul_f64(1.0 + bytes as f64 / USUAL_BYTES as f64)
}

/// The size of the longest call that went wrong, and when it last showed.
#[derive(Debug, Default)]
pub(super) struct Trouble(Mutex<Option<(u64, Instant)>>);

impl Trouble {
    fn bytes(&self) -> Option<u64> {
        self.0.lock().filter(|(_, seen)| seen.elapsed() < TROUBLE_TIME).map(|(bytes, _)| bytes)
    }

    fn note_success(&self, bytes: u64) {
        self.0.lock().take_if(|(longest, _)| *longest <= bytes);
    }

    /// Runs a call of `bytes`, and notes how it fares.
    pub async fn watch<T>(&self, bytes: u64, call: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut call, mut is_overdue) = (pin!(call), false);
        let note = || {
            let bytes = bytes.min(MOST_TRIAL_BYTES);
            if self.bytes() <= Some(bytes) {
                *self.0.lock() = Some((bytes, Instant::now()));
            }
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
            self.note_success(bytes);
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
        let [reads, writes] = self.trouble.each_ref().map(Trouble::bytes);
        writes.or(reads)
    }

    /// Whether every write has failed for some time, or the node [only reads](Store::set_only_reads).
    pub fn refuses_writes(&self) -> bool {
        self.progress.has_failed_for(REFUSAL_TIME)
    }

    /// How long it takes to make a read, and to write `bytes` at the first of `paths`. There is no time if
    /// either fails, or they take twice the [`usual_time`]. One slow call may be bad luck, or its name may
    /// lie on a busy disk, so copies follow at the other `paths`.
    pub async fn trial(&self, paths: &[Path], bytes: u64) -> Option<Duration> {
        let (bytes, began) = (bytes.min(MOST_TRIAL_BYTES), Instant::now());
        let copies = (USUAL_BYTES / bytes.max(1)).min(MOST_COPIES) as u32;
        let gap = usual_time(bytes) / MOST_COPIES as u32;
        // A trial that counted as trouble would call for the next, without end.
        let store = &Store { trouble: Default::default(), ..self.clone() };
        let written = &Mutex::new(Vec::new());
        let calls = (0..=copies).zip(paths.iter().cloned()).map(|(copy, path)| {
            Box::pin(async move {
                if copy > 0 {
                    sleep(Store::quick_time(bytes) + gap * copy).await;
                }
                store.check_identity().await?;
                written.lock().push(path.clone());
                store.put(&path, Bytes::from(vec![0; bytes as usize])).await
            })
        });
        let first = select_all(Vec::from_iter(calls)).map(|(outcome, ..)| outcome);
        timeout(2 * usual_time(bytes), first).await.ok()?.ok()?;
        let (took, written) = (began.elapsed(), std::mem::take(&mut *written.lock()));
        if took <= usual_time(bytes) {
            self.trouble.iter().for_each(|trouble| trouble.note_success(bytes));
        }
        // One that stays is overwritten by a later one.
        _ = timeout(USUAL_TIME, join_all(written.iter().map(|path| self.delete(path)))).await;
        Some(took)
    }
}
