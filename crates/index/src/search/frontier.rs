//! The leaves, or the blocks, that a search knows of and has yet to look into.

use cellsync_codec::Metric;
use cellsync_kernels::Isa;
use cellsync_kernels::groups::{self, Optimism, Reach, greater, lesser};
use cellsync_kernels::signs::{self, Factors, LANES, Sink};

use crate::leaves::{PreparedQuery, SIGN_ERROR};

/// About how many groups give [`Frontier::quantiles`].
const SAMPLED_GROUPS: usize = 256;

/// Groups of codes, by lane: see [`groups`]. Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct Frontier {
    means: Vec<f32>,
    variances: Vec<f32>,
    /// As of the last [`Frontier::rank`].
    ranks: Vec<f32>,
}

impl Frontier {
    pub fn clear(&mut self) {
        self.means.clear();
        self.variances.clear();
    }

    pub fn shrink_to(&mut self, lanes: usize) {
        self.ranks.clear();
        for values in [&mut self.means, &mut self.variances, &mut self.ranks] {
            values.shrink_to(lanes);
        }
    }

    /// Drops the lanes from `end` on.
    pub fn truncate(&mut self, end: usize) {
        self.means.truncate(end);
        self.variances.truncate(end);
    }

    /// Adds empty lanes up to a multiple of [`LANES`], which ranking and weighing need.
    pub fn pad(&mut self) {
        let lanes = self.lanes().next_multiple_of(LANES);
        self.means.resize(lanes, f32::INFINITY);
        self.variances.resize(lanes, 0.0);
    }

    pub fn lanes(&self) -> usize {
        self.means.len()
    }

    /// A group's mean and variance.
    pub fn group(&self, lane: usize) -> (f32, f32) {
        (self.means[lane], self.variances[lane])
    }

    /// Adds the groups in some `lanes` of another frontier.
    pub fn extend(&mut self, other: &Frontier, lanes: impl Iterator<Item = usize> + Clone) {
        self.means.extend(lanes.clone().map(|lane| other.means[lane]));
        self.variances.extend(lanes.map(|lane| other.variances[lane]));
    }

    pub fn is_empty(&self) -> bool {
        self.means.iter().all(|mean| !mean.is_finite())
    }

    /// About the mean distances that a tenth of the groups before `end` are within, and that half are.
    pub fn quantiles(&self, end: usize) -> Option<[f32; 2]> {
        let means = &self.means[..end];
        let sample = means.iter().step_by((means.len() / SAMPLED_GROUPS) | 1);
        let mut sample = Vec::from_iter(sample.copied().filter(|mean| mean.is_finite()));
        let places = [sample.len() / 10, sample.len() / 2];
        (!sample.is_empty())
            .then(|| places.map(|at| *sample.select_nth_unstable_by(at, f32::total_cmp).1))
    }

    pub fn remove(&mut self, lane: usize) {
        self.means[lane] = f32::INFINITY;
    }

    /// Ranks the groups, by lane. Lower is better.
    pub fn rank(&mut self, by: Optimism) -> &[f32] {
        groups::rank(Isa::best(), &self.means, &self.variances, by, &mut self.ranks);
        &self.ranks
    }

    /// The ranks of every `stride`th group.
    pub fn sample(&self, by: Optimism, stride: usize) -> impl Iterator<Item = f32> {
        let groups = self.means.iter().zip(&self.variances).step_by(stride);
        groups.map(move |(&mean, &variance)| by.rank(mean, variance))
    }

    /// Replaces `lanes` with those before `end` of the groups whose ranks are at most `worst`.
    pub fn within(&self, by: Optimism, worst: f32, end: usize, lanes: &mut Vec<u32>) {
        lanes.clear();
        groups::within(Isa::best(), &self.means[..end], &self.variances[..end], by, worst, lanes);
    }

