//! Which format a store's logs are written in.
//!
//! Release 0.1.0 refuses any object that isn't in format 1, and reads a slot before it appends the
//! next. So one slot in format 2 keeps it out of that log for good, whatever its heartbeats say.
//! The switch is such a slot in the control log, which every request reads.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// The version in the wrapper of a stored value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    /// All that release 0.1.0 reads.
    First = 1,
    /// It adds kinds of log entries, and fields at the end of states.
    Current = 2,
}

impl Format {
    pub fn is_current(self) -> bool {
        self == Format::Current
    }

    pub(super) fn from_number(number: u8) -> Option<Format> {
        [Format::First, Format::Current].into_iter().find(|&format| format as u8 == number)
    }
}

/// The newest format of any slot that a node has read or written.
#[derive(Debug, Default)]
pub(super) struct NewestFormat(AtomicU8);

impl NewestFormat {
    pub fn get(&self) -> Format {
        Format::from_number(self.0.load(Relaxed)).unwrap_or(Format::First)
    }

    pub fn note(&self, format: Format) {
        self.0.fetch_max(format as u8, Relaxed);
    }
}
