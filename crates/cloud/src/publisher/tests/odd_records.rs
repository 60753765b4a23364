//! A few odd records among many ordinary ones get codes that are fine enough, and the rest keep theirs.

use cellsync_codec::{Scorer, Space, kmeans};
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::StandardNormal;

use super::*;
use crate::publisher::metadata::RegionMetadata;
use crate::publisher::snapshot::Coded;
use crate::publisher::storage::decode;

/// Shells are thin only in many dimensions.
const WIDE: usize = 320;

/// A region of wide vectors, whose ids are their positions.
struct WideRegion {
    world: World,
    node: Publisher,
    space: Space,
    vectors: Vec<Vec<f32>>,
}

impl WideRegion {
    fn new(metric: Metric, tuning: PublishTuning) -> WideRegion {
        let world = World::new(1, tuning);
        let collection = Collection { dim: WIDE, metric, ..collection() };
        let context =
            Context::new("node", world.host.clone(), world.objects.clone(), Tuning::default());
        let node = Publisher::new(context, "/cache".into(), &collection, world.tuning.clone());
        let space = collection.space().unwrap();
        WideRegion { world, node: node.unwrap(), space, vectors: Vec::new() }
    }

    /// `count` vectors that lie about `radius` from `centre`.
    fn cloud(&mut self, centre: &[f32], count: usize, radius: f32) -> Vec<Vec<f32>> {
        let deviation = radius / (WIDE as f32).sqrt();
        let mut noise = || deviation * self.world.rng.sample::<f32, _>(StandardNormal);
        (0..count).map(|_| centre.iter().map(|value| value + noise()).collect()).collect()
    }

    fn ordinary(&mut self, count: usize) -> Vec<Vec<f32>> {
        let topics = self.cloud(&[0.0; WIDE], count / 100, 1.0);
        topics.iter().flat_map(|topic| self.cloud(topic, 100, 0.7)).collect()
    }

    /// Twenty clusters of 50 that were scaled to unit length and then shifted, in no order.
    fn shell(&mut self) -> Vec<Vec<f32>> {
        let offset = self.cloud(&[0.0; WIDE], 1, 10.0).remove(0);
        let shift = |vector: Vec<f32>| {
            let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
            vector.iter().zip(&offset).map(|(value, offset)| value / length + offset).collect()
        };
        let topics = self.cloud(&[0.0; WIDE], 20, 1.0);
        let vectors = topics.iter().flat_map(|topic| self.cloud(topic, 50, 0.5));
        let mut shell = Vec::from_iter(vectors.map(shift));
        shell.shuffle(&mut self.world.rng);
        shell
    }

    /// Means of 400 records of `shell`.
    fn means(&mut self, shell: &[Vec<f32>]) -> Vec<Vec<f32>> {
        let mean = |_| kmeans::mean(shell.sample(&mut self.world.rng, 400).map(Vec::as_slice));
        (0..50).map(mean).collect()
    }

    /// `count` vectors that are huge in eight directions which are no dimensions, and queries that lack those.
    fn dominated(&mut self, count: usize) -> (Vec<Vec<f32>>, Vec<Vec<f32>>) {
        let mut vectors = self.cloud(&[0.0; WIDE], count, 3.0);
        for part in vectors.iter_mut().flat_map(|vector| vector.chunks_mut(WIDE / 8)) {
            let offset = self.world.rng.random_range(-10.0..10.0);
            part.iter_mut().for_each(|value| *value += offset);
        }
        let mut queries = self.cloud(&[0.0; WIDE], 50, 1.0);
        for part in queries.iter_mut().flat_map(|vector| vector.chunks_mut(WIDE / 8)) {
            let mean = part.iter().sum::<f32>() / part.len() as f32;
            part.iter_mut().for_each(|value| *value -= mean);
        }
        (vectors, queries)
    }

    /// Gives `vectors` the next ids.
    fn records(&mut self, vectors: &[Vec<f32>]) -> Vec<RawRecord> {
        let record = |(id, vector): (usize, &Vec<f32>)| RawRecord {
            id: id.to_string(),
            payload: String::new(),
            vector: vector.clone(),
        };
        let records = (self.vectors.len()..).zip(vectors).map(record).collect();
        self.vectors.extend_from_slice(vectors);
        records
    }

    async fn write(&mut self, vectors: &[Vec<f32>]) {
        let records = self.records(vectors);
        self.world.log(records.into_iter().map(Change::Upsert));
        self.world.publish(&self.node).await;
    }

    async fn import(&mut self, vectors: &[Vec<f32>]) {
        let records = self.records(vectors);
        self.world.import(&self.node, records).await;
        self.world.publish(&self.node).await;
    }

    /// The published codes, by position.
    async fn codes(&self) -> Vec<Vec<u8>> {
        let region = self.node.region(REGION);
        let cells = region.refresh().await.unwrap().trees.cells.clone();
        let mut codes = vec![Vec::new(); self.vectors.len()];
        for (_, coded) in cells.read(&region.blobs, vec![0..=u128::MAX]).await.unwrap() {
            let Coded { record, .. } = decode(&coded).unwrap();
            codes[record.id.parse::<usize>().unwrap()] = record.code.to_vec();
        }
        codes
    }

