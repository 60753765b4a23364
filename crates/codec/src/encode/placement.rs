//! Choosing each fresh point's anchor, adding anchors where they save bytes, and writing codes.

use std::collections::BTreeSet;
use std::iter::repeat_n;

use bytes::Bytes;
use cellsync_kernels::trellis::MAX_BITS;
use cellsync_kernels::{Isa, dense};

use super::axes::{discrete_dimensions, outstanding_axes};
use super::density::{Ball, Neighbourhood};
use super::viterbi::{Quantized, bits_needed, log2};
use super::{Encoded, Group, distance, underflows};
use crate::anchors::MAX_DEPTH;
use crate::code::{Code, MAX_STRETCH};
use crate::kmeans::mean;
use crate::{AnchorId, Anchors, Metric, Space};

/// The bits a value that an anchor must save beyond its own, because it also takes memory and
/// makes scoring slower.
const ANCHOR_OVERHEAD: f32 = 24.0;
/// An anchor's error is at least this share of its points' spread. Less would save almost nothing.
const FINEST_ANCHOR: f32 = 0.125;
/// The bits that a point keeps for itself when it needs an anchor of its own.
const BITS_AFTER_OWN_ANCHOR: usize = 6;
/// Under cosine, only points this near their anchor can lie in a thin shell around it, as shifted unit
/// vectors do. The others don't [keep that distance](super::length), which adds a tenth to a code's error.
const TIGHT_RADIUS: f32 = 0.35;

/// An anchor that the group may use, or the origin.
struct Site {
    id: Option<AnchorId>,
    point: Vec<f32>,
    /// The bytes of the anchors that it is made of, the one nearest the origin first.
    layers: Vec<Bytes>,
}

/// A fresh point's best site so far.
#[derive(Clone, Copy)]
struct Choice {
    site: usize,
    distance: f32,
}

struct Placement<'a> {
    space: &'a Space,
    group: &'a Group,
    neighbourhoods: &'a [Neighbourhood],
    discrete_dimensions: Vec<usize>,
    sites: Vec<Site>,
    choices: Vec<Choice>,
    first_free: AnchorId,
    added: Vec<(AnchorId, Bytes)>,
}

/// Codes the fresh points of `group`, which have the given `neighbourhoods`.
pub(super) fn encode(
    anchors: &Anchors,
    first_free: AnchorId,
    group: &Group,
    neighbourhoods: &[Neighbourhood],
) -> Encoded {
    let mut placement = Placement {
        space: anchors.space(),
        group,
        neighbourhoods,
        discrete_dimensions: discrete_dimensions(anchors.space(), group),
        sites: known_sites(anchors, group),
        choices: Vec::new(),
        first_free,
        added: Vec::new(),
    };
    placement.choices =
        (0..group.fresh).map(|i| placement.nearest(group.point(i), MAX_DEPTH)).collect();
    placement.try_anchor(&Vec::from_iter(0..group.len()));
    placement.anchor_bursts();
    let codes = (0..group.fresh).map(|i| placement.code(i)).collect();
    Encoded { codes, anchors: placement.added, ..Encoded::default() }
}

/// The origin, and every anchor that the settled codes need.
fn known_sites(anchors: &Anchors, group: &Group) -> Vec<Site> {
    let mut ids: BTreeSet<_> = group.members.iter().filter_map(|member| member.anchor).collect();
    let parents: Vec<_> = ids
        .iter()
        .filter_map(|&id| anchors.get(id))
        .flat_map(|anchor| anchors.needed_by(anchor))
        .collect();
    ids.extend(parents);
    let origin = Site { id: None, point: vec![0.0; group.width], layers: Vec::new() };
    let site = |id| {
        let (anchor, mut point) = (anchors.get(id)?, vec![0.0; group.width]);
        anchors.decode(anchor, &mut point).ok()?;
        let chain = [id].into_iter().chain(anchors.needed_by(anchor));
        let mut layers: Vec<_> = chain.filter_map(|id| anchors.get(id).cloned()).collect();
        layers.reverse();
        Some(Site { id: Some(id), point, layers })
    };
    [origin].into_iter().chain(ids.into_iter().filter_map(site)).collect()
}

