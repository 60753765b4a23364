//! A value that knows whether the journal has it.

use std::ops::Deref;

/// Reading it is free, and changing it takes a call that says how soon it should be saved.
#[derive(Debug, Default)]
pub struct Tracked<T> {
    value: T,
    has_changed: bool,
    is_due: bool,
}

impl<T> Deref for Tracked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Clone> Tracked<T> {
    /// A value that the journal has.
    pub(super) fn saved(value: T) -> Tracked<T> {
        Tracked { value, has_changed: false, is_due: false }
    }

    /// For a change that is worth a save of its own.
    pub fn edit(&mut self) -> &mut T {
        self.is_due = true;
        self.edit_lazily()
    }

    /// For a change that can wait until something else is saved.
    pub fn edit_lazily(&mut self) -> &mut T {
        self.has_changed = true;
        &mut self.value
    }

    /// Makes any change that was left to wait worth a save.
    pub fn hurry(&mut self) {
        self.is_due = self.has_changed;
    }

    pub(super) fn is_due(&self) -> bool {
        self.is_due
    }

    /// Hands the value to the journal, if it has changed or the journal wants `all`.
    pub(super) fn take(&mut self, all: bool) -> Option<T> {
        self.is_due = false;
        (std::mem::take(&mut self.has_changed) || all).then(|| self.value.clone())
    }
}
