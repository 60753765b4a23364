//! The points that lines are coded around, and the arithmetic of a line.

use cellsync_codec::kmeans::{self, Centroids};
use cellsync_kernels::lines::{self, Levels};
use cellsync_kernels::{Isa, dense};

use super::page::{Head, Span};
use crate::leaves::{Points, SIGN_ERROR};

#[derive(Clone, Debug)]
pub(crate) struct Centres {
    pub middle: Vec<f32>,
    pub spread: f32,
    steps: Vec<f32>,
    bytes: Vec<i8>,
}

impl Centres {
    pub fn new(centroids: &Centroids, sample: &Points) -> Centres {
        let isa = Isa::best();
        let middle = kmeans::mean(sample.iter());
        let spread = sample.iter().map(|p| dense::squared_distance(isa, p, &middle)).sum::<f32>()
            / sample.iter().len() as f32;
        let mut bytes = vec![0; centroids.centres().len()];
        let steps = bytes
            .chunks_mut(middle.len())
            .enumerate()
            .map(|(at, out)| dense::quantize(isa, centroids.centre(at), &middle, out))
            .collect();
        Centres { middle, spread, steps, bytes }
    }

    pub fn encode(&self, point: &[f32], centre: u16, span: Span, out: &mut Vec<u8>) {
        let dot = |a: &[f32], b: &[f32]| dense::dot(Isa::best(), a, b);
        let (width, step) = (point.len(), self.steps[usize::from(centre)]);
        let bytes = &self.bytes[usize::from(centre) * width..][..width];
        let c = Vec::from_iter(bytes.iter().map(|&byte| f32::from(byte) * step));
        let x = Vec::from_iter(point.iter().zip(&self.middle).map(|(p, m)| p - m));
        let r = Vec::from_iter(x.iter().zip(&c).map(|(x, c)| x - c));
        let y = Vec::from_iter(r.iter().map(|&r| if r >= 0.0 { 1.0 } else { -1.0 }));
        let scale = dot(&r, &r) / dot(&r, &y).max(f32::MIN_POSITIVE);
        let along = 1.0 + (dot(&r, &c) - scale * dot(&y, &c)) / dot(&c, &c).max(f32::MIN_POSITIVE);
        out.extend(lines::signs(&r));
        out.extend(bytemuck::bytes_of(&Head::new(
            dot(&x, &x),
            2.0 * scale,
            2.0 * along,
            centre,
            span,
        )));
    }
}

#[derive(Debug, Default)]
pub(crate) struct LineQuery {
    centred: Vec<f32>,
    bytes: Vec<i8>,
    pub levels: Levels,
    products: Vec<f32>,
    pub square: f32,
    pub error: f32,
}

impl LineQuery {
    pub fn set(&mut self, centres: &Centres, point: &[f32]) {
        let isa = Isa::best();
        self.centred.clear();
        self.centred.extend(point.iter().zip(&centres.middle).map(|(p, m)| p - m));
        self.square = dense::dot(isa, &self.centred, &self.centred);
        self.error = SIGN_ERROR * self.square.sqrt();
        self.levels.fill(isa, &self.centred);
        self.bytes.resize(point.len(), 0);
        let own_step = dense::quantize(isa, point, &centres.middle, &mut self.bytes);
        self.products.clear();
        let each = centres.bytes.chunks_exact(point.len()).zip(&centres.steps);
        self.products.extend(each.map(|(centre, step)| {
            dense::dot_i8(isa, &self.bytes, centre) as f32 * own_step * step
        }));
    }

    #[inline(always)]
    pub fn estimate(&self, product: f32, head: &Head) -> f32 {
        let centre = self.products.get(usize::from(head.centre)).copied().unwrap_or(0.0);
        self.square + head.square - head.along() * centre - head.scale() * product
    }
}