impl Placement<'_> {
    /// The site nearest to `point` among those made of at most `depth` anchors.
    fn nearest(&self, point: &[f32], depth: usize) -> Choice {
        let usable = self.sites.iter().enumerate().filter(|(_, site)| site.layers.len() <= depth);
        let choices =
            usable.map(|(site, at)| Choice { site, distance: distance(point, &at.point) });
        choices.min_by_key(|choice| choice.distance.to_bits()).expect("the origin is a site")
    }

    /// Tries an anchor for each ball that seems to repay one, the most promising first.
    fn anchor_bursts(&mut self) {
        let group = self.group;
        // Around a point, only balls smaller than this are still untried.
        let mut untried = vec![f32::INFINITY; group.len()];
        let mut seeds: Vec<_> = (0..group.fresh)
            .filter_map(|i| Some((self.best_ball(i, f32::INFINITY)?.1, i)))
            .collect();
        seeds.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (_, seed) in seeds {
            while let Some((ball, _)) = self.best_ball(seed, untried[seed]) {
                let members = self.neighbourhoods[seed].within(group, ball.radius);
                self.try_anchor(&members);
                for i in members {
                    untried[i] = untried[i].min(ball.radius * 0.7);
                }
            }
        }
    }

    /// The ball around fresh point `i` that would save most if its points were all like that one.
    fn best_ball(&self, i: usize, below: f32) -> Option<(Ball, f32)> {
        let Neighbourhood { balls, tolerance, .. } = &self.neighbourhoods[i];
        let saving = |ball: &Ball| {
            let spread = (ball.radius * std::f32::consts::FRAC_1_SQRT_2).max(*tolerance);
            (ball.count - 1) as f32 * log2(self.choices[i].distance / spread) - ANCHOR_OVERHEAD
        };
        let untried = balls.iter().take_while(|ball| ball.radius < below);
        let worthwhile =
            untried.map(|ball| (*ball, saving(ball))).filter(|&(_, saving)| saving > 0.0);
        worthwhile.max_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// Adds an anchor at the mean of `members`, if that saves bytes. They are rising positions,
    /// the first of them fresh.
    fn try_anchor(&mut self, members: &[usize]) {
        let group = self.group;
        let copies = |&i: &usize| repeat_n(group.point(i), group.members[i].copies as usize);
        let centre = mean(members.iter().flat_map(copies));
        let (fresh, settled) = members.split_at(members.partition_point(|&i| i < group.fresh));
        let (mut saving, mut tolerance) = (0.0, f32::INFINITY);
        let count: u32 = members.iter().map(|&i| group.members[i].copies).sum();
        let share = (count as f32).sqrt().recip().max(FINEST_ANCHOR);
        for &i in fresh {
            let (after, own) =
                (distance(group.point(i), &centre), self.neighbourhoods[i].tolerance);
            let saved = bits_needed(self.choices[i].distance, own) - bits_needed(after, own);
            if saved > 0.0 {
                saving += group.members[i].copies as f32 * saved;
                tolerance = tolerance.min((after * share).max(own / 2.0));
            }
        }
        if saving == 0.0 {
            return;
        }
        // A place that has filled up is likely to go on filling, but only large gains are likely
        // to come about.
        for &i in settled {
            let member = &group.members[i];
            let after = distance(group.point(i), &centre).max(member.error).max(f32::MIN_POSITIVE);
            saving += member.copies as f32 * (log2(member.reach / after) - 1.0).max(0.0);
        }
        if saving
            < ANCHOR_OVERHEAD + bits_needed(self.nearest(&centre, MAX_DEPTH).distance, tolerance)
        {
            return;
        }
        let site = self.add_site(&centre, tolerance);
        for &i in fresh {
            let distance = distance(group.point(i), &self.sites[site].point);
            if distance < self.choices[i].distance {
                self.choices[i] = Choice { site, distance };
            }
        }
    }

    /// A site within `tolerance` of `point`. Two anchors have more bits than a float.
    fn add_site(&mut self, point: &[f32], tolerance: f32) -> usize {
        let mut site = self.nearest(point, MAX_DEPTH - 2).site;
        for _ in 0..2 {
            let (quantized, enough) = self.quantize(point, site, tolerance, 0, None, &[]);
            let (parent, residual) = (&self.sites[site], quantized.coded());
            if residual.bits == 0 {
                break;
            }
            let code = Code { anchor: parent.id, fingerprint: 0, stretch: 0.0, residual };
            let (id, bytes) =
                (self.first_free + self.added.len() as AnchorId, Bytes::from(code.to_bytes()));
            let mut at = parent.point.clone();
            residual.add_to(Isa::best(), &mut at);
            let layers = parent.layers.iter().chain([&bytes]).cloned().collect();
            site = self.sites.len();
            self.sites.push(Site { id: Some(id), point: at, layers });
            self.added.push((id, bytes));
            if enough {
                break;
            }
        }
        site
    }

    /// `point` minus a site, rounded just as a scorer rounds a query.
    fn residual(&self, point: &[f32], site: usize) -> Vec<f32> {
        let (mut residual, mut spare) = (point.to_vec(), vec![0.0; point.len()]);
        for layer in self.sites[site].layers.iter().flat_map(|layer| Code::parse(self.space, layer))
        {
            layer.residual.subtract(Isa::best(), &residual, &mut spare);
            std::mem::swap(&mut residual, &mut spare);
        }
        residual
    }

    /// Codes `point` from `site`, and tells whether the widest code was enough for `tolerance`. If it
    /// needs any bits, it gets the `spare` ones too. A `shell_centre` takes the place of the origin as
    /// what the code [keeps its distance](super::length) from.
    fn quantize(
        &self,
        point: &[f32],
        site: usize,
        tolerance: f32,
        spare: usize,
        shell_centre: Option<&[f32]>,
        axes: &[Vec<f32>],
    ) -> (Quantized, bool) {
        let residual = self.residual(point, site);
        let length = dense::dot(Isa::best(), &residual, &residual).sqrt();
        let bits = bits_needed(length, tolerance).ceil() as usize;
        let keeps_length = match self.space.metric() {
            Metric::L2 => true,
            // Or else the code's stretch would move it along the axes again.
            _ if !axes.is_empty() => true,
            Metric::Cosine => length < TIGHT_RADIUS,
            Metric::Dot => false,
        };
        let radius = shell_centre
            .map(|centre| Vec::from_iter(point.iter().zip(centre).map(|(value, at)| value - at)));
        let whole = radius.as_deref().or(keeps_length.then_some(point));
        let given = if bits > 0 { (bits + spare).min(MAX_BITS) } else { 0 };
        (Quantized::new(&residual, length, given, whole, axes), bits <= MAX_BITS)
    }

    fn code(&mut self, i: usize) -> Vec<u8> {
        let (point, tolerance) = (self.group.point(i), self.neighbourhoods[i].tolerance);
        let fingerprint = self.group.members[i].fingerprint;
        if underflows(self.space, point) {
            let quantized = Quantized::new(point, 0.0, MAX_BITS, None, &[]);
            let residual = quantized.coded();
            return Code { anchor: None, fingerprint, stretch: 0.0, residual }.to_bytes();
        }
        let mut choice = self.choices[i];
        let too_far = |choice: Choice| bits_needed(choice.distance, tolerance) > MAX_BITS as f32;
        if too_far(choice) {
            choice = self.nearest(point, MAX_DEPTH);
        }
        if too_far(choice) {
            choice.site =
                self.add_site(point, tolerance * (1 << (BITS_AFTER_OWN_ANCHOR - 1)) as f32);
        }
        let (spare, centre) =
            (self.neighbourhoods[i].spare_bits, self.neighbourhoods[i].shell_centre.as_deref());
        let axes = outstanding_axes(self.space, point, &self.discrete_dimensions);
        let (quantized, _) = self.quantize(point, choice.site, tolerance, spare, centre, &axes);
        let residual = quantized.coded();
        let mut stretch = 0.0;
        if self.space.metric() != Metric::L2 {
            // A query that ranks this point highly leans towards it, so an error along the point
            // counts for more than any other.
            let mut error = vec![0.0; point.len()];
            residual.subtract(Isa::best(), &self.residual(point, choice.site), &mut error);
            let lost =
                dense::dot(Isa::best(), point, &error) / dense::dot(Isa::best(), point, point);
            stretch =
                Some(lost / (1.0 - lost)).filter(|share| share.abs() <= MAX_STRETCH).unwrap_or(0.0);
        }
        Code { anchor: self.sites[choice.site].id, fingerprint, stretch, residual }.to_bytes()
    }
}
