//! The distance from a query to a code, without decoding it.
//!
//! Under cosine a product in 16-bit integers is usually enough. Where its rounding would rival the
//! code's own error, and always under l2, the distance is summed from differences in floats, so
//! that neither an offset nor a near-duplicate costs precision.

mod outline;
mod screen;

use cellsync_kernels::trellis::{CoarsePoint, Coded, RoundedPoint};
use cellsync_kernels::{Isa, dense, prefetch};

pub use self::outline::{Estimate, Outliner};
pub use self::screen::Screen;
use crate::anchors::MAX_DEPTH;
use crate::code::{Code, anchor_of};
use crate::{AnchorId, Anchors, CodeError, Metric, Space};

/// Anchors whose products with the query are remembered at once.
const PRODUCTS: usize = 200;
/// Anchors whose differences from the query are. These should stay in the first-level cache.
const DIFFERENCES: usize = 24;
/// The least share of a squared distance that is left once the code's error is taken off.
const LEAST_KEPT: f32 = 1.0 / 16.0;
/// The share of a distance that float32 usually gets wrong.
const SUM_ROUNDING: f32 = 1e-7;

#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
struct CacheLine([f32; 16]);

/// Scores codes against one query at a time. Reusing it avoids allocation.
#[derive(Debug, Default)]
pub struct Scorer {
    /// The query, and then the query minus each anchor in `differences`.
    rows: Vec<CacheLine>,
    rounded: RoundedPoint,
    products: Memo<f32>,
    /// Each anchor's row.
    differences: Memo<usize>,
    /// The query's, under dot.
    length: f32,
    /// The likely product of two random directions.
    spread: f32,
    /// The query, once an outline has needed it.
    coarse: Option<CoarsePoint>,
}

impl Scorer {
    /// Starts on a new query, or on another region's anchors.
    pub fn set_query(&mut self, anchors: &Anchors, point: &[f32]) {
        assert_eq!(point.len(), anchors.space().width());
        at_least(&mut self.rows, point.len())[..point.len()].copy_from_slice(point);
        match anchors.space().metric() {
            Metric::Cosine => self.rounded.set(Isa::best(), point),
            Metric::Dot => self.length = dense::dot(Isa::best(), point, point).sqrt(),
            Metric::L2 => {}
        }
        (self.coarse, self.spread) = (None, (point.len() as f32 - 1.0).sqrt().recip());
        self.products.entries.clear();
        self.differences.entries.clear();
    }

    /// Starts loading what [`Scorer::distance`] will read besides `code` itself. It reads the
    /// first bytes of `code`.
    #[inline]
    pub fn prefetch(&self, anchors: &Anchors, code: &[u8]) {
        let unknown = anchor_of(code).filter(|&id| self.products.recall(Some(id)).is_none());
        if let Some(anchor) = unknown.and_then(|id| anchors.get(id)) {
            prefetch(anchor);
        }
    }

    /// The estimate of [`crate::Space::distance`], or infinity for a malformed code. It depends on
    /// the query and the code alone.
    pub fn distance(&mut self, anchors: &Anchors, code: &[u8]) -> f32 {
        let distance = self.try_distance(anchors, code).ok();
        distance.filter(|distance| distance.is_finite()).unwrap_or(f32::INFINITY)
    }

    /// About the standard error of the `distance` that `code` has given, from that of its original.
    pub fn error(&self, anchors: &Anchors, code: &[u8], distance: f32) -> f32 {
        let space = anchors.space();
        let Ok(code) = Code::parse(space, code) else { return 0.0 };
        let error = code.error(space) * (1.0 + code.stretch);
        let of_code = match space.metric() {
            Metric::Dot => self.spread * self.length * error,
            // The squared error that a distance has had taken off is only roughly known.
            Metric::Cosine | Metric::L2 => {
                (2.0 * self.spread * distance.max(0.0).sqrt() + error / 4.0) * error
            }
        };
        of_code + SUM_ROUNDING * distance.abs()
    }

    fn try_distance(&mut self, anchors: &Anchors, code: &[u8]) -> Result<f32, CodeError> {
        let space = anchors.space();
        let code = Code::parse(space, code)?;
        match space.metric() {
            Metric::L2 => self.squared_distance(anchors, &code),
            Metric::Dot => Ok(-self.product(anchors, &code)?),
            Metric::Cosine => {
                // Rounding is off by 0.3 steps, and the code by distance * error / sqrt(width).
                let rough = 2.0 - 2.0 * self.product(anchors, &code)?;
                let (error, step) = (code.error(space), self.rounded.step());
                if rough * error * error > step * step * space.width() as f32 && rough > error {
                    return Ok(rough);
                }
                // For unit points, this is what stretching the code does to the distance.
                Ok(self.squared_distance(anchors, &code)? * (1.0 + code.stretch))
            }
        }
    }

    /// One of the `rows`, if each has `width` values.
    #[inline]
    fn row(&self, number: usize, width: usize) -> &[f32] {
        &bytemuck::cast_slice(&self.rows)[number * width..][..width]
    }

