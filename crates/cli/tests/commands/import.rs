//! `cellsync import`. Files that NumPy and PyArrow write are tried in the Python tests.

use serde_json::json;

use crate::harness::{DIM, Site, eventually, fails, floats, npy, vectors};

#[test]
fn a_bad_file_is_explained_and_changes_nothing() {
    let (site, rows) = (Site::with_cloud(), vectors(50, 1));
    let with = |row: [f32; DIM]| npy(&[&rows[..37], &[row], &rows[37..]].concat());
    let whole = npy(&rows);
    let line = |extra: &str| format!("{{\"vector\": [1, 2]{extra}}}\n");
    let files: [(&str, Vec<u8>, &[&str]); _] = [
        ("nan.npy", with([f32::NAN; DIM]), &["row 37", "NaN"]),
        ("zero.npy", with([0.0; DIM]), &["row 37", "zero"]),
        ("cut.npy", whole[..whole.len() - 1].into(), &["cut off", "49 of its 50 rows"]),
        ("header.npy", whole[..40].into(), &["cut off"]),
        ("twice.npy", whole.repeat(2), &["more bytes"]),
        ("empty.npy", npy::<DIM>(&[]), &["no rows"]),
        ("table.dat", b"1,2\n".into(), &["--format"]),
        ("table.hdf5", b"\x89HDF\r\n".into(), &["HDF5", "np.save"]),
        ("table.jsonl", b"\x28\xb5\x2f\xfd".into(), &["zstd -d"]),
        ("cut.jsonl.gz", b"\x1f\x8b\x08\0\0".into(), &["cut off"]),
        ("ragged.csv", b"id,v0,v1\na,1,2\nb,1\n".into(), &["row 1", "line 3", "2 columns"]),
        ("quote.csv", b"v0,v1,note\n1,2,\"a\n3,4,b\n".into(), &["line 2", "not closed"]),
        ("comma.csv", b"v0;v1\n1,5;2\n".into(), &["line 2", "decimal point"]),
        ("height.csv", b"v0;v1;m\n1;2;3\n1;2;4,5\n".into(), &["line 3", "4,5", "--text-fields"]),
        ("toy.csv", b"0,1\n1,0\n".into(), &["a header or a vector"]),
        ("twice.csv", b"v0,v1,a,a\n1,2,3,4\n".into(), &["two columns"]),
        ("joined.csv", "\u{feff}id,0,1\na,1,2\n\u{feff}id,0,1\n".into(), &["repeats the header"]),
        ("swallowed.tsv", b"vector\tt\n[1,2]\t\"a\n[3,4]\t5\"\n".into(), &["one row or several"]),
        ("gap.csv", b"v0,v1,v3\n1,2,3\n".into(), &["--vector-field"]),
        ("ids.csv", b"7,0.5,1\n8,1,0.5\n".into(), &["first column looks like ids"]),
        ("excel.csv", b"id,v0,v1\n1.23E+11,1,2\n".into(), &["lost digits"]),
        ("short.csv", b"vector\n[1. ... 2.]\n".into(), &["shortened"]),
        ("frame.json", br#"{"vector": {"0": [1, 2]}}"#.into(), &["orient"]),
        ("truth.ivecs", [2u32, 7, 9].map(u32::to_le_bytes).concat(), &["neighbours"]),
        ("truth.fvecs", [2u32, 7, 9].map(u32::to_le_bytes).concat(), &["integers"]),
        (
            "cut.fvecs",
            [2u32, 1 << 30, 0, 2, 0].map(u32::to_le_bytes).concat(),
            &["row 1", "cut off"],
        ),
        ("not.parquet", b"text".into(), &["not a Parquet file"]),
        ("ragged.jsonl", (line("") + r#"{"vector": [1]}"#).into(), &["row 1", "1 values"]),
        ("cut.jsonl", (line("") + "\n{\"vec").into(), &["row 1", "line 3", "bad JSON"]),
        ("bare.jsonl", b"[1, 2]\n[3, NaN]".into(), &["row 1", "line 2", "vector[1]: NaN"]),
        ("pretty.json", b"{\n\"vector\": [1, 2]\n}".into(), &["line 1", "jq -c"]),
        ("open.json", format!("[{}", line("")).into(), &["bad JSON"]),
        ("some.jsonl", (line(r#", "id": 1"#) + &line("")).into(), &["row 1", "others don't"]),
        ("again.jsonl", line(r#", "id": "twin""#).repeat(2).into(), &["row 1", "twin"]),
        ("id.jsonl", line(&format!(r#", "id": "{:129}""#, "")).into(), &["row 0", "129 bytes"]),
        ("big.jsonl", line(&format!(r#", "note": "{:4096}""#, "")).into(), &["row 0", "payload"]),
    ];
    for (name, bytes, causes) in files {
        site.write(name, bytes);
        site.refuses(&format!("import --region north {name}"), &[&[name], causes].concat());
    }
    site.write("good.npy", whole);
    site.refuses("import --region north absent.npy", &["absent.npy", "No such file"]);
    site.refuses("import --region ../north good.npy", &["../north"]);
    site.write("ids.txt", "a\nb\n");
    site.refuses("import --region north good.npy --ids ids.txt", &["`id`", "--no-ids-heading"]);
    site.write("ids.txt", "id\na\nb\n");
    site.refuses("import --region north good.npy --ids ids.txt", &["row 2", "too few lines"]);
    let import = "import --region north good.npy";
    fails(site.command(import).env("CELLSYNC_ADMIN_KEY", "wrong"), &["key", "401"]);
    fails(site.command(import).env_remove("CELLSYNC_ADMIN_KEY"), &["CELLSYNC_ADMIN_KEY"]);
    fails(site.command(import).env_remove("CELLSYNC_URL"), &["CELLSYNC_URL"]);

    let status = site.cloud().get("/v1/status");
    assert_eq!((&status["regions"], &status["collection"]["dim"]), (&json!([]), &json!(null)));
}

#[test]
fn a_file_past_the_row_limit_is_refused_unread() {
    let site = Site::with_cloud();
    let rows = cellsync_cloud::ImportPart::MAX_RECORDS as u64 + 1;
    site.write("long.fvecs", [2u32, 1 << 30, 0].map(u32::to_le_bytes).concat());
    let file = std::fs::File::options().write(true).open(site.path("long.fvecs")).unwrap();
    file.set_len(12 * rows).unwrap();
    site.refuses("import --region north long.fvecs", &["over 16000000 rows", "split it"]);
}

#[test]
fn a_long_file_of_lines_keeps_its_order_and_its_other_lists() {
    let site = Site::with_cloud();
    let vector = |row: usize| Vec::from_iter((0..40).map(|column| (row + column) as f32 / 7.0));
    let (decoy, note) = (vec![1; 50], "n".repeat(3000));
    let payloads = [
        json!({"note": note}),
        json!({"list": decoy, "note": note}),
        json!({"inner": {"vector": decoy}, "note": note}),
        json!({"quote": format!("\"vector\": {decoy:?}"), "note": note}),
    ];
    let line =
        |row| format!("{{\"payload\": {}, \"vector\": {:?}}}\n", payloads[row % 4], vector(row));
    let lines = String::from_iter((0..4000).map(line));
    site.write("bad.jsonl", [lines.as_bytes(), b"\n\xff\n"].concat());
    site.refuses("import --region north bad.jsonl", &["row 4000", "line 4002", "UTF-8"]);
    site.write("rows.jsonl", lines);
    assert!(site.run("import --region north rows.jsonl").contains("has 4000"));
    for row in (0..4000).step_by(333) {
        let record = site.cloud().get(&format!("/v1/regions/north/records/{row}"));
        assert_eq!(
            (floats(&record["vector"]), &record["payload"]),
            (vector(row), &payloads[row % 4])
        );
    }
}

#[test]
fn row_numbers_never_overwrite_unless_asked() {
    let (site, first, second) = (Site::with_cloud(), vectors(30, 1), vectors(20, 2));
    site.write("first.npy", npy(&first));
    site.write("second.npy", npy(&second));
    site.write("narrow.npy", npy(&[[1.0, 2.0]]));
    let vector =
        |id| floats(&site.cloud().get(&format!("/v1/regions/north/records/{id}"))["vector"]);
    site.run("import --region north first.npy");
    let before = site.cloud().get("/v1/regions/north");

    site.refuses("import --region north second.npy --first-id 29", &["29", "overwrite"]);
    site.refuses("import --region north narrow.npy --first-id 30", &["row 0", "2 values"]);
    assert_eq!(site.cloud().get("/v1/regions/north"), before);
    site.run("import --region north second.npy --first-id 30");
    assert_eq!([vector(0), vector(30)], [first[0], second[0]]);
    site.run("import --region north second.npy --overwrite");
    assert_eq!([vector(0), vector(20)], [second[0], first[20]]);
    assert_eq!(site.cloud().get("/v1/regions/north")["count"], 50);
}

#[test]
fn a_dry_run_counts_what_would_change_and_changes_nothing() {
    let (site, rows) = (Site::with_cloud(), vectors(30, 1));
    site.write("first.npy", npy(&rows[..20]));
    site.write("second.npy", npy(&[&vectors(5, 2), &rows[5..]].concat()));
    let said = site.run("import --region north first.npy --dry-run");
    assert!(said.contains("the id \"0\"") && said.contains("add 20 records, change 0"), "{said}");
    let status = site.cloud().get("/v1/status");
    assert_eq!((&status["regions"], &status["collection"]["dim"]), (&json!([]), &json!(null)));

    site.run("import --region north first.npy");
    let (before, counts) =
        (site.cloud().get("/v1/regions/north"), "add 10 records, change 5 and leave 15");
    site.refuses("import --region north second.npy --dry-run", &["--overwrite", counts]);
    assert!(site.run("import --region north second.npy --dry-run --overwrite").contains(counts));
    assert!(site.run("import --region south second.npy --dry-run").contains("add 30 records"));
    assert_eq!(site.cloud().get("/v1/regions/north"), before);
    assert_eq!(site.cloud().get("/v1/status")["regions"].as_array().map(Vec::len), Some(1));
}

#[test]
fn a_killed_import_is_all_or_nothing_and_can_be_run_again() {
    let site = Site::with_cloud();
    let line = |row| format!("{}\n", json!({"vector": row, "note": "n".repeat(4000)}));
    site.write("rows.jsonl", vectors(12_000, 1).iter().map(line).collect::<String>());
    let import = "import --region north rows.jsonl --overwrite";
    let mut killed = site.command(import).spawn().unwrap();
    eventually(|| site.path("cellsync-store/regions/north/parts").exists());
    killed.kill().unwrap();
    killed.wait().unwrap();

    let count = || site.cloud().get("/v1/status")["regions"][0]["count"].as_u64().unwrap_or(0);
    assert!([0, 12_000].contains(&count()));
    site.run(import);
    assert_eq!(count(), 12_000);
}

#[test]
fn an_import_that_never_saw_its_answer_succeeds_when_run_again() {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(30_000, 1)));
    let import = "import --region north rows.npy";
    let mut killed = site.command(import).spawn().unwrap();
    // The commit is logged before it is encoded and answered.
    let version = || site.cloud().get("/v1/status")["regions"][0]["version"].as_u64();
    eventually(|| version() > Some(0));
    killed.kill().unwrap();
    if !killed.wait().unwrap().success() {
        assert!(site.run(import).contains("north has 30000"));
    }
    site.refuses(import, &["overwrite"]);
}

#[test]
fn an_unanswered_import_that_was_undone_is_not_taken_for_done() {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(30_000, 1)));
    site.write("other.npy", npy(&vectors(1, 2)));
    let import = "import --region north rows.npy";
    let mut killed = site.command(import).spawn().unwrap();
    eventually(|| site.cloud().get("/v1/status")["regions"][0]["version"].as_u64() > Some(0));
    killed.kill().unwrap();
    killed.wait().unwrap();
    site.run("region north --delete");
    site.run("import --region north other.npy");
    site.refuses(import, &["overwrite"]);
}

#[test]
fn an_export_imports_as_it_was() {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(3, 1)));
    site.write("ids.txt", "\u{feff}valve 1\r\npump/é\r\n7\r\n");
    site.write("payloads.jsonl", "{\"depth\": 1.50}\nnull\n\"text\"\n");
    site.run(
        "import --region north rows.npy --ids ids.txt --no-ids-heading --payloads payloads.jsonl",
    );
    let record = site.cloud().get("/v1/regions/north/records/valve%201");
    assert_eq!(record["payload"], json!({"depth": 1.5}));

    site.run("export --region north north.jsonl");
    site.run("import --region south north.jsonl");
    site.run("export --region south south.jsonl");
    let [north, south] = ["north.jsonl", "south.jsonl"].map(|name| {
        let text = std::fs::read_to_string(site.path(name)).unwrap();
        text.lines().map(String::from).collect::<std::collections::BTreeSet<_>>()
    });
    assert_eq!((north.len(), &north), (3, &south));
    site.refuses("export --region west west.jsonl", &["west"]);
    assert!(!site.path("west.jsonl").exists());
}

#[test]
fn texts_of_several_lines_beside_their_vectors_are_one_row_each() {
    let (site, vector) = (Site::with_cloud(), json!(vectors(1, 1)[0]));
    let files = [
        ("first", format!("text,vector\n\"Hello, Bob\nbye\",\"{vector}\"\n")),
        ("last", format!("vector,text\n\"{vector}\",\"Loose\nbolts, two\"\n")),
    ];
    for (region, text) in files {
        site.write("notes.csv", text);
        site.run(&format!("import --region {region} notes.csv"));
        assert_eq!(site.cloud().get(&format!("/v1/regions/{region}"))["count"], 1);
    }
}
