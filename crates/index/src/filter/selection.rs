//! The rows that match a filter, as a bitmap that is worked out once for each search.

use std::ops::RangeInclusive;

use super::term::Term;
use super::{Filter, SEGMENT_ROWS, Segment};
use crate::records::{Records, Row, count_set, is_set};

/// The live rows that match. It errs only where hashes collide or the disk has flipped a bit, so
/// [`Filter::accepts`] has the last word on each hit.
pub(crate) struct Selection {
    bits: Vec<u64>,
    count: usize,
}

impl Selection {
    pub(super) fn new(filter: &Filter, records: &Records) -> Selection {
        let conditions = filter.conditions.iter();
        let mut wanted: Vec<Vec<RangeInclusive<Term>>> =
            conditions.map(|(field, condition)| condition.terms(field)).collect();
        wanted.extend(Term::of_owner(&filter.id_prefix).map(|term| vec![term..=term]));

        let mut bits = records.live_words().to_vec();
        let (segments, unindexed) = records.segments();
        for (rows, segment) in segments {
            let Some(words) = bits.get_mut(rows.start as usize / 64..) else { break };
            let len = words.len().min(rows.len() / 64);
            keep_matches(&mut words[..len], &wanted, &segment);
        }
        for row in unindexed.filter(|&row| records.is_live(row)) {
            if !records.checked(row).is_some_and(|record| filter.accepts(record)) {
                bits[row as usize / 64] &= !(1 << (row % 64));
            }
        }
        Selection { count: count_set(&bits), bits }
    }

    /// One bit test.
    #[inline]
    pub fn contains(&self, row: Row) -> bool {
        is_set(&self.bits, row)
    }

    /// How many rows it contains.
    pub fn at_most(&self) -> usize {
        self.count
    }

    /// The rows that it contains, rising.
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        (0..).step_by(64).zip(&self.bits).flat_map(|(first, &word)| {
            let clear_lowest = |word: &u64| Some(word & word.wrapping_sub(1));
            let rests =
                std::iter::successors(Some(word), clear_lowest).take_while(|&rest| rest != 0);
            rests.map(move |rest| first + rest.trailing_zeros())
        })
    }
}

/// Clears the bits of rows that lack a term from one of the `wanted` lists.
fn keep_matches(words: &mut [u64], wanted: &[Vec<RangeInclusive<Term>>], segment: &Segment<'_>) {
    for ranges in wanted {
        if words.iter().all(|&word| word == 0) {
            return;
        }
        let mut marks = [0u64; SEGMENT_ROWS / 64];
        segment.mark(ranges, bytemuck::cast_mut(&mut marks));
        let (spanned, beyond) = words.split_at_mut(words.len().min(marks.len()));
        spanned.iter_mut().zip(marks).for_each(|(word, marks)| *word &= marks);
        beyond.fill(0);
    }
}
