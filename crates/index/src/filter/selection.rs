//! The rows that match a filter, as a bitmap that is worked out once for each search.

use std::ops::RangeInclusive;

use cellsync_kernels::{Isa, signs};

use super::term::Term;
use super::{Filter, SEGMENT_ROWS, Segment};
use crate::records::{Records, Row, count_set};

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

        let mut bits = Vec::with_capacity(records.live_words().len() + 1);
        bits.extend(records.live_words());
        let (segments, unindexed) = records.segments();
        for (rows, segment) in segments {
            let Some(words) = bits.get_mut(rows.start as usize / 64..) else { break };
            let len = words.len().min(rows.len() / 64);
            keep_matches(&mut words[..len], &wanted, &segment);
        }
        for row in unindexed.filter(|&row| records.is_live(row)) {
            if !records.checked(row).is_some_and(|record| filter.accepts(record.as_record())) {
                bits[row as usize / 64] &= !(1 << (row % 64));
            }
        }
        // Any row that damage has put past the end is looked up here.
        bits.push(0);
        Selection { count: count_set(&bits), bits }
    }

    /// Appends a word for each block of `rows`, with a bit for each row that it contains.
    #[inline]
    pub fn test(&self, rows: &[[u8; 4]], lanes: &mut Vec<u16>) {
        signs::members(Isa::best(), bytemuck::cast_slice(&self.bits), rows, lanes);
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
