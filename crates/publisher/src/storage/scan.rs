//! Reading whole trees, a stretch of keys at a time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use cellsync_store::Result;

use super::run::Block;
use super::tree::{indexes, live, select};
use super::{Blobs, Entry, SortedRun, Tree};

/// Reads a tree in order, in bounded memory.
#[derive(Clone)]
pub struct Scan {
    runs: Vec<SortedRun>,
    /// None at the end.
    pub(super) start: Option<u128>,
    last: u128,
    bytes: usize,
}

impl Scan {
    pub(super) fn new(runs: Vec<SortedRun>, start: u128, bytes: usize) -> Scan {
        Scan { runs, start: Some(start), last: u128::MAX, bytes }
    }

    /// The same, but only the keys below `end`.
    pub fn before(self, end: u128) -> Scan {
        Scan { start: self.start.filter(|&start| start < end), last: end.saturating_sub(1), ..self }
    }

    /// The next entries, which may be none even before the end.
    pub async fn next(&mut self, blobs: &Blobs) -> Result<Option<Vec<Entry>>> {
        Ok(self.next_with_tombstones(blobs).await?.map(live))
    }

    pub(super) async fn next_with_tombstones(
        &mut self,
        blobs: &Blobs,
    ) -> Result<Option<Vec<(u128, Option<Bytes>)>>> {
        let Some(range) = self.next_range(blobs).await? else { return Ok(None) };
        select(blobs, &self.runs, vec![range]).await.map(Some)
    }

    /// The next keys whose blocks fit.
    async fn next_range(&mut self, blobs: &Blobs) -> Result<Option<RangeInclusive<u128>>> {
        let Some(start) = self.start else { return Ok(None) };
        let mut ahead = Vec::new();
        for blocks in indexes(blobs, &self.runs).await? {
            let later = &blocks[blocks.partition_point(|block| block.first <= start)..];
            ahead.extend_from_slice(&later[..later.len().min(fitting(later, self.bytes) + 1)]);
        }
        ahead.sort_by_key(|block| block.first);
        let next = ahead.get(fitting(&ahead, self.bytes)).map(|block| block.first);
        let next = next.filter(|&next| next <= self.last);
        self.start = next;
        Ok(Some(start..=next.map_or(self.last, |next| next - 1)))
    }
}

/// Reads two trees in order, in bounded memory.
pub struct PairScan {
    trees: [Tree; 2],
    both: Scan,
}

impl PairScan {
    pub(super) fn new(trees: [Tree; 2], bytes: usize) -> PairScan {
        let both = Scan::new([trees[0].runs(), trees[1].runs()].concat(), 0, bytes);
        PairScan { trees, both }
    }

    /// The next keys that either has, with their values in each.
    pub async fn next(
        &mut self,
        blobs: &Blobs,
    ) -> Result<Option<BTreeMap<u128, [Option<Bytes>; 2]>>> {
        let Some(range) = self.both.next_range(blobs).await? else { return Ok(None) };
        let mut pairs = BTreeMap::<u128, [Option<Bytes>; 2]>::new();
        for (side, tree) in self.trees.iter().enumerate() {
            for (key, value) in tree.read(blobs, vec![range.clone()]).await? {
                pairs.entry(key).or_default()[side] = Some(value);
            }
        }
        Ok(Some(pairs))
    }
}

/// How many of the first blocks fit in `bytes`.
fn fitting(blocks: &[Block], bytes: usize) -> usize {
    let take = |room: &mut usize, block: &Block| {
        *room = room.checked_sub(block.extent.len as usize)?;
        Some(())
    };
    blocks.iter().scan(bytes, take).count()
}
