//! A count for each distinct key, made for keys that come in rising runs.
//!
//! A value's records lie in every shard, so a count by asset takes a million keys on a full tablet.
//! A hash table would miss the cache twice for each. Here each run reads the memory in order.

/// Up to this many bytes of new keys may wait to be sorted in, or a quarter of the sorted keys' bytes.
const LEAST_WAITING_BYTES: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct KeyCounts {
    /// Distinct and rising.
    sorted: KeyList,
    /// Keys that are not among those, in any order and perhaps repeated.
    waiting: KeyList,
}

#[derive(Debug, Default)]
struct KeyList {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    start: u32,
    end: u32,
    count: u64,
}

impl KeyList {
    #[inline]
    fn key(&self, entry: &Entry) -> &[u8] {
        &self.bytes[entry.start as usize..entry.end as usize]
    }

    fn push(&mut self, key: &[u8], count: u64) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(key);
        self.entries.push(Entry { start, end: self.bytes.len() as u32, count });
    }

    fn iter(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.entries.iter().map(|entry| (self.key(entry), entry.count))
    }

    fn heap_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.entries[..])
    }
}

impl KeyCounts {
    /// Adds to the count of any key.
    pub fn add(&mut self, key: &[u8], count: u64) {
        let mut place = self.sorted.entries.partition_point(|entry| self.sorted.key(entry) < key);
        self.add_from(&mut place, key, count);
        self.end_run();
    }

    /// Adds to the count of the next key of a rising run. The run's `place` starts at 0.
    #[inline]
    pub fn add_from(&mut self, place: &mut usize, key: &[u8], count: u64) {
        while let Some(entry) = self.sorted.entries.get(*place) {
            let order = self.sorted.key(entry).cmp(key);
            if order.is_gt() {
                break;
            }
            *place += 1;
            if order.is_eq() {
                self.sorted.entries[*place - 1].count += count;
                return;
            }
        }
        self.waiting.push(key, count);
    }

    /// Sorts the new keys in, if they have become many.
    pub fn end_run(&mut self) {
        if self.waiting.heap_bytes() > (self.sorted.heap_bytes() / 4).max(LEAST_WAITING_BYTES) {
            self.settle();
        }
    }

    /// Sorts the new keys in. Only then do the methods below know of them.
    pub fn settle(&mut self) {
        if self.waiting.entries.is_empty() {
            return;
        }
        let KeyCounts { sorted, waiting } = std::mem::take(self);
        let mut all = Vec::from_iter(sorted.iter().chain(waiting.iter()));
        all.sort_by_key(|&(key, _)| key);
        for same in all.chunk_by(|a, b| a.0 == b.0) {
            self.sorted.push(same[0].0, same.iter().map(|(_, count)| count).sum());
        }
    }

    /// Each key with its count, in the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.sorted.iter()
    }

    pub fn len(&self) -> usize {
        self.sorted.entries.len()
    }

    pub fn key_bytes(&self) -> usize {
        self.sorted.bytes.len()
    }
}
