//! What everyone in a run shares: its settings, its data and the model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use cellsync::{Hit, Metric};
use cellsync_host::MemoryDisk;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::RwLock;

use crate::admin::Answered;
use crate::env::balancer::Balancer;
use crate::env::network::Network;
use crate::faults::Mix;
use crate::model::{Mode, Model, Tag};
use crate::payload::tag_in;
use crate::sim::Sim;

pub(crate) const REGIONS: [&str; 3] = ["east", "west", "north"];
pub(crate) const ADMIN_KEY: &str = "the-admin-key-of-a-simulation";
/// More than a region ever has, so one search shows all that a view holds.
pub(crate) const EVERYTHING: usize = cellsync::MAX_K;
/// How far a cosine may be from the true one.
const SCORE_ERROR: f32 = 0.02;
const NEVER: Duration = Duration::from_hours(3650 * 24);

pub(crate) struct World {
    pub sim: Sim,
    pub network: Arc<Network>,
    /// The nodes.
    pub urls: Vec<String>,
    /// If there is one, tablets know only its URL.
    pub balancer: Option<Arc<Balancer>>,
    pub dim: usize,
    pub metric: Metric,
    /// Whether the cloud and the tablets forget captures within seconds, or never.
    pub short_retention: bool,
    /// For how long the cloud keeps its logs.
    pub retention: Duration,
    /// For how long a region can be rolled back to a version.
    pub rollback_window: Duration,
    /// How many requests a log's state remembers. Late copies outlast the smaller memories.
    pub recent_requests: usize,
    /// The back office shares this for its writes, and holds it alone for a rollback, whose result
    /// depends on their order.
    pub admin_writes: RwLock<()>,
    /// The writes that may be repeated late. A restore may lose those of an earlier period of faults.
    pub answered: Mutex<Vec<Answered>>,
    /// When each capture was first sent.
    pub first_sent: Mutex<BTreeMap<Tag, Duration>>,
    models: Mutex<BTreeMap<&'static str, Model>>,
    tags: AtomicU64,
    /// For a write that changed only a payload, the tag that seeds its vector.
    vector_tags: Mutex<BTreeMap<Tag, Tag>>,
    have_faults_ended: AtomicBool,
    /// The store is a backup that has yet to be restored.
    pub is_unrestored: AtomicBool,
}

impl World {
    pub fn new(seed: u64, mix: &Mix) -> World {
        let sim = Sim::new(seed, mix);
        let keep_captures = if sim.chance(0.2) { 6 } else { 200_000 };
        let modes = [Mode::Shares, Mode::Shares, Mode::Holds, Mode::Holds, Mode::Switches];
        let model = || Model::new(sim.pick(modes).unwrap_or_default(), keep_captures);
        let models = REGIONS.map(|region| (region, model()));
        let network = Network::new(&sim);
        let urls: Vec<_> = (0..sim.range(1..4)).map(|node| format!("https://n{node}")).collect();
        let short_retention = sim.chance(0.5);
        World {
            balancer: sim.chance(0.3).then(|| Balancer::start(&sim, &network, &urls)),
            network,
            urls,
            dim: sim.range(2..20) as usize,
            metric: sim.pick([Metric::Cosine, Metric::L2, Metric::Dot]).unwrap_or_default(),
            short_retention,
            retention: if short_retention { sim.millis(500..10_000) } else { NEVER },
            rollback_window: sim.millis(3000..30_000),
            recent_requests: sim.pick([4, 16, 1024]).unwrap_or_default(),
            admin_writes: RwLock::default(),
            answered: Mutex::default(),
            first_sent: Mutex::default(),
            models: Mutex::new(models.into()),
            tags: AtomicU64::new(1),
            vector_tags: Mutex::default(),
            have_faults_ended: AtomicBool::new(false),
            is_unrestored: AtomicBool::new(false),
            sim,
        }
    }

    /// One in which nothing expires, except from the logs' memory of requests.
    pub fn with_long_memory(seed: u64, mix: &Mix) -> World {
        let models = REGIONS.map(|region| (region, Model::new(Mode::Shares, 200_000)));
        World {
            short_retention: false,
            retention: NEVER,
            rollback_window: Duration::from_hours(1),
            recent_requests: 2,
            models: Mutex::new(models.into()),
            ..World::new(seed, mix)
        }
    }

