//! Finding what a tree has lost since an earlier state of it, without reading the runs that both share.

use cellsync_store::Result;

use super::tree::select;
use super::{Blobs, Scan, SortedRun, Tree};

/// Reads, in order, the keys that may have been removed. Some may never have been there, or be there still.
pub struct Removals {
    /// The runs that only one state has.
    unshared: Scan,
    /// Those of the later state.
    later: Vec<SortedRun>,
}

impl Removals {
    /// It starts at the key `start`, and reads about `bytes` at a time.
    pub fn between(earlier: &Tree, later: &Tree, start: u128, bytes: usize) -> Removals {
        let shared = earlier.runs().iter().zip(later.runs()).take_while(|(a, b)| a == b).count();
        let (earlier, later) = (&earlier.runs()[shared..], &later.runs()[shared..]);
        let unshared = Scan::new([earlier, later].concat(), start, bytes);
        Removals { unshared, later: later.to_vec() }
    }

    /// The next keys, which may be none even before the end.
    pub async fn next(&mut self, blobs: &Blobs) -> Result<Option<Vec<u128>>> {
        let Some(touched) = self.unshared.next_with_tombstones(blobs).await? else {
            return Ok(None);
        };
        let mut keys = Vec::from_iter(touched.into_iter().map(|(key, _)| key));
        if let (Some(&first), Some(&last)) = (keys.first(), keys.last()) {
            let now = select(blobs, &self.later, vec![first..=last]).await?;
            let at = |key: &u128| now.binary_search_by_key(key, |entry| entry.0);
            keys.retain(|key| !at(key).is_ok_and(|at| now[at].1.is_some()));
        }
        Ok(Some(keys))
    }
}
