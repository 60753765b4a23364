//! Finding the difference between two sets of records, in bytes that grow only with that difference.
//!
//! A *sketch* is a rateless invertible Bloom lookup table: an endless row of *symbols*, each the XOR
//! of some of a set's members. Symbol `i` has a member with a chance of `2 / (i + 2)`. When two
//! sets' sketches are XORed, the members that both have cancel. A symbol that is left with one member
//! gives that member away, and taking it out of the other symbols frees more. About 1.4 symbols
//! for each differing member free them all.

use std::ops::Range;

use cellsync_codec::{Cell, Key, Member};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::envelope::message;

/// The most symbols that one request asks for.
pub const MAX_FETCH_SYMBOLS: u32 = 1 << 16;

/// A key, a digest and a cell.
const MEMBER_BYTES: usize = 18;

/// The XOR of some members, each followed by four bytes of its hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Symbol([u8; Symbol::BYTES]);

impl Symbol {
    /// A symbol's size on the wire.
    pub const BYTES: usize = MEMBER_BYTES + 4;

    /// The symbol of one member, and that member's whole hash.
    fn of(member: Member) -> (Symbol, u64) {
        let mut bytes = [0; Symbol::BYTES];
        bytes[..8].copy_from_slice(&member.key.0.to_le_bytes());
        bytes[8..16].copy_from_slice(&member.digest.to_le_bytes());
        bytes[16..MEMBER_BYTES].copy_from_slice(&member.cell.to_le_bytes());
        let hash = xxh3_64(&bytes[..MEMBER_BYTES]);
        bytes[MEMBER_BYTES..].copy_from_slice(&(hash as u32).to_le_bytes());
        (Symbol(bytes), hash)
    }

    /// The symbol's member, if it has exactly one.
    fn sole_member(&self) -> Option<Member> {
        let (&key, rest) = self.0.split_first_chunk()?;
        let (&digest, rest) = rest.split_first_chunk()?;
        let member = Member {
            key: Key(u64::from_le_bytes(key)),
            digest: u64::from_le_bytes(digest),
            cell: Cell::from_le_bytes(*rest.first_chunk()?),
        };
        (Symbol::of(member).0 == *self).then_some(member)
    }

    fn xor(&mut self, other: &Symbol) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours ^= theirs);
    }
}

/// The symbols of `span` that have the member with this hash. Each span has its own random
/// numbers, so that a late one is made without the symbols before it.
fn places(hash: u64, span: Range<usize>) -> impl Iterator<Item = usize> {
    // No symbol of `from..to` has the member with a chance of `from (from + 1) / (to (to + 1))`.
    // IEEE 754 fixes the result of each operation here, so every machine finds the same places.
    let first_from = move |from: usize| {
        let random = xxh3_64_with_seed(&hash.to_le_bytes(), from as u64) >> 32;
        let chance = (random + 1) as f64 / (1u64 << 32) as f64;
        let product = from as f64 * (from as f64 + 1.0) / chance;
        (((product + 0.25).sqrt() - 0.5) as usize).max(from)
    };
    let within = move |place: usize| (place < span.end).then_some(place);
    std::iter::successors(within(first_from(span.start)), move |last| within(first_from(last + 1)))
}

/// One span of a set's symbols.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    /// How many members the set has.
    pub members: u64,
    /// In order.
    pub symbols: Vec<Symbol>,
}
message!(Sketch);

impl Sketch {
    /// Makes the symbols numbered `span`.
    pub fn of(members: impl IntoIterator<Item = Member>, span: Range<u32>) -> Sketch {
        let span = span.start as usize..span.end as usize;
        let mut sketch = Sketch { members: 0, symbols: vec![Symbol::default(); span.len()] };
        for (symbol, hash) in members.into_iter().map(Symbol::of) {
            places(hash, span.clone()).for_each(|at| sketch.symbols[at - span.start].xor(&symbol));
            sketch.members += 1;
        }
        sketch
    }
}

