//! A tablet of the release before syncs with this build's cloud, and is then upgraded.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};

use super::{Node, Release, Tablet};
use crate::harness::*;

/// Capture `n` has the payload `n` and this vector.
fn vector(n: u64) -> [f32; DIM] {
    vectors(1, 100 + n)[0]
}

/// The tablet `t`, whose folder outlives each of its processes.
struct Story<'a> {
    cloud: Node<'a>,
    token: String,
}

impl Story<'_> {
    /// The tablet is in the region `r`. That and `s` share or hold their `captures`.
    fn new<'a>(site: &'a Site, captures: &str) -> Story<'a> {
        let cloud = Node::start(site, Release::New, "cache");
        cloud.server.call("PUT /v1/collection", json!({"dim": DIM}));
        for region in ["r", "s"] {
            cloud.server.call(&format!("PUT /v1/regions/{region}"), json!({"captures": captures}));
        }
        Story { token: cloud.run("enroll t --region r"), cloud }
    }

    fn open(&self, release: Release) -> Server {
        let (name, token, options) = ("t".into(), self.token.trim().into(), "--manual-sync".into());
        self.cloud.start_tablet(&Tablet { release, name, token, options })
    }

    fn change(&self, region: &str, changes: Value) {
        self.cloud.server.call(&format!("POST /v1/regions/{region}/changes"), changes);
    }

    /// The payloads in the feed of `r`, sorted.
    fn feed(&self) -> Vec<u64> {
        let page = self.cloud.server.get("/v1/regions/r/captures?limit=1000");
        let captures = page["captures"].as_array().unwrap().iter();
        let mut feed = Vec::from_iter(captures.map(|it| it["payload"].as_u64().unwrap()));
        feed.sort_unstable();
        feed
    }

    fn records(&self, region: &str) -> BTreeMap<String, u64> {
        found(&self.cloud.server, &format!("POST /v1/regions/{region}/search"))
    }
}

fn add(tablet: &Server, captures: &[(&str, u64)]) {
    let record = |&(key, n): &(&str, u64)| json!({"key": key, "vector": vector(n), "payload": n});
    tablet.call("POST /v1/add", json!({"records": Vec::from_iter(captures.iter().map(record))}));
}

fn delete(tablet: &Server, key: &str) {
    tablet.call("POST /v1/delete", json!({"ids": [format!("t/{key}")]}));
}

fn found(server: &Server, route: &str) -> BTreeMap<String, u64> {
    let answer = server.call(route, json!({"vector": vector(0), "k": 100}));
    let hit = |hit: &Value| (hit["id"].as_str().unwrap().into(), hit["payload"].as_u64().unwrap());
    answer["hits"].as_array().unwrap().iter().map(hit).collect()
}

#[track_caller]
fn assert_searches(tablet: &Server, captures: &[(&str, u64)]) {
    assert_eq!(found(tablet, "POST /v1/search"), by_id(captures));
}

fn by_id(captures: &[(&str, u64)]) -> BTreeMap<String, u64> {
    captures.iter().map(|(key, n)| (format!("t/{key}"), *n)).collect()
}

#[test]
#[ignore = "it needs the binary of the release before"]
fn a_tablet_is_upgraded_with_captures_and_deletes_pending() {
    for captures in ["share", "hold"] {
        let site = Site::offline();
        let story = Story::new(&site, captures);
        let tablet = story.open(Release::Old);
        add(&tablet, &[("kept", 1), ("deleted", 2), ("corrected", 3), ("withdrawn", 4)]);
        tablet.sync();
        delete(&tablet, "deleted");
        delete(&tablet, "corrected");
        add(&tablet, &[("corrected", 5), ("new", 6), ("regretted", 7)]);
        delete(&tablet, "regretted");
        drop(tablet);
        story.change("r", json!({"delete": ["t/withdrawn"]}));

        site.run("export --device t captures.jsonl");
        assert_eq!(fs::read_to_string(site.path("captures.jsonl")).unwrap().lines().count(), 4);
        site.run("verify t");
        let tablet = story.open(Release::New);
        assert_eq!(tablet.get("/v1/status")["pending"], 6);
        assert_searches(&tablet, &[("kept", 1), ("withdrawn", 4), ("corrected", 5), ("new", 6)]);
        assert_eq!(tablet.sync()["pending"], 0);
        let left = [("kept", 1), ("corrected", 5), ("new", 6)];
        assert_searches(&tablet, &left);
        assert_eq!(story.feed(), Vec::from_iter(1..=7));
        assert_eq!(story.records("r"), by_id(if captures == "share" { &left } else { &[] }));

        // One was logged in each format.
        story.change("r", json!({"delete": ["t/kept", "t/new"]}));
        tablet.sync();
        assert_searches(&tablet, &[("corrected", 5)]);
        drop(tablet);
        let mut old = Release::Old.command(&site, "device --dir t --listen 127.0.0.1:0");
        fails(
            old.env("CELLSYNC_TOKEN", story.token.trim())
                .args(["--cloud", &story.cloud.server.url]),
            &["format"],
        );
    }
}