    pub fn model(&self, region: &str) -> MappedMutexGuard<'_, Model> {
        MutexGuard::map(self.models.lock(), |models| {
            models.get_mut(region).expect("a known region")
        })
    }

    /// The writes that the cloud is known to have replaced, in any region.
    pub fn replaced(&self) -> BTreeSet<Tag> {
        self.models.lock().values().flat_map(Model::replaced).collect()
    }

    /// The cloud can't have logged or confirmed a capture before this.
    pub fn first_sent_at(&self, tag: Tag) -> Option<Duration> {
        self.first_sent.lock().get(&tag).copied()
    }

    /// Whether what the cloud logged at `logged` may be gone at `now`.
    pub fn has_expired(&self, logged: Duration, now: Duration) -> bool {
        now >= logged + self.retention
    }

    pub fn any_region(&self) -> &'static str {
        // The first is far busier than the others.
        REGIONS[self.sim.pick([0, 0, 0, 0, 0, 0, 0, 1, 1, 2]).unwrap_or_default()]
    }

    /// Regions for a tablet.
    pub fn any_assignment(&self) -> Vec<&'static str> {
        let home = self.any_region();
        let others = REGIONS.into_iter().filter(|&other| other != home && self.sim.chance(0.2));
        [home].into_iter().chain(others).collect()
    }

    /// Lets clients work and faults strike for a while.
    pub async fn fault_period(&self, millis: Range<u64>) -> Result<()> {
        self.have_faults_ended.store(false, Relaxed);
        self.answered.lock().clear();
        self.sim.enable_faults();
        self.sim.sleep_ms(millis).await;
        self.sim.disable_faults();
        self.have_faults_ended.store(true, Relaxed);
        Ok(())
    }

    pub fn have_faults_ended(&self) -> bool {
        self.have_faults_ended.load(Relaxed)
    }

    pub fn new_tag(&self) -> Tag {
        self.tags.fetch_add(1, Relaxed)
    }

    /// A tag for a new payload on `old`'s vector.
    pub fn new_tag_with_vector_of(&self, old: Tag) -> Tag {
        let (tag, seed) = (self.new_tag(), self.vector_tag(old));
        self.vector_tags.lock().insert(tag, seed);
        tag
    }

    fn vector_tag(&self, tag: Tag) -> Tag {
        self.vector_tags.lock().get(&tag).copied().unwrap_or(tag)
    }

    /// Runs of tags share a topic, and every third run is a burst of near-duplicates.
    pub fn vector(&self, tag: Tag) -> Vec<f32> {
        let tag = self.vector_tag(tag);
        let run = tag / 12;
        let (topic, noise) = if run.is_multiple_of(3) { (run, 0.01) } else { (run % 5, 0.4) };
        let (mut topic, mut own) =
            (ChaCha8Rng::seed_from_u64(!topic), ChaCha8Rng::seed_from_u64(tag));
        let value = |_| topic.random_range(-1f32..1.) + noise * own.random_range(-1f32..1.);
        (0..self.dim).map(value).collect()
    }

    pub fn query(&self) -> Vec<f32> {
        self.vector(self.sim.range(0..self.tags.load(Relaxed) + 12))
    }

    /// The exact score, negated if need be so that higher is better.
    pub fn similarity(&self, query: &[f32], tag: Tag) -> f32 {
        let vector = self.vector(tag);
        let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
        match self.metric {
            Metric::Cosine => {
                dot(query, &vector) / (dot(query, query) * dot(&vector, &vector)).sqrt()
            }
            Metric::L2 => -query.iter().zip(&vector).map(|(a, b)| (a - b) * (a - b)).sum::<f32>(),
            Metric::Dot => dot(query, &vector),
        }
    }

    /// Checks that each hit carries its own score. Other metrics' errors grow with the vectors' lengths.
    pub fn check_scores(&self, query: &[f32], hits: &[Hit]) -> Result<()> {
        self.check_scores_within(query, hits, 1.)
    }

    /// Checks scores that may be off by so many `times` the usual error.
    pub fn check_scores_within(&self, query: &[f32], hits: &[Hit], times: f32) -> Result<()> {
        let length = |vector: &[f32]| vector.iter().map(|it| it * it).sum::<f32>().sqrt();
        for Hit { id, score, payload, .. } in hits {
            let tag = tag_in(payload.as_deref())?;
            let lengths = || length(query) * length(&self.vector(tag));
            let (exact, slack) = match self.metric {
                Metric::Cosine => (self.similarity(query, tag), SCORE_ERROR),
                Metric::Dot => (self.similarity(query, tag), SCORE_ERROR * lengths()),
                Metric::L2 => (-self.similarity(query, tag), 2. * SCORE_ERROR * lengths()),
            };
            ensure!((score - exact).abs() <= times * slack, "{id} scores {score}, not {exact}");
        }
        Ok(())
    }

    /// A bit of a file whose path `is_target`, to be damaged.
    pub fn pick_bit(
        &self,
        disk: &MemoryDisk,
        is_target: impl Fn(&str) -> bool,
    ) -> Option<(PathBuf, u64)> {
        let mut files = disk.files();
        files.retain(|(path, size)| *size > 0 && is_target(&path.to_string_lossy()));
        let (path, size) = self.sim.pick(files)?;
        let bit = self.sim.range(0..8 * size);
        self.sim.trace(format_args!("damaging byte {} of {size} in {}", bit / 8, path.display()));
        Some((path, bit))
    }
}
