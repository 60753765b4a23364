//! The blocks that a walk could scan next, best first.
//!
//! A search ranks thousands of blocks, takes a quarter of them and needs only their rough order. So
//! this is a bucket queue, in which a push or a pop is a few instructions and no guessed branch.

/// Ranks share a bucket if their excess over the base agrees in this many bits.
const PRECISION: u32 = 5;
/// That tells 32 doublings apart, of which this many are under the scale.
const BUCKETS: usize = 32 << PRECISION;
const DOUBLINGS_UNDER: u32 = 20;

/// A block that has been ranked.
#[derive(Clone, Copy, Debug)]
pub(super) struct Item {
    pub rank: f32,
    /// Its leaf's position in the route, and its own in that leaf's base.
    pub leaf: u32,
    pub block: u32,
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct Agenda {
    base: f32,
    /// The bits of the excess at which the buckets start.
    least: u32,
    /// For each bucket, and then for each item, one more than the position of the next, or 0.
    heads: Vec<u32>,
    items: Vec<(Item, u32)>,
    /// The buckets before this are empty.
    first: usize,
}

impl Agenda {
    /// Starts afresh, for ranks that exceed `base` by about `scale`. Lower ones are in no order.
    pub fn start(&mut self, base: f32, scale: f32) {
        self.base = base;
        self.least = scale.abs().to_bits().saturating_sub(DOUBLINGS_UNDER << 23);
        self.heads.clear();
        self.heads.resize(BUCKETS, 0);
        self.items.clear();
        self.first = BUCKETS;
    }

    /// How many items it has ever had.
    #[inline]
    pub fn pushed(&self) -> usize {
        self.items.len()
    }

    #[inline]
    pub fn extend(&mut self, items: impl Iterator<Item = Item>) {
        let Agenda { base, least, ref mut heads, mut first, .. } = *self;
        let numbers = self.items.len() as u32 + 1..;
        self.items.extend(items.zip(numbers).map(|(item, number)| {
            let excess = (item.rank - base).max(0.0).to_bits().saturating_sub(least);
            let bucket = ((excess >> (23 - PRECISION)) as usize).min(BUCKETS - 1);
            first = first.min(bucket);
            (item, std::mem::replace(&mut heads[bucket], number))
        }));
        self.first = first;
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Item> {
        self.first += self.heads[self.first..].iter().position(|&head| head != 0)?;
        let (item, next) = self.items[self.heads[self.first] as usize - 1];
        self.heads[self.first] = next;
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_item_comes_out_once_and_roughly_in_order(
            ranks in prop::collection::vec(2.01_f32..50.0, 0..200),
            odd in prop::collection::vec(any::<u32>().prop_map(f32::from_bits), 0..9),
        ) {
            let mut agenda = Agenda::default();
            agenda.start(2.0, 1.0);
            let all = ranks.iter().chain(&odd).zip(0..);
            agenda.extend(all.map(|(&rank, block)| Item { rank, leaf: 0, block }));
            let mut popped: Vec<Item> = std::iter::from_fn(|| agenda.pop()).collect();
            let usual = popped.iter().filter(|item| (item.block as usize) < ranks.len());
            prop_assert!(usual.is_sorted_by(|a, b| a.rank - 2.0 < 1.04 * (b.rank - 2.0)));
            popped.sort_by_key(|item| item.block);
            prop_assert!(popped.iter().map(|item| item.block as usize).eq(0..ranks.len() + odd.len()));
        }
    }
}
