//! The cloud's machines, and their faults.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellsync_cloud::{FileStore, Node, NodeParts, PublishTuning, Tuning};
use cellsync_host::{Host, MemoryDisk};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;

use crate::env::clock::WallClock;
use crate::env::network::PeerLink;
use crate::env::process::Process;
use crate::env::store::{Aged, FaultyStore, Outage};
use crate::faults::Fault;
use crate::model::Backup;
use crate::payload::Payload;
use crate::world::{ADMIN_KEY, REGIONS, World};

pub(crate) struct Cluster {
    world: Arc<World>,
    objects: Arc<InMemory>,
    pub files: Arc<InMemory>,
    pub aged_files: Aged,
    machines: Vec<Machine>,
    backup: Option<(InMemory, StoreBackup)>,
    tuning: Tuning,
}

/// What is known of a copy of the store.
pub(crate) struct StoreBackup {
    pub taken_at: Duration,
    pub regions: [Backup; REGIONS.len()],
}

struct Machine {
    url: String,
    disk: Arc<MemoryDisk>,
    old_disk: Option<Arc<MemoryDisk>>,
    clock: Arc<WallClock>,
    store_outage: Arc<Mutex<Option<Outage>>>,
    running: Option<(Node, Process)>,
}

impl Cluster {
    pub fn new(world: &Arc<World>) -> Cluster {
        let machine = |url: &String| Machine {
            url: url.clone(),
            disk: MemoryDisk::new(world.sim.seed()),
            old_disk: None,
            clock: WallClock::new(&world.sim),
            store_outage: Arc::default(),
            running: None,
        };
        let machines = world.urls.iter().map(machine).collect();
        let tuning = Tuning {
            retention: world.retention,
            collect_interval: world.sim.millis(2000..15_000),
            // A long one lets a paused node's write go ahead when it wakes.
            store_timeout: world.sim.millis(3000..30_000),
            heartbeat_interval: Duration::from_secs(1),
            health_interval: Duration::from_secs(20),
            recent_requests: world.recent_requests,
            publish: PublishTuning {
                rollback_window: world.rollback_window,
                version_retention: world.rollback_window + world.sim.millis(2000..10_000),
                merged_pack_retention: world.sim.millis(1000..20_000),
                pack_retention: world.sim.millis(1000..60_000),
                erase_every: world.sim.millis(5000..60_000),
                ..PublishTuning::tiny()
            },
            ..Tuning::tiny()
        };
        let (objects, files, aged_files) = Default::default();
        Cluster { world: world.clone(), objects, files, aged_files, machines, backup: None, tuning }
    }

