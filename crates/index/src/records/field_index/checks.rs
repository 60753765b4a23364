//! Checking a shard: whole when it is first read, and from then on only the columns that are.
//!
//! Checking a column of a large shard takes many times as long as a filter's look at it. So the first
//! such columns that filters read are copied to the heap, where they need no further check.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use memmap2::MmapMut;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Shard;
use crate::blob_store::{Blob, Check, Trust};
use crate::records::Records;

/// A smaller shard takes so little to hash that no search relies on an earlier check.
const ALWAYS_CHECKED_BYTES: usize = 16 << 10;

/// The columns of a smaller shard are not copied.
const COPIED_FROM_BYTES: usize = 256 << 10;

/// The most that all the process's copies take, and what they do.
const MOST_COPIED_BYTES: usize = 32 << 20;
static COPIED_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Debug)]
pub(super) struct ShardChecks {
    bytes: Bytes,
    whole: Check,
    /// By rising `field`. They are made once the whole has passed.
    parts: OnceLock<Box<[Part]>>,
    copy: Mutex<Option<Arc<PartialCopy>>>,
}

/// A shard that has only some of its parts. The rest of it is untouched pages, which take no memory.
#[derive(Debug)]
struct PartialCopy {
    shard: Shard,
    /// As in [`Part`].
    fields: Vec<u64>,
    bytes: usize,
}

impl Drop for PartialCopy {
    fn drop(&mut self) {
        COPIED_BYTES.fetch_sub(self.bytes, Relaxed);
    }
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
        ShardChecks { bytes, whole, parts: OnceLock::new(), copy: Mutex::default() }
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

    /// A checked copy of what a reader of `fields` reads, if one is worth having. It waits for no lock.
    fn copy(&self, shard: &Shard, fields: &[&str], of_whole: Trust) -> Option<Shard> {
        if self.bytes.len() < COPIED_FROM_BYTES || of_whole == Trust::NONE {
            return None;
        }
        let mut fields =
            Vec::from_iter(fields.iter().chain(&[""]).map(|it| xxh3_64(it.as_bytes())));
        let former = self.copy.try_lock()?.clone();
        if let Some(former) = &former {
            fields.retain(|field| !former.fields.contains(field));
            if fields.is_empty() {
                return Some(former.shard.clone());
            }
            fields.extend(&former.fields);
        }
        self.whole.passes(&self.bytes, of_whole).then_some(())?;
        let parts = self.parts(shard).iter().filter(|part| fields.contains(&part.field));
        let bytes = parts.clone().map(|part| part.range.len().next_multiple_of(4096)).sum();
        let has_room = COPIED_BYTES.load(Relaxed) + bytes <= MOST_COPIED_BYTES;
        let mut memory = has_room.then(|| MmapMut::map_anon(self.bytes.len()))?.ok()?;
        #[cfg(target_os = "linux")]
        let _ = memory.advise(memmap2::Advice::NoHugePage);
        for Part { range, check, .. } in parts {
            cellsync_host::fetch(&self.bytes[range.clone()]);
            memory[range.clone()].copy_from_slice(&self.bytes[range.clone()]);
            check.passes(&memory[range.clone()], Trust::NONE).then_some(())?;
        }
        let shard = Shard::new(shard.rows().start, Bytes::from_owner(memory));
        COPIED_BYTES.fetch_add(bytes, Relaxed);
        let copy = Arc::new(PartialCopy { shard: shard.clone(), fields, bytes });
        self.copy.try_lock().into_iter().for_each(|mut kept| *kept = Some(copy.clone()));
        Some(shard)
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

impl Records {
    /// A `shard` as a filter may read it, at these `fields` only, unless it is damaged. That is then noted.
    pub fn checked_shard(&self, shard: &Shard, fields: &[&str]) -> Option<Shard> {
        let copy = self.field_index.checks[&shard.rows().start].copy(shard, fields, self.trust());
        copy.or_else(|| self.is_shard_intact(shard, fields).then(|| shard.clone()))
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use cellsync_codec::{Metric, Space};
    use cellsync_host::MemoryDisk;
    use serde_json::json;

    use super::*;
    use crate::{Filter, Index, Original};

    #[test]
    fn filters_read_checked_copies_of_a_large_shard_and_make_none_of_damaged_columns() {
        let (disk, space) = (MemoryDisk::new(1), Space::new(2, Metric::L2, 1).unwrap());
        let mut index = Index::open(disk.clone(), Path::new("/index"), space.clone()).unwrap();
        let originals = Vec::from_iter((0..12_800_u32).map(|number| {
            let serials =
                [0, 1, 2, 3, 4, 5, 6, 7].map(|at| xxh3_64(&(8 * number + at).to_le_bytes()));
            let serials = serials.map(|serial| format!("{serial:x}"));
            let payload = json!({"a": number % 2, "b": number % 5, "c": number % 8, "d": serials});
            let mut point = vec![0.0; space.width()];
            space.project(&[number as f32, 1.0], &mut point).unwrap();
            let (id, payload) = (number.to_string(), payload.to_string());
            Original { id, payload, point, terms: Default::default() }
        }));
        let mut change = index.begin();
        change.upsert_originals(&originals, &|_| None).unwrap();
        let snapshot = change.commit(&[]).unwrap();
        let count = |filter| Filter::try_from(filter).unwrap().select(&snapshot.records).at_most();
        assert_eq!([count(json!({"a": 1})), count(json!({"b": 1}))], [6400, 2560]);

        let is_of_filters = |path: &Path| path.extension().is_some_and(|it| it == "filters");
        for (path, size) in disk.files().into_iter().filter(|(path, _)| is_of_filters(path)) {
            assert!(size >= COPIED_FROM_BYTES as u64, "{size}");
            (0..8 * size).step_by(4001).for_each(|bit| disk.flip_mapped_bit(&path, bit).unwrap());
        }
        assert_eq!(count(json!({"a": 1, "b": 1})), 1280);
        assert!(!snapshot.is_damaged());
        assert_eq!(count(json!({"c": 1})), 1600);
        assert!(snapshot.is_damaged());
    }
}
