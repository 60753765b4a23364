//! Which records each device downloads before the rest of a new region.

use cellsync_admin::{FirstFilter, first_filter_json};

use super::{Control, Edit};
use crate::{Error, Result};

impl Control {
    /// The filter of a device's first records, as JSON.
    pub fn first_filter(&self, name: &str) -> Option<&String> {
        self.first_filters.get(name)
    }

    /// The edit that gives a device this filter or none, unless it has that already.
    pub fn set_first_filter(
        &self,
        name: &str,
        filter: Option<&FirstFilter>,
    ) -> Result<Option<Edit>> {
        let json = first_filter_json(filter).map_err(Error::Invalid)?;
        Ok(self.first_filter_edit(name, json.as_ref()))
    }

    pub(super) fn first_filter_edit(&self, name: &str, json: Option<&String>) -> Option<Edit> {
        (self.first_filter(name) != json).then(|| Edit::FirstFilter(name.into(), json.cloned()))
    }
}
