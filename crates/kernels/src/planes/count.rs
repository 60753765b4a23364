//! Counting each row's disagreements with the query.

use std::mem::MaybeUninit;

use bytemuck::{cast, cast_slice, cast_slice_mut};

use super::bits::Bits;
use super::{GROUPS, LINE_ROWS, Line, MOST_PLANES, Query, STEP};
use crate::Isa;
use crate::cache::prefetch_line;
use crate::simd::dispatch;

/// Lines that are counted together, eight planes at a time, so that reads run along memory.
const BATCH: usize = 32;

/// How many rounds of eight lines are fetched ahead.
const AHEAD: usize = if cfg!(target_arch = "aarch64") { 2 } else { 4 };

/// What to ask of one line's rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Test {
    /// The rows that may survive.
    pub open: Line,
    /// For each group, the most disagreements that a survivor has. 255 passes every open row.
    pub allowed: [u8; GROUPS],
    /// Which line of the planes.
    pub line: u32,
    /// How many planes to read: a multiple of [`STEP`], up to the width and
    /// [`MOST_PLANES`](super::MOST_PLANES). With none, every open row survives.
    pub planes: u8,
}

/// Appends the survivors of `tests`, each as `512 * line + row`. Their order is the same on every processor.
///
/// It fetches ahead within a call, so give it 16 lines or more where there are as many, in the order
/// of memory.
pub fn count(
    isa: Isa,
    query: &Query,
    planes: &[Line],
    stride: usize,
    tests: &[Test],
    survivors: &mut Vec<u32>,
) {
    count_while(isa, query, (planes, stride), tests, survivors, &mut || {});
}

