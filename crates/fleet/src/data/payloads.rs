//! The payloads of imported records: about 200 bytes of ordinary JSON about an asset.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::history::Filter;

/// How many values each field that [`filters`] tests can have. All are equally likely.
const CREWS: u32 = 10;
const FEEDERS: u32 = 100;
const SITES: u32 = 10_000;

const STATES: [&str; 2] = ["open", "closed"];
const ASSETS: [&str; 6] = ["BRK", "TRF", "POL", "REC", "CAP", "MTR"];
const FINDINGS: [&str; 8] = [
    "light corrosion",
    "oil stain",
    "cracked housing",
    "loose bolt",
    "no defect",
    "faded label",
    "bird nest",
    "worn contact",
];
const PARTS: [&str; 6] = ["base plate", "bushing", "door seal", "crossarm", "ground wire", "lid"];
const ADVICE: [&str; 4] = ["check again", "replace it", "no action", "clean it"];

/// The payload of the record that has this row's vector, as compact JSON.
pub fn payload(row: u64) -> String {
    let random = &mut ChaCha8Rng::seed_from_u64(row);
    let [asset, finding, part, advice, status] = [&ASSETS[..], &FINDINGS, &PARTS, &ADVICE, &STATES]
        .map(|words| *words.choose(random).expect("no list is empty"));
    let [serial, crew, feeder, site, month, day, lat, lon, weeks] =
        [1_000_000, CREWS, FEEDERS, SITES, 12, 28, 100_000, 100_000, 52]
            .map(|count| random.random_range(0..count));
    let degrees = |whole: u32, part: u32| f64::from(whole * 100_000 + part) / 1e5;
    let fields = json!({
        "asset": format!("{asset}-{serial:06}"),
        "at": { "lat": degrees(52, lat), "lon": degrees(13, lon) },
        "crew": crew,
        "day": format!("2025-{:02}-{:02}", month + 1, day + 1),
        "feeder": format!("F{feeder}"),
        "note": format!("{finding} at the {part}, {advice} within {} weeks", weeks + 1),
        "site": format!("S{site}"),
        "status": status,
    });
    fields.to_string()
}

/// Filters on those payloads, each with the share of records that it matches.
pub fn filters() -> [(&'static str, Filter); 4] {
    let tests = [
        ("50%", "status", json!(STATES[0])),
        ("10%", "crew", json!(3)),
        ("1%", "feeder", json!("F42")),
        ("0.01%", "site", json!("S777")),
    ];
    tests.map(|(share, field, value)| (share, Filter::from_iter([(field.to_owned(), value)])))
}
