//! A first download from a file.

use std::error::Error as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_host::{Advice, Disk};
use cellsync_index::is_cache_scarce;
use cellsync_replica::{Bundle, BundleHead, Provenance};
use pollster::block_on;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Core, Engine, status};
use crate::disk::Claim;
use crate::region::Region;
use crate::saved_state::Access;
use crate::table::{HomeFacts, Reread};
use crate::view::RegionView;
use crate::{Error, Result, Status, SyncOptions, Watcher};

impl Engine {
    /// Seeds from a file, as [`crate::Device::open`] does with [`crate::Options::seed`]. A failure
    /// stands only if the folder has never been used, and otherwise shows in `last_error`.
    pub fn seed_from(&self, disk: &dyn Disk, path: &Path, watcher: Option<&Watcher>) -> Result<()> {
        self.tolerate_seed(install_file(&self.core, disk, path, watcher, &CancellationToken::new()))
    }

    /// See [`crate::Device::seed_with`]. Syncs may run beside it.
    pub async fn seed_in_turn(
        &self,
        disk: Arc<dyn Disk>,
        path: PathBuf,
        options: SyncOptions,
    ) -> Result<Status> {
        let SyncOptions { timeout, cancel, watcher, .. } = options;
        let seeded = async {
            let (stick, file) = (disk.clone(), path.clone());
            let head = self.core.context.host.offload(move || open_file(&*stick, &file));
            let region = head.await?.0.region;
            self.install_in_turn(&region, disk, path, watcher).await
        };
        tokio::select! {
            biased;
            () = cancel.cancelled() => Err(Error::Cancelled),
            outcome = seeded => outcome.map(|()| self.status()),
            () = sleep(timeout.unwrap_or(Duration::MAX)) => Err(Error::Timeout { cause: None }),
        }
    }

    /// If a bundle is of a region that isn't the device's, the work of installing it once the device
    /// hears that it has been moved there. That comes before any download of the region.
    pub fn seed_after_move(
        &self,
        disk: Arc<dyn Disk>,
        path: PathBuf,
    ) -> Option<impl Future<Output = ()> + Send + use<>> {
        let (engine, region) = (self.clone(), open_file(&*disk, &path).ok()?.0.region);
        assigned(&self.core, &region).is_none().then_some(async move {
            loop {
                let moved = engine.core.reassigned.notified();
                if assigned(&engine.core, &region).is_some() {
                    break;
                }
                moved.await;
            }
            _ = engine.tolerate_seed(engine.install_in_turn(&region, disk, path, None).await);
        })
    }

    async fn install_in_turn(
        &self,
        region: &str,
        disk: Arc<dyn Disk>,
        path: PathBuf,
        watcher: Option<Watcher>,
    ) -> Result<()> {
        let install = move |core: &Core, stop: &CancellationToken| {
            if is_wiped(core) {
                let cause = "it was revoked, and the device has been wiped";
                return Err(Error::Unauthorized(cause.into()));
            }
            install_file(core, &*disk, &path, watcher.as_ref(), stop)
                .inspect(|()| *core.seed_error.lock() = None)
        };
        match &self.syncer {
            Some(syncer) => {
                Ok(syncer.seed(region, move |core, stop| Ok(install(core, stop)?)).await?)
            }
            None => {
                let stop = CancellationToken::new();
                let _stop_if_dropped = stop.clone().drop_guard();
                self.offload(move |core| install(core, &stop)).await
            }
        }
    }
}

fn is_wiped(core: &Core) -> bool {
    matches!(core.saved.lock().access, Access::Wiping | Access::Wiped)
}

fn assigned(core: &Core, name: &str) -> Option<Arc<Region>> {
    core.regions.load().assigned().iter().find(|region| *region.name == *name).cloned()
}

fn unusable(path: &Path, error: &dyn std::error::Error) -> Error {
    Error::Invalid(format!("the bundle {} is unusable: {error}", path.display()))
}

fn unsound(path: &Path, error: &cellsync_replica::Error) -> Error {
    unusable(path, error.source().unwrap_or(error))
}

