//! A device on a simulated disk, and numbered captures.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cellsync::{
    Body, Capture, Collection, Engine, MAX_K, Metric, Options, Result, Search, Transport, Tuning,
};
use cellsync_host::{Host, MemoryDisk};
use cellsync_protocol::{Dtype, Token};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

pub const DIM: usize = 8;
pub const FOLDER: &str = "/tablet";

#[derive(Debug)]
pub struct Offline;

#[async_trait::async_trait]
impl Transport for Offline {
    async fn send(&self, _: http::Request<Bytes>) -> io::Result<http::Response<Body>> {
        Err(io::ErrorKind::NetworkDown.into())
    }
}

/// Sizes that a few dozen captures cross.
pub fn tiny() -> Tuning {
    Tuning {
        tail_records: 3,
        max_tail_records: 6,
        segment_bytes: 1024,
        reserve_bytes: 8 << 10,
        ..Tuning::default()
    }
}

pub fn token() -> Token {
    let collection = Collection {
        id: 1,
        dim: DIM,
        metric: Metric::Cosine,
        model: Some("m".into()),
        dtype: Dtype::F32,
    };
    Token { collection, device: "t".into(), regions: vec!["r".into()], secret: [7; 32] }
}

pub fn enrolled(tuning: Tuning) -> Options {
    Options { tuning, ..Options::synced("https://cloud.invalid", token().expose()) }
}

pub fn plain(tuning: Tuning) -> Options {
    Options { tuning, ..Options::embedded(DIM, Metric::Cosine) }
}

pub fn open(disk: &Arc<MemoryDisk>, options: &Options) -> Result<Engine> {
    // Each open needs randomness of its own, as on a real machine.
    let host = Host::simulated(disk.clone(), disk.counters().changes);
    Engine::open(host, Arc::new(Offline), Path::new(FOLDER), options)
}

pub fn vector_of(number: u64, dim: usize) -> Vec<f32> {
    let mut rng = ChaCha8Rng::seed_from_u64(number);
    (0..dim).map(|_| rng.sample(StandardNormal)).collect()
}

pub fn vector(number: u64) -> Vec<f32> {
    vector_of(number, DIM)
}

/// Adds captures in one call. Each has its number as key and payload.
pub fn add(engine: &Engine, numbers: impl IntoIterator<Item = u64>) -> Result<Vec<String>> {
    let dim = engine.collection().dim;
    let owned: Vec<_> = numbers.into_iter().map(|n| (n.to_string(), vector_of(n, dim))).collect();
    let captures = owned.iter().map(|(name, vector)| Capture::new(vector).key(name).payload(name));
    engine.add(&captures.collect::<Vec<_>>())
}

pub fn delete(engine: &Engine, numbers: impl IntoIterator<Item = u64>) -> Result<()> {
    let device = engine.status().device;
    engine.delete(&numbers.into_iter().map(|n| format!("{device}/{n}")).collect::<Vec<_>>())
}

/// The numbers of all that a search finds, which must be what the status counts.
pub fn found(engine: &Engine) -> BTreeSet<u64> {
    let hits =
        engine.search(Search::new(&vector_of(0, engine.collection().dim), MAX_K)).unwrap().hits;
    let numbers: BTreeSet<u64> =
        hits.iter().map(|hit| hit.payload.as_ref().unwrap().parse().unwrap()).collect();
    assert_eq!(numbers.len(), hits.len(), "a record is a hit twice");
    assert_eq!(numbers.len() as u64, engine.status().count);
    numbers
}

pub fn set(numbers: impl IntoIterator<Item = u64>) -> BTreeSet<u64> {
    numbers.into_iter().collect()
}

pub fn finish_upkeep(engine: &Engine) -> Result<()> {
    for _ in 0..100_000 {
        if !engine.maintain()? {
            return Ok(());
        }
    }
    panic!("upkeep never ends");
}

/// The files whose paths contain `part`, with their sizes.
pub fn files(disk: &MemoryDisk, part: &str) -> Vec<(PathBuf, u64)> {
    disk.files().into_iter().filter(|(path, _)| path.to_str().unwrap().contains(part)).collect()
}

pub fn verify(disk: &Arc<MemoryDisk>) -> Vec<String> {
    Engine::verify(&Host::simulated(disk.clone(), 0), Path::new(FOLDER)).unwrap()
}
