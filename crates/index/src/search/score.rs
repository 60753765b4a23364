//! Scoring rows from their full codes, which lie scattered through the memory or the disk.

use cellsync_codec::Scorer;
use cellsync_host::{Paging, fetch_all};
use cellsync_kernels::{prefetch, prefetch_start};

use super::Part;
use super::rerank::{Scored, keep};
use crate::records::Row;

/// How many codes are loaded together. Their pages are then looked up together too.
const WAVE: usize = 16;

/// How many rows' places are loaded together. They must stay in the nearest cache.
const BATCH_ROWS: usize = 256;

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
    scorers: Vec<Scorer>,
    pub has_query: bool,
    paging: Paging,
    /// How many rows it has scored, their codes' bytes, and those of them that were within the limit.
    pub count: usize,
    pub bytes: usize,
    pub scored: Vec<Scored>,
}

impl Share {
    /// Scores those of `rows` that are live, and keeps those within `limit` whose codes are sound.
    pub fn score(&mut self, parts: &[Part<'_>], point: &[f32], rows: &[Wanted], limit: f32) {
        let Share { scorers, has_query, paging, count, bytes, scored } = self;
        let records = |part: u32| parts[part as usize].records;
        rows.iter().for_each(|one| records(one.part).prefetch_place(one.row));
        let mut rows = rows.to_vec();
        keep(&mut rows, |one| records(one.part).is_live(one.row));
        *count += rows.len();
        if !std::mem::replace(has_query, true) {
            scorers.resize_with(parts.len().max(scorers.len()), Scorer::default);
            for (scorer, part) in scorers.iter_mut().zip(parts) {
                scorer.set_query(part.records.anchors(), point);
            }
        }
        let largest = parts.iter().max_by_key(|part| part.rows).expect("a search has a part");
        largest.watch(paging, rows.len(), |is_paging| {
            if is_paging {
                fetch_all(rows.iter().filter_map(|one| records(one.part).code(one.row)), 0);
            }
            *bytes += score_in_waves(parts, scorers, &rows, limit, scored);
        });
    }

    /// [`Share::score`] for any number of `rows`, of which it keeps the best `k`.
    pub fn score_many(
        &mut self,
        parts: &[Part<'_>],
        point: &[f32],
        rows: impl Iterator<Item = Wanted>,
        k: usize,
        mut limit: f32,
    ) {
        let mut rows = rows.peekable();
        while rows.peek().is_some() {
            self.score(parts, point, &Vec::from_iter(rows.by_ref().take(BATCH_ROWS)), limit);
            if self.scored.len() > k {
                let order =
                    |a: &Scored, b: &Scored| a.partial_cmp(b).expect("distances are finite");
                limit = self.scored.select_nth_unstable_by(k - 1, order).1.distance;
                self.scored.truncate(k);
            }
        }
    }
}

/// Appends those of `rows` that are within `limit`, and returns the bytes of all their codes. Each
/// wave's codes load while the last is scored.
fn score_in_waves(
    parts: &[Part<'_>],
    scorers: &mut [Scorer],
    rows: &[Wanted],
    limit: f32,
    scored: &mut Vec<Scored>,
) -> usize {
    let records = |part: u32| parts[part as usize].records;
    let load = |wave: &[Wanted]| {
        let mut codes = [&[][..]; WAVE];
        for (code, &Wanted { part, row, .. }) in codes.iter_mut().zip(wave) {
            *code = records(part).code(row).unwrap_or_default();
        }
        codes[..wave.len()].iter().for_each(|code| prefetch_start(code));
        codes[..wave.len()].iter().for_each(|code| prefetch(code));
        codes
    };
    let mut later = rows.chunks(WAVE).map(load);
    let (mut loaded, mut bytes) = (later.next(), 0);
    for wave in rows.chunks(WAVE) {
        let codes = std::mem::replace(&mut loaded, later.next()).unwrap_or_default();
        for (&Wanted { part, .. }, code) in wave.iter().zip(codes) {
            scorers[part as usize].prefetch(records(part).anchors(), code);
        }
        for (&Wanted { part, row, at_most }, code) in wave.iter().zip(codes) {
            bytes += code.len();
            let distance = scorers[part as usize].distance(records(part).anchors(), code);
            if distance <= limit && distance.is_finite() {
                scored.push(Scored { distance, part, row });
            } else if distance > at_most || is_blank(code) {
                // This notes any damage, which the answer must own up to.
                records(part).checked(row);
            }
        }
    }
    bytes
}

/// Whether a code starts or ends with zeros, as one does that lies in an unreadable page.
fn is_blank(code: &[u8]) -> bool {
    [code.first_chunk(), code.last_chunk()].contains(&Some(&[0; 10]))
}