/// Maps a bundle, and checks only its head.
fn open_file(disk: &dyn Disk, path: &Path) -> Result<(BundleHead, Bytes)> {
    let mapped = disk.open_to_read(path).and_then(|file| file.map(0..file.size()?));
    let bytes = mapped.map_err(|error| unusable(path, &error))?;
    Ok((BundleHead::of(&bytes).map_err(|error| unsound(path, &error))?, bytes))
}

fn install_file(
    core: &Core,
    disk: &dyn Disk,
    path: &Path,
    watcher: Option<&Watcher>,
    stop: &CancellationToken,
) -> Result<()> {
    let _seeding = core.seeding.lock();
    // Checking a whole bundle takes seconds, which an app that always names one would pay each time.
    let (BundleHead { collection, region, manifest }, bytes) = open_file(disk, path)?;
    let held = core.context.view.load().versions.get(&region).copied();
    if collection == core.context.collection && held >= Some(manifest.version) {
        return Ok(());
    }
    let size = bytes.len() as u64;
    let is_streamed =
        core.context.view.load().count() > 0 && is_cache_scarce(&*core.context.host.disk);
    let open =
        || Bundle::open_with(bytes.clone(), is_streamed).map_err(|error| unsound(path, &error));
    match block_on(seed(core, &open()?, watcher, stop)) {
        // The stick may have been pulled out since that check.
        Err(damage @ Error::Damaged(_)) => return open().and(Err(damage)),
        outcome => outcome?,
    }
    drop(bytes);
    // Now that nothing maps it, its pages can make way for the index's. The stick may be out by now.
    if let Ok(file) = disk.open_to_read(path) {
        file.advise(0..size, Advice::Passed);
    }
    Ok(())
}

/// Installs a bundle.
///
/// A region whose writes may have reached the cloud needs receipts that a bundle lacks: it is seeded
/// only if it has no version yet or an empty one, and claims one only after its next sync.
pub async fn seed(
    core: &Core,
    bundle: &Bundle,
    watcher: Option<&Watcher>,
    stop: &CancellationToken,
) -> Result<()> {
    if is_wiped(core) {
        return Ok(());
    }
    if bundle.collection() != &core.context.collection {
        return Err(Error::Mismatch("the bundle is of another collection".into()));
    }
    let Some(region) = &assigned(core, bundle.region()) else {
        let name = bundle.region();
        return Err(Error::Mismatch(format!(
            "the bundle is of region {name}, which is not this device's"
        )));
    };
    let version = bundle.step().target.version;
    let cursor = region.cursor()?;
    let held = cursor.manifest.as_ref().map(|manifest| manifest.held());
    let HomeFacts { receipts_through, installed, .. } = *region.state().home().facts;
    if held.is_some_and(|held| held.version >= version) {
        return Ok(());
    }
    // Its records couldn't be searched, and those of a download under way can.
    let shows_records =
        core.context.view.load().region(&region.name).is_some_and(RegionView::shows_records);
    if version < receipts_through && shows_records {
        return Ok(());
    }
    let shown = receipts_through.max(held.map_or(0, |held| held.version));
    // A restore may have been a drill on a copy. Only the device's own cloud can tell.
    let known = [held, installed.filter(|installed| installed.version == shown)];
    let is_foreign = |past: &Provenance| {
        (1..past.restored_at).contains(&shown)
            || known.into_iter().flatten().any(|held| past.excludes(version, held))
    };
    let seems_restored = shown > 0 && Provenance::is_jump(shown, version);
    if bundle.provenance().map_or(seems_restored, is_foreign) {
        return Err(Error::Mismatch(format!(
            "the bundle is of another history than the version {shown} that this device has had, \
             as after a restore from a backup: sync instead"
        )));
    }
    let has_receipts = receipts_through >= version || !needs_receipts(core, region, bundle);
    let target = &bundle.step().target;
    let starts_over = cursor.should_start_over(target) && region.forget_version(target.count)?;
    if !starts_over && !has_receipts && held.is_some() {
        return Ok(());
    }
    note_times(core, bundle);
    if let Some(origin) = bundle.origin() {
        core.context.table.lock().heard.edit().note_origin(bundle.region(), origin);
    }
    region.save_journal_if_room()?;
    if install_bundle(core, region, bundle, has_receipts, watcher, stop).await?.is_err() {
        // That try has found any damage in the replica, and thrown away what was staged.
        region.cursor()?;
        install_bundle(core, region, bundle, has_receipts, watcher, stop).await??;
    }
    if has_receipts && receipts_through < version && cloud_has_receipts(core, bundle) == Some(true)
    {
        // They tell a retry from a conflict, for the records that an earlier image of the tablet made.
        region.state().home_mut().reread(Reread::Due);
    }
    // Only the journal can tell later that the replica has gone back.
    region.save_journal_if_room()
}

