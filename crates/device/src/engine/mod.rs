//! A device with no threads of its own.

mod seed;
mod upkeep;
mod writes;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cellsync_codec::{Key, Space};
use cellsync_host::{Host, Lock};
use cellsync_protocol::{Collection, Token, check_name};
use parking_lot::Mutex;
use rayon::ThreadPool;
use tokio::time::Instant;

use crate::context::{Context, Folder};
use crate::identity::Identity;
use crate::region::{self, Region};
use crate::room::Room;
use crate::sealed::if_found;
use crate::sync::Cloud;
use crate::twins::Twins;
use crate::{Error, Found, Options, Record, Refused, Result, Search, Status, Transport};

const IDENTITY: &str = "identity";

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
    identity: Mutex<(Twins, Identity)>,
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

/// Background work that can go wrong, the most telling first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Activity {
    Download,
    Upload,
    Upkeep,
}

fn lock(host: &Host, dir: &Path) -> Result<Lock> {
    host.disk.lock(dir).map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => Error::InUse(dir.to_owned()),
        _ => error.into(),
    })
}

fn space_of(collection: &Collection) -> Result<Space> {
    collection.space().map_err(|error| Error::Invalid(error.to_string()))
}

/// The regions that have a log.
fn logged_regions(host: &Host, folder: &Folder) -> Result<Vec<String>> {
    let names = if_found(host.disk.list(&folder.logs()))?.unwrap_or_default();
    Ok(names.into_iter().filter(|name| check_name(name).is_ok()).collect())
}

impl Engine {
    /// Opens a device's folder, or creates it. It leaves `auto_sync`, `ca_certificate` and `seed`
    /// to whoever drives it.
    pub fn open(
        host: Host,
        transport: Arc<dyn Transport>,
        dir: &Path,
        options: &Options,
    ) -> Result<Engine> {
        Engine::open_with(host, transport, dir, options, None)
    }

    pub(crate) fn open_with(
        host: Host,
        transport: Arc<dyn Transport>,
        dir: &Path,
        options: &Options,
        pool: Option<ThreadPool>,
    ) -> Result<Engine> {
        let token = options.token.as_deref().map(str::parse::<Token>).transpose();
        let token = token.map_err(|error| Error::Invalid(error.to_string()))?;
        let cloud = Cloud::new(&host, transport, token.as_ref(), options)?;
        let resolve = |stored| {
            let identity =
                Identity::resolve(stored, token.as_ref(), options, host.clock.unix_ms())?;
            Ok::<_, Error>((space_of(&identity.collection)?, identity))
        };
        if if_found(host.disk.list(dir))?.is_none() {
            // Bad options leave no folder behind.
            resolve(None)?;
            host.disk.create_dir_all(dir)?;
        }
        let (_lock, folder) = (lock(&host, dir)?, Folder(dir.to_owned()));
        let (mut twins, stored) = Twins::open(host.disk.clone(), dir, IDENTITY)?;
        let (space, identity) = resolve(stored.clone())?;
        let room = Room::open(host.disk.clone(), dir, options.tuning.reserve_bytes)?;
        let is_stored = stored.as_ref() == Some(&identity);
        if !is_stored || !twins.agree() {
            match room.insist(|| twins.save(&identity)) {
                // The second copy can wait for room, and searches can't.
                Err(Error::DiskFull) if is_stored => {}
                outcome => outcome?,
            }
        }

        let mut names = logged_regions(&host, &folder)?;
        names.retain(|name| !identity.regions.contains(name));
        names.splice(0..0, identity.regions.iter().cloned());
        let context = Arc::new(Context {
            host,
            folder,
            tuning: options.tuning.clone(),
            collection: identity.collection.clone(),
            space,
            device: identity.device.clone(),
            is_plain: identity.is_plain(),
            board: Default::default(),
            room,
            pool,
            has_computed: Default::default(),
            upkeep_is_due: Default::default(),
            upload_is_due: Default::default(),
        });
        let assigned = identity.regions.len();
        let open = |(i, name): (usize, &String)| {
            Region::open(context.clone(), name, i < assigned).map(Arc::new)
        };
        let all = names.iter().enumerate().map(open).collect::<Result<_>>()?;
        let engine = Engine(Arc::new(Inner {
            context,
            regions: ArcSwap::from_pointee(Regions { all, assigned }),
            cloud,
            identity: Mutex::new((twins, identity)),
            troubles: Mutex::default(),
            scrubbed_parts: Mutex::new(0),
            _lock,
        }));
        engine.doubt_former_regions();
        Ok(engine)
    }

