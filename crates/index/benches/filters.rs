//! Measures the field index: its size, and how long a filter takes to find its rows.
//!
//! Payloads are about 200 bytes, with several fields that differ in nearly every record. Vectors
//! are tiny and are never searched. Caches are flushed before each filter, as a pause would do.

#![allow(clippy::disallowed_methods, reason = "a benchmark times real threads")]

mod common;

use std::f64::consts::TAU;
use std::hint::black_box;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use cellsync_index::{Filter, Snapshot};
use clap::Parser;
use rand::seq::IndexedRandom;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use common::{index_of, spread};

const ASSETS: u32 = 500_000;
const DAYS: u32 = 3 * 12 * 28;
const FLUSHED_BYTES: usize = 96 << 20;
const KINDS: [&str; 6] = ["pole", "pole", "pole", "breaker", "meter", "transformer"];
const WORDS: [&str; 16] = [
    "rust", "crack", "loose", "bolt", "seal", "leak", "near", "base", "arm", "wire", "burnt",
    "new", "old", "cover", "lock", "nest",
];

/// Measures the field index.
#[derive(Parser)]
struct Options {
    /// A folder for the index, which is filled unless an earlier run has done so.
    dir: PathBuf,
    /// How many records to fill it with.
    #[arg(long, default_value_t = 2_000_000)]
    records: usize,
    /// How many filters of each kind to time.
    #[arg(long, default_value_t = 200)]
    repeats: usize,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let Options { dir, records, repeats, .. } = Options::parse();
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    time_filters(&index_of(&dir, (0..records).map(|_| payload(rng).to_string()))?, repeats);
    Ok(())
}

fn day(number: u32) -> String {
    format!("{}-{:02}-{:02}", 2023 + number / 336, 1 + number / 28 % 12, 1 + number % 28)
}

fn asset(rng: &mut ChaCha8Rng) -> String {
    let number = rng.random_range(0..ASSETS);
    format!("{}-{number:06}", ["BRK", "POL", "MTR", "TRF"][number as usize % 4])
}

/// Half are in towns, and the rest anywhere in a square of 220 km.
fn place(rng: &mut ChaCha8Rng) -> Value {
    let (mut lat, mut lon) = (rng.random_range(51.5..53.5), rng.random_range(11.8..15.0));
    if rng.random() {
        let (angle, reach) = (rng.random_range(0.0..TAU), 0.1 * rng.random::<f64>());
        lat = f64::floor(lat) + 0.5 + reach * angle.sin();
        lon = f64::floor(lon) + 0.4 + reach * angle.cos();
    }
    json!({"lat": (lat * 1e6).round() / 1e6, "lon": (lon * 1e6).round() / 1e6})
}

fn payload(rng: &mut ChaCha8Rng) -> Value {
    let [hour, minute, second] = [24, 60, 60].map(|end| rng.random_range(0..end));
    let mut words = |count| Vec::from_iter(WORDS.sample(rng, count).copied());
    let (tags, note) = (words(2), words(5).join(" "));
    json!({
        "asset": asset(rng),
        "at": place(rng),
        "crew": rng.random_range(0..100),
        "kind": KINDS.choose(rng),
        "note": note,
        "ohms": f64::from(rng.random_range(0..1_000_000)) / 100.0,
        "tags": tags,
        "time": format!("{}T{hour:02}:{minute:02}:{second:02}Z", day(rng.random_range(0..DAYS))),
    })
}

fn time_filters(snapshot: &Snapshot, repeats: usize) {
    let days = |rng: &mut ChaCha8Rng, days: u32| {
        let first = rng.random_range(0..DAYS - days);
        json!({"gte": day(first), "lt": day(first + days)})
    };
    let ohms = |rng: &mut ChaCha8Rng, share: f64| {
        let least = rng.random_range(0.0..1.0 - share);
        json!({"ohms": {"gte": least * 1e4, "lt": (least + share) * 1e4}})
    };
    let assets = |rng: &mut ChaCha8Rng, count| Vec::from_iter((0..count).map(|_| asset(rng)));
    let near = |rng: &mut ChaCha8Rng, km: u32| json!({"near": place(rng), "km": km});
    type Maker<'a> = &'a dyn Fn(&mut ChaCha8Rng) -> Value;
    let kinds: [(&str, Maker<'_>); _] = [
        ("one asset", &|rng| json!({"asset": asset(rng)})),
        ("all but one asset", &|rng| json!({"$not": {"asset": asset(rng)}})),
        ("30 assets", &|rng| json!({"asset": assets(rng, 30)})),
        ("1,000 assets", &|rng| json!({"asset": assets(rng, 1000)})),
        ("30 crews, 30%", &|rng| json!({"crew": sample(rng, 100, 30).into_vec()})),
        ("a prefix, 0.05%", &|rng| json!({"asset": {"prefix": asset(rng)[..7]}})),
        ("a prefix, 25%", &|rng| json!({"asset": {"prefix": asset(rng)[..4]}})),
        ("a note", &|rng| json!({"note": payload(rng)["note"]})),
        ("a crew, 1%", &|rng| json!({"crew": rng.random_range(0..100)})),
        ("a tag, 12%", &|rng| json!({"tags": WORDS.choose(rng)})),
        ("a kind, 50%", &|_| json!({"kind": "pole"})),
        ("a day, 0.1%", &|rng| json!({"time": days(rng, 1)})),
        ("days, 10%", &|rng| json!({"time": days(rng, DAYS / 10)})),
        ("days, 50%", &|rng| json!({"time": days(rng, DAYS / 2)})),
        ("days, 90%", &|rng| json!({"time": days(rng, DAYS * 9 / 10)})),
        ("numbers, 1%", &|rng| ohms(rng, 0.01)),
        ("numbers, 50%", &|rng| ohms(rng, 0.5)),
        ("within 2 km", &|rng| json!({"at": near(rng, 2)})),
        ("within 20 km", &|rng| json!({"at": near(rng, 20)})),
        ("within 100 km", &|rng| json!({"at": near(rng, 100)})),
        ("five conditions", &|rng| {
            let either = json!([{"tags": WORDS.choose(rng)}, {"kind": "breaker"}]);
            let (at, time) = (near(rng, 20), days(rng, 90));
            json!({"$or": either, "$not": {"crew": 7}, "at": at, "time": time})
        }),
    ];
    let (rng, mut flushed) = (&mut ChaCha8Rng::seed_from_u64(1), vec![0u8; FLUSHED_BYTES]);
    println!("| Filter | Finding its rows, p50 / p99 | A list of 100, p50 / p99 |");
    for (name, make) in kinds {
        let [finding, listing] = [false, true].map(|is_listed| {
            let time = |_| {
                let filter = Filter::try_from(make(rng)).expect("it is within the limits");
                black_box(&mut flushed).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
                let started = Instant::now();
                black_box(match is_listed {
                    true => snapshot.list(&filter, None, 100).len(),
                    false => snapshot.count_matches(&filter),
                });
                started.elapsed()
            };
            spread((0..repeats).map(time).collect())
        });
        println!("| {name} | {finding} | {listing} |");
    }
}
