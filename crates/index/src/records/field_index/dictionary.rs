//! A column of keys: a sorted dictionary, which turns a key into positions in the postings.
//!
//! Keys are front-coded in *blocks*: each is stored without the bytes that it shares with the one
//! before, and a block's first is stored whole. A long, rare key, such as a note, is *truncated* a
//! few bytes after it has become unique. Only a search key that starts with all of those bytes
//! can't be compared with it, and then the payload decides. A Bloom filter spares most searches for
//! a key that the shard lacks, as most shards lack any one asset.

use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use cellsync_host::fetch_all;
use cellsync_kernels::{prefetch, prefetch_start};
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use xxhash_rust::xxh3::xxh3_64;

use super::postings::{Bitmap, Matches, Postings, PostingsWriter};
use super::rows_by_key::RowsByKey;
use super::shard::{Sections, section, values};
use crate::records::FETCH_GAP_BYTES;

const BLOCK_KEYS: usize = 32;
/// A byte for each key lets about 3% of absent keys through.
const BLOOM_KEYS_PER_WORD: usize = 8;
/// A key is whole if its bytes, after it has become unique, are this many for each of its rows.
const WHOLE_BYTES_PER_ROW: usize = 8;
/// What a truncated key keeps after it has become unique.
const TRUNCATED_BYTES: usize = 4;
/// The heap for a distinct key, beside its bytes.
const KEY_BYTES: usize = 12;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Block {
    /// Its first entry's [`lead`], so that finding a block seldom reads an entry.
    lead: u64,
    offset: u32,
    position: u32,
}

/// One key. As stored it is the varints `shared`, `4 * suffix length + flags` and, unless it is 1,
/// `positions`; and then the suffix.
struct Entry<'a> {
    shared: usize,
    suffix: &'a [u8],
    is_truncated: bool,
    positions: usize,
}

impl<'a> Entry<'a> {
    const HAS_POSITIONS: usize = 1;
    const TRUNCATED: usize = 2;

    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<Entry<'a>> {
        let (shared, flags) = (take_varint(bytes)?, take_varint(bytes)?);
        let positions = if flags & Entry::HAS_POSITIONS == 0 { 1 } else { take_varint(bytes)? };
        let (suffix, is_truncated) = (bytes.split_off(..flags / 4)?, flags & Entry::TRUNCATED != 0);
        Some(Entry { shared, suffix, is_truncated, positions })
    }

    /// Compares it with `key`, unless it is truncated too soon to tell. The entry before it was
    /// below `key`, and shared `matched` bytes with it.
    #[inline]
    fn compare(&self, key: &[u8], matched: &mut usize) -> Option<Ordering> {
        if self.shared != *matched {
            return Some((*matched).cmp(&self.shared));
        }
        let common = common_prefix(self.suffix, &key[*matched..]);
        *matched += common;
        match (self.suffix.get(common), key.get(*matched)) {
            (None, Some(_)) if self.is_truncated => None,
            (None, None) if self.is_truncated => Some(Ordering::Greater),
            (own, other) => Some(own.cmp(&other)),
        }
    }

    fn write(&self, out: &mut Vec<u8>) {
        let positions = (self.positions != 1).then_some(self.positions);
        let flags = positions.map_or(0, |_| Entry::HAS_POSITIONS)
            | if self.is_truncated { Entry::TRUNCATED } else { 0 };
        for varint in [self.shared, 4 * self.suffix.len() + flags].into_iter().chain(positions) {
            push_varint(varint, out);
        }
        out.extend(self.suffix);
    }
}

#[inline]
pub(crate) fn push_varint(value: usize, out: &mut Vec<u8>) {
    match u8::try_from(value) {
        Ok(short @ ..0x80) => out.push(short),
        _ => out.extend(&*postcard::to_slice(&(value as u32), &mut [0; 5]).expect("it has room")),
    }
}

#[inline]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    let value: u32;
    (value, *bytes) = match bytes.split_first()? {
        (&short @ ..0x80, rest) => (short.into(), rest),
        _ => postcard::take_from_bytes(bytes).ok()?,
    };
    Some(value as usize)
}

/// The first entry that is not known to be below a search key.
struct Found {
    positions: Range<usize>,
    /// How it compares with the search key, unless it is truncated too soon to tell.
    order: Option<Ordering>,
}

