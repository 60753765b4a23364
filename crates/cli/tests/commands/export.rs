//! `cellsync export`: what it writes, where it writes, and what it needs of the disk.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::Duration;

use cellsync::{Capture, Device, Options};
use cellsync_cloud::api;
use cellsync_server::Payload;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::harness::{KEY, Site, eventually, fails, npy, request};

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

/// Takes from each row of a tablet's export the `time` that tells it from a region's record.
fn strip_times(site: &Site, name: &str) {
    let text = fs::read_to_string(site.path(name)).unwrap();
    let lines = text.lines().map(|line| line.strip_suffix(r#","time":null}"#).unwrap());
    site.write(name, Vec::from_iter(lines).join("}\n") + "}\n");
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

    let sources = [
        ("--device t", &captures),
        ("--region north --captures", &captures),
        ("--region north", &records),
    ];
    for (number, (source, given)) in sources.into_iter().enumerate() {
        let assert_has_given = |name: &str| {
            let found = read(&site, name);
            assert_eq!(found.len(), given.len(), "{source}");
            given.iter().for_each(|(id, record)| assert_eq!(found.get(id), Some(record), "{id:?}"));
        };
        let formats: [(_, &[u8]); _] =
            [("jsonl", b"{"), ("jsonl.gz", b"\x1f\x8b"), ("Parquet", b"PAR1")];
        for (extension, start) in formats {
            let (first, copy) = (format!("first.{extension}"), format!("{extension}-{number}"));
            site.run(&format!("export {source} {first}"));
            assert!(fs::read(site.path(&first)).unwrap().starts_with(start), "{source} {first}");
            let mut import = format!("import --region {copy} {first}");
            if source != "--region north" {
                for options in ["", "--dry-run", "--payload-fields", "--payload-fields payload"] {
                    site.refuses(&format!("{import} {options}"), &["--share-captures"]);
                }
                import += " --share-captures";
            }
            site.run(&import);
            site.run(&format!("export --region {copy} second.jsonl"));
            assert_has_given("second.jsonl");
        }
        if source == "--device t" {
            strip_times(&site, "first.jsonl");
        }
        if !source.ends_with("--captures") {
            assert_has_given("first.jsonl");
        }
    }
}

/// The ids and times in a Parquet export of the feed.
fn feed_rows(site: &Site, name: &str) -> Vec<(String, i64)> {
    let reader = SerializedFileReader::new(fs::File::open(site.path(name)).unwrap()).unwrap();
    let rows = reader.into_iter().map(Result::unwrap);
    rows.map(|row| (row.get_string(0).unwrap().clone(), row.get_timestamp_millis(3).unwrap()))
        .collect()
}

#[test]
fn an_export_of_the_feed_prints_the_cursor_that_the_next_starts_after() {
    let (site, device) = site_with_tablet();
    let (mut cursor, mut exported) = (String::new(), Vec::new());
    for count in [1200, 0, 3] {
        if count > 0 {
            device.add(&Vec::from_iter((0..count).map(|_| Capture::new(&[1.0; DIM])))).unwrap();
            device.sync(Duration::from_secs(60)).unwrap();
        }
        cursor =
            site.run(&format!("export --region north --captures new.parquet --after={cursor}"));
        site.run(&format!("ack --region north {cursor}"));
        let rows = feed_rows(&site, "new.parquet");
        assert_eq!(rows.len(), count);
        exported.extend(rows);
    }
    let printed = site.run("captures --region north");
    let feed = printed.lines().map(|line| serde_json::from_str::<api::Capture>(line).unwrap());
    assert!(feed.map(|it| (it.id, it.time.unwrap().timestamp_millis())).eq(exported));

    site.refuses("export --region north --captures --after nonsense new.parquet", &["cursor"]);
    assert_eq!(feed_rows(&site, "new.parquet").len(), 3);
    site.refuses(&format!("export --region north --after {cursor} new.parquet"), &["--captures"]);
}

#[test]
fn an_export_of_the_feed_imports_with_each_captures_last_correction() {
    let (site, device) = site_with_tablet();
    for (key, value) in [("a", 1.0), ("b", 2.0), ("a", 3.0), ("a", 4.0)] {
        let mut vector = [1.0; DIM];
        vector[0] = value;
        device.delete(&[format!("t/{key}")]).unwrap();
        device.add(&[Capture { key: Some(key), ..Capture::new(&vector) }]).unwrap();
        device.sync(Duration::from_secs(60)).unwrap();
    }
    site.run("export --region north north.jsonl");
    for format in ["jsonl", "parquet"] {
        site.run(&format!("export --region north --captures feed.{format}"));
        site.run(&format!("import --region {format} feed.{format} --share-captures"));
        let compared =
            site.run(&format!("import --region {format} north.jsonl --overwrite --dry-run"));
        assert!(compared.contains("add 0 records, change 0 and leave 2"), "{compared}");
    }
}

#[test]
fn each_ids_capture_with_the_highest_order_is_imported_however_the_rows_are_sorted() {
    let site = Site::with_cloud();
    // Their times run the other way, and 010 would be no number.
    let captures = [("t/a", "009", 3), ("t/a", "010", 2), ("t/a", "100", 1), ("t/b", "001", 4)];
    let line = |&(id, order, n): &(&str, &str, u8)| {
        let time = format!("2025-03-15T08:00:0{n}Z");
        json!({"id": id, "vector": [1, n], "payload": n, "time": time, "order": order}).to_string()
    };
    let row = |&(id, order, n): &(&str, &str, u8)| format!("{id};[1, {n}];{n};;{order}");
    let expected = [("t/a", 1), ("t/b", 4)]
        .map(|(id, n)| (id.into(), record(&[1.0, n as f32], &n.to_string())));
    for (number, places) in [[0, 1, 2, 3, 3], [2, 3, 1, 0, 2], [1, 2, 0, 3, 1]].iter().enumerate() {
        let sorted = places.map(|place| &captures[place]);
        site.write("feed.jsonl", sorted.map(line).join("\n"));
        site.write(
            "feed.csv",
            format!("id;vector;payload;time;order\n{}", sorted.map(row).join("\n")),
        );
        for format in ["jsonl", "csv"] {
            let import = format!("import --region {format}{number} feed.{format}");
            site.refuses(&format!("{import} --payload-fields"), &["--share-captures"]);
            assert!(site.run(&format!("{import} --share-captures")).starts_with("imported 2 "));
            site.run(&format!("export --region {format}{number} out.jsonl"));
            assert_eq!(read(&site, "out.jsonl"), Records::from(expected.clone()));
        }
    }
    site.write("tied.jsonl", [("t/a", "1", 1), ("t/a", "1", 2)].each_ref().map(line).join("\n"));
    site.refuses("import --region tied tied.jsonl --share-captures", &["row 1", "other content"]);
}

#[test]
fn a_correction_in_an_export_with_no_order_is_refused() {
    let site = Site::with_cloud();
    let entry = |time| json!({"id": "t/a", "vector": vec![1; DIM], "payload": null, "time": time});
    let [early, late] = ["2025-03-15T08:00:00Z", "2025-03-15T08:00:00.250Z"].map(entry);
    let [zoneless, before] = ["2025-03-15 08:00:01", "2025-03-15 08:00:00"].map(entry);
    for (first, second) in [(&late, &early), (&zoneless, &before), (&late, &late)] {
        site.write("sorted.jsonl", format!("{first}\n{second}\n"));
        site.refuses(
            "import --region other sorted.jsonl --share-captures",
            &["row 1", "t/a", "earlier row"],
        );
    }
}

#[test]
fn a_parquet_export_of_several_row_groups_imports_unchanged() {
    let site = Site::with_cloud();
    let row =
        |number: usize| std::array::from_fn::<_, 1024, _>(|at| (number % (at + 2) + 1) as f32);
    site.write("rows.npy", npy(&Vec::from_iter((0..9500).map(row))));
    site.run("import --region north rows.npy");
    site.run("export --region north all.parquet");
    let reader = SerializedFileReader::new(fs::File::open(site.path("all.parquet")).unwrap());
    assert_eq!(reader.unwrap().num_row_groups(), 2);
    let compared = site.run("import --region north all.parquet --overwrite --dry-run");
    assert!(compared.contains("add 0 records, change 0 and leave 9500"), "{compared}");
}

#[test]
fn an_exported_record_named_total_is_not_taken_for_a_row_of_totals() {
    let site = Site::with_cloud();
    site.write("rows.jsonl", r#"{"id": "Total", "vector": [1, 2]}"#);
    site.run("import --region north rows.jsonl");
    site.run("export --region north all.parquet");
    assert!(site.run("import --region south all.parquet").contains("south has 1 "));
}

#[test]
fn an_export_refuses_a_name_that_promises_another_format() {
    let site = site_with_a_capture();
    for source in ["--device t", "--region north", "--region north --captures"] {
        for name in ["a.csv", "a.TSV", "a.npy", "a.npz", "a.fvecs", "a.csv.gz"] {
            site.refuses(&format!("export {source} {name}"), &[name, ".parquet or .jsonl"]);
            assert!(!site.path(name).exists());
        }
        site.refuses(&format!("export {source} a.parquet.gz"), &["leave out the .gz"]);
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
    strip_times(&site, "rescue.jsonl");
    assert_eq!(read(&site, "rescue.jsonl").len(), 1);
    let has_events = || rustix::io::read(&watch, &mut [0; 4096]).is_ok();
    assert!(!has_events());
    fs::File::options().write(true).open(site.path("copy/identity.a")).unwrap();
    eventually(has_events);
}
