//! Searching a few of an index's records, at a cost that doesn't grow with the rest.

use std::sync::Arc;

use itertools::Itertools;

use crate::records::Row;
use crate::{Filter, Snapshot};

/// Scoring any more by their full codes takes longer than a search of planes does.
const MOST_ROWS: usize = 4096;

/// A few records of an index. They stay the same in its later snapshots, less any that are removed.
#[derive(Clone, Debug, Default)]
pub struct FewRecords(Arc<[Row]>);

impl Snapshot {
    /// Some `earlier` records and those that pass a `filter`, if they are still few.
    pub fn few_passing(&self, filter: &Filter, earlier: &FewRecords) -> Option<FewRecords> {
        let matches = filter.select(&self.records);
        let kept = earlier.0.iter().copied().filter(|&row| self.records.is_live(row));
        let rows = Vec::from_iter(kept.merge(matches.rows()).dedup().take(MOST_ROWS + 1));
        (rows.len() <= MOST_ROWS).then(|| FewRecords(rows.into()))
    }

    /// The same commit with all other records hidden, and with no leaves.
    pub fn only(&self, few: &FewRecords) -> Snapshot {
        let mut narrowed = self.clone();
        narrowed.records.narrow_to(&few.0);
        narrowed.search_index.drop_leaves();
        narrowed
    }
}
