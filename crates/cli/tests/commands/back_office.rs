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
    assert!(
        site.run("import --region north rescued.jsonl --share-captures").contains("north has 1 ")
    );
}

#[test]
fn verify_names_a_backup_that_was_interrupted_before_its_first_copy() {
    let site = Site::offline();
    std::fs::create_dir(site.path("copy")).unwrap();
    site.write("copy/unfinished-backup", "");
    site.refuses("verify copy", &["backup", "interrupted"]);
}

/// Captures `t/KEY` in place of any that the tablet has.
fn capture(tablet: &Server, key: &str, payload: &str) {
    tablet.call("POST /v1/delete", json!({"ids": [format!("t/{key}")]}));
    let record = json!({"key": key, "vector": vectors(1, 2)[0], "payload": payload});
    tablet.call("POST /v1/add", json!({"records": [record]}));
    tablet.sync();
}

fn promoted(site: &Site, flags: &str) -> Value {
    let answer = site.run(&format!("promote --region north {flags}"));
    serde_json::from_str::<Value>(&answer).unwrap()["promoted"].take()
}

#[test]
fn a_promotion_by_order_takes_that_capture_or_none() {
    let (site, tablet) = site_with_tablet();
    for (key, payload) in [("a", "first"), ("a", "second"), ("b", "first"), ("b", "second")] {
        capture(&tablet, key, payload);
    }
    let feed = json_lines(&site.run("captures --region north"));
    let order = |at: usize| feed[at]["order"].as_str().unwrap();
    assert!(order(0) < order(1) && order(2) < order(3));
    // A client of 0.4.0 would refuse the field.
    assert_eq!(site.cloud().get("/v1/regions/north/captures")["captures"][0].get("order"), None);
    site.run("export --region north --captures feed.jsonl");
    let exported = json_lines(&std::fs::read_to_string(site.path("feed.jsonl")).unwrap());
    assert!(exported.iter().map(|it| &it["order"]).eq(feed.iter().map(|it| &it["order"])));

    assert_eq!(promoted(&site, &format!("t/a --order {}", order(0))), json!([]));
    assert_eq!(promoted(&site, &format!("t/a --order {}", order(3))), json!([]));
    assert_eq!(promoted(&site, &format!("t/a --order {}", order(1))), json!(["t/a"]));
    site.write("chosen.jsonl", String::from_iter(feed.iter().rev().map(|it| format!("{it}\n"))));
    assert_eq!(promoted(&site, "--file chosen.jsonl"), json!(["t/b"]));
    assert_eq!(site.cloud().get("/v1/regions/north/records/t%2Fb")["payload"], "second");
    site.cloud().call("POST /v1/regions/north/changes", json!({"upsert": [feed[0]]}));

    site.refuses("promote --region north t/a --order 1-2-3", &["t/a", "order must be"]);
    site.refuses(&format!("promote --region north t/a t/b --order {}", order(0)), &["each id"]);
    site.write("bare.jsonl", "{\"id\": \"t/a\"}");
    site.refuses("promote --region north --file bare.jsonl", &["line 1", "order"]);
    for body in [json!({}), json!({"ids": [], "captures": []})] {
        site.cloud().refuses("POST /v1/regions/north/promote", body, 400, &["either"]);
    }
}

