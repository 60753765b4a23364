//! Whole stories, with a cloud and tablets.

use serde_json::{Value, json};

use crate::harness::{Server, Site, fails, floats, npy, vectors};

#[test]
fn a_tablet_syncs_works_offline_and_catches_up_across_a_retrain() {
    let (site, rows) = (Site::with_cloud(), vectors(5000, 1));
    site.write("rows.npy", npy(&rows));
    site.run("import --region north rows.npy");
    let tablet = site.tablet("t", &site.run("enroll tablet --region north"), "");
    let capture = vectors(1, 2)[0];
    let added = tablet.call("POST /v1/add", json!({"records": [{"vector": capture, "key": "a"}]}));
    assert_eq!(added, json!({"ids": ["tablet/a"]}));
    let before = tablet.sync();
    assert_eq!((&before["count"], &before["pending"]), (&json!(5001), &json!(0)));
    assert_eq!(tablet.nearest(&rows[5])["id"], "5");

    let written = site.cloud().call("POST /v1/regions/north/changes", json!({"delete": ["5"]}));
    site.run("retrain");
    let after = tablet.sync();
    assert!(after["versions"]["north"].as_u64() >= written["version"].as_u64());
    assert!(after["epochs"]["north"].as_u64() > before["epochs"]["north"].as_u64());
    assert_ne!(tablet.nearest(&rows[5])["id"], "5");
    let feed = site.cloud().get("/v1/regions/north/captures");
    assert_eq!(floats(&feed["captures"][0]["vector"]), capture);
    assert!(site.run("status").contains("tablet"));
}

#[test]
fn pending_captures_survive_a_replaced_token() {
    let site = Site::with_cloud();
    site.cloud().call("PUT /v1/collection", json!({"dim": 8}));
    let tablet = site.tablet("t", &site.run("enroll tablet --region north"), "");
    tablet.call("POST /v1/add", json!({"records": [{"vector": vectors(1, 1)[0]}]}));
    site.run("revoke tablet");
    tablet.refuses("POST /v1/sync", json!({"timeout_s": 30}), 502, &["token"]);
    drop(tablet);

    let tablet = site.tablet("t", &site.run("enroll tablet --region north --replace"), "");
    assert_eq!(tablet.sync()["pending"], 0);
    assert_eq!(site.cloud().get("/v1/regions/north")["count"], 1);
}

#[test]
fn a_bundle_seeds_a_tablet_with_no_network() {
    let (site, rows) = (Site::with_cloud(), vectors(3000, 1));
    site.write("rows.npy", npy(&rows));
    site.run("import --region north rows.npy");
    site.run("bundle --region north north.bundle");
    site.cloud().call("POST /v1/regions/north/changes", json!({"delete": ["5"]}));
    let token = site.run("enroll tablet --region north");
    let bundle = std::fs::read(site.path("north.bundle")).unwrap();

    let field = Site::offline();
    field.write("stick", &bundle);
    assert_eq!(field.tablet("t", &token, "--seed stick").nearest(&rows[5])["id"], "5");
    field.write("cut", &bundle[..bundle.len() / 2]);
    let mut seeding = field.command("device --dir u --listen 127.0.0.1:0 --seed cut");
    fails(seeding.env("CELLSYNC_TOKEN", &token), &["bundle"]);

    let status = field.tablet("t", &token, &format!("--cloud {}", site.cloud().url)).sync();
    assert_eq!(status["count"], 2999);
    assert!(status["received_bytes"].as_u64().unwrap() < bundle.len() as u64 / 10);
}

#[test]
fn a_tablet_refills_a_cloud_that_was_restored_from_a_backup() {
    let (site, rows) = (Site::with_cloud(), vectors(101, 1));
    site.write("rows.npy", npy(&rows[..100]));
    site.run("import --region north rows.npy");
    let token = site.run("enroll tablet --region north");
    site.run("backup --store cellsync-store saved");
    site.run("backup --store cellsync-store saved");
    site.refuses("backup --store saved cellsync-store", &["empty"]);
    let field = Site::offline();
    let tablet = field.tablet("t", &token, &format!("--cloud {}", site.cloud().url));
    tablet.call("POST /v1/add", json!({"records": [{"vector": rows[100], "key": "late"}]}));
    let lost = tablet.sync()["versions"]["north"].as_u64();
    drop(tablet);

    site.refuses("restore --store saved", &["--lost-store", "--accept-loss"]);
    site.run("restore --store saved --lost-store cellsync-store");
    let cloud =
        Server::start(&mut site.command("cloud --store saved --cache c --listen 127.0.0.1:0"));
    let status = field.tablet("t", &token, &format!("--cloud {}", cloud.url)).sync();
    assert!(status["versions"]["north"].as_u64() > lost);
    assert_eq!(floats(&cloud.get("/v1/regions/north/records/tablet%2Flate")["vector"]), rows[100]);
}

#[test]
fn verify_finds_damage_in_a_store_or_a_tablet() {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(100, 1)));
    site.run("import --region north rows.npy");
    let tablet = site.tablet("t", &site.run("enroll tablet --region north"), "");
    tablet.sync();
    assert!(tablet.terminate().success());
    assert!(site.run("verify").starts_with("sound"));

    for (place, inside) in [("t", "t/index"), ("cellsync-store", "cellsync-store/regions")] {
        assert!(site.run(&format!("verify {place}")).starts_with("sound"));
        scramble(&site.path(inside));
        let output = site.command(&format!("verify {place}")).output().unwrap();
        assert!(!output.status.success() && !output.stdout.is_empty(), "{output:?}");
    }
    site.refuses("verify nowhere", &["nowhere"]);
}

fn scramble(path: &std::path::Path) {
    match path.read_dir() {
        Ok(entries) => entries.for_each(|entry| scramble(&entry.unwrap().path())),
        Err(_) => {
            let mut bytes = std::fs::read(path).unwrap();
            bytes.iter_mut().skip(40).step_by(16).for_each(|byte| *byte ^= 1);
            std::fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn eval_measures_a_file() {
    let site = Site::offline();
    site.write("rows.npy", npy(&vectors(3000, 1)));
    site.write("queries.npy", npy(&vectors(100, 2)));
    let report = site.run("eval rows.npy --queries queries.npy --metric l2 --json");
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!((&report["records"], &report["queries"]), (&json!(3000), &json!(100)));
    assert!((0.95..=1.0).contains(&report["recall"].as_f64().unwrap()), "{report}");
    assert!(report["download_bytes"].as_u64() > Some(3000), "{report}");
    assert_eq!(site.path("").read_dir().unwrap().count(), 2, "it leaves nothing behind");
}

#[test]
fn eval_finds_the_queries_by_the_same_field_or_by_a_usual_one() {
    let site = Site::offline();
    let lines = |field: &str| {
        let line = |row| format!("{}\n", json!({field: row, "payload": 1, "text": "a query"}));
        vectors(20, 1).iter().map(line).collect::<String>()
    };
    site.write("mini.jsonl", lines("mini"));
    site.write("usual.jsonl", lines("embedding"));
    for queries in ["mini.jsonl", "usual.jsonl"] {
        let fields = "--vector-field mini --payload-fields text";
        assert!(
            site.run(&format!("eval mini.jsonl {fields} --queries {queries}"))
                .contains("20 queries")
        );
    }
}
