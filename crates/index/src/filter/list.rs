//! Pages through the records that match a filter, with no vector.

use std::collections::BTreeMap;

use cellsync_codec::Key;

use super::{Filter, Selection};
use crate::records::Row;
use crate::{Snapshot, StoredRecord};

/// Reading one record takes about as long as passing this many entries of the key table.
const ENTRIES_PER_RECORD: usize = 200;

impl Snapshot {
    /// How many live records match.
    pub fn count_matches(&self, filter: &Filter) -> usize {
        filter.select(&self.records).at_most()
    }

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
        let selection = filter.select(&self.records);
        let (matches, from) = (selection.at_most(), after.map_or(Key(0), Key::of));
        let entries_to_pass = limit.min(matches).saturating_mul(self.count()) / matches.max(1);
        let rows: &mut dyn Iterator<Item = _> = if matches <= entries_to_pass / ENTRIES_PER_RECORD {
            &mut self.sorted_by_key(&selection).into_iter().filter(|&(key, _)| key >= from)
        } else {
            &mut self.records.rows_by_key(from).filter(|&(_, row)| selection.contains(row))
        };
        let (mut found, mut last_key) = (Vec::new(), None);
        for (key, row) in rows {
            // Ids that share a key come in any order, so a page takes them all before it is cut.
            if found.len() >= limit && last_key != Some(key) {
                break;
            }
            last_key = Some(key);
            found.extend(self.records.checked(row).filter(|record| {
                let is_after = after.is_none_or(|id| (key, &record.id[..]) > (from, id));
                is_after && filter.accepts(record.as_record())
            }));
        }
        found.sort_by(|a, b| (a.key(), &a.id).cmp(&(b.key(), &b.id)));
        found.truncate(limit);
        found
    }

    /// [`Snapshot::list`], unless a record can't be read. After damage it relies on nothing but the
    /// records, and reads them all.
    pub fn list_whole(
        &self,
        filter: &Filter,
        after: Option<&str>,
        limit: usize,
    ) -> Option<Vec<StoredRecord<'_>>> {
        let found = (!self.is_damaged()).then(|| self.list(filter, after, limit));
        if !self.is_damaged() || self.hides_unread_records() {
            return found;
        }
        let (after, mut found) = (after.map(|id| (Key::of(id), id.to_owned())), BTreeMap::new());
        for row in (0..self.records.end()).filter(|&row| self.records.is_live(row)) {
            let record = self.records.checked(row)?;
            let place = Some((record.key(), record.id.clone()));
            if place > after && filter.accepts(record.as_record()) {
                found.insert(place, record);
                (found.len() > limit).then(|| found.pop_last());
            }
        }
        Some(found.into_values().collect())
    }

    fn sorted_by_key(&self, selection: &Selection) -> Vec<(Key, Row)> {
        let mut rows = Vec::with_capacity(selection.at_most());
        self.records.visit(selection.rows(), |row, record| rows.push((record.key(), row)));
        rows.sort_unstable();
        rows
    }
}
