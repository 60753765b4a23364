//! The memory that a search may come to hold, for a caller that runs many at once.

use cellsync_codec::{MAX_ID_BYTES, MAX_PAYLOAD_BYTES};

use super::{Candidate, Plan, Rounds};

/// The most that a candidate takes.
const CANDIDATE_BYTES: usize = size_of::<Candidate>() + MAX_ID_BYTES + MAX_PAYLOAD_BYTES;
/// The same for one hit's groups. A payload has room for about a thousand that no other hit has.
const GROUPS_BYTES: usize = 1000 * 200;

impl Plan<'_> {
    /// About the most memory that its [`Rounds`] hold, if each joins so many `lists` of candidates.
    pub fn most_bytes(&self, lists: usize) -> usize {
        let first_round = Rounds::new(self).next_round().map_or(0, |round| round.k);
        // A later round may ask for these hits again.
        let grouped_hits = if self.group_by.is_some() { self.cursor.hits + self.k } else { 0 };
        lists * (first_round + grouped_hits) * CANDIDATE_BYTES + grouped_hits * GROUPS_BYTES
    }
}
