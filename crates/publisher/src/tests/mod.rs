//! The publisher against a plain model of its log, with real replicas for devices.

mod arrival_order;
mod bulk_load;
mod collisions;
mod damage;
mod histories;
mod memory;
mod mending;
mod odd_records;
mod receipt_pages;
mod scenarios;
mod several_regions;
mod trees;
mod undo;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use cellsync_admin::ImportPart;
use cellsync_codec::{Key, Metric};
use cellsync_host::{Host, MemoryDisk};
use cellsync_protocol::v1::{Position, Receipt, Receipts};
use cellsync_protocol::v2::{Poll, ReceiptPage, Timestamp};
use cellsync_protocol::{Collection, Dtype, Manifest, Next, Resource, Route, Step, StreamId, open};
use cellsync_region::DeviceTimes;
use cellsync_region::history::{Change, Commit, History, LoggedChange, RawRecord, Undo};
use cellsync_replica::{Part, Replica, Sink, Source};
use cellsync_store::context::{Context, Tuning};
use cellsync_store::{Error, Result};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::snapshot::IdHash;
use super::{Goal, Publication, PublishTuning, Publisher, Training};

const REGION: &str = "north";
const DIM: usize = 8;

fn collection() -> Collection {
    Collection { id: 7, dim: DIM, metric: Metric::L2, model: None, dtype: Dtype::F32 }
}

/// A region's log, and what each of its versions holds.
#[derive(Clone, Default)]
struct Model {
    commits: Vec<Commit>,
    /// Earlier slots can still be read, as from a node's memory.
    floor: u64,
    version: u64,
    records: BTreeMap<String, RawRecord>,
    versions: BTreeMap<u64, BTreeMap<String, RawRecord>>,
    /// Each device's receipts, with their versions.
    receipts: BTreeMap<String, Vec<(u64, Receipt)>>,
    /// The places among a device's receipts of those that a rollback can undo.
    by_back_office: BTreeMap<String, Vec<usize>>,
    /// The version that each made, and the one that it went back to.
    rollbacks: Vec<(u64, u64)>,
    /// The keys of all ids so far, and of their revivals. A tablet ignores a receipt with any other.
    keys: std::collections::BTreeSet<Key>,
}

/// The model, as the log that a publisher reads.
#[derive(Default)]
struct ModelLog(Mutex<Model>);

impl ModelLog {
    fn lock(&self) -> parking_lot::MutexGuard<'_, Model> {
        self.0.lock()
    }
}

#[async_trait::async_trait]
impl History for ModelLog {
    async fn devices_of_format_1(&self) -> Result<Vec<String>> {
        Ok(self.lock().receipts.keys().cloned().collect())
    }

    /// The model confirms no import.
    async fn is_relied_on(&self, _: &Commit) -> Result<Option<bool>> {
        Ok(Some(false))
    }

    async fn floor(&self) -> Result<u64> {
        Ok(self.lock().floor)
    }

    async fn after(&self, slot: u64) -> Result<Vec<Commit>> {
        tokio::task::yield_now().await;
        Ok(self.lock().commits.iter().skip(slot as usize).take(3).cloned().collect())
    }
}

impl Model {
    /// Logs one write. `imported` are the records of its parts, if it is an import.
    fn log(&mut self, changes: Vec<Change>, imported: Vec<RawRecord>) {
        let version = self.version + if changes == [Change::Restore] { 1000 } else { 1 };
        for change in changes.iter().cloned().chain(imported.into_iter().map(Change::Upsert)) {
            if let Change::Upsert(RawRecord { id, .. }) | Change::Delete(id) = &change {
                self.note_by_back_office(id);
            }
            let key = change.id().map(Key::of);
            self.keys.extend(key.into_iter().flat_map(|key| [key, Receipt::revived(key)]));
            match change {
                Change::Upsert(given) => {
                    self.touch(&given.id, version);
                    self.records.insert(given.id.clone(), given);
                }
                Change::Share(given) => {
                    if let Some(replaced) = self.records.insert(given.id.clone(), given) {
                        self.touch(&replaced.id, version);
                    }
                }
                Change::Patch { id, payload } => {
                    self.records.entry(id).and_modify(|record| record.payload = payload);
                }
                Change::Rollback(Undo { to, .. }) => self.roll_back(to, version),
                Change::Clear { .. } => {
                    let cleared = (version, Receipt::Touched(Receipt::whole_region()));
                    self.receipts.values_mut().for_each(|receipts| receipts.push(cleared));
                    self.records.clear();
                }
                Change::Delete(id) | Change::DeviceDelete(id) => {
                    self.touch(&id, version);
                    self.records.remove(&id);
                }
                Change::Logged { device, upto, shared } => {
                    let receipt = Receipt::Logged { upto, shared };
                    self.receipts.entry(device).or_default().push((version, receipt));
                }
                _ => {}
            }
        }
        if !matches!(changes[..], [Change::Logged { shared: false, .. }]) {
            self.version = version;
            self.versions.insert(version, self.records.clone());
        }
        let changes = changes.into_iter().map(|change| unstamped(version, change)).collect();
        let slot = self.commits.len() as u64 + 1;
        self.commits.push(Commit { slot, changes, version: self.version });
    }