/// A view of stored bytes, which may hold flipped bits.
pub(crate) struct Dictionary<'a> {
    /// What all of its keys start with.
    common: &'a [u8],
    bloom: &'a [[u8; 8]],
    blocks: &'a [Block],
    postings: Postings<'a>,
    entries: &'a [u8],
}

impl<'a> Dictionary<'a> {
    pub(super) fn new((postings, [common, blocks, bloom, entries]): Sections<&'a [u8]>) -> Self {
        let postings = Postings::new(postings);
        Dictionary { common, bloom: values(bloom), blocks: values(blocks), postings, entries }
    }

    /// Marks the rows that have one of `keys`, which rise.
    pub fn mark_keys(&self, keys: &[Vec<u8>], matches: &mut Matches) {
        // Finding all the blocks first lets the processor load them at once.
        let mut last = None;
        let keys = self.plausible(keys).into_iter();
        let keys = Vec::from_iter(keys.map(|key| (key, *last.insert(self.find_block(key, last)))));
        let (mut ranges, mut cursor) = (Vec::new(), None::<Cursor<'_>>);
        for (key, block) in keys {
            cursor.take_if(|cursor| cursor.block != block);
            let Found { positions, order } =
                cursor.get_or_insert_with(|| self.cursor(block)).seek(key);
            match order {
                Some(Ordering::Equal) => {
                    prefetch_start(self.postings.stored(positions.clone()));
                    ranges.push(positions);
                }
                Some(_) => {}
                None => matches.unsure.extend(self.postings.rows(positions)),
            }
        }
        self.postings.mark(&ranges, &mut matches.sure);
    }

    /// Marks the rows that have a key in `keys`.
    pub fn mark_range(&self, keys: Range<&[u8]>, matches: &mut Matches) {
        if keys.is_empty() {
            return;
        }
        let ends = [keys.start, keys.end].map(|key| (key, self.find_block(key, None)));
        let [from, to] = ends.map(|(key, block)| self.cursor(block).seek(key));
        for unsure in [&from, &to].into_iter().filter(|found| found.order.is_none()) {
            matches.unsure.extend(self.postings.rows(unsure.positions.clone()));
        }
        let start = if from.order.is_some() { from.positions.start } else { from.positions.end };
        self.postings.mark(std::slice::from_ref(&(start..to.positions.start)), &mut matches.sure);
    }

    /// Visits each key that some `selected` rows have, with their number. A truncated key also comes
    /// with one of those rows, whose payload has the rest of the key.
    pub fn count_each(&self, selected: &Bitmap, mut visit: impl FnMut(&[u8], u64, Option<u16>)) {
        let (mut rest, mut key, mut start) = (self.entries, Vec::new(), 0);
        let mut frequent = self.postings.count_frequent(selected).peekable();
        while let Some(Entry { shared, suffix, is_truncated, positions }) = Entry::take(&mut rest) {
            key.truncate(shared);
            key.extend_from_slice(suffix);
            let rows = self.postings.rows(start..start + positions);
            let mut rows =
                rows.filter(|&row| selected[usize::from(row / 64)] >> (row % 64) & 1 == 1);
            let count = match frequent.next_if(|&(position, _)| position == start) {
                Some((_, count)) => count,
                None => rows.clone().count() as u64,
            };
            if count > 0 {
                visit(&key, count, is_truncated.then(|| rows.next()).flatten());
            }
            start += positions;
        }
    }

    /// Starts reading from the disk the tables that the other two `fetch` methods read.
    pub fn fetch_tables(&self, with_bloom: bool) {
        let bloom = if with_bloom { self.bloom.as_flattened() } else { &[] };
        self.postings.fetch_chunks();
        fetch_all([self.common, bytemuck::cast_slice(self.blocks), bloom], 0);
    }

    /// Starts reading from the disk what marking `keys` will need.
    pub fn fetch_keys(&self, keys: &[Vec<u8>]) {
        let blocks = self.plausible(keys).into_iter().map(|key| self.find_block(key, None));
        let mut blocks = Vec::from_iter(blocks);
        blocks.dedup();
        self.fetch_blocks(blocks.into_iter().map(|block| [block; 2]));
    }

    /// Starts reading from the disk what marking the range `keys` will need.
    pub fn fetch_range(&self, keys: Range<&[u8]>) {
        self.fetch_blocks([[keys.start, keys.end].map(|key| self.find_block(key, None))]);
    }

    /// Takes each span's first and last block. A long list of keys then costs a few requests.
    fn fetch_blocks(&self, spans: impl IntoIterator<Item = [usize; 2]>) {
        let mut wanted = Vec::new();
        for [first, last] in spans {
            wanted.extend([first, last].map(|block| self.entries_of(block)));
            self.postings
                .list_bytes(self.position_of(first)..self.position_of(last + 1), &mut wanted);
        }
        fetch_all(wanted, FETCH_GAP_BYTES);
    }

    fn position_of(&self, block: usize) -> usize {
        self.blocks.get(block).map_or(self.postings.len(), |block| block.position as usize)
    }

    /// Those that pass the Bloom filter.
    fn plausible<'k>(&self, keys: &'k [Vec<u8>]) -> Vec<&'k [u8]> {
        let words = self.bloom;
        let (mut passed, mut count) = (vec![&[][..]; keys.len()], 0);
        // With no branch on what it loads, the loads overlap.
        for key in keys {
            let (word, bits) = bloom_bits(key, words.len());
            passed[count] = key;
            count += usize::from(
                words.get(word).map_or(0, |&word| u64::from_le_bytes(word)) & bits == bits,
            );
        }
        passed.truncate(count);
        passed
    }

    fn entries_of(&self, number: usize) -> &[u8] {
        let offset = |number: usize| {
            self.blocks.get(number).map_or(self.entries.len(), |block| block.offset as usize)
        };
        self.entries.get(offset(number)..offset(number + 1)).unwrap_or_default()
    }

    /// The block that `key` would be in, which it starts to load. `last` is that of a lower key.
    fn find_block(&self, key: &[u8], last: Option<usize>) -> usize {
        let blocks = self.blocks;
        let Some(lead) = key.strip_prefix(self.common).map(lead) else {
            return if key < self.common { 0 } else { blocks.len().saturating_sub(1) };
        };
        let is_reached = |block: &Block| {
            let first = || Entry::take(&mut self.entries.get(block.offset as usize..)?);
            let own = block.lead;
            if own == lead { first().is_some_and(|first| first.suffix <= key) } else { own < lead }
        };
        let (mut start, mut stride) = last.map_or((0, blocks.len()), |last| (last, 8));
        while blocks.get(start + stride).is_some_and(is_reached) {
            (start, stride) = (start + stride, 4 * stride);
        }
        let later = blocks.get(start + 1..blocks.len().min(start + stride)).unwrap_or_default();
        let number = start + later.partition_point(is_reached);
        prefetch(self.entries_of(number));
        number
    }

    fn cursor(&self, block: usize) -> Cursor<'_> {
        let position = self.position_of(block);
        Cursor { block, entries: self.entries_of(block), position, passed: &[] }
    }
}

