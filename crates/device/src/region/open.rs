//! Putting a region together from its files, whatever a crash has left of them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use cellsync_codec::Space;
use cellsync_host::Host;
use cellsync_index::Index;
use cellsync_protocol::{Manifest, StreamId};
use cellsync_replica::Replica;
use parking_lot::{Condvar, Mutex};

use super::recover::{Search, take_segments};
use super::trim::span_of;
use super::{Captures, READ_WRITES, Region, State, flush, trim::LogUpkeep, write::Writes};
use crate::context::{Context, Folder, REPLICA};
use crate::double_write::DoubleWriteFile;
use crate::files::{if_found, is_no_folder};
use crate::log::{Appender, Contents, Known, LEDGER, Log, Original, Stream};
use crate::table::{Ledger, Retry, Slot, WriteState, WriteTable};
use crate::{Error, Result};

/// Reads a log and its ledger, changing nothing. Damage is described in the contents.
fn load(
    log: &Log,
    thorough: bool,
    has_cloud: bool,
) -> Result<(WriteTable, Contents, DoubleWriteFile)> {
    let (file, stored) = DoubleWriteFile::open::<Ledger>(log.disk.clone(), &log.dir, LEDGER)?;
    let durable = stored.as_ref().map_or(0, Ledger::written);
    let are_forgotten =
        |numbers| stored.as_ref().is_some_and(|ledger| ledger.has_forgotten(numbers));
    let segments = stored.as_ref().map_or(&[][..], |ledger| &ledger.segments);
    let known = Known { durable, are_forgotten: &are_forgotten, segments };
    let mut slots = Vec::new();
    let mut contents = log.load(known, thorough, |line| slots.push(line.into()))?;
    let ledger = match stored {
        Some(ledger) => ledger,
        _ if slots.is_empty() => Ledger::default(),
        _ => {
            contents.damage.push(format!("the ledger of region {} is lost", log.region));
            let mut ledger = Ledger::default();
            ledger.offered = true;
            ledger
        }
    };
    let (mut table, mut missing) = WriteTable::new(slots, &contents, ledger);
    let (found, unproven) = Search::of(&table, Retry::All).run(log)?;
    take_segments(&mut contents.segments, &found, &table);
    table.take_back(&found, has_cloud);
    // A read that has failed once may have passed since.
    missing = missing.min(table.absent_of_ledger());
    table.take_ended();
    contents.returned = unproven;
    for (at, segment) in contents.segments.iter().enumerate() {
        // Its summary has stood in for it.
        if segment.has_summary
            && segment.fault.is_some()
            && !table.has_absent(&span_of(&contents.segments, at))
        {
            missing += table.within(span_of(&contents.segments, at)).len() as u64;
        }
    }
    if missing > 0 {
        let region = &log.region;
        contents
            .damage
            .push(format!("the capture log of region {region} has lost {missing} writes"));
    }
    Ok((table, contents, file))
}

fn log_of(host: &Host, folder: &Folder, device: &str, region: &str) -> Log {
    let dir = folder.logs().join(region);
    Log { disk: host.disk.clone(), dir, device: device.into(), region: region.into() }
}

fn index_names(host: &Host, folder: &Folder, region: &str) -> Result<Vec<String>> {
    Ok(if_found(host.disk.list(&folder.indexes(region)))?.unwrap_or_default())
}

fn describe_missing(region: &str) -> String {
    format!(
        "the capture log of region {region} was missing at an open, with any writes that it had"
    )
}

/// That report, if an open has made it. The log that it began shows no fault.
fn report_of_missing(table: &WriteTable, region: &str) -> Option<String> {
    let report = describe_missing(region);
    table.ledger().damage.iter().any(|(_, it)| *it == report).then_some(report)
}

/// Makes the names on the way to a new log durable. The app may have made the device's folder, and
/// a kill may have come between making any other and syncing it.
fn sync_parent_folders(host: &Host, folder: &Folder) -> Result<()> {
    host.disk.sync_dir(&folder.logs())?;
    host.disk.sync_dir(&folder.0)?;
    // This one isn't the device's, and a sandbox may hide it.
    _ = host.disk.sync_dir(&folder.0.join(".."));
    Ok(())
}

/// Removes a replica durably, so that it can't come back after the region is joined again.
pub(super) fn remove_replica(Context { host, folder, .. }: &Context, region: &str) -> Result<()> {
    host.disk.remove_dir_all(&folder.replica(region))?;
    if_found(host.disk.sync_dir(&folder.indexes(region)))?;
    Ok(())
}