    fn roll_back(&mut self, to: u64, version: u64) {
        self.rollbacks.push((version, to));
        let before = std::mem::take(&mut self.records);
        self.records =
            self.versions.range(..=to).next_back().map(|v| v.1.clone()).unwrap_or_default();
        let changes = self.commits.iter().flat_map(|commit| &commit.changes);
        for LoggedChange { change, .. } in changes.filter(|logged| logged.version > to) {
            match change {
                Change::Share(given) => self.records.insert(given.id.clone(), given.clone()),
                Change::DeviceDelete(id) => self.records.remove(id),
                _ => None,
            };
        }
        let revived = self.records.keys().filter(|id| !before.contains_key(*id));
        for id in BTreeMap::from_iter(revived.map(|id| (IdHash::of(id), id.clone()))).values() {
            self.note_by_back_office(id);
            self.tell_owner(id, Receipt::revived(Key::of(id)), version);
        }
    }

    /// A device's receipts of some `versions`, less those that are undone `as_of` a version.
    fn receipts_of(
        &self,
        device: &str,
        versions: std::ops::RangeInclusive<u64>,
        as_of: u64,
    ) -> Vec<Receipt> {
        let places = self.by_back_office.get(device);
        let is_due = |&(at, &(version, receipt)): &(usize, &(u64, Receipt))| {
            // The device's own later write, which stays, has ended the same captures.
            let is_followed = |logged: &LoggedChange| {
                matches!(logged.change, Change::Share(_) | Change::DeviceDelete(_))
                    && logged.change.id().map(|id| Receipt::Touched(Key::of(id))) == Some(receipt)
                    && logged.version > version
                    && (version..=logged.version).all(|it| self.is_undone(it, as_of))
            };
            let is_undone = self.is_undone(version, as_of)
                && places.is_some_and(|it| it.contains(&at))
                && !self.commits.iter().flat_map(|commit| &commit.changes).any(is_followed);
            versions.contains(&version) && !is_undone
        };
        let all = self.receipts.get(device).into_iter().flatten();
        all.enumerate().filter(is_due).map(|(_, line)| line.1).collect()
    }

    /// Whether going back from `as_of`, along each rollback that is met, passes over `version`.
    fn is_undone(&self, version: u64, as_of: u64) -> bool {
        let last = self.rollbacks.iter().rfind(|(made, _)| (version + 1..=as_of).contains(made));
        last.is_some_and(|&(_, to)| to < version || self.is_undone(version, to))
    }

    /// Notes that the next receipt for `id` is one that a rollback can undo.
    fn note_by_back_office(&mut self, id: &str) {
        if let Some((device, _)) = id.split_once('/')
            && let Some(receipts) = self.receipts.get(device)
        {
            self.by_back_office.entry(device.into()).or_default().push(receipts.len());
        }
    }

    fn touch(&mut self, id: &str, version: u64) {
        self.tell_owner(id, Key::of(id), version);
    }

    fn tell_owner(&mut self, id: &str, key: Key, version: u64) {
        let receipts = id.split_once('/').and_then(|(device, _)| self.receipts.get_mut(device));
        if let Some(receipts) = receipts {
            receipts.push((version, Receipt::Touched(key)));
        }
    }
}

/// A store, its log, and the randomness of a test.
struct World {
    objects: Arc<dyn ObjectStore>,
    model: ModelLog,
    tuning: PublishTuning,
    host: Host,
    rng: ChaCha8Rng,
}

