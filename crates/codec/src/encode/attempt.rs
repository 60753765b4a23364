//! A prototype: each softmax is coded less its one-hot vector, behind so many layers of anchors.

use super::viterbi::Quantized;
use super::*;
use crate::Scorer;
#[test]
#[ignore = "SOFTMAXES must name a folder of 3,300 raw softmaxes at each sharpness"]
fn softmax() {
    for s in [20, 40] {
        let raw =
            std::fs::read(format!("{}/soft{s}.f32", std::env::var("SOFTMAXES").unwrap())).unwrap();
        let all: Vec<f32> =
            raw.chunks(4).map(|b| f32::from_le_bytes(b.try_into().unwrap())).collect();
        let rows: Vec<&[f32]> = all.chunks(64).collect();
        let (base, queries) = rows.split_at(3000);
        let space = Space::new(64, Metric::L2, 1).unwrap();
        let project = |v: &[f32]| {
            let mut p = vec![0.0; 64];
            space.project(v, &mut p).unwrap();
            p
        };
        let class = |v: &[f32]| (0..64).max_by(|&a, &b| v[a].total_cmp(&v[b])).unwrap();
        let exact: Vec<Vec<f64>> = queries
            .iter()
            .map(|q| {
                base.iter()
                    .map(|b| q.iter().zip(*b).map(|(a, b)| (*a as f64 - *b as f64).powi(2)).sum())
                    .collect()
            })
            .collect();
        let recall = |d: &Vec<Vec<f32>>| {
            let mut f = 0;
            for (d, e) in d.iter().zip(&exact) {
                let mut t = e.clone();
                t.sort_by(f64::total_cmp);
                let mut o: Vec<usize> = (0..3000).collect();
                o.sort_by(|&a, &b| d[a].total_cmp(&d[b]));
                f += o[..10].iter().filter(|&&i| e[i] <= t[9]).count();
            }
            f as f64 / 3000.0
        };
        for extra in [5] {
            for layers in 0..=5 {
                super::placement::DEPTH.store(6 - layers, std::sync::atomic::Ordering::Relaxed);
                let mut d = [(); 3].map(|_| vec![vec![0f32; 3000]; 300]);
                let (mut depth, mut bytes, mut left) = (0, 0, 0f32);
                for c in 0..64 {
                    let members: Vec<usize> = (0..3000).filter(|&i| class(base[i]) == c).collect();
                    if members.is_empty() {
                        continue;
                    }
                    let mut e = vec![0.0; 64];
                    e[c] = 1.0;
                    let mut rest = project(&e);
                    let mut chain = vec![];
                    let sub = |q: &Quantized, p: &[f32]| {
                        let mut o = vec![0.0; 64];
                        q.coded().subtract(Isa::best(), p, &mut o);
                        o
                    };
                    for _ in 0..layers {
                        let len =
                            rest.iter().map(|v| (*v as f64).powi(2)).sum::<f64>().sqrt() as f32;
                        let q = Quantized::new(&rest, len, 13, None, &[]);
                        rest = sub(&q, &rest);
                        chain.push(q);
                    }
                    left = left
                        .max(rest.iter().map(|v| (*v as f64).powi(2)).sum::<f64>().sqrt() as f32);
                    let fine = |v: &[f32]| {
                        let mut v = v.to_vec();
                        v[c] -= 1.0;
                        project(&v).iter().zip(&rest).map(|(a, b)| a + b).collect::<Vec<f32>>()
                    };
                    let rounded = |v: &[f32]| chain.iter().fold(project(v), |p, q| sub(q, &p));
                    let mut anchors = Anchors::new(space.clone());
                    let points: Vec<f32> = members.iter().flat_map(|&i| fine(base[i])).collect();
                    let enc = encode_group_within(
                        &anchors,
                        0,
                        &[],
                        &points,
                        Budget::of_region(64, 3000, extra),
                    );
                    for (id, a) in enc.anchors {
                        bytes += a.len();
                        anchors.insert(id, a).unwrap();
                    }
                    for code in &enc.codes {
                        bytes += code.len();
                        depth = depth.max(anchors.needed_by(code).count());
                    }
                    let mut scorer = Scorer::default();
                    for (n, q) in queries.iter().enumerate() {
                        for (w, p) in [fine(q), rounded(q)].iter().enumerate() {
                            scorer.set_query(&anchors, p);
                            for (&i, code) in members.iter().zip(&enc.codes) {
                                d[w][n][i] = scorer.distance(&anchors, code);
                            }
                        }
                    }
                }
                println!(
                    "x{s} extra {extra} layers {layers} left {left:e} depth {} bytes {} split query {:.3} rounded query {:.3}",
                    depth + layers,
                    bytes / 3000,
                    recall(&d[0]),
                    recall(&d[1])
                );
            }
        }
    }
}