    /// Injects faults until their period ends.
    pub async fn inject_faults(&mut self) -> Result<()> {
        let (world, sim) = (self.world.clone(), self.world.sim.clone());
        while !world.have_faults_ended() {
            sim.sleep_ms(0..3000).await;
            if self.backup.is_none() && sim.plans(Fault::CloudRestored, 0.05) {
                let regions = REGIONS.map(|region| world.model(region).backup());
                self.backup =
                    Some((self.copy_store(), StoreBackup { taken_at: sim.elapsed(), regions }));
            }
            let mut partitions = world.network.partitions.lock().clone();
            if sim.plans(Fault::NodeCutOff, 0.1) {
                partitions.extend(sim.pick(world.urls.clone()).zip(sim.pick(world.urls.clone())));
            } else if sim.chance(0.15) {
                partitions.clear();
            }
            *world.network.partitions.lock() = partitions;

            let number = sim.range(0..self.machines.len() as u64) as usize;
            if sim.plans(Fault::NodeLostStore, 0.03) {
                self.cut_off_store(number);
            } else if sim.chance(0.5) {
                self.machines[number].store_outage.lock().take();
            }
            let machine = &mut self.machines[number];
            machine.clock.maybe_jump(0.02);
            if sim.chance(0.1) {
                machine.old_disk = Some(machine.disk.copy(sim.seed()));
            }
            match &machine.running {
                // A start that fails is like one that is yet to come.
                None => drop(self.start(number).await),
                Some((_, process))
                    if process.is_mid_call() && sim.injects(Fault::NodeKilled, 0.25) =>
                {
                    machine.crash(&world)?;
                }
                Some((_, process))
                    if process.is_mid_call() && sim.injects(Fault::NodePaused, 0.1) =>
                {
                    process.pause(sim.millis(500..20_000));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Leaves a node running, and within the others' reach, but without the store.
    pub fn cut_off_store(&self, number: usize) {
        let machine = &self.machines[number];
        let outage = self.world.sim.pick([Outage::Refusing, Outage::Silent]);
        self.world.sim.trace(format_args!("{} loses the store: {outage:?}", machine.url));
        *machine.store_outage.lock() = outage;
    }

    /// Ends partitions and outages, and starts the nodes that are down.
    pub async fn heal(&mut self) -> Result<()> {
        self.world.network.partitions.lock().clear();
        for number in 0..self.machines.len() {
            self.machines[number].store_outage.lock().take();
            if self.machines[number].running.is_none() {
                self.start(number).await?;
            }
        }
        Ok(())
    }

    /// Lets every retention pass, and checks that no replaced record is left in the store.
    pub async fn check_erasure(&self) -> Result<()> {
        let (log, publish) = (self.tuning.retention, &self.tuning.publish);
        // Each ends at a collection, and may be needed twice.
        let waits = [log, publish.pack_retention, publish.erase_every, publish.version_retention];
        let waits = waits.into_iter().map(|wait| wait + self.tuning.collect_interval);
        tokio::time::sleep(2 * waits.sum::<Duration>()).await;

        let replaced = self.world.replaced();
        for object in self.objects.list(None).try_collect::<Vec<_>>().await? {
            let bytes = self.objects.get(&object.location).await?.bytes().await?;
            let left = Payload::tags_in(&bytes).into_iter().find(|tag| replaced.contains(tag));
            ensure!(left.is_none(), "{} still has the record {left:?}", object.location);
        }
        Ok(())
    }

    pub fn has_backup(&self) -> bool {
        self.backup.is_some()
    }

    /// Stops the nodes and puts the store back to its backup. Returns the store that is lost, and
    /// what is known of the backup.
    pub fn go_back(&mut self) -> (Arc<InMemory>, StoreBackup) {
        let (store, backup) = self.backup.take().expect("there is a backup");
        (self.go_back_to(store), backup)
    }

    /// Stops the nodes, and gives them `backup` as their store. Returns the store that is lost.
    pub fn go_back_to(&mut self, backup: InMemory) -> Arc<InMemory> {
        let sim = self.world.sim.clone();
        sim.record(Fault::CloudRestored);
        self.stop();
        // A node that keeps its cache closes the cloud before the snapshot has taken a write.
        for machine in self.machines.iter_mut().filter(|_| sim.chance(0.8)) {
            (machine.disk, machine.old_disk) = (MemoryDisk::new(sim.seed()), None);
        }
        std::mem::replace(&mut self.objects, Arc::new(backup))
    }

    pub fn copy_store(&self) -> InMemory {
        self.objects.fork()
    }

    /// Any node that is running.
    pub fn node(&self) -> Option<&Node> {
        self.world
            .sim
            .pick(self.machines.iter().flat_map(|machine| &machine.running))
            .map(|(node, _)| node)
    }

    pub fn stop(&mut self) {
        self.machines.iter_mut().for_each(Machine::stop);
        self.world.network.close();
    }

    async fn start(&mut self, number: usize) -> Result<()> {
        let (world, machine) = (&self.world, &mut self.machines[number]);
        let (sim, process, url) = (world.sim.clone(), Process::default(), machine.url.clone());
        sim.trace(format_args!("{url} starts"));
        let host = Host::simulated(machine.disk.clone(), sim.seed());
        let network = world.network.clone();
        let faulty = |objects: &Arc<InMemory>, aged| {
            let (sim, outage) = (sim.clone(), machine.store_outage.clone());
            Arc::new(FaultyStore {
                objects: objects.clone(),
                sim,
                process: process.clone(),
                outage,
                aged,
            })
        };
        let files =
            FileStore::new(faulty(&self.files, self.aged_files.clone()), true, &self.tuning);
        let node = Node::start(NodeParts {
            store: faulty(&self.objects, Aged::default()),
            host: Host { clock: machine.clock.clone(), ..host },
            cache: "/cache".into(),
            admin_key: ADMIN_KEY.parse()?,
            peers: Arc::new(PeerLink { network, url: url.clone(), process: process.clone() }),
            url,
            first_captures: cellsync_cloud::api::CaptureMode::Share,
            tuning: self.tuning.clone(),
        });
        let node = node.await?;
        world.network.listen(&machine.url, node.router_with(Some(files)), &process);
        process.spawn(node.background());
        machine.running = Some((node, process));
        Ok(())
    }
}

impl Machine {
    fn stop(&mut self) {
        if let Some((node, process)) = self.running.take() {
            node.kill();
            process.kill();
        }
        self.disk.restart();
    }

    fn crash(&mut self, world: &World) -> Result<()> {
        let sim = &world.sim;
        sim.trace(format_args!("{} dies", self.url));
        self.stop();
        self.disk.lose_power();
        if let Some(old) = self.old_disk.take_if(|_| sim.injects(Fault::NodeCacheOld, 0.3)) {
            self.disk = old;
        } else if sim.injects(Fault::NodeCacheEmpty, 0.2) {
            self.disk = MemoryDisk::new(sim.seed());
        } else if sim.plans(Fault::NodeCacheBitFlipped, 0.3)
            && let Some((path, bit)) = world.pick_bit(&self.disk, |_| true)
        {
            self.disk.flip_bit(&path, bit)?;
            sim.record(Fault::NodeCacheBitFlipped);
        }
        Ok(())
    }
}
