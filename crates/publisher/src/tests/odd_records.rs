//! A few odd records among many ordinary ones get codes that are fine enough, and the rest keep theirs.

use cellsync_codec::{Scorer, Space, kmeans};
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::StandardNormal;

use super::*;
use crate::metadata::RegionMetadata;
use crate::snapshot::Coded;
use crate::storage::decode;

/// Shells are thin only in many dimensions.
const WIDE: usize = 320;
/// How far an ordinary record lies from the centre of its cluster.
const ORDINARY_RADIUS: f32 = 0.7;

/// A region of wide vectors, whose ids are their positions.
struct WideRegion {
    world: World,
    node: Publisher,
    space: Space,
    vectors: Vec<Vec<f32>>,
}

/// How well some queries were answered.
struct Outcome {
    recall: f64,
    /// For each query, the true distances of its worst hit and of the true tenth.
    worst_and_tenth: Vec<(f32, f32)>,
}

impl Outcome {
    /// Asserts the bound that `docs/promises.md` states for near-ties under l2.
    fn assert_misses_are_near_ties(&self) {
        let shortfall = |&(worst, tenth): &(f32, f32)| (worst - tenth) / (2.0 * tenth);
        let shortfalls = Vec::from_iter(self.worst_and_tenth.iter().map(shortfall));
        let mean = shortfalls.iter().sum::<f32>() / shortfalls.len() as f32;
        assert!(mean <= 0.002 && shortfalls.iter().all(|&it| it <= 0.006), "{shortfalls:?}");
    }
}

fn node_of(world: &World, metric: Metric) -> Publisher {
    let collection = Collection { dim: WIDE, metric, ..collection() };
    let context =
        Context::new("node", world.host.clone(), world.objects.clone(), Tuning::default());
    Publisher::new(context, "/cache".into(), &collection, world.tuning.clone()).unwrap()
}

/// With cells so large, the region's own recall check is never due.
fn unchecked() -> PublishTuning {
    PublishTuning { cell_records: 20_000, ..Default::default() }
}

impl WideRegion {
    fn new(metric: Metric, tuning: PublishTuning) -> WideRegion {
        let world = World::new(1, tuning);
        let node = node_of(&world, metric);
        WideRegion { space: node.shared.space.clone(), world, node, vectors: Vec::new() }
    }

    /// Goes on with a new node, which has the world's tuning and an empty cache.
    fn restart(&mut self) {
        self.node = node_of(&self.world, self.space.metric());
    }

    /// `count` vectors that lie about `radius` from `centre`.
    fn cloud(&mut self, centre: &[f32], count: usize, radius: f32) -> Vec<Vec<f32>> {
        let deviation = radius / (WIDE as f32).sqrt();
        let mut noise = || deviation * self.world.rng.sample::<f32, _>(StandardNormal);
        (0..count).map(|_| centre.iter().map(|value| value + noise()).collect()).collect()
    }

    fn ordinary(&mut self, count: usize) -> Vec<Vec<f32>> {
        self.clusters(count, ORDINARY_RADIUS)
    }

    /// `count` vectors, in clusters of 100 with the given `radius`.
    fn clusters(&mut self, count: usize, radius: f32) -> Vec<Vec<f32>> {
        let topics = self.cloud(&[0.0; WIDE], count / 100, 1.0);
        topics.iter().flat_map(|topic| self.cloud(topic, 100, radius)).collect()
    }

    /// Twenty clusters of 50 that were scaled to unit length and then shifted, in no order.
    fn shell(&mut self) -> Vec<Vec<f32>> {
        self.shell_of(20, 50, 10.0)
    }

    /// So many `clusters` of one `size`, at unit length from a point that is `shift` from the origin.
    fn shell_of(&mut self, clusters: usize, size: usize, shift: f32) -> Vec<Vec<f32>> {
        let offset = self.cloud(&[0.0; WIDE], 1, shift).remove(0);
        let shift = |vector: Vec<f32>| {
            let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
            vector.iter().zip(&offset).map(|(value, offset)| value / length + offset).collect()
        };
        let topics = self.cloud(&[0.0; WIDE], clusters, 1.0);
        let vectors = topics.iter().flat_map(|topic| self.cloud(topic, size, 0.5));
        let mut shell = Vec::from_iter(vectors.map(shift));
        shell.shuffle(&mut self.world.rng);
        shell
    }

