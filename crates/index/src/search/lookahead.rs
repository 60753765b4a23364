//! Seeing an iterator's items before their turn, so that their memory loads while others are worked on.
//!
//! Finding a page takes longer than loading a line of it, and a core finds several at once only if it is
//! asked for them back to back. So items are taken in *waves*, whose pages are touched together. A core
//! has few loads in flight, though, so the rest of an item is best fetched just before its turn.

const WAVE: usize = 16;

/// An iterator that has taken one or two waves of items from another already.
pub(super) struct Lookahead<I: Iterator, Touch> {
    rest: Option<I>,
    touch: Touch,
    taken: [Option<I::Item>; 2 * WAVE],
    turn: usize,
}

impl<I: Iterator<Item: Copy>, Touch: Fn(&I::Item)> Lookahead<I, Touch> {
    /// `touch` should prefetch a line in each page of an item.
    #[inline(always)]
    pub fn new(items: I, touch: Touch) -> Self {
        let mut all = Lookahead { rest: Some(items), touch, taken: [None; _], turn: 0 };
        all.take_wave(0);
        all.take_wave(WAVE);
        all
    }

    /// The item that comes after so many others, which must be fewer than a wave.
    #[inline(always)]
    pub fn peek(&self, others: usize) -> Option<&I::Item> {
        self.taken[(self.turn + others) % (2 * WAVE)].as_ref()
    }

    /// The next `count` items, up to a wave.
    #[inline(always)]
    pub fn upcoming(&self, count: usize) -> impl Iterator<Item = &I::Item> {
        (0..count).map_while(|others| self.peek(others))
    }

    #[inline(never)]
    fn take_wave(&mut self, start: usize) {
        let (wave, mut count) = (&mut self.taken[start..start + WAVE], 0);
        if let Some(rest) = &mut self.rest {
            rest.take(WAVE).for_each(|item| {
                wave[count] = Some(item);
                count += 1;
            });
        }
        if count < WAVE {
            wave[count..].fill(None);
            self.rest = None;
        }
        wave.iter().flatten().for_each(&self.touch);
    }
}

impl<I: Iterator<Item: Copy>, Touch: Fn(&I::Item)> Iterator for Lookahead<I, Touch> {
    type Item = I::Item;

    #[inline(always)]
    fn next(&mut self) -> Option<I::Item> {
        let item = *self.peek(0)?;
        self.turn += 1;
        if self.turn.is_multiple_of(WAVE) {
            self.take_wave((self.turn + WAVE) % (2 * WAVE));
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_lookahead_touches_each_item_early_and_gives_them_all_in_order() {
        for count in 0..5 * WAVE {
            let touched = Cell::new(0);
            let mut items = Lookahead::new(0..count, |&at| assert_eq!(touched.replace(at + 1), at));
            for at in 0..count {
                assert!(touched.get() >= count.min(at + WAVE));
                assert!(items.upcoming(WAVE).copied().eq(at..count.min(at + WAVE)));
                assert_eq!(items.next(), Some(at));
            }
            assert_eq!(items.next(), None);
        }
    }
}
