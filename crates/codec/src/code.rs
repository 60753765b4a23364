//! The bytes of a code. An anchor is a code too. `docs/codes.md` has the layout.

use cellsync_kernels::trellis::{Coded, MAX_BITS};

use crate::{AnchorId, CodeError, Metric, Space};

/// Stands for the origin, where a code has no anchor.
const NO_ANCHOR: AnchorId = AnchorId::MAX;
/// Above any scale that a vector within the limits needs, and low enough that sums stay finite.
const MAX_SCALE: f32 = 1e19;
/// The gains that a code may have.
pub(crate) const GAINS: std::ops::RangeInclusive<f32> = 0.5..=2.0;

/// A code's fields.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Code<'a> {
    /// What the residual is measured from, if not the origin.
    pub anchor: Option<AnchorId>,
    /// A hash of the original point, which tells an exact copy from a near one.
    pub fingerprint: u16,
    /// Under dot, the factor that makes the error perpendicular to the original. Otherwise 1.
    pub gain: f32,
    /// It has no bits if the anchor alone is near enough. Its scale fits [`storable_scale`].
    pub residual: Coded<'a>,
}

impl<'a> Code<'a> {
    #[inline]
    pub fn parse(space: &Space, bytes: &'a [u8]) -> Result<Code<'a>, CodeError> {
        let (&[a0, a1, a2, a3, s0, s1, f0, f1], mut rest) =
            bytes.split_first_chunk().ok_or(CodeError)?;
        let mut gain = 1.0;
        if space.metric() == Metric::Dot {
            let (field, planes) = rest.split_first_chunk().ok_or(CodeError)?;
            (gain, rest) = (f32::from_le_bytes(*field), planes);
        }
        let scale = f32::from_le_bytes([0, 0, s0, s1]);
        let plane_bytes = space.width() / 8;
        let bits = rest.len() / plane_bytes;
        let sized = bits <= MAX_BITS && bits * plane_bytes == rest.len();
        if !(sized && (0.0..=MAX_SCALE).contains(&scale) && GAINS.contains(&gain)) {
            return Err(CodeError);
        }
        Ok(Code {
            anchor: Some(u32::from_le_bytes([a0, a1, a2, a3])).filter(|&id| id != NO_ANCHOR),
            fingerprint: u16::from_le_bytes([f0, f1]),
            gain,
            residual: Coded { planes: rest.as_chunks().0, bits, scale },
        })
    }

    pub fn to_bytes(self, space: &Space) -> Vec<u8> {
        let anchor = self.anchor.unwrap_or(NO_ANCHOR).to_le_bytes();
        let scale = self.residual.scale.to_le_bytes();
        let gain = self.gain.to_le_bytes();
        let gain = if space.metric() == Metric::Dot { &gain[..] } else { &[] };
        let planes = self.residual.planes.as_flattened();
        [&anchor, &scale[2..], &self.fingerprint.to_le_bytes(), gain, planes].concat()
    }
}

/// The anchor that `bytes` name, without a look at the rest.
#[inline]
pub(crate) fn anchor_of(bytes: &[u8]) -> Option<AnchorId> {
    bytes.first_chunk().map(|&id| u32::from_le_bytes(id)).filter(|&id| id != NO_ANCHOR)
}

/// Makes a well-formed code name another anchor.
pub(crate) fn set_anchor(bytes: &mut [u8], anchor: AnchorId) {
    bytes[..4].copy_from_slice(&anchor.to_le_bytes());
}

/// `scale`, rounded up to the 16 bits that a code keeps.
pub(crate) fn storable_scale(scale: f32) -> f32 {
    f32::from_bits(scale.min(MAX_SCALE / 2.0).to_bits().next_multiple_of(1 << 16))
}
