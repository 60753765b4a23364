//! A count of what a search of a view covers.

use cellsync_index::{CountRequest, Tally};

use super::View;
use crate::{Counted, GroupCount, Result, Scope};

impl View {
    pub fn count_matches(&self, device: &str, request: CountRequest<'_>) -> Result<Counted> {
        let scope = Scope::of(request.region.as_deref(), request.own_captures)?;
        let filter = scope.narrow(request.filter.as_deref(), device).unwrap_or_default();
        let (mut tally, mut complete) = (Tally::new(&filter, request.by.as_deref())?, true);
        for region in self.regions_in(scope)? {
            region.snapshots().for_each(|index| tally.add_index(index));
            complete &= region.visit_unindexed(|capture| tally.add_unindexed(&capture.payload));
            complete &= region.covers_all();
        }
        let (count, groups) = tally.finish()?;
        let groups = groups.into_iter().map(|(value, count)| GroupCount { value, count });
        Ok(Counted { count, groups: groups.collect(), versions: self.versions.clone(), complete })
    }
}
