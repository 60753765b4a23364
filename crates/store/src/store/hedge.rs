//! Sending a write twice when it falls far behind others of its size.
//!
//! A region's commits go one after another, and each waits for its slowest stripe. So one slow write
//! in fifty holds up a good part of all confirmations. A store that is slow for everyone must not
//! get every write twice, so "slow" follows the median, and few writes may have a copy.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

/// A write is slow once it has taken this many times the median.
const SLOW_FACTOR: u32 = 2;
/// A shorter wait isn't worth a request.
const LEAST_WAIT: Duration = Duration::from_millis(200);
/// Each write moves the estimate of the median towards its own time by this factor.
const STEP: f64 = 1.05;
/// So many writes earn one copy. If the node's own link is what is full, each copy makes it worse.
const WRITES_PER_COPY: u32 = 25;
const MOST_CREDIT: u32 = 10 * WRITES_PER_COPY;

/// How writes have lately fared, by the power of four that their size is under.
#[derive(Debug, Default)]
pub(super) struct Hedger(Mutex<BTreeMap<u32, Class>>);

#[derive(Debug)]
struct Class {
    median: Duration,
    /// The writes that no copy has used up.
    credit: u32,
}

impl Hedger {
    /// Notes that a write of `bytes` has succeeded.
    pub fn wrote(&self, bytes: u64, took: Duration) {
        let mut classes = self.0.lock();
        let class =
            classes.entry(class(bytes)).or_insert(Class { median: took, credit: MOST_CREDIT });
        let median = class.median.max(LEAST_WAIT / SLOW_FACTOR);
        class.median = took.clamp(median.div_f64(STEP), median.mul_f64(STEP));
        class.credit = (class.credit + 1).min(MOST_CREDIT);
    }

    /// Resolves if a write of `bytes` that begins now should get a copy, and counts that.
    pub async fn falls_behind(&self, bytes: u64) {
        let median = self.0.lock().get(&class(bytes)).map(|class| class.median);
        if let Some(median) = median {
            sleep(LEAST_WAIT.max(median * SLOW_FACTOR)).await;
            if let Some(class) = self.0.lock().get_mut(&class(bytes))
                && class.credit >= WRITES_PER_COPY
            {
                class.credit -= WRITES_PER_COPY;
                return;
            }
        }
        std::future::pending().await
    }
}

fn class(bytes: u64) -> u32 {
    bytes.next_power_of_two().ilog2().div_ceil(2)
}
