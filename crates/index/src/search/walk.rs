//! A walk along links.

use cellsync_kernels::{Isa, lines};

use super::Part;
use super::rerank::{Candidate, Reranker, keep};
use super::workers::Workers;
use crate::links::lab::tune;
use crate::links::{Head, LineQuery, Links, Span};
use crate::records::Row;

const GRADES: usize = 512;

#[derive(Clone, Copy, Debug, Default)]
struct Lead {
    row: Row,
    start: u32,
    count: u16,
    grade: u16,
}

#[derive(Debug, Default)]
#[repr(align(128))]
struct Share {
    met: Vec<u64>,
    fresh: Vec<Row>,
    leads: Vec<Lead>,
    candidates: Vec<Candidate>,
}

#[derive(Clone, Copy)]
struct Round<'a> {
    links: &'a Links,
    query: &'a LineQuery,
    line_bytes: usize,
    part: u32,
    best: f32,
    per_grade: f32,
    worst_grade: u16,
    margin: f32,
    limit: f32,
    ahead: usize,
    optimism: f32,
}

#[derive(Debug, Default)]
pub(super) struct Walk {
    query: LineQuery,
    shares: Vec<Share>,
    leads: Vec<Lead>,
    batch: Vec<Lead>,
}

impl Share {
    fn follow(
        &mut self,
        round: &Round<'_>,
        batch: &[Lead],
        seeds: &[Row],
        own: std::ops::Range<Row>,
    ) {
        let links = round.links;
        let span = |lead: &Lead| Span { start: lead.start, count: lead.count };
        let total: usize = batch.iter().map(|lead| usize::from(lead.count)).sum();
        self.fresh.resize(total + seeds.len() + 1, 0);
        let fresh = &mut self.fresh[..];
        let mut count = 0;
        let mut add = |row: Row| {
            fresh[count] = row;
            count += usize::from(row.wrapping_sub(own.start) < own.end - own.start);
        };
        seeds.iter().for_each(|&row| add(row));
        let packed =
            Vec::from_iter(batch.iter().map(|lead| links.page(lead.row).packed(span(lead))));
        packed.iter().for_each(|bytes| lines::prefetch(bytes));
        packed.iter().for_each(|bytes| lines::prefetch(&bytes[bytes.len()..]));
        for lead in batch {
            links.page(lead.row).targets(span(lead)).for_each(&mut add);
        }
        self.fresh.truncate(count);
        let met = &mut self.met[..];
        keep(&mut self.fresh, |&row| {
            let row = row - own.start;
            let (word, bit) = (&mut met[row as usize / 64], 1 << (row % 64));
            std::mem::replace(word, *word | bit) & bit == 0
        });
    }

    fn estimate(&mut self, round: &Round<'_>) {
        let Round {
            links,
            query,
            line_bytes,
            part,
            best,
            per_grade,
            worst_grade,
            margin,
            limit,
            ahead,
            optimism,
        } = *round;
        let Share { fresh, leads, candidates, .. } = self;
        let pages = &links.pages[..];
        let mut later = fresh.chunks(ahead);
        let mut waves = [[&[][..]; 64]; 2];
        let [mut wave, mut next] = waves.each_mut();
        let mut fetch = |into: &mut [_; 64]| {
            let rows = later.next().unwrap_or_default();
            for (line, &row) in into.iter_mut().zip(rows) {
                *line = pages[row as usize / crate::links::PAGE_ROWS].line(row, line_bytes);
                lines::prefetch(*line);
            }
        };
        fetch(next);
        leads.resize(fresh.len() + 1, Lead::default());
        let (mut products, mut kept) = ([0.0; 64], 0);
        for rows in fresh.chunks(ahead) {
            std::mem::swap(&mut wave, &mut next);
            fetch(next);
            let wave = &wave[..rows.len()];
            lines::multiply(Isa::best(), &query.levels, wave, &mut products);
            for ((line, &row), &product) in wave.iter().zip(rows).zip(&products) {
                let head: Head = bytemuck::cast(*line.last_chunk::<16>().unwrap());
                let estimate = query.estimate(product, &head);
                let error = query.error * head.scale();
                let grade = ((estimate - optimism * error - best) * per_grade) as u16;
                let Span { start, count } = head.span();
                leads[kept] = Lead { row, start, count, grade };
                kept += usize::from(grade <= worst_grade);
                let bound = estimate - margin * error;
                if bound < limit {
                    candidates.push(Candidate { estimate, bound, part, row });
                }
            }
        }
        leads.truncate(kept);
    }
}