    #[inline]
    fn product(&mut self, anchors: &Anchors, code: &Code) -> Result<f32, CodeError> {
        let (space, with_anchor) = (anchors.space(), self.anchor_product(anchors, code)?);
        let query = (self.row(0, space.width()), &self.rounded);
        let product = with_anchor + dot(space, query, &code.residual);
        Ok(product + product * code.stretch)
    }

    /// The query's product with the anchor of `code`.
    #[inline]
    fn anchor_product(&mut self, anchors: &Anchors, code: &Code) -> Result<f32, CodeError> {
        let extend = |parent, anchor: &Coded, _| {
            let point = &bytemuck::cast_slice(&self.rows)[..anchors.space().width()];
            parent + dot(anchors.space(), (point, &self.rounded), anchor)
        };
        self.products.get(anchors, code, PRODUCTS, extend)
    }

    /// The query minus the anchor of `code`.
    fn difference(&mut self, anchors: &Anchors, code: &Code) -> Result<&[f32], CodeError> {
        let (isa, width) = (Isa::best(), anchors.space().width());
        let extend = |parent: usize, anchor: &Coded, place: usize| {
            let row = place + 1;
            let (earlier, free) =
                at_least(&mut self.rows, (row + 1) * width).split_at_mut(row * width);
            anchor.subtract(isa, &earlier[parent * width..][..width], &mut free[..width]);
            row
        };
        let row = self.differences.get(anchors, code, DIFFERENCES, extend)?;
        Ok(self.row(row, width))
    }

    fn squared_distance(&mut self, anchors: &Anchors, code: &Code) -> Result<f32, CodeError> {
        let to_code = code.residual.squared_distance(Isa::best(), self.difference(anchors, code)?);
        // A code is farther than its original by its own error, which would rank a coarse one behind
        // the finer codes of its near-duplicates in another index.
        Ok((to_code - code.error(anchors.space()).powi(2)).max(LEAST_KEPT * to_code))
    }
}

/// The product of `coded` with a point, which is given in floats and `rounded`.
#[inline]
fn dot(space: &Space, (point, rounded): (&[f32], &RoundedPoint), coded: &Coded) -> f32 {
    if space.metric() == Metric::Cosine && coded.bits <= RoundedPoint::MAX_BITS {
        rounded.dot(Isa::best(), coded)
    } else {
        coded.dot(Isa::best(), point)
    }
}

fn at_least(rows: &mut Vec<CacheLine>, values: usize) -> &mut [f32] {
    if rows.len() < values / 16 {
        rows.resize(values / 16, CacheLine([0.0; 16]));
    }
    bytemuck::cast_slice_mut(rows)
}

/// What is known about the query and each anchor that it has met. The origin's is the default.
#[derive(Debug)]
struct Memo<T> {
    entries: Vec<Entry<T>>,
    /// Where an id's entry may be, by its low bits. Stale hints do no harm.
    hints: [u8; 512],
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry<T> {
    id: AnchorId,
    /// How many anchors it is made of.
    depth: usize,
    value: T,
}

impl<T> Default for Memo<T> {
    fn default() -> Memo<T> {
        Memo { entries: Vec::new(), hints: [0; 512] }
    }
}

impl<T: Copy + Default> Memo<T> {
    /// The value for the anchor of `code`. `extend` makes an anchor's value from its parent's, its
    /// residual and its place in the memo, which starts afresh at about `capacity` entries.
    #[inline]
    fn get(
        &mut self,
        anchors: &Anchors,
        code: &Code,
        capacity: usize,
        mut extend: impl FnMut(T, &Coded, usize) -> T,
    ) -> Result<T, CodeError> {
        if self.entries.len() >= capacity {
            self.entries.clear();
        }
        match self.recall(code.anchor) {
            Some(entry) => Ok(entry.value),
            None => Ok(self.work_out(anchors, code.anchor, MAX_DEPTH, &mut extend)?.value),
        }
    }

    #[inline]
    fn recall(&self, id: Option<AnchorId>) -> Option<Entry<T>> {
        let Some(id) = id else { return Some(Entry::default()) };
        let place = self.hints[id as usize % self.hints.len()];
        self.entries.get(usize::from(place)).filter(|entry| entry.id == id).copied()
    }

    fn work_out(
        &mut self,
        anchors: &Anchors,
        id: Option<AnchorId>,
        max_depth: usize,
        extend: &mut impl FnMut(T, &Coded, usize) -> T,
    ) -> Result<Entry<T>, CodeError> {
        let id = id.filter(|_| max_depth > 0).ok_or(CodeError)?;
        let anchor = anchors.parse(id)?;
        let parent = match self.recall(anchor.anchor) {
            Some(parent) if parent.depth < max_depth => parent,
            _ => self.work_out(anchors, anchor.anchor, max_depth - 1, extend)?,
        };
        let place = self.entries.len();
        let entry = Entry {
            id,
            depth: parent.depth + 1,
            value: extend(parent.value, &anchor.residual, place),
        };
        self.hints[id as usize % self.hints.len()] = place as u8;
        self.entries.push(entry);
        Ok(entry)
    }
}
