//! A node's store folder and cache folder.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use serde_json::json;

use crate::harness::{Server, Site};

const CHANGES: &str = "POST /v1/regions/north/changes";
const NODE: &str = "cloud --listen 127.0.0.1:0 --store store --cache cache";

fn upsert(id: &str) -> serde_json::Value {
    json!({"upsert": [{"id": id, "vector": [1, 2]}]})
}

/// Starts a node, and says whether it printed a URL or else why not.
fn try_start(site: &Site, line: &str) -> Result<(), String> {
    use std::io::{BufRead, BufReader};
    use std::process::Stdio;

    let mut command = site.command(line);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(child.stdout.take().unwrap()).lines().next();
    if url.is_some() {
        child.kill().unwrap();
    }
    let complaint = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    url.map(drop).ok_or(complaint)
}

#[test]
fn a_cache_that_is_a_store_or_has_the_operators_files_is_refused() {
    let site = Site::with_store();
    Server::start(&mut site.command(NODE)).call(CHANGES, upsert("a"));
    fs::create_dir_all(site.path("work/regions")).unwrap();
    site.write("work/regions/north.npy", "the operator's");
    for (store, cache) in
        [("new", "new/."), ("own/regions/s", "own"), ("other", "store"), ("store", "work")]
    {
        if store != "store" {
            site.run(&format!("init --store {store}"));
        }
        let line = format!("cloud --listen 127.0.0.1:0 --store {store} --cache {cache}");
        assert!(try_start(&site, &line).unwrap_err().contains("--cache"), "{line}");
    }
    assert!(site.path("work/regions/north.npy").exists());
    Server::start(&mut site.command(NODE)).get("/v1/regions/north/records/a");
}

#[test]
fn nothing_is_written_where_the_store_was_while_its_volume_is_away() {
    let site = Site::with_store();
    let node = Server::start(&mut site.command(NODE));
    node.call(CHANGES, upsert("a"));
    node.get("/v1/regions/north");
    let take_away = || {
        fs::rename(site.path("store"), site.path("away")).unwrap();
        fs::create_dir(site.path("store")).unwrap();
    };
    let bring_back = || fs::rename(site.path("away"), site.path("store")).unwrap();

    take_away();
    node.refuses(CHANGES, upsert("b"), 503, &["store"]);
    node.refuses("GET /v1/regions/north/records/a", "", 503, &["store"]);
    bring_back();
    node.call(CHANGES, upsert("b"));
    drop(node);

    take_away();
    assert!(try_start(&site, NODE).unwrap_err().contains("mounted"));
    bring_back();
    assert_eq!(Server::start(&mut site.command(NODE)).get("/v1/regions/north")["count"], 2);
}

#[test]
fn only_init_begins_a_cloud_in_a_store_that_was_named() {
    let site = Site::offline();
    assert!(try_start(&site, NODE).unwrap_err().contains("cellsync init --store store"));
    assert!(!site.path("store").exists());
    fs::create_dir(site.path("store")).unwrap();
    assert!(try_start(&site, NODE).unwrap_err().contains("cellsync init --store store"));

    site.run("init --store store");
    Server::start(&mut site.command(NODE)).call(CHANGES, upsert("a"));
    site.refuses("init --store store", &["has a cloud already"]);
    Server::start(&mut site.command(NODE)).get("/v1/regions/north/records/a");

    fs::remove_dir_all(site.path("store/control")).unwrap();
    site.refuses("init --store store", &["has a cloud already"]);
}

#[test]
fn a_new_clouds_regions_hold_their_captures_however_it_was_begun() {
    for line in [NODE, "cloud --listen 127.0.0.1:0", "cluster --dir c --nodes 1"] {
        let site = Site::with_store();
        let node = Server::start(&mut site.command(line));
        node.call(CHANGES, upsert("a"));
        node.call("PUT /v1/regions/south", json!({"keep_captures": 5}));
        for region in ["north", "south"] {
            assert_eq!(node.get(&format!("/v1/regions/{region}"))["captures"], "hold", "{line}");
        }
    }
}

