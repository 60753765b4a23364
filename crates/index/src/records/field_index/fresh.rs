//! The ids and payloads of the rows that are about to be indexed, which spares reading them back from their pages.

use std::ops::Range;

use cellsync_codec::Record;

use crate::records::Row;

/// Enough for a shard of ordinary records. Any further rows are read back.
const MOST_BYTES: usize = 14 << 20;

#[derive(Debug, Default)]
pub(crate) struct FreshTexts {
    first: Row,
    texts: String,
    /// Where each row's id starts, where its payload does, and where that ends.
    bounds: Vec<[u32; 3]>,
}

impl FreshTexts {
    /// Rows are consecutive.
    pub fn push(&mut self, row: Row, Record { id, payload, .. }: Record<'_>) {
        if self.bounds.is_empty() {
            self.first = row;
        }
        let start = self.texts.len();
        if start < MOST_BYTES {
            self.texts.extend([id, payload]);
            self.bounds.push([start, start + id.len(), self.texts.len()].map(|at| at as u32));
        }
    }

    pub fn clear(&mut self) {
        self.texts.clear();
        self.bounds.clear();
    }

    pub(super) fn has_all(&self, rows: &Range<Row>) -> bool {
        self.first <= rows.start && (rows.end - self.first) as usize <= self.bounds.len()
    }

    /// The id and the payload of a row that it has.
    pub(super) fn get(&self, row: Row) -> [&str; 2] {
        let [start, middle, end] = self.bounds[(row - self.first) as usize].map(|at| at as usize);
        [&self.texts[start..middle], &self.texts[middle..end]]
    }
}
