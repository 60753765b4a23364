//! Paths that too few of a shard's rows have to be worth a column, such as the keys of a map by time.
//!
//! A column costs its whole path, and a list in the word index for each of its terms. So once a shard
//! has many, a new path must earn one. Until it has, the shard notes only which rows have the path's
//! hash, and a filter on that path reads those few payloads.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

/// So many of a shard's paths get their columns at once.
pub(super) const FREE_PATHS: usize = 256;
/// Any other gets them after this many rows.
const EARNING_ROWS: u8 = 16;
/// The heap for a path, with the slack of its table.
const PATH_BYTES: usize = 20;

pub(super) type PathHash = [u8; 4];

pub(super) fn hash_of(path: &str) -> PathHash {
    (xxh3_64(path.as_bytes()) as u32).to_le_bytes()
}

/// For each path with no column, the last row that has it, and how many do.
#[derive(Default)]
pub(super) struct RarePaths(FxHashMap<PathHash, (u16, u8)>);

impl RarePaths {
    /// Notes that a row has a path, and says whether that is still rare. Rows rise.
    pub fn stays_rare(&mut self, path: PathHash, row: u16) -> bool {
        let (last, rows) = self.0.entry(path).or_insert((row, 1));
        *rows = rows.saturating_add((std::mem::replace(last, row) != row).into());
        *rows <= EARNING_ROWS
    }

    pub fn heap_bytes(&self) -> usize {
        PATH_BYTES * self.0.len()
    }
}
