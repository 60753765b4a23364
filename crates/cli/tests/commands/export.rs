//! `cellsync export`: what it writes, where it writes, and what it needs of the disk.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::Duration;

use cellsync::{Capture, Device, Options};
use cellsync_server::Payload;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::harness::{KEY, Site, eventually, fails, request};

/// Long enough for the importer's quick parser.
const DIM: usize = 32;

/// Each id's vector as bits, and its payload.
type Records = BTreeMap<String, (Vec<u32>, Value)>;

/// Text made of whatever a reader of files might take for something else.
fn text(rng: &mut ChaCha8Rng) -> String {
    let pieces: Vec<_> =
        "{|{\"|{'|}|[|]|\"|\\|\\u007b|/|,|:| |\t|\n|\r|\0|\u{85}|\u{2028}|\u{feff}\
        |é|🙂|0|007|1.0|1e+05|NaN|null|NA|Total|id|vector|payload|$oid|..|%2F"
            .split('|')
            .collect();
    (0..rng.random_range(0..5)).map(|_| *pieces.choose(rng).unwrap()).collect()
}

/// JSON text, spelled in any of the ways that JSON allows.
fn json_text(rng: &mut ChaCha8Rng, depth: usize) -> String {
    let words = ["null", "true", "-0", "1.50", "1E+2", "123456789012345678901234567890", "{}"];
    let count = rng.random_range(0..4);
    let value = match rng.random_range(0..if depth == 0 { 5 } else { 9 }) {
        0 => words.choose(rng).unwrap().to_string(),
        1 | 2 => json!(text(rng)).to_string(),
        3 => {
            let escapes = text(rng).encode_utf16().map(|unit| format!("\\u{unit:04X}")).collect();
            ["\"".into(), escapes, "\"".to_owned()].concat()
        }
        4 => format!("{:?}", [1; DIM]),
        5 => json!(json_text(rng, depth - 1)).to_string(),
        6 => {
            format!("[{}]", Vec::from_iter((0..count).map(|_| json_text(rng, depth - 1))).join(","))
        }
        _ => {
            let field = |_| format!("{}:{}", json!(text(rng)), json_text(rng, depth - 1));
            format!("{{{}}}", Vec::from_iter((0..count).map(field)).join(","))
        }
    };
    let mut space = || *["", "", " ", "\n", "\r\n\t", "\r"].choose(rng).unwrap();
    [space(), &value, space()].concat()
}

/// Ids, vectors and payloads, which start with those at the limits.
fn rows(seed: u64) -> BTreeMap<String, (Vec<f32>, String)> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut payloads = vec![
        "[".repeat(127) + &"]".repeat(127),
        json!("{".repeat(4094)).to_string(),
        json!(r#"{"kind": "photo"}"#).to_string(),
        json!("{'kind': 'photo'}").to_string(),
        r#"{"$serde_json::private::RawValue": "1"}"#.to_owned(),
        r#"{"$serde_json::private::RawValue": 1, "a": {"$serde_json::private::RawValue": []}}"#
            .to_owned(),
    ];
    payloads.extend((0..600).map(|_| json_text(rng, 3)).filter(|text| text.len() <= 4096));
    let row = |(number, payload): (usize, String)| {
        let id = if number == 0 { "é".repeat(63) } else { text(rng) };
        let id = if id.is_empty() || (1..6).contains(&number) { number.to_string() } else { id };
        let mut vector = Vec::from_iter((0..DIM).map(|_| rng.random_range(-1.0..1.0)));
        vector[0] = *[-0.0, 7.038531e-26, 1e-45, 1e9].choose(rng).unwrap();
        (id, (vector, payload))
    };
    // Of rows with one id, the first is kept.
    payloads.into_iter().enumerate().rev().map(row).collect()
}

fn record(vector: &[f32], payload: &str) -> (Vec<u32>, Value) {
    let bits = vector.iter().map(|value| value.to_bits()).collect();
    // A `Value` gives that key a meaning of its own.
    let payload = payload.replace("$serde_json", "serde_json");
    (bits, serde_json::from_str(if payload.is_empty() { "null" } else { &payload }).unwrap())
}

fn read(site: &Site, name: &str) -> Records {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Line {
        id: String,
        vector: Vec<f32>,
        payload: Payload,
    }
    let text = fs::read_to_string(site.path(name)).unwrap();
    let lines = text.split_terminator(['\n', '\r']).map(|line| serde_json::from_str(line).unwrap());
    lines.map(|Line { id, vector, payload }| (id, record(&vector, &payload.0))).collect()
}

