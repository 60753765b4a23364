//! Which format a store's logs are written in.
//!
//! A release refuses any object in a later format than its own, and reads a slot before it appends
//! the next. So one slot in a later format keeps it out of that log for good, whatever its heartbeats
//! say. The switch is such a slot in the control log, which every request reads.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

/// The version in the wrapper of a stored value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// Release 0.1.0's.
    First = 1,
    /// Commit c35b7ec's.
    Second = 2,
    /// Release 0.2.0's.
    Third = 3,
    /// The first with tagged fields, a named history, and writes that have timestamps.
    Fourth = 4,
}

impl Format {
    /// Oldest first.
    const ALL: [Format; 4] = [Format::First, Format::Second, Format::Third, Format::Fourth];
    /// That of the release before, which is the only one whose nodes may run beside this one's.
    pub const OLDEST_WRITTEN: Format = Format::Third;
    pub const NEWEST: Format = Format::Fourth;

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