    /// See [`crate::Device::verify`].
    pub fn verify(host: &Host, dir: &Path) -> Result<Vec<String>> {
        let foreign = || Error::Invalid(format!("{} is not a device's folder", dir.display()));
        if_found(host.disk.list(dir))?.ok_or_else(foreign)?;
        let (_lock, folder) = (lock(host, dir)?, Folder(dir.to_owned()));
        let (twins, stored) = Twins::open::<Identity>(host.disk.clone(), dir, IDENTITY)?;
        let mut faults = Vec::from_iter(twins.damage());
        let Some(identity) = stored else {
            return if faults.is_empty() { Err(foreign()) } else { Ok(faults) };
        };
        let space = space_of(&identity.collection)?;
        for name in logged_regions(host, &folder)? {
            faults.extend(region::verify(host, &folder, &space, &identity.device, &name)?);
        }
        Ok(faults)
    }

    /// The settings of the vectors that it holds.
    pub fn collection(&self) -> &Collection {
        &self.0.context.collection
    }

    /// See [`crate::Device::search_with`].
    pub fn search(&self, search: Search<'_>) -> Result<Found> {
        let (started, context) = (Instant::now(), &self.0.context);
        let found = context.board.load().search(&context.space, &context.device, search)?;
        Ok(Found { took_us: started.elapsed().as_micros() as u64, ..found })
    }

    /// See [`crate::Device::get`].
    pub fn get(&self, id: &str) -> Result<Option<Record>> {
        let view = self.0.context.board.load();
        for region in &self.0.regions.load().all {
            if let Some(record) = view.region(&region.name).and_then(|region| region.get(id)) {
                let number = region.state().book.capture(Key::of(id)).map(|slot| slot.number);
                let original = number.map(|number| region.read_one(number)).transpose()?.flatten();
                return Ok(Some(Record {
                    vector: original.map(|original| original.vector),
                    ..record
                }));
            }
        }
        Ok(None)
    }

    /// How the device stands.
    pub fn status(&self) -> Status {
        let Inner { context, regions, cloud, .. } = &*self.0;
        let (mut refused, mut damage, regions) = (Vec::new(), Vec::new(), regions.load());
        for region in &regions.all {
            let book = &region.state().book;
            let refusals = book.refusals();
            refused.extend(
                refusals.map(|(_, id, reason)| Refused { id: id.into(), reason: reason.into() }),
            );
            damage.extend(book.ledger().damage.iter().map(|(_, damage)| damage.clone()));
        }
        let last_error = self
            .trouble()
            .or_else(|| refused.last().map(|refused| Error::from(refused.clone()).to_string()))
            .or_else(|| damage.last().cloned());
        let (pending, busy) = (self.pending(), regions.all.iter().any(|region| region.is_busy()));
        let (sent_bytes, received_bytes) = cloud.as_ref().map_or((0, 0), Cloud::traffic);
        let view = context.board.load();
        let epochs = view.regions.iter().filter_map(|r| Some((r.name.to_string(), r.version?.1)));
        Status {
            versions: (*view.versions).clone(),
            epochs: epochs.collect(),
            count: view.count(),
            pending,
            complete: view.is_complete(),
            busy,
            last_error,
            device: context.device.clone(),
            regions: regions.assigned().iter().map(|region| region.name.to_string()).collect(),
            refused,
            damage,
            estimated_recall: view.estimated_recall(),
            sent_bytes,
            received_bytes,
        }
    }

    pub(crate) fn pending(&self) -> u64 {
        let regions = self.0.regions.load();
        let synced = regions.all.iter().filter(|_| !self.0.context.is_plain);
        synced.map(|region| region.state().book.pending()).sum()
    }

    /// The most telling of what is going wrong now.
    pub(crate) fn trouble(&self) -> Option<String> {
        self.0.troubles.lock().values().next().cloned()
    }

    /// Notes for the status what is going wrong with an activity, or that nothing is.
    pub(crate) fn report(&self, activity: Activity, region: &Region, trouble: Option<String>) {
        let (mut troubles, key) = (self.0.troubles.lock(), (activity, region.name.clone()));
        match trouble {
            Some(trouble) if !troubles.contains_key(&key) => {
                tracing::warn!(region = &*region.name, ?activity, "{trouble}");
                troubles.insert(key, trouble)
            }
            Some(trouble) => troubles.insert(key, trouble),
            None => troubles.remove(&key),
        };
    }

    /// Takes the cloud's word on which regions are the device's.
    pub(crate) fn assign(&self, names: &[String]) -> Result<()> {
        let Inner { context, regions, identity, .. } = &*self.0;
        let (twins, identity) = &mut *identity.lock();
        let mut assigned = identity.clone();
        assigned.regions = names.to_vec();
        context.room.insist(|| twins.save(&assigned))?;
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
        joined.inspect_err(|_| context.board.retain(is_kept))?;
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
