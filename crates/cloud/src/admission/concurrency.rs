//! Limits how many requests each caller has under way, so that no one of them fills a queue.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// Amounts by name. It holds only those above zero.
#[derive(Default)]
struct Counts(BTreeMap<String, usize>);

impl Counts {
    fn get(&self, name: &str) -> usize {
        self.0.get(name).copied().unwrap_or(0)
    }

    fn adjust(&mut self, name: &str, less: usize, more: usize) {
        match self.0.get_mut(name) {
            Some(amount) if *amount + more == less => _ = self.0.remove(name),
            Some(amount) => *amount = *amount + more - less,
            None if more > 0 => _ = self.0.insert(name.into(), more),
            None => {}
        }
    }
}

/// Counts each caller's requests of one kind.
#[derive(Clone, Default)]
pub(crate) struct ConcurrencyLimit(Arc<Mutex<Counts>>);

/// One request that is under way, until this is dropped.
pub(crate) struct Permit {
    limit: ConcurrencyLimit,
    caller: String,
}

impl ConcurrencyLimit {
    /// How many callers have a request under way.
    pub fn callers(&self) -> usize {
        self.0.lock().0.len()
    }

    /// Lets a request in, unless its caller has `limit` under way.
    pub fn enter(&self, caller: &str, limit: usize) -> Option<Permit> {
        let mut open = self.0.lock();
        (open.get(caller) < limit).then(|| {
            open.adjust(caller, 0, 1);
            Permit { limit: self.clone(), caller: caller.into() }
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.limit.0.lock().adjust(&self.caller, 1, 0);
    }
}
