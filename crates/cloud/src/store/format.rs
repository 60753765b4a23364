//! Which format a store's logs are written in.
//!
//! A release refuses any object in a later format than its own, and reads a slot before it appends
//! the next. So one slot in a later format keeps it out of that log for good, whatever its heartbeats
//! say. The switch is such a slot in the control log, which every request reads.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// The version in the wrapper of a stored value. Each after the first adds kinds of log entries,
/// and fields at the end of states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Format {
    /// All that release 0.1.0 reads.
    First = 1,
    Second = 2,
    Third = 3,
}

impl Format {
    /// Oldest first.
    pub const ALL: [Format; 3] = [Format::First, Format::Second, Format::Third];
    pub const NEWEST: Format = Format::Third;

    #[allow(dead_code)]
    pub fn is_current(self) -> bool {
        self >= Format::Second
    }

    /// The newest that this build shares with a node that reads up to `number`.
    pub fn up_to(number: u8) -> Format {
        Format::ALL.into_iter().rfind(|&format| format as u8 <= number).unwrap_or(Format::First)
    }

    pub(super) fn from_number(number: u8) -> Option<Format> {
        Format::ALL.into_iter().find(|&format| format as u8 == number)
    }
}

/// The newest format of any slot that a node has read or written.
#[derive(Debug, Default)]
pub(super) struct NewestFormat(AtomicU8);

impl NewestFormat {
    pub fn get(&self) -> Format {
        Format::up_to(self.0.load(Relaxed))
    }

    pub fn note(&self, format: Format) {
        self.0.fetch_max(format as u8, Relaxed);
    }
}
