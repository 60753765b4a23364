//! Finding the slots of a filter's matches, in a time that grows with the matches and not with the rows.

use bytemuck::cast_slice;

use super::{GROUP_ROWS, LINE_ROWS, Line};
use crate::Isa;
use crate::cache::{prefetch_at, prefetch_line};
use crate::simd::dispatch;

/// A section has as many slots as 16 bits can tell apart.
const SECTION_SLOTS: usize = 1 << 16;

/// About how many matches go through each pass together.
const BATCH: usize = 512;

/// How far ahead slots are fetched, in matches, and the bitmap, in words.
const SLOTS_AHEAD: usize = 32;
const WORDS_AHEAD: usize = 8;

/// One word in this many stands for them all in [`Roster::sample`].
const SAMPLED_ONE_IN: usize = 16;

/// The rows of some planes, in order, with their slots.
#[derive(Debug, Default)]
pub struct Roster {
    sections: Vec<Section>,
    lines: usize,
}

#[derive(Debug)]
struct Section {
    /// The rows of one cell mostly come together, so these are few.
    words: Vec<Word>,
    /// By rising row. There is one for each bit of the words.
    slots: Vec<u16>,
}

/// Those of 64 rows in a row that a section has.
#[derive(Clone, Copy, Debug)]
struct Word {
    rows: u64,
    /// Its position in a bitmap of all rows, and that of its first row in [`Section::slots`].
    number: u32,
    first: u16,
}

impl Word {
    #[inline(always)]
    fn matches(&self, bitmap: &[u64]) -> u64 {
        bitmap.get(self.number as usize).unwrap_or(&0) & self.rows
    }
}

/// The slots of the rows that a bitmap has.
#[derive(Debug)]
pub struct Marked {
    /// A bit for each slot.
    pub lines: Vec<Line>,
    /// How many are set.
    pub count: usize,
    /// About how many bytes were read to find them.
    pub bytes: usize,
}

impl Roster {
    /// Takes each slot's row, if it has one.
    pub fn new(rows: &[Option<u32>]) -> Roster {
        let sections = rows.chunks(SECTION_SLOTS).map(Section::new).collect();
        Roster { sections, lines: rows.len().div_ceil(LINE_ROWS) }
    }

    /// About what share of its rows are in `bitmap`, and what share are among 64 in a row of which some are.
    pub fn sample(&self, bitmap: &[u64]) -> [f32; 2] {
        let sample = || self.sections.iter().flat_map(|it| it.words.iter().step_by(SAMPLED_ONE_IN));
        sample().for_each(|word| prefetch_at(cast_slice(bitmap), 8 * word.number as usize));
        let [mut all, mut matching, mut beside] = [0; 3];
        for word in sample() {
            let (rows, matches) = (word.rows.count_ones(), word.matches(bitmap).count_ones());
            (all, matching) = (all + rows, matching + matches);
            beside += if matches > 0 { rows } else { 0 };
        }
        [matching, beside].map(|count| count as f32 / all.max(1) as f32)
    }

    /// Finds the slots of the rows that are set in `bitmap`.
    pub fn mark(&self, isa: Isa, bitmap: &[u64]) -> Marked {
        let mut marked = Marked { lines: vec![Line::default(); self.lines], count: 0, bytes: 0 };
        let of_sections = marked.lines.chunks_mut(SECTION_SLOTS / LINE_ROWS);
        for (section, lines) in self.sections.iter().zip(of_sections) {
            let groups = bytemuck::cast_slice_mut(lines);
            let count = match isa.level() {
                // SAFETY: an `Isa` of this level exists only if the processor has its features.
                #[cfg(target_arch = "x86_64")]
                crate::Level::Avx512 => unsafe { mark_by_compressing(section, bitmap, groups) },
                _ => {
                    dispatch!(isa, mark(section: &Section, bitmap: &[u64], groups: &mut [u32]) -> usize)
                }
            };
            marked.count += count;
            marked.bytes += size_of_val(&section.words[..]);
            marked.bytes += size_of_val(&section.slots[..]).min(64 * count);
        }
        marked
    }
}

