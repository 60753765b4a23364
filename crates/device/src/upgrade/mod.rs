//! Converting the folder of a release up to 0.2.0, and seeing its writes through.
//!
//! Those releases kept a *ledger* beside each region's log, and logged deletes with the adds. The
//! first open turns that into entries of the journal, and rewrites no segment. An old write keeps
//! its id and its region, and its time is its number in its log.
//!
//! The open saves the identity, which the old releases then refuse, and then the journal. Only then
//! are the old files removed. So after a crash, the conversion is simply made again.

mod deletes;
mod files;
mod knowledge;
mod ledger;
mod receipts;
mod remains;
mod rows;
#[cfg(test)]
mod tests;

pub use files::remove_old_files;
pub use receipts::Retirement;
pub use remains::{Dropped, Remains};

use cellsync_sync::Statuses;

use self::files::OldLog;
use crate::Result;
use crate::log::Log;
use crate::table::{Entry, Table};

/// Call it during a survey, once that has shown which writes are final, and before any is lifted.
pub fn take_survey(table: &mut Table, statuses: &Statuses) {
    for region in Vec::from_iter(table.homes().map(|(region, _)| region.clone())) {
        receipts::forget_lost(table.home_mut(&region), statuses);
    }
    deletes::widen(table);
}

/// Takes into `table` each of `logs` that is an earlier release's, and returns the damage that
/// their ledgers show, if there was any such log. It changes no file's content.
pub fn convert(table: &mut Table, logs: &[Log]) -> Result<Option<Vec<String>>> {
    let (mut entries, mut damage, is_plain) = (Vec::new(), Vec::new(), table.is_plain);
    for log in logs {
        let is_known =
            table.homes().any(|(name, home)| *name == log.region && home.adds.last() > 0);
        if !is_known && let Some(old) = OldLog::read(log)? {
            entries.extend(rows::entries(&log.region, &old, is_plain));
            damage.extend(old.damage);
        }
    }
    if entries.is_empty() {
        return Ok(None);
    }
    let mut converted = Table::default();
    converted.is_plain = is_plain;
    table.take_snapshot(&mut |entry: Entry| converted.replay(entry));
    entries.into_iter().for_each(|entry| converted.replay(entry));
    converted.finish_replay();
    let lasts = converted.homes().map(|(name, home)| (name.clone(), home.adds.last()));
    for (region, last) in Vec::from_iter(lasts.filter(|(_, last)| *last > 0)) {
        converted.clock.edit().observe(last);
        converted.add_write_region(&region);
    }
    damage.iter().for_each(|description| converted.report(description.clone()));
    *table = converted;
    Ok(Some(damage))
}