    /// Means of two fifths of `shell`.
    fn means(&mut self, shell: &[Vec<f32>]) -> Vec<Vec<f32>> {
        let mean = |_| {
            kmeans::mean(shell.sample(&mut self.world.rng, shell.len() * 2 / 5).map(Vec::as_slice))
        };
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

    async fn trickle(&mut self, vectors: &[Vec<f32>]) {
        for few in vectors.chunks(10) {
            self.write(few).await;
        }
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
        self.outcome(queries).await.recall
    }

    async fn outcome(&self, queries: &[Vec<f32>]) -> Outcome {
        let (region, codes) = (self.node.region(REGION), self.codes().await);
        let snapshot = region.refresh().await.unwrap();
        let faults = region.verify().await.unwrap();
        assert_eq!(faults.len(), region.blobs.damage.lost_blobs(), "{faults:?}");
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
        let (mut found, mut worst_and_tenth) = (0, Vec::new());
        for query in queries.iter().map(project) {
            scorer.set_query(&metadata.anchors, &query);
            let truth = best_ten(points.iter().map(|it| self.space.distance(&query, it)).collect());
            let hits =
                best_ten(codes.iter().map(|it| scorer.distance(&metadata.anchors, it)).collect());
            found += hits.iter().filter(|hit| truth.contains(hit)).count();
            let farthest = |positions: &[usize]| {
                let distances =
                    positions.iter().map(|&at| self.space.distance(&query, &points[at]));
                distances.fold(f32::MIN, f32::max)
            };
            worst_and_tenth.push((farthest(&hits), farthest(&truth)));
        }
        Outcome { recall: found as f64 / (10 * queries.len()) as f64, worst_and_tenth }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shell_keeps_recall_though_it_is_a_small_share_of_its_region() {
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
    let mut region = WideRegion::new(Metric::Cosine, unchecked());
    let (ordinary, shell) = (region.ordinary(9000), region.shell());
    let means = region.means(&shell);
    region.write(&[ordinary, shell].concat()).await;
    let recall = region.recall(&means).await;
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test(start_paused = true)]
async fn one_small_write_of_dominated_records_keeps_recall() {
    let mut region = WideRegion::new(Metric::Dot, PublishTuning::default());
    let (ordinary, (odd, queries)) = (region.ordinary(2000), region.dominated(110));
    region.write(&ordinary).await;
    region.write(&odd).await;
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test(start_paused = true)]
async fn many_small_writes_of_dominated_records_keep_recall() {
    let mut region = WideRegion::new(Metric::Dot, PublishTuning::default());
    // The region's own check is not due before the 3,100th record.
    let (ordinary, (odd, queries)) = (region.ordinary(2100), region.dominated(990));
    region.write(&ordinary).await;
    for some in odd.chunks(30) {
        region.write(some).await;
    }
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test(start_paused = true)]
async fn ordinary_records_keep_their_bytes_beside_odd_ones() {
    for metric in [Metric::Cosine, Metric::Dot] {
        let bytes = async |odd_count| {
            let mut region = WideRegion::new(metric, unchecked());
            let ordinary = region.ordinary(1000);
            let odd = if metric == Metric::Dot { region.dominated(1000).0 } else { region.shell() };
            region.write(&[&ordinary, &odd[..odd_count]].concat()).await;
            region.codes().await[..1000].concat().len()
        };
        let (alone, beside_odd) = (bytes(0).await, bytes(1000).await);
        assert!(beside_odd <= alone + alone / 100, "{metric}: {alone} became {beside_odd}");
    }
}

#[tokio::test(start_paused = true)]
async fn odd_records_that_come_a_few_at_a_time_among_ordinary_ones_keep_recall() {
    let mut region = WideRegion::new(Metric::Dot, PublishTuning::default());
    let (ordinary, (odd, queries)) = (region.ordinary(8000), region.dominated(110));
    for (many, few) in ordinary.chunks(800).zip(odd.chunks(11)) {
        region.write(&[many, few].concat()).await;
    }
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "recall is only {recall}");
}

#[tokio::test(start_paused = true)]
async fn shells_that_come_ten_records_at_a_time_keep_recall() {
    for (metric, clusters, shift) in [(Metric::L2, 600, 1.0), (Metric::Cosine, 20, 10.0)] {
        let mut region = WideRegion::new(metric, unchecked());
        let (ordinary, shell) =
            (region.ordinary(1100), region.shell_of(clusters, 600 / clusters, shift));
        region.write(&ordinary).await;
        region.trickle(&shell).await;
        let means = region.means(&shell);
        let recall = region.recall(&means).await;
        assert!(recall >= 0.95, "{metric}: {recall}");
    }
}

#[tokio::test(start_paused = true)]
async fn odd_captures_keep_recall_when_a_rollback_encodes_them_again() {
    let mut region = WideRegion::new(Metric::Dot, PublishTuning::default());
    let (ordinary, (odd, queries)) = (region.ordinary(3000), region.dominated(110));
    region.write(&ordinary[..2000]).await;
    let (good, captures) = (region.world.head(), region.records(&odd));
    region.world.log(captures.into_iter().map(Change::Share));
    // This node tolerates no loss, so the next write has the region encoded again.
    region.world.tuning.most_code_loss = 0.0;
    region.restart();
    region.write(&ordinary[2000..]).await;

    region.world.tuning = PublishTuning::default();
    region.restart();
    region.world.log([Change::Rollback(Undo::to(good))]);
    region.world.publish(&region.node).await;
    region.vectors.truncate(2110);
    assert_eq!(region.node.region(REGION).refresh().await.unwrap().codes.extra_bits, 0);
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test(start_paused = true)]
async fn odd_records_keep_recall_when_their_lost_codes_are_replaced() {
    let mut region = WideRegion::new(Metric::Dot, PublishTuning::default());
    let (ordinary, (odd, queries)) = (region.ordinary(2000), region.dominated(110));
    region.write(&ordinary[1..]).await;
    region.write(&odd).await;
    let publication = region.node.region(REGION);
    let lost = publication.refresh().await.unwrap().trees.cells.runs()[0].index;
    super::damage::lose(&mut region.world, &publication, lost).await;
    region.restart();
    region.write(&ordinary[..1]).await;
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "{recall}");
}

/// How a shell of unit radius lies among ordinary clusters.
#[derive(Clone, Copy)]
struct Overlap {
    cluster_radius: f32,
    shift: f32,
}

const AMONG_NARROW_CLUSTERS: Overlap = Overlap { cluster_radius: ORDINARY_RADIUS, shift: 0.5 };
const AMONG_WIDE_CLUSTERS: Overlap = Overlap { cluster_radius: 10.0, shift: 2.0 };

/// A region under l2 with many cells, and a shell that overlaps its records, and so will fall into many.
async fn with_overlapping_shell(overlap: Overlap) -> (WideRegion, Vec<Vec<f32>>) {
    let tuning = PublishTuning { cell_records: 300, group_records: 300, ..Default::default() };
    let mut region = WideRegion::new(Metric::L2, tuning);
    let ordinary = region.clusters(9300, overlap.cluster_radius);
    let shell = region.shell_of(300, 1, overlap.shift);
    region.import(&ordinary).await;
    region.world.tuning.cell_records = unchecked().cell_records;
    region.restart();
    (region, shell)
}

#[tokio::test(start_paused = true)]
async fn one_write_of_a_shell_that_falls_into_many_cells_keeps_recall() {
    let (mut region, shell) = with_overlapping_shell(AMONG_NARROW_CLUSTERS).await;
    region.write(&shell).await;
    let means = region.means(&shell);
    let recall = region.recall(&means).await;
    assert!(recall >= 0.95, "{recall}");
}

#[tokio::test(start_paused = true)]
async fn a_shell_that_trickles_into_many_cells_under_l2_keeps_recall() {
    let (mut region, shell) = with_overlapping_shell(AMONG_NARROW_CLUSTERS).await;
    region.trickle(&shell).await;
    let means = region.means(&shell);
    let recall = region.recall(&means).await;
    assert!(recall >= 0.95, "recall is only {recall}");
}

/// How the means of an overlapping shell fare, if it comes among `others` times as many ordinary records.
async fn shell_among(others: usize, shell_records_a_write: usize, overlap: Overlap) -> Outcome {
    let (mut region, shell) = with_overlapping_shell(overlap).await;
    let mut ordinary = region.clusters(others * shell.len(), overlap.cluster_radius);
    ordinary.shuffle(&mut region.world.rng);
    let many = ordinary.chunks(others * shell_records_a_write);
    for (few, many) in shell.chunks(shell_records_a_write).zip(many) {
        region.write(&[few, many].concat()).await;
    }
    let means = region.means(&shell);
    region.outcome(&means).await
}

#[tokio::test(start_paused = true)]
async fn a_shell_that_trickles_in_among_ordinary_records_under_l2_keeps_recall() {
    let recall = shell_among(2, 10, AMONG_NARROW_CLUSTERS).await.recall;
    assert!(recall >= 0.95, "recall is only {recall}");
}

/// Neither a cell nor a window has enough of the shell to show it.
#[tokio::test(start_paused = true)]
async fn a_shell_that_is_one_in_fifty_of_the_new_records_under_l2_keeps_recall() {
    let outcome = shell_among(49, 20, AMONG_NARROW_CLUSTERS).await;
    outcome.assert_misses_are_near_ties();
    let recall = outcome.recall;
    assert!(recall >= 0.95, "recall is only {recall}");
}

/// A few members fall into other cells than the rest, where they see little but the wide clusters.
#[tokio::test(start_paused = true)]
async fn a_rare_shell_among_far_wider_clusters_under_l2_keeps_recall() {
    let recall = shell_among(49, 20, AMONG_WIDE_CLUSTERS).await.recall;
    assert!(recall >= 0.95, "recall is only {recall}");
}

#[tokio::test(start_paused = true)]
async fn frames_that_come_one_at_a_time_into_a_swollen_cell_keep_recall() {
    let tuning = PublishTuning { cell_records: 10, batch_bytes: 200_000, ..Default::default() };
    // No check of the whole region makes up for the encoder, as none would for a few frames among millions.
    let mut region =
        WideRegion::new(Metric::Cosine, PublishTuning { most_code_loss: 9.0, ..tuning });
    let ordinary = region.ordinary(8000);
    region.write(&ordinary).await;
    let mut frames =
        || Vec::from_iter((0..20).flat_map(|it| region.cloud(&ordinary[400 * it], 1, 0.004)));
    let (writes, queries) = ([(); 16].map(|()| frames()), [(); 5].map(|()| frames()).concat());
    for frames in writes {
        region.write(&frames).await;
    }
    let recall = region.recall(&queries).await;
    assert!(recall >= 0.95, "recall is only {recall}");
}

/// Records that leave three dimensions at zero.
fn with_dead_dimensions(region: &mut WideRegion, count: usize) -> Vec<Vec<f32>> {
    let mut ordinary = region.ordinary(count);
    ordinary.iter_mut().for_each(|vector| vector[..3].fill(0.0));
    ordinary
}

#[tokio::test(start_paused = true)]
async fn frames_whose_near_ties_no_bits_mend_cost_their_region_none() {
    let mut region = WideRegion::new(Metric::Cosine, PublishTuning::default());
    let ordinary = with_dead_dimensions(&mut region, 12_000);
    region.import(&ordinary[..11_000]).await;
    let (frames, before) = (region.cloud(&ordinary[0], 300, 2e-4), region.codes().await);
    region.write(&[&frames, &ordinary[11_000..]].concat()).await;
    let replaced =
        region.codes().await.iter().zip(&before).filter(|(now, then)| now != then).count();
    assert!(replaced < before.len() / 4, "{replaced}");
}

#[tokio::test(start_paused = true)]
async fn a_code_that_seems_too_coarse_is_replaced_only_by_a_clearly_finer_one() {
    let mut region = WideRegion::new(Metric::Cosine, unchecked());
    let ordinary = with_dead_dimensions(&mut region, 600);
    let frames = region.cloud(&ordinary[0], 2006, 0.06);
    region.write(&ordinary).await;
    region.write(&frames[..2000]).await;
    let anchors = cellsync_codec::Anchors::new(region.space.clone());
    for frame in frames[2000..].chunks(1) {
        let before = region.codes().await;
        region.write(frame).await;
        for (now, then) in region.codes().await.iter().zip(&before) {
            assert!(now == then || anchors.is_clearly_finer(now, then).unwrap());
        }
    }
}