impl World {
    fn new(seed: u64, tuning: PublishTuning) -> World {
        World {
            objects: Arc::new(InMemory::new()),
            model: ModelLog::default(),
            tuning,
            host: Host::simulated(MemoryDisk::new(seed), seed),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// A node with an empty cache.
    fn node(&mut self) -> Publisher {
        self.node_on(MemoryDisk::new(0))
    }

    fn node_on(&mut self, disk: Arc<MemoryDisk>) -> Publisher {
        let host = Host { disk, ..self.host.clone() };
        let context = Context::new("node", host, self.objects.clone(), Tuning::default());
        Publisher::new(context, "/cache".into(), &collection(), self.tuning.clone()).unwrap()
    }

    /// A record near one of a few topics, and now and then very near.
    fn record(&mut self, id: String) -> RawRecord {
        let (topic, noise) =
            (self.rng.random_range(0..DIM), [0.3, 0.3, 0.001][self.rng.random_range(0..3)]);
        let value = |axis| f32::from(axis == topic) + self.rng.random_range(-noise..noise);
        let vector = (0..DIM).map(value).collect();
        RawRecord { id, payload: format!("{{\"n\":{}}}", self.rng.random::<u32>()), vector }
    }

    fn records(&mut self, ids: std::ops::Range<u32>) -> Vec<RawRecord> {
        ids.map(|id| self.record(id.to_string())).collect()
    }

    fn log(&self, changes: impl IntoIterator<Item = Change>) {
        self.model.lock().log(changes.into_iter().collect(), Vec::new());
    }

    fn head(&self) -> u64 {
        self.model.lock().version
    }

    async fn publish(&self, node: &Publisher) -> Manifest {
        node.region(REGION).publish(&self.model, Goal::Version(self.head())).await.unwrap().manifest
    }

    async fn import(&self, node: &Publisher, records: Vec<RawRecord>) {
        let mut parts = Vec::new();
        for some in records.chunks(40) {
            parts.push(node.region(REGION).stage(part_of(some)).await.unwrap());
        }
        node.region(REGION).check_import(&parts, true).await.unwrap();
        let epoch = node.epoch_for_import(&[REGION.into()], REGION, &parts).await.unwrap();
        self.log([Change::Epoch(epoch)]);
        self.model.lock().log(vec![Change::Import { parts, times: DeviceTimes::new() }], records);
    }

    async fn retrain(&self, node: &Publisher) -> Training {
        let training = node.train(&[REGION.into()]).await.unwrap();
        if let Training::Trained(epoch) = &training {
            self.log([Change::Epoch(epoch.number)]);
        }
        training
    }
}

fn unstamped(version: u64, change: Change) -> LoggedChange {
    LoggedChange { version, timestamp: Timestamp::NONE, add: None, change }
}

fn part_of(records: &[RawRecord]) -> bytes::Bytes {
    let mut part = ImportPart::new();
    records.iter().for_each(|given| part.push(&given.id, &given.payload, &given.vector));
    part.finish().into()
}

fn logged(device: &str, stream: u8, seq: u64, shared: bool) -> Change {
    let upto = Position { stream: StreamId([stream; 12]), seq };
    Change::Logged { device: device.into(), upto, shared }
}

struct Tablet {
    name: String,
    replica: Replica,
    receipts: Vec<Receipt>,
    receipts_through: u64,
    downloaded: usize,
}

/// A region, the device that asks, and the bytes that it has got.
struct Link<'a>(&'a Publication, &'a str, Mutex<&'a mut usize>);

#[async_trait::async_trait]
impl Source for Link<'_> {
    async fn read(
        &self,
        resource: &Resource,
        _: u64,
        sink: &mut Sink<'_>,
    ) -> cellsync_replica::Result<()> {
        match self.0.resource(self.1, resource).await {
            Err(Error::Gone(_)) => Err(cellsync_replica::Error::Gone),
            envelope => {
                let envelope = envelope.unwrap();
                **self.2.lock() += envelope.len();
                sink(&envelope)
            }
        }
    }
}

impl Tablet {
    fn new(name: &str) -> Tablet {
        let space = collection().space().unwrap();
        let replica = Replica::open(MemoryDisk::new(0), Path::new("/region"), space).unwrap();
        Tablet {
            name: name.into(),
            replica,
            receipts: Vec::new(),
            receipts_through: 0,
            downloaded: 0,
        }
    }

    fn poll(&self) -> Poll {
        let holds = self.replica.view().manifest.map(|manifest| manifest.held());
        Poll { holds, receipts_through: self.receipts_through, ..Poll::default() }
    }

    async fn next(&self, world: &World, node: &Publisher) -> Next {
        node.region(REGION).next(&self.name, &self.poll(), world.head()).await.unwrap()
    }

