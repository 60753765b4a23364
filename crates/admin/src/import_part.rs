//! A part of an import on the wire: `CSIP`, a format byte, postcard records of id, payload and
//! little-endian floats, and an xxh3 of all that.

use xxhash_rust::xxh3::xxh3_64;

const HEADER: &[u8] = b"CSIP\x01";
/// The size at which a part is sent. It leaves room for one more record of any size.
const FULL_BYTES: usize = 8 << 20;

/// Builds one part of an import, as the body of a request.
#[derive(Debug)]
pub struct ImportPart(Vec<u8>);

impl Default for ImportPart {
    fn default() -> ImportPart {
        ImportPart(HEADER.to_vec())
    }
}

impl ImportPart {
    /// The longest body that a node takes.
    pub const MAX_BYTES: usize = 16 << 20;

    /// The most records of one import. Publishing takes about 100 bytes of memory for each.
    pub const MAX_RECORDS: usize = 16_000_000;
    /// The most parts of one import.
    pub const MAX_PARTS: usize = 1 << 16;

    /// An empty part.
    pub fn new() -> ImportPart {
        ImportPart::default()
    }

    /// Adds a record. The payload is JSON text, or empty for none.
    pub fn push(&mut self, id: &str, payload: &str, vector: &[f32]) {
        let record = (id, payload, serde_bytes::Bytes::new(bytemuck::cast_slice(vector)));
        postcard::to_io(&record, &mut self.0).expect("writing to memory can't fail");
    }

    /// The length of the body that [`ImportPart::finish`] would make now.
    pub fn len(&self) -> usize {
        self.0.len() + size_of::<u64>()
    }

    /// Whether it has no record.
    pub fn is_empty(&self) -> bool {
        self.0.len() == HEADER.len()
    }

    /// Whether it should be sent before another record is added.
    pub fn is_full(&self) -> bool {
        self.0.len() >= FULL_BYTES
    }

    /// The request's body.
    pub fn finish(mut self) -> Vec<u8> {
        self.0.extend(xxh3_64(&self.0).to_le_bytes());
        self.0
    }

    /// The encoded records of a body, unless the body is damaged or of an unknown format.
    pub fn records_in(body: &[u8]) -> Option<&[u8]> {
        let (covered, sum) = body.split_last_chunk()?;
        covered.strip_prefix(HEADER).filter(|_| xxh3_64(covered).to_le_bytes() == *sum)
    }
}