impl Section {
    fn new(rows: &[Option<u32>]) -> Section {
        let key = |(slot, row): (u64, &Option<u32>)| Some(u64::from((*row)?) << 16 | slot);
        let mut keys = Vec::from_iter((0..).zip(rows).filter_map(key));
        keys.sort_unstable();
        let mut words = Vec::<Word>::new();
        for (first, key) in (0..=u16::MAX).zip(&keys) {
            let (number, bit) = ((key >> 16) as u32 / 64, 1 << ((key >> 16) % 64));
            match words.last_mut().filter(|word| word.number == number && word.rows & bit == 0) {
                Some(word) => word.rows |= bit,
                None => words.push(Word { rows: bit, number, first }),
            }
        }
        words.shrink_to_fit();
        Section { words, slots: keys.iter().map(|&key| key as u16).collect() }
    }
}

/// Returns how many it has set in `groups`, which are the `section`'s own. Each step of a match waits for
/// the one before, so each has a pass to itself.
#[inline(always)]
fn mark<S>(_: S, section: &Section, bitmap: &[u64], groups: &mut [u32]) -> usize {
    let (mut earlier, mut places) = ([0_u64; 2 * BATCH], [0_u16; 2 * BATCH]);
    let (mut words, mut count) = (&section.words[..], 0);
    while !words.is_empty() {
        let mut len = 0;
        while len < BATCH
            && let Some((word, rest)) = words.split_first()
        {
            prefetch_at(cast_slice(bitmap), 8 * (word.number as usize + 2 * WORDS_AHEAD));
            prefetch_line(rest.as_ptr().wrapping_add(4 * WORDS_AHEAD).cast());
            let (&Word { rows, first, .. }, mut left) = (word, word.matches(bitmap));
            while left != 0 {
                earlier[len % (2 * BATCH)] = rows & (left - 1) & !left;
                places[len % (2 * BATCH)] = first;
                (left, len) = (left & (left - 1), len + 1);
            }
            words = rest;
        }
        for (place, earlier) in places[..len].iter_mut().zip(&earlier) {
            *place += earlier.count_ones() as u16;
        }
        let slots = cast_slice(&section.slots);
        for &place in &places[..len.min(SLOTS_AHEAD)] {
            prefetch_at(slots, 2 * usize::from(place));
        }
        for at in 0..len {
            prefetch_at(
                slots,
                2 * usize::from(places[(at + SLOTS_AHEAD).min(len - 1) % (2 * BATCH)]),
            );
            // SAFETY: a place is that of one of the words' bits, and its slot is one of the section's.
            unsafe {
                let slot = usize::from(
                    *section.slots.get_unchecked(usize::from(places[at % (2 * BATCH)])),
                );
                *groups.get_unchecked_mut(slot / GROUP_ROWS) |= 1 << (slot % GROUP_ROWS);
            }
        }
        count += len;
    }
    count
}

/// [`mark`] with no loop over a word's matches, whose end is nearly always mispredicted.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "bmi2,popcnt,avx512f,avx512bw,avx512vbmi2")]
fn mark_by_compressing(section: &Section, bitmap: &[u64], groups: &mut [u32]) -> usize {
    use std::arch::x86_64::{_mm512_maskz_compress_epi16, _mm512_maskz_loadu_epi16, _pext_u64};

    let (mut found, mut count) = ([0_u16; 2 * BATCH], 0);
    for words in section.words.chunks(2 * BATCH / 64) {
        let mut len = 0;
        for word in words {
            prefetch_at(cast_slice(bitmap), 8 * (word.number as usize + 2 * WORDS_AHEAD));
            let places = _pext_u64(word.matches(bitmap), word.rows);
            if places == 0 {
                continue;
            }
            for half in [0, 32] {
                let start = section.slots.as_ptr().wrapping_add(usize::from(word.first) + half);
                prefetch_line(start.wrapping_add(64 * 2 * WORDS_AHEAD).cast());
                let mask = (places >> half) as u32;
                // SAFETY: it reads only the mask's places, and each bit of a word has a slot.
                let slots = unsafe { _mm512_maskz_loadu_epi16(mask, start.cast()) };
                let slots: [u16; 32] = bytemuck::cast(_mm512_maskz_compress_epi16(mask, slots));
                found[len..][..32].copy_from_slice(&slots);
                len += mask.count_ones() as usize;
            }
        }
        for &slot in &found[..len] {
            groups[usize::from(slot) / GROUP_ROWS] |= 1 << (usize::from(slot) % GROUP_ROWS);
        }
        count += len;
    }
    count
}
