//! What everyone in a run shares: its settings, its data and the model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellsync::{Hit, Metric};
use cellsync_host::{Disk, MemoryDisk};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use serde_json::Deserializer;

use crate::env::network::Network;
use crate::model::{Mode, Model, Tag};
use crate::sim::Sim;

pub(crate) const REGIONS: [&str; 2] = ["east", "west"];
pub(crate) const ADMIN_KEY: &str = "the-admin-key-of-a-simulation";
/// More than a region ever has, so one search shows all that a view holds.
pub(crate) const EVERYTHING: usize = cellsync::MAX_K;

pub(crate) struct World {
    pub sim: Sim,
    pub network: Arc<Network>,
    pub urls: Vec<String>,
    pub dim: usize,
    pub metric: Metric,
    /// Whether the cloud and the tablets forget captures within seconds, or never.
    pub short_retention: bool,
    models: Mutex<BTreeMap<&'static str, Model>>,
    tags: AtomicU64,
    have_faults_ended: AtomicBool,
}

impl World {
    pub fn new(seed: u64) -> Arc<World> {
        let sim = Sim::new(seed);
        let keep_captures = if sim.chance(0.2) { 6 } else { 200_000 };
        let modes = [Mode::Shares, Mode::Shares, Mode::Holds, Mode::Holds, Mode::Switches];
        let model = || Model::new(sim.pick(modes).unwrap_or_default(), keep_captures);
        let models = REGIONS.map(|region| (region, model()));
        Arc::new(World {
            network: Network::new(&sim),
            urls: (0..sim.range(1..4)).map(|node| format!("https://n{node}")).collect(),
            dim: sim.range(2..20) as usize,
            metric: sim.pick([Metric::Cosine, Metric::L2, Metric::Dot]).unwrap_or_default(),
            short_retention: sim.chance(0.5),
            models: Mutex::new(models.into()),
            tags: AtomicU64::new(1),
            have_faults_ended: AtomicBool::new(false),
            sim,
        })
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

    pub fn any_region(&self) -> &'static str {
        // One is far busier than the other.
        REGIONS[usize::from(self.sim.chance(0.25))]
    }

    /// Regions for a tablet.
    pub fn any_assignment(&self) -> Vec<&'static str> {
        let home = self.any_region();
        let others = REGIONS.into_iter().filter(|&other| other != home && self.sim.chance(0.3));
        [home].into_iter().chain(others).collect()
    }

    /// Lets clients work and faults strike for a while.
    pub async fn fault_period(&self, millis: Range<u64>) -> Result<()> {
        self.have_faults_ended.store(false, Relaxed);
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

    /// Runs of tags share a topic, and every third run is a burst of near-duplicates.
    pub fn vector(&self, tag: Tag) -> Vec<f32> {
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

    /// One region's hits by id, once each is seen to come once and to carry its own score.
    pub fn tags_of(
        &self,
        query: &[f32],
        hits: &[Hit],
        region: &str,
    ) -> Result<BTreeMap<String, Tag>> {
        let mut tags = BTreeMap::new();
        for hit in hits.iter().filter(|hit| &*hit.region == region) {
            let tag = tag_in(hit.payload.as_deref())?;
            ensure!(tags.insert(hit.id.clone(), tag).is_none(), "{} is a hit twice", hit.id);
            let exact =
                self.similarity(query, tag) * if self.metric == Metric::L2 { -1. } else { 1. };
            let slack = if self.metric == Metric::Cosine { 0.05 } else { 0.05 * self.dim as f32 };
            ensure!(
                (hit.score - exact).abs() <= slack,
                "{} scores {}, not {exact}",
                hit.id,
                hit.score
            );
        }
        Ok(tags)
    }

    /// Flips one bit of a file whose path `is_target`, if there is one. Returns what was within a
    /// log entry's length of it.
    pub fn flip_bit(
        &self,
        disk: &MemoryDisk,
        is_target: impl Fn(&str) -> bool,
    ) -> Result<Option<Bytes>> {
        let mut files = disk.files();
        files.retain(|(path, size)| *size > 0 && is_target(&path.to_string_lossy()));
        let Some((path, size)) = self.sim.pick(files) else { return Ok(None) };
        let bit = self.sim.range(0..8 * size);
        let (byte, reach) = (bit / 8, 4 * self.dim as u64 + 100);
        self.sim.trace(format_args!("flipping byte {byte} of {size} in {}", path.display()));
        let around = disk.open(&path)?.map(byte.saturating_sub(reach)..size.min(byte + reach))?;
        disk.flip_bit(&path, bit)?;
        Ok(Some(around))
    }
}

/// Every record's payload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Payload {
    pub tag: Tag,
    /// For filters.
    pub group: u64,
}

impl Payload {
    pub const GROUPS: u64 = 3;

    pub fn of(tag: Tag) -> Payload {
        Payload { tag, group: tag % Payload::GROUPS }
    }

    pub fn text(tag: Tag) -> String {
        serde_json::json!(Payload::of(tag)).to_string()
    }

    /// The tags of the whole payloads that lie anywhere in `bytes`.
    pub fn tags_in(bytes: &[u8]) -> BTreeSet<Tag> {
        let starts = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"{\""));
        let parse = |at| Payload::deserialize(&mut Deserializer::from_slice(&bytes[at..])).ok();
        starts.filter_map(parse).map(|payload| payload.tag).collect()
    }
}

pub(crate) fn tag_in(payload: Option<&str>) -> Result<Tag> {
    let parsed = payload.and_then(|text| serde_json::from_str::<Payload>(text).ok());
    let tag = parsed.map(|parsed| parsed.tag).filter(|&tag| payload == Some(&Payload::text(tag)));
    tag.with_context(|| format!("{payload:?} was never sent"))
}
