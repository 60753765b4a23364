//! Sharing the page cache among a process's indexes: its regions, and its own captures.
//!
//! Each says how many bytes of each rank it would like in memory. Any index's leaves come before any
//! index's codes, and so on, and among equals the smaller goes first.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::cache::{CODES_RANK, RankBytes};

static CLAIMS: Mutex<Vec<Weak<Mutex<Wanted>>>> = Mutex::new(Vec::new());

#[derive(Clone, Copy, Debug, Default)]
struct Wanted {
    bytes: RankBytes,
    /// See [`Claim::set_loading`].
    is_loading: bool,
}

/// One index's. It lapses when it is dropped.
#[derive(Debug)]
pub(super) struct Claim(Arc<Mutex<Wanted>>);

impl Default for Claim {
    fn default() -> Claim {
        let (claim, mut claims) = (Arc::default(), CLAIMS.lock());
        claims.retain(|claim| claim.strong_count() > 0);
        claims.push(Arc::downgrade(&claim));
        Claim(claim)
    }
}

impl Claim {
    /// An index that is still being loaded comes after all that are whole, since a tablet that moves
    /// to another region searches the old one meanwhile. Its leaves keep their turn: each search scans them all.
    pub fn set_loading(&self, is_loading: bool) {
        self.0.lock().is_loading = is_loading;
    }

    pub fn is_loading(&self) -> bool {
        self.0.lock().is_loading
    }

    /// Says what it wants now, and gives how many of the others' bytes come before each rank of its own.
    pub fn renew(&self, bytes: RankBytes) -> RankBytes {
        self.0.lock().bytes = bytes;
        let (own, all) =
            (*self.0.lock(), Vec::from_iter(CLAIMS.lock().iter().filter_map(Weak::upgrade)));
        let others = all.iter().filter(|other| !Arc::ptr_eq(other, &self.0));
        own.behind(&Vec::from_iter(others.map(|other| *other.lock())))
    }
}

impl Wanted {
    fn behind(&self, others: &[Wanted]) -> RankBytes {
        let turn = |who: &Wanted, rank: usize| {
            (who.is_loading && rank >= CODES_RANK, rank, who.bytes[rank])
        };
        std::array::from_fn(|own_rank| {
            let ranks = others.iter().flat_map(|who| (0..who.bytes.len()).map(move |at| (who, at)));
            let ahead = ranks.filter(|&(who, rank)| turn(who, rank) <= turn(self, own_rank));
            ahead.map(|(who, rank)| who.bytes[rank]).sum()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_take_turns_and_all_but_the_leaves_of_a_loading_index_come_last() {
        let region = Wanted { bytes: [0, 0, 200, 600, 100, 0, 0, 0], is_loading: false };
        let captures = Wanted { bytes: [0, 0, 20, 60, 10, 0, 0, 0], ..region };
        let next_region = Wanted { is_loading: true, ..region };
        assert_eq!(region.behind(&[captures, next_region]), [0, 0, 220, 280, 290, 290, 290, 290]);
        assert_eq!(captures.behind(&[region, next_region]), [0, 0, 0, 400, 1000, 1100, 1100, 1100]);
        assert_eq!(next_region.behind(&[region, captures]), [0, 0, 220, 990, 990, 990, 990, 990]);
    }
}