/// [`count`], with a call of `meanwhile` for every eight lines of planes.
///
/// Counting takes a third as long as fetching, and a core that runs in order does nothing else while it
/// waits. So a few hundred cycles of other work in each call are free.
pub fn count_while(
    isa: Isa,
    query: &Query,
    (planes, stride): (&[Line], usize),
    tests: &[Test],
    survivors: &mut Vec<u32>,
    meanwhile: &mut dyn FnMut(),
) {
    // A query that was never filled has no width, and then no test may read a plane.
    let lines = planes.len().saturating_sub(query.width().saturating_sub(1).saturating_mul(stride));
    let planes = &Planes { query, planes, stride };
    for tests in tests.chunks(BATCH) {
        for test in tests.iter().filter(|test| test.planes > 0) {
            let read = usize::from(test.planes);
            assert!(read.is_multiple_of(STEP) && read <= query.largest.len());
            assert!((test.line as usize) < lines);
        }
        dispatch!(isa, count_batch(planes: &Planes<'_>, tests: &[Test], survivors: &mut Vec<u32>, meanwhile: &mut dyn FnMut()));
    }
}

struct Planes<'a> {
    query: &'a Query,
    planes: &'a [Line],
    stride: usize,
}

/// Eight planes of one test's line.
#[derive(Clone, Copy)]
struct Round {
    line: u32,
    test: u16,
    step: u16,
}

/// One line's counts of disagreements, with a line for each bit. They start so high that they
/// overflow at the first too many, and that closes the row.
struct Counters<const BITS: usize> {
    bits: [Line; BITS],
    open: Line,
}

#[inline(always)]
fn count_batch<S: Bits>(
    s: S,
    planes: &Planes<'_>,
    tests: &[Test],
    survivors: &mut Vec<u32>,
    meanwhile: &mut dyn FnMut(),
) {
    let mut most = [0; GROUPS];
    for test in tests {
        for (most, allowed) in most.iter_mut().zip(test.allowed) {
            *most = allowed.min(test.planes).max(*most);
        }
    }
    match most.into_iter().max() {
        Some(..16) => count_in::<S, 4>(s, planes, tests, survivors, meanwhile),
        Some(16..32) => count_in::<S, 5>(s, planes, tests, survivors, meanwhile),
        Some(32..64) => count_in::<S, 6>(s, planes, tests, survivors, meanwhile),
        _ => count_in::<S, 8>(s, planes, tests, survivors, meanwhile),
    }
}

#[inline(always)]
fn count_in<S: Bits, const BITS: usize>(
    s: S,
    planes: &Planes<'_>,
    tests: &[Test],
    survivors: &mut Vec<u32>,
    meanwhile: &mut dyn FnMut(),
) {
    let mut rounds = [MaybeUninit::uninit(); BATCH * MOST_PLANES / STEP + AHEAD];
    let rounds = list_rounds(tests, &mut rounds);
    let steps = rounds.last().map_or(0, |round| usize::from(round.step) + 1);
    let mut starts = [[planes.planes.as_ptr(); STEP]; MOST_PLANES / STEP];
    let chosen = &planes.query.largest[..steps * STEP];
    for (start, &(plane, _)) in starts.as_flattened_mut().iter_mut().zip(chosen) {
        *start = start.wrapping_add(usize::from(plane) * planes.stride);
    }
    for round in rounds.iter().take(AHEAD) {
        fetch(&starts[usize::from(round.step)], round.line);
    }

    let mut counters = [const { MaybeUninit::<Counters<BITS>>::uninit() }; BATCH];
    for (counters, test) in counters.iter_mut().zip(tests) {
        match test.planes {
            0 => append(&test.open, test.line, survivors),
            _ => _ = counters.write(Counters::new(s, test)),
        }
    }

    let mut windows = rounds.windows(AHEAD + 1).peekable();
    for (step, (of_step, chosen)) in starts.iter().zip(chosen.as_chunks::<STEP>().0).enumerate() {
        let mut flips = [s.each_group(0); STEP];
        for (flip, &(_, positive)) in flips.iter_mut().zip(chosen) {
            *flip = s.each_group(u32::from(positive).wrapping_neg());
        }
        while let Some(window) = windows.next_if(|window| usize::from(window[0].step) == step) {
            // A core has about eight lines in flight, so they are topped up before each piece of work.
            let (Round { line, test, .. }, later) = (window[0], window[AHEAD]);
            let (first, second) = starts[usize::from(later.step)].split_at(STEP / 2);
            fetch(first, later.line);
            let mut lines = [&planes.planes[0]; STEP];
            for (signs, start) in lines.iter_mut().zip(of_step) {
                // SAFETY: `count` has checked that every plane has this line.
                *signs = unsafe { &*start.add(line as usize) };
            }
            // SAFETY: only a test with planes has rounds, and its counters were written above.
            let counters = unsafe { counters[usize::from(test) % BATCH].assume_init_mut() };
            counters.add(s, lines, &flips);
            if usize::from(tests[usize::from(test)].planes) == (step + 1) * STEP {
                append(&counters.open, line, survivors);
            }
            fetch(second, later.line);
            meanwhile();
        }
    }
}

/// The rounds of `tests` by step, and then [`AHEAD`] copies of the last, if there is one.
#[inline(always)]
fn list_rounds<'a>(tests: &[Test], room: &'a mut [MaybeUninit<Round>]) -> &'a [Round] {
    let mut len = 0;
    let mut steps = [0; BATCH];
    for (at, test) in tests.iter().enumerate() {
        steps[at] = u16::from(test.planes) / STEP as u16;
        room[len].write(Round { line: test.line, test: at as u16, step: 0 });
        len += usize::from(test.planes > 0);
    }
    // Each round that is not its test's last adds the next.
    let mut at = 0;
    while at < len {
        // SAFETY: the first `len` are written.
        let round = unsafe { room[at].assume_init() };
        room[len].write(Round { step: round.step + 1, ..round });
        len += usize::from(round.step + 1 < steps[usize::from(round.test) % BATCH]);
        at += 1;
    }
    if len > 0 {
        let last = room[len - 1];
        room[len..][..AHEAD].fill(last);
        len += AHEAD;
    }
    // SAFETY: as above.
    unsafe { room[..len].assume_init_ref() }
}

