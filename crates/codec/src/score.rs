//! The distance from a query to a code, without decoding it.

use cellsync_kernels::{Isa, prefetch};

use crate::anchors::MAX_DEPTH;
use crate::code::{Code, anchor_of};
use crate::{AnchorId, Anchors, CodeError, Metric};

/// Anchors remembered at once. Their rows should stay in the first-level cache.
const REMEMBERED: usize = 24;

#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
struct CacheLine([f32; 16]);

/// An anchor that the query has met.
#[derive(Clone, Copy, Debug, Default)]
struct Met {
    /// The row that holds the query minus the anchor. Dot uses only the query's own, row 0.
    row: usize,
    /// Under dot, the query's product with the anchor.
    product: f32,
    /// How many anchors it is made of.
    depth: usize,
}

/// Scores codes against one query at a time. Reusing it avoids allocation.
///
/// A distance is that to the decoded point, summed from small differences: neither an offset nor
/// a near-duplicate costs precision.
#[derive(Debug, Default)]
pub struct Scorer {
    rows: Vec<CacheLine>,
    ids: Vec<AnchorId>,
    met: Vec<Met>,
}

impl Scorer {
    /// Starts on a new query, or on another region's anchors.
    pub fn aim(&mut self, anchors: &Anchors, point: &[f32]) {
        assert_eq!(point.len(), anchors.space().width());
        self.reserve_rows(1, point.len())[..point.len()].copy_from_slice(point);
        self.forget();
    }

    /// Starts loading what [`Scorer::distance`] will read besides `code` itself. It reads the
    /// first bytes of `code`.
    #[inline]
    pub fn prefetch(&self, anchors: &Anchors, code: &[u8]) {
        if let Some(anchor) = anchor_of(code).and_then(|id| anchors.get(id)) {
            prefetch(anchor);
        }
    }

    /// The estimate of [`crate::Space::distance`], or infinity for a malformed code.
    pub fn distance(&mut self, anchors: &Anchors, code: &[u8]) -> f32 {
        self.try_distance(anchors, code)
            .ok()
            .filter(|distance| distance.is_finite())
            .unwrap_or(f32::INFINITY)
    }

    fn try_distance(&mut self, anchors: &Anchors, code: &[u8]) -> Result<f32, CodeError> {
        let (isa, width) = (Isa::best(), anchors.space().width());
        let code = Code::parse(anchors.space(), code)?;
        if self.ids.len() >= REMEMBERED {
            self.forget();
        }
        let anchor = self.meet(anchors, code.anchor, MAX_DEPTH)?;
        let rest = &bytemuck::cast_slice(&self.rows)[anchor.row * width..][..width];
        Ok(match anchors.space().metric() {
            Metric::Cosine | Metric::L2 => code.residual.squared_distance(isa, rest),
            Metric::Dot => -code.gain * (anchor.product + code.residual.dot(isa, rest)),
        })
    }

    /// Recalls or works out an anchor that may be made of up to `depth` anchors.
    fn meet(
        &mut self,
        anchors: &Anchors,
        id: Option<AnchorId>,
        depth: usize,
    ) -> Result<Met, CodeError> {
        let Some(id) = id else { return Ok(Met::default()) };
        if let Some(place) = self.ids.iter().rposition(|&known| known == id) {
            return Some(self.met[place]).filter(|met| met.depth <= depth).ok_or(CodeError);
        }
        let (isa, width) = (Isa::best(), anchors.space().width());
        let anchor = anchors.parse(id)?;
        let mut met = self.meet(anchors, anchor.anchor, depth.checked_sub(1).ok_or(CodeError)?)?;
        if anchors.space().metric() == Metric::Dot {
            met.product += anchor.residual.dot(isa, &bytemuck::cast_slice(&self.rows)[..width]);
        } else {
            let row = self.ids.len() + 1;
            let (earlier, free) = self.reserve_rows(row + 1, width).split_at_mut(row * width);
            anchor.residual.subtract(isa, &earlier[met.row * width..][..width], &mut free[..width]);
            met.row = row;
        }
        met.depth += 1;
        self.ids.push(id);
        self.met.push(met);
        Ok(met)
    }

    fn reserve_rows(&mut self, count: usize, width: usize) -> &mut [f32] {
        if self.rows.len() < count * width / 16 {
            self.rows.resize(count * width / 16, CacheLine([0.0; 16]));
        }
        bytemuck::cast_slice_mut(&mut self.rows)
    }

    fn forget(&mut self) {
        self.ids.clear();
        self.met.clear();
    }
}
