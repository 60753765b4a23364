//! A counting sort of a shard's rows by the keys or terms that they have.

pub(crate) struct RowsByKey {
    rows: Vec<u16>,
    /// Where each key's rows start, and last of all their end.
    starts: Vec<u32>,
}

impl RowsByKey {
    /// Each of the `occurrences` is a number under `keys`, and a row. Their rows rise.
    pub fn new(occurrences: impl Iterator<Item = (u32, u16)> + Clone, keys: usize) -> RowsByKey {
        // Each key's place is filled from the entry after its own, which then ends up as the next one's start.
        let mut starts = vec![0; keys + 2];
        occurrences.clone().for_each(|(key, _)| starts[key as usize + 2] += 1);
        (1..starts.len()).for_each(|key| starts[key] += starts[key - 1]);
        let mut rows = vec![0; starts.pop().unwrap_or(0) as usize];
        occurrences.for_each(|(key, row)| {
            let next = &mut starts[key as usize + 1];
            rows[*next as usize] = row;
            *next += 1;
        });
        RowsByKey { rows, starts }
    }

    /// A key's distinct rows, rising. Each key may be taken once.
    pub fn take(&mut self, key: u32) -> &[u16] {
        let [start, end] = [key, key + 1].map(|key| self.starts[key as usize] as usize);
        let rows = &mut self.rows[start..end];
        let mut kept = rows.len().min(1);
        for at in 1..rows.len() {
            rows[kept] = rows[at];
            kept += usize::from(rows[at] != rows[kept - 1]);
        }
        &rows[..kept]
    }
}