/// A site whose tablet `t`, in the folder `t`, writes to the region `north`.
fn site_with_tablet() -> (Site, Device) {
    let site = Site::with_cloud();
    site.run(&format!("collection --dim {DIM}"));
    let options = Options {
        cloud: vec![site.cloud().url.clone()],
        token: Some(site.run("enroll t --region north").trim().into()),
        auto_sync: false,
        ..Options::default()
    };
    let device = Device::open(site.path("t"), options).unwrap();
    (site, device)
}

/// The same, once the tablet has synced a capture and is closed.
fn site_with_a_capture() -> Site {
    let (site, device) = site_with_tablet();
    device.add(&[Capture::new(&[1.0; DIM])]).unwrap();
    device.sync(Duration::from_secs(60)).unwrap();
    site
}

#[test]
fn whatever_an_add_or_an_upsert_accepts_comes_back_from_its_export() {
    let (site, device) = site_with_tablet();
    let (mut captures, mut upserts) = (Records::new(), Vec::new());
    for (key, (vector, payload)) in &rows(1) {
        let ids = device.add(&[Capture::new(vector).key(key).payload(payload)]).unwrap();
        captures.insert(ids[0].clone(), record(vector, payload));
    }
    device.sync(Duration::from_secs(60)).unwrap();
    drop(device);
    let mut records = captures.clone();
    for (id, (vector, payload)) in rows(2) {
        upserts.push(format!(r#"{{"id":{},"vector":{vector:?},"payload":{payload}}}"#, json!(id)));
        records.insert(id, record(&vector, &payload));
    }
    let body = format!(r#"{{"upsert":[{}]}}"#, upserts.join(","));
    let (status, answer) =
        request(&site.cloud().url, "POST /v1/regions/north/changes", KEY, body).unwrap();
    assert_eq!(status, 200, "{answer}");

    for (source, copy, given) in [("--device t", "a", captures), ("--region north", "b", records)] {
        site.run(&format!("export {source} first.jsonl"));
        site.run(&format!("import --region {copy} first.jsonl"));
        site.run(&format!("export --region {copy} second.jsonl"));
        for found in ["first.jsonl", "second.jsonl"].map(|name| read(&site, name)) {
            assert_eq!(found.len(), given.len(), "{source}");
            given.iter().for_each(|(id, record)| assert_eq!(found.get(id), Some(record), "{id:?}"));
        }
    }
}

#[test]
fn an_output_that_is_a_link_is_written_through() {
    let site = site_with_a_capture();
    fs::create_dir(site.path("out")).unwrap();
    symlink("out/latest", site.path("link")).unwrap();
    symlink("today", site.path("out/latest")).unwrap();
    symlink("/dev/fd/1", site.path("stdout")).unwrap();
    symlink("loop", site.path("loop")).unwrap();
    for command in ["export --region north", "bundle --region north", "export --device t"] {
        site.run(&format!("{command} plain"));
        for _ in ["made", "replaced"] {
            site.run(&format!("{command} link"));
            let [plain, today] = ["plain", "out/today"].map(|name| fs::read(site.path(name)));
            assert_eq!(plain.unwrap(), today.unwrap(), "{command}");
            site.write("out/today", "stale");
        }
        fs::remove_file(site.path("out/today")).unwrap();
        let saved = fs::File::create(site.path("saved")).unwrap();
        fails(site.command(&format!("{command} stdout")).stdout(saved), &["descriptor"]);
        site.refuses(&format!("{command} loop"), &["cannot write loop"]);
    }
    assert!(["link", "out/latest", "stdout"].iter().all(|name| site.path(name).is_symlink()));
}

/// Root may write whatever the permissions say, so this asks the kernel how files were opened.
#[cfg(target_os = "linux")]
#[test]
fn reading_a_closed_tablet_opens_nothing_to_write() {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

    let site = site_with_a_capture();
    // A child that another test forked may hold the tablet's own files, and close them late.
    let copied = Command::new("cp").arg("-r").args([site.path("t"), site.path("copy")]).status();
    assert!(copied.unwrap().success());
    let watch = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
    let mut folders = vec![site.path("copy")];
    while let Some(folder) = folders.pop() {
        let changes = WatchFlags::CLOSE_WRITE | WatchFlags::CREATE | WatchFlags::DELETE;
        inotify::add_watch(&watch, &folder, changes).unwrap();
        let inside = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        folders.extend(inside.filter(|path| path.is_dir()));
    }
    site.run("export --device copy rescue.jsonl");
    site.run("verify copy");
    assert_eq!(read(&site, "rescue.jsonl").len(), 1);
    let has_events = || rustix::io::read(&watch, &mut [0; 4096]).is_ok();
    assert!(!has_events());
    fs::File::options().write(true).open(site.path("copy/identity.a")).unwrap();
    eventually(has_events);
}
