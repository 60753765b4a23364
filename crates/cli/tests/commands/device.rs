//! `cellsync device`, and what its local API refuses.

use serde_json::{Value, json};

use crate::harness::{DIM, Server, Site, fails, floats, request, vectors};

const DEVICE: &str = "device --dir index --listen 127.0.0.1:0";

fn embedded(site: &Site) -> Server {
    Server::start(&mut site.command(&format!("{DEVICE} --dim {DIM}")))
}

fn add(records: impl IntoIterator<Item = Value>) -> Value {
    json!({"records": records.into_iter().collect::<Vec<_>>()})
}

#[test]
fn adds_and_deletes_survive_a_kill() {
    let (site, rows) = (Site::offline(), vectors(1000, 1));
    let device = embedded(&site);
    let records =
        rows.iter().enumerate().map(|(n, row)| json!({"vector": row, "payload": {"n": n}}));
    let ids = device.call("POST /v1/add", add(records))["ids"].take();
    device.call("POST /v1/delete", json!({"ids": [ids[7]]}));
    drop(device);

    let device = embedded(&site);
    assert_eq!(device.get("/v1/status")["count"], 999);
    assert_ne!(device.nearest(&rows[7])["id"], ids[7]);
    let found = device.call("POST /v1/search", json!({"vector": rows[8]}));
    assert_eq!(found["hits"].as_array().unwrap().len(), 10);
    assert_eq!(
        (&found["hits"][0]["id"], &found["hits"][0]["payload"]),
        (&ids[8], &json!({"n": 8}))
    );
    assert!(
        found["complete"] == true && found["took_us"].is_u64() && found["versions"].is_object()
    );
    let filtered = json!({"vector": rows[8], "filter": {"n": [7, 9]}});
    assert_eq!(device.call("POST /v1/search", filtered)["hits"][0]["id"], ids[9]);
    let path = format!("/v1/records/{}", ids[8].as_str().unwrap().replace('/', "%2F"));
    assert_eq!(floats(&device.get(&path)["vector"]), rows[8]);
    assert!(device.terminate().success());
}

#[test]
fn a_bad_record_is_named_and_nothing_changes() {
    let site = Site::offline();
    let device = embedded(&site);
    let [good, other] = vectors(2, 2)[..] else { unreachable!() };
    let held = add([json!({"vector": good, "key": "held"})]);
    assert_eq!(device.call("POST /v1/add", held.clone()), device.call("POST /v1/add", held));

    let cases = [
        (json!({"vector": [1, 2, 3]}), 400, "3 values"),
        (json!({"vector": vec![0; DIM]}), 400, "zero"),
        (json!({"vector": good, "key": "k".repeat(129)}), 400, "128"),
        (json!({"vector": good, "payload": "p".repeat(4097)}), 400, "4096"),
        (json!({"vector": other, "key": "held"}), 409, "other content"),
    ];
    for (bad, status, cause) in cases {
        let body = add([json!({"vector": good}), bad]);
        device.refuses("POST /v1/add", body, status, &["record 1", cause]);
    }
    let nan = r#"{"records": [{"vector": [1, 2, NaN, 4, 5, 6, 7, 8], "key": "odd"}]}"#;
    device.refuses("POST /v1/add", nan, 400, &["records[0]", "odd", "NaN"]);
    device.refuses("POST /v1/add", add(vec![json!({"vector": good}); 10_001]), 413, &["10000"]);
    device.refuses("POST /v1/add", " ".repeat(129 << 20), 413, &["too large"]);
    device.refuses("POST /v1/delete", json!({"ids": ["local/held", "other/1"]}), 403, &["other/1"]);
    assert_eq!(device.get("/v1/status")["count"], 1);
}

#[test]
fn a_bad_request_gets_a_json_error() {
    let site = Site::offline();
    let device = embedded(&site);
    let vector = vectors(1, 3)[0];
    let searches = [
        (json!({"vector": vector, "k": 0}), "k is 0"),
        (json!({"vector": vector, "k": 1001}), "k is 1001"),
        (json!({"vector": vector, "k": -1}), "k: "),
        (json!({"vector": [1, 2]}), "2 values"),
        (json!({"vector": vector, "filter": 3}), "filter"),
        (json!({"vector": vector, "limit": 3}), "unknown field `limit`"),
        (json!({"vector": vector, "region": "a", "own_captures": true}), "not both"),
    ];
    for (body, cause) in searches {
        device.refuses("POST /v1/search", body, 400, &[cause]);
    }
    device.refuses("POST /v1/sync", json!({"timeout_s": -1}), 400, &["timeout_s"]);
    device.refuses("GET /v1/search", "", 405, &["GET /v1/search"]);
    device.refuses("GET /v2/status", "", 404, &["/v2/status"]);
    device.refuses("GET /v1/records/absent", "", 404, &["absent"]);
}

