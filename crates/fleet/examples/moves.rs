//! Compares two ways to bring a tablet to a new epoch: sending it each record's move, or sending it
//! the centroids and letting it work the moves out in exact integer arithmetic.

use std::time::Instant;

use cellsync_codec::kmeans::Centroids;
use cellsync_codec::{Anchors, Metric, Space, encode_group};
use cellsync_fleet::data::{Files, Vectors};
use cellsync_kernels::{Isa, dense};
use cellsync_protocol::{Moves, Pack, seal};
use rayon::prelude::*;

const RECORDS: usize = 2_000_000;
const CELLS: usize = 2048;
/// The share of the records that the tablet's work is timed on.
const TIMED_EVERY: usize = 20;

fn main() -> anyhow::Result<()> {
    let folder =
        std::env::args().nth(1).ok_or_else(|| anyhow::anyhow!("name a folder with base.npy"))?;
    let vectors = Files::open(folder.as_ref())?;
    let space = Space::new(vectors.dim(), Metric::Cosine, 1)?;
    let width = space.width();
    let mut points = vec![0.0; RECORDS * width];
    points
        .par_chunks_mut(width)
        .enumerate()
        .try_for_each(|(row, point)| space.project(&vectors.row(row as u64), point))?;
    let sample =
        |first, every| Vec::from_iter(points.chunks(width).skip(first).step_by(every)).concat();
    let old = Centroids::train(width, &sample(0, 15), CELLS, 1);
    let new = old.refine(&sample(1, 15), 4, 2);
    let (from, to) = (old.assign(&points), new.assign(&points));

    let pairs = Vec::from_iter(from.iter().zip(&to).map(|(a, b)| (a.0 as u16, b.0 as u16)));
    let moves = Moves::encode(&pairs);
    let (started, mut reader) = (Instant::now(), moves.reader()?);
    assert!(pairs.iter().all(|&(from, to)| reader.next_from(from) == Some(to)));
    let (took, moved) = (started.elapsed(), pairs.iter().filter(|pair| pair.0 != pair.1).count());
    let bytes = seal(&Pack { moves: Some(moves.clone()), ..Pack::default() }).len();
    println!("moves: {moved} records move, {bytes} bytes, read in {took:.2?}");

    // Values of a rotated unit vector lie within about 4.5 standard deviations.
    let scale = 127.0 / 4.5 * (width as f32).sqrt();
    let to_bytes =
        |values: &[f32]| Vec::from_iter(values.iter().map(|x| (x * scale).round() as i8));
    let (old_bytes, new_bytes) = (to_bytes(old.centres()), to_bytes(new.centres()));
    let mut counts = [0.0_f64; 256];
    old_bytes
        .iter()
        .zip(&new_bytes)
        .for_each(|(a, b)| counts[usize::from(b.wrapping_sub(*a) as u8)] += 1.0);
    let bits: f64 =
        counts.iter().filter(|&&n| n > 0.0).map(|n| n * (new_bytes.len() as f64 / n).log2()).sum();
    println!(
        "centroids: {} bytes, or {:.0} at the entropy of their change",
        new_bytes.len(),
        bits / 8.0
    );

    let timed = sample(0, TIMED_EVERY);
    let mut anchors = Anchors::new(space);
    let encoded = encode_group(&anchors, 0, &[], &timed);
    encoded.anchors.into_iter().try_for_each(|(id, anchor)| anchors.insert(id, anchor))?;
    let (isa, centres) = (Isa::best(), Vec::from_iter(new_bytes.chunks(width)));
    let norms = Vec::from_iter(centres.iter().map(|centre| dense::dot_i8(isa, centre, centre)));
    let best: f32 = to.iter().step_by(TIMED_EVERY).map(|nearest| nearest.1).sum();
    for tried in [8, 32, 128, new.count()] {
        let near = new.nearest(old.centres(), tried);
        let (started, mut point, mut chosen) = (Instant::now(), vec![0.0; width], Vec::new());
        for (code, &(cell, _)) in encoded.codes.iter().zip(from.iter().step_by(TIMED_EVERY)) {
            anchors.decode(code, &mut point)?;
            let point = to_bytes(&point);
            let candidates =
                near[cell as usize * tried..][..tried].iter().map(|near| near.0 as usize);
            chosen.extend(
                candidates.min_by_key(|&cell| {
                    norms[cell] - 2 * dense::dot_i8(isa, &point, centres[cell])
                }),
            );
        }
        let took = started.elapsed() * TIMED_EVERY as u32;
        let distances = timed
            .chunks(width)
            .zip(chosen)
            .map(|(point, cell)| dense::squared_distance(isa, point, new.centre(cell)));
        println!(
            "recomputed among {tried}: {took:.1?}, {:.4} times the distortion",
            distances.sum::<f32>() / best
        );
    }
    Ok(())
}