/// Reads all of a region's files without changing them, and describes each fault.
pub fn verify(
    host: &Host,
    folder: &Folder,
    space: &Space,
    device: &str,
    region: &str,
) -> Result<Vec<String>> {
    let (table, Contents { mut damage, .. }, file) =
        load(&log_of(host, folder, device, region), true, true)?;
    damage.extend(file.damage().into_iter().chain(report_of_missing(&table, region)));
    for name in index_names(host, folder, region)? {
        let (disk, dir) = (host.disk.clone(), folder.indexes(region).join(&name));
        let faults = match &*name {
            REPLICA => Replica::verify(disk, &dir, space.clone())?,
            _ => Index::verify(disk, &dir, space.clone())?,
        };
        damage.extend(faults.iter().map(|fault| format!("index/{region}/{name}: {fault}")));
    }
    Ok(damage)
}

/// Passes each capture that wasn't deleted or overwritten to `visit`, or with `only_pending` those
/// that the cloud lacks. Of an id's captures in several `regions` it takes the latest, and the first
/// region's if that can't be told. It changes nothing, and describes what it couldn't read.
pub fn read_captures(
    host: &Host,
    folder: &Folder,
    device: &str,
    regions: &[String],
    only_pending: bool,
    visit: &mut dyn FnMut(Original) -> Result<()>,
) -> Result<Vec<String>> {
    let (mut logs, mut damage, mut latest) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (place, region) in regions.iter().enumerate() {
        let log = log_of(host, folder, device, region);
        let (mut table, Contents { damage: found, segments, .. }, _) = load(&log, true, true)?;
        // The cloud has made these deletes, whether or not their version was installed.
        table.apply_staged();
        if found.is_empty() && table.lacks_absent_captures() {
            damage.push(format!("some writes in the capture log of region {region} can't be read"));
        }
        damage.extend(found.into_iter().chain(report_of_missing(&table, region)));
        let is_wanted = |slot: &&Slot| match slot.state {
            _ if only_pending => table.is_pending(slot),
            _ if table.seems_expired(slot) => false,
            state => !matches!(
                state,
                WriteState::EndedByCloud | WriteState::Deleted | WriteState::Delete
            ),
        };
        for slot in table.after(0).iter().filter(is_wanted) {
            // A key can't be added anew while a capture that has it is pending or searched.
            let dated = (table.is_pending(slot), slot.is_live(), table.confirmed_at_ms(slot));
            let rank = (dated, Reverse(place), slot.number);
            latest.entry(slot.key).and_modify(|best| *best = rank.max(*best)).or_insert(rank);
        }
        logs.push((log, table, segments));
    }
    for (place, (region, (log, table, segments))) in regions.iter().zip(logs).enumerate() {
        let is_latest = |slot: &&Slot| {
            latest
                .get(&slot.key)
                .is_some_and(|&(_, at, number)| (at.0, number) == (place, slot.number))
        };
        for (position, segment) in segments.iter().enumerate() {
            let slots = table.within(span_of(&segments, position)).iter();
            let lines: Vec<_> = slots.filter(is_latest).map(Slot::line).collect();
            for chunk in lines.chunks(READ_WRITES) {
                for original in log.read(segment, chunk)? {
                    match original {
                        Ok(original) => visit(original)?,
                        Err(_) => damage
                            .push(format!("a capture in the log of region {region} is damaged")),
                    }
                }
            }
        }
    }
    Ok(damage)
}

/// Brings the table's receipts level with the manifest that the replica turns out to hold.
fn recover_receipts(table: &mut WriteTable, held: Option<Manifest>) {
    let version = held.as_ref().map(|manifest| manifest.version);
    if let Some(staged) = &table.ledger().staged {
        if held.map(|manifest| manifest.held()) == staged.from && version < Some(staged.through) {
            table.edit_ledger().staged = None;
        }
        if !table.apply_staged().is_empty() {
            table.edit_ledger().hidden_keys = None;
        }
    }
    if let Some(version) = version.filter(|&version| version > table.ledger().receipts_through)
        && !table.expects_receipts()
    {
        table.edit_ledger().receipts_through = version;
    }
    table.take_ended();
}

