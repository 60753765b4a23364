//! The rows that match a filter, as a bitmap that is worked out once for each search.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use cellsync_codec::Record;
use cellsync_host::Paging;
use cellsync_kernels::bitmaps::count_common;
use cellsync_kernels::{Isa, signs};

use super::condition::Test;
use super::{Condition, Expression, Filter};
use crate::records::field_index::{Kind, Matches, Payload, Shard};
use crate::records::word_index::Lookup;
use crate::records::{Records, Row, count_set, is_set, set_bits};
use crate::search::Workers;
use crate::words::AllWords;

/// A filter's pages are evicted together. This many shards show that they have been, so that those
/// of the rest can be fetched.
const FIRST_SHARDS: usize = 3;

/// So many shards are worth sharing among the cores.
const SHARED_SHARDS: usize = 12;

/// A thread keeps the memory of a selection of more words.
const SPARE_WORDS: usize = 8192;

thread_local! {
    /// Reusing a large selection's memory saves clearing it, and faulting in new pages.
    static SPARE_BITS: Cell<Vec<u64>> = Cell::default();
    static PAGING: RefCell<Paging> = RefCell::default();
}

/// The live rows that match. No hash decides a match, so it is exact unless a shard has
/// gone bad since its check. For that case [`Filter::accepts`] has the last word on each hit.
pub(crate) struct Selection {
    bits: Vec<u64>,
    count: usize,
    /// The first word of each stretch of `bits`, rising, and how many rows that stretch has.
    stretches: Vec<(usize, usize)>,
}

impl Selection {
    pub(super) fn new(filter: &Filter, records: &Records) -> Selection {
        let live = records.live_words();
        if filter.is_empty() {
            return Selection::of_bits(live.to_vec());
        }
        let mut bits = if live.len() >= SPARE_WORDS { SPARE_BITS.take() } else { Vec::new() };
        // Any row that damage has put past the end is looked up in one more word.
        bits.resize(live.len() + 1, 0);
        let mut fields = Vec::new();
        filter.expression.for_each_condition(&mut |Condition { field, test }| {
            fields.extend((!matches!(test, Test::Match(_))).then_some(field.as_str()));
        });
        let shards = Vec::from_iter(records.shards());
        let (mut pieces, mut workers) = (Piece::cut(&mut bits, &shards), Workers::default());
        if shards.len() >= SHARED_SHARDS {
            workers.share();
        }
        let (first, rest) = pieces.split_at_mut(shards.len().min(FIRST_SHARDS));
        for pieces in [first, rest].into_iter().filter(|pieces| !pieces.is_empty()) {
            let count = pieces.len();
            let select = |is_paging| {
                if is_paging {
                    fetch(filter, records, &Vec::from_iter(pieces.iter().map(|piece| piece.shard)));
                }
                workers.run(pieces, |_, piece| piece.select(filter, &fields, records));
            };
            PAGING.with_borrow_mut(|paging| paging.watch(count, select));
        }
        let stretch = |piece: &Piece<'_>| (piece.shard.rows().start as usize / 64, piece.count);
        let mut stretches = BTreeMap::from_iter(pieces.iter().map(stretch));
        let damaged = pieces.iter().filter(|piece| piece.is_damaged);
        let rows = Vec::from_iter(damaged.map(|piece| piece.shard.rows())).into_iter().flatten();
        let unindexed = rows.filter(|&row| records.is_live(row)).chain(records.unindexed_rows());
        records.visit(unindexed, |row, record| {
            if filter.accepts(record) {
                bits[row as usize / 64] |= 1 << (row % 64);
                *stretches.entry(row as usize / 64).or_default() += 1;
            }
        });
        Selection { bits, count: stretches.values().sum(), stretches: Vec::from_iter(stretches) }
    }

    /// The rows that have their bit set.
    pub fn of_bits(mut bits: Vec<u64>) -> Selection {
        bits.push(0);
        let count = count_set(&bits);
        Selection { bits, count, stretches: vec![(0, count)] }
    }

