//! A device with no threads of its own.

mod open;
mod seed;
mod status;
mod upkeep;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cellsync_codec::Key;
use cellsync_host::Lock;
use cellsync_protocol::Collection;
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) use status::Activity;

use crate::context::Context;
use crate::double_write::DoubleWriteFile;
use crate::identity::Identity;
use crate::region::Region;
use crate::sync::Cloud;
use crate::{Found, Record, Result, Search};

/// All of a [`crate::Device`] but its threads, for a simulator or an app with its own runtime.
///
/// Its plain calls block on the disk. Its futures need a tokio runtime, and may be dropped at any
/// await. Clones share one device, and dropping the last is as safe as a crash.
#[derive(Clone, Debug)]
pub struct Engine(pub(crate) Arc<Inner>);

#[derive(Debug)]
pub(crate) struct Inner {
    pub context: Arc<Context>,
    pub regions: ArcSwap<Regions>,
    /// None without a token or a URL.
    pub cloud: Option<Cloud>,
    identity: Mutex<(DoubleWriteFile, Identity)>,
    /// What is going wrong now, by activity and region.
    troubles: Mutex<BTreeMap<(Activity, Arc<str>), String>>,
    /// How many of the stored parts this pass has checked.
    scrubbed_parts: Mutex<usize>,
    _lock: Lock,
}

#[derive(Debug)]
pub(crate) struct Regions {
    /// The assigned ones come first, and the device writes to the very first.
    pub all: Vec<Arc<Region>>,
    assigned: usize,
}

impl Regions {
    pub fn assigned(&self) -> &[Arc<Region>] {
        &self.all[..self.assigned]
    }

    /// Those that the device once had.
    pub fn former(&self) -> &[Arc<Region>] {
        &self.all[self.assigned..]
    }
}

impl Engine {
    /// The settings of the vectors that it holds.
    pub fn collection(&self) -> &Collection {
        &self.0.context.collection
    }

    /// See [`crate::Device::search_with`].
    pub fn search(&self, search: Search<'_>) -> Result<Found> {
        let (started, context) = (Instant::now(), &self.0.context);
        let found = context.view.load().search(&context.space, &context.device, search)?;
        Ok(Found { took_us: started.elapsed().as_micros() as u64, ..found })
    }

    /// See [`crate::Device::get`].
    pub fn get(&self, id: &str) -> Result<Option<Record>> {
        let view = self.0.context.view.load();
        for region in &self.0.regions.load().all {
            if let Some(record) = view.region(&region.name).and_then(|region| region.get(id)) {
                let number = region.state().table.capture(Key::of(id)).map(|slot| slot.number);
                let original = number.map(|number| region.read_one(number)).transpose()?.flatten();
                return Ok(Some(Record {
                    vector: original.map(|original| original.vector),
                    ..record
                }));
            }
        }
        Ok(None)
    }

    /// Takes the cloud's word on which regions are the device's.
    pub(crate) fn assign(&self, names: &[String]) -> Result<()> {
        let Inner { context, regions, identity, .. } = &*self.0;
        let (file, identity) = &mut *identity.lock();
        let mut assigned = identity.clone();
        assigned.regions = names.to_vec();
        context.reserve.insist(|| file.save(&assigned))?;
        *identity = assigned;
        let mut all = regions.load().all.clone();
        let joined = names.iter().try_for_each(|name| {
            match all.iter().find(|region| *region.name == **name) {
                Some(region) => region.join(),
                None => Region::open(context.clone(), name, true).map(|new| all.push(new.into())),
            }
        });
        // Opening shows a region to searches, and nothing would ever finish or leave it.
        let is_kept = |name: &str| regions.load().all.iter().any(|region| &*region.name == name);
        joined.inspect_err(|_| context.view.retain(is_kept))?;
        let rank = |region: &Arc<Region>| names.iter().position(|name| **name == *region.name);
        all.sort_by_key(|region| rank(region).unwrap_or(usize::MAX));
        all[names.len()..].iter().for_each(|former| self.report(Activity::Download, former, None));
        regions.store(Arc::new(Regions { all, assigned: names.len() }));
        Ok(())
    }

    /// Runs blocking work off the async runtime. It finishes even if the future is dropped.
    pub(crate) async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Engine) -> T + Send + 'static,
    ) -> T {
        let engine = self.clone();
        self.0.context.host.offload(move || work(&engine)).await
    }
}
