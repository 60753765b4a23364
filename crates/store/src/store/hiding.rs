//! Reading a store as if it lacked some of its objects.

use std::fmt::Debug;

use object_store::path::Path;

use super::Store;

/// Says which objects reads and listings leave out.
pub trait Hidden: Debug + Send + Sync {
    fn hides(&self, path: &Path) -> bool;
}

impl Store {
    /// Hides objects from this handle and all its clones, for good. Only the first call counts.
    pub fn hide(&self, hidden: impl Hidden + 'static) {
        self.hidden.get_or_init(|| Box::new(hidden));
    }

    pub(super) fn is_hidden(&self, path: &Path) -> bool {
        self.hidden.get().is_some_and(|hidden| hidden.hides(path))
    }
}