    /// Takes a step, and checks all that it then holds. It fails if the step is no longer kept.
    async fn take(&mut self, world: &World, node: &Publisher, step: &Step) -> bool {
        let (region, download) = (node.region(REGION), self.replica.begin(step.clone()).unwrap());
        let link = Link(&region, &self.name, Mutex::new(&mut self.downloaded));
        let mut receipts = Vec::new();
        if let Some(after) = step.receipts_after {
            let due = Resource::ReceiptsV2 { after, through: step.target.version };
            match region.resource(&self.name, &due).await {
                Err(Error::Gone(_)) => return false,
                sealed => {
                    let page: ReceiptPage = cellsync_protocol::v2::open(&sealed.unwrap()).unwrap();
                    receipts.extend(
                        page.of_format_1.iter().flat_map(|it| open::<Receipts>(it).unwrap().0),
                    );
                }
            }
        }
        let published = region.covering(0).await.unwrap().manifest.version;
        let install = |part: Part| std::future::ready(self.replica.install(part));
        match download.finish(&link, install).await {
            Err(cellsync_replica::Error::Gone) => return false,
            outcome => outcome.unwrap(),
        }
        self.receipts.retain(|_| !step.restored);
        self.receipts.append(&mut receipts);
        let after = if step.restored { 0 } else { self.receipts_through };
        self.receipts_through = step.target.version;
        self.check(&world.model.lock(), after, published);
        true
    }

    /// The routes by which it got in step.
    async fn sync(&mut self, world: &World, node: &Publisher) -> Vec<Route> {
        let mut routes = Vec::new();
        loop {
            match self.next(world, node).await {
                Next::InStep => return routes,
                Next::Step(step) => {
                    self.take(world, node, &step).await;
                    routes.push(step.route);
                }
                next => panic!("{next:?}"),
            }
            assert!(routes.len() < 200, "it makes no progress: {routes:?}");
        }
    }

    /// It has fetched the receipts `after` a version when another was the last `published`.
    fn check(&self, model: &Model, after: u64, published: u64) {
        let view = self.replica.view();
        let version = view.manifest.unwrap().version;
        let records = model.versions.get(&version).cloned().unwrap_or_default();
        assert_eq!(view.snapshot.count(), records.len());
        let space = view.snapshot.anchors().space();
        let (mut given_point, mut held_point) =
            (vec![0.0; space.width()], vec![0.0; space.width()]);
        for (id, given) in &records {
            let record = view.snapshot.get(id).expect("it has every record of its version");
            assert_eq!(record.payload, given.payload);
            space.project(&given.vector, &mut given_point).unwrap();
            view.snapshot.anchors().decode(record.code, &mut held_point).unwrap();
            assert!(space.distance(&given_point, &held_point) < 0.01);
        }
        let mut due = model.receipts_of(&self.name, 0..=after, version);
        due.extend(model.receipts_of(&self.name, after + 1..=version, published));
        let mut read = self.receipts.clone();
        read.retain(|receipt| match receipt {
            Receipt::Touched(key) => model.keys.contains(key) || *key == Receipt::whole_region(),
            Receipt::Logged { .. } => true,
        });
        assert_eq!(meaning(&read), meaning(&due), "{} at version {version}", self.name);
    }
}

/// Receipts without those that tell a device nothing.
fn meaning(receipts: &[Receipt]) -> Vec<Receipt> {
    let needless = |receipt: &&Receipt| matches!(receipt, Receipt::Touched(_));
    let mut receipts: Vec<_> = receipts.iter().skip_while(needless).copied().collect();
    let kind = |receipt: &Receipt| match *receipt {
        Receipt::Logged { upto, shared } => Some((upto.stream, shared)),
        Receipt::Touched(_) => None,
    };
    receipts.reverse();
    receipts.dedup_by(|a, b| kind(a).is_some() && kind(a) == kind(b));
    receipts
}

/// The version that a search of `region` covers, and its hits.
async fn search(
    region: &Arc<Publication>,
    vector: &[f32],
    k: usize,
    filter: Option<serde_json::Value>,
) -> (u64, Vec<cellsync_index::Candidate>) {
    let request = serde_json::json!({"vector": vector, "k": k, "filter": filter}).to_string();
    let (version, page) = region.search(serde_json::from_str(&request).unwrap()).await.unwrap();
    (version, page.hits.into_iter().map(|(_, hit)| hit).collect())
}
