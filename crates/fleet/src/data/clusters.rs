//! Synthetic embeddings: unit vectors around topics of very uneven size.
//!
//! Round blobs are far easier to route than real embeddings. So a topic here is a flat, stretched
//! cloud, along directions that it shares with other topics, and wide enough to overlap them.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, StandardNormal, Zipf};

use super::{Kind, Vectors, normalize};

/// How many directions the topics choose their axes from.
const DIRECTIONS: usize = 1024;
/// The weight of the topic in a scattered query. Among 2M vectors of [`Shape::embeddings`], this
/// gives it the cosines of a typed fault note among real text, and spreads its neighbours as far.
const TOPIC_WEIGHT: f32 = 0.9;

/// Makes one query.
type MakeQuery = fn(&Clusters, &mut ChaCha8Rng, &mut [f32]);

/// The kinds of query that follow the held-out one.
const HARD_KINDS: [(&str, MakeQuery); 3] = [
    ("scattered", Clusters::scattered),
    ("mean-of-three", Clusters::mean_of_three),
    ("noisy", Clusters::noisy),
];

/// What the vectors look like. Lengths are relative to a topic's centre, which has length 1.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shape {
    /// Values in a vector.
    pub dim: usize,
    /// How many topics there are.
    pub topics: usize,
    /// The Zipf exponent of their sizes: 0 is even, and at 1 the largest is twice the second.
    pub skew: f64,
    /// How many axes a topic stretches along.
    pub axes: usize,
    /// The typical length of a vector's offset along those axes.
    pub spread: f32,
    /// The length of its offset in a random direction.
    pub noise: f32,
    /// The share of rows that come in bursts of near-duplicates, like photos of one pole.
    pub burst_share: f64,
    /// Consecutive rows in a burst.
    pub burst_rows: u64,
    /// How far each is from the burst's own centre.
    pub burst_noise: f32,
}

impl Shape {
    /// Like sentence embeddings with some bursts of photos. The benchmark depends on these values.
    pub fn embeddings(dim: usize) -> Shape {
        Shape {
            dim,
            topics: 4_000,
            skew: 0.9,
            axes: 32,
            spread: 1.3,
            noise: 0.5,
            burst_share: 0.02,
            burst_rows: 6,
            burst_noise: 0.05,
        }
    }

    /// Round clusters of equal size.
    pub fn blobs(dim: usize, topics: usize, noise: f32) -> Shape {
        Shape { topics, skew: 0.0, axes: 0, noise, burst_share: 0.0, ..Shape::embeddings(dim) }
    }

    /// The same, with every row in a burst.
    pub fn in_bursts(self, burst_rows: u64, burst_noise: f32) -> Shape {
        Shape { burst_share: 1.0, burst_rows, burst_noise, ..self }
    }
}

/// Vectors of one [`Shape`], made on demand from a seed.
pub struct Clusters {
    shape: Shape,
    seed: u64,
    sizes: Zipf<f64>,
    topics: Vec<Topic>,
    directions: Vec<Vec<f32>>,
    /// The standard deviation along each of a topic's axes, longest first.
    reach: Vec<f32>,
}

struct Topic {
    centre: Vec<f32>,
    axes: Vec<usize>,
}

/// Keeps the random streams of one seed apart.
enum Purpose {
    Topics,
    Row,
    Burst,
}

impl Clusters {
    /// Lays out the topics.
    ///
    /// # Panics
    /// If the shape has no topics or a negative skew.
    pub fn new(shape: Shape, seed: u64) -> Clusters {
        let mut random = stream(seed, Purpose::Topics, 0);
        let directions = (0..DIRECTIONS).map(|_| unit_vector(shape.dim, &mut random)).collect();
        let topics = (0..shape.topics).map(|_| Topic {
            centre: unit_vector(shape.dim, &mut random),
            axes: (0..shape.axes).map(|_| random.random_range(0..DIRECTIONS)).collect(),
        });
        let mut reach: Vec<f32> =
            (0..shape.axes).map(|i| (i as f32 + 4.0).sqrt().recip()).collect();
        normalize(&mut reach);
        reach.iter_mut().for_each(|length| *length *= shape.spread);
        let sizes = Zipf::new(shape.topics as f64, shape.skew).expect("the shape has topics");
        Clusters { shape, seed, sizes, topics: topics.collect(), directions, reach }
    }

