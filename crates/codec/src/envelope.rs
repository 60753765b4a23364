//! The wrapper around each value that is stored or sent.
//!
//! It is a *tag* that says what the value is, a little-endian 32-bit length, the encoded value
//! and a checksum. The tags and checksums differ from format to format, and belong to the callers.

use serde::Serialize;

/// The layout of one format's wrappers, whose tags have `TAG` bytes and whose checksums have `SUM`.
#[derive(Clone, Copy, Debug)]
pub struct Envelope<const TAG: usize, const SUM: usize> {
    /// Zeros follow the value until the checksum starts at a multiple of this.
    pub alignment: usize,
    /// Whether the length is that of the whole wrapper, and not only of its body.
    pub length_is_whole: bool,
}

/// One wrapper, taken apart and not yet checked.
#[derive(Clone, Copy, Debug)]
pub struct Parts<'a, const TAG: usize, const SUM: usize> {
    /// What the value is.
    pub tag: [u8; TAG],
    /// The encoded value, with any padding.
    pub body: &'a [u8],
    /// All that comes before the checksum.
    pub covered: &'a [u8],
    /// As it was stored.
    pub checksum: [u8; SUM],
}

impl<const TAG: usize, const SUM: usize> Envelope<TAG, SUM> {
    /// No padding, and a length that is the body's.
    pub const PLAIN: Self = Envelope { alignment: 1, length_is_whole: false };

    /// What comes before the body.
    pub const fn header_bytes(&self) -> usize {
        TAG + size_of::<u32>()
    }

    /// What a wrapper takes beyond its stored length.
    fn uncounted_bytes(&self) -> usize {
        if self.length_is_whole { 0 } else { self.header_bytes() + SUM }
    }

    /// Appends a value of under 4 GiB to `out` in postcard, and returns its checksum. `checksum` is given all
    /// that comes before it.
    pub fn seal_onto(
        &self,
        out: &mut Vec<u8>,
        tag: [u8; TAG],
        value: &impl Serialize,
        checksum: impl FnOnce(&[u8]) -> [u8; SUM],
    ) -> [u8; SUM] {
        let write_body = |out: &mut Vec<u8>| {
            postcard::to_io(value, out).expect("writing to memory can't fail");
        };
        self.seal_body_onto(out, tag, write_body, checksum)
    }

    /// Like [`Envelope::seal_onto`], for a body in any encoding, which `write_body` appends.
    pub fn seal_body_onto(
        &self,
        out: &mut Vec<u8>,
        tag: [u8; TAG],
        write_body: impl FnOnce(&mut Vec<u8>),
        checksum: impl FnOnce(&[u8]) -> [u8; SUM],
    ) -> [u8; SUM] {
        let start = out.len();
        out.extend(tag.into_iter().chain([0; size_of::<u32>()]));
        write_body(out);
        let covered = (out.len() - start).next_multiple_of(self.alignment);
        out.resize(start + covered, 0);
        let len =
            u32::try_from(covered + SUM - self.uncounted_bytes()).expect("values are bounded");
        out[start + TAG..start + self.header_bytes()].copy_from_slice(&len.to_le_bytes());
        let checksum = checksum(&out[start..]);
        out.extend(checksum);
        checksum
    }

    /// The tag and the whole length that the header at the start of `bytes` claims.
    pub fn header(&self, bytes: &[u8]) -> Option<([u8; TAG], usize)> {
        let (&tag, rest) = bytes.split_first_chunk()?;
        let len = u32::from_le_bytes(*rest.first_chunk()?) as usize;
        Some((tag, len.saturating_add(self.uncounted_bytes())))
    }

    /// The wrapper that `bytes` start with, unless they end before it does.
    pub fn split<'a>(&self, bytes: &'a [u8]) -> Option<Parts<'a, TAG, SUM>> {
        let (tag, len) = self.header(bytes)?;
        let (covered, &checksum) = bytes.get(..len)?.split_last_chunk()?;
        Some(Parts { tag, body: covered.get(self.header_bytes()..)?, covered, checksum })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_layouts_have_their_bytes_and_no_cut_passes_for_whole() {
        let padded = Envelope::<2, 1> { alignment: 4, length_is_whole: true };
        let cases: [(_, &[u8]); 2] = [
            (Envelope::PLAIN, b"AB\x03\0\0\0\x02hi\x09"),
            (padded, b"AB\x0D\0\0\0\x02hi\0\0\0\x0C"),
        ];
        for (envelope, expected) in cases {
            let mut bytes = vec![0xFF];
            envelope.seal_onto(&mut bytes, *b"AB", &"hi", |covered| [covered.len() as u8]);
            assert_eq!(&bytes[1..], expected);
            bytes.push(0xFF);
            let parts = envelope.split(&bytes[1..]).unwrap();
            assert_eq!((parts.tag, postcard::from_bytes(parts.body)), (*b"AB", Ok("hi")));
            assert_eq!([parts.covered, &parts.checksum].concat(), expected);
            assert!((0..expected.len()).all(|len| envelope.split(&expected[..len]).is_none()));
        }
    }
}