    /// Recall@10 when every code is scored.
    async fn recall(&self, queries: &[Vec<f32>]) -> f64 {
        let (region, codes) = (self.node.region(REGION), self.codes().await);
        let snapshot = region.refresh().await.unwrap();
        assert_eq!(region.verify().await.unwrap(), [""; 0]);
        let metadata = RegionMetadata::load(&self.space, &region.blobs, &snapshot).await.unwrap();
        let project = |vector: &Vec<f32>| {
            let mut point = vec![0.0; self.space.width()];
            self.space.project(vector, &mut point).unwrap();
            point
        };
        let best_ten = |distances: Vec<f32>| {
            let mut positions = Vec::from_iter(0..distances.len());
            positions.select_nth_unstable_by(9, |&a, &b| distances[a].total_cmp(&distances[b]));
            positions[..10].to_vec()
        };
        let (points, mut scorer) =
            (Vec::from_iter(self.vectors.iter().map(project)), Scorer::default());
        let mut found = 0;
        for query in queries.iter().map(project) {
            scorer.set_query(&metadata.anchors, &query);
            let truth = best_ten(points.iter().map(|it| self.space.distance(&query, it)).collect());
            let hits =
                best_ten(codes.iter().map(|it| scorer.distance(&metadata.anchors, it)).collect());
            found += hits.iter().filter(|hit| truth.contains(hit)).count();
        }
        found as f64 / (10 * queries.len()) as f64
    }
}

#[tokio::test(start_paused = true)]
async fn a_shell_is_probed_though_it_is_a_small_share_of_its_region() {
    let mut region = WideRegion::new(Metric::Cosine, PublishTuning::default());
    let (ordinary, shell) = (region.ordinary(66_000), region.shell());
    let means = region.means(&shell);
    region.import(&[&ordinary[..9000], &shell, &ordinary[9000..]].concat()).await;
    let recall = region.recall(&means).await;
    assert!(recall >= 0.95, "{recall}");
    assert_eq!(region.node.region(REGION).refresh().await.unwrap().codes.extra_bits, 0);
}

#[tokio::test(start_paused = true)]
async fn a_shell_is_found_though_it_is_scattered_over_a_write_of_ordinary_records() {
    // With cells so large, the region's own check is never due.
    let tuning = PublishTuning { cell_records: 20_000, ..Default::default() };
    let mut region = WideRegion::new(Metric::Cosine, tuning);
    let (ordinary, shell) = (region.ordinary(9000), region.shell());
    let means = region.means(&shell);
    region.write(&[ordinary, shell].concat()).await;
    let recall = region.recall(&means).await;
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test(start_paused = true)]
async fn codes_are_measured_for_fewer_records_of_what_may_be_a_new_kind() {
    let mut region = WideRegion::new(Metric::Dot, PublishTuning::default());
    let (ordinary, (odd, queries)) = (region.ordinary(2000), region.dominated(110));
    region.write(&ordinary).await;
    region.write(&odd).await;
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test(start_paused = true)]
async fn odd_records_of_small_writes_are_measured_once_those_fill_a_batch() {
    let mut region = WideRegion::new(Metric::Dot, PublishTuning::default());
    // The batch is full at the 3,072nd record, and the region's own check is due at the 3,100th.
    let (ordinary, (odd, queries)) = (region.ordinary(2100), region.dominated(990));
    region.write(&ordinary).await;
    for some in odd.chunks(30) {
        region.write(some).await;
    }
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test(start_paused = true)]
async fn only_the_odd_records_of_a_batch_get_finer_codes() {
    let mut bytes = Vec::new();
    for most_code_loss in [f32::INFINITY, PublishTuning::default().most_code_loss] {
        // With cells so large, the region's own check is never due.
        let tuning = PublishTuning { most_code_loss, cell_records: 10_000, ..Default::default() };
        let mut region = WideRegion::new(Metric::Cosine, tuning);
        let vectors = [region.ordinary(1300), region.shell()].concat();
        region.write(&vectors).await;
        let codes = region.codes().await;
        bytes.push([&codes[..1300], &codes[1300..]].map(|some| some.concat().len()));
    }
    let ([ordinary, odd], [checked_ordinary, checked_odd]) = (bytes[0], bytes[1]);
    assert!(checked_ordinary == ordinary && checked_odd > odd, "{bytes:?}");
}

/// A known bug: no batch has enough of them to show, and they are too few for the region's own check.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "recall is only")]
async fn odd_records_that_come_a_few_at_a_time_among_ordinary_ones_keep_recall() {
    let mut region = WideRegion::new(Metric::Dot, PublishTuning::default());
    let (ordinary, (odd, queries)) = (region.ordinary(8000), region.dominated(110));
    for (many, few) in ordinary.chunks(800).zip(odd.chunks(11)) {
        region.write(&[many, few].concat()).await;
    }
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "recall is only {recall}");
}