/// A place in a block. It compares entries with rising keys, and never spells an entry out.
struct Cursor<'a> {
    block: usize,
    entries: &'a [u8],
    position: usize,
    /// What the last entry that it passed shares with the key that it was below.
    passed: &'a [u8],
}

impl<'a> Cursor<'a> {
    fn seek(&mut self, key: &'a [u8]) -> Found {
        let mut matched = common_prefix(self.passed, key);
        let (mut rest, mut position) = (self.entries, self.position);
        loop {
            let (before, passed) = (rest, &key[..matched]);
            let (positions, order) = match Entry::take(&mut rest) {
                None => (0, Some(Ordering::Greater)),
                Some(entry) => (entry.positions, entry.compare(key, &mut matched)),
            };
            if order != Some(Ordering::Less) {
                *self = Cursor { block: self.block, entries: before, position, passed };
                return Found { positions: position..position + positions, order };
            }
            position += positions;
        }
    }
}

/// A key's word in a Bloom filter, and four bits of that word.
fn bloom_bits(key: &[u8], words: usize) -> (usize, u64) {
    let hash = xxh3_64(key);
    let bits = (0..4).fold(0, |bits, nth| bits | 1 << ((hash >> (6 * nth)) % 64));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}

/// The first eight bytes of a key, as an integer that sorts as they do.
fn lead(key: &[u8]) -> u64 {
    let short =
        || key.iter().zip((0..8).rev()).map(|(&byte, at)| u64::from(byte) << (8 * at)).sum();
    key.first_chunk().copied().map_or_else(short, u64::from_be_bytes)
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

#[inline]
fn key_in<'a>(bytes: &'a [u8], ends: &[u32], number: u32) -> &'a [u8] {
    let start = number.checked_sub(1).map_or(0, |last| ends[last as usize]);
    &bytes[start as usize..ends[number as usize] as usize]
}

