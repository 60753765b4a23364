//! Measures scattered shells, and what rules for them cost on a real set (an .npy file and its dimension).
use cellsync_codec::{kmeans::{self, Centroids}, *};
use rand::{RngExt, SeedableRng, seq::{IndexedRandom, SliceRandom}};
use rand_chacha::ChaCha8Rng as R;
use std::io::Read;
type V = Vec<Vec<f32>>;
const D: usize = 320;
fn cloud(r: &mut R, c: &[f32], n: usize, radius: f32) -> V {
    (0..n).map(|_| c.iter().map(|v| v + radius / (D as f32).sqrt() * r.sample::<f32, _>(rand_distr::StandardNormal)).collect()).collect()
}
fn topics(r: &mut R, k: usize, n: usize, radius: f32) -> V {
    let mut all: V = cloud(r, &[0.0; D], k, 1.0).iter().flat_map(|t| cloud(r, t, n, radius)).collect();
    all.shuffle(r);
    all
}
struct Region { anchors: Anchors, centroids: Centroids, points: V, codes: Vec<Vec<u8>>, cells: Vec<Vec<usize>> }
impl Region {
    fn new(space: Space, first: &V, k: usize) -> Region {
        let centroids = Centroids::train(space.width(), &first.concat(), k, 1);
        let mut it = Region { anchors: Anchors::new(space), centroids, points: vec![], codes: vec![], cells: vec![vec![]; k] };
        it.write(first);
        it
    }
    fn write(&mut self, new: &[Vec<f32>]) {
        let first = self.points.len();
        self.points.extend_from_slice(new);
        self.codes.resize(self.points.len(), vec![]);
        for (cell, rows) in kmeans::members(self.centroids.count(), &self.centroids.assign(&new.concat())).iter().enumerate() {
            let (mut fresh, mut settled) = (Vec::from_iter(rows.iter().map(|r| r + first)), self.cells[cell].clone());
            self.cells[cell].extend(&fresh);
            let encode = |s: &[usize], f: &[usize]| encode_group_within(&self.anchors, self.anchors.iter().last().map_or(0, |a| a.0 + 1), &Vec::from_iter(s.iter().map(|&r| &self.codes[r][..])), &Vec::from_iter(f.iter().flat_map(|&r| self.points[r].clone())), Budget { records: 1, ..Default::default() });
            let mut e = encode(&settled, &fresh);
            if !e.too_coarse.is_empty() {
                fresh.extend(e.too_coarse.iter().rev().map(|&p| settled.remove(p)));
                e = encode(&settled, &fresh);
            }
            for (id, a) in e.anchors { self.anchors.insert(id, a).unwrap(); }
            for (r, c) in fresh.into_iter().zip(e.codes) { self.codes[r] = c; }
        }
    }
    /// Recall, mean shortfall, gap after the tenth, score error, bytes of `rows`, worst shortfall.
    fn measure(&self, queries: &[Vec<f32>], rows: &[usize]) -> [f32; 6] {
        let (mut out, mut scorer, n) = ([0.0f32; 6], Scorer::default(), queries.len() as f32);
        for q in queries {
            scorer.set_query(&self.anchors, q);
            let mut t = Vec::from_iter(self.points.iter().map(|p| self.anchors.space().distance(q, p)).zip(0usize..));
            t.select_nth_unstable_by(300, |a, b| a.0.total_cmp(&b.0));
            t.truncate(300);
            t.sort_by(|a, b| a.0.total_cmp(&b.0));
            let mut h = Vec::from_iter(t.iter().map(|it| scorer.distance(&self.anchors, &self.codes[it.1])).zip(0usize..));
            let unit = 2.0 * t[9].0;
            out[3] += ((0..20).map(|i| (h[i].0 - t[i].0).powi(2)).sum::<f32>() / 20.0).sqrt() / unit / n;
            h.sort_by(|a, b| a.0.total_cmp(&b.0));
            out[0] += h[..10].iter().filter(|it| t[it.1].0 <= t[9].0).count() as f32 / 10.0 / n;
            let short = (t[h[..10].iter().map(|it| it.1).max().unwrap()].0 - t[9].0) / unit;
            out[1] += short / n;
            out[2] += (t[10].0 - t[9].0) / unit / n;
            out[5] = out[5].max(short);
        }
        out[4] = rows.iter().map(|&r| self.codes[r].len()).sum::<usize>() as f32 / rows.len() as f32;
        out
    }
}
fn show(name: &str, runs: &[[f32; 6]]) {
    let m = |i: usize| runs.iter().map(|r| r[i]).sum::<f32>() / runs.len() as f32;
    println!("{name}: recall {:.3} {:.3?} short {:.6} worst {:.6} gap {:.6} err {:.6} bytes {:.1}", m(0), Vec::from_iter(runs.iter().map(|r| r[0])), m(1), runs.iter().map(|r| r[5]).fold(0.0, f32::max), m(2), m(3), m(4));
}
fn main() {
    for arg in std::env::args().skip(1) {
        if let Some((path, dim)) = arg.split_once(':') {
            let dim: usize = dim.parse().unwrap();
            let (space, mut values) = (Space::new(dim, Metric::L2, 1).unwrap(), vec![0f32; 32 + 20_200 * dim]);
            std::fs::File::open(path).unwrap().read_exact(bytemuck::cast_slice_mut(&mut values)).unwrap();
            let mut points = Vec::from_iter(values[32..].chunks(dim).map(|v| { let mut p = vec![0.0; space.width()]; space.project(v, &mut p).unwrap(); p }));
            let queries = points.split_off(20_000);
            show(path, &[Region::new(space, &points, 20).measure(&queries, &Vec::from_iter(0..20_000))]);
            continue;
        }
        let [others, clusters, size, shift] = Vec::from_iter(arg.split(',').map(|it| it.parse::<f32>().unwrap()))[..] else { panic!("others,clusters,size,shift") };
        let run = |seed| {
            let (r, others) = (&mut R::seed_from_u64(seed), others as usize);
            let mut region = Region::new(Space::new(D, Metric::L2, 1).unwrap(), &topics(r, 93, 100, knob("RADIUS", 0.7)), 31);
            let centre = cloud(r, &[0.0; D], 1, shift).remove(0);
            let mut shell = topics(r, clusters as usize, size as usize, 0.5);
            for v in &mut shell {
                let l = v.iter().map(|x| x * x).sum::<f32>().sqrt();
                v.iter_mut().zip(&centre).for_each(|(x, c)| *x = *x / l + c);
            }
            let queries = Vec::from_iter((0..200).map(|_| kmeans::mean(shell.sample(r, shell.len() * 2 / 5).map(Vec::as_slice))));
            let (rest, each, mut rows) = (topics(r, (others * shell.len()).div_ceil(100), 100, knob("RADIUS", 0.7)), shell.len() / 5, vec![]);
            for (i, few) in shell.chunks(each).enumerate() {
                rows.extend(region.points.len()..region.points.len() + each);
                region.write(&[few, &rest[i * each * others..][..each * others]].concat());
            }
            let queries = if knob("PLAIN", 0.0) > 0.0 { cloud(r, &centre, 200, 1.0) } else { queries };
            if knob("CELLS", 0.0) > 0.0 {
                let mut scorer = Scorer::default();
                scorer.set_query(&region.anchors, &centre);
                let cells = Vec::from_iter(region.cells.iter().map(|c| Vec::from_iter(c.iter().copied().filter(|r| rows.contains(r)))));
                for few in [true, false] {
                    let some = Vec::from_iter(cells.iter().filter(|c| (c.len() < 32) == few).flatten().copied());
                    let n = some.len() as f32;
                    println!("  few {few}: {n} records, err {:.6}, bytes {:.0}", (some.iter().map(|&r| (scorer.distance(&region.anchors, &region.codes[r]) - 1.0).powi(2)).sum::<f32>() / n).sqrt() / 2.0, some.iter().map(|&r| region.codes[r].len()).sum::<usize>() as f32 / n);
                }
            }
            region.measure(&queries, &rows)
        };
        show(&arg, &[1, 2, 3].map(run));
    }
}