impl Region {
    /// Makes the folder of a region's log. A link that leads nowhere is refused, as the log may be
    /// on a card that is away.
    pub fn make_folder(Context { host, folder, .. }: &Context, name: &str) -> Result<()> {
        let dir = folder.logs().join(name);
        if host.disk.list(&dir).is_err_and(|error| is_no_folder(&error)) {
            // It is someone's file, so it is kept. No region has such a name.
            host.disk.rename(&dir, &folder.logs().join(format!("{name} (stray)")))?;
        }
        host.disk.create_dir_all(&dir).map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => Error::Damaged(format!("{} leads nowhere", dir.display())),
            _ => error.into(),
        })
    }

    /// Whether a region has been opened, and nothing of its log is there, as where a card is mounted.
    /// A log gets its first file before the region gets an index.
    pub fn lacks_log(host: &Host, folder: &Folder, device: &str, name: &str) -> bool {
        log_of(host, folder, device, name).is_blank().unwrap_or(false)
            && host.disk.list(&folder.indexes(name)).is_ok()
    }

    /// Opens a region, or creates it, and shows it to searches.
    pub fn open(context: Arc<Context>, name: &str, is_assigned: bool) -> Result<Region> {
        let Context { host, folder, space, .. } = &*context;
        let log = log_of(host, folder, &context.device, name);
        Region::make_folder(&context, name)?;
        let (mut table, mut contents, file) = load(&log, false, !context.is_plain)?;
        // A new ledger would bring back what the cloud has deleted.
        file.check_readable()?;
        // Whichever open first saved a write or the ledger has done this.
        if contents.segments.is_empty() && !file.copies_agree() {
            sync_parent_folders(host, folder)?;
            if Region::lacks_log(host, folder, &context.device, name) {
                contents.damage.push(describe_missing(name));
            } else {
                // Saving the ledger meets any lasting failure again.
                _ = context.reserve.retry_if_full(|| file.create());
            }
        }
        let stream = Stream { id: StreamId(host.random()), base: table.last() };
        let tail = context.reserve.retry_if_full(|| log.resume(&contents))?;
        let unproven = match context.reserve.retry_if_full(|| log.prove(&contents.unproven())) {
            // A file system that copies on write needs room for that.
            Err(Error::DiskFull) => Some(contents.unproven()),
            outcome => outcome.map(|()| None)?,
        };
        // Absent writes may be in a later file, which would cut off what was appended here.
        let tail = tail.filter(|tail| !table.has_absent(&(tail.segment.first..u64::MAX)));
        let appender = Appender::new(stream, tail);
        table.tick_closed(host.clock.unix_ms(), context.tuning.retention);
        contents.damage.into_iter().for_each(|damage| table.report_damage(damage));

        if table.ledger().has_left {
            remove_replica(&context, name)?;
        }
        let has_replica =
            !context.is_plain && if_found(host.disk.list(&folder.replica(name))).ok() != Some(None);
        let open_replica =
            || Ok(Replica::open(host.disk.clone(), &folder.replica(name), space.clone())?);
        let replica = (has_replica || (is_assigned && !context.is_plain))
            .then(|| context.reserve.retry_if_full(|| context.compute(open_replica)))
            .transpose()?;
        recover_receipts(&mut table, replica.as_ref().and_then(|replica| replica.view().manifest));

        let (index, flushed) = flush::open_index(&context, name, &table)?;
        let captures = Captures {
            snapshot: index.snapshot(),
            flushed,
            memtable: Vec::new(),
            stale: Vec::new(),
            missing: Vec::new(),
            is_behind: false,
            flusher: flush::Flusher::Add,
            is_busy: index.is_busy(),
        };
        let (segments, to_compact) = (contents.segments, Default::default());
        let state = State {
            last_at_open: table.last(),
            table,
            target_count: None,
            admission: Default::default(),
            in_flight: Default::default(),
            keep_captures: u64::MAX,
            segments,
            to_compact,
            captures,
            records: None,
            needs_records: false,
            told_awaited: 0,
            logged_again: 0,
        };
        let region = Region {
            name: log.region.clone(),
            log,
            files: Default::default(),
            writes: Mutex::new(Writes::new(appender, unproven)),
            synced: Condvar::new(),
            upkeep: Mutex::new(LogUpkeep::new(&context.host)),
            ledger: Mutex::new(file),
            flushing_add: Mutex::default(),
            index: Mutex::new(index),
            replica: Mutex::new(replica),
            state: Mutex::new(state),
            context,
        };
        region.replica.lock().iter().for_each(|replica| region.show_replica(replica));
        region.state().settle_written_off();
        region.recover_captures()?;
        region.save_ledger_if_room()?;
        if let Err(error) = region.read_again(Retry::All).and_then(|()| region.log_owed()) {
            tracing::warn!(%error, "writes that couldn't be read can't be recovered yet");
        }
        Ok(region)
    }
}
