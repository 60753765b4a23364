//! Pages through the records that match a filter, with no vector.

use cellsync_codec::Key;

use super::Filter;
use crate::{Snapshot, StoredRecord};

impl Snapshot {
    /// The first `limit` live records that match, after the id `after`, which need not exist.
    ///
    /// The order is that of `(Key::of(id), id)`. It is the same in every commit and every index, so
    /// paging gives a record once even if it is written again, and several indexes' pages merge.
    pub fn list(
        &self,
        filter: &Filter,
        after: Option<&str>,
        limit: usize,
    ) -> Vec<StoredRecord<'_>> {
        let after = after.map(|id| (Key::of(id), id));
        let selection = filter.select(&self.records);
        let mut found: Vec<_> = (selection.rows().filter_map(|row| self.records.checked(row)))
            .filter(|record| {
                Some((record.key(), &*record.id)) > after && filter.accepts(record.as_record())
            })
            .collect();
        found.sort_by_cached_key(|record| (record.key(), record.id.clone()));
        found.truncate(limit);
        found
    }
}
