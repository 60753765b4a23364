//! Which records each device downloads before the rest of a new region.

use cellsync_index::Filter;

use super::{Control, Edit};
use crate::{Error, Result};

/// The longest filter. It crosses a device's link with each poll of a first download.
const MAX_FIRST_BYTES: usize = 8 << 10;

impl Control {
    /// The filter of a device's first records, as JSON.
    pub fn first_filter(&self, name: &str) -> Option<&String> {
        self.first_filters.get(name)
    }

    /// The edit that gives a device this filter or none, unless it has that already.
    pub fn set_first_filter(&self, name: &str, filter: Option<&Filter>) -> Result<Option<Edit>> {
        let json = filter.filter(|filter| !filter.is_empty()).map(serde_json::to_string);
        let json = json.transpose().map_err(Error::invalid)?;
        if json.as_ref().is_some_and(|json| json.len() > MAX_FIRST_BYTES) {
            return Err(Error::Invalid(format!("first may have {MAX_FIRST_BYTES} bytes at most")));
        }
        Ok(self.first_filter_edit(name, json.as_ref()))
    }

    pub(super) fn first_filter_edit(&self, name: &str, json: Option<&String>) -> Option<Edit> {
        (self.first_filter(name) != json).then(|| Edit::FirstFilter(name.into(), json.cloned()))
    }
}
