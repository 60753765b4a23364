//! One node's memory of immutable things, within one budget for all regions.

use std::any::{Any, TypeId};

use cellsync_protocol::Digest;
use lru::LruCache;
use parking_lot::Mutex;
use serde::Serialize;

/// About what the cache itself spends on an entry.
const ENTRY_BYTES: usize = 192;

type Name = (TypeId, Digest);

/// Holds values by their type and a name that determines their content.
pub struct Cache {
    budget_bytes: usize,
    state: Mutex<State>,
}

struct State {
    entries: LruCache<Name, (Box<dyn Any + Send>, usize)>,
    bytes: usize,
}

impl Cache {
    pub fn new(budget_bytes: usize) -> Cache {
        let state = State { entries: LruCache::unbounded(), bytes: 0 };
        Cache { budget_bytes, state: Mutex::new(state) }
    }

    pub fn get<T: Any + Clone>(&self, name: &impl Serialize) -> Option<T> {
        let name = name_of::<T>(name);
        self.state.lock().entries.get(&name)?.0.downcast_ref().cloned()
    }

    /// Keeps `value`, which takes `bytes` of memory, in place of what was used longest ago.
    pub fn insert<T: Any + Send>(&self, name: &impl Serialize, value: T, bytes: usize) {
        let (name, bytes) = (name_of::<T>(name), bytes + ENTRY_BYTES);
        if bytes > self.budget_bytes {
            return;
        }
        let mut state = self.state.lock();
        let replaced = state.entries.put(name, (Box::new(value), bytes));
        state.bytes = state.bytes + bytes - replaced.map_or(0, |(_, bytes)| bytes);
        while state.bytes > self.budget_bytes
            && let Some((_, (_, freed))) = state.entries.pop_lru()
        {
            state.bytes -= freed;
        }
    }

    /// Forgets a value that has been superseded, before it pushes out others.
    pub fn remove<T: Any>(&self, name: &impl Serialize) {
        let name = name_of::<T>(name);
        let mut state = self.state.lock();
        if let Some((_, freed)) = state.entries.pop(&name) {
            state.bytes -= freed;
        }
    }
}

fn name_of<T: Any>(name: &impl Serialize) -> Name {
    (TypeId::of::<T>(), Digest::of_value(name))
}