#[test]
fn a_store_is_closed_to_other_users_in_a_folder_that_is_not() {
    let site = Site::offline();
    let open_entries = |store: &str| {
        let entries = fs::read_dir(site.path(store)).unwrap().map(Result::unwrap);
        let open = entries.filter(|e| e.metadata().unwrap().permissions().mode() & 0o077 != 0);
        Vec::from_iter(open.map(|entry| entry.file_name()))
    };
    let open_up = |name: &str| {
        fs::create_dir_all(site.path(name)).unwrap();
        fs::set_permissions(site.path(name), Permissions::from_mode(0o755)).unwrap();
    };
    ["store/lost+found", "copy/lost+found"].into_iter().for_each(open_up);
    site.run("init --store store");
    let node = Server::start(&mut site.command(NODE));
    node.call(CHANGES, upsert("a"));
    node.call("POST /v1/keys", json!({"role": "read_only"}));
    assert!(node.terminate().success());
    site.run("backup --store store copy");
    assert_eq!([open_entries("store"), open_entries("copy")], [["lost+found"]; 2]);

    // As an earlier release left it.
    ["store/regions", "store/nodes"].into_iter().for_each(open_up);
    try_start(&site, NODE).unwrap();
    assert_eq!(open_entries("store"), ["lost+found"]);
}

#[test]
fn an_authority_that_other_users_could_read_is_refused_until_it_is_replaced() {
    let site = Site::with_store();
    let node = format!("{NODE} --tls-name node");
    let authority = || fs::read(site.path("cache/ca.pem")).unwrap();
    try_start(&site, &node).unwrap();
    let exposed = authority();
    // As an earlier release left it.
    for name in ["store", "store/tls", "store/tls/authority"] {
        fs::set_permissions(site.path(name), Permissions::from_mode(0o755)).unwrap();
    }
    for _ in 0..2 {
        assert!(try_start(&site, &node).unwrap_err().contains("could read the key"));
    }
    fs::remove_dir_all(site.path("store/tls")).unwrap();
    try_start(&site, &node).unwrap();
    assert_ne!(authority(), exposed);
}

#[test]
fn the_records_in_a_cache_are_closed_to_other_users() {
    let site = Site::with_store();
    let work = site.path("cache/regions");
    fs::create_dir_all(&work).unwrap();
    fs::set_permissions(&work, Permissions::from_mode(0o755)).unwrap();
    try_start(&site, NODE).unwrap();
    assert_eq!(work.metadata().unwrap().permissions().mode() & 0o077, 0);
}

/// The first node would otherwise take the age of a snapshot's mark for an outage since the restore.
#[test]
fn a_restore_marks_the_stores_time() {
    let site = Site::with_store();
    let node = Server::start(&mut site.command(NODE));
    node.call(CHANGES, upsert("a"));
    assert!(node.terminate().success());
    let mark = || fs::read(site.path("store/clock")).unwrap();
    let before = mark();
    site.run("restore --store store --accept-loss");
    assert_ne!(mark(), before);
}

#[test]
fn a_restore_stops_if_a_lost_log_ends_before_the_backups() {
    let site = Site::with_store();
    let node = Server::start(&mut site.command(NODE));
    for id in ["a", "b"] {
        node.call(CHANGES, upsert(id));
    }
    assert!(node.terminate().success());
    site.run("backup --store store backup");
    let slots = fs::read_dir(site.path("store/regions/north/slots")).unwrap();
    fs::remove_file(slots.map(|slot| slot.unwrap().path()).max().unwrap()).unwrap();
    _ = fs::remove_dir_all(site.path("store/published"));
    let refusal = site.command("restore --store backup --lost-store store").output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("before the backup's does"));
    site.run("restore --store backup --lost-store store --accept-loss");
}