#[test]
fn every_route_needs_the_key_which_is_generated_if_not_given() {
    let site = Site::offline();
    let mut command = site.command(&format!("{DEVICE} --dim {DIM}"));
    let device = Server::start(command.env_remove("CELLSYNC_LOCAL_KEY"));
    let status = |route, key| request(&device.url, route, key, "{}".into()).unwrap().0;
    let routes = ["POST /v1/search", "POST /v1/add", "POST /v1/delete", "POST /v1/sync"];
    for route in routes.into_iter().chain(["GET /v1/status", "GET /v1/records/a"]) {
        assert_eq!([status(route, ""), status(route, "wrong")], [401, 401], "{route}");
    }
    assert_eq!(status("GET /healthz", ""), 200);
    let saved = std::fs::read_to_string(site.path("index/local.key")).unwrap();
    assert_eq!(status("GET /v1/status", saved.trim()), 200);
}

#[test]
fn a_device_that_cannot_start_says_why() {
    let site = Site::offline();
    site.refuses(DEVICE, &["token", "dim"]);
    site.refuses(&format!("{DEVICE} --dim 1"), &["dim is 1"]);
    fails(site.command(DEVICE).env("CELLSYNC_TOKEN", "garbled"), &["token"]);
    site.refuses("device --dir index --dim 8 --listen 0.0.0.0:0", &["--plain-http"]);

    let first = embedded(&site);
    site.refuses(&format!("{DEVICE} --dim {DIM}"), &["index", "already open"]);
    let taken = first.url.trim_start_matches("http://");
    site.refuses(&format!("device --dir other --dim 8 --listen {taken}"), &[taken, "in use"]);
    drop(first);
    site.refuses(&format!("{DEVICE} --dim 9"), &["dim"]);
}

#[test]
fn an_empty_body_and_any_query_parameter_are_refused() {
    let site = Site::offline();
    let device = embedded(&site);
    for route in ["add", "delete", "search", "list"] {
        device.refuses(&format!("POST /v1/{route}"), "", 400, &["empty"]);
    }
    let record = add([json!({"vector": vectors(1, 1)[0]})]);
    device.refuses("POST /v1/add?dry_run=true", record, 400, &["dry_run"]);
    device.refuses("GET /v1/status?region=r", "", 400, &["region"]);
    device.refuses("POST /v1/list", json!({"limit": 10_001}), 400, &["10000"]);
    assert_eq!(device.call("POST /v1/list", json!({})), json!({"records": [], "next": ""}));
}

#[test]
fn pending_captures_are_listed_and_can_be_exported_into_a_cloud() {
    let (site, rows) = (Site::with_cloud(), vectors(3, 1));
    site.cloud().call("PUT /v1/collection", json!({"dim": DIM}));
    let tablet = site.tablet("t", &site.run("enroll t --region north"), "");
    let record = |n: usize| json!({"vector": rows[n], "key": n.to_string(), "payload": {"n": n}});
    tablet.call("POST /v1/add", add((0..3).map(record)));
    let page = tablet.call("POST /v1/list", json!({"pending": true, "filter": {"n": 1}}));
    assert_eq!(page["records"], json!([{"id": "t/1", "region": "north", "payload": {"n": 1}}]));
    site.refuses("export --device t rescued.jsonl", &["already open"]);
    drop(tablet);

    site.run("export --device t rescued.jsonl");
    site.run("import --region north rescued.jsonl --share-captures");
    let rescued = site.cloud().get("/v1/regions/north/records/t%2F2");
    assert_eq!(
        (floats(&rescued["vector"]), &rescued["payload"]),
        (rows[2].to_vec(), &json!({"n": 2}))
    );
}

#[cfg(target_os = "linux")]
#[test]
fn a_list_that_is_far_too_long_is_refused_before_its_items_take_memory() {
    let site = Site::offline();
    let device = Server::start(&mut site.command("device --dir t --listen 127.0.0.1:0 --dim 2"));
    let lists = [("delete", "ids", r#""a""#), ("add", "records", r#"{"vector":[1]}"#)];
    for (route, list, item) in lists {
        let items = format!("{item},").repeat((48 << 20) / (item.len() + 1));
        let body = format!(r#"{{"{list}":[{items}{item}]}}"#);
        device.refuses(&format!("POST /v1/{route}"), body, 413, &["10000"]);
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", device.child.id())).unwrap();
    let peak = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(peak.parse::<u64>().unwrap() < 256 << 10, "{peak} kB");
}
