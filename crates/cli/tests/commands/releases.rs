//! A rolling upgrade from the real binary of the release before, which `CELLSYNC_EARLIER` must name.
//! CI builds that release, and runs this:
//!
//! ```text
//! CELLSYNC_EARLIER=PATH cargo test -p cellsync-cli --test commands -- --ignored releases
//! ```

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::*;

const ROWS: usize = 10_000;
const CHANGES: &str = "POST /v1/regions/r/changes";

#[derive(Clone, Copy, PartialEq)]
enum Release {
    Old,
    New,
}

impl Release {
    fn command(self, site: &Site, line: &str) -> Command {
        let new = site.command(line);
        if self == Release::New {
            return new;
        }
        let mut old = Command::new(std::env::var_os("CELLSYNC_EARLIER").expect("it is not set"));
        old.args(new.get_args()).current_dir(site.path("")).env_clear();
        old.envs(new.get_envs().filter_map(|(name, value)| Some((name, value?))));
        old
    }
}

/// A node, with the commands of its own release.
struct Node<'a> {
    site: &'a Site,
    release: Release,
    server: Server,
}

fn node_line(cache: &str) -> String {
    format!("cloud --listen 127.0.0.1:0 --store store --cache {cache}")
}

impl<'a> Node<'a> {
    fn start(site: &'a Site, release: Release, cache: &str) -> Node<'a> {
        Node { site, release, server: Server::start(&mut release.command(site, &node_line(cache))) }
    }

    fn upgrade(self, cache: &str) -> Node<'a> {
        assert!(self.server.terminate().success());
        Node::start(self.site, Release::New, cache)
    }

    fn run(&self, line: &str) -> String {
        succeeds(self.release.command(self.site, line).env("CELLSYNC_URL", &self.server.url))
    }

    fn enroll(&self, release: Release, name: &str, options: &str) -> Tablet {
        let token = self.run(&format!("enroll {name} --region r")).trim().into();
        Tablet { release, name: name.into(), token, options: options.into() }
    }

    fn start_tablet(&self, Tablet { release, name, token, options }: &Tablet) -> Server {
        let cloud = &self.server.url;
        let line = format!("device --dir {name} --listen 127.0.0.1:0 --cloud {cloud} {options}");
        Server::start(release.command(self.site, &line).env("CELLSYNC_TOKEN", token))
    }

    /// Checks that each tablet syncs to the cloud's version, and then finds what the cloud does.
    #[track_caller]
    fn assert_in_step(&self, tablets: &[Server], queries: &[[f32; DIM]]) {
        for tablet in tablets {
            tablet.sync();
        }
        let region = self.server.get("/v1/regions/r");
        for tablet in tablets {
            let status = tablet.sync();
            assert_eq!(
                (&status["versions"]["r"], &status["count"]),
                (&region["version"], &region["count"])
            );
            assert_eq!((&status["complete"], &status["last_error"]), (&json!(true), &Value::Null));
            for query in queries {
                let theirs =
                    self.server.call("POST /v1/regions/r/search", json!({"vector": query, "k": 1}));
                let (theirs, own) = (&theirs["hits"][0], tablet.nearest(query));
                assert_eq!((&own["id"], &own["payload"]), (&theirs["id"], &theirs["payload"]));
            }
        }
    }
}

