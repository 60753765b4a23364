//! What a user's search means, on a device and in the cloud alike. `docs/queries.md` is the manual.
//!
//! A [`SearchRequest`] is checked into a [`Plan`], which runs in [`Rounds`]. Each round is a plain
//! top-k search under a filter. Pages, groups and `like` only choose its `k` and its filter, and drop
//! some of its hits, so the scan knows nothing of them.

mod candidate;
mod count;
mod cursor;
mod groups;
mod key_counts;
mod memory;
mod name;
mod plan;
mod request;
mod rounds;
mod sources;
mod streamed;
mod text;

pub use candidate::{Candidate, Rank};
pub use count::{CountRequest, MAX_COUNT_GROUPS, Tally};
pub use cursor::MAX_PAGED_HITS;
pub use plan::Plan;
pub use request::{DEFAULT_K, Like, MAX_K, RequestError, SearchRequest};
pub use rounds::{HitPage, PackedRound, Round, Rounds};
pub use sources::{Indexes, VisitUnindexed};
pub use streamed::{Stretch, Survey};
