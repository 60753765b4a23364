//! Whole stories, with a cloud and tablets.

use serde_json::{Value, json};

use crate::harness::{Site, floats, npy, vectors};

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
    crate::harness::fails(seeding.env("CELLSYNC_TOKEN", &token), &["bundle"]);

    let status = field.tablet("t", &token, &format!("--cloud {}", site.cloud().url)).sync();
    assert_eq!(status["count"], 2999);
    assert!(status["received_bytes"].as_u64().unwrap() < bundle.len() as u64 / 10);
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