    fn draw(&self, random: &mut ChaCha8Rng, out: &mut [f32]) {
        let topic = self.pick_topic(random);
        out.copy_from_slice(&topic.centre);
        for (&axis, reach) in topic.axes.iter().zip(&self.reach) {
            let offset = reach * random.sample::<f32, _>(StandardNormal);
            add_scaled(out, offset, &self.directions[axis]);
        }
        jitter(out, self.shape.noise, random);
    }

    fn pick_topic(&self, random: &mut ChaCha8Rng) -> &Topic {
        &self.topics[self.sizes.sample(random) as usize - 1]
    }

    /// A topic and two of the directions that topics share, as a note has a subject and some stray
    /// words. Some of its neighbours are outliers of other topics, whose centres are far from it.
    fn scattered(&self, random: &mut ChaCha8Rng, out: &mut [f32]) {
        out.fill(0.0);
        add_scaled(out, TOPIC_WEIGHT, &self.pick_topic(random).centre);
        (0..2).for_each(|_| {
            add_scaled(out, 1.0, &self.directions[random.random_range(0..DIRECTIONS)])
        });
        normalize(out);
    }

    fn mean_of_three(&self, random: &mut ChaCha8Rng, out: &mut [f32]) {
        let mut part = vec![0.0; out.len()];
        out.fill(0.0);
        for _ in 0..3 {
            self.draw(random, &mut part);
            add_scaled(out, 1.0, &part);
        }
        normalize(out);
    }

    /// A held-out query, plus noise of its own length.
    fn noisy(&self, random: &mut ChaCha8Rng, out: &mut [f32]) {
        self.draw(random, out);
        jitter(out, 1.0, random);
    }
}

impl Vectors for Clusters {
    fn dim(&self) -> usize {
        self.shape.dim
    }

    fn kinds(&self) -> Vec<Kind> {
        let names = [Kind::HELD_OUT].into_iter().chain(HARD_KINDS.map(|kind| kind.0));
        names.enumerate().map(|(number, name)| Kind::new(number, name, u64::MAX)).collect()
    }

    fn fill(&self, row: u64, out: &mut [f32]) {
        let mut own = stream(self.seed, Purpose::Row, row);
        if let Some((kind @ 1.., _)) = Kind::locate(row) {
            return HARD_KINDS[kind - 1].1(self, &mut own, out);
        }
        let mut burst = stream(self.seed, Purpose::Burst, row / self.shape.burst_rows);
        if burst.random_bool(self.shape.burst_share) {
            self.draw(&mut burst, out);
            jitter(out, self.shape.burst_noise, &mut own);
        } else {
            self.draw(&mut own, out);
        }
    }
}

fn stream(seed: u64, purpose: Purpose, number: u64) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(number << 2 | purpose as u64);
    random
}

fn add_scaled(sum: &mut [f32], weight: f32, vector: &[f32]) {
    sum.iter_mut().zip(vector).for_each(|(sum, x)| *sum += weight * x);
}

fn unit_vector(dim: usize, random: &mut ChaCha8Rng) -> Vec<f32> {
    let mut vector = vec![0.0; dim];
    jitter(&mut vector, 1.0, random);
    vector
}

/// Moves a vector by about `length` in a random direction, then scales it to unit length.
pub(super) fn jitter(vector: &mut [f32], length: f32, random: &mut ChaCha8Rng) {
    let deviation = length / (vector.len() as f32).sqrt();
    vector.iter_mut().for_each(|x| *x += deviation * random.sample::<f32, _>(StandardNormal));
    normalize(vector);
}
