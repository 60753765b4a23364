//! Scoring rows from their full codes, which lie scattered through the memory or the disk.

use cellsync_codec::{Estimate, Scorer};
use cellsync_host::{Fetch, Paging, fetch_all};
use cellsync_kernels::{prefetch, prefetch_start};

use super::Part;
use super::doubts::{self, Contender};
use super::lookahead::Lookahead;
use super::matches::Screened;
use super::rerank::Scored;
use crate::records::{Outline, Records, Row};

/// How many rows ahead of the one that is scored a code and its anchor are fetched.
const CODES_AHEAD: usize = 6;

/// An outline's bounds lie this many standard errors from its estimate. Each fails one time in 740.
const OUTLINE_MARGIN: f32 = 3.0;

/// The worst hit's distance is seldom this many errors over the estimate that has its rank.
const LIKELY_ERRORS: f32 = 0.75;

/// A code is suspect if it lies this many times as far past its outline's estimate.
const SUSPECT_MARGINS: f32 = 2.0;

/// A row to score.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    pub part: u32,
    pub row: Row,
    /// If it seems farther than this, its record is checked before it is passed over.
    pub at_most: f32,
}

/// A row whose outline leaves it a chance.
#[derive(Clone, Copy, Debug)]
pub(super) struct Finalist {
    pub wanted: Wanted,
    /// A distance that it is very unlikely to be under.
    pub bound: f32,
    /// If the limit of the upper bounds is no lower than this, that of the full codes will probably be over its bound.
    pub likely_from: f32,
}

/// What a row is scored by.
#[derive(Clone, Copy)]
enum Source<'a> {
    Code(&'a [u8]),
    Outline(Outline<'a>),
}

/// What rows are scored against.
#[derive(Clone, Copy)]
pub(super) struct Scoring<'a> {
    pub parts: &'a [Part<'a>],
    pub point: &'a [f32],
    pub limit: f32,
    /// Whether a row that has an outline is scored by that, at a distance that it is very unlikely to be over.
    pub uses_outlines: bool,
}

impl<'a> Scoring<'a> {
    #[inline]
    fn records(&self, one: &Wanted) -> &'a Records {
        self.parts[one.part as usize].records
    }

    #[inline]
    fn outline(&self, one: &Wanted) -> Option<Outline<'a>> {
        self.uses_outlines.then(|| self.records(one).outlines.get(one.row))?
    }

    /// The codes that scoring some `rows` reads.
    fn codes(self, rows: &[Wanted]) -> impl Iterator<Item = &'a [u8]> {
        let read = rows.iter().filter(move |one| self.outline(one).is_none());
        read.filter_map(move |one| {
            let records = self.records(one);
            records.is_live(one.row).then(|| records.code(one.row))?
        })
    }

    /// A call that asks the disk for those, which any thread may make at any time.
    pub fn fetcher(self, rows: &[Wanted]) -> impl FnOnce() + Send + use<> {
        let fetch = Fetch::new(self.codes(rows), 0);
        // What this reads counts towards the next review of the page cache.
        move || _ = Paging::default().watch_ahead(|| fetch.start())
    }

    /// Returns once the codes of `rows` have come from the disk. A helper that waited would seem to have
    /// lost its core, and be moved to the caller's.
    pub fn wait_for(self, rows: &[Wanted]) {
        cellsync_host::wait_for(self.codes(rows));
    }
}

/// One thread's share of the scoring.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(super) struct Share {
    /// One for each part, once `has_query`.
    pub scorers: Vec<Scorer>,
    pub has_query: bool,
    pub paging: Paging,
    /// Whether its last [`Share::fetch`] found codes missing from the memory.
    pub awaits_disk: bool,
    /// How many codes and outlines it has scored, their bytes, and the rows that were within the limit.
    pub count: usize,
    pub outlined: usize,
    pub bytes: usize,
    pub scored: Vec<Scored>,
    pub finalists: Vec<Finalist>,
    pub contenders: Vec<Contender>,
    /// A filter's matches that wait for a limit.
    pub screened: Vec<Screened>,
    /// The outline that is being read.
    pub copy: Vec<u8>,
}

