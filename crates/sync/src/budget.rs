//! The bytes that a sync may still move. They are taken before a request is sent, for its body and
//! for its reply, since what is on its way can't be called back.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::failure::{Attempt, Failure};

/// What is set aside for the reply to a poll or an upload.
pub const MESSAGE_BYTES: u64 = 512;
/// What a download leaves, so that a poll beside it can still bring an order to wipe.
const POLL_BYTES: u64 = 2 * MESSAGE_BYTES;

/// Clones share one balance. The default has no limit.
#[derive(Clone, Debug, Default)]
pub struct Budget(Option<Arc<AtomicU64>>);

impl Budget {
    pub fn new(bytes: Option<u64>) -> Budget {
        Budget(bytes.map(|bytes| Arc::new(bytes.into())))
    }

    /// What is left, if there is a limit.
    pub fn left(&self) -> Option<u64> {
        self.0.as_ref().map(|left| left.load(Relaxed))
    }

    pub fn allows(&self, bytes: u64) -> bool {
        self.left().is_none_or(|left| left >= bytes)
    }

    /// A third of what is left, or `most` if that is less.
    pub fn third_up_to(&self, most: usize) -> usize {
        self.left().map_or(most, |left| (left / 3).min(most as u64) as usize)
    }

    /// The longest reply that a download may ask for, beside a request of `request_bytes`.
    pub fn download_limit(&self, request_bytes: u64) -> Option<u64> {
        let left = self.left()?.saturating_sub(request_bytes);
        Some((left - POLL_BYTES.min(left / 2)).max(1))
    }

    /// Takes `bytes`, or fails and takes nothing.
    pub fn spend(&self, bytes: u64) -> Attempt<()> {
        let Some(left) = &self.0 else { return Ok(()) };
        let spent = left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes));
        spent.map(drop).map_err(|_| Failure::Budget)
    }

    /// Sets `bytes` aside for one purpose.
    pub fn reserve(&self, bytes: u64) -> Attempt<Share> {
        self.spend(bytes)?;
        Ok(Share {
            own: Budget::new(self.left().map(|_| bytes)),
            whole: self.clone(),
            is_forfeit: false,
        })
    }

    /// Sets half of it aside.
    pub fn half(&self) -> Share {
        self.reserve(self.left().unwrap_or(0) / 2).expect("one sync spends it, on one task")
    }

    /// Takes as much of `bytes` as there is, and gives the rest.
    fn overdraw(&self, bytes: u64) -> u64 {
        let Some(left) = &self.0 else { return 0 };
        let (Ok(before) | Err(before)) =
            left.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub(bytes)));
        bytes.saturating_sub(before)
    }
}

/// A part of a budget. What is left of it goes back when it is dropped.
#[derive(Debug)]
pub struct Share {
    pub own: Budget,
    whole: Budget,
    /// Whether nothing goes back, as the bytes may be on their way with nobody to count them.
    pub is_forfeit: bool,
}

impl Share {
    /// Pays for bytes that have arrived, from the whole if need be. Returns whether it could.
    pub fn pay(&self, bytes: u64) -> bool {
        self.whole.overdraw(self.own.overdraw(bytes)) == 0
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        if let (Some(own), Some(whole)) = (&self.own.0, &self.whole.0)
            && !self.is_forfeit
        {
            whole.fetch_add(own.swap(0, Relaxed), Relaxed);
        }
    }
}
