//! What a folder's journal recalls, and which regions the folder has. Nothing here changes a file.

use std::io::ErrorKind;

use cellsync_host::Host;

use crate::context::Folder;
use crate::files::{if_found, is_no_folder};
use crate::identity::Identity;
use crate::journal::{Journal, Loaded};
use crate::region::log_of;
use crate::region_folders::region_in;
use crate::table::Table;
use crate::{Result, upgrade};

const WAS_MISSING: &str =
    "the journal was missing at an open, with any deletes and unsent captures that were beside it";

/// A table that has yet to be brought in line with the logs.
pub struct Recalled {
    pub journal: Journal,
    pub table: Table,
    /// The assigned regions in their order, and then the former ones.
    pub regions: Vec<String>,
    /// Whether the journal has no file.
    pub is_new: bool,
    /// Whether the logs have to stand in for all of the journal.
    pub is_rebuilt: bool,
    /// Whether an earlier release had the folder last.
    pub is_converted: bool,
    /// Describes what is wrong with the journal.
    pub damage: Vec<String>,
}

/// Reads the journal. Only if `thorough` does it check all of both files.
pub fn recall(
    host: &Host,
    folder: &Folder,
    identity: &Identity,
    thorough: bool,
) -> Result<Recalled> {
    let Loaded { mut journal, mut table, is_found, has_lost_entries, has_damaged_copy } =
        Journal::load(host, &folder.logs(), thorough)?;
    table.is_plain = identity.is_plain();
    let regions = regions_of(host, folder, identity, &table)?;
    let logs = Vec::from_iter(regions.iter().map(|it| log_of(host, folder, &identity.device, it)));
    let conversion = upgrade::convert(&mut table, &logs)?;
    let (is_converted, is_found) = (conversion.is_some(), is_found || conversion.is_some());
    if is_converted {
        journal.schedule_rewrite();
    }
    regions.iter().for_each(|region| table.add_home(region));

    let is_new = !Journal::is_in(host, &folder.logs())?;
    let has_segments = |name: &String| {
        log_of(host, folder, &identity.device, name).list().is_ok_and(|it| !it.is_empty())
    };
    let loss = if has_lost_entries {
        table.distrust(&regions);
        Some("the journal is damaged, and may have lost deletes")
    } else if !is_found && regions.iter().any(has_segments) {
        Some("the journal is lost, with any deletes that were unsent")
    } else {
        // The journal gets its first file before any region gets an index.
        let has_index = |name: &String| host.disk.list(&folder.indexes(name)).is_ok();
        (is_new && !is_converted && regions.iter().any(has_index)).then_some(WAS_MISSING)
    };
    // The journal that such an open has begun shows no fault.
    let earlier = table.reports.iter().any(|report| report.description == WAS_MISSING);
    let copy = (has_damaged_copy && loss.is_none()).then_some("a copy of the journal is damaged");
    let damage = loss.or(earlier.then_some(WAS_MISSING)).into_iter().chain(copy);
    let damage = damage.map(String::from).chain(conversion.into_iter().flatten()).collect();
    loss.into_iter().for_each(|loss| table.report(loss.into()));
    Ok(Recalled { journal, table, regions, is_new, is_rebuilt: !is_found, is_converted, damage })
}

/// The assigned regions, those that the journal knows, and any others that have a log.
fn regions_of(
    host: &Host,
    folder: &Folder,
    identity: &Identity,
    table: &Table,
) -> Result<Vec<String>> {
    let mut regions = identity.regions.clone();
    let known = table.homes().map(|(name, _)| name.to_string());
    regions.extend(known.filter(|name| !identity.regions.contains(name)));
    let listed = if_found(host.disk.list(&folder.logs()))?.unwrap_or_default();
    for name in listed.iter().filter_map(|listed| region_in(listed)) {
        if !regions.contains(&name) && is_log(host, folder, identity, &name) {
            regions.push(name);
        }
    }
    Ok(regions)
}

/// Whether a name that the journal doesn't know is a region's log. In doubt it is, as it may have
/// unsent adds.
fn is_log(host: &Host, folder: &Folder, identity: &Identity, name: &str) -> bool {
    let log = log_of(host, folder, &identity.device, name);
    match host.disk.list(&log.dir) {
        // A link that leads nowhere may be a log on a card that is out.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            host.disk.list(&folder.indexes(name)).is_ok()
        }
        Err(error) => !is_no_folder(&error),
        Ok(_) if log.is_copy().unwrap_or(false) => {
            tracing::warn!(
                "{} is a copy of another region's log, and is not used",
                log.dir.display()
            );
            false
        }
        Ok(_) => true,
    }
}
