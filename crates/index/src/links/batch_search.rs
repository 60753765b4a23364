//! Rough searches for thousands of points at once. Each leaf is loaded once for all the points that
//! probe it, which makes them several times as quick as searches that run one by one.

use cellsync_kernels::Isa;
use cellsync_kernels::signs::{self, LANES, Run, Sink, lanes};

use crate::leaves::{LeafPosition, LocalTable, PreparedQuery, Router};
use crate::records::Row;
use crate::search::Part;

/// How far a search goes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reach {
    /// How many leaves it scans, and how many of their codes it keeps.
    pub leaves: usize,
    pub codes: usize,
    /// Its leaves are those nearest to a point this many times as far from the middle of the data.
    pub stretch: f32,
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct BatchSearch {
    router: Router,
    queries: Vec<(PreparedQuery, Nearest)>,
    probes: Vec<(LeafPosition, u32, f32)>,
}

/// The best estimates of one search so far, and their rows.
#[derive(Debug, Default)]
struct Nearest {
    codes: Vec<u64>,
    limit: f32,
}

impl BatchSearch {
    /// For each of `points`, the rows whose one-bit codes are nearest, rising. Some may be dead.
    pub fn run(
        &mut self,
        part: Part<'_>,
        middle: &[f32],
        points: &[f32],
        reach: Reach,
    ) -> Vec<Vec<Row>> {
        let BatchSearch { router, queries, probes } = self;
        let (width, metric) = (middle.len(), part.records.anchors().space().metric());
        queries.resize_with(points.len() / width, Default::default);
        probes.clear();
        for ((number, point), (query, nearest)) in
            (0..).zip(points.chunks(width)).zip(&mut *queries)
        {
            query.set(point, metric);
            nearest.limit = f32::MAX;
            let stretched = point.iter().zip(middle).map(|(p, m)| m + reach.stretch * (p - m));
            for probe in router.nearest(part.branches, &Vec::from_iter(stretched), reach.leaves) {
                let distance = query.distance(&probe.position.of(part.branches).centroid);
                probes.push((probe.position, number, distance));
            }
        }
        probes.sort_unstable_by_key(|&(at, ..)| u64::from(at.branch) << 32 | u64::from(at.leaf));
        let mut local = LocalTable::default();
        for probes in probes.chunk_by(|a, b| a.0 == b.0) {
            let leaf = probes[0].0.of(part.branches);
            for list in leaf.lists(width).iter().filter(|list| !list.rows.is_empty()) {
                for &(_, number, distance) in probes {
                    let (query, nearest) = &mut queries[number as usize];
                    let terms = query.record_terms(&leaf.centroid.shape, distance);
                    let table = query.table(Some(&leaf.centroid), &terms, &mut local);
                    let run = Run {
                        blocks: list.blocks,
                        next: &[],
                        terms: terms.bounds(0.0, nearest.limit),
                    };
                    let mut sink =
                        WithinLimit { rows: list.rows.chunks(LANES), found: &mut nearest.codes };
                    signs::scan(Isa::best(), table, std::iter::once(run), &mut sink);
                    if nearest.codes.len() >= 2 * reach.codes {
                        nearest.keep_best(reach.codes);
                    }
                }
            }
        }
        let rows = |(_, nearest): &mut (_, Nearest)| {
            nearest.keep_best(reach.codes);
            let mut rows = Vec::from_iter(nearest.codes.drain(..).map(|code| code as Row));
            rows.sort_unstable();
            rows.dedup();
            rows
        };
        queries.iter_mut().map(rows).collect()
    }
}

impl Nearest {
    fn keep_best(&mut self, count: usize) {
        if self.codes.len() > count {
            self.limit = f32::from_bits((*self.codes.select_nth_unstable(count).1 >> 32) as u32);
            self.codes.truncate(count);
        }
    }
}

struct WithinLimit<'a> {
    rows: std::slice::Chunks<'a, [u8; 4]>,
    found: &'a mut Vec<u64>,
}

impl Sink for WithinLimit<'_> {
    #[inline(always)]
    fn take(&mut self, estimates: [f32; LANES], within: u16, _: &[u8]) {
        let rows = self.rows.next().unwrap_or_default();
        for lane in lanes(within).take_while(|&lane| lane < rows.len()) {
            let (estimate, row) = (estimates[lane].max(0.0), Row::from_le_bytes(rows[lane]));
            self.found.push(u64::from(estimate.to_bits()) << 32 | u64::from(row));
        }
    }
}