#[test]
#[ignore = "it needs the binary of the release before"]
fn a_search_of_all_regions_covers_those_that_a_node_of_the_earlier_release_writes() {
    let site = Site::offline();
    let old = Node::start(&site, Release::Old, "a");
    let new = Node::start(&site, Release::New, "b");
    for n in 0..40 {
        let changes = json!({"upsert": [{"id": "pole", "vector": [2, n]}]});
        old.server.call(&format!("POST /v1/regions/r{n}/changes"), changes);
        let found = new.server.call("POST /v1/search", json!({"vector": [1, 0], "k": 100}));
        assert_eq!(found["hits"].as_array().unwrap().len(), n + 1);
        assert_eq!(found["complete"], true);
        // The nodes take a few heartbeats to trust each other.
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

struct Tablet {
    release: Release,
    name: String,
    token: String,
    options: String,
}

/// What a story has written so far.
struct Story {
    rows: Vec<[f32; DIM]>,
    /// The id of each capture that a tablet has added.
    captures: Vec<String>,
    rounds: usize,
}

impl Story {
    fn capture(&mut self, tablet: &Server) -> [f32; DIM] {
        let vector = vectors(1, 100 + self.captures.len() as u64)[0];
        let added = tablet.call("POST /v1/add", json!({"records": [{"vector": vector}]}));
        self.captures.push(added["ids"][0].as_str().unwrap().into());
        vector
    }

    /// Every kind of write, through each node, with the tablets spread over both.
    fn play_round(&mut self, nodes: [&Node; 2], tablets: &[Tablet]) {
        let start = |(at, tablet): (usize, _)| nodes[(at + self.rounds) % 2].start_tablet(tablet);
        let tablets = Vec::from_iter(tablets.iter().enumerate().map(start));
        let mut queries = self.rows[..10].to_vec();
        for tablet in &tablets {
            queries.extend([self.capture(tablet), self.capture(tablet)]);
            tablet.sync();
            tablet.call("POST /v1/delete", json!({"ids": [self.captures.last()]}));
        }
        for (at, node) in nodes.into_iter().enumerate() {
            let (n, rows) = (2 * self.rounds + at, &self.rows);
            let upsert = json!([{"id": "8", "vector": rows[8], "payload": n}]);
            let patch = json!([{"id": "9", "payload": n}]);
            let changes = json!({"upsert": upsert, "patch": patch, "delete": [n.to_string()]});
            node.assert_in_step(&tablets, &[]);
            let good = node.server.call(CHANGES, changes);
            node.run("import --region r bad.npy --overwrite");
            node.assert_in_step(&tablets, &[]);
            node.server.call("POST /v1/regions/r/rollback", good);
            node.run("retrain");
            nodes[1 - at].assert_in_step(&tablets, &queries);
            assert!(tablets.iter().all(|tablet| tablet.nearest(&rows[9])["payload"] == n));
        }
        self.rounds += 1;
        for node in nodes {
            let feed = node.server.get("/v1/regions/r/captures")["captures"].take();
            let fed = feed.as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap());
            let (mut fed, mut added) = (Vec::from_iter(fed), self.captures.clone());
            fed.sort_unstable();
            added.sort_unstable();
            assert_eq!(fed, added);
        }
    }
}

#[test]
#[ignore = "it needs the binary of the release before"]
fn old_and_new_tablets_sync_throughout_a_rolling_upgrade() {
    let site = Site::offline();
    let mut story = Story { rows: vectors(ROWS, 1), captures: Vec::new(), rounds: 0 };
    site.write("rows.npy", npy(&story.rows));
    site.write("bad.npy", npy(&vectors(ROWS / 10, 3)));
    let (one, other) =
        (Node::start(&site, Release::Old, "a"), Node::start(&site, Release::Old, "b"));
    one.run("import --region r rows.npy");
    one.run("bundle --region r old.bundle");
    let mut tablets = vec![
        one.enroll(Release::Old, "t0", ""),
        one.enroll(Release::Old, "t1", "--seed old.bundle"),
    ];
    story.play_round([&one, &other], &tablets);

    let one = one.upgrade("a");
    one.run("bundle --region r new.bundle");
    tablets.push(one.enroll(Release::Old, "t2", "--seed new.bundle"));
    tablets.push(one.enroll(Release::New, "t3", "--seed old.bundle"));
    story.play_round([&one, &other], &tablets);

    // A tablet is upgraded with a capture that its old release hasn't sent.
    tablets[0].options = "--manual-sync".into();
    let running = one.start_tablet(&tablets[0]);
    story.capture(&running);
    assert!(running.terminate().success());
    tablets[0].release = Release::New;
    tablets.push(one.enroll(Release::New, "t4", ""));
    let other = other.upgrade("b");
    story.play_round([&one, &other], &tablets);
    assert_eq!(one.server.get("/v1/verify")["faults"], json!([]));

    one.server.call("DELETE /v1/devices/t1?wipe=true", json!({}));
    let stolen = other.start_tablet(&tablets[1]);
    eventually(|| stolen.get("/v1/status")["count"] == 0);
}
