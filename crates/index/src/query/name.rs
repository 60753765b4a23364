//! What a search knows a record or a group by.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The bits of a [movable](Names::movable) name that depend on the region.
pub(super) const REGION_BITS: u64 = (1 << 20) - 1;
/// Second hashes sort before all but a few first ones, so that a long cursor can drop those.
pub(super) const MAX_SECOND_HASH: u64 = u64::MAX >> 7;

/// Two hashes. A writer can make the first collide. The second is a BLAKE3 that differs from search to search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Name(pub [u64; 2]);

/// Gives the names of the search with this hash.
#[derive(Clone, Copy, Debug)]
pub(super) struct Names(pub u64);

impl Names {
    fn of(self, seed: u64, scope: &[u8], bytes: &[u8]) -> Name {
        let (mut hasher, mut strong) = (blake3::Hasher::new(), [0; 8]);
        hasher.update(&self.0.to_le_bytes()).update(&[scope.len() as u8]).update(scope);
        hasher.update(bytes).finalize_xof().fill(&mut strong);
        Name([xxh3_64_with_seed(bytes, seed), u64::from_le_bytes(strong) & MAX_SECOND_HASH])
    }

    pub fn record(self, region: &str, id: &str) -> Name {
        self.of(xxh3_64(region.as_bytes()), region.as_bytes(), id.as_bytes())
    }

    pub fn group(self, kind: u8, key: &[u8]) -> Name {
        self.of(kind.into(), &[kind], key)
    }

    /// That of a record which may move: only its [`REGION_BITS`] depend on its region.
    pub fn movable(self, region: &str, id: &str) -> Name {
        let (Name(id), Name(region)) = (self.record("", id), self.of(0, b"/", region.as_bytes()));
        Name([0, 1].map(|at| id[at] ^ (region[at] & REGION_BITS)))
    }
}