impl Walk {
    pub fn run(
        &mut self,
        parts: &[Part<'_>],
        part: u32,
        point: &[f32],
        candidates: &mut Vec<Candidate>,
        reranker: &mut Reranker,
        workers: &mut Workers,
    ) -> (usize, usize) {
        let links = parts[part as usize].links.expect("it has links");
        let Walk { query, shares, leads, batch } = self;
        query.set(&links.centres, point);
        if tune("VOTE", 0.0) > 0.0 {
            return self.vote(parts, point, candidates, reranker, workers);
        }
        let used = tune("T", 1.0) as usize;
        if used > 1 {
            workers.share();
        }
        shares.resize_with(used, Share::default);
        leads.clear();
        batch.clear();
        let budget = tune("B", 30000.0) as usize;
        let step = tune("S", 2000.0) as usize;
        let mut seeds =
            Vec::from_iter(candidates.iter().filter(|it| it.part == part).map(|it| it.row));
        let usual = query.square + links.centres.spread;
        let best = reranker.limit().min(usual * 0.99);
        let mut round = Round {
            links,
            query,
            line_bytes: point.len() / 8 + 16,
            part,
            best: best - 0.25 * (usual - best),
            per_grade: GRADES as f32 / (1.25 * (usual - best)),
            worst_grade: GRADES as u16 - 1,
            margin: tune("Z", 2.4),
            limit: 0.0,
            ahead: tune("A", 24.0) as usize,
            optimism: tune("O", 0.0),
        };
        let gap = tune("G", 9.0);
        let each = links.end.div_ceil(used as u32);
        let (mut lines, mut followed) = (0, 0);
        let mut waiting = [0_u32; GRADES];
        loop {
            round.limit = if seeds.is_empty() { reranker.limit() } else { f32::NEG_INFINITY };
            workers.run(shares, |number, share| {
                if lines == 0 {
                    share.met.clear();
                    share.met.resize((each as usize).div_ceil(64), 0);
                }
                let start = number as u32 * each;
                share.follow(&round, batch, &seeds, start..links.end.min(start + each));
                share.estimate(&round);
            });
            seeds.clear();
            let before = candidates.len();
            for share in shares.iter_mut() {
                lines += share.fresh.len();
                share
                    .leads
                    .iter()
                    .for_each(|lead| waiting[usize::from(lead.grade)] += u32::from(lead.count));
                leads.extend_from_slice(&share.leads);
                candidates.append(&mut share.candidates);
            }
            reranker.rerank(parts, &candidates[before..], |one| one.estimate, workers);
            if lines + step / 8 >= budget || leads.is_empty() {
                return (lines, followed);
            }
            let grade_for = |wanted: usize| {
                let mut sum = 0;
                waiting
                    .iter()
                    .position(|&count| {
                        sum += count as usize;
                        sum >= wanted
                    })
                    .unwrap_or(GRADES - 1) as u16
            };
            let edge = round.best + f32::from(grade_for(step / 2)) / round.per_grade;
            if edge - reranker.limit() > gap {
                return (lines, followed);
            }
            let now = grade_for(step.min((budget - lines) * 3 / 2));
            round.worst_grade = round.worst_grade.min(grade_for(2 * (budget - lines)));
            waiting[..=usize::from(now)].fill(0);
            batch.resize(leads.len() + 1, Lead::default());
            let mut count = 0;
            keep(leads, |lead| {
                batch[count] = *lead;
                count += usize::from(lead.grade <= now);
                (lead.grade > now) & (lead.grade <= round.worst_grade)
            });
            batch.truncate(count);
            followed += count;
        }
    }
}

struct BlockMap {
    of: Vec<u32>,
    rows: Vec<(u32, Vec<Row>)>,
}
impl Walk {
    /// Trial: links vote for the primary blocks of their targets. Lines stand in for the blocks' codes.
    fn vote(
        &mut self,
        parts: &[Part<'_>],
        point: &[f32],
        candidates: &mut Vec<Candidate>,
        reranker: &mut Reranker,
        workers: &mut Workers,
    ) -> (usize, usize) {
        static MAP: std::sync::OnceLock<BlockMap> = std::sync::OnceLock::new();
        let links = parts[0].links.unwrap();
        let leaves = || parts[0].branches.iter().flat_map(|b| &b.leaves);
        let map = MAP.get_or_init(|| {
            let mut map = BlockMap { of: vec![0; links.end as usize], rows: Vec::new() };
            for (at, leaf) in leaves().enumerate() {
                for list in leaf.lists(point.len()) {
                    for block in list.primary_rows().chunks(tune("BLOCK", 16.0) as usize) {
                        let rows = Vec::from_iter(block.iter().map(|it| Row::from_le_bytes(*it)));
                        rows.iter().for_each(|&row| map.of[row as usize] = map.rows.len() as u32);
                        map.rows.push((at as u32, rows));
                    }
                }
            }
            map
        });
        let mut prepared = crate::leaves::PreparedQuery::default();
        prepared.set(point, cellsync_codec::Metric::Cosine);
        let (beta, tau, voters, step, budget) = (
            tune("BETA", 0.0),
            tune("TAU", 0.1),
            tune("VOTERS", 200.0) as usize,
            tune("S", 4000.0) as usize,
            tune("B", 0.0) as usize,
        );
        let (deg, floor) = (tune("DEG", 0.0), tune("FLOOR", 0.0));
        let prior = Vec::from_iter(leaves().map(|leaf| {
            (-beta * (prepared.distance(&leaf.centroid) + 0.5 * leaf.centroid.shape.variance - 1.0))
                .exp()
        }));
        let round = Round {
            links,
            query: &self.query,
            line_bytes: point.len() / 8 + 16,
            part: 0,
            best: 0.0,
            per_grade: 1000.0,
            worst_grade: 4000,
            margin: 2.4,
            limit: 0.0,
            ahead: 32,
            optimism: 0.0,
        };
        let mut share = Share::default();
        share.fresh = Vec::from_iter(candidates.iter().map(|it| it.row));
        share.fresh.sort();
        share.fresh.dedup();
        let seeds = rustc_hash::FxHashSet::from_iter(share.fresh.iter().copied());
        let mut votes = vec![0.0_f32; map.rows.len()];
        let (mut voted, mut leads, mut lines, mut followed) =
            (Vec::<u32>::new(), Vec::<Lead>::new(), 0, 0);
        loop {
            share.estimate(&Round { limit: reranker.limit(), ..round });
            reranker.rerank(parts, &share.candidates, |one| one.estimate, workers);
            candidates.append(&mut share.candidates);
            if lines >= budget {
                return (lines, followed);
            }
            leads.extend(&share.leads);
            let n = voters.min(leads.len().saturating_sub(1));
            if n > 0 {
                leads.select_nth_unstable_by_key(n, |it| it.grade);
            }
            for lead in leads.drain(..n) {
                followed += 1;
                let weight =
                    (-(f32::from(lead.grade) / 1000.0 - reranker.limit()).max(floor) / tau).exp()
                        / f32::from(lead.count.max(1)).powf(deg);
                for row in
                    links.page(lead.row).targets(Span { start: lead.start, count: lead.count })
                {
                    if seeds.contains(&row) {
                        continue;
                    }
                    let block = map.of[row as usize] as usize;
                    if votes[block] == 0.0 {
                        voted.push(block as u32);
                    }
                    votes[block] += (weight * prior[map.rows[block].0 as usize]).max(1e-30);
                }
            }
            let n = (step * map.rows.len() / links.end as usize).min(voted.len().saturating_sub(1));
            if n == 0 {
                return (lines, followed);
            }
            voted.select_nth_unstable_by(n, |&a, &b| {
                votes[b as usize].total_cmp(&votes[a as usize])
            });
            share.fresh.clear();
            for block in voted.drain(..n) {
                votes[block as usize] = f32::NEG_INFINITY;
                share
                    .fresh
                    .extend(map.rows[block as usize].1.iter().filter(|it| !seeds.contains(it)));
            }
            lines += step;
        }
    }
}
