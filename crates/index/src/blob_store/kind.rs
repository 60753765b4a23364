//! The kinds of blob, and which segment files each goes to. The numbers are part of the format.
//!
//! Kinds from 32 belong to the leaves, which name them. Those from 64 are soon replaced.

/// A stripe's records in format 1, with codes, ids and payloads together.
pub const LEGACY_PAGE: u8 = 0;
pub const ANCHORS: u8 = 1;
/// Some of the last stripe's records, in format 1.
pub const LEGACY_FRAGMENT: u8 = 2;
pub const CODES: u8 = 3;
pub const TEXTS: u8 = 4;
pub const OFFSETS: u8 = 5;
pub const DICTIONARY: u8 = 6;
pub const SPARE_DICTIONARY: u8 = 7;
pub const FRAGMENT_CODES: u8 = 8;
pub const FRAGMENT_TEXTS: u8 = 9;
pub const FRAGMENT_OFFSETS: u8 = 10;
pub const KEYS: u8 = 17;
pub const CELLS: u8 = 18;
pub const LIVE: u8 = 19;
pub const SUMS: u8 = 20;
pub const DEAD_IN_PAGES: u8 = 21;
pub const SHARD: u8 = 22;
pub const OWNERS: u8 = 23;
pub const WORDS: u8 = 24;
pub(super) const FIRST_OF_LEAVES: u8 = 32;

/// Blobs that are used alike share segment files, which then empty with little copying, and are
/// worth caching as a whole or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stream {
    /// Codes. A search reads hundreds.
    Records,
    /// What no search reads.
    Tables,
    /// What only a search with a filter reads.
    Filters,
    Leaves,
    /// Small blobs that the next commits replace.
    ShortLived,
    /// Anchors, and whatever else is long-lived and is read whole at open.
    Anchors,
    /// Ids and payloads. A search reads those of its hits.
    Texts,
    /// What only a search for words reads.
    Words,
}

impl Stream {
    pub const ALL: [Stream; 8] = {
        use Stream::*;
        [Records, Tables, Filters, Leaves, ShortLived, Anchors, Texts, Words]
    };

    pub fn of(kind: u8) -> Stream {
        match kind {
            LEGACY_PAGE | CODES => Stream::Records,
            ANCHORS | OFFSETS | DICTIONARY => Stream::Anchors,
            TEXTS | SPARE_DICTIONARY => Stream::Texts,
            KEYS..=DEAD_IN_PAGES => Stream::Tables,
            WORDS => Stream::Words,
            SHARD..FIRST_OF_LEAVES => Stream::Filters,
            FIRST_OF_LEAVES..64 => Stream::Leaves,
            _ => Stream::ShortLived,
        }
    }

    pub fn extension(self) -> &'static str {
        ["records", "tables", "filters", "leaves", "brief", "anchors", "texts", "words"]
            [self as usize]
    }
}
