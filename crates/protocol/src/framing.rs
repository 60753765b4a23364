//! The layout that sync messages and stored objects share: four magic bytes, a tag, the body's
//! length (u32, little-endian), the body in postcard, and a checksum of all that.

use serde::Serialize;

use crate::WireError;

const MAGIC_BYTES: usize = 4;

/// One use of the layout, with a tag of `TAG` bytes and a checksum of `SUM`.
#[derive(Debug)]
pub struct Framing<const TAG: usize, const SUM: usize> {
    /// Tells it from other uses.
    pub magic: [u8; MAGIC_BYTES],
    /// Sums all the bytes before it.
    pub checksum: fn(&[u8]) -> [u8; SUM],
}

impl<const TAG: usize, const SUM: usize> Framing<TAG, SUM> {
    const HEADER_BYTES: usize = MAGIC_BYTES + TAG + size_of::<u32>();

    /// Wraps a value of under 4 GiB, and returns the checksum too.
    pub fn seal(&self, tag: [u8; TAG], value: &impl Serialize) -> (Vec<u8>, [u8; SUM]) {
        let header = [&self.magic[..], &tag, &0u32.to_le_bytes()].concat();
        let mut bytes = postcard::to_io(value, header).expect("writing to memory can't fail");
        let len = u32::try_from(bytes.len() - Self::HEADER_BYTES).expect("values are bounded");
        bytes[MAGIC_BYTES + TAG..Self::HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
        let checksum = (self.checksum)(&bytes);
        bytes.extend(checksum);
        (bytes, checksum)
    }

    /// The tag and the whole length of the frame that `bytes` start with. It reads only the header.
    pub fn header(&self, bytes: &[u8]) -> Result<([u8; TAG], usize), WireError> {
        if !bytes.starts_with(&self.magic[..bytes.len().min(MAGIC_BYTES)]) {
            return Err(WireError::Foreign);
        }
        let fields = bytes.get(MAGIC_BYTES..).and_then(<[u8]>::split_first_chunk);
        let (&tag, rest) = fields.ok_or(WireError::Cut)?;
        let len = u32::from_le_bytes(*rest.first_chunk().ok_or(WireError::Cut)?);
        Ok((tag, (len as usize).saturating_add(Self::HEADER_BYTES + SUM)))
    }

    /// The checked body of the frame that `bytes` start with, and its checksum.
    pub fn body<'a>(&self, bytes: &'a [u8]) -> Result<(&'a [u8], [u8; SUM]), WireError> {
        let frame = bytes.get(..self.header(bytes)?.1).and_then(<[u8]>::split_last_chunk);
        let (covered, &checksum) = frame.ok_or(WireError::Cut)?;
        if (self.checksum)(covered) != checksum {
            return Err(WireError::Damaged);
        }
        Ok((&covered[Self::HEADER_BYTES..], checksum))
    }
}
