//! `cellsync cloud` and `cluster` as processes, and the commands that administer them.

mod folders;

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{
    KEY, Server, Site, eventually, fails, npy, request, signal, succeeds, vectors,
};

fn is_up(url: &str) -> bool {
    request(url, "GET /healthz", "", String::new()).is_ok()
}

#[test]
fn every_command_has_help() {
    let site = Site::offline();
    let help = site.run("--help");
    let names = "demo cloud cluster import enroll retrain bundle status device fleet eval export \
                 patch rollback captures promote ack audit";
    for name in names.split(' ') {
        assert!(help.contains(name) && site.run(&format!("{name} --help")).contains("Usage:"));
    }
}

#[test]
fn a_cluster_outlives_a_node_and_no_node_outlives_it() {
    let site = Site::offline();
    let mut cluster =
        Server::start(site.command("cluster --dir c --nodes 3").stderr(Stdio::piped()));
    let urls = [cluster.url.clone(), cluster.next_url(), cluster.next_url()];
    let mut notes =
        BufReader::new(cluster.child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let pids = notes.find(|line| line.contains("as processes")).unwrap();
    let pids: Vec<u32> = pids.split(['[', ',', ']', ' ']).filter_map(|n| n.parse().ok()).collect();

    signal(pids[0], Signal::KILL);
    assert!(notes.any(|line| line.contains(&format!("{} ended", urls[0]))));
    site.write("rows.npy", npy(&vectors(20, 1)));
    site.run(&format!("import --region north rows.npy --url {}", urls.join(",")));
    let (_, region) = request(&urls[2], "GET /v1/regions/north", KEY, String::new()).unwrap();
    assert_eq!(region["count"], 20);
    assert!(cluster.terminate().success());
    assert!(!urls.iter().any(|url| is_up(url)));

    let killed = Server::start(&mut site.command("cluster --dir c --nodes 1"));
    let url = killed.url.clone();
    assert_eq!(killed.get("/v1/regions/north"), region);
    drop(killed);
    eventually(|| !is_up(&url));
}

#[test]
fn a_node_without_a_key_makes_one() {
    let site = Site::with_store();
    let mut command = site.command("cloud --store store --cache c --listen 127.0.0.1:0");
    let node = Server::start(command.env_remove("CELLSYNC_ADMIN_KEY"));
    site.refuses(&format!("status --url {}", node.url), &["401"]);
    let status = site.run(&format!("status --json --url {} --key-file c/admin.key", node.url));
    assert!(serde_json::from_str::<Value>(&status).unwrap()["nodes"].is_array());
    assert!(node.terminate().success());
}

#[test]
fn a_read_only_key_works_until_it_is_revoked() {
    let site = Site::with_cloud();
    site.cloud().call("PUT /v1/collection", json!({"dim": 8}));
    let key = site.run("keys create --read-only");
    let as_reader = |line| {
        let mut command = site.command(line);
        command.env("CELLSYNC_ADMIN_KEY", &key);
        command
    };
    succeeds(&mut as_reader("status"));
    fails(&mut as_reader("enroll tablet --region north"), &["403"]);
    let listed = site.run("keys list");
    let row = listed.lines().find(|line| line.contains("read-only")).unwrap();
    site.run(&format!("keys revoke {}", row.split(' ').next().unwrap()));
    fails(&mut as_reader("status"), &["401"]);
}

#[test]
fn settings_change_only_where_they_are_given() {
    let site = Site::with_cloud();
    let shown = |line| serde_json::from_str::<Value>(&site.run(line)).unwrap();
    site.run("collection --metric l2 --model mini");
    site.refuses("collection --dtype f16", &["f16", "l2", "use f32"]);
    site.run("collection --metric dot");
    let collection =
        json!({"dim": 8, "metric": "dot", "model": "mini", "dtype": "f16", "captures": "share"});
    assert_eq!(shown("collection --dim 8 --dtype f16"), collection);
    assert_eq!(site.cloud().get("/v1/collection"), collection);

    site.refuses("region north", &["no region north"]);
    site.refuses("region north --captures keep", &["share", "hold"]);
    site.run("region north --captures hold");
    let region = shown("region north --keep-captures 7");
    assert_eq!((&region["captures"], &region["keep_captures"]), (&json!("hold"), &json!(7)));

    let enrolled = site.command("enroll tablet --region north --region suoth").output().unwrap();
    let notes = String::from_utf8(enrolled.stderr).unwrap();
    assert!(enrolled.status.success() && notes.contains("suoth") && !notes.contains("north"));
    site.refuses("collection --metric l2", &["in use"]);
    assert_eq!(shown("collection"), collection);
}

#[test]
fn enrolling_needs_a_dim_and_a_new_name() {
    let site = Site::with_cloud();
    site.refuses("enroll tablet --region north", &["dim"]);
    site.cloud().call("PUT /v1/collection", json!({"dim": 8}));
    assert_eq!(site.run("enroll tablet --region north").split_whitespace().count(), 1);
    site.refuses("enroll tablet --region north", &["tablet", "replace"]);
    site.refuses("enroll a/b --region north", &["a/b"]);
    assert!(site.run("retrain").contains("too few records"));
}
