//! The commands that mend, undo and trace, with real tablets.

use serde_json::{Value, json};

use crate::harness::{Server, Site, eventually, npy, succeeds, vectors};

fn json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// A cloud with 20 records in `north`, and a tablet that has them.
fn site_with_tablet() -> (Site, Server) {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(20, 1)));
    site.run("collection --captures hold");
    site.run("import --region north rows.npy");
    let tablet = site.tablet("t", &site.run("enroll t --region north"), "");
    tablet.sync();
    (site, tablet)
}

#[test]
fn captures_are_promoted_patched_and_rolled_back_and_the_audit_says_by_whom() {
    let (site, tablet) = site_with_tablet();
    let key = site.run("keys create --name job");
    let as_job = |line: &str| succeeds(site.command(line).env("CELLSYNC_ADMIN_KEY", &key));
    let photo = vectors(1, 2)[0];
    tablet.call("POST /v1/add", json!({"records": [{"key": "photo", "vector": photo}]}));
    tablet.sync();
    assert_eq!(json_lines(&as_job("captures --region north"))[0]["id"], "t/photo");
    let promoted: Value = serde_json::from_str(&as_job("promote --region north t/photo")).unwrap();
    let cursor = site.cloud().get("/v1/regions/north/captures")["next"].take();
    as_job(&format!("ack --region north {}", cursor.as_str().unwrap()));

    site.write(
        "bad.jsonl",
        "{\"id\": \"t/photo\", \"payload\": 1}\n{\"id\": \"absent\", \"payload\": 2}",
    );
    site.refuses("patch --region north bad.jsonl", &["absent"]);
    site.write("short.jsonl", "\n{\"id\": \"t/photo\"}");
    site.refuses("patch --region north short.jsonl", &["line 2", "payload"]);
    // As PowerShell saves it: a JSON list, in UTF-16.
    let patches = "\u{feff}[{\"id\": \"t/photo\",\r\n\"payload\": {\"kind\": \"fault\"}}]";
    site.write("good.json", Vec::from_iter(patches.encode_utf16().flat_map(u16::to_le_bytes)));
    as_job("patch --region north good.json");
    tablet.sync();
    assert_eq!(tablet.nearest(&photo)["payload"], json!({"kind": "fault"}));
    as_job(&format!("rollback --region north {}", promoted["version"]));
    tablet.sync();
    assert_eq!(tablet.nearest(&photo)["payload"], Value::Null);

    let entries = json_lines(&site.run("audit --json --region north"));
    let by_job = entries.iter().filter(|entry| entry["key"] == "job").map(|entry| &entry["action"]);
    assert_eq!(Vec::from_iter(by_job), ["promote", "ack", "change", "rollback"]);
    let misspelt = site.command("audit --region North").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&misspelt).contains("no entry names the region North"));
}

#[test]
fn a_wiped_tablet_keeps_only_its_unconfirmed_captures_and_they_can_be_exported() {
    let (site, tablet) = site_with_tablet();
    site.refuses("reassign t --region North", &["no region North"]);
    site.refuses("region north --delete", &["tablets"]);
    tablet.call("POST /v1/add", json!({"records": [{"key": "late", "vector": vectors(1, 2)[0]}]}));
    site.run("revoke t --wipe");
    tablet.refuses("POST /v1/sync", json!({"timeout_s": 60}), 502, &["token"]);
    eventually(|| tablet.get("/v1/status")["count"] == 1);
    assert!(site.run("status --device t").contains("was sent the order to wipe"));

    assert!(tablet.terminate().success());
    site.run("export --device t rescued.jsonl");
    site.run("region north --delete");
    assert!(site.run("import --region north rescued.jsonl").contains("north has 1 "));
}

#[test]
fn verify_names_a_backup_that_was_interrupted_before_its_first_copy() {
    let site = Site::offline();
    std::fs::create_dir(site.path("copy")).unwrap();
    site.write("copy/unfinished-backup", "");
    site.refuses("verify copy", &["backup", "interrupted"]);
}