#[inline(always)]
fn fetch(starts: &[*const Line], line: u32) {
    for start in starts {
        prefetch_line(start.wrapping_add(line as usize).cast());
    }
}

impl<const BITS: usize> Counters<BITS> {
    #[inline(always)]
    fn new<S: Bits>(s: S, test: &Test) -> Self {
        let (mut allowed, mut bits) = ([Line::default()], [Line::default(); BITS]);
        for (wide, allowed) in allowed[0].0.iter_mut().zip(test.allowed) {
            *wide = allowed.min(test.planes).into();
        }
        for (bit, line) in bits.iter_mut().enumerate() {
            for (word, &allowed) in words_mut::<S>(line).iter_mut().zip(cast_slice(&allowed)) {
                *word = s.lacks(allowed, s.each_group(1 << bit));
            }
        }
        Counters { bits, open: test.open }
    }

    /// Adds the bits of `lines` that differ from `flips`.
    #[inline(always)]
    fn add<S: Bits>(&mut self, s: S, lines: [&Line; STEP], flips: &[S::Word; STEP]) {
        for at in 0..size_of::<Line>() / size_of::<S::Word>() {
            let (mut differ, mut sums) = (*flips, [flips[0]; BITS]);
            for (differ, line) in differ.iter_mut().zip(lines) {
                *differ = s.xor(*differ, cast_slice(std::slice::from_ref(line))[at]);
            }
            for (sum, line) in sums.iter_mut().zip(&mut self.bits) {
                *sum = words_mut::<S>(line)[at];
            }
            let mut twos = [flips[0]; 4];
            for (two, &[a, b]) in twos.iter_mut().zip(differ.as_chunks().0) {
                *two = add_two(s, &mut sums[0], a, b);
            }
            let first = add_two(s, &mut sums[1], twos[0], twos[1]);
            let second = add_two(s, &mut sums[1], twos[2], twos[3]);
            let mut carry = add_two(s, &mut sums[2], first, second);
            for sum in &mut sums[3..] {
                (*sum, carry) = (s.xor(*sum, carry), s.and(*sum, carry));
            }
            for (sum, line) in sums.into_iter().zip(&mut self.bits) {
                words_mut::<S>(line)[at] = sum;
            }
            let open = &mut words_mut::<S>(&mut self.open)[at];
            *open = s.without(*open, carry);
        }
    }
}

#[inline(always)]
fn words_mut<S: Bits>(line: &mut Line) -> &mut [S::Word] {
    cast_slice_mut(std::slice::from_mut(line))
}

/// A full adder, which returns the carry.
#[inline(always)]
fn add_two<S: Bits>(s: S, sum: &mut S::Word, a: S::Word, b: S::Word) -> S::Word {
    let (differ, before) = (s.xor(a, b), *sum);
    *sum = s.xor(before, differ);
    s.select(differ, before, a)
}

/// Appends the `open` rows of a `line`.
#[inline(always)]
fn append(open: &Line, line: u32, survivors: &mut Vec<u32>) {
    let first = line * LINE_ROWS as u32;
    let pairs: [[u32; 2]; 8] = cast(*open);
    let mut occupied = 0_u32;
    for (at, [low, high]) in pairs.into_iter().enumerate() {
        occupied |= u32::from(low | high != 0) << at;
    }
    survivors.reserve(LINE_ROWS);
    let (mut len, room) = (survivors.len(), survivors.as_mut_ptr());
    while occupied != 0 {
        let at = occupied.trailing_zeros();
        let [low, high] = pairs[at as usize % 8].map(u64::from);
        let mut word = high << 32 | low;
        while word != 0 {
            // SAFETY: there is room for every row of a line.
            unsafe { room.add(len).write(first + 64 * at + word.trailing_zeros()) };
            len += 1;
            word &= word - 1;
        }
        occupied &= occupied - 1;
    }
    // SAFETY: so many are written.
    unsafe { survivors.set_len(len) };
}
