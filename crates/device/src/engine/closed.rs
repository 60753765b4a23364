//! Reading a closed device's folder without changing it.

use std::io::{self, Write};
use std::path::Path;

use cellsync_host::{Host, Lock};
use cellsync_index::Index;
use cellsync_protocol::{capture_id, exported_payload};
use cellsync_replica::Replica;
use serde::Serialize;

use super::open::{IDENTITY, lock, space_of};
use super::recall::{Recalled, recall};
use crate::context::{Folder, REPLICA};
use crate::double_write::DoubleWriteFile;
use crate::files::if_found;
use crate::identity::Identity;
use crate::log::{Log, Original, Place};
use crate::region::{READ_WRITES, log_of};
use crate::saved_state::{Access, StateFile};
use crate::table::WriteState::{EndedByCloud, Replaced};
use crate::table::{Slot, Table};
use crate::{Error, Exported, Result, region};

/// Locks a folder, and reads its identity. With none, the faults say why.
fn identify(host: &Host, dir: &Path) -> Result<(Lock, Option<Identity>, Vec<String>)> {
    let foreign = || Error::Invalid(format!("{} is not a device's folder", dir.display()));
    if_found(host.disk.list(dir))?.ok_or_else(foreign)?;
    let lock = lock(host, dir)?;
    match DoubleWriteFile::open(host.disk.clone(), dir, IDENTITY)? {
        (file, None) if file.damage().is_none() => Err(foreign()),
        (file, identity) => Ok((lock, identity, Vec::from_iter(file.damage()))),
    }
}

/// Reads the journal and all the logs, and describes their faults. A region that the device has used
/// and that lacks its log is an error, since the folder was copied without it, or its card is out.
fn read_table(
    host: &Host,
    folder: &Folder,
    identity: &Identity,
) -> Result<(Table, Vec<Log>, Vec<String>)> {
    let Recalled { mut table, regions, is_new, is_converted, mut damage, .. } =
        recall(host, folder, identity, true)?;
    let mut logs = Vec::new();
    for name in &regions {
        let log = log_of(host, folder, &identity.device, name);
        let had_files = (is_new && !is_converted) || !table.home(name).segments().is_empty();
        let listed = host.disk.list(&folder.logs()).unwrap_or_default();
        let is_named = listed.iter().any(|listed| log.dir.ends_with(listed));
        if is_named && if_found(host.disk.list(&log.dir))?.is_none() {
            return Err(Error::Damaged(format!("{} leads nowhere", log.dir.display())));
        }
        if had_files && log.list()?.is_empty() && host.disk.list(&folder.indexes(name)).is_ok() {
            return Err(Error::Damaged(format!(
                "{} is missing or empty. If its log is gone for good, remove {}",
                log.dir.display(),
                folder.indexes(name).display()
            )));
        }
        damage.extend(region::load_log(&log, &mut table, true, 0)?.damage);
        logs.push(log);
    }
    damage.extend(table.outages());
    Ok((table, logs, damage))
}

/// Reads everything, and describes each fault.
pub fn verify(host: &Host, dir: &Path) -> Result<Vec<String>> {
    let host = &host.read_only();
    let (_lock, identity, mut faults) = identify(host, dir)?;
    let Some(identity) = identity else { return Ok(faults) };
    let (space, folder) = (space_of(&identity.collection)?, Folder::read(&*host.disk, dir)?);
    let (table, logs, damage) = read_table(host, &folder, &identity)?;
    faults.extend(damage);
    for Log { region, .. } in logs {
        if let count @ 1.. = table.home(&region).unproven_adds() {
            faults.push(format!(
                "a release before 0.2.0 has forgotten {count} captures that the log of region \
                 {region} still has. They pass for uploaded and expired, but may be unsent if that \
                 release once reported lost writes"
            ));
        }
        for name in if_found(host.disk.list(&folder.indexes(&region)))?.unwrap_or_default() {
            let (disk, dir) = (host.disk.clone(), folder.indexes(&region).join(&name));
            let found = match &*name {
                REPLICA => Replica::verify(disk, &dir, space.clone())?,
                _ => Index::verify(disk, &dir, space.clone())?,
            };
            faults.extend(found.iter().map(|fault| format!("index/{region}/{name}: {fault}")));
        }
    }
    Ok(faults)
}

/// A capture, as `cellsync import` reads it.
#[derive(Serialize)]
struct Line {
    id: String,
    vector: Vec<f32>,
    #[serde(with = "crate::answers::json_text")]
    payload: Option<String>,
    /// The feed's field, by which an import tells a capture from a record. It is null, as only the
    /// cloud knows when it logged a capture.
    time: (),
}

/// Writes each capture whose original the folder has, and which wasn't deleted, as a line of JSON.
pub fn export(host: &Host, dir: &Path, out: &mut dyn Write) -> Result<Exported> {
    let host = &host.read_only();
    let (_lock, identity, faults) = identify(host, dir)?;
    let identity = identity.ok_or(Error::Damaged(faults.join("; ")))?;
    let is_wiping = StateFile::open(host, dir)?.lock().access == Access::Wiping;
    let (mut table, logs, mut damage) =
        read_table(host, &Folder::read(&*host.disk, dir)?, &identity)?;
    let mut captures = 0;
    // The cloud has made these deletes, whether or not their version was installed.
    logs.iter().for_each(|log| table.apply_staged(&log.region));
    let has_ended = |slot: &Slot| matches!(slot.state, EndedByCloud | Replaced);
    // An import takes each id once, so of two regions' captures with one key the later is written.
    let is_followed = |slot: &Slot| {
        let mut others = table.homes().filter_map(|(_, home)| {
            // An earlier release's times don't compare with another region's.
            home.adds.newest(slot.key).filter(|it| it.number > home.facts.converted_through)
        });
        others.any(|other| other.time > slot.time && !other.is_expired && !has_ended(other))
    };
    for log in &logs {
        let home = table.home(&log.region);
        let is_wanted = |(number, location): &Place| {
            !home.adds.slot(*number).is_some_and(|slot| has_ended(slot) || is_followed(slot))
                // The scan has described these, unless compaction has left them out.
                && (home.adds.fault(*number).is_none() || location.bytes() == 0)
                && !(is_wiping && home.adds.is_confirmed(*number))
        };
        for &segment in home.segments().keys() {
            let places = Vec::from_iter(home.places_in(segment).filter(is_wanted));
            for places in places.chunks(READ_WRITES) {
                for original in log.read(segment, places, true)? {
                    let Ok(original) = original else {
                        let region = &log.region;
                        damage.push(format!("a capture in the log of region {region} is damaged"));
                        continue;
                    };
                    write_line(&identity.device, original, out)?;
                    captures += 1;
                }
            }
        }
    }
    Ok(Exported { captures, damage })
}

fn write_line(device: &str, original: Original, out: &mut dyn Write) -> io::Result<()> {
    let Original { key, payload, vector } = original;
    let payload = (!payload.is_empty()).then(|| exported_payload(&payload));
    let line = Line { id: capture_id(device, &key), vector, payload, time: () };
    serde_json::to_writer(&mut *out, &line)?;
    out.write_all(b"\n")
}
