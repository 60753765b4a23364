//! Each row picks the rows that will lead to it.
use cellsync_codec::Metric;
use cellsync_kernels::{Isa, dense, prefetch};
use rayon::prelude::*;

use super::batch_search::*;
use super::lab::tune;
use crate::leaves::Points;
use crate::records::Row;
use crate::search::Part;

pub const FAR: u32 = 1 << 31;
pub const COPY: u32 = 1 << 30;
pub static CLOCKS: [std::sync::atomic::AtomicU64; 4] =
    [const { std::sync::atomic::AtomicU64::new(0) }; 4];

pub struct Rounded {
    bytes: bytes::Bytes,
    factors: Vec<(f32, f32)>,
    width: usize,
}
#[derive(Clone, Copy)]
struct One<'a> {
    bytes: &'a [i8],
    step: f32,
    square: f32,
}
impl One<'_> {
    fn distance(&self, other: &One<'_>) -> f32 {
        self.square + other.square
            - 2.0
                * self.step
                * other.step
                * dense::dot_i8(Isa::best(), self.bytes, other.bytes) as f32
    }
}
impl Rounded {
    pub fn new(part: Part<'_>, middle: &[f32], huge: &impl Fn(&[u8]) -> bytes::Bytes) -> Rounded {
        let width = middle.len();
        let mut bytes = vec![0_i8; part.records.end() as usize * width];
        let factors = bytes
            .par_chunks_mut(256 * width)
            .enumerate()
            .flat_map_iter(|(at, out)| {
                let points = Points::of_rows(
                    part.records,
                    &Vec::from_iter((at as u32 * 256..).take(out.len() / width)),
                );
                Vec::from_iter(points.iter().zip(out.chunks_mut(width)).map(|(p, out)| {
                    let step = dense::quantize(Isa::best(), p, middle, out);
                    (step, step * step * dense::dot_i8(Isa::best(), out, out) as f32)
                }))
            })
            .collect();
        Rounded { bytes: huge(bytemuck::cast_slice(&bytes)), factors, width }
    }
    fn get(&self, row: Row) -> One<'_> {
        let (step, square) = self.factors[row as usize];
        One {
            bytes: bytemuck::cast_slice(&self.bytes[row as usize * self.width..][..self.width]),
            step,
            square,
        }
    }
    fn measure(&self, from: One<'_>, rows: &[Row]) -> Vec<(f32, Row)> {
        let all = Vec::from_iter(rows.iter().map(|&row| self.get(row)));
        all.iter().for_each(|one| prefetch(one.bytes));
        let mut all =
            Vec::from_iter(all.iter().zip(rows).map(|(one, &row)| (from.distance(one), row)));
        all.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        all
    }
}

pub fn pick(
    search: &mut BatchSearch,
    part: Part<'_>,
    rounded: &Rounded,
    middle: &[f32],
    spread: f32,
    rows: &[Row],
) -> Vec<Vec<u32>> {
    let mut t = std::time::Instant::now();
    let mut lap = |i: usize| {
        CLOCKS[i].fetch_add(t.elapsed().as_nanos() as u64, std::sync::atomic::Ordering::Relaxed);
        t = std::time::Instant::now();
    };
    let (isa, width) = (Isa::best(), middle.len());
    let mut points: Vec<f32> =
        Points::of_rows(part.records, rows).iter().collect::<Vec<_>>().concat();
    let near = search.run(
        part,
        middle,
        &points,
        Reach {
            leaves: tune("NL", 12.0) as usize,
            codes: tune("NK", 96.0) as usize,
            stretch: tune("NS", 1.0),
        },
    );
    lap(0);
    let same = 0.04 * spread;
    let (count, weight) = (tune("MEAN", 32.0) as usize, tune("W", 1.0));
    let near = Vec::from_iter(near.iter().zip(rows).zip(points.chunks_mut(width)).map(
        |((near, &row), point)| {
            let near = rounded.measure(rounded.get(row), near);
            let mut m = vec![0.0; width];
            for &(_, other) in near.iter().filter(|it| it.0 > same).take(count) {
                let one = rounded.get(other);
                m.iter_mut().zip(one.bytes).for_each(|(m, &b)| *m += one.step * f32::from(b));
            }
            let x = Vec::from_iter(point.iter().zip(middle).map(|(p, m)| p - m));
            let w = weight * dense::dot(isa, &x, &m) / dense::dot(isa, &m, &m);
            let r = Vec::from_iter(x.iter().zip(&m).map(|(x, m)| x - w * m));
            let stretch = (dense::dot(isa, &x, &x) / dense::dot(isa, &r, &r)).sqrt();
            if stretch.is_finite() {
                point
                    .iter_mut()
                    .zip(r.iter().zip(middle))
                    .for_each(|(p, (r, m))| *p = m + stretch * r);
                if part.records.anchors().space().metric() == Metric::Cosine {
                    let length = dense::dot(isa, point, point).sqrt();
                    point.iter_mut().for_each(|v| *v /= length);
                }
            }
            near
        },
    ));
    lap(1);
    let far = search.run(
        part,
        middle,
        &points,
        Reach {
            leaves: tune("FL", 32.0) as usize,
            codes: tune("FC", 80.0) as usize,
            stretch: tune("FS", 2.0),
        },
    );
    lap(2);
    let fk = tune("FK", 48.0) as usize;
    let mut bytes = vec![0; width];
    let picks = near
        .into_iter()
        .zip(far)
        .zip(rows)
        .zip(points.chunks(width))
        .map(|(((mut all, mut far), &row), query)| {
            if let Some(first) = all
                .iter()
                .filter(|it| it.0 <= same)
                .map(|it| it.1)
                .min()
                .filter(|&first| first < row)
            {
                return vec![first | COPY];
            }
            let step = dense::quantize(isa, query, middle, &mut bytes);
            far.retain(|&other| other != row);
            let far = rounded.measure(One { bytes: &bytes, step, square: 0.0 }, &far);
            all.iter().for_each(|it| prefetch(rounded.get(it.1).bytes));
            let own = rounded.get(row);
            all.extend(
                far.iter().take(fk).map(|it| (own.distance(&rounded.get(it.1)), it.1 | FAR)),
            );
            all.sort_by(|a, b| a.0.total_cmp(&b.0));
            let mut kept: Vec<(u32, One<'_>)> = Vec::new();
            for &(distance, other) in all.iter().filter(|it| it.0 > same) {
                let one = rounded.get(other & !FAR);
                if kept.len() < 48 && kept.iter().all(|it| it.1.distance(&one) > distance) {
                    kept.push((other, one));
                }
            }
            kept.iter().map(|it| it.0).collect()
        })
        .collect();
    lap(3);
    picks
}
