//! What the folder `upgraded` holds. Releases before 0.5.0 have none.
//!
//! | Name | Holds |
//! | --- | --- |
//! | `tablet` | the folder of [`ORIGIN`] with [dropped adds](drop_adds), once this release has opened it |
//! | `sync.json` | what it then asks that release's store about them |

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Files;

/// The release whose folder it was.
pub const ORIGIN: &str = "c35b7ec";

/// The ledger's runs of states: one add is deleted, one has ended, and 47 writes are live.
const STATES: [u8; 10] = [3, 1, 1, 4, 1, 1, 3, 47, 1, 0];
/// The same with the first five of those forgotten. The back office has deleted one, and the tablet another.
const WITH_DROPPED: [u8; 12] = [4, 1, 1, 4, 1, 1, 3, 5, 0, 42, 1, 0];

/// Makes the ledger in the `folder` of [`ORIGIN`] forget five adds, as when an open couldn't read them.
/// The writes up to `expired` are then past their retention.
pub fn drop_adds(folder: &mut Files, expired: u8) {
    for name in ["captures/north/ledger.a", "captures/north/ledger.b"] {
        let bytes = folder.get_mut(name).expect("the folder has a ledger");
        let old = &bytes[8..bytes.len() / 2 - 8];
        let at =
            old.windows(STATES.len()).position(|it| it == STATES).expect("it has those states");
        let mut body = [&old[..at], &WITH_DROPPED, &old[at + STATES.len()..]].concat();
        body.pop();
        body.push(expired);
        body.resize(body.len().next_multiple_of(8), 0);
        let (len, sum) = (body.len() as u32 + 16, xxh3_64_with_seed(&body, 1 << 56) | 3 << 62);
        *bytes =
            [&bytes[..4], &len.to_le_bytes(), &body, &sum.to_le_bytes()].concat().repeat(2).into();
    }
}
