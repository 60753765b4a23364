//! Reading a store as if it lacked some of its objects, or had others in their place.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;

use bytes::Bytes;
use object_store::path::Path;

use super::Store;

/// Says which objects reads and listings leave out.
pub trait Hidden: Debug + Send + Sync {
    fn hides(&self, path: &Path) -> bool;
}

/// Ends a trial of stand-ins, even one that is given up.
struct Trial<'a>(&'a Store);

impl Drop for Trial<'_> {
    fn drop(&mut self) {
        self.0.stand_ins.write().clear();
    }
}

impl Store {
    /// Hides objects from this handle and all its clones, for good. Only the first call counts.
    pub fn hide(&self, hidden: impl Hidden + 'static) {
        self.hidden.get_or_init(|| Box::new(hidden));
    }

    /// The outcome of `reads`, during which this handle and its clones find `stand_ins` in place of
    /// the stored objects. It shows whether those would mend the store, and writes nothing.
    pub async fn trying<T>(
        &self,
        stand_ins: BTreeMap<Path, Bytes>,
        reads: impl Future<Output = T>,
    ) -> T {
        *self.stand_ins.write() = stand_ins;
        let _trial = Trial(self);
        reads.await
    }

    pub(super) fn stand_in(&self, path: &Path, range: &Option<Range<u64>>) -> Option<Bytes> {
        let bytes = self.stand_ins.read().get(path)?.clone();
        let Range { start, end } = range.clone().unwrap_or(0..u64::MAX);
        let [start, end] = [start, end].map(|at| at.min(bytes.len() as u64) as usize);
        Some(bytes.slice(start..end))
    }

    pub(super) fn is_hidden(&self, path: &Path) -> bool {
        self.hidden.get().is_some_and(|hidden| hidden.hides(path))
    }
}
