//! Scoring rows from their full codes, which lie scattered through the memory or the disk.

use cellsync_codec::Scorer;
use cellsync_host::{Paging, fetch_all};
use cellsync_kernels::{prefetch, prefetch_start};

use super::Part;
use super::lookahead::Lookahead;
use super::matches::Screened;
use super::rerank::Scored;
use crate::records::Row;

/// How many rows ahead of the one that is scored a code and its anchor are fetched.
const CODES_AHEAD: usize = 6;

/// A row to score.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    pub part: u32,
    pub row: Row,
    /// If it seems farther than this, its record is checked before it is passed over.
    pub at_most: f32,
}

/// One thread's share of the scoring.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(super) struct Share {
    /// One for each part, once `has_query`.
    pub scorers: Vec<Scorer>,
    pub has_query: bool,
    pub paging: Paging,
    /// How many rows it has scored, their codes' bytes, and those of them that were within the limit.
    pub count: usize,
    pub bytes: usize,
    pub scored: Vec<Scored>,
    /// A filter's matches that wait for a limit.
    pub screened: Vec<Screened>,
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
    pub fn fetch(&mut self, parts: &[Part<'_>], rows: &[Wanted]) {
        self.paging.watch_ahead(|| _ = fetch_all(codes_of(parts, rows), 0));
    }

    /// Scores those of `rows` that are live, and keeps those within `limit` whose codes are sound.
    pub fn score(
        &mut self,
        parts: &[Part<'_>],
        point: &[f32],
        rows: &[Wanted],
        limit: f32,
        are_fetched: bool,
    ) {
        self.set_query(parts, point);
        let Share { scorers, paging, count, bytes, scored, .. } = self;
        let largest = parts.iter().max_by_key(|part| part.rows).expect("a search has a part");
        largest.watch(paging, rows.len(), |is_paging| {
            if is_paging && !are_fetched {
                fetch_all(codes_of(parts, rows), 0);
            }
            let (rows, code_bytes) = score_live(parts, scorers, rows, limit, scored);
            *count += rows;
            *bytes += code_bytes;
        });
    }
}

/// Those of the live `rows`.
fn codes_of<'a>(parts: &[Part<'a>], rows: &[Wanted]) -> impl Iterator<Item = &'a [u8]> {
    rows.iter().filter_map(|one| {
        let records = parts[one.part as usize].records;
        records.is_live(one.row).then(|| records.code(one.row))?
    })
}

/// Returns once the codes of `rows` have come from the disk. A helper that waited would seem to have
/// lost its core, and be moved to the caller's.
pub(super) fn wait_for(parts: &[Part<'_>], rows: &[Wanted]) {
    let ends = codes_of(parts, rows).flat_map(|code| [code.first(), code.last()]);
    std::hint::black_box(ends.flatten().fold(0, |all, byte| all | byte));
}

/// Appends the live `rows` that are within `limit`. Returns how many it has scored, and their codes' bytes.
fn score_live(
    parts: &[Part<'_>],
    scorers: &mut [Scorer],
    rows: &[Wanted],
    limit: f32,
    scored: &mut Vec<Scored>,
) -> (usize, usize) {
    let records = |one: &Wanted| parts[one.part as usize].records;
    let rows = Lookahead::new(rows.iter(), |one| records(one).prefetch_place(one.row));
    let live = rows.filter(|one| records(one).is_live(one.row));
    let codes = live.map(|one| (one, records(one).code(one.row).unwrap_or_default()));
    let mut codes = Lookahead::new(codes, |(_, code)| prefetch_start(code));
    let load = |scorers: &[Scorer], &(one, code): &(&Wanted, &[u8])| {
        prefetch(code);
        scorers[one.part as usize].prefetch(records(one).anchors(), code);
    };
    codes.upcoming(CODES_AHEAD).for_each(|first| load(scorers, first));
    let (mut count, mut bytes) = (0, 0);
    while let Some((one @ &Wanted { part, row, at_most }, code)) = codes.next() {
        codes.peek(CODES_AHEAD - 1).inspect(|later| load(scorers, later));
        (count, bytes) = (count + 1, bytes + code.len());
        let distance = scorers[part as usize].distance(records(one).anchors(), code);
        if distance <= limit && distance.is_finite() {
            scored.push(Scored { distance, part, row });
        } else if distance > at_most || is_blank(code) {
            // This notes any damage, which the answer must own up to.
            records(one).checked(row);
        }
    }
    (count, bytes)
}

/// Whether a code starts or ends with zeros, as one does that lies in an unreadable page.
#[inline]
pub(super) fn is_blank(code: &[u8]) -> bool {
    [code.first_chunk(), code.last_chunk()].contains(&Some(&[0; 10]))
}