    pub fn contains(&self, row: Row) -> bool {
        is_set(&self.bits, row)
    }

    /// A bit for each of a block's `rows` that it contains.
    #[inline]
    pub fn test(&self, rows: &[[u8; 4]]) -> u16 {
        signs::members(Isa::best(), bytemuck::cast_slice(&self.bits), rows)
    }

    /// The bits of a range of rows that starts and ends on words. Trailing zeros may be left off.
    pub fn words(&self, rows: Range<Row>) -> &[u64] {
        let word = |row: Row| self.bits.len().min(row as usize / 64);
        &self.bits[word(rows.start)..word(rows.end)]
    }

    /// How many rows it contains.
    pub fn at_most(&self) -> usize {
        self.count
    }

    /// The rows that it contains, rising.
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        set_bits(self.bits.iter().copied())
    }

    /// One of so many equal `shares` of its rows. Matches often lie together, as recent records do.
    pub fn rows_of_share(&self, number: usize, shares: usize) -> impl Iterator<Item = Row> {
        let [mut skipped, end] = [number, number + 1].map(|at| at * self.count / shares);
        let (len, mut start) = (end - skipped, 0);
        for &(word, count) in &self.stretches {
            start = word;
            let Some(left) = skipped.checked_sub(count) else { break };
            skipped = left;
        }
        let rows = set_bits(self.bits[start..].iter().copied()).skip(skipped).take(len);
        rows.map(move |row| row + 64 * start as Row)
    }

    /// A bit for each row.
    pub fn bits(&self) -> &[u64] {
        &self.bits
    }
}

impl Drop for Selection {
    fn drop(&mut self) {
        if self.bits.len() > SPARE_WORDS {
            SPARE_BITS.set(std::mem::take(&mut self.bits));
        }
    }
}

/// One shard's part of a selection.
struct Piece<'a> {
    shard: &'a Shard,
    words: &'a mut [u64],
    count: usize,
    is_damaged: bool,
}

impl<'a> Piece<'a> {
    /// Cuts out the words of rising `shards`, and clears all the other `bits`.
    fn cut(mut bits: &'a mut [u64], shards: &[&'a Shard]) -> Vec<Piece<'a>> {
        let (last, mut done, mut pieces) = (bits.len() - 1, 0, Vec::with_capacity(shards.len()));
        for &shard in shards {
            let [start, end] =
                [shard.rows().start, shard.rows().end].map(|row| last.min(row as usize / 64));
            let (gap, rest) = bits.split_at_mut(start - done);
            let (words, rest) = rest.split_at_mut(end - start);
            gap.fill(0);
            pieces.push(Piece { shard, words, count: 0, is_damaged: false });
            (bits, done) = (rest, end);
        }
        bits.fill(0);
        pieces
    }

    /// The `fields` are those whose columns the filter reads.
    fn select(&mut self, filter: &Filter, fields: &[&str], records: &Records) {
        let Some(shard) = &records.checked_shard(self.shard, fields) else {
            self.is_damaged = true;
            return self.words.fill(0);
        };
        let live = records.live_words().get(self.shard.rows().start as usize / 64..);
        self.words.copy_from_slice(&live.unwrap_or_default()[..self.words.len()]);
        Evaluator { records, shard }.apply(filter, self.words);
        self.count = count_common(Isa::best(), self.words, self.words);
    }
}

/// Asks the disk for what a filter reads of some `shards`. Each wave's pages say which the next needs. That
/// is three waits for the disk, not hundreds.
fn fetch(filter: &Filter, records: &Records, shards: &[&Shard]) {
    shards.iter().for_each(|shard| shard.fetch_labels());
    for wave in [Condition::fetch_tables, Condition::fetch] {
        for &shard in shards {
            filter.expression.for_each_condition(&mut |condition| wave(condition, shard));
        }
    }
    filter.expression.for_each_condition(&mut |condition| {
        if let Test::Match(words) = &condition.test {
            Lookup::new(records, shards.iter().copied()).find(words.terms(), |at| at);
        }
    });
}

