//! The formats of stored values. A release refuses any object in a later format than its own.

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
    /// The only one that logs are written in.
    pub const NEWEST: Format = Format::Fourth;

    pub(super) fn from_number(number: u8) -> Option<Format> {
        Format::ALL.into_iter().find(|&format| format as u8 == number)
    }
}