    /// Takes out up to `most` of the groups whose ranks are at most `worst`, and gives their lanes.
    pub fn take_within(&mut self, by: Optimism, worst: f32, most: usize) -> Vec<u32> {
        let mut lanes = Vec::with_capacity(self.lanes() / 4);
        self.within(by, worst, self.lanes(), &mut lanes);
        lanes.truncate(most);
        lanes.iter().for_each(|&lane| self.remove(lane as usize));
        lanes
    }

    /// A group's members are the likelier to be hits, the wider it is. Its width is worth less, the
    /// nearer the search's `edge` comes to the limit: that is the gap between the two, and the variance
    /// of the groups there.
    pub fn optimism(query: &PreparedQuery, edge: Option<(f32, f32)>) -> Optimism {
        const SHARES: [f32; 2] = [0.2, 0.7];
        if query.metric() == Metric::Dot {
            return Optimism::Deviation(SHARES[0] * query.squared_length().sqrt());
        }
        let share = edge.map(|(gap, variance)| gap / (2.0 * variance)).filter(|it| it.is_finite());
        Optimism::Variance(share.map_or(SHARES[1], |share| share.clamp(SHARES[0], SHARES[1])))
    }

    /// Replaces `lanes` with those of about the best `count` groups.
    pub fn pick(&mut self, count: usize, by: Optimism, lanes: &mut Vec<u32>) {
        lanes.clear();
        if count > 0 {
            signs::smallest(Isa::best(), self.rank(by), count, lanes);
        }
    }

    /// [`groups::weigh`] of the groups before `end`, for members nearer than `limit`.
    pub fn weigh(
        &self,
        end: usize,
        query: &PreparedQuery,
        limit: f32,
        dimensions: [f32; 2],
    ) -> [f32; 2] {
        let residual = match query.metric() {
            Metric::L2 => [0.0, f32::INFINITY],
            // On a sphere, only the query's part at right angles to the centroid counts.
            Metric::Cosine => [0.0, 1.0],
            // A product moves half as far as a squared distance does.
            Metric::Dot => [query.squared_length() / 4.0; 2],
        };
        let reach = Reach { limit, residual };
        groups::weigh(Isa::best(), &self.means[..end], &self.variances[..end], reach, dimensions)
    }

    /// Takes in the estimates of the centroids of groups with these `variances`.
    pub fn sink<'a>(
        &'a mut self,
        query: &PreparedQuery,
        variances: &'a [[u8; 4]],
    ) -> GroupSink<'a> {
        let is_dot = query.metric() == Metric::Dot;
        let scale = if is_dot { SIGN_ERROR } else { SIGN_ERROR / 2.0 };
        GroupSink {
            frontier: self,
            variances: variances.as_chunks().0,
            variance_in_mean: if is_dot { 0.0 } else { 1.0 },
            code_noise: scale * scale * query.width() as f32,
        }
    }
}

/// Adds groups to a [`Frontier`].
pub(super) struct GroupSink<'a> {
    frontier: &'a mut Frontier,
    /// Those of the groups to come, as they are stored.
    variances: &'a [[[u8; 4]; LANES]],
    /// Members are farther than their centroid by their variance, except under dot.
    variance_in_mean: f32,
    /// Times the square of a code's scale, the variance that would blur distances as its error does.
    code_noise: f32,
}

impl Sink for GroupSink<'_> {
    #[inline(always)]
    fn take(&mut self, estimates: [f32; LANES], _: u16, factors: &[u8]) {
        let stored = self.variances.split_off_first().unwrap_or(&[[0; 4]; LANES]);
        let scales = Factors::scales(factors);
        let (mut means, mut variances) = ([0.0; LANES], [0.0; LANES]);
        // An unused lane's estimate is NaN, and damage can make anything so.
        for lane in 0..LANES {
            let variance = lesser(greater(f32::from_le_bytes(stored[lane]), 0.0), f32::MAX);
            means[lane] = lesser(estimates[lane] + self.variance_in_mean * variance, f32::INFINITY);
            let noise = self.code_noise * scales[lane] * scales[lane];
            variances[lane] = greater(lesser(noise, f32::MAX), variance);
        }
        self.frontier.means.extend(means);
        self.frontier.variances.extend(variances);
    }
}