#[test]
#[ignore = "it needs the binary of the release before"]
fn a_delete_that_is_unsent_at_the_upgrade_follows_a_tablet_that_has_been_moved() {
    let site = Site::offline();
    let story = Story::new(&site, "share");
    let tablet = story.open(Release::Old);
    add(&tablet, &[("kept", 1), ("deleted", 2)]);
    tablet.sync();
    delete(&tablet, "deleted");
    drop(tablet);
    let copy = |key: &str, n| json!({"id": format!("t/{key}"), "vector": vector(n), "payload": n});
    story.change("s", json!({"upsert": [copy("kept", 1), copy("deleted", 2)]}));
    story.cloud.server.call("PUT /v1/devices/t", json!({"regions": ["s"]}));

    let tablet = story.open(Release::New);
    tablet.sync();
    assert_searches(&tablet, &[("kept", 1)]);
    assert_eq!([story.records("r"), story.records("s")], [(); 2].map(|()| by_id(&[("kept", 1)])));
}

#[test]
#[ignore = "it needs the binary of the release before"]
fn a_segment_that_is_missing_at_the_upgrade_is_sent_once_it_returns_and_undoes_nothing() {
    let site = Site::offline();
    let story = Story::new(&site, "share");
    let tablet = story.open(Release::Old);
    tablet.sync();
    add(&tablet, &[("kept", 1), ("deleted", 2), ("reused", 3), ("retried", 4), ("late", 5)]);
    assert!(tablet.terminate().success());
    let segment = site.path("t/captures/r/00000001-000000000001.log");
    fs::rename(&segment, site.path("away")).unwrap();

    let tablet = story.open(Release::Old);
    delete(&tablet, "deleted");
    add(&tablet, &[("reused", 6), ("retried", 4)]);
    // The first sync says that it has left writes behind.
    _ = request(&tablet.url, "POST /v1/sync", KEY, json!({"timeout_s": 60}).to_string());
    assert_eq!(story.feed(), [4, 6]);
    drop(tablet);

    let tablet = story.open(Release::New);
    assert!(tablet.get("/v1/status")["pending"].as_u64() > Some(0));
    delete(&tablet, "late");
    // The delete's time is final by now, so the add must not be lifted above it.
    _ = request(&tablet.url, "POST /v1/sync", KEY, json!({"timeout_s": 60}).to_string());
    drop(tablet);
    fs::rename(site.path("away"), &segment).unwrap();

    let tablet = story.open(Release::New);
    assert_eq!(tablet.sync()["pending"], 0);
    let left = [("kept", 1), ("reused", 6), ("retried", 4)];
    assert_searches(&tablet, &left);
    assert_eq!((story.records("r"), story.feed()), (by_id(&left), Vec::from_iter(1..=6)));
}

#[test]
#[ignore = "it needs the binary of the release before"]
fn writes_that_are_unsent_at_the_upgrade_beat_those_that_followed_a_restore() {
    let site = Site::offline();
    let Story { cloud, token } = Story::new(&site, "share");
    assert!(cloud.server.terminate().success());
    site.run("restore --store store --accept-loss");
    let story = Story { cloud: Node::start(&site, Release::New, "cache"), token };
    let tablet = story.open(Release::Old);
    add(&tablet, &[("kept", 1), ("deleted", 2), ("corrected", 3)]);
    tablet.sync();
    delete(&tablet, "deleted");
    delete(&tablet, "corrected");
    add(&tablet, &[("corrected", 4)]);
    drop(tablet);

    let tablet = story.open(Release::New);
    tablet.sync();
    let left = [("kept", 1), ("corrected", 4)];
    assert_searches(&tablet, &left);
    assert_eq!(story.records("r"), by_id(&left));
}

#[test]
#[ignore = "it needs the binary of the release before"]
fn a_retried_capture_arrives_once_though_both_its_segments_are_missing_at_the_upgrade() {
    let site = Site::offline();
    let story = Story::new(&site, "hold");
    let mut away = Vec::new();
    for round in 0..2 {
        let tablet = story.open(Release::Old);
        add(&tablet, &[("retried", 1)]);
        assert!(tablet.terminate().success());
        let files = site.path("t/captures/r").read_dir().unwrap().map(|it| it.unwrap().path());
        let segment = files.filter(|it| it.extension() == Some("log".as_ref())).max().unwrap();
        let elsewhere = site.path(format!("away-{round}"));
        fs::rename(&segment, &elsewhere).unwrap();
        away.push((segment, elsewhere));
    }
    drop(story.open(Release::New));
    away.iter().for_each(|(segment, elsewhere)| fs::rename(elsewhere, segment).unwrap());
    story.open(Release::New).sync();
    assert_eq!(story.feed(), [1], "it arrives twice");
}
