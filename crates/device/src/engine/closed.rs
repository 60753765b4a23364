//! Reading a closed device's folder without changing it.

use std::io::{self, Write};
use std::path::Path;

use cellsync_host::{Host, Lock};
use cellsync_protocol::{capture_id, check_name, exported_payload};
use serde::Serialize;

use super::open::{IDENTITY, lock, logged_regions, space_of};
use crate::context::Folder;
use crate::double_write::DoubleWriteFile;
use crate::files::if_found;
use crate::identity::Identity;
use crate::log::Original;
use crate::region::Region;
use crate::saved_state::{Access, StateFile};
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

/// The regions that have a log. One that the device has used and that lacks it is an error, since the
/// folder was copied without it, or its card is out.
fn regions_of(host: &Host, folder: &Folder, identity: &Identity) -> Result<Vec<String>> {
    for name in host.disk.list(&folder.all_indexes()).unwrap_or_default() {
        if check_name(&name).is_ok() && Region::lacks_log(host, folder, &identity.device, &name) {
            let (log, index) = (folder.logs().join(&name), folder.indexes(&name));
            return Err(Error::Damaged(format!(
                "{} is missing or empty. If its log is gone for good, remove {}",
                log.display(),
                index.display()
            )));
        }
    }
    logged_regions(host, folder, identity)
}

/// Reads everything, and describes each fault.
pub fn verify(host: &Host, dir: &Path) -> Result<Vec<String>> {
    let host = &host.read_only();
    let (_lock, identity, mut faults) = identify(host, dir)?;
    let Some(identity) = identity else { return Ok(faults) };
    let (space, folder) = (space_of(&identity.collection)?, Folder(dir.to_owned()));
    for name in regions_of(host, &folder, &identity)? {
        faults.extend(region::verify(host, &folder, &space, &identity.device, &name)?);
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
}

/// Writes each capture whose original the folder has, and which wasn't deleted, as a line of JSON.
pub fn export(host: &Host, dir: &Path, out: &mut dyn Write) -> Result<Exported> {
    let host = &host.read_only();
    let (_lock, identity, faults) = identify(host, dir)?;
    let identity = identity.ok_or(Error::Damaged(faults.join("; ")))?;
    let Identity { device, regions: assigned, .. } = &identity;
    let is_wiping = StateFile::open(host, dir)?.lock().access == Access::Wiping;
    let folder = Folder(dir.to_owned());
    let mut regions = regions_of(host, &folder, &identity)?;
    regions.sort_by_key(|name| assigned.first() != Some(name));
    let mut captures = 0;
    let mut write = |Original { key, payload, vector, .. }| {
        let id = capture_id(device, &key);
        let payload = (!payload.is_empty()).then(|| exported_payload(&payload));
        serde_json::to_writer(&mut *out, &Line { id, vector, payload }).map_err(io::Error::from)?;
        captures += 1;
        Ok(out.write_all(b"\n")?)
    };
    let damage = region::read_captures(host, &folder, device, &regions, is_wiping, &mut write)?;
    Ok(Exported { captures, damage })
}