/// Has the device's later writes beat those that the bundle shows.
fn note_times(core: &Core, bundle: &Bundle) {
    let highest = bundle.provenance().and_then(|past| past.highest_time_of(&core.context.device));
    // An add that is under way has its time, and isn't in the table yet.
    let _writing = core.writing.write();
    core.context.table.lock().note_bundle(highest, core.context.read_clocks());
}

/// Whether the cloud had any receipts for the device by the bundle's version, if the bundle says.
fn cloud_has_receipts(core: &Core, bundle: &Bundle) -> Option<bool> {
    bundle.provenance().map(|past| past.has_receipts_for(&core.context.device))
}

/// Whether any of the region's local writes may have reached the cloud. The device can't vouch that
/// none has, as its disk may be from a backup or have refused the note. So the bundle must.
fn needs_receipts(core: &Core, region: &Region, bundle: &Bundle) -> bool {
    let table = core.context.table.lock();
    table.expects_receipts(&region.name)
        && (table.may_have_uploaded(&region.name)
            || cloud_has_receipts(core, bundle) != Some(false))
}

/// Lets a failure to seed stop only the open of a folder that has never been used. An app may name
/// its bundle at every open, long after the stick has gone or the device has left that region.
pub fn tolerate(core: &Core, outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(error) if has_been_used(core) => {
            tracing::warn!("{error}");
            *core.seed_error.lock() = Some(error.to_string());
            Ok(())
        }
        outcome => outcome,
    }
}

/// Whether the folder has ever had a write, a record, a version or an answer from the cloud.
fn has_been_used(core: &Core) -> bool {
    let (regions, saved) = (core.regions.load(), core.saved.lock().clone());
    let table = core.context.table.lock();
    table.has_written()
        || table.homes().any(|(_, home)| home.facts.receipts_through > 0)
        || !regions.former().is_empty()
        || core.context.view.load().held_count() > 0
        || !saved.in_step_ms.is_empty()
        || saved.access != Access::Granted
}

async fn install_bundle(
    core: &Core,
    region: &Region,
    bundle: &Bundle,
    has_receipts: bool,
    watcher: Option<&Watcher>,
    stop: &CancellationToken,
) -> Result<cellsync_replica::Result<()>> {
    let may_go_on = || {
        if stop.is_cancelled() {
            Err(Error::Cancelled)
        } else {
            core.context.budget.admit(Claim::Download, 0)
        }
    };
    // Once it has begun, the next sync goes on with its comparison.
    may_go_on()?;
    let step = bundle.step();
    let download = region.begin_if_room(step.clone())??;
    let tell_watcher = || watcher.inspect(|watcher| watcher(status::progress(core)));
    tell_watcher();
    loop {
        may_go_on()?;
        let part = match region.next_part(&download, bundle).await {
            Ok(part) => part,
            Err(error @ cellsync_replica::Error::TooLarge(_)) => {
                region.abandon();
                return Err(error.into());
            }
            Err(error) => return Ok(Err(error)),
        };
        let is_last = part.is_last();
        let outcome = region.install_if_room(&step, part, has_receipts)?;
        tell_watcher();
        if is_last || outcome.is_err() {
            return Ok(outcome);
        }
    }
}
