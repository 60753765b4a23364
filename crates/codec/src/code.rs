//! The bytes of a code. An anchor is a code too. `docs/codes.md` has the layout.

use cellsync_kernels::trellis::{Coded, MAX_BITS};

use crate::{AnchorId, CodeError, Space};

/// What a code takes beside its residual, which has an eighth of the width in bytes for each bit.
pub const CODE_HEADER_BYTES: usize = 10;
/// Stands for the origin, where a code has no anchor.
const NO_ANCHOR: AnchorId = AnchorId::MAX;
/// Above any scale that a vector within the limits needs, and low enough that sums stay finite.
const MAX_SCALE: f32 = 1e19;
/// The usual scale, in standard deviations of the residual's values.
pub(crate) const SCALE_PER_DEVIATION: f32 = 3.2;
/// A code's error is about this many times the residual's length, halved for each bit.
pub(crate) const ERROR_PER_LENGTH: f32 = 1.23;
/// The most that a code is stretched or shrunk by.
pub(crate) const MAX_STRETCH: f32 = 0.5;

/// A code's fields. Its floats keep their top 16 bits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Code<'a> {
    /// What the residual is measured from, if not the origin.
    pub anchor: Option<AnchorId>,
    /// A hash of the original, which tells an exact copy from a near one.
    pub fingerprint: u16,
    /// The share by which anchor plus residual is lengthened, to leave no error along the
    /// original. It is zero in an anchor, and under l2.
    pub stretch: f32,
    /// It has no bits if the anchor alone is near enough. Its scale is a [`storable_scale`].
    pub residual: Coded<'a>,
}

impl<'a> Code<'a> {
    #[inline(always)]
    pub fn parse(space: &Space, bytes: &'a [u8]) -> Result<Code<'a>, CodeError> {
        let (&[_, _, _, _, s0, s1, g0, g1, f0, f1], rest) =
            bytes.split_first_chunk::<CODE_HEADER_BYTES>().ok_or(CodeError)?;
        let (scale, stretch) =
            (f32::from_le_bytes([0, 0, s0, s1]), f32::from_le_bytes([0, 0, g0, g1]));
        let plane_bytes = space.width() / 8;
        let bits = rest.len() / plane_bytes;
        let sized = bits <= MAX_BITS && bits * plane_bytes == rest.len();
        if !(sized && (0.0..=MAX_SCALE).contains(&scale) && stretch.abs() <= MAX_STRETCH) {
            return Err(CodeError);
        }
        Ok(Code {
            anchor: anchor_of(bytes),
            fingerprint: u16::from_le_bytes([f0, f1]),
            stretch,
            residual: Coded { planes: rest.as_chunks().0, bits, scale },
        })
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let anchor = self.anchor.unwrap_or(NO_ANCHOR).to_le_bytes();
        let (scale, stretch) = (self.residual.scale.to_le_bytes(), self.stretch.to_le_bytes());
        let planes = self.residual.planes.as_flattened();
        [&anchor, &scale[2..], &stretch[2..], &self.fingerprint.to_le_bytes(), planes].concat()
    }

    /// Roughly how far the original is from the anchor.
    pub fn reach(&self, space: &Space) -> f32 {
        self.residual.scale / SCALE_PER_DEVIATION * (space.width() as f32).sqrt()
    }

    /// Roughly how far the original is from the decoded point.
    pub fn error(&self, space: &Space) -> f32 {
        let share = ERROR_PER_LENGTH / (1 << self.residual.bits) as f32;
        self.reach(space) * share.min(1.0)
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

/// A short hash by which exact copies are known. One in 65,536 other vectors or points shares it.
pub fn fingerprint(values: &[f32]) -> u16 {
    crate::encode::fingerprint(values)
}

/// The [`fingerprint`] that `bytes` have, without a look at the rest.
pub fn fingerprint_in(bytes: &[u8]) -> Option<u16> {
    bytes.first_chunk::<CODE_HEADER_BYTES>().map(|&[.., f0, f1]| u16::from_le_bytes([f0, f1]))
}

/// Gives a well-formed code another [`fingerprint`].
pub fn set_fingerprint(bytes: &mut [u8], fingerprint: u16) {
    bytes[CODE_HEADER_BYTES - 2..CODE_HEADER_BYTES].copy_from_slice(&fingerprint.to_le_bytes());
}

/// `scale`, rounded up to the 16 bits that a code keeps.
pub(crate) fn storable_scale(scale: f32) -> f32 {
    f32::from_bits(scale.min(MAX_SCALE / 2.0).to_bits().next_multiple_of(1 << 16))
}
