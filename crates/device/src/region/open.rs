//! Putting a region together from its files, whatever a crash has left of them.

use std::io::ErrorKind;
use std::sync::{Arc, Weak};

use cellsync_host::Host;
use cellsync_protocol::{Manifest, StreamId};
use cellsync_replica::Replica;
use parking_lot::{Condvar, Mutex};

use super::recover::{Findings, load_log};
use super::trim::LogUpkeep;
use super::write::LogEnd;
use super::{Captures, Region, flush};
use crate::context::{Context, Folder};
use crate::files::{if_found, if_writable, is_no_folder, is_read_only, unless_read_only};
use crate::log::{Appender, Log, Stream};
use crate::table::{Reread, Table};
use crate::view::LoggedOriginals;
use crate::{Error, Result};

pub fn log_of(host: &Host, folder: &Folder, device: &str, region: &str) -> Log {
    let dir = folder.log(region);
    Log { disk: host.disk.clone(), dir, device: device.into(), region: region.into() }
}

/// Removes a replica durably, so that it can't come back after the region is joined again.
pub(super) fn remove_replica(Context { host, folder, .. }: &Context, region: &str) -> Result<()> {
    host.disk.remove_dir_all(&folder.replica(region))?;
    if_found(host.disk.sync_dir(&folder.indexes(region)))?;
    Ok(())
}

/// Brings a region's receipts level with the manifest that its replica turns out to hold.
pub(super) fn recover_receipts(table: &mut Table, region: &str, held: Option<Manifest>) {
    let version = held.as_ref().map(|manifest| manifest.version);
    let home = table.home_mut(region);
    if let Some(staged) = &*home.staged
        && held.map(|manifest| manifest.held()) == staged.from
        && version < Some(staged.through)
    {
        *home.staged.edit() = None;
    }
    table.apply_staged(region);
    let expects_receipts = table.expects_receipts(region);
    let home = table.home_mut(region);
    if let Some(version) =
        version.filter(|&it| it > home.facts.receipts_through && !expects_receipts)
    {
        home.facts.edit().receipts_through = version;
        home.reread(Reread::Due);
    }
}

/// Tidies a log that has been loaded, and finds where to go on appending.
fn resume(context: &Context, log: &Log, findings: Findings, last: u64) -> Result<LogEnd> {
    if_writable(log.remove_temporaries())?;
    let Findings { mut unproven, mut open_end, .. } = findings;
    if open_end.is_some() || !unproven.is_empty() {
        // A kill may have come between making a segment and syncing its name.
        match context.budget.retry_if_full(|| log.sync_folder()) {
            // Any later add starts a segment, and that syncs the folder.
            Err(Error::Io(error)) if is_read_only(&error) => open_end = None,
            outcome => outcome?,
        }
    }
    let prove = || unproven.iter().try_for_each(|(segment, bytes)| log.prove(*segment, bytes));
    match context.budget.retry_if_full(prove) {
        // A file system that copies on write needs room for that.
        Err(error) if error.is_unwritable() => {}
        outcome => outcome.map(|()| unproven.clear())?,
    }
    let stream = Stream { id: StreamId(context.host.random()), base: last };
    Ok(LogEnd::new(Appender::new(log, stream, open_end)?, unproven))
}

impl Region {
    /// Makes the folder of a region's log. A link that leads nowhere is refused, as the log may be
    /// on a card that is away.
    pub fn make_folder(Context { host, folder, .. }: &Context, name: &str) -> Result<()> {
        let dir = folder.log(name);
        if host.disk.list(&dir).is_err_and(|error| is_no_folder(&error)) {
            // It is someone's file, so it is kept. No region has such a name.
            let mut stray = dir.clone().into_os_string();
            stray.push(" (stray)");
            host.disk.rename(&dir, stray.as_ref())?;
        }
        host.disk.create_dir_all(&dir).map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => Error::Damaged(format!("{} leads nowhere", dir.display())),
            _ => error.into(),
        })
    }

    /// Opens a region, or creates it, and shows it to searches. The caller saves the journal.
    pub fn open(context: Arc<Context>, name: &str, is_assigned: bool) -> Result<Region> {
        let Context { host, folder, space, table, .. } = &*context;
        let log = log_of(host, folder, &context.device, name);
        // A new folder would be in the way of a former region's that is away.
        if is_assigned || host.disk.list(&log.dir).is_err_and(|error| is_no_folder(&error)) {
            Region::make_folder(&context, name)?;
        }
        let findings = load_log(&log, &mut table.lock(), false, host.clock.unix_ms())?;
        let (last, has_left) = {
            let table = table.lock();
            (table.home(name).adds.last(), table.home(name).facts.has_left)
        };
        if last == 0 && is_assigned {
            // A kill may have come between making the folder and syncing its name.
            unless_read_only(host.disk.sync_dir(&folder.logs()))?;
        }
        let end = resume(&context, &log, findings, last)?;

        if has_left {
            if_writable(remove_replica(&context, name))?;
        }
        let has_replica =
            !context.is_plain && if_found(host.disk.list(&folder.replica(name))).ok() != Some(None);
        let needs_replica = is_assigned && !context.is_plain;
        let open_replica =
            || Ok(Replica::open(host.disk.clone(), &folder.replica(name), space.clone())?);
        let replica = (if has_replica { !has_left } else { needs_replica })
            .then(|| context.budget.retry_if_full(|| context.compute(open_replica)))
            .transpose()?;
        let held = replica.as_ref().and_then(|replica| replica.view().manifest);
        recover_receipts(&mut table.lock(), name, held);
        table.lock().home_mut(name).doubt_earlier_ends();

        let (index, flushed) = flush::open_index(&context, name)?;
        let captures = Captures {
            snapshot: index.snapshot(),
            originals: LoggedOriginals::new(log.clone(), space.clone()),
            flushed,
            memtable: Vec::new(),
            stale: Vec::new(),
            missing: Default::default(),
            is_behind: false,
            flusher: flush::Flusher::Add,
            is_busy: index.is_busy(),
            is_view_outdated: true,
        };
        let region = Region {
            name: log.region.clone(),
            log,
            replica: Mutex::new(replica),
            upkeep: Mutex::new(LogUpkeep::new()),
            flushing_add: Mutex::default(),
            index: Mutex::new(index),
            end: Mutex::new(end),
            synced: Condvar::new(),
            files: Default::default(),
            captures: Mutex::new(captures),
            records: Mutex::default(),
            admission: Mutex::default(),
            provisional_steps: Default::default(),
            context,
        };
        region.context.budget.downloads.note(region.context.folder.replica(name), Weak::new());
        match &mut *region.replica.lock() {
            Some(replica) => {
                region.context.budget.note_replica(&region.name, replica.size().live_bytes);
                region.show_replica(replica);
            }
            None => region.records.lock().are_needed = needs_replica,
        }
        region.recover_captures()?;
        Ok(region)
    }
}
