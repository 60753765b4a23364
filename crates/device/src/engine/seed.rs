//! A first download from a file.

use cellsync_codec::Key;
use cellsync_protocol::split_capture_id;
use cellsync_replica::Bundle;

use super::{Core, status};
use crate::region::Region;
use crate::saved_state::Access;
use crate::{Error, Result, Watcher};

/// Installs a bundle.
///
/// A region whose writes may have reached the cloud needs receipts that a bundle lacks: it is seeded
/// only if it has no version yet, and claims one only after its next sync.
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
    let version = Some(bundle.step().target.version);
    let held = region.cursor()?.manifest.map(|manifest| manifest.version);
    // The replica may have been lost since a newer bundle, whose deletes were acknowledged.
    let seeded = region.state().table.ledger().seeded;
    if held >= version || seeded > version {
        return Ok(());
    }
    if needs_receipts(core, region, bundle)? {
        return if held.is_none() {
            install_or_repair(core, region, bundle, watcher).await
        } else {
            Ok(())
        };
    }
    let outcome = match region.set_seeded_version(version) {
        Ok(()) => install_or_repair(core, region, bundle, watcher).await,
        failure => failure,
    };
    outcome.inspect_err(|_| _ = region.set_seeded_version(seeded))
}

/// Whether any of the region's local writes may have reached the cloud. A disk from a backup may
/// not know, and then only one of their ids in the bundle can show it.
fn needs_receipts(core: &Core, region: &Region, bundle: &Bundle) -> Result<bool> {
    let state = region.state();
    let (has_writes, ledger) = (state.table.expects_receipts(), state.table.ledger());
    let has_uploaded = ledger.offered || ledger.confirmed > 0;
    drop(state);
    let is_written = |id: &str| {
        split_capture_id(id).is_some_and(|(owner, _)| owner == core.context.device)
            && region.state().table.newest(Key::of(id)).is_some()
    };
    Ok(has_writes && (has_uploaded || bundle.has_id(is_written)?))
}

async fn install_or_repair(
    core: &Core,
    region: &Region,
    bundle: &Bundle,
    watcher: Option<&Watcher>,
) -> Result<()> {
    if install_bundle(core, region, bundle, watcher).await?.is_err() {
        // The replica, or what an earlier try staged, may have damage that nothing has found yet.
        while !region.scrub_replica(u64::MAX)? {}
        install_bundle(core, region, bundle, watcher).await??;
    }
    Ok(())
}

async fn install_bundle(
    core: &Core,
    region: &Region,
    bundle: &Bundle,
    watcher: Option<&Watcher>,
) -> Result<cellsync_replica::Result<()>> {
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
        let outcome = region.install(&step, part, false)?;
        tell_watcher();
        if is_last || outcome.is_err() {
            return Ok(outcome);
        }
    }
}
