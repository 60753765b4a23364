//! Following links from the best rows that a scan has found.

use cellsync_host::fetch_all;
use cellsync_kernels::prefetch;

use super::Part;
use super::rerank::{Reranker, Scored};

/// How many rows have their links followed together, so that their loads overlap.
const WAVE: usize = 8;

/// A search follows the links of one row for this many codes that it has scanned.
const CODES_PER_STEP: f32 = 600.0;

/// Follows the links of the best scored rows, the best first, and scores the rows that they lead to.
/// `scanned` codes led to those rows.
pub(super) fn follow_links(parts: &[Part<'_>], reranker: &mut Reranker, scanned: usize, k: usize) {
    let mut steps = ((scanned as f32 / CODES_PER_STEP) as usize).min(16 * k.max(10)).max(k);
    let links = |one: &Scored| parts[one.part as usize].links;
    let (mut pool, mut rows) = (Vec::new(), Vec::new());
    while steps > 0 {
        pool.extend(reranker.take_scored().filter(|one| links(one).bytes(one.row).is_some()));
        let by_distance = |a: &Scored, b: &Scored| a.distance.total_cmp(&b.distance);
        if pool.len() > steps {
            pool.select_nth_unstable_by(steps, by_distance);
            pool.truncate(steps);
        }
        pool.sort_unstable_by(by_distance);
        let count = pool.len().min(WAVE.max(steps / 3));
        if count == 0 {
            break;
        }
        let bytes = pool[..count].iter().filter_map(|one| links(one).bytes(one.row));
        if reranker.is_paging() {
            fetch_all(bytes.clone(), 0);
        }
        bytes.for_each(prefetch);
        rows.clear();
        for one in pool.drain(..count) {
            rows.extend(links(&one).of(one.row).map(|row| (one.part, row)));
        }
        reranker.score_unseen(parts, &mut rows);
        steps -= count;
    }
}