/// The members that only one of two sets has, as far as their sketches have shown them.
#[derive(Debug, Default)]
pub struct Difference {
    spans: Vec<Range<usize>>,
    /// The XOR of both sketches, less the members that have been found.
    symbols: Vec<Symbol>,
    found: Vec<Member>,
}

impl Difference {
    /// Takes the next span of both sets' sketches.
    pub fn extend(&mut self, ours: &Sketch, theirs: &Sketch) {
        let span = self.symbols.len()..self.symbols.len() + ours.symbols.len();
        self.symbols.extend(&ours.symbols);
        self.symbols[span.clone()].iter_mut().zip(&theirs.symbols).for_each(|(a, b)| a.xor(b));
        for (symbol, hash) in self.found.iter().copied().map(Symbol::of) {
            places(hash, span.clone()).for_each(|at| self.symbols[at].xor(&symbol));
        }
        self.spans.push(span.clone());

        let mut changed = Vec::from_iter(span);
        // Each member of a true sketch empties a symbol, so only a false one could go on for ever.
        while let Some(at) = changed.pop().filter(|_| self.found.len() < self.symbols.len()) {
            let Some(member) = self.symbols[at].sole_member() else { continue };
            let (symbol, hash) = Symbol::of(member);
            for at in self.spans.iter().flat_map(|span| places(hash, span.clone())) {
                self.symbols[at].xor(&symbol);
                changed.push(at);
            }
            self.found.push(member);
        }
    }

    /// Every member that only one set has, in no order. There are none until enough symbols have come.
    pub fn members(&self) -> Option<&[Member]> {
        // The first symbol has every member.
        (self.symbols.first() == Some(&Symbol::default())).then_some(&self.found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(numbers: Range<u64>) -> impl Iterator<Item = Member> {
        numbers.map(|n| Member { key: Key(n), digest: xxh3_64(&n.to_le_bytes()), cell: n as Cell })
    }

    /// The sorted difference of two sets, and how many symbols it took, in spans of `step`.
    fn reconcile(ours: Range<u64>, theirs: Range<u64>, step: u32) -> (Vec<Member>, u32) {
        let (mut difference, mut end) = (Difference::default(), 0);
        while difference.members().is_none() {
            let sketch =
                |numbers: &Range<u64>| Sketch::of(members(numbers.clone()), end..end + step);
            difference.extend(&sketch(&ours), &sketch(&theirs));
            end += step;
        }
        difference.found.sort();
        (difference.found, end)
    }

    #[test]
    fn a_difference_takes_under_one_and_a_half_symbols_a_member_however_large_the_sets() {
        for shared in [0, 20_000] {
            let (found, symbols) = reconcile(0..shared + 400, 400..shared + 1000, 100);
            let expected = members(0..400).chain(members(shared + 400..shared + 1000));
            assert_eq!(found, Vec::from_iter(expected));
            assert!(symbols <= 1500, "{symbols}");
        }
    }

    #[test]
    fn equal_sets_take_one_symbol() {
        assert_eq!(reconcile(0..100, 0..100, 1), (Vec::new(), 1));
    }

    #[test]
    fn a_member_that_is_missing_from_some_of_its_symbols_gives_no_difference_and_no_endless_loop() {
        let mut theirs = Sketch::of(members(0..1), 0..64);
        theirs.symbols[1..].fill(Symbol::default());
        theirs.symbols[0].0[0] ^= 1;
        theirs.symbols[5] = Symbol::of(members(0..1).next().unwrap()).0;
        let mut difference = Difference::default();
        difference.extend(&Sketch::of([], 0..64), &theirs);
        assert_eq!(difference.members(), None);
    }

    #[test]
    fn the_places_of_a_member_are_part_of_the_format() {
        assert_eq!(
            Vec::from_iter(places(1, 0..1000)),
            [0, 1, 4, 7, 13, 27, 49, 124, 142, 781, 803]
        );
    }
}
