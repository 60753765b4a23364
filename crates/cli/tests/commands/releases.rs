//! This build together with the real binary of an earlier release, which `CELLSYNC_EARLIER` must
//! name. CI builds each release, and runs this:
//!
//! ```text
//! CELLSYNC_EARLIER=PATH cargo test -p cellsync-cli --test commands -- --ignored releases
//! ```

mod folders;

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

/// A cloud, with the commands of its own release.
struct Cloud<'a> {
    site: &'a Site,
    release: Release,
    node: Server,
}

impl Cloud<'_> {
    fn start(site: &Site, release: Release) -> Cloud<'_> {
        let node = Server::start(&mut release.command(site, "cloud --listen 127.0.0.1:0"));
        Cloud { site, release, node }
    }

    fn run(&self, line: &str) -> String {
        succeeds(self.release.command(self.site, line).env("CELLSYNC_URL", &self.node.url))
    }

    fn tablet(&self, release: Release, name: &str, token: &str, options: &str) -> Server {
        let line =
            format!("device --dir {name} --listen 127.0.0.1:0 --cloud {} {options}", self.node.url);
        Server::start(release.command(self.site, &line).env("CELLSYNC_TOKEN", token.trim()))
    }

    /// Checks that each tablet syncs to the cloud's version, and then finds what the cloud does.
    #[track_caller]
    fn assert_in_step(&self, tablets: &[Server], queries: &[[f32; DIM]]) {
        for tablet in tablets {
            tablet.sync();
        }
        let region = self.node.get("/v1/regions/r");
        for tablet in tablets {
            let status = tablet.sync();
            assert_eq!(
                (&status["versions"]["r"], &status["count"]),
                (&region["version"], &region["count"])
            );
            assert_eq!((&status["complete"], &status["last_error"]), (&json!(true), &Value::Null));
            for query in queries {
                let theirs =
                    self.node.call("POST /v1/regions/r/search", json!({"vector": query, "k": 1}));
                let (theirs, own) = (&theirs["hits"][0], tablet.nearest(query));
                assert_eq!((&own["id"], &own["payload"]), (&theirs["id"], &theirs["payload"]));
            }
        }
    }
}

#[test]
#[ignore = "it needs the binary of an earlier release"]
fn tablets_of_both_releases_sync_with_an_old_cloud_and_after_its_upgrade() {
    let (site, rows, more) = (Site::offline(), vectors(ROWS, 1), vectors(8, 2));
    let queries = [&rows[..4], &more].concat();
    site.write("rows.npy", npy(&rows));
    let mut cloud = Cloud::start(&site, Release::Old);
    cloud.run("import --region r rows.npy");
    let mut kinds = Vec::new();

    for (round, release) in [Release::Old, Release::New].into_iter().enumerate() {
        if release != cloud.release {
            assert!(cloud.node.terminate().success());
            cloud = Cloud::start(&site, release);
        }
        // Each round's tablets join those of the last: by a first download, and from a bundle.
        let bundle = format!("{round}.bundle");
        cloud.run(&format!("bundle --region r {bundle}"));
        for tablet in [Release::Old, Release::New] {
            for options in [String::new(), format!("--seed {bundle}")] {
                let name = format!("t{}", kinds.len());
                kinds.push((
                    tablet,
                    cloud.run(&format!("enroll {name} --region r")),
                    name,
                    options,
                ));
            }
        }
        let start = |(release, token, name, options): &(Release, String, String, String)| {
            cloud.tablet(*release, name, token, options)
        };
        let tablets = Vec::from_iter(kinds.iter().map(start));
        cloud.assert_in_step(&tablets, &queries);

        for (tablet, vector) in tablets[4 * round..].iter().zip(&more[4 * round..]) {
            tablet.call("POST /v1/add", json!({"records": [{"vector": vector, "payload": round}]}));
        }
        let upsert = json!([{"id": "2", "vector": rows[2], "payload": {"round": round}}]);
        cloud.node.call(CHANGES, json!({"upsert": upsert, "delete": [round.to_string()]}));
        cloud.run("retrain");
        cloud.assert_in_step(&tablets, &queries);

        if release == Release::New {
            let good =
                cloud.node.call(CHANGES, json!({"patch": [{"id": "3", "payload": "patched"}]}));
            cloud.assert_in_step(&tablets, &queries);
            site.write("bad.npy", npy(&vectors(ROWS, 3)));
            cloud.run("import --region r bad.npy --overwrite");
            cloud.assert_in_step(&tablets, &[]);
            cloud.node.call("POST /v1/regions/r/rollback", good);
            cloud.assert_in_step(&tablets, &queries);
            assert!(tablets.iter().all(|tablet| tablet.nearest(&rows[3])["payload"] == "patched"));
        }
    }
}
