//! A tablet that was built for another system, against a cloud on this one.
//!
//! `CELLSYNC_OTHER_DEVICE` is the command that runs its `cellsync-device`, such as under Wine.

use std::path::Path;
use std::process::Command;
use std::time::Instant;
use std::{env, thread};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::harness::{DIM, KEY, Server, Site, fails, npy, request, succeeds, vectors};

/// Windows takes the first two for one name, and reserves the last.
const REGIONS: [&str; 3] = ["North", "north.", "con"];
const ROWS: usize = 2000;

fn other_command(site: &Site, line: &str) -> Command {
    let program = env::var("CELLSYNC_OTHER_DEVICE").unwrap();
    let mut words = program.split_whitespace().chain(line.split_whitespace());
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(site.path("")).env("CELLSYNC_LOCAL_KEY", KEY);
    command
}

fn other_tablet(site: &Site, dir: &str, token: &str) -> Server {
    let cloud = &site.cloud().url;
    let line = format!("serve --dir {dir} --listen 127.0.0.1:0 --manual-sync --cloud {cloud}");
    Server::start(other_command(site, &line).env("CELLSYNC_TOKEN", token))
}

/// An emulator on a busy machine takes far longer than a tablet.
fn sync_patiently(url: &str) -> reqwest::Result<Value> {
    let (code, status) = request(url, "POST /v1/sync", KEY, json!({"timeout_s": 900}).to_string())?;
    assert_eq!(code, 200, "{status}");
    Ok(status)
}

fn hits(tablet: &Server, vector: &[f32], k: usize) -> Vec<Value> {
    let mut found = tablet.call("POST /v1/search", json!({"vector": vector, "k": k}));
    serde_json::from_value(found["hits"].take()).unwrap()
}

#[test]
#[ignore = "it needs CELLSYNC_OTHER_DEVICE"]
fn a_tablet_that_is_killed_while_it_syncs_loses_nothing_and_scores_as_on_linux() {
    const KILLS: usize = 10;
    let site = Site::with_cloud();
    let enroll = |name| site.run(&format!("enroll {name} --region {}", REGIONS.join(" --region ")));
    site.run(&format!("collection --dim {DIM}"));
    let token = enroll("unharmed");
    for (seed, region) in (0..).zip(REGIONS) {
        site.write("rows.npy", npy(&vectors(ROWS, seed)));
        site.run(&format!("import --region {region} rows.npy"));
    }
    let (unharmed, began) = (other_tablet(&site, "unharmed", &token), Instant::now());
    sync_patiently(&unharmed.url).unwrap();
    let whole_sync = began.elapsed();

    let (token, captures) = (enroll("killed"), vectors(2 * KILLS, 9));
    let (mut rng, mut interrupted) = (ChaCha8Rng::seed_from_u64(1), 0);
    for round in 0..KILLS {
        site.cloud().call("POST /v1/regions/North/changes", json!({"delete": [round.to_string()]}));
        if round == KILLS / 2 {
            site.run("retrain");
        }
        let tablet = other_tablet(&site, "killed", &token);
        let records =
            [round, KILLS + round].map(|n| json!({"vector": captures[n], "key": n.to_string()}));
        let ids = tablet.call("POST /v1/add", json!({"records": records}))["ids"].take();
        tablet.call("POST /v1/delete", json!({"ids": [ids[1]]}));
        let url = tablet.url.clone();
        let sync = thread::spawn(move || sync_patiently(&url));
        thread::sleep(whole_sync.mul_f64(rng.random::<f64>() * round as f64 / KILLS as f64));
        // Wine may leave the socket of a killed process open, so nobody waits for a cut sync's end.
        match sync.is_finished() {
            true => assert_eq!(sync.join().unwrap().unwrap()["pending"], 0),
            false => interrupted += 1,
        }
        drop(tablet);
    }
    assert!(interrupted > 0);

    let (killed, on_linux) =
        (other_tablet(&site, "killed", &token), site.tablet("linux", &enroll("linux"), ""));
    for tablet in [&killed, &unharmed, &on_linux] {
        let status = sync_patiently(&tablet.url).unwrap();
        assert_eq!([&status["count"], &status["pending"]], [REGIONS.len() * ROWS, 0]);
        for (n, capture) in captures.iter().enumerate() {
            assert_eq!(tablet.nearest(capture)["id"] == format!("killed/{n}"), n < KILLS);
        }
        for (seed, region) in (0..).zip(REGIONS) {
            let nearest = tablet.nearest(&vectors(ROWS, seed)[100]);
            assert_eq!([&nearest["region"], &nearest["id"]], [region, "100"]);
        }
    }
    for query in vectors(20, 10) {
        // Each tablet has its own leaves, so only a wider search is sure to have the other's hits.
        let expected = hits(&on_linux, &query, 200);
        let found = hits(&killed, &query, 10);
        assert!(found.len() == 10 && found.iter().all(|hit| expected.contains(hit)), "{found:?}");
    }

    fails(&mut other_command(&site, "verify killed"), &["already open"]);
    drop(killed);
    assert_eq!(succeeds(&mut other_command(&site, "verify killed")), site.run("verify killed"));
    assert_eq!(site.tablet("killed", &token, "").get("/v1/status")["count"], REGIONS.len() * ROWS);
}

#[test]
#[ignore = "it needs CELLSYNC_OTHER_DEVICE"]
fn unsent_captures_are_kept_when_a_folder_moves_between_systems() {
    let (site, rows) = (Site::with_cloud(), vectors(3, 1));
    site.write("rows.npy", npy(&rows[..1]));
    site.run("import --region North rows.npy");
    for (name, order) in [("from-linux", [true, false]), ("to-linux", [false, true])] {
        let token = site.run(&format!("enroll {name} --region North"));
        for (n, is_on_linux) in (1..).zip(order) {
            let tablet = match is_on_linux {
                true => site.tablet(name, &token, ""),
                false => other_tablet(&site, name, &token),
            };
            tablet.call("POST /v1/add", json!({"records": [{"vector": rows[n]}]}));
            assert_eq!(tablet.get("/v1/status")["pending"], n);
        }
        succeeds(&mut other_command(&site, &format!("export {name} captures.jsonl")));
        let exported = std::fs::read_to_string(site.path("captures.jsonl")).unwrap();
        assert_eq!(exported.lines().count(), 2);
        let tablet = other_tablet(&site, name, &token);
        assert_eq!(sync_patiently(&tablet.url).unwrap()["pending"], 0);
    }
    assert_eq!(site.cloud().get("/v1/regions/North")["count"], 5);
}

#[test]
#[ignore = "it needs CELLSYNC_OTHER_DEVICE"]
fn frozen_folders_from_linux_open_whole() {
    let frozen = Path::new(env!("CARGO_MANIFEST_DIR")).join("../frozen");
    for release in ["0.1.0", "0.2.0"] {
        let site = Site::offline();
        for copy in ["linux", "other"] {
            let original = frozen.join(release).join("tablet");
            succeeds(Command::new("cp").arg("-r").arg(original).arg(site.path(copy)));
        }
        let [expected, found] = [
            site.command("device --dir linux --listen 127.0.0.1:0"),
            other_command(&site, "serve --dir other --listen 127.0.0.1:0"),
        ]
        .map(|mut command| {
            let tablet = Server::start(&mut command);
            let status = tablet.get("/v1/status");
            let listed = tablet.call("POST /v1/list", json!({"limit": 1000}));
            [&status["count"], &status["pending"], &listed["records"]].map(Value::clone)
        });
        assert!(found == expected && expected[1] != 0, "{release}");
    }
}