#[test]
fn a_lookup_follows_captures_through_promotions_deletes_and_a_rollback() {
    let (site, tablet) = site_with_tablet();
    let key = site.run("keys create --read-only");
    let look_up = |flags: &str| {
        let mut command = site.command(&format!("lookup --region north {flags}"));
        json_lines(&succeeds(command.env("CELLSYNC_ADMIN_KEY", &key)))
    };
    let states = || {
        let found = look_up("t/held t/shared t/fixed t/withdrawn t/struck t/absent absent");
        json!(Vec::from_iter(found.iter().map(|it| [&it["state"], &it["payload"]])))
    };
    let kinds = |id: &str| {
        let writes = look_up(&format!("{id} --writes"))[0]["writes"].take();
        let writes = writes.as_array().unwrap().iter();
        // The first delete of each id had nothing to end.
        let writes = writes.skip_while(|it| it["kind"] == "delete");
        json!(Vec::from_iter(writes.map(|it| [&it["kind"], &it["payload"]])))
    };
    for key in ["held", "shared", "fixed", "withdrawn", "struck"] {
        capture(&tablet, key, key);
    }
    let before = site.cloud().get("/v1/regions/north")["version"].take();
    promoted(&site, "t/shared t/fixed");
    site.cloud().call("POST /v1/regions/north/changes", json!({"delete": ["t/struck"]}));
    tablet.call("POST /v1/delete", json!({"ids": ["t/withdrawn"]}));
    capture(&tablet, "fixed", "correction");

    let [held, fixed] = [json!(["held", "held"]), json!(["held", "correction"])];
    let [deleted, unknown] = [json!(["deleted", null]), json!(["unknown", null])];
    let shared = ["record", "shared"];
    assert_eq!(states(), json!([held, shared, fixed, deleted, deleted, unknown, unknown]));
    assert_eq!(
        kinds("t/fixed"),
        json!([["add", "fixed"], ["office_upsert", null], ["delete", null], ["add", "correction"]])
    );
    assert_eq!(kinds("t/struck"), json!([["add", "struck"], ["office_delete", null]]));

    site.run(&format!("rollback --region north {before}"));
    let [shared, struck] = [["held", "shared"], ["held", "struck"]];
    assert_eq!(states(), json!([held, shared, fixed, deleted, struck, unknown, unknown]));
    assert_eq!(kinds("t/struck"), json!([["add", "struck"]]));

    // The feed, the state and the list of writes agree on a capture's name and content.
    let last = json_lines(&site.run("captures --region north")).pop().unwrap();
    site.write("last.jsonl", last.to_string());
    let found = look_up("--file last.jsonl --writes").remove(0);
    let winner = found["writes"].as_array().unwrap().last().unwrap();
    for field in ["order", "vector", "payload"] {
        assert_eq!([&found[field], &winner[field]], [&last[field]; 2]);
    }
    site.refuses("lookup --region North t/held", &["no region North"]);
}

#[test]
fn a_lookup_takes_ten_thousand_of_the_longest_ids_and_no_more() {
    let (site, _tablet) = site_with_tablet();
    let ids = Vec::from_iter((0..10_001).map(|number| format!("t/{number:0126}")));
    let route = "POST /v1/regions/north/captures/lookup";
    let answer = site.cloud().call(route, json!({"ids": ids[1..], "writes": true}));
    assert_eq!(answer["ids"].as_array().unwrap().len(), 10_000);
    site.cloud().refuses(route, json!({"ids": ids}), 413, &["10000"]);
    site.cloud().refuses(route, json!({"ids": [""]}), 400, &["ids[0]"]);
    site.write(
        "ids.jsonl",
        String::from_iter(ids.iter().map(|id| format!("{}\n", json!({"id": id})))),
    );
    assert_eq!(site.run("lookup --region north --file ids.jsonl").lines().count(), 10_001);
}

#[test]
fn a_manual_is_counted_listed_and_withdrawn_by_one_command() {
    let site = Site::with_cloud();
    let row = |(n, vector)| {
        let manual = if n < 10_050 { "old" } else { "new" };
        json!({"id": format!("p{n}"), "vector": vector, "payload": {"manual": manual}}).to_string()
    };
    site.write("rows.jsonl", Vec::from_iter((0..).zip(vectors(10_060, 1)).map(row)).join("\n"));
    site.run("collection --model mini");
    site.refuses("import --region north --model e5 rows.jsonl", &["e5", "mini"]);
    site.run("import --region north --model mini rows.jsonl");
    let count = || site.run("count --region north").parse::<Value>().unwrap()["count"].take();

    let withdraw = r#"delete --region north --filter {"manual":"old"}"#;
    site.refuses(withdraw, &["10050", "--yes"]);
    site.refuses("delete --region north --filter {} --yes", &["every record"]);
    assert_eq!(count(), 10_060);
    assert!(site.run(&format!("{withdraw} --yes")).contains("deleted 10050"));
    assert!(site.run("delete --region north p10050 p10050 typo --yes").contains("deleted 1 "));

    let listed = site.run("list --region north");
    assert_eq!(json_lines(&listed).len(), 9);
    site.write("rest.jsonl", listed);
    site.run("delete --region north --file rest.jsonl --yes");
    assert_eq!(count(), 0);
}
