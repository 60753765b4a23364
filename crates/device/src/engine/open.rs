//! Opening a device's folder.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cellsync_codec::Space;
use cellsync_host::{Host, Lock};
use cellsync_protocol::{Collection, Token, check_name};
use cellsync_sync::Regions;
use parking_lot::{Mutex, RwLock};
use rayon::ThreadPool;

use super::{Core, handover, wipe};
use crate::context::{Context, Folder};
use crate::double_write::DoubleWriteFile;
use crate::files::{if_found, is_no_folder};
use crate::identity::Identity;
use crate::index_folders::ReplacingDisk;
use crate::log::Log;
use crate::postponed::PostponingDisk;
use crate::region::Region;
use crate::reserve::DiskReserve;
use crate::saved_state::StateFile;
use crate::stopwatch::Stopwatch;
use crate::{Error, Options, Result};

pub const IDENTITY: &str = "identity";

pub fn lock(host: &Host, dir: &Path) -> Result<Lock> {
    host.disk.lock(dir).map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => Error::InUse(dir.to_owned()),
        _ => error.into(),
    })
}

pub fn space_of(collection: &Collection) -> Result<Space> {
    collection.space().map_err(|error| Error::Invalid(error.to_string()))
}

/// The regions that have a log.
pub fn logged_regions(host: &Host, folder: &Folder, identity: &Identity) -> Result<Vec<String>> {
    let names = if_found(host.disk.list(&folder.logs()))?.unwrap_or_default();
    let is_stray = |name: &str| match host.disk.list(&folder.logs().join(name)) {
        // A link that leads nowhere may be a log on a card that is out.
        Err(error) if error.kind() == ErrorKind::NotFound => !was_opened(host, folder, name),
        Err(error) => is_no_folder(&error),
        Ok(_) => is_copy(host, folder, identity, name),
    };
    Ok(names.into_iter().filter(|name| check_name(name).is_ok() && !is_stray(name)).collect())
}

/// Whether this is someone's copy of another region's log. In doubt it is not, as it may have unsent writes.
fn is_copy(host: &Host, folder: &Folder, identity: &Identity, name: &str) -> bool {
    let (disk, dir) = (host.disk.clone(), folder.logs().join(name));
    let log = Log { disk, dir, device: identity.device.clone(), region: name.into() };
    let is_copy = identity.regions.iter().all(|assigned| assigned != name)
        && log.is_copy().unwrap_or(false)
        && !was_first(host, folder, name);
    if is_copy {
        tracing::warn!("{} is a copy of another region's log, and is not used", log.dir.display());
    }
    is_copy
}

/// Whether the folder shows, apart from a log, that it has had this region.
fn was_opened(host: &Host, folder: &Folder, name: &str) -> bool {
    host.disk.list(&folder.indexes(name)).is_ok() || was_first(host, folder, name)
}

fn was_first(host: &Host, folder: &Folder, name: &str) -> bool {
    StateFile::open(&host.read_only(), &folder.0).is_ok_and(|saved| {
        let first = &saved.lock().first_region;
        first.name == name || first.earlier.contains(name)
    })
}

/// Opens a device's folder, or creates it.
pub fn open(
    host: Host,
    dir: &Path,
    token: Option<&Token>,
    options: &Options,
    pool: Option<ThreadPool>,
) -> Result<Core> {
    // The app may change its working directory.
    let dir = &std::path::absolute(dir)?;
    let resolve = |stored| {
        let identity = Identity::resolve(stored, token, options, host.clock.unix_ms())?;
        Ok::<_, Error>((space_of(&identity.collection)?, identity))
    };
    if if_found(host.disk.list(dir))?.is_none() {
        // Bad options leave no folder behind.
        resolve(None)?;
        host.disk.create_dir_all(dir)?;
    }
    let (_lock, folder) = (lock(&host, dir)?, Folder(dir.to_owned()));
    let (mut file, stored) = DoubleWriteFile::open(host.disk.clone(), dir, IDENTITY)?;
    file.check_readable()?;
    let (space, identity) = resolve(stored.clone())?;
    let reserve = DiskReserve::open(host.disk.clone(), dir, options.tuning.reserve_bytes)?;
    let saved = StateFile::open(&host, dir)?;
    if saved.lock().first_region.name.is_empty() {
        saved.lock().first_region.name = stored.as_ref().unwrap_or(&identity).regions[0].clone();
        // Upkeep tries again.
        _ = saved.save_if_due();
    }
    let has_new_token = stored.as_ref().is_some_and(|stored| stored.token != identity.token);
    if has_new_token {
        saved.note_new_token(&reserve)?;
    }
    if stored.as_ref() != Some(&identity) || !file.copies_agree() {
        match reserve.retry_if_full(|| file.save(&identity)) {
            // A second copy or a new token's regions can wait for room, and searches can't.
            // But the copy that was read may be all that a failed open left, and never synced.
            Err(Error::DiskFull) if stored.is_some() => file.make_durable()?,
            outcome => outcome?,
        }
    }

    let mut names = logged_regions(&host, &folder, &identity)?;
    names.retain(|name| !identity.regions.contains(name));
    names.splice(0..0, identity.regions.iter().cloned());
    let can_flush = host.disk.can_flush(dir);
    if !can_flush {
        tracing::warn!("the disk is mounted without flushes, so a power loss may undo saved adds");
    }
    let disk = Arc::new(ReplacingDisk::new(host.disk.clone(), folder.all_indexes()));
    let context = Arc::new(Context {
        can_flush,
        host: Host { disk: Arc::new(PostponingDisk::new(disk)), ..host },
        folder,
        tuning: options.tuning.clone(),
        collection: identity.collection.clone(),
        space,
        device: identity.device.clone(),
        is_plain: identity.is_plain(),
        view: Default::default(),
        reserve,
        pool: pool.map(Arc::new).into(),
        wide_pool: Default::default(),
        has_computed: Default::default(),
        upkeep_is_due: Default::default(),
        upload_is_due: Default::default(),
    });
    let assigned = identity.regions.len();
    let open = |(i, name): (usize, &String)| {
        Region::open(context.clone(), name, i < assigned).map(Arc::new)
    };
    let all = names.iter().enumerate().map(open).collect::<Result<_>>()?;
    let core = Core {
        stopwatch: Mutex::new(Stopwatch::start(&context.host)),
        context,
        regions: ArcSwap::from_pointee(Regions::new(all, assigned)),
        identity: Mutex::new((file, identity)),
        saved,
        writing: RwLock::default(),
        hiding: Mutex::default(),
        repeats: Default::default(),
        seed_error: Mutex::default(),
        upkeep_errors: Mutex::default(),
        failed_add: Mutex::default(),
        wipe_error: Mutex::default(),
        has_wiped: Mutex::default(),
        _lock,
    };
    wipe::erase_discarded(&core);
    if let Err(error) = handover::hand_over(&core) {
        tracing::warn!(%error, "recent deletes can't be made in the new region until a sync");
    }
    match wipe::resume(&core) {
        // Searches already find nothing that it erases, and upkeep tries again.
        Err(error) => tracing::warn!(%error, "the wipe can't be finished yet"),
        Ok(()) if has_new_token => core.saved.note_new_token(&core.context.reserve)?,
        Ok(()) => {}
    }
    Ok(core)
}