/// Works on one shard, whose bitmaps fit the processor's nearest cache. Each method is given the
/// bits of the rows that are still in question, and clears those of the rows that fail.
#[derive(Clone, Copy)]
struct Evaluator<'a> {
    records: &'a Records,
    shard: &'a Shard,
}

impl Evaluator<'_> {
    fn apply(self, filter: &Filter, words: &mut [u64]) {
        if let Some(owner) = &filter.owner {
            let mut matches = Matches::default();
            if let Some(owners) = self.shard.dictionary(Kind::Owner, "") {
                owners.mark_keys(&[owner.as_bytes().to_vec()], &mut matches);
            }
            self.keep(&mut matches, |record| filter.accepts(record), words);
        }
        self.narrow(&filter.expression, words);
    }

    fn narrow(self, expression: &Expression, words: &mut [u64]) {
        if words.iter().all(|&word| word == 0) {
            return;
        }
        match expression {
            Expression::Condition(condition) => {
                let mut matches = Matches::default();
                match &condition.test {
                    Test::Match(wanted) => self.mark_words(wanted, &mut matches),
                    _ => condition.mark(self.shard, &mut matches),
                }
                matches.unsure.extend(self.shard.rows_outside_columns(&condition.field));
                let accepts =
                    |record: Record<'_>| condition.accepts(&Payload::parse(record.payload));
                self.keep(&mut matches, accepts, words);
            }
            Expression::All(parts) => parts.iter().for_each(|part| self.narrow(part, words)),
            Expression::Not(part) => subtract(words, |passed| self.narrow(part, passed)),
            // What remains once each part's matches are taken away is what fails them all.
            Expression::Any(parts) => subtract(words, |failed| {
                parts.iter().for_each(|part| subtract(failed, |passed| self.narrow(part, passed)));
            }),
        }
    }

    fn mark_words(self, wanted: &AllWords, matches: &mut Matches) {
        let mut lookup = Lookup::new(self.records, [self.shard]);
        lookup.find(wanted.terms(), |at| at);
        match lookup.sound_shards().next() {
            Some((_, postings)) => wanted.mark(postings, matches),
            None => matches.unsure.extend((0..=u16::MAX).take(self.shard.rows().len())),
        }
    }

    fn keep(self, matches: &mut Matches, accepts: impl Fn(Record<'_>) -> bool, words: &mut [u64]) {
        let (Matches { sure, unsure }, first) = (matches, self.shard.rows().start);
        let sure = &mut **sure;
        unsure.retain(|&row| is_set(words, row.into()) && !is_set(sure, row.into()));
        unsure.sort_unstable();
        unsure.dedup();
        self.records.visit(unsure.iter().map(|&row| first + Row::from(row)), |row, record| {
            sure[(row - first) as usize / 64] |= u64::from(accepts(record)) << (row % 64);
        });
        words.iter_mut().zip(sure).for_each(|(word, sure)| *word &= *sure);
    }
}

/// Clears the bits that `narrow` leaves in a copy of `words`.
fn subtract(words: &mut [u64], narrow: impl FnOnce(&mut [u64])) {
    let copy = &mut words.to_vec();
    narrow(copy);
    words.iter_mut().zip(copy).for_each(|(word, left)| *word &= !*left);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_equal_and_cover_every_row_however_the_rows_lie() {
        let bits = vec![0, 0, u64::MAX, 0xff, 0, 0, 0, 0, 0, 0b101, 0];
        let selection =
            Selection { bits, count: 74, stretches: vec![(0, 0), (1, 72), (6, 0), (9, 2)] };
        for shares in [1, 2, 12, 37, 100] {
            let share = |number| selection.rows_of_share(number, shares);
            assert!((0..shares).flat_map(share).eq(selection.rows()));
            assert!((0..shares).all(|number| share(number).count() <= 74usize.div_ceil(shares)));
        }
    }
}