impl Share {
    /// Readies the scorers, unless they have this query already.
    pub fn set_query(&mut self, parts: &[Part<'_>], point: &[f32]) {
        if !std::mem::replace(&mut self.has_query, true) {
            self.scorers.resize_with(parts.len().max(self.scorers.len()), Scorer::default);
            for (scorer, part) in self.scorers.iter_mut().zip(parts) {
                scorer.set_query(part.records.anchors(), point);
            }
        }
    }

    /// Asks the disk for the codes of `rows`, which [`Share::score`] is to count.
    pub fn fetch(&mut self, scoring: Scoring<'_>, rows: &[Wanted]) {
        self.awaits_disk = self.paging.watch_ahead(|| _ = fetch_all(scoring.codes(rows), 0));
    }

    /// Scores those of `rows` that are live, and keeps those within the limit whose codes are sound.
    pub fn score(&mut self, scoring: Scoring<'_>, rows: &[Wanted], are_fetched: bool) {
        self.set_query(scoring.parts, scoring.point);
        let largest = scoring.parts.iter().max_by_key(|part| part.rows);
        let mut paging = self.paging;
        largest.expect("a search has a part").watch(&mut paging, rows.len(), |is_paging| {
            if is_paging && !are_fetched {
                fetch_all(scoring.codes(rows), 0);
            }
            self.score_live(scoring, rows);
        });
        self.paging = paging;
    }

    fn score_live(&mut self, scoring: Scoring<'_>, rows: &[Wanted]) {
        let Share { scorers, count, outlined, bytes, scored, finalists, contenders, copy, .. } =
            self;
        let (records, limit) = (|one: &Wanted| scoring.records(one), scoring.limit);
        let rows = Lookahead::new(rows.iter(), |one| {
            let (records, word) = (records(one), one.row as usize / 64);
            prefetch_start(records.live_words().get(word..).unwrap_or_default());
            match scoring.uses_outlines && !records.outlines.is_empty() {
                true => records.outlines.prefetch_place(one.row),
                false => records.prefetch_place(one.row),
            }
        });
        let live = rows.filter(|one| records(one).is_live(one.row));
        let codes = live.map(|one| match scoring.outline(one) {
            Some(outline) => (one, Source::Outline(outline)),
            None => (one, Source::Code(records(one).code(one.row).unwrap_or_default())),
        });
        let mut codes = Lookahead::new(codes, |&(_, source)| match source {
            Source::Code(code) => prefetch_start(code),
            Source::Outline(outline) => prefetch_start(outline.head(0)),
        });
        let load = |scorers: &[Scorer], &(one, source): &(&Wanted, Source<'_>)| {
            let (scorer, anchors) = (&scorers[one.part as usize], records(one).anchors());
            match source {
                Source::Code(code) => {
                    prefetch(code);
                    scorer.prefetch(anchors, code);
                }
                Source::Outline(outline) => {
                    prefetch(outline.head(outline.len()));
                    scorer.prefetch(anchors, &outline.start());
                }
            }
        };
        codes.upcoming(CODES_AHEAD).for_each(|first| load(scorers, first));
        while let Some((one @ &Wanted { part, row, at_most }, source)) = codes.next() {
            codes.peek(CODES_AHEAD - 1).inspect(|later| load(scorers, later));
            let (scorer, anchors) = (&mut scorers[part as usize], records(one).anchors());
            let code = match source {
                Source::Code(code) => code,
                Source::Outline(outline) => {
                    *outlined += 1;
                    *bytes += outline.len();
                    let outline = outline.read(outline.len(), copy);
                    match outline.and_then(|outline| scorer.estimate(anchors, outline)) {
                        Some(Estimate { distance, error })
                            if distance - OUTLINE_MARGIN * error <= at_most =>
                        {
                            let margin = OUTLINE_MARGIN * error;
                            if distance - margin <= limit {
                                let wanted =
                                    Wanted { at_most: distance + SUSPECT_MARGINS * margin, ..*one };
                                let likely_from = distance - LIKELY_ERRORS * error;
                                finalists.push(Finalist {
                                    wanted,
                                    bound: distance - margin,
                                    likely_from,
                                });
                            }
                            let distance = distance + margin;
                            scored.extend((distance <= limit).then_some(Scored {
                                distance,
                                part,
                                row,
                            }));
                        }
                        // The outline has gone, or its anchor is damaged, which scoring it in full will show.
                        _ => finalists.push(Finalist {
                            wanted: *one,
                            bound: f32::MIN,
                            likely_from: f32::MIN,
                        }),
                    }
                    continue;
                }
            };
            *count += 1;
            *bytes += code.len();
            let distance = scorer.distance(anchors, code);
            let margin = match scoring.parts[part as usize].has_originals {
                true => doubts::margin(scorer, anchors, code, distance),
                false => 0.0,
            };
            let contender = Contender { scored: Scored { distance, part, row }, margin };
            if contender.least() <= limit && contender.most().is_finite() {
                contenders.extend(scoring.parts[part as usize].has_originals.then_some(contender));
                let distance = contender.most();
                scored.extend((distance <= limit).then_some(Scored { distance, part, row }));
            } else if distance > at_most || is_blank(code) {
                // This notes any damage, which the answer must own up to.
                records(one).checked(row);
            }
        }
    }
}

/// Whether a code starts or ends with zeros, as one does that lies in an unreadable page.
#[inline]
pub(super) fn is_blank(code: &[u8]) -> bool {
    [code.first_chunk(), code.last_chunk()].contains(&Some(&[0; 10]))
}
