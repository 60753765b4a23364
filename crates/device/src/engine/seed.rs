//! A first download from a file.

use std::error::Error as _;
use std::path::Path;

use cellsync_host::{Advice, Disk};
use cellsync_replica::{Bundle, BundleHead, Provenance};
use pollster::block_on;

use super::{Core, Engine, status};
use crate::region::Region;
use crate::saved_state::Access;
use crate::table::{HomeFacts, Reread};
use crate::view::RegionView;
use crate::{Error, Result, Watcher};

impl Engine {
    /// Seeds from a file, as [`crate::Device::open`] does with [`crate::Options::seed`]. A failure
    /// stands only if the folder has never been used, and otherwise shows in `last_error`.
    pub fn seed_from(&self, disk: &dyn Disk, path: &Path, watcher: Option<&Watcher>) -> Result<()> {
        self.tolerate_seed(self.install_file(disk, path, watcher))
    }

    fn install_file(&self, disk: &dyn Disk, path: &Path, watcher: Option<&Watcher>) -> Result<()> {
        let unusable = |error: &dyn std::error::Error| {
            Error::Invalid(format!("the bundle {} is unusable: {error}", path.display()))
        };
        let file = disk.open_to_read(path).map_err(|error| unusable(&error))?;
        let bytes =
            file.size().and_then(|size| file.map(0..size)).map_err(|error| unusable(&error))?;
        let unsound = |error: cellsync_replica::Error| unusable(error.source().unwrap_or(&error));
        // Checking a whole bundle takes seconds, which an app that always names one would pay each time.
        let BundleHead { collection, region, manifest } =
            BundleHead::of(&bytes).map_err(unsound)?;
        let held = self.status().versions.get(&region).copied();
        if collection == *self.collection() && held >= Some(manifest.version) {
            return Ok(());
        }
        let size = bytes.len() as u64;
        block_on(self.seed_watched(&Bundle::open(bytes).map_err(unsound)?, watcher))?;
        drop(file);
        // Now that nothing maps it, its pages can make way for the index's. The stick may be out by now.
        if let Ok(file) = disk.open_to_read(path) {
            file.advise(0..size, Advice::Passed);
        }
        Ok(())
    }
}

/// Installs a bundle.
///
/// A region whose writes may have reached the cloud needs receipts that a bundle lacks: it is seeded
/// only if it has no version yet or an empty one, and claims one only after its next sync.
pub async fn seed(core: &Core, bundle: &Bundle, watcher: Option<&Watcher>) -> Result<()> {
    if matches!(core.saved.lock().access, Access::Wiping | Access::Wiped) {
        return Ok(());
    }
    if bundle.collection() != &core.context.collection {
        return Err(Error::Mismatch("the bundle is of another collection".into()));
    }
    let regions = core.regions.load_full();
    let Some(region) = regions.assigned().iter().find(|region| *region.name == *bundle.region())
    else {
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
    if install_bundle(core, region, bundle, has_receipts, watcher).await?.is_err() {
        // That try has found any damage in the replica, and thrown away what was staged.
        region.cursor()?;
        install_bundle(core, region, bundle, has_receipts, watcher).await??;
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
        || core.context.view.load().count() > 0
        || !saved.in_step_ms.is_empty()
        || saved.access != Access::Granted
}

async fn install_bundle(
    core: &Core,
    region: &Region,
    bundle: &Bundle,
    has_receipts: bool,
    watcher: Option<&Watcher>,
) -> Result<cellsync_replica::Result<()>> {
    // Once it has begun, the next sync goes on with its comparison.
    core.context.reserve.admit(0)?;
    let step = bundle.step();
    let mut download = region.begin(step.clone())?;
    let tell_watcher = || watcher.inspect(|watcher| watcher(status::progress(core)));
    tell_watcher();
    loop {
        core.context.reserve.admit(0)?;
        let part = match download.next(bundle).await {
            Ok(part) => part,
            Err(error) => return Ok(Err(error)),
        };
        let is_last = part.is_last();
        let outcome = region.install(&step, part, has_receipts)?;
        tell_watcher();
        if is_last || outcome.is_err() {
            return Ok(outcome);
        }
    }
}
