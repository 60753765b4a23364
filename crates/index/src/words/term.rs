//! The keys of the word index.

use std::hash::{Hash, Hasher};

/// The longest text that a term spells out.
pub(crate) const TERM_BYTES: usize = 24;
/// The length of the hash of a longer text. No writer can find two texts with one such hash.
const HASH_BYTES: usize = 16;
/// The width of a record's [`brevity`].
pub(crate) const BREVITY_BITS: usize = 4;

/// What the terms that spell no text start with. No UTF-8 has these bytes. Brevity sorts last.
const LONG_TEXT: u8 = 0xfd;
const FIELD: u8 = 0xfe;
const BREVITY: u8 = 0xff;

/// A folded word or code, padded with zeros. Terms sort as their bytes do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Term([u64; 3]);

impl Hash for Term {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.iter().for_each(|part| hasher.write_u64(part.swap_bytes()));
    }
}

impl Term {
    /// Text of over [`TERM_BYTES`] is known by its hash.
    pub fn of(text: &[u8]) -> Term {
        if text.len() > TERM_BYTES {
            return Term::hashed(LONG_TEXT, text);
        }
        let mut bytes = [0; TERM_BYTES];
        bytes[..text.len()].copy_from_slice(text);
        Term::of_first(&bytes, TERM_BYTES)
    }

    /// [`Term::of`] the first `len` of `bytes`. It takes no branch on the length.
    #[inline]
    pub fn of_first(bytes: &[u8; TERM_BYTES], len: usize) -> Term {
        let mut term = Term::first(bytes, len);
        // A code starts with a capital, and so sorts apart from the words. A typo's corrections
        // then fall in far fewer of the index's nodes.
        let is_capital = bytes[0].is_ascii_lowercase() & !term.is_plain_word();
        term.0[0] ^= u64::from(u8::from(is_capital) * (b'a' ^ b'A')) << 56;
        term
    }

    #[inline]
    fn first(bytes: &[u8; TERM_BYTES], len: usize) -> Term {
        const MASKS: [[u8; TERM_BYTES]; 2] = [[0xff; _], [0; _]];
        let mask = &MASKS.as_flattened()[TERM_BYTES.saturating_sub(len)..][..TERM_BYTES];
        let part = |bytes: &[u8], at: usize| u64::from_be_bytes(bytes.as_chunks().0[at]);
        Term(std::array::from_fn(|at| part(bytes, at) & part(mask, at)))
    }

    /// Stands for a field. Its rows are those that have several strings at that path.
    pub fn of_field(path: &str) -> Term {
        Term::hashed(FIELD, path.as_bytes())
    }

    /// Stands for one bit of [`brevity`]. Its rows are those that have the bit set.
    pub fn of_brevity(bit: usize) -> Term {
        Term::of(&[BREVITY, bit as u8])
    }

    /// The term for the same text inside a longer word. No other sorts between the two.
    pub fn embedded(mut self) -> Term {
        let len = self.len();
        if let Some(part) = self.0.get_mut(len / 8) {
            *part |= 1 << (56 - len % 8 * 8);
        }
        self
    }

    fn hashed(mark: u8, text: &[u8]) -> Term {
        let mut bytes = [mark; TERM_BYTES];
        bytes[1..=HASH_BYTES].copy_from_slice(&blake3::hash(text).as_bytes()[..HASH_BYTES]);
        Term::first(&bytes, 1 + HASH_BYTES)
    }

    /// Its first `shared` bytes, and then the first `own` of `ending`, unless that is too long.
    #[inline(always)]
    pub fn with_ending(self, shared: usize, ending: &[u8], own: usize) -> Option<Term> {
        // Most terms are short, and need no loop.
        if let Some(&ending) = ending.first_chunk().filter(|_| shared + own < 16) {
            let first = |bytes: u128, count: usize| bytes & !(u128::MAX >> (8 * count));
            let kept = first(u128::from(self.0[0]) << 64 | u128::from(self.0[1]), shared);
            let term = kept | first(u128::from_be_bytes(ending), own) >> (8 * shared);
            return Some(Term([(term >> 64) as u64, term as u64, 0]));
        }
        let mut term = Term::first(&self.to_bytes(), shared);
        for (at, &byte) in (shared..).zip(ending.get(..own)?) {
            *term.0.get_mut(at / 8)? |= u64::from(byte) << (56 - at % 8 * 8);
        }
        Some(term)
    }

    /// How many bytes it has before its padding.
    pub fn len(self) -> usize {
        let last = self.0.iter().rposition(|&part| part != 0).unwrap_or(0);
        8 * (last + 1) - self.0[last].trailing_zeros() as usize / 8
    }

    /// How many of its first bytes another term has too, padding included.
    pub fn shared_bytes(self, other: Term) -> usize {
        let first = (0..self.0.len()).find(|&at| self.0[at] != other.0[at]);
        first.map_or(TERM_BYTES, |at| {
            8 * at + (self.0[at] ^ other.0[at]).leading_zeros() as usize / 8
        })
    }

    /// Whether it has only ASCII's letters, each of which has bit 6 and lacks bit 7.
    #[inline]
    pub fn is_plain_word(self) -> bool {
        const BIT_7: u64 = u64::from_ne_bytes([0x80; 8]);
        // A digit has bit 5 without bit 6.
        self.0.iter().all(|&part| (part | part << 2 & !(part << 1)) & BIT_7 == 0)
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; TERM_BYTES] {
        bytemuck::cast(self.0.map(u64::to_be_bytes))
    }
}

/// Higher for a record with fewer terms. It falls by two as they double.
pub(crate) fn brevity(terms: usize) -> u32 {
    ((1u32 << BREVITY_BITS) - 1).saturating_sub((terms * terms / 4).max(1).ilog2())
}
