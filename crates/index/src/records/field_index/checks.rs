//! Checking a shard: whole when it is first read, and from then on only the columns that are.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::Shard;
use crate::blob_store::{Blob, Check, Trust};

/// A smaller shard takes so little to hash that no search relies on an earlier check.
const ALWAYS_CHECKED_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct ShardChecks {
    bytes: Bytes,
    whole: Check,
    /// By rising `field`. They are made once the whole has passed.
    parts: OnceLock<Box<[Part]>>,
}

#[derive(Debug)]
struct Part {
    /// The hash of its field's name.
    field: u64,
    range: Range<usize>,
    check: Check,
}

impl ShardChecks {
    pub fn new(blob: Blob) -> ShardChecks {
        let (bytes, whole) = blob.into_parts();
        ShardChecks { bytes, whole, parts: OnceLock::new() }
    }

    /// Whether it is long, and the next check will read all of it.
    pub fn is_due(&self, trust: Trust) -> bool {
        self.bytes.len() >= ALWAYS_CHECKED_BYTES && !self.whole.has_passed(trust)
    }

    /// Whether all is intact that a reader of `fields` reads.
    pub fn pass(&self, shard: &Shard, fields: &[&str], of_whole: Trust) -> bool {
        if self.bytes.len() < ALWAYS_CHECKED_BYTES || of_whole == Trust::NONE {
            return self.whole.passes(&self.bytes, Trust::NONE);
        }
        self.whole.passes(&self.bytes, of_whole)
            && fields.iter().chain(&[""]).all(|field| {
                let (parts, field) = (self.parts(shard), xxh3_64(field.as_bytes()));
                let rest = parts[parts.partition_point(|part| part.field < field)..].iter();
                rest.take_while(|part| part.field == field)
                    .all(|part| part.check.passes(&self.bytes[part.range.clone()], Trust::NONE))
            })
    }

    fn parts(&self, shard: &Shard) -> &[Part] {
        self.parts.get_or_init(|| {
            let part = |(field, range): (&[u8], Range<usize>)| {
                let check = Check::of(self.bytes.get(range.clone())?);
                Some(Part { field: xxh3_64(field), range, check })
            };
            let mut parts: Box<[_]> = shard.parts().into_iter().filter_map(part).collect();
            parts.sort_unstable_by_key(|part| part.field);
            parts
        })
    }
}
