//! When to compact, and which volume.
//!
//! Emptying a volume that is one part in N waste copies N bytes for each that it frees. So each
//! stream has its own allowance: the small ones that churn get a large share, and the large one
//! that hardly changes a small share.

use std::collections::BTreeMap;

use super::volumes::Stream;

/// Each stream may also waste a sixteenth of the whole index, within these limits.
const LEAST_SLACK_BYTES: u64 = 16 << 10;
const MOST_SLACK_BYTES: u64 = 6 << 20;

/// How much space compaction could free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Waste {
    Slight,
    Due,
    /// Compaction should go before work that makes more.
    Pressing,
}

/// The bytes of one volume. Replaced blobs and removed records are wasted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Usage {
    pub stream: Stream,
    pub live: u64,
    pub wasted: u64,
}

/// A stream may waste one byte for this many live ones.
fn live_per_wasted(stream: Stream) -> u64 {
    match stream {
        Stream::Records => 32,
        Stream::Leaves => 16,
        Stream::Tables | Stream::Filters => 8,
        Stream::Brief => 2,
    }
}

/// Of the streams that are over their allowance, the volume that frees the most for each byte copied.
pub(super) fn choose(
    volumes: &BTreeMap<u32, Usage>,
    is_short_of_space: bool,
) -> Option<(u32, Waste)> {
    let total: u64 = volumes.values().map(|volume| volume.live).sum();
    let slack = (total / 16).clamp(LEAST_SLACK_BYTES, MOST_SLACK_BYTES);
    let by_stream = Stream::ALL.map(|stream| {
        let inside = volumes.values().filter(|volume| volume.stream == stream);
        let (live, wasted) = inside.fold((0, 0), |sum, one| (sum.0 + one.live, sum.1 + one.wasted));
        let allowed = slack.max(live / live_per_wasted(stream));
        match wasted {
            _ if wasted > if is_short_of_space { allowed / 8 } else { 4 * allowed } => {
                Waste::Pressing
            }
            _ if wasted > allowed => Waste::Due,
            _ => Waste::Slight,
        }
    });
    let ranked = volumes.iter().map(|(&number, Usage { stream, live, wasted })| {
        (by_stream[*stream as usize], (wasted << 24) / (live + wasted).max(1), number)
    });
    ranked
        .max()
        .filter(|&(waste, ..)| waste > Waste::Slight)
        .map(|(waste, _, number)| (number, waste))
}
