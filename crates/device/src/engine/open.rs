//! Opening a device's folder.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cellsync_codec::Space;
use cellsync_host::files::sync_outer_dir;
use cellsync_host::{Host, Lock};
use cellsync_protocol::{Collection, StreamId, Token};
use cellsync_sync::Regions;
use parking_lot::{Mutex, RwLock};
use rayon::ThreadPool;
use xxhash_rust::xxh3::xxh3_64;

use super::first_journal;
use super::recall::{Recalled, recall};
use super::upkeep::TableUpkeep;
use super::{Core, wipe};
use crate::context::{Context, Folder};
use crate::disk::DeviceDisk;
use crate::disk::DiskBudget;
use crate::double_write::DoubleWriteFile;
use crate::file_folder::Files;
use crate::files::{if_found, if_writable};
use crate::identity::Identity;
use crate::journal::Journal;
use crate::log::Stream;
use crate::region::{Region, log_of};
use crate::saved_state::StateFile;
use crate::stopwatch::SteadyClock;
use crate::{Error, Options, Result, upgrade};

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

/// Durably makes the folder of the journal, and its first file. The app may have made the device's
/// folder, and a kill may have come between making any other and syncing it.
fn make_captures_folder(
    host: &Host,
    folder: &Folder,
    budget: &DiskBudget,
    journal: &Journal,
) -> Result<()> {
    let make = || {
        sync_outer_dir(&*host.disk, &folder.0.join(".."))?;
        host.disk.create_dir_all(&folder.logs())?;
        host.disk.sync_dir(&folder.0)?;
        journal.create()
    };
    // Searches can't wait for room, and no add is taken without it.
    if_writable(budget.retry_if_full(make))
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
    let (_lock, folder) = (lock(&host, dir)?, Folder::read(&*host.disk, dir)?);
    let (mut file, stored) = DoubleWriteFile::open(host.disk.clone(), dir, IDENTITY)?;
    file.check_readable()?;
    let (space, identity) = resolve(stored.clone())?;
    let (margin, dim) = (options.tuning.reserve_bytes, identity.collection.dim);
    let budget = DiskBudget::open(host.disk.clone(), dir, margin, dim)?;
    let saved = StateFile::open(&host, dir)?;
    let has_new_token = stored.as_ref().is_some_and(|stored| stored.token != identity.token);
    if has_new_token {
        saved.note_new_token(&budget)?;
    }
    let Recalled { journal, mut table, regions: names, is_new, is_rebuilt, is_converted, .. } =
        recall(&host, &folder, &identity, false)?;
    // An earlier release refuses the identity as this one saves it, and so leaves the journal alone.
    if stored.as_ref() != Some(&identity) || !file.copies_agree() || is_converted {
        match budget.retry_if_full(|| file.save(&identity)) {
            // A second copy or a new token's regions can wait for room, and searches can't.
            // But the copy that was read may be all that a failed open left, and never synced.
            Err(error) if error.is_unwritable() && stored.is_some() => file.make_durable()?,
            outcome => outcome?,
        }
    }

    if is_new {
        make_captures_folder(&host, &folder, &budget, &journal)?;
    }
    table.age_closed(host.clock.unix_ms(), options.tuning.retention);
    // A new token may name another first region.
    for known in stored.iter().chain([&identity]) {
        table.add_write_region(&known.regions[0]);
    }
    saved.old_write_regions.iter().for_each(|region| table.add_write_region(region));
    let delete_stream = Stream { id: StreamId(host.random()), base: table.last_delete() };
    let open_name = xxh3_64(&delete_stream.id.0);
    let can_flush = host.disk.can_flush(dir);
    if !can_flush {
        tracing::warn!("the disk is mounted without flushes, so a power loss may undo saved adds");
    }
    let plain_disk = host.disk.clone();
    let disk = Arc::new(DeviceDisk::new(host.disk.clone(), folder.all_indexes()));
    let context = Arc::new(Context {
        can_flush,
        steady_clock: SteadyClock::start(&host, open_name),
        host: Host { disk, ..host },
        folder,
        tuning: options.tuning.clone(),
        collection: identity.collection.clone(),
        space,
        device: identity.device.clone(),
        is_plain: identity.is_plain(),
        journal: journal.into(),
        table: table.into(),
        view: Default::default(),
        budget,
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
    let all: Vec<_> = names.iter().enumerate().map(open).collect::<Result<_>>()?;
    let files = Arc::new(Files::open(context.clone(), plain_disk, options.file_cache_bytes));
    context.budget.govern(&files);
    let core = Core {
        files,
        table_upkeep: Mutex::new(TableUpkeep::new(&context.host)),
        context,
        regions: ArcSwap::from_pointee(Regions::new(all, assigned)),
        identity: Mutex::new((file, identity)),
        saved,
        writing: RwLock::default(),
        delete_stream: Mutex::new(delete_stream),
        confirming: Mutex::default(),
        told_awaited: Mutex::default(),
        reassigned: Default::default(),
        seeding: Mutex::default(),
        seed_error: Mutex::default(),
        upkeep_errors: Mutex::default(),
        wipe_error: Mutex::default(),
        has_wiped: Mutex::default(),
        _lock,
    };
    core.context.table.lock().finish_open(open_name, core.context.read_clocks(), is_rebuilt);
    core.show_former();
    core.show_news();
    core.measure_captures();
    if is_converted || is_rebuilt {
        if_writable(first_journal::make_room(&core))?;
    }
    core.regions.load().all[0].save_journal_if_room()?;
    if core.context.journal.lock().is_on_disk() {
        for name in &names {
            let Context { host, folder, device, .. } = &*core.context;
            // What won't go only takes space.
            _ = upgrade::remove_old_files(&log_of(host, folder, device, name));
        }
    }
    wipe::erase_discarded(&core);
    match wipe::resume(&core) {
        // Searches already find nothing that it erases, and upkeep tries again.
        Err(error) => tracing::warn!(%error, "the wipe can't be finished yet"),
        Ok(()) if has_new_token => core.saved.note_new_token(&core.context.budget)?,
        Ok(()) => {}
    }
    Ok(core)
}