/// A column of keys in the making. Most columns repeat their keys, so each is kept and sorted once.
#[derive(Default)]
pub(super) struct DictionaryWriter {
    bytes: Vec<u8>,
    /// Where each distinct key ends in those, by its number.
    ends: Vec<u32>,
    numbers: HashTable<u32>,
    /// The number of each key that was pushed, and its row.
    occurrences: Vec<(u32, u16)>,
}

impl DictionaryWriter {
    /// Returns the key's number. Those count up from 0, and so do rows.
    pub fn push(&mut self, row: u16, key: &[u8]) -> usize {
        let DictionaryWriter { bytes, ends, numbers, occurrences } = self;
        let key_of = |&number: &u32| key_in(bytes, ends, number);
        let hash = |key: &[u8]| FxBuildHasher.hash_one(key);
        let entry = numbers.entry(hash(key), |it| key_of(it) == key, |it| hash(key_of(it)));
        let number = *entry.or_insert(ends.len() as u32).get();
        if number as usize == ends.len() {
            bytes.extend_from_slice(key);
            ends.push(bytes.len() as u32);
        }
        occurrences.push((number, row));
        number as usize
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes.len() + KEY_BYTES * self.ends.len() + size_of_val(&self.occurrences[..])
    }

    /// Each row and key, as they came.
    pub fn pushed(&self) -> impl Iterator<Item = (u16, &[u8])> {
        self.occurrences.iter().map(|&(number, row)| (row, self.key(number)))
    }

    /// The distinct keys.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.ends.len() as u32).map(|number| self.key(number))
    }

    fn key(&self, number: u32) -> &[u8] {
        key_in(&self.bytes, &self.ends, number)
    }

    /// What all of its keys start with.
    fn common(&self) -> &[u8] {
        self.keys().reduce(|common, key| &common[..common_prefix(common, key)]).unwrap_or_default()
    }

    /// The keys' numbers, in the keys' order. Most are put in order by their leads alone.
    fn sorted(&self, common: usize) -> Vec<u32> {
        let mut keys = Vec::from_iter(self.keys().map(|key| lead(&key[common..])).zip(0..));
        keys.sort_unstable_by_key(|&(lead, _)| lead);
        for ties in keys.chunk_by_mut(|a, b| a.0 == b.0) {
            ties.sort_unstable_by_key(|&(_, number)| self.key(number));
        }
        keys.into_iter().map(|(_, number)| number).collect()
    }

    pub fn finish(&self, shard_rows: usize) -> Sections<Vec<u8>> {
        let (mut blocks, mut entries) = (Vec::new(), Vec::new());
        let (mut postings, common) = (PostingsWriter::new(shard_rows), self.common());
        let sorted = self.sorted(common.len());
        let mut by_key = RowsByKey::new(self.occurrences.iter().copied(), sorted.len());
        let mut bloom = vec![0u64; sorted.len().div_ceil(BLOOM_KEYS_PER_WORD)];
        let mut shared = 0;
        for (number, &key_number) in sorted.iter().enumerate() {
            let (key, position) = (self.key(key_number), postings.len());
            let (word, bits) = bloom_bits(key, bloom.len());
            bloom[word] |= bits;
            let rows = by_key.take(key_number);
            let is_frequent = postings.is_frequent(rows.len());
            if is_frequent {
                postings.push_frequent(rows);
            } else {
                rows.iter().for_each(|&row| postings.push(row));
            }
            let next = sorted.get(number + 1).map_or(&[][..], |&next| self.key(next));
            let shared_with_next = common_prefix(key, next);
            let unique = shared.max(shared_with_next).max(common.len()) + 1;
            let is_truncated =
                !is_frequent && key.len() > unique + WHOLE_BYTES_PER_ROW * rows.len();
            let kept = if is_truncated { &key[..unique + TRUNCATED_BYTES] } else { key };
            if number % BLOCK_KEYS == 0 {
                let (lead, offset) = (lead(&kept[common.len()..]), entries.len() as u32);
                blocks.push(Block { lead, offset, position: position as u32 });
                shared = 0;
            }
            let positions = postings.len() - position;
            Entry { shared, suffix: &kept[shared..], is_truncated, positions }.write(&mut entries);
            shared = shared_with_next;
        }
        (postings.finish(), [common.to_vec(), section(&blocks), section(&bloom), entries])
    }
}
