//! When to compact, and which segment file.
//!
//! Emptying a file that is one part in N garbage copies N bytes for each that it frees. So each
//! stream has its own allowance: the small ones that churn get a large share, and the large one
//! that hardly changes a small share.

use std::collections::BTreeMap;

use super::kind::Stream;

/// Each stream's garbage may also be a sixteenth of the whole index, within these limits.
const LEAST_SLACK_BYTES: u64 = 16 << 10;
const MOST_SLACK_BYTES: u64 = 6 << 20;

/// How much compaction is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Garbage {
    Slight,
    Due,
    /// Compaction should go before work that makes more.
    Pressing,
}

/// The bytes of one segment file. Replaced blobs and removed records are garbage.
#[derive(Clone, Copy, Debug)]
pub(super) struct Usage {
    pub stream: Stream,
    pub live_bytes: u64,
    pub garbage_bytes: u64,
    pub has_bad_sectors: bool,
}

/// A stream may have one byte of garbage for this many live ones.
fn live_per_garbage(stream: Stream) -> u64 {
    match stream {
        Stream::Records => 32,
        Stream::Leaves | Stream::Anchors => 16,
        Stream::Tables | Stream::Filters | Stream::Texts | Stream::Words => 8,
        Stream::ShortLived => 2,
    }
}

/// The file to empty next: one with a bad sector, or else, of the streams that are over their
/// allowance, the one that frees the most for each byte copied.
pub(super) fn choose(
    segments: &BTreeMap<u32, Usage>,
    is_short_of_space: bool,
) -> Option<(u32, Garbage)> {
    if let Some((&number, _)) = segments.iter().find(|(_, usage)| usage.has_bad_sectors) {
        return Some((number, Garbage::Pressing));
    }
    let total: u64 = segments.values().map(|usage| usage.live_bytes).sum();
    let slack = (total / 16).clamp(LEAST_SLACK_BYTES, MOST_SLACK_BYTES);
    let by_stream = Stream::ALL.map(|stream| {
        let inside = || segments.values().filter(|usage| usage.stream == stream);
        let live: u64 = inside().map(|usage| usage.live_bytes).sum();
        let allowed = slack.max(live / live_per_garbage(stream));
        let most = if is_short_of_space { allowed / 8 } else { 4 * allowed };
        match inside().map(|usage| usage.garbage_bytes).sum::<u64>() {
            garbage if garbage > most => Garbage::Pressing,
            garbage if garbage > allowed => Garbage::Due,
            _ => Garbage::Slight,
        }
    });
    let ranked = segments.iter().map(|(&number, usage)| {
        let share = (usage.garbage_bytes << 24) / (usage.live_bytes + usage.garbage_bytes).max(1);
        (by_stream[usage.stream as usize], share, number)
    });
    let (need, _, number) = ranked.max()?;
    (need > Garbage::Slight).then_some((number, need))
}
