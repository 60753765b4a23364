//! Finding the best of a filter's matches by their full codes, with no help from the leaves.
//!
//! Each share first [`Screen`]s its matches by the heads of their codes, and scores a few of the likeliest.
//! Those of all the shares give a limit, which rules out most of the other matches.

use cellsync_codec::Screen;
use cellsync_host::fetch_all;
use cellsync_kernels::{prefetch, prefetch_start};

use super::rerank::{Scored, keep};
use super::score::{Scoring, Share, Wanted, is_blank};
use crate::records::{Outline, Row};

/// How many matches are screened together. Their places fit the nearest cache.
const SCREENED_ROWS: usize = 512;

/// How many matches are scored against one limit.
const SCORED_ROWS: usize = 256;

/// The pages of this many codes are looked up together, for the reason that [`super::lookahead`] gives.
const WAVE: usize = 16;

/// How many rows ahead of the one that is screened a head and its anchor are fetched.
const HEADS_AHEAD: usize = 8;

/// What is asked of one part's matches: the `k` nearest.
#[derive(Clone, Copy)]
pub(super) struct MatchTask<'a> {
    pub scoring: Scoring<'a>,
    pub part: u32,
    pub k: usize,
}

/// A match, and a distance that it is very unlikely to be nearer than.
#[derive(Clone, Copy, Debug)]
pub(super) struct Screened {
    bound: f32,
    row: Row,
}

impl MatchTask<'_> {
    /// Screens some `rows`, and scores the likeliest to be hits. Returns the others.
    pub fn screen(self, share: &mut Share, rows: impl Iterator<Item = Row>) -> Vec<Screened> {
        let mut matches = Vec::with_capacity(4 * SCREENED_ROWS);
        rows.for_each(|row| matches.push(Screened { bound: f32::NEG_INFINITY, row }));
        let (part, likeliest) = (self.scoring.parts[self.part as usize], 2 * self.k);
        let is_outlined = self.scoring.uses_outlines && part.is_outlined();
        // Half of a code that is on the disk costs as much as the whole.
        if matches.len() <= 4 * likeliest || !(is_outlined || part.records.are_codes_in_memory()) {
            self.score(share, matches);
            return Vec::new();
        }
        share.set_query(self.scoring.parts, self.scoring.point);
        let scorer = &mut share.scorers[self.part as usize];
        let (screen, outlines) =
            (Screen::new(scorer, part.records.anchors()), &part.records.outlines);
        let screen = screen.filter(|screen| !is_outlined || screen.reads_outlines(outlines.planes));
        let Some(mut screen) = screen else {
            self.score(share, matches);
            return Vec::new();
        };
        for batch in matches.chunks_mut(SCREENED_ROWS) {
            if is_outlined {
                let heads =
                    places(batch, |row| outlines.prefetch_place(row), |row| outlines.get(row));
                share.bytes += bound_outlines(&mut screen, &heads, batch, &mut share.copy);
                continue;
            }
            let codes = places(
                batch,
                |row| part.records.prefetch_place(row),
                |row| part.records.code(row).unwrap_or_default(),
            );
            share.bytes += part.watch(&mut share.paging, batch.len(), |is_paging| {
                if is_paging {
                    fetch_all(codes.iter().copied(), 0);
                }
                bound_codes(&mut screen, &codes, batch)
            });
        }
        self.score(share, take_likeliest(&mut matches, likeliest));
        matches
    }

    /// Scores the `matches` that their bounds don't rule out, and keeps the best `k` in the `share`.
    pub fn score(self, share: &mut Share, mut matches: Vec<Screened>) {
        let MatchTask { mut scoring, part, k } = self;
        keep(&mut matches, |one| one.bound < scoring.limit);
        for batch in matches.chunks(SCORED_ROWS) {
            let rows = batch.iter().map(|one| Wanted { part, row: one.row, at_most: f32::MAX });
            share.score(scoring, &Vec::from_iter(rows), false);
            if share.scored.len() > k {
                let order =
                    |a: &Scored, b: &Scored| a.partial_cmp(b).expect("distances are finite");
                scoring.limit = share.scored.select_nth_unstable_by(k - 1, order).1.distance;
                share.scored.truncate(k);
            }
        }
    }
}

/// What `find` gives for each of the `matches`.
fn places<T>(matches: &[Screened], prefetch: impl Fn(Row), find: impl Fn(Row) -> T) -> Vec<T> {
    matches.iter().take(WAVE).for_each(|first| prefetch(first.row));
    Vec::from_iter(matches.iter().enumerate().map(|(at, one)| {
        matches.get(at + WAVE).inspect(|later| prefetch(later.row));
        find(one.row)
    }))
}

/// Gives each of the `matches` the bound of its code. Returns how many bytes of the `codes` it has read.
fn bound_codes(screen: &mut Screen<'_>, codes: &[&[u8]], matches: &mut [Screened]) -> usize {
    let mut bytes = 0;
    for (one, (code, later)) in matches.iter_mut().zip(in_waves(codes, prefetch_start)) {
        if let Some(later) = later {
            prefetch(screen.head(later));
            screen.prefetch(later);
        }
        bytes += screen.head(code).len();
        // Scoring a blank code notes the damage.
        if !is_blank(screen.head(code)) {
            one.bound = screen.bound(code);
        }
    }
    bytes
}

/// The same by the `outlines` that there are, each read through the `copy`.
fn bound_outlines(
    screen: &mut Screen<'_>,
    outlines: &[Option<Outline<'_>>],
    matches: &mut [Screened],
    copy: &mut Vec<u8>,
) -> usize {
    let Some(any) = outlines.iter().flatten().next() else { return 0 };
    copy.resize(any.len(), 0);
    let (head, mut bytes) = (screen.head(copy).len(), 0);
    let touch = |it: Option<Outline<'_>>| it.iter().for_each(|it| prefetch_start(it.head(0)));
    for (one, (outline, later)) in matches.iter_mut().zip(in_waves(outlines, touch)) {
        if let Some(later) = later.flatten() {
            prefetch(later.head(head));
            screen.prefetch(&later.start());
        }
        if let Some(outline) = outline.and_then(|outline| outline.read(head, copy)) {
            one.bound = screen.bound_by_outline(outline);
            bytes += head;
        }
    }
    bytes
}

/// Each of the `items`, with the one whose head should be fetched next. It calls `touch` a wave ahead.
#[inline]
fn in_waves<T: Copy>(items: &[T], touch: impl Fn(T)) -> impl Iterator<Item = (T, Option<T>)> {
    let touch_wave = move |start| items.iter().skip(start).take(WAVE).for_each(|&it| touch(it));
    touch_wave(0);
    items.iter().enumerate().map(move |(at, &item)| {
        if at % WAVE == 0 {
            touch_wave(at + WAVE);
        }
        (item, items.get(at + HEADS_AHEAD).copied())
    })
}

/// Takes `count` of the `matches` with the lowest bounds, roughly, and rules them out where they were.
/// It deals them into that many hands and takes the best of each, since hits often have neighbouring rows.
fn take_likeliest(matches: &mut [Screened], count: usize) -> Vec<Screened> {
    Vec::from_iter((0..count).filter_map(|hand| {
        let hand = matches.iter_mut().skip(hand).step_by(count);
        let best = hand.reduce(|best, one| if one.bound < best.bound { one } else { best })?;
        Some(Screened { bound: std::mem::replace(&mut best.bound, f32::INFINITY), row: best.row })
    }))
}
