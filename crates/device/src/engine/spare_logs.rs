//! Logs that take the deletes for a former region whose own log is missing.
//!
//! A new folder in its place would keep it from being put back, and it may have unsent captures.

use super::Core;
use super::repeats::open_former;
use crate::region::{Region, SPARE_SUFFIX};

/// Opens one for each such region, and those of earlier opens, which may have deletes to send.
pub fn open(core: &Core) {
    let (context, first) = (&core.context, core.saved.lock().first_region.clone());
    let folders = context.host.disk.list(&context.folder.logs()).unwrap_or_default();
    for name in first.earlier.iter().chain([&first.name]).filter(|_| !context.is_plain) {
        let (spare, is_missing) = (format!("{name}{SPARE_SUFFIX}"), !has_log(core, name));
        if is_missing {
            tracing::warn!(region = name, "the log of a former region is missing");
        }
        if (is_missing || folders.contains(&spare))
            && let Err(error) = open_former(core, &spare)
        {
            tracing::warn!(region = name, %error, "deletes can't reach a former region");
        }
    }
}

/// Whether this is a spare log whose region's own is still missing.
pub fn is_in_use(core: &Core, region: &Region) -> bool {
    !has_log(core, region.name_in_cloud())
}

pub fn has_log(core: &Core, name: &str) -> bool {
    core.regions.load().all.iter().any(|region| *region.name == *name)
}
