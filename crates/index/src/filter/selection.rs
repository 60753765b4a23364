//! The rows that match a filter, as a bitmap that is worked out once for each search.

use std::cell::RefCell;
use std::ops::Range;

use cellsync_codec::Record;
use cellsync_host::Paging;
use cellsync_kernels::{Isa, signs};

use super::condition::Test;
use super::{Condition, Expression, Filter};
use crate::records::field_index::{Bitmap, Kind, Matches, Payload, Shard};
use crate::records::word_index::Lookup;
use crate::records::{Records, Row, count_set, is_set, set_bits};
use crate::words::AllWords;

/// A filter's pages are evicted together. This many shards show that they have been, so that those
/// of the rest can be fetched.
const FIRST_SHARDS: usize = 3;

thread_local! {
    static PAGING: RefCell<Paging> = RefCell::default();
}

/// The live rows that match. The field index has no hashes, so it is exact unless a shard has
/// gone bad since its check. For that case [`Filter::accepts`] has the last word on each hit.
pub(crate) struct Selection {
    bits: Vec<u64>,
    count: usize,
}

impl Selection {
    pub(super) fn new(filter: &Filter, records: &Records) -> Selection {
        let mut bits = Vec::with_capacity(records.live_words().len() + 1);
        bits.extend(records.live_words());
        if !filter.is_empty() {
            let (shards, damaged): (Vec<_>, Vec<_>) =
                records.shards().partition(|shard| records.is_shard_intact(shard));
            let (first, rest) = shards.split_at(shards.len().min(FIRST_SHARDS));
            for shards in [first, rest].into_iter().filter(|shards| !shards.is_empty()) {
                let apply =
                    |is_paging| apply_to_shards(filter, records, shards, is_paging, &mut bits);
                PAGING.with_borrow_mut(|paging| paging.watch(shards.len(), apply));
            }
            let unindexed = || {
                let rows = damaged.iter().flat_map(|shard| shard.rows());
                rows.filter(|&row| records.is_live(row)).chain(records.unindexed_rows())
            };
            unindexed().for_each(|row| bits[row as usize / 64] &= !(1 << (row % 64)));
            records.visit(unindexed(), |row, record| {
                bits[row as usize / 64] |= u64::from(filter.accepts(record)) << (row % 64);
            });
        }
        // Any row that damage has put past the end is looked up here.
        bits.push(0);
        Selection { count: count_set(&bits), bits }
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

    /// Its rows within one of so many equal `shares` of the index.
    pub fn rows_of_share(&self, number: usize, shares: usize) -> impl Iterator<Item = Row> {
        let [start, end] = [number, number + 1].map(|at| at * self.bits.len() / shares);
        set_bits(self.bits[start..end].iter().copied()).map(move |row| row + 64 * start as Row)
    }

    /// A bit for each row.
    pub fn bits(&self) -> &[u64] {
        &self.bits
    }
}

fn apply_to_shards(
    filter: &Filter,
    records: &Records,
    shards: &[&Shard],
    is_paging: bool,
    bits: &mut [u64],
) {
    // Each wave's pages say which the next needs. That is three waits for the disk, not hundreds.
    if is_paging {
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
    for &shard in shards {
        let [start, end] =
            [shard.rows().start, shard.rows().end].map(|row| bits.len().min(row as usize / 64));
        Evaluator { records, shard }.apply(filter, &mut bits[start..end]);
    }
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
    let mut copy: Bitmap = [0; _];
    let copy = &mut copy[..words.len()];
    copy.copy_from_slice(words);
    narrow(copy);
    words.iter_mut().zip(copy).for_each(|(word, left)| *word &= !*left);
}
